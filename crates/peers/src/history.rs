//! Whole blocks by slot range, oldest first, from this log and from peers.
//!
//! Sources list the blocks that they hold, and each listed block is fetched by its id. A listing is
//! only a claim, so what is missing is told by the parent links of checked blocks alone. A few peers
//! are asked at first, and the rest only where those links show a hole.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use keelway_fragment::Root;
use keelway_signature::PublicKey;
use tokio::time::Instant;

/// Peers whose listings are followed from the start.
const FIRST_FOLLOWED: usize = 8;
/// Peers that are asked at one time in the search for one that can fill a hole.
const PEERS_AT_ONCE: usize = 64;
/// Peers whose listings are followed. Each may be a page ahead.
const MOST_FOLLOWED: usize = 16;
/// A search for a peer that can fill a hole gives up after this long.
const SEARCH_TIME: Duration = Duration::from_secs(30);
/// A peer that has cost this much time for nothing is asked no more.
const MOST_WASTE: Duration = Duration::from_secs(5);
/// What a quick but useless answer counts as.
const LEAST_WASTE: Duration = Duration::from_millis(50);
/// A listing that is cut shorter than this counts as waste.
const LEAST_USEFUL_PAGE: usize = 16;
/// Bounds a walk back through blocks that nobody lists.
const MOST_WANTED: usize = 8192;
/// A block this close after the range nearly always shows how the range ends.
const NEAR_SLOTS: u64 = 16;
/// No block names a parent further back.
const FURTHEST_PARENT_SLOTS: u64 = u16::MAX as u64;

/// A block's slot and id.
pub type BlockName = (u64, Root);

/// The first blocks that a source holds of some slots.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// One for each slot at most.
    pub blocks: Vec<BlockName>,
    /// Where to ask on from.
    pub next: u64,
}

/// Which peers to ask for a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Any of them.
    Everyone,
    /// Only those that say that they hold it.
    Holders(Vec<PublicKey>),
}

/// A node's log and its peers.
pub trait Sources {
    /// A checked block.
    type Block;
    /// What ends the whole call.
    type Error;

    /// The other members, likeliest to answer first.
    fn peers(&self) -> Vec<PublicKey>;
    /// Asks a peer, or with `None` the log. It returns `None` if there is no answer.
    fn list(
        &self,
        peer: Option<PublicKey>,
        slots: Range<u64>,
    ) -> impl Future<Output = Option<Listing>> + Send;
    /// The block and the parent that it names, from the log or else from peers.
    fn fetch(
        &self,
        block: BlockName,
        scope: Scope,
    ) -> impl Future<Output = Result<Option<(Self::Block, BlockName)>, Self::Error>> + Send;
}

/// One step of a [`History`].
#[derive(Debug, PartialEq, Eq)]
pub enum Step<B> {
    /// The next block. Its parent came before it, is older than the range, or was named as missing.
    Block(B),
    /// Slots that may have blocks which can't be had.
    Missing {
        /// Never empty.
        slots: Range<u64>,
        /// The id that a child gives to the block in the last of them.
        id: Option<Root>,
    },
}

struct Source {
    /// `None` for the log.
    peer: Option<PublicKey>,
    /// It has listed all that is of use below this.
    next: u64,
    is_followed: bool,
    waste: Duration,
}

/// A block to fetch.
#[derive(Default)]
struct Wanted {
    /// The sources that list it.
    holders: Vec<usize>,
    /// A checked block names it, so it is known to exist.
    is_parent: bool,
}

/// The blocks of some slots, one at a time. Its memory does not grow with their number.
pub struct History<S: Sources> {
    store: S,
    slots: Range<u64>,
    sources: Vec<Source>,
    wanted: BTreeMap<BlockName, Wanted>,
    /// The blocks that were given or named as missing, by slot and half of the id.
    told: BTreeSet<(u64, [u8; 16])>,
    /// The last block that had to wait for its parent, and that parent.
    waiting: Option<(BlockName, (S::Block, BlockName))>,
    is_done: bool,
}

fn shortened((slot, id): BlockName) -> (u64, [u8; 16]) {
    (slot, std::array::from_fn(|byte| id[byte]))
}

impl<S: Sources> History<S> {
    /// Asks nobody until [`Self::next`] is called.
    pub fn new(store: S, slots: Range<u64>) -> Self {
        let peers = [None].into_iter().chain(store.peers().into_iter().map(Some));
        let source = |(number, peer)| Source {
            peer,
            next: slots.start,
            is_followed: number <= FIRST_FOLLOWED,
            waste: Duration::ZERO,
        };
        let sources = peers.enumerate().map(source).collect();
        let (wanted, told, waiting) = Default::default();
        Self { store, is_done: slots.is_empty(), slots, sources, wanted, told, waiting }
    }

