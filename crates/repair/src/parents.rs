//! What partners have said of the newest blocks, for a host that is about to choose a parent.
//!
//! A start, a pause and a cut all look alike here: a time in which no member answered. After one, or
//! after a change of key, only new lists count.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keelway_fragment::Root;
use keelway_peers::checked::Offers;
use keelway_peers::{Holding, MAX_HEADS};
use keelway_signature::PublicKey;

use super::contact::Contact;
use super::lists::Members;
use super::partner::{Kind, OpenPoll, PATIENCE, Partner, Source};
use super::poll::{PARTNERS, PICK_PAUSE};
use super::{Action, Lag, Leaders, Repairer, View};

/// Once one partner has listed, the others have this long.
const STRAGGLERS_TIME: Duration = Duration::from_secs(1);
/// One dead partner must not pass for a cut, so after this much silence all are polled.
const POLL_ALL_AFTER: Duration = Duration::from_millis(1500);
/// An answer that is this much newer than the one that was last reported is worth a step.
const REPORT_PERIOD: Duration = Duration::from_millis(400);
/// A partner that is replaced while it offers blocks may be honest, and this node too slow. So its list
/// counts for this long, unless other partners take its place.
const LIST_OUTLASTS: Duration = Duration::from_secs(10);
/// A partner that has nothing as new as a block of this age does not keep up.
const MOST_BEHIND: Duration = Duration::from_secs(4);
/// Of each seat, so many of a partner's blocks are kept up to the tip, and as many beyond it.
const KEPT_PER_SEAT: usize = 2;

/// What a node's partners have listed, as of the last step. Times are by the repairer's clock.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeersBlocks {
    /// When a partner last answered.
    pub heard_at: Option<Duration>,
    /// When they had listed their blocks, if they have since the last start, pause, cut or change of key.
    pub listed_at: Option<Duration>,
    /// For each of them its weight, and the newest whole blocks of each seat that the node may lack.
    pub named: Vec<(u128, Vec<(u64, Root)>)>,
    /// Enough members to start a cluster have listed no block, except from this slot on in its round, or the operator stands in for them.
    pub empty_below: u64,
    /// A partner is ready and keeps up, so it would have the blocks that the node missed in a restart.
    pub has_source: bool,
}

#[derive(Debug)]
struct List {
    /// When its last answer that covered the whole window was asked for.
    asked_at: Duration,
    blocks: BTreeMap<u64, Root>,
    /// Its maker is ready, or is of an earlier release and does not say.
    is_ready: bool,
    /// When its maker was replaced.
    left_at: Option<Duration>,
}

#[derive(Debug, Default)]
pub(super) struct Parents {
    report: PeersBlocks,
    /// The end of the silence that the report follows. `None` after a change of key.
    since: Option<Duration>,
    /// When the first list came after that.
    first_list_at: Option<Duration>,
    lists: BTreeMap<PublicKey, List>,
    /// For each member that was called: when it was asked, and the lowest block that it listed, or
    /// `u64::MAX`. `None` if it has been silent since.
    lowest: BTreeMap<PublicKey, Option<(Duration, u64)>>,
    /// The newest blocks that any node has named. The only member has no other word of the time before its log.
    told: BTreeMap<u64, Root>,
    /// The answer that began the last silence in which all partners were polled.
    polled_after: Option<Duration>,
    next_visit: Duration,
}

impl Parents {
    /// The node has another key, so no earlier list is a partner's.
    pub fn restart(&mut self) {
        *self = Self { told: std::mem::take(&mut self.told), ..Self::default() };
    }

    pub fn has_news(&self, contact: &Contact) -> bool {
        self.report.listed_at.is_none()
            || contact.answered_at >= self.report.heard_at.map(|at| at + REPORT_PERIOD)
    }

    pub fn timers(&self) -> [Duration; 3] {
        [
            self.first_list_at.unwrap_or_default() + STRAGGLERS_TIME,
            self.report.heard_at.unwrap_or_default() + POLL_ALL_AFTER,
            self.next_visit,
        ]
    }

