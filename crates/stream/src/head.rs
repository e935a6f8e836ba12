//! How a log stands at its end, from its newest checkpoint and the records after it.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, RangeInclusive};

use keelway_ancestry::SlotSet;
use keelway_ledger::{Checkpoint, Mark};
use keelway_log::LogReader;
use keelway_proto::runs::Runs;
use keelway_sequencer::SequencerSnapshot;
use keelway_types::{AbandonReason, Event, Record};

use crate::cursor::{finished_runs, lacked_before};
use crate::{fault::Fault, walk::scan};

pub(crate) struct Head {
    pub segment: u64,
    /// The state before that segment.
    pub before: SequencerSnapshot,
    pub marks: Vec<Mark>,
    pub next_seq: u64,
    /// When the last event since `before` was logged, or 0.
    pub unix_us: u64,
    /// Slots that may have ranges and have not ended.
    pub open: BTreeSet<u64>,
    /// Slots that ended since `before`.
    pub ended: Vec<RangeInclusive<u64>>,
    /// Slots that ended without a block, and may yet get one.
    pub lacked: SlotSet,
    /// The log will give no slot below this.
    pub final_below: u64,
}

impl Head {
    pub fn read(log: &LogReader) -> Result<Self, Fault> {
        let segment = log.segments().end - 1;
        let Checkpoint { marks, sequencer: before, .. } = Checkpoint::read(log, segment)?;
        let open = before.open.runs().flatten().collect();
        let (next_seq, final_below, ended) =
            (before.next_seq, before.missed.final_below, Vec::new());
        let lacked = lacked_before(&before).clone();
        let mut head =
            Self { segment, marks, next_seq, unix_us: 0, before, open, ended, lacked, final_below };
        scan(log, segment, |record| {
            head.note(record);
            ControlFlow::Continue(())
        })?;
        Ok(head)
    }

    fn note(&mut self, record: Record) {
        match record {
            Record::Started { mark } => self.marks.push(Mark { mark, first_seq: self.next_seq }),
            Record::Floor { final_below, .. } => self.final_below = final_below,
            Record::Event { seq, unix_us, event } => {
                (self.next_seq, self.unix_us) = (seq + 1, unix_us);
                match event {
                    Event::Range { slot, .. } => _ = self.open.insert(slot),
                    Event::Block { slot, .. } | Event::Abandoned { slot, .. } => {
                        self.open.remove(&slot);
                        self.ended.push(slot..=slot);
                        if let Event::Abandoned { reason: AbandonReason::Expired, .. } = event {
                            self.lacked.insert(slot);
                        }
                    }
                    Event::Gap { start, end } if start < end => {
                        self.ended.push(start..=end - 1);
                        self.lacked.insert_run(start..end);
                    }
                    Event::Late { slot, .. } => self.lacked.remove_slots(slot..=slot),
                    _ => {}
                }
            }
            _ => {}
        }
    }

    /// The run that is going.
    pub fn run(&self) -> Mark {
        self.marks.last().copied().unwrap_or(Mark { mark: 0, first_seq: 0 })
    }

    /// The slots that have had a verdict or were in a gap. Very old holes may count among them.
    pub fn finished(&self) -> SlotSet {
        let mut slots = SlotSet::default();
        let runs = finished_runs(&self.before).chain(self.ended.iter().cloned());
        Runs::from_iter(runs).into_iter().for_each(|run| slots.insert_slots(run));
        slots
    }

    /// The slots that have surely had a verdict or were in a gap.
    pub fn recorded(&self) -> SlotSet {
        let mut slots = self.finished();
        slots.remove_run(0..self.before.exact_from());
        slots
    }

    /// One past the last event that this log holds of the run with this mark.
    pub fn end_of_run(&self, mark: u64) -> Option<u64> {
        let run = self.marks.iter().rposition(|run| run.mark == mark)?;
        Some(self.marks.get(run + 1).map_or(self.next_seq, |next| next.first_seq))
    }
}