    /// The next block or hole, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Step<S::Block>>, S::Error> {
        while !self.is_done {
            self.follow_listings().await;
            let tail = self.hole_below(self.slots.end);
            let lowest = self.wanted.pop_first();
            // A block beyond the range shows whether the range's last slots were skipped.
            match lowest.filter(|((slot, _), _)| *slot < self.slots.end || !tail.is_empty()) {
                Some((name, wanted)) => {
                    if let Some(step) = self.take(name, wanted).await? {
                        return Ok(Some(step));
                    }
                }
                None if !tail.is_empty() && self.find_holder(tail.start..u64::MAX).await => {}
                None => return Ok(self.finish(tail)),
            }
        }
        Ok(None)
    }

    fn finish(&mut self, missing: Range<u64>) -> Option<Step<S::Block>> {
        self.is_done = true;
        (!missing.is_empty()).then_some(Step::Missing { slots: missing, id: None })
    }

    /// Fetches the lowest wanted block. It is put back if its parent has to come first.
    async fn take(
        &mut self,
        name: BlockName,
        wanted: Wanted,
    ) -> Result<Option<Step<S::Block>>, S::Error> {
        let Some((block, parent)) = self.fetch(name, &wanted).await? else {
            return Ok(wanted.is_parent.then(|| self.give_up_on(name)));
        };
        let names_a_parent = (self.slots.start..name.0).contains(&parent.0) && parent.1 != [0; 32];
        if !names_a_parent || self.told.contains(&shortened(parent)) {
            if name.0 >= self.slots.end {
                return Ok(self.finish(0..0));
            }
            self.note_told(name);
            return Ok(Some(Step::Block(block)));
        }
        self.wanted.insert(name, wanted);
        self.waiting = Some((name, (block, parent)));
        let hole = self.hole_below(parent.0 + 1);
        if !hole.is_empty() && self.find_holder(hole.clone()).await {
            Ok(None)
        } else if parent.0 >= self.slots.end {
            Ok(self.finish(hole.start..self.slots.end))
        } else if self.wanted.len() >= MOST_WANTED {
            Ok(Some(self.give_up_on(parent)))
        } else {
            self.wanted.entry(parent).or_default().is_parent = true;
            Ok(None)
        }
    }

    async fn fetch(
        &mut self,
        name: BlockName,
        wanted: &Wanted,
    ) -> Result<Option<(S::Block, BlockName)>, S::Error> {
        if let Some((_, fetched)) = self.waiting.take_if(|(waiting, _)| *waiting == name) {
            return Ok(Some(fetched));
        }
        let holders = wanted.holders.iter().map(|&number| &self.sources[number]);
        let holders: Vec<_> = holders.filter(|source| source.waste < MOST_WASTE).collect();
        let scope = match wanted.is_parent {
            true => Scope::Everyone,
            false if holders.is_empty() => return Ok(None),
            false => Scope::Holders(holders.iter().filter_map(|source| source.peer).collect()),
        };
        let began = Instant::now();
        let fetched = self.store.fetch(name, scope).await?;
        if fetched.is_none() {
            wanted.holders.iter().for_each(|&number| self.sources[number].charge(began.elapsed()));
        }
        Ok(fetched)
    }

    fn give_up_on(&mut self, (slot, id): BlockName) -> Step<S::Block> {
        let first = self.hole_below(slot + 1).start.min(slot);
        self.note_told((slot, id));
        Step::Missing { slots: first..slot + 1, id: Some(id) }
    }

    fn note_told(&mut self, name: BlockName) {
        self.told.insert(shortened(name));
        while self
            .told
            .first()
            .is_some_and(|old| name.0.saturating_sub(old.0) > FURTHEST_PARENT_SLOTS)
        {
            self.told.pop_first();
        }
    }

    /// The slots just below `end` of which nothing has been told.
    fn hole_below(&self, end: u64) -> Range<u64> {
        let told = self.told.range(..(end, [0; 16])).next_back();
        told.map_or(self.slots.start, |(slot, _)| slot + 1)..end
    }

    /// Lists on until no followed source can have a block below the lowest that is wanted.
    async fn follow_listings(&mut self) {
        loop {
            let is_tail_told = self.hole_below(self.slots.end).is_empty();
            let last_of_use = if is_tail_told { self.slots.end - 1 } else { u64::MAX - 1 };
            let lowest = self.wanted.keys().next().map_or(u64::MAX, |(slot, _)| *slot);
            let is_behind =
                |source: &Source| source.is_followed && source.next <= lowest.min(last_of_use);
            let behind = self.sources_where(is_behind);
            if behind.is_empty() {
                return;
            }
            let ends = [self.slots.end, self.slots.end.saturating_add(NEAR_SLOTS)];
            let rest = |next| next..ends.into_iter().find(|&end| next < end).unwrap_or(u64::MAX);
            let asks = behind.into_iter().map(|number| {
                let Source { peer, next, .. } = self.sources[number];
                ask(&self.store, number, peer, rest(next))
            });
            for answer in join_all(asks).await {
                let number = answer.source;
                let blocks = self.sources[number].take_in(answer);
                self.want(number, blocks.unwrap_or_default());
            }
        }
    }

    /// Asks the peers that are not followed, until one lists a block in the hole, and follows that one.
    async fn find_holder(&mut self, hole: Range<u64>) -> bool {
        let may_hold = |source: &Source| {
            !source.is_followed && source.next < hole.end && source.waste < MOST_WASTE
        };
        let asks = self.sources_where(may_hold).into_iter().map(|number| {
            let Source { peer, next, .. } = self.sources[number];
            (number, peer, next.max(hole.start)..hole.end)
        });
        let (store, deadline) = (&self.store, Instant::now() + SEARCH_TIME);
        let mut answers = stream::iter(asks.collect::<Vec<_>>())
            .map(|(number, peer, slots)| ask(store, number, peer, slots))
            .buffer_unordered(PEERS_AT_ONCE);
        while let Some(answer) = answers.next().await.filter(|_| Instant::now() < deadline) {
            let number = answer.source;
            let source = &mut self.sources[number];
            let blocks = source.take_in(answer);
            if let Some(blocks) = blocks.filter(|it| !it.is_empty() || source.next < hole.end) {
                drop(answers);
                self.follow(number);
                self.want(number, blocks);
                return true;
            }
        }
        false
    }

    /// Takes the place of the peer that is least use just now, if too many are followed.
    fn follow(&mut self, number: usize) {
        let followed = self.sources_where(|source| source.is_followed && source.peer.is_some());
        if followed.len() >= MOST_FOLLOWED
            && let Some(&furthest) = followed.iter().max_by_key(|&&other| self.sources[other].next)
        {
            self.sources[furthest].is_followed = false;
        }
        self.sources[number].is_followed = true;
    }

    fn sources_where(&self, test: impl Fn(&Source) -> bool) -> Vec<usize> {
        (0..self.sources.len()).filter(|&number| test(&self.sources[number])).collect()
    }

    fn want(&mut self, holder: usize, blocks: Vec<BlockName>) {
        for name in blocks.into_iter().filter(|&name| !self.told.contains(&shortened(name))) {
            self.wanted.entry(name).or_default().holders.push(holder);
        }
    }
}

