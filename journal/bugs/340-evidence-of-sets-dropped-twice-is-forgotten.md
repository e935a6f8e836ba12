# 340: what a set shows after its first drop can be forgotten

Status: open

It is what is left of [bug 68](068-conflicts-lost-past-some-bounds-untried.md), and 0.5.0 has it too. A model that compared the manual with the promises found it.

**Trigger.** Over 16 times in one slot, a set that was dropped gets a fragment that shows more of it, and is dropped again. The leader then signs a set that conflicts only with that fragment.

**How it shows.** No `conflict` comes, unless that fragment comes again. The two sets can't both be delivered, because completing the first brings its facts back.

**Cause.** A dropped set's evidence moves to the log. Each set's first remnant is always logged, but a slot logs only 16 further ones.

**Why it is not fixed.** A proof needs the fragment itself, and a leader can make each data index the news of one drop, by sending a set's fragments in order.

| Where the fragments could be kept | Why not |
| --- | --- |
| In the log | 65,536 data fragments and 16,384 of parity take 98 MB, where remnants now take 40. The worst slot [already logs 183 MB](090-slot-logs-over-200-mb-untried.md), and none may pass 200. |
| In memory | The newest fragment of each set is 25 MB a slot, and liars lead 55 slots of a window. The set was dropped because memory had run out. |

Neither was built. Both only move the bound.

**Proposed fix.** A scratch file for each such slot, with one place for each set that is overwritten. That is 40 MB a slot outside the log, which `log-limit` would have to cover.

**Test.** CI runs `evidence_dropped_twice.py` and expects it to fail.
