//! Consumers of `Follow`, which keep their lists through everything and check what they are given.
//!
//! They change nothing in a run: they have random draws of their own, and send no message. An ancestor
//! is read straight from the log of a node that can be reached. One that the follower's own log can take
//! is left to repair.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use keelway_fragment::Root;
use keelway_log::Position;
use keelway_sequencer::SlotStatus;
use keelway_stream::Refusal;
use keelway_stream::archive::Archive;
use keelway_stream::follow::{Ancestor, Following, OldRead};
use keelway_stream::proto::{
    Block, BlockName, FetchedBlock, FollowKind, FollowRequest, Inventory, Range,
};
use keelway_testnet::traffic::Lie;
use keelway_transfer::draft::{Drafts, Found};
use keelway_types::Event;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::faults::Fault;
use crate::node::Node;
use crate::scenario::CHAIN_VERSION;
use crate::world::Moment;
use crate::{Conduct, Scenario};

/// In one step of this many, a follower hangs up, stalls, moves to another node or raises its lowest slot.
const STEPS_PER_WHIM: u32 = 25;
const LONGEST_STALL_MS: u64 = 6000;
/// Longer than any pause between two searches.
const LONG_WAIT: Duration = Duration::from_secs(10);

pub(crate) struct Follower {
    rng: ChaCha8Rng,
    /// What it tells a node. The checks rest on the fields below instead.
    list: Inventory,
    call: Option<Following>,
    /// A read of the call's that has run, and that it has yet to get back.
    old_read: Option<OldRead>,
    /// Some polls read old slots themselves, and the others go on beside `old_read`.
    polls_made: u32,
    stalled_until: Duration,
    /// It has hung up in the middle of a block that has two versions, to try the other side.
    is_leaving: bool,
    /// Each with its parent.
    blocks: BTreeMap<BlockName, BlockName>,
    begun: BTreeMap<u64, Vec<Range>>,
    conflicts: BTreeSet<(u64, String)>,
    /// The ancestors that this call has got past its log, and those that it has named as missing.
    fetched: BTreeSet<BlockName>,
    missing: BTreeSet<BlockName>,
    /// The slots that this call has named as lost with nothing begun.
    damaged: BTreeSet<u64>,
    /// For each slot, the root of the last range that it has got before it was durable.
    previewed: BTreeMap<u64, Root>,
}

/// Lets each node's followers read a little.
pub(crate) fn step(nodes: &mut [Node], at: &mut Moment<'_>) -> Result<()> {
    for here in 0..nodes.len() {
        for mut follower in std::mem::take(&mut nodes[here].followers) {
            if at.now >= follower.stalled_until && serves(&nodes[here], at) {
                let polls = follower.rng.random_range(1..8);
                (follower.read(&nodes[here], nodes, polls, at.now, at)).with_context(|| {
                    format!("a follower of node {} at {:?}", nodes[here].index, at.now)
                })?;
            }
            let next = follower.act_on_whim(nodes.len(), at).unwrap_or(here);
            nodes[next].followers.push(follower);
        }
    }
    Ok(())
}

/// Lets each follower read until nothing more comes. It must then have all that it is owed.
pub(crate) fn check_all_given(nodes: &mut [Node], at: &mut Moment<'_>) -> Result<()> {
    for here in 0..nodes.len() {
        for mut follower in std::mem::take(&mut nodes[here].followers) {
            let (node, mut now, mut quiet_rounds) = (&nodes[here], at.now, 0);
            // All searches are on one account, and each must have had its turn.
            while quiet_rounds <= 2 + follower.lacked_parents().count() {
                now += LONG_WAIT;
                let has_news = follower.read(node, nodes, 1, now, at)?;
                quiet_rounds = if has_news { 0 } else { quiet_rounds + 1 };
            }
            (follower.check_has_all(node, nodes, at))
                .with_context(|| format!("a follower of node {} at the end", node.index))?;
        }
    }
    Ok(())
}

