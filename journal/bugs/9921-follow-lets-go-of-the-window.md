# 9921: `keelway follow` lets go of slots that are still in the window

Status: fixed

Found by a model testing several proposers. No release had it.

**How it showed.** With 32 seats at 50 ms, blocks that came 35 s late were never printed.

**Cause.** A full list lost its older half, which then reached back only 26 s.

**Fix.** Of the node's window it lets go only as much as frees 2,048 entries, and it names a missing ancestor that it gives up on. The Python example forgets 2,000 entries at a time. With over 25 seats at 50 ms, the list is still shorter than the window.

**Test.** `a_full_list_loses_its_older_half_but_little_of_the_window`.
