//! The production pipeline on a simulated disk, and a consumer that checks what it is given.

#![allow(dead_code, reason = "the archive's and the server's tests share this file")]

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc, time::Duration};

use keelway_fragment::{
    BlockEncoder, BlockPlan, END_OF_BLOCK, EncodedSet, Keypair, Schedule, Shape, Verifier,
};
use keelway_intake::{Load, Origin, Packet};
use keelway_ledger::{Ledger, LedgerSettings, Pipeline, PipelineSettings};
use keelway_log::{LogReader, Options, SimDisk};
use keelway_stream::archive::Archive;
use keelway_stream::{Event, IfTooOld, Kind, Present, Refusal, Start, Subscription};
use keelway_types::{MemoryLimits, Now, Window};

pub const CHAIN: u16 = 7;
pub const ROOMY_BYTES: u64 = 256 << 20;
/// Segments of 64 KiB, so that a few small blocks span many.
pub const SEGMENT_BYTES: u64 = 64 << 10;
const SLOTS: u64 = 1000;

pub fn leader() -> Keypair {
    Keypair::from_seed([1; 32])
}

/// One version of a slot.
pub struct TestBlock {
    pub sets: Vec<EncodedSet>,
    pub bytes: Vec<u8>,
}

/// A block with one set of `k` data fragments for each `(k, filling)`. Equal prefixes give equal sets.
pub fn block_of(slot: u64, sets: &[(u8, u8)]) -> TestBlock {
    // Slot 0 is in no test, so that no block is held against another.
    child_of((0, [9; 32]), slot, sets)
}

pub fn child_of((parent, parent_id): (u64, [u8; 32]), slot: u64, sets: &[(u8, u8)]) -> TestBlock {
    let plan =
        BlockPlan { chain_version: CHAIN, slot, parent_offset: (slot - parent) as u16, parent_id };
    let (mut encoder, leader) = (BlockEncoder::new(plan), leader());
    let mut block = TestBlock { sets: Vec::new(), bytes: Vec::new() };
    for (nth, &(k, filling)) in sets.iter().enumerate() {
        let shape = Shape { k, m: 1 };
        let payload: Vec<u8> = (0..shape.capacity(true))
            .map(|at| filling ^ (at + nth + slot as usize) as u8)
            .collect();
        let plan = encoder.plan(shape, if nth + 1 == sets.len() { END_OF_BLOCK } else { 0 });
        block.sets.push(encoder.encode(&leader, &plan, &payload));
        block.bytes.extend(payload);
    }
    block
}

/// The usual version of a slot: four sets of about 4 KB.
pub fn block(slot: u64) -> TestBlock {
    block_of(slot, &[(4, 0); 4])
}

/// One owner that relays nothing, and a ledger on `disk`.
pub fn open_pipeline(
    disk: &SimDisk,
    settings: LedgerSettings,
    schedule: Schedule,
    window: Window,
    now: Now,
) -> Pipeline {
    let owners = PipelineSettings {
        chain_version: CHAIN,
        schedule: Arc::new(schedule),
        window,
        memory: settings.memory,
        verifier: Verifier::new(0),
        relay: None,
    };
    Pipeline::new(owners, Ledger::open(Arc::new(disk.clone()), settings, window, now).unwrap())
}

pub struct TestNode {
    pub disk: SimDisk,
    pipeline: Option<Pipeline>,
    options: Options,
    now: Now,
    starts: u64,
    /// The schedule ends before this one.
    slots: u64,
}

impl TestNode {
    pub fn new(limit_bytes: u64) -> Self {
        Self::with(Options {
            segment_bytes: SEGMENT_BYTES,
            cache_bytes: 32 << 10,
            ..Options::new(CHAIN, limit_bytes)
        })
    }

    pub fn with(options: Options) -> Self {
        let (disk, now) = (SimDisk::new(1), Now::default());
        let mut node = Self { disk, pipeline: None, options, now, starts: 0, slots: SLOTS };
        node.restart(|_| {});
        node
    }

    /// With a longer schedule.
    pub fn with_slots(limit_bytes: u64, slots: u64) -> Self {
        let mut node = Self { slots, ..Self::new(limit_bytes) };
        node.restart(SimDisk::wipe);
        node
    }

    /// Another node, which starts now by the clock of `other`, and has marks of its own.
    pub fn beside(other: &Self, limit_bytes: u64) -> Self {
        let mut node = Self::new(limit_bytes);
        (node.starts, node.now, node.slots) = (other.starts + 1000, other.now, other.slots);
        node.restart(SimDisk::wipe);
        node
    }

    /// Lets its clock catch up with that of `other`.
    pub fn wait_for(&mut self, other: &Self) {
        self.now.unix = self.now.unix.max(other.now.unix);
    }

