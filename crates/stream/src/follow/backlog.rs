//! The slots in which the node may have more than the follower, and the versions being given of them.
//!
//! It remembers only which slots to look at, and never why. A look-up compares the archive with the
//! inventory, so one rule serves for a new call, a slow consumer, a late block and a change of version.

use std::time::Duration;

use keelway_fragment::Fragment;
use keelway_proto::Refusal;
use keelway_types::{AbandonReason, SlotSet};

use super::gate::{Gate, root_of};
use super::upcoming::{LookUp, Upcoming, WholeBlock};
use super::version::{Ancestor, Version, block_of, tolerate_loss};
use crate::archive::{Archive, Ending, Held, Holdings, Proof};
use crate::fault::Fault;
use crate::start::after_head_start;

/// These bound the reads in one poll, during which new ranges wait.
const SETS_PER_POLL: usize = 64;
const LOOK_UPS_PER_POLL: usize = 4;
/// Beyond this, runs of slots are joined. That costs only look-ups.
const MOST_RUNS: usize = 1024;

/// The kinds of work. They take turns, a batch each, and each gives one version at a time.
#[derive(Clone, Copy)]
enum Source {
    /// Slots with a new event that could not be passed on as it was.
    Current,
    /// The other slots of the log, oldest first.
    Old,
    /// Ancestors that the log can't take.
    Fetched,
}

const SOURCES: [Source; 3] = [Source::Current, Source::Old, Source::Fetched];

/// A read of old slots, which any thread may [run](Self::run) while the follower gets new ranges.
pub struct OldRead(ReadJob);

enum ReadJob {
    List { archive: Archive, from: u64 },
    Listed(Result<Held, Fault>),
    LookUp(LookUp),
    Sets(Version),
}

impl OldRead {
    /// What to await before it is run: see [`keelway_log::LogReader::read_under_way`].
    pub fn read_under_way(&self) -> Option<keelway_log::ReadUnderWay> {
        let ReadJob::Sets(version) = &self.0 else { return None };
        version.reader.as_ref()?.read_under_way()
    }

    /// Waits for the disk. Hand the result to [`Following::end_old_read`](super::Following::end_old_read).
    pub fn run(self) -> Self {
        Self(match self.0 {
            ReadJob::List { archive, from } => ReadJob::Listed(list(&archive, from)),
            ReadJob::Sets(mut version) => {
                version.read_batch(SETS_PER_POLL);
                ReadJob::Sets(version)
            }
            ReadJob::LookUp(mut look_up) => {
                look_up.run();
                ReadJob::LookUp(look_up)
            }
            listed => listed,
        })
    }
}

/// What an [`OldRead`] is out for.
#[derive(Clone, Copy, PartialEq)]
enum Reading {
    List,
    /// The backlog has begun anew since.
    StaleList,
    LookUp,
    Slot(u64),
}

pub(super) struct Backlog {
    archive: Archive,
    current: SlotSet,
    old: SlotSet,
    upcoming: Upcoming,
    /// The log's slots from this one on have yet to be added to `old`.
    unlisted_from: Option<u64>,
    fetched: Vec<Ancestor>,
    /// For each source. No two are of the same slot.
    giving: [Option<Version>; SOURCES.len()],
    turn: usize,
    reading: Option<Reading>,
    /// A look-up can see a slot abandoned before the reader of new records comes to its ranges.
    abandoned: SlotSet,
    may_be_trimmed: bool,
    /// Once a trim has cost it a block, the next oldest would go the same way. So the old slots that
    /// begin before this segment are `put_off` until they are trimmed, or no others are left.
    head_start_until: u64,
    put_off: SlotSet,
}

