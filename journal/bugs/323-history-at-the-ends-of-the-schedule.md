# 323: History leaves out the last slot of all, and gives one reason for unlike slots

Status: fixed

**Found by** two models, testing the operator's tools and the API's edges.

**How it showed.** `history MAX MAX` printed nothing and exited with 0, and `history A MAX` ended its gap one slot early. That gap also called scheduled slots `unscheduled`.

**Cause.** A half-open range can't hold slot 2^64-1. A gap's reason came from its first and last slot, so a missing epoch between two others was `not_found`.

**Fix.** The node names that slot itself, since no tip lies above it. It splits a gap where the schedule begins or ends.

**Test.** `each_slot_up_to_the_last_of_all_is_named_with_its_own_reason` failed without the fix.

**Cost.** None.
