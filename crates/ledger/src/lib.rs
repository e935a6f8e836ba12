//! The sequencer joined to the log: restart, group commit and trimming.
//!
//! A [`Ledger`] belongs to one thread. A [`Pipeline`] puts a worker on that thread too, for replays, benchmarks
//! and the simulator.
//!
//! # Order of calls
//!
//! 1. [`Ledger::start`] opens the log and rebuilds the sequencer from it. It logs `restart` if the last run crashed.
//! 2. [`Ledger::begin`] applies the owner's reports and begins a commit, which any thread may write.
//!    [`Ledger::finish`] then shows it to readers. [`Ledger::step`] does all three on the calling thread.
//! 3. Repeat that when a report comes or a write ends, and by [`Ledger::next_step`] at the latest.
//! 4. For a clean stop, call [`Ledger::stop`] after the owner's last reports, and then [`Ledger::commit`].
//!
//! # Invariants
//!
//! - The log's readers see only what is durable. [`Ledger::sequencer`] and the [`Previews`] may be ahead of that.
//! - A set and the events that it releases share a commit, so a crash can't part them.
//! - A commit may be tried again after a [temporary](LedgerError::is_temporary) error, such as a full disk.
//!   Any other error is final.

mod ahead;
mod cache_loan;
mod catalog;
mod checkpoint;
mod commit;
mod ledger;
mod load;
mod new_leaders;
mod notices;
mod overlap;
mod pipeline;
mod previews;
mod restore;
mod signers;
mod step;
mod torn;
mod unloaded;
mod waiting;

pub use ahead::Audience;
pub use cache_loan::CACHE_LOAN_BYTES;
pub use catalog::{Catalog, Found, Key, Order, Search, SearchCache};
pub use checkpoint::{Checkpoint, Mark, decode_record, split_damage};
pub use ledger::{Ledger, LedgerError, LedgerSettings, Logged};
pub use pipeline::{Pipeline, PipelineSettings, Unlogged};
pub use previews::Previews;
pub use signers::Signers;
pub use step::{Begun, Books, Durable, Stepped, TICK_PERIOD};
pub use torn::{replaced_sets, torn_sets};

/// The log's folder within a node's data folder.
pub const LOG_FOLDER: &str = "log";
