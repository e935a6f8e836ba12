# What a node remembers having forwarded of old slots

[One entrance](one-entrance.md) has since merged these marks with the workers', and dropped the flag for a conflict.

## The problem

Each fragment goes to spares and `forward-to` at most once. The workers keep a bit for each index of a slot until it closes. Late blocks and late proofs go round the workers, often after that.
Bugs [381](bugs/381-late-proof-not-forwarded.md), [382](bugs/382-late-block-repeats-trimmed-sets.md), [522](bugs/522-cut-short-late-block-forwarded-twice.md) and [570](bugs/570-late-sets-fragment-forwarded-as-evidence.md) were each a way on which marks were not read, written or kept.

Bits are not enough for a proof. Its two fragments often have one index, and only one of them has gone.

## Options

| Option | For a full block | Outcome |
| --- | --- | --- |
| Ask only the log about a proof's fragments (f3633f1) | nothing | It knows no unfinished set. 28 repeats in the audit's `splits` |
| Send a proof's fragment only if its index is new | 16 KB | Not built. It holds back the rival in most equivocations |
| A hash of each fragment | 670 KB | Not built. It would also be on the path of every packet |
| Bits, a short hash of each set's root, and a flag for a conflict | 24 to 40 KB | Chosen |

## The design

A slot gets marks when it closes while it wants a block, or when anything late of it is forwarded. All late sets and proofs pass them, under the owner's lock.
A proof's fragment goes if its index is new, or if no set with its root has gone. Once a conflict has gone, by a worker or as a proof, nothing late of that slot follows. So no mark has to name the evidence itself.

A clean stop stores the marks. The new fields follow those that 0.6.0 wrote, so its file still counts.

## Limits

- The workers know roots only by tags, whose key lasts for one run. After a restart they are read from the log ([bug 640](bugs/640-restart-holds-back-late-proof.md)). If it has trimmed every version in a proof, a fragment goes only if its index is new. That can hold back a rival, and repeats nothing.
- Past 1 MiB the lowest slots' marks go, and a crash loses all. Only the log's whole sets then count as forwarded.
