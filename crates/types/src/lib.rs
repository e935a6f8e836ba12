//! The values that the packet path, the sequencer and their users share. Nothing here does I/O.
//!
//! | Subject | Types |
//! | --- | --- |
//! | Time, and the slots that a node takes packets for | [`Now`], [`SlotTiming`], [`Window`] |
//! | What a leader has signed for a set, and proof that two such claims conflict | [`Claim`], [`ConflictKind`], [`CheckedProof`] |
//! | What the owner of the sets and the sequencer tell each other | [`Report`], [`Command`] |
//! | What the log holds | [`Record`], [`Event`] |
//! | Limits and fair shares | [`MemoryLimits`], [`FairQueue`], [`LeakyBucket`] |
//!
//! The Borsh encoding of a [`Record`] is the log's stored format, so add variants only at the end of their enums.
//! The sequencer and [`verify_proof`] use the same rules between sets, so anyone can check a reported conflict.

mod bucket;
mod claim;
mod conflict;
mod fair;
mod limits;
mod memory;
mod message;
mod payer;
mod proof;
mod record;
mod set_table;
mod slot_length;
mod tag;
mod timing;
mod trailing;
mod window;

pub use bucket::LeakyBucket;
pub use claim::{Claim, SignatureTag};
pub use conflict::ConflictKind;
pub use fair::{FairQueue, Pace};
pub use keelway_ancestry::{
    ANCHOR_SLOTS, Block, FURTHEST_PARENT_SLOTS, Fate, Fates, Seat, Seats, SlotSet, may_be_earlier,
};
pub use keelway_log::Rules;
pub use limits::{
    MAX_LOG_BYTES_PER_SLOT, MAX_RELAYED_PER_SLOT, MAX_SETS_PER_SLOT, MOST_REMNANTS_PER_SLOT,
};
pub use memory::{
    INDICES_PER_ROW, MOST_DROPPED_ROOTS_PER_SLOT, MOST_ROWS_PER_SLOT, MemoryLimits, ROW_BYTES,
    SLOT_ROWS, SetMemory,
};
pub use message::{CLAIM_BYTES, Command, KnownSet, Report, Witnessed};
pub use payer::{Payer, Payers};
pub use proof::{
    CheckedProof, ProofError, authenticate_all, decode_fragments, encode_fragments, pick_proof,
    verify_proof,
};
pub use record::{AbandonReason, DropReason, Event, LoggedSet, Record};
pub use set_table::SetTable;
pub use slot_length::SlotLength;
pub use strum::VariantArray;
pub use tag::Tag;
pub use timing::{Parameter, SeatChange, SlotChange, SlotTiming, Steps, TimingError};
pub use trailing::{read_if_present, read_unless_ended, write_unless_default};
pub use window::{HostSlots, Now, Reach, TipSource, Window, WindowSettings, WindowState};

/// The length of the ticket that a member puts at the end of its datagrams.
pub const TICKET_BYTES: usize = 12;
