//! How many bytes of old blocks may be logged before a trim comes near a consumer's place.
//! Catching up and followers' ancestors both go by this.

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
pub fn for_ancestors(core: &Core) -> Option<u64> {
    let reading = || core.feed.places().oldest_reading(core.reader.segments().start);
    for_catching_up(core).or_else(|| Some(before(core, reading()?)))
}

fn before(core: &Core, segment: u64) -> u64 {
    let (room, usual) = (core.reader.room(), segment_bytes(&core.settings));
    let (newest, capacity) = (usual.max(core.reader.end().offset().into()), room.capacity_bytes());
    // The log keeps a spare file, and the consumer may be a segment behind what it was sent.
    let taken = room.sealed_bytes_from(segment.saturating_sub(1)) + newest + usual;
    capacity.saturating_sub(taken + margin_bytes(core))
}
