//! Moving what is known of a slot's finished and dropped sets to the log, and back.
//!
//! Each owner forgets such sets, lists them, and opens no new set in the slot. So no later report
//! names a parked set. Incomplete sets stay and are logged as usual, but nothing of the slot is
//! checked against its neighbours or delivered until an authentic fragment makes it resume.

use std::cmp::Reverse;

use bytes::Bytes;
use keelway_fragment::{Positions, SetKey};
use keelway_log::Position;

use super::room::is_near_tip;
use super::slot::{Ending, Set, Slot};
use super::{Sequencer, Turn};
use crate::{Command, Record};

/// A record of this many is about as large as the largest set's.
const SETS_PER_RECORD: usize = 512;

/// A set and the positions that it relayed. A [`Record::Parked`] has a list of these as its blob.
type ParkedSet = (Set, Positions);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Owners {
    #[default]
    Working,
    Asked {
        answers: usize,
    },
    Parked,
}

/// Tells repair whether a slot may have turned authentic fragments away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Resumptions {
    /// How often it has resumed.
    pub count: u32,
    /// It waits for its turn to resume, and opens no set until then.
    pub is_awaited: bool,
}

/// One slot's part in this.
#[derive(Default)]
pub(super) struct Parking {
    owners: Owners,
    records: Vec<Position>,
    sets: usize,
    /// Something has come that only the whole slot can judge.
    pub is_wanted: bool,
    /// How many ticks it has waited for its turn.
    ticks_waited: u32,
    resumptions: u32,
}

impl Parking {
    /// How many sets are only in the log.
    pub fn sets(&self) -> usize {
        self.sets
    }

    pub fn has_sets(&self) -> bool {
        !self.records.is_empty()
    }

    pub fn awaits_owners(&self) -> bool {
        matches!(self.owners, Owners::Asked { .. })
    }

    /// The command to send, unless the last one is still being answered.
    pub fn ask_owners(&mut self, slot: u64) -> Option<Command> {
        (!self.awaits_owners()).then(|| {
            self.owners = Owners::Asked { answers: 0 };
            Command::Park { slot }
        })
    }

    fn note_record(&mut self, position: Position, sets: usize) {
        self.records.push(position);
        self.sets += sets;
    }
}

fn read(blob: Option<Bytes>) -> Option<Vec<ParkedSet>> {
    borsh::from_slice(&blob?).ok()
}

impl Sequencer {
    /// Fragments that came while this stayed the same and was not awaited met no parked slot.
    pub fn resumptions(&self, slot: u64) -> Resumptions {
        self.slots.get(&slot).map_or_else(Resumptions::default, |Slot { parking, .. }| {
            Resumptions { count: parking.resumptions, is_awaited: parking.is_wanted }
        })
    }

    /// Takes one owner's answer.
    pub(super) fn take_parked(
        &mut self,
        slot: u64,
        forgotten: &[(u32, Positions)],
        owners: usize,
        turn: &mut Turn<'_>,
    ) {
        self.check_and_deliver(turn);
        let Some(state) = self.slots.get_mut(&slot) else { return };
        if let Owners::Asked { answers } = state.parking.owners {
            let answers = answers + 1;
            state.parking.owners =
                if answers < owners { Owners::Asked { answers } } else { Owners::Parked };
        }
        for some in forgotten.chunks(SETS_PER_RECORD) {
            let sets = self.take_out(slot, some.iter().copied());
            let blob = borsh::to_vec(&sets).expect("writing to memory");
            let position = self.append(Record::Parked { slot }, blob.into(), turn);
            self.slots.entry(slot).or_default().parking.note_record(position, sets.len());
        }
    }

    pub(super) fn take_wish(&mut self, slot: u64, turn: &mut Turn<'_>) {
        if let Some(state) = self.slots.get_mut(&slot)
            && state.parking.owners != Owners::Working
        {
            state.parking.is_wanted = true;
            self.resume_wanted(turn);
        }
    }

    /// Replays of old fragments must not keep the log's thread busy. The slot that passes a reserve's
    /// worth of sets is the last to resume until the next tick, apart from those at the tip.
    pub(super) fn resume_at_tick(&mut self, turn: &mut Turn<'_>) {
        self.resume_allowance = self.limits.reserved_sets;
        for Slot { parking, .. } in self.slots.values_mut() {
            parking.ticks_waited += u32::from(parking.is_wanted);
        }
        self.resume_wanted(turn);
    }

