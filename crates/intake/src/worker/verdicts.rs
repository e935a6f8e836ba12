//! What became of the packets from the network, by the ticket that they came under.

use std::time::Duration;

use super::Origin;
use crate::Outcome;

/// For a caller that never drains them. A slot that is left out is noted at its next set.
const MOST_OPENED: usize = 64;

/// Steps add to it, and the caller drains it. The first two lists have a packet's [holder](Origin::holder).
#[derive(Default)]
pub struct Verdicts {
    /// For each ticketed packet that was authentic and new.
    pub accepted: Vec<u32>,
    /// For each ticketed packet that failed its check.
    pub forged: Vec<u32>,
    /// How many other packets from the network were authentic and new.
    pub accepted_without_ticket: u64,
    /// The slots in which such a packet has opened a set, each with the time at which that came, since 1970.
    pub opened: Vec<(u64, Duration)>,
}

impl Verdicts {
    pub(super) fn note_opened(&mut self, slot: u64, received_unix: Duration) {
        if self.opened.len() < MOST_OPENED && self.opened.last().is_none_or(|it| it.0 != slot) {
            self.opened.push((slot, received_unix));
        }
    }

    /// Returns the outcome.
    #[inline]
    pub(super) fn note(&mut self, origin: Origin, outcome: Outcome) -> Outcome {
        match (origin, outcome) {
            (Origin::Network(_), Outcome::Accepted) => self.accepted_without_ticket += 1,
            (Origin::Ticketed(_, holder), Outcome::Accepted) => self.accepted.push(holder),
            (Origin::Ticketed(_, holder), Outcome::BadProof | Outcome::BadSignature) => {
                self.forged.push(holder);
            }
            _ => {}
        }
        outcome
    }
}
