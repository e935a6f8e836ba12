//! The one rule for which signatures are checked at once, and the queue in which the others wait.
//!
//! **Traffic saves up checks, and the more positions a signature has shown, the deeper it may dip into
//! the savings.** With n positions it is checked while over 1/(n + 1) of the full savings are left.
//! Otherwise its packets wait, unhashed, for spare time. A full queue lets its oldest packets go.
//!
//! - Every 16 unverified packets earn a check. Forged groups of 16 or more therefore pay for their own.
//!   Smaller ones, say of 8, use the savings down to 1/9, and leave the rest to sets that show more.
//! - Every 16 µs earn one too, which covers the 50,000 forgeries a second of full load. Time is counted
//!   at the socket, so the backlog after a pause is checked whole. It earns nothing while the queue
//!   overflows, since those checks could not keep up anyway, and small groups then pay eight times over.
//! - A check that opens a set is paid back, so only forgeries use up the savings.
//! - A lone position is nearly always a forgery, and no set should wait for its check. It draws on the
//!   savings only on a quiet node, or once the queue is half full.
//!
//! Slots, the tip, repeats and senders' addresses count for nothing, since a forger can pick them all.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::HashMap;
use foldhash::fast::RandomState;
use keelway_fragment::{Fragment, PublicKey, Root};
use keelway_types::LeakyBucket;

use super::{Origin, Packet};
use crate::permit::MOST_KEPT_BYTES;

/// The packets that the queue holds. At 700,000 forgeries a second, each stays for 11 ms.
const MOST_UNVERIFIED: usize = 8192;
/// What a table of 16,384 places holds without growing. Two such tables remember a signature's
/// positions for at least 20 ms after its last packet, since a set's relays can be far apart.
const MOST_SHOWN: usize = 14_336;
/// The most memory that the queue and the tables take.
pub const UNVERIFIED_BYTES: usize = MOST_UNVERIFIED * (size_of::<Waiting>() + 32) + 2 * 16_384 * 17;
/// The packets, or the microseconds, that earn one check.
const CHECK_PRICE: usize = 16;
/// The price for fewer than 16 positions while the queue overflows. Nearly all such checks then fail.
const FLOOD_PRICE: usize = 8 * CHECK_PRICE;
/// Enough for all that several workers have read from a backlog at once. It is also what the start of
/// a flood can cost: 50 ms of one core without AVX-512.
const FULL_SAVINGS: usize = 4096 * CHECK_PRICE;
/// How long time earns nothing after an overflow.
const FLOOD_LASTS: Duration = Duration::from_millis(10);
/// Packets that leave the queue together, to fill the vector lanes.
const PACKETS_AT_ONCE: usize = 64;
/// So few checks cost too little to put off. A quiet node thus settles packets in order of arrival.
const FEW_CHECKS: usize = 8;
/// `contains` compares a run of ids with vector instructions. With jitter, every set has siblings waiting.
const IDS_PER_SEARCH: usize = 128;
/// Stands for the positions of a signature that has had its check.
const CHECKED: u64 = u64::MAX;
/// The same for one that had it at first sight, and has not come since. None of its packets is in the queue.
const CHECKED_AT_ONCE: u64 = u64::MAX - 1;

fn price(is_expensive: bool) -> Duration {
    Duration::from_micros(if is_expensive { FLOOD_PRICE } else { CHECK_PRICE } as u64)
}

/// A copy of an admitted packet.
pub(super) struct Waiting {
    bytes: [u8; MOST_KEPT_BYTES],
    len: usize,
    origin: Origin,
    received_unix: Duration,
    /// Who should have signed it.
    pub leader: PublicKey,
}

impl Waiting {
    pub fn blank() -> Box<Self> {
        let (origin, received_unix, leader) = (Origin::Host, Duration::ZERO, PublicKey([0; 32]));
        Box::new(Self { bytes: [0; _], len: 0, origin, received_unix, leader })
    }

    /// Becomes a copy of `packet`, which holds `fragment`.
    pub fn fill(&mut self, packet: &Packet<'_>, fragment: Fragment<'_>, leader: PublicKey) {
        let kept = packet.without_junk(fragment).bytes;
        self.bytes[..kept.len()].copy_from_slice(kept);
        (self.len, self.leader) = (kept.len(), leader);
        (self.origin, self.received_unix) = (packet.origin, packet.received_unix);
    }

    pub fn prefetch(&self) {
        keelway_kernels::prefetch(&self.bytes);
    }

    pub fn packet(&self) -> Packet<'_> {
        let Self { ref bytes, len, origin, received_unix, .. } = *self;
        Packet { bytes: &bytes[..len], origin, received_unix }
    }
}

/// Boxed, so that only pointers move while the queue is locked.
pub(super) type Buffers = Vec<Box<Waiting>>;