    /// Slots that have waited longest go first, so replays can't starve one that is in repair.
    fn resume_wanted(&mut self, turn: &mut Turn<'_>) {
        let mut wanted: Vec<_> = (self.slots.iter())
            .filter(|(_, state)| state.parking.is_wanted && state.parking.owners == Owners::Parked)
            .map(|(&slot, state)| {
                let has_ended = state.ending != Ending::Open;
                (
                    Reverse(state.parking.ticks_waited),
                    has_ended,
                    slot.abs_diff(self.window.tip),
                    slot,
                )
            })
            .collect();
        wanted.sort_unstable();
        for (.., slot) in wanted {
            if self.resume_allowance > 0 || is_near_tip(slot, self.window) {
                self.resume(slot, turn);
            }
        }
    }

    fn resume(&mut self, slot: u64, turn: &mut Turn<'_>) {
        let Some(sets) = self.read_parked(slot, |position| turn.store.blob(position)) else {
            // Without them a set could be recovered twice. The slot waits for another turn.
            let parking = &mut self.slots.entry(slot).or_default().parking;
            parking.resumptions = parking.resumptions.saturating_add(1);
            parking.ticks_waited = 0;
            self.resume_allowance = 0;
            return;
        };
        self.resume_allowance = self.resume_allowance.saturating_sub(sets.len());
        if !is_near_tip(slot, self.window) {
            self.last_resumed = Some(slot);
        }
        self.commands.extend(sets.iter().map(|(set, relayed)| set.restore_command(*relayed)));
        let state = self.slots.entry(slot).or_default();
        // Its owner has forgotten it too.
        self.commands
            .extend(state.last_of_block().map(|set| set.restore_command(Positions::default())));
        self.commands.push(Command::Resume { slot });
        if state.parking.has_sets() {
            self.append(Record::Resumed { slot }, Bytes::new(), turn);
        }
        let unproven =
            sets.iter().filter(|(set, _)| set.body.remnants().is_some() && !set.conflicted);
        let unproven: Vec<_> = unproven.map(|(set, _)| set.claim).collect();
        let unchecked = self.put_back(slot, sets);
        // Their roots may have turned up under other names meanwhile.
        unproven.iter().for_each(|claim| self.check_root_has_one_name(claim, turn));
        self.unsettled.extend(unchecked.into_iter().map(|index| SetKey { slot, index }));
        self.check_and_deliver(turn);
        self.deliver(slot, turn);
        self.headroom = 0;
    }

    /// If the record can't be read, its sets simply stay in memory.
    pub(super) fn replay_parked(
        &mut self,
        slot: u64,
        position: Position,
        blob: impl Fn(Position) -> Option<Bytes>,
    ) {
        if self.slots.contains_key(&slot)
            && let Some(sets) = read(blob(position))
        {
            self.take_out(slot, sets.iter().map(|(set, relayed)| (set.claim.key.index, *relayed)));
            self.slots.entry(slot).or_default().parking.note_record(position, sets.len());
        }
    }

    pub(super) fn replay_resumed(&mut self, slot: u64, blob: impl Fn(Position) -> Option<Bytes>) {
        if let Some(sets) = self.read_parked(slot, blob) {
            self.put_back(slot, sets);
        }
    }

    fn take_out(
        &mut self,
        slot: u64,
        sets: impl Iterator<Item = (u32, Positions)>,
    ) -> Vec<ParkedSet> {
        let state = self.slots.entry(slot).or_default();
        sets.filter_map(|(index, relayed)| Some((state.take_resting(index)?, relayed)))
            .inspect(|(set, _)| self.roots.forget(&set.claim))
            .collect()
    }

    fn read_parked(
        &self,
        slot: u64,
        blob: impl Fn(Position) -> Option<Bytes>,
    ) -> Option<Vec<ParkedSet>> {
        let parking = &self.slots.get(&slot)?.parking;
        let mut sets = Vec::with_capacity(parking.sets);
        for &position in &parking.records {
            sets.extend(read(blob(position))?);
        }
        Some(sets)
    }

    /// Returns the sets that are still to be checked.
    fn put_back(&mut self, slot: u64, sets: Vec<ParkedSet>) -> Vec<u32> {
        let state = self.slots.entry(slot).or_default();
        let resumptions = state.parking.resumptions.saturating_add(1);
        state.parking = Parking { resumptions, ..Parking::default() };
        let unrecovered = sets.iter().filter(|(set, _)| set.body.remnants().is_some());
        unrecovered.for_each(|(set, _)| _ = self.roots.first_name(&set.claim));
        state.put_back(sets.into_iter().map(|(set, _)| set))
    }
}
