# 13901: the first requests for many small blocks overfill a narrow downlink

Status: open

Found by a model testing the fix of [12401](12401-a-poll-outgrows-a-narrow-link.md).

**Trigger.** A member that lacks 400 blocks of 1 kB starts with a downlink of 128 kbit/s, and three peers have them.

**How it shows.** It had 3 of them after 60 s, where their transfer takes 30. With 512 kbit/s, 1,600 came in 42 s.

**Cause,** by reading. Each partner's first allowance is 128 indices, so three of them put 29 s of answers into one queue. A partner is replaced after 8 s of silence, and its successor begins with the same allowance.

**A fix to try.** One allowance for all partners together, which outlasts them and halves when an answer times out.

**Test.** `poll_outgrows_narrow_link.py way=dst blocks=200 wait=55`, whose blocks have 2 kB.
