"""Small, full and slow disks, mounted in the run's own namespace."""

import asyncio
import os
import subprocess
import time
from pathlib import Path

from rigs.api import fields
from rigs.basics import sleep, within
from rigs.commands import run
from rigs.log_files import mark_of

DRIVE = Path(__file__).with_name("drive.c").read_text()


class Drive:
    """`with Drive(node, mib) as drive`: the node's folder is on ext4, on a loop device, on that
    drive. Needs root. A write takes `write_us`, which is C and may use its `size`."""

    def __init__(self, node, mib, write_us=None):
        self.node, self.fuse, self.disk, program = (
            node,
            node.folder / "fuse",
            node.folder / "disk",
            node.folder / "drive",
        )
        self.fuse.mkdir()
        self.disk.mkdir()
        node.disk, node.data = self.disk, self.disk / "data"
        flags = ["-O2", "-pthread"] + [f"-DWRITE_US(size)={write_us}"] * bool(write_us)
        subprocess.run(
            ["cc", *flags, "-xc", "-", "-o", program], input=DRIVE, text=True, check=True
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
        misreads, self.marked_reads, self.is_cut = map(int, self.process.stdout.readline().split())
        return misreads

    def reads(self):
        """How often the marked sector has been read."""
        self.tell("-")
        return self.marked_reads

    def has_lost_power(self):
        self.tell("-")
        return self.is_cut

    async def cut_during(self, one, others=()):
        """Sends the set. The power fails during its commit, and comes back. The log must have
        wrapped, or ext4 takes the whole commit back."""
        self.tell("mark", mark_of(one).hex())
        self.tell("arm")
        self.node.net.send(one.fragments, [self.node, *others])
        assert await within(self.has_lost_power, 5), "the set was not written"
        await self.restore_power()

    async def cut_power(self, percent, sectors, seed):
        """Ends the node. Of what no flush had covered, `percent` stays, in runs of `sectors`. The
        drive must have been told `cache`."""
        self.tell("cut", percent, sectors, seed)
        await self.restore_power()

    async def restore_power(self):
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


class FreezingDisk:
    """`with FreezingDisk(node, mib) as disk`: the node's folder is on an ext4 that can hang."""

    def __init__(self, node, mib):
        self.node = node
        give_disk(node, mib, "ext4")

    def hang(self):
        assert not run("fsfreeze", "-f", self.node.disk).returncode

    def thaw(self):
        run("fsfreeze", "-u", self.node.disk)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.thaw()
        if self.node.process:
            self.node.process.kill()
            self.node.process.wait()
        run("umount", "-l", self.node.disk)


def slow_writes(node, ms):
    calls = "pwrite64,pwritev,pwritev2,io_submit"
    slow = ["-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter={ms}ms"]
    strace = ["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(node.process.pid)]
    subprocess.Popen([*strace, *slow], stderr=subprocess.DEVNULL)
