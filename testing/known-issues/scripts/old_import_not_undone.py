"""An import of 0.5.0 saw a validator's new identity. Other operators saw the old one, so the import
is repeated from their stakes. Control: this version made the first import too.

Exit 1 if the list's stakes then differ from theirs.
"""

import sys

from rigs.basics import CONTROL
from rigs.imports import EPOCH, KEYS, stakes_of, update

SLOT = 2 * EPOCH
BASE = "A 127.0.0.2:8002 700\nOLD 127.0.0.1:8002 500\n"
AS_0_5_0_WROTE_IT = f"""OLD 127.0.0.1:8002 500 none@{SLOT}
A 127.0.0.2:8002 700
NEW 127.0.0.1:8002 500@{SLOT}
"""

mine = AS_0_5_0_WROTE_IT
if CONTROL:
    mine, _ = update(BASE, SLOT, dict(A=700, NEW=500), dict(A=2, NEW=1))
got, want = (update(it, SLOT, dict(A=700, OLD=500), dict(A=2, OLD=1))[0] for it in (mine, BASE))
sys.exit(int(any(stakes_of(got, name) != stakes_of(want, name) for name in KEYS)))
