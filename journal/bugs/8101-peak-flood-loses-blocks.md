# 8101: a lone node loses honest blocks in the peak flood

Status: fixed

Found by a model testing 0.7.0 at peak load.

**Trigger.** A node without tickets, on eight cores, gets peak load and 1.4 million hostile packets a second. Or it gets blocks of up to 60 MB, old repeats and liars.

**How it showed.** It delivered 0 to 19% of its blocks in the first case, and 78 to 93% in the second.

**Cause.** Reading the sockets took half of the CPU, and bookkeeping for forgeries most of the rest, so the sockets overflowed. Why 0.7.0 did worse than 6c29d806 was not traced, since that path is gone.

**Fix.** [The ring](../ring.md) and [the sieve](../sieve.md). Without the rights for the ring, the flood still takes all eight cores, and blocks can be lost.

**Test.** `bench/node.py peak-flood:3 forgers:4 huge-blocks:6`, and `crates/ledger/tests/pipeline/sieve.rs`.
