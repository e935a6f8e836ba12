//! Which of the fragments that the shards offer go to the relay.
//!
//! Each index of a slot is passed on once, so a second set's fragment for it would stay behind, and the proof
//! goes only once it is durable. So the first such fragment of each kind goes to spares and `forward-to` at once.

use std::cell::Cell;

use keelway_fragment::{Fragment, offset};

use super::relay_marks::indices_of;
use super::{Owner, RelaySource, Relayed};
use crate::Origin;
use crate::shard::{Evidence, Offered};

/// A count of packets that halves as the accounts do, or a leader could save packets up to pay for a burst at
/// the relay. Each call takes the number of halvings so far, so nothing has to visit every slot.
#[derive(Default)]
pub(crate) struct RecentPackets(Cell<(u32, u32)>);

impl RecentPackets {
    pub fn add(&self, packets: usize, halvings: u32) {
        let sum = (self.take(halvings) + packets).try_into().unwrap_or(u32::MAX);
        self.0.set((sum, halvings));
    }

    fn take(&self, halvings: u32) -> usize {
        let (packets, counted_at) = self.0.take();
        packets.unbounded_shr(halvings.wrapping_sub(counted_at)) as usize
    }
}

impl Relayed {
    fn fragment(&self) -> Option<Fragment<'_>> {
        let chain_version = u16::from_le_bytes(*self.bytes[offset::CHAIN_VERSION..].first_chunk()?);
        Fragment::parse(&self.bytes, chain_version).ok()
    }
}

impl Owner {
    pub(super) fn relay(&mut self, offered: Offered) {
        self.count_offer(&offered);
        let halvings = self.sets.halvings;
        match offered {
            Offered::Arrived { copy: Some(it), .. }
                if self.defers_repaired && it.source == RelaySource::Arrived(Origin::Repair) => {}
            Offered::Rebuilt { repaired: true, .. } if self.defers_repaired => {}
            Offered::Arrived { slot, is_data, index, is_reopened, copy } => {
                let Some(slot) = self.sets.slots.get_mut(&slot) else { return };
                slot.packets_since_relay.add(1, halvings);
                if slot.marks.mark(is_data, index) {
                    let paid = |it: Box<_>| Relayed {
                        packets: slot.packets_since_relay.take(halvings),
                        ..*it
                    };
                    self.relayed.extend(copy.map(paid));
                } else if !is_reopened && let Some(it) = copy.as_deref().and_then(Relayed::fragment)
                {
                    self.forward_evidence(it, Evidence::Overlapping);
                }
            }
            Offered::Rebuilt { key, coding, repaired, copies } => {
                let Some(slot) = self.sets.slots.get_mut(&key.slot) else { return };
                let Some(signer) = slot.signer else { return };
                let (source, mut copies) =
                    (RelaySource::Recovered { repaired }, copies.into_iter().peekable());
                for (position, (is_data, index)) in (0..).zip(indices_of(key, coding)) {
                    let wanted = copies.next_if(|(next, _)| *next == position);
                    if let Some((_, bytes)) = wanted
                        && slot.marks.mark(is_data, index)
                    {
                        let (packets, permit) = (slot.packets_since_relay.take(halvings), None);
                        self.relayed.push(Relayed {
                            key,
                            position,
                            bytes: bytes.into(),
                            signer,
                            source,
                            permit,
                            packets,
                        });
                    }
                }
            }
            Offered::Evidence(fragment, evidence) => {
                self.forward_evidence(fragment.view(), evidence)
            }
        }
    }

    /// No worker must have passed the fragment on before.
    pub(super) fn forward_evidence(&mut self, fragment: Fragment<'_>, evidence: Evidence) {
        let (key, position) = (fragment.key(), fragment.position());
        let kind = 2 * evidence as u8 + u8::from(fragment.is_data());
        if self.relay_filter.as_ref().is_some_and(|wanted| wanted(key, position))
            && let Some(slot) = self.sets.slots.get_mut(&key.slot)
            && let Some(signer) = slot.signer
            && !(matches!(evidence, Evidence::Overlapping) && slot.marks.is_of_former_set(fragment))
            && slot.marks.mark_evidence(kind, fragment)
        {
            let packets = slot.packets_since_relay.take(self.sets.halvings);
            self.relayed.push(Relayed::new(fragment, signer, RelaySource::Evidence, packets));
        }
    }
}
