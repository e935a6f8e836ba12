//! The wire format. A [`Fragment`] exists only for bytes that are well formed, so no accessor can fail.

use std::fmt;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::cell::Cell;
use crate::merkle::{MAX_HEIGHT, NODE_BYTES, Node};
use crate::pages::Buffer;
use crate::{Coding, MAX_SHARDS, Root, Shape, Signature};

/// The size of a data fragment.
pub const DATA_BYTES: usize = 1203;
/// The size of a parity fragment.
pub const PARITY_BYTES: usize = 1228;
/// The flag that ends a batch.
pub const END_OF_BATCH: u8 = 0x40;
/// The flags that end a block: the end marker.
pub const END_OF_BLOCK: u8 = 0xC0;
/// The data indices in a slot.
pub const MAX_DATA_INDICES: u32 = 65_536;
/// The parity indices in a slot.
pub const MAX_PARITY_INDICES: u32 = 131_072;

/// Where each header field starts. Integers are little-endian.
pub mod offset {
    /// u8: the kind and the proof height. The signed bytes start here.
    pub const VARIANT: usize = 64;
    /// u64.
    pub const SLOT: usize = 65;
    /// u32: the data or parity index in the slot.
    pub const INDEX: usize = 73;
    /// u16.
    pub const CHAIN_VERSION: usize = 77;
    /// u32: the index of the set's first data fragment.
    pub const SET_INDEX: usize = 79;
    /// u16, in data.
    pub const PARENT_OFFSET: usize = 83;
    /// u8, in data.
    pub const FLAGS: usize = 85;
    /// u16, in data: the offset at which the block bytes end.
    pub const SIZE: usize = 86;
    /// The block bytes, in data.
    pub const PAYLOAD: usize = 88;
    /// u16, in parity.
    pub const K: usize = 83;
    /// u16, in parity.
    pub const M: usize = 85;
    /// u16, in parity: the position among the set's parity.
    pub const J: usize = 87;
    /// The shard, in parity.
    pub const PARITY_SHARD: usize = 89;
}

/// The name of a set.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct SetKey {
    /// The slot of its block.
    pub slot: u64,
    /// The index of its first data fragment.
    pub index: u32,
}

/// The set that a packet names, with nothing checked. `None` if the packet is too short to name one.
#[inline]
pub fn peek_key(packet: &[u8]) -> Option<SetKey> {
    (packet.len() >= offset::SET_INDEX + 4).then(|| read_key(packet))
}

/// Starts to load a packet's header into the cache. Doing so for a whole batch before parsing any
/// of it lets the waits for memory overlap.
#[inline]
pub fn prefetch_header(packet: &[u8]) {
    keelway_kernels::prefetch(&packet[..packet.len().min(offset::PARITY_SHARD)]);
}

/// Why a packet is not a fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Malformed {
    #[error("it is shorter than its variant says")]
    TooShort,
    #[error("its variant is not a chained Merkle one with a proof height from 1 to 8")]
    UnknownVariant,
    #[error("it has another chain version")]
    WrongChainVersion,
    #[error("its position does not fit in a set")]
    BadPosition,
    #[error("its indices do not fit in a slot")]
    BadIndex,
    #[error("its size field points outside the room for block bytes")]
    BadSize,
    #[error("it ends the block without ending a batch")]
    BadFlags,
    #[error("its parent offset names no earlier slot")]
    BadParentOffset,
    #[error("its shape is out of range or does not match its proof height")]
    BadShape,
}

/// What the variant byte says: where each part of a fragment lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Layout {
    pub is_data: bool,
    pub resigned: bool,
    pub height: u8,
}

impl Layout {
    pub fn data(height: u8, resigned: bool) -> Self {
        Self { is_data: true, resigned, height }
    }

    pub fn parity(height: u8, resigned: bool) -> Self {
        Self { is_data: false, resigned, height }
    }

    #[inline]
    fn from_variant(variant: u8) -> Option<Self> {
        let height = variant & 0x0F;
        let layout = match variant & 0xF0 {
            0x90 => Self::data(height, false),
            0xB0 => Self::data(height, true),
            0x60 => Self::parity(height, false),
            0x70 => Self::parity(height, true),
            _ => return None,
        };
        (1..=MAX_HEIGHT as u8).contains(&height).then_some(layout)
    }

    pub fn variant(self) -> u8 {
        self.height
            | match (self.is_data, self.resigned) {
                (true, false) => 0x90,
                (true, true) => 0xB0,
                (false, false) => 0x60,
                (false, true) => 0x70,
            }
    }

    #[inline]
    pub fn size(self) -> usize {
        if self.is_data { DATA_BYTES } else { PARITY_BYTES }
    }

    #[inline]
    pub fn proof(self) -> Range<usize> {
        let end = self.size() - size_of::<Signature>() * usize::from(self.resigned);
        end - NODE_BYTES * usize::from(self.height)..end
    }

    #[inline]
    pub fn chained_root(self) -> Range<usize> {
        let end = self.proof().start;
        end - size_of::<Root>()..end
    }

    /// The bytes that the leaf covers.
    #[inline]
    pub fn signed(self) -> Range<usize> {
        offset::VARIANT..self.proof().start
    }

