//! Finding the shape of a set that has only data, by trying candidates against its root.
//!
//! A withheld tail looks the same as a whole set, so failed tries are paid for from the slot's
//! budget and the node's. An empty budget puts tries off and never cancels them. The slot that has
//! failed least goes first, and within it fresh sets go before long searches.
//!
//! A set that proves whole while its slot's reports have no room waits like one with k positions.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use keelway_fragment::{Coding, PartialSet, SetKey, Shape, Workspace, candidate_shapes};
use keelway_types::LeakyBucket;

use super::parity_ends::{Landmark, OpenEnds};
use super::{Owner, RelayFilter};
use crate::shard::{Keep, Rebuilt, shard_of};

/// Hashing a leaf takes about 0.3 µs, so one slot gets about a third of a core, and all three quarters.
const SLOT_TIME_PER_LEAF: Duration = Duration::from_micros(1);
const NODE_TIME_PER_LEAF: Duration = Duration::from_nanos(400);
/// How far a slot may run ahead of its rate: 40,000 leaves, or ten searches of the worst shape.
const SLOT_BURST: Duration = Duration::from_millis(40);
const NODE_BURST: Duration = Duration::from_millis(2);
/// A turn ends once its failed tries have cost this much, since its worker reads no packet meanwhile.
const LEAVES_PER_TURN: u32 = 256;
/// A set's first turn covers the likeliest shapes only.
const FIRST_TURN_TRIES: usize = 4;
/// What failed tries may cost at a stop: a thousand searches of the worst shape, or a second or two.
const LEAVES_AT_A_STOP: u32 = 4_000_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Depth {
    Fresh,
    Long,
}

#[derive(Default)]
struct SlotSearches {
    waiting: BTreeSet<(Depth, u32)>,
    /// The sets whose codings are found, and that wait for room.
    proven: BTreeMap<u32, Coding>,
    failed_tries: LeakyBucket,
    /// Leaders mostly repeat themselves.
    last_found: Option<Shape>,
    /// The set whose coding was learned last, in any way.
    landmark: Option<Landmark>,
    open_ends: OpenEnds,
}

impl SlotSearches {
    fn is_busy(&self) -> bool {
        !self.waiting.is_empty() || !self.proven.is_empty()
    }
}

#[derive(Default)]
pub(super) struct SearchQueue {
    slots: BTreeMap<u64, SlotSearches>,
    /// The slots with a set waiting, least debt first.
    busy: BTreeSet<(LeakyBucket, u64)>,
    failed_tries: LeakyBucket,
    /// What the shards have told, until the next search is chosen.
    pub codings: VecDeque<(SetKey, Coding)>,
}

impl SearchQueue {
    /// When the next turn is, and whose.
    pub fn next(&self, has_room: impl Fn(u64) -> bool) -> Option<(Duration, u64)> {
        let may_go = |slot| !self.slots[&slot].waiting.is_empty() || has_room(slot);
        let &(failed_tries, slot) = self.busy.iter().find(|&&(_, slot)| may_go(slot))?;
        Some((failed_tries.due(SLOT_BURST).max(self.failed_tries.due(NODE_BURST)), slot))
    }

    pub fn waiting_slots(&self) -> impl Iterator<Item = u64> {
        self.busy.iter().map(|&(_, slot)| slot)
    }

    pub fn forget_slot(&mut self, slot: u64) {
        if let Some(searches) = self.slots.remove(&slot) {
            self.busy.remove(&(searches.failed_tries, slot));
        }
    }

    pub fn begin(&mut self, key: SetKey) {
        self.push(key, Depth::Fresh);
    }

    fn push(&mut self, key: SetKey, depth: Depth) {
        self.update(key.slot, |searches| searches.waiting.insert((depth, key.index)));
    }

    fn charge(&mut self, slot: u64, leaves: u32, now: Duration) {
        self.failed_tries.charge(NODE_TIME_PER_LEAF * leaves, now);
        self.update(slot, |it| it.failed_tries.charge(SLOT_TIME_PER_LEAF * leaves, now));
    }

    fn update<T>(&mut self, slot: u64, change: impl FnOnce(&mut SlotSearches) -> T) -> T {
        let searches = self.slots.entry(slot).or_default();
        self.busy.remove(&(searches.failed_tries, slot));
        let result = change(searches);
        if searches.is_busy() {
            self.busy.insert((searches.failed_tries, slot));
        }
        result
    }
}

impl Owner {
    pub(super) fn hint_parity(&mut self, key: SetKey, first_parity: u32) {
        self.change_shard(shard_of(key), |shard| shard.hint_parity(key, first_parity));
    }

    /// Lets the searches of a set's neighbours use its coding.
    pub(super) fn note_coding(&mut self, key: SetKey, coding: Coding) {
        if !self.sets.slots.contains_key(&key.slot) {
            return;
        }
        let next = SetKey { index: key.index + u32::from(coding.shape.k), ..key };
        let end = coding.parity_end();
        // Every search tries the set's own index.
        let is_wanted = end != next.index
            && self.change_shard(shard_of(next), |shard| shard.suggest_parity(next, end));
        let searches = self.searches.slots.entry(key.slot).or_default();
        searches.landmark = Some(Landmark { index: key.index, coding });
        searches.open_ends.remove(key.index);
        if is_wanted {
            searches.open_ends.insert(next.index, end);
        }
    }

