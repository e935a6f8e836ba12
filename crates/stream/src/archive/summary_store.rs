//! A small log of its own that keeps each closed slot's summary long after its blocks are trimmed.
//!
//! A thread follows the main log and writes here. Commits never wait for it, and its failures never
//! stop the node. After a crash it reads on from the last position that it had saved.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keelway_fragment::PublicKey;
use keelway_ledger::{Checkpoint, LedgerError};
use keelway_log::{Log, LogError, LogReader, Options, Position, RealDisk};
use keelway_reassembly::{Event, Record, SlotSet};

use super::summary::{Draft, SlotSummary};
use crate::walk::{replay_start, walk};

/// The summaries' folder within a node's data folder.
pub const SUMMARY_FOLDER: &str = "slots";

/// Reading the main log in batches keeps the thread asleep nearly all the time.
const READ_EVERY: Duration = Duration::from_millis(200);

/// Each commit is padded to a block, so summaries are saved in batches. Until then the main log has them.
const SAVE_EVERY: Duration = Duration::from_secs(30);

/// Enough for a failed 32:32 set and a few pairs. More would let one lying leader flush the store.
const MOST_PROOF_BYTES: usize = 48 << 10;

/// On a full disk, further summaries are lost.
const MOST_UNSAVED_BYTES: usize = 4 << 20;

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
}

/// What the store says of a slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Remembered {
    /// The node logged something of it.
    Summary(Box<SlotSummary>),
    /// It is among these slots, which left the window while the node was down or cut off.
    Gap(Range<u64>),
}

/// Looks a slot up in a data folder's summaries. A node may be running there.
pub fn recall(data_dir: &Path, slot: u64) -> Result<Option<Remembered>, LedgerError> {
    let disk = RealDisk::open_read_only(data_dir.join(SUMMARY_FOLDER));
    let store = match disk.and_then(|disk| LogReader::open(Arc::new(disk))) {
        Err(LogError::NoLog { .. }) => return Ok(None),
        opened => opened?,
    };
    find_last(&store, |position, key| match key {
        Key::Slot(summed_up) if summed_up == slot => {
            let summary =
                borsh::from_slice(&store.blob(position)?).map_err(|_| store.damaged(position))?;
            Ok(Some(Remembered::Summary(summary)))
        }
        Key::Gap(slots) if slots.contains(&slot) => Ok(Some(Remembered::Gap(slots))),
        _ => Ok(None),
    })
}

/// What `pick` makes of the newest record that it makes anything of.
fn find_last<T>(
    store: &LogReader,
    pick: impl Fn(Position, Key) -> Result<Option<T>, LogError>,
) -> Result<Option<T>, LedgerError> {
    for segment in store.segments().rev() {
        let (mut next, mut found) = (Position::start_of(segment), None);
        while next.segment() == segment {
            let page = match store.entries(next, 1024) {
                Err(LogError::Trimmed { .. }) => return Ok(found),
                page => page?,
            };
            for entry in &page.entries {
                let key =
                    borsh::from_slice(&entry.meta).map_err(|_| store.damaged(entry.position))?;
                found = pick(entry.position, key)?.or(found);
            }
            next =
                if page.entries.is_empty() { Position::start_of(segment + 1) } else { page.next };
        }
        if found.is_some() {
            return Ok(found);
        }
    }
    Ok(None)
}

/// Keeps a data folder's summaries up to date. Dropping it saves them and ends its thread.
pub struct SummaryWriter {
    /// Closing either channel tells the thread to stop.
    channels: Option<(mpsc::SyncSender<()>, mpsc::Sender<()>)>,
    thread: Option<JoinHandle<()>>,
}

impl SummaryWriter {
    /// Starts following `log`, without waiting for the disk. `limit_bytes` is the store's own limit.
    pub fn start(
        data_dir: &Path,
        limit_bytes: u64,
        log: LogReader,
        leader_of: impl Fn(u64) -> Option<PublicKey> + Send + 'static,
    ) -> std::io::Result<Self> {
        let folder = data_dir.join(SUMMARY_FOLDER);
        let ((wake, woken), (stop, stopped)) = (mpsc::sync_channel(1), mpsc::channel());
        let thread = std::thread::Builder::new().name("summaries".into()).spawn(move || {
            let follower = Follower::open(&folder, limit_bytes, log, Box::new(leader_of));
            if let Err(error) = follower.and_then(|follower| follower.run(&woken, &stopped)) {
                tracing::warn!(%error, "no more slot summaries will be kept; blocks are not affected");
            }
        })?;
        Ok(Self { channels: Some((wake, stop)), thread: Some(thread) })
    }

    /// Call this after each commit of the main log. It never blocks.
    pub fn note_commit(&self) {
        if let Some((wake, _)) = &self.channels {
            _ = wake.try_send(());
        }
    }
}

impl Drop for SummaryWriter {
    fn drop(&mut self) {
        self.channels = None;
        _ = self.thread.take().map(JoinHandle::join);
    }
}

type LeaderOf = Box<dyn Fn(u64) -> Option<PublicKey>>;

struct Follower {
    log: LogReader,
    store: Log,
    leader_of: LeaderOf,
    drafts: BTreeMap<u64, Draft>,
    /// Slots that were closed before the point where reading began.
    closed_earlier: SlotSet,
    /// What was closed before this is in the store.
    summed_up_to: Position,
    /// When to save at the latest, and the oldest segment that the unsaved summaries come from.
    unsaved: Option<(Instant, u64)>,
}

