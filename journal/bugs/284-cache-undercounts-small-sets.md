# 284: small sets take the log's cache past its share of the memory

Status: fixed

**Found by** a model reading the log's cache.

**How it showed.** A leader sent 60,000 sets of one byte a second to a real node. The cache held 88 MiB, where its share is 24 MiB and a loan of 32. That run stayed within `memory-limit`, since the other parts were nearly idle.

**Cause.** The cache counted a blob's length. A set's buffer is a whole number of cells of 1,536 bytes, and each entry takes memory too.

**Fix.** It counts both. The same run now holds 50 MiB.

Copying small blobs to the heap would keep more of them. It was not built, since it adds work to each commit, and freed heap memory does not go back to the sets.

**Test.** `a_small_blob_counts_for_the_whole_buffer_that_it_keeps` failed before the fix.

**Cost.** Without the loan, the cache holds 15,000 of the smallest sets, where it held 21,000 full 1:1 sets or 65,000 empty ones.
