//! The rules of one consumer's event stream, without I/O.

use std::collections::{BTreeMap, BTreeSet};

use keelway_client::proto::{Block, DroppedSet, Gap, Late, Range};
use keelway_client::{Event, Kind};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use crate::traffic::{BlockPlan, Chain, Lie, Link, SetSpec};

/// A cursor remembers at least this many stretches of slots without a block.
const HOLES_REMEMBERED: usize = 64;
/// A log knows exactly how the slots of this many runs have ended.
const RUNS_A_LOG_REMEMBERS: usize = 2048;

/// Follows one consumer's stream, by default from the oldest event. It checks every byte, but not that
/// roots are the leader's own or that proofs hold: those need the block signed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StreamRules {
    last_seq: Option<u64>,
    /// Events may be left out: those of slots that were trimmed, or that the consumer had from another log.
    may_skip: bool,
    /// Slots that may end for this consumer alone, since the log lacked a torn set of theirs.
    torn: RangeInclusiveSet<u64>,
    /// Those of them in which another version has replaced the torn one.
    replaced: BTreeSet<u64>,
    /// The slots that the log may have been writing at the last power cut.
    may_be_torn: std::ops::Range<u64>,
    /// The ranges and blocks of such slots that the consumer will not get.
    torn_events: u64,
    open: BTreeMap<u64, OpenSlot>,
    /// Slots with a `block` or an `abandoned`.
    ended: RangeInclusiveSet<u64>,
    blocks: RangeInclusiveSet<u64>,
    /// Slots with a `late`, and those of them that had it since the last change of log.
    late: RangeInclusiveSet<u64>,
    late_of_this_log: RangeInclusiveSet<u64>,
    /// Slots abandoned for `conflict` or `too_many_sets`, which no `late` may follow.
    refused: RangeInclusiveSet<u64>,
    has_changed_log: bool,
    /// Its client fills, so a block may come with `seq` 0 after its slot has ended.
    fills: bool,
    /// The blocks that it has in a second version with a parent of its own.
    rivals: BTreeSet<u64>,
    gaps: RangeInclusiveSet<u64>,
    /// The gaps since the last change of log. Another log may state a gap again.
    gaps_of_this_log: RangeInclusiveSet<u64>,
    /// The slot that it asked to start from, or else the first that it was told of.
    start: Option<u64>,
    /// No slot below this one is owed.
    floor: u64,
    /// The chain's true current slot, where the caller knows it.
    tip: Option<u64>,
    /// Slots for which this log has reported a conflict that abandons.
    doomed: BTreeSet<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct OpenSlot {
    pub last_set: usize,
    last_root: Vec<u8>,
    parent_id: Vec<u8>,
    bytes: u64,
}

pub(super) fn require(holds: bool, otherwise: &str) -> Result<(), String> {
    if holds { Ok(()) } else { Err(otherwise.into()) }
}

impl StreamRules {
    /// For a consumer that subscribes from `slot`.
    pub fn from_slot(slot: u64) -> Self {
        Self { start: Some(slot), may_skip: true, ..Self::default() }
    }

    /// For a consumer that joins a stream in its middle, so that slots below `slot` may have passed.
    pub fn joining_before(slot: u64) -> Self {
        Self { floor: slot, may_skip: true, ..Self::default() }
    }

    /// The consumer asked for gaps in place of `too_old`, and a trim has overtaken it.
    pub fn note_trim(&mut self) {
        self.may_skip = true;
    }

    /// The log lacks a set that a power cut tore, so its slot may end for this consumer alone.
    pub fn note_torn_set(&mut self, slot: u64) {
        self.torn.insert(slot..=slot);
    }

    /// Another version has replaced the slot's torn one. A cursor can't tell which of them its consumer has had.
    pub fn note_replaced(&mut self, slot: u64) {
        self.replaced.insert(slot);
    }

    /// The machine lost power while the log may have been writing these slots. Each can end as `lost`.
    pub fn note_power_cut(&mut self, slots: std::ops::Range<u64>) {
        self.may_be_torn = slots;
    }

