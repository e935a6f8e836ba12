"""A leader signs one root twice, and its block is whole. A forger then repeats a false tree and
lone forgeries under the second signature. Honest 32:32 blocks come at 3,200 packets a second.

Exit 1 if an honest block is lost. With control=1, the node has never seen the forger's signature.
"""

import hashlib
import random
import time

from rigs.basics import CONTROL
from rigs.forgers import FIRST, judge, lead, repeat, slots_with, start
from rigs.load import LIAR, Key, Sets, opt
from rigs.load_faults import chain

SLOT, BLOCKS, RATE = FIRST - 20, 10, opt("rate", 200_000)
ORDER = 2**252 + 27742317777372353535851937790883648493


def sign_again(key, message):
    """An Ed25519 signature with a new nonce: another key's scalar, whose point is known."""

    def scalar(key):
        low = int.from_bytes(hashlib.sha512(key.seed).digest()[:32], "little")
        return low & (2**254 - 8) | 2**254

    nonce = Key(random.random())
    challenge = int.from_bytes(hashlib.sha512(nonce.pk + key.pk + message).digest(), "little")
    return nonce.pk + ((scalar(nonce) + challenge * scalar(key)) % ORDER).to_bytes(32, "little")


blocks, own = chain(range(FIRST, FIRST + BLOCKS), 20), Sets(LIAR, SLOT, 1)
second, false_set = sign_again(LIAR, own.id), Sets(Key("forger"), SLOT, 1, seed=1)
copied = sign_again(LIAR, own.id) if CONTROL else second
tree = [copied + false_set.frag(at)[64:] for at in range(64)]
forged = [it for f in tree * 40 for it in (f, f[:100] + random.randbytes(8) + f[108:])]

net, node = start(bad=[SLOT])
for packets in [own.frag(0)], [second + own.frag(1)[64:]], list(map(own.frag, range(64))):
    repeat(net, packets, time.time() + 0.2, 10_000).join()
assert SLOT in slots_with(node, "block", [SLOT])
flood = repeat(net, forged, net.at(FIRST) - 1, RATE, int(RATE * (1.3 + 0.4 * BLOCKS)))
judge(net, [lead(net, blocks), flood])