    /// Takes the answer to a poll. `heads` are each seat's newest blocks, which earlier releases don't name.
    pub fn note_list(
        &mut self,
        partner: &Partner,
        poll: &OpenPoll,
        (held, heads): (&Offers, Option<&[(u64, Root)]>),
    ) {
        let peer = partner.identity;
        let blocks = held.iter().filter(|(_, it)| !it.is_conflicted());
        let blocks = blocks.filter_map(|(slot, it)| Some((*slot, it.id?)));
        let blocks = blocks.chain(heads.unwrap_or_default().iter().copied());
        self.told.extend(heads.unwrap_or_default().iter().copied());
        while self.told.len() > MAX_HEADS {
            self.told.pop_first();
        }
        if partner.kind == Kind::Follower {
            return;
        } else if heads.is_some() || partner.polled_at == Some(poll.sent_at) {
            let lowest = blocks.clone().map(|(slot, _)| slot).min().unwrap_or(u64::MAX);
            self.lowest.insert(peer, Some((poll.sent_at, lowest)));
            let is_ready = heads.is_none() || matches!(partner.source, Source::CaughtUp { .. });
            let (asked_at, blocks) = (poll.sent_at, [].into());
            self.lists.insert(peer, List { asked_at, blocks, is_ready, left_at: None });
        }
        let Some(List { blocks: kept, .. }) = self.lists.get_mut(&peer) else { return };
        kept.retain(|slot, _| !(poll.first_slot..poll.slots.end).contains(slot));
        kept.extend(blocks);
        // Blocks that were signed early must not hide those that can be parents.
        let mut counts = BTreeMap::<_, usize>::new();
        let newest = std::mem::take(kept).into_iter().rev().filter(|&(slot, _)| {
            let count = counts.entry((poll.seats.of(slot), slot > poll.tip)).or_default();
            *count += 1;
            *count <= KEPT_PER_SEAT
        });
        kept.extend(newest);
    }

    pub fn note_replaced(&mut self, partner: &Partner, is_silent: bool, now: Duration) {
        if is_silent {
            self.lowest.insert(partner.identity, None);
        }
        if partner.offered().next().is_some() {
            self.lists.entry(partner.identity).and_modify(|it| it.left_at = Some(now));
        }
    }

    /// An answer that waited in the socket during a pause is as old as its call.
    fn is_new(&self, asked_at: Duration) -> bool {
        self.since.is_some_and(|since| asked_at + PATIENCE > since)
    }

    fn has_listed(&self, peer: &PublicKey) -> bool {
        self.lists.get(peer).is_some_and(|it| it.left_at.is_none())
    }
}

impl Repairer {
    /// What partners have listed. `None` if the node is the only member, and knows of no block from before its log.
    pub fn peers_blocks(&self) -> Option<&PeersBlocks> {
        let report = &self.parents.report;
        (self.roster.others() > 0 || !report.named.is_empty()).then_some(report)
    }

    pub(super) fn report_parents(
        &mut self,
        view: &View,
        leaders: &impl Leaders,
        now: Duration,
        out: &mut Vec<Action>,
    ) {
        if self.roster.others() == 0 {
            return self.report_alone(view, now);
        }
        let (parents, resumed_at) = (&mut self.parents, self.contact.resumed_at);
        if parents.since.replace(resumed_at) != Some(resumed_at) {
            (parents.report.listed_at, parents.first_list_at) = (None, None);
        }
        let members = self.partners.iter().filter(|it| it.kind != Kind::Follower);
        let members = BTreeSet::from_iter(members.map(|it| it.identity));
        let usual = PARTNERS.min(self.roster.others());
        let listed = members.iter().filter(|it| parents.has_listed(it)).count();
        let mut lists = std::mem::take(&mut parents.lists);
        let mut room = usual.saturating_sub(listed);
        lists.retain(|peer, list| match list.left_at {
            _ if !parents.is_new(list.asked_at) => false,
            None => members.contains(peer),
            Some(at) => {
                now < at + LIST_OUTLASTS && room.checked_sub(1).map(|it| room = it).is_some()
            }
        });
        parents.lists = lists;

        if !parents.lists.is_empty() {
            let first_at = *parents.first_list_at.get_or_insert(now);
            // A partner that was replaced during the silence is a straggler too.
            let have_all =
                members.len() >= usual && members.iter().all(|it| parents.has_listed(it));
            if self.catch_up.is_none() && (have_all || now >= first_at + STRAGGLERS_TIME) {
                parents.report.listed_at.get_or_insert(now);
            }
        }
        let may_be_parent = |&(slot, _): &(u64, Root)| {
            let is_old = slot < view.polled.start;
            (is_old || leaders.leader(slot).is_some())
                && view.slots.get(&slot).is_none_or(|mine| !mine.holding.is_conflicted())
        };
        let named = parents.lists.iter().map(|(peer, list)| {
            let blocks = list.blocks.iter().map(|(slot, id)| (*slot, *id)).filter(may_be_parent);
            (self.roster.list.weight([peer]).max(1), blocks.collect())
        });
        parents.report.named = named.collect();
        parents.report.heard_at = self.contact.answered_at;
        self.parents.report.has_source = self.has_source(view);
        if self.catch_up.is_none() {
            self.parents.report.empty_below = self.empty_below(view, &members);
            self.ask_for_lists(view, now, out);
        }
    }

