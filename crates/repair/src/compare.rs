//! Chooses which old blocks to compare with whose. While two sides of a cluster are apart, a leader
//! can give each its own version of a block, and polls show that only while it is in the window.
//!
//! The node compares the slots that left its window while a peer was silent, once that peer
//! answers. It also compares the slots around an old block with the peer that supplied it, since
//! that peer was somewhere that this node was not.
//!
//! A restart forgets what was due. So all blocks of earlier runs are compared with the first partners,
//! and the newest with the peers that were silent while the node caught up. That is done again once a
//! wrong clock has come back, or a missing schedule has come.
//!
//! A node names the conflicts of old slots in its answers to polls, so each proof spreads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use keelway_signature::PublicKey;
use rangemap::RangeSet;

use super::partner::Partner;
use super::sweep::{MOST_COVERED, SLOWEST};
use super::{Action, Leaders, Repairer, View};

const MOST_RUNNING: usize = 4;
/// The blocks that the node lacks go first: a comparison waits until the peer has given none for this long.
const DELAY: Duration = Duration::from_secs(2);
/// A peer that is not a partner is called at most this often.
const RETRY: Duration = Duration::from_secs(30);
/// A peer's silence may be noticed this many windows late. An old block is a sign that the peers
/// are back that fell silent up to twice as many before it.
const WINDOWS_BACK: u64 = 3;
/// How far back a start compares with silent peers, which may be thousands: under two hours, or 256
/// pages from each. These slots also go first with any peer.
const RECENT_SLOTS: u64 = 16_384;
/// Proofs often come in runs, and one page lists this many slots.
const PAGE_SLOTS: u64 = 64;
const PARTNERS_AT_A_START: usize = 4;

#[derive(Debug, Default)]
struct Due {
    slots: RangeSet<u64>,
    /// The start of the window when the peer fell silent, or at the last look since.
    silent_from: Option<u64>,
    /// When to compare the next page. `None` while the node waits for a sign of the peer.
    at: Option<Duration>,
    failed_at: Option<Duration>,
    is_running: bool,
}

impl Due {
    fn add(&mut self, slots: Range<u64>) {
        self.slots.extend((!slots.is_empty()).then_some(slots));
    }

    /// The peer has answered, or may be expected to.
    fn wake(&mut self, window_from: u64, at: Duration) {
        if let Some(from) = self.silent_from.take() {
            self.add(from..window_from);
        }
        self.at.get_or_insert(at);
    }
}

#[derive(Debug, Default)]
pub(super) struct Comparisons {
    /// At most one for each listed peer.
    due: BTreeMap<PublicKey, Due>,
    /// The regular window at the last step.
    window: Range<u64>,
    /// The slots behind the window from the first one that an earlier run logged, until the node is ready.
    of_earlier_runs: Option<Range<u64>>,
    /// The first of those, if its leader was unknown when they fell due.
    unscheduled: Option<u64>,
    /// The last peer that was called only for a comparison, and when another may be.
    called: Option<(PublicKey, Duration)>,
    /// The closed slots of the window that have been offered, by whom, and whether with a conflict.
    closed_offers: BTreeSet<(u64, PublicKey, bool)>,
}

impl Comparisons {
    pub fn keep_only(&mut self, is_listed: impl Fn(&PublicKey) -> bool) {
        self.due.retain(|peer, due| due.is_running || is_listed(peer));
    }

    /// Has these slots compared with the peer's, no sooner than `at`.
    pub fn add(&mut self, peer: PublicKey, slots: Range<u64>, at: Duration) {
        let due = self.due.entry(peer).or_default();
        due.add(slots);
        due.at = Some(at);
    }

    pub fn note_silence(&mut self, peer: PublicKey) {
        self.due.entry(peer).or_default().silent_from.get_or_insert(self.window.start);
    }

    /// The peer did not answer its first call, so it may have been out of reach for a round of the sweep.
    pub fn note_absence(&mut self, peer: PublicKey) {
        let Range { start, end } = self.window;
        let from = start.saturating_sub(WINDOWS_BACK * (end - start));
        self.due.entry(peer).or_default().silent_from.get_or_insert(from);
    }

    /// The peer has answered a poll of the whole window, so polls show its versions from there on.
    pub fn note_window_polled(&mut self, peer: PublicKey, window_from: u64, now: Duration) {
        self.due.entry(peer).and_modify(|due| due.wake(window_from, now + DELAY));
    }

    /// `peer` has named a proof that may have been found after its slot left every window.
    pub fn note_old_proof(&mut self, peer: PublicKey, slot: u64, view: &View, now: Duration) {
        // Surveys ask about the slots that the log lacks.
        let is_news = (view.lacking.slots.start..view.polled.start).contains(&slot)
            && !view.lacking.contains(slot)
            && view.late_proofs.iter().all(|(known, _)| *known != slot);
        if is_news {
            let due = self.due.entry(peer).or_default();
            due.add(slot..view.polled.start.min(slot + PAGE_SLOTS));
            due.at.get_or_insert(now);
        }
    }

