# 5111: a fill gives a stranger's block, and swallows the true `late`

Status: fixed

Found by a model testing the fix of bug 4613, which bred it.

**How it showed.** A slot ended as `diverged`, and a wrong key's block came as `late`. The true leader and its block came back while the fill was fetching the wrong one. The consumer got the wrong `block`, and no word of the true one, which breaks G9 and G11.

**Cause.** The fill ignores `maybe_had` for such a slot, so both became fetches. The first block then ended every fetch of its slot.

**Fix.** In a slot that the fill [doubts](5112-fill-gives-two-blocks.md), a `late` takes the place of an earlier one that is still to be fetched. If History gives another block first, that `late` follows with `maybe_had`. It stays in the cursor until then.

**Not taken.** Passing on every waiting `late` is not enough. A slow fetch gives way to the next, so the stranger's could have had the last word.

**Cost.** Each poll looks through the 64 or fewer waiting fetches.

**Tests.** `fill_swallows_true_late.py`, which failed before, and `a_doubted_late_follows_another_block_of_its_slot_even_after_a_resume`.
