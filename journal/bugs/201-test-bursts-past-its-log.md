# 201: a test sent more at once than its log holds
Status: fixed

**Found by** a run of the tests on busy cores.

**How it showed.** `a_folder_that_comes_over_the_path_is_left_alone_and_the_status_says_so` waited in vain for 20 blocks, in 11 of about 620 runs with twelve at once on three cores. In those that I read, all 200 sets were recovered, none was dropped, and one slot had expired.

**Cause.** The test was wrong. It submitted 6 MB to a log of 4 MiB without waiting. If one set is held up while three quarters of the log are written, a trim abandons its slot, as the contract says.
My first guess was that a slow disk interleaves the slots. Stalls of up to a second gave all 20 blocks, so it is probably a worker that loses its core while it holds a set.

**Fix.** The test waits for each block before it sends the next, and asserts what it did before. `the_limit_is_lowered_to_a_small_disk` sent 12 MB to 7 MiB in the same way, and now waits too.

A second reader found that no test then sent a burst into a small log. The second test now ends with one, of which every slot must end.
