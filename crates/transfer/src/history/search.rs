//! Finds out which sources hold which blocks.
//!
//! The log and the *followed* peers list every slot. All other peers are asked about the slots that
//! then still seem empty, for a long stretch at a time, since each such search calls the whole cluster.

use std::iter::once;
use std::ops::Range;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use keelway_signature::PublicKey;
use keelway_types::{ANCHOR_SLOTS, SlotSet};

use super::holes::History;
use super::source::Source;
use super::{BlockName, Listing, Sources};
use crate::Miss;
use crate::breadth::Breadth;
use crate::verdict::{PeerAnswer, Standpoint, Verdict};

/// Each followed peer may be a page ahead. A node with no more peers than this follows all of them.
const MOST_FOLLOWED: usize = 32;
/// How many it follows at first if it has more.
pub(super) const FIRST_FOLLOWED: usize = 8;
/// Before a large cluster is searched, the followed sources list this many blocks ahead.
pub(super) const STRETCH_BLOCKS: usize = 2048;
/// The runs of empty slots in one request, which then stays under 4 KiB.
const MOST_RUNS: usize = 240;
/// An honest page spans at least 64 slots, unless it is the last.
const LEAST_PAGE_SLOTS: u64 = 16;

/// The log and the peers, and how far each has listed.
pub(super) struct Search {
    /// The log is the first. The other members follow, and then this member's other nodes.
    pub sources: Vec<Source>,
    /// How many other members there are.
    members: usize,
    /// Every peer is asked about the empty slots below this one.
    pub end: u64,
    /// The slots at which the log can't be read.
    pub damaged: SlotSet,
    /// A peer has failed since [`History::check_contact`] last passed, so the node may be cut off.
    pub doubts_contact: bool,
    /// No source is followed, and blocks of slots that have ended are of no use.
    pub is_for_holes: bool,
    pub breadth: Breadth,
    /// The most peers that one of the call's fetches found unreachable, which may lie beyond an upstream.
    pub unreachable_in_fetch: u32,
}

impl Search {
    pub fn new(peers: Vec<PublicKey>, relatives: Vec<PublicKey>, slots: &Range<u64>) -> Self {
        let members = peers.len();
        let followed = if members <= MOST_FOLLOWED { MOST_FOLLOWED } else { FIRST_FOLLOWED };
        let peers = [None].into_iter().chain(peers.into_iter().map(Some)).enumerate();
        let sources =
            peers.map(|(number, peer)| Source::new(peer, slots.start, number <= followed));
        let relatives = relatives.into_iter().map(|it| Source::new(Some(it), slots.start, true));
        let (sources, damaged) = (sources.chain(relatives).collect(), SlotSet::default());
        Self {
            sources,
            members,
            end: slots.end,
            damaged,
            doubts_contact: false,
            is_for_holes: false,
            breadth: Breadth::default(),
            unreachable_in_fetch: 0,
        }
    }

    pub fn ask_only_about_holes(&mut self) {
        self.is_for_holes = true;
        self.sources.iter_mut().for_each(|source| source.is_followed = false);
    }

    /// The numbers of the sources that pass the test.
    pub fn sources_where(&self, test: impl Fn(&Source) -> bool) -> Vec<usize> {
        (0..self.sources.len()).filter(|&number| test(&self.sources[number])).collect()
    }

    /// What the peers' answers prove, if those in `unknown` count as unreachable too.
    pub fn verdict(&self, unknown: &[PublicKey], now: Duration) -> Verdict {
        Verdict::of(self.sources.iter().enumerate().filter_map(|(number, source)| {
            let standpoint =
                if number <= self.members { Standpoint::Member } else { Standpoint::Aside };
            let is_unknown = unknown.contains(&source.peer?);
            Some((
                standpoint,
                if is_unknown { PeerAnswer::Unreachable } else { source.answer(now) },
            ))
        }))
    }

    pub fn is_small(&self) -> bool {
        self.members <= MOST_FOLLOWED
    }

    /// Takes the place of the peer that is least use just now, if too many are followed.
    pub fn follow(&mut self, number: usize) {
        let followed = self.sources_where(|source| source.is_followed && source.peer.is_some());
        if followed.len() >= MOST_FOLLOWED
            && let Some(&furthest) = followed.iter().max_by_key(|&&it| self.sources[it].next)
        {
            self.sources[furthest].is_followed = false;
        }
        self.sources[number].is_followed = !self.is_for_holes;
    }
}

/// What came of asking a source to list.
pub(super) struct Answer {
    source: usize,
    /// From the first slot that was asked about to the last.
    slots: Range<u64>,
    /// A page that does not lead on counts as refused.
    pub listing: Result<Listing, Miss>,
    pub took: Duration,
}