    /// Whether the consumer has read on while the log lacked a torn set of this slot.
    pub fn has_met_torn_set(&self, slot: u64) -> bool {
        self.torn.contains(&slot)
    }

    /// The caller has found cause for the consumer to miss the events before `seq`.
    pub fn excuse_events_before(&mut self, seq: u64) {
        self.last_seq = self.last_seq.map(|last| last.max(seq.saturating_sub(1)));
    }

    /// From now on the consumer's client fills.
    pub fn allow_fills(&mut self) {
        (self.fills, self.may_skip) = (true, true);
    }

    /// The chain is now in this slot, whatever the node's clock says. No gap may reach it.
    pub fn note_tip(&mut self, slot: u64) {
        self.tip = Some(slot);
    }

    /// Whether the consumer has had this slot's `block`.
    pub fn has_block(&self, slot: u64) -> bool {
        self.blocks.contains(&slot)
    }

    /// Whether the consumer has had a `late` for this slot.
    pub fn has_late(&self, slot: u64) -> bool {
        self.late.contains(&slot)
    }

    /// Whether `slot` is at or after the consumer's start.
    pub fn is_owed(&self, slot: u64) -> bool {
        self.start.is_some_and(|start| slot >= start.max(self.floor))
    }

    /// Whether the consumer has had a `block`, an `abandoned` or a `gap` for this slot.
    pub fn is_settled(&self, slot: u64) -> bool {
        self.ended.contains(&slot) || self.gaps.contains(&slot)
    }

    /// Slots of which it has ranges and no ending.
    pub fn open_slots(&self) -> Vec<u64> {
        self.open.keys().copied().collect()
    }

    /// The silent holes: slots that a delivered block descends from, and that have not ended for the
    /// consumer. Ask once the node has had time to give up on them.
    pub fn holes(&self, chain: &Chain) -> Vec<u64> {
        let mut ancestors = BTreeSet::new();
        for mut slot in self.blocks.iter().chain(self.late.iter()).cloned().flatten() {
            if self.rivals.contains(&slot) {
                slot = chain.rival_parents[&slot];
                ancestors.insert(slot);
            }
            while chain.lie(slot) != Some(Lie::ParentRoot)
                && let Some(parent) = chain.parent(slot)
                && ancestors.insert(parent)
            {
                slot = parent;
            }
        }
        ancestors.into_iter().filter(|&slot| self.is_owed(slot) && !self.is_settled(slot)).collect()
    }

    /// The node has another log, whose events are numbered afresh.
    pub fn log_changed(&mut self) {
        (self.last_seq, self.may_skip, self.has_changed_log) = (None, true, true);
        self.late_of_this_log.clear();
        self.doomed.clear();
        self.gaps_of_this_log.clear();
    }

    /// Takes the next event, with the plan of its slot if it has one. For a `range` it gives the
    /// number of the set in the plan, and for a `block` that of its last set. An error says what rule broke.
    pub fn check(
        &mut self,
        chain: &Chain,
        event: &Event,
        plan: Option<&BlockPlan>,
    ) -> Result<Option<usize>, String> {
        if let (Some(Kind::Abandoned(it)), Some(plan), 0) = (&event.kind, plan, event.seq)
            && it.reason == "lost"
            && self.may_be_torn.contains(&it.slot)
        {
            self.note_torn_set(it.slot);
            self.torn_events += plan.sets.len() as u64 + 1;
        }
        let numbered = self.check_seq(event);
        if let Some(Kind::Gap(gap)) = &event.kind {
            let (first, last) = (gap.first_slot, gap.last_slot);
            let fair =
                self.check_gap(gap).map_err(|why| format!("false gap {first}..={last}: {why}"));
            return numbered.and(fair).map(|()| None);
        }
        let Some((kind, slot)) = event.kind.as_ref().and_then(|kind| Some((kind, kind.slot()?)))
        else {
            return numbered.map(|()| None);
        };
        let set = plan
            .ok_or_else(|| "an event, though its leader signed nothing".to_owned())
            .and_then(|plan| self.check_slot(chain, kind, plan, self.fills && event.seq == 0))
            .map_err(|what| format!("slot {slot}, event {}: {what}", event.seq));
        numbered.and(set)
    }

