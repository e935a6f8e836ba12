//! A small log of its own that keeps each closed slot's summary long after its blocks are trimmed.
//!
//! A task on the shared pool follows the main log. Commits never wait for it, and its
//! failures never stop the node. After a crash it reads on from the last position that it had saved.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keelway_backoff::Backoff;
use keelway_fragment::PublicKey;
use keelway_ledger::{Checkpoint, LedgerError};
use keelway_log::{Log, LogError, LogReader, Options, Position, RealDisk};
use keelway_pool::Task;
use keelway_types::{Event, Record, SlotSet};

use super::row::Row;
use super::summary::{ConflictSummary, SlotSummary};
use super::unless_overtaken;
use crate::walk::{replay_start, walk};

/// The summaries' folder within a node's data folder.
pub const SUMMARY_FOLDER: &str = "slots";

/// The main log is read in batches, since each wake-up costs more than many records.
const READ_EVERY: Duration = Duration::from_millis(200);

/// Others wait for the pool's thread. This is about two seconds of full load.
const MOST_RECORDS_PER_STEP: usize = 1 << 14;
/// A stop waits for no more. The next start reads on from there.
const MOST_RECORDS_AT_A_STOP: usize = 1 << 20;

/// Each commit is padded to a block, so summaries are saved in batches. Until then the main log has them.
const SAVE_EVERY: Duration = Duration::from_secs(30);

/// The pause after a failure. After a lack of room or of descriptors it stays at the first.
const RETRY: Backoff = Backoff::from_secs(2, 600);

/// Enough for a failed 32:32 set and a few pairs. More would let one lying leader flush the store.
const MOST_PROOF_BYTES: usize = 48 << 10;

/// Proofs are read early, in case a trim closes their slot. Past this, they wait for its closing.
const MOST_EARLY_PROOF_BYTES: usize = 256 << 10;
/// As many as a checkpoint holds.
const MOST_CLOSED_RUNS: usize = 65_536;

/// At half of this, summaries are saved at once. On a full disk, further ones are lost.
const MOST_UNSAVED_BYTES: usize = 512 << 10;

/// The part of a node's byte limit that goes to summaries. Of 16 GiB it is 256 MiB.
pub fn summary_limit_bytes(node_limit_bytes: u64) -> u64 {
    (node_limit_bytes / 64).max(64 << 10)
}

/// The meta of a record in the store.
#[derive(BorshSerialize, BorshDeserialize)]
enum Key {
    /// The blob is a [`SlotSummary`].
    Slot(u64),
    Gap(Range<u64>),
    /// The main log has been summed up as far as this.
    ReadTo(Position),
    /// The blob is a [`SlotSummary`] of just a conflict that was found after the slot had closed.
    LaterConflict(u64),
}

/// What the store says of a slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Remembered {
    /// The node logged something of it.
    Summary(Box<SlotSummary>),
    /// It is among these slots, which left the window while the node was down or cut off. Fragments that
    /// came afterwards have shown these conflicts.
    Gap(Range<u64>, Vec<ConflictSummary>),
}

impl Remembered {
    /// The first conflict of each kind.
    pub fn conflicts(&self) -> &[ConflictSummary] {
        match self {
            Self::Summary(summary) => &summary.conflicts,
            Self::Gap(_, conflicts) => conflicts,
        }
    }

    /// Takes those whose kind is new, and the proofs that it lacks.
    pub fn add_conflicts(&mut self, more: impl IntoIterator<Item = ConflictSummary>) {
        let conflicts = match self {
            Self::Summary(summary) => &mut summary.conflicts,
            Self::Gap(_, conflicts) => conflicts,
        };
        for conflict in more {
            match conflicts.iter_mut().find(|it| it.kind == conflict.kind) {
                Some(known) if known.proof.is_empty() => known.proof = conflict.proof,
                Some(_) => {}
                None => conflicts.push(conflict),
            }
        }
    }
}

