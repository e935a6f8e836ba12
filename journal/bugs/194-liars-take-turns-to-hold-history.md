# 194: liars who stall in turn hold a History call for many minutes

Status: fixed

Found by a model testing the fix of bug 48, which caused it, and by simulator seed 1248: among 22 members of whom 7 lie, a call for 333 slots had not ended after 300 s.

**Cause.** A busy peer that lists a block gets 80 s for its first set. Each liar listed a block of its own, so the waits added up. A liar rests for four times what it cost, and with five liars the first was back before the last had had its turn.

**Fix.** After a vain wait, other listers get the usual 20 s for four times as long. So the extra waits take at most a fifth of a call's time. We did not shorten the 80 s, since a holder with every member's request in its queue needs it.

**Test.** `listers_that_stall_in_turn_get_the_long_wait_only_once` counted 560 s without the fix, and 200 with it. Seed 1248 passes with its check unchanged.

**Cost.** A liar can spend the long wait, and an honest holder that is silent for over 20 s in the next five minutes then counts as unreachable. Each liar still costs a call 20 s, as in 0.5.0.
