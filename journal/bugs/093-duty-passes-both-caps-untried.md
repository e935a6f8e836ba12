# 93: duty passes its caps, and a leader bursts

Status: fixed

Found by a model testing the relay and moves.

**Trigger.** Members list very unequal uploads.

**How it showed.** One relays over a third of a set while others pass their upload, and a slow leader sends bursts of 250 ms.

**Cause.** All caps are scaled by one factor (peers/src/duty.rs). Only duty bounds a round, so a leader's whole share leaves at once (relay/src/queue.rs).

**Fix.** Where the uploads can't carry the duty under the cap of a third, that cap is raised just as far as needed. Both caps can't hold then, and a member that is past its upload loses fragments all the time, while a large relay costs time only when it dies.
Lists that meet both caps have the same tree as before.

A share now leaves in parts of at most 25 ms of the upload, and each part is charged before it waits. The largest burst on real processes fell from 250 ms to 23 ms at 20 Mbit/s.

**Test.** `a_fast_member_takes_over_a_third_only_as_far_as_the_others_uploads_need` and `a_round_leaves_in_bursts_of_25_ms_of_the_upload`.

**Cost.** For such a list, this version and 0.5.0 choose other relays for some fragments, so more sets come by repair until all members are upgraded. Below 21 Mbit/s, batches are smaller.
