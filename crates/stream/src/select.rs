//! What one consumer gets of one logged event.
//!
//! On the log that its cursor came from, that is the event itself. On another, ranges that it already
//! has are left out, and a slot that can't go on from its position is abandoned for it alone. A
//! block of a slot that has ended for it without one becomes `late`.
//!
//! A call that fails leaves the cursor as it was.

use std::ops::RangeInclusive;

use bytes::Bytes;
use keelway_ancestry::NO_ID;
use keelway_ancestry::SlotSet;
use keelway_fragment::alpenglow::Alpenglow;
use keelway_fragment::{Root, SetKey, WholeSet, running_root};
use keelway_ledger::Signers;
use keelway_log::{LogError, LogReader, Position};
use keelway_proto::{self as proto, Kind};
use keelway_sequencer::SequencerSnapshot;
use keelway_types::{AbandonReason, ConflictKind, Event, decode_fragments};

use crate::{
    archive::{Archive, has_torn_version},
    cursor::{Backlog, Cursor, Fit, Loss, OpenSlot, Refused},
    fault::{Fault, oldest_checkpoint},
};

/// The new log has another version of the slot, or the slot's sets are not by its leader.
pub(crate) const DIVERGED: &str = "diverged";
/// The new log can't supply the rest of the slot.
pub(crate) const LOST: &str = "lost";

/// An event with what the log knows about it.
pub(crate) struct Logged {
    pub position: Position,
    pub seq: u64,
    pub unix_us: u64,
    pub event: Event,
}

impl Logged {
    /// The slot whose whole block it announces.
    pub fn slot_of_block(&self) -> Option<u64> {
        self.event.slot().filter(|_| matches!(self.event, Event::Block { .. } | Event::Late { .. }))
    }
}

