# 96: some attacks make the relay late

Status: limit

It was a known limit of 0.5.0, and a model showed it on real nodes. The search found the attacks.

**Trigger.** A liar sends small sets while a member's upload is nearly full, or one relay is slow.

**How it showed.** Honest fragments are passed on after over 50 ms, and rebuilt parity after up to 1 s.

**What was mended.** With the wait in the sockets counted, attack `396` took 52 ms: 25 ms of burst and a round of 15 were on the link, and a fragment could wait 15 more for the next round.
No round now fills the link over 36 ms ahead. `396` is within its bound again, and its test fails without that.

**What is left, and why.**

- `2009.2108` can't be mended by any order. Seven liars can each send just what an honest 10 MB block without parity does. The eight slots then need 416,000 fragments a second of a link that carries 274,000.
  Only another plan of duty, or not relaying rebuilt parity, would end it.
- In `5008.5132.5171`, a trace showed the honest slot at 2.4 times the price just after a run of its own, with the link only 10 ms ahead. It waited 39 ms for the shared turns. Limits of 25 and 30 ms on the link left it at 54 ms.
  To forgive each slot one run, which takes 10 ms there, would let 55 liars put 570 ms ahead of it.
- In `50`, honest 2:2 sets are dear by themselves, and share what is spare with a liar's 2:1. They wait 107 ms beyond twice their own wait.

**Why no order keeps the promise.** Take a run in which eight slots each bring the same: an honest block without parity. The link can't carry all that the relay owes for them, so some slot's fragments are over 50 ms late.
Now call that slot's leader honest and the other seven liars. The node gets the same packets, so it does the same. To send faster breaks the promise to keep to `upload`. Only less duty would help, and a set with more parity than data needs less still.

**What failed.** "Try a higher price for the fragments that a leader sent" let those count as expensive only at three times the price, so that an honest slot would not wait after its own run. Liars gain as much. The table has the search's delays in ms.

| Attack | As it is | Three times the price | No such limit |
| --- | --- | --- | --- |
| `5008.5132.5171` | 54 | 60 | 60 |
| `2009.2108` | 957 | 992 | 992 |
| `50` | 109 | 110 | 115 |
| `2009.2108.2130` | within 50 | 52 | 52 |

**Before 0.7.0,** one run of the script on 16 cores did not show it: the p99 was 14 ms beside the liar, and 9 without. Nothing has changed for the three attacks above, so it stays open.

**Test.** `relay_duty_beside_liar.py`, in testing/known-issues/scripts. CI runs it and expects it to fail. It shows the bug only on a busy machine: an idle one gave a p99 of 14 and 40 ms, and a most of 53 and 64.
`small_sets_that_cost_the_relay_less_than_blocks_without_parity` runs `2009.2108` as an expected failure. No script shows the slow relay.

**A pass is no fix.** On four quiet cores with AVX-512, the script's p99 was 2 ms, and 3 with 6c29d806. Their portable path gave 23. Loopback has no limit on the upload, so the script can show only a lack of CPU. The search still breaks its bound in `2009.2108`.
