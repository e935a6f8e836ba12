//! What a running ledger does when the schedule gives a slot another leader.
//!
//! Reports and fetched blocks that were checked under the old schedule may still be on their way. So
//! whatever comes for such a slot is checked again before the sequencer sees it.

use keelway_fragment::{Authentic, FragmentBuf, PublicKey};
use keelway_intake::LeaderChanges;
use keelway_sequencer::Arrival;
use keelway_types::{Report, Tag};

use crate::Ledger;

#[derive(Default)]
pub(crate) struct NewLeaders {
    changes: LeaderChanges,
    /// Nothing of this slot or a higher one has been checked under another leader than it has now.
    checks_below: u64,
}

fn is_signed(fragment: &FragmentBuf, leader: &PublicKey) -> bool {
    Authentic::check(fragment.view(), leader).is_some()
}

impl Ledger {
    /// Tells the sequencer of the slots whose leaders have changed since the last call.
    pub(crate) fn note_new_leaders(&mut self) {
        let Self { sequencer, journal, new_leaders: NewLeaders { changes, checks_below }, .. } =
            self;
        let Some(schedule) = journal.signers.schedule_if_any().filter(|it| !changes.follows(it))
        else {
            return;
        };
        // The workers' window may be ahead of the last tick's.
        let admitted_below = (sequencer.window())
            .map_or(u64::MAX, |it| it.last.saturating_add(it.last.saturating_sub(it.first)));
        *checks_below = journal.signers.unchanged_from().min(admitted_below).max(*checks_below);
        for (slot, _) in changes.follow(schedule, sequencer.tracked_slots()) {
            sequencer.note_other_leader(slot, journal);
        }
    }

    /// Takes out the reports of sets that their slots' present leaders did not sign.
    pub(crate) fn drop_unsigned(&mut self, batch: &mut Vec<Report>) {
        batch.retain(|report| {
            let Some(leader) = self.leader_to_check(report.slot()) else { return true };
            let (root, is_signed) = match report {
                Report::Claim { facts, .. } | Report::Failed { facts, .. } => {
                    (&facts.claim.root, facts.witnesses.iter().all(|it| is_signed(it, &leader)))
                }
                Report::Recovered { set, .. } => (set.root(), set.root_is_signed_by(&leader)),
                Report::Stalled { .. } | Report::Dropped { .. } | Report::SavedUp { .. } => {
                    return true;
                }
            };
            if !is_signed {
                self.sequencer.refuse_unsigned(report.key(), Tag::of(root));
            }
            is_signed
        });
    }

    /// Whether its slot's present leader signed it.
    pub(crate) fn is_signed(&self, arrival: &Arrival) -> bool {
        self.leader_to_check(arrival.slot()).is_none_or(|leader| match arrival {
            Arrival::RivalOfTorn(_) | Arrival::Remade(_) => true,
            Arrival::Set { set, .. } => set.root_is_signed_by(&leader),
            Arrival::OldFragment(fragment) => is_signed(fragment, &leader),
            Arrival::Proof(proof) => {
                let own = |it: &&FragmentBuf| it.view().slot() == arrival.slot();
                proof.fragments().iter().filter(own).all(|it| is_signed(it, &leader))
            }
        })
    }

    fn leader_to_check(&self, slot: u64) -> Option<PublicKey> {
        (slot < self.new_leaders.checks_below).then_some(())?;
        self.journal.signers.schedule().leader(slot).copied()
    }
}
