//! Keeps a consumer from being told again, on another log, of the blocks that its cursor has forgotten.
//!
//! Before the cursor fills in old holes, the log's chain is followed up through the slots that it knows to be
//! done with, and it keeps the last block's id. Another log follows that id down again. Each slot on the way was
//! checked against the cursor, so nothing is inferred from what a consumer ought to have been told.

use std::collections::BTreeMap;
use std::ops::Range;

use fixedbitset::FixedBitSet;
use keelway_ancestry::IdPrefix;
use keelway_types::ANCHOR_SLOTS;

use crate::archive::{Archive, Ending, MOST_SLOTS_PER_LOOK_UP};
use crate::cursor::{Cursor, HadChain};

/// The chains are extended after so many runs of slots, which is a third of what a cursor remembers.
const DUE_RUNS: usize = 32;
/// Or after so many slots, since live events wait meanwhile.
const DUE_SLOTS: u64 = 1024;
const MOST_EXTENDED_SLOTS: u64 = 3 * DUE_SLOTS;
const PAGES_PER_POLL: usize = 8;
/// They take 128 KiB.
const MOST_TRACED_SLOTS: u64 = 1 << 20;

type Name = (u64, IdPrefix);

#[derive(Default)]
pub(crate) struct Tracer {
    /// The slots from this one on have ended since the chains were last extended.
    new_from: u64,
    /// It begins when the first block would come again.
    descent: Option<Descent>,
}

struct Descent {
    /// What is left of each chain.
    left: Vec<HadChain>,
    top: u64,
    /// By how far a slot lies below `top`.
    had: FixedBitSet,
}

/// A chain that is being extended.
#[derive(Clone, Copy)]
struct Branch {
    chain: HadChain,
    new_blocks: usize,
    /// One bit for each of the cursor's chains that it runs through.
    extends: u128,
}

impl Tracer {
    /// Whether [`Self::work`] must run before more events are read.
    pub fn has_work(&self, cursor: &Cursor) -> bool {
        self.descent.as_ref().is_some_and(|it| !it.left.is_empty()) || self.is_due(cursor)
    }

    /// It may wait for the disk. A chain ends where the log can't be read, which only costs repeats.
    pub fn work(&mut self, archive: &Archive, cursor: &mut Cursor) {
        if let Some(descent) = &mut self.descent {
            (0..PAGES_PER_POLL).for_each(|_| descent.read_page(archive));
        }
        if self.is_due(cursor) {
            self.new_from = cursor.exact_runs_from(0).last().map_or(0, |run| run.end);
            // The newest blocks may be a fork's, or have yet to reach the next node.
            let newest = ANCHOR_SLOTS * cursor.seats().at(self.new_from);
            extend_chains(archive, cursor, self.new_from.saturating_sub(newest));
        }
    }

    /// Whether the cursor was done with this slot before it forgot that. `None` until more work is done.
    pub fn was_done_with(&mut self, slot: u64, cursor: &Cursor) -> Option<bool> {
        let chains = cursor.chains();
        if cursor.wants_block(slot) != Some(true)
            || !chains.iter().any(|it| (it.first_slot..=it.slot).contains(&slot))
        {
            return Some(false);
        }
        let top = chains.last()?.slot;
        self.descent.take_if(|it| it.top < slot);
        let begin = || Descent { left: chains.into(), top, had: FixedBitSet::new() };
        let Descent { left, top, had } = self.descent.get_or_insert_with(begin);
        left.is_empty().then(|| had.contains((*top - slot) as usize))
    }

    fn is_due(&self, cursor: &Cursor) -> bool {
        let first = self.new_from.max(cursor.chains().last().map_or(0, |it| it.slot));
        let count = |(runs, slots), run: Range<u64>| (runs + 1, slots + (run.end - run.start));
        let (runs, slots) = cursor.exact_runs_from(first).fold((0, 0), count);
        runs >= DUE_RUNS || slots >= DUE_SLOTS
    }
}

impl Descent {
    /// One page serves every chain that runs through it.
    fn read_page(&mut self, archive: &Archive) {
        let Some(last) = self.left.iter().map(|chain| chain.slot).max() else { return };
        let first = last.saturating_sub(MOST_SLOTS_PER_LOOK_UP as u64 - 1);
        let parents = parents_in(archive, first..last.saturating_add(1));
        self.left.retain_mut(|chain| {
            let lowest = chain.first_slot.max(self.top.saturating_sub(MOST_TRACED_SLOTS - 1));
            while chain.slot >= lowest
                && let Some(&parent) = parents.get(&(chain.slot, chain.id))
            {
                self.had.grow_and_insert((self.top - chain.slot) as usize);
                (chain.slot, chain.id) = parent;
            }
            (lowest..first).contains(&chain.slot)
        });
    }
}

/// Takes each chain along its longest branch below `end`, and begins a new one in a seat whose longest branch joins none.
fn extend_chains(archive: &Archive, cursor: &mut Cursor, end: u64) {
    let Some(exact) = cursor.exact_runs_from(end.saturating_sub(MOST_EXTENDED_SLOTS)).next() else {
        return;
    };
    let chains = cursor.chains();
    let mut branches = BTreeMap::from_iter(chains.iter().enumerate().map(|(nth, &chain)| {
        ((chain.slot, chain.id), Branch { chain, new_blocks: 0, extends: 1 << nth })
    }));
    let first = chains.iter().map(|it| it.slot).find(|&slot| slot >= exact.start);
    for ((slot, id), parent) in parents_in(archive, first.unwrap_or(exact.start)..end) {
        if cursor.is_done_with(slot) {
            let chain = HadChain { slot, id, first_slot: slot };
            let mut branch = Branch { chain, new_blocks: 1, extends: 0 };
            for below in [parent, (slot, id)].iter().filter_map(|name| branches.get(name)) {
                branch.chain.first_slot = branch.chain.first_slot.min(below.chain.first_slot);
                branch.new_blocks += below.new_blocks;
                branch.extends |= below.extends;
            }
            branches.insert((slot, id), branch);
        }
    }
    let longest = |test: &dyn Fn(&Branch) -> bool| {
        branches.values().filter(|it| test(it)).max_by_key(|it| it.new_blocks).map(|it| it.chain)
    };
    let seats = cursor.seats();
    let old = (0..chains.len()).map(|nth| longest(&|it| it.extends >> nth & 1 == 1));
    let last_round = seats.among(end.saturating_sub(seats.at(end))..end);
    let new = last_round.map(|seat| longest(&|it| seats.of(it.chain.slot) == seat));
    cursor.set_chains(old.chain(new).flatten().collect());
}

/// The parent of each of the log's blocks in these slots.
fn parents_in(archive: &Archive, mut slots: Range<u64>) -> BTreeMap<Name, Name> {
    let name = |(slot, id): (u64, [u8; 32])| (slot, std::array::from_fn(|byte| id[byte]));
    let mut parents = BTreeMap::new();
    while !slots.is_empty()
        && let Ok(page) = archive.held_among(std::slice::from_ref(&slots))
    {
        slots.start = page.next;
        parents.extend(page.slots.iter().filter_map(|(&slot, held)| {
            let Ending::Complete { id } = held.ending? else { return None };
            // A chain's first block may name its own slot.
            let parent = held.parent_of(id).filter(|parent| parent.0 < slot)?;
            Some((name((slot, id)), name(parent)))
        }));
    }
    parents
}
