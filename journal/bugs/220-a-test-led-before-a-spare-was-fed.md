# 220: a test led a block before a demoted primary was fed

Status: fixed

**Found by** CI, which refused a submission for it.

**How it showed.** `a_takeover_outranks_an_earlier_one_after_a_restart` waited in vain "until the tree has reached every node". On three cores with ten runs at once, 1 of 90 failed. With 24 at once none did, because load slows the wrong side of the race.

## Cause

The test was wrong. A demoted primary is ready once it can repair. Its member feeds it only after a greeting and a call-back, up to a second later. `relays_to_all` waited for readiness alone, so the block could come by repair, which the test does not count.
With a wait for the feed added, 2 of 48 runs had to wait, and both passed. So the primary is fed late, and not never.

Reading showed three more races of the kind:

- Peers may not yet have followed a member that says `member`, as after `set-identity`.
- On a busy machine, repair can bring a relay a whole set before the tree does, and the relay then passes none of it on. By reading, that is why 2 of 30 runs under load still failed after the first fix.
- In the product, `status` and `set-identity` told of a role or a spare a moment before the relay's routes had it.

## Fix

`relays_to_all` waits until each spare is fed and each move is followed, and leads further blocks until the tree has brought each node one. `status` and `set-identity` bring the routes up to date before they answer.

Three bounds in wall time moved to tests in virtual time, with the same limits: 5 s to say "cut off", 5 s to give way, and 2 s to follow a takeover after a claim that failed.
A takeover whose disk stalls for 3 s is asked for again.

## Tests

`a_node_says_that_it_is_cut_off_within_five_seconds_of_losing_all_peers`, `a_replaced_member_gives_way_within_five_seconds_of_reaching_the_new_one`, and `a_claim_that_failed_does_not_delay_a_takeover`.

## Cost

A `status` right after a move may build the routes itself.

## Under load

With six runs of all tests of roles on three cores, `the_old_primary_of_a_list_of_one_follows_the_new_member` failed 4 times in 24. It subscribed to a node that was a spare already, and still catching up. `all_deliver` now waits for that.

With 120 tests at once on three cores, three more failed, 4 times in 30 runs. One asked a question once that a real spare repeats. Two took for granted that the member answers a challenge within 0.6 s.
On real nodes they now check only how it ends. `a_node_that_starts_out_of_the_members_reach_becomes_a_spare_and_never_says_member` checks who wins, in virtual time.
