"""The durable note of the slots that a key has signed for. See docs/file-formats.md."""

import os
import re
from contextlib import suppress
from pathlib import Path

from keelway.errors import KeelwayError

# A slot with this many notes above it is refused, since its own may have been deleted.
MOST_HIGHER_NOTES = 256
KEPT_NOTES = 512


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

    names = (re.fullmatch(f"{chain_version}-(0|[1-9][0-9]*)", it) for it in os.listdir(folder))
    slots = sorted((int(name[1]) for name in names if name), reverse=True)
    if sum(other > slot for other in slots) >= MOST_HIGHER_NOTES:
        why = f"slot {slot} is too old for {folder} to say whether it was begun"
        raise KeelwayError("already_begun", why)
    for old in slots[KEPT_NOTES:]:
        # A note that stays does no harm.
        with suppress(OSError):
            (folder / f"{chain_version}-{old}").unlink()


def sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
