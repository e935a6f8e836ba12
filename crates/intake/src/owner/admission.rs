//! Which packets from the network are worked on now, and which are [put aside](super::aside).
//!
//! The host and repair wait for room before they bring fragments, so none of this applies to them.

use std::time::Duration;

use keelway_fragment::{Fragment, PublicKey, SetKey};
use keelway_types::MAX_RELAYED_PER_SLOT;

use super::aside::Bunch;
use super::collect::PRICE;
use super::sets::Slot;
use super::{Owner, Released};
use crate::{Outcome, Packet};

/// So many of a slot's packets may fail their check after they were put aside, and one more for each of
/// its sets. Full load's forgeries, spread over the window, give a slot 300 a second.
const FEW_FORGED: u64 = 256;
/// The log keeps up with drops if full load leaves one set unfinished for so many packets.
const PACKETS_PER_DROP: usize = 8;
/// The parts of the sets' memory up to which the dearest and the cheapest slots may add waiting sets.
const LEAST_PART: f32 = 0.125;
const MOST_PART: f32 = 0.875;
/// What a packet of a 32:32 set costs in bytes of reports, if the whole set arrives.
const USUAL_COST: f32 = 512.0;

impl Owner {
    /// Whether the packets of this set must wait, since its slot is out of time or room.
    pub(super) fn must_wait(&self, key @ SetKey { slot, .. }: SetKey) -> bool {
        let opened = || self.sets.slots.get(&slot).map_or(0, |it| it.rows.len());
        let has_time = self.sockets.has_room(|| self.recent(slot))
            && !self.sockets.gives_way(opened, || self.recent(slot), || self.aside.has(slot));
        let may_open = (has_time && !self.outruns_drops(slot)) || self.is_light(slot);
        !(may_open || self.sets.is_incomplete(key)) || !self.has_room_for_work(slot)
    }

    /// Whether the log holds up drops, and this slot is one of those that leave many sets to drop.
    fn outruns_drops(&self, slot: u64) -> bool {
        self.reports.holds_up_drops
            && self.sets.slots.get(&slot).is_some_and(|it| {
                it.incomplete_bytes - it.waiting_bytes > self.sets.few_of(self.sets.limit_bytes)
                    && it.incomplete_sets * PACKETS_PER_DROP > self.reports.queue.arrivals(slot)
            })
    }

    /// Takes how full a batch has left the sockets, from 0 to 1, and how long it had waited there.
    pub fn note_sockets(&mut self, fullness: f32, delay: Duration) {
        self.sockets.note(fullness, delay);
        let recent = (self.sets.slots.iter())
            .map(|(&slot, it)| (it.recent_openings, self.reports.queue.arrivals(slot)));
        self.sockets.compare(recent, self.aside.packets() > 0);
        // No slot needs to be light while none has to wait.
        let is_short =
            self.sockets.is_short_of_time() || self.reports.drops + self.aside.packets() > 0;
        let slots = is_short.then_some(&self.sets.slots).into_iter().flatten();
        self.sockets
            .find_light(slots.map(|(&slot, it)| it.sent(self.reports.queue.arrivals(slot))));
    }

    /// Notes packets of a slot that were put aside or turned away.
    pub(crate) fn note_refused(&mut self, slot: u64, packets: usize) {
        if let Some(state) = self.sets.slots.get_mut(&slot) {
            state.recent_refused += packets;
            self.sets.fading.insert(slot);
        }
    }

    /// Whether late workers put this fragment aside if it comes alone. Its set has never been seen, and
    /// needs more than it.
    pub(crate) fn waits_if_alone(&self, fragment: Fragment<'_>) -> bool {
        let SetKey { slot, index } = fragment.key();
        !self.sockets.has_room_for_lone_parity(|| self.recent(slot))
            && fragment.coding().is_some_and(|coding| coding.shape.k > 1)
            && self.sets.slots.get(&slot).is_some_and(|it| it.rows.get(index).is_none())
    }

    /// Keeps a copy of a packet of this slot, until [`Owner::take_aside`] hands it out.
    pub(crate) fn put_aside(&mut self, packet: Packet<'_>, slot: u64, leader: PublicKey) {
        self.aside.push(slot, self.reports.queue.cost_per_arrival(slot), leader, packet);
    }

