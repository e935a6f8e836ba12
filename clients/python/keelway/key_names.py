"""Finds the notes of a key file by any of its names. See docs/file-formats.md."""

import os
import re
import stat
from contextlib import suppress
from pathlib import Path

# Such a name stands for another file in each process.
DESCRIPTOR = re.compile(r"/dev/[^/]*|/dev/fd/.*|/proc/.*")


def note_folders(key_file: Path) -> list[Path]:
    """Those beside the given name and the file itself, and any that its other names have."""
    key, advice = key_file.stat(), "so name the folder for its note of signed slots"
    if not stat.S_ISREG(key.st_mode) or not key.st_nlink:
        raise ValueError(f"{key_file} is no regular file, {advice}")
    hops = [key_file.parent.resolve() / key_file.name]
    while hops[-1].is_symlink():
        target = hops[-1].parent / hops[-1].readlink()
        hops.append(target.parent.resolve() / target.name)
    hops = [it for it in hops if not DESCRIPTOR.fullmatch(str(it))]
    names = set(hops)
    for folder in {it.parent for it in hops}:
        with suppress(PermissionError):
            names.update(it for it in folder.iterdir() if is_name_of(it, key))
    files = {it for it in names if not it.is_symlink()}
    if len(files) < key.st_nlink:
        raise ValueError(f"{key_file} has a hard link in another folder, {advice}")
    folders = {it: Path(f"{it}.signed") for it in sorted(names)}
    return [folder for it, folder in folders.items() if it in (hops[0], *files) or folder.exists()]


def is_name_of(path: Path, file: os.stat_result) -> bool:
    try:
        return os.path.samestat(path.stat(), file)
    except OSError:
        return False
