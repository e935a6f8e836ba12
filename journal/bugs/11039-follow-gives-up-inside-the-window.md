# 11039: `keelway follow` gives up slots inside the window

Status: fixed

Known from the fix of bug 9921, and shown on real processes by a model testing the clients.

**How it showed.** With 32 seats at 50 ms, a block that came 55 s late was logged and never printed.

**Cause.** The list holds 51 s of such a chain, and the window 60 s. A slot below the list was forgotten, with or without a block.

**Fix.** The command keeps the slots without a block that it passes, and asks History about them until they have left the window. It names each one that it gives up. See [the design](../follower-list.md).

**Cost.** Such a block comes up to a second late, and is marked `unlogged`. Standard error also names slots that were merely skipped.

**Tests.** `the_commands_follower_asks_for_the_holes_that_it_passes_and_names_those_it_gives_up` and `a_hole_goes_on_from_what_was_begun_and_is_given_up_only_outside_the_window`.
