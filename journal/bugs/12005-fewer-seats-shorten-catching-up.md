# 12005: after a change to fewer seats, a starter fetches only a part of its window

Status: fixed

A model testing changes of seats found it.

**How it showed.** A member started 2 s after a change from 32 seats to one. It was ready without 270 blocks of its window that both peers held.

**Cause.** The poll was sized by the tip's seats: 16,384 slots of a window of 36,000.

**Fix.** It is sized by the most seats from its first slot on. For one window after the change, a peer charges such a poll as 36,000 rounds, which is 0.4 s of the asker's rate.

**Test.** `a_poll_covers_the_whole_window_after_a_change_to_fewer_seats`.
