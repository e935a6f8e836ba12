# Guards for a redesign

**Problem.** Earlier rewrites bred bugs, and the tests of their fixes were tied to the mechanisms that the next rewrite replaces. The scripts that had shown those bugs on real processes were deleted after each fix.
CI never met an older binary, and the newest frozen folder was of 0.4.0.

## Scripts of fixed bugs

They are back, in the list of the open ones. A bug's `Status:` says whether its scripts must pass, so a fix edits no list. A second list for fixed bugs would have had to be kept in step.

Three of them did not pass on 0.6.0, whose bugs they show as fixed.

| Bug | Why | What was done |
| --- | --- | --- |
| 160 | It asked for a second ending, which the fix rejected | `strangers_block_stays.py` asks for one ending and the true block. It fails on 0.5.0 |
| 127, `how=fill` | A fill may finish a block that it is already fetching, and on a busy machine it was | The holder is cut off until the fill has read the conflict. It still fails on 0.5.0 |
| 22 | It waited for a stall, but a log that can reuse its files does not stall | It passes over such a round, and needs five stalls |

The script of bug 92 needs 25 of 27 fragments to be relayed within 0.2 s. On a machine with three times as much work as cores, it failed 3 of 6 runs, and its control 1 of 4, with 22 to 24. The bug itself gave 8 to 15. Its limit stays, and it now gets two cores of its own.

## A cluster with the last release

| Option | Why |
| --- | --- |
| The audit's `upgrade` | Not chosen. Its faults fall on random nodes and every way stays open, so repair hides a broken relay, and a node can get all that it needs from its own version |
| One node against three of the other version, both ways round | Chosen. All that the lone node gets has crossed versions, and each step shuts the other ways. It takes 40 s |

A cluster alone misses a lost transfer protocol, since the node fell back to a slower one. So a second script compares the names in real handshakes. [Bug 590](bugs/590-raised-protocol-cuts-off-last-release.md) has the runs.

## Frozen folders

| Archive | Format | Size |
| --- | --- | --- |
| 0.6.0, with every kind of event but `overload` | 3 | 288 kB |
| 0.6.0, with a page of holes and shelves | 3 | 572 kB |
| 0.5.0 | 2 | 434 kB |
| 0.4.0, with a forged late block | 1 | 101 kB |

Format 1 already had folders of 0.1.0 to 0.4.0.

A page of holes takes over 106,000 blocks, whose signatures alone are 7 MB. So that folder keeps only its last segment. It shows that such a checkpoint opens, but not that a page's holes are still looked for, and the segments that its shelves point to are gone.
A first try started the node again after removing the old files. It then logged 33,000 gaps, and the archive took 2.8 MB. A second try kept the segment after the page's, which only printing the checkpoint showed.

## Peers older than 0.6.0

Protocol 2, the rules for rivals without a rank, and the fill's round for nodes of 0.5.0 are deleted.

- **Wrong guess:** that a greeting's credentials could become mandatory. 0.6.0 leaves them out of its answer to another member's spare.
- The greeting keeps both of its names. 0.6.0 needs only one, but mock peers in fault scripts use the other, and it costs one line.
- A caller still offers the version below its oldest, only to tell the operator that the peer is too old.
- The repairer's scripted peers had counted as protocol 2. So no unit test had taken the path by which real nodes ask for old slots, and over 20 failed once the old path was gone. With peers that answer requests for images, all passed but one, which expected the 48 partners of protocol 2.
