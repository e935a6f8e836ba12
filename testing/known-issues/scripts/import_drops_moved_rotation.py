"""A key rotation is planned. The validator's stake has changed, and gossip has it at a new address.
Two imports follow: for the rotation's slot, or with case=mid for its epoch and the next.
Control: the address stays.

Exit 1 if the new key is removed or ended without a word.
"""

import sys

from rigs.basics import CONTROL, opt
from rigs.imports import EPOCH, stakes_of, update

is_mid = opt("case", "moved") == "mid"
at = 3 * EPOCH - 1000 if is_mid else 2 * EPOCH
base = f"A 127.0.0.2:8002 700\nOLD 127.0.0.1:8002 500 none@{at}\nNEW 127.0.0.1:8002 500@{at}\n"
seen = dict(A=700, OLD=510), dict(A=2, OLD=1 if CONTROL else 9)
once, _ = update(base, 2 * EPOCH, *seen)
twice, said = update(once, (3 if is_mid else 2) * EPOCH, *seen)
stakes = stakes_of(twice, "NEW")
sys.exit(int((not stakes or stakes[-1].startswith("none")) and "NEW" not in said))
