//! Whether peers' lists of their blocks are enough for a starting node to be ready.
//!
//! Members that are silent may be running behind a cut, and hold anything. No wait can tell that from
//! machines that are off. So a wait may give up on blocks that were listed, but never on a list.

use std::collections::{BTreeMap, BTreeSet};

use keelway_peers::PeerList;
use keelway_signature::PublicKey;

use super::roster::Roster;

/// A node is ready once it has all that this many ready peers held.
pub(super) const PEERS_NEEDED: usize = 3;
/// In a larger cluster, this many members that were drawn at random stand for all.
pub(super) const SAMPLE: usize = 96;

/// What a peer was when it made a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Maker {
    /// It lists only what it had when it stopped, and what it has got since.
    Starter,
    Ready,
}

/// What a starting node knows of one peer.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Known {
    /// `None` if it has given no list.
    pub list: Option<Maker>,
    /// The node holds all that is on that list.
    pub is_held: bool,
    /// It was replaced, and is not to be tried again just now.
    pub has_failed: bool,
    /// The last call to it brought no list.
    pub is_away: bool,
    /// Nothing at the last try showed that its machine has no node running.
    pub may_run: bool,
    /// It answered that call, as a starter that does not say what it holds.
    pub hides_log: bool,
}

impl Known {
    /// It has listed blocks that the node lacks.
    pub fn is_awaited(&self) -> bool {
        self.list.is_some() && !self.is_held
    }

    /// Whether its list counts towards those that the node needs.
    pub fn counts(&self) -> bool {
        self.is_held || (self.list.is_some() && !self.is_away)
    }

    pub fn is_held_from(&self, maker: Maker) -> bool {
        self.is_held && self.list == Some(maker)
    }
}

/// All that [`Evidence::judge`] goes by.
#[derive(Clone, Copy)]
pub(super) struct Evidence<'a> {
    pub roster: &'a Roster,
    /// Each peer that has answered or failed.
    pub peers: &'a BTreeMap<PublicKey, Known>,
    /// Those that are being called, whether or not they have answered.
    pub partners: &'a [PublicKey],
    pub tip: u64,
    /// See [`View::unmet_stake`](super::View::unmet_stake).
    pub unmet_stake: u128,
    /// The operator stands in for the lists of silent members.
    pub may_start_cold: bool,
    /// The node has called peers for long enough to leave out those with little stake.
    pub has_searched_long: bool,
    /// Silent members that are too few to be needed have had their time.
    pub has_waited_for_silent: bool,
    /// Listed blocks have had theirs.
    pub has_waited_for_blocks: bool,
}

/// What follows from [`Evidence`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Finding {
    Ready,
    /// Some peers have yet to be tried.
    Untried,
    /// All were tried, and none that gave a list still answers.
    Alone,
    /// Too many members have given no list. Holds their share in percent.
    LacksLists(u8),
    /// The lists are enough, but listed blocks or a few silent members may still come.
    Waiting,
}