impl<S: Sources> History<S> {
    /// Lists on until no source that can be reached has a block of use below the lowest that is wanted.
    pub(super) async fn list_on(&mut self, end_of_use: u64) -> Result<(), S::Error> {
        loop {
            let lowest = self.wanted.keys().next().map_or(u64::MAX, |(slot, _)| *slot);
            if self.list_followed(lowest.min(end_of_use - 1)).await?
                || self.list_all_below(lowest).await?
            {
                continue;
            }
            let (end, now) = (self.search.end.min(end_of_use), self.store.now());
            let has_hole_from = |first: u64| {
                let slots = first.max(self.passed)..lowest.min(end);
                !slots.is_empty() && self.ancestry.ended().holes(slots).next().is_some()
            };
            let unasked = self.search.sources_where(|source| {
                !source.is_followed && source.is_reachable(now) && has_hole_from(source.next)
            });
            if unasked.is_empty() {
                return Ok(());
            }
            let followed = self.search.sources.iter().filter(|source| source.is_followed);
            let listed_below = followed.map(|source| source.next).fold(end, u64::min);
            if unasked.len() > MOST_FOLLOWED
                && listed_below < end
                && self.wanted.len() < STRETCH_BLOCKS
            {
                self.list_followed(listed_below).await?;
            } else {
                self.search_empty_slots(unasked, listed_below).await?;
            }
        }
    }

    /// Gets a page from each followed source that has not listed `slot`. Returns whether there was one.
    pub(super) async fn list_followed(&mut self, slot: u64) -> Result<bool, S::Error> {
        let ends = [self.slots.end, self.slots.end.saturating_add(3 * ANCHOR_SLOTS)];
        let rest = |next| next..ends.into_iter().find(|&end| next < end).unwrap_or(u64::MAX);
        let behind = self.search.sources_where(|it| it.is_followed && it.next <= slot);
        let asks = behind.into_iter().map(|number| {
            let source = &self.search.sources[number];
            ask(&self.store, number, source, vec![rest(source.next)])
        });
        let answers = futures_util::future::try_join_all(Vec::from_iter(asks)).await?;
        let has_asked = !answers.is_empty();
        answers.into_iter().for_each(|answer| _ = self.take_in(answer));
        Ok(has_asked)
    }

    /// Asks these peers about the slots below `end` that no trusted source lists. It stops early once
    /// one lists a block, so that the others need not list that too.
    async fn search_empty_slots(&mut self, peers: Vec<usize>, end: u64) -> Result<(), S::Error> {
        let sources = &self.search.sources;
        let first = peers.iter().map(|&it| sources[it].next).fold(end, u64::min).max(self.passed);
        let mut covered: SlotSet = (self.wanted.iter())
            .filter(|(_, wanted)| wanted.holders.iter().any(|&it| sources[it].is_trusted))
            .map(|((slot, _), _)| *slot)
            .collect();
        self.ancestry.ended().within(first..end).for_each(|run| covered.insert_run(run));
        let (store, covered, is_found) = (&self.store, &covered, &AtomicBool::new(false));
        let is_paced = peers.len() > MOST_FOLLOWED;
        let ask_one = move |number: usize| async move {
            let (source, first) = (&sources[number], sources[number].next.max(first));
            if is_paced && !is_found.load(Relaxed) {
                store.pace().await;
            }
            if is_found.load(Relaxed) {
                return Ok(None);
            }
            // It has an empty slot below the lowest wanted block, so there is at least one run.
            let runs = Vec::from_iter(covered.holes(first..end).take(MOST_RUNS));
            let answer = ask(store, number, source, runs).await?;
            let blocks = answer.listing.as_ref().map(|it| &it.blocks);
            is_found.fetch_or(blocks.is_ok_and(|it| !it.is_empty()), Relaxed);
            Ok(Some(answer))
        };
        let (mut peers, mut open, mut answers) =
            (peers.into_iter(), FuturesUnordered::new(), vec![]);
        loop {
            let at_once = if is_paced { self.search.breadth.at_once() } else { MOST_FOLLOWED };
            open.extend(peers.by_ref().take(at_once.saturating_sub(open.len())).map(ask_one));
            let Some(answer) = open.try_next().await? else { break };
            if let Some(answer) = answer {
                self.search.breadth.note(answer.listing.is_ok().then_some(answer.took));
                answers.push(answer);
            }
        }
        drop(open);
        for answer in answers {
            let number = answer.source;
            self.search.sources[number].has_skipped = true;
            if self.take_in(answer) && self.search.sources[number].is_prompt() {
                self.search.follow(number);
            }
        }
        Ok(())
    }

