//! A log's events exactly as they were logged, for a reader that is the log's own writer.
//!
//! A [`Subscription`](crate::Subscription) keeps its state in a cursor of bounded size, and so takes
//! old holes for ended slots. A transcript has no such state, and can't resume.
//!
//! Only a slot with a set that is torn, or that its leader did not sign, ends otherwise than it was logged.

use std::collections::{BTreeMap, btree_map::Entry};
use std::ops::ControlFlow;

use keelway_fragment::{WholeSet, running_root};
use keelway_ledger::{Checkpoint, LedgerError, Signers};
use keelway_log::{LogError, LogReader, Position};
use keelway_proto::{self as proto, Kind};
use keelway_sequencer::SequencerSnapshot;
use keelway_types::{AbandonReason, Event, Record, SlotSet, decode_fragments};

use crate::archive::has_torn_set;
use crate::select::{LOST, Logged, alpenglow_of, bytes_of, conflict_of, logged_range};
use crate::walk::{replay_start, walk};

/// About 512 KiB of ranges.
const EVENTS_PER_BATCH: usize = 16;

/// Reads every event from one on, and before that the earlier events of some slots.
pub struct Transcript {
    log: LogReader,
    telling: Telling,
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
        signers: Signers,
        (segment, first_seq): (u64, u64),
        earlier: Option<SlotSet>,
    ) -> Result<Self, LedgerError> {
        let segment = if earlier.is_some() { segment } else { 0 }.max(log.segments().start);
        let next = replay_start(&log, segment, &Checkpoint::read(&log, segment)?.sequencer);
        let before = Checkpoint::read(&log, next.segment())?.sequencer;
        let (held, cut_short, awaited) = Default::default();
        let telling = Telling { log: log.clone(), signers, held, cut_short, awaited };
        Ok(Self { log, telling, next, next_seq: first_seq, earlier, before })
    }

    /// The next durable events. Empty at the end of the log.
    pub fn read(&mut self) -> Result<Vec<proto::Event>, LedgerError> {
        let Self { log, telling, next, next_seq, earlier, before } = self;
        let mut events = Vec::new();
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
                let logged = Logged { position, seq, unix_us, event };
                telling.take(logged, seq >= *next_seq, &mut events)?;
                *next_seq = (seq + 1).max(*next_seq);
            }
            let is_full = events.len() >= EVENTS_PER_BATCH;
            Ok(if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        for slot in Vec::from_iter(telling.held.keys().copied()) {
            telling.release(slot, &mut events)?;
        }
        let whole = telling.awaited.extract_if(.., |&slot, _| !has_torn_set(log, slot));
        events.extend(whole.map(|(_, late)| late));
        Ok(events)
    }
}

/// Turns logged events into those that the reader gets.
struct Telling {
    log: LogReader,
    signers: Signers,
    /// Earlier events from a torn set's range on. They wait, since this run may bring that set.
    held: BTreeMap<u64, Vec<Logged>>,
    /// The slots of which a range could not be given.
    cut_short: SlotSet,
    /// The `late` events of those slots' blocks, which wait for a torn set.
    awaited: BTreeMap<u64, proto::Event>,
}

