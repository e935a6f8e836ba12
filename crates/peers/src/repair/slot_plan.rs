//! When one slot counts as stalled, and what is left of its budget.

use std::time::Duration;

use keelway_signature::PublicKey;

use super::view::SlotView;

/// Fragments that are merely late come within this time, so repair leaves them to the tree.
const STALL: Duration = Duration::from_millis(150);
/// A stalled slot causes this many extra polls, each after twice the wait of the one before.
const NUDGES: u32 = 6;
/// From this nudge on, the slot's leader may be polled as well.
const FIRST_LEADER_NUDGE: u32 = 2;
/// The most polls that one slot causes.
pub const POLLS_PER_SLOT: u32 = NUDGES + (NUDGES - FIRST_LEADER_NUDGE);
/// How often one peer may fail to give what it offered of one slot. The budget is for each peer,
/// so that liars can't use up what an honest peer needs.
pub const TRIES_PER_PEER: usize = 4;

#[derive(Debug)]
pub(super) struct SlotPlan {
    prefix_end: u32,
    /// When the prefix last grew, or the last nudge was due.
    quiet_since: Duration,
    stalled: bool,
    nudges: u32,
    /// One entry for each failure.
    failed_by: Vec<PublicKey>,
    /// The kinds of which a good proof was fed to the node, once and twice. It can give another
    /// kind here, or none, and must not be fetched for ever.
    proofs_fed: [u8; 2],
}

impl SlotPlan {
    pub fn new(now: Duration) -> Self {
        let (failed_by, proofs_fed) = Default::default();
        Self { prefix_end: 0, quiet_since: now, stalled: false, nudges: 0, failed_by, proofs_fed }
    }

    pub fn observe(&mut self, slot: &SlotView, now: Duration) {
        if slot.prefix_end() != self.prefix_end {
            (self.prefix_end, self.quiet_since) = (slot.prefix_end(), now);
        }
        self.stalled |= now >= self.quiet_since + STALL;
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled
    }

    /// When the slot will count as stalled, unless it does already.
    pub fn stalls_at(&self) -> Option<Duration> {
        (!self.stalled).then_some(self.quiet_since + STALL)
    }

    pub fn next_nudge(&self) -> Option<Duration> {
        (self.nudges < NUDGES).then(|| self.quiet_since + STALL * (1 << self.nudges))
    }

    /// Spends a nudge. Returns whether it may go to the leader too.
    pub fn spend_nudge(&mut self, now: Duration) -> bool {
        self.quiet_since = now;
        self.nudges += 1;
        self.nudges > FIRST_LEADER_NUDGE
    }

    pub fn note_failure(&mut self, peer: PublicKey) {
        self.failed_by.push(peer);
    }

    pub fn has_failures(&self) -> bool {
        !self.failed_by.is_empty()
    }

    pub fn may_ask(&self, peer: &PublicKey) -> bool {
        self.failed_by.iter().filter(|failed| *failed == peer).count() < TRIES_PER_PEER
    }

    pub fn note_proofs_fed(&mut self, kinds: u8) {
        self.proofs_fed[1] |= self.proofs_fed[0] & kinds;
        self.proofs_fed[0] |= kinds;
    }

    /// Takes back the last [`Self::note_proofs_fed`] of these kinds.
    pub fn note_proofs_turned_away(&mut self, kinds: u8) {
        self.proofs_fed[0] &= !kinds | self.proofs_fed[1];
        self.proofs_fed[1] &= !kinds;
    }

    pub fn has_fetched_proofs(&self) -> bool {
        self.proofs_fed[0] != 0
    }

    /// The kinds of proof not to ask for again.
    pub fn spent_proofs(&self) -> u8 {
        self.proofs_fed[1]
    }
}
