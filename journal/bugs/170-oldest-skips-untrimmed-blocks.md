# 170: `oldest` leaves out blocks of a nearly full log that has never trimmed

Status: open

**Found by** a model testing the fix of [the `too_old` at a log's first trim](045-oldest-at-first-trim.md), which caused it.

**How it showed.** A log of 64 MiB was nearly full, and no more blocks came. `oldest` gave slots 906 to 950 and no `gap`, while a start at slot 900 gave all. 0.5.0 gives all until the first trim, and leaves out as many after it.

**Cause.** `oldest_lasting` in stream/src/start.rs takes a log for full once 15/16 of its room is reserved, and then leaves a head start. It can't know whether a trim will come.

**Why it is open.** Starting at segment 0 brings the `too_old` back. Placing an overtaken start again helps only a consumer that has had no event, and the one that met the `too_old` had had some.
Naming the head start's slots in a `gap` would end the silence, but changes what every start at the oldest of a full log gives. Nobody has tried it yet. The blocks are not lost: a start from a slot and History give them.

**Test.** `oldest_skips_untrimmed_blocks.py`, in testing/known-issues/scripts. CI runs it and expects it to fail.
