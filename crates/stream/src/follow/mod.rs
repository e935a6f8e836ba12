//! `Follow`: every block from a slot on and its ancestors, for a consumer that says what it has.
//!
//! Ranges have four sources: the log's newest records, the ledger's previews of the next ones, look-ups
//! of older slots in the archive, and ancestors that the caller has fetched. All pass one [`Gate`], which holds them against the
//! consumer's [`Inventory`](keelway_proto::Inventory). So no source needs to know what another has given.
//!
//! The gate and its [`Searches`] do no I/O. [`Following`] reads the log for them, and uses no
//! socket, thread or clock.

mod backlog;
mod following;
mod gate;
mod pace;
mod searches;
mod upcoming;
mod version;

pub use backlog::OldRead;
pub use following::Following;
pub use gate::{Fit, Gate};
pub use searches::{MISSING_AFTER, MOST_SEARCHES, SCAN_PERIOD, Searches};
pub use version::Ancestor;
