# 170: `oldest` leaves out blocks of a nearly full log that has never trimmed
Status: fixed

**Found by** a model testing the fix of [the `too_old` at a log's first trim](045-oldest-at-first-trim.md), which caused it.

**How it showed.** A log of 64 MiB was nearly full, and no more blocks came. `oldest` gave slots 906 to 950 and no `gap`, while a start at slot 900 gave all. 0.5.0 gives all until the first trim, and leaves out as many after it.

**Cause.** In a full log, `oldest` began after a *head start*, the part that is next to be trimmed. It can't know whether a trim will come.

**Fix.** `oldest` now begins at the oldest segment of any log, and the cursor notes where the head start ends. While trimming has got no further than that, an overtaken consumer gets a `gap` for the trimmed slots, and `lost` for one that it had open. Past it, it gets `too_old` as before.

| Option | Verdict |
| --- | --- |
| Begin at the oldest, and refuse when overtaken | It brings back the `too_old` for a fast reader. |
| Keep the head start, and name it in a `gap` | No longer silent, but an idle log would still not give the blocks that it keeps. |
| Size the head start by the write rate | A log that gets busy a moment later refuses the consumer. |
| Begin at the oldest, and give a `gap` when overtaken there | Chosen. It holds for a log that has trimmed too. |

**What failed.** At first such a consumer also got a second head start, as with `gap_if_too_old`. The audit showed it losing a slot that the log still kept, so it now gives up only what was trimmed.
The audit also held that only a consumer that asks for gaps is told `lost`. It now allows that for a start at `oldest` too, where it allowed `too_old`, and only for slots that the window had admitted by that start.

**Tests.** `a_start_at_the_oldest_gives_every_whole_slot_of_a_full_log` and `a_trim_of_the_head_start_is_named_in_a_gap_and_a_later_one_is_too_old`. I saw both fail without the fix. The two tests of bug 45 pass unchanged.

**Script.** `oldest_skips_untrimmed_blocks.py` passes, and so does that of bug 45.

**Cost.** On a busy, full log, a new consumer may get a `gap` or a `lost` just after its start. One that is never overtaken stays closer to the trim than before. A cursor grows by a few bytes.
