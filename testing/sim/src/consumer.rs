//! A consumer that keeps its cursor through everything, and checks what it is given.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use keelway_client::fill::Fill;
use keelway_ledger::{Checkpoint, replaced_sets};
use keelway_log::LogReader;
use keelway_stream::proto::Late;
use keelway_stream::{Event, EventBatch, IfTooOld, Kind, Present, Refusal, Start, Subscription};
use keelway_testnet::check::StreamRules;
use rand::Rng;

use crate::Tally;
use crate::fetch::Fetcher;
use crate::filler::Filler;
use crate::history::History;
use crate::truth::Truth;

pub(crate) struct Consumer {
    start: Start,
    pub if_too_old: IfTooOld,
    subscription: Option<Subscription>,
    pub fills: bool,
    filler: Option<Filler>,
    /// `None` where any number may come next.
    last_seq: Option<u64>,
    /// Which history of which disk the cursor is from.
    lineage: u64,
    pub rules: StreamRules,
    /// What it had before it was refused and started over.
    earlier: Vec<StreamRules>,
    pub stalled_until: Duration,
    /// The slots that its log had ended before their time when it began.
    ended_early: Range<u64>,
}

/// What a poll needs beside the log.
pub(crate) struct Surroundings<'a> {
    pub truth: &'a Truth,
    pub history: &'a mut History,
    pub fetcher: &'a Fetcher,
    /// The node has peers, and reaches none.
    pub is_cut_off: bool,
    pub expire_below: u64,
    pub abandon_below: u64,
    /// What the node takes for the tip and the time.
    pub present: Present,
    /// The chain's true current slot.
    pub tip: u64,
    /// The first slot of which no leader has sent anything yet.
    pub first_unsent: u64,
    pub node: usize,
    pub consumer: usize,
    pub now: Duration,
    pub tally: &'a mut Tally,
}

impl Consumer {
    pub fn new(start: Start, lineage: u64) -> Self {
        Self {
            start,
            if_too_old: IfTooOld::Refuse,
            subscription: None,
            fills: false,
            filler: None,
            last_seq: None,
            lineage,
            rules: StreamRules::default(),
            earlier: Vec::new(),
            stalled_until: Duration::ZERO,
            ended_early: 0..0,
        }
    }

    /// One whose client fills.
    pub fn filling(start: Start, lineage: u64) -> Self {
        Self { fills: true, if_too_old: IfTooOld::Fill, ..Self::new(start, lineage) }
    }

    pub fn has_block(&self, slot: u64) -> bool {
        self.earlier.iter().chain([&self.rules]).any(|rules| rules.has_block(slot))
    }

    pub fn has_late(&self, slot: u64) -> bool {
        self.earlier.iter().chain([&self.rules]).any(|rules| rules.has_late(slot))
    }

    pub fn disconnect(&mut self) {
        (self.subscription, self.filler) = (None, None);
    }

    /// Ends a stall. One that gave up on a damaged log and has no cursor yet asks for everything,
    /// since a live subscription would rightly leave out what the node logs while it catches up.
    pub fn heal(&mut self) {
        self.stalled_until = Duration::ZERO;
        if matches!(self.start, Start::Live) {
            self.start = Start::Oldest;
        }
    }

    /// Reads all there is. Now and then it hangs up in the middle of a batch, and resumes.
    pub fn read(
        &mut self,
        log: &LogReader,
        at: &mut Surroundings<'_>,
        rng: &mut impl Rng,
    ) -> Result<()> {
        loop {
            let batch = match self.next_batch(log, at)? {
                Ok(Some(batch)) => batch,
                Ok(None) => return Ok(()),
                Err(refusal) => return self.start_over(refusal, log, at),
            };
            if batch.log_changed {
                // A fill's cursor stays in the old log until it has passed an event of the new one on.
                ensure!(
                    self.lineage != at.history.lineage || self.fills,
                    "a delivered event was not durable"
                );
                self.last_seq = None;
                self.rules.log_changed();
                at.tally.note("consumer resumed on another log");
            }
            let hangs_up_after = rng.random_range(0..20 * batch.events.len().max(1));
            for event in batch.events.iter().take(hangs_up_after + 1) {
                self.take(event, log, at).with_context(|| describe(event))?;
            }
            let cursor = match batch.events.get(hangs_up_after) {
                Some(event) => {
                    self.disconnect();
                    event.cursor.clone()
                }
                None => batch.cursor,
            };
            // A fill wraps the node's cursor in its own.
            if !self.fills {
                cursor.parse::<keelway_stream::Cursor>()?.check_invariants();
            }
            (self.start, self.lineage) = (Start::Cursor(cursor), at.history.lineage);
        }
    }

