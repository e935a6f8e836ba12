# The simulator's seeds before 0.7.0

## The problem

CI runs seeds 0 to 7,999, and each of their failures had been fixed. That made the product look better than it was: at 6c29d806, ten of the next 10,000 failed.

| Seeds | What failed | Whose fault |
| --- | --- | --- |
| 14745 | A follower lacked a logged block | The product's: [bug 990](bugs/990-torn-stray-set-hides-a-block.md) |
| 11556, 17998 | Another version went unreported | The product's: [bug 991](bugs/991-comparisons-start-over-past-the-schedule.md) |
| 11240, 14248 | A fragment was relayed twice | The product's: [bug 992](bugs/992-second-proof-repeats-a-fragment.md) |
| 13646, 16255, 17730 | An event's number was skipped | The check's. After rot it forgot which slots had been torn |
| 17565 | A block came as `late` | The check's. Its set was torn, and no peer had it yet |
| 14953 | The same | The check's. A liar kept its only honest holder catching up, as the spec allows |

Of the next 30,000, on later builds, three failed. Seeds 41866 and 42561 were bug 986, whose fix exposed 985. Seed 44941 at 5f579f6f relayed a fragment twice, and is not traced.

Each bug got a direct test. A pinned seed would not do, since any change of behaviour moves a seed's course.

## Wrong guesses

- The first three excuses in the checks were all too wide. A second model narrowed them to the events and consumers that a torn set really touches.
- Seed 17624 looked like an endless loop. It has 26 nodes and 336 slots of 2 s, and was still in its storm when it was stopped after ten minutes of CPU. It has not been run to its end.
- Bug 991 looked like bad luck, since proofs of old slots spread by random draws. But the node had heard of the proof eight times.

## After a hundred more fixes

| Seeds | What failed | Whose fault |
| --- | --- | --- |
| 12 of 0 to 3,999 | An event's number was skipped | The product's: [bug 3601](bugs/3601-late-loses-its-number.md) |
| 702710, at 6c29d806 | History left out a version | The product's: [bug 3602](bugs/3602-history-forgets-a-slow-peer.md) |
| 912536, alone of 910,000 to 919,999 | Blocks came as `late` | The product's: [bug 3603](bugs/3603-window-jumps-over-blocks.md) |

Seed 706580 at 6c29d806 was bug 991.

The seeds from 1,000,000,000 on cut many commits short, and have a lie in every other slot. In the first 3,000, there were 13,339 torn sets, 1,044 restored ones, and 1,524 conflicts in their slots. That is 19 times as many torn sets as other seeds have.
They still replaced only five complete blocks, and did not find [bug 3110](bugs/3110-late-names-a-replaced-block.md). Nine of the first 6,000 failed:

| Seeds, less 1,000,000,000 | What failed | Whose fault |
| --- | --- | --- |
| 1210, 2665 | A fragment was relayed twice | The product's: [bug 3604](bugs/3604-evidence-forwarded-again.md) |
| 702 | A `late` had `maybe_had` | The check's. A fill had given a block of that slot, and a cursor can't tell which version |
| 5709 | A slot ended at a start | The check's. It ended for its conflict |
| 5045 | An early range did not come | The check's. Its set was torn |
| 4194, 4959, 5445, 5677 | A `late` had `maybe_had`, though its consumer had no block of the slot | Not settled |
