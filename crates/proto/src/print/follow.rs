//! Prints a follower's events in the form of a subscription's, without numbers or cursors.

use std::io::{self, Write};

use super::{Printer, Style};
use crate::{Event, FollowBatch, FollowKind, Kind, Missing};

/// Prints the batches of one follower, in order.
pub struct FollowPrinter(Printer);

impl FollowPrinter {
    /// A printer that has seen nothing.
    pub fn new(style: Style) -> Self {
        Self(Printer { prints_seq: false, ..Printer::new(style).with_times() })
    }

    /// Writes one line for each event of a kind that this version knows, but none for `far_parent`.
    pub fn print(&mut self, batch: FollowBatch, out: &mut impl Write) -> io::Result<()> {
        self.hold(batch, out)?;
        self.print_held(out)
    }

    /// See [`Printer::print_held`].
    #[doc(hidden)]
    pub fn print_held(&mut self, out: &mut impl Write) -> io::Result<()> {
        self.0.print_held(out)
    }

    /// See [`Printer::hold`].
    #[doc(hidden)]
    pub fn hold(&mut self, batch: FollowBatch, out: &mut impl Write) -> io::Result<()> {
        let mut events = Vec::new();
        for (kind, unlogged) in
            batch.events.into_iter().filter_map(|it| Some((it.kind?, it.unlogged)))
        {
            if unlogged != self.0.unlogged {
                self.0.print_all(&std::mem::take(&mut events), out)?;
                self.0.unlogged = unlogged;
            }
            let kind = match kind {
                FollowKind::Range(it) => Kind::Range(it),
                FollowKind::Block(it) => Kind::Block(it),
                FollowKind::Abandoned(it) => Kind::Abandoned(it),
                FollowKind::Conflict(it) => Kind::Conflict(it),
                FollowKind::Drop(it) => Kind::Drop(it),
                FollowKind::Overload(it) => Kind::Overload(it),
                FollowKind::Restart(it) => Kind::Restart(it),
                // A reader of the lines links blocks by their ids.
                FollowKind::FarParent(_) => continue,
                FollowKind::Missing(missing) => {
                    self.0.print_all(&std::mem::take(&mut events), out)?;
                    self.print_missing(missing, out)?;
                    continue;
                }
            };
            events.push(Event { kind: Some(kind), ..Event::default() });
        }
        self.0.hold(events, out)
    }

    /// Lets go of the begun slots below this one, since no event will end them.
    pub fn forget_below(&mut self, slot: u64) {
        self.0.block_hashes.forget_below(slot);
    }

    fn print_missing(&self, missing: Missing, out: &mut impl Write) -> io::Result<()> {
        let (id, Missing { slot, unscheduled, .. }) = (hex::encode(&missing.id), missing);
        let why = if unscheduled { ", whose leader is not in the schedule" } else { "" };
        match self.0.style {
            Style::Human => writeln!(out, "missing    slot {slot}{why}, id {id}"),
            Style::Json => writeln!(
                out,
                r#"{{"event":"missing","slot":{slot},"id":"{id}","unscheduled":{unscheduled}}}"#
            ),
        }
    }
}
