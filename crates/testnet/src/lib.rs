//! A leader, hostile senders and a checker for real node processes.
