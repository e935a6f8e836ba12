# 9720: with a small ring, a flood stops the node reading

Status: fixed

Found by a model that ran the floods at `memory-limit = "256MiB"` and with `owners = 1`. No release had it.

**How it showed.** The node read 2 to 3% of the packets, delivered no block, and a worker spun. With one worker it never recovered.

**Cause.** The sieve asked only its oldest run whether the port wanted its cells back. A run of copies has no cells, and always said no. So the runs behind it kept the ring's tail and the whole pool, and reads gave nothing.

**Fix.** The sieve asks its oldest run that is not a copy.

**Test.** `a_sparse_batch_is_copied_and_hides_no_needed_cells_behind_it`.