impl Backlog {
    pub fn new(archive: Archive, lowest_slot: u64) -> Self {
        let (current, old, fetched, giving, reading, abandoned) = Default::default();
        let unlisted_from = Some(lowest_slot);
        Self {
            upcoming: Upcoming::new(&archive),
            archive,
            current,
            old,
            unlisted_from,
            fetched,
            giving,
            turn: 0,
            reading,
            abandoned,
            may_be_trimmed: false,
            head_start_until: 0,
            put_off: SlotSet::default(),
        }
    }

    pub fn add_current(&mut self, slot: u64) {
        self.upcoming.take(slot);
        self.current.insert(slot);
    }

    pub fn add_old(&mut self, slot: u64) {
        self.upcoming.take(slot);
        self.old.insert(slot);
    }

    pub fn add_all_from(&mut self, slot: u64) {
        (self.unlisted_from, self.old) = (Some(slot), SlotSet::default());
        self.upcoming.clear();
        if self.reading == Some(Reading::List) {
            self.reading = Some(Reading::StaleList);
        }
    }

    pub fn add_ancestor(&mut self, ancestor: Ancestor) {
        self.fetched.push(ancestor);
    }

    /// Whether it may yet give something of this slot from the log.
    pub fn has(&self, slot: u64) -> bool {
        self.unlisted_from.is_some_and(|from| slot >= from)
            || self.current.contains(slot)
            || self.old.contains(slot)
            || self.put_off.contains(slot)
            || self.is_giving(slot)
    }

    /// Whether nobody else may give anything of this slot now.
    pub fn bars(&self, slot: u64) -> bool {
        self.is_giving(slot) || self.abandoned.contains(slot)
    }

    fn is_giving(&self, slot: u64) -> bool {
        self.reading == Some(Reading::Slot(slot))
            || self.giving.iter().flatten().any(|version| version.slot == slot)
    }

    pub fn has_old(&self) -> bool {
        self.unlisted_from.or(self.old.first()).or(self.put_off.first()).is_some()
            || self.reading.is_some()
            || self.giving[Source::Old as usize].is_some()
    }

    /// Whether it is reading, or could be.
    pub fn has_work(&self) -> bool {
        self.reading.is_some() || !self.is_idle()
    }

    /// Whether the old slot that it last began lies in the older half of a full log.
    pub fn may_be_trimmed(&self) -> bool {
        self.may_be_trimmed && self.has_old()
    }

    pub fn is_empty(&self) -> bool {
        self.is_idle() && self.reading.is_none() && self.giving.iter().all(Option::is_none)
    }

    /// Whether it has nothing to do, at least until the next piece of an ancestor comes or an [`OldRead`] ends.
    pub fn is_idle(&self) -> bool {
        let starved = self.giving.iter().flatten().find(|it| it.is_starved).map(|it| it.slot);
        let waits = |slot| Some(slot) == starved || self.reading == Some(Reading::Slot(slot));
        let has_old = self.unlisted_from.or(self.put_off.first()).is_some()
            || !self.old.runs().flatten().all(waits);
        (!has_old || self.reading.is_some())
            && self.current.runs().flatten().all(waits)
            && (self.fetched.iter().all(|it| waits(it.block.slot)) || starved.is_some())
            && self.giving.iter().flatten().all(|it| it.is_starved)
    }

    pub fn note_piece(&mut self) {
        self.giving.iter_mut().flatten().for_each(|it| it.is_starved = false);
    }

    /// The next long read of old slots, unless one is out.
    pub fn begin_old_read(&mut self, gate: &Gate) -> Option<OldRead> {
        if self.reading.is_some() {
            return None;
        }
        let (reading, job) = if let Some(version) = self.giving[Source::Old as usize].take() {
            (Reading::Slot(version.slot), ReadJob::Sets(version))
        } else if let Some(from) = self.listing_due() {
            (Reading::List, ReadJob::List { archive: self.archive.clone(), from })
        } else {
            let first = self.next_slot_of(&self.old).filter(|&slot| !self.upcoming.knows(slot))?;
            let slots = self.old.within(first..self.unlisted_from.unwrap_or(u64::MAX)).flatten();
            let needs_sets =
                |slot| gate.lacks_version(slot, None) && gate.has().begun(slot).is_none();
            let slots = std::iter::once(first).chain(slots.skip_while(|&slot| slot == first));
            (
                Reading::LookUp,
                ReadJob::LookUp(self.upcoming.begin(&self.archive, slots, needs_sets)),
            )
        };
        self.reading = Some(reading);
        Some(OldRead(job))
    }

