//! What the other members say of the chain: their tips, slot lengths, seats and leaders.
//!
//! Each answer to a greeting carries its speaker's [`ChainView`]. The routine greetings bring one every few
//! seconds. A view that differs from the node's own has it ask two more peers, so the questions die out among
//! a minority, and reach everyone within a second or two if most differ.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::stream::{FuturesUnordered, StreamExt};
use keelway_signature::PublicKey;
use keelway_types::{Parameter, SlotLength, Steps};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::directory::Role;
use super::greeter::{Greeter, GreetingRole};
use super::state::State;

/// Among more members, so many draws stand for all.
const SAMPLE: usize = 96;
/// A sample is drawn anew after this long.
const SAMPLE_LASTS: Duration = Duration::from_secs(600);
/// How many peers a start asks first, and how many are ever asked at one time.
const FIRST_ASKED: usize = 8;
const MOST_ASKED: usize = 32;
const LOOK_GAP: Duration = Duration::from_millis(250);
/// A peer that differs is asked again this soon while most do, and otherwise once its view is stale.
const ASK_GAP: Duration = Duration::from_millis(500);
const STALE_AFTER: Duration = Duration::from_secs(10);

/// How a member's tip moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TipMotion {
    /// Its source has not raised it lately.
    Stands,
    /// Its source is raising it.
    Rises,
    /// It goes by the clock, so an old report still says where it is.
    ByClock,
}

/// A member's picture of the chain.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainView {
    /// Its current slot.
    pub tip: u64,
    /// How that moves.
    pub motion: TipMotion,
    /// By [`Parameter`]: the last [`Self::MOST_STEPS`] values up to the tip.
    pub steps: [Steps; 2],
    /// By [`Parameter`]: the value at slot 0 is that of its settings, and not an epoch's.
    pub is_first_set: [bool; 2],
    /// How the leaders' keys begin, from the tip backwards, where it knows them.
    pub leaders: Vec<Option<[u8; 8]>>,
}

impl ChainView {
    /// The most steps of each parameter.
    pub const MOST_STEPS: usize = 128;
    /// The most leaders.
    pub const MOST_LEADERS: usize = 32;

    pub(super) fn is_valid(&self) -> bool {
        let are_valid = |(parameter, steps): (Parameter, &Steps)| {
            (1..=Self::MOST_STEPS).contains(&steps.len())
                && steps.iter().all(|(&slot, &value)| {
                    slot <= self.tip && parameter.set(SlotLength::DEFAULT, value).is_ok()
                })
        };
        self.leaders.len() <= Self::MOST_LEADERS
            && Parameter::ALL.into_iter().zip(&self.steps).all(are_valid)
    }
}

/// One peer's last view.
#[derive(Clone, Debug)]
pub struct Heard {
    /// What it said.
    pub view: Arc<ChainView>,
    /// How long ago.
    pub age: Duration,
    /// What its word counts for.
    pub votes: u128,
}

impl Heard {
    /// Whether the peer may have moved on since.
    pub fn is_stale(&self) -> bool {
        self.age >= STALE_AFTER
    }
}

/// The views of the other members.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// Those that have given one.
    pub heard: Vec<Heard>,
    /// The fewest votes that are most of the others'.
    pub majority: u128,
}

impl Tally {
    /// Whether most of the other members, the silent ones included, say so.
    pub fn most(&self, says: impl Fn(&Heard) -> bool) -> bool {
        let votes = self.heard.iter().filter(|it| says(it)).map(|it| it.votes);
        votes.sum::<u128>() >= self.majority.max(1)
    }
}

/// The node's side of the comparison.
pub trait OwnChain: Send + Sync {
    /// What it tells peers. `None` without a tip.
    fn view(&self) -> Option<ChainView>;
    /// Whether it would matter if most peers said this.
    fn differs(&self, heard: &Heard) -> bool;
    /// Takes from most peers what the node has lost.
    fn learn(&self, tally: &Tally);
}

