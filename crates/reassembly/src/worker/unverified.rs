//! The packets that wait for a signature check, and the one rule for which are checked and when.
//!
//! Packets with the same set, root and signature form a *group*, which one check settles.
//!
//! **Traffic earns checks, and the groups with the most positions get them.** One check is earned by
//! every 16 packets, or by every 16 µs over which they arrived if that gives more. A worker makes the
//! earned checks before it reads on. Spare time makes the others, and a full queue turns its oldest
//! group away.
//!
//! - Full load has 50,000 forgeries a second, and a second earns 62,500 checks. Time is counted at
//!   the socket, so that holds for the backlog after a pause too, and nothing is turned away.
//! - In a flood, a forger must pay for a place ahead of an honest set with as many packets as that set
//!   has shown. With 16 packets a root he pays for his own checks, and holds up no one.
//!
//! Slots, the tip, repeats and senders' addresses count for nothing, since a forger can pick them all.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::HashMap;
use keelway_fragment::{Positions, PublicKey, RootedBuf};
use smallvec::SmallVec;

use super::{Load, Receipt};

/// At 700,000 forgeries a second a packet stays for 11 ms.
const MOST_PACKETS: usize = 8192;
/// The most memory that the queue takes: each packet may be a group, with its index entries.
pub const UNVERIFIED_BYTES: usize = MOST_PACKETS * (RootedBuf::BYTES + size_of::<Group>() + 176);
/// What a table of 8,192 places holds without growing.
const MOST_SHOWN: usize = 7168;
/// The packets, or the microseconds, that earn one check.
const CHECK_PRICE: usize = 16;
/// Unused checks are saved up to this many, which bounds the delay at the start of a flood.
const MOST_SAVED_CHECKS: usize = 2048;
/// Checks that are made together, to fill the vector lanes.
const CHECKS_AT_ONCE: usize = 64;
/// So few packets cost too little to put off. A quiet node therefore settles all in order of arrival.
const FEW_PACKETS: usize = 8;

/// A packet that waits for its check.
pub(super) struct Waiting {
    pub buffer: RootedBuf,
    pub receipt: Receipt,
    /// Who should have signed it.
    pub leader: PublicKey,
}

#[derive(Default)]
struct Group {
    /// Never empty, except in the place of a group that has left.
    packets: SmallVec<[Waiting; 1]>,
    id: u64,
    positions: Positions,
    /// The logarithm of the number of positions.
    rank: u32,
}

#[derive(Default)]
pub(crate) struct Unverified {
    /// Oldest first, and numbered from `first`.
    groups: VecDeque<Group>,
    first: usize,
    /// By a keyed hash. A collision affects only the order, since every packet gets its own verdict.
    numbers: HashMap<u64, usize>,
    /// The groups of two positions or more.
    ranked: BTreeSet<(Reverse<u32>, usize)>,
    packets: usize,
    /// The positions of ranked groups that were turned away, each at a place that its id picks.
    /// They still count, since a set's relays can be far apart.
    shown: HashMap<usize, (u64, Positions)>,
    /// What has been spent of the saved checks and not yet earned again, in packets or microseconds.
    spent: usize,
    /// The monotonic time of arrival up to which checks have been earned.
    earned_until: Duration,
    spare_buffers: Vec<RootedBuf>,
}

impl Unverified {
    pub fn len(&self) -> usize {
        self.packets
    }

    /// Earns the checks for so many packets, the first of which `arrived` at that monotonic time.
    pub(super) fn earn(&mut self, packets: usize, arrived: Duration) {
        let micros = arrived.saturating_sub(self.earned_until).as_micros() as usize;
        self.earned_until = self.earned_until.max(arrived);
        self.spent = self.spent.saturating_sub(packets.max(micros));
    }

