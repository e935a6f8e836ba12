//! Slots, without I/O: recovered sets and time go in, and records for the log come out.
//!
//! The [`Sequencer`] checks the owner's [`Report`](keelway_types::Report)s against each other, puts
//! the sets in order and appends [`Record`](keelway_types::Record)s to a [`Store`]. The
//! [`WindowTracker`] works out which slots are admitted, and which may be given up on.
//!
//! # Order of calls
//!
//! 1. Make a [`Sequencer`]. For a log that exists, [replay](Sequencer::replay) its records from the snapshot on, and
//!    then call [`Sequencer::restore_owners`].
//! 2. [Tick](Sequencer::tick) at the start, and then about once a slot, with what [`WindowTracker::for_tick`] gives.
//! 3. [Apply](Sequencer::apply) the reports of each batch together. Fetched sets go to [`Sequencer::take`] instead.
//! 4. Pass the resulting [commands](Sequencer::take_commands) to the owner, in order.
//!
//! # Invariants
//!
//! - A slot is *open*, then *ended* by one `block` or `abandoned` event, and then *closed*, which frees its memory.
//!   A slot that has expired can still get a *late* block.
//! - A slot's sets are delivered in index order from 0, each chained to the one before.
//! - All sets of a batch are held against their neighbours before any of them is delivered.
//! - Events are numbered without gaps. The [`Store`] must make a batch's records durable all together or not at all.
//!
//! The simulator calls [`Sequencer::check_invariants`] after each step.

mod host_pace;
mod progress;
mod sequencer;
mod tracker;

pub use sequencer::{
    Arrival, FarLink, IncompleteSet, Lacking, LateBlocks, Link, Missed, Named, Sequencer,
    SequencerCounters, SequencerSnapshot, SlotNeeds, SlotStatus, Store,
};
pub use tracker::WindowTracker;
