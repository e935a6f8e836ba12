//! What the log holds. The Borsh encoding of these types is the stored format: add variants only
//! at the end, and never reorder fields. A new field must be the last of its record.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_fragment::Root;
use keelway_fragment::alpenglow::{Alpenglow, Edges};
use keelway_log::{MAX_META_BYTES, Position};

use crate::trailing::{read_if_present, write_unless_default};
use crate::{Claim, ConflictKind, HostSlots};

/// The meta of one log entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// A run began.
    Started {
        /// Random, so that a cursor from a lost history is recognised.
        mark: u64,
    },
    /// A run ended cleanly.
    Stopped,
    /// A recovered set. The blob is its `WholeSet` image.
    Set(LoggedSet),
    /// What is kept of a set that was dropped or failed. The blob is the fragments that show the
    /// claim, for [`decode_fragments`](crate::decode_fragments).
    Remnant {
        /// What the blob shows. Earlier records of the set may show more.
        claim: Claim,
        /// A failed set is never tried again.
        failed: bool,
    },
    /// An ended slot is no longer tracked. Only the records of a late block may name it again.
    Closed {
        /// The slot.
        slot: u64,
    },
    /// Something for consumers.
    Event {
        /// From 1, without gaps.
        seq: u64,
        /// When it was decided.
        unix_us: u64,
        /// What happened.
        event: Event,
    },
    /// The slot's undelivered sets may break a rule that has not been reported, so a restart checks them.
    Parked {
        /// The slot.
        slot: u64,
    },
    /// Read, but never written. It ends a `Parked`: all of the slot's sets have been checked.
    Resumed {
        /// The slot.
        slot: u64,
    },
    /// From `slot` on, each slot that a block descends from ends in this log's events.
    Floor {
        /// It only goes down, once the log has a slot.
        slot: u64,
        /// The log gives no slot below this one, unless the host's root asks for it later. It is
        /// logged once or twice as it rises to `slot`, and is never above a slot that is still to come.
        final_below: u64,
    },
    /// These slots give no ranges. A `gap` without this record is not enough, since it may name slots
    /// that were still to come.
    GivenUp {
        /// The first.
        start: u64,
        /// Exclusive.
        end: u64,
    },
    /// The host has changed its tip or root.
    Host {
        /// Both as they are now.
        slots: HostSlots,
        /// When.
        unix_us: u64,
    },
    /// The next set of a block whose slot has ended. It counts only once a `LateEnd` follows.
    LateSet {
        /// The set. The blob is its `WholeSet` image, unless an earlier record holds that.
        #[borsh(deserialize_with = "LoggedSet::read_without_edges")]
        set: LoggedSet,
        /// That earlier record.
        logged_at: Option<Position>,
    },
    /// The next record is the slot's last: its `late`, or the `conflict` that its late block showed.
    LateEnd {
        /// The slot.
        slot: u64,
        /// The segment of the block's first `LateSet`. `None` before a `conflict`.
        first_segment: Option<u64>,
    },
    /// The slot has a new *version*, which another key signed than the last. That is its records from here
    /// on, or the late block whose `LateEnd` comes next. Readers use the version of the present leader.
    /// It also marks the same leader's other version, if that replaces a block with a torn set.
    NewLeader {
        /// The slot, which has ended.
        slot: u64,
    },
    /// How long a slot has waited for its ending, in this run and earlier ones.
    Timer {
        /// The slot. The record does not count as one of its own.
        slot: u64,
        /// A slot's timer starts again once it is owed.
        is_owed: bool,
        /// It is 0 once the timer has stopped.
        ran_ms: u64,
    },
    /// The window in which the log began. Peers are asked for its blocks for good, even below the floor.
    FirstWindow {
        /// Its oldest slot.
        tail: u64,
    },
}

/// A recovered set without its bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LoggedSet {
    /// Complete: coding and parent offset are known.
    pub claim: Claim,
    /// Block bytes in it.
    pub bytes: u32,
    /// How many of its fragments came by repair.
    pub repaired: u8,
    /// When the packet that gave it k positions was received.
    pub received_unix_us: u64,
    /// Only in a [`Record::Set`] that was logged under Solana's rules.
    #[borsh(serialize_with = "write_unless_default", deserialize_with = "read_if_present")]
    pub edges: Option<Edges>,
}

impl LoggedSet {
    fn read_without_edges(reader: &mut impl std::io::Read) -> std::io::Result<Self> {
        let (claim, bytes, repaired, received_unix_us) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { claim, bytes, repaired, received_unix_us, edges: None })
    }
}

