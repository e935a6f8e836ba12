# 10182: a narrowed queue drops a late honest slot

Status: fixed

Found by a model reading the fixes of bugs 10180 and 10181. No release has it.

**Trigger.** A flood fills the sockets of a node without peers, so it narrows its queue. An honest leader is so late that its slot is below the tip, and below every slot that is sending.

**How it shows.** The kernel drops all of that slot's packets while the queue is narrow. The node says `overload`. A pulse that the buffers could hold so cost the block: the script lost two late blocks of three, and so it did if only their second halves were late.

**Cause.** Narrowing drops by slot, since most of a flood names old ones. The kernel can't tell a late leader from a replay.

**Fix.** A narrow queue drops only [settled slots](../past-the-cpu.md#settled-slots-in-place-of-a-range), from which no block is expected.

A narrow queue still hid a second version of a settled slot, though no socket overflowed. So it now narrows only when its sockets are about to overflow.

**What stays.** A slot that was over before the node started counts as settled, until a set of it or of an earlier slot is logged.

**Tests.** `flood_shuts_out_late_slot.py`, `settled_slots_are_dropped_only_from_when_the_sockets_are_about_to_overflow_until_they_are_read`, and `a_slot_of_this_run_is_not_settled_until_it_has_its_block_or_leaves_the_window`.
