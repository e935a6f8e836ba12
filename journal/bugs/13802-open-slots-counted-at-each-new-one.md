# 13802: at the limit of open slots, each new slot costs a visit to them all

Status: fixed

Found by a model profiling nine members on real machines, with four hostile seats of 16, after overloaded links and a power loss.

**How it showed.** A restarted member spent its whole ledger thread in `limit_open_slots`. It took 69 s to be ready, and lacked 3,553 blocks at the end.

**Cause.** Between ticks, the open slots were counted only once new ones could have passed the limit. A node that stays at the limit therefore counted and sorted them for every new slot, and thousands can be open while they wait in the backlog.
That rule is older than the [shares by seat](12304-hostile-keys-expire-honest-slots.md), which added two sorts to each count.

**Fix.** A count pays for one uncounted opening for each 64 slots that it visits, up to an eighth of the limit. No slot expires that would not have.

**Cost.** With several seats, the limit of 588 can be passed until the next tick: by 9 slots, or by up to 73 beside a large backlog.

**Test.** `at_the_limit_of_open_slots_a_new_slot_does_not_cost_a_visit_to_them_all`. It had 445 visits for each new slot, and now has under 80. The run on real machines was not repeated, so it is not shown that this was that member's only trouble.
