//! Has the peers that are not followed list every slot too, for a long stretch at a time.
//!
//! Only each peer itself can say that it has no other version of a block, and no child of a missing one.
//! So the call moves on from a slot only once all have listed it, and a last round asks for what is left.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;
use keelway_ancestry::{Ancestry, Block};
use keelway_sequencer::FarLink;
use keelway_types::ANCHOR_SLOTS;

use super::far::is_of_use;
use super::holes::History;
use super::search::{Answer, STRETCH_BLOCKS, ask};
use super::source::Source;
use super::wanted::Wanted;
use super::{BlockName, Sources};

/// What came of asking one peer until it had news, had no more to tell, or counted as unreachable.
struct Visit {
    number: usize,
    source: Source,
    news: Vec<BlockName>,
    /// It claims a far link that needs checking.
    has_link: bool,
    first_took: Option<Duration>,
    has_failed: bool,
}

/// What the visits of one round share.
struct Round<'a, S> {
    store: &'a S,
    told: &'a Ancestry,
    wanted: &'a BTreeMap<BlockName, Wanted>,
    sources: &'a [Source],
    /// The slots that the caller asked for, and those that peers are to list.
    range: Range<u64>,
    slots: Range<u64>,
    /// Where far parents stop being of use. `None` until the last round.
    links_end: Option<u64>,
    /// Peers that list these slots are asked for their far links in the same visit.
    asks_for_links: bool,
    is_found: &'a AtomicBool,
}

impl<S: Sources> History<S> {
    /// Leaves out all rounds, for a caller that takes one block of each slot.
    pub fn without_last_round(mut self) -> Self {
        self.asks_all = false;
        self
    }

    /// The peers that have yet to list a slot below `end`, or their far links if those are due.
    fn owing(&self, end: u64, are_links_due: bool) -> Vec<usize> {
        let now = self.store.now();
        // In a small cluster, `far_listers` asks every peer about what lies past the range.
        let (end, are_links_due) = match self.search.is_small() {
            true => (end.min(self.slots.end), false),
            false => (end, are_links_due),
        };
        self.search.sources_where(|it| {
            let is_owed = it.listed_all_below.max(self.passed) < end
                || (are_links_due && !it.has_listed_links);
            self.asks_all && it.peer.is_some() && is_owed && !it.has_lied && it.is_reachable(now)
        })
    }

    /// Takes a step towards every peer having listed the slots below `slot`. Returns false once all have.
    pub(super) async fn list_all_below(&mut self, slot: u64) -> Result<bool, S::Error> {
        let (peers, near_end) = (self.owing(slot.min(self.slots.end), false), self.near_end());
        if peers.is_empty() {
            return Ok(false);
        }
        let mut slots = Vec::from_iter(self.wanted.keys().map(|name| name.0));
        slots.dedup();
        let end = slots.get(STRETCH_BLOCKS).map_or(near_end, |&it| it.min(near_end));
        let end = end.max(slot.min(self.slots.end));
        // What the followed sources list ahead is no news from the others.
        let followed = self.search.sources.iter().filter(|it| it.is_followed).map(|it| it.next);
        match followed.min().filter(|&next| next < end) {
            Some(next) => _ = self.list_followed(next).await?,
            None => _ = self.visit_all(peers, end, None).await?,
        }
        Ok(true)
    }

    /// The last round. `links_end` is where far parents stop being of use. Returns whether there is
    /// something new to fetch or check.
    pub(super) async fn ask_all(&mut self, links_end: u64) -> Result<bool, S::Error> {
        let end = self.near_end();
        self.visit_all(self.owing(end, true), end, Some(links_end)).await
    }