    /// Gives what was read. It does not wait for the disk.
    pub fn end_old_read(
        &mut self,
        read: OldRead,
        gate: &mut Gate,
        now: Duration,
    ) -> Result<(), Fault> {
        match (self.reading.take(), read.0) {
            (Some(Reading::List), ReadJob::Listed(held)) => self.add_listed(&held?),
            (_, ReadJob::LookUp(look_up)) => self.upcoming.end(look_up),
            (_, ReadJob::Sets(mut version)) => {
                // A read that found no set has reached the version's end.
                while version.advance(gate, true, now)? {
                    if !version.has_read() {
                        self.giving[Source::Old as usize] = Some(version);
                        return Ok(());
                    }
                }
                self.note_end(&version, gate);
            }
            _ => {}
        }
        Ok(())
    }

    /// Gives up to one batch, from the next source that has any. Unless it `can_wait` for the disk, its
    /// only fault is [`Fault::NeedsDisk`]. With `oldest_first`, slots with new events get no turns of their own.
    pub fn work(
        &mut self,
        gate: &mut Gate,
        oldest_first: bool,
        can_wait: bool,
        now: Duration,
    ) -> Result<(), Fault> {
        if oldest_first {
            std::mem::take(&mut self.current)
                .runs()
                .flatten()
                .for_each(|slot| self.old.insert(slot));
        }
        for slots in [&mut self.current, &mut self.old, &mut self.abandoned] {
            slots.fill_narrowest_holes(MOST_RUNS);
        }
        let before = gate.event_bytes();
        for _ in SOURCES {
            let turn = (self.turn + 1) % SOURCES.len();
            match self.work_on(SOURCES[turn], gate, can_wait, now) {
                Err(Fault::NeedsDisk) if gate.event_bytes() > before => {}
                outcome => outcome?,
            }
            self.turn = turn;
            if gate.event_bytes() > before {
                break;
            }
        }
        Ok(())
    }

    fn work_on(
        &mut self,
        source: Source,
        gate: &mut Gate,
        can_wait: bool,
        now: Duration,
    ) -> Result<(), Fault> {
        let is_old = matches!(source, Source::Old);
        if is_old && self.reading.is_some() {
            return Ok(());
        }
        let (mut sets, mut look_ups) = (0, 0);
        while !gate.is_full() && sets < SETS_PER_POLL && look_ups < LOOK_UPS_PER_POLL {
            let Some(version) = &mut self.giving[source as usize] else {
                let is_at_hand = is_old && self.has_next_block_at_hand(gate);
                if !is_at_hand && !can_wait {
                    return if self.has_next(source) { Err(Fault::NeedsDisk) } else { Ok(()) };
                }
                let next = self.next_version(source, gate, now);
                self.giving[source as usize] =
                    next.or_else(|it| tolerate_loss(it).map(|()| None))?;
                look_ups += usize::from(!is_at_hand);
                continue;
            };
            // A new version's first read is the longest, so the caller gets a chance to make it an `OldRead`.
            if is_old && look_ups > 0 && version.is_large() {
                break;
            }
            sets += 1;
            if !version.advance(gate, can_wait, now)? {
                if let (Source::Fetched, Some(block)) = (source, version.name())
                    && !gate.has().has_block(block)
                {
                    gate.searches.note_failed(block, now);
                }
                if let Some(version) = self.giving[source as usize].take() {
                    self.note_end(&version, gate);
                }
            } else if version.is_starved {
                break;
            }
        }
        Ok(())
    }

