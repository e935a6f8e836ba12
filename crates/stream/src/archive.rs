//! Look-ups by slot in a node's log: for repair, fetch by id and `keelway slot`.
//!
//! An [`Archive`] follows the log by itself. It keeps 16 bytes for each set of the slots that are
//! not closed yet, and of some that are. Any other slot is found by a binary search of the
//! checkpoints, and a walk through the metas from there.
//!
//! Every method but [`Archive::holdings`] may wait for the disk.

mod audit;
mod slots;
mod summary;
mod summary_store;

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use keelway_fragment::{Root, WholeSet};
use keelway_ledger::{Checkpoint, LedgerError};
use keelway_log::{LogError, LogReader, Position};
use keelway_reassembly::{ConflictKind, decode_fragments};
use parking_lot::Mutex;

pub use self::audit::{Audit, audit_checksums, audit_segment};
pub use self::slots::{ArchivedSet, Ending};
use self::slots::{SlotIndex, Slots, merged_ranges};
pub use self::summary::{ConflictSummary, DropSummary, SlotSummary};
pub use self::summary_store::{
    Remembered, SUMMARY_FOLDER, SummaryWriter, recall, summary_limit_bytes,
};
use crate::walk::{first_segment_of, replay_start, walk};

/// What the log holds of one slot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    /// The data indices that logged sets cover, merged and in order.
    pub ranges: Vec<Range<u32>>,
    /// One past the end marker, if the set that carries it is logged.
    pub end: Option<u32>,
    /// `None` while the slot is open.
    pub ending: Option<Ending>,
    /// The conflicts that have a proof.
    pub proof_kinds: Vec<ConflictKind>,
}

/// Signed fragments that show a conflict.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    /// The rule that they break.
    pub kind: ConflictKind,
    /// As on the wire.
    pub fragments: Vec<Vec<u8>>,
}

/// Finds a slot's durable records. Clones share one index.
#[derive(Clone)]
pub struct Archive {
    reader: LogReader,
    /// Where to read on from. It is locked while reading, so that `slots` never is.
    next: Arc<Mutex<Option<Position>>>,
    slots: Arc<Mutex<Slots>>,
}

/// How far a walk through a closed slot's records must go. Conflicts can come long after its block.
#[derive(Clone, Copy, PartialEq)]
enum Need {
    Sets,
    Everything,
}

impl Archive {
    /// Reads nothing, and takes no memory, until it is first used.
    pub fn new(reader: LogReader) -> Self {
        Self { reader, next: Arc::default(), slots: Arc::default() }
    }

    /// Takes in the records that have become durable. Called often, it reads only memory.
    pub fn refresh(&self) -> Result<(), LedgerError> {
        let mut next = self.next.lock();
        while let Some(newest) = self.reader.segments().next_back() {
            let from = match &mut *next {
                Some(from) => from,
                None => {
                    let snapshot = Checkpoint::read(&self.reader, newest)?.sequencer;
                    let start = replay_start(&self.reader, newest, &snapshot);
                    *self.slots.lock() = Slots::new(snapshot.closed);
                    next.insert(start)
                }
            };
            match walk(&self.reader, from, |position, record| {
                self.slots.lock().note(position, record);
                Ok(ControlFlow::Continue(()))
            }) {
                Err(LedgerError::Log(LogError::Trimmed { .. })) => *next = None,
                outcome => return outcome,
            }
        }
        Ok(())
    }

    /// What was logged of a slot by the last [`Self::refresh`], from memory alone. `None` if nothing
    /// was, and perhaps if the slot is closed.
    pub fn holdings(&self, slot: u64) -> Option<Holdings> {
        let oldest = self.oldest();
        let slots = self.slots.lock();
        let index = slots.get(slot)?;
        Some(Holdings {
            ranges: merged_ranges(index.sets_from(oldest)),
            end: index.sets_from(oldest).find(|set| set.ends_block).map(ArchivedSet::end),
            ending: index.ending,
            proof_kinds: index.proofs_from(oldest).map(|(kind, _)| kind).collect(),
        })
    }

    /// A slot's logged sets, in index order, whether or not they were delivered.
    pub fn sets(&self, slot: u64) -> Result<Vec<ArchivedSet>, LedgerError> {
        self.sets_in(slot, 0..u32::MAX)
    }

    /// The logged sets of a slot that cover any of these data indices, in index order.
    pub fn sets_in(&self, slot: u64, indices: Range<u32>) -> Result<Vec<ArchivedSet>, LedgerError> {
        self.look_up(slot, Need::Sets, |index, oldest| {
            index
                .sets_from(oldest)
                .filter(|set| set.start() < indices.end && indices.start < set.end())
                .collect()
        })
    }

