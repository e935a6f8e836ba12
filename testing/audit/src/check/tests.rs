//! A faultless record passes, and each way of doctoring it is caught under the right name.

mod follow;
mod gaps;
mod late;

use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use crate::findings::Findings;
use crate::leader::{Chain, Leaders};
use crate::proto::subscribe_request::{Oldest, Start};
use crate::proto::{self, event::Kind};
use crate::record::*;
use crate::scenario::{Name, Scenario};

const CHAIN: Chain = Chain { seed: 1, genesis_unix_ms: 0, one_early_leader: false };
const HONEST: u64 = 100;
const LYING: u64 = 101;
const WITHHELD: u64 = 102;
const HOARDED: u64 = 104;
const STOP_US: u64 = 110 * SLOT_US;

// Places in the prompt consumer's entries. Entry n holds the event with seq n.
const FIRST_RANGE: usize = 1;
const SECOND_RANGE: usize = 2;
const BLOCK: usize = 3;
const CONFLICT: usize = 4;
const ABANDONED: usize = 5;
const OLDER_DROP: usize = 6;
const NEWER_DROP: usize = 7;

fn range(slot: u64, set: &SignedSet) -> Got {
    let range = proto::Range {
        slot,
        start: set.start,
        end: set.end,
        root: set.root.into(),
        chained_root: set.chained_root.into(),
        parent_slot: set.parent_slot,
        batch_ends: set.batch_ends.clone(),
        ..Default::default()
    };
    Got { bytes: set.bytes, digest: set.digest, ..event(Kind::Range(range)) }
}

fn event(kind: Kind) -> Got {
    Got { seq: 0, unix_us: 0, kind: Some(kind), bytes: 0, digest: xxh3_128(&[]) }
}

fn leaders_record() -> (Sent, Vec<Vec<u8>>) {
    let (mut leaders, mut sent, mut proof) =
        (Leaders::new(CHAIN, 2, true), Sent::default(), vec![]);
    let lie = Conduct::Lie("equivocation");
    let withhold = Conduct::Withhold;
    for (slot, conduct) in
        [(HONEST, Conduct::Honest), (LYING, lie), (WITHHELD, withhold), (HOARDED, withhold)]
    {
        let (mut signed, sets) = leaders.produce(slot, conduct);
        for set in &mut signed.sets {
            (set.first_sent_us, set.enough_sent_us) = (slot * SLOT_US, slot * SLOT_US);
        }
        if slot == LYING {
            proof = vec![sets[3][0].to_vec(), sets[4][40].to_vec()];
        }
        sent.fragments.extend(sets.iter().flatten().map(|it| xxh3_64(it)));
        sent.slots.insert(slot, signed);
    }
    (sent, proof)
}