/// What consumers see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(missing_docs, reason = "the fields that need words have them")]
pub enum Event {
    /// The next set of a slot.
    Range {
        slot: u64,
        start: u32,
        /// Exclusive.
        end: u32,
        root: Root,
        /// For a slot's first range, the id of the parent block.
        chained_root: Root,
        parent_slot: u64,
        bytes: u32,
        /// The [`Record::Set`] that holds the bytes.
        set: Position,
        /// When this set and all earlier ones of its slot had k positions.
        ready_unix_us: u64,
        /// It begins with an `UpdateParent`, which names `parent_slot`.
        #[borsh(serialize_with = "write_unless_default", deserialize_with = "read_if_present")]
        voids_earlier: bool,
    },
    /// Every index up to the end marker has been delivered.
    Block {
        slot: u64,
        id: Root,
        parent_slot: u64,
        parent_id: Root,
        end: u32,
        bytes: u64,
        #[borsh(serialize_with = "write_unless_default", deserialize_with = "read_if_present")]
        alpenglow: Option<Alpenglow>,
    },
    /// The slot will give no more ranges.
    Abandoned { slot: u64, reason: AbandonReason },
    /// The first of a kind in a slot has a proof as its blob, for
    /// [`decode_fragments`](crate::decode_fragments).
    Conflict { slot: u64, set: u32, kind: ConflictKind },
    /// An incomplete set was let go.
    Drop {
        slot: u64,
        set: u32,
        reason: DropReason,
        /// Positions that had come.
        held: u8,
        /// Positions needed, if a parity fragment had said.
        k: Option<u8>,
    },
    /// Packets lost since the last such event.
    Overload { socket_drops: u64, turned_away: u64 },
    /// The last run stopped uncleanly, so incomplete sets were lost unlisted.
    Restart,
    /// These slots will give no ranges, and they may have had blocks.
    Gap {
        start: u64,
        /// Exclusive.
        end: u64,
    },
    /// A whole block of a slot that had already ended is now in the log. After a [`Record::NewLeader`], the
    /// blob is the [`Position`] of one of its sets.
    Late {
        slot: u64,
        id: Root,
        parent_slot: u64,
        parent_id: Root,
        #[borsh(serialize_with = "write_unless_default", deserialize_with = "read_if_present")]
        alpenglow: Option<Alpenglow>,
    },
}

/// Why a slot was given up.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    strum::VariantArray,
    strum::IntoStaticStr,
    strum::Display,
)]
#[strum(serialize_all = "snake_case")]
pub enum AbandonReason {
    /// Its leader broke a rule.
    Conflict,
    /// It left the window or the log while still open.
    Expired,
    /// It has more than [`MAX_SETS_PER_SLOT`](crate::MAX_SETS_PER_SLOT) sets.
    TooManySets,
    /// Its logged sets are not by the leader that the schedule names now, who has begun another block.
    Diverged,
}

/// Why an incomplete set was let go.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    strum::VariantArray,
    strum::IntoStaticStr,
    strum::Display,
)]
#[strum(serialize_all = "snake_case")]
pub enum DropReason {
    /// Memory ran out, and it was among the oldest.
    Pressure,
    /// Its slot is no longer tracked.
    Expired,
    /// The node stopped.
    Shutdown,
}

impl Record {
    /// The stored form.
    pub fn encode(&self) -> Vec<u8> {
        borsh::to_vec(self).expect("writing to memory")
    }

    /// The stored form, at the start of `room`.
    pub fn encode_in<'a>(&self, room: &'a mut [u8; MAX_META_BYTES]) -> &'a [u8] {
        let mut rest = &mut room[..];
        self.serialize(&mut rest).expect("every record fits in a meta");
        let len = MAX_META_BYTES - rest.len();
        &room[..len]
    }

    /// Reads the stored form.
    pub fn decode(meta: &[u8]) -> std::io::Result<Self> {
        borsh::from_slice(meta)
    }

    /// The one slot that the record is about, if any.
    pub fn slot(&self) -> Option<u64> {
        match self {
            Self::Set(LoggedSet { claim, .. }) | Self::Remnant { claim, .. } => {
                Some(claim.key.slot)
            }
            Self::LateSet { set, .. } => Some(set.claim.key.slot),
            Self::Closed { slot } | Self::Parked { slot } | Self::Resumed { slot } => Some(*slot),
            Self::LateEnd { slot, .. } | Self::NewLeader { slot } => Some(*slot),
            Self::Event { event, .. } => event.slot(),
            Self::Started { .. } | Self::Stopped | Self::Timer { .. } => None,
            Self::Floor { .. } | Self::GivenUp { .. } | Self::Host { .. } => None,
            Self::FirstWindow { .. } => None,
        }
    }
}

impl Event {
    /// The one slot that the event is about, if any.
    pub fn slot(&self) -> Option<u64> {
        match *self {
            Self::Range { slot, .. }
            | Self::Block { slot, .. }
            | Self::Abandoned { slot, .. }
            | Self::Conflict { slot, .. }
            | Self::Drop { slot, .. }
            | Self::Late { slot, .. } => Some(slot),
            Self::Overload { .. } | Self::Restart | Self::Gap { .. } => None,
        }
    }
}