    fn check_seq(&mut self, event: &Event) -> Result<(), String> {
        let may_be_its_own =
            matches!(event.kind, Some(Kind::Abandoned(_) | Kind::Gap(_) | Kind::Late(_)));
        let slots = match &event.kind {
            Some(Kind::Gap(gap)) => Some(gap.first_slot..=gap.last_slot),
            kind => kind.as_ref().and_then(Kind::slot).map(|slot| slot..=slot),
        };
        let is_torn = slots.is_some_and(|slots| self.torn.gaps(&slots).next().is_none());
        if event.seq == 0 && (self.fills || (self.may_skip || is_torn) && may_be_its_own) {
            return Ok(());
        }
        match self.last_seq.replace(event.seq) {
            None => self.may_skip |= event.seq > 1,
            Some(last) if event.seq == last + 1 || (self.may_skip && event.seq > last) => {}
            Some(last) if (last + 1..=last + 1 + self.torn_events).contains(&event.seq) => {
                self.torn_events -= event.seq - last - 1;
            }
            Some(last) => return Err(format!("event {} follows event {last}", event.seq)),
        }
        Ok(())
    }

    fn check_gap(&mut self, gap: &Gap) -> Result<(), String> {
        let slots = gap.first_slot..=gap.last_slot;
        require(!slots.is_empty(), "it is empty")?;
        require(self.tip.is_none_or(|tip| gap.last_slot < tip), "a slot of it is still to come")?;
        require(
            self.open.range(slots.clone()).next().is_none(),
            "a slot of it is being delivered",
        )?;
        if gap.maybe_had {
            require(
                self.blocks.len() > HOLES_REMEMBERED,
                "maybe_had, though nothing is forgotten",
            )?;
            // The mark excuses a repeat only where neither the cursor nor the log can know better.
            let oldest_remembered = self.blocks.iter().rev().nth(HOLES_REMEMBERED - 1);
            let is_old = oldest_remembered.is_some_and(|run| gap.first_slot < *run.start());
            if is_old && (self.has_changed_log || self.blocks.len() > RUNS_A_LOG_REMEMBERS) {
                self.gaps.insert(slots);
                return Ok(());
            }
        }
        let is_repeat = self.gaps_of_this_log.overlaps(&slots);
        self.start.get_or_insert(gap.first_slot);
        self.gaps.insert(slots.clone());
        self.gaps_of_this_log.insert(slots.clone());
        require(!self.ended.overlaps(&slots), "a slot of it has ended otherwise")?;
        require(!self.late.overlaps(&slots), "a slot of it has come late")?;
        require(!is_repeat, "a slot of it was in an earlier gap")
    }

