"""Checks follow.py against real nodes: `examples/python/check PATH/TO/keelway`.

Each node gives the example one whole block and the start of the next, and is then killed. The
second node has the first one's folder, the third a wiped one, and the fourth another folder. The
example must print each block once, with the bytes that `keelway replay` makes of the same packets.
"""

import hashlib
import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from check import PATIENCE_SECONDS, running, set_of, slot_of, submit, udp_payloads

BEGUN_INDICES = 3200


def check(keelway: Path, folder: Path) -> None:
    made = subprocess.check_output(
        [keelway, "testnet", "capture", "honest", "--blocks=4", "--out", folder]
    )
    chain = [
        f"--schedule={folder}/schedule.json",
        f"--chain-version={json.loads(made)['chain_version']}",
    ]
    pcap, expected = folder / "fragments.pcap", folder / "expected"
    subprocess.check_output(
        [keelway, "replay", pcap, *chain, "--data-dir", folder / "replay", "--out", expected]
    )
    fragments = udp_payloads(pcap)
    slots = sorted(set(map(slot_of, fragments)))
    settings = ["--listen=127.0.0.1:0", "--genesis-unix-ms=0", "--tip=host", "--log-level=warn"]
    first, second = folder / "first", folder / "second"

    # `timeout` ends the output, and so the check, if a block never comes.
    example = [sys.executable, Path(__file__).with_name("follow.py"), slots[0], first, second]
    command = map(str, ["timeout", PATIENCE_SECONDS, *example])
    with subprocess.Popen(list(command), stdout=subprocess.PIPE, text=True) as follower:
        assert follower.stdout
        try:
            for slot, data_dir in zip(slots, [first, first, first, second], strict=True):
                if slot == slots[2]:
                    shutil.rmtree(data_dir)
                with running(keelway, "run", *chain, *settings, "--data-dir", data_dir):
                    later = (f for f in fragments if slot_of(f) > slot)
                    submit(data_dir, slot, [f for f in later if set_of(f) < BEGUN_INDICES])
                    submit(data_dir, slot, [f for f in fragments if slot_of(f) <= slot])
                    digest = hashlib.sha256((expected / f"{slot}.block").read_bytes())
                    line = follower.stdout.readline()
                    assert line == f"{slot} {digest.hexdigest()}\n", f"for slot {slot}: {line!r}"
        finally:
            follower.terminate()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        check(Path(sys.argv[1]).resolve(), Path(temporary))
    print("the Python follower got every block once, across a kill, a wipe and a failover")
