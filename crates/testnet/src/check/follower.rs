//! A consumer of `Follow` beside a node's own. It is checked and not timed. By the end it must have every
//! honest block that the node's own consumer has, and every ancestor that some member holds.

use std::sync::Arc;

use keelway_client::{Kind, Start};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::receiver::{self, Held};
use super::{FollowRules, Note, check_sync};
use crate::plan::Stream;
use crate::record::{Record, Seen};
use crate::report::Tally;
use crate::run::Run;

/// Clones share what it has got.
#[derive(Clone)]
pub(crate) struct Follower {
    node: usize,
    stream: Stream,
    rules: Arc<Mutex<FollowRules>>,
}

impl Follower {
    /// It reads until the test stops.
    pub fn start(run: Arc<Run>, node: usize, stream: Stream) -> Self {
        let follower = Self { node, stream, rules: Arc::default() };
        let mut batches = receiver::receive(&run, &Handle::current(), node, stream, Start::Oldest);
        let reader = follower.clone();
        tokio::spawn(async move {
            while let Some(Some(batch)) = run.stop.run_until_cancelled(batches.recv()).await {
                match batch {
                    Ok(batch) => reader.take(&run, batch),
                    Err(error) => reader.blame(&run, &format!("the call failed: {error}")),
                }
            }
        });
        follower
    }

    fn name(&self) -> &'static str {
        if self.stream == Stream::Early { "early_follower" } else { "follower" }
    }

    pub fn blame(&self, run: &Run, what: &str) {
        run.violation(self.node, format!("{}: {what}", self.name().replace('_', " ")));
    }

    /// The first block that it is owed and has not got, in words.
    pub fn first_lack(&self, run: &Run, tally: &Mutex<Tally>) -> Option<String> {
        let (rules, tally) = (self.rules.lock(), tally.lock());
        // A spare can ask only its primary.
        let is_member = run.plan.spare().is_none_or(|spare| ![0, spare].contains(&self.node));
        let mut parents = rules.missing_parents(&run.plan.chain).filter(|_| is_member);
        if let Some((slot, _)) = parents.find(|&(slot, last_set)| tally.is_held(slot, last_set)) {
            return Some(format!("the ancestor in slot {slot} never came"));
        }
        let slot = tally.honest_blocks(self.node).find(|&slot| !rules.has_block_in(slot))?;
        Some(format!("block {slot} never came"))
    }

    fn take(&self, run: &Run, Held { batch, at_us, .. }: Held) {
        let (node, mut ranges) = (self.node, Vec::new());
        for kind in batch.events.into_iter().filter_map(|event| event.kind) {
            let known = kind.slot().and_then(|slot| run.slot(slot));
            let plan = known.as_ref().map(|known| &known.plan);
            let checked = self.rules.lock().check(&run.plan.chain, &kind, plan);
            let synced = check_sync(run, node, self.stream, &kind, at_us);
            match (synced.and(checked), kind, known) {
                (Err(what), ..) => self.blame(run, &what),
                (Ok(Some(set)), Kind::Range(range), Some(known)) => {
                    ranges.push((known, set, [&range.root[..], &range.chained_root].concat()));
                }
                (_, Kind::Conflict(conflict), _) if !conflict.proof.is_empty() => {
                    run.note(Note::Proof { node, conflict, counts: false });
                }
                // These show whether a test reached the cases that it is for.
                (_, Kind::Abandoned(abandoned), _) => self.count(run, &abandoned.reason),
                (_, Kind::Block(block), _) if !run.plan.chain.is_honest(block.slot) => {
                    self.count(run, "liars_block");
                }
                _ => {}
            }
        }
        run.note(Note::Batch { node, ranges, bookmark: None });
    }

    fn count(&self, run: &Run, what: &str) {
        let events = [(format!("{}_{what}", self.name()), 1)].into();
        let (number, seen) =
            (run.interval_at(run.clock.now_us()), Seen { events, ..Seen::default() });
        run.record(Record::Interval { node: self.node, number, seen });
    }
}
