# One sync, early ranges and the new packet path, held against their promises

A tester who wrote none of that code recorded what real clients got from real nodes, and checked the record against what the leaders had signed.

## Method

`power_cuts.py` runs a node on ext4, on a drive in memory that has a write cache. A cut keeps 10% to 95% of what no flush has covered, in runs of 1 to 64 sectors.
A cut takes all that lengthens a file, so sets tear only once the log has come round. The runs therefore use logs of 32 MiB, at 1.2 MB a second.
The consumers are `tail`, `tail --fill`, `follow` and `follow --early`, on one node and failing over. `rigs/records.py` checks every range and block.

## Results

| Promise | Tried | Result |
| --- | --- | --- |
| No wrong byte, repeat or splice, and no `seq` used twice | About 400 faults: cuts, lost blocks of the last commit, kills, wipes, hung and full disks, partitions and paused consumers. Alone and among three, with and without liars | Held |
| A `block` that a consumer had is in the log after a cut | The same | Held |
| A cut needs no operator, and `log verify` exits 0 | The same, with `log verify` after each cut | Held, but for [bug 791](bugs/791-conflict-without-a-proof.md) |
| A torn set comes back from a peer or as fragments | The same | Held |
| A `block` comes only once its sets are durable | Hung flushes. A cut that tears an early range | [Bug 790](bugs/790-block-of-a-torn-set.md) |
| A cut leaves nobody stuck | A torn set whose peer has another version, in 12 variants | Bugs [792](bugs/792-torn-set-of-another-version.md), [793](bugs/793-replaced-torn-set-hides-a-late-block.md) and [794](bugs/794-torn-block-keeps-its-rival-from-followers.md) |
| A folder of 0.6.0 opens whole, and 0.6.0 leaves a raised one alone | Three upgrades after a cut: plain, on a full disk, and with three cuts during the first start. `tail` of both versions ran through them | Held |
| Early ranges keep within `memory-limit` and `log-limit` | A disk that hangs or is full for 8 to 12 s, at the least limit of 253 MiB, with a paused follower and the Python example | Held: at most 230 MiB, and 60 of 64 MiB of log |
| A follower leaves a node that can't log | The same | Held |
| Conflicts are proved, nothing is passed on twice, and honest blocks come whole | `repeats_and_liars.py`: runs of 160,000 packets, each fragment three times, with forgeries and 12 lies | Held |
| A block larger than the log can be fetched within `log-limit` | 8 MB blocks and a 4 MiB log, by `fetch`, `history`, `--chain` and `follow` at once, also while holders are killed and paused | Held: at most 2.1 MiB |

## Seen once, and not explained

- A lone node's fill got `lost` and then a `late` for two torn slots, and never their blocks. That run had full disks and liars. Eight more random runs and five aimed ones did not show it.
- In one run of `torn_set_of_another_version.py shared=2`, the member had a conflict that it should have been unable to prove, and its followers never got the other version. The peer seems to have got both versions.

## Alarms that were the rig's

- One `seq` is a `block` for one consumer and `late` for another that had `lost` for that slot.
- A follower that is away for longer than any peer's log lasts gets `missing`.
- Damage to a commit that is too large for a witness is refused by a start, as [the manual](../docs/internals/storage.md#a-crash-during-a-commit) says. In a 32 MiB log that is a commit of about ten sets.

## Not tried

File systems other than ext4, cuts under peak load, cuts of several nodes at once, and the relay among members under floods.
