//! Whether a node hears from its peers, and keeps up with them.

use std::time::Duration;

use super::View;
use super::partner::{Kind, Partner};
use super::roster::Roster;

/// A node that no peer has answered for this long is cut off.
const CUT_OFF_AFTER: Duration = Duration::from_secs(4);
/// A node is behind once its newest block has been this far from its peers' for a while.
const MOST_SLOTS_BEHIND: u64 = 10;
const BEHIND_AFTER: Duration = Duration::from_secs(1);

/// Why a node that serves is not up to date.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lag {
    /// Holds the latest failure, with the peer's address.
    #[error("cut off: no peer has answered for 4 s (last try: {})", .0.as_deref().unwrap_or("none"))]
    CutOff(Option<String>),
    /// Holds the number of slots.
    #[error("{0} slots behind its peers; check the clock, the schedule and the UDP port")]
    Behind(u64),
}

#[derive(Debug)]
pub(super) struct Contact {
    started_at: Duration,
    /// When a member last answered.
    pub answered_at: Option<Duration>,
    behind_since: Option<Duration>,
    pub lag: Option<Lag>,
}

impl Contact {
    pub fn new(now: Duration) -> Self {
        Self { started_at: now, answered_at: None, behind_since: None, lag: None }
    }

    /// When the node will count as cut off, unless a peer answers.
    pub fn cut_off_at(&self) -> Duration {
        self.answered_at.unwrap_or(self.started_at) + CUT_OFF_AFTER
    }

    /// Call this after the answer has been taken.
    pub fn note_answer(&mut self, partner: &Partner, roster: &mut Roster, now: Duration) {
        if roster.is_spare() && !partner.is_serving {
            // A spare reaches the cluster only through its primary.
            roster.note_error(&partner.identity, "the primary is catching up or cut off");
        } else if partner.kind != Kind::Follower {
            self.answered_at = Some(now);
        }
    }

    pub fn judge(&mut self, partners: &[Partner], roster: &Roster, view: &View, now: Duration) {
        if roster.others() == 0 {
            self.answered_at = Some(now);
        }
        let serving = partners.iter().filter(|partner| partner.is_serving);
        let mut newest: Vec<u64> = serving.map(|partner| partner.newest_block).collect();
        newest.sort_unstable_by(|a, b| b.cmp(a));
        // Where there are two, one liar's word counts for nothing.
        let theirs = newest.get(1).or(newest.first()).copied().unwrap_or(0);
        let closed = view.lacking.last_closed_below(theirs.saturating_add(1));
        let mine = view.newest_block().max(closed).unwrap_or(view.lacking.slots.start);
        let behind = theirs.saturating_sub(mine);
        self.behind_since = (behind > MOST_SLOTS_BEHIND).then(|| self.behind_since.unwrap_or(now));
        self.lag = if now >= self.cut_off_at() {
            Some(Lag::CutOff(roster.last_error.clone()))
        } else {
            self.behind_since
                .filter(|&since| now >= since + BEHIND_AFTER)
                .map(|_| Lag::Behind(behind))
        };
    }
}
