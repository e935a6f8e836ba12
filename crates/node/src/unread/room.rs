//! How many bytes of old blocks may be logged before a trim comes near a consumer's place.
//! Catching up and followers' ancestors both go by this.

use keelway_api::{LeftOff, TIME_TO_READ};
use keelway_log::Options;

use crate::Settings;
use crate::core::Core;

/// This part of the log is left for the live blocks that come before a far consumer reads on.
const MARGIN_ONE_IN: u64 = 8;

pub fn segment_bytes(settings: &Settings) -> u64 {
    Options::new(settings.chain_version, settings.log_limit.0).segment_bytes
}

/// Oldest first.
pub fn places(core: &Core) -> Vec<LeftOff> {
    core.feed.places().since(core.reader.segments().start)
}

/// A consumer could read nothing while the node was down, so each gets its time after a start.
pub fn spares_every_place(core: &Core) -> bool {
    core.clock.monotonic() < TIME_TO_READ
}

/// The room before a place in this segment. Without one, there is no limit.
pub fn before(core: &Core, segment: Option<u64>) -> u64 {
    let Some(segment) = segment else { return u64::MAX };
    let (room, usual) = (core.reader.room(), segment_bytes(&core.settings));
    let newest = usual.max(core.reader.end().offset().into());
    let capacity = room.capacity_bytes();
    // The log keeps a spare file, and the consumer may be a segment behind what it was sent.
    let taken = room.sealed_bytes_from(segment.saturating_sub(1)) + newest + usual;
    capacity.saturating_sub(taken + capacity / MARGIN_ONE_IN)
}

pub fn before_known(core: &Core) -> u64 {
    before(core, places(core).first().map(|it| it.segment))
}

pub fn before_awaited(core: &Core) -> u64 {
    before(core, places(core).iter().find(|it| it.is_awaited()).map(|it| it.segment))
}

/// An ancestor without room is given unlogged, which delays nobody. So a consumer that reads on is always spared.
pub fn for_ancestors(core: &Core) -> u64 {
    if spares_every_place(core) { before_known(core) } else { before_awaited(core) }
}
