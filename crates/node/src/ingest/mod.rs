//! From the UDP port to the log: the workers' threads, the ledger's thread, and what passes between them.

pub mod batch;
pub mod ledger_thread;
pub mod requests;
pub mod room;
pub mod settled;
pub mod socket_wait;
pub mod sources;
pub mod wake;
pub mod wakeups;
pub mod worker_thread;
