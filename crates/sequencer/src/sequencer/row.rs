//! What stays in memory of every set until its slot is closed. The full values are in the log.

use keelway_fragment::{Coding, SetKey, Shape};
use keelway_log::Position;
use keelway_types::{Claim, SetTable, Tag};

/// A claim with tags in place of its roots. The same rules hold between two of these.
pub(super) type TaggedClaim = Claim<Tag, ()>;

/// What the log has of a set.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Logged {
    /// Nothing yet: it is being collected for the first time.
    Nothing,
    /// The fragments that showed its claim when it was first dropped, or when it failed.
    Remnant,
    Whole,
    /// It was recovered after its conflicted slot had used up its part of the log.
    Refused,
}

const HAS_PARENT: u8 = 1;
const ENDS_BLOCK: u8 = 2;
/// A conflict of this set has been reported.
pub(super) const CONFLICTED: u8 = 4;
/// Another set had claimed one of its parity indices before it.
pub(super) const SHARES_PARITY: u8 = 8;
/// Its root is yet to be held against those that the index of roots has no room for.
pub(super) const UNSWEPT: u8 = 16;

#[derive(Clone, Copy)]
#[repr(Rust, packed(2))]
pub(super) struct Row {
    /// The record that `logged` speaks of.
    pub position: Position,
    pub logged: Logged,
    pub root: Tag,
    chained_root: Tag,
    first_parity: u32,
    parent_offset: u16,
    least_k: u8,
    /// 0 until the shape is known.
    m: u8,
    flags: u8,
}

const _: () = assert!(SetTable::<Row>::ROW_BYTES == 32);

impl Row {
    pub fn new(claim: &TaggedClaim) -> Self {
        Self {
            position: Position::default(),
            logged: Logged::Nothing,
            root: claim.root,
            chained_root: claim.chained_root,
            first_parity: claim.coding.map_or(0, |coding| coding.first_parity),
            parent_offset: claim.parent_offset.unwrap_or(0),
            least_k: claim.coding.map_or(claim.least_k, |coding| coding.shape.k),
            m: claim.coding.map_or(0, |coding| coding.shape.m),
            flags: (u8::from(claim.parent_offset.is_some()) * HAS_PARENT)
                | (u8::from(claim.ends_block) * ENDS_BLOCK),
        }
    }

    pub fn claim(&self, key: SetKey) -> TaggedClaim {
        let shape = Shape { k: self.least_k, m: self.m };
        Claim {
            key,
            root: self.root,
            chained_root: self.chained_root,
            signature: (),
            least_k: self.least_k,
            coding: (self.m > 0).then_some(Coding { shape, first_parity: self.first_parity }),
            parent_offset: self.has(HAS_PARENT).then_some(self.parent_offset),
            ends_block: self.has(ENDS_BLOCK),
        }
    }

    pub fn set_claim(&mut self, claim: &TaggedClaim) {
        let (new, marks) = (Self::new(claim), self.flags & (CONFLICTED | SHARES_PARITY | UNSWEPT));
        *self =
            Self { position: self.position, logged: self.logged, flags: new.flags | marks, ..new };
    }

    pub fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    pub fn unmark(&mut self, flag: u8) {
        self.flags &= !flag;
    }

    pub fn mark(&mut self, flag: u8) {
        self.flags |= flag;
    }
}
