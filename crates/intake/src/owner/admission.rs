//! Which packets from the network are worked on now, and which are [put aside](super::aside).
//!
//! The host and repair wait for room before they bring fragments, so none of this applies to them.

use std::time::Duration;

use keelway_fragment::{CELL_BYTES, PublicKey, SetKey};
use keelway_types::MAX_RELAYED_PER_SLOT;

use super::account::{Account, Shares};
use super::aside::{Chunk, Lane};
use super::recovery::PRICE;
use super::sets::Slot;
use super::{Owner, Released};
use crate::shard::{Effect, Gate};
use crate::{Origin, Outcome, Packet};

/// A leader's recent packets vouch only for its slots that have had a new fragment within this time.
const ACCEPTED_LATELY: Duration = Duration::from_secs(2);
/// A slot counts as sending for this long after it has opened a set.
const SENDING_LASTS: Duration = Duration::from_millis(100);
/// The slots that are over their share may together have lately opened so many sets with relay duty.
/// That is 5,000 a second, and a member with 32 times the mean stake relays 3,200 of full load's packets.
const DUTY_OPENINGS: usize = 1024;
/// The parts of the sets' memory up to which the costliest and the cheapest slots may add waiting sets.
const LEAST_PART: f32 = 0.125;
const MOST_PART: f32 = 0.875;
/// What a packet of a 32:32 set costs in bytes of reports, if the whole set arrives.
const USUAL_COST: f32 = 512.0;
/// A shortcut's packet adds at most this to the reports, since a batch must bring a quarter of its set.
const MOST_REPORTED_BYTES: usize = 4 * CELL_BYTES;
/// A review of the shares reads every account, with the owner locked. So for each so many accounts, one review
/// is skipped. Sums over that many change slowly, and a slot is still judged by its own account as it is now.
const ACCOUNTS_PER_REVIEW: usize = 8;

impl Owner {
    /// Makes the gates for a batch of so many packets. Only those from the network that `may_wait` are put aside.
    pub(crate) fn gates(
        &self,
        packets: usize,
        may_wait: bool,
    ) -> impl FnMut(SetKey, Origin) -> Gate {
        let coming_bytes = self.coming_bytes + packets * MOST_REPORTED_BYTES;
        let may_lack_time = may_wait && self.may_lack_time();
        let may_lack_room = may_wait && self.may_lack_room();
        let gate = move |key @ SetKey { slot, .. }, origin: Origin| {
            let lacks_time = may_lack_time && origin.is_network() && self.is_out_of_time(slot);
            Gate {
                is_closed: self.is_closed(slot),
                turns_away: self.turns_away(key, origin),
                limits_openings: origin.is_network() && !self.sets.is_replay,
                lacks_room: [Effect::OpenSet, Effect::GrowSet, Effect::ShowRival]
                    .map(|it| may_lack_room && origin.is_network() && !self.has_room_for(slot, it)),
                lacks_time,
                // The whole cluster waits for a fragment that this node must relay.
                spares_duty: lacks_time && self.has_time_for_duty(slot),
                allows_shortcut: self.reports.has_room(slot, coming_bytes) && !self.is_paced(slot),
            }
        };
        // Most of a batch is of one or two slots, and the network's gates go by the slot alone.
        let mut known = [None; 16];
        move |key, origin| match &mut known[key.slot as usize % 16] {
            _ if !origin.is_network() => gate(key, origin),
            Some((slot, gate)) if *slot == key.slot => *gate,
            place => place.insert((key.slot, gate(key, origin))).1,
        }
    }

    /// These two are usually false, which spares looking at each slot's account.
    fn may_lack_time(&self) -> bool {
        self.sockets.is_late || self.aside.packets() > 0
    }

    fn may_lack_room(&self) -> bool {
        self.reports.forced > 0
            || !self.sets.is_roomy()
            || self.recoverable.cost() > MAX_RELAYED_PER_SLOT
    }

    /// Whether a fragment that can't wait may not open its set. Those from the network have waited for room.
    pub(super) fn turns_away(&self, key: SetKey, origin: Origin) -> bool {
        // Repair brings whole sets, unless a peer lies.
        !self.sets.may_open(key, origin)
            || (origin == Origin::Repair && self.holds_unpaid(key.slot))
    }

