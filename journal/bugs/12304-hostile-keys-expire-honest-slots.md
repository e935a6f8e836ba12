# 12304: hostile seats that change keys make honest slots expire

Status: fixed

Found by a model testing chains with several seats.

**Trigger.** Four of 16 seats at 50 ms are hostile, and change keys every few rounds. They send the first set of each of their past slots at once, and no more. An honest block takes 120 ms or more to arrive.

**How it shows.** Some honest slots end as `abandoned` with the reason `expired`, as early as 118 ms after their first set: 2 to 26 in each run. Their blocks then come as `late`.

**Cause,** by reading. `limit_open_slots` in the sequencer ranks by key, and each hostile key has no more open slots than an honest one. The limit by seat counts only slots that have stalled for a second.

**Fix.** One order, `by_share`, decides who loses open slots and rows. Seats share equally. Within a seat, the slots within a second of the tip come first, and keys share the rest.
Seat and key alone are not enough: a seat that has just passed to an honest key still has its hostile keys' old slots, one for each.

**Cost.** One more sort, and only while a limit is reached. A key with several seats now has a share for each.

**Not changed.** The pool, the queues and the relay still keep an account for each key. Those go by cost for each packet, so many keys gain only each account's free allowance. No run has shown a loss through that, and none has looked for one.

**Tests.** `hostile_keys_expire_honest_slots.py`, and `hostile_keys_that_each_open_one_slot_expire_no_honest_one_even_of_their_own_seat`.