    /// Kills the node, does `harm` to its disk and starts it again.
    pub fn restart(&mut self, harm: impl FnOnce(&SimDisk)) {
        self.pipeline = None;
        self.disk.kill();
        harm(&self.disk);
        self.starts += 1;
        self.now.unix += Duration::from_secs(1);
        let key = leader().public();
        let schedule = Schedule::from_leaders((1..self.slots).map(|slot| (slot, key)));
        let (log, memory) = (self.options, MemoryLimits::default());
        let settings = LedgerSettings { log, memory, mark: self.starts };
        self.pipeline =
            Some(open_pipeline(&self.disk, settings, schedule, Window::EVERYTHING, self.now));
        self.commit();
    }

    /// Sends each set whole, and commits after each.
    pub fn send<'a>(&mut self, sets: impl IntoIterator<Item = &'a EncodedSet>) {
        for set in sets {
            self.now.unix += Duration::from_millis(1);
            let packet = |bytes: &'a Vec<u8>| Packet {
                bytes,
                origin: Origin::Host,
                received_unix: self.now.unix,
            };
            let packets: Vec<_> = set.fragments.iter().map(packet).collect();
            let pipeline = self.pipeline.as_mut().unwrap();
            pipeline.ingest(&packets, self.now, Load::Normal);
            while pipeline.run_next_timer(&mut self.now) {}
            self.commit();
        }
    }

    pub fn send_blocks(&mut self, slots: impl IntoIterator<Item = u64>) {
        slots.into_iter().for_each(|slot| self.send(&block(slot).sets));
    }

    /// Logs a peer's block of a slot that has ended here.
    pub fn send_late(&mut self, slot: u64, block: &TestBlock) {
        self.append_late(slot, block, |_| ());
        self.commit();
    }

    /// The same without a commit.
    pub fn append_late(&mut self, slot: u64, block: &TestBlock, after_each_set: fn(&mut Self)) {
        let mut peer = Self::new(ROOMY_BYTES);
        peer.send(&block.sets);
        let theirs = Archive::new(peer.log());
        let mut check = Archive::new(self.log()).check_late(slot).unwrap();
        for set in theirs.read_sets(theirs.sets(slot).unwrap()) {
            let set = keelway_fragment::SignedSet::check(set.unwrap(), &leader().public());
            let part = check.next(set.unwrap()).unwrap();
            assert!(self.pipeline.as_mut().unwrap().books.take(part, self.now));
            after_each_set(self);
        }
    }

    pub fn change<T>(&mut self, change: impl FnOnce(&mut Ledger, Now) -> T) {
        change(&mut self.pipeline.as_mut().unwrap().books, self.now);
        self.commit();
    }

    pub fn expire_below(&mut self, slot: u64) {
        self.tick(Window { expire_below: slot, ..Window::EVERYTHING });
    }

    pub fn tick(&mut self, window: Window) {
        self.pipeline.as_mut().unwrap().books.tick(window, self.now);
        self.commit();
    }

    /// Commits as a running node does, so that a crash can tear its last sets.
    pub fn sync_once(&mut self) {
        self.pipeline.as_mut().unwrap().books.write_commit_copies(keelway_log::Syncs::One);
    }

    pub fn commit(&mut self) {
        self.pipeline.as_mut().unwrap().books.commit(self.now).unwrap();
    }

    pub fn log(&self) -> LogReader {
        self.pipeline.as_ref().unwrap().books.log().reader()
    }

    /// Everything from `start` to the end of the log.
    pub fn read(&self, start: &Start) -> Result<Vec<Event>, Refusal> {
        drain(&mut Subscription::open(self.log(), start)?)
    }
}

pub fn says_log_changed(node: &TestNode, start: &Start) -> bool {
    Subscription::open(node.log(), start).unwrap().poll().unwrap().unwrap().log_changed
}

pub fn drain(subscription: &mut Subscription) -> Result<Vec<Event>, Refusal> {
    let mut events = Vec::new();
    while let Some(batch) = subscription.poll()? {
        events.extend(batch.events);
    }
    Ok(events)
}

/// Panics on a repeat, a hole, a splice, a second ending ranges after a gap, or a `late` out of place.
#[derive(Default)]
pub struct Consumer {
    pub start: Start,
    /// The next index, last root and bytes of each open slot.
    pub open: BTreeMap<u64, (u32, Vec<u8>, Vec<u8>)>,
    /// A block's bytes, or why the slot was abandoned.
    pub ended: BTreeMap<u64, Result<Vec<u8>, String>>,
    pub gaps: Vec<RangeInclusive<u64>>,
    /// The gaps with `maybe_had`.
    pub doubts: Vec<RangeInclusive<u64>>,
    pub conflicts: Vec<(u64, String)>,
    pub restarts: usize,
    pub late: Vec<u64>,
    pub maybe_had: Vec<u64>,
}

