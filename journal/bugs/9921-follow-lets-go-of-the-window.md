# 9921: `keelway follow` lets go of slots that are still in the window

Status: fixed

Found by a model testing several proposers. No release had it.

**How it showed.** With 32 seats at 50 ms, blocks that came 35 s late were never printed.

**Cause.** A full list lost its older half, which then reached back only 26 s.

**Fix.** Of the node's window it lets go only as much as frees 2,048 entries, and it names a missing ancestor that it gives up on. The Python example forgets 2,000 entries at a time. With over 25 seats at 50 ms, the list is still shorter than the window.

**Replaced.** That fix and its test went with [the rule for a follower's list](../follower-list.md).

**Test.** `the_commands_follower_asks_for_the_holes_that_it_passes_and_names_those_it_gives_up`.