    /// Putting packets aside costs time too, so it begins only when it helps another slot, or the slot's sets are tiny.
    fn is_out_of_time(&self, slot: u64) -> bool {
        let (Shares { has_cheap_slot, has_modest_slot, .. }, sockets) =
            (self.shares, &self.sockets);
        // A slot with packets aside stays behind them, or it would fill the sockets again at once.
        let is_short = sockets.is_short_of_time || self.aside.lane_of(slot).is_some();
        let is_to_blame = is_short && self.is_over_share(slot);
        match self.account(slot).is_bearable() {
            true => is_to_blame && (has_cheap_slot || (sockets.is_half_full && has_modest_slot)),
            // Its share is no excuse here, since a liar raises that by having its earlier sets dropped.
            false => is_to_blame || (sockets.is_late && has_cheap_slot),
        }
    }

    /// A liar can send nothing but this node's duty, so the expensive slots share a bound equally.
    fn has_time_for_duty(&self, slot: u64) -> bool {
        let opened = self.sets.spending_with(slot).map_or(0, |it| it.recent_duty_openings);
        opened * self.shares.exceeding_slots.max(1) < DUTY_OPENINGS
    }

    /// Takes how full a batch has left the sockets, from 0 to 1, and how long it had waited there.
    pub fn note_sockets(&mut self, fullness: f32, delay: Duration) {
        self.sockets.note(fullness, delay);
        self.sets.socket_delay = delay;
        self.review_shares();
    }

    pub(super) fn review_shares(&mut self) {
        // Nobody asks while there is plenty.
        if !self.may_lack_time() && !self.may_lack_room() {
            self.reviews_to_skip = 0;
        } else if self.reviews_to_skip > 0 {
            self.reviews_to_skip -= 1;
        } else {
            let accounts =
                Vec::from_iter(self.sets.spenders.values().map(|it| self.account(it.slot)));
            self.shares = Shares::of(accounts.iter().copied());
            self.reviews_to_skip = accounts.len() / ACCOUNTS_PER_REVIEW;
        }
    }

    fn account(&self, slot: u64) -> Account {
        let (spending, held) = (self.sets.spending_with(slot), self.sets.held_with(slot));
        Account {
            cost: spending.map_or(0, |it| it.recent_cost),
            packets: self.reports.queue.arrivals(slot),
            held_bytes: held.bytes - held.waiting_bytes,
            is_sending: spending
                .is_some_and(|it| it.last_opened + SENDING_LASTS > self.sets.batch_ended),
        }
    }

    /// What the slot's price would be with its packets that are aside.
    fn price(&self, slot: u64, lane: &Lane) -> f32 {
        self.shares.price(self.account(slot).with(lane.packets(), lane.cost_per_packet))
    }

    fn is_over_share(&self, slot: u64) -> bool {
        self.shares.is_exceeded_by(self.account(slot))
    }

    /// Keeps a copy of a packet of this slot, until [`Owner::take_aside`] hands it out.
    pub(crate) fn put_aside(&mut self, packet: Packet<'_>, slot: u64, leader: PublicKey) {
        self.aside.push(slot, self.account(slot).cost_per_packet(), leader, packet);
    }

    /// The same for packets that are copied already.
    pub(crate) fn put_chunk_aside(&mut self, chunk: Chunk) {
        self.aside.push_chunk(self.account(chunk.slot).cost_per_packet(), chunk);
    }

    /// Whether a slot's leader is sending now.
    pub(crate) fn is_sending(&self, slot: u64) -> bool {
        let has_accepted = |it: &Slot| it.last_accepted + ACCEPTED_LATELY > self.sets.batch_ended;
        self.reports.queue.packets(slot).0 > 0
            && self.sets.slots.get(&slot).is_some_and(has_accepted)
    }

    /// The monotonic time from which a worker should take packets that were put aside. It may be past.
    pub(super) fn aside_due(&self) -> Option<Duration> {
        let later = || self.sets.crowded_until().filter(|_| self.aside.packets() > 0);
        self.next_aside().map(|slot| self.turn_due(slot)).or_else(later)
    }

    /// A slot that stays cheaper than the average needs no spare time. Its sets that are open by now
    /// would otherwise grow old while their other packets wait here.
    fn turn_due(&self, slot: u64) -> Duration {
        let is_over_share = self.is_over_share(slot);
        let is_cheap = !is_over_share
            && !self.is_out_of_time(slot)
            && (self.aside.lane_of(slot))
                .is_some_and(|lane| self.price(slot, lane) < self.shares.average_price);
        if is_cheap { Duration::ZERO } else { self.sockets.spare_time_from(is_over_share) }
    }

    /// Hands out the packets whose turn it is. They must not be put aside again.
    pub(crate) fn take_aside(&mut self, now: Duration) -> Option<Chunk> {
        let slot = self.next_aside().filter(|&slot| self.turn_due(slot) <= now)?;
        self.sockets.note_spare_work(now);
        self.aside.take_turn(slot)
    }

