//! How many peers a search asks at a time.
//!
//! Each call may need a handshake, and all members may be searching at once. Calls beyond what the
//! machines get through only wait, time out and are made again, and make the holder look silent.

use std::time::Duration;

pub(crate) const LEAST_AT_ONCE: usize = 8;
/// So 2,500 distant peers take 16 s.
pub(crate) const MOST_AT_ONCE: usize = 64;
/// Three of the longest round trips, and a little more. A slower answer has waited in a queue.
const SLOW_ANSWER: Duration = Duration::from_millis(900);
/// Fewer answers say too little about the cluster.
const LEAST_SAMPLE: u32 = 16;
/// An overloaded cluster gives a busy peer so many times as long.
const OVERLOAD_PATIENCE: u32 = 3;

/// It shrinks only while most answers are slow, which liars under a third can't bring about.
#[derive(Debug, Default)]
pub(crate) struct Breadth {
    extra: usize,
    was_slow: bool,
    answers: u32,
    slow_answers: u32,
}

impl Breadth {
    pub fn at_once(&self) -> usize {
        LEAST_AT_ONCE + self.extra
    }

    pub fn narrow(&mut self) {
        self.extra = 0;
    }

    /// Whether over a third of the answers so far were slow.
    pub fn is_overloaded(&self) -> bool {
        self.answers >= LEAST_SAMPLE && self.slow_answers > self.answers / 3
    }

    /// How much of this wait counts against a peer that is up.
    pub fn blame(&self, waited: Duration) -> Duration {
        if self.is_overloaded() { waited / OVERLOAD_PATIENCE } else { waited }
    }

    /// `None` is a call without an answer. Its peer may be dead or busy, so it counts like the last answer.
    pub fn note(&mut self, took: Option<Duration>) {
        self.was_slow = took.map_or(self.was_slow, |took| took >= SLOW_ANSWER);
        self.answers = self.answers.saturating_add(took.is_some().into());
        self.slow_answers =
            self.slow_answers.saturating_add((took.is_some() && self.was_slow).into());
        let step = if self.was_slow { -1 } else { 1 };
        self.extra = self.extra.saturating_add_signed(step).min(MOST_AT_ONCE - LEAST_AT_ONCE);
    }
}