impl Telling {
    fn take(
        &mut self,
        logged: Logged,
        is_new: bool,
        events: &mut Vec<proto::Event>,
    ) -> Result<(), LogError> {
        let Logged { position, seq, unix_us, event } = logged;
        if let Some(slot) = event.slot().filter(|_| is_new) {
            self.release(slot, events)?;
        }
        let Self { log, signers, held, cut_short, awaited } = self;
        let stamped = |kind| proto::Event { seq, unix_us, kind, ..proto::Event::default() };
        let kind = match event {
            Event::Range { slot, .. } if cut_short.contains(slot) => None,
            Event::Block { slot, id, parent_slot, parent_id, alpenglow, .. }
                if cut_short.contains(slot) =>
            {
                let late = Event::Late { slot, id, parent_slot, parent_id, alpenglow };
                if !signers.has_refused(slot, ..position) {
                    awaited.insert(slot, stamped(kind_of(log, signers, position, late)?));
                }
                None
            }
            Event::Range { slot, .. } if is_new && held.remove(&slot).is_some() => {
                Some(abandoned(slot, LOST.into()))
            }
            Event::Range { slot, .. } | Event::Block { slot, .. }
                if held.contains_key(&slot) || (!is_new && is_torn(log, event)) =>
            {
                held.entry(slot).or_default().push(logged);
                None
            }
            _ => kind_of(log, signers, position, event)?,
        };
        if let Some(Kind::Abandoned(proto::Abandoned { slot, .. })) = kind {
            held.remove(&slot);
            if matches!(event, Event::Range { .. }) {
                cut_short.insert(slot);
            }
        }
        events.extend(kind.map(|kind| stamped(Some(kind))));
        Ok(())
    }

    /// Gives the slot's held events, if their first set is back and none has been trimmed.
    fn release(&mut self, slot: u64, events: &mut Vec<proto::Event>) -> Result<(), LogError> {
        let Entry::Occupied(held) = self.held.entry(slot) else { return Ok(()) };
        let oldest = Position::start_of(self.log.segments().start);
        let is_trimmed = |it: &Logged| matches!(it.event, Event::Range { set, .. } if set < oldest);
        if is_torn(&self.log, held.get()[0].event) || held.get().iter().any(is_trimmed) {
            return Ok(());
        }
        held.remove().into_iter().try_for_each(|logged| self.take(logged, false, events))
    }
}

fn is_torn(log: &LogReader, event: Event) -> bool {
    matches!(event, Event::Range { set, .. } if log.torn().iter().any(|it| it.position == set))
}

fn abandoned(slot: u64, reason: String) -> Kind {
    Kind::Abandoned(proto::Abandoned { slot, reason, ..Default::default() })
}

/// `None` for a conflict between another key's sets.
fn kind_of(
    log: &LogReader,
    signers: &Signers,
    position: Position,
    event: Event,
) -> Result<Option<Kind>, LogError> {
    Ok(Some(match event {
        Event::Range { slot, root, chained_root, set, .. } => {
            let image = match log.blob(set) {
                Err(LogError::Torn { .. }) => return Ok(Some(abandoned(slot, LOST.into()))),
                image => image?,
            };
            let whole = WholeSet::from_image(image).ok();
            let whole = whole.filter(|it| running_root::is_of(it, &chained_root, &root));
            let whole = whole.ok_or_else(|| log.damaged(set))?;
            if !signers.admits_set(set, &whole) {
                return Ok(Some(abandoned(slot, AbandonReason::Diverged.to_string())));
            }
            Kind::Range(logged_range(&event, &whole))
        }
        Event::Block { slot, id, parent_slot, parent_id, bytes, alpenglow, .. } => {
            let (id, parent_id) = (bytes_of(id), bytes_of(parent_id));
            Kind::Block(proto::Block {
                slot,
                id,
                parent_slot,
                parent_id,
                bytes,
                alpenglow: alpenglow.map(alpenglow_of),
            })
        }
        Event::Late { slot, id, parent_slot, parent_id, alpenglow } => {
            let (id, parent_id) = (bytes_of(id), bytes_of(parent_id));
            Kind::Late(proto::Late {
                slot,
                id,
                parent_slot,
                parent_id,
                maybe_had: false,
                alpenglow: alpenglow.map(alpenglow_of),
            })
        }
        Event::Abandoned { slot, reason } => abandoned(slot, reason.to_string()),
        Event::Conflict { slot, set, kind } => {
            let proof =
                decode_fragments(&log.blob(position)?).map_err(|_| log.damaged(position))?;
            if !signers.admits_fragments(position, &proof)
                || signers.has_refused(slot, ..position) && proof.is_empty()
            {
                return Ok(None);
            }
            Kind::Conflict(conflict_of(slot, set, kind, proof))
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
    }))
}
