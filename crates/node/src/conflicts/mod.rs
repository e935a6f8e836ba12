//! Finds the conflicts that the sequencer can't see, because one side is only in the log.

pub mod log_checks;
pub mod old_packets;
pub mod unlinked;
mod waiting;
