# 45: `oldest` gets `too_old` at a log's first trim

Status: fixed

**Found by** a model following leads from the code.

**Cause.** `oldest` leaves out the part that is next to be trimmed, but took a log for full only once it had trimmed.

**Fix.** The node tells a new subscription the log's size, and a log with less than a sixteenth of its room left counts as full.

**What failed.** That alone passed the new test and not the script. A real log's segment 0 is half the size of the others, so the first trim took two segments. The head start now counts from segment 1.

**Test.** `a_start_at_the_oldest_survives_the_first_trim_too`, seen to fail with the fix taken out. Only the script shows the short first segment.

**Script.** oldest_too_old_at_first_trim passes.

**Cost.** In a log that is nearly full and has yet to trim, `oldest` leaves out the first few percent. A start from a slot still gets them.
A model testing the fix showed that this skips blocks silently on a node that never goes on to trim. That is [bug 170](170-oldest-skips-untrimmed-blocks.md), whose fix ended this cost.