    fn note_told_codings(&mut self) {
        while let Some((key, coding)) = self.searches.codings.pop_front() {
            self.note_coding(key, coding);
        }
    }

    /// Hands out the search whose turn it is. It must come back to [`Owner::finish_search`].
    pub(crate) fn next_search(&mut self, now: Duration) -> Option<Search> {
        self.note_told_codings();
        loop {
            let has_room = |slot| self.reports.has_room(slot, self.coming_bytes);
            let (_, slot) = self.searches.next(has_room).filter(|&(due, _)| due <= now)?;
            if let Some(search) = self.take_search(slot, has_room(slot)) {
                return Some(search);
            }
        }
    }

    /// Runs the searches that wait, due or not and room or not. Slots that fail go last, so a liar uses up
    /// only what honest ones leave.
    pub(super) fn search_waiting(&mut self) {
        let (mut workspace, mut leaves) = (Workspace::default(), 0);
        while leaves < LEAVES_AT_A_STOP
            && let Some((_, slot)) = self.searches.next(|_| true)
        {
            let Some(mut search) = self.take_search(slot, true) else { continue };
            search.run(None, &mut workspace);
            leaves += search.leaves;
            self.finish_search(&mut search, self.sets.batch_ended);
            self.queue_reports();
        }
    }

    /// The slot's next search. `None` if its set has gone or grown.
    fn take_search(&mut self, slot: u64, has_room: bool) -> Option<Search> {
        let ((depth, index), proven) = self.searches.update(slot, |it| {
            match has_room.then(|| it.proven.pop_first()).flatten() {
                Some((index, coding)) => Some(((Depth::Long, index), Some(coding))),
                None => Some((it.waiting.pop_first()?, None)),
            }
        })?;
        let SlotSearches { last_found, landmark, ref open_ends, .. } = self.searches.slots[&slot];
        let (key, open_end) = (SetKey { slot, index }, open_ends.get(index));
        let search = self.change_shard(shard_of(key), |shard| {
            // A set that has grown since will come back when it goes quiet again.
            let set = shard.incomplete(key).filter(|set| set.timer.is_none())?;
            let clues = Clues { k: set.partial.data_prefix()?, last_found, landmark };
            let fresh = (depth == Depth::Fresh).then_some(clues);
            let mut untried = std::mem::take(&mut set.untried);
            untried.extend(proven);
            set.parity_hint = set.parity_hint.or(open_end);
            let (set, hint) = (set.partial.clone(), set.parity_hint);
            shard.recharge(key);
            Some(Search { set, hint, untried, fresh, has_room, failed: 0, leaves: 0, found: None })
        });
        search.inspect(|_| self.sets.count_with_workers(slot, 1))
    }

    /// Takes what came of a search.
    pub(crate) fn finish_search(&mut self, search: &mut Search, now: Duration) {
        let key = search.set.key();
        self.counters.failed_shape_tries += search.failed;
        let found = search.found.as_ref().map(|it| it.set.coding());
        // `None` if the set has gone meanwhile.
        let goes_on = self.change_shard(shard_of(key), |shard| {
            if let Some(rebuilt) = search.found.take()
                && shard.is_collecting_root(key, rebuilt.set.root())
            {
                if !search.has_room {
                    shard.keep(key, Keep::UntilRecovered);
                    search.untried.clear();
                } else if let Some(set) = shard.remove(key) {
                    shard.changes.of(key.slot).spare += usize::from(rebuilt.set.coding().shape.m);
                    shard.finish_recovery(&set, Ok(rebuilt));
                    return Some(false);
                }
            }
            shard.changes.of(key.slot).with_workers -= 1;
            let set = shard.incomplete(key)?;
            // If the set or its hint has changed meanwhile, its search begins again.
            let goes_on = !search.untried.is_empty()
                && set.partial.held() == search.set.held()
                && set.parity_hint == search.hint;
            if goes_on {
                set.untried = std::mem::take(&mut search.untried);
                shard.recharge(key);
            }
            Some(goes_on)
        });
        let Some(goes_on) = goes_on else { return };
        if search.leaves > 0 {
            self.searches.charge(key.slot, search.leaves, now);
        }
        if let Some(coding) = found {
            self.searches.update(key.slot, |it| it.last_found = Some(coding.shape));
            if !search.has_room {
                self.searches.update(key.slot, |it| it.proven.insert(key.index, coding));
                self.reports.charge_for_waiting(key.slot, coding.shape.capacity(false));
            }
            self.note_coding(key, coding);
        } else if goes_on {
            self.searches.push(key, Depth::Long);
        }
    }
}

/// What a worker lists a set's codings from, beside its hint.
#[derive(Clone, Copy)]
struct Clues {
    k: u8,
    last_found: Option<Shape>,
    landmark: Option<Landmark>,
}

