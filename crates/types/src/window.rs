//! Time, and the slots that a node takes packets for.

use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Seats, SlotLength, SlotTiming};

/// One reading of both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Since any fixed moment of this run. Never goes back.
    pub monotonic: Duration,
    /// Since 1970. May jump either way.
    pub unix: Duration,
}

/// What the host validator has set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HostSlots {
    /// `None` while the clock moves the tip.
    pub tip: Option<u64>,
    /// Its last rooted slot.
    pub root: Option<u64>,
}

/// The slots that are admitted at one moment, and those that may be given up on.
///
/// The *regular* window is `held_below..=held_above`. Only the slot length changes its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Window {
    /// The oldest slot admitted.
    pub first: u64,
    /// This many slots from `first` on are admitted only in case an RPC's tip is too high.
    pub first_doubt: u64,
    /// Slots below this one are admitted only for the host's root, a silent host, or repair.
    pub held_below: u64,
    /// The current slot.
    pub tip: u64,
    /// Where a log begins if it is still empty: at the tip. A replay has none, and leaves that to its packets.
    pub new_log_floor: Option<u64>,
    /// While the host is silent, this many of the slots up to the tip rest on one leader's signature.
    pub tip_doubt: u64,
    /// If the tip may be too high, the lowest slot that the chain's next block can have. Otherwise `u64::MAX`.
    pub next_block_from: u64,
    /// An RPC or an upstream gives the tip, so it counts only as far as leaders bear it out.
    pub is_tip_doubted: bool,
    /// The chain has surely reached this slot. It is below the tip only while the host is silent.
    pub least_tip: u64,
    /// How many slots the chain has gone past the tip, while the host's silence is too short to move it.
    pub tip_lag: u64,
    /// Slots above this one are admitted only because the host is silent, or an RPC may lag.
    pub held_above: u64,
    /// The newest slot admitted.
    pub last: u64,
    /// The chain may be at the slots past `last` up to this one, since every RPC may lag that far. To refuse
    /// their packets is a loss. It is 0 otherwise.
    pub last_in_doubt: u64,
    /// An open slot below this one expires once its timer has run out.
    pub expire_below: u64,
    /// The chain has passed the slots below this one, so an owed one ends once its timer has run out.
    pub gap_below: u64,
    /// A consumer's slots below this one that the log lacks are lost to it. Never by the clock alone.
    pub lost_below: u64,
    /// A parent that only a consumer knows to be missing ends below this slot, once its timer has run out.
    pub owed_below: u64,
    /// The slots that a consumer has begun are also lost below this one, even while only one leader has signed.
    pub abandon_below: u64,
    /// The clock of the slots' timers: monotonic time, less that in which a member reached no peer.
    pub waited: Duration,
    /// The timers stand still, because this member reaches no peer.
    pub is_cut_off: bool,
    /// How long a slot's timer runs: a window's length.
    pub patience: Duration,
    /// To be logged. `None` until the host has set something in this run.
    pub host: Option<HostSlots>,
    /// How long ago the host set that tip. A slow disk may log it much later.
    pub host_tip_age: Duration,
    /// How many slots a chain that has not halted has made in that time.
    pub slots_since_host_tip: u64,
    /// The host has set no tip for so long that the window stretches ahead.
    pub is_host_silent: bool,
    /// The seats of the slots up to `last`.
    pub seats: Seats,
    /// The length that the tip's slot is set to have.
    pub slot_length: SlotLength,
    /// The time for each round by which the host's tip has really moved, or else `slot_length`.
    pub pace: SlotLength,
}

impl Window {
    /// Admits every slot and gives up on none.
    pub const EVERYTHING: Self = Self {
        first: 0,
        first_doubt: 0,
        held_below: 0,
        tip: 0,
        new_log_floor: None,
        tip_doubt: 0,
        next_block_from: u64::MAX,
        is_tip_doubted: false,
        least_tip: u64::MAX,
        tip_lag: 0,
        held_above: u64::MAX,
        last: u64::MAX,
        last_in_doubt: 0,
        expire_below: 0,
        gap_below: 0,
        lost_below: 0,
        owed_below: 0,
        abandon_below: 0,
        waited: Duration::ZERO,
        is_cut_off: false,
        patience: Duration::ZERO,
        host: None,
        host_tip_age: Duration::ZERO,
        slots_since_host_tip: 0,
        is_host_silent: false,
        seats: Seats::ONE,
        slot_length: SlotLength::DEFAULT,
        pace: SlotLength::DEFAULT,
    };

