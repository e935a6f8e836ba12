"""Runs `keelway peers import --update` on lists whose keys are written as A, OLD and NEW."""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from rigs.blocks import Key

EPOCH = 432_000
KEYS = {name: Key(name).text for name in ("A", "OLD", "NEW")}


def named(text):
    for name, key in KEYS.items():
        text = text.replace(key, name)
    return text


def update(peers, slot, stakes, hosts):
    """The new list and standard error. `hosts` has the last byte of each address in gossip."""
    validators = [{"identityPubkey": KEYS[k], "activatedStake": s} for k, s in stakes.items()]
    gossip = [
        {"identityPubkey": KEYS[k], "ipAddress": f"127.0.0.{host}", "gossipPort": 8001}
        for k, host in hosts.items()
    ]
    peers = re.sub(r"\w+", lambda word: KEYS.get(word[0], word[0]), peers)
    with tempfile.TemporaryDirectory() as folder:
        v, g, p = (Path(folder) / it for it in ("validators.json", "gossip.json", "peers.txt"))
        v.write_text(json.dumps({"validators": validators}))
        g.write_text(json.dumps(gossip))
        p.write_text(peers.rstrip("\n") + "\n")
        done = subprocess.run(
            [sys.argv[1], "peers", "import", v, g, "--update", p, "--from-slot", str(slot)],
            capture_output=True,
            text=True,
        )
    print(f"--- at {slot}, stakes {stakes}\n{named(done.stdout + done.stderr)}", end="")
    if done.returncode:
        sys.exit(2)
    return named(done.stdout), named(done.stderr)


def stakes_of(peers, name):
    return next((it.split()[2:] for it in peers.splitlines() if it.startswith(name + " ")), None)
