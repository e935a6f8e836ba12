//! Whether a full log should take a block from behind the window.
//!
//! The log trims in the order of arrival. A long chain of ancestors could thus push out the live
//! blocks, and then each other. So an old block may push out only older slots.

use std::ops::RangeInclusive;

use keelway_ledger::Checkpoint;
use keelway_log::LogReader;

/// One is the log's spare file. The others allow for segments of unusual size, and for blocks
/// that are logged at the same time.
const RESERVED_SEGMENTS: u64 = 3;

/// Whether the log can take so many more bytes, and still have trimmed none of the `newer` slots.
/// It reads the disk.
pub fn has_room_for_old_block(
    log: &LogReader,
    usual_segment_bytes: u64,
    block_bytes: u64,
    newer: RangeInclusive<u64>,
) -> bool {
    let (room, segments) = (log.room(), log.segments());
    let newest_bytes = usual_segment_bytes.max(log.end().offset().into());
    let needed = newest_bytes + RESERVED_SEGMENTS * usual_segment_bytes + block_bytes;
    let fits = |&first: &u64| room.sealed_bytes_from(first) + needed <= room.capacity_bytes();
    // A checkpoint that is damaged, or was trimmed meanwhile, gives way to the next.
    let mut kept = segments.filter(fits).flat_map(|first| Checkpoint::read(log, first));
    kept.next().is_some_and(|Checkpoint { sequencer: trimmed, .. }| {
        let mut runs = trimmed.open.runs().chain(trimmed.ended.runs()).chain(trimmed.closed.runs());
        !runs.any(|run| run.start() <= newer.end() && newer.start() <= run.end())
    })
}
