"""The durable note of the slots that a key has signed for. See docs/file-formats.md."""

import os
import re
import secrets
from contextlib import suppress
from pathlib import Path

from keelway.errors import KeelwayError

# A slot with this many notes above it in its group is refused, since its own may have been deleted.
MOST_HIGHER_NOTES = 256
KEPT_NOTES = 512
# The top group may be split below so many of its notes. The rest still refuse what was deleted.
NOTES_AFTER_JUMP = range(128, 192)
MOST_JUMPS = 4


def claim(folder: Path, chain_version: int, slot: int, attempt: bytes) -> None:
    """Returns once it is durable that the slot is signed under this attempt, and no other."""
    with suppress(FileExistsError):
        folder.mkdir(0o700)
        sync(folder.parent)
    path = folder / f"{chain_version}-{slot}"
    try:
        with path.open("x") as file:
            file.write(f"{attempt.hex()}\n")
    except FileExistsError:
        if path.read_bytes().strip() != attempt.hex().encode():
            why = f"{path} says that slot {slot} was begun, and this node may offer other roots"
            raise KeelwayError("already_begun", why) from None
    sync(path)
    sync(folder)

    jumps_file = folder / f"{chain_version}-0"
    jumps = read_jumps(jumps_file)
    past, ahead = [it for it in jumps if it <= slot], [it for it in jumps if it > slot]
    slots = range(max(past, default=1), min(ahead, default=1 << 64))
    names = (re.fullmatch(f"{chain_version}-([1-9][0-9]*)", it) for it in os.listdir(folder))
    noted = (int(name[1]) for name in names if name)
    group = sorted((it for it in noted if it in slots), reverse=True)
    if sum(other > slot for other in group) >= MOST_HIGHER_NOTES:
        why = f"slot {slot} is too old for {folder} to say whether it was begun"
        raise KeelwayError("already_begun", why)
    # Neither step is needed for safety. A group that was split has no notes to spare for another.
    with suppress(OSError):
        if not ahead and (jump := find_jump(group)) and jump not in jumps:
            return write_jumps(jumps_file, [*past[1 - MOST_JUMPS :], jump])
        for old in group[KEPT_NOTES:]:
            (folder / f"{chain_version}-{old}").unlink(missing_ok=True)


def find_jump(group: list[int]) -> int | None:
    """The first slot after a gap that is wider than all the notes above it."""
    for above in NOTES_AFTER_JUMP:
        if above <= len(group):
            first = group[above - 1]
            if above == len(group) or first - group[above] > group[0] - first:
                return first
    return None


def read_jumps(path: Path) -> list[int]:
    try:
        text = path.read_text(errors="replace")
    except FileNotFoundError:
        return []
    is_list = re.fullmatch(r"jumps( [1-9][0-9]*)+\n", text)
    return sorted(map(int, text.split()[1:])) if is_list else []


def write_jumps(path: Path, jumps: list[int]) -> None:
    new = path.with_name(f"new-{secrets.token_hex(8)}")
    new.write_text(f"jumps {' '.join(map(str, jumps))}\n")
    sync(new)
    new.replace(path)
    sync(path.parent)


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
