//! The fill under seeded resumes, failovers, cuts and restarts, in virtual time.
//!
//! The node is a model that does anything a real one may. Like a real one, it ends only the
//! ancestors of blocks that it has sent or been told of.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use keelway_client::fill::Fill;
use keelway_client::proto::{Abandoned, Block, Gap, HistoryGap, Late, Range, SetEnd};
use keelway_client::{Error, Event, EventBatch, FetchedBlock, HistoryItem, Kind, Refusal, Start};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SLOTS: u64 = 120;
const SETS: u32 = 3;
const TICK: Duration = Duration::from_millis(50);
/// Faults stop, and every block that will ever be within reach is.
const CALM: Duration = Duration::from_secs(90);
const END: Duration = Duration::from_secs(6 * 3600);
const LONGEST_HOLD: Duration = Duration::from_millis(500);

/// A slot, and which of its leader's versions.
type Version = (u64, u8);

fn root((slot, version): Version, end: u32) -> Bytes {
    [slot.to_le_bytes(), [version, end as u8, 1, 1, 1, 1, 1, 1]].concat().repeat(2).into()
}

struct Signed {
    parent: Version,
    /// When a peer that has it is within reach.
    reached: Duration,
}

struct Chain(BTreeMap<Version, Signed>);

impl Chain {
    fn random(rng: &mut impl Rng) -> Self {
        let mut blocks: BTreeMap<Version, Signed> = BTreeMap::new();
        for slot in 1..=SLOTS {
            let versions = [0, 2, 1, 1, 1, 1, 1, 1][rng.random_range(0..8)];
            for version in 0..versions {
                let back = if rng.random_bool(0.15) { rng.random_range(0..40) } else { 0 };
                let parent = blocks.range(..(slot, 0)).nth_back(back).map_or((0, 0), |it| *it.0);
                let reached = match rng.random_range(0..10) {
                    0 => Duration::MAX,
                    1 | 2 => CALM.mul_f64(rng.random()),
                    _ => Duration::ZERO,
                };
                blocks.insert((slot, version), Signed { parent, reached });
            }
        }
        Self(blocks)
    }

    fn versions(&self, slots: RangeInclusive<u64>) -> impl Iterator<Item = Version> {
        self.0.range((*slots.start(), 0)..=(*slots.end(), 1)).map(|(version, _)| *version)
    }

    fn has(&self, version: Version, now: Duration) -> bool {
        self.0.get(&version).is_some_and(|signed| signed.reached <= now)
    }

    fn block(&self, version: Version) -> Block {
        let parent = self.0[&version].parent;
        let (id, parent_id) = (root(version, SETS), root(parent, SETS));
        Block {
            slot: version.0,
            id,
            parent_slot: parent.0,
            parent_id,
            bytes: SETS.into(),
            alpenglow: None,
        }
    }

    fn fetched(&self, version: Version) -> FetchedBlock {
        let set = |end| SetEnd { end, root: root(version, end), bytes: 1, batches: 0 };
        let (sets, pieces) = ((1..=SETS).map(set).collect(), vec![vec![0; SETS as usize].into()]);
        FetchedBlock { block: self.block(version), sets, pieces, ..FetchedBlock::default() }
    }

    /// A slot without a block is a gap if a block within reach names it.
    fn history(&self, slots: RangeInclusive<u64>, now: Duration) -> VecDeque<HistoryItem> {
        let mut items = VecDeque::new();
        for slot in slots {
            let found = self.versions(slot..=slot).filter(|it| self.has(*it, now));
            let count = items.len();
            items.extend(found.map(|it| HistoryItem::Block(self.fetched(it))));
            if items.len() == count
                && self.0.values().any(|it| it.parent.0 == slot && it.reached <= now)
            {
                let gap = HistoryGap { first_slot: slot, last_slot: slot, ..HistoryGap::default() };
                items.push_back(HistoryItem::Gap(gap));
            }
        }
        items
    }
}

/// What a node's cursor knows of the consumer.
#[derive(Clone, Default)]
struct Place {
    next_slot: u64,
    open: BTreeMap<Version, u32>,
    ended: BTreeSet<u64>,
    blockless: BTreeSet<u64>,
    parents: BTreeSet<u64>,
}

