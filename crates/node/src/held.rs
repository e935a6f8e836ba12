//! Packets that the node can neither admit nor refuse yet, since an RPC may be wrong about their slot.
//!
//! Holding only delays a packet. Once its slot's doubt is over, a worker gives it the usual verdict.
//! See journal/holding-packets.md.

use std::collections::{BTreeMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use keelway_fragment::{Fragment, PARITY_BYTES, PublicKey, Root, Verifier};
use keelway_intake::{Origin, Outcome, Packet};
use keelway_types::{LeakyBucket, Window};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::core::Core;
use crate::rpc::doubts::{Doubt, Doubts};

/// A fragment with a permit and a ticket.
const LONGEST_BYTES: usize = PARITY_BYTES + 128;
/// With its share of the tables.
const BYTES_PER_PACKET: usize = LONGEST_BYTES + 192;
/// Checks that fail get one part in this many of a worker's time.
const FORGERIES_ONE_IN: u32 = 4;
const FORGERIES_BURST: Duration = Duration::from_millis(200);
/// Past this many, addresses are probably spoofed, so one that has not failed yet is no better.
const MOST_SUSPECTS: usize = 256;
/// A chain makes one `window-ahead` of far slots while they are held. Over four would count as a flood.
const FAR_SLOTS_PER_SLOT_AHEAD: u64 = 3;

pub struct Held {
    /// Whether any slot may be in doubt. Otherwise, packets cost nothing here.
    pub is_on: AtomicBool,
    pub slots: Mutex<HeldSlots>,
    /// Told when a leader whom a trial has displaced has signed.
    pub has_displaced_signed: Notify,
}

impl Held {
    pub fn new(is_on: bool) -> Self {
        Self { is_on: is_on.into(), slots: Mutex::default(), has_displaced_signed: Notify::new() }
    }
}

#[derive(Default)]
pub struct HeldSlots {
    by_leader: BTreeMap<PublicKey, BTreeMap<u64, HeldSlot>>,
    packets: usize,
    /// Those that went unchecked or made room for others, until they are counted.
    pub turned_away: u64,
}

pub struct HeldSlot {
    /// Of the first packet.
    pub source: SocketAddr,
    pub packets: Vec<Bytes>,
    positions: HashSet<(Root, u8)>,
}

/// An authentic packet.
struct Signed<'a> {
    leader: PublicKey,
    slot: u64,
    position: (Root, u8),
    source: SocketAddr,
    bytes: &'a [u8],
}

impl HeldSlots {
    pub fn bytes(&self) -> usize {
        self.packets * BYTES_PER_PACKET
    }

    /// Each slot, with who has signed it.
    pub fn signers(&self) -> impl Iterator<Item = (u64, &PublicKey)> {
        self.by_leader.iter().flat_map(|(key, slots)| slots.keys().map(move |&slot| (slot, key)))
    }

    /// Takes out the lowest slot that `is_decided`.
    pub fn take(&mut self, is_decided: impl Fn(u64) -> bool) -> Option<HeldSlot> {
        let (slot, &leader) = self.signers().filter(|it| is_decided(it.0)).min()?;
        self.remove(leader, slot)
    }

    fn remove(&mut self, leader: PublicKey, slot: u64) -> Option<HeldSlot> {
        let slots = self.by_leader.get_mut(&leader)?;
        let held = slots.remove(&slot)?;
        if slots.is_empty() {
            self.by_leader.remove(&leader);
        }
        self.packets -= held.packets.len();
        Some(held)
    }

    /// Says no to a repeat.
    fn add(&mut self, Signed { leader, slot, position, source, bytes }: Signed<'_>) -> bool {
        let new = || HeldSlot { source, packets: Vec::new(), positions: HashSet::new() };
        let held = self.by_leader.entry(leader).or_default().entry(slot).or_insert_with(new);
        let is_new = held.positions.insert(position);
        if is_new {
            held.packets.push(Bytes::copy_from_slice(&bytes[..bytes.len().min(LONGEST_BYTES)]));
            self.packets += 1;
        }
        is_new
    }

    /// While the slots' `size`s add up to more than `most`, the leader with the most loses its newest.
    fn trim(&mut self, most: usize, size: impl Fn(&HeldSlot) -> usize) {
        loop {
            let shares = self.by_leader.iter().filter_map(|(&leader, slots)| {
                Some((slots.values().map(&size).sum::<usize>(), *slots.keys().next_back()?, leader))
            });
            let is_over = shares.clone().map(|it| it.0).sum::<usize>() > most;
            let Some((_, slot, leader)) = shares.max().filter(|_| is_over) else { return };
            self.turned_away += self.remove(leader, slot).map_or(0, |it| it.packets.len() as u64);
        }
    }
}

/// Who has sent a packet that failed its check. Only they go unchecked once the time for forgeries is spent.
#[derive(Default)]
struct Suspects {
    addresses: HashSet<IpAddr>,
    holders: HashSet<u32>,
}

impl Suspects {
    fn has(&self, origin: Origin) -> bool {
        match origin {
            Origin::Network(from) => {
                self.addresses.len() >= MOST_SUSPECTS || self.addresses.contains(&from.ip())
            }
            _ => origin.holder().is_some_and(|it| self.holders.contains(&it)),
        }
    }

    fn add(&mut self, origin: Origin) {
        match origin {
            Origin::Network(from) if !self.has(origin) => _ = self.addresses.insert(from.ip()),
            _ => self.holders.extend(origin.holder()),
        }
    }
}