    /// The same for a worker whose turn has begun.
    pub(crate) fn take_more_aside(&mut self) -> Option<Chunk> {
        self.aside.take_turn(self.next_aside()?)
    }

    fn next_aside(&self) -> Option<u64> {
        self.aside.next(|slot, lane| {
            self.has_room_for(slot, Effect::OpenSet).then(|| self.price(slot, lane))
        })
    }

    fn costliest_aside(&self) -> Option<u64> {
        let prices = self.aside.last_slots().map(|(slot, lane)| (slot, self.price(slot, lane)));
        prices.max_by(|a, b| a.1.total_cmp(&b.1)).map(|(slot, _)| slot)
    }

    /// Turns away what was put aside, until the rest takes no more than `bytes`.
    pub(super) fn shrink_aside_to(&mut self, bytes: usize, released: &mut Released) {
        while self.aside.bytes() > bytes
            && let Some(chunk) = self.costliest_aside().and_then(|slot| self.aside.take_last(slot))
        {
            self.counters[Outcome::TurnedAway] += chunk.len() as u64;
            released.chunks.push(chunk);
        }
    }

    /// Whether a slot may add to the memory, and to what the log must take.
    fn has_room_for(&self, slot: u64, effect: Effect) -> bool {
        // Only a slot that breaks a rule has more leaves than indices.
        let is_far_behind =
            self.recoverable.cost_of(slot) > MAX_RELAYED_PER_SLOT && self.is_paced(slot);
        let is_within_share = || effect == Effect::GrowSet || !self.is_over_share(slot);
        let has_room_for_claims = self.reports.has_room_for_claims(slot)
            || (self.report_bytes() < self.reports.limit / 2 && is_within_share());
        let holds_its_part = || self.sets.is_short() && self.holds_its_part(slot);
        let has_memory = match effect {
            Effect::ShowRival => true,
            Effect::GrowSet => !holds_its_part(),
            // A new set would push out one that is young, or whose drop the log can't take.
            Effect::OpenSet => {
                let is_crowded = self.sets.is_crowded() || self.reports.is_behind_with_drops();
                (!is_crowded || !self.crowds(slot)) && !holds_its_part() && !self.holds_unpaid(slot)
            }
        };
        !is_far_behind && has_memory && has_room_for_claims && self.has_room_to_wait(slot)
    }

    /// An expensive slot earns no memory from a cheap one, whose sets could otherwise not even be finished.
    fn holds_its_part(&self, slot: u64) -> bool {
        let is_cheap = |slot| !self.account(slot).is_expensive();
        let has_precedence = is_cheap(slot);
        self.sets.holds_its_part(slot, |other| match has_precedence && !is_cheap(other) {
            true => 0,
            false => self.reports.queue.packets(other).0,
        })
    }

    /// Whether a slot is over its share of the memory. One that holds little is not why that is short.
    fn crowds(&self, slot: u64) -> bool {
        match self.sets.relative_bytes(slot) {
            ..0.5 => false,
            ..1.0 => self.is_over_share(slot),
            _ => self.account(slot).is_expensive(),
        }
    }

    /// Whether memory is short, and the slot floods it with sets of one fragment.
    pub(super) fn holds_unpaid(&self, slot: u64) -> bool {
        self.sets.is_short() && self.sets.holds_unpaid(slot, self.reports.queue.packets(slot).0)
    }

    /// Whether more of a slot's sets may reach k positions, and wait to be recovered. The costlier its
    /// packets are, the smaller the part of the memory that all such sets may have taken. So a liar runs
    /// out of room before an honest slot does. A replay refuses no set.
    fn has_room_to_wait(&self, slot: u64) -> bool {
        let (all, limit) = (
            self.sets.waiting_bytes(),
            self.sets.limit_bytes.saturating_sub(self.sets.hosts_bytes()),
        );
        let is_within = |part: f32| all as f32 <= part * limit as f32;
        if is_within(LEAST_PART) || self.sets.is_replay {
            return true;
        }
        let own = self.sets.held_with(slot).waiting_bytes;
        // What waits does not count, or a stall would make an honest slot expensive as its packets fade.
        let is_expensive_to_recover = self.recoverable.cost_per_arrival(slot) > PRICE as f32;
        is_within(match self.reports.queue.cost_per_arrival(slot) {
            _ if own <= self.sets.few_of(limit) => MOST_PART,
            _ if is_expensive_to_recover => LEAST_PART,
            cost => (USUAL_COST / cost).clamp(LEAST_PART, MOST_PART),
        })
    }
}
