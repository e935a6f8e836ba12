//! Whether a node hears from its peers.

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_signature::PublicKey;

use super::partner::{Kind, PATIENCE, Partner};
use super::roster::Roster;

/// A node that no peer has answered for this long is cut off.
const CUT_OFF_AFTER: Duration = Duration::from_secs(4);
/// A primary that is not ready answers every other poll of its spare with "catching up", and feeds
/// the spare with the rest. So it takes this many answers in a row to show that it is ready.
const POLLS_TO_SHOW_READY: u8 = 2;

#[derive(Debug)]
pub(super) struct Contact {
    started_at: Duration,
    /// When a member last answered.
    pub answered_at: Option<Duration>,
    /// When answers last began again after a silence.
    pub resumed_at: Duration,
    /// In a spare or an observer, how many more polls its primary or each upstream must serve.
    polls_in_doubt: BTreeMap<PublicKey, u8>,
}

impl Contact {
    pub fn new(now: Duration) -> Self {
        Self {
            started_at: now,
            answered_at: None,
            resumed_at: now,
            polls_in_doubt: BTreeMap::new(),
        }
    }

    /// When the node will count as cut off, unless a peer answers.
    pub fn cut_off_at(&self) -> Duration {
        self.answered_at.unwrap_or(self.started_at) + CUT_OFF_AFTER
    }

    /// For how long after `then` members have answered without a break.
    pub fn lasted_since(&self, then: Duration) -> Duration {
        self.answered_at.unwrap_or_default().saturating_sub(then.max(self.resumed_at))
    }

    /// The partner `at` this place has answered a poll.
    pub fn note_poll(&mut self, partners: &[Partner], at: usize, roster: &Roster) {
        let Partner { identity, kind, is_serving, .. } = partners[at];
        if !roster.is_spare() {
            self.polls_in_doubt.clear();
        } else if kind != Kind::Follower {
            self.polls_in_doubt.retain(|peer, _| partners.iter().any(|it| it.identity == *peer));
            let polls = self.polls_in_doubt.entry(identity).or_default();
            *polls = if is_serving { polls.saturating_sub(1) } else { POLLS_TO_SHOW_READY };
        }
    }

    /// Whether this is a spare whose primary has said that it is not ready, or an observer all of whose
    /// upstreams have.
    pub fn doubts_primary(&self, roster: &Roster) -> bool {
        roster.is_spare() && self.polls_in_doubt.values().min() > Some(&0)
    }

    pub fn note_answer(&mut self, partner: &Partner, roster: &mut Roster, now: Duration) {
        if self.doubts_primary(roster) {
            // A spare reaches the cluster only through its primary.
            roster.note_error(&partner.identity, super::SOURCE_UNREADY);
        } else if partner.kind != Kind::Follower {
            self.note_member(now);
        }
    }

    pub fn note_member(&mut self, now: Duration) {
        if self.answered_at.replace(now).is_none_or(|before| now > before + PATIENCE) {
            self.resumed_at = now;
        }
    }
}
