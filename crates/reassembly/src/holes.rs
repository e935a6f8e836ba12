//! Which slots may hold the ancestors of a block that is missing.
//!
//! A missing block's own parent is unknown, so any unknown slot below it may be an ancestor. The
//! nearest known slot proves nothing, since it may be a fork or a liar's. A long run of them does.

use std::ops::Range;

/// No one leader can sign this many slots in a row, and a fork seldom reaches across them.
pub const ANCHOR_SLOTS: u64 = 32;

/// The stretches of unknown slots that may hold `slot` and its ancestors, highest first.
///
/// They end at `floor`, or at [`ANCHOR_SLOTS`] known slots in a row. `known_below` gives the highest
/// known slot below its argument. If 100..=140 and 143 are known, slot 145 gives `144..146` and `141..143`.
pub fn holes_under(
    slot: u64,
    floor: u64,
    known_below: impl Fn(u64) -> Option<u64>,
) -> impl Iterator<Item = Range<u64>> {
    let mut end = slot.saturating_add(1);
    std::iter::from_fn(move || {
        let anchor = end.saturating_sub(ANCHOR_SLOTS).max(floor);
        while end > anchor {
            let start = known_below(end).map_or(0, |known| known + 1).max(floor);
            if start < end {
                return Some(start..std::mem::replace(&mut end, start));
            }
            end -= 1;
        }
        None
    })
    .fuse()
}