    /// The default window, with timers that run out at once and gaps only behind it.
    pub fn around(tip: u64) -> Self {
        let (settings, timing) = (WindowSettings::default(), SlotTiming::default());
        let first = tip.saturating_sub(settings.slots_behind(&timing, tip));
        let last = tip + settings.slots_ahead(&timing, tip);
        Self {
            first,
            held_below: first,
            tip,
            new_log_floor: Some(tip),
            held_above: last,
            last,
            expire_below: first,
            lost_below: first,
            gap_below: first,
            ..Self::EVERYTHING
        }
    }

    /// The newest slot whose timer may run. A tip that nothing bears out starts none.
    pub fn current(&self) -> u64 {
        let borne_out = if self.is_tip_doubted { self.next_block_from } else { u64::MAX };
        (self.tip + self.tip_lag).min(borne_out)
    }

    /// Whether the chain may be far past the tip: an RPC or an upstream gives it, or nobody has yet.
    pub fn may_lag(&self) -> bool {
        self.is_tip_doubted || self.tip == 0
    }

    /// The oldest slot that the node looks for.
    pub fn sought_from(&self) -> u64 {
        self.first + self.first_doubt
    }

    /// The slots that are admitted only in case an RPC lags. Nothing shows yet that the chain has reached them.
    pub fn on_trial(&self) -> Range<u64> {
        let end = if self.is_host_silent { 0 } else { self.last.saturating_add(1) };
        self.held_above.saturating_add(1)..end
    }

    /// Whether the slot is in the regular window.
    pub fn is_regular(&self, slot: u64) -> bool {
        (self.held_below..=self.held_above).contains(&slot)
    }
}

/// What a tick goes by. A slot's end is final, so none is judged by a window that is only a guess.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "it is nearly always known, and never stored")]
pub enum WindowState {
    /// The host is to set the tip, and has not done so in this run or an earlier one.
    Unknown {
        /// See [`Window::host`]. It may have a root.
        host: Option<HostSlots>,
    },
    /// The clock or the host has given the tip.
    Known(Window),
}

impl From<Window> for WindowState {
    fn from(window: Window) -> Self {
        Self::Known(window)
    }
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
        /// The tip that it set last.
        tip: u64,
    },
    /// The host validator, which has set no tip yet.
    AwaitingHost,
}

/// How far the window reaches on one side of the tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// So many slots, however long they are.
    Slots(u32),
    /// The slots that cover this time.
    Time(Duration),
}

/// How far the window reaches on either side of the tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WindowSettings {
    /// Behind the tip.
    pub behind: Reach,
    /// Ahead of the tip.
    pub ahead: Reach,
}

impl Default for WindowSettings {
    fn default() -> Self {
        let [behind, ahead] = [60_000, 6_400].map(Duration::from_millis).map(Reach::Time);
        Self { behind, ahead }
    }
}

impl WindowSettings {
    /// A window that is counted in slots.
    pub const fn slots(behind: u32, ahead: u32) -> Self {
        Self { behind: Reach::Slots(behind), ahead: Reach::Slots(ahead) }
    }

    /// How many slots the window has behind `tip`. On a young chain, that counts slots before genesis.
    pub fn slots_behind(self, timing: &SlotTiming, tip: u64) -> u64 {
        match self.behind {
            Reach::Slots(slots) => slots.into(),
            Reach::Time(time) => {
                let before_genesis = time.saturating_sub(timing.start_of(tip));
                let since_genesis = tip - timing.slot_before(tip, time);
                since_genesis + timing.length_at(0).slots_covering(before_genesis)
            }
        }
    }

    /// How long those slots take.
    pub fn time_behind(self, timing: &SlotTiming, tip: u64) -> Duration {
        match self.behind {
            Reach::Slots(slots) => {
                let before_genesis = u64::from(slots).saturating_sub(tip);
                let since_genesis = timing.time_between(tip.saturating_sub(slots.into()), tip);
                since_genesis + timing.length_at(0).time_of(before_genesis)
            }
            Reach::Time(time) => time,
        }
    }

    /// How many slots the window has ahead of `tip`.
    pub fn slots_ahead(self, timing: &SlotTiming, tip: u64) -> u64 {
        match self.ahead {
            Reach::Slots(slots) => slots.into(),
            Reach::Time(time) => timing.slots_covering(tip, time),
        }
    }

    /// The most slots that the regular window ever has, with its tip.
    pub fn most_slots(self, timing: &SlotTiming) -> u64 {
        self.slots_at(timing.shortest())
    }

    /// The most full blocks' worth of bytes that full load brings in the regular window.
    pub fn most_full_blocks(self, timing: &SlotTiming) -> u64 {
        let blocks = |length: SlotLength| length.full_blocks_in(self.slots_at(length));
        timing.changes().iter().map(|change| blocks(change.length).max(1)).max().unwrap_or(1)
    }

    fn slots_at(self, length: SlotLength) -> u64 {
        self.slots_behind(&length.into(), 0) + 1 + self.slots_ahead(&length.into(), 0)
    }
}
