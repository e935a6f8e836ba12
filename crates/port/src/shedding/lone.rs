//! What the kernel drops for a node without peers: the slots that it [skips](super::skipping), and while its sockets are about to overflow, those that are settled.

use std::cmp::Reverse;
use std::time::Duration;

use keelway_intake::{Counters, Outcome};
use keelway_ring::MOST_REFUSED_RUNS;
use keelway_types::{SlotLength, SlotSet};

use super::skipping::{Reading, Skipper, Work};
use super::{EMPTIED, LOOK_EVERY};
use crate::{Port, Queue};

/// The queue is *narrowed* to the unsettled slots above the first of these parts of the sockets. That hides second versions
/// of the others, so it waits until they would be lost anyway. The second is for a rate that would fill the rest in one short stall.
const ABOUT_TO_OVERFLOW: [f32; 2] = [0.875, 0.25];
const SHORT_STALL: Duration = Duration::from_millis(30);
/// The wait must also have grown by this much. After a pause it only shrinks.
const GROWTH: Duration = Duration::from_millis(3);
/// Looks that are further apart have a pause between them.
const PAUSE: Duration = Duration::from_millis(100);
/// It stays narrow for at least this long, since a classic filter takes a system call for each socket.
const NARROW_FOR: Duration = Duration::from_millis(100);
/// The kernel gives a socket's room back a quarter at a time, so only this part is sure to hold packets.
const SURE_ROOM: f32 = 0.75;
/// What the kernel charges a socket for a fragment.
const PACKET_BYTES: f32 = 2304.0;
const WARNING_GAP: Duration = Duration::from_secs(10);
const MOST_NAMED: usize = 50;

/// Times are monotonic.
pub struct Lone {
    pub skipper: Skipper,
    pub tip: u64,
    /// See [`Port::note_tick`].
    pub(super) settled: SlotSet,
    narrow_since: Option<Duration>,
    /// The shortest wait in the sockets' present backlog, and the time of the last look.
    least_wait: Option<(Duration, Duration)>,
    /// The skipped slots and the settled ones that the kernel drops, and when that last changed.
    refused: [SlotSet; 2],
    changed_at: Duration,
    /// Totals, as of the last review.
    counters: Counters,
    drops: u64,
    /// The skipped slots that no warning has named, and when the next may.
    untold: SlotSet,
    warning_due: Duration,
}

impl Lone {
    pub fn new() -> Self {
        let (tip, settled, narrow_since, refused, changed_at, counters, drops, untold, warning_due) =
            Default::default();
        Self {
            skipper: Skipper::new(SlotLength::DEFAULT),
            tip,
            settled,
            narrow_since,
            least_wait: None,
            refused,
            changed_at,
            counters,
            drops,
            untold,
            warning_due,
        }
    }

    pub fn is_in_use(&self) -> bool {
        self.refused.iter().chain([&self.untold]).any(|it| !it.is_empty())
    }

    /// Keeps the longest runs, as many as the kernel takes.
    pub fn set_settled(&mut self, slots: &SlotSet) {
        let mut runs = Vec::from_iter(slots.runs());
        runs.sort_by_key(|it| Reverse(it.end() - it.start()));
        self.settled = SlotSet::default();
        runs.into_iter().take(MOST_REFUSED_RUNS).for_each(|it| self.settled.insert_slots(it));
    }

    /// For sockets that are this full, with the packets of the last `wait`.
    pub fn look(&mut self, port: &Port, (fullness, wait): (f32, Duration), now: Duration) {
        let is_fast = wait.as_secs_f32() * (1.0 - fullness) < SHORT_STALL.as_secs_f32() * fullness;
        let earlier = self.least_wait.filter(|&(_, at)| now < at + PAUSE);
        let least_wait = earlier.map_or(wait, |(least, _)| least.min(wait));
        self.least_wait = (fullness > 0.0).then_some((least_wait, now));
        let is_overflowing =
            wait > least_wait + GROWTH && fullness > ABOUT_TO_OVERFLOW[usize::from(is_fast)];
        let was_narrow = self.narrow_since.is_some();
        self.narrow_since = match self.narrow_since {
            None => is_overflowing.then_some(now),
            since => since.filter(|&it| fullness > EMPTIED || now < it + NARROW_FOR),
        };
        if was_narrow != self.narrow_since.is_some() {
            self.apply(port, now);
        }
    }

    /// Takes the workers' `counters`, and the port's count of `drops`.
    pub fn review(&mut self, port: &Port, counters: Counters, drops: u64, now: Duration) {
        let sockets @ (fullness, _) = port.open_sockets();
        let in_sockets = |part: f32| {
            (part * port.buffer_bytes as f32 * port.sockets_per_queue as f32 / PACKET_BYTES) as u64
        };
        let dropped = drops - std::mem::replace(&mut self.drops, drops);
        let ring_room = port.cells.rings.as_ref().map_or(0, |it| it.least_room());
        let reading = Reading {
            backlog: port.backlog(Queue::Open) as u64 + in_sockets(fullness),
            room: ring_room as u64 + in_sockets(SURE_ROOM),
            // The kernel counts what a classic filter drops with them.
            lost: if fullness > SURE_ROOM { dropped } else { 0 },
            work: work_since(std::mem::replace(&mut self.counters, counters), counters),
        };
        self.skipper.review(reading, now).into_iter().for_each(|slot| self.untold.insert(slot));
        self.look(port, sockets, now);
        if port.cells.rings.is_some() || now >= self.changed_at + LOOK_EVERY {
            self.apply(port, now);
        }
        self.warn(now);
    }

    /// Has the kernel and the readers follow.
    fn apply(&mut self, port: &Port, now: Duration) {
        let settled = self.narrow_since.map(|_| self.settled.clone());
        let refused = [self.skipper.skipped(), settled.unwrap_or_default()];
        if refused != self.refused {
            port.refuse(&refused[0], &refused[1]);
            (self.refused, self.changed_at) = (refused, now);
        }
    }

    fn warn(&mut self, now: Duration) {
        if !self.untold.is_empty() && now >= self.warning_due {
            let all = Vec::from_iter(std::mem::take(&mut self.untold).runs().flatten());
            let (count, slots) = (all.len(), &all[..all.len().min(MOST_NAMED)]);
            tracing::warn!(
                count,
                ?slots,
                "the node has too little CPU for its load, and skips slots"
            );
            self.warning_due = now + WARNING_GAP;
        }
    }
}

fn work_since(before: Counters, counters: Counters) -> Work {
    let mut work = Work::default();
    for (outcome, count) in counters.outcomes() {
        *match outcome {
            Outcome::Accepted => &mut work.new,
            Outcome::Duplicate => &mut work.duplicates,
            Outcome::SocketDrop => continue,
            _ => &mut work.others,
        } += count.saturating_sub(before[outcome]);
    }
    work
}
