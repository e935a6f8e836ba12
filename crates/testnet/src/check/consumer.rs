//! Reads one node's events, times them and puts them through the rules.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keelway_client::{Kind, Start};
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use super::fetch::{LateBlock, late_block};
use super::receiver::{self, Held};
use super::{FollowRules, Note, StreamRules, check_sync};
use crate::clock::micros;
use crate::plan::{Fault, Feed, Stream};
use crate::record::{Record, Seen};
use crate::run::Run;

/// A checker that starts late answers for the slots that have 20 s left in the window.
const OWED_AT_START: Duration = Duration::from_secs(40);
/// A power cut can tear only slots that began this near to the last event that the checker had saved.
const CUT_MARGIN: Duration = Duration::from_secs(2);
const STALL: Duration = Duration::from_secs(60);

/// All that a consumer needs in order to go on after a crash.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Bookmark {
    cursor: Option<String>,
    rules: StreamRules,
    /// The late blocks that it has yet to fetch. The first is being fetched.
    unfetched: VecDeque<LateBlock>,
    pub at_us: u64,
}

struct Consumer<'a> {
    run: &'a Run,
    node: usize,
    bookmark: Bookmark,
    /// In place of the bookmark's rules, if it calls `Follow`.
    follow_rules: Option<FollowRules>,
    interval: u32,
    seen: Seen,
    /// For each open honest slot, when its delivered sets all had k positions.
    ready_us: HashMap<u64, u64>,
    /// The first slot that began after the node's last return from a fault.
    live_from_slot: u64,
}

/// The node's own consumer, which runs until the test stops. It receives on `receivers`.
pub(crate) async fn watch(
    run: Arc<Run>,
    receivers: Handle,
    node: usize,
    resumed: Option<Bookmark>,
) {
    let (plan, now_us) = (&run.plan, run.clock.now_us());
    if now_us > 0 {
        let from_us = resumed.as_ref().map_or(0, |bookmark| bookmark.at_us);
        run.record(Record::Disturbed { node, kind: None, from_us, to_us: now_us });
    }
    if resumed.is_none() {
        let from_slot = plan.slot_at(run.clock.now().saturating_sub(OWED_AT_START));
        run.record(Record::Watching { node, from_slot });
    }
    let cut_at = resumed.as_ref().map(|it| Duration::from_micros(it.at_us));
    let mut bookmark = resumed.unwrap_or_default();
    if let Some(at) = cut_at {
        let slots = plan.slot_at(at.saturating_sub(CUT_MARGIN))..plan.slot_at(at + CUT_MARGIN);
        bookmark.rules.note_power_cut(slots);
    }
    let start = bookmark.cursor.clone().map_or(Start::Oldest, Start::Cursor);
    let mut batches = receiver::receive(&run, &receivers, node, plan.stream, start);
    let mut consumer = Consumer {
        run: &run,
        node,
        bookmark,
        follow_rules: (plan.stream != Stream::Subscribe).then(FollowRules::default),
        interval: 0,
        seen: Seen::default(),
        ready_us: HashMap::new(),
        live_from_slot: 0,
    };
    // One at a time and beside the stream, so that no fetch delays the events that are being timed.
    let mut fetching = JoinSet::new();
    loop {
        if let Some(&late) = consumer.bookmark.unfetched.front().filter(|_| fetching.is_empty()) {
            fetching.spawn(late_block(run.clone(), node, late));
        }
        tokio::select! {
            () = run.stop.cancelled() => break,
            Some(Ok(again)) = fetching.join_next() => {
                consumer.bookmark.unfetched.pop_front();
                consumer.bookmark.unfetched.extend(again);
            }
            Some(batch) = batches.recv() => match batch {
                Ok(batch) => consumer.take(batch),
                Err(error) => {
                    run.violation(node, format!("the subscription failed: {error}"));
                    break;
                }
            },
        }
    }
    fetching.shutdown().await;
    consumer.close_interval();
}