/// The nodes. A cursor is the number of a place.
#[derive(Default)]
struct Nodes {
    places: Vec<Place>,
    at: Place,
    batch: Vec<Event>,
}

impl Nodes {
    fn cursor(&mut self) -> String {
        self.places.push(self.at.clone());
        (self.places.len() - 1).to_string()
    }

    fn send(&mut self, seq: u64, kind: Kind) {
        let cursor = self.cursor();
        self.batch.push(Event { seq, cursor, kind: Some(kind), ..Event::default() });
    }

    fn end_blockless(&mut self, slots: RangeInclusive<u64>) {
        self.at.ended.extend(slots.clone());
        self.at.blockless.extend(slots);
    }

    fn gap(&mut self, seq: u64, first_slot: u64, last_slot: u64) {
        self.end_blockless(first_slot..=last_slot);
        self.at.next_slot = self.at.next_slot.max(last_slot + 1);
        self.send(seq, Kind::Gap(Gap { first_slot, last_slot, maybe_had: false }));
    }

    fn abandon(&mut self, version: Version, seq: u64, reason: &str) {
        let end = self.at.open.remove(&version).unwrap();
        let (slot, root_prefix) = (version.0, root(version, end).slice(..20));
        self.end_blockless(slot..=slot);
        self.send(
            seq,
            Kind::Abandoned(Abandoned { slot, reason: reason.into(), end, root_prefix }),
        );
    }

    fn go_on(&mut self, version: Version, chain: &Chain) {
        let (slot, start) = (version.0, self.at.open.remove(&version).unwrap_or(0));
        if start == SETS {
            self.at.ended.insert(slot);
            self.at.parents.insert(chain.0[&version].parent.0);
            return self.send(1, Kind::Block(chain.block(version)));
        }
        let (end, chained_root) = (start + 1, root(version, start));
        self.at.open.insert(version, end);
        let root = root(version, end);
        self.send(
            1,
            Kind::Range(Range { slot, start, end, root, chained_root, ..Range::default() }),
        );
    }

    /// A parent that has neither begun nor ended.
    fn owed(&self) -> Option<u64> {
        let is_open = |slot: u64| self.at.open.keys().any(|it| it.0 == slot);
        self.at.parents.difference(&self.at.ended).copied().find(|&slot| slot > 0 && !is_open(slot))
    }

    fn has_work(&self) -> bool {
        self.at.next_slot <= SLOTS || !self.at.open.is_empty() || self.owed().is_some()
    }

    /// Returns whether the log changed.
    fn step(&mut self, chain: &Chain, now: Duration, rng: &mut impl Rng) -> bool {
        let (next, open) = (self.at.next_slot, self.at.open.keys().copied().choose(rng));
        match (rng.random_range(0..100), open) {
            (0..55, Some(version)) => self.go_on(version, chain),
            (55..58, Some(version)) => self.abandon(version, 1, "expired"),
            (58, _) => {
                for version in Vec::from_iter(self.at.open.keys().copied()) {
                    self.abandon(version, 0, ["lost", "lost", "diverged"][rng.random_range(0..3)]);
                }
                if next <= SLOTS {
                    self.gap(0, next, next + rng.random_range(0..25));
                }
                return true;
            }
            (59, _) if next <= SLOTS => self.gap(1, next, next + rng.random_range(0..6)),
            (60..63, _) => self
                .owed()
                .into_iter()
                .for_each(|slot| self.gap(rng.random_range(0..2), slot, slot)),
            (63..67, _) => {
                let late = self.at.blockless.iter().flat_map(|&slot| chain.versions(slot..=slot));
                if let Some(version) =
                    late.filter(|it| chain.has(*it, now) || it.0 % 5 == 0).choose(rng)
                {
                    let Block { slot, id, parent_slot, parent_id, .. } = chain.block(version);
                    self.at.blockless.remove(&slot);
                    self.at.parents.insert(parent_slot);
                    self.send(
                        1,
                        Kind::Late(Late {
                            slot,
                            id,
                            parent_slot,
                            parent_id,
                            maybe_had: false,
                            alpenglow: None,
                        }),
                    );
                }
            }
            (67..85, _) if next <= SLOTS => {
                self.at.next_slot += 1;
                // Of some blocks the node sees nothing.
                let seen = chain.versions(next..=next).choose(rng).filter(|_| rng.random_bool(0.8));
                seen.into_iter().for_each(|version| self.go_on(version, chain));
            }
            _ => {}
        }
        false
    }
}

