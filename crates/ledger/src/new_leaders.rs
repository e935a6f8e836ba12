//! Keeps out of the log what was checked under another key than its slot's leader.
//!
//! A report or a fetched set can wait for any time between its check and the ledger, while the schedule changes
//! any number of times. So each carries the key that it was checked under, and so does each slot of the sequencer.

use std::sync::Arc;

use keelway_fragment::{Authentic, FragmentBuf, PublicKey};
use keelway_sequencer::Arrival;
use keelway_types::Report;

use crate::Ledger;

impl Ledger {
    /// Takes the newest schedule. All that is logged until the next call is held against that one.
    pub(crate) fn follow_leaders(&mut self) {
        let Self { sequencer, journal, schedule: followed, .. } = self;
        let last = journal.appended.last().map(|it| it.position.after());
        let Some(schedule) = journal.signers.begin_comparing(last) else { return };
        if !Arc::ptr_eq(followed, &schedule) {
            let changed = sequencer.follow_leaders(&schedule, journal);
            changed.inspect(|&slot| journal.signers.doubt_through(slot));
            *followed = schedule;
        }
    }

    /// Takes out the reports that another key than their slot's leader signed, and returns the signer of the rest.
    /// A batch is about one slot.
    pub(crate) fn drop_unsigned(&mut self, batch: &mut Vec<Report>) -> Option<(u64, PublicKey)> {
        let slot = batch.first()?.slot();
        let newest = batch.iter().rev().find_map(Report::signer)?;
        let leader = *self.leader_of(slot).unwrap_or(newest);
        batch.retain(|report| {
            let other = report.signer().filter(|&it| *it != leader);
            other.inspect(|&&signer| self.sequencer.refuse_unsigned(slot, signer)).is_none()
        });
        Some((slot, leader))
    }

    /// Whether its slot's leader signed it. Evidence is rare and can be of two slots, so it is checked anew.
    pub(crate) fn is_signed(&self, arrival: &Arrival) -> bool {
        let is_signed = |fragment: &FragmentBuf| {
            let leader = self.leader_of(fragment.view().slot());
            leader.is_none_or(|leader| Authentic::check(fragment.view(), leader).is_some())
        };
        match arrival {
            Arrival::RivalOfTorn(_) | Arrival::Remade(_) => true,
            Arrival::Set { set, .. } => {
                self.leader_of(set.key().slot).is_none_or(|it| it == set.signer())
            }
            Arrival::OldFragment(fragment) => is_signed(fragment),
            Arrival::Proof(proof) => proof.fragments().iter().all(is_signed),
        }
    }

    /// A slot that has dropped out of the schedule stays with the key that began it.
    fn leader_of(&self, slot: u64) -> Option<&PublicKey> {
        self.schedule.leader(slot).or_else(|| self.sequencer.signer_of(slot))
    }
}
