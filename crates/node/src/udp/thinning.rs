//! Has the kernel drop parity at random, on a node whose sockets overflow for want of CPU.
//!
//! A full socket takes nothing until a quarter of it has been read. Such a run costs whole sets, and
//! so nearly every block. The same share of spare parity costs few.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;

use super::{Port, Queue, program, sys};

const LOOK_EVERY: Duration = Duration::from_millis(10);
/// The workers count as outrun for this long after the packets' wait has grown. Thinning ends that growth.
const OUTRUN_LASTS: Duration = Duration::from_secs(1);
/// Sockets may ride out a burst, so only those that have lately failed to are thinned.
const OVERFLOW_LASTS: Duration = Duration::from_secs(10);

pub fn env(name: &str, default: f32) -> f32 {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(default)
}

#[derive(Default)]
pub struct Thinning {
    /// Whether a rule has anything to do without a new sign of overload.
    is_active: AtomicBool,
    rules: Mutex<[Rule; 2]>,
}

/// For one queue. Times are monotonic.
#[derive(Default)]
struct Rule {
    next_look: Duration,
    outrun_until: Duration,
    overflowed_until: Duration,
    /// The queue's count of drops at the last look, unless the workers kept up or the filter adds to it.
    drops: Option<u64>,
    /// Of 256 parity fragments.
    dropped: u8,
}

impl Rule {
    fn look(&mut self, fullness: f32, drops: u64, now: Duration) {
        let is_outrun = now < self.outrun_until;
        if self.drops.is_some_and(|before| drops > before) {
            self.overflowed_until = now + OVERFLOW_LASTS;
        }
        let thins = is_outrun && (now < self.overflowed_until || env("ALWAYS", 0.0) > 0.0);
        let part = ((fullness - env("FROM", 0.2)) / env("SPAN", 0.4)).clamp(0.0, 1.0);
        let overflowed = self.drops.is_some_and(|before| drops > before);
        let long = env("LONG", 0.0) > 0.0
            && if self.dropped == 255 { fullness > env("LONG", 0.0) } else { overflowed };
        self.dropped = if long {
            255
        } else if thins {
            (part * env("MOST", 0.0) * 256.0) as u8
        } else {
            0
        };
        self.drops = (is_outrun && self.dropped == 0).then_some(drops);
        self.next_look = now + LOOK_EVERY;
    }
}

impl Port {
    /// Call it for each batch, with the queue that is `saturated`, if any.
    pub fn thin(&self, saturated: Option<Queue>, sockets_hold_more: bool, now: Duration) {
        if saturated.is_none() && !self.thinning.is_active.load(Relaxed) {
            return;
        }
        let rules = &self.thinning.rules;
        let Some(mut rules) =
            (if sockets_hold_more { rules.try_lock() } else { Some(rules.lock()) })
        else {
            return;
        };
        for (queue, rule) in Queue::BOTH.into_iter().zip(&mut *rules) {
            let before = rule.dropped;
            if saturated == Some(queue) {
                rule.outrun_until = now + OUTRUN_LASTS;
            }
            if !sockets_hold_more {
                (rule.dropped, rule.drops) = (0, None);
            } else if now >= rule.next_look {
                rule.look(self.fullness(queue).unwrap_or(0.0), self.drops_of(queue), now);
            }
            if rule.dropped != before {
                let filter = program::thinning(rule.dropped);
                self.places(queue).for_each(|at| _ = sys::load_filter(&self.sockets[at], &filter));
            }
        }
        let is_active = rules.iter().any(|it| it.dropped > 0 || now < it.outrun_until);
        self.thinning.is_active.store(is_active, Relaxed);
    }
}
