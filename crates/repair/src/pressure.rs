//! Whether the node has room for more of what it is fetching, on its link and in its own sockets.
//!
//! It is told neither rate. But answers that fill its link queue up in front of it, and so do the
//! answers to polls. So while it fetches a backlog, it times a small poll of each partner that
//! serves it, and keeps what it asks for to where those come no more than a little late. One slow
//! or lying partner changes nothing, since the least delay counts. journal/catching-up-by-measured-room.md
//! has the figures.

use std::time::Duration;

use super::allowance::{self, Pressure};
use super::partner::Partner;
use super::{Action, Repairer, View};

/// The queue that is put up with. Links commonly buffer more than this.
const MOST_QUEUEING: Duration = Duration::from_millis(15);
const PROBE_PERIOD: Duration = Duration::from_millis(100);
/// The rate of deliveries is measured over this time.
const RATE_PERIOD: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(super) struct Downlink {
    probed_at: Duration,
    /// It has had a queue during this backlog.
    was_full: bool,
    period_began: Duration,
    delivered_indices: u32,
    /// In indices a second. The best fades, since the room may have shrunk.
    last_rate: f32,
    best_rate: f32,
}

impl Downlink {
    pub fn note_delivery(&mut self, indices: u32) {
        self.delivered_indices += indices;
    }

    fn measure(&mut self, is_fetching: bool, now: Duration) {
        let time = now.saturating_sub(self.period_began);
        if time < RATE_PERIOD {
            return;
        } else if !is_fetching {
            *self = Self::default();
        }
        self.last_rate = std::mem::take(&mut self.delivered_indices) as f32 / time.as_secs_f32();
        (self.best_rate, self.period_began) = (self.last_rate.max(0.95 * self.best_rate), now);
    }
}

impl Partner {
    fn serves_backlog(&self) -> bool {
        self.is_serving && self.requests.iter().any(|open| open.is_whole)
    }

    /// How much longer than its best the last poll took, or the open one has taken.
    fn queueing(&self, now: Duration) -> Duration {
        let open = self.open_poll.as_ref().map(|poll| now - poll.sent_at).unwrap_or_default();
        self.last_round_trip.max(open).saturating_sub(self.round_trip)
    }
}

impl Repairer {
    pub(super) fn judge_pressure(&mut self, view: &View, now: Duration) -> Pressure {
        let serving = self.partners.iter().filter(|it| it.serves_backlog());
        let queueing = serving.map(|it| it.queueing(now)).min();
        let link = &mut self.downlink;
        link.measure(queueing.is_some(), now);
        let is_full = queueing.is_some_and(|it| it > MOST_QUEUEING);
        link.was_full |= is_full;
        // On a full link, asking for less only shortens the queue. If it slows deliveries, the delay has another cause.
        if is_full && link.last_rate >= 0.8 * link.best_rate {
            Pressure::Link
        } else if view.socket_wait.is_some() {
            Pressure::Sockets
        } else if link.was_full {
            Pressure::Near
        } else {
            Pressure::None
        }
    }

    pub(super) fn probe_link(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) {
        let is_large =
            |it: &Partner| it.serves_backlog() && it.allowance.indices() > allowance::FIRST;
        let is_wanted = self.downlink.was_full || self.partners.iter().any(is_large);
        if !is_wanted || now < self.downlink.probed_at + PROBE_PERIOD {
            return;
        }
        self.downlink.probed_at = now;
        for at in 0..self.partners.len() {
            if self.partners[at].serves_backlog() {
                self.poll(at, &(view.tip..view.tip + 1), view, now, out);
            }
        }
    }
}
