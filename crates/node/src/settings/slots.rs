//! The slot length, and the settings whose defaults follow it.

use std::time::Duration;

use keelway_types::{Reach, SlotChange, SlotTiming, WindowSettings};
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
    /// `memory-limit`, which suits full blocks in the chain's shortest slots.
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
    /// The length of every slot. It is the default if [`validate`](Self::validate) refuses `slot_ms`.
    pub fn slot_timing(&self) -> SlotTiming {
        SlotTiming::new(self.slot_ms.iter().copied()).unwrap_or_default()
    }

    /// The slot that the clock is in, at `unix` after 1970.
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
        let (given, shortest) = (self.clone(), self.slot_timing().shortest());
        for (setting, size) in [
            (Scaled::MemoryLimit, &mut self.memory_limit),
            (Scaled::LogLimit, &mut self.log_limit),
            (Scaled::ServeRate, &mut self.serve_rate),
        ] {
            if given.follows_slots(setting) {
                size.0 = shortest.scale(size.0);
            }
        }
        self
    }

    /// Pins the settings that were given with their default value, and scales the rest.
    pub(super) fn scaled_unless(mut self, is_given: impl Fn(&str) -> bool) -> Self {
        let given = Scaled::NAMES.into_iter().filter(|(_, name)| is_given(name));
        self.pinned = given.map(|(it, _)| it).filter(|it| it.is_default_in(&self)).collect();
        self.is_slot_ms_pinned |= is_given("slot-ms") && self.takes_timing_from_upstream();
        self.scaled_to_slots()
    }

    pub(super) fn is_pinned(&self, name: &str) -> bool {
        self.is_slot_ms_pinned && name == "slot-ms"
            || self.pinned.iter().any(|&setting| Scaled::NAMES.contains(&(setting, name)))
    }

    /// What a file with only this chain's `slot-ms` would give the other settings.
    pub(super) fn defaults_for_slots(&self) -> Self {
        let scaled = Self { slot_ms: self.slot_ms.clone(), ..Self::default() }.scaled_to_slots();
        Self { slot_ms: Self::default().slot_ms, ..scaled }
    }

    fn follows_slots(&self, setting: Scaled) -> bool {
        setting.is_default_in(self) && !self.pinned.contains(&setting)
    }
}

/// Writes `slot-ms` as in `[400, "200@5000"]`.
pub(super) fn serialize<S: Serializer>(changes: &[SlotChange], to: S) -> Result<S::Ok, S::Error> {
    to.collect_seq(changes.iter().map(|change| match change.from_slot {
        0 => toml::Value::Integer(change.length.ms() as i64),
        _ => toml::Value::String(change.to_string()),
    }))
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<SlotChange>, D::Error> {
    let parse = |value: toml::Value| match value {
        toml::Value::String(text) => text.parse(),
        other => other.to_string().parse(),
    };
    sources::one_or_many(from)?.into_iter().map(|it| parse(it).map_err(D::Error::custom)).collect()
}