    /// Returns whether the answer lists a block that the caller has not been told of.
    fn take_in(&mut self, Answer { source: number, slots, listing, took }: Answer) -> bool {
        let (source, now) = (&mut self.search.sources[number], self.store.now());
        let listing = match listing {
            Ok(listing) => listing,
            Err(miss) => {
                source.note_miss(miss, took, self.store.is_overloaded(), now);
                self.search.doubts_contact = true;
                return false;
            }
        };
        source.note_answer();
        source.note_listing(&listing);
        self.search.doubts_contact |= listing.is_cut_off;
        let Listing { mut blocks, damaged, next, .. } = listing;
        source.next = next.min(slots.end);
        if !source.has_skipped && slots.start <= source.listed_all_below {
            source.listed_all_below = source.next;
        }
        blocks.retain(|(slot, _)| (slots.start..source.next).contains(slot));
        if next < slots.end {
            source.note_slow_answer(took, now);
            source.has_lied |= next < slots.start.saturating_add(LEAST_PAGE_SLOTS);
        }
        // A source lists a whole stretch before the call gets a block, so those of the log pay for its pages.
        let is_logged = |name| self.wanted.get(&name).is_some_and(|it| it.holders.contains(&0));
        let logged = blocks.iter().filter(|&&name| self.asks_all && is_logged(name));
        logged.for_each(|_| source.note_block(false));
        self.search.doubts_contact |= !source.is_reachable(now);
        damaged.into_iter().for_each(|slot| self.search.damaged.insert(slot));
        if self.search.is_for_holes {
            blocks.retain(|&(slot, _)| !self.ancestry.ended().contains(slot));
        }
        let news = Vec::from_iter(blocks.into_iter().filter(|&name| !self.is_told(name)));
        news.iter().for_each(|&name| self.want_listed(name, number));
        !news.is_empty()
    }

    pub(super) fn want_listed(&mut self, name: BlockName, holder: usize) {
        let holders = &mut self.wanted.entry(name).or_default().holders;
        holders.extend((!holders.contains(&holder)).then_some(holder));
    }

    /// How many peers may have blocks of the slots that the call has named as missing so far.
    pub fn unreachable(&self) -> u32 {
        let listers = match self.search.verdict(&[], self.store.now()) {
            Verdict::Missing { unreachable } => unreachable,
            _ => self.search.members as u32,
        };
        listers.max(self.search.unreachable_in_fetch)
    }

    pub(super) fn doubts_contact(&self) -> bool {
        self.search.doubts_contact || self.store.is_cut_off_from_members()
    }

    /// Fails unless a member that counts as reachable answers now. A node without peers passes.
    pub(super) async fn check_contact(&mut self, slot: u64) -> Result<(), S::Error> {
        Self::check_not_cut_off(&self.store).await?;
        let (store, sources, now) = (&self.store, &self.search.sources, self.store.now());
        let mut peers = self.search.sources_where(|it| it.peer.is_some() && it.is_reachable(now));
        peers.retain(|&number| number <= self.search.members);
        peers.sort_by_key(|&number| (sources[number].is_silent(), !sources[number].is_followed));
        let ask_one = move |number: usize| {
            ask(store, number, &sources[number], once(slot..slot + 1).collect())
        };
        let is_contact = |answer: Answer| answer.listing.is_ok_and(|it| !it.is_cut_off);
        let mut answers = pin!(stream::iter(peers).map(ask_one).buffer_unordered(FIRST_FOLLOWED));
        while self.search.members > 0
            && !is_contact(answers.next().await.ok_or_else(|| store.cut_off())??)
        {}
        // That peer may have been given up for this node's own trouble.
        if store.has_been_cut_off() && sources.iter().any(|it| !it.is_reachable(now)) {
            return Err(store.cut_off());
        }
        // No peer is really asked about an unscheduled slot.
        self.search.doubts_contact &= store.leader(slot).is_none();
        // The node may have been away while it waited for that answer.
        Self::check_not_cut_off(store).await
    }

    async fn check_not_cut_off(store: &S) -> Result<(), S::Error> {
        store.await_spares().await;
        if store.is_cut_off_from_members() { Err(store.cut_off()) } else { Ok(()) }
    }
}

/// Asks one source about these runs of slots. The log is asked about one only.
pub(super) async fn ask<S: Sources>(
    store: &S,
    number: usize,
    source: &Source,
    runs: Vec<Range<u64>>,
) -> Result<Answer, S::Error> {
    let slots = runs[0].start..runs[runs.len() - 1].end;
    let began = store.now();
    let leads_on = |it: Listing| (it.next > slots.start).then_some(it).ok_or(Miss::Refused);
    let listing = match source.peer {
        Some(peer) => store.list_peer(peer, runs, source.patience()).await?.and_then(leads_on),
        None => Ok(store.list_log(slots.clone()).await?),
    };
    Ok(Answer { source: number, slots, listing, took: store.now() - began })
}
