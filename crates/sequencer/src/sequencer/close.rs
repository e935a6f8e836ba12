//! Closing a slot. It may have 16,384 incomplete sets, so their `drop` events take turns in the
//! backlog, and its `Closed` record follows the last.

use std::collections::VecDeque;

use bytes::Bytes;
use keelway_fragment::SetKey;
use keelway_types::{AbandonReason, Command, DropReason, Now, Record, Tag};

use super::deliver::EVENTS_PER_TURN;
use super::row::Logged;
use super::{Sequencer, Store, Turn};

/// For each closing slot. It takes about 0.2 ms, and is faster than leaders can open sets.
const FREED_PER_COMMIT: usize = 256;

/// The sets whose drops are still to be logged: each one's index, and how many positions it held.
pub(super) type Drops = VecDeque<(u32, u8)>;

impl Sequencer {
    /// Logs all the drops that wait in the backlog, for a clean stop.
    pub fn finish_closing(&mut self, now: Now, store: &mut dyn Store) {
        self.sweep_roots(&mut Turn { now, store });
        while let Some((&slot, _)) = self.closing.first_key_value() {
            self.go_on_closing(slot, usize::MAX, &mut Turn { now, store });
        }
    }

    /// Ends a slot at once, and takes nothing more of it.
    pub(super) fn close(&mut self, slot: u64, if_open: AbandonReason, turn: &mut Turn<'_>) {
        self.sweep_roots(turn);
        if !self.slots.contains_key(&slot) || self.closing.contains_key(&slot) {
            return;
        }
        self.closing.insert(slot, Drops::new());
        self.log_drops(slot, if self.pace.is_some() { EVENTS_PER_TURN } else { usize::MAX }, turn);
        self.abandon(slot, if_open, turn);
        self.await_late(slot);
        self.go_on_closing(slot, 0, turn);
        self.commands.extend(self.closing.contains_key(&slot).then_some(Command::Close { slot }));
    }

    fn await_late(&mut self, slot: u64) {
        if let Some(state) = self.slots.get(&slot).filter(|_| self.late.wanted.contains(slot)) {
            let whole = state.rows.from(0).filter(|(_, row)| row.logged == Logged::Whole);
            let claims = whole.filter_map(|(index, _)| state.claim(index));
            let logged = claims.filter_map(|it| Some([it.parity()?, it.key.index..it.end()]));
            self.commands.push(Command::AwaitLate { slot, logged: logged.collect() });
        }
    }

    /// Like [`Sequencer::close`], for a slot whose memory or segment is needed at once.
    pub(super) fn close_now(&mut self, slot: u64, if_open: AbandonReason, turn: &mut Turn<'_>) {
        self.close(slot, if_open, turn);
        self.go_on_closing(slot, usize::MAX, turn);
    }

    /// Logs up to `most` drops, if the slot is closing, and returns their cost.
    pub(super) fn go_on_closing(&mut self, slot: u64, most: usize, turn: &mut Turn<'_>) -> usize {
        let cost = self.log_drops(slot, most, turn);
        let Some(drops) = self.closing.get(&slot) else { return 0 };
        if drops.is_empty() && self.slots.get(&slot).is_none_or(|it| it.collecting.is_empty()) {
            self.closing.remove(&slot);
            self.append(Record::Closed { slot }, Bytes::new(), turn);
            self.commands.push(Command::Close { slot });
        } else {
            self.backlog.push(slot, cost, ());
        }
        cost
    }

    /// The owner has given the memory of closing slots to others, so it can't wait for their turns.
    pub(super) fn free_closing_sets(&mut self) {
        for slot in self.closing.keys().copied().collect::<Vec<_>>() {
            self.free_sets(slot, FREED_PER_COMMIT);
        }
    }

    fn free_sets(&mut self, slot: u64, most: usize) {
        for _ in 0..most {
            let Some(drops) = self.closing.get_mut(&slot) else { return };
            let first = self.slots.get_mut(&slot).and_then(|it| it.collecting.pop_first());
            let Some((index, set)) = first else { return };
            drops.push_back((index, set.held.len() as u8));
            self.forget_root(Tag::of(&set.facts.claim.root), SetKey { slot, index });
        }
    }

    fn log_drops(&mut self, slot: u64, most: usize, turn: &mut Turn<'_>) -> usize {
        self.free_sets(slot, most);
        let mut logged = 0;
        while logged < most
            && let Some((index, held)) = self.closing.get_mut(&slot).and_then(Drops::pop_front)
        {
            self.report_drop(SetKey { slot, index }, held, DropReason::Expired, turn);
            logged += 1;
        }
        logged * self.notice_cost()
    }
}
