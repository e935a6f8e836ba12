# 65: a node says ready, or nothing left to fill, too early

Status: fixed

Found by a model that checked a record of clients' requests (`ready_with_stale_tip.py`, `filled_too_early.py`). The slow holder was a known limit.

## Cause

1. On a chain of 200 ms slots, the peers' newest block lay beyond all that a silent host's window admits, and was then not believed. The first guess, an off-by-one between the poll and the survey, was not needed to explain it.
2. The first answer after a cut ended "cut off", before anything was offered or counted.
3. A block from a slow holder is fetched whole and reaches the log at the end, so it earned no wait.

## The fix

1. While the host is silent, a peer that names such a block is not matched. The 30 s bound that.
2. After a cut the node stays unready until all that its partners offer of the past is counted in `slots_to_fill`, for 4 s at most. Counting bare offers instead would let one liar keep a host from leading.
3. The checked sets of such a fetch renew the wait as logged ones do. A second try counts only past where the first got.

4. Two leaders who signed early also moved a silent host's tip. It now starts from the host's tip, or from the slot that [over a third of the leaders](020-fast-clock-gaps-coming-slots.md) have reached, and goes on to where signed slots stop outnumbering the others.
   That slot alone would lag a live chain by 50 slots, and repair would not poll the newest. Liars can still sign their own turns right after the head early, which nothing can tell from a chain that runs on.

## Tests and runs

`a_node_whose_host_is_silent_waits_for_blocks_beyond_all_that_it_admits`, `after_a_cut_a_node_is_in_step_only_once_it_counts_what_is_left_to_fill` and
`a_node_that_catches_up_waits_for_a_slow_holder_while_new_sets_are_checked`. The last shows the third cause in virtual time only. Both scripts pass.
Each new test was seen to fail with its defence taken out, and `testing/planted/faults.toml` has that fault.

`a_silent_hosts_tip_follows_the_chain_and_not_two_early_leaders` failed without the fourth fix. On a real node, two of twelve leaders moved the tip by 41 slots before, and by none now.

## Cost

After a node with a silent host has missed a long stretch, its tip follows only once a third of the leaders have signed again. It takes and relays their packets meanwhile.
Readiness comes a few round trips later after a cut, and a second later if a partner is dead. With a silent host, one liar among four can delay a start by 30 s, as it could already by withholding.
