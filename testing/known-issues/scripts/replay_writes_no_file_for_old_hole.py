"""A later `replay`, on a folder with over 95 holes, logs whole blocks.

how=glob: three `tcpdump -C` files come in the shell's order (1, 10, 2), of a chain that skips
every third slot. control=1 has them in order. how=second: a capture lacks every other block,
and a second has them all. control=1 has both in one run.

Exit 1 if a block gets no file.
"""

import collections
import hashlib
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from rigs.basics import CHAIN, opt
from rigs.blocks import Block, Key
from rigs.network import pcap


def case():
    K, how, control, L = (
        os.path.abspath(sys.argv[1]),
        opt("how", "glob"),
        opt("control", 0),
        Key("l"),
    )
    Path("s.json").write_text(
        json.dumps({"leaderScheduleEntries": [{"slot": s, "leader": L.text} for s in range(2000)]})
    )
    B, p = {}, None
    for s in range(100, 700):
        if how == "second" or s % 3:
            p = B[s] = Block(L, s, p, sets=1, k=4)

    def part(slots):
        return [f for s in slots if s in B for f in B[s].sets[0].fragments]

    if how == "glob":
        a, b, c = part(range(100, 200)), part(range(200, 300)), part(range(300, 700))
        files = [a, b, c] if control else [a, c, b]
    else:
        a, b = part(range(100, 700, 2)), part(range(100, 700))
        files = [a + b] if control else [a, b]
    for f in files + files[-1:]:  # the last one twice: a rerun does not mend it
        pcap("c.pcap", f)
        r = subprocess.run(
            [
                K,
                "replay",
                "c.pcap",
                "--schedule",
                "s.json",
                "--chain-version",
                str(CHAIN),
                "--data-dir",
                "d",
                "--out",
                "o",
                "--json",
            ],
            capture_output=True,
            text=True,
            check=True,
        )
        events = [json.loads(line) for line in r.stdout.splitlines()]
        print(dict(collections.Counter(e["event"] for e in events)), events[-1], r.stderr)
    lack = [
        s
        for s in B
        if not Path(f"o/{s}.block").exists()
        or hashlib.sha256(Path(f"o/{s}.block").read_bytes()).hexdigest() != B[s].sha
    ]
    print(f"{len(lack)} of {len(B)} blocks have no file")
    if lack:
        print(
            subprocess.run(
                [K, "slot", str(lack[0]), "--data-dir", "d"], capture_output=True, text=True
            ).stdout.splitlines()[0]
        )
    return bool(lack)


try:
    sys.argv[1] = os.path.abspath(sys.argv[1])
    with tempfile.TemporaryDirectory() as d:
        os.chdir(d)
        code = int(case())
except Exception:
    import traceback

    traceback.print_exc()
    code = 2
sys.exit(code)