#[derive(Default)]
struct Consumer {
    /// The end and root of each open slot's last range.
    open: BTreeMap<u64, (u32, Bytes)>,
    ended: BTreeSet<u64>,
    blocks: BTreeSet<u64>,
    /// Slots that a `late` has left to it.
    lates: BTreeSet<u64>,
    parents: BTreeSet<u64>,
}

impl Consumer {
    fn take(&mut self, kind: Kind) {
        match kind {
            Kind::Range(Range { slot, start, end, root, chained_root, .. }) => {
                assert!(!self.blocks.contains(&slot), "a range after block {slot}");
                let before = self.open.insert(slot, (end, root));
                assert_eq!(
                    before,
                    (start > 0).then_some((start, chained_root)),
                    "a splice in {slot}"
                );
            }
            Kind::Block(Block { slot, id, parent_slot, .. }) => {
                assert_eq!(self.open.remove(&slot), Some((SETS, id)), "block {slot} is not whole");
                assert!(self.blocks.insert(slot), "block {slot} comes twice");
                self.ended.insert(slot);
                self.parents.insert(parent_slot);
            }
            Kind::Abandoned(Abandoned { slot, .. }) => {
                assert!(self.ended.insert(slot), "slot {slot} ends twice");
                self.open.remove(&slot);
            }
            Kind::Gap(Gap { first_slot, last_slot, maybe_had: false }) => {
                for slot in first_slot..=last_slot {
                    assert!(self.ended.insert(slot), "slot {slot} ends twice");
                    assert!(!self.open.contains_key(&slot), "a gap names open slot {slot}");
                }
            }
            Kind::Late(Late { slot, parent_slot, maybe_had, .. }) => {
                assert!(self.ended.contains(&slot), "late {slot} comes before its ending");
                assert!(!maybe_had && !self.blocks.contains(&slot), "late {slot} is needless");
                self.lates.insert(slot);
                self.parents.insert(parent_slot);
            }
            Kind::Drop(drop) => {
                assert!(self.ended.contains(&drop.slot), "{drop:?} comes before its ending");
                assert_eq!(self.open[&drop.slot].0, drop.set, "{drop:?} is not where it stopped");
            }
            other => panic!("{other}"),
        }
    }
}

/// A fill with its subscription and calls, from one start or resume until the consumer stops.
struct Process {
    fill: Fill,
    /// The subscription has yet to send its first batch.
    greets: bool,
    history: Option<(RangeInclusive<u64>, VecDeque<HistoryItem>)>,
    /// When it last gave a block, or held none of the node's events.
    flowed_at: Duration,
}

impl Process {
    fn start(start: Start, nodes: &mut Nodes, now: Duration) -> Self {
        let (fill, start) = Fill::new(start).unwrap();
        nodes.at = match start {
            Start::Cursor(cursor) => nodes.places[cursor.parse::<usize>().unwrap()].clone(),
            _ => Place { next_slot: 1, ..Place::default() },
        };
        Self { fill, greets: true, history: None, flowed_at: now }
    }

