"""On a chain that began with short epochs, as Solana's test network did, epochs begin 92,256 slots
after a multiple of 432,000. The next epoch's stakes are imported, and then this epoch's again, from
50,000 slots before its end.

Exit 1 if that loses the next epoch's stakes. control=1 has epochs that begin at the multiples.
"""

import sys

from rigs.basics import CONTROL
from rigs.imports import EPOCH, stakes_of, update

NEXT_EPOCH = 1040 * EPOCH + (0 if CONTROL else 92_256)
HOSTS = {"A": 2, "OLD": 3, "NEW": 4}
NEXT_STAKES = {"A": 111, "OLD": 222, "NEW": 333}


def stake_in_next_epoch(peers, name):
    steps = [f"{word}@0".split("@") for word in stakes_of(peers, name) if "=" not in word]
    return [int(step[0]) for step in steps if int(step[1]) <= NEXT_EPOCH][-1]


peers = "A 127.0.0.2:8002 100\nOLD 127.0.0.3:8002 200"
peers, _ = update(peers, NEXT_EPOCH, NEXT_STAKES, HOSTS)
assert {name: stake_in_next_epoch(peers, name) for name in HOSTS} == NEXT_STAKES
peers, _ = update(peers, NEXT_EPOCH - 50_000, {"A": 100, "OLD": 200, "NEW": 300}, HOSTS)
sys.exit({name: stake_in_next_epoch(peers, name) for name in HOSTS} != NEXT_STAKES)
