//! What became of the packets from the network, by the ticket that they came under.

use super::Origin;
use crate::Outcome;

/// Steps add to it, and the caller drains it. Each list has a packet's [holder](Origin::holder).
#[derive(Default)]
pub struct Verdicts {
    /// For each ticketed packet that was authentic and new.
    pub accepted: Vec<u32>,
    /// For each ticketed packet that failed its check.
    pub forged: Vec<u32>,
    /// How many other packets from the network were authentic and new.
    pub accepted_without_ticket: u64,
}

impl Verdicts {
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