    /// The bytes that the erasure code covers. Data and parity have the same number.
    #[inline]
    pub fn shard(self) -> Range<usize> {
        (if self.is_data { offset::VARIANT } else { offset::PARITY_SHARD })
            ..self.chained_root().start
    }

    pub fn payload_capacity(self) -> usize {
        self.chained_root().start - offset::PAYLOAD
    }
}

#[inline]
fn field<const N: usize>(bytes: &[u8], at: usize) -> &[u8; N] {
    bytes[at..].first_chunk().expect("the length was checked")
}

#[inline]
fn read_u16(bytes: &[u8], at: usize) -> u16 {
    u16::from_le_bytes(*field(bytes, at))
}

#[inline]
fn read_u32(bytes: &[u8], at: usize) -> u32 {
    u32::from_le_bytes(*field(bytes, at))
}

#[inline]
fn read_key(bytes: &[u8]) -> SetKey {
    SetKey {
        slot: u64::from_le_bytes(*field(bytes, offset::SLOT)),
        index: read_u32(bytes, offset::SET_INDEX),
    }
}

#[inline]
fn require(holds: bool, otherwise: Malformed) -> Result<(), Malformed> {
    if holds { Ok(()) } else { Err(otherwise) }
}

/// Checks a data fragment's header, and returns its position.
fn check_data(bytes: &[u8], layout: Layout) -> Result<u8, Malformed> {
    let (key, index) = (read_key(bytes), read_u32(bytes, offset::INDEX));
    let position = index.checked_sub(key.index).ok_or(Malformed::BadPosition)?;
    require(position < MAX_SHARDS.into() && position < 1 << layout.height, Malformed::BadPosition)?;
    require(index < MAX_DATA_INDICES, Malformed::BadIndex)?;
    let size = usize::from(read_u16(bytes, offset::SIZE));
    require((offset::PAYLOAD..=layout.chained_root().start).contains(&size), Malformed::BadSize)?;
    require(flags_are_valid(bytes[offset::FLAGS]), Malformed::BadFlags)?;
    require(
        parent_is_valid(key.slot, read_u16(bytes, offset::PARENT_OFFSET)),
        Malformed::BadParentOffset,
    )?;
    Ok(position as u8)
}

pub(crate) fn flags_are_valid(flags: u8) -> bool {
    flags & END_OF_BLOCK != END_OF_BLOCK ^ END_OF_BATCH
}

pub(crate) fn parent_is_valid(slot: u64, parent_offset: u16) -> bool {
    u64::from(parent_offset) <= slot && (parent_offset > 0 || slot == 0)
}

/// Checks a parity fragment's header, and returns its position.
fn check_parity(bytes: &[u8], layout: Layout) -> Result<u8, Malformed> {
    let count = |at| u8::try_from(read_u16(bytes, at)).map_err(|_| Malformed::BadShape);
    let shape = Shape { k: count(offset::K)?, m: count(offset::M)? };
    require(shape.is_valid() && shape.height() == layout.height, Malformed::BadShape)?;
    let j = read_u16(bytes, offset::J);
    require(j < shape.m.into(), Malformed::BadPosition)?;
    let first_parity =
        read_u32(bytes, offset::INDEX).checked_sub(j.into()).ok_or(Malformed::BadIndex)?;
    require(Coding { shape, first_parity }.is_valid(), Malformed::BadIndex)?;
    require(read_key(bytes).index <= MAX_DATA_INDICES - u32::from(shape.k), Malformed::BadIndex)?;
    Ok(shape.k + j as u8)
}

/// A well-formed fragment, not yet known to be authentic.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Fragment<'a> {
    bytes: &'a [u8],
    pub(crate) place: Place,
}

/// What parsing found out, kept beside owned bytes so that they are not parsed again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Place {
    pub layout: Layout,
    pub position: u8,
}

impl Place {
    /// A view of `bytes`, which must start with the fragment that this came from.
    #[inline]
    pub fn view(self, bytes: &[u8]) -> Fragment<'_> {
        Fragment { bytes: &bytes[..self.layout.size()], place: self }
    }
}

impl<'a> Fragment<'a> {
    /// Checks every rule that needs no hash. Bytes after the fragment are ignored.
    pub fn parse(packet: &'a [u8], chain_version: u16) -> Result<Self, Malformed> {
        let variant = *packet.get(offset::VARIANT).ok_or(Malformed::TooShort)?;
        let layout = Layout::from_variant(variant).ok_or(Malformed::UnknownVariant)?;
        let bytes = packet.get(..layout.size()).ok_or(Malformed::TooShort)?;
        require(
            read_u16(bytes, offset::CHAIN_VERSION) == chain_version,
            Malformed::WrongChainVersion,
        )?;
        let position =
            if layout.is_data { check_data(bytes, layout) } else { check_parity(bytes, layout) }?;
        Ok(Self { bytes, place: Place { layout, position } })
    }

