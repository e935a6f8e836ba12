//! The validator's calls of History and of fetch by id, and what their answers must hold.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use keelway_stream::Refusal;
use keelway_stream::proto::{FetchedBlock, HistoryGap, HistoryItem, HistoryRequest};
use keelway_testnet::traffic::Lie;
use keelway_transfer::history::{BlockName, History, Sources, Step};
use keelway_transfer::{Limit, Plan, Report, Scope};
use keelway_types::SlotSet;
use parking_lot::Mutex;

use crate::caller::Task;
use crate::consumer::Surroundings;
use crate::fetch::Fetcher;
use crate::holders::Holders;

/// One fetch by id.
pub(crate) type FetchCall = Task<Option<FetchedBlock>>;
type Next = (Result<Option<Step<FetchedBlock>>, Refusal>, History<Fetcher>);

/// One call of History. It checks each item as it comes.
pub(crate) struct HistoryCall {
    slots: RangeInclusive<u64>,
    next: Task<Next>,
    given: BTreeSet<BlockName>,
    gaps: Vec<RangeInclusive<u64>>,
    was_always_cut_off: bool,
    holders: Arc<Mutex<Holders>>,
    first_tip: u64,
    /// The slots of a call that only looks. It gives listed blocks in any order, and no verdict.
    again: Option<SlotSet>,
}

fn next_of(mut history: History<Fetcher>) -> Task<Next> {
    Task::new(async move { (history.next().await, history) })
}

impl HistoryCall {
    pub fn new(fetcher: &Fetcher, slots: RangeInclusive<u64>) -> Self {
        let history = History::new(fetcher.clone(), *slots.start()..slots.end().saturating_add(1));
        let (given, gaps) = Default::default();
        let (holders, first_tip) = (fetcher.watched.watch(slots.clone()), fetcher.tip());
        let next = next_of(history);
        Self { slots, next, given, gaps, was_always_cut_off: true, holders, first_tip, again: None }
    }

    /// The call that a node makes for this request.
    pub fn of(fetcher: &Fetcher, request: &HistoryRequest) -> Self {
        let mut runs = SlotSet::default();
        request.again.iter().for_each(|run| runs.insert_slots(run.first_slot..=run.last_slot));
        let Some((first, last)) = runs.first().zip(runs.last()) else {
            return Self::new(fetcher, request.first_slot..=request.last_slot);
        };
        let next = next_of(History::again(fetcher.clone(), &runs));
        Self { next, again: Some(runs), ..Self::new(fetcher, first..=last) }
    }

    /// What the API would send next, if that has come. The call is over after the end or a refusal.
    pub fn poll(
        &mut self,
        at: &mut Surroundings<'_>,
    ) -> Result<Option<Result<Option<HistoryItem>, Refusal>>> {
        self.was_always_cut_off &= at.is_cut_off;
        let Some((step, history)) = self.next.poll() else { return Ok(None) };
        self.next = next_of(history);
        let item = match step {
            Ok(Some(step)) => Ok(Some(
                self.take(step, at).with_context(|| format!("History of {:?}", self.slots))?,
            )),
            Ok(None) if self.again.is_some() => Ok(None),
            Ok(None) => {
                self.check_passed_over(at)
                    .with_context(|| format!("History of {:?}", self.slots))?;
                Ok(None)
            }
            Err(refusal) => {
                at.tally.note("History refused while cut off");
                crate::trace(
                    at.node,
                    at.now,
                    format_args!("History of {:?}: {refusal}", self.slots),
                );
                Err(refusal)
            }
        };
        Ok(Some(item))
    }

    fn take(&mut self, step: Step<FetchedBlock>, at: &mut Surroundings<'_>) -> Result<HistoryItem> {
        match step {
            Step::Block(fetched) => {
                at.tally.note("block from History");
                crate::trace(at.node, at.now, format_args!("History gives {}", fetched.block.slot));
                check_given(&fetched, at)?;
                self.check_place(&fetched, at)?;
                Ok(HistoryItem::Block(fetched))
            }
            Step::Missing { slots, .. } => {
                at.tally.note("gap from History");
                crate::trace(at.node, at.now, format_args!("History names the gap {slots:?}"));
                let (first_slot, last_slot) = (slots.start, slots.end - 1);
                let is_within = self.slots.contains(&first_slot) && self.slots.contains(&last_slot);
                ensure!(is_within && !slots.is_empty(), "it names {slots:?}");
                ensure!(!self.was_always_cut_off, "it names {slots:?}, though it reaches no peer");
                self.gaps.push(first_slot..=last_slot);
                Ok(HistoryItem::Gap(HistoryGap { first_slot, last_slot, ..HistoryGap::default() }))
            }
        }
    }

