//! The sequencer joined to the log: restart, commit and trimming.
