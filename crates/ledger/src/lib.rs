//! The sequencer joined to the log: restart, group commit and trimming.
//!
//! A [`Ledger`] belongs to one thread, which feeds it reports and commits when it has no more. A
//! [`Pipeline`] puts the owners on that thread too, for replays, benchmarks and the simulator.

mod checkpoint;
mod ledger;
mod pipeline;

pub use checkpoint::{Checkpoint, Mark, decode_record};
pub use ledger::{Ledger, LedgerError, LedgerSettings, Logged};
pub use pipeline::{Books, Pipeline, PipelineSettings, Unlogged};

/// The log's folder within a node's data folder.
pub const LOG_FOLDER: &str = "log";