impl Consumer {
    /// One that subscribes while the chain is in slot `tip`, and keeps a cursor from before any event.
    pub fn starting(node: &TestNode, start: Start, tip: u64) -> Self {
        let log_bytes = node.pipeline.as_ref().unwrap().books.log().reserved_bytes();
        let now = Present {
            tip: Some(tip),
            unix_us: node.now.unix.as_micros() as u64,
            log_bytes,
            ..Present::default()
        };
        let subscription = Subscription::open_at(node.log(), &start, IfTooOld::Refuse, now);
        Self { start: Start::Cursor(subscription.unwrap().cursor()), ..Self::default() }
    }

    pub fn take_all(&mut self, subscription: &mut Subscription) {
        drain(subscription).unwrap().iter().for_each(|event| self.take(event));
    }

    /// As [`Self::catch_up`], but it also keeps the cursors of batches without events.
    pub fn read_on(&mut self, node: &TestNode) {
        let mut subscription = Subscription::open(node.log(), &self.start).unwrap();
        self.take_all(&mut subscription);
        self.start = Start::Cursor(subscription.cursor());
    }

    pub fn take(&mut self, event: &Event) {
        self.start = Start::Cursor(event.cursor.clone());
        let kind = event.kind.as_ref().unwrap();
        if let (Kind::Range(_) | Kind::Abandoned(_), Some(slot)) = (kind, kind.slot()) {
            assert!(!self.gaps.iter().any(|gap| gap.contains(&slot)), "slot {slot} was in a gap");
        }
        match kind {
            Kind::Gap(gap) if gap.maybe_had => self.doubts.push(gap.first_slot..=gap.last_slot),
            Kind::Gap(gap) => {
                let gap = gap.first_slot..=gap.last_slot;
                let mut had = self.open.keys().chain(self.ended.keys());
                assert!(!had.any(|slot| gap.contains(slot)), "{gap:?} names a slot that came");
                let is_apart =
                    |old: &RangeInclusive<u64>| old.end() < gap.start() || gap.end() < old.start();
                assert!(self.gaps.iter().all(is_apart), "{gap:?} repeats a gap");
                self.gaps.push(gap);
            }
            Kind::Range(range) => {
                assert!(
                    !self.ended.contains_key(&range.slot),
                    "a range after the end of slot {}",
                    range.slot
                );
                let (next, root, bytes) = self.open.entry(range.slot).or_default();
                assert_eq!(range.start, *next, "a repeat or a hole in slot {}", range.slot);
                assert!(
                    *next == 0 || range.chained_root == *root,
                    "a splice in slot {}",
                    range.slot
                );
                (*next, *root) = (range.end, range.root.to_vec());
                bytes.extend(&range.data);
            }
            Kind::Block(block) => {
                let (_, root, bytes) =
                    self.open.remove(&block.slot).expect("a block without ranges");
                assert_eq!((&block.id[..], block.bytes), (&root[..], bytes.len() as u64));
                self.end(block.slot, Ok(bytes));
            }
            Kind::Abandoned(abandoned) => {
                self.open.remove(&abandoned.slot);
                self.end(abandoned.slot, Err(abandoned.reason.clone()));
            }
            Kind::Conflict(conflict) => self.conflicts.push((conflict.slot, conflict.kind.clone())),
            Kind::Late(late) if late.maybe_had => self.maybe_had.push(late.slot),
            Kind::Late(late) => {
                let is_blockless = match self.ended.get(&late.slot) {
                    Some(ending) => ending.as_ref().is_err_and(|why| why != "conflict"),
                    None => self.gaps.iter().any(|gap| gap.contains(&late.slot)),
                };
                assert!(is_blockless && !self.late.contains(&late.slot), "{kind}");
                self.late.push(late.slot);
            }
            Kind::Restart(_) => self.restarts += 1,
            _ => {}
        }
    }

    fn end(&mut self, slot: u64, ending: Result<Vec<u8>, String>) {
        assert!(self.ended.insert(slot, ending).is_none(), "slot {slot} ended twice");
    }

    /// Subscribes from the last cursor and reads to the end.
    pub fn catch_up(&mut self, node: &TestNode) {
        node.read(&self.start).unwrap().iter().for_each(|event| self.take(event));
    }

    /// Asserts that exactly these slots have ended, each as its usual block.
    #[track_caller]
    pub fn assert_has_blocks(&self, slots: impl IntoIterator<Item = u64>) {
        let slots: Vec<u64> = slots.into_iter().collect();
        assert_eq!(self.ended.keys().copied().collect::<Vec<_>>(), slots);
        for slot in slots {
            assert!(self.ended[&slot] == Ok(block(slot).bytes), "slot {slot} is wrong");
        }
    }
}
