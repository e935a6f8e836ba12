//! Finds out which sources hold which blocks, and fetches them.

use std::ops::Range;
use std::time::Duration;

use futures_util::{Stream, StreamExt, stream};
use keelway_reassembly::ANCHOR_SLOTS;
use keelway_signature::PublicKey;

use super::holes::{History, Linked};
use super::{BlockName, Listing, Sources, Step};
use crate::{Limit, Plan, Report, Scope, VERSIONS_TIME};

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
/// Small blocks that are fetched ahead of their turn. Each would otherwise take its own round trips.
const BLOCKS_AHEAD: usize = 16;

/// The log and the peers, and how far each has listed.
pub(super) struct Search {
    sources: Vec<Source>,
    /// The last slot of which a signed version was seen, and the time that its others may still take.
    versions: Option<(u64, Duration)>,
}

impl Search {
    pub fn new(peers: Vec<PublicKey>, first_slot: u64) -> Self {
        let peers = [None].into_iter().chain(peers.into_iter().map(Some));
        let source = |(number, peer)| Source {
            peer,
            next: first_slot,
            is_followed: number <= FIRST_FOLLOWED,
            is_silent: false,
            has_stalled: false,
            waste: Duration::ZERO,
        };
        Self { sources: peers.enumerate().map(source).collect(), versions: None }
    }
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
pub(super) struct Wanted {
    /// The sources that list it.
    holders: Vec<usize>,
    /// A checked block names it, so it is known to exist.
    pub is_parent: bool,
    is_begun: bool,
}

impl<S: Sources> History<S> {
    /// Begins the next blocks of the range. Slots with several versions must share their time, and wait.
    pub(super) fn fetch_ahead(&mut self) {
        let slots = Vec::from_iter(self.wanted.keys().take(BLOCKS_AHEAD + 1).map(|name| name.0));
        for (&name, wanted) in self.wanted.iter_mut().take(BLOCKS_AHEAD) {
            let holders = wanted.holders.iter().map(|&number| &self.search.sources[number]);
            let useful = holders.filter(|source| source.waste.is_zero() && source.answers());
            if name.0 < self.slots.end
                && slots.iter().filter(|&&slot| slot == name.0).count() == 1
                && let Some(peers) = useful.map(|source| source.peer).collect::<Option<Vec<_>>>()
                && !peers.is_empty()
                && !std::mem::replace(&mut wanted.is_begun, true)
            {
                let plan = Plan { scope: Scope::Holders(peers), limit: Limit::Small };
                self.store.fetch_ahead(name, plan);
            }
        }
    }