    fn check_slot(
        &mut self,
        chain: &Chain,
        kind: &Kind,
        plan: &BlockPlan,
        is_filled: bool,
    ) -> Result<Option<usize>, String> {
        let slot = plan.slot;
        if matches!(kind, Kind::Range(_) | Kind::Block(_) | Kind::Abandoned(_)) {
            let begins_or_goes_on = matches!(kind, Kind::Range(_)) || self.open.contains_key(&slot);
            if is_filled && begins_or_goes_on {
                require(!self.has_block(slot), "a fill gives a block again")?;
                require(!self.refused.contains(&slot), "a fill after conflict or too_many_sets")?;
            } else {
                require(!self.ended.contains(&slot), "the slot has already ended")?;
                require(!self.gaps.contains(&slot), "false gap: an earlier gap named this slot")?;
            }
            self.start.get_or_insert(slot);
        }
        // A fill runs beside the stream, so it may finish a version of which the stream reports a rival.
        if matches!(kind, Kind::Range(_) | Kind::Block(_) | Kind::Late(_)) && !is_filled {
            require(!self.doomed.contains(&slot), "delivery goes on after a conflict")?;
        }
        match kind {
            Kind::Range(range) => check_range(&mut self.open, range, plan).map(Some),
            Kind::Block(block) => {
                let open = self.end(slot).ok_or("a block without ranges")?;
                self.blocks.insert(slot..=slot);
                if chain.rival_parents.get(&slot) == Some(&block.parent_slot) {
                    self.rivals.insert(slot);
                }
                check_block(block, &open, plan).map(|()| Some(open.last_set))
            }
            Kind::Abandoned(abandoned) => {
                let was_doomed = self.doomed.contains(&slot);
                self.end(slot);
                if ["conflict", "too_many_sets"].contains(&abandoned.reason.as_str()) {
                    self.refused.insert(slot..=slot);
                }
                let is_due = match abandoned.reason.as_str() {
                    "conflict" => was_doomed || (self.may_skip && plan.lie.is_some()),
                    reason => has_cause(chain, plan, reason),
                };
                require(is_due, &format!("abandoned as {:?} without cause", abandoned.reason))
                    .map(|()| None)
            }
            Kind::Conflict(conflict) => {
                self.doomed.extend((conflict.kind != "parent_root").then_some(slot));
                check_accusation(chain, plan, &conflict.kind).map(|()| None)
            }
            Kind::Late(late) => {
                if chain.rival_parents.get(&slot) == Some(&late.parent_slot)
                    && !self.has_block(slot)
                {
                    self.rivals.insert(slot);
                }
                self.check_late(late).map(|()| None)
            }
            Kind::Drop(_) if is_filled => {
                require(self.open.contains_key(&slot), "a fill stops a block that it has not begun")
                    .map(|()| None)
            }
            Kind::Drop(drop) => check_drop(drop, plan).map(|()| None),
            Kind::Overload(_) | Kind::Restart(_) | Kind::Gap(_) => Ok(None),
        }
    }

    /// Its id and parent are checked by fetching it: see [`super::fetched_version`].
    fn check_late(&mut self, late: &Late) -> Result<(), String> {
        let slot = late.slot;
        let may_have_forgotten = late.maybe_had && self.blocks.len() > HOLES_REMEMBERED;
        require(
            self.is_settled(slot) || may_have_forgotten,
            "late, though no gap or abandoned has named the slot",
        )?;
        require(!self.late_of_this_log.contains(&slot), "late twice in one log")?;
        if late.maybe_had {
            let may_have_other = self.replaced.contains(&slot) && self.has_block(slot);
            require(
                self.has_changed_log || may_have_other,
                "maybe_had, though the log has never changed",
            )?;
        } else {
            require(
                !self.has_block(slot) && !self.has_late(slot),
                "late, though it has the block",
            )?;
            require(!self.refused.contains(&slot), "late after conflict or too_many_sets")?;
        }
        self.late.insert(slot..=slot);
        self.late_of_this_log.insert(slot..=slot);
        Ok(())
    }

    fn end(&mut self, slot: u64) -> Option<OpenSlot> {
        self.ended.insert(slot..=slot);
        self.open.remove(&slot)
    }
}

/// Adds a range to its slot's open version, and gives the number of its set.
pub(super) fn check_range(
    slots: &mut BTreeMap<u64, OpenSlot>,
    range: &Range,
    plan: &BlockPlan,
) -> Result<usize, String> {
    let open = slots.get(&range.slot);
    let last_set = open.map(|open| open.last_set);
    let next_index = last_set.map_or(0, |last| plan.sets[last].end());
    if range.start != next_index {
        return Err(format!("a range starts at {}, not at {next_index}", range.start));
    }
    let mut later_sets = plan.sets.iter().enumerate().skip(last_set.map_or(0, |last| last + 1));
    let (set, spec) = later_sets
        .find(|(_, spec)| {
            spec.index == range.start
                && may_follow(plan, last_set, spec)
                && spec.bytes == range.data.len()
                && spec.content.starts_with(&range.data)
        })
        .ok_or_else(|| {
            format!(
                "the bytes at index {next_index} are not a valid set that the leader signed there"
            )
        })?;
    let chains = open.is_none_or(|open| open.last_root == range.chained_root);

    let open = slots.entry(range.slot).or_insert_with(|| OpenSlot {
        last_set: set,
        last_root: Vec::new(),
        parent_id: range.chained_root.to_vec(),
        bytes: 0,
    });
    (open.last_set, open.last_root) = (set, range.root.to_vec());
    open.bytes += spec.bytes as u64;

    require(chains, "a range does not chain to the one before it")?;
    require(range.end == spec.end(), "a range has the wrong end")?;
    require(range.parent_slot == parent_slot(plan, spec), "a range has the wrong parent slot")?;
    let batch_end = spec.ends_batch().then_some(spec.bytes as u32);
    require(range.batch_ends == batch_end.as_slice(), "a range has the wrong batch ends")?;
    Ok(set)
}

