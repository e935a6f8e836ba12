//! The sequencer joined to the log: restart, group commit and trimming.
//!
//! A [`Ledger`] belongs to one thread, which [begins](Ledger::begin) and [finishes](Ledger::finish) commits whenever there is work. A
//! [`Pipeline`] puts a worker on that thread too, for replays, benchmarks and the simulator.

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
pub use catalog::{Catalog, Found, Key, Order, Search};
pub use checkpoint::{Checkpoint, Mark, decode_record, split_damage};
pub use ledger::{Ledger, LedgerError, LedgerSettings, Logged};
pub use pipeline::{Pipeline, PipelineSettings, Unlogged};
pub use previews::Previews;
pub use signers::Signers;
pub use step::{Begun, Books, Durable, Stepped, TICK_PERIOD};
pub use torn::{replaced_sets, torn_sets};

/// The log's folder within a node's data folder.
pub const LOG_FOLDER: &str = "log";
