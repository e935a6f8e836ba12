//! How many bytes of old blocks may be logged before a trim comes near a consumer's place.
//! Catching up and followers' ancestors both go by this.

use std::collections::VecDeque;
use std::time::Duration;

use keelway_api::NamedPlace;
use keelway_log::Options;

use crate::Settings;
use crate::core::Core;

/// This part of the log is left for the live blocks that come before a far consumer reads on.
const MARGIN_ONE_IN: u64 = 8;
/// A consumer could read nothing while the node was down, so each place is spared for this long after a start.
const TIME_TO_RETURN: Duration = Duration::from_secs(30);

pub fn segment_bytes(settings: &Settings) -> u64 {
    Options::new(settings.chain_version, settings.log_limit.0).segment_bytes
}

/// Where consumers will read on, oldest first.
pub fn places(core: &Core) -> Vec<NamedPlace> {
    core.feed.places().since(core.reader.segments().start)
}

pub fn time_to_return(core: &Core) -> Duration {
    TIME_TO_RETURN.saturating_sub(core.clock.monotonic())
}

pub fn margin_bytes(core: &Core) -> u64 {
    core.reader.room().capacity_bytes() / MARGIN_ONE_IN
}

/// `None` if no place is spared.
pub fn for_catching_up(core: &Core) -> Option<u64> {
    (!time_to_return(core).is_zero()).then_some(())?;
    Some(before(core, places(core).first()?.segment))
}

/// An ancestor without room is given unlogged, which delays nobody. So a connected consumer is always spared.
pub fn for_ancestors(core: &Core) -> u64 {
    let reading = || core.feed.places().oldest_reading(core.reader.segments().start);
    for_catching_up(core).or_else(|| Some(before(core, reading()?))).unwrap_or(u64::MAX)
}

/// For ancestors that catching up has left alone. Each consumer's place is spared, also if it is away, and so
/// is all that was logged too lately for an unknown one to have come for it.
pub fn past_repair(core: &Core) -> u64 {
    let recent = core.unread.recent.lock().first_segment();
    let before_places = places(core).first().map_or(u64::MAX, |it| before(core, it.segment));
    // Segments differ in size, so a trim may come early. What it frees is no new room.
    let slack = 2 * segment_bytes(&core.settings);
    let is_kept = recent >= core.reader.segments().start;
    before_places.min(if is_kept { until_trim_of(core, recent).saturating_sub(slack) } else { 0 })
}

/// The oldest segment that consumers could not yet have read, at moments that span [`TIME_TO_RETURN`].
pub(super) struct Recent(VecDeque<(Duration, u64)>);

impl Recent {
    pub fn from_segment(segment: u64) -> Self {
        Self([(Duration::ZERO, segment)].into())
    }

    pub fn note(&mut self, now: Duration, segment: u64) {
        self.0.push_back((now, segment));
        while self.0[1].0 + TIME_TO_RETURN <= now {
            self.0.pop_front();
        }
    }

    fn first_segment(&self) -> u64 {
        self.0.iter().map(|it| it.1).min().unwrap_or(0)
    }
}

fn before(core: &Core, segment: u64) -> u64 {
    // The consumer may be a segment behind what it was sent.
    until_trim_of(core, segment.saturating_sub(1)).saturating_sub(margin_bytes(core))
}

fn until_trim_of(core: &Core, segment: u64) -> u64 {
    let (room, usual) = (core.reader.room(), segment_bytes(&core.settings));
    let (newest, capacity) = (usual.max(core.reader.end().offset().into()), room.capacity_bytes());
    // The log keeps a spare file.
    let taken = room.sealed_bytes_from(segment) + newest + usual;
    capacity.saturating_sub(taken)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_segment_is_recent_until_consumers_have_had_the_time_to_return() {
        let mut recent = Recent::from_segment(100);
        for second in 1..100 {
            recent.note(Duration::from_secs(second), 100 + second);
            let expected = 100 + second.saturating_sub(TIME_TO_RETURN.as_secs());
            assert_eq!(recent.first_segment(), expected);
        }
    }
}