fn faultless() -> Record {
    let (sent, proof) = leaders_record();
    let sets = &sent.slots[&HONEST].sets;
    let block = proto::Block {
        slot: HONEST,
        id: sets[1].root.into(),
        parent_slot: sets[0].parent_slot,
        parent_id: sets[0].chained_root.into(),
        bytes: (sets[0].bytes + sets[1].bytes) as u64,
        alpenglow: None,
    };
    let later_ends = sets[1].batch_ends.iter().map(|end| end + sets[0].bytes as u32);
    let fetched = Fetched {
        head: Some(block.clone()),
        batch_ends: sets[0].batch_ends.iter().copied().chain(later_ends).collect(),
        bytes: block.bytes as usize,
        digests: vec![sets[0].digest, sets[1].digest],
    };
    let time = 103 * SLOT_US..104 * SLOT_US;
    let fetch = Fetch { slot: HONEST, id: sets[1].root, time, answer: Ok(fetched) };
    let conflict = proto::Conflict {
        slot: LYING,
        set: 96,
        kind: "equivocation".into(),
        proof,
        maybe_had: false,
        tolerated: false,
    };
    let abandoned =
        proto::Abandoned { slot: LYING, reason: "conflict".into(), ..Default::default() };
    let dropped = |slot, reason: &str| {
        let (held, reason) = (sent.slots[&slot].sets[2].starved_at.unwrap(), reason.into());
        event(Kind::Drop(proto::DroppedSet { slot, set: 64, reason, held, ..Default::default() }))
    };
    let events = [
        (HONEST, range(HONEST, &sets[0])),
        (HONEST, range(HONEST, &sets[1])),
        (HONEST, event(Kind::Block(block))),
        (LYING, event(Kind::Conflict(conflict))),
        (LYING, event(Kind::Abandoned(abandoned))),
        (105, dropped(WITHHELD, "pressure")),
        (109, dropped(HOARDED, "shutdown")),
    ];
    let mut entries = vec![Entry { at_us: 0, seen: Seen::Opened { run: 0, log_changed: false } }];
    for (seq, (slot, got)) in (1..).zip(events) {
        let at_us = slot * SLOT_US + MS;
        entries.push(Entry { at_us, seen: Seen::Event(Got { seq, unix_us: at_us, ..got }) });
    }
    let life = |role| Life { role, start: Start::Oldest(Oldest {}), entries: entries.clone() };
    let forwarded = sent.fragments.iter().copied().collect();
    let run = Run {
        up_us: Some(MS),
        stopped_us: STOP_US,
        stopped_cleanly: true,
        forwarded,
        peak_rss_kib: Some(256 << 10),
        ..Run::default()
    };
    let lives = vec![life(Role::Prompt), life(Role::Fickle)];
    let answers = [
        (Question::IntactCursor, "ok"),
        (Question::AlteredCursor, "bad_cursor"),
        (Question::OtherChainsCursor, "other_chain"),
        (Question::Subscription(31), "ok"),
        (Question::Subscription(32), "busy"),
        (Question::BadRequest, "invalid"),
        (Question::WellFormed, "bad_signature"),
        (Question::Malformed, "malformed"),
        (Question::LaxSignature, "bad_signature"),
        (Question::FromTip(16), "bad_signature"),
        (Question::FromTip(-16), "too_old"),
    ];
    let answer =
        |(question, got): (_, &str)| Answer { question, details: "".into(), got: got.into() };
    let (fetches, answers) = (vec![fetch; 4], answers.map(answer).into());
    let node = NodeRecord { runs: vec![run], lives, fetches, answers, ..NodeRecord::default() };
    Record {
        chain: CHAIN,
        sent,
        nodes: vec![node],
        nomads: Vec::new(),
        partitions: Vec::new(),
        followers: Vec::new(),
    }
}

fn broken(record: &Record) -> Vec<&'static str> {
    let nodes = record.nodes.len();
    let quick = Name::QuickNode.scenario();
    let scenario = Scenario { nodes, timed: true, fetches: true, must_exercise: &[], ..quick };
    let mut findings = Findings::default();
    super::all(record, &scenario, &mut findings);
    findings.broken()
}

fn entries(record: &mut Record) -> &mut Vec<Entry> {
    &mut record.nodes[0].lives[0].entries
}

fn got(record: &mut Record, at: usize) -> &mut Got {
    let Seen::Event(got) = &mut entries(record)[at].seen else { panic!("not an event") };
    got
}

fn append(record: &mut Record, got: Got, at_us: u64) {
    let seq = entries(record).len() as u64;
    entries(record).push(Entry { at_us, seen: Seen::Event(Got { seq, unix_us: at_us, ..got }) });
}

/// Starts the node again, and has it log something.
fn restart(record: &mut Record, disk: Disk, started_us: u64, kind: Kind) {
    record.nodes[0].runs.push(Run { started_us, disk, ..Run::default() });
    append(record, event(kind), started_us);
}

fn overload() -> Kind {
    Kind::Overload(proto::Overload::default())
}

/// Changes one field of the event at an index.
macro_rules! edit {
    ($record:ident[$at:expr], $kind:ident, |$it:ident| $change:expr) => {{
        let Some(Kind::$kind($it)) = &mut got($record, $at).kind else { panic!("another kind") };
        $change;
    }};
}

#[test]
fn a_faultless_record_passes() {
    assert_eq!(broken(&faultless()), [""; 0]);
}

type Doctor = fn(&mut Record);

fn assert_caught(cases: &[(&str, Doctor)]) {
    for (count, (promise, doctor)) in cases.iter().enumerate() {
        let mut record = faultless();
        doctor(&mut record);
        let broken = broken(&record);
        assert!(broken.contains(promise), "case {count}: {promise} is not in {broken:?}");
    }
}

