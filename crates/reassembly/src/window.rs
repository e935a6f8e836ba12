//! Time, and the slots that a node takes packets for. No packet moves the window.

use std::collections::VecDeque;
use std::time::Duration;

/// The length of one slot.
pub const SLOT_DURATION: Duration = Duration::from_millis(400);

/// One reading of both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Since any fixed moment of this run. Never goes back.
    pub monotonic: Duration,
    /// Since 1970. May jump either way.
    pub unix: Duration,
}

/// The slots that are admitted at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Window {
    /// The oldest slot admitted.
    pub first: u64,
    /// Slots from `first` up to this one are in the window only because its tail is held.
    pub held_below: u64,
    /// The current slot.
    pub tip: u64,
    /// The newest slot admitted.
    pub last: u64,
    /// Open slots below this one expire. It trails `first` after a start or a jump of the tip.
    pub expire_below: u64,
}

impl Window {
    /// Admits every slot and expires none.
    pub const EVERYTHING: Self =
        Self { first: 0, held_below: 0, tip: 0, last: u64::MAX, expire_below: 0 };
}

/// What moves the tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TipSource {
    /// The wall clock.
    Clock {
        /// When slot 0 starts.
        genesis_unix: Duration,
    },
    /// The host validator.
    Host {
        /// Its latest word.
        tip: u64,
    },
}

/// How far the window reaches on either side of the tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WindowSettings {
    /// Slots behind the tip.
    pub behind: u32,
    /// Slots ahead of the tip.
    pub ahead: u32,
}

impl Default for WindowSettings {
    fn default() -> Self {
        Self { behind: 150, ahead: 16 }
    }
}

/// Works out the [`Window`] as time passes. Ask it about once a slot, or more often.
#[derive(Clone, Debug)]
pub struct WindowTracker {
    settings: WindowSettings,
    source: TipSource,
    root: Option<u64>,
    /// The tail as it was last, the root aside, and how far it may lag behind the tip's own.
    tail: u64,
    most_lag: u32,
    started: Duration,
    /// Rising tips of the last window's length of monotonic time, each with when it was last seen.
    recent_tips: VecDeque<(u64, Duration)>,
}

impl WindowTracker {
    /// A tracker for a run that starts `now`.
    pub fn new(settings: WindowSettings, source: TipSource, now: Now) -> Self {
        let (started, recent_tips) = (now.monotonic, VecDeque::new());
        Self { settings, source, root: None, tail: u64::MAX, most_lag: 0, started, recent_tips }
    }

    /// Takes the host's new tip, or hands the tip back to the clock.
    pub fn set_source(&mut self, source: TipSource) {
        self.source = source;
    }

    /// Holds the window's tail at the host's last rooted slot, or lets it go.
    pub fn set_root(&mut self, root: Option<u64>) {
        self.root = root;
    }

    /// Keeps the tail where it is, until that is `slots` or a window's length further back than usual.
    pub fn let_tail_lag(&mut self, slots: u32) {
        self.most_lag = slots.min(self.settings.behind);
    }

    /// The window at `now`.
    pub fn window(&mut self, now: Now) -> Window {
        let tip = match self.source {
            TipSource::Host { tip } => tip,
            TipSource::Clock { genesis_unix } => {
                let elapsed = now.unix.saturating_sub(genesis_unix);
                (elapsed.as_millis() / SLOT_DURATION.as_millis()) as u64
            }
        };
        let held_below = tip.saturating_sub(self.settings.behind.into());
        self.tail = self.tail.clamp(held_below.saturating_sub(self.most_lag.into()), held_below);
        let first = self.tail.min(self.root.unwrap_or(tip));
        Window {
            first,
            held_below,
            tip,
            last: tip.saturating_add(self.settings.ahead.into()),
            expire_below: self.lowest_recent_tip(tip, now.monotonic).min(first),
        }
    }

    /// A slot below the result has been behind the tip for a whole window's length of monotonic
    /// time, so a clock that jumps and comes back sooner expires nothing.
    fn lowest_recent_tip(&mut self, tip: u64, now: Duration) -> u64 {
        let length = SLOT_DURATION * self.settings.behind;
        while self.recent_tips.pop_back_if(|(earlier, _)| *earlier >= tip).is_some() {}
        self.recent_tips.push_back((tip, now));
        while self.recent_tips.pop_front_if(|(_, seen)| *seen + length < now).is_some() {}
        match self.recent_tips.front() {
            Some(&(lowest, _)) if now >= self.started + length => lowest,
            _ => 0,
        }
    }
}