/// What came of asking a source to list.
struct Answer {
    source: usize,
    slots: Range<u64>,
    listing: Option<Listing>,
    time: Duration,
}

async fn ask(
    store: &impl Sources,
    source: usize,
    peer: Option<PublicKey>,
    slots: Range<u64>,
) -> Answer {
    let began = Instant::now();
    let listing = store.list(peer, slots.clone()).await;
    Answer { source, slots, listing, time: began.elapsed() }
}

impl Source {
    /// Returns the blocks that it lists, or `None` if the answer is of no use.
    fn take_in(&mut self, Answer { slots, listing, time, .. }: Answer) -> Option<Vec<BlockName>> {
        let Some(Listing { mut blocks, next }) = listing.filter(|it| it.next > slots.start) else {
            self.charge(time);
            self.is_followed = false;
            return None;
        };
        self.next = next.min(slots.end);
        blocks.retain(|(slot, _)| (slots.start..self.next).contains(slot));
        if next < slots.end && blocks.len() < LEAST_USEFUL_PAGE {
            self.charge(time);
        }
        Some(blocks)
    }

    /// Counts time that a peer cost for nothing.
    fn charge(&mut self, time: Duration) {
        if self.peer.is_some() {
            self.waste += time.max(LEAST_WASTE);
            self.is_followed &= self.waste < MOST_WASTE;
        }
    }
}