/// A keyed hash of a set key and a signature, or of those and a root. A collision affects only the
/// order of checks, since every packet gets its own verdict.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Id(u64);

/// Makes [`Id`]s. Each worker has a copy of the queue's, so it hashes without the lock.
#[derive(Clone, Default)]
pub(super) struct IdHasher(RandomState);

impl IdHasher {
    pub fn id_of(&self, fragment: Fragment<'_>) -> Id {
        Id(self.0.hash_one((fragment.key(), fragment.signature())))
    }
}

/// Some packets of one batch that have one [`Id`].
#[derive(Clone, Copy, Default)]
pub(super) struct Shown {
    packets: usize,
    /// A bit for each position, modulo 64.
    positions: u64,
}

impl Shown {
    pub fn add(&mut self, fragment: Fragment<'_>) {
        self.packets += 1;
        self.positions |= 1 << (fragment.position() % 64);
    }
}

/// What the rule says of some packets with one signature.
pub(super) enum Decision {
    /// Check the first of them now.
    Check,
    /// The signature has failed with one root, but anyone can copy it from an honest set. So hash
    /// them, and ask again for each root.
    AskByRoot,
    Wait,
}

#[derive(Default)]
// Threads that wait for its lock keep taking that cache line.
#[repr(align(128))]
pub(super) struct Unverified {
    pub(super) hasher: IdHasher,
    /// Oldest first. A packet that has left early leaves a gap.
    packets: VecDeque<Option<Box<Waiting>>>,
    /// Part of each one's [`Id`], apart from the rest so that a search is quick.
    short_ids: VecDeque<u32>,
    /// Each one's slot, since its buffer has left the cache by the time that it is let go.
    slots: VecDeque<u64>,
    len: usize,
    spare_buffers: Buffers,
    /// The positions of each id: the current table, and the one before it.
    shown: [HashMap<Id, u64>; 2],
    /// What is missing from the full savings.
    spent: LeakyBucket,
    /// The clock that drains `spent`: the time that has earned checks, 1 µs for each packet, and refunds.
    earned: Duration,
    /// The monotonic times of the latest arrival, and from which time earns checks.
    last_arrival: Duration,
    earns_from: Duration,
}

impl Unverified {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Lets go of every packet, and returns how many there were.
    pub(super) fn clear(&mut self) -> usize {
        std::mem::replace(self, Self { hasher: self.hasher.clone(), ..Self::default() }).len
    }

    /// Moves time on to a batch that `arrived` at that monotonic time.
    pub(super) fn pass_time(&mut self, arrived: Duration, earns: bool) {
        let since = self.last_arrival.max(self.earns_from);
        self.last_arrival = self.last_arrival.max(arrived);
        if earns {
            self.earned += arrived.saturating_sub(since);
        }
    }

    /// Pays for the check of one of a batch's `unverified` signatures, if they are few and none waits.
    pub(super) fn checks_at_once(&mut self, unverified: usize) -> bool {
        self.len == 0 && unverified <= FEW_CHECKS && self.spend(1)
    }

    /// Applies the rule to packets that have just come with the signature of `id`.
    pub(super) fn decide(&mut self, id: Id, shown: Shown) -> Decision {
        self.earned += Duration::from_micros(shown.packets as u64);
        let before = self.note_positions(id, shown);
        match before | shown.positions {
            _ if before >= CHECKED_AT_ONCE => {
                self.shown[0].insert(id, CHECKED);
                Decision::AskByRoot
            }
            positions if positions.is_power_of_two() || !self.spend(positions) => Decision::Wait,
            _ => {
                self.shown[0].insert(id, if before == 0 { CHECKED_AT_ONCE } else { CHECKED });
                Decision::Check
            }
        }
    }

    /// Applies the rule to those of them that have this root. Returns whether to check it now.
    pub(super) fn decide_by_root(&mut self, id: Id, root: &Root, shown: Shown) -> bool {
        let id = Id(self.hasher.0.hash_one((id, root)));
        let positions = self.note_positions(id, shown) | shown.positions;
        let checks = !positions.is_power_of_two() && self.spend(positions);
        if checks {
            // Reset the count. Otherwise each repeat of one packet would be credited with all those
            // positions, and earn a check.
            self.shown[0].insert(id, 0);
        }
        checks
    }

    /// Adds a packet. A full queue returns its oldest, with that one's slot.
    pub(super) fn push(
        &mut self,
        id: Id,
        slot: u64,
        packet: Box<Waiting>,
    ) -> Option<(u64, Box<Waiting>)> {
        let is_full = self.packets.len() == MOST_UNVERIFIED;
        let oldest = is_full.then(|| Some((self.slots[0], self.pop_oldest()?))).flatten();
        if is_full {
            self.earns_from = self.last_arrival + FLOOD_LASTS;
        }
        self.packets.push_back(Some(packet));
        self.short_ids.push_back(id.0 as u32);
        self.slots.push_back(slot);
        self.len += 1;
        oldest
    }

