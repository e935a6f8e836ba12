"""Small, full and slow disks, mounted in the run's own namespace."""

import asyncio
import os
import subprocess
import time
from pathlib import Path

from rigs.api import fields
from rigs.basics import sleep
from rigs.commands import run

DRIVE = Path(__file__).with_name("drive.c").read_text()


class Drive:
    """`with Drive(node, mib) as drive`: the node's folder is on ext4, on a loop device, on that
    drive. Needs root."""

    def __init__(self, node, mib):
        self.node, self.fuse, self.disk, program = (
            node,
            node.folder / "fuse",
            node.folder / "disk",
            node.folder / "drive",
        )
        self.fuse.mkdir()
        self.disk.mkdir()
        node.disk, node.data = self.disk, self.disk / "data"
        subprocess.run(
            ["cc", "-O2", "-pthread", "-xc", "-", "-o", program], input=DRIVE, text=True, check=True
        )
        self.file = self.fuse / "device"
        self.process = subprocess.Popen(
            [program, self.fuse, str(mib)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        assert self.process.stdout.readline(), "no FUSE"
        self.mount(is_new=True)

    def mount(self, is_new=False):
        loop = run("losetup", "--find", "--show", "--direct-io=on", self.file).stdout.strip()
        assert loop
        # Detached while it is open, the device goes with its last user, even if this process is
        # killed.
        with open(loop, "rb"):
            run("losetup", "-d", loop)
            if is_new:
                run("mkfs.ext4", "-q", "-m0", "-b4096", "-Enodiscard,lazy_itable_init=0", loop)
            run("mount", loop, self.disk)
        assert os.path.ismount(self.disk)

    def tell(self, *words):
        """Returns how many misreads are left."""
        print(*words, file=self.process.stdin, flush=True)
        return int(self.process.stdout.readline())

    async def cut_power(self, percent, sectors, seed):
        """Ends the node. Of what no flush had covered, `percent` stays, in runs of `sectors`. The
        drive must have been told `cache`."""
        self.tell("cut", percent, sectors, seed)
        stopping = asyncio.ensure_future(self.node.stop())
        await sleep(0.05)
        self.tell("hang 0")
        await stopping
        await asyncio.to_thread(run, "umount", self.disk)
        assert not os.path.ismount(self.disk)
        self.tell("revive")
        await asyncio.to_thread(self.mount)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.tell("slow 0")
        self.tell("hang 0")
        if self.node.process:
            self.node.process.kill()
            self.node.process.wait()
        run("umount", self.disk)
        time.sleep(0.3)
        run("umount", self.fuse)


def give_disk(n, mib, fs="tmpfs"):
    n.disk = n.folder / "disk"
    n.disk.mkdir()
    n.data = n.disk / "data"
    if fs == "tmpfs":
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", n.disk], check=True)
    else:
        with (n.folder / "img").open("wb") as f:
            f.truncate(mib << 20)
        no_reserve = ["-m0"] if fs == "ext4" else []
        subprocess.run([f"mkfs.{fs}", "-q", *no_reserve, n.folder / "img"], check=True)
        subprocess.run(["mount", "-o", "loop", n.folder / "img", n.disk], check=True)
    assert os.path.ismount(n.disk)


def fill_disk(n):
    assert os.path.ismount(n.disk)
    with (n.disk / "filler").open("ab") as f:
        for step in (64 << 20, 1 << 20, 4096, 1024):
            try:
                while True:
                    os.posix_fallocate(f.fileno(), os.fstat(f.fileno()).st_size, step)
            except OSError:
                pass


def free_disk(n):
    (n.disk / "filler").unlink(missing_ok=True)


async def stall(n):
    """Takes all of the disk's room until the node says that it can't log."""
    while not fields((await n.status()).get(27, b"")).get(1):
        fill_disk(n)
        await sleep(0.1)
