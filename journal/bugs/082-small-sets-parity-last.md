
**The last cause.** It was the log's cache for both shapes, and not the CPU. The data half of a block logs 24 MB, which is just what the cache holds, so the parity half pushed out the sets that were about to be read.
One trial showed it, on an idle machine with the node on four cores:

| Sets | p99 with 24 MiB of cache | With 56 MiB |
| --- | --- | --- |
| 4:4 | 125 ms | 4.0 ms |
| 2:2 | 191 ms | 7.5 ms |

**Fix.** While 256 sets wait for an earlier one, and for a second after, the cache borrows 32 MiB of the rows that were never used, if the process has that free.
A larger cache for good would cost every node at full load 32 MiB, and would not fit a member's default limit. Letting delivered sets go first would not do either, since consumers have not read those yet.

With the loan, and with the second sync that bug 13 added meanwhile, two runs gave 4.9 and 6.3 ms for 4:4, and 24 and 54 ms for 2:2. So 2:2, whose data comes at 82,000 sets a second, is at the edge of four cores.

**Test.** `a_full_block_whose_parity_comes_last_waits_in_borrowed_memory_which_is_then_given_back`, which fails with its planted fault.

**Cost.** Up to 32 MiB more while such blocks come. A node that is short of memory gets no loan, and reads from the disk as before.
