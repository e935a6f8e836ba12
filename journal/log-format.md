# Telling a torn tail from damage, in reused files

Several commits may now be in flight, which widens the first rule below: see [commits-in-flight.md](commits-in-flight.md).

**Problem.** Reusing files keeps syncs short, but then the end of the file is not the end of the log.
Behind the last commit lie old commits, perhaps a torn attempt, and block bytes that a leader chose.
None may pass as a record. And a torn tail must be mended while damage must not.

## Decisions

- **One rule.** A commit is written only after the last is durable. A faulty commit with a later head
  anywhere in the file is damage; with none, it is a torn tail. This costs a scan of the newest file and the spare,
  which is why segments stop at 32 MiB.
- **One secret for the log, in a file of its own.** The first sketch had a salt in each segment's header. But
  when that header is itself torn or rotten, the later heads can't be recognised. Heads that need no salt can
  be planted in a block by a leader, and would then make every restart report damage.
- **Commits never share a block.** Padding wastes 2 KiB a commit on average. Rewriting the last block would let a torn
  commit take an acknowledged one with it.
- **The index goes behind its segment's commits**, and the next segment's first head says where. No extra
  files, nothing more to count against the limit, and a sealed segment can't be cut short unnoticed.
- **A damaged blob does not stop a start.** Only the metas are needed to go on.

## Gaps found after the first version

- A flipped bit in the last commit of a cleanly stopped log was "mended". A small replay can have all its sets in
  that commit, and `log verify` would have called the folder sound. A clean stop now adds an empty commit.
  After a crash the doubt remains, and consumers' cursors cover it.
- A segment also ends when its index, which is held in memory, reaches 1 MiB. In a wrapped log each such
  segment kept a full-size file, so a flood of tiny records trimmed the log far faster than its bytes called for.
  These files are now cut to size.

## Do the tests notice?

Crash tests cut the power, and separately kill the process, at every write, sync and rename of eight seeded runs.
Another 150 seeds crash 80 times each in quick succession. Eleven faults were planted, one at a time:

| Planted fault | Tests that failed |
| --- | --- |
| commit without a sync | 5 |
| no sync of the file at opening | 2 |
| no sync of the folder at opening, after a trim, or for a new file | 4, 5, 4 |
| blobs of the last commit not checked | 4 |
| segment number left out of the checksums' seed | 11 |
| no search for a later head | 1 |
| the same secret in every log | 1 |
| a torn commit's head not erased | 1 |
| no checksum over a commit's records | **0**, now 1 |

The last needs two attempts at one offset whose records line up exactly, which random sizes all but never give. It has a test of its own now.
