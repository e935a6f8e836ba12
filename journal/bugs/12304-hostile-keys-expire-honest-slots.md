# 12304: hostile seats that change keys make honest slots expire

Status: open

Found by a model testing chains with several seats.

**Trigger.** Four of 16 seats at 50 ms are hostile, and change keys every few rounds. They send the first set of each of their past slots at once, and no more. An honest block takes 120 ms or more to arrive.

**How it shows.** Some honest slots end as `abandoned` with the reason `expired`, as early as 118 ms after their first set: 2 to 26 in each run. Their blocks then come as `late`.

**Cause,** by reading. `limit_open_slots` in the sequencer ranks by key, and each hostile key has no more open slots than an honest one. The limit by seat counts only slots that have stalled for a second.

**A fix to try.** Share by seat first, and by key within it. The pool, the queues and the relay also share by key, and have the same weakness.

**Test.** `hostile_keys_expire_honest_slots.py`.
