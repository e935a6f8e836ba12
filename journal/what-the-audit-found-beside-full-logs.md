# What the audit found beside full logs

`cluster` and `sized-log` stopped at "not ready after 30 s", and `load-wipes` failed `fetch`. We ran each once with seed 1, on five cores that compilers kept busy. None of the three passed there, so this page traces what they reported.

No promise gives every start 30 s to be ready. The audit's limit stays all the same, since both scenarios met it once [bug 4201](bugs/4201-wait-for-a-place-outlasts-the-peers-logs.md) was fixed.

| Scenario | Check | Cause | What changed |
| --- | --- | --- | --- |
| `cluster` | `caught-up` | A wiped node logged 5/8 of its log, and gave those events early, as it has promised. | The node gives no more than those ([bug 3805](bugs/3805-subscribers-served-before-catching-up.md)), and the check allows no more. |
| `cluster` | `caught-up` | Calls that were half the log behind got their old events. The check most likely took them for nearer, since it sees only ranges, and liars' sets give none. | Ranges must be three fifths of the size, down from four. |
| `load-wipes` | `fetch` | The oldest block was trimmed while it was read, so the call ended with `busy`. A fetch may neither pass `log-limit` nor make the log trim early, and the contract allows an error that can be retried. | That `busy` counts as `not_found` if the next call says so. A block that is owed still fails. |
| `sized-log` | `too-old` | A consumer hung up each time that it could not fetch a `late` block, and so never read the events at risk. | It reads on, and fetches later. |
| both | `too-old`, `one-ending`, `streams-all`, `complete` | A prompt consumer got too little CPU. One read about 800 events a second of 1,080, until the trim passed it. | Nothing. |
| both | `fetch` | The sender was late and never sent that slot. | Nothing. |
| `cluster` | `complete`, `conflicts` | The sender was up to 34 s late, so those slots had left the window. | Nothing. |

We followed the first violations of each kind, and not all of them. The three of `no-silent-hole` in `sized-log` were at the two consumers that the trim had passed.

The audit could also hold more than four fetches at one node, since its consumers fetch `late` blocks too. It then rightly got `busy`. They now take turns.

`caught-up` now also takes a status that says ready for an answer. With these changes, `sized-log` had no violation of it.

## Taken back

Bug 3805's fix lost blocks, and a model that read the changes to `caught-up` and `fetch` (a26c5bec) found both looser. So those are out again, with the turns for fetches. Only the consumer that reads on stays.

## On cores of their own

Later each scenario ran with seed 1 on 8 to 16 cores, with a disk that other programs shared.

| Scenario | Result |
| --- | --- |
| `hostile`, `sprawl` | Passed at 5ace9086. |
| `load` | Passed on 16 cores, with a p99 of 32 ms. An earlier run shared eight with a compiler, and the trim passed its prompt consumer. |
| `load-wipes` | Only `fetch` and the offered load failed, for [bug 5001](bugs/5001-fetch-of-a-trimmed-block-says-busy.md) and a late sender. |
| `cluster`, `big-blocks` | Beside bug 5001, only `caught-up` failed. |
| `sized-log` | `caught-up` failed in three runs of three. In one, a prompt consumer that was 38 s behind was passed by the trim. In another, two blocks came only as a `gap`. |

No run had a wrong byte, a splice or a repeat. Each violation of `caught-up` that we traced comes from sparing subscribers' places:

- The node reached 5/8 of its log, or a subscriber resumed half the log behind ([bug 3805](bugs/3805-subscribers-served-before-catching-up.md)).
- The node waited 10 to 18 s for a place ([bug 994](bugs/994-absent-subscriber-delays-catching-up.md)), and live blocks trimmed the oldest of its window meanwhile. The newcomer got a true `too_old`.

The two blocks were missed in a kill. The node waited 10 s for a place, was rolled back, and was then wiped before it had fetched them again.

The check weighs a log by its ranges, and liars' sets give none. Counting those too (3654421e) did not make `cluster` pass, and a model that read it found it looser, so it is out again.