/// Looks a slot up in a data folder's summaries. A node may be running there.
pub fn recall(data_dir: &Path, slot: u64) -> Result<Option<Remembered>, LedgerError> {
    let disk = RealDisk::open_read_only(data_dir.join(SUMMARY_FOLDER));
    let store = match disk.and_then(|disk| LogReader::open(Arc::new(disk))) {
        Err(LogError::NoLog { .. }) => return Ok(None),
        opened => opened?,
    };
    let read = |position| {
        SlotSummary::try_from_slice(&store.blob(position)?).map_err(|_| store.damaged(position))
    };
    let (mut unended, mut later) = (Vec::new(), Vec::new());
    let mut found = find_last(&store, |position, key| match key {
        // A closed slot without an ending of its own was in a gap, or its ending was trimmed unread.
        Key::Slot(of) if of == slot => {
            let mut summary = read(position)?;
            if summary.ending.is_none() {
                unended.append(&mut summary.conflicts);
            }
            Ok(summary.ending.is_some().then(|| Remembered::Summary(summary.into())))
        }
        Key::LaterConflict(of) if of == slot => {
            later.extend(read(position)?.conflicts);
            Ok(None)
        }
        Key::Gap(slots) if slots.contains(&slot) => Ok(Some(Remembered::Gap(slots, Vec::new()))),
        _ => Ok(None),
    })?;
    if let Some(found) = &mut found {
        if matches!(found, Remembered::Gap(..)) {
            found.add_conflicts(unended);
        }
        found.add_conflicts(later);
    }
    Ok(found)
}

/// What `pick` makes of the newest record that it makes anything of.
fn find_last<T>(
    store: &LogReader,
    mut pick: impl FnMut(Position, Key) -> Result<Option<T>, LogError>,
) -> Result<Option<T>, LedgerError> {
    for segment in store.segments().rev() {
        let entries = match store.entries_of(segment) {
            Err(LogError::Trimmed { .. }) => break,
            entries => entries?,
        };
        let mut found = None;
        for entry in entries {
            let key = borsh::from_slice(&entry.meta).map_err(|_| store.damaged(entry.position))?;
            found = pick(entry.position, key)?.or(found);
        }
        if found.is_some() {
            return Ok(found);
        }
    }
    Ok(None)
}

/// Keeps a data folder's summaries up to date, with no thread of its own. Dropping it saves them.
pub struct SummaryWriter(Task<Stage>);

struct Stage {
    data_folder: Arc<RealDisk>,
    limit_bytes: u64,
    log: LogReader,
    leader_of: LeaderOf,
    /// `None` until the store is open, and after a failure.
    follower: Option<Box<Follower>>,
    /// When the last failure was, and how long to wait after it.
    failure: Option<(Instant, Duration)>,
}

impl SummaryWriter {
    /// Starts following `log`, without waiting for the disk. `limit_bytes` is the store's own limit.
    pub fn start(
        data_folder: Arc<RealDisk>,
        limit_bytes: u64,
        log: LogReader,
        leader_of: impl Fn(u64) -> Option<PublicKey> + Send + Sync + 'static,
    ) -> Self {
        let (leader_of, follower, failure) = (Arc::new(leader_of), None, None);
        let stage = Stage { data_folder, limit_bytes, log, leader_of, follower, failure };
        Self(Task::new(stage, |stage| stage.step(false)))
    }

    /// Call this after each commit of the main log. It never blocks.
    pub fn note_commit(&self) {
        self.0.wake_after(READ_EVERY);
    }
}

impl Drop for SummaryWriter {
    fn drop(&mut self) {
        self.0.lock().step(true);
    }
}

