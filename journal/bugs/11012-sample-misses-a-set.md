# 11012: sampling can miss a set that shows 32 positions

Status: open

Found by a model testing the packet path.

**Trigger.** A flood of copied signatures, at 280,000 packets a second, makes the node hash only a sample. A forger sends four forgeries with each honest signature, just before its set. The set is 2:2, or it shows only every second position, as when one of two links that take turns is down.

**How it shows.** A node without peers lost 10 of 10 blocks on half a core. It says `overload`.

**Cause,** by reading. The sieve's sample is one residue modulo 4, and a root needs two positions in it. Skipped packets are never offered again.

**A fix to try.** Sample by count and not by position, with at least two. If the sample finds no root, hash another quarter before letting go.

**Test.** `sample_misses_a_set.py`.
