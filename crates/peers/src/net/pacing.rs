//! Keeps a move from swamping the node that moved.
//!
//! Thousands of peers each need a handshake with it. If they all come at once, most time out and are
//! made again, and the node's catching up times out among them.

use std::collections::HashMap;
use std::time::Duration;

use keelway_signature::PublicKey;
use rand::Rng;
use tokio::time::Instant;

/// Also the most members whose calls a node takes all at once.
pub(super) const MOST_AT_ONCE: usize = 128;
pub(super) const LEAST_AT_ONCE: usize = 4;
/// Three of the longest round trips, and a little more. A slower greeting has waited in a queue.
const SLOW_GREETING: Duration = Duration::from_millis(900);
/// The peers of a large cluster together act on a report about this often.
const PROBE_GAP: Duration = Duration::from_millis(40);
const LONGEST_WAIT: Duration = Duration::from_secs(300);

/// How many peers a node greets at a time when it announces itself.
pub(super) struct GreetingWindow(usize);

impl Default for GreetingWindow {
    fn default() -> Self {
        Self(MOST_AT_ONCE)
    }
}

impl GreetingWindow {
    /// For peers that may be silent because they are busy. It doubles in each round that goes well.
    pub const SLOW_START: Self = Self(LEAST_AT_ONCE);

    pub fn size(&self) -> usize {
        self.0
    }

    /// `None` is a greeting that failed. That counts less than a slow one, since the peer may be down.
    pub fn note(&mut self, took: Option<Duration>) {
        let step = took.map_or(-1, |took| if took < SLOW_GREETING { 1 } else { -4 });
        self.0 = self.0.saturating_add_signed(step).clamp(LEAST_AT_ONCE, MOST_AT_ONCE);
    }
}

/// When this node next acts on a report that a member has moved, and the longest that it then waits.
/// The member's own greeting usually comes first.
#[derive(Default)]
pub(super) struct ReportTimes(HashMap<PublicKey, (Instant, Duration)>);

impl ReportTimes {
    /// Whether to call `member` now. Each call doubles the wait for the next.
    pub fn admit(&mut self, member: PublicKey, members: usize, now: Instant) -> bool {
        let first_wait = PROBE_GAP * members.saturating_sub(MOST_AT_ONCE) as u32;
        let draw = |wait: Duration| (now + wait.mul_f32(rand::rng().random()), wait);
        let time = self.0.entry(member).or_insert_with(|| draw(first_wait));
        let is_due = time.0 <= now;
        if is_due {
            *time = draw((2 * time.1).min(LONGEST_WAIT));
        }
        is_due
    }

    pub fn note_followed(&mut self, member: &PublicKey) {
        self.0.remove(member);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peers_of_a_large_cluster_act_on_a_report_one_after_another_and_all_in_the_end() {
        let (mover, start) = (PublicKey([1; 32]), Instant::now());
        let calls_by = |members: usize, seconds: u64| {
            let calls = (0..members).map(|_| {
                let mut times = ReportTimes::default();
                let rounds = (0..=seconds).step_by(3).map(|at| start + Duration::from_secs(at));
                rounds.filter(|&now| times.admit(mover, members, now)).count()
            });
            calls.collect::<Vec<_>>()
        };
        assert_eq!(calls_by(4, 6), [3; 4]);
        assert!(calls_by(2500, 6).iter().sum::<usize>() < 400);
        assert!(calls_by(2500, 99).iter().all(|&calls| calls > 0));
    }

    #[test]
    fn the_window_shrinks_while_greetings_queue_but_not_for_a_dead_third() {
        let (mut window, quick) = (GreetingWindow::default(), Some(Duration::from_millis(600)));
        [quick, quick, None].into_iter().cycle().take(3000).for_each(|took| window.note(took));
        assert!(window.size() >= MOST_AT_ONCE - 1);
        (0..40).for_each(|_| window.note(Some(Duration::from_secs(2))));
        assert_eq!(window.size(), LEAST_AT_ONCE);
    }
}