impl Consumer<'_> {
    fn take(&mut self, Held { batch, at_us, unix_us }: Held) {
        let (run, node, plan) = (self.run, self.node, &self.run.plan);
        // Only a leader in this process, that sends straight to the node, knows when a set was ready there.
        let times_sends = plan.is_local() && plan.feed == Feed::Direct;
        let arrival_us = if times_sends { at_us } else { unix_us };
        let interval = run.interval_at(at_us);
        if interval != self.interval {
            self.close_interval();
            self.interval = interval;
        }
        if batch.log_changed {
            self.bookmark.rules.log_changed();
            run.record(Record::LogChanged { node });
        }

        let next_round = plan.chain.seats.round(plan.slot_at(run.clock.now())).end;
        self.bookmark.rules.note_tip(next_round);
        let is_back = |fault: &Fault| {
            (self.bookmark.at_us..at_us).contains(&micros(fault.to)) && fault.nodes.contains(&node)
        };
        if plan.faults.iter().any(is_back) {
            self.live_from_slot = next_round;
        }

        let mut ranges = Vec::new();
        for event in batch.events {
            let known = event.kind.as_ref().and_then(Kind::slot).and_then(|slot| run.slot(slot));
            let signed = known.as_ref().map(|known| &known.plan);
            let checked = match (&mut self.follow_rules, &event.kind) {
                (None, _) => self.bookmark.rules.check(&plan.chain, &event, signed),
                (Some(rules), Some(kind)) => rules.check(&plan.chain, kind, signed),
                (Some(_), None) => continue,
            };
            let synced =
                event.kind.iter().try_for_each(|it| check_sync(run, node, plan.stream, it, at_us));
            let set = match synced.and(checked) {
                Ok(set) => set.zip(known),
                Err(what) => {
                    if matches!(event.kind, Some(Kind::Gap(_))) || what.contains("false gap") {
                        self.count("false_gap", 1);
                    }
                    run.violation(node, what);
                    continue;
                }
            };
            match (event.kind, set) {
                (Some(Kind::Range(range)), Some((set, known))) => {
                    if known.plan.lie.is_none() && plan.slot_start(range.slot) >= plan.timed_from {
                        let own_us =
                            if times_sends { known.ready_us(set) } else { range.ready_unix_us };
                        let ready_us = self.ready_us.entry(range.slot).or_default();
                        *ready_us = own_us.max(*ready_us);
                        self.seen.sets.add(arrival_us.saturating_sub(*ready_us), 1);
                        if plan.is_local() && plan.is_cluster() && range.slot >= self.live_from_slot
                        {
                            self.seen.from_leader.add(at_us.saturating_sub(known.ready_us(set)), 1);
                        }
                    }
                    // Copied, because a slice of the message would keep all of it in memory.
                    ranges.push((known, set, [&range.root[..], &range.chained_root].concat()));
                }
                (Some(Kind::Block(block)), Some((last_set, _))) => {
                    if let Some(ready_us) = self.ready_us.remove(&block.slot) {
                        self.seen.blocks.add(arrival_us.saturating_sub(ready_us), 1);
                    }
                    // Machines' clocks agree to a millisecond at best, and round numbers compress better.
                    let at_us = if plan.is_local() { at_us } else { at_us.next_multiple_of(1000) };
                    run.record(Record::Block(node, block.slot, at_us, last_set));
                }
                (Some(Kind::Late(late)), _) => {
                    self.count("late", 1);
                    match LateBlock::of(late.slot, &late.id, late.parent_slot, &late.parent_id) {
                        Some(late) => self.bookmark.unfetched.push_back(late),
                        None => {
                            run.violation(node, format!("slot {}: a malformed late", late.slot))
                        }
                    }
                }
                (Some(Kind::Abandoned(abandoned)), _) => {
                    self.ready_us.remove(&abandoned.slot);
                    run.record(Record::Abandoned {
                        node,
                        slot: abandoned.slot,
                        reason: abandoned.reason,
                    });
                }
                (Some(Kind::Conflict(conflict)), _) if !conflict.proof.is_empty() => {
                    run.note(Note::Proof { node, conflict, counts: true });
                }
                (Some(Kind::Drop(drop)), _) => {
                    let whose = if plan.chain.is_honest(drop.slot) { "honest" } else { "lying" };
                    self.count(&format!("drop_{}_{whose}", drop.reason), 1);
                }
                (Some(Kind::Overload(overload)), _) => {
                    self.count("overload", 1);
                    self.count("overload_lost_at_socket", overload.lost_at_socket);
                    self.count("overload_turned_away", overload.turned_away);
                }
                (Some(Kind::Restart(_)), _) => self.count("restart", 1),
                (Some(Kind::Gap(gap)), _) => {
                    self.count("gap", 1);
                    run.record(Record::Gap(node, gap.first_slot, gap.last_slot));
                }
                _ => {}
            }
        }
        (self.bookmark.cursor, self.bookmark.at_us) = (Some(batch.cursor), at_us);
        let bookmark = (!plan.is_local()).then(|| Box::new(self.bookmark.clone()));
        run.note(Note::Batch { node, ranges, bookmark });
    }

    fn count(&mut self, name: &str, count: u64) {
        *self.seen.events.entry(name.into()).or_default() += count;
    }

    fn close_interval(&mut self) {
        let seen = std::mem::take(&mut self.seen);
        if seen != Seen::default() {
            self.run.record(Record::Interval { node: self.node, number: self.interval, seen });
        }
    }
}

/// A second consumer of node 0 that falls behind, by stalling or by starting late. It must then get
/// every event that it missed.
pub(crate) async fn fall_behind(run: Arc<Run>, stalls: bool) {
    let (plan, mut rules) = (&run.plan, StreamRules::default());
    let mut events = run.client(0).subscribe(Start::Oldest);
    let wakes = if stalls { STALL.min(plan.end() * 3 / 4) } else { plan.end() / 2 };
    let (mut bytes, mut has_slept) = (0, false);
    loop {
        if !has_slept && (bytes > 0 || !stalls) {
            run.clock.wait_until(wakes).await;
            (bytes, has_slept) = (0, true);
        }
        let batch = match events.next_batch().await {
            Ok(batch) => batch,
            Err(error) => {
                return run
                    .violation(0, format!("the second consumer's subscription failed: {error}"));
            }
        };
        if batch.log_changed {
            rules.log_changed();
        }
        for event in &batch.events {
            let slot = event.kind.as_ref().and_then(Kind::slot);
            let known = slot.and_then(|slot| run.slot(slot));
            if let Err(what) =
                rules.check(&plan.chain, event, known.as_ref().map(|known| &known.plan))
            {
                run.violation(0, format!("second consumer: {what}"));
            }
            let Some(Kind::Range(range)) = &event.kind else { continue };
            bytes += range.data.len() as u64;
            if has_slept
                && range.slot
                    >= plan.slot_at(run.clock.now().min(plan.end())) - plan.chain.seats.count
                && plan.chain.is_honest(range.slot)
            {
                return run.record(Record::ReadBacklog {
                    bytes,
                    elapsed_us: run.clock.now_us() - micros(wakes),
                });
            }
        }
    }
}
