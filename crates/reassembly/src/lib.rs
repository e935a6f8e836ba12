//! Reassembly without I/O: packets and time go in, records for the log come out.
//!
//! [`Worker`]s authenticate packets for one [`Owner`], which collects and recovers the sets. It sends
//! [`Report`]s to one [`Sequencer`], which checks sets against each other, puts them in order and
//! appends [`Record`]s to a [`Store`]. The sequencer steers the owner with [`Command`]s.
//!
//! Nothing here reads a clock, starts a thread or does I/O, so a node, a replay, a benchmark and the
//! simulator all run the same code.

mod bucket;
mod claim;
mod conflict;
mod fair;
mod limits;
mod memory;
mod message;
mod outcome;
mod owner;
mod progress;
mod proof;
mod record;
mod sequencer;
mod set_table;
mod tag;
mod window;
mod worker;

pub use bucket::LeakyBucket;
pub use claim::{Claim, SignatureTag};
pub use conflict::ConflictKind;
pub use fair::FairQueue;
pub use keelway_ancestry::{ANCHOR_SLOTS, Block, SlotSet};
pub use limits::{MAX_LOG_BYTES_PER_SLOT, MAX_RELAYED_PER_SLOT, MAX_SETS_PER_SLOT};
pub use memory::{MemoryLimits, SetMemory};
pub use message::{Command, KnownSet, Report, Witnessed};
pub use outcome::{Counters, Outcome};
pub use owner::{Filling, Owner, RelayFilter, RelaySource, Relayed};
pub use proof::{
    CheckedProof, ProofError, authenticate_all, decode_fragments, encode_fragments, verify_proof,
};
pub use record::{AbandonReason, DropReason, Event, LoggedSet, Record};
pub use sequencer::{
    FarLink, IncompleteSet, Lacking, LateBlocks, LatePart, Link, List, MOST_ROWS_PER_SLOT, Missed,
    ROW_BYTES, Sequencer, SequencerCounters, SequencerSnapshot, Shelf, SlotNeeds, SlotStatus,
    Store, Unlinked,
};
pub use set_table::SetTable;
pub use strum::VariantArray;
pub use tag::Tag;
pub use window::{
    HostSlots, Now, SLOT_DURATION, TipSource, Window, WindowSettings, WindowState, WindowTracker,
};
pub use worker::{Checked, Load, Origin, Packet, Shared, UNVERIFIED_BYTES, Worker};