/// One turn at one set's shape.
pub(crate) struct Search {
    set: PartialSet,
    hint: Option<u32>,
    untried: Vec<Coding>,
    /// In a set's first turn.
    fresh: Option<Clues>,
    has_room: bool,
    failed: u64,
    leaves: u32,
    found: Option<Rebuilt>,
}

impl Search {
    /// Tries codings against the root, and returns the cost in leaves.
    pub fn run(&mut self, wanted: Option<&RelayFilter>, workspace: &mut Workspace) -> u32 {
        let mut tries = usize::MAX;
        if let Some(clues) = self.fresh {
            let height = self.set.first().height();
            self.untried = candidates(self.set.key(), height, self.hint, clues);
            tries = FIRST_TURN_TRIES;
        }
        while self.leaves < LEAVES_PER_TURN
            && (self.failed as usize) < tries
            && let Some(coding) = self.untried.pop()
        {
            match self.set.try_coding(coding, workspace) {
                Ok(whole) => {
                    self.found = Some(Rebuilt::new(whole, wanted, workspace));
                    break;
                }
                // Coding the parity costs about as much again as hashing the data did.
                Err(leaves) => self.leaves += leaves + u32::from(coding.shape.k) / 4 + 1,
            }
            self.failed += 1;
        }
        self.leaves + self.found.as_ref().map_or(1, |it| it.set.coding().shape.total() as u32)
    }
}

/// Every coding that a set of `k` data fragments must be tried with, likeliest last.
fn candidates(
    key: SetKey,
    height: u8,
    parity_hint: Option<u32>,
    Clues { k, last_found, landmark }: Clues,
) -> Vec<Coding> {
    let mut shapes: Vec<Shape> = candidate_shapes(k, height).collect();
    shapes.sort_by_key(|&shape| Some(shape) != last_found);
    // Without a hint, the set before may have been lost or turned away, so a guess takes its place.
    let following_on = |&shape: &Shape| {
        let guess = || landmark.unwrap_or(Landmark::first(shape)).extend_to(key.index);
        let first_parity = parity_hint.or_else(guess).filter(|&it| it != key.index)?;
        Some(Coding { shape, first_parity })
    };
    // Try the likeliest shape with both first parity indices, since a search may run long. Then try all
    // other shapes with the first of those indices, and then with the second.
    let with = |shapes: &[Shape]| {
        let aligned = shapes.iter().map(|&shape| Coding { shape, first_parity: key.index });
        shapes.iter().filter_map(following_on).chain(aligned).collect::<Vec<_>>()
    };
    let (likeliest, others) = shapes.split_at(shapes.len().min(1));
    (with(likeliest).into_iter().chain(with(others))).rev().collect()
}

#[cfg(test)]
mod tests {
    use keelway_fragment::{
        Authentic, BlockEncoder, BlockPlan, Copied, Fragment, Hashed, Keypair, encode_set,
    };
    use keelway_types::MemoryLimits;

    use super::*;
    use crate::shard::{Filing, Gate, Opening};
    use crate::worker::Receipt;
    use crate::{Origin, Outcome};

    #[test]
    fn a_search_goes_on_after_packets_that_add_nothing_to_its_set() {
        // In this crate's tests, locks work only under a scheduler.
        crate::worker::run_alone(search_beside_duplicates);
    }

    fn search_beside_duplicates() {
        let (leader, shape) = (Keypair::from_seed([1; 32]), Shape { k: 41, m: 66 });
        let block = BlockPlan { chain_version: 7, slot: 9, parent_offset: 1, parent_id: [0; 32] };
        let packets = encode_set(&leader, &BlockEncoder::new(block).plan(shape, 0), &[]).fragments;
        let fragment = |at: usize| Fragment::parse(&packets[at], 7).unwrap();
        let receipt =
            Receipt { origin: Origin::Repair, permit: None, received_unix: Duration::ZERO };
        let (mut owner, now) = (Owner::new(MemoryLimits::default()), Duration::from_secs(1));
        let (shard, filing) = (shard_of(fragment(0).key()), Filing::default());
        for at in 0..41 {
            let authentic = Authentic::check(fragment(at), &leader.public()).unwrap();
            owner.open(
                Opening::new(authentic, receipt, Gate::default(), (Duration::ZERO, 0)),
                filing,
            );
        }
        for now in [Duration::ZERO, now] {
            owner.change_shard(shard, |it| it.run_timers(now));
        }

        let (workspace, mut turns) = (&mut Workspace::default(), 1);
        while let Some(mut search) = owner.next_search(now * turns) {
            search.run(None, workspace);
            let copy = Copied::new(&Hashed::new(fragment(3)).climb());
            let outcome =
                owner.change_shard(shard, |it| it.take_known(fragment(3), copy, receipt, filing));
            assert_eq!(outcome, Outcome::Duplicate);
            owner.finish_search(&mut search, now * turns);
            turns += 1;
        }
        assert!(turns > 2, "the shape must take more than one turn");
        assert_eq!(owner.counters.recoveries, 1);
    }
}
