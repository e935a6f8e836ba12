//! The slot length, and the settings whose defaults follow it.

use std::fmt::Display;
use std::str::FromStr;
use std::time::Duration;

use keelway_types::{Reach, SeatChange, SlotTiming, TimingError, WindowSettings};
use serde::de::Error as _;
use serde::{Deserializer, Serializer};

use super::{Settings, sources};

/// A setting whose default follows the slot length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scaled {
    /// `window-behind`, which keeps its length in seconds.
    WindowBehind,
    /// `window-ahead`, likewise.
    WindowAhead,
    /// `memory-limit`, which suits full load in the chain's busiest rounds.
    MemoryLimit,
    /// `log-limit`, likewise.
    LogLimit,
    /// `serve-rate`, likewise.
    ServeRate,
}

impl Scaled {
    const NAMES: [(Self, &str); 5] = [
        (Self::WindowBehind, "window-behind"),
        (Self::WindowAhead, "window-ahead"),
        (Self::MemoryLimit, "memory-limit"),
        (Self::LogLimit, "log-limit"),
        (Self::ServeRate, "serve-rate"),
    ];

    fn is_default_in(self, settings: &Settings) -> bool {
        let value = |settings: &Settings| match self {
            Self::WindowBehind => settings.window_behind.into(),
            Self::WindowAhead => settings.window_ahead.into(),
            Self::MemoryLimit => settings.memory_limit.0,
            Self::LogLimit => settings.log_limit.0,
            Self::ServeRate => settings.serve_rate.0,
        };
        value(settings) == value(&Settings::default())
    }
}

impl Settings {
    /// The length of every slot. It is the default if [`validate`](Self::validate) refuses
    /// `slot_ms` or `proposers`.
    pub fn slot_timing(&self) -> SlotTiming {
        self.checked_timing().unwrap_or_default()
    }

    /// The error names the setting. The changes that an upstream gives for `slot_ms` carry their own seats.
    pub(super) fn checked_timing(&self) -> Result<SlotTiming, (&'static str, TimingError)> {
        let rounds = SlotTiming::new(self.slot_ms.clone()).map_err(|error| ("slot-ms", error))?;
        if self.slot_ms_from_upstream && self.proposers == [SeatChange::default()] {
            Ok(rounds)
        } else if self.slot_ms.iter().any(|change| change.length.seats() > 1) {
            Err(("slot-ms", TimingError::Syntax))
        } else {
            rounds.with_seats(self.proposers.clone()).map_err(|error| ("proposers", error))
        }
    }

    /// The first slot of the round that the clock is in, at `unix` after 1970.
    pub fn slot_at(&self, unix: Duration) -> u64 {
        self.slot_timing().slot_at(unix.saturating_sub(Duration::from_millis(self.genesis_unix_ms)))
    }

    /// How far the window reaches.
    pub fn window(&self) -> WindowSettings {
        let default = WindowSettings::default();
        let count = |setting, slots| (!self.follows_slots(setting)).then_some(Reach::Slots(slots));
        WindowSettings {
            behind: count(Scaled::WindowBehind, self.window_behind).unwrap_or(default.behind),
            ahead: count(Scaled::WindowAhead, self.window_ahead).unwrap_or(default.ahead),
        }
    }

    /// Raises the default sizes to suit the slot length. Reading a file or flags does this, and so does a start.
    pub fn scaled_to_slots(mut self) -> Self {
        let (given, busiest) = (self.clone(), self.slot_timing().busiest());
        for (setting, size) in [
            (Scaled::MemoryLimit, &mut self.memory_limit),
            (Scaled::LogLimit, &mut self.log_limit),
            (Scaled::ServeRate, &mut self.serve_rate),
        ] {
            if given.follows_slots(setting) {
                size.0 = busiest.scale(size.0);
            }
        }
        self
    }

    /// Pins the settings that were given with their default value, and scales the rest.
    pub(super) fn scaled_unless(mut self, is_given: impl Fn(&str) -> bool) -> Self {
        let given = Scaled::NAMES.into_iter().filter(|(_, name)| is_given(name));
        self.pinned = given.map(|(it, _)| it).filter(|it| it.is_default_in(&self)).collect();
        self.is_slot_ms_pinned |=
            (is_given("slot-ms") || is_given("proposers")) && self.takes_timing_from_upstream();
        self.scaled_to_slots()
    }

    pub(super) fn is_pinned(&self, name: &str) -> bool {
        self.is_slot_ms_pinned && name == "slot-ms"
            || self.pinned.iter().any(|&setting| Scaled::NAMES.contains(&(setting, name)))
    }

    /// What a file with only this chain's `slot-ms` and `proposers` would give the other settings.
    pub(super) fn defaults_for_slots(&self) -> Self {
        let Self { slot_ms, proposers, slot_ms_from_upstream, .. } = self.clone();
        let scaled = Self { slot_ms, proposers, slot_ms_from_upstream, ..Self::default() };
        let Self { memory_limit, log_limit, serve_rate, .. } = scaled.scaled_to_slots();
        Self { memory_limit, log_limit, serve_rate, ..Self::default() }
    }

    /// Whether `name` is a size that has the default for this chain's slots.
    pub(crate) fn has_scaled_default(&self, name: &str) -> bool {
        let defaults = self.defaults_for_slots();
        match name {
            "memory-limit" => self.memory_limit == defaults.memory_limit,
            "log-limit" => self.log_limit == defaults.log_limit,
            "serve-rate" => self.serve_rate == defaults.serve_rate,
            _ => false,
        }
    }

    fn follows_slots(&self, setting: Scaled) -> bool {
        setting.is_default_in(self) && !self.pinned.contains(&setting)
    }
}

/// Writes `slot-ms` or `proposers` as in `[400, "200@5000"]`.
pub(super) fn serialize<S: Serializer>(changes: &[impl Display], to: S) -> Result<S::Ok, S::Error> {
    let value = |text: String| text.parse().map_or(toml::Value::String(text), toml::Value::Integer);
    to.collect_seq(changes.iter().map(|change| value(change.to_string())))
}

pub(super) fn deserialize<'de, D: Deserializer<'de>, T: FromStr<Err = TimingError>>(
    from: D,
) -> Result<Vec<T>, D::Error> {
    let parse = |value: toml::Value| match value {
        toml::Value::String(text) => text.parse(),
        other => other.to_string().parse(),
    };
    sources::one_or_many(from)?.into_iter().map(|it| parse(it).map_err(D::Error::custom)).collect()
}