enum Choice {
    Skip,
    Give(Kind),
    Abandon { slot: u64, reason: &'static str },
}

/// Moves the cursor past `logged`, and returns what the consumer gets for it, without a cursor. `run` is the
/// mark of the node's present run, and `trimmed` the state where the consumer's part of the log begins.
pub(crate) fn select(
    log: &LogReader,
    run: u64,
    archive: &Archive,
    trimmed: &SequencerSnapshot,
    cursor: &mut Cursor,
    logged: &Logged,
) -> Result<Option<proto::Event>, Fault> {
    let Logged { seq, unix_us, .. } = *logged;
    let choice = if is_wanted(cursor, logged) {
        let choice = choose(log, run, archive, trimmed, cursor, logged)?;
        match logged.event {
            Event::Gap { start, end } if start < end => cursor.doubt_forgotten_of(start..=end - 1),
            Event::Abandoned { slot, .. } => cursor.doubt_forgotten_of(slot..=slot),
            _ => {}
        }
        choice
    } else {
        Choice::Skip
    };
    cursor.pass(seq, unix_us);
    Ok(match choice {
        Choice::Skip => None,
        Choice::Give(kind) => {
            note_links(cursor, &kind);
            Some(proto::Event { seq, unix_us, cursor: String::new(), kind: Some(kind) })
        }
        Choice::Abandon { slot, reason } => Some(abandon(cursor, slot, reason)),
    })
}

/// Ends in silence the slots below the consumer's start that another log had begun before the consumer did.
pub(crate) fn leave_out_the_past(cursor: &mut Cursor, logged: &Logged) {
    if cursor.is_before_its_time(logged.unix_us) {
        match logged.event {
            Event::Gap { start, end } if start < end => {
                let ended = cursor.end_before_start(start..=end - 1);
                cursor.note_lacked_at_start(&ended);
            }
            Event::Abandoned { slot, reason: AbandonReason::Expired }
                if cursor.is_below_start(slot) =>
            {
                cursor.end_before_start(slot..=slot);
                cursor.note_lacked_at_start(&SlotSet::from_iter([slot]));
            }
            Event::Range { slot, .. }
            | Event::Block { slot, .. }
            | Event::Abandoned { slot, .. }
            | Event::Late { slot, .. } => _ = cursor.end_before_start(slot..=slot),
            _ => {}
        }
    }
}

/// The next event of its own that the consumer must get before [`select`] may give it `logged`.
pub(crate) fn precede(cursor: &mut Cursor, logged: &Logged) -> Option<proto::Event> {
    is_wanted(cursor, logged).then_some(())?;
    let is_late = matches!(logged.event, Event::Late { .. });
    let own_gap =
        |cursor: &mut Cursor, slot| cursor.unnamed_for_block(slot, is_late).map(Loss::Gap);
    let loss = match logged.event {
        // The consumer may have some of its slots from another log. `select` gives the last piece.
        Event::Gap { start, end } if start < end => {
            match &cursor.losses_in_gap(start..=end - 1)[..] {
                [] | [Loss::Gap(_)] => None,
                [first, ..] => Some(first.clone()),
            }
        }
        // Ranges would be wrong after a gap, and a bare `late` without one. This is right either way.
        Event::Range { slot, .. } if cursor.is_unlisted_hole(slot) => {
            let gap = tell_loss(cursor, Loss::Gap(slot..=slot));
            cursor.note_told(slot..=slot, true);
            return Some(gap);
        }
        Event::Block { slot, id, end, .. } => match cursor.open.get(&slot) {
            Some(at) if (!at.is_untouched() || at.orphaned) && !at.is_at(end, &id) => {
                let reason = if at.is_before(end) { LOST } else { DIVERGED };
                return Some(abandon(cursor, slot, reason));
            }
            _ => own_gap(cursor, slot),
        },
        // A consumer that came from another log may have missed the slot's ending here.
        Event::Late { slot, .. } => {
            let ending = cursor.losses_in(slot..=slot).pop();
            ending.filter(|it| !matches!(it, Loss::Doubt(_))).or_else(|| own_gap(cursor, slot))
        }
        _ => None,
    };
    Some(tell_loss(cursor, loss?))
}

/// Ends slots for this consumer alone.
pub(crate) fn tell_loss(cursor: &mut Cursor, loss: Loss) -> proto::Event {
    match loss {
        Loss::OpenSlot(slot) => abandon(cursor, slot, LOST),
        Loss::Gap(slots) => {
            cursor.doubt_under_own_gap(&slots);
            let gap = gap(&slots, cursor.may_have_had_gap(*slots.start()));
            end_alone(cursor, slots, gap)
        }
        Loss::Doubt(slots) => end_alone(cursor, slots.clone(), gap(&slots, true)),
    }
}

/// Ends the next slot that an earlier log has proved a conflict of, if there is one.
pub(crate) fn end_condemned(cursor: &mut Cursor) -> Option<proto::Event> {
    let slot = cursor.next_condemned()?;
    Some(abandon(cursor, slot, AbandonReason::Conflict.into()))
}

fn abandon(cursor: &mut Cursor, slot: u64, reason: &str) -> proto::Event {
    let at = cursor.open.get(&slot).copied().unwrap_or_default();
    let (end, root_prefix) = (at.next_index, Bytes::copy_from_slice(&at.last_root));
    let abandoned = proto::Abandoned { slot, reason: reason.into(), end, root_prefix };
    end_alone(cursor, slot..=slot, Kind::Abandoned(abandoned))
}

/// Notes what an event that the consumer gets says of the slots that it is owed.
fn note_links(cursor: &mut Cursor, kind: &Kind) {
    match kind {
        Kind::Range(range) => cursor.note_range(range.slot),
        Kind::Late(late) if late.maybe_had => cursor.note_ended([late.slot..=late.slot]),
        Kind::Block(proto::Block { slot, parent_slot, parent_id, .. })
        | Kind::Late(proto::Late { slot, parent_slot, parent_id, .. }) => {
            let has_parent = **parent_id != NO_ID || cursor.knows_block_below(*slot);
            cursor.note_block(*slot, has_parent.then_some(*parent_slot));
        }
        Kind::Abandoned(proto::Abandoned { slot, reason, .. }) => {
            let may_come_late =
                [AbandonReason::Expired.into(), LOST, DIVERGED].contains(&&reason[..]);
            cursor.note_blockless(*slot..=*slot, may_come_late);
        }
        Kind::Gap(gap) => cursor.note_blockless(gap.first_slot..=gap.last_slot, !gap.maybe_had),
        // The chain may run through a version with another parent.
        Kind::Conflict(conflict) => cursor.note_unknown_parent(conflict.slot..=conflict.slot),
        _ => {}
    }
}

/// The slot of an event that says what its leader made of it.
pub(crate) fn slot_of_verdict(kind: &Kind) -> Option<u64> {
    match *kind {
        Kind::Block(proto::Block { slot, .. })
        | Kind::Late(proto::Late { slot, .. })
        | Kind::Abandoned(proto::Abandoned { slot, .. })
        | Kind::Conflict(proto::Conflict { slot, .. }) => Some(slot),
        _ => None,
    }
}

/// An event of the consumer's own, which ends these slots for it whatever the log goes on to say.
fn end_alone(cursor: &mut Cursor, slots: RangeInclusive<u64>, kind: Kind) -> proto::Event {
    let event = own_event(cursor, kind);
    cursor.close_slots(slots);
    event
}

/// An event that the log has no number for.
pub(crate) fn own_event(cursor: &mut Cursor, kind: Kind) -> proto::Event {
    note_links(cursor, &kind);
    proto::Event { seq: 0, unix_us: cursor.unix_us, cursor: String::new(), kind: Some(kind) }
}

fn gap(slots: &RangeInclusive<u64>, maybe_had: bool) -> Kind {
    Kind::Gap(proto::Gap { first_slot: *slots.start(), last_slot: *slots.end(), maybe_had })
}

/// Whether the consumer, as it stands, would get this range's bytes. It is only a forecast.
pub(crate) fn may_read_set(cursor: &Cursor, logged: &Logged) -> bool {
    is_wanted(cursor, logged) && logged.event.slot().is_some_and(|slot| !cursor.is_closed(slot))
}

fn is_wanted(cursor: &Cursor, Logged { event, unix_us, .. }: &Logged) -> bool {
    let is_from_slot = event.slot().is_none_or(|slot| slot >= cursor.from_slot);
    // These tell only of the node. Any other event may be news however old it is, since the last log may lack it.
    let is_report = matches!(event, Event::Drop { .. } | Event::Overload { .. } | Event::Restart);
    let is_from_before = cursor.is_before_its_time(*unix_us)
        && match *event {
            Event::Gap { .. } => false,
            _ => event.slot().is_none_or(|slot| cursor.is_below_start(slot)),
        };
    is_from_slot
        && !is_from_before
        && match cursor.backlog {
            None => true,
            Some(Backlog::BeforeLive { .. }) => match *event {
                Event::Gap { end, .. } => cursor.is_early(end.saturating_sub(1)),
                _ => event
                    .slot()
                    .is_some_and(|it| cursor.open.contains_key(&it) || cursor.is_early(it)),
            },
            Some(Backlog::Shared { until_unix_us, .. }) => !is_report || *unix_us > until_unix_us,
        }
}

/// What becomes of a slot whose earlier ranges the log can't give. That is `too_old` only if they
/// were trimmed, and the consumer has yet to get as far.
fn cut_off(log: &LogReader, cursor: &Cursor, slot: u64, seq: u64) -> Result<Choice, Fault> {
    let is_orphan = cursor.open.get(&slot).is_some_and(|at| at.orphaned);
    if is_orphan || cursor.has_passed(slot) || !oldest_checkpoint(log)?.1.sequencer.has_begun(slot)
    {
        return Ok(Choice::Abandon { slot, reason: LOST });
    }
    Err(Fault::Trimmed { seq })
}

fn choose(
    log: &LogReader,
    run: u64,
    archive: &Archive,
    trimmed: &SequencerSnapshot,
    cursor: &mut Cursor,
    logged: &Logged,
) -> Result<Choice, Fault> {
    let signers = &archive.signers;
    Ok(Choice::Give(match logged.event {
        // Only its sets can show whose block it is, so `recheck` tells of it.
        Event::Block { slot, .. }
            if cursor.is_closed(slot)
                && (cursor.was_refused(Refused::Range, slot)
                    || signers.has_refused(slot, ..logged.position)) =>
        {
            cursor.note_refused(Refused::Range, slot);
            return Ok(Choice::Skip);
        }
        Event::Range { slot, .. } | Event::Abandoned { slot, .. } if cursor.is_closed(slot) => {
            return Ok(Choice::Skip);
        }
        Event::Block { slot, id, parent_slot, parent_id, bytes, alpenglow, .. }
            if !cursor.is_closed(slot) =>
        {
            if cursor.open.get(&slot).is_none_or(OpenSlot::is_untouched) {
                return cut_off(log, cursor, slot, logged.seq);
            }
            let (id, parent_id) = (bytes_of(id), bytes_of(parent_id));
            let alpenglow = alpenglow.map(alpenglow_of);
            Kind::Block(proto::Block { slot, id, parent_slot, parent_id, bytes, alpenglow })
        }
        Event::Block { slot, id, parent_slot, parent_id, alpenglow, .. }
        | Event::Late { slot, id, parent_slot, parent_id, alpenglow } => {
            let is_signed = is_another_block_signed(log, signers, logged)?;
            let wanted = match is_signed {
                None => cursor.wants_block(slot),
                Some(true) => cursor.wants_another_block(slot, archive.signer_of_torn(log, slot)?),
                Some(false) => {
                    cursor.note_refused(Refused::Late, slot);
                    None
                }
            };
            let Some(maybe_had) = wanted else { return Ok(Choice::Skip) };
            let may_be_trimmed = match logged.event {
                Event::Block { .. } => trimmed.open.contains(slot),
                // A consumer that had the log's own ending of the slot must not miss a number.
                _ => cursor.is_closed(slot) && is_cut_by_trim(log, archive, slot)?,
            };
            // `recheck` tells of the block if it is whole, or of the version that has replaced it.
            if may_be_trimmed || has_torn_version(log, slot) {
                let what = if is_signed.is_some() { Refused::Late } else { Refused::Range };
                cursor.note_refused(what, slot);
                cursor.close_slots(slot..=slot);
                return Ok(Choice::Skip);
            }
            if is_signed.is_some() {
                cursor.note_version_given(Refused::Late, slot);
            }
            let (id, parent_id) = (bytes_of(id), bytes_of(parent_id));
            let alpenglow = alpenglow.map(alpenglow_of);
            Kind::Late(proto::Late { slot, id, parent_slot, parent_id, maybe_had, alpenglow })
        }
        Event::Range { slot, start, end, root, chained_root, set, .. } => {
            let at = cursor.open.get(&slot).copied().unwrap_or_default();
            match at.fit(start, end, &root, &chained_root) {
                Fit::Next => {}
                Fit::Behind => {
                    cursor.open.put(slot, at.adopted());
                    return Ok(Choice::Skip);
                }
                Fit::Diverged => return Ok(Choice::Abandon { slot, reason: DIVERGED }),
                Fit::Ahead if at.is_untouched() => return cut_off(log, cursor, slot, logged.seq),
                Fit::Ahead => return Ok(Choice::Abandon { slot, reason: LOST }),
            }
            let image = match log.blob(set) {
                Err(LogError::Trimmed { .. }) => return cut_off(log, cursor, slot, logged.seq),
                Err(LogError::Torn { .. }) => return Ok(Choice::Abandon { slot, reason: LOST }),
                image => image?,
            };
            let whole = WholeSet::from_image(image).ok();
            let whole = whole.filter(|it| running_root::is_of(it, &chained_root, &root));
            let whole = whole.ok_or_else(|| log.damaged(set))?;
            if !archive.admits_set(set, &whole) {
                cursor.note_refused(Refused::Range, slot);
                return Ok(Choice::Abandon { slot, reason: DIVERGED });
            }
            cursor.open.put(slot, OpenSlot::after(end, &root));
            Kind::Range(logged_range(&logged.event, &whole))
        }
        Event::Abandoned { slot, .. } if is_for_strangers_fault(signers, cursor, logged) => {
            cursor.note_refused(Refused::Range, slot);
            return Ok(Choice::Abandon { slot, reason: DIVERGED });
        }
        Event::Abandoned { slot, reason } => Kind::Abandoned(proto::Abandoned {
            slot,
            reason: reason.to_string(),
            ..Default::default()
        }),
        Event::Conflict { slot, set, kind } => {
            if cursor.has_had_conflict(slot, kind as u8) {
                return Ok(Choice::Skip);
            }
            let proof = decode_fragments(&log.blob(logged.position)?)
                .map_err(|_| log.damaged(logged.position))?;
            if !signers.admits_fragments(logged.position, &proof) {
                cursor.note_refused(Refused::Proof, slot);
                return Ok(Choice::Skip);
            }
            if proof.is_empty() && is_for_strangers_fault(signers, cursor, logged) {
                return Ok(Choice::Skip);
            }
            let maybe_had = cursor.doubts_conflicts_of(slot);
            conflict(cursor, SetKey { slot, index: set }, kind, proof, maybe_had)
        }
        Event::Drop { slot, set, reason, held, k } => Kind::Drop(proto::DroppedSet {
            slot,
            set,
            reason: reason.to_string(),
            held: held.into(),
            needed: k.map(u32::from),
            maybe_had: cursor.doubts_report(logged.unix_us, run),
        }),
        Event::Overload { socket_drops, turned_away } => Kind::Overload(proto::Overload {
            lost_at_socket: socket_drops,
            turned_away,
            maybe_had: cursor.doubts_report(logged.unix_us, run),
        }),
        Event::Restart => {
            Kind::Restart(proto::Restart { maybe_had: cursor.doubts_report(logged.unix_us, run) })
        }
        Event::Gap { start, end } => {
            let losses = (start < end).then(|| cursor.losses_in_gap(start..=end - 1));
            let Some(Loss::Gap(slots)) = losses.and_then(|mut losses| losses.pop()) else {
                return Ok(Choice::Skip);
            };
            gap(&slots, cursor.may_have_had_gap(*slots.start()))
        }
    }))
}

/// Whether a trim has taken a set of the slot's late block. False if damage hides that.
fn is_cut_by_trim(log: &LogReader, archive: &Archive, slot: u64) -> Result<bool, LogError> {
    if !archive.is_trimmed() {
        return Ok(false);
    }
    if log.is_memory_only() {
        return Err(LogError::NotInMemory);
    }
    let held = archive.held_in(slot..slot.saturating_add(1));
    Ok(held.is_ok_and(|held| held.slots.values().all(|it| it.block_id().is_none())))
}

/// Notes that the consumer is given this conflict.
pub(crate) fn conflict(
    cursor: &mut Cursor,
    SetKey { slot, index: set }: SetKey,
    kind: ConflictKind,
    proof: Vec<Vec<u8>>,
    maybe_had: bool,
) -> Kind {
    if kind.abandons() {
        cursor.rule_out_late(slot);
    }
    if !proof.is_empty() {
        cursor.note_conflict(slot, kind as u8);
    }
    Kind::Conflict(proto::Conflict { maybe_had, ..conflict_of(slot, set, kind, proof) })
}

/// A conflict as consumers get it.
pub fn conflict_of(
    slot: u64,
    set: u32,
    kind: ConflictKind,
    proof: Vec<impl Into<Bytes>>,
) -> proto::Conflict {
    let (tolerated, proof) =
        (kind == ConflictKind::ChainBreak, proof.into_iter().map(Into::into).collect());
    proto::Conflict { slot, set, kind: kind.to_string(), proof, maybe_had: false, tolerated }
}

/// A block's Alpenglow ids as consumers get them.
pub fn alpenglow_of(Alpenglow { id, parent_id, void_bytes, .. }: Alpenglow) -> proto::Alpenglow {
    proto::Alpenglow { id: bytes_of(id), parent_id: bytes_of(parent_id), void_bytes }
}

/// Whether an event that blames the slot's leader, and has no proof of its own, rests on what was refused.
fn is_for_strangers_fault(signers: &Signers, cursor: &Cursor, logged: &Logged) -> bool {
    let has_refusals = |slot| signers.has_refused(slot, ..logged.position);
    let lacks_proof = |slot, is_wanted: &dyn Fn(ConflictKind) -> bool| {
        (cursor.was_refused(Refused::Proof, slot) || has_refusals(slot))
            && !ConflictKind::ALL
                .iter()
                .any(|&it| is_wanted(it) && cursor.has_proof(slot, it as u8))
    };
    match logged.event {
        Event::Conflict { slot, kind, .. } => lacks_proof(slot, &|it| it == kind),
        Event::Abandoned { slot, reason: AbandonReason::Conflict } => {
            lacks_proof(slot, &|it| it.abandons())
        }
        Event::Abandoned { slot, reason: AbandonReason::TooManySets } => has_refusals(slot),
        _ => false,
    }
}

/// For the `late` of a slot that has had a new leader: whether the present one signed its block.
fn is_another_block_signed(
    log: &LogReader,
    signers: &Signers,
    logged: &Logged,
) -> Result<Option<bool>, Fault> {
    let Event::Late { .. } = logged.event else { return Ok(None) };
    let Ok(at) = borsh::from_slice::<Position>(&log.blob(logged.position)?) else {
        return Ok(None);
    };
    let set = match log.blob(at) {
        Err(LogError::Trimmed { .. } | LogError::Torn { .. }) => return Ok(Some(true)),
        image => WholeSet::from_image(image?).map_err(|_| log.damaged(at))?,
    };
    Ok(Some(signers.admits_set(at, &set)))
}

pub(crate) fn bytes_of(root: Root) -> Bytes {
    Bytes::copy_from_slice(&root)
}

/// A logged `range` with its set's bytes.
pub(crate) fn logged_range(event: &Event, set: &WholeSet) -> proto::Range {
    let mut range = range_of(set);
    if let Event::Range { root, chained_root, parent_slot, ready_unix_us, voids_earlier, .. } =
        *event
    {
        if root != *set.root() {
            (range.root, range.chained_root) = (bytes_of(root), bytes_of(chained_root));
        }
        range = proto::Range { parent_slot, ready_unix_us, voids_earlier, ..range };
    }
    range
}

/// A set's bytes as a range, with only what the set itself says.
pub(crate) fn range_of(set: &WholeSet) -> proto::Range {
    let slot = set.key().slot;
    proto::Range {
        slot,
        start: set.key().index,
        end: set.end(),
        root: bytes_of(*set.root()),
        chained_root: bytes_of(*set.chained_root()),
        parent_slot: slot.saturating_sub(set.parent_offset().into()),
        batch_ends: set.batch_ends(),
        ready_unix_us: 0,
        voids_earlier: false,
        data: set.payload(),
    }
}