    /// Takes the next few groups whose checks are earned and should not wait for spare time.
    pub(super) fn take_earned(&mut self, load: Load, taken: &mut Vec<Waiting>) {
        // A group of one position is nearly always a forgery, and no set should wait for its check.
        let lone_may_wait = match load {
            _ if self.packets <= FEW_PACKETS => 0,
            Load::Normal => 0,
            Load::Busy => MOST_PACKETS / 2,
            Load::Saturated => MOST_PACKETS,
        };
        let earned = MOST_SAVED_CHECKS - self.spent.div_ceil(CHECK_PRICE);
        self.spent +=
            self.take_best(earned.min(CHECKS_AT_ONCE), lone_may_wait, taken) * CHECK_PRICE;
    }

    /// Takes the next few groups, for a worker that has time to spare.
    pub(super) fn take_next(&mut self, taken: &mut Vec<Waiting>) {
        self.take_best(CHECKS_AT_ONCE, 0, taken);
    }

    /// Takes the group that `packet` would join.
    pub(super) fn take_siblings(&mut self, packet: &RootedBuf) -> SmallVec<[Waiting; 1]> {
        let number = self.numbers.get(&self.id_of(packet)).copied();
        number.map(|number| self.remove(number).packets).unwrap_or_default()
    }

    /// Adds a packet that stands for these positions, and returns how many were turned away for it.
    pub(super) fn push(&mut self, packet: Waiting, positions: Positions) -> usize {
        let turned_away = self.make_room();
        let id = self.id_of(&packet.buffer);
        let number = *self.numbers.entry(id).or_insert_with(|| {
            let positions = match self.shown.entry(id as usize % MOST_SHOWN) {
                Entry::Occupied(shown) if shown.get().0 == id => shown.remove().1,
                _ => Positions::default(),
            };
            self.groups.push_back(Group { id, positions, ..Group::default() });
            self.first + self.groups.len() - 1
        });
        let group = &mut self.groups[number - self.first];
        group.packets.push(packet);
        self.packets += 1;
        positions.iter().for_each(|position| _ = group.positions.insert(position));
        let rank = group.positions.len().ilog2();
        if rank > group.rank {
            self.ranked.remove(&(Reverse(std::mem::replace(&mut group.rank, rank)), number));
            self.ranked.insert((Reverse(rank), number));
        }
        turned_away
    }

    /// Takes or gives spare buffers until a worker has `wanted`, as far as there are any. It fills them
    /// without the lock.
    pub(super) fn exchange_buffers(&mut self, own: &mut Vec<RootedBuf>, wanted: usize) {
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
        self.spare_buffers.extend((0..bytes / RootedBuf::BYTES).map(|_| RootedBuf::blank()));
    }

    /// Takes up to `most` groups, best first, and returns how many. Those of one position are taken
    /// only while more than `lone_may_wait` packets are left.
    fn take_best(&mut self, most: usize, lone_may_wait: usize, taken: &mut Vec<Waiting>) -> usize {
        for count in 0..most {
            let oldest = (self.packets > lone_may_wait).then_some(self.first);
            let Some(number) = self.ranked.first().map(|&(_, number)| number).or(oldest) else {
                return count;
            };
            taken.extend(self.remove(number).packets);
        }
        most
    }

    fn make_room(&mut self) -> usize {
        if self.packets.max(self.groups.len()) < MOST_PACKETS {
            return 0;
        }
        let oldest = self.remove(self.first);
        if oldest.rank > 0 {
            self.shown.insert(oldest.id as usize % MOST_SHOWN, (oldest.id, oldest.positions));
        }
        let count = oldest.packets.len();
        self.spare_buffers.extend(oldest.packets.into_iter().map(|packet| packet.buffer));
        count
    }

    fn id_of(&self, packet: &RootedBuf) -> u64 {
        let fragment = packet.fragment();
        self.numbers.hasher().hash_one((fragment.key(), packet.root(), fragment.signature()))
    }

    fn remove(&mut self, number: usize) -> Group {
        let group = std::mem::take(&mut self.groups[number - self.first]);
        self.numbers.remove(&group.id);
        if group.rank > 0 {
            self.ranked.remove(&(Reverse(group.rank), number));
        }
        self.packets -= group.packets.len();
        while self.groups.pop_front_if(|group| group.packets.is_empty()).is_some() {
            self.first += 1;
        }
        group
    }
}