    /// A late block may close a slot inside the window. It then takes no packets, so only a comparison shows
    /// the `partner`'s proof or other version.
    pub fn note_closed_offers(&mut self, partner: &Partner, view: &View, now: Duration) {
        let closed = view.closed.within(view.polled.clone());
        for (&slot, offer) in closed.flat_map(|slots| partner.offers.range(slots)) {
            if (offer.id.is_some() || offer.is_conflicted())
                && self.closed_offers.insert((slot, partner.identity, offer.is_conflicted()))
            {
                self.add(partner.identity, slot..slot + 1, now);
            }
        }
    }

    /// `peer` has supplied `slot`, which had left the window.
    pub fn note_old_block(&mut self, peer: PublicKey, slot: u64, now: Duration) {
        let Range { start: window_from, end } = self.window;
        let reach = end - window_from;
        let around = slot.saturating_sub(reach)..slot.saturating_add(reach).min(window_from);
        self.add(peer, around, now + DELAY);
        let lately = Some(slot.saturating_sub(2 * WINDOWS_BACK * reach));
        for due in self.due.values_mut().filter(|due| due.silent_from >= lately) {
            due.wake(window_from, due.failed_at.map_or(now + DELAY, |at| at + RETRY));
            // More slots may leave the window before a partner is polled for all of it.
            due.silent_from = Some(window_from);
        }
    }
}

impl Repairer {
    pub(super) fn compare(
        &mut self,
        view: &View,
        leaders: &impl Leaders,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        let Comparisons { due, window, of_earlier_runs, unscheduled, called, closed_offers } =
            &mut self.comparisons;
        closed_offers.retain(|(slot, ..)| view.polled.contains(slot));
        let before = std::mem::replace(window, view.polled.clone());
        // Past the schedule's end the window is empty, and each new slot would look like a jump.
        let is_apart = before.is_empty() || before.end < window.start || window.end < before.start;
        let has_jumped = is_apart && !window.is_empty();
        let has_schedule = unscheduled.take_if(|slot| leaders.leader(*slot).is_some()).is_some();
        of_earlier_runs.take_if(|_| has_jumped);
        if self.catch_up.is_some() || has_jumped || has_schedule {
            of_earlier_runs.get_or_insert_with(|| {
                let from = view.lacking.slots.start;
                let hole = view.lacking.ranges(from).next().filter(|hole| hole.start == from);
                hole.map_or(from, |hole| hole.end)..window.start
            });
        }
        if self.catch_up.is_some() {
            return;
        }
        let recent_from = window.start.saturating_sub(RECENT_SLOTS);
        if let Some(slots) = of_earlier_runs.take() {
            let recent = slots.start.max(recent_from)..slots.end;
            let mut firsts = [&recent, &slots].into_iter().filter_map(|it| it.clone().next());
            *unscheduled = firsts.find(|&slot| leaders.leader(slot).is_none());
            let serving = self.partners.iter().filter(|partner| partner.is_serving);
            for partner in serving.take(PARTNERS_AT_A_START) {
                let due = due.entry(partner.identity).or_default();
                due.add(slots.clone());
                due.at.get_or_insert(now + DELAY);
            }
            due.values_mut().for_each(|due| due.add(recent.clone()));
        }
        due.retain(|_, it| it.is_running || it.silent_from.is_some() || !it.slots.is_empty());
        let mut running = due.values().filter(|it| it.is_running).count();
        let is_due = |it: &Due| !it.is_running && it.at.is_some_and(|at| at <= now);
        let mut waiting: Vec<_> = due.iter_mut().filter(|(_, it)| is_due(it)).collect();
        // Peers take turns, a page each, so one that trickles holds up no other.
        waiting.sort_by_key(|(_, it)| it.at);
        for (&peer, due) in waiting {
            if running == MOST_RUNNING {
                break;
            }
            let recent = due.slots.overlapping(recent_from..u64::MAX).next();
            let recent = recent.map(|slots| slots.start.max(recent_from)..slots.end);
            let Some(slots) = recent.or(due.slots.first().cloned()) else {
                due.at = None;
                continue;
            };
            // After an outage in a large cluster, every node has hundreds of peers to call. Their
            // handshakes would crowd out catching up, so the calls keep to the pace of the sweep.
            if self.roster.others() > MOST_COVERED
                && self.partners.iter().all(|it| it.identity != peer)
            {
                match *called {
                    Some((last, _)) if last == peer => {}
                    Some((_, next_at)) if now < next_at => continue,
                    _ => *called = Some((peer, now + SLOWEST)),
                }
            }
            (due.is_running, running) = (true, running + 1);
            out.push(Action::Compare { peer, slots });
        }
    }

    /// An [`Action::Compare`] has ended. It dealt with the `compared` slots, or else the peer failed.
    pub fn on_compared(&mut self, peer: PublicKey, compared: Option<Range<u64>>, now: Duration) {
        let is_partner = self.position(&peer).is_some();
        let Some(due) = self.comparisons.due.get_mut(&peer) else { return };
        due.is_running = false;
        match compared.filter(|slots| !slots.is_empty()) {
            Some(slots) => {
                due.slots.remove(slots);
                due.silent_from.take_if(|_| !is_partner && due.slots.is_empty());
                due.at = due.at.max(Some(now));
            }
            None => {
                (due.at, due.failed_at) = (None, Some(now));
                self.comparisons.note_silence(peer);
            }
        }
    }
}