fn serves(node: &Node, at: &Moment<'_>) -> bool {
    node.is_ready() && node.is_awake(at.now) && !node.disk.has_crashed()
}

/// A new one each time, since filling the node's own caches could change its run.
fn archive_of(node: &Node) -> Option<Archive> {
    Some(Archive::new(node.run.as_ref()?.pipeline.books.log().reader()))
}

/// Whether rot keeps the log from giving this slot, or may have until a trim took its block.
fn may_be_damaged(node: &Node, slot: u64) -> Result<bool> {
    let archive = archive_of(node).context("the node is down")?;
    let is_sound = archive.held_in(slot..slot + 1).and_then(|held| {
        let has_block = held.slots.get(&slot).is_some_and(|it| it.block_id().is_some());
        let is_readable = archive.read_sets(archive.sets(slot)?).all(|set| set.is_ok());
        Ok(is_readable && (has_block || node.segments().start == 0))
    });
    Ok(node.history.has_rotted && !is_sound.unwrap_or(false))
}

fn takes_block(node: &Node, slot: u64) -> bool {
    (node.run.as_ref()).is_some_and(|it| it.pipeline.books.sequencer().takes_block(slot, it.window))
}

fn find((slot, id): BlockName, node: &Node, nodes: &[Node], at: &Moment<'_>) -> Option<Ancestor> {
    let gives = |peer: &&Node| {
        let is_reached = at.scenario.conduct[peer.index] == Conduct::Honest
            && at.network.is_clear(node.index, peer.index, at.now);
        serves(peer, at) && peer.history.has_logged(&id) && (peer.index == node.index || is_reached)
    };
    let read = |archive| Drafts { archive, chain_version: CHAIN_VERSION }.read_log((slot, id)).ok();
    let Found { parent_slot, parent_id, bytes, batch_ends, sets, parts, .. } =
        nodes.iter().filter(gives).filter_map(archive_of).find_map(read)?;
    let (id, parent_id) = (id.to_vec().into(), parent_id.to_vec().into());
    let block = Block { slot, id, parent_slot, parent_id, bytes: bytes.into(), alpenglow: None };
    let pieces = Box::new(parts.collect::<Result<Vec<_>, _>>().ok()?.into_iter().map(Ok));
    Some(Ancestor { block, batch_ends, sets, pieces })
}

impl Follower {
    pub fn new(scenario: &Scenario, number: usize) -> Self {
        let (mut rng, slots) =
            (scenario.seed.rng("follower", number as u64), &scenario.chain.slots);
        let first_call_in = rng.random_range(slots.start - 2..slots.end);
        let (list, stalled_until) = match rng.random_range(0..4) {
            0 => (Inventory::default(), scenario.start_of(first_call_in)),
            1 => (Inventory::from_slot(0), scenario.start_of(first_call_in)),
            _ => (Inventory::from_slot(slots.start + rng.random_range(0..3)), Duration::ZERO),
        };
        let (list, stalled_until) = match scenario.is_all_early {
            true => (Inventory::from_slot(slots.start).early(true), Duration::ZERO),
            false => (list.early(rng.random()), stalled_until),
        };
        let (call, is_leaving, blocks, begun, conflicts, fetched, missing) = Default::default();
        Self {
            old_read: None,
            polls_made: 0,
            rng,
            list,
            call,
            stalled_until,
            is_leaving,
            blocks,
            begun,
            conflicts,
            fetched,
            missing,
            damaged: BTreeSet::new(),
            previewed: BTreeMap::new(),
        }
    }

    pub fn disconnect(&mut self) {
        (self.call, self.fetched, self.missing, self.damaged) = Default::default();
    }