#[test]
fn wrong_answers_are_caught() {
    assert_caught(&[
        ("exact-bytes", |r| got(r, FIRST_RANGE).digest ^= 1),
        ("exact-bytes", |r| edit!(r[FIRST_RANGE], Range, |it| it.root[0] ^= 1)),
        ("exact-bytes", |r| edit!(r[SECOND_RANGE], Range, |it| it.batch_ends.clear())),
        ("in-order", |r| entries(r).swap(FIRST_RANGE, SECOND_RANGE)),
        ("whole-block", |r| _ = entries(r).remove(SECOND_RANGE)),
        ("whole-block", |r| edit!(r[BLOCK], Block, |it| it.parent_id[0] ^= 1)),
        ("gapless", |r| got(r, NEWER_DROP).seq += 1),
        ("same-seq", |r| got(r, BLOCK).unix_us += 1),
        ("no-skip", |r| _ = r.nodes[0].lives[1].entries.remove(SECOND_RANGE)),
        ("from-slot", |r| r.nodes[0].lives[1].start = Start::FromSlot(LYING)),
        ("one-ending", |r| _ = entries(r).remove(ABANDONED)),
        ("one-ending", |r| edit!(r[ABANDONED], Abandoned, |it| it.slot = HONEST)),
        ("one-ending", |r| append(r, range(HONEST, &r.sent.slots[&HONEST].sets[0]), STOP_US)),
        ("no-conflicted", |r| append(r, range(LYING, &r.sent.slots[&LYING].sets[0]), STOP_US)),
        ("no-splice", |r| {
            r.sent.slots.get_mut(&HONEST).unwrap().sets[0].root[0] ^= 1;
            edit!(r[FIRST_RANGE], Range, |it| it.root[0] ^= 1);
        }),
        ("no-accusation", |r| edit!(r[CONFLICT], Conflict, |it| it.slot = HONEST)),
        ("no-accusation", |r| edit!(r[CONFLICT], Conflict, |it| it.kind = "chain".into())),
        ("no-accusation", |r| edit!(r[OLDER_DROP], Drop, |it| it.set = 640)),
        ("proofs", |r| edit!(r[CONFLICT], Conflict, |it| it.proof.clear())),
        ("proofs", |r| edit!(r[CONFLICT], Conflict, |it| it.proof[0] = it.proof[1].clone())),
        ("proofs", |r| edit!(r[CONFLICT], Conflict, |it| it.proof[0][300] ^= 1)),
        ("relay", |r| r.nodes[0].runs[0].forwarded.push(0)),
        ("relay", |r| r.nodes[0].runs[0].forwarded.extend_from_within(..1)),
    ]);
}

#[test]
fn silence_and_lateness_are_caught() {
    assert_caught(&[
        ("complete", |r| _ = entries(r).remove(BLOCK)),
        ("conflicts", |r| _ = entries(r).remove(CONFLICT)),
        ("drops", |r| _ = entries(r).remove(NEWER_DROP)),
        ("oldest-first", |r| {
            let (older, newer) = (got(r, OLDER_DROP).clone(), got(r, NEWER_DROP).clone());
            (got(r, OLDER_DROP).kind, got(r, NEWER_DROP).kind) = (newer.kind, older.kind);
            edit!(r[OLDER_DROP], Drop, |it| it.reason = "pressure".into());
        }),
        ("latency", |r| entries(r).iter_mut().for_each(|entry| entry.at_us += 50 * MS)),
        ("latency", |r| entries(r).truncate(FIRST_RANGE)),
        ("no-overload", |r| append(r, event(overload()), STOP_US)),
        ("overload", |r| (0..2).for_each(|it| append(r, event(overload()), STOP_US + it))),
        ("start-time", |r| r.nodes[0].runs[0].up_us = Some(2 * SECOND)),
        ("too-old", |r| {
            let seen =
                Seen::Refused { name: "too_old".into(), oldest_slot: Some(1), oldest_seq: Some(8) };
            r.nodes[0].lives[1].entries.push(Entry { at_us: STOP_US, seen });
        }),
    ]);
}