/// A member's or a spare's comparison with its peers.
pub struct Views {
    own: OnceLock<Weak<dyn OwnChain>>,
    panel: Mutex<Panel>,
    is_compared: watch::Sender<bool>,
}

/// The peers whose views count, and what they have said.
#[derive(Default)]
struct Panel {
    votes: BTreeMap<PublicKey, u128>,
    majority: u128,
    /// When the votes were drawn, if they are a sample.
    drawn_at: Option<Instant>,
    answers: BTreeMap<PublicKey, Answer>,
    /// Those whose difference has had its two further questions.
    followed_up: BTreeSet<PublicKey>,
    /// How many peers are still to be asked.
    to_ask: usize,
}

struct Answer {
    /// The view, and when it came.
    view: Option<(Arc<ChainView>, Instant)>,
    /// When the peer last answered, or failed to.
    asked_at: Instant,
}

impl Default for Views {
    fn default() -> Self {
        let panel = Mutex::new(Panel { to_ask: FIRST_ASKED, ..Panel::default() });
        Self { own: OnceLock::new(), panel, is_compared: watch::Sender::new(true) }
    }
}

impl Views {
    /// What the peers have said.
    pub fn tally(&self) -> Tally {
        self.panel.lock().tally()
    }

    /// Waits until a starting node has heard what peers say, or has failed to. Until then its window may be wrong.
    pub async fn until_compared(&self) {
        _ = self.is_compared.subscribe().wait_for(|it| *it).await;
    }

    pub(super) fn own_view(&self) -> Option<ChainView> {
        self.own.get()?.upgrade()?.view()
    }

    /// Takes a member's answer. It has no view if the member has no tip, or is of an earlier release.
    pub(super) fn note(&self, member: PublicKey, view: Option<ChainView>) {
        let asked_at = Instant::now();
        let answer = Answer { view: view.map(|it| (Arc::new(it), asked_at)), asked_at };
        if self.own.get().is_some() {
            self.panel.lock().answers.insert(member, answer);
        }
    }
}

impl Panel {
    fn heard(&self, peer: &PublicKey) -> Option<Heard> {
        let (view, at) = self.answers.get(peer)?.view.clone()?;
        Some(Heard { view, age: at.elapsed(), votes: self.votes.get(peer).copied().unwrap_or(0) })
    }

    fn tally(&self) -> Tally {
        let heard = self.votes.keys().filter_map(|peer| self.heard(peer)).collect();
        Tally { heard, majority: self.majority }
    }

    /// A spare hears only its member. Peers that can all be liars outvote only a node that `is_new` on its folder,
    /// which has nothing else to go by.
    fn seat(&mut self, state: &mut State, is_new: bool) {
        let (me, list) = (state.member, state.membership.list.clone());
        if state.role == Role::Spare {
            (self.votes, self.majority, self.drawn_at) = ([(me, 1)].into(), 1, None);
            return;
        }
        if self.drawn_at.is_some_and(|at| at.elapsed() < SAMPLE_LASTS) {
            return;
        }
        let others = state.peers().map(|it| (it.identity, list.weight([&it.identity])));
        self.votes = others.filter(|(_, weight)| *weight > 0).collect();
        let weight: u128 = self.votes.values().sum();
        self.drawn_at = (self.votes.len() > SAMPLE).then(Instant::now);
        if self.drawn_at.is_some() {
            let others = std::mem::take(&mut self.votes);
            let draw = |_| list.draw_by_weight(&mut state.rng, |key| others.contains_key(key));
            (0..SAMPLE).filter_map(draw).for_each(|it| *self.votes.entry(it).or_default() += 1);
        }
        let votes: u128 = self.votes.values().sum();
        let beyond_liars = match is_new || weight == 0 {
            true => 0,
            false => {
                (list.total_weight().div_ceil(3) as f64 * (votes as f64 / weight as f64)) as u128
            }
        };
        self.majority = beyond_liars.max(votes / 2 + 1);
    }

