//! One page of a source's blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use keelway_ledger::LedgerError;
use keelway_peers::checked::Page;
use keelway_stream::archive::{Archive, Held};
use keelway_types::ConflictKind;

use super::BlockName;

/// The first blocks that a source holds of some slots.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// Each block's slot and id.
    pub blocks: BTreeSet<BlockName>,
    /// A kind of conflict for each slot of which it has a proof: if possible, one that ends the slot.
    pub proofs: BTreeMap<u64, ConflictKind>,
    /// The slots at which the log is damaged, so that it can't tell what it holds there.
    pub damaged: BTreeSet<u64>,
    /// Where to ask on from.
    pub next: u64,
    /// Its oldest slot, if it has trimmed its log, and otherwise 0.
    pub trimmed_below: u64,
    /// How many of the nodes that the source answers for are left out.
    pub unreachable: u32,
    /// The source is an upstream or a primary that is cut off from the other members.
    pub is_cut_off: bool,
}

impl Listing {
    /// Lists every block whose sets are all logged, whether or not it was delivered. Damage costs
    /// only the slots that it touches. It waits for the disk.
    pub fn of_log(archive: &Archive, slots: Range<u64>) -> Result<Self, LedgerError> {
        let held = archive.held_among(std::slice::from_ref(&slots))?;
        let (next, trimmed_below) = (held.next.min(slots.end), archive.trimmed_below());
        Ok(Self { next, trimmed_below, ..held.into() })
    }
}

impl From<Held> for Listing {
    fn from(Held { slots, damaged, next }: Held) -> Self {
        let proofs = slots.iter().filter_map(|(&slot, held)| {
            Some((
                slot,
                *held
                    .proof_kinds
                    .iter()
                    .filter(|it| it.is_shared())
                    .min_by_key(|kind| !kind.abandons())?,
            ))
        });
        let proofs = proofs.collect();
        let whole = slots.into_iter().filter_map(|(slot, held)| Some((slot, held.whole_id()?)));
        Self { blocks: whole.collect(), proofs, damaged, next, ..Self::default() }
    }
}

impl From<Page> for Listing {
    fn from(page: Page) -> Self {
        let Page { held, blocks, listed_below, reaches_from, unreachable, is_cut_off, .. } = page;
        let proofs = held.iter().filter(|(_, held)| held.proof_kinds != 0);
        let proofs = proofs
            .map(|(&slot, held)| {
                (slot, ConflictKind::ALL[held.proof_kinds.trailing_zeros() as usize])
            })
            .collect();
        Self {
            blocks,
            proofs,
            damaged: BTreeSet::new(),
            next: listed_below,
            trimmed_below: reaches_from,
            unreachable,
            is_cut_off,
        }
    }
}
