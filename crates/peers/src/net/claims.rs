//! Limits how often a peer can make this node check, and follow, a claim to have moved.

use std::collections::HashMap;
use std::time::Duration;

use keelway_signature::PublicKey;
use tokio::time::Instant;

use super::state::Location;

/// In this time a claim is checked once, and the limits below hold for each peer.
const CLAIM_GAP: Duration = Duration::from_secs(2);
const CHECKS_BETWEEN_MOVES: usize = 4;
/// Each move that holds makes new routes, which takes milliseconds on the thread that repairs.
const CHECKS_IN_ALL: usize = 16;

/// Each peer's recent checks. Those from before its last move keep only their time.
#[derive(Default)]
pub(super) struct Claims(HashMap<PublicKey, Vec<(Option<Location>, Instant)>>);

impl Claims {
    /// Whether the claim may be checked now. If so, it counts.
    pub fn admit(&mut self, peer: PublicKey, claimed: Location, now: Instant) -> bool {
        self.0.retain(|_, checks| {
            checks.retain(|(_, at)| now < *at + CLAIM_GAP);
            !checks.is_empty()
        });
        let checks = self.0.entry(peer).or_default();
        let is_due = checks.len() < CHECKS_IN_ALL
            && checks.iter().filter(|it| it.0.is_some()).count() < CHECKS_BETWEEN_MOVES
            && checks.iter().all(|it| it.0 != Some(claimed));
        checks.extend(is_due.then_some((Some(claimed), now)));
        is_due
    }

    /// After a move, an earlier claim may be true again.
    pub fn note_move(&mut self, peer: &PublicKey) {
        self.0.get_mut(peer).into_iter().flatten().for_each(|check| check.0 = None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_that_moves_again_and_again_is_followed_eight_times_a_second() {
        let (mut claims, start) = (Claims::default(), Instant::now());
        let [mover, other] = [1, 2].map(|number| PublicKey([number; 32]));
        let at = |port| Location { address: ([127, 0, 0, 1], port).into(), takeover: 0 };
        let followed = (0..4_000).filter(|&ms| {
            let now = start + Duration::from_millis(ms.into());
            let is_due = claims.admit(mover, at(1 + ms % 2), now);
            claims.note_move(&mover);
            is_due
        });
        assert!(followed.eq((0..16).chain(2_000..2_016)));
        assert!(claims.admit(other, at(1), start + Duration::from_millis(3_999)));
    }
}