    /// Reads these sets in this order, ahead of their use.
    pub fn read_sets(
        &self,
        sets: Vec<ArchivedSet>,
    ) -> impl Iterator<Item = Result<WholeSet, LedgerError>> + use<> {
        let reader = self.reader.reading_ahead();
        reader.will_read(sets.iter().map(|set| (set.position, set.most_image_bytes())));
        sets.into_iter().map(move |ArchivedSet { position, .. }| {
            WholeSet::from_image(reader.blob(position)?)
                .map_err(|_| LedgerError::Undecodable(position))
        })
    }

    /// The first proof of each kind of conflict in a slot.
    pub fn proofs(&self, slot: u64) -> Result<Vec<Proof>, LedgerError> {
        let mut proofs = Vec::new();
        let logged: Vec<_> = self
            .look_up(slot, Need::Everything, |index, oldest| index.proofs_from(oldest).collect())?;
        for (kind, position) in logged {
            proofs.push(Proof { kind, fragments: read_fragments(&self.reader, position)? });
        }
        Ok(proofs)
    }

    /// How a slot ended, if the log still says so.
    pub fn ending(&self, slot: u64) -> Result<Option<Ending>, LedgerError> {
        self.look_up(slot, Need::Sets, |index, _| index.ending)
    }

    /// The logged set with `root` and those that it chains back to, last first, until they cover
    /// `indices` indices or the log lacks one. They need not have been delivered, and are not checked against each other.
    pub fn chain(
        &self,
        slot: u64,
        mut root: Root,
        indices: u32,
    ) -> Result<impl Iterator<Item = Result<WholeSet, LedgerError>>, LedgerError> {
        let mut earlier = self.sets(slot)?;
        earlier.truncate(
            earlier.iter().rposition(|set| set.may_have_root(&root)).map_or(0, |at| at + 1),
        );
        let from = earlier.last().map_or(0, |last| last.end().saturating_sub(indices.max(1)));
        earlier.retain(|set| set.end() > from);
        let mut covered = 0;
        let mut reads = self.read_kept(earlier.iter().rev().copied().collect());
        // Asking the index first stops it at a hole, where reading on would find nothing.
        Ok(std::iter::from_fn(move || {
            earlier.truncate(earlier.iter().rposition(|set| set.may_have_root(&root))?);
            // A lying leader's sets can overlap, and so hold more indices than they span.
            (covered < indices.max(1)).then_some(())?;
            let read = reads.find(|read| !read.as_ref().is_ok_and(|set| *set.root() != root))?;
            Some(read.inspect(|set| {
                root = *set.chained_root();
                covered += u32::from(set.coding().shape.k);
            }))
        }))
    }

    /// Leaves out the sets that have just been trimmed.
    fn read_kept(
        &self,
        sets: Vec<ArchivedSet>,
    ) -> impl Iterator<Item = Result<WholeSet, LedgerError>> {
        let read = self.read_sets(sets);
        read.filter(|read| !matches!(read, Err(LedgerError::Log(LogError::Trimmed { .. }))))
    }

    fn oldest(&self) -> Position {
        Position::start_of(self.reader.segments().start)
    }

    /// Answers from a slot's index, and the oldest position that is not trimmed.
    fn look_up<T: Default>(
        &self,
        slot: u64,
        need: Need,
        answer: impl FnOnce(&SlotIndex, Position) -> T,
    ) -> Result<T, LedgerError> {
        self.refresh()?;
        let slots = self.slots.lock();
        match slots.get(slot) {
            Some(index) if need == Need::Sets || !index.lacks_late_conflicts => {
                return Ok(answer(index, self.oldest()));
            }
            None if !slots.is_closed(slot) => return Ok(T::default()),
            _ => drop(slots),
        }
        let index = loop {
            match self.index_closed_slot(slot, need) {
                Err(LedgerError::Log(LogError::Trimmed { .. })) => {}
                outcome => break outcome?,
            }
        };
        let found = answer(&index, self.oldest());
        self.slots.lock().keep_closed(slot, index);
        Ok(found)
    }

    fn index_closed_slot(&self, slot: u64, need: Need) -> Result<SlotIndex, LedgerError> {
        let mut index = SlotIndex::default();
        let Some(first) = first_segment_of(&self.reader, slot)? else { return Ok(index) };
        walk(&self.reader, &mut Position::start_of(first.segment), |position, record| {
            if record.slot() != Some(slot) {
                return Ok(ControlFlow::Continue(()));
            }
            let is_last = index.note(position, record);
            index.lacks_late_conflicts =
                need == Need::Sets && matches!(index.ending, Some(Ending::Complete { .. }));
            Ok(if is_last || index.lacks_late_conflicts {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            })
        })?;
        Ok(index)
    }
}

/// The fragments in the blob of a conflict's record.
fn read_fragments(reader: &LogReader, position: Position) -> Result<Vec<Vec<u8>>, LedgerError> {
    decode_fragments(&reader.blob(position)?).map_err(|_| LedgerError::Undecodable(position))
}
