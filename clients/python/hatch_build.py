"""Generates the messages from the repository's keelway.proto while pip builds the package."""

import subprocess
import sys
from importlib.metadata import version
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface
from hatchling.metadata.plugin.interface import MetadataHookInterface

PROTO_ROOT = Path(__file__).resolve().parents[2] / "crates" / "proto"


class Dependencies(MetadataHookInterface):  # type: ignore[misc]
    def update(self, metadata: dict[str, Any]) -> None:
        # Generated code refuses to load with libraries that are older than its generator.
        generators = [f"{name}>={version(name)}" for name in ("grpcio", "protobuf")]
        metadata["dependencies"] = [*generators, "cryptography>=40"]


class Messages(BuildHookInterface):  # type: ignore[misc]
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        self.folder = TemporaryDirectory()
        outputs = [f"--{kind}_out={self.folder.name}" for kind in ("python", "pyi", "grpc_python")]
        protoc = [sys.executable, "-m", "grpc_tools.protoc", "-I.", *outputs]
        subprocess.run([*protoc, "keelway/v1/keelway.proto"], cwd=PROTO_ROOT, check=True)
        build_data["force_include"][self.folder.name] = "/"