    /// Returns the node that it moves to, if it does.
    fn act_on_whim(&mut self, nodes: usize, at: &mut Moment<'_>) -> Option<usize> {
        if std::mem::take(&mut self.is_leaving) {
            return Some(self.rng.random_range(0..nodes));
        }
        let tip = at.scenario.tip(at.now);
        (tip <= at.scenario.chain.slots.end && self.rng.random_ratio(1, STEPS_PER_WHIM))
            .then_some(())?;
        let whim = self.rng.random_range(0..8);
        if whim == 0 {
            let stall = Duration::from_millis(self.rng.random_range(0..LONGEST_STALL_MS));
            self.stalled_until = self.stalled_until.max(at.now + stall);
            return None;
        }
        self.disconnect();
        if let (1, Some(lowest)) = (whim, self.list.lowest_slot()) {
            self.list.forget_below(tip.min(lowest + 1));
        }
        (whim >= 4).then(|| self.rng.random_range(0..nodes))
    }

    /// Returns whether it got a batch.
    fn read(
        &mut self,
        node: &Node,
        nodes: &[Node],
        polls: usize,
        now: Duration,
        at: &mut Moment<'_>,
    ) -> Result<bool> {
        let mut call = match self.call.take() {
            Some(call) => call,
            None => {
                self.old_read = None;
                let has = Inventory::try_from(FollowRequest::from(&self.list))?;
                let archive = archive_of(node).context("the node is down")?;
                let previews = node.run.as_ref().context("no run")?.pipeline.books.previews();
                Following::new(archive, previews, has, Some(at.scenario.tip(at.now)), now)?
            }
        };
        let mut has_news = false;
        for _ in 0..polls {
            while let Some(block) = call.begin_search(now) {
                call.end_search(block, self.search(block, node, nodes, at)?, now);
            }
            self.polls_made += 1;
            if let Some(read) = self.old_read.take_if(|_| self.polls_made.is_multiple_of(3)) {
                match call.end_old_read(read, now) {
                    Err(Refusal::Busy(_)) if node.history.has_rotted => {
                        self.disconnect();
                        return Ok(has_news);
                    }
                    outcome => outcome?,
                }
            } else if self.old_read.is_none() && self.polls_made.is_multiple_of(2) {
                self.old_read = call.begin_old_read(now).map(OldRead::run);
            }
            let batch = match call.poll(now) {
                Ok(Some(batch)) => batch,
                Ok(None) if self.old_read.is_some() => {
                    has_news = true;
                    break;
                }
                Ok(None) => {
                    self.check_has_logged_blocks(node, at)?;
                    self.check_has_previews(node, at)?;
                    break;
                }
                Err(Refusal::Busy(_)) if node.history.has_rotted => {
                    self.disconnect();
                    return Ok(has_news);
                }
                Err(refusal) => bail!("refused: {refusal}"),
            };
            has_news = true;
            self.list.forget_below(batch.from_slot);
            let hangs_up_at = self.rng.random_range(0..20 * batch.events.len().max(1));
            for (nth, event) in batch.events.into_iter().enumerate() {
                if nth == hangs_up_at {
                    self.disconnect();
                    return Ok(true);
                }
                let kind = event.kind.context("no kind")?;
                let (slot, is_range) = (kind.slot(), matches!(kind, FollowKind::Range(_)));
                self.take(kind, node, at).with_context(|| format!("slot {slot:?}"))?;
                let is_lie = slot.and_then(|slot| at.scenario.chain.lie(slot)) == Some(Lie::Split);
                if is_range && is_lie && self.rng.random() {
                    self.disconnect();
                    self.is_leaving = true;
                    return Ok(true);
                }
            }
        }
        self.call = Some(call);
        Ok(has_news)
    }

    fn search(
        &mut self,
        block: BlockName,
        node: &Node,
        nodes: &[Node],
        at: &Moment<'_>,
    ) -> Result<Option<Ancestor>> {
        ensure!(self.list.wants(block.0), "a search below the lowest slot");
        if takes_block(node, block.0) {
            return Ok(None);
        }
        let Some(found) = find(block, node, nodes, at) else { return Ok(None) };
        let window = node.run.as_ref().context("the node is down")?.window;
        let is_open = node.status(block.0) == Some(SlotStatus::Open);
        ensure!(
            !(is_open && (window.first..=window.last).contains(&block.0)),
            "slot {} is open in the log, so its block would come before its sync",
            block.0
        );
        self.fetched.insert(block);
        Ok(Some(found))
    }

