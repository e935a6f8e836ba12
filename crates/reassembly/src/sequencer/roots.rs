//! The name under which each unrecovered set's root was first seen.
//!
//! A recovered set needs no entry: all of its leaves are known, and they agree on one name.

use std::collections::BTreeMap;

use keelway_fragment::SetKey;

use crate::Claim;

/// Keyed by eight bytes of the root. A leader who makes two collide only delays its own conviction.
/// A hash table would take three times the memory once many sets have come and gone.
#[derive(Default)]
pub(super) struct Roots(BTreeMap<u64, SetKey>);

fn tag(claim: &Claim) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|byte| claim.root[byte]))
}

impl Roots {
    /// The claim's own name, which is then remembered, unless there is an earlier one.
    pub fn first_name(&mut self, claim: &Claim) -> SetKey {
        *self.0.entry(tag(claim)).or_insert(claim.key)
    }

    pub fn forget(&mut self, claim: &Claim) {
        if self.0.get(&tag(claim)) == Some(&claim.key) {
            self.0.remove(&tag(claim));
        }
    }
}