impl Stage {
    /// Returns the pause before the next step, if one is needed even without a commit.
    fn step(&mut self, is_last: bool) -> Option<Duration> {
        if !is_last
            && self.follower.is_none()
            && let Some((at, pause)) = self.failure
            && let Some(left) = pause.checked_sub(at.elapsed())
        {
            return Some(left);
        }
        self.try_step(is_last).unwrap_or_else(|error| {
            let pause = self.failure.map_or(RETRY.first, |(_, last)| RETRY.after(last));
            tracing::warn!(%error, ?pause, "slot summaries are put off; blocks are not affected");
            self.failure = Some((Instant::now(), pause));
            Some(pause)
        })
    }

    fn try_step(&mut self, is_last: bool) -> Result<Option<Duration>, LedgerError> {
        let Self { data_folder, limit_bytes, log, leader_of, .. } = self;
        let open = || open_store(data_folder, *limit_bytes, log.chain_version());
        let mut follower = match self.follower.take() {
            Some(follower) => follower,
            None => match log.room().write_beside(
                (&**data_folder, SUMMARY_FOLDER),
                Duration::ZERO,
                open,
            ) {
                Err(error) if error.is_temporary() => return Ok(Some(RETRY.first)),
                store => {
                    Follower::open(data_folder.clone(), store?, log.clone(), leader_of.clone())?
                        .into()
                }
            },
        };
        let pause = follower.step(is_last)?;
        self.follower = Some(follower);
        Ok(pause)
    }
}

fn open_store(
    data_folder: &RealDisk,
    limit_bytes: u64,
    chain_version: u16,
) -> Result<Log, LogError> {
    let options = Options {
        chain_version,
        rules: Default::default(),
        limit_bytes,
        headroom_bytes: 0,
        // The main log makes room. Days of summaries are not worth giving up for it.
        least_kept_bytes: u64::MAX,
        temporary_bytes: 0,
        segment_bytes: (limit_bytes / 64).clamp(16 << 10, 4 << 20),
        cache_bytes: 0,
    };
    Log::open(Arc::new(data_folder.subfolder(SUMMARY_FOLDER)?), options)
}

type LeaderOf = Arc<dyn Fn(u64) -> Option<PublicKey> + Send + Sync>;

struct Follower {
    data_folder: Arc<RealDisk>,
    log: LogReader,
    store: Log,
    leader_of: LeaderOf,
    /// Where to read on from. `None` before the first read, and once a trim has overtaken it.
    next: Option<Position>,
    unclosed: BTreeMap<u64, Row>,
    /// The size of the proofs that each of those rows holds, if any.
    proof_bytes: BTreeMap<u64, usize>,
    /// The slots whose late records are being read. Their earlier ones are summed up already.
    late: BTreeMap<u64, Row>,
    /// Slots that were closed before the next record.
    closed: SlotSet,
    /// What was closed before this is in the store.
    summed_up_to: Position,
    /// When to save at the latest, and the oldest segment that the unsaved summaries come from.
    unsaved: Option<(Instant, u64)>,
    /// That segment, even while a full disk puts the saving off.
    unsaved_from: Option<u64>,
    /// The same for the last commit, unless it is sealed.
    unsealed_from: Option<u64>,
}

impl Follower {
    fn open(
        data_folder: Arc<RealDisk>,
        store: Log,
        log: LogReader,
        leader_of: LeaderOf,
    ) -> Result<Self, LedgerError> {
        let saved = find_last(&store.reader(), |_, key| {
            Ok(if let Key::ReadTo(to) = key { Some(to) } else { None })
        })?;
        // A position past the end is from a log that has been wiped or rolled back.
        let summed_up_to = saved.filter(|saved| *saved <= log.end()).unwrap_or_default();
        Ok(Self {
            unsealed_from: saved.map(|_| 0),
            data_folder,
            log,
            store,
            leader_of,
            next: None,
            unclosed: BTreeMap::new(),
            proof_bytes: BTreeMap::new(),
            late: BTreeMap::new(),
            closed: SlotSet::default(),
            summed_up_to,
            unsaved: None,
            unsaved_from: None,
        })
    }