    fn take(&mut self, kind: FollowKind, node: &Node, at: &mut Moment<'_>) -> Result<()> {
        ensure!(kind.slot().is_none_or(|slot| self.list.wants(slot)), "below the lowest slot");
        self.list.note(&kind)?;
        match kind {
            FollowKind::Range(range) => {
                let signed = at.truth.blocks.get(&range.slot).context("nobody led it")?;
                ensure!(signed.sets.iter().any(|set| set.root == *range.root), "a false root");
                let name = (range.slot, range.root[..].try_into()?);
                ensure!(!self.blocks.contains_key(&name), "a block's ranges were repeated");
                let begun = self.begun.entry(range.slot).or_default();
                let next = begun.last().map_or(0, |last| last.end);
                ensure!(range.start == next, "a repeat or a hole: {} for {next}", range.start);
                let joins = |last: &Range| {
                    (&last.root, last.parent_slot) == (&range.chained_root, range.parent_slot)
                };
                ensure!(begun.last().is_none_or(joins), "two versions were spliced");
                let is_fetched = self.fetched.iter().any(|block| block.0 == range.slot);
                if !(node.history.has_logged(&name.1) || node.history.has_rotted || is_fetched) {
                    ensure!(self.list.is_early(), "a range came before its sync");
                    at.tally.note("follower got a range before its sync");
                    self.previewed.insert(range.slot, name.1);
                }
                begun.push(range);
            }
            FollowKind::Block(block) => self.take_block(block, node, at)?,
            FollowKind::Abandoned(abandoned) => {
                if self.begun.remove(&abandoned.slot).is_none() {
                    ensure!(abandoned.reason == "lost" && abandoned.end == 0, "nothing was begun");
                    ensure!(at.truth.blocks.contains_key(&abandoned.slot), "nobody led it");
                    ensure!(may_be_damaged(node, abandoned.slot)?, "nothing was begun or damaged");
                    ensure!(self.damaged.insert(abandoned.slot), "damage came twice in one call");
                    at.tally.note("follower told of a damaged slot");
                }
                let previewed = self.previewed.remove(&abandoned.slot);
                if abandoned.reason == "diverged" && previewed.is_some() {
                    at.tally.note("follower's early version was not the one logged");
                }
                let is_lost = abandoned.reason == "lost";
                let can_lose = node.history.has_rotted
                    || node.segments().start > 0
                    || node.history.slots_torn_now().any(|slot| slot == abandoned.slot);
                let is_honest = at.scenario.chain.is_honest(abandoned.slot);
                ensure!(if is_lost { can_lose } else { !is_honest }, "no cause for {abandoned:?}");
                at.tally.note(format_args!("follower's slot abandoned: {}", abandoned.reason));
            }
            FollowKind::Conflict(conflict) => {
                at.truth.check_proof(&conflict, true)?;
                ensure!(self.conflicts.insert((conflict.slot, conflict.kind)), "a conflict again");
            }
            FollowKind::Missing(missing) => {
                let name = (missing.slot, missing.id[..].try_into()?);
                ensure!(self.lacked_parents().any(|it| it == name), "it is not missing");
                ensure!(self.missing.insert(name), "`missing` came twice in one call");
                at.tally.note("follower told of a missing ancestor");
            }
            FollowKind::FarParent(_) => anyhow::bail!("no parent is that far back"),
            FollowKind::Drop(_) | FollowKind::Overload(_) | FollowKind::Restart(_) => {}
        }
        Ok(())
    }

