# Lists that must not forget

Shelves have since been replaced by the [catalog](table-of-slots.md).

Three lists in each checkpoint had a fixed length: far links, first sets that wait for a parent, and conflicts that were found after their slots had closed. A lying leader can overflow each.
What had made way then counted as "there is none". Those were bugs [260](bugs/260-history-forgets-far-links.md), [68](bugs/068-conflicts-lost-past-some-bounds-untried.md) and [261](bugs/261-old-late-proofs-are-not-served.md).

Only the chosen option was built. The figures are arithmetic.

| Option | Verdict |
| --- | --- |
| Lists as long as the log | Each checkpoint would repeat them. A third of a day's slots is 5.8 MB of far links in each segment. |
| Remember that something went, and answer "don't know" | History would give gaps for skipped slots 20 minutes after a liar began, and a peer's bare claim would do the same. A lost proof has no such answer. |
| Search the records | A child may lie 65,535 slots above its parent, and a late block anywhere. At full load that is 170 million records. |
| An index in each segment | A search opens every segment, and sealed segments change their format. |
| Leave what is cut in the checkpoint that last had it | Chosen. |

## The rule

A list is cut only just after a checkpoint has stored all of it, and then to half of its limit. A **shelf** of 25 bytes names that checkpoint, and the range of slots that went. A reader takes the list in memory and the shelves that cover its slots.
A shelf lies later in the log than the records that it speaks of, so a trim takes those first.

Between checkpoints a list can pass its limit by what one segment adds. A segment ends once its index has 1 MiB, so that is a few thousand entries.

## Readers that follow the log

The archive keeps its own copy of the lists, from the records. The first idea was to have it cut by the same rule. That is wrong: it starts, replays and trims at other moments, so it could cut an entry that the checkpoint lacks.
So only the sequencer decides. An archive whose list is too long learns the shelves from a later checkpoint, and lets go of just what it finds on them.
