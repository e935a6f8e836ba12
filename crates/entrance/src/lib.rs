//! What happens before and after the ledger to sets and proofs that come checked, and so go round the workers.
//!
//! [`Blocks`] gives fetched blocks to [`Ledger::take`](keelway_ledger::Ledger::take). The [`Forwarder`] follows the
//! log, and passes on what has entered it without the workers. The node and the simulator run both.
//!
//! The forwarder first [restores](Forwarder::restore) what the last run still owed, before any packet. It must then
//! [see every record](Forwarder::note_commit) once that is durable, and its caller takes [steps](Forwarder::step) as the
//! upload allows. Since it reads from the log, no commit waits for it.

mod blocks;
mod forwarder;

pub use blocks::{Blocks, Site};
pub use forwarder::{Forwarded, Forwarder};
