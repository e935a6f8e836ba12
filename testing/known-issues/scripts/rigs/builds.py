"""Builds older releases, and the Rust programs that some scripts run.

Call these before `main`, since cargo may need the network. Run as a module, it builds them all.
"""

import fcntl
import os
import shutil
import subprocess
from pathlib import Path

CHECKOUT = Path(__file__).resolve().parents[4]

BUILDS = Path(os.environ.get("CARGO_TARGET_DIR", CHECKOUT / "target")).resolve() / "known-issues"

LAST_RELEASE = "0.7.0"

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
futures-util = {{ version = "0.3", default-features = false }}
hex = "0.4"
tokio = {{ version = "1", features = ["rt-multi-thread", "macros", "time"] }}
[[bin]]
name = "{source.stem}"
path = "{source}"
"""


def program(source):
    """The path of a Rust program of one file, built on this checkout's crates."""
    source, folder = Path(source).resolve(), BUILDS / "programs"
    if "KW_INSIDE" not in os.environ:
        folder.mkdir(parents=True, exist_ok=True)
        quick = dict(CARGO_PROFILE_RELEASE_OPT_LEVEL="1", CARGO_PROFILE_RELEASE_LTO="off")
        with (folder / "lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            shutil.copy(CHECKOUT / "Cargo.lock", folder)
            (folder / "Cargo.toml").write_text(MANIFEST.format(checkout=CHECKOUT, source=source))
            cargo = ["nice", "cargo", "build", "--release", "--quiet", "--target-dir", "target"]
            subprocess.run(cargo, cwd=folder, env=os.environ | quick, check=True)
    return folder / "target/release" / source.stem


def release(version):
    """The path of an older `keelway`."""
    return subprocess.check_output([CHECKOUT / "testing/build-release", version], text=True).strip()


if __name__ == "__main__":
    sources = [
        *Path(__file__).parents[1].glob("*.rs"),
        CHECKOUT / "crates/keelway/examples/lead.rs",
    ]
    print(
        *map(release, [LAST_RELEASE, "6c29d806", "0.6.0", "0.5.0", "0.3.0", "0.2.0"]),
        *map(program, sources),
        sep="\n",
    )