impl Evidence<'_> {
    pub fn judge(&self) -> Finding {
        let Self { roster, peers, .. } = *self;
        if roster.others() == 0 {
            return self
                .unlisted_percent(Known::counts)
                .map_or(Finding::Ready, Finding::LacksLists);
        }
        // Three cheap keys that claim to hold nothing must not outrun the peers that have the stake.
        let is_held = |peer: &&PublicKey| peers.get(*peer).is_some_and(|it| it.is_held);
        let others = self.partners.iter().filter(|peer| !is_held(peer));
        if self.has_enough_held() && (!roster.list.is_weighed() || roster.may_all_lie(others)) {
            return Finding::Ready;
        }
        if !self.has_sample() && self.is_any_untried() {
            return Finding::Untried;
        }
        if !peers.values().any(Known::counts) {
            return Finding::Alone;
        }
        if let Some(percent) = self.unlisted_percent(Known::counts) {
            return Finding::LacksLists(percent);
        }
        let awaits_silent = !self.has_waited_for_silent
            && !self.may_start_cold
            && !peers.values().any(|it| it.is_held_from(Maker::Ready))
            && self.those(|it| it.may_run).next().is_some()
            && !roster.may_all_lie(self.those(|it| it.may_run));
        let awaits_blocks = peers.values().any(Known::is_awaited);
        match (awaits_silent || awaits_blocks) && !self.has_waited_for_blocks {
            true => Finding::Waiting,
            false => Finding::Ready,
        }
    }

    /// Whether starters' places as partners are better given to peers that have not been tried.
    pub fn looks_past_starters(&self) -> bool {
        let is_starter = |it: &Known| it.is_held_from(Maker::Starter) || it.hides_log;
        self.peers.values().any(is_starter) && !self.has_enough_held() && !self.has_sample()
    }

    fn those(&self, suits: impl Fn(&Known) -> bool) -> impl Iterator<Item = &PublicKey> {
        self.peers.iter().filter(move |(_, it)| suits(it)).map(|(peer, _)| peer)
    }

    fn has_enough_held(&self) -> bool {
        let counts =
            |it: &Known| it.is_held_from(Maker::Ready) || it.is_held && self.may_start_cold;
        self.those(counts).count() >= PEERS_NEEDED.min(self.roster.others())
    }

    fn has_sample(&self) -> bool {
        self.those(|it| it.is_held).count() >= SAMPLE
            && self.unlisted_percent(|it| it.is_held).is_none()
    }

    /// Liars can have any number of cheap keys, so after a while the node tries no more once those that
    /// are left may all be theirs.
    fn is_any_untried(&self) -> bool {
        let Roster { list, me, .. } = self.roster;
        let tried = || self.those(|it| it.list.is_some() || it.has_failed);
        let left = || list.total_weight().saturating_sub(list.weight(tried().chain([me])));
        let has_tried_enough = list.is_weighed()
            && self.has_searched_long
            && self.peers.values().any(|it| it.is_held)
            && list.may_all_lie(left());
        !has_tried_enough && tried().count() < self.roster.others()
    }

    /// The share of the members whose lists don't `count`, if that keeps the node unready.
    fn unlisted_percent(&self, counts: fn(&Known) -> bool) -> Option<u8> {
        let has_ready_list =
            self.peers.values().any(|it| counts(it) && it.list == Some(Maker::Ready));
        if has_ready_list || self.may_start_cold {
            return None;
        }
        let asked = self.peers.keys().chain(self.partners);
        let members = Members { list: &self.roster.list, tip: self.tip, unmet: self.unmet_stake };
        members.missing_percent(self.those(counts).chain([&self.roster.me]), asked)
    }
}

/// Those of whom a share must have spoken.
pub(super) struct Members<'a> {
    pub list: &'a PeerList,
    /// A line of the list that does not hold at this slot is no member's.
    pub tip: u64,
    /// See [`View::unmet_stake`](super::View::unmet_stake).
    pub unmet: u128,
}

impl Members<'_> {
    /// The share that is not among those `heard`, in whole percent, if it is over a third of the members or
    /// three eighths of the stake. `asked` has the others that were called.
    pub fn missing_percent<'a>(
        &self,
        heard: impl Iterator<Item = &'a PublicKey>,
        asked: impl Iterator<Item = &'a PublicKey>,
    ) -> Option<u8> {
        let Self { list, tip, unmet } = *self;
        let heard = BTreeSet::from_iter(heard);
        let (counted, unmet) = if heard.len() > SAMPLE {
            let counted = BTreeSet::from_iter(asked.chain(heard.iter().copied()));
            let counted = list.weight(counted);
            (counted, (unmet as f64 * counted as f64 / list.total_weight() as f64) as u128)
        } else {
            let members = list.peers().iter().filter(|it| it.stake_at(tip).is_some());
            let members = members.map(|it| &it.identity).filter(|it| !heard.contains(it));
            let all = || list.weight(members) + list.weight(heard.iter().copied());
            (if list.is_weighed() { list.total_weight() } else { all() }, unmet)
        };
        let total = counted + unmet;
        let missing = total - list.weight(heard);
        // Counts of slots may stand for stakes, so one of three equal members can have a little over a third.
        let is_too_much =
            if list.is_weighed() { 8 * missing > 3 * total } else { 3 * missing > total };
        is_too_much.then(|| (100 * missing).div_ceil(total) as u8)
    }
}
