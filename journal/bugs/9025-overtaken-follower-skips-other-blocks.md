# 9025: an overtaken follower lacks some blocks that a subscriber gets

Status: open

This is what is left of bug 9023.

**Trigger.** A follower reads so slowly that the trimming overtakes it, and no peer keeps those blocks.

**How it shows.** Until the first loss it has every block that an equally slow subscriber has. After that it finishes as many or more, but not the same ones. The contract says that it loses no block that a subscriber gets. Each loss is reported.

**Cause.** The two skip by the same rule, but a difference of one set decides which trim overtakes a reader, and so where it goes on.

**Why it has no fix.** Subscribers differ from each other in the same way. Eight at 0.3 of the chain's rate, which began one set apart, together finished 93 different blocks of 200, and a follower at that rate can read 60. So the contract's sentence can hold only up to the first loss, which is where a subscriber without `gap_if_too_old` ends. It needs rewording.

**Test.** `a_slow_follower_gets_all_that_a_subscriber_gets_until_both_are_overtaken_and_then_no_fewer` in `crates/stream/tests/follow/pace.rs`.
