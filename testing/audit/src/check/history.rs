//! What `History` must give, and what it must name.

use std::collections::{BTreeSet, HashSet};

use super::requests::whole;
use crate::findings::{Findings, hold};
use crate::record::{Conduct, Fetched, History, Piece, Record, Slots};
use crate::scenario::Scenario;

pub(super) fn check(record: &Record, number: usize, scenario: &Scenario, findings: &mut Findings) {
    for history in &record.nodes[number].histories {
        let who = format!("node {number}, {:?}", history.slots);
        let refusal = history.answer.as_ref().err();
        hold!(findings, "history", refusal.is_none(), "{who}: {refusal:?}");
        let Ok(pieces) = &history.answer else { continue };
        let (mut given, mut named) = (HashSet::new(), Slots::default());
        for piece in pieces {
            let kept = match piece {
                Piece::Gap(gap) => {
                    named.gaps.push(gap.first_slot..=gap.last_slot);
                    [gap.first_slot, gap.last_slot].iter().all(|it| history.slots.contains(it))
                }
                Piece::Block(got) => got.head.as_ref().is_some_and(|head| {
                    let linked = head.parent_slot < *history.slots.start()
                        || given.contains(&(head.parent_slot, &head.parent_id))
                        || named.in_gap(head.parent_slot);
                    // Only a version that its child reveals may come out of order.
                    let newest = named.single.last().copied().unwrap_or(0);
                    let in_order = head.slot >= newest || has_child(pieces, &head.id);
                    named.single.insert(head.slot);
                    let new = given.insert((head.slot, &head.id));
                    history.slots.contains(&head.slot)
                        && is_sound(record, got)
                        && linked
                        && in_order
                        && new
                }),
            };
            hold!(findings, "history", kept, "{who} gave {piece}");
        }
        for slot in owed(record, history, scenario) {
            hold!(findings, "history", named.single.contains(&slot), "{who} left out {slot}");
        }
    }
}

fn has_child(pieces: &[Piece], id: &[u8]) -> bool {
    let names = |got: &Fetched| got.head.as_ref().is_some_and(|head| head.parent_id == id);
    pieces.iter().any(|piece| matches!(piece, Piece::Block(got) if names(got)))
}

/// The leader's bytes, from index 0 to the end marker, in sets that agree with each other.
pub(super) fn is_sound(record: &Record, got: &Fetched) -> bool {
    let Some(head) = &got.head else { return false };
    let Some(signed) = record.sent.slots.get(&head.slot) else { return false };
    let sets = signed.version(&head.id);
    let harmless = matches!(signed.conduct, Conduct::Lie("equivocation" | "parent_root"));
    whole(record, head.slot, &head.id).as_ref() == Some(got)
        && sets
            .first()
            .zip(sets.last())
            .is_some_and(|(first, last)| first.start == 0 && last.ends_block)
        && sets.iter().all(|set| harmless || !set.culprit)
}

/// The honest blocks that node 0 had delivered before the call, and that its log still held.
fn owed(record: &Record, history: &History, scenario: &Scenario) -> BTreeSet<u64> {
    let holder = &record.nodes[0];
    let (run, blocks) = (holder.run_at(history.time.end), holder.prompt().whole_blocks());
    let newest = blocks.last_key_value().map_or(0, |it| *it.0);
    let held = blocks.range(history.slots.clone()).filter(|&(slot, (had_us, got))| {
        *had_us < history.time.start
            && holder.inherits(run, holder.run_at(got.unix_us))
            && (scenario.long_log || newest < slot + scenario.log_slots() / 4)
            && record.sent.slots.get(slot).is_some_and(|it| it.conduct == Conduct::Honest)
    });
    held.map(|(&slot, _)| slot).collect()
}
