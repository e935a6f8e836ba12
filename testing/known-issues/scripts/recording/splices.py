"""The blocks that a node may complete from two versions under Solana's rules.
Their roots follow docs/wire-format.md.
"""

import hashlib
import itertools
from types import SimpleNamespace

HEADERS = 88


def payload_of(one):
    k = one.end - one.start
    return b"".join(it[HEADERS : HEADERS + one.size // k] for it in one.fragments[:k])


def with_running_roots(sets):
    named, is_broken = [sets[0]], False
    for before, one in itertools.pairwise(sets):
        is_broken |= one.chained != before.root
        digest = hashlib.sha256(b"keelway running root" + bytes.fromhex(named[-1].root + one.root))
        root = (digest.digest()[:20] + b"broken-chain").hex() if is_broken else one.root
        named.append(one._replace(root=root))
    return named


def splices_of(block, other):
    """Each broken chain that has one version's set or the other's in each place."""
    choices = [{it.root: it for it in pair} for pair in zip(block.sets, other.sets, strict=True)]
    chains = map(with_running_roots, itertools.product(*(it.values() for it in choices)))
    return [
        SimpleNamespace(
            slot=block.slot,
            parent=block.parent,
            sets=sets,
            id=sets[-1].root,
            sha=hashlib.sha256(b"".join(map(payload_of, sets))).hexdigest(),
        )
        for sets in chains
        if sets[-1].root not in (block.id, other.id)
    ]