    /// The block's parent, and the block too unless it is past the range.
    pub(super) async fn fetch(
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
                    .filter(|&number| self.search.sources[number].waste < MOST_WASTE),
            ),
        };
        let scope = match asked.len() {
            0 => return Ok(None),
            all if wanted.is_parent && all == self.search.sources.len() => Scope::Everyone,
            _ => {
                let peers = asked.iter().filter_map(|&number| self.search.sources[number].peer);
                Scope::Holders(peers.collect())
            }
        };
        let limit = match self.search.versions {
            _ if wanted.is_parent => Limit::Needed,
            Some((slot, time_left)) if slot == name.0 => Limit::Within(time_left),
            _ => Limit::Listed,
        };
        let (began, mut report) = (self.store.now(), Report::default());
        let fetched = self.store.fetch(name, Plan { scope, limit }, &mut report).await?;
        let time = self.store.now() - began;
        let is_signed = fetched.is_some() || !report.givers.is_empty();
        let time_left = match limit {
            Limit::Within(time_left) => time_left,
            _ => VERSIONS_TIME,
        };
        if is_signed && (fetched.is_none() || limit != Limit::Needed) {
            // A slot's first whole version is no delay, however long it took.
            let delay =
                if fetched.is_some() && limit == Limit::Listed { Duration::ZERO } else { time };
            self.search.versions = Some((name.0, time_left.saturating_sub(delay)));
        }
        if fetched.is_none() {
            for source in &mut self.search.sources {
                source.has_stalled |= source.peer.is_some_and(|it| report.stalled.contains(&it));
            }
            let was_untried = limit == Limit::Within(Duration::ZERO);
            // One that gave signed sets may be honest, and the only holder of later blocks.
            for &number in wanted.holders.iter().filter(|_| !was_untried) {
                let source = &mut self.search.sources[number];
                if !source
                    .peer
                    .is_some_and(|it| report.is_out_of_time && report.givers.contains(&it))
                {
                    source.charge(time);
                }
            }
            if report.is_out_of_time && !wanted.is_parent && (is_signed || was_untried) {
                self.give_way(name).await?;
            }
        }
        Ok(fetched.map(|(block, parent)| (Some(block), parent)))
    }

    /// Names a version that took too long as a gap. It still comes if a later block names it.
    async fn give_way(&mut self, (slot, id): BlockName) -> Result<(), S::Error> {
        if slot < self.slots.end {
            self.check_contact(slot).await?;
            self.gaps.push_back(Step::Missing { slots: slot..slot + 1, id: Some(id) });
        }
        Ok(())
    }

    /// Fails unless a peer that answered during the search still does. A node without peers passes.
    pub(super) async fn check_contact(&mut self, slot: u64) -> Result<(), S::Error> {
        let peers = self.sources_where(|source| source.peer.is_some() && source.answers());
        let asks = peers.into_iter().map(|number| (number, slot..slot + 1)).collect();
        let mut answers = ask_all(&self.store, &self.search.sources, asks);
        while self.search.sources.len() > 1
            && answers.next().await.ok_or_else(|| self.store.cut_off())?.listing.is_none()
        {}
        Ok(())
    }

    /// Lists on until no followed source can have a block below the lowest that is wanted.
    pub(super) async fn follow_listings(&mut self, end_of_use: u64) {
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
            let asks =
                behind.into_iter().map(|number| (number, rest(self.search.sources[number].next)));
            let answers = ask_all(&self.store, &self.search.sources, asks.collect());
            for answer in answers.collect::<Vec<_>>().await {
                let number = answer.source;
                let blocks = self.search.sources[number].take_in(answer);
                self.want(number, blocks.unwrap_or_default());
            }
        }
    }

    /// Asks the peers that are not followed, until one lists a block in the hole, and follows that one.
    pub(super) async fn find_holder(&mut self, hole: Range<u64>) -> bool {
        let may_hold = |source: &Source| {
            !source.is_followed && source.next < hole.end && source.waste < MOST_WASTE
        };
        let rest =
            |number: usize| (number, self.search.sources[number].next.max(hole.start)..hole.end);
        let asks = self.sources_where(may_hold).into_iter().map(rest).collect();
        let deadline = self.store.now() + SEARCH_TIME;
        let mut answers = ask_all(&self.store, &self.search.sources, asks);
        while let Some(answer) = answers.next().await.filter(|_| self.store.now() < deadline) {
            let number = answer.source;
            let source = &mut self.search.sources[number];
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
            && let Some(&furthest) =
                followed.iter().max_by_key(|&&other| self.search.sources[other].next)
        {
            self.search.sources[furthest].is_followed = false;
        }
        self.search.sources[number].is_followed = true;
    }

    /// The log and the peers that are followed, by their numbers.
    pub(super) fn followed(&self) -> Vec<(usize, Option<PublicKey>)> {
        let followed = self.sources_where(|source| source.is_followed && source.answers());
        followed.into_iter().map(|number| (number, self.search.sources[number].peer)).collect()
    }

    fn sources_where(&self, test: impl Fn(&Source) -> bool) -> Vec<usize> {
        (0..self.search.sources.len())
            .filter(|&number| test(&self.search.sources[number]))
            .collect()
    }

    fn want(&mut self, holder: usize, blocks: Vec<BlockName>) {
        for name in Vec::from_iter(blocks.into_iter().filter(|&name| !self.is_told(name))) {
            self.wanted.entry(name).or_default().holders.push(holder);
        }
    }
}

impl Wanted {
    pub fn held_by(sources: impl Iterator<Item = usize>) -> Self {
        Self { holders: sources.collect(), ..Self::default() }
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
        let Some(Listing { mut blocks, next, .. }) = listing.filter(|it| it.next > slots.start)
        else {
            self.charge(time);
            self.is_followed = false;
            return None;
        };
        self.next = next.min(slots.end);
        blocks.retain(|slot, _| (slots.start..self.next).contains(slot));
        if next < slots.end && blocks.len() < LEAST_USEFUL_PAGE {
            self.charge(time);
        }
        Some(blocks.into_iter().collect())
    }

    /// Counts time that a peer cost for nothing.
    fn charge(&mut self, time: Duration) {
        if self.peer.is_some() {
            self.waste += time.max(LEAST_WASTE);
            self.is_followed &= self.waste < MOST_WASTE;
        }
    }
}