    fn next_slot_of(&self, slots: &SlotSet) -> Option<u64> {
        slots.runs().flatten().find(|&slot| !self.is_giving(slot))
    }

    /// Whether [`Self::next_version`] has anything to do.
    fn has_next(&self, source: Source) -> bool {
        match source {
            Source::Current => self.next_slot_of(&self.current).is_some(),
            Source::Old => self
                .unlisted_from
                .or(self.put_off.first())
                .or(self.next_slot_of(&self.old))
                .is_some(),
            Source::Fetched => self.fetched.iter().any(|it| !self.is_giving(it.block.slot)),
        }
    }

    /// Whether the next old slot can be begun without the disk.
    fn has_next_block_at_hand(&mut self, gate: &mut Gate) -> bool {
        self.listing_due().is_none() && {
            self.end_head_start_if_due();
            self.next_slot_of(&self.old).is_some_and(|slot| self.upcoming.serves(slot, gate))
        }
    }

    /// Gives the follower a head start if a trim has cut this version short.
    fn note_end(&mut self, version: &Version, gate: &Gate) {
        let kept = self.archive.reader().segments();
        if version.logged_at.is_some_and(|position| position.segment() < kept.start)
            && version.name().is_some_and(|block| !gate.has().has_block(block))
        {
            self.head_start_until = after_head_start(kept);
        }
    }

    fn end_head_start_if_due(&mut self) {
        let is_trimmed = self.archive.reader().segments().start >= self.head_start_until;
        if is_trimmed || self.old.is_empty() && self.unlisted_from.is_none() {
            self.head_start_until = 0;
            std::mem::take(&mut self.put_off).runs().for_each(|run| self.old.insert_slots(run));
        }
    }

    fn next_version(
        &mut self,
        source: Source,
        gate: &mut Gate,
        now: Duration,
    ) -> Result<Option<Version>, Fault> {
        let slots = match source {
            Source::Fetched => {
                let free = self.fetched.iter().position(|it| !self.is_giving(it.block.slot));
                let ancestor = (free.map(|at| self.fetched.remove(at)))
                    .filter(|it| gate.lacks_block(&it.block));
                // Only the log can give it as durable.
                if let Some(Ancestor { block, .. }) = &ancestor
                    && let (slot, id) = (block.slot, root_of(&block.id))
                    && self.holdings(slot).is_ok_and(|held| held.block_id() == Some(id))
                    && block.ids().any(|id| gate.searches.leave_to_log((slot, root_of(id))))
                {
                    self.old.insert(slot);
                    return Ok(None);
                }
                return Ok(ancestor.map(|ancestor| Version::fetched(gate, ancestor)));
            }
            Source::Current => &self.current,
            Source::Old => match self.listing_due() {
                Some(from) => {
                    self.add_listed(&list(&self.archive, from)?);
                    return Ok(None);
                }
                None => {
                    self.end_head_start_if_due();
                    &self.old
                }
            },
        };
        let Some(slot) = self.next_slot_of(slots) else {
            return Ok(None);
        };
        self.current.remove_slots(slot..=slot);
        self.old.remove_slots(slot..=slot);
        let (is_at_hand, mut id) =
            (matches!(source, Source::Old) && self.upcoming.serves(slot, gate), None);
        let version = match self.upcoming.take(slot).filter(|_| is_at_hand) {
            Some(WholeBlock { sets, .. }) if sets.is_empty() => Ok(None),
            Some(WholeBlock { held, sets }) => {
                let reader = Some(self.upcoming.reader.clone());
                Version::logged(&self.archive, gate, slot, &held, sets, reader)
            }
            None => self.holdings(slot).and_then(|held| {
                id = held.block_id();
                self.look_up(slot, held, gate)
            }),
        };
        match (source, &version) {
            (_, Err(fault)) if fault.is_damage() => gate.note_damage(slot, id, now),
            (Source::Old, Ok(Some(Version { logged_at: Some(position), .. }))) => {
                if position.segment() < self.head_start_until {
                    self.put_off.insert(slot);
                    return Ok(None);
                }
                let room = self.archive.reader().room();
                let bytes_after = room.sealed_bytes_from(position.segment());
                self.may_be_trimmed = bytes_after > room.capacity_bytes() / 2;
            }
            _ => {}
        }
        version
    }

