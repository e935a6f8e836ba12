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
