"""Importing this lets an example use this checkout's `keelway` package without installing it."""

import sys
from pathlib import Path

import grpc

ROOT = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(ROOT / "clients" / "python"), str(ROOT / "crates" / "proto")]
# Generates in memory what pip would generate in a build.
grpc.protos("keelway/v1/keelway.proto")
