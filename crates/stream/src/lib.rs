//! Reading a node's log: subscriptions, cursors and look-ups by slot.
//!
//! A [`Subscription`] turns the log's records into one consumer's events. All of its state is in the
//! [`Cursor`] that comes with each event. It uses no socket, thread or clock. [`follow`] is the stream without a cursor.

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
