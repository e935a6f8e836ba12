"""Builds older releases, and the Rust programs that some scripts run."""

import fcntl
import os
import shutil
import subprocess
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parents[4]

BUILDS = Path(os.environ.get("CARGO_TARGET_DIR", CHECKOUT / "target")).resolve() / "known-issues"

RELEASES = {"0.3.0": "8374647"}

MANIFEST = """[package]
name = "programs"
edition = "2024"
[workspace]
[dependencies]
keelway-client = {{ path = "{checkout}/crates/client" }}
keelway-fragment = {{ path = "{checkout}/crates/fragment" }}
keelway-node = {{ path = "{checkout}/crates/node" }}
anyhow = "1"
bytes = "1"
hex = "0.4"
tokio = {{ version = "1", features = ["rt-multi-thread", "macros", "time"] }}
[[bin]]
name = "{source.stem}"
path = "{source}"
"""


def build(name, write_sources, *words):
    """Builds in a folder that is kept, and returns where the programs are. Call it before
    `main`, since cargo may need the network."""
    folder = BUILDS / name
    if "KW_INSIDE" not in os.environ:
        folder.mkdir(parents=True, exist_ok=True)
        quick = dict(CARGO_PROFILE_RELEASE_OPT_LEVEL="1", CARGO_PROFILE_RELEASE_LTO="off")
        with (folder / "lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            write_sources(folder)
            subprocess.run(
                [
                    "nice",
                    "cargo",
                    "build",
                    "--release",
                    "--quiet",
                    "--target-dir",
                    "target",
                    *words,
                ],
                cwd=folder,
                env=os.environ | quick,
                check=True,
            )
    return folder / "target/release"


def program(source):
    """The path of a Rust program of one file, built on this checkout's crates."""
    source = Path(source).resolve()

    def write_sources(folder):
        shutil.copy(CHECKOUT / "Cargo.lock", folder)
        (folder / "Cargo.toml").write_text(MANIFEST.format(checkout=CHECKOUT, source=source))

    return build("programs", write_sources) / source.stem


def release(version):
    """The path of an older `keelway`, built from git history. KEELWAY_0_3, for 0.3.0, names one
    that is at hand."""
    if given := os.environ.get("KEELWAY_" + version.removesuffix(".0").replace(".", "_")):
        return given

    def write_sources(folder):
        archive = subprocess.check_output(["git", "archive", RELEASES[version]], cwd=CHECKOUT)
        subprocess.run(["tar", "-x"], input=archive, cwd=folder, check=True)

    return build(version, write_sources, "--locked", "--bin", "keelway") / "keelway"