    /// The peers to ask now, beside those that are `asked` already.
    fn choose(
        &mut self,
        differing: &BTreeSet<PublicKey>,
        asked: &BTreeSet<PublicKey>,
        rng: &mut impl rand::Rng,
    ) -> Vec<PublicKey> {
        self.to_ask += 2 * differing.difference(&self.followed_up).count();
        self.followed_up.clone_from(differing);
        self.answers.retain(|peer, _| self.votes.contains_key(peer));
        let against: u128 = differing.iter().filter_map(|it| self.votes.get(it)).sum();
        let gap = if against >= self.majority { ASK_GAP } else { STALE_AFTER };
        let asked_at = |peer: &PublicKey| self.answers.get(peer).map(|it| it.asked_at);
        let is_due = |peer: &PublicKey, gap| asked_at(peer).is_none_or(|at| at.elapsed() >= gap);

        let mut idle = Vec::from_iter(self.votes.keys().copied().filter(|it| !asked.contains(it)));
        idle.shuffle(rng);
        idle.sort_by_key(|peer| (asked_at(peer), std::cmp::Reverse(self.votes[peer])));
        let (again, others): (Vec<_>, Vec<_>) = idle.iter().partition(|it| differing.contains(it));
        let room = MOST_ASKED.saturating_sub(asked.len());
        let others = Vec::from_iter(others.into_iter().filter(|it| is_due(it, ASK_GAP)));
        let wanted = self.to_ask.min(others.len());
        let again = again.into_iter().filter(|it| is_due(it, gap));
        let chosen = others.into_iter().take(wanted).chain(again).take(room).collect();
        self.to_ask = wanted.saturating_sub(room);
        chosen
    }

    /// One lost answer takes nothing back, but a peer that stays silent says nothing.
    fn note_silence(&mut self, peer: PublicKey) {
        let is_fresh = self.heard(&peer).is_some_and(|it| !it.is_stale());
        let view = self.answers.remove(&peer).and_then(|it| it.view).filter(|_| is_fresh);
        self.answers.insert(peer, Answer { view, asked_at: Instant::now() });
    }

    /// Whether those that `differ` can't be most of the peers that were asked, even with those yet to answer.
    fn is_borne_out(&self, differing: &BTreeSet<PublicKey>, asked: &BTreeSet<PublicKey>) -> bool {
        let weigh = |counts: &dyn Fn(&PublicKey) -> bool| -> u128 {
            self.votes.iter().filter(|(peer, _)| counts(peer)).map(|(_, votes)| votes).sum()
        };
        let all = weigh(&|peer| asked.contains(peer) || self.answers.contains_key(peer));
        2 * weigh(&|peer| asked.contains(peer) || differing.contains(peer)) <= all
    }
}

impl Greeter {
    /// Gives peers the node's view from now on. The future keeps theirs up to date, for as long as it is polled.
    pub fn compare_views(self: Arc<Self>, own: Arc<dyn OwnChain>) -> impl Future<Output = ()> {
        let is_new = self.directory.state().membership.is_new;
        _ = self.directory.views.own.set(Arc::downgrade(&own));
        self.directory.views.is_compared.send_replace(false);
        async move {
            let (directory, views) = (&self.directory, &self.directory.views);
            let (mut asked, mut questions) = (BTreeSet::new(), FuturesUnordered::new());
            directory.until_joined().await;
            let mut seated_by = None;
            loop {
                let placement = directory.placement().borrow().clone();
                let is_same = |(list, role): &(_, _)| {
                    Arc::ptr_eq(list, &placement.list) && *role == placement.role
                };
                if !seated_by.as_ref().is_some_and(is_same) {
                    views.panel.lock().seat(&mut directory.state(), is_new);
                    seated_by = Some((placement.list, placement.role));
                }
                own.learn(&views.tally());
                let differing = views.differing(&*own);
                {
                    let mut panel = views.panel.lock();
                    let chosen = panel.choose(&differing, &asked, &mut directory.state().rng);
                    asked.extend(&chosen);
                    questions.extend(chosen.into_iter().map(|peer| self.ask_for_view(peer)));
                    if asked.is_empty() || panel.is_borne_out(&differing, &asked) {
                        views.is_compared.send_if_modified(|it| !std::mem::replace(it, true));
                    }
                }
                tokio::select! {
                    biased;
                    Some(peer) = questions.next() => asked.retain(|it| *it != peer),
                    () = sleep(LOOK_GAP) => {}
                }
            }
        }
    }

