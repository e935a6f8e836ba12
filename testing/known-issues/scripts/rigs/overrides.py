"""A binary and a wall clock of its own for a node."""

import struct
import subprocess
from pathlib import Path

SHIM = Path(__file__).with_name("clock.c").read_text()


class Own:
    """The net as one node sees it: with a binary of its own."""

    def __init__(self, net, binary):
        self.net, self.binary = net, binary

    def __getattr__(self, name):
        return getattr(self.net, name)


def run_as(node, binary=None, clock=False):
    """From its next start on, the node runs `binary`, and with `clock` has a wall clock that
    `shift` moves. Clients stay the main binary."""
    net = getattr(node.net, "net", node.net)
    script, shim = node.folder / "keelway", net.folder / "shim.so"
    if clock and not shim.exists():
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-O1", "-xc", "-", "-o", shim, "-ldl"],
            input=SHIM,
            text=True,
            check=True,
        )
    if not (node.folder / "shift").exists():
        (node.folder / "shift").write_bytes(bytes(8))
    env = f"LD_PRELOAD={shim} KW_SHIFT={node.folder}/shift " * clock
    script.unlink(missing_ok=True)
    script.write_text(
        f'#!/bin/sh\n[ "$1" = run ] && {env}exec {binary or net.binary} "$@"\nexec '
        f'{net.binary} "$@"\n'
    )
    script.chmod(0o755)
    node.net = Own(net, str(script))


def shift(node, seconds):
    with (node.folder / "shift").open("r+b") as file:
        file.write(struct.pack("<q", int(seconds * 1e9)))
