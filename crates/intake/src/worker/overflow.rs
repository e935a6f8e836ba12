//! What becomes of the [unverified queue](super::unverified_queue)'s oldest packets when their room is needed.
//!
//! **They are checked, unless the node is under [pressure](super::pressure).** The port holds further packets meanwhile,
//! which calls every helper. So nothing is turned away while a core is idle.

use std::time::Duration;

use super::aside::Deferred;
use super::parking::{LetGo, State};
use super::unverified_queue::Turn;
use super::{BATCH, CHECKS_AT_ONCE, Load, Worker};
use crate::Outcome;

/// One in so many of the packets that could be put aside is checked, to see whether they are worth it.
const SAMPLE_ONE_IN: usize = 32;
const LEAST_SAMPLE: usize = 4;
/// A flood over the whole window brings the sending slots under this part of its packets. One check must do for so few.
const STRAYS_ONE_IN: usize = 8;

impl Worker {
    /// Checks the unverified queue's oldest packets, or lets them go, until it has room.
    pub(super) fn make_room(&mut self, now: Duration) {
        loop {
            let (mut unverified_queue, mut turn) =
                (self.shared.unverified_queue(), Turn::default());
            if unverified_queue.pressure.is_on() {
                let runs = unverified_queue.let_go(now);
                drop(unverified_queue);
                return self.let_go(&runs, now);
            } else if !unverified_queue.is_full() {
                return;
            }
            unverified_queue.pressure.note_checks();
            // There may be no spare time for long, and likelier packets must not wait behind these.
            unverified_queue.take_likeliest(CHECKS_AT_ONCE, &mut turn);
            unverified_queue.take_oldest(turn.len() + CHECKS_AT_ONCE, &mut turn);
            drop(unverified_queue);
            let batch = std::mem::take(&mut self.batch);
            self.take_turn(batch, turn, now, Load::Busy);
        }
    }

    /// Puts aside those whose leader is sending now, if a sample of them brings anything new. It turns the others away.
    ///
    /// Nothing is remembered, so a forger costs a slot its packets only while he outnumbers them.
    fn let_go(&mut self, runs: &[LetGo], now: Duration) {
        if runs.is_empty() {
            return;
        }
        let packets = runs.iter().flat_map(|run| run.packets.iter().map(|it| (&run.admitted, it)));
        let mut packets = Vec::from_iter(packets);
        // The worker that has their trial has lost its core. That must not cost a set.
        let on_trial = packets.extract_if(.., |(_, it)| it.state == State::OnTrial).take(BATCH);
        let on_trial =
            Vec::from_iter(on_trial.map(|(admitted, it)| admitted.run.packet(it.at.into())));
        self.park_again(&on_trial, now);

        let mut turned_away = packets.len();
        let owner = self.shared.owner();
        packets.retain(|(_, it)| owner.is_sending(it.slot));
        drop(owner);
        let mut rest: Vec<Deferred<'_>> =
            Vec::from_iter(packets.into_iter().filter_map(|(admitted, it)| {
                let signer = (it.slot, *admitted.schedule.leader(it.slot)?);
                Some((signer, admitted.run.packet(it.at.into())))
            }));
        let least = if rest.len() * STRAYS_ONE_IN < turned_away { 1 } else { LEAST_SAMPLE };
        let mut turn = (0..(rest.len() / least).clamp(1, SAMPLE_ONE_IN)).cycle();
        let sample = Vec::from_iter(rest.extract_if(.., |_| turn.next() == Some(0)));
        turned_away -= sample.len();
        if self.brings_anything(&sample, now) {
            turned_away -= rest.len();
            rest.iter_mut().for_each(|(_, it)| *it = it.without_junk(self.parse_admitted(*it)));
            self.put_aside(rest);
        }
        self.counters[Outcome::TurnedAway] += turned_away as u64;
        self.counters.unchecked += turned_away as u64;
        self.settle_taken(now);
    }

    /// Checks some packets. Returns whether one was authentic and new, or has to wait for its slot's turn.
    fn brings_anything(&mut self, sample: &[Deferred<'_>], now: Duration) -> bool {
        let (packets, before) = (Vec::from_iter(sample.iter().map(|it| it.1)), self.counters);
        self.take_admitted(&packets, |at| Some(sample[at].0.1), now, true);
        self.counters[Outcome::Accepted] > before[Outcome::Accepted]
            || self.counters.packets() < before.packets() + sample.len() as u64
    }
}