    async fn ask_for_view(&self, peer: PublicKey) -> PublicKey {
        let address = self.directory.state().reach(&peer).filter(|at| *at != crate::Peer::UNKNOWN);
        let answer = async { self.answers(peer, address?, GreetingRole::Peek).await };
        if answer.await.is_none() {
            self.directory.views.panel.lock().note_silence(peer);
        }
        peer
    }
}

impl Views {
    /// The node's locks are not taken under the panel's.
    fn differing(&self, own: &dyn OwnChain) -> BTreeSet<PublicKey> {
        let all = {
            let panel = self.panel.lock();
            Vec::from_iter(panel.answers.keys().filter_map(|it| Some((*it, panel.heard(it)?))))
        };
        all.into_iter().filter(|(_, heard)| own.differs(heard)).map(|(peer, _)| peer).collect()
    }
}

#[cfg(test)]
mod tests {
    use keelway_signature::Keypair;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::net::{Endpoint, Membership};
    use crate::{Peer, PeerList};

    /// The panel of the first of these members, who count by stake.
    fn panel_among(stakes: &[u64], is_new: bool) -> Panel {
        let key = |number: usize| Keypair::from_seed([number as u8; 32]);
        let peer = |(number, &stake)| {
            Peer::new(key(number).public(), ([127, 0, 0, 1], 1 + number as u16).into(), stake)
        };
        let list = PeerList::new(stakes.iter().enumerate().map(peer).collect()).unwrap();
        let membership =
            Membership::new(Endpoint::new(Arc::new(key(0)), 1), list.weighed_at(0).into());
        let mut panel = Panel { to_ask: FIRST_ASKED, ..Panel::default() };
        panel.seat(&mut State::new(membership, StdRng::seed_from_u64(1)).unwrap(), is_new);
        panel
    }

    #[test]
    fn peers_that_can_all_be_liars_outvote_only_a_node_on_a_new_folder() {
        assert_eq!(panel_among(&[10, 10, 10, 10], false).majority, 16);
        assert_eq!([false, true].map(|it| panel_among(&[80, 10], it).majority), [30, 6]);
        let sample = panel_among(&[10; 200], false);
        assert_eq!((sample.votes.values().sum(), sample.majority), (SAMPLE as u128, 49));
    }

    #[test]
    fn questions_die_out_among_few_that_differ_and_reach_everyone_if_most_do() {
        let asked_if = |differs: fn(usize) -> bool| {
            let (mut panel, mut rng) = (panel_among(&[10; 91], false), StdRng::seed_from_u64(2));
            let peers = Vec::from_iter(panel.votes.keys().copied());
            let mut differing = BTreeSet::new();
            while let chosen = panel.choose(&differing, &BTreeSet::new(), &mut rng)
                && !chosen.is_empty()
            {
                for peer in chosen {
                    let later = Instant::now() + STALE_AFTER;
                    panel.answers.insert(peer, Answer { view: None, asked_at: later });
                    differing.extend(differs(peers.binary_search(&peer).unwrap()).then_some(peer));
                }
            }
            panel.answers.len()
        };
        assert_eq!(asked_if(|_| false), FIRST_ASKED);
        assert!(asked_if(|place| place % 5 == 0) < 30);
        assert_eq!(asked_if(|place| place % 5 != 0), 90);
    }
}
