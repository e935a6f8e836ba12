//! What Solana's Alpenglow reads from a block's bytes: its parent and its id.
//!
//! A block begins with a *header* that names its parent. An `UpdateParent` marker may later name an older one,
//! and voids the bytes before it, which then need not even have a header. The id is a Merkle root over every set's root and the final parent.

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

use crate::merkle::{Node, cut, hash_pairs};
use crate::{Fragment, Root, WholeSet, offset};

/// Twice what Solana allows. A block with more sets is taken for one without markers.
pub const MOST_SETS: usize = 2048;

/// A batch of no entries is a marker. This is that count, and the marker's version.
const MARKER_START: [u8; 10] = [0, 0, 0, 0, 0, 0, 0, 0, 1, 0];
/// Each is the marker's kind, the length of its body, and that body's version.
const HEADER: [u8; 4] = [1, 41, 0, 1];
const UPDATE_PARENT: [u8; 4] = [2, 41, 0, 1];

/// A block as a marker names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Parent {
    /// Its slot.
    pub slot: u64,
    /// Its Alpenglow id, or its last root if it has no header.
    pub id: Root,
}

/// The markers that name a parent. Their Borsh encoding is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Marker {
    /// It counts only as a block's first bytes.
    Header(Parent),
    /// It counts only at the start of both a set and a batch, since a transaction can hold the same bytes.
    UpdateParent(Parent),
}

impl Marker {
    /// The marker that these bytes begin with.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (kind, mut body) = bytes.strip_prefix(&MARKER_START)?.split_first_chunk()?;
        let parent = Parent::deserialize(&mut body).ok()?;
        match *kind {
            HEADER => Some(Self::Header(parent)),
            UPDATE_PARENT => Some(Self::UpdateParent(parent)),
            _ => None,
        }
    }

    /// The marker as a batch.
    pub fn to_bytes(self) -> Vec<u8> {
        let (kind, Parent { slot, id }) = match self {
            Self::Header(parent) => (HEADER, parent),
            Self::UpdateParent(parent) => (UPDATE_PARENT, parent),
        };
        [&MARKER_START[..], &kind, &slot.to_le_bytes(), &id].concat()
    }
}

/// Whether this fragment of a block's first set could be of one that holds only a header, as Agave makes it.
pub fn may_be_of_header_set(fragment: Fragment<'_>) -> bool {
    const HEADER_BYTES: usize = MARKER_START.len() + HEADER.len() + size_of::<Parent>();
    match (fragment.is_data(), fragment.position()) {
        (true, 0) => matches!(Marker::parse(fragment.payload()), Some(Marker::Header(_))),
        (true, _) => fragment.payload().is_empty(),
        // The code is linear, so parity is zero wherever all data is.
        (false, _) => {
            let past_header = offset::PAYLOAD - offset::VARIANT + HEADER_BYTES;
            fragment.shard()[past_header..].iter().all(|&byte| byte == 0)
        }
    }
}

/// How a set's bytes begin and end, which is all that [`Naming`] needs of them. The Borsh encoding is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Edges {
    marker: Option<Marker>,
    ends_batch: bool,
}

impl Edges {
    /// Solana sees only a marker that lies wholly in the set's first fragment. One that names no earlier slot
    /// is left out too, so that parents never form a loop.
    pub fn of(set: &WholeSet) -> Self {
        let slot = set.key().slot;
        let marker = Marker::parse(set.first_payload()).filter(|marker| {
            let (Marker::Header(parent) | Marker::UpdateParent(parent)) = marker;
            parent.slot < slot.max(1)
        });
        Self { marker, ends_batch: set.ends_batch() }
    }

    /// Whether the set begins with a header.
    pub fn has_header(self) -> bool {
        matches!(self.marker, Some(Marker::Header(_)))
    }

    /// Whether it begins with the bytes of an `UpdateParent`.
    pub fn has_update(self) -> bool {
        matches!(self.marker, Some(Marker::UpdateParent(_)))
    }
}

/// What a whole block with a header or an `UpdateParent` has beside its usual id. The Borsh encoding is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Alpenglow {
    /// The id that validators vote on.
    pub id: Root,
    /// The id by which the header, or else the `UpdateParent`, names the parent.
    pub parent_id: Root,
    /// The data index of the `UpdateParent`, or 0.
    pub void_below: u32,
    /// How many of the block's bytes come before that.
    pub void_bytes: u32,
}

impl Alpenglow {
    /// The parent's usual id, as far as that can be told, and otherwise [`Self::parent_id`].
    ///
    /// `held` is the usual id and Alpenglow id of the block that the log has in the parent's slot. Without
    /// it, the first set's `chained_root` stands in, though Solana does not check that.
    pub fn parent_root(&self, chained_root: Root, held: Option<(Root, Option<Root>)>) -> Root {
        match held {
            Some((root, id)) if id.unwrap_or(root) == self.parent_id => root,
            Some((root, Some(_))) if root == chained_root => self.parent_id,
            _ if self.void_below > 0 => self.parent_id,
            _ => chained_root,
        }
    }
}

/// Works out a block's parent and id from its sets, in index order.
#[derive(Debug, Default)]
pub struct Naming {
    /// `None` until a marker names it.
    parent: Option<Parent>,
    roots: Vec<Node>,
    bytes: u32,
    is_between_batches: bool,
    void_below: u32,
    void_bytes: u32,
}

impl Naming {
    /// Takes the next set. Solana never makes a block with two updates final, so only the first counts.
    pub fn push(&mut self, index: u32, root: &Root, bytes: u32, edges: Edges) {
        match edges.marker {
            Some(Marker::Header(parent)) if index == 0 => self.parent = Some(parent),
            Some(Marker::UpdateParent(parent))
                if self.is_between_batches && self.void_below == 0 =>
            {
                (self.parent, self.void_below, self.void_bytes) = (Some(parent), index, self.bytes);
            }
            _ => {}
        }
        match self.roots.len() {
            MOST_SETS => self.parent = None,
            _ => self.roots.push(cut(root)),
        }
        (self.bytes, self.is_between_batches) = (self.bytes + bytes, edges.ends_batch);
    }

    /// The data index of the `UpdateParent` so far, and the slot that it names.
    pub fn update(&self) -> Option<(u32, u64)> {
        self.parent.filter(|_| self.void_below > 0).map(|parent| (self.void_below, parent.slot))
    }

    /// The parent's slot and the ids, once every set has been pushed. `None` if no marker names a parent.
    pub fn finish(&self) -> Option<(u64, Alpenglow)> {
        let Parent { slot, id: parent_id } = self.parent?;
        let sets = (self.roots.len() as u32).to_le_bytes();
        let mut id = Sha256::digest([&slot.to_le_bytes()[..], &parent_id, &sets].concat()).into();
        let mut level = [&self.roots[..], &[cut(&id)]].concat();
        while let [_, .., last] = level[..] {
            level.resize(level.len().next_multiple_of(2), last);
            let mut parents = vec![Root::default(); level.len() / 2];
            hash_pairs(level.as_flattened().as_chunks().0, &mut parents);
            (id, level) = (parents[0], parents.iter().map(cut).collect());
        }
        let Self { void_below, void_bytes, .. } = *self;
        Some((slot, Alpenglow { id, parent_id, void_below, void_bytes }))
    }
}
