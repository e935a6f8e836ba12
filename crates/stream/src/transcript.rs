//! A log's events exactly as they were logged, for a reader that is the log's own writer.
//!
//! A [`Subscription`](crate::Subscription) keeps its state in a cursor of bounded size, and so takes
//! old holes for ended slots. A transcript has no such state, and can't resume.

use std::ops::ControlFlow;

use bytes::Bytes;
use keelway_fragment::WholeSet;
use keelway_ledger::{Checkpoint, LedgerError};
use keelway_log::{LogError, LogReader, Position};
use keelway_proto::{self as proto, Kind};
use keelway_sequencer::SequencerSnapshot;
use keelway_types::{Event, Record, SlotSet, decode_fragments};

use crate::select::{bytes_of, range_of};
use crate::walk::{replay_start, walk};

/// About 512 KiB of ranges.
const EVENTS_PER_BATCH: usize = 16;

/// Reads every event from one on, and before that the earlier events of some slots.
pub struct Transcript {
    log: LogReader,
    next: Position,
    /// Every event from this one on is given.
    next_seq: u64,
    /// The slots whose earlier events are given, if the log has them all. `None` stands for every slot.
    earlier: Option<SlotSet>,
    before: SequencerSnapshot,
}

impl Transcript {
    /// Begins at event `first_seq`, which is no earlier than `segment`. The `earlier` slots must not have
    /// closed before that segment.
    pub fn open(
        log: LogReader,
        (segment, first_seq): (u64, u64),
        earlier: Option<SlotSet>,
    ) -> Result<Self, LedgerError> {
        let segment = if earlier.is_some() { segment } else { 0 }.max(log.segments().start);
        let next = replay_start(&log, segment, &Checkpoint::read(&log, segment)?.sequencer);
        let before = Checkpoint::read(&log, next.segment())?.sequencer;
        Ok(Self { log, next, next_seq: first_seq, earlier, before })
    }

    /// The next durable events. Empty at the end of the log.
    pub fn read(&mut self) -> Result<Vec<proto::Event>, LedgerError> {
        let (Self { log, next, next_seq, earlier, before }, mut events) = (self, Vec::new());
        let oldest = Position::start_of(log.segments().start);
        if *next < oldest
            && Checkpoint::read(log, oldest.segment())?.sequencer.next_seq <= *next_seq
        {
            *next = oldest;
        }
        walk(log, next, |position, record| {
            let &Record::Event { seq, unix_us, event } = record else {
                return Ok(ControlFlow::Continue(()));
            };
            let is_wanted = |slot| {
                !before.has_begun(slot) && earlier.as_ref().is_none_or(|slots| slots.contains(slot))
            };
            if seq >= *next_seq || event.slot().is_some_and(is_wanted) {
                let kind = Some(kind_of(log, position, event)?);
                events.push(proto::Event { seq, unix_us, kind, ..proto::Event::default() });
                *next_seq = (seq + 1).max(*next_seq);
            }
            let is_full = events.len() >= EVENTS_PER_BATCH;
            Ok(if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok(events)
    }
}

fn kind_of(log: &LogReader, position: Position, event: Event) -> Result<Kind, LogError> {
    Ok(match event {
        Event::Range { root, parent_slot, set, ready_unix_us, .. } => {
            let whole = WholeSet::from_image(log.blob(set)?).ok().filter(|it| *it.root() == root);
            let whole = whole.ok_or_else(|| log.damaged(set))?;
            Kind::Range(proto::Range { parent_slot, ready_unix_us, ..range_of(&whole) })
        }
        Event::Block { slot, id, parent_slot, parent_id, bytes, .. } => {
            let (id, parent_id) = (bytes_of(id), bytes_of(parent_id));
            Kind::Block(proto::Block { slot, id, parent_slot, parent_id, bytes })
        }
        Event::Late { slot, id, parent_slot, parent_id } => {
            let (id, parent_id) = (bytes_of(id), bytes_of(parent_id));
            Kind::Late(proto::Late { slot, id, parent_slot, parent_id, maybe_had: false })
        }
        Event::Abandoned { slot, reason } => Kind::Abandoned(proto::Abandoned {
            slot,
            reason: reason.to_string(),
            ..Default::default()
        }),
        Event::Conflict { slot, set, kind } => {
            let proof =
                decode_fragments(&log.blob(position)?).map_err(|_| log.damaged(position))?;
            let (kind, proof) = (kind.to_string(), proof.into_iter().map(Bytes::from).collect());
            Kind::Conflict(proto::Conflict { slot, set, kind, proof, maybe_had: false })
        }
        Event::Drop { slot, set, reason, held, k } => {
            let (reason, held, needed) = (reason.to_string(), held.into(), k.map(u32::from));
            Kind::Drop(proto::DroppedSet { slot, set, reason, held, needed, maybe_had: false })
        }
        Event::Overload { socket_drops, turned_away } => Kind::Overload(proto::Overload {
            lost_at_socket: socket_drops,
            turned_away,
            maybe_had: false,
        }),
        Event::Restart => Kind::Restart(proto::Restart::default()),
        Event::Gap { start, end } => {
            let last_slot = end.saturating_sub(1);
            Kind::Gap(proto::Gap { first_slot: start, last_slot, maybe_had: false })
        }
    })
}
