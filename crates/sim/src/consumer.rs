//! A consumer that keeps its cursor through everything, and checks what it is given.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use keelway_log::LogReader;
use keelway_stream::{Event, Kind, Refusal, Start, Subscription};
use rand::Rng;

use crate::Tally;
use crate::history::History;
use crate::truth::Truth;

#[derive(Default)]
struct SlotSeen {
    next_index: u32,
    last_root: Option<Bytes>,
    parent_slot: Option<u64>,
    bytes: u64,
    saw_end_marker: bool,
    ended: bool,
}

pub(crate) struct Consumer {
    start: Start,
    subscription: Option<Subscription>,
    /// `None` where any number may come next.
    last_seq: Option<u64>,
    /// Which of the disk's histories the cursor is from.
    lineage: u64,
    /// Set once it has been through a change of log, after which it is spared what it already had.
    may_skip: bool,
    slots: BTreeMap<u64, SlotSeen>,
    pub blocks: BTreeSet<u64>,
    pub stalled_until: Duration,
}

/// What a poll needs beside the log.
pub(crate) struct Surroundings<'a> {
    pub truth: &'a Truth,
    pub history: &'a mut History,
    pub expire_below: u64,
    pub tally: &'a mut Tally,
}

impl Consumer {
    pub fn new(start: Start, lineage: u64) -> Self {
        Self {
            start,
            subscription: None,
            last_seq: None,
            lineage,
            may_skip: false,
            slots: BTreeMap::new(),
            blocks: BTreeSet::new(),
            stalled_until: Duration::ZERO,
        }
    }

    pub fn disconnect(&mut self) {
        self.subscription = None;
    }

    /// Ends a stall. One that gave up on a damaged log and has no cursor yet asks for everything,
    /// since a live subscription would rightly leave out what the node logs while it catches up.
    pub fn heal(&mut self) {
        self.stalled_until = Duration::ZERO;
        if matches!(self.start, Start::Live) {
            self.start = Start::Oldest;
        }
    }

    /// Slots of which it has ranges and no ending.
    pub fn open_slots(&self) -> Vec<u64> {
        self.slots.iter().filter(|(_, seen)| !seen.ended).map(|(&slot, _)| slot).collect()
    }

    /// Reads all there is. Now and then it hangs up in the middle of a batch, and resumes.
    pub fn read(
        &mut self,
        log: &LogReader,
        at: &mut Surroundings<'_>,
        rng: &mut impl Rng,
    ) -> Result<()> {
        loop {
            let batch = match self.next_batch(log, at.expire_below) {
                Ok(Some(batch)) => batch,
                Ok(None) => return Ok(()),
                Err(refusal) => return self.start_over(refusal, log, at),
            };
            if batch.log_changed {
                ensure!(self.lineage != at.history.lineage, "a delivered event was not durable");
                (self.last_seq, self.may_skip) = (None, true);
                at.tally.note("consumer resumed on another log");
            }
            let hangs_up_after = rng.random_range(0..20 * batch.events.len().max(1));
            for event in batch.events.iter().take(hangs_up_after + 1) {
                self.take(event, at).with_context(|| describe(event))?;
            }
            let cursor = match batch.events.get(hangs_up_after) {
                Some(event) => {
                    self.disconnect();
                    event.cursor.clone()
                }
                None => batch.cursor,
            };
            (self.start, self.lineage) = (Start::Cursor(cursor), at.history.lineage);
        }
    }

    fn next_batch(
        &mut self,
        log: &LogReader,
        expire_below: u64,
    ) -> Result<Option<keelway_stream::EventBatch>, Refusal> {
        let subscription = match &mut self.subscription {
            Some(subscription) => subscription,
            none => none.insert(Subscription::open(log.clone(), &self.start)?),
        };
        subscription.expire_below(expire_below);
        subscription.poll()
    }

    /// A refusal is fair only if something that the consumer needs is really gone.
    fn start_over(
        &mut self,
        refusal: Refusal,
        log: &LogReader,
        at: &mut Surroundings<'_>,
    ) -> Result<()> {
        match &refusal {
            Refusal::TooOld { oldest_seq, .. } if log.segments().start > 0 => {
                let same_log = self.lineage == at.history.lineage;
                let has_next = self.last_seq.is_some_and(|last| *oldest_seq <= last + 1);
                ensure!(
                    !(same_log && has_next),
                    "refused though its next event is kept: {refusal}"
                );
                at.tally.note("consumer fell out of the log");
            }
            Refusal::DamagedLog(_) if at.history.has_rotted => at.tally.note("consumer met damage"),
            _ => bail!("the consumer was refused: {refusal}"),
        }
        *self = Self { blocks: std::mem::take(&mut self.blocks), ..Self::new(Start::Live, 0) };
        Ok(())
    }

    fn take(&mut self, event: &Event, at: &mut Surroundings<'_>) -> Result<()> {
        if event.seq == 0 {
            ensure!(self.may_skip, "an event of its own, though its log never changed");
        } else {
            at.history.check_unchanged(event)?;
            ensure!(self.last_seq < Some(event.seq), "out of order, or a repeat");
            self.last_seq = Some(event.seq);
        }
        match event.kind.as_ref().context("no kind")? {
            Kind::Range(range) => {
                let spec = at.truth.set_of(range)?;
                let seen = self.slots.entry(range.slot).or_default();
                ensure!(!seen.ended && !seen.saw_end_marker, "a range after the end");
                ensure!(range.start == seen.next_index, "a repeat or a gap");
                ensure!(seen.last_root.iter().all(|root| *root == range.chained_root), "a splice");
                ensure!(
                    *seen.parent_slot.get_or_insert(range.parent_slot) == range.parent_slot,
                    "two parents"
                );
                (seen.next_index, seen.last_root) = (range.end, Some(range.root.clone()));
                seen.bytes += range.data.len() as u64;
                seen.saw_end_marker = spec.ends_block();
            }
            Kind::Block(block) => {
                let seen = self.slots.entry(block.slot).or_default();
                ensure!(
                    seen.saw_end_marker && !std::mem::replace(&mut seen.ended, true),
                    "not due"
                );
                ensure!(
                    seen.last_root.as_ref() == Some(&block.id) && seen.bytes == block.bytes,
                    "wrong id or size"
                );
                let lie = at.truth.chain.lie(block.slot);
                ensure!(
                    lie != Some(keelway_testnet::traffic::Lie::ParityOverlap),
                    "its sets conflict"
                );
                self.blocks.insert(block.slot);
            }
            Kind::Abandoned(abandoned) => {
                let seen = self.slots.entry(abandoned.slot).or_default();
                ensure!(!std::mem::replace(&mut seen.ended, true), "a second ending");
                let is_blameless = ["expired", "lost"].contains(&abandoned.reason.as_str());
                ensure!(is_blameless || !at.truth.chain.is_honest(abandoned.slot), "it was honest");
                if event.seq == 0 {
                    at.tally.note(format_args!("consumer's slot {}", abandoned.reason));
                }
            }
            Kind::Conflict(conflict) => {
                at.truth.check_conflict(conflict, at.history.owes_proof(event.seq))?;
            }
            Kind::Drop(_) | Kind::Overload(_) | Kind::Restart(_) | Kind::Gap(_) => {}
        }
        Ok(())
    }
}

fn describe(event: &Event) -> String {
    let mut line = Vec::new();
    _ = keelway_stream::Printer::new(keelway_stream::Style::Human).print(event, &mut line);
    format!("event {}: {}", event.seq, String::from_utf8_lossy(&line).trim())
}