#[test]
fn bad_restarts_are_caught() {
    fn resume(record: &mut Record, log_changed: bool) {
        entries(record).push(Entry { at_us: STOP_US, seen: Seen::Opened { run: 1, log_changed } });
    }
    assert_caught(&[
        ("restart", |r| restart(r, Disk::Own, STOP_US, Kind::Restart(proto::Restart::default()))),
        ("restart", |r| {
            r.nodes[0].runs[0].stopped_cleanly = false;
            restart(r, Disk::Own, STOP_US, overload());
        }),
        ("log-changed", |r| {
            restart(r, Disk::Own, STOP_US, overload());
            resume(r, true);
        }),
        ("log-changed", |r| {
            restart(r, Disk::Empty, STOP_US, overload());
            resume(r, false);
        }),
        ("caught-up", |r| {
            let mut peer = faultless().nodes.remove(0);
            peer.runs.push(Run { started_us: STOP_US, disk: Disk::Empty, ..Run::default() });
            let later = Got { seq: 1, unix_us: STOP_US + 1, ..event(overload()) };
            let seen = [Seen::Opened { run: 1, log_changed: false }, Seen::Event(later)];
            let entries = seen.map(|seen| Entry { at_us: STOP_US, seen }).into();
            peer.lives.push(Life {
                role: Role::Newcomer,
                start: Start::Oldest(Oldest {}),
                entries,
            });
            r.nodes.push(peer);
        }),
    ]);
}

#[test]
fn a_high_seq_from_before_a_wipe_does_not_pass_for_the_new_log() {
    // The consumer has read 7 events of run 0, and then sees this. Run 1 says that it has 3.
    let streamed_all = |later: &[Seen]| {
        let (record, mut place) = (faultless(), Place::default());
        record.nodes[0].prompt().entries.iter().for_each(|entry| place.follow(&entry.seen));
        assert!(place.has_all(0, 8) && !place.has_all(0, 9));
        later.iter().for_each(|seen| place.follow(seen));
        place.has_all(1, 4)
    };
    let opened = || Seen::Opened { run: 1, log_changed: true };
    let numbered = |seq| Seen::Event(Got { seq, ..event(overload()) });
    assert!(streamed_all(&[opened(), numbered(3)]));
    assert!(streamed_all(&[opened(), numbered(3), numbered(0)]));
    assert!(!streamed_all(&[]), "never served again");
    assert!(!streamed_all(&[too_old(HONEST, 2)]), "refused");
    assert!(!streamed_all(&[opened()]), "served nothing");
    assert!(!streamed_all(&[opened(), numbered(0)]), "served only an event without a number");
    assert!(!streamed_all(&[opened(), numbered(2)]), "served all but the last");
}

#[test]
fn bad_fetches_are_caught() {
    fn fetch(record: &mut Record) -> &mut Fetch {
        &mut record.nodes[0].fetches[0]
    }
    fn fetched(record: &mut Record) -> &mut Fetched {
        fetch(record).answer.as_mut().unwrap()
    }
    assert_caught(&[
        ("fetch", |r| fetched(r).digests[1] ^= 1),
        ("fetch", |r| fetched(r).bytes += 1),
        ("fetch", |r| fetched(r).batch_ends.clear()),
        ("fetch", |r| fetched(r).head.as_mut().unwrap().parent_id[0] ^= 1),
        ("fetch", |r| fetch(r).id = [7; 32]),
        ("fetch", |r| fetch(r).answer = Err(Some("not_found".into()))),
        ("fetch", |r| fetch(r).answer = Err(Some("busy".into()))),
        ("fetch", |r| fetch(r).answer = Err(None)),
        ("fetch-memory", |r| r.nodes[0].runs[0].peak_rss_kib = Some((256 << 10) + 1)),
        ("memory-limit", |r| {
            r.nodes[0].fetches.pop();
            r.nodes[0].runs[0].peak_rss_kib = Some((256 << 10) + 1);
        }),
    ]);
}

#[test]
fn wrong_answers_at_the_limits_are_caught() {
    fn answer(record: &mut Record, at: usize, got: &str) {
        record.nodes[0].answers[at].got = got.into();
    }
    assert_caught(&[
        ("cursors", |r| answer(r, 0, "bad_cursor")),
        ("cursors", |r| answer(r, 1, "ok")),
        ("cursors", |r| answer(r, 2, "bad_cursor")),
        ("busy", |r| answer(r, 3, "busy")),
        ("busy", |r| answer(r, 4, "ok")),
        ("invalid", |r| answer(r, 5, "ok")),
        ("outcomes", |r| answer(r, 6, "malformed")),
        ("outcomes", |r| answer(r, 7, "bad_signature")),
        ("outcomes", |r| answer(r, 8, "accepted")),
        ("window", |r| answer(r, 9, "too_new")),
        ("window", |r| answer(r, 10, "bad_signature")),
    ]);
}

