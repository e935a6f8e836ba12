//! A worker's turns at the [unverified queue](super::unverified_queue): checking and hashing what that hands out, with no lock held.

use std::time::Duration;

use keelway_fragment::{Root, climb, hash_leaves};

use super::bundle::{Batch, Checking};
use super::run::Taken;
use super::unverified_queue::{Found, Turn};
use super::{Load, Worker};
use crate::Outcome;

/// A group's trial, the hashing after it has failed, and the trial of the root that this has found.
const MOST_TURNS: usize = 3;

/// A signature, and a root with which it has failed.
pub(super) type Refusal = ([u8; 64], Root);

impl Worker {
    /// Does a turn's work together with a `batch`, and then what that leads to, as far as it is paid for.
    pub(super) fn take_turn(
        &mut self,
        batch: Batch<'_>,
        mut turn: Turn,
        now: Duration,
        load: Load,
    ) {
        self.settle(batch, &mut turn, now, load);
        for turns in 1..=MOST_TURNS {
            if turn.trials.is_empty() && turn.to_hash.is_empty() {
                break;
            }
            let (found, mut next) = (self.find_parked_roots(&turn.to_hash), Turn::default());
            let mut unverified_queue = self.shared.unverified_queue();
            let has_failed = |id| self.failed_trials.contains_key(&id);
            unverified_queue.end_trials(&turn.trials, has_failed, now, &mut self.taken);
            self.counters[Outcome::BadSignature] += unverified_queue.note_roots(&found);
            if turns < MOST_TURNS {
                unverified_queue.take_paid(&mut next);
            }
            drop(unverified_queue);
            turn = next;
            let batch = std::mem::take(&mut self.batch);
            self.settle(batch, &mut turn, now, load);
        }
        self.failed_trials.clear();
    }

    /// Settles the batch, the packets that have left the unverified queue, and the groups of those that open a set.
    fn settle(&mut self, batch: Batch<'_>, turn: &mut Turn, now: Duration, load: Load) {
        self.counters[Outcome::BadProof] += turn.forged;
        for remainder in turn.remainders.drain(..) {
            match remainder.first() {
                Some(it) if self.is_finished(self.parse_admitted(it.packet())) => {
                    self.count_duplicates(it.slot, remainder.len())
                }
                _ => turn.passed.extend(remainder),
            }
        }
        let lists = [
            (Vec::from_iter(&turn.passed), Checking::Later),
            (Vec::from_iter(turn.trials.iter().map(|it| &it.packet)), Checking::Trial),
            (Vec::from_iter(&turn.to_check), Checking::Now),
        ];
        let packets = lists.each_ref().map(|it| Vec::from_iter(it.0.iter().map(|it| it.packet())));
        let mut batch: Batch<'_> = batch;
        for ((taken, checking), packets) in lists.iter().zip(&packets) {
            self.add_admitted(&mut batch, packets, *checking, |at| taken[at].leader());
        }
        self.run_rounds(batch, now, load, true);
        self.settle_taken(now);
    }

    fn find_parked_roots(&self, packets: &[(u32, Taken)]) -> Vec<Found> {
        let fragments = Vec::from_iter(packets.iter().map(|it| self.parse_admitted(it.1.packet())));
        let (mut leaves, mut rooted) = (Vec::new(), Vec::new());
        hash_leaves(&fragments, &mut leaves);
        climb(&leaves, &mut rooted);
        let each = packets.iter().zip(fragments).zip(&rooted);
        Vec::from_iter(each.map(|((&(number, _), fragment), rooted)| {
            let (id, root) = (self.shared.opened.id_of(fragment), *rooted.root());
            let id_with_root = self.shared.opened.id_with_root(id, &root);
            self.shared.groups.prefetch(id_with_root);
            let refusal = self.failed_trials.get(&id).and_then(Option::as_ref);
            let is_forged = refusal.is_some_and(|it| (&it.0, it.1) == (fragment.signature(), root));
            Found { number, id, root, id_with_root, is_forged }
        }))
    }
}
