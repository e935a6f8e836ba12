# 4614: callers queue for one miss beside a vanished member

Status: open

It came with the fix of [bug 4612](4612-a-vanished-member-makes-a-denial-stale.md), and a model that tested that fix found it. The fix stays, since a false denial is worse than a wait.

**How it shows.** While a member's machine drops packets, each further caller that asks an observer or spare for the same missing block adds 2 s. The slowest of 20 waited 35 s, up from 4. Beside 40, a block that members held took 19 s, up from 4.

**Cause, by reading.** A search's age is taken from the time at which its call is read. A call that has waited in the socket thus seems newer than the last round, and starts another.

**A fix to try.** Stamp each call when it arrives.

**Test.** `callers_queue_beside_vanished_member.py`.