#[test]
fn a_limit_on_sets_that_is_off_by_one_is_caught() {
    fn crumble(record: &mut Record, slot: u64, count: usize) {
        record.sent.slots.get_mut(&slot).unwrap().conduct = Conduct::Crumble(count);
    }
    fn abandon(record: &mut Record, count: usize) {
        crumble(record, LYING, count);
        edit!(record[ABANDONED], Abandoned, |it| it.reason = "too_many_sets".into());
    }
    assert_caught(&[
        ("most-sets", |r| crumble(r, HONEST, MOST_SETS + 1)),
        ("most-sets", |r| abandon(r, MOST_SETS)),
    ]);
    let mut record = faultless();
    crumble(&mut record, HONEST, MOST_SETS);
    abandon(&mut record, MOST_SETS + 1);
    assert!(!broken(&record).contains(&"most-sets"));
}

#[test]
fn a_power_loss_below_full_load_is_caught() {
    let broken = |rate: u64, unread_us: u64| {
        let (mut node, mut findings) = (faultless().nodes.remove(0), Findings::default());
        let run = node.runs.remove(0);
        let end_us = HONEST * SLOT_US + MS + unread_us;
        node.runs.push(Run { counted: vec![(end_us - SECOND, 7), (end_us, 7 + rate)], ..run });
        super::delivery::load_at_losses(&node, 300_000, &mut findings);
        findings.broken()
    };
    assert_eq!(broken(300_000, SECOND), [""; 0]);
    assert_eq!(broken(300_000, SECOND + 1), ["loaded-at-loss"]);
    assert_eq!(broken(290_000, 0), ["load-offered"]);
    assert_eq!(broken(260_000, 0), ["load-offered", "loaded-at-loss"]);
}

#[test]
fn a_block_missed_in_an_outage_must_be_fetched_or_named() {
    // A peer is down from the block's slot until that is `age` slots old, and then logs one event.
    let broken = |age: u64, kind: Kind, long_log: bool| {
        let (mut record, mut peer) = (faultless(), faultless());
        entries(&mut peer).truncate(1);
        peer.nodes[0].runs[0].stopped_us = HONEST * SLOT_US;
        restart(&mut peer, Disk::Own, (HONEST + age) * SLOT_US, kind);
        record.nodes.append(&mut peer.nodes);
        let (heard, mut findings) = (super::Heard::new(&record.nodes[0]), Findings::default());
        let scenario = Scenario { long_log, ..Name::QuickNode.scenario() };
        super::delivery::completeness(&record, &scenario, &heard, &mut findings);
        findings.broken()
    };
    let gap = || Kind::Gap(proto::Gap { first_slot: HONEST, last_slot: HONEST, maybe_had: false });
    assert_eq!(broken(15, gap(), false), [""; 0]);
    assert_eq!(broken(15, gap(), true), ["outage-filled"]);
    assert_eq!(broken(15, overload(), false), ["no-silent-hole"]);
    assert_eq!(broken(14, gap(), false), ["complete"]);
}

/// Node 0 is wiped, logs the block and then 0.9 MiB more, and trims the block's first range.
/// Its prompt consumer read all that. A newcomer is refused, and starts above the block.
fn trimmed_after_a_wipe() -> Record {
    let (mut record, peer) = (faultless(), faultless().nodes.remove(0));
    let (first, block) = (got(&mut record, FIRST_RANGE).clone(), got(&mut record, BLOCK).clone());
    let more = Got { bytes: 900 << 10, ..first.clone() };
    record.nodes[0].runs.push(Run { started_us: STOP_US, disk: Disk::Empty, ..Run::default() });
    entries(&mut record).truncate(1);
    for (after_us, got) in (1..).zip([first, block, more]) {
        append(&mut record, got, STOP_US + after_us);
    }
    let newcomer = |from, seen: Vec<Seen>, at_us| Life {
        role: Role::Newcomer,
        start: Start::FromSlot(from),
        entries: seen.into_iter().map(|seen| Entry { at_us, seen }).collect(),
    };
    let later = Seen::Event(Got { seq: 9, unix_us: STOP_US + 30, ..event(overload()) });
    let opened = Seen::Opened { run: 1, log_changed: false };
    record.nodes[0].lives[1] = newcomer(95, vec![too_old(HONEST + 1, 2)], STOP_US + 10);
    record.nodes[0].lives.push(newcomer(HONEST + 1, vec![opened, later], STOP_US + 20));
    record.nodes.push(peer);
    record
}

