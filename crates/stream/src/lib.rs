//! Reading a node's log: subscriptions, followers and look-ups by slot. Nothing here uses a socket.
//!
//! | To get | Use |
//! | --- | --- |
//! | every event of the log, in order | a [`Subscription`] |
//! | the blocks that a validator lacks, with their ancestors | [`follow`] |
//! | what the log holds of some slots | the [`archive`] |
//!
//! # Order of calls
//!
//! [Open](Subscription::open) a subscription at a [`Start`]. [Poll](Subscription::poll) it until that gives nothing,
//! and again after each commit. A poll may read the disk, so a thread that must not wait calls
//! [`Subscription::poll_memory`] first. Call [`Subscription::expire_below`] as the window moves.
//!
//! # Invariants
//!
//! - A subscription gives each durable event once and in order, and each slot from index 0.
//! - All of its state is in the [`Cursor`] that comes with each event, so a consumer can resume on another node.
//! - No reader holds up trimming. [`IfTooOld`] says what becomes of one that falls behind the log's start.

pub mod archive;
mod cursor;
mod fault;
pub mod follow;
mod head;
mod lookahead;
mod old_blocks;
mod recheck;
mod select;
mod start;
mod subscription;
mod tracer;
mod transcript;
mod walk;

pub use cursor::Cursor;
pub use keelway_ledger::{Previews, Signers};
pub use keelway_proto::{self as proto, Event, EventBatch, Kind, Printer, Refusal, Start, Style};
pub use old_blocks::has_room_for_old_block;
pub use select::{alpenglow_of, conflict_of};
pub use start::{IfTooOld, Present};
pub use subscription::{ParentTimer, Polled, Subscription};
pub use transcript::Transcript;
