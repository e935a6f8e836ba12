//! In a large cluster, asks the peers that were spared some slots about all of them, before the call ends.
//!
//! Only each peer itself can say that it has no other version of a block, and no child of a missing one.
//! That takes a call to every member, so it comes after the blocks, and a caller may hang up instead.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;
use keelway_ancestry::{Ancestry, Block};
use keelway_reassembly::{ANCHOR_SLOTS, FarLink};

use super::far::is_of_use;
use super::holes::History;
use super::search::{Answer, ask};
use super::source::Source;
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
    /// The slots that the caller asked for, and those that peers are to list.
    range: Range<u64>,
    slots: Range<u64>,
    links_end: Option<u64>,
    is_found: &'a AtomicBool,
}

impl<S: Sources> History<S> {
    /// Leaves out the last round, for a caller that takes one block of each slot.
    pub fn without_last_round(mut self) -> Self {
        self.asked_all_below = u64::MAX;
        self
    }

    /// Asks until there is something new to fetch or check, and returns whether there is. `links_end` is
    /// where far parents stop being of use, if those are to be asked for too.
    pub(super) async fn ask_all(
        &mut self,
        end: u64,
        links_end: Option<u64>,
    ) -> Result<bool, S::Error> {
        if self.search.is_small() || self.asked_all_below == u64::MAX {
            self.asked_all_below = u64::MAX;
            return Ok(false);
        }
        let (now, first) = (self.store.now(), self.asked_all_below.max(self.ancestry.floor()));
        let (store, told, is_found) = (&self.store, &self.ancestry, &AtomicBool::new(false));
        let round = Round {
            store,
            told,
            range: self.slots.clone(),
            slots: first..end,
            links_end,
            is_found,
        };
        let peers = self.search.sources_where(|it| {
            let is_owed = it.listed_all_below.max(first) < end
                || (links_end.is_some() && !it.has_listed_links);
            it.peer.is_some() && it.is_reachable(now) && is_owed
        });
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
            self.search.sources[number] = source;
            self.search.doubts_contact |= has_failed;
            news.into_iter().for_each(|name| self.want_listed(name, number));
            if let Some(far) = self.far_links.as_mut().filter(|_| has_link) {
                far.ask(number, self.slots.start);
            }
        }
        if !is_found.load(Relaxed) {
            self.asked_all_below = self.asked_all_below.max(end);
        }
        Ok(is_found.load(Relaxed))
    }

    /// The end of the slots whose blocks are in the range, or are near enough to name a parent in it.
    pub(super) fn near_end(&self) -> u64 {
        self.slots.end.saturating_add(ANCHOR_SLOTS).min(self.tip.max(self.slots.start))
    }
}

impl<S: Sources> Round<'_, S> {
    fn is_told(&self, (slot, id): BlockName) -> bool {
        self.told.has(Block::new(slot, &id))
    }

    /// A peer's requests follow each other, so they share one handshake.
    async fn visit(&self, number: usize, mut source: Source) -> Result<Visit, S::Error> {
        let &Self { store, ref range, ref slots, links_end, is_found, .. } = self;
        let (mut news, mut has_link, mut first_took, mut has_failed) = (vec![], false, None, false);
        store.pace().await;
        while news.is_empty() && source.is_reachable(store.now()) {
            let (first, began) = (source.listed_all_below.max(slots.start), store.now());
            let answered = if first < slots.end {
                let rest = first..slots.end;
                let Answer { listing, took, .. } = ask(store, number, &source, vec![rest]).await?;
                listing.map(|listing| {
                    source.listed_all_below = listing.next.min(slots.end);
                    if listing.next < slots.end {
                        source.note_slow_answer(took, store.now());
                    }
                    for (&slot, &id) in listing.blocks.range(first..source.listed_all_below) {
                        match self.is_told((slot, id)) {
                            true => source.note_block(false),
                            false => news.push((slot, id)),
                        }
                    }
                })
            } else if let Some(end) = links_end.filter(|_| !source.has_listed_links) {
                let links = store.far_links(source.peer, range.start, source.patience());
                links.await?.map(|links| {
                    let is_news =
                        |it: &FarLink| is_of_use(it, range, end) && !self.is_told(it.parent);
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
        is_found.fetch_or(has_link || !news.is_empty(), Relaxed);
        Ok(Visit { number, source, news, has_link, first_took, has_failed })
    }
}
