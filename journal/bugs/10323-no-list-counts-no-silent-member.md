# 10323: without a peer list, starters count no member as silent

Status: fixed

**Trigger.** Seed 40128 of the simulator of whole nodes. In a cluster that joins by entrypoints, two of six members restart together while the other four can't reach them.

**How it shows.** Both are ready after 14 s, without the blocks that the others hold. They should stay unready, since over a third of the stake is silent.

**Cause.** `turnout.rs` leaves out the lines of a list whose address is `unknown`. A list that is made from records has that address in every line, so only the node itself is counted. Its test gave a weighed list addresses, which no real one has.

**The fix.** Leave such lines out only of a list that is not weighed. With that, the seed's nodes say that 65% of the cluster is silent, and the seed passes.

**Test.** `without_a_list_two_starters_of_four_wait_for_the_silent_members`.
