//! Shows a node's own log, sequencer and schedule to repair and serving.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use keelway_fragment::{Root, Schedule, WholeSet};
use keelway_ledger::LedgerError;
use keelway_log::LogError;
use keelway_reassembly::{ConflictKind, Sequencer, SlotStatus, Window, verify_proof};
use keelway_signature::PublicKey;
use keelway_stream::archive::{Archive, Ending};
use parking_lot::Mutex;

use crate::message::{Holding, MAX_POLL_SLOTS, Proof};
use crate::repair::{Leaders, SlotView, View};
use crate::serve::Store;

/// A node's log as a [`Store`].
pub struct LocalLog {
    archive: Archive,
    /// Peers may ask for one damaged record again and again. It is named once.
    last_error: Mutex<String>,
}

impl LocalLog {
    /// Serves from `archive`.
    pub fn new(archive: Archive) -> Self {
        Self { archive, last_error: Mutex::default() }
    }

    /// Takes in what has become durable, and adds it to a view from [`View::of`].
    pub fn complete(&self, view: &mut View) {
        self.read(self.archive.refresh());
        for (&slot, mine) in &mut view.slots {
            mine.holding = self.holding(slot).unwrap_or_default();
            mine.ended |= mine.holding.id.is_some();
        }
    }

    fn holding(&self, slot: u64) -> Option<Holding> {
        let held = self.archive.holdings(slot)?;
        let is_whole = held.end.is_some_and(|end| held.ranges.first() == Some(&(0..end)));
        let id = match held.ending {
            Some(Ending::Complete { id }) if is_whole => Some(id),
            _ => None,
        };
        let proof_kinds = held.proof_kinds.iter().fold(0, |all, &kind| all | 1 << kind as u8);
        Some(Holding { ranges: held.ranges, id, proof_kinds }).filter(|held| !held.is_empty())
    }

    fn read<T>(&self, result: Result<T, LedgerError>) -> Option<T> {
        if let Err(error) = &result
            && !matches!(error, LedgerError::Log(LogError::Trimmed { .. }))
            && std::mem::replace(&mut *self.last_error.lock(), error.to_string())
                != error.to_string()
        {
            tracing::warn!(%error, "part of the log can't be served to peers");
        }
        result.ok()
    }
}

impl Store for LocalLog {
    fn holdings(&self, slots: Range<u64>) -> Vec<(u64, Holding)> {
        // Repair refreshes it too, often enough that this reads only memory.
        self.read(self.archive.refresh());
        slots.filter_map(|slot| Some((slot, self.holding(slot)?))).collect()
    }

    fn sets(&self, slot: u64, indices: Range<u32>) -> Vec<WholeSet> {
        let sets = self.read(self.archive.sets_in(slot, indices)).into_iter().flatten();
        // A lying leader's sets can overlap, and would then make an answer of any size.
        let mut end = 0;
        let sets = sets.filter(|set| {
            end <= set.start() && {
                end = set.end();
                true
            }
        });
        self.archive.read_sets(sets.collect()).map_while(|set| self.read(set)).collect()
    }

    fn chain(&self, slot: u64, root: &Root, indices: u32) -> Vec<WholeSet> {
        let sets = self.read(self.archive.chain(slot, *root, indices)).into_iter().flatten();
        sets.map_while(|set| self.read(set)).collect()
    }

    fn proofs(&self, slot: u64) -> Vec<Proof> {
        let proofs = self.read(self.archive.proofs(slot)).into_iter().flatten();
        let to_wire = |kind, fragments: Vec<Vec<u8>>| Proof {
            kind: kind as u8,
            fragments: fragments.into_iter().map(Bytes::from).collect(),
        };
        proofs.map(|proof| to_wire(proof.kind, proof.fragments)).collect()
    }
}

impl View {
    /// What the sequencer knows of the window. Take it right after a commit, and pass it to
    /// [`LocalLog::complete`].
    pub fn of(sequencer: &Sequencer, window: Window, schedule: &Schedule) -> Self {
        let last = window.last.min(schedule.last_slot().unwrap_or(0));
        let first = window.first.max(last.saturating_sub(MAX_POLL_SLOTS as u64 - 1));
        let scheduled = (first..=last).filter(|&slot| schedule.leader(slot).is_some());
        let slots = scheduled.filter_map(|slot| {
            let ended = match sequencer.status(slot) {
                SlotStatus::Unseen | SlotStatus::Open => false,
                SlotStatus::Complete | SlotStatus::Abandoned => true,
                // It takes no more packets, not even a proof.
                SlotStatus::Closed => return None,
            };
            Some((
                slot,
                SlotView { ended, resumptions: sequencer.resumptions(slot), ..SlotView::default() },
            ))
        });
        let mut view = Self { tip: window.tip, slots: slots.collect(), congested: false };
        for needs in sequencer.needs(window) {
            if let Some(mine) = view.slots.get_mut(&needs.slot) {
                mine.partial_sets =
                    needs.incomplete.iter().map(|set| (set.index, set.held)).collect();
            }
        }
        view
    }
}

/// A chain's [`Leaders`].
pub struct Chain {
    /// Its schedule.
    pub schedule: Arc<Schedule>,
    /// Its version.
    pub version: u16,
}

impl Leaders for Chain {
    fn leader(&self, slot: u64) -> Option<PublicKey> {
        self.schedule.leader(slot).copied()
    }

    fn shows_conflict(&self, slot: u64, proof: &Proof) -> bool {
        ConflictKind::ALL.get(usize::from(proof.kind)).is_some_and(|&kind| {
            verify_proof(kind, slot, &proof.fragments, &self.schedule, self.version).is_ok()
        })
    }
}
