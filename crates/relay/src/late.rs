//! Permits that the workers have passed over, because the node already had their fragment or its whole set.
//!
//! Workers settle such a packet by its header, as a duplicate. So it is checked here, on the pool, where a
//! leader's flood of them can hold up neither the workers nor the node's duty.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use keelway_fragment::{DATA_BYTES, Fragment, PARITY_BYTES, offset};
use keelway_intake::{Packet, Permit, RelaySource, Relayed};
use keelway_pool::Queue;
use keelway_signature::verify_strict;

use crate::route::fragment_id;
use crate::{Duty, Own, Relay, Shared};

/// For each slot, the late packets that are checked, at 0.1 ms each at most.
const CHECKS_PER_SLOT: u16 = 1024;

#[derive(Default)]
struct Slot {
    /// A bit for each parity index and data index.
    taken: FixedBitSet,
    checks: u16,
}

/// What the node has passed on by a permit, so that a late one sends nothing twice.
#[derive(Default)]
pub(crate) struct Permitted {
    slots: BTreeMap<u64, Slot>,
    /// An earlier run may have passed on any fragment of a lower slot.
    known_from: u64,
}

fn bit(index: u32, is_data: bool) -> usize {
    2 * index as usize + usize::from(is_data)
}

/// By the datagram's length alone, since few have one.
#[inline]
fn permit_of(datagram: &[u8]) -> Option<Permit> {
    [DATA_BYTES, PARITY_BYTES].into_iter().find_map(|it| Permit::after(datagram.get(it..)?))
}

impl Permitted {
    /// Call it once the fragment and its permit are checked. Returns false if its index has gone before.
    pub fn take(&mut self, fragment: &Relayed, kept_from: u64) -> bool {
        let index = fragment.bytes.get(offset::INDEX..).and_then(<[u8]>::first_chunk);
        let bit = bit(index.copied().map_or(0, u32::from_le_bytes), fragment.is_data());
        let taken = &mut self.slot(fragment.key.slot, kept_from).taken;
        taken.grow((bit + 1).next_power_of_two());
        !taken.put(bit)
    }

    fn may_check(&mut self, fragment: Fragment<'_>, kept_from: u64) -> bool {
        if fragment.slot() < self.known_from {
            return false;
        }
        let slot = self.slot(fragment.slot(), kept_from);
        let may = !slot.taken.contains(bit(fragment.index(), fragment.is_data()))
            && slot.checks < CHECKS_PER_SLOT;
        slot.checks += u16::from(may);
        may
    }

    fn slot(&mut self, slot: u64, kept_from: u64) -> &mut Slot {
        if !self.slots.contains_key(&slot) {
            self.slots = self.slots.split_off(&kept_from);
        }
        self.slots.entry(slot).or_default()
    }
}

impl Relay {
    /// An earlier run may have relayed slots up to this one, so late permits for them are ignored.
    pub fn resume_after(&self, slot: u64) {
        self.0.shared.permitted.lock().known_from = slot.saturating_add(1);
    }

    /// Sees `packets` after a worker has, with what that has `relayed` of them. Never waits.
    pub fn take_late_permits(&self, packets: &[Packet], relayed: &[Relayed], chain_version: u16) {
        let shared = &self.0.shared;
        let late = packets.iter().filter_map(|it| shared.late_copy(it, relayed, chain_version));
        let mut late = Vec::from_iter(late);
        if !late.is_empty() {
            let shared = shared.clone();
            keelway_pool::spawn(Queue::Peers, move || {
                late.retain(|it| shared.takes_late(it, chain_version) == Some(true));
                shared.push(late.into_iter().map(|it| (Duty::Late, it)).collect());
            });
        }
    }
}

impl Shared {
    /// A lane has no use for a late permit: the relay's neighbours have the set by now, as it does.
    fn late_copy(&self, packet: &Packet, relayed: &[Relayed], chain: u16) -> Option<Relayed> {
        let permit = permit_of(packet.bytes)?;
        let fragment = Fragment::parse(packet.bytes, chain).ok()?;
        let (key, position) = (fragment.key(), fragment.position());
        let is_same =
            |it: &Relayed| (it.key, it.position) == (key, position) && it.permit == Some(permit);
        (!self.is_own(key.slot) && !relayed.iter().any(is_same)).then_some(())?;
        let id = fragment_id(key, position);
        let is_due = self.is_near_tip(key.slot)
            && self.routes.load().duty_by(id, Some(permit), &self.leader) == Duty::Substitute
            && self.permitted.lock().may_check(fragment, self.permits_kept_from());
        let (source, permit) = (RelaySource::Arrived(packet.origin), Some(permit));
        let bytes = is_due.then(|| fragment.bytes().to_vec().into())?;
        let signer = (self.leader)(key.slot)?;
        Some(Relayed { key, position, bytes, signer, source, permit, packets: 1 })
    }

    fn takes_late(&self, late: &Relayed, chain: u16) -> Option<bool> {
        let fragment = Fragment::parse(&late.bytes, chain).ok()?;
        Some(
            self.is_near_tip(late.key.slot)
                && verify_strict(&late.signer, &fragment.root(), fragment.signature())
                && self.permitted.lock().take(late, self.permits_kept_from()),
        )
    }
}
