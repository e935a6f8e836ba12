//! When one slot counts as stalled, and what is left of its budget.

use std::collections::BTreeSet;
use std::time::Duration;

use keelway_signature::PublicKey;
use keelway_types::SlotLength;

use super::view::SlotView;

/// A slot whose delivered part has not grown for this long is no longer left to the tree.
const STALL: Duration = Duration::from_millis(20);
/// The milliseconds before each nudge of one stall.
const WAITS_MS: [u64; 14] = [20, 30, 50, 75, 100, 100, 100, 150, 200, 300, 600, 1200, 2400, 4800];
/// With no hole the leader may only be pausing: for this long, or until its slot is over.
const TAIL_WAIT: Duration = Duration::from_millis(150);
/// A leader may still be sending for this long after its slot is over.
const OVERRUN: Duration = Duration::from_millis(1600);
pub(super) const NEW_PARTNERS: usize = 2;
/// The most polls that one slot causes.
pub const POLLS_PER_SLOT: u32 = 128;

/// Whom a stalled slot has polled ahead of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Nudge {
    Nearest,
    /// The partner that was polled longest ago, and perhaps the slot's leader.
    Next,
    /// Every partner, since the nearest may withhold, and perhaps the slot's leader.
    All,
    /// The same, and new partners too: there is a hole that none of these has offered to fill.
    More,
}

#[derive(Debug)]
pub(super) struct SlotPlan {
    /// One slot's length after the plan was made.
    over_at: Duration,
    /// Its first fragments came down the tree, before any partner offered it.
    came_unasked: bool,
    prefix_end: u32,
    grew_at: Duration,
    /// When the prefix last grew, or the last nudge was due.
    quiet_since: Duration,
    stalled: bool,
    has_hole: bool,
    has_set: bool,
    /// A whole set lies beyond the hole.
    is_overtaken: bool,
    /// The place in [`WAITS_MS`].
    nudges: usize,
    polls: u32,
    /// Its nudges wait for the next multiple of this, so that they coincide with its leader's others.
    pub spacing: Duration,
    /// The peers that offered some of it and did not give that.
    failed_by: BTreeSet<PublicKey>,
    /// The kinds of which a good proof was fed to the node, once and twice. It can give another
    /// kind here, or none, and must not be fetched for ever.
    proofs_fed: [u8; 2],
}

impl SlotPlan {
    pub fn new(is_seen: bool, length: SlotLength, now: Duration) -> Self {
        Self {
            over_at: now + length.duration(),
            came_unasked: is_seen,
            prefix_end: 0,
            grew_at: now,
            quiet_since: now,
            stalled: false,
            has_hole: false,
            has_set: false,
            is_overtaken: false,
            nudges: 0,
            polls: 0,
            spacing: Duration::ZERO,
            failed_by: BTreeSet::new(),
            proofs_fed: [0; 2],
        }
    }

    pub fn observe(&mut self, slot: &SlotView, now: Duration) {
        if slot.prefix_end() != self.prefix_end {
            (self.prefix_end, self.quiet_since, self.nudges) = (slot.prefix_end(), now, 0);
            self.grew_at = now;
        }
        self.has_hole = slot.has_hole();
        self.is_overtaken = slot.holding.ranges.last().is_some_and(|last| last.start > 0);
        self.has_set = !slot.holding.ranges.is_empty();
        self.stalled |= now >= self.quiet_since + STALL;
    }

    /// Whether its leader is probably sending it now, wherever the tip is.
    pub fn is_live(&self, now: Duration) -> bool {
        self.came_unasked && now < self.over_at + OVERRUN
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled
    }

    /// For how long its delivered part has not grown.
    pub fn stuck_for(&self, now: Duration) -> Duration {
        now.saturating_sub(self.grew_at)
    }

    /// Whether what it lacks may still be in the node's own sockets, where packets wait this long.
    /// Fetching that too would add to the load that has backed them up.
    pub fn may_be_waiting(&self, socket_wait: Option<Duration>, now: Duration) -> bool {
        socket_wait.is_some_and(|wait| self.is_live(now) && now < self.grew_at + STALL + 2 * wait)
    }

    /// When the slot will count as stalled, unless it does already.
    pub fn stalls_at(&self) -> Option<Duration> {
        (!self.stalled).then_some(self.quiet_since + STALL)
    }

    /// The first nudge costs one poll. Later ones cost many, so they wait until the tree has had its
    /// time: a `round_trip` to the farthest partner if there is a hole, and else the rest of the slot.
    /// A hole that later sets have overtaken is lost, so all partners are polled for it at once, and
    /// only the search for new ones waits.
    ///
    /// Until a slot has a whole set, even the first nudge waits for that round trip. A near relay's
    /// fragments come that long before the rest, and the leader's neighbour would otherwise fetch
    /// each set from the leader just ahead of the tree.
    pub fn next_nudge(&self, round_trip: Duration) -> Option<Duration> {
        let wait = WAITS_MS.get(self.nudges).filter(|_| self.polls < POLLS_PER_SLOT)?;
        let due = self.quiet_since + Duration::from_millis(*wait);
        let after_round_trip = due.max(self.quiet_since + round_trip.saturating_sub(STALL));
        let earliest = match self.nudges {
            0 if !self.has_set => due + round_trip,
            1 if !self.has_set || self.is_overtaken => due,
            1 if self.has_hole => after_round_trip,
            2 if self.is_overtaken => after_round_trip,
            1 => (self.quiet_since + TAIL_WAIT).max(self.over_at),
            _ => due,
        };
        let spacing = (self.spacing.as_nanos() as u64).max(1);
        Some(Duration::from_nanos((earliest.as_nanos() as u64).next_multiple_of(spacing)))
    }

    /// Spends a nudge, for a node with this many partners.
    pub fn spend_nudge(&mut self, partners: usize, now: Duration) -> Nudge {
        let left = (POLLS_PER_SLOT - self.polls) as usize;
        let (nudge, polls) = match self.nudges {
            0 => (Nudge::Nearest, 1),
            2..=4 if self.has_hole && partners + NEW_PARTNERS < left => {
                (Nudge::More, partners + NEW_PARTNERS + 1)
            }
            1..=9 if partners < left => (Nudge::All, partners + 1),
            _ if left > 1 => (Nudge::Next, 2),
            _ => (Nudge::Nearest, 1),
        };
        (self.quiet_since, self.nudges) = (now, self.nudges + 1);
        self.polls += polls as u32;
        nudge
    }

    pub fn note_failure(&mut self, peer: PublicKey) {
        self.failed_by.insert(peer);
    }

    pub fn has_failures(&self) -> bool {
        !self.failed_by.is_empty()
    }

    /// Whether it knows something that a new plan for an ended slot would not.
    pub fn has_history(&self) -> bool {
        self.has_failures() || self.has_fetched_proofs()
    }

    pub fn has_failure_of(&self, peer: &PublicKey) -> bool {
        self.failed_by.contains(peer)
    }

    pub fn note_proofs_fed(&mut self, kinds: u8) {
        self.proofs_fed[1] |= self.proofs_fed[0] & kinds;
        self.proofs_fed[0] |= kinds;
    }

    pub fn has_fetched_proofs(&self) -> bool {
        self.proofs_fed[0] != 0
    }

    /// The kinds of proof not to ask for again.
    pub fn spent_proofs(&self) -> u8 {
        self.proofs_fed[1]
    }
}