    pub(super) fn has_overdue(&self) -> bool {
        self.packets.len() > MOST_UNVERIFIED / 2
    }

    /// Takes the next few packets that must make room, as far as the savings allow.
    pub(super) fn take_overdue(&mut self, taken: &mut Buffers) {
        while taken.len() < PACKETS_AT_ONCE && self.has_overdue() && self.spend(1) {
            taken.extend(self.pop_oldest());
        }
    }

    /// Takes the next few packets, for a worker that has time to spare.
    pub(super) fn take_oldest(&mut self, most: usize, taken: &mut Buffers) {
        for _ in 0..self.len.min(most).min(PACKETS_AT_ONCE) {
            taken.extend(self.pop_oldest());
        }
    }

    /// Takes the packets with the signature of `id`, whose set has just been opened. Its check is paid
    /// back, or small honest sets and full load's forgeries together would use up the savings.
    pub(super) fn take_siblings(&mut self, id: Id, opener: Fragment<'_>, taken: &mut Buffers) {
        let shown = self.shown[0].get(&id);
        self.earned += price(self.is_flooded() && shown.is_some_and(|&it| it >= CHECKED_AT_ONCE));
        // Small sets, and a leader who sends one packet of each, must not cause a search of the queue for each.
        let is_all = |&shown| shown == CHECKED_AT_ONCE || shown == 1 << (opener.position() % 64);
        if shown.is_some_and(is_all) {
            return;
        }
        self.take_all(id, taken);
    }

    /// Takes the packets with the signature of `id`.
    pub(super) fn take_all(&mut self, id: Id, taken: &mut Buffers) {
        let short_id = id.0 as u32;
        let (before, mut start) = (taken.len(), 0);
        let (front, back) = self.short_ids.as_slices();
        for run in front.chunks(IDS_PER_SEARCH).chain(back.chunks(IDS_PER_SEARCH)) {
            if run.contains(&short_id) {
                let places = run.iter().zip(self.packets.range_mut(start..));
                taken.extend(
                    places.filter(|(it, _)| **it == short_id).filter_map(|(_, it)| it.take()),
                );
            }
            start += run.len();
        }
        self.len -= taken.len() - before;
        self.close_gaps();
    }

    /// Takes or gives spare buffers until a worker has `wanted`, as far as there are any.
    pub(super) fn exchange_buffers(&mut self, own: &mut Buffers, wanted: usize) {
        match wanted.checked_sub(own.len()) {
            None => self.spare_buffers.extend(own.drain(wanted..)),
            Some(more) => {
                let kept = self.spare_buffers.len().saturating_sub(more);
                own.extend(self.spare_buffers.drain(kept..));
            }
        }
    }

    /// Adds spare buffers, so that the first traffic does not wait for their pages.
    pub(super) fn reserve(&mut self, bytes: usize) {
        self.spare_buffers.extend((0..bytes / size_of::<Waiting>()).map(|_| Waiting::blank()));
    }

    /// Returns the positions that `id` had shown lately before these.
    fn note_positions(&mut self, id: Id, shown: Shown) -> u64 {
        if self.shown[0].len() == MOST_SHOWN {
            self.shown.swap(0, 1);
            self.shown[0].clear();
        }
        let [current, earlier] = &mut self.shown;
        let positions = current.entry(id).or_insert_with(|| earlier.get(&id).copied().unwrap_or(0));
        std::mem::replace(positions, *positions | shown.positions)
    }

    /// Whether the queue has just overflowed.
    fn is_flooded(&self) -> bool {
        self.last_arrival < self.earns_from
    }

    /// Pays for one check, if so many positions may.
    fn spend(&mut self, positions: u64) -> bool {
        let positions = positions.count_ones() as usize;
        let spent = self.spent.debt(self.earned).as_micros() as usize;
        let may = FULL_SAVINGS - spent > FULL_SAVINGS / (positions + 1);
        let is_expensive = positions < CHECK_PRICE && self.is_flooded();
        if may {
            self.spent.charge(price(is_expensive), self.earned);
        }
        may
    }

    fn pop_oldest(&mut self) -> Option<Box<Waiting>> {
        let packet = self.packets.front_mut()?.take();
        self.len -= 1;
        self.close_gaps();
        packet
    }

    /// The oldest place is never a gap.
    fn close_gaps(&mut self) {
        while self.packets.pop_front_if(|packet| packet.is_none()).is_some() {
            self.short_ids.pop_front();
            self.slots.pop_front();
        }
    }
}