    /// The outer error is a broken promise.
    fn next_batch(
        &mut self,
        log: &LogReader,
        at: &mut Surroundings<'_>,
    ) -> Result<Result<Option<EventBatch>, Refusal>> {
        if self.subscription.is_none()
            && let Err(refusal) = self.subscribe(log, at)
        {
            return Ok(Err(refusal));
        }
        let subscription = self.subscription.as_mut().context("it has just subscribed")?;
        match &mut self.filler {
            Some(filler) => filler.next_batch(subscription, log, at),
            None => Ok(poll(subscription, at)),
        }
    }

    fn subscribe(&mut self, log: &LogReader, at: &Surroundings<'_>) -> Result<(), Refusal> {
        match self.start {
            Start::Cursor(_) => {}
            Start::Slot(slot) => self.rules = StreamRules::from_slot(slot),
            Start::Oldest if log.segments().start == 0 => self.rules = StreamRules::default(),
            Start::Oldest | Start::Live => {
                self.rules = StreamRules::joining_before(at.first_unsent)
            }
        }
        let mut start = self.start.clone();
        if !matches!(start, Start::Cursor(_)) {
            let first_unended = (at.tip..).find(|&slot| !at.history.has_ended(slot));
            self.ended_early = at.tip..first_unended.unwrap_or(at.tip);
            crate::trace(
                at.node,
                at.now,
                format_args!("consumer {} starts: {start:?}", at.consumer),
            );
        }
        if self.fills {
            let (fill, from) = Fill::new(start)?;
            (self.filler, start) = (Some(Filler::new(fill, from.clone(), at.now)), from);
            self.rules.allow_fills();
        }
        self.subscription =
            Some(Subscription::open_at(log.clone(), &start, self.if_too_old, at.present)?);
        Ok(())
    }