    /// Answers one call, if one is running.
    fn answer(&mut self, chain: &Chain, way: Way, now: Duration, rng: &mut impl Rng) -> bool {
        let failure = || Error::from(Refusal::CatchingUp(String::new()));
        self.history.take_if(|(slots, _)| self.fill.history().as_ref() != Some(slots));
        if let Some((slot, id)) = self.fill.fetch().filter(|_| rng.random_bool(0.5)) {
            let found = Some((slot, id[8])).filter(|it| way == Way::Open && chain.has(*it, now));
            let error = if way == Way::Down {
                failure()
            } else {
                Refusal::NotFound(Default::default()).into()
            };
            self.fill.on_fetch(found.map(|it| chain.fetched(it)).ok_or(error), now);
        } else if let Some(slots) = self.fill.history() {
            let (first_slot, last_slot) = slots.clone().into_inner();
            let (_, items) = self.history.get_or_insert_with(|| match way {
                Way::Open => (slots.clone(), chain.history(slots, now)),
                _ => {
                    let gap = HistoryGap { first_slot, last_slot, ..HistoryGap::default() };
                    (slots, [HistoryItem::Gap(gap)].into())
                }
            });
            let item = if way == Way::Down { Err(failure()) } else { Ok(items.pop_front()) };
            self.history.take_if(|_| !matches!(item, Ok(Some(_))));
            self.fill.on_history(item, now);
        } else {
            return false;
        }
        true
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Open,
    /// The node reaches peers, but none that has old blocks.
    Partitioned,
    /// Calls get no answer.
    Silent,
    Down,
}

fn run(seed: u64) {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let (chain, mut nodes, mut consumer) =
        (Chain::random(rng), Nodes::default(), Consumer::default());
    let resume_chance = [0.0, 0.02, 0.3, 1.0][seed as usize % 4];
    let (mut now, mut way) = (Duration::ZERO, Way::Open);
    let mut process = Process::start(Start::Slot(1), &mut nodes, now);
    let mut busy_time = Duration::ZERO;
    while now < END {
        if now >= CALM {
            way = Way::Open;
        } else if rng.random_bool(0.01) {
            way = [Way::Open, Way::Open, Way::Partitioned, Way::Silent, Way::Down]
                [rng.random_range(0..5)];
        }
        let mut has_news = process.fill.deadline().is_some_and(|deadline| deadline <= now);
        if way != Way::Down && process.fill.wants_batch() {
            let log_changed = (0..2).fold(false, |any, _| nodes.step(&chain, now, rng) | any);
            if std::mem::take(&mut process.greets) || !nodes.batch.is_empty() {
                let (events, cursor) = (std::mem::take(&mut nodes.batch), nodes.cursor());
                process.fill.on_batch(EventBatch { events, cursor, log_changed });
                has_news = true;
            }
        }
        has_news |= way != Way::Silent && process.answer(&chain, way, now, rng);
        while has_news && let Some(batch) = process.fill.poll(now) {
            for event in batch.events {
                if matches!(event.kind, Some(Kind::Block(_))) {
                    process.flowed_at = now;
                }
                consumer.take(event.kind.unwrap());
                if rng.random_bool(resume_chance) {
                    process = Process::start(Start::Cursor(event.cursor), &mut nodes, now);
                    break;
                }
            }
        }
        if let Some(filled) = process.fill.report(now) {
            nodes.at.parents.extend(filled.iter().filter_map(|block| block.parent_slot));
            process.greets = true;
        }
        let fill = &process.fill;
        if fill.wants_batch() {
            process.flowed_at = now;
        }
        assert!(now <= process.flowed_at + LONGEST_HOLD, "events are held up for a search");
        assert!(fill.deadline().is_none_or(|deadline| deadline > now), "its driver would spin");
        let is_busy = fill.history().is_some() || fill.fetch().is_some() || !fill.wants_batch();
        busy_time += TICK * u32::from(is_busy);
        assert!(busy_time < END / 4, "it asks without a pause");
        now = match now < CALM || is_busy || process.greets || nodes.has_work() {
            true => now + TICK,
            false => fill.deadline().unwrap_or(END),
        };
    }

    let holes = Vec::from_iter(consumer.parents.difference(&consumer.ended).filter(|it| **it > 0));
    assert!(holes.is_empty(), "silent holes: {holes:?}");
    assert_eq!(consumer.ended, nodes.at.ended, "it keeps an ending back");
    for slot in consumer.ended.difference(&consumer.blocks) {
        let is_kept = chain.versions(*slot..=*slot).any(|version| chain.has(version, now));
        // If it has begun a version that is lost, `late` names the other.
        let is_left = consumer.lates.contains(slot) && consumer.open.contains_key(slot);
        assert!(!is_kept || is_left, "block {slot} never comes");
    }
}

#[test]
fn a_fill_keeps_its_promises_through_resumes_failovers_cuts_and_restarts() {
    let seeds = std::env::var("KEELWAY_FILL_SEEDS").map_or(100, |text| text.parse().unwrap());
    for seed in 0..seeds {
        assert!(std::panic::catch_unwind(|| run(seed)).is_ok(), "seed {seed}");
    }
}
