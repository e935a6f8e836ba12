# A manual for newcomers

## The problem

The manual of 0.3.0 was complete and short, but much of it made sense only to someone who knew the code. Its limits were the worst. Many gave a bare constant, such as
"a root under two names is found among the slot's first 256 dropped sets", and none said what a user would see or could do.

## What we did

| Option | Outcome |
| --- | --- |
| Explain every limit | Reasoned only. Several need a paragraph on how dropped sets are kept, and still leave the reader nothing to do |
| Delete the obscure ones | Reasoned only. Together they mean something that a validator must know: no `conflict` does not prove a leader honest |
| **State what the user meets, beside what to do** | Chosen. The table's second column is a test: a limit with nothing to put there was merged or moved |

These bounds left docs/guarantees.md. They still hold.

| Bound | Now |
| --- | --- |
| A slot with a conflict logs sets up to 80,000 data fragments, so a later set leaves no proof | At `MOST_LOGGED_FRAGMENTS`, and under "a node reports a conflict only if…" |
| A set that is dropped again logs what is new 16 times in a slot; one root under two names is found among the first 256 dropped sets | At `MOST_LATER_REMNANTS` and `MOST_DROPPED_ROOTS_PER_SLOT`, and under the same limit |
| A packet with the signature of a finished set is not checked; 32,768 drops a slot are events; the host's sets are dropped last; rows run short | docs/internals/architecture.md |
| `too_many_sets` has no proof | docs/wire-format.md |
| A restart forgets what was relayed | docs/internals/relay.md |
| Repair's answers can make a node drop young sets, until the lying peer is replaced | Only here. The sets are repaired, and no user can act on it |

## What it cost

Full sentences take more words. The rewritten pages grew by 9%, from 24,700 to 27,000. We checked constants against the code, but no newcomer has read the result.