fn too_old(slot: u64, seq: u64) -> Seen {
    Seen::Refused { name: "too_old".into(), oldest_slot: Some(slot), oldest_seq: Some(seq) }
}

#[test]
fn only_a_block_that_was_logged_in_time_and_rightly_trimmed_may_be_missing() {
    fn caught(doctor: Doctor) -> bool {
        let (mut record, mut findings) = (trimmed_after_a_wipe(), Findings::default());
        doctor(&mut record);
        let scenario = Scenario { log_limit_mib: 1, ..Name::QuickNode.scenario() };
        super::catching_up::first_answers(&record, &scenario, &mut findings);
        assert_eq!(findings.promises["caught-up"].checked, 1);
        findings.broken() == ["caught-up"]
    }
    fn refuse(record: &mut Record, slot: u64, seq: u64) {
        record.nodes[0].lives[1].entries[0].seen = too_old(slot, seq);
        record.nodes[0].lives[2].start = Start::FromSlot(slot);
    }
    /// The block's events are logged by a run that ends before the one that serves.
    fn log_earlier(record: &mut Record, disk: Disk) {
        let serving = Run { started_us: STOP_US + 3, disk, ..Run::default() };
        record.nodes[0].runs.push(serving);
        record.nodes[0].lives[2].entries[0].seen = Seen::Opened { run: 2, log_changed: false };
    }
    /// The trimmed event is not the block's, and was logged this long after the block was sent.
    fn trim_before_first_event(record: &mut Record, after_us: u64) {
        record.nodes[0].runs[1].disk = Disk::Own;
        *got(record, 1) = Got { seq: 1, unix_us: HONEST * SLOT_US + after_us, ..event(overload()) };
    }
    assert!(!caught(|_| {}));
    assert!(!caught(|r| log_earlier(r, Disk::Own)));
    assert!(!caught(|r| trim_before_first_event(r, 1)));
    let cases: [(&str, Doctor); 12] = [
        ("never logged", |r| _ = entries(r).remove(2)),
        ("logged after the first answer", |r| got(r, 2).unix_us = STOP_US + 15),
        ("logged after another consumer's answer", |r| {
            let seen = Seen::Opened { run: 1, log_changed: true };
            entries(r).push(Entry { at_us: STOP_US + 1, seen });
        }),
        ("logged in a wiped log", |r| log_earlier(r, Disk::Empty)),
        ("logged in a run that was rolled back", |r| log_earlier(r, Disk::Snapshot)),
        ("trimmed below the limit", |r| got(r, 3).bytes = 800 << 10),
        ("trimmed before an older part", |r| refuse(r, HONEST + 1, 1)),
        ("trimmed before it was sent", |r| trim_before_first_event(r, 0)),
        ("not live, and not reached", |r| got(r, 1).kind = Some(overload())),
        ("refused for a slot that is not trimmed", |r| refuse(r, HONEST + 2, 2)),
        ("above the slot that was named", |r| refuse(r, HONEST, 2)),
        ("left out in silence", |r| r.nodes[0].lives[1].entries.clear()),
    ];
    for (how, doctor) in cases {
        assert!(caught(doctor), "{how}");
    }
}

#[test]
fn a_log_of_the_documented_size_excuses_no_trim() {
    // With one set in each slot, 1 MiB is enough for a window of 12.
    for (window_behind, broken) in [(12, &["caught-up"][..]), (13, &[])] {
        let quick = Name::QuickNode.scenario();
        let scenario = Scenario { log_limit_mib: 1, sets_per_block: 1, window_behind, ..quick };
        let mut findings = Findings::default();
        super::catching_up::first_answers(&trimmed_after_a_wipe(), &scenario, &mut findings);
        assert_eq!(findings.broken(), broken);
    }
}

