//! Holes, gaps and histories.

use super::*;

const LATE_US: u64 = 200 * SLOT_US;
const PARENT: u64 = HONEST - 1;

fn gap(first_slot: u64, last_slot: u64) -> Got {
    event(Kind::Gap(proto::Gap { first_slot, last_slot, maybe_had: false }))
}

/// The second consumer starts below the block's parent, gets these first, and reads to the end.
fn start_early(record: &mut Record, first: &[Got]) {
    let life = &mut record.nodes[0].lives[1];
    life.start = Start::FromSlot(90);
    let entry = |seen| Entry { at_us: LATE_US, seen };
    life.entries.splice(1..1, first.iter().cloned().map(Seen::Event).map(entry));
    life.entries.push(entry(Seen::Drained));
}

#[test]
fn a_gap_for_the_missing_parent_passes() {
    let mut record = faultless();
    start_early(&mut record, &[gap(90, PARENT)]);
    assert_eq!(broken(&record), [""; 0]);
}

#[test]
fn silent_holes_and_false_gaps_are_caught() {
    assert_caught(&[
        ("no-silent-hole", |r| start_early(r, &[])),
        ("no-silent-hole", |r| start_early(r, &[gap(90, PARENT - 1)])),
        ("no-silent-hole", |r| {
            start_early(r, &[]);
            r.nomads.extend(r.nodes[0].lives.pop());
        }),
        ("no-silent-hole", |r| {
            start_early(r, &[gap(90, PARENT)]);
            r.nodes[0].lives[1].entries.drain(2..2 + BLOCK);
        }),
        ("no-silent-hole", |r| {
            start_early(r, &[]);
            let seen = Seen::Event(Got { seq: 8, unix_us: LATE_US, ..event(overload()) });
            r.nodes[0].lives[1].entries.last_mut().unwrap().seen = seen;
        }),
        ("no-false-gap", |r| start_early(r, &[gap(90, HONEST)])),
        ("no-false-gap", |r| append(r, gap(HONEST, HONEST), LATE_US)),
        ("no-false-gap", |r| append(r, gap(LYING, LYING), LATE_US)),
        ("no-false-gap", |r| append(r, gap(150, 186), LATE_US)),
        ("no-false-gap", |r| append(r, gap(150, u64::MAX), LATE_US)),
        ("from-slot", |r| start_early(r, &[gap(89, PARENT)])),
        ("one-ending", |r| start_early(r, &[gap(90, PARENT), gap(PARENT, PARENT)])),
        ("root-filled", |r| {
            let entries = vec![Entry { at_us: LATE_US, seen: Seen::Event(gap(90, HONEST)) }];
            r.nodes[0].lives.push(Life { role: Role::Rooted, start: Start::FromSlot(90), entries });
        }),
        ("log-changed", |r| {
            r.nodes.append(&mut faultless().nodes);
            let mut nomad = r.nodes[0].lives.pop().unwrap();
            let seen = [Seen::Moved { node: 1 }, Seen::Opened { run: 0, log_changed: false }];
            nomad.entries.extend(seen.map(|seen| Entry { at_us: STOP_US, seen }));
            r.nomads.push(nomad);
        }),
    ]);
}

#[test]
fn a_slot_that_is_given_up_on_within_the_window_is_caught() {
    for (age, broken) in [(14, &["no-early-expiry"][..]), (15, &[])] {
        let (mut record, mut findings) = (faultless(), Findings::default());
        let expired =
            proto::Abandoned { slot: WITHHELD, reason: "expired".into(), ..Default::default() };
        append(&mut record, event(Kind::Abandoned(expired)), (WITHHELD + age) * SLOT_US);
        let scenario =
            Scenario { long_log: true, must_exercise: &[], ..Name::QuickNode.scenario() };
        crate::check::all(&record, &scenario, &mut findings);
        assert_eq!(findings.broken(), broken);
    }
}

/// Adds a sound history of a gap and then the block.
fn history(record: &mut Record) -> &mut Vec<Piece> {
    let node = &mut record.nodes[0];
    let gap = proto::HistoryGap { first_slot: 90, last_slot: PARENT, ..Default::default() };
    let pieces = vec![Piece::Gap(gap), Piece::Block(node.fetches[0].answer.clone().unwrap())];
    node.histories.push(History { slots: 90..=HONEST, time: STOP_US..STOP_US, answer: Ok(pieces) });
    node.histories[0].answer.as_mut().unwrap()
}

#[test]
fn bad_histories_are_caught() {
    let mut record = faultless();
    history(&mut record);
    assert_eq!(broken(&record), [""; 0]);
    assert_caught(&[
        ("history", |r| _ = history(r).remove(0)),
        ("history", |r| _ = history(r).remove(1)),
        ("history", |r| history(r).extend_from_within(1..)),
        ("history", |r| history(r).swap(0, 1)),
        ("history", |r| {
            let Piece::Block(block) = &mut history(r)[1] else { panic!("not a block") };
            block.digests[0] ^= 1;
        }),
    ]);
}