    fn step(&mut self, is_last: bool) -> Result<Option<Duration>, LedgerError> {
        let mut allowance = if is_last { MOST_RECORDS_AT_A_STOP } else { MOST_RECORDS_PER_STEP };
        unless_overtaken(|| self.read_on(&mut allowance))?;
        let oldest = self.log.segments().start;
        let is_due = |(due, first)| is_last || first < oldest || Instant::now() >= due;
        if self.unsaved.is_some_and(is_due) {
            self.save()?;
        }
        // Damage to the last commit passes for a torn tail, and is mended from the main log. A seal
        // takes a block, so it waits until that is no longer possible.
        if self.unsealed_from.is_some_and(|first| first < oldest) {
            match self.unsaved {
                // The next commit seals it too, unless a full disk has put that off.
                Some((_, first)) if first < u64::MAX => self.save()?,
                Some(_) => {}
                None if self.store.seal()? => {
                    self.unsealed_from = None;
                    self.trim()?;
                }
                None => {}
            }
        }
        Ok(if allowance == 0 { Some(Duration::ZERO) } else { self.unsaved.map(|_| READ_EVERY) })
    }

    /// Reads to the end of the log, or until `allowance` records are read.
    fn read_on(&mut self, allowance: &mut usize) -> Result<(), LedgerError> {
        let mut next = match self.next.take() {
            Some(next) => next,
            None if self.log.segments().is_empty() => return Ok(()),
            None => self.rewind()?,
        };
        walk(&self.log.clone(), &mut next, |position, record| {
            let pending_bytes = self.store.pending_bytes();
            self.note(position, record);
            if (pending_bytes + 1..=self.store.pending_bytes()).contains(&(MOST_UNSAVED_BYTES / 2))
            {
                self.save()?;
            }
            *allowance = allowance.saturating_sub(1);
            Ok(if *allowance == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        self.next = Some(next);
        Ok(())
    }

    /// Returns where the records of the slots that are not summed up yet start.
    fn rewind(&mut self) -> Result<Position, LedgerError> {
        let segment = self.summed_up_to.segment().max(self.log.segments().start);
        let snapshot = Checkpoint::read(&self.log, segment)?.sequencer;
        let start = replay_start(&self.log, segment, &snapshot);
        let before = Checkpoint::read(&self.log, start.segment())?.sequencer;
        let begun = before.open.runs().chain(before.ended.runs()).flatten();
        let headless = begun.filter(|&slot| !snapshot.closed.contains(slot));
        self.unclosed = headless.map(|slot| (slot, Row::headless(start))).collect();
        (self.closed, self.late) = (snapshot.closed, BTreeMap::new());
        self.proof_bytes.clear();
        Ok(start)
    }

    fn note(&mut self, position: Position, record: &Record) {
        let is_new = position >= self.summed_up_to;
        self.summed_up_to = self.summed_up_to.max(position.after());
        match (record.slot(), record) {
            (Some(slot), _) => {
                if let Some((key, row)) =
                    self.note_in_slot(slot, position, record).filter(|_| is_new)
                {
                    self.add_summary(&key, slot, row);
                }
            }
            (None, &Record::Event { event: Event::Gap { start, end }, .. }) if is_new => {
                // No look-up by slot finds a gap in the main log, so it can't wait.
                self.add(&Key::Gap(start..end), Bytes::new(), Duration::ZERO, position.segment());
            }
            // No other record changes a summary, and a window of many seats has 21,000 rows.
            (None, Record::Event { event: Event::Restart | Event::Overload { .. }, .. }) => {
                self.unclosed.values_mut().for_each(|row| row.note(position, record));
            }
            (None, _) => {}
        }
    }

    /// Returns the row that the record finishes, if it does.
    fn note_in_slot(&mut self, slot: u64, at: Position, record: &Record) -> Option<(Key, Row)> {
        let is_conflict = matches!(record, Record::Event { event: Event::Conflict { .. }, .. });
        if matches!(record, Record::LateSet { .. } | Record::LateEnd { .. }) {
            // One late block is logged at a time, so any other was cut short.
            self.late.retain(|&of, _| of == slot || matches!(record, Record::LateEnd { .. }));
            self.late.entry(slot).or_insert_with(Row::without_sets).note(at, record);
            return None;
        }
        let ended = self.late.extract_if(slot..=slot, |_, row| row.latest().is_some()).next();
        if ended.is_some() || self.closed.contains(slot) {
            let (key, mut row) = match ended {
                Some((_, row)) => (Key::Slot(slot), row),
                None => is_conflict.then(|| (Key::LaterConflict(slot), Row::headless(at)))?,
            };
            row.note(at, record);
            return Some((key, row));
        }
        let has_room_for_proof =
            is_conflict && self.proof_bytes.values().sum::<usize>() < MOST_EARLY_PROOF_BYTES;
        let row = self.unclosed.entry(slot).or_insert_with(Row::without_sets);
        let known_kinds = row.latest().map_or(0, |latest| latest.proofs.len());
        row.note(at, record);
        if let Some(latest) = row.versions.last_mut().filter(|it| it.proofs.len() > known_kinds)
            && has_room_for_proof
        {
            latest.read_proofs(&self.log, MOST_PROOF_BYTES);
            self.proof_bytes.insert(slot, latest.summary.proof_bytes());
        }
        matches!(record, Record::Closed { .. }).then_some(())?;
        self.proof_bytes.remove(&slot);
        // A `parent_root` can follow, and must not start a row that never ends.
        self.closed.insert(slot);
        self.closed.fill_holes_below(self.closed.start_of_newest_runs(MOST_CLOSED_RUNS));
        Some((Key::Slot(slot), self.unclosed.remove(&slot)?))
    }

    fn add_summary(&mut self, key: &Key, slot: u64, mut row: Row) {
        let Some(latest) = row.versions.pop() else { return };
        let (first_segment, leader) =
            (latest.first.segment(), (self.leader_of)(slot).map(|it| it.0));
        let summary = SlotSummary { leader, ..latest.sum_up(slot, &self.log, MOST_PROOF_BYTES) };
        let summary = borsh::to_vec(&summary).expect("writing to memory").into();
        self.add(key, summary, SAVE_EVERY, first_segment);
    }

    fn add(&mut self, key: &Key, blob: Bytes, save_within: Duration, first_segment: u64) {
        self.append(key, blob);
        self.unsaved_from = Some(first_segment.min(self.unsaved_from.unwrap_or(u64::MAX)));
        let due = Instant::now() + save_within;
        let (earlier_due, earlier_first) = self.unsaved.unwrap_or((due, first_segment));
        self.unsaved = Some((due.min(earlier_due), first_segment.min(earlier_first)));
    }

    fn append(&mut self, key: &Key, blob: Bytes) {
        if self.store.pending_bytes() == 0 && self.store.wants_new_segment() {
            self.store.start_segment(Bytes::new());
        }
        if self.store.pending_bytes() < MOST_UNSAVED_BYTES {
            self.store.append(&borsh::to_vec(key).expect("writing to memory"), blob);
        }
    }

    fn save(&mut self) -> Result<(), LogError> {
        self.append(&Key::ReadTo(self.summed_up_to), Bytes::new());
        let place = (&*self.data_folder as _, SUMMARY_FOLDER);
        match self.log.room().write_beside(place, Duration::ZERO, || self.store.commit()) {
            Ok(()) => (self.unsaved, self.unsealed_from) = (None, self.unsaved_from.take()),
            Err(error) if error.is_temporary() => {
                self.unsaved = Some((Instant::now() + RETRY.first, u64::MAX));
                return Ok(());
            }
            Err(error) => return Err(error),
        }
        self.trim()
    }

    fn trim(&mut self) -> Result<(), LogError> {
        while let Some(oldest) = self.store.segment_to_trim() {
            self.store.trim_through(oldest)?;
        }
        Ok(())
    }
}