    /// The fragment as it goes on the wire, with nothing after it.
    #[inline]
    pub fn bytes(self) -> &'a [u8] {
        self.bytes
    }

    /// What should be the leader's signature of the set's root.
    #[inline]
    pub fn signature(self) -> &'a Signature {
        field(self.bytes, 0)
    }

    /// The slot of its block.
    #[inline]
    pub fn slot(self) -> u64 {
        self.key().slot
    }

    /// The set that it belongs to.
    #[inline]
    pub fn key(self) -> SetKey {
        read_key(self.bytes)
    }

    /// Its data or parity index in the slot.
    #[inline]
    pub fn index(self) -> u32 {
        read_u32(self.bytes, offset::INDEX)
    }

    /// The chain that it belongs to.
    #[inline]
    pub fn chain_version(self) -> u16 {
        read_u16(self.bytes, offset::CHAIN_VERSION)
    }

    /// Its leaf's place in the set: data first, then parity.
    #[inline]
    pub fn position(self) -> u8 {
        self.place.position
    }

    /// Whether it is data rather than parity.
    #[inline]
    pub fn is_data(self) -> bool {
        self.place.layout.is_data
    }

    /// The number of nodes in its proof.
    #[inline]
    pub fn height(self) -> u8 {
        self.place.layout.height
    }

    /// Whether it ends with room for a relay signature.
    #[inline]
    pub fn resigned(self) -> bool {
        self.place.layout.resigned
    }

    /// The root of the set before it.
    #[inline]
    pub fn chained_root(self) -> &'a Root {
        field(self.bytes, self.place.layout.chained_root().start)
    }

    /// The set's shape and parity range. Only parity states them.
    #[inline]
    pub fn coding(self) -> Option<Coding> {
        (!self.is_data()).then(|| Coding {
            shape: Shape { k: self.bytes[offset::K], m: self.bytes[offset::M] },
            first_parity: self.index() - u32::from(self.bytes[offset::J]),
        })
    }

    /// How many slots back the parent block is. Only data states it.
    #[inline]
    pub fn parent_offset(self) -> Option<u16> {
        self.is_data().then(|| read_u16(self.bytes, offset::PARENT_OFFSET))
    }

    /// The flags byte. Parity has none, and gives 0.
    #[inline]
    pub fn flags(self) -> u8 {
        if self.is_data() { self.bytes[offset::FLAGS] } else { 0 }
    }

    /// Whether it carries the end marker.
    #[inline]
    pub fn ends_block(self) -> bool {
        self.flags() & END_OF_BLOCK == END_OF_BLOCK
    }

    /// Its block bytes. Parity has none.
    #[inline]
    pub fn payload(self) -> &'a [u8] {
        if self.is_data() {
            &self.bytes[offset::PAYLOAD..read_u16(self.bytes, offset::SIZE).into()]
        } else {
            &[]
        }
    }

    /// The root that its own proof leads to. Batches go faster through [`crate::climb`].
    pub fn root(self) -> Root {
        *crate::Hashed::new(self).climb().root()
    }

    /// An owned copy.
    pub fn to_buf(self) -> FragmentBuf {
        FragmentBuf::new(self, Node::default(), Buffer::for_fragment())
    }

    /// What follows a data fragment's block bytes. It is signed, and need not be zero.
    pub(crate) fn padding(self) -> &'a [u8] {
        &self.bytes[offset::PAYLOAD + self.payload().len()..self.place.layout.chained_root().start]
    }

    #[inline]
    pub(crate) fn signed_bytes(self) -> &'a [u8] {
        &self.bytes[self.place.layout.signed()]
    }

    #[inline]
    pub(crate) fn shard(self) -> &'a [u8] {
        &self.bytes[self.place.layout.shard()]
    }

    #[inline]
    pub(crate) fn proof(self) -> &'a [Node] {
        self.bytes[self.place.layout.proof()].as_chunks().0
    }
}

impl fmt::Debug for Fragment<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kind, key) = (if self.is_data() { "data" } else { "parity" }, self.key());
        write!(
            formatter,
            "{kind} at position {} of set {} in slot {}",
            self.position(),
            key.index,
            key.slot
        )
    }
}

/// An owned [`Fragment`]. A clone shares its memory.
#[derive(Clone)]
pub struct FragmentBuf {
    pub(crate) cell: Cell,
    pub(crate) place: Place,
}

impl FragmentBuf {
    /// Only a [`PartialSet`](crate::PartialSet) reads the `leaf`, and only of the copies made for it.
    #[inline]
    pub(crate) fn new(fragment: Fragment<'_>, leaf: Node, buffer: Buffer) -> Self {
        Self { cell: Cell::new(buffer, fragment.bytes, leaf), place: fragment.place }
    }

    /// The fragment.
    #[inline]
    pub fn view(&self) -> Fragment<'_> {
        self.place.view(self.cell.bytes())
    }
}

impl AsRef<[u8]> for FragmentBuf {
    fn as_ref(&self) -> &[u8] {
        self.view().bytes
    }
}

impl PartialEq for FragmentBuf {
    fn eq(&self, other: &Self) -> bool {
        self.as_ref() == other.as_ref()
    }
}

impl Eq for FragmentBuf {}

impl fmt::Debug for FragmentBuf {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.view().fmt(formatter)
    }
}