    /// A refusal is fair only if something that the consumer needs is really gone.
    fn start_over(
        &mut self,
        refusal: Refusal,
        log: &LogReader,
        at: &mut Surroundings<'_>,
    ) -> Result<()> {
        match &refusal {
            Refusal::TooOld { oldest_seq, .. }
                if log.segments().start > 0 && self.if_too_old == IfTooOld::Refuse =>
            {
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
        let old = std::mem::replace(self, Self::new(Start::Live, 0));
        self.earlier = old.earlier;
        self.earlier.push(old.rules);
        Ok(())
    }

    fn take(&mut self, event: &Event, log: &LogReader, at: &mut Surroundings<'_>) -> Result<()> {
        let kind = event.kind.as_ref().context("no kind")?;
        if self.fills || event.seq == 0 || matches!(kind, Kind::Gap(_) | Kind::Late(_)) {
            let who = format!("{} {}", if self.fills { "fill" } else { "consumer" }, at.consumer);
            crate::trace(at.node, at.now, format_args!("{who} got {}", describe(event)));
        }
        let block = kind.slot().and_then(|slot| at.truth.blocks.get(&slot));
        // A small log can end current and early slots, and trim them before the consumer reads.
        // After rot, the record no longer says whether the current one has ended.
        let tip = at.tip + u64::from(at.history.has_rotted && event.seq == 0);
        let tip = match kind {
            Kind::Gap(gap) if event.seq == 0 => tip.max(gap.first_slot),
            _ => tip,
        };
        // Those stay ended for it on another log.
        let has_ended = |slot| at.history.has_ended(slot) || self.ended_early.contains(&slot);
        self.rules.note_tip((tip..).find(|&slot| !has_ended(slot)).unwrap_or(tip));
        if let Some(last) = self.last_seq.filter(|last| event.seq > last + 1)
            && (last + 1..event.seq).all(|seq| at.history.may_be_of_torn_slot(seq))
        {
            self.rules.excuse_events_before(event.seq);
        }
        at.history.slots_torn_now().for_each(|slot| self.rules.note_torn_set(slot));
        let replaced = replaced_sets(log).map(|(_, set)| set.key.slot);
        let lies = replaced.filter(|&slot| !at.truth.chain.is_honest(slot));
        lies.for_each(|slot| self.rules.note_replaced(slot));
        if event.seq == 0 && self.if_too_old != IfTooOld::Refuse && log.segments().start > 0 {
            self.rules.note_trim();
        }
        if self.if_too_old != IfTooOld::Refuse
            && let Some(last) = self.last_seq.filter(|last| event.seq > last + 1)
            && at.history.slot_events.range(last + 1..event.seq).next().is_none()
            && let Ok(oldest) = Checkpoint::read(log, log.segments().start)
        {
            self.rules.excuse_events_before(oldest.sequencer.next_seq.min(event.seq));
        }
        let set = self.rules.check(&at.truth.chain, event, block.map(|block| &block.plan));
        let set = set.map_err(|why| anyhow!(why))?;
        if event.seq > 0 {
            at.history.check_unchanged(event)?;
            self.last_seq = Some(event.seq);
        }
        match (kind, block.zip(set)) {
            (Kind::Range(range), Some((block, set))) => ensure!(
                block.sets[set].root == *range.root
                    && block.chained_roots[set] == *range.chained_root,
                "the roots are not the leader's"
            ),
            (Kind::Conflict(conflict), _) => {
                at.truth.check_proof(conflict, at.history.owes_proof(event.seq))?;
            }
            (Kind::Abandoned(abandoned), _) if event.seq == 0 => {
                at.tally.note(format_args!("consumer's slot {}", abandoned.reason));
            }
            (Kind::Block(_), _) if event.seq == 0 => at.tally.note("block from a fill"),
            // A fill passes on a `late` of an earlier log if nobody serves its block any more.
            (Kind::Late(late), _)
                if self.fills && event.seq == 0 && at.history.block_id(late.slot).is_none() =>
            {
                at.tally.note("late that a fill could not fetch");
            }
            (Kind::Late(late), _) => {
                let is_in_log = fetch_late(late, log, at)?;
                ensure!(!self.fills || late.maybe_had || !is_in_log, "a fill did not give it");
            }
            (Kind::Gap(_), _) if event.seq == 0 => at.tally.note("consumer's gap"),
            _ => {}
        }
        Ok(())
    }
}

pub(crate) fn poll(
    subscription: &mut Subscription,
    at: &Surroundings<'_>,
) -> Result<Option<EventBatch>, Refusal> {
    subscription.expire_below(at.expire_below);
    subscription.abandon_below(at.abandon_below);
    subscription.poll()
}

/// A late block is in the log, unless it has been trimmed or damaged since. Returns whether it is.
fn fetch_late(late: &Late, log: &LogReader, at: &mut Surroundings<'_>) -> Result<bool> {
    let id = late.id[..].try_into()?;
    let Some(fetched) = at.fetcher.read_log((late.slot, id)) else {
        let is_trimmed = log.segments().start > 0
            && !at.history.keeps_version(&at.truth.blocks[&late.slot], id, &log.segments());
        ensure!(is_trimmed || at.history.has_rotted, "its block can't be fetched");
        return Ok(false);
    };
    at.tally.note("late block fetched");
    let (block, parent) = (&fetched.block, (late.parent_slot, &late.parent_id));
    ensure!((block.parent_slot, &block.parent_id) == parent, "it names the wrong parent");
    at.truth.check_block(&fetched).map(|()| true)
}

fn describe(event: &Event) -> String {
    let mut line = Vec::new();
    _ = keelway_stream::Printer::new(keelway_stream::Style::Human).print(event, &mut line);
    format!("event {}: {}", event.seq, String::from_utf8_lossy(&line).trim())
}