/// One worker's part.
pub struct Holder {
    verifier: Verifier,
    forgeries: LeakyBucket,
    suspects: Suspects,
}

impl Holder {
    pub fn new() -> Self {
        Self {
            verifier: Verifier::new(0),
            forgeries: LeakyBucket::default(),
            suspects: Suspects::default(),
        }
    }

    /// Takes out the authentic packets of slots in doubt. If it has looked, the rest must be judged by the
    /// window that it gives, since an older one may lack the slots whose doubt has just ended.
    pub fn take_from(&mut self, packets: &mut Vec<Packet<'_>>, core: &Core) -> Option<Window> {
        if packets.is_empty() || !core.held.is_on.load(SeqCst) {
            return None;
        }
        let (doubts, began) = (Doubts::of(core), core.clock.monotonic());
        let debt = self.forgeries.debt(began);
        if debt.is_zero() {
            self.suspects = Suspects::default();
        }
        let (mut stays, mut unchecked) = (vec![true; packets.len()], 0);
        let doubted = packets.iter().enumerate().filter_map(|(place, packet)| {
            let fragment = Fragment::parse(packet.bytes, core.settings.chain_version).ok()?;
            let (doubt, source) = (doubts.about(fragment.slot())?, packet.origin.source()?);
            let is_checked = debt <= FORGERIES_BURST || !self.suspects.has(packet.origin);
            // It may be authentic, and `too_new` would hide that loss from consumers.
            if !is_checked && matches!(doubt, (Doubt::Far, _)) {
                stays[place] = false;
                unchecked += 1;
            }
            is_checked.then_some((fragment, (place, doubt, source)))
        });
        let (fragments, doubted): (Vec<_>, Vec<_>) = doubted.unzip();
        let leaders = doubted.iter().map(|&(_, (_, leader), _)| leader);
        let roots = self.signed_roots(&fragments, leaders);
        let forged = roots.iter().filter(|it| it.is_none()).count() as u32;
        let each = (core.clock.monotonic() - began) / roots.len().max(1) as u32;
        self.forgeries.charge(each * forged * FORGERIES_ONE_IN, began);
        // The process may have been paused meanwhile.
        self.forgeries.cap(2 * FORGERIES_BURST, began);

        let (mut held, mut repeats) = (core.held.slots.lock(), 0);
        held.turned_away += unchecked;
        let mut has_far = false;
        for ((fragment, root), (place, (doubt, leader), source)) in
            fragments.iter().zip(roots).zip(doubted)
        {
            let Some(root) = root else {
                self.suspects.add(packets[place].origin);
                continue;
            };
            let (slot, position) = (fragment.slot(), (root, fragment.position()));
            let bytes = packets[place].bytes;
            repeats += u64::from(!held.add(Signed { leader, slot, position, source, bytes }));
            stays[place] = false;
            match doubt {
                Doubt::Displaced => core.held.has_displaced_signed.notify_one(),
                Doubt::Far => has_far = true,
            }
        }
        if has_far {
            held.trim((FAR_SLOTS_PER_SLOT_AHEAD * doubts.slots_ahead()) as usize, |_| 1);
        }
        held.trim(core.room.most_held_bytes() / BYTES_PER_PACKET, |it| it.packets.len());
        core.room.note_held(held.bytes());
        drop(held);
        if repeats > 0 {
            core.shared.owner().counters[Outcome::Duplicate] += repeats;
        }
        let mut stays = stays.into_iter();
        packets.retain(|_| stays.next() == Some(true));
        Some(doubts.window)
    }

    fn signed_roots(
        &mut self,
        fragments: &[Fragment<'_>],
        leaders: impl Iterator<Item = PublicKey>,
    ) -> Vec<Option<Root>> {
        let (mut hashed, mut rooted, mut verdicts) = Default::default();
        keelway_fragment::hash_leaves(fragments, &mut hashed);
        keelway_fragment::climb(&hashed, &mut rooted);
        let checks = Vec::from_iter(rooted.into_iter().zip(leaders));
        keelway_fragment::authenticate(&checks, &mut self.verifier, &mut verdicts);
        verdicts.into_iter().map(|it| Some(*it?.root())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add(held: &mut HeldSlots, leader: u8, slot: u64, position: u8) -> bool {
        let (leader, position) = (PublicKey([leader; 32]), (Root::default(), position));
        held.add(Signed { leader, slot, position, source: ([127, 0, 0, 1], 1).into(), bytes: &[] })
    }

    #[test]
    fn neither_repeats_nor_a_liar_crowd_out_an_honest_leader() {
        let mut held = HeldSlots::default();
        assert!((100..200).all(|slot| add(&mut held, 1, slot, 0)));
        assert!((0..100).all(|position| add(&mut held, 2, 300, position)));
        assert!([501, 500].iter().all(|&slot| (0..10).all(|it| add(&mut held, 3, slot, it))));
        assert!(!add(&mut held, 3, 500, 0));
        held.trim(6, |_| 1);
        held.trim(50, |it| it.packets.len());
        assert_eq!((held.packets, held.turned_away), (23, 197));
        assert_eq!(Vec::from_iter(held.signers().map(|it| it.0)), [100, 101, 102, 500, 501]);

        assert_eq!(held.take(|slot| slot > 102).unwrap().packets.len(), 10);
        assert_eq!(Vec::from_iter(held.signers().map(|it| it.0)), [100, 101, 102, 501]);
    }
}