    /// The only member goes by its log. But that may have begun after a block which its spare, or the primary
    /// that it replaced, has named.
    fn report_alone(&mut self, view: &View, now: Duration) {
        let Parents { report, told, since, .. } = &mut self.parents;
        let older = told.range(..view.lacking.slots.start).map(|(slot, id)| (*slot, *id));
        let older = Vec::from_iter(older);
        *since = None;
        *report = PeersBlocks {
            heard_at: self.contact.answered_at,
            listed_at: report.listed_at.or(Some(now)),
            // The node's own empty list is the other, since it must not wait for ever for a primary that has died.
            named: if older.is_empty() { Vec::new() } else { vec![(1, older), (1, Vec::new())] },
            empty_below: if view.may_start_cold { u64::MAX } else { 0 },
            has_source: false,
        };
    }

    fn has_source(&self, view: &View) -> bool {
        let old = view.slots.range(..view.slot_before_tip(MOST_BEHIND));
        let is_block = |held: &Holding| held.id.is_some() && !held.is_conflicted();
        let due = old.rev().find(|(_, it)| is_block(&it.holding)).map_or(0, |(&slot, _)| slot);
        let keeps_up = |partner: &Partner| {
            self.parents.lists.get(&partner.identity).is_some_and(|list| {
                let named = list.blocks.keys().next_back().copied().unwrap_or(0);
                list.is_ready && partner.is_serving && partner.newest_block.max(named) >= due
            })
        };
        !matches!(self.lag, Some(Lag::CutOff(_) | Lag::PrimaryUnready))
            && self.partners.iter().any(keeps_up)
    }

    /// A ready peer may have a new log too, so a few empty lists don't show that the chain is new.
    fn empty_below(&self, view: &View, partners: &BTreeSet<PublicKey>) -> u64 {
        let (parents, round) = (&self.parents, view.seats.round_of(view.tip));
        if view.may_start_cold {
            return u64::MAX;
        } else if self.roster.is_spare() || view.newest_block().is_some_and(|it| it < round.start) {
            return 0;
        }
        let lowest = parents.lowest.iter().filter_map(|(peer, it)| Some((peer, (*it)?)));
        let lowest = lowest.filter(|&(_, (asked_at, _))| parents.is_new(asked_at));
        let members = Members { list: &self.roster.list, tip: view.tip, unmet: view.unmet_stake };
        let is_empty_below = |&slot: &u64| {
            // A block of a later round shows that the chain has begun, and that this node's tip is behind.
            let is_empty = |lowest: u64| lowest == u64::MAX || (slot..round.end).contains(&lowest);
            let empty = lowest.clone().filter(|(_, (_, lowest))| is_empty(*lowest)).map(|it| it.0);
            let asked = parents.lowest.keys().chain(partners);
            members.missing_percent(empty.chain([&self.roster.me]), asked).is_none()
        };
        [u64::MAX, round.start].into_iter().find(is_empty_below).unwrap_or(0)
    }

    fn ask_for_lists(&mut self, view: &View, now: Duration, out: &mut Vec<Action>) {
        let PeersBlocks { heard_at, listed_at, empty_below, .. } = self.parents.report;
        let is_quiet = heard_at.is_some_and(|at| now >= at + POLL_ALL_AFTER)
            && std::mem::replace(&mut self.parents.polled_after, heard_at) != heard_at;
        for at in 0..self.partners.len() {
            let partner = &self.partners[at];
            // One that hides its log would otherwise be polled without a pause.
            let is_due = listed_at.is_none()
                && !self.parents.has_listed(&partner.identity)
                && partner.polled_at.is_none_or(|at| !self.parents.is_new(at));
            match partner.kind {
                Kind::Follower => {}
                _ if is_due => self.poll(at, &view.polled, view, now, out),
                _ if is_quiet => self.poll_for_news(at, &view.polled, view, now, out),
                _ => {}
            }
        }
        if view.seeks_first_block && empty_below < u64::MAX && now >= self.parents.next_visit {
            let Self { parents, partners, .. } = self;
            parents.next_visit = now + PICK_PAUSE;
            let is_unheard = |peer: &PublicKey| {
                let listed = parents.lowest.get(peer).copied().flatten();
                listed.is_none_or(|(asked_at, _)| !parents.is_new(asked_at))
                    && partners.iter().all(|it| it.identity != *peer)
            };
            if let Some(peer) = self.roster.pick(view.tip, now, is_unheard) {
                self.visit(peer, Kind::Visitor, view, now, out);
            }
        }
    }
}
