//! One page of a source's blocks.

use std::collections::BTreeMap;
use std::ops::Range;

use keelway_fragment::Root;
use keelway_ledger::LedgerError;
use keelway_peers::checked::Page;
use keelway_reassembly::ConflictKind;
use keelway_stream::archive::{Archive, Held};

/// The first blocks that a source holds of some slots.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// Each block's id, by slot.
    pub blocks: BTreeMap<u64, Root>,
    /// A kind of conflict that ends the slot, for each slot of which it has such a proof.
    pub proofs: BTreeMap<u64, ConflictKind>,
    /// A slot at which the log is damaged, so that it can't tell what it holds there.
    pub damaged: Option<u64>,
    /// Where to ask on from.
    pub next: u64,
}

impl Listing {
    /// Lists every block whose sets are all logged, whether or not it was delivered. Damage costs
    /// only the slots that it touches. It waits for the disk.
    pub fn of_log(archive: &Archive, slots: Range<u64>) -> Result<Self, LedgerError> {
        archive.refresh()?;
        let unless_damaged = |width: u64| match archive.held_in(slots.start..slots.start + width) {
            Err(error) if error.is_disk_full() => Err(error),
            held => Ok(held.ok()),
        };
        let mut width = slots.end - slots.start;
        if let Some(held) = unless_damaged(width)? {
            return Ok(held.into());
        }
        let Some(first) = unless_damaged(1)? else {
            return Ok(Self {
                damaged: Some(slots.start),
                next: slots.start + 1,
                ..Self::default()
            });
        };
        while width > 3 {
            width /= 2;
            if let Some(held) = unless_damaged(width)? {
                return Ok(held.into());
            }
        }
        Ok(first.into())
    }
}

impl From<Held> for Listing {
    fn from(Held { slots, next }: Held) -> Self {
        let proofs = slots.iter().filter_map(|(&slot, held)| {
            Some((slot, *held.proof_kinds.iter().find(|kind| kind.abandons())?))
        });
        let proofs = proofs.collect();
        let whole = slots.into_iter().filter_map(|(slot, held)| {
            let (first, end) = (held.ranges.first()?, held.end?);
            (first.start == 0 && first.end >= end).then_some((slot, held.last_root?))
        });
        Self { blocks: whole.collect(), proofs, damaged: None, next }
    }
}

impl From<Page> for Listing {
    fn from(Page { held, listed_below, .. }: Page) -> Self {
        let proofs = held.iter().filter(|(_, held)| held.is_conflicted());
        let proofs = proofs
            .map(|(&slot, held)| {
                (slot, ConflictKind::ALL[held.proof_kinds.trailing_zeros() as usize])
            })
            .collect();
        let blocks = held.into_iter().filter_map(|(slot, held)| Some((slot, held.id?)));
        Self { blocks: blocks.collect(), proofs, damaged: None, next: listed_below }
    }
}