impl Follower {
    fn open(
        folder: &Path,
        limit_bytes: u64,
        log: LogReader,
        leader_of: LeaderOf,
    ) -> Result<Self, LedgerError> {
        let segment_bytes = (limit_bytes / 64).clamp(16 << 10, 4 << 20);
        let options = Options {
            chain_version: log.chain_version(),
            limit_bytes,
            segment_bytes,
            cache_bytes: 0,
        };
        let store = Log::open(Arc::new(RealDisk::open(folder)?), options)?;
        let saved = find_last(&store.reader(), |_, key| {
            Ok(if let Key::ReadTo(to) = key { Some(to) } else { None })
        })?;
        // A position past the end is from a log that has been wiped or rolled back.
        let summed_up_to = saved.filter(|saved| *saved <= log.end()).unwrap_or_default();
        let (drafts, closed_earlier) = Default::default();
        Ok(Self { log, store, leader_of, drafts, closed_earlier, summed_up_to, unsaved: None })
    }

    fn run(
        mut self,
        woken: &mpsc::Receiver<()>,
        stopped: &mpsc::Receiver<()>,
    ) -> Result<(), LedgerError> {
        let (mut next, mut is_stopping) = (None, false);
        loop {
            match self.read_on(&mut next) {
                Err(LedgerError::Log(LogError::Trimmed { .. })) => {
                    next = None;
                    continue;
                }
                outcome => outcome?,
            }
            let oldest = self.log.segments().start;
            if self
                .unsaved
                .is_some_and(|(due, first)| is_stopping || first < oldest || Instant::now() >= due)
            {
                self.save()?;
            }
            if is_stopping {
                return Ok(());
            }
            _ = match self.unsaved {
                Some((due, _)) => {
                    woken.recv_timeout(due.saturating_duration_since(Instant::now())).ok()
                }
                None => woken.recv().ok(),
            };
            is_stopping = stopped.recv_timeout(READ_EVERY) != Err(mpsc::RecvTimeoutError::Timeout);
        }
    }

    fn read_on(&mut self, next: &mut Option<Position>) -> Result<(), LedgerError> {
        let next = match next {
            Some(next) => next,
            None if self.log.segments().is_empty() => return Ok(()),
            None => next.insert(self.rewind()?),
        };
        walk(&self.log.clone(), next, |position, record| {
            self.note(position, record);
            Ok(ControlFlow::Continue(()))
        })
    }

    /// Returns where the records of the slots that are not summed up yet start.
    fn rewind(&mut self) -> Result<Position, LedgerError> {
        let segment = self.summed_up_to.segment().max(self.log.segments().start);
        let snapshot = Checkpoint::read(&self.log, segment)?.sequencer;
        let start = replay_start(&self.log, segment, &snapshot);
        let before = Checkpoint::read(&self.log, start.segment())?.sequencer;
        let begun = before.open.runs().chain(before.ended.runs()).flatten();
        let headless = begun.filter(|&slot| !snapshot.closed.contains(slot));
        self.drafts =
            headless.map(|slot| (slot, Draft::new(slot, start.segment(), true))).collect();
        self.closed_earlier = snapshot.closed;
        Ok(start)
    }

    fn note(&mut self, position: Position, record: &Record) {
        let is_new = position >= self.summed_up_to;
        self.summed_up_to = self.summed_up_to.max(position.after());
        match (record.slot(), record) {
            (Some(slot), _) if self.closed_earlier.contains(slot) => {}
            (Some(slot), _) => {
                let draft = self
                    .drafts
                    .entry(slot)
                    .or_insert_with(|| Draft::new(slot, position.segment(), false));
                let is_last = draft.note(position, record);
                draft.read_proofs(&self.log, MOST_PROOF_BYTES);
                if is_last && let Some(draft) = self.drafts.remove(&slot).filter(|_| is_new) {
                    let first_segment = draft.first_segment;
                    let summary = borsh::to_vec(&draft.finish((self.leader_of)(slot)))
                        .expect("writing to memory");
                    self.add(&Key::Slot(slot), summary.into(), SAVE_EVERY, first_segment);
                }
            }
            (None, &Record::Event { event: Event::Gap { start, end }, .. }) if is_new => {
                // No look-up by slot finds a gap in the main log, so it can't wait.
                self.add(&Key::Gap(start..end), Bytes::new(), Duration::ZERO, position.segment());
            }
            (None, _) => self.drafts.values_mut().for_each(|draft| draft.note_trouble(record)),
        }
    }

    fn add(&mut self, key: &Key, blob: Bytes, save_within: Duration, first_segment: u64) {
        self.append(key, blob);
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
        match self.store.commit() {
            Ok(()) => self.unsaved = None,
            // The main log makes room. Days of summaries are not worth giving up for it.
            Err(LogError::Full { .. }) => {
                self.unsaved = Some((Instant::now() + SAVE_EVERY, u64::MAX));
                return Ok(());
            }
            Err(error) => return Err(error),
        }
        while let Some(oldest) = self.store.segment_to_trim() {
            self.store.trim_through(oldest)?;
        }
        Ok(())
    }
}
