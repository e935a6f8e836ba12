//! Late blocks, and blocks that never come.

use super::*;

const LATE_US: u64 = 200 * SLOT_US;

// Places in the second node's entries.
const GAP: usize = 1;
const LATE: usize = 2;
const FETCHED: usize = 3;
const PROOF: usize = 4;

/// A second node was cut off. It gives a gap, then node 0's block as `late`, and its proof.
fn partitioned() -> Record {
    let mut record = faultless();
    let fetch = Fetch { time: LATE_US..LATE_US, ..record.nodes[0].fetches[0].clone() };
    let proto::Block { slot, id, parent_slot, parent_id, .. } =
        fetch.answer.clone().unwrap().head.unwrap();
    let logged = |seq, kind| Seen::Event(Got { seq, unix_us: LATE_US, ..event(kind) });
    let seen = [
        Seen::Opened { run: 0, log_changed: false },
        logged(1, Kind::Gap(proto::Gap { first_slot: 90, last_slot: HOARDED, maybe_had: false })),
        logged(
            2,
            Kind::Late(proto::Late {
                slot,
                id,
                parent_slot,
                parent_id,
                maybe_had: false,
                alpenglow: None,
            }),
        ),
        Seen::Fetched(Box::new(fetch)),
        Seen::Event(Got { seq: 3, unix_us: LATE_US, ..got(&mut record, CONFLICT).clone() }),
        Seen::Drained,
    ];
    let entries = seen.map(|seen| Entry { at_us: LATE_US, seen }).into();
    let lives = vec![Life { role: Role::Prompt, start: Start::FromSlot(90), entries }];
    let runs = vec![Run { up_us: Some(MS), stopped_us: u64::MAX, ..Run::default() }];
    record.nodes.push(NodeRecord { runs, lives, ..NodeRecord::default() });
    record.partitions.push(Partition {
        time: 90 * SLOT_US..LATE_US - 1,
        cut_us: 90 * SLOT_US,
        side: vec![1],
    });
    record
}

fn second(record: &mut Record) -> &mut Vec<Entry> {
    &mut record.nodes[1].lives[0].entries
}

fn kind(record: &mut Record, at: usize) -> &mut Option<Kind> {
    let Seen::Event(got) = &mut second(record)[at].seen else { panic!("not an event") };
    &mut got.kind
}

fn late(record: &mut Record) -> &mut proto::Late {
    let Some(Kind::Late(late)) = kind(record, LATE) else { panic!("not late") };
    late
}

fn answer(record: &mut Record) -> &mut Result<Fetched, Option<String>> {
    let Seen::Fetched(fetch) = &mut second(record)[FETCHED].seen else { panic!("not a fetch") };
    &mut fetch.answer
}

fn broken_after(doctor: Doctor) -> Vec<&'static str> {
    let (mut record, mut findings) = (partitioned(), Findings::default());
    doctor(&mut record);
    let quick = Name::QuickNode.scenario();
    let scenario = Scenario { nodes: 2, long_log: true, must_exercise: &[], ..quick };
    crate::check::all(&record, &scenario, &mut findings);
    findings.broken()
}

#[test]
fn a_late_block_that_is_fetched_passes() {
    assert_eq!(broken_after(|_| {}), [""; 0]);
}

#[test]
fn lost_blocks_and_bad_lates_are_caught() {
    let cases: [(&str, Doctor); 14] = [
        ("resubmitted", |r| r.sent.resubmitted = Some(WITHHELD)),
        ("cut-off-endings", |r| r.partitions[0].time.end += 2 * SECOND),
        ("no-lost-block", |r| _ = second(r).drain(LATE..=FETCHED)),
        ("complete", |r| _ = second(r).remove(FETCHED)),
        ("late-bytes", |r| _ = second(r).remove(FETCHED)),
        ("late-bytes", |r| *answer(r) = Err(Some("not_found".into()))),
        ("late-bytes", |r| answer(r).as_mut().unwrap().digests[1] ^= 1),
        ("late-bytes", |r| late(r).parent_id[0] ^= 1),
        ("late-order", |r| second(r).swap(GAP, LATE)),
        ("late-order", |r| second(r).extend_from_within(LATE..)),
        ("late-order", |r| late(r).maybe_had = true),
        ("late-order", |r| {
            let (slot, reason) = (HONEST, "conflict".into());
            let abandoned = proto::Abandoned { slot, reason, ..Default::default() };
            *kind(r, GAP) = Some(Kind::Abandoned(abandoned));
        }),
        ("conflicts", |r| _ = second(r).remove(PROOF)),
        ("as-ranges", |r| r.partitions.clear()),
    ];
    for (count, (promise, doctor)) in cases.into_iter().enumerate() {
        let broken = broken_after(doctor);
        assert!(broken.contains(&promise), "case {count}: {promise} is not in {broken:?}");
    }
}

#[test]
fn two_versions_that_a_node_keeps_quiet_on_are_caught() {
    let other_version: Doctor = |r| {
        late(r).id[0] ^= 1;
        let Seen::Fetched(fetch) = &mut second(r)[FETCHED].seen else { panic!("not a fetch") };
        fetch.id[0] ^= 1;
    };
    assert!(broken_after(other_version).contains(&"two-versions"));
}