    /// To pass over a slot is to say that it is past, and that no peer within reach has a block of it.
    fn check_passed_over(&self, at: &mut Surroundings<'_>) -> Result<()> {
        let is_named = |slot| self.gaps.iter().any(|gap| gap.contains(&slot));
        let is_given = |slot| self.given.iter().any(|(given, _)| *given == slot);
        let run = &at.truth.chain.slots;
        let slots = *self.slots.start().max(&run.start)..=*self.slots.end().min(&run.end);
        for slot in slots.filter(|&slot| !is_named(slot) && !is_given(slot)) {
            at.tally.note("slot passed over by History");
            ensure!(slot < self.first_tip, "it passes over slot {slot}, which was yet to come");
            ensure!(
                !self.was_always_cut_off,
                "it passes over slot {slot}, though it reaches no peer"
            );
        }
        for &(holder, block @ (slot, _)) in self.holders.lock().blocks.iter().flatten() {
            // The versions of a slot share 5 s, and then give way to a gap.
            let gave_way = !at.truth.chain.is_honest(slot) && is_named(slot);
            ensure!(
                self.given.contains(&block) || gave_way,
                "it lacks node {holder}'s block {slot}"
            );
        }
        Ok(())
    }

    /// A block comes once, and after each of its ancestors in the range has been given or named.
    fn check_place(&mut self, fetched: &FetchedBlock, at: &Surroundings<'_>) -> Result<()> {
        let (block, chain) = (&fetched.block, &at.truth.chain);
        let slot = block.slot;
        if let Some(runs) = &mut self.again {
            ensure!(runs.contains(slot), "block {slot} is a repeat or was not asked for");
            runs.remove_run(slot..slot + 1);
            return Ok(());
        }
        let is_named = |slot| self.gaps.iter().any(|gap| gap.contains(&slot));
        let parent = (block.parent_slot, block.parent_id[..].try_into()?);
        ensure!(
            !self.slots.contains(&parent.0) || self.given.contains(&parent) || is_named(parent.0),
            "block {slot} comes without its parent"
        );
        let up =
            |&slot: &u64| chain.parent(slot).filter(|_| chain.lie(slot) != Some(Lie::ParentRoot));
        let is_linked = up(&slot) == Some(parent.0);
        let ancestors = std::iter::successors(Some(slot), up).filter(|_| is_linked).skip(1);
        for older in ancestors.take_while(|older| self.slots.contains(older)) {
            let is_given = self.given.iter().any(|(given, _)| *given == older);
            ensure!(is_given || is_named(older), "it skips {older}, an ancestor of block {slot}");
        }
        let is_new = self.given.insert((slot, block.id[..].try_into()?));
        ensure!(is_new && self.slots.contains(&slot), "block {slot} is a repeat or out of range");
        Ok(())
    }
}

/// The calls that a node is working on, and the blocks that they have brought.
#[derive(Default)]
pub(crate) struct Requests {
    histories: Vec<HistoryCall>,
    fetches: Vec<(BlockName, FetchCall)>,
    pub from_history: BTreeSet<BlockName>,
    pub by_id: BTreeSet<BlockName>,
    /// Whether a call of History that is refused is made again.
    pub retries_history: bool,
}

impl Requests {
    pub fn ask_history(&mut self, fetcher: &Fetcher, slots: RangeInclusive<u64>) {
        self.histories.push(HistoryCall::new(fetcher, slots));
    }

    pub fn ask_by_id(&mut self, fetcher: &Fetcher, block: BlockName) {
        self.fetches.push((block, by_id(fetcher, block)));
    }

    pub fn are_answered(&self) -> bool {
        self.histories.is_empty() && self.fetches.is_empty()
    }

    pub fn poll(&mut self, at: &mut Surroundings<'_>) -> Result<()> {
        for mut call in std::mem::take(&mut self.histories) {
            loop {
                match call.poll(at)? {
                    Some(Ok(Some(_))) => continue,
                    Some(Err(_)) if self.retries_history => {
                        self.ask_history(at.fetcher, call.slots)
                    }
                    Some(_) => self.from_history.extend(call.given),
                    None => self.histories.push(call),
                }
                break;
            }
        }
        for (block, mut task) in std::mem::take(&mut self.fetches) {
            match task.poll() {
                Some(Some(fetched)) => {
                    at.tally.note("block fetched by id");
                    check_given(&fetched, at)?;
                    ensure!(fetched.block.id == block.1[..], "a fetch gave another block");
                    self.by_id.insert(block);
                }
                Some(None) => {}
                None => self.fetches.push((block, task)),
            }
        }
        Ok(())
    }
}

/// A block that goes to a caller is its leader's, and comes from the log unless the node knew that leader.
fn check_given(fetched: &FetchedBlock, at: &Surroundings<'_>) -> Result<()> {
    at.truth.check_block(fetched)?;
    let slot = fetched.block.slot;
    let is_logged = |root: &[u8]| root.try_into().is_ok_and(|root| at.history.has_logged(root));
    ensure!(
        at.fetcher.schedule.has_known(slot)
            || at.history.has_rotted
            || fetched.sets.iter().all(|set| is_logged(&set.root)),
        "block {slot} was given though its leader is unknown"
    );
    Ok(())
}

pub(crate) fn by_id(fetcher: &Fetcher, block: BlockName) -> FetchCall {
    let fetcher = fetcher.clone();
    let plan = Plan { scope: Scope::Everyone, limit: Limit::Needed };
    Task::new(async move { fetcher.find(block, plan, &mut Report::default()).await })
}
