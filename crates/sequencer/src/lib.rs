//! Slots, without I/O: recovered sets and time go in, and records for the log come out.
//!
//! The [`Sequencer`] checks the owner's [`Report`](keelway_types::Report)s against each other, puts
//! the sets in order and appends [`Record`](keelway_types::Record)s to a [`Store`]. The
//! [`WindowTracker`] works out which slots are admitted, and which may be given up on.

mod host_pace;
mod progress;
mod sequencer;
mod tracker;

pub use sequencer::{
    Arrival, FarLink, IncompleteSet, Lacking, LateBlocks, Link, Missed, Named, Sequencer,
    SequencerCounters, SequencerSnapshot, SlotNeeds, SlotStatus, Store,
};
pub use tracker::WindowTracker;
