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