    fn listing_due(&self) -> Option<u64> {
        self.unlisted_from.filter(|&from| self.old.first().is_none_or(|first| first >= from))
    }

    fn add_listed(&mut self, held: &Held) {
        held.slots.keys().chain(&held.damaged).for_each(|&slot| self.old.insert(slot));
        self.unlisted_from = (held.next < u64::MAX).then_some(held.next);
    }

    fn holdings(&self, slot: u64) -> Result<Holdings, Fault> {
        let mut held = self.archive.held_in(slot..slot.saturating_add(1))?;
        Ok(held.slots.remove(&slot).unwrap_or_default())
    }

    /// Tells the consumer how the slot stands in the log, and returns the version that it lacks.
    fn look_up(
        &mut self,
        slot: u64,
        held: Holdings,
        gate: &mut Gate,
    ) -> Result<Option<Version>, Fault> {
        if held.proof_kinds.iter().any(|kind| !gate.has().has_conflict(slot, kind.name())) {
            self.offer_conflicts(slot, gate).or_else(tolerate_loss)?;
        }
        let is_conflicted = held.proof_kinds.iter().any(|kind| kind.abandons());
        let id = match held.ending {
            Some(Ending::Complete { id }) => Some(id),
            _ if is_conflicted => return Ok(self.abandon(slot, AbandonReason::Conflict, gate)),
            // The consumer keeps what it has begun, since the block may come late.
            Some(Ending::Abandoned(AbandonReason::Expired)) => return Ok(None),
            Some(Ending::Abandoned(reason)) => return Ok(self.abandon(slot, reason, gate)),
            None if !self.archive.is_open(slot)? => return Ok(None),
            None => None,
        };
        if !block_of(slot, &held).map_or(gate.lacks_version(slot, id), |it| gate.lacks_block(&it)) {
            return Ok(None);
        }
        let sets = self.archive.sets(slot)?;
        // If the slot has ended meanwhile, the last of these sets may be one that broke a rule.
        if id.is_none() && !self.archive.is_open(slot)? {
            self.add_current(slot);
            return Ok(None);
        }
        Version::logged(&self.archive, gate, slot, &self.archive.named(slot, held)?, sets, None)
    }

    fn abandon(&mut self, slot: u64, reason: AbandonReason, gate: &mut Gate) -> Option<Version> {
        self.abandoned.insert(slot);
        gate.abandon(slot, reason.into());
        None
    }

    fn offer_conflicts(&self, slot: u64, gate: &mut Gate) -> Result<(), Fault> {
        let chain_version = self.archive.reader().chain_version();
        for Proof { kind, fragments } in self.archive.proofs(slot)? {
            let parsed = fragments.iter().filter_map(|it| Fragment::parse(it, chain_version).ok());
            let key = parsed.map(|it| it.key()).filter(|key| key.slot == slot).max();
            let set = key.map_or(0, |key| key.index);
            gate.offer_conflict(crate::conflict_of(slot, set, kind, fragments));
        }
        Ok(())
    }
}

/// If not even the slots can be listed, the call ends, since any number of blocks would be left out.
fn list(archive: &Archive, from: u64) -> Result<Held, Fault> {
    archive.held_among(std::slice::from_ref(&(from..u64::MAX))).map_err(|error| {
        Fault::Refused(Refusal::Busy(format!("the log's slots can't be listed now: {error}")))
    })
}
