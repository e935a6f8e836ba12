//! What one call of History knows of the log or of a peer.
//!
//! A peer's record decides only when it is asked. It is left out of an answer only while it counts
//! as unreachable: it is down, out of reach or unable to tell at two tries in a row and has had its time, or has
//! given no block for [`GIVEN_UP_AFTER`]. A busy peer always gets that time.

use std::time::Duration;

use keelway_backoff::Backoff;
use keelway_signature::PublicKey;

use super::Listing;
use crate::breadth::OVERLOAD_PATIENCE;
use crate::shared::BUSY_PATIENCE;
use crate::verdict::PeerAnswer;
use crate::{FIRST_PATIENCE, Miss};

/// A peer that has cost this much time for nothing is asked only about slots that seem empty.
const UNFOLLOWED_AFTER: Duration = Duration::from_secs(3);
/// A peer that has cost this much time for nothing counts as unreachable.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(20);
/// What a quick but useless answer counts as.
const LEAST_WASTE: Duration = Duration::from_millis(100);
/// Each block of the call pays this much of every peer's waste, since honest pages take time too.
const PAID_PER_BLOCK: Duration = Duration::from_millis(10);
/// An unreachable peer is tried again after this many times what it has cost, and twice that the next time.
const REST_PER_WASTE: u32 = 4;
const LEAST_RESTED_WASTE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct Source {
    /// `None` for the log.
    pub peer: Option<PublicKey>,
    /// It has listed all that is of use below this.
    pub next: u64,
    /// It has listed every slot of the call below this one, or could not be reached for them.
    pub listed_all_below: u64,
    /// It has answered a request for its far links.
    pub has_listed_links: bool,
    /// It lists every slot, and not only those that seem empty.
    pub is_followed: bool,
    /// It has given every block that it was asked for. So other peers need not list those slots.
    pub is_trusted: bool,
    /// It was spared the slots that trusted sources list.
    pub has_skipped: bool,
    /// It has given a shorter page than any honest peer does.
    pub has_lied: bool,
    /// A version that it lists has run out of time.
    pub has_held_up: bool,
    /// The listed blocks that it has failed to give since it last gave one.
    pub failures: u32,
    /// At some time in the call, it has not told all that it or its spares may hold.
    pub has_left_out: bool,
    /// The requests that it has not answered since it last answered one.
    misses: u32,
    /// One of those showed that it is up.
    is_busy: bool,
    waste: Duration,
    rests: u32,
    rests_until: Duration,
}

impl Source {
    pub fn new(peer: Option<PublicKey>, first_slot: u64, is_followed: bool) -> Self {
        Self {
            peer,
            next: first_slot,
            listed_all_below: first_slot,
            has_listed_links: false,
            is_followed,
            is_trusted: true,
            has_skipped: false,
            has_lied: false,
            has_held_up: false,
            failures: 0,
            has_left_out: false,
            misses: 0,
            is_busy: false,
            waste: Duration::ZERO,
            rests: 0,
            rests_until: Duration::ZERO,
        }
    }

    pub fn is_reachable(&self, now: Duration) -> bool {
        now >= self.rests_until
    }

    /// Whether the call may wait for it when it does not have to.
    pub fn is_prompt(&self) -> bool {
        !self.is_silent() && self.waste < UNFOLLOWED_AFTER
    }

    /// Whether it did not answer when it was last asked.
    pub fn is_silent(&self) -> bool {
        self.misses > 0
    }

    /// For its next request. More tries of the same length would not help a peer that is slow.
    pub fn patience(&self) -> Duration {
        let longest = if self.is_busy { BUSY_PATIENCE } else { 2 * FIRST_PATIENCE };
        Backoff { first: FIRST_PATIENCE, longest }.nth(self.misses)
    }

    /// What it has said of the slots that the call names as missing.
    pub fn answer(&self, now: Duration) -> PeerAnswer {
        match self.is_reachable(now) {
            true => {
                PeerAnswer::Lacks { unreachable: (self.has_left_out || self.is_silent()).into() }
            }
            false => PeerAnswer::Unreachable,
        }
    }

    pub fn note_listing(&mut self, listing: &Listing) {
        self.has_left_out |= listing.unreachable > 0 || listing.is_cut_off;
    }

    pub fn note_answer(&mut self) {
        (self.misses, self.is_busy) = (0, false);
    }

    pub fn note_miss(&mut self, miss: Miss, took: Duration, is_overloaded: bool, now: Duration) {
        let waited = took.min(FIRST_PATIENCE.max(self.patience() / 2));
        self.charge(waited / if is_overloaded { OVERLOAD_PATIENCE } else { 1 }, now);
        (self.is_followed, self.misses) = (false, self.misses + 1);
        // A busy machine whose queue of connections is full lets some go unanswered.
        self.is_busy = miss == Miss::Busy || (self.is_busy && miss != Miss::Refused);
        if self.misses > 1 && miss != Miss::Unknown && !self.is_busy && self.is_reachable(now) {
            self.rest(now);
        }
    }

    /// Notes an answer that gave no block. The node itself may have been paused meanwhile, so one
    /// answer is never enough to give the peer up.
    pub fn note_slow_answer(&mut self, took: Duration, now: Duration) {
        self.charge(took.min(FIRST_PATIENCE), now);
    }

    /// Counts time that a peer cost for nothing.
    pub fn charge(&mut self, time: Duration, now: Duration) {
        if self.peer.is_some() {
            self.waste += time.max(LEAST_WASTE);
            self.is_followed &= self.waste < UNFOLLOWED_AFTER;
            if self.waste >= GIVEN_UP_AFTER {
                self.rest(now);
            }
        }
    }

    /// Notes that the call has got a block, which this peer may have helped to give.
    pub fn note_block(&mut self, has_given: bool) {
        self.waste = self.waste.saturating_sub(PAID_PER_BLOCK);
        if has_given {
            (self.waste, self.failures) = (Duration::ZERO, 0);
            self.note_answer();
        }
    }

    fn rest(&mut self, now: Duration) {
        let times = REST_PER_WASTE << self.rests.min(16);
        self.rests_until = now + std::mem::take(&mut self.waste).max(LEAST_RESTED_WASTE) * times;
        (self.rests, self.is_followed, self.has_left_out) = (self.rests + 1, false, true);
    }
}