#[test]
fn a_block_that_leaves_the_window_while_the_node_catches_up_is_owed() {
    let mut record = trimmed_after_a_wipe();
    let newcomer = &mut record.nodes[0].lives[2].entries;
    newcomer[0].at_us += 10 * SECOND;
    newcomer[1].seen = Seen::Event(Got { unix_us: u64::MAX, ..event(overload()) });
    record.nodes[0].lives.remove(1);
    for (began_cut_off, broken) in [(false, &["caught-up"][..]), (true, &[])] {
        record.nodes[0].runs[1].began_cut_off = began_cut_off;
        let mut findings = Findings::default();
        super::catching_up::first_answers(&record, &Name::QuickNode.scenario(), &mut findings);
        assert_eq!(findings.broken(), broken);
    }
}

/// Node 0 is down from slot 100 to 175, and its consumer has each block by `live_slot` or 1 ms
/// after its send. Node 1's has each after 1 ms.
fn downtime(live_slot: u64) -> Record {
    let mut record = faultless();
    record.nodes.append(&mut faultless().nodes);
    record.nodes[0].runs[0].stopped_us = HONEST * SLOT_US;
    record.nodes[0].runs.push(Run { started_us: 175 * SLOT_US, ..Run::default() });
    record.nodes.iter_mut().for_each(|node| node.lives[0].entries.clear());
    record.sent.slots.clear();
    for slot in HONEST..300 {
        let sent_us = slot * SLOT_US;
        let set =
            SignedSet { first_sent_us: sent_us, enough_sent_us: sent_us, ..Default::default() };
        let block = event(Kind::Block(proto::Block { slot, ..Default::default() }));
        let had_us = [(sent_us + MS).max(live_slot * SLOT_US), sent_us + MS];
        for (node, at_us) in record.nodes.iter_mut().zip(had_us) {
            let seen = [range(slot, &set), block.clone()].map(Seen::Event);
            node.lives[0].entries.extend(seen.map(|seen| Entry { at_us, seen }));
        }
        record.sent.slots.insert(slot, SignedSlot { conduct: Conduct::Honest, sets: vec![set] });
    }
    record
}

#[test]
fn slow_catching_up_and_slowed_peers_are_caught() {
    let broken = |live_slot, doctor: Doctor| {
        let (mut record, mut findings) = (downtime(live_slot), Findings::default());
        doctor(&mut record);
        super::catching_up::speed(&record, &mut findings);
        findings.broken()
    };
    assert_eq!(broken(250, |_| {}), [""; 0]);
    assert_eq!(broken(251, |_| {}), ["catch-up-time"]);
    assert_eq!(broken(200, |r| _ = entries(r).remove(1)), ["catch-up-time"]);
    let behind: Doctor = |r| entries(r).iter_mut().for_each(|it| it.at_us += SLOT_US);
    assert_eq!(broken(200, behind), ["catch-up-time"]);
    // Only slots 180 to 184 are late.
    let slowed: Doctor =
        |r| r.nodes[1].lives[0].entries[160..170].iter_mut().for_each(|it| it.at_us += 50 * MS);
    assert_eq!(broken(200, slowed), ["peer-latency"]);
    assert_eq!(broken(200, |r| _ = r.sent.slots.remove(&150)), ["load-offered"]);
}

#[test]
fn a_full_disk_that_is_hidden_or_costs_events_is_caught() {
    let log =
        |oldest_seq, next_seq| proto::LogStatus { oldest_seq, next_seq, ..Default::default() };
    let said =
        |ready| proto::NodeStatus { ready, stall_reason: "full".into(), ..Default::default() };
    for (stalled, after, promise) in [
        (Some(said(false)), log(1, 9), None),
        (None, log(1, 9), Some("full-disk")),
        (Some(said(true)), log(1, 9), Some("full-disk")),
        (Some(said(false)), log(2, 9), Some("log-kept")),
        (Some(said(false)), log(1, 7), Some("log-kept")),
    ] {
        let mut record = faultless();
        record.nodes[0].full_disks.push(FullDisk { stalled, before: log(1, 8), after });
        assert_eq!(broken(&record), Vec::from_iter(promise));
    }
}