    fn take_block(&mut self, block: Block, node: &Node, at: &mut Moment<'_>) -> Result<()> {
        let name @ (slot, id) = (block.slot, block.id[..].try_into()?);
        let parent = (block.parent_slot, block.parent_id[..].try_into()?);
        if self.blocks.keys().any(|other| other.0 == slot) {
            at.tally.note("follower got a second block of a slot");
        }
        ensure!(self.blocks.insert(name, parent).is_none(), "a block was repeated");
        let (mut whole, mut bytes) = (FetchedBlock { block, ..FetchedBlock::default() }, 0);
        let mut is_torn = false;
        for range in self.begun.remove(&slot).context("a block without ranges")? {
            is_torn |= node.history.is_set_torn(&range.root);
            whole.batch_ends.extend(range.batch_ends.iter().map(|end| bytes + end));
            bytes += range.data.len() as u32;
            whole.pieces.push(range.data);
        }
        at.truth.check_block(&whole)?;
        let is_durable = node.history.block_id(slot) == Some(id) || node.history.has_rotted;
        ensure!(!is_torn || self.fetched.contains(&name), "a block came with a torn set");
        ensure!(is_durable || self.fetched.contains(&name), "a block came before its sync");
        at.tally.note(match self.fetched.contains(&name) {
            true => "follower got a fetched ancestor",
            false => "follower got a logged block",
        });
        Ok(())
    }

    fn lacked_parents(&self) -> impl Iterator<Item = BlockName> {
        let is_owed = |(slot, id): &BlockName| self.list.wants(*slot) && *id != Root::default();
        self.blocks.values().copied().filter(is_owed).filter(|it| !self.blocks.contains_key(it))
    }

    /// It holds whenever a call has nothing to give. A later call or search would hide a miss.
    fn check_has_logged_blocks(&self, node: &Node, at: &Moment<'_>) -> Result<()> {
        for (&slot, signed) in at.truth.blocks.iter().filter(|(slot, _)| self.list.wants(**slot)) {
            let is_lacking = node.history.block_id(slot).is_some_and(|id| {
                !self.blocks.contains_key(&(slot, id))
                    && node.history.keeps_version(signed, id, &node.segments())
            });
            ensure!(!is_lacking, "it lacks logged block {slot}");
        }
        Ok(())
    }

    /// Whenever a call has nothing to give, an early follower has each released range that goes on from its own.
    fn check_has_previews(&self, node: &Node, at: &Moment<'_>) -> Result<()> {
        let previews = node.run.as_ref().context("no run")?.pipeline.books.previews();
        let mut from = Position::default();
        while let Some((position, Event::Range { slot, start, root, chained_root, set, .. })) =
            previews.next_range(from).filter(|_| self.list.is_early())
        {
            let goes_on = match self.begun.get(&slot).and_then(|ranges| ranges.last()) {
                Some(last) => last.end == start && *last.root == chained_root,
                None => start == 0,
            };
            let is_wanted = self.list.wants(slot) && self.blocks.keys().all(|it| it.0 != slot);
            // A full disk can force out the segment with a set whose range has just been released.
            let is_kept = previews.set(set).is_some()
                || set.segment() >= node.segments().start
                || !at.scenario.faults.contains(&Fault::FullDisk);
            ensure!(
                !(goes_on && is_wanted && is_kept)
                    || node.history.is_set_torn(&root)
                    || node.history.has_rotted,
                "range {start} of slot {slot} waits for the disk"
            );
            from = position.after();
        }
        Ok(())
    }

    fn check_has_all(&self, node: &Node, nodes: &[Node], at: &mut Moment<'_>) -> Result<()> {
        for &slot in at.truth.blocks.keys().filter(|slot| self.list.wants(**slot)) {
            if node.history.has_conflict(slot) && node.keeps_all_of(slot) {
                let has_one = self.conflicts.iter().any(|conflict| conflict.0 == slot);
                ensure!(has_one, "it lacks the conflict of slot {slot}");
            }
        }
        for parent @ (slot, _) in self.lacked_parents() {
            if find(parent, node, nodes, at).is_some() {
                ensure!(takes_block(node, slot), "it lacks an ancestor in slot {slot}");
                at.tally.note("follower's ancestor that only a search would have had logged");
            }
            ensure!(self.missing.contains(&parent), "no `missing` came for slot {slot}");
        }
        Ok(())
    }
}