    /// Asks these peers until one has news, and returns whether one had.
    async fn visit_all(
        &mut self,
        peers: Vec<usize>,
        end: u64,
        links_end: Option<u64>,
    ) -> Result<bool, S::Error> {
        let is_found = &AtomicBool::new(false);
        let round = Round {
            store: &self.store,
            told: &self.ancestry,
            wanted: &self.wanted,
            sources: &self.search.sources,
            range: self.slots.clone(),
            slots: self.passed..end,
            links_end,
            asks_for_links: end >= self.near_end(),
            is_found,
        };
        let (mut peers, mut breadth) = (peers.into_iter(), self.search.breadth.clone());
        let (mut open, mut visits) = (FuturesUnordered::new(), Vec::new());
        loop {
            let room = breadth.at_once().saturating_sub(open.len());
            let next = peers.by_ref().take(if is_found.load(Relaxed) { 0 } else { room });
            for number in next {
                open.push(round.visit(number, self.search.sources[number].clone()));
            }
            let Some(visit) = open.try_next().await? else { break };
            breadth.note(visit.first_took);
            visits.push(visit);
        }
        drop(open);
        self.search.breadth = breadth;
        for Visit { number, source, news, has_link, has_failed, .. } in visits {
            // It lists ahead from now on, or each page of its blocks would be news from every other holder.
            let follows = links_end.is_none() && !news.is_empty() && source.is_prompt();
            self.search.sources[number] = source;
            if follows {
                self.search.follow(number);
            }
            self.search.doubts_contact |= has_failed;
            news.into_iter().for_each(|name| self.want_listed(name, number));
            if let Some(far) = self.far_links.as_mut().filter(|_| has_link) {
                far.ask(number, self.slots.start);
            }
        }
        Ok(is_found.load(Relaxed))
    }

    /// The end of the slots whose blocks are in the range, or are near enough to name a parent in it.
    fn near_end(&self) -> u64 {
        self.slots.end.saturating_add(ANCHOR_SLOTS).min(self.tip.max(self.slots.start))
    }
}

impl<S: Sources> Round<'_, S> {
    /// Whether the call has dealt with the block, or will get it from a source that has never failed.
    fn is_known(&self, name: BlockName) -> bool {
        let is_trusted = |it: &Wanted| it.holders.iter().any(|&it| self.sources[it].is_trusted);
        self.told.has(Block::new(name.0, &name.1))
            || (self.links_end.is_none() && self.wanted.get(&name).is_some_and(is_trusted))
    }

    /// A peer's requests follow each other, so they share one handshake.
    async fn visit(&self, number: usize, mut source: Source) -> Result<Visit, S::Error> {
        let &Self { store, ref range, ref slots, links_end, asks_for_links, is_found, .. } = self;
        let (mut news, mut has_link, mut first_took, mut has_failed) = (vec![], false, None, false);
        store.pace().await;
        while news.is_empty() && source.is_reachable(store.now()) {
            let (first, began) = (source.listed_all_below.max(slots.start), store.now());
            let answered = if first < slots.end {
                let rest = first..slots.end;
                let Answer { listing, took, .. } = ask(store, number, &source, vec![rest]).await?;
                listing.map(|listing| {
                    source.note_listing(&listing);
                    has_failed |= listing.is_cut_off;
                    source.listed_all_below = listing.next.min(slots.end);
                    // It needs no search for empty slots here, unless a trusted source fails.
                    source.next = source.next.max(source.listed_all_below);
                    source.has_skipped = true;
                    if listing.next < slots.end {
                        source.note_slow_answer(took, store.now());
                    }
                    let listed = first..source.listed_all_below;
                    for &(slot, id) in listing.blocks.iter().filter(|it| listed.contains(&it.0)) {
                        match self.is_known((slot, id)) {
                            true => source.note_block(false),
                            false => news.push((slot, id)),
                        }
                    }
                })
            } else if asks_for_links && !source.has_listed_links {
                let end = links_end.unwrap_or(u64::MAX);
                let links = store.far_links(source.peer, range.start, source.patience());
                links.await?.map(|links| {
                    let is_news =
                        |it: &FarLink| is_of_use(it, range, end) && !self.is_known(it.parent);
                    let goes_on =
                        links.len() >= FarLink::MOST && links.iter().all(|it| it.parent.0 < end);
                    has_link = goes_on || links.iter().any(is_news);
                    source.has_listed_links = true;
                })
            } else {
                break;
            };
            let took = store.now() - began;
            match answered {
                Ok(()) => (first_took, _) = (first_took.or(Some(took)), source.note_answer()),
                Err(miss) => source.note_miss(miss, took, store.is_overloaded(), store.now()),
            }
            has_failed |= answered.is_err() || !source.is_reachable(store.now());
        }
        if links_end.is_none() {
            // Links can be checked only in the last round.
            source.has_listed_links &= !std::mem::take(&mut has_link);
            // One that can't be reached holds the call up only once for these slots.
            if !source.is_reachable(store.now()) {
                source.listed_all_below = source.listed_all_below.max(slots.end.min(range.end));
            }
        }
        is_found.fetch_or(has_link || !news.is_empty(), Relaxed);
        Ok(Visit { number, source, news, has_link, first_took, has_failed })
    }
}
