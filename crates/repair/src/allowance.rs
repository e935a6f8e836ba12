//! How much one partner may be asked for that is not durable yet. This is all the flow control there is.
//!
//! The allowance grows while requests become durable quickly, and shrinks when they don't, whether
//! the link, the peer, the workers or the disk are the cause. "Quickly" depends on the distance: TCP
//! needs a round trip or more to mend each loss, so a far partner is slow even when nothing queues.
//! It also shrinks while live packets wait in the node's sockets, long before requests are slow.

use std::time::Duration;

use super::partner::OpenRequest;

/// The most requests for fragments and proofs that one partner has open.
pub const MAX_OPEN_REQUESTS: usize = 32;
/// The same for images, which many connections share.
pub(super) const MAX_OPEN_TRANSFERS: usize = 128;
/// The most data indices in one request: 315 kB.
pub const REQUEST_INDICES: u32 = 256;
/// The allowance is in data indices, and runs from 39 kB to 33 MB.
pub(super) const LEAST: u32 = 32;
pub(super) const FIRST: u32 = 128;
const MOST: u32 = MAX_OPEN_TRANSFERS as u32 * REQUEST_INDICES;

/// Images go by many connections, so their allowance grows fourfold in a round trip, and not twofold.
const IMAGES_GAIN: u32 = 3;

/// A request is quick if it is durable within this time and the slack, and slow after twice that.
const QUICK: Duration = Duration::from_millis(400);
const SLACK_ROUND_TRIPS: u32 = 4;
/// A partner can seem farther than it is, so no longer round trip counts.
pub(super) const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(300);

/// The extra time that a partner at this distance gets for an answer.
pub(super) fn slack(round_trip: Duration) -> Duration {
    round_trip.min(LONGEST_ROUND_TRIP) * SLACK_ROUND_TRIPS
}

/// Anyone can back up a node's sockets, and repair must still bring what those drop.
const LEAST_IF_BACKED_UP: u32 = 4 * FIRST;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Allowance(u32);

impl Allowance {
    pub fn new() -> Self {
        Self(FIRST)
    }

    pub fn indices(self) -> u32 {
        self.0
    }

    /// Several requests to an allowance keep the link busy while one is being logged.
    pub fn request_indices(self) -> u32 {
        (self.0 / 4).next_multiple_of(LEAST).min(REQUEST_INDICES)
    }

    /// A request has become durable.
    pub fn note_met(
        &mut self,
        met: &OpenRequest,
        took: Duration,
        round_trip: Duration,
        is_backed_up: bool,
    ) {
        let (indices, gain) = (met.indices(), if met.is_whole { IMAGES_GAIN } else { 1 });
        let quick = QUICK + slack(round_trip);
        if took > 2 * quick {
            self.0 = self.0.saturating_sub(indices).max(LEAST);
        } else if is_backed_up && self.0 >= LEAST_IF_BACKED_UP {
            self.0 = self.0.saturating_sub(indices).max(LEAST_IF_BACKED_UP);
        } else if took < quick {
            self.0 = (self.0 + gain * indices).min(MOST);
        }
    }
}
