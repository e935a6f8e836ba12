//! Whole blocks by slot range, oldest first, from this log and from peers.
//!
//! Sources list the blocks that they hold, and each listed block is fetched by its id. A listing is
//! only a claim, so what is missing is told by the parent links of checked blocks alone. A few peers
//! are asked at first, and the rest only where those links show a hole.
//!
//! For example, slots 5 to 7 are asked for and nobody lists them. If block 8 names 4 as its parent
//! they look skipped, but 8 may be a fork. So the links of the next blocks are read too, and if one
//! names 7, all three are a gap. Above a longer fork, the log knows of the link. No gap is named unless a peer answers at that time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::once;
use std::ops::Range;
use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use keelway_fragment::Root;
use keelway_reassembly::{ANCHOR_SLOTS, SlotSet, holes_under};
use keelway_signature::PublicKey;
use rangemap::RangeSet;

/// Peers whose listings are followed from the start.
const FIRST_FOLLOWED: usize = 8;
/// Peers that are asked at one time in the search for one that can fill a hole.
const PEERS_AT_ONCE: usize = 64;
/// Peers whose listings are followed. Each may be a page ahead.
const MOST_FOLLOWED: usize = 16;
/// A search for a peer that can fill a hole gives up after this long.
const SEARCH_TIME: Duration = Duration::from_secs(30);
/// A peer that has cost this much time for nothing is asked no more. That is two timeouts.
const MOST_WASTE: Duration = Duration::from_secs(3);
/// What a quick but useless answer counts as.
const LEAST_WASTE: Duration = Duration::from_millis(50);
/// A listing that is cut shorter than this counts as waste.
const LEAST_USEFUL_PAGE: usize = 16;
/// Bounds a walk back through blocks that nobody lists.
const MOST_WANTED: usize = 8192;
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
    /// The time on any monotonic clock.
    fn now(&self) -> Duration;
    /// The error for a hole that can't be judged, because no peer answers.
    fn cut_off(&self) -> Self::Error;
    /// Asks a peer, or with `None` the log. It returns `None` if there is no answer.
    fn list(
        &self,
        peer: Option<PublicKey>,
        slots: Range<u64>,
    ) -> impl Future<Output = Option<Listing>> + Send;
    /// The parent that a block of the log names, if that can be told without reading the block.
    fn logged_parent(&self, _: BlockName) -> impl Future<Output = Option<BlockName>> + Send {
        async { None }
    }
    /// The slots that blocks of the log name as their parents from over [`ANCHOR_SLOTS`] slots above.
    fn far_parents(&self) -> SlotSet;
    /// The block and the parent that it names, from the log or else from peers. Peers that
    /// did not answer go in `stalled`.
    fn fetch(
        &self,
        block: BlockName,
        scope: Scope,
        stalled: &mut Vec<PublicKey>,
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
    /// It did not answer when it was last asked.
    is_silent: bool,
    /// It did not answer a fetch that failed. It may still answer listings.
    has_stalled: bool,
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

/// A block, unless only its links are needed, and its parent.
type Linked<B> = (Option<B>, BlockName);

/// The blocks of some slots, one at a time. Its memory does not grow with their number.
pub struct History<S: Sources> {
    store: S,
    slots: Range<u64>,
    sources: Vec<Source>,
    wanted: BTreeMap<BlockName, Wanted>,
    /// The blocks that were dealt with or named as missing, by slot and half of the id.
    told: BTreeSet<(u64, [u8; 16])>,
    /// The slots that a gap has named.
    named: RangeSet<u64>,
    /// Gaps that are yet to be given.
    gaps: VecDeque<Step<S::Block>>,
    /// How many blocks past the range have had their links read.
    blocks_past_end: u64,
    /// The last block that had to wait for its parent, and that parent.
    waiting: Option<(BlockName, Linked<S::Block>)>,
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
            is_silent: false,
            has_stalled: false,
            waste: Duration::ZERO,
        };
        let sources = peers.enumerate().map(source).collect();
        let (wanted, told, named, gaps, blocks_past_end, waiting) = Default::default();
        let is_done = slots.is_empty();
        Self { store, slots, sources, wanted, told, named, gaps, blocks_past_end, waiting, is_done }
    }

    /// The next block or hole, or `None` at the end.
    pub async fn next(&mut self) -> Result<Option<Step<S::Block>>, S::Error> {
        while self.gaps.is_empty() && !self.is_done {
            let looks_on = self.blocks_past_end < ANCHOR_SLOTS
                && self.holes_under(self.slots.end - 1).next().is_some();
            let end_of_use = if looks_on { u64::MAX } else { self.slots.end };
            self.follow_listings(end_of_use).await;
            let tail = self.hole_below(self.slots.end);
            let is_tail_unknown = !tail.is_empty() && self.blocks_past_end == 0;
            match self.wanted.pop_first().filter(|((slot, _), _)| *slot < end_of_use) {
                Some((name, wanted)) => {
                    if let Some(block) = self.take(name, wanted).await? {
                        return Ok(Some(Step::Block(block)));
                    }
                }
                None if !is_tail_unknown => match self.untold_far_parent() {
                    Some(slot) if self.find_holder(slot..slot + 1).await => {}
                    Some(slot) => self.name_gap(slot, None).await?,
                    None => self.is_done = true,
                },
                None if self.find_holder(tail.start..u64::MAX).await => {}
                None => {
                    self.check_contact(tail.start).await?;
                    self.gaps.push_back(Step::Missing { slots: tail.clone(), id: None });
                    self.named.insert(tail);
                }
            }
        }
        Ok(self.gaps.pop_front())
    }

    /// Fetches the lowest wanted block, and returns it if it is to be given. It is put back if its
    /// parent has to come first.
    async fn take(
        &mut self,
        name: BlockName,
        wanted: Wanted,
    ) -> Result<Option<S::Block>, S::Error> {
        let Some((block, parent)) = self.fetch(name, &wanted).await? else {
            if wanted.is_parent {
                self.name_gap(name.0, Some(name.1)).await?;
            }
            return Ok(None);
        };
        let names_a_parent = (self.slots.start..name.0).contains(&parent.0) && parent.1 != [0; 32];
        if !names_a_parent || self.told.contains(&shortened(parent)) {
            self.note_told(name);
            self.blocks_past_end += u64::from(name.0 >= self.slots.end);
            return Ok(block.filter(|_| name.0 < self.slots.end));
        }
        self.wanted.insert(name, wanted);
        self.waiting = Some((name, (block, parent)));
        let hole = self.hole_below(parent.0 + 1);
        if hole.is_empty() || !self.find_holder(hole).await {
            // A walk back by id from far past the range would fetch much, and give nothing.
            let is_far = parent.0 >= self.slots.end.saturating_add(ANCHOR_SLOTS);
            if !is_far && self.wanted.len() < MOST_WANTED {
                self.wanted.entry(parent).or_default().is_parent = true;
            } else {
                self.name_gap(parent.0, Some(parent.1)).await?;
            }
        }
        Ok(None)
    }

    /// The block's parent, and the block too unless it is past the range.
    async fn fetch(
        &mut self,
        name: BlockName,
        wanted: &Wanted,
    ) -> Result<Option<Linked<S::Block>>, S::Error> {
        if let Some((_, fetched)) = self.waiting.take_if(|(waiting, _)| *waiting == name) {
            return Ok(Some(fetched));
        }
        if name.0 >= self.slots.end
            && let Some(parent) = self.store.logged_parent(name).await
        {
            return Ok(Some((None, parent)));
        }
        // A fetch would try a silent peer again and again, until its time is up.
        let asked = match wanted.is_parent {
            true => self.sources_where(Source::answers),
            false => Vec::from_iter(
                wanted
                    .holders
                    .iter()
                    .copied()
                    .filter(|&number| self.sources[number].waste < MOST_WASTE),
            ),
        };
        let scope = match asked.len() {
            0 => return Ok(None),
            all if wanted.is_parent && all == self.sources.len() => Scope::Everyone,
            _ => Scope::Holders(
                asked.iter().filter_map(|&number| self.sources[number].peer).collect(),
            ),
        };
        let (began, mut stalled) = (self.store.now(), Vec::new());
        let fetched = self.store.fetch(name, scope, &mut stalled).await?;
        if fetched.is_none() {
            for source in &mut self.sources {
                source.has_stalled |= source.peer.is_some_and(|peer| stalled.contains(&peer));
            }
            let time = self.store.now() - began;
            wanted.holders.iter().for_each(|&number| self.sources[number].charge(time));
        }
        Ok(fetched.map(|(block, parent)| (Some(block), parent)))
    }

    /// Fails unless a peer that answered during the search still does. A node without peers passes.
    async fn check_contact(&mut self, slot: u64) -> Result<(), S::Error> {
        let peers = self.sources_where(|source| source.peer.is_some() && source.answers());
        let asks = peers.into_iter().map(|number| (number, slot..slot + 1)).collect();
        let mut answers = ask_all(&self.store, &self.sources, asks);
        while self.sources.len() > 1
            && answers.next().await.ok_or_else(|| self.store.cut_off())?.listing.is_none()
        {}
        Ok(())
    }

    /// Names a parent that can't be had, and the holes in which its own ancestors may lie.
    async fn name_gap(&mut self, slot: u64, id: Option<Root>) -> Result<(), S::Error> {
        let holes: RangeSet<u64> = self.holes_under(slot).chain(once(slot..slot + 1)).collect();
        if let Some(lowest) = holes.first().filter(|hole| hole.start < self.slots.end) {
            self.check_contact(lowest.start).await?;
        }
        for hole in holes {
            let id = id.filter(|_| hole.end == slot + 1 && slot < self.slots.end);
            let slots = hole.start..hole.end.min(self.slots.end);
            self.gaps.extend((!slots.is_empty()).then_some(Step::Missing { slots, id }));
            self.named.insert(hole);
        }
        id.inspect(|&id| self.note_told((slot, id)));
        Ok(())
    }

    /// A slot of the range that nothing was told of, though a block past those that were read names it.
    fn untold_far_parent(&self) -> Option<u64> {
        let read_to = self.told.last().map_or(0, |(slot, _)| *slot);
        let slots =
            self.slots.start.max(read_to.saturating_sub(FURTHEST_PARENT_SLOTS))..self.slots.end;
        let far_parents = self.store.far_parents();
        far_parents.within(slots).flatten().find(|&slot| !self.hole_below(slot + 1).is_empty())
    }

    fn known_below(&self, end: u64) -> Option<u64> {
        let told = self.told.range(..(end, [0; 16])).next_back().map(|(slot, _)| *slot);
        let named = self.named.overlapping(0..end).next_back().map(|run| run.end.min(end) - 1);
        told.max(named)
    }

    /// It looks no further back than it looks ahead, so a range's gaps don't depend on where it ends.
    fn holes_under(&self, slot: u64) -> impl Iterator<Item = Range<u64>> {
        let anchor = self.told.range(..(slot, [0; 16])).nth_back(ANCHOR_SLOTS as usize - 1);
        let floor = anchor.map_or(self.slots.start, |(slot, _)| *slot);
        holes_under(slot, floor, |end| self.known_below(end))
    }

    fn note_told(&mut self, name: BlockName) {
        self.told.insert(shortened(name));
        while let Some(&(slot, _)) = self.told.first()
            && name.0.saturating_sub(slot) > FURTHEST_PARENT_SLOTS
        {
            self.named.remove(0..slot + 1);
            self.told.pop_first();
        }
    }

    /// The slots just below `end` of which nothing has been told.
    fn hole_below(&self, end: u64) -> Range<u64> {
        self.known_below(end).map_or(self.slots.start, |slot| slot + 1)..end
    }

    /// Lists on until no followed source can have a block below the lowest that is wanted.
    async fn follow_listings(&mut self, end_of_use: u64) {
        loop {
            let lowest = self.wanted.keys().next().map_or(u64::MAX, |(slot, _)| *slot);
            let behind = self.sources_where(|source| {
                source.is_followed && source.next <= lowest.min(end_of_use - 1)
            });
            if behind.is_empty() {
                return;
            }
            let ends = [self.slots.end, self.slots.end.saturating_add(2 * ANCHOR_SLOTS)];
            let rest = |next| next..ends.into_iter().find(|&end| next < end).unwrap_or(u64::MAX);
            let asks = behind.into_iter().map(|number| (number, rest(self.sources[number].next)));
            let answers = ask_all(&self.store, &self.sources, asks.collect());
            for answer in answers.collect::<Vec<_>>().await {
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
        let rest = |number: usize| (number, self.sources[number].next.max(hole.start)..hole.end);
        let asks = self.sources_where(may_hold).into_iter().map(rest).collect();
        let deadline = self.store.now() + SEARCH_TIME;
        let mut answers = ask_all(&self.store, &self.sources, asks);
        while let Some(answer) = answers.next().await.filter(|_| self.store.now() < deadline) {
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

/// Asks each of these sources to list its slots, and gives the answers as they come.
fn ask_all<'a, S: Sources>(
    store: &'a S,
    sources: &[Source],
    asks: Vec<(usize, Range<u64>)>,
) -> impl Stream<Item = Answer> + Unpin + use<'a, S> {
    let ask = |(source, slots): (usize, Range<u64>)| {
        let peer = sources[source].peer;
        async move {
            let began = store.now();
            let listing = store.list(peer, slots.clone()).await;
            Answer { source, slots, listing, time: store.now() - began }
        }
    };
    stream::iter(Vec::from_iter(asks.into_iter().map(ask))).buffer_unordered(PEERS_AT_ONCE)
}

impl Source {
    fn answers(&self) -> bool {
        !self.is_silent && !self.has_stalled
    }

    /// Returns the blocks that it lists, or `None` if the answer is of no use.
    fn take_in(&mut self, Answer { slots, listing, time, .. }: Answer) -> Option<Vec<BlockName>> {
        self.is_silent = listing.is_none() && self.peer.is_some();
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