/// The caller made this plan, and its lie has no name. Only a proof can show what it broke.
fn is_any_lie(chain: &Chain, plan: &BlockPlan) -> bool {
    plan.lie.is_none() && !chain.is_honest(plan.slot)
}

/// Whether the slot may be abandoned for this reason, which is not `conflict`.
pub(super) fn has_cause(chain: &Chain, plan: &BlockPlan, reason: &str) -> bool {
    match reason {
        "too_many_sets" => {
            is_any_lie(chain, plan) || matches!(plan.lie, Some(Lie::TooManySets | Lie::ClosingSets))
        }
        "diverged" => plan.lie.is_some(),
        reason => ["expired", "lost"].contains(&reason),
    }
}

/// A conflict must be of the kind that its leader caused.
pub(super) fn check_accusation(chain: &Chain, plan: &BlockPlan, kind: &str) -> Result<(), String> {
    let (slot, is_any_lie) = (plan.slot, is_any_lie(chain, plan));
    if kind == "parent_root" {
        let parents = [chain.parent(slot), chain.rival_parents.get(&slot).copied()];
        let parent_lied = parents.into_iter().flatten().any(|it| chain.lie(it).is_some());
        let fits = is_any_lie || parent_lied || plan.lie == Some(Lie::ParentRoot);
        return require(fits, "accused of parent_root");
    }
    // Between two versions, a set can also fail to chain to its rival's neighbour.
    let fits = is_any_lie
        || plan.lie.and_then(Lie::conflict_kind) == Some(kind)
        || (plan.lie == Some(Lie::Split) && kind == "chain")
        || (chain.rival_parents.contains_key(&slot) && kind == "parent");
    require(fits, &format!("accused of {kind:?}, but the lie is {:?}", plan.lie))
}

pub(super) fn check_drop(drop: &DroppedSet, plan: &BlockPlan) -> Result<(), String> {
    let was_signed = plan.sets.iter().any(|set| set.index == drop.set);
    require(was_signed, "a drop of a set that no leader signed")
}

fn parent_slot(plan: &BlockPlan, spec: &SetSpec) -> u64 {
    plan.slot - u64::from(spec.parent_offset)
}

/// Whether a node may deliver `next` straight after set number `last`.
pub(super) fn may_follow(plan: &BlockPlan, last: Option<usize>, next: &SetSpec) -> bool {
    let agrees_with = |number: usize| {
        let last = &plan.sets[number];
        next.link == Link::Set(number)
            && !last.ends_block()
            && next.parent_offset == last.parent_offset
            && next.coding.first_parity >= last.coding.parity_end()
    };
    next.damage.is_none() && last.is_none_or(agrees_with)
}

pub(super) fn check_block(block: &Block, open: &OpenSlot, plan: &BlockPlan) -> Result<(), String> {
    let last = &plan.sets[open.last_set];
    require(last.ends_block(), "a block before its end marker")?;
    require(block.id == open.last_root, "a block's id is not its last root")?;
    require(block.bytes == open.bytes, "a block has the wrong size")?;
    require(
        block.parent_slot == parent_slot(plan, last) && block.parent_id == open.parent_id,
        "a block has the wrong parent",
    )
}
