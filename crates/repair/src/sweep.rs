//! Visits every peer in turn, for as long as the node lacks a past slot.
//!
//! A visit is one poll and one survey. A small cluster is covered in 18 s, so a lone copy of a block
//! is found wherever it is. In a large one that would cost too much, and is not needed: each node
//! that gets the block serves it too, so the holders double every few seconds.

use std::time::Duration;

use keelway_signature::PublicKey;

use super::partner::{Kind, Partner};
use super::poll::PARTNERS;
use super::roster::Roster;
use super::{Action, PATIENCE, Repairer, View};

/// The time for one round of up to 32 members. It leaves 7 s of the promised 25 for calls that fail.
const ROUND: Duration = Duration::from_secs(18);
/// The pace of 32 members, which covers this many in under two minutes.
const QUICKEST: Duration = Duration::from_millis(560);
pub(super) const MOST_COVERED: usize = 180;
/// The pace in a larger cluster, and for followers.
pub(super) const SLOWEST: Duration = Duration::from_secs(3);
/// Room for the visits to dead peers, each of which takes 2 s.
const MOST_VISITORS: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Sweep {
    /// A place in the peer list. Each node starts at a random one.
    place: usize,
    member_at: Duration,
    followers_at: Duration,
}

impl Sweep {
    pub fn starting_at(place: usize) -> Self {
        Self { place, ..Self::default() }
    }

    pub fn next_visit(&self) -> Duration {
        self.member_at
    }

    /// The member to visit now, if one is due.
    fn due_member(&mut self, roster: &Roster, now: Duration) -> Option<PublicKey> {
        let (peers, others) = (roster.list.peers(), roster.others());
        if now < self.member_at || others == 0 {
            return None;
        }
        let pace = if others > MOST_COVERED { SLOWEST } else { ROUND / others as u32 };
        self.member_at = now + pace.clamp(QUICKEST, SLOWEST);
        std::iter::repeat_with(|| {
            self.place = (self.place + 1) % peers.len();
            peers[self.place].identity
        })
        .find(|peer| *peer != roster.me)
        // A peer that has lately failed is still visited. A small cluster skips it, since every peer
        // becomes a partner there once it is available again.
        .filter(|peer| others > PARTNERS || roster.is_available(peer, now))
    }
}

impl Repairer {
    pub(super) fn sweep(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) {
        let is_due = now >= self.sweep.member_at.min(self.sweep.followers_at);
        if !is_due || self.catch_up.is_some() {
            return;
        }
        if view.surveyed(0..view.past_below(), &self.budget).next().is_some()
            && let Some(member) = self.sweep.due_member(&self.roster, now)
        {
            self.visit(member, Kind::Visitor, view, now, out);
        }
        // A primary that was cut off as it led, and then demoted, may alone have its last block.
        // Any spare may alone have a proof, so they are visited even if no slot is lacking.
        if now >= self.sweep.followers_at {
            self.sweep.followers_at = now + SLOWEST;
            view.followers.iter().for_each(|&it| self.visit(it, Kind::Follower, view, now, out));
        }
    }

    pub(super) fn visit(
        &mut self,
        peer: PublicKey,
        kind: Kind,
        view: &View,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        if let Some(at) = self.position(&peer) {
            return self.partners[at].survey.repeat();
        }
        // Peers that trickle must not keep the node from meeting others, so the slowest makes way.
        let visitors = self.partners.iter().enumerate().filter(|(_, it)| it.kind != Kind::Standing);
        let settled = visitors.clone().filter(|(_, it)| now >= it.since + PATIENCE);
        if visitors.count() >= MOST_VISITORS
            && let Some((at, _)) = settled.min_by_key(|(_, it)| it.allowance)
        {
            out.push(Action::HangUp(self.partners.remove(at).identity));
        }
        self.partners.push(Partner::new(peer, kind, now));
        self.poll(self.partners.len() - 1, &view.polled, view, now, out);
    }
}
