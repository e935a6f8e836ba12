# 2504: one false listing holds a fill's honest blocks

Status: fixed

Found by a model following the journal's leads.

**How it showed.** A new member's consumer filled 12 blocks that two honest members held. The fourth member listed a made-up block in a skipped slot among them, and never gave it. Ten of the 12 ended in a `gap`, and came after 81 s.

**Cause.** It is [931](931-a-liar-holds-up-a-fill.md), which only the simulator had shown. `History` waits for a block's only lister, and a fill made one call at a time.

**Fix.** That of 931, in e16af66f (`crates/client/src/fill/bypass.rs`): beside a call that has been quiet for 3 s, further calls look at the other slots. It needed no change of its own.

**Cost.** See 931. The halving takes a few quiet spells, so the honest blocks still come later than without a liar: after 17 s, against under 1 s.

**Tests.** `liar_holds_up_fill.py`. On 6c29d806 the fill lacks 10 of 12 blocks after 60 s, and now it has all. The Rust tests are those of 931.