    /// The same for packets that are copied already.
    pub(crate) fn put_bunch_aside(&mut self, bunch: Bunch) {
        self.aside.push_bunch(self.reports.queue.cost_per_arrival(bunch.slot), bunch);
    }

    /// Whether a slot's packets are put aside when the queue of unverified ones has no room for them:
    /// its leader is sending now, and no forger has aimed at it.
    pub(crate) fn is_likely_authentic(&self, slot: u64) -> bool {
        let is_trusted = |it: &Slot| it.forged_aside < FEW_FORGED + it.rows.len() as u64;
        self.reports.queue.packets(slot).0 > 0 && self.sets.slots.get(&slot).is_some_and(is_trusted)
    }

    pub(crate) fn note_forged_aside(&mut self, slot: u64, packets: u64) {
        self.sets.slots.entry(slot).and_modify(|it| it.forged_aside += packets);
    }

    /// The monotonic time from which a worker should take packets that were put aside. It may be past.
    pub(super) fn aside_due(&self) -> Option<Duration> {
        self.aside.next(|slot| self.has_room_for_work(slot)).map(|_| self.sockets.spare_time_from())
    }

    /// Hands out the packets whose turn it is. They must not be put aside again.
    pub(crate) fn take_aside(&mut self, now: Duration) -> Option<Bunch> {
        let is_due = self.sockets.spare_time_from() <= now;
        is_due.then(|| self.take_more_aside())?.inspect(|_| self.sockets.note_spare_work(now))
    }

    /// The same for a worker whose turn has begun.
    pub(crate) fn take_more_aside(&mut self) -> Option<Bunch> {
        let slot = self.aside.next(|slot| self.has_room_for_work(slot))?;
        self.aside.take_turn(slot)
    }

    /// Turns away what was put aside, until the rest takes no more than `bytes`.
    pub(super) fn shrink_aside_to(&mut self, bytes: usize, released: &mut Released) {
        while self.aside.bytes() > bytes
            && let Some(bunch) = self.aside.take_last()
        {
            self.counters[Outcome::TurnedAway] += bunch.len() as u64;
            released.bunches.push(bunch);
        }
    }

    /// Whether a slot may add to what the node can't drop: sets with k positions, and reports.
    fn has_room_for_work(&self, slot: u64) -> bool {
        // Only a slot that breaks a rule has more leaves than indices.
        let is_far_behind =
            self.recoverable.cost_of(slot) > MAX_RELAYED_PER_SLOT && self.is_paced(slot);
        let has_room_for_claims = self.reports.has_room_for_claims(slot)
            || (self.report_bytes() < self.reports.limit / 2 && self.is_light(slot));
        !is_far_behind && has_room_for_claims && self.has_room_to_wait(slot)
    }

    /// Whether more of a slot's sets may reach k positions, and wait to be recovered. The dearer its
    /// packets are, the smaller the part of the memory that all such sets may have taken. So a liar runs
    /// out of room before an honest slot does. A replay refuses no set.
    fn has_room_to_wait(&self, slot: u64) -> bool {
        let (all, limit) = (
            self.sets.waiting_bytes(),
            self.sets.limit_bytes.saturating_sub(self.sets.hosts_bytes()),
        );
        let is_within = |part: f32| all as f32 <= part * limit as f32;
        if is_within(LEAST_PART) || self.sets.least_life.is_zero() {
            return true;
        }
        let own = self.sets.slots.get(&slot).map_or(0, |it| it.waiting_bytes);
        // What waits does not count, or a stall would make an honest slot dear as its packets fade.
        let is_dear_to_recover = self.recoverable.cost_per_arrival(slot) > PRICE as f32;
        is_within(match self.reports.queue.cost_per_arrival(slot) {
            _ if own <= self.sets.few_of(limit) => MOST_PART,
            _ if is_dear_to_recover => LEAST_PART,
            cost => (USUAL_COST / cost).clamp(LEAST_PART, MOST_PART),
        })
    }

    fn is_light(&self, slot: u64) -> bool {
        let sent = self.sets.slots.get(&slot).map(|it| it.sent(self.reports.queue.arrivals(slot)));
        sent.is_some_and(|sent| self.sockets.is_light(sent))
    }

    /// The sets that a slot has lately opened, and its packets.
    fn recent(&self, slot: u64) -> (usize, usize) {
        let sets = self.sets.slots.get(&slot).map_or(0, |it| it.recent_openings);
        (sets, self.reports.queue.arrivals(slot))
    }
}
