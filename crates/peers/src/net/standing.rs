//! Settles this node's own role: it is the member while its peers look for the member here.
//!
//! A member asks one peer every few seconds. A node that is joining, or whose peer looks elsewhere,
//! asks several, because one may lie. Their votes can make a node the member or keep it joining, but
//! never makes it a spare, since only `set-identity` or a restart ends that role. For that, a running
//! node of higher [`Rank`](super::Rank) must prove the key, directly or through a peer.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use keelway_signature::PublicKey;
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::directory::Role;
use super::greeter::{Greeter, GreetingRole};
use super::greeting::{Greeting, Move};
use super::rank::BY_A_MINORITY;
use super::state::{Location, State};

/// Between a member's greetings, and between those of any other node.
const MEMBER_ROUND: Duration = Duration::from_secs(3);
const SHORT_ROUND: Duration = Duration::from_millis(500);
const LOOK_BACK_ROUND: Duration = Duration::from_secs(2);
/// A node that has no peer to ask waits this long for the member, if there is one, to look back.
const LONE_WAIT: Duration = Duration::from_millis(3500);
/// Liars with a third of the stake make up all of these once in 6,500 draws.
pub(super) const VOTERS: usize = 8;
/// Where peers are weighed by stake, a node stops after this many draws, however few voters it has.
const MOST_DRAWS: usize = 64;
/// A node that may have lost a member asks this many peers where it is.
pub(super) const GUIDES: usize = 3;
/// A peer takes up to 0.6 s to check this node's claim, so it is asked again a few times.
const ASKS: usize = 8;
const ASK_GAP: Duration = Duration::from_millis(150);

/// Where one peer looks for the member with this node's key.
enum Vote {
    Here(Support),
    /// At an address where no node answers this one, or at a node that is joining too and goes first.
    /// Holds how many votes the peer has.
    Elsewhere(usize),
}

struct Support {
    /// How many votes the peer has.
    votes: usize,
    /// The latest takeover of this node's key that it has reported.
    takeover: u64,
    /// `None` unless this node could confirm that the address is its own: a peer's report alone
    /// moves no member, not even this one.
    address: Option<SocketAddr>,
    /// Where the peer looked before this node's greeting, if that was elsewhere.
    left: Option<SocketAddr>,
}

#[derive(Default)]
struct Tally {
    asked: usize,
    here: Vec<Support>,
    against: usize,
}

impl Tally {
    /// A vote against is only a peer's claim, so a tie is a win: the peer may be a liar.
    fn is_won(&self, was_member: bool) -> bool {
        let here = self.votes_here();
        here > 0 && (was_member || here >= self.against)
    }

    fn votes_here(&self) -> usize {
        self.here.iter().map(|it| it.votes).sum()
    }

    /// The latest takeover that voters with over a third of this node's votes have reported.
    fn vouched_takeover(&self) -> u64 {
        let votes_for = |least| self.here.iter().filter(move |it| it.takeover >= least);
        let is_vouched =
            |it: &u64| 3 * votes_for(*it).map(|it| it.votes).sum::<usize>() > self.votes_here();
        self.here.iter().map(|it| it.takeover).filter(is_vouched).max().unwrap_or(0)
    }

    fn is_majority(&self) -> bool {
        self.votes_here() * 2 > self.asked
    }

    /// The addresses that peers have left for this node, each with how many did.
    fn left(&self) -> BTreeMap<SocketAddr, usize> {
        let mut left = BTreeMap::new();
        let leavers = self.here.iter().filter_map(|it| Some((it.left?, it.votes)));
        leavers.for_each(|(at, votes)| *left.entry(at).or_default() += votes);
        left
    }
}

impl Greeter {
    /// Greets for as long as it is polled.
    pub async fn run(self: &Arc<Self>) {
        // The log may have taken long to open, and no spare could call meanwhile.
        self.directory.state().note_arrival();
        let rounds = async {
            self.directory.until_joined().await;
            loop {
                tokio::select! {
                    biased;
                    () = self.directory.role_changed.notified() => {}
                    () = self.round() => {}
                }
            }
        };
        let records =
            async { tokio::join!(self.read_notes(), self.keep_records(), self.exchange_records()) };
        tokio::join!(
            rounds,
            self.recall_moves(),
            self.look_back(),
            self.call_lost_spares(),
            self.doubt_delegate(),
            self.keep_fallback(),
            records
        );
    }

    /// The node that was the member before may not know of this one, and may reach no peer.
    async fn look_back(&self) {
        let here = self.directory.address;
        let mut own = BTreeSet::from([here]);
        loop {
            let (me, instance, mut left, doubtful) = self.directory.update(|state| {
                state.end_lapsed_leases();
                (
                    state.identity(),
                    state.instance,
                    state.addresses_left(),
                    state.doubtful_addresses(),
                )
            });
            left.extend(&doubtful);
            let is_own = async |&at| {
                let reply = self.greet(me, at, GreetingRole::Call).await.ok()?;
                // A spare with this key may follow a third node that has it.
                let is_third = |it: &_| reply.role == Role::Spare && ![at, here].contains(it);
                if let Some(third) = reply.knows_you_at.filter(is_third) {
                    _ = self.greet(me, third, GreetingRole::Probe).await;
                }
                (reply.instance == instance && reply.address(at.ip()) == at).then_some(at)
            };
            let found = join_all(left.difference(&own).map(is_own)).await;
            own.extend(found.into_iter().flatten());
            if let Some(&address) = doubtful.iter().find(|at| own.contains(at)) {
                self.directory.update(|state| state.note_hint(me, address));
            }
            sleep(LOOK_BACK_ROUND).await;
        }
    }

    /// Spares learn of a move from other members. The only member has none, so it calls them where they last were.
    async fn call_lost_spares(&self) {
        loop {
            sleep(LOOK_BACK_ROUND).await;
            let lost = self.directory.state().lost_spares_of_sole_member();
            join_all(lost.into_iter().map(|(key, at)| self.greet(key, at, GreetingRole::Call)))
                .await;
        }
    }

    /// A delegate that has been replaced may go on answering its spares, and a thief would. So they ask peers.
    async fn doubt_delegate(&self) {
        loop {
            sleep(LOOK_BACK_ROUND).await;
            let following = self.directory.following();
            if let Some((member, _)) =
                following.filter(|_| self.directory.state().is_member_delegated())
            {
                self.look_for(member).await;
            }
        }
    }

    async fn round(self: &Arc<Self>) {
        self.leave_retired_key().await;
        if let Some((member, address)) = self.directory.following() {
            let reply = self.answers(member, address, GreetingRole::Call).await;
            self.directory.state().note_members_answer(reply.is_some());
            match reply {
                Some(reply) => {
                    self.visits.lock().primarys_run = reply.instance;
                    self.directory.state().has_member_met_others = reply.knows_cluster();
                    self.take_members_moves(reply.moves);
                }
                None => self.look_for(member).await,
            }
            return sleep(SHORT_ROUND).await;
        }
        let (role, rank, is_alone) = {
            let state = self.directory.state();
            (state.shown_role(), state.rank(), !state.has_peers())
        };
        if role.takeover() > 0 {
            self.announce_once();
        }
        if is_alone {
            self.stand_alone(role).await;
        } else if role == Role::Joining
            || rank.since == BY_A_MINORITY
            || !self.is_still_followed().await
        {
            self.hold_vote().await;
        }
        let is_settled =
            matches!(role, Role::Member { .. }) && self.directory.state().shown_role() == role;
        sleep(if is_settled { MEMBER_ROUND } else { SHORT_ROUND }).await;
    }

    /// A spare meets no other peer, but must know where they are once it takes over. They answer only
    /// a listed key, so until then any other spare can only note where to try.
    fn take_members_moves(self: &Arc<Self>, mut moves: Vec<Move>) {
        let is_listed = self.directory.update(|state| {
            (state.tenure.had_votes, state.tenure.has_told_all) = (false, false);
            moves.retain(|it| it.0 != state.member.0);
            moves.iter().for_each(|it| state.note_hint(PublicKey(it.0), it.1));
            state.listed_address(&state.identity()).is_some()
        });
        if is_listed && !moves.is_empty() {
            tokio::spawn(self.clone().follow_moves(moves));
        }
    }

    /// A spare has lost its member. The nodes that were the member may know of the next, as peers do.
    async fn look_for(&self, member: PublicKey) {
        let guides = self.random_peers(GUIDES).into_iter().chain([member]);
        let mut guides: BTreeSet<_> = {
            let state = self.directory.state();
            let places = |key| [state.reach(&key), state.hint(&key)];
            guides.flat_map(|key| places(key).map(|at| Some((key, at?)))).flatten().collect()
        };
        guides.extend(self.directory.state().listed_address(&member).map(|at| (member, at)));
        guides.extend(self.directory.state().other_keys());
        let ask = async |(guide, address)| {
            let reply = self.greet(guide, address, GreetingRole::Call).await.ok()?;
            let reported = reply.knows_you_at?;
            let may_be_replaced = {
                let state = self.directory.state();
                state.is_member_delegated() && state.is_news(member, reported)
            };
            if may_be_replaced {
                self.ask_for_record(member, reported).await;
            }
            Some(self.follow_report(member, reported).await)
        };
        let guides = join_all(guides.into_iter().map(ask));
        tokio::join!(guides, self.try_former_addresses(member));
    }

    /// One peer is drawn evenly, so that each is met in time. Several are drawn by stake, so that
    /// many keys with little stake can't outvote the rest.
    pub(super) fn random_peers(&self, count: usize) -> Vec<PublicKey> {
        let slot = (self.tip)();
        let mut state = self.directory.state();
        let stake = |peer: &crate::Peer| peer.stake_at(slot).filter(|_| count > 1).unwrap_or(0);
        let peers: Vec<_> = state.peers().map(|peer| (peer.identity, stake(peer))).collect();
        let drawn = peers.choose_multiple_weighted(&mut state.rng, count, |it| it.1 as f64 + 1.0);
        drawn.into_iter().flatten().map(|peer| peer.0).collect()
    }

    /// Each voter with its votes. Where keys are cheap, a draw of eight different peers would fill up with
    /// the smallest. So there a peer can be drawn again, and has a vote for each time.
    fn draw_voters(&self, count: usize) -> BTreeMap<PublicKey, usize> {
        let mut voters = BTreeMap::new();
        let state = &mut *self.directory.state();
        let (me, list) = (state.member, &state.membership.list);
        for _ in (0..MOST_DRAWS).take_while(|_| list.is_weighed() && count > 1) {
            let drawn = list.draw_by_weight(&mut state.rng, |key| *key != me);
            drawn.into_iter().for_each(|peer| *voters.entry(peer).or_default() += 1);
            if voters.len() == count {
                break;
            }
        }
        voters
    }

    /// The only member of a list needs no vote. If there may be others, they may follow another node with this key.
    async fn stand_alone(&self, role: Role) {
        if role == Role::Joining {
            sleep(LONE_WAIT).await;
        }
        let (address, now) = (self.directory.address, (self.directory.clock)());
        self.directory.update(|state| {
            if state.shown_role() == role {
                state.inherit_takeover();
                state.elect((!state.may_have_unmet_members()).then_some(now));
                state.tenure.is_followed = true;
                if !address.ip().is_unspecified() {
                    let takeover = state.rank().takeover;
                    state.set_location(state.member, Location { address, takeover });
                }
            }
        });
    }

    /// Asks one peer. One that does not answer says nothing against this node.
    async fn is_still_followed(self: &Arc<Self>) -> bool {
        let role = self.directory.state().role;
        let tally = self.collect_votes(1).await;
        if !tally.here.is_empty() && self.directory.state().role == role {
            self.note_support(&tally);
            self.directory.state().tenure.unreturned_calls += 1;
        }
        tally.against == 0
    }

    async fn collect_votes(self: &Arc<Self>, count: usize) -> Tally {
        let mut drawn = self.draw_voters(count);
        if drawn.is_empty() {
            drawn.extend(self.random_peers(count).into_iter().map(|peer| (peer, 1)));
        }
        let mut tally = self.ask_voters(drawn).await;
        if count > 1 && tally.here.is_empty() && tally.against == 0 {
            // Liars can have any number of these keys. So they make no majority, report no takeover, and
            // count only in this node's favour.
            let weightless = self.ask_voters(self.draw_weightless(count)).await;
            tally.asked += weightless.asked;
            tally.here.extend(weightless.here.into_iter().map(|it| Support { takeover: 0, ..it }));
        }
        tally
    }

    /// Peers that are never drawn by stake, such as those that lead no slot.
    fn draw_weightless(&self, count: usize) -> BTreeMap<PublicKey, usize> {
        let state = &mut *self.directory.state();
        let keys = state.peers().map(|peer| peer.identity);
        let keys = Vec::from_iter(keys.filter(|key| state.membership.list.weight([key]) == 0));
        keys.choose_multiple(&mut state.rng, count).map(|key| (*key, 1)).collect()
    }

    async fn ask_voters(self: &Arc<Self>, drawn: BTreeMap<PublicKey, usize>) -> Tally {
        let mut tally = Tally { asked: drawn.values().sum(), ..Tally::default() };
        let vote = |(peer, votes)| self.clone().vote_of(peer, votes);
        let mut voters: JoinSet<_> = drawn.into_iter().map(vote).collect();
        while !tally.is_majority()
            && let Some(vote) = voters.join_next().await
        {
            match vote.ok().flatten() {
                Some(Vote::Here(support)) => tally.here.push(support),
                Some(Vote::Elsewhere(votes)) => tally.against += votes,
                None => {}
            }
        }
        voters.detach_all();
        tally
    }

    async fn hold_vote(self: &Arc<Self>) {
        let (me, role, was_member) = {
            let state = self.directory.state();
            (state.identity(), state.role, matches!(state.shown_role(), Role::Member { .. }))
        };
        let tally = self.collect_votes(VOTERS).await;
        let is_won = tally.is_won(was_member);
        let doubt_reports = |state: &mut State| {
            if state.membership.list.is_weighed() && is_won && !was_member {
                state.doubt_reports_above(tally.vouched_takeover());
            }
        };
        let goes_on = self.directory.update(|state| {
            state.count_reports();
            doubt_reports(state);
            if state.role != role || role == Role::Spare || tally.here.len() + tally.against == 0 {
                return false;
            } else if !is_won {
                // Beside a node with over two thirds of the stake, every other may be a liar.
                let list = &state.membership.list;
                let others = list.total_weight() - list.weight([&me]);
                state.tenure.is_followed &= list.is_weighed() && list.may_all_lie(others);
            } else if tally.is_majority() || state.tenure.reported_takeover == 0 {
                // A minority could be one liar, so it can settle only that there is nothing to inherit.
                state.inherit_takeover();
            }
            is_won
        });
        if !goes_on {
            return;
        }
        self.note_support(&tally);
        if self.directory.state().tenure.has_inherited {
            // Until they hear of that, peers would follow the replaced node without asking this one.
            self.announce_once();
        }
        if role == Role::Joining {
            // Peers give a silent member little time, but a move can be undone, and an election can't.
            join_all(tally.left().into_keys().map(|at| self.greet(me, at, GreetingRole::Probe)))
                .await;
        }
        let now = (self.directory.clock)();
        self.directory.update(|state| {
            if state.role == role {
                // A voter that was not waited for may have answered meanwhile.
                doubt_reports(state);
                state.elect(tally.is_majority().then_some(now));
                state.tenure.is_followed = true;
            }
        });
    }

    /// Takes the address at which peers follow this node, and tells the others if that is news.
    fn note_support(self: &Arc<Self>, tally: &Tally) {
        let left = tally.left();
        self.directory.update(|state| {
            let known = state.location(&state.member).map(|at| at.address);
            let confirmed = tally.here.iter().find_map(|it| it.address);
            state.book.own_ip = confirmed.map(|at| at.ip()).or(state.book.own_ip);
            if let Some(address) = confirmed.or(known) {
                let takeover = state.rank().takeover;
                state.set_location(state.member, Location { address, takeover });
            }
            let by_most = left.iter().find(|(_, peers)| **peers > 1 && **peers * 2 > tally.asked);
            state.tenure.displaced = by_most.map(|(at, _)| *at).or(state.tenure.displaced);
        });
        if tally.against > 0 || !left.is_empty() {
            self.announce();
        }
    }

    /// Greets `peer`, which makes it check this node's claim, and follows the moves that it reports.
    async fn vote_of(self: Arc<Self>, peer: PublicKey, votes: usize) -> Option<Vote> {
        let (me, own) = (self.directory.identity(), self.directory.address);
        let (nonce, mut left) = (self.directory.state().rng.random(), None);
        let mut takeover = 0;
        for ask in 0..ASKS {
            let at = self.directory.state().reach(&peer)?;
            let reply = self.greet(peer, at, GreetingRole::Canvass(nonce)).await.ok();
            if ask == 0 && reply.as_ref().is_none_or(|it| it.role == Role::Spare) {
                let this = self.clone();
                tokio::spawn(async move { this.try_former_addresses(peer).await });
            }
            let reply = reply?;
            if ask == 0 && self.directory.record(&peer).is_none() {
                self.visits.lock().to_ask_for_record.push((peer, at));
            }
            self.note_rivals(me, nonce, &reply)?;
            takeover = takeover.max(reply.last_move_of(&me).map_or(0, |it| it.1));
            if ask == 0 {
                tokio::spawn(self.clone().follow_moves(reply.moves));
            }
            // Only a member's view says where fragments go.
            let address = reply.knows_you_at.filter(|_| reply.role != Role::Spare)?;
            let (advertised, known, rank) = {
                let state = self.directory.state();
                (state.membership.advertised_ip, state.location(&me), state.rank())
            };
            let here = |is_confirmed: bool, left| {
                self.directory.state().tenure.had_votes = true;
                Some(Vote::Here(Support {
                    votes,
                    takeover,
                    address: is_confirmed.then_some(address),
                    left,
                }))
            };
            // Behind a NAT, only the peer can tell where this node's calls come from.
            let is_source = address == (advertised.unwrap_or(reply.sees_you_at), own.port()).into();
            let is_named = advertised.is_some() || known.is_some_and(|it| it.address == address);
            if address == own || is_source && is_named {
                return here(true, left);
            }
            if !is_source {
                self.visits.lock().is_sought_elsewhere = true;
                self.directory.book_changed.notify_one();
            }
            if (left.is_none() || is_source)
                && let Some(it) = self.answers(me, address, GreetingRole::Glance).await
            {
                // On a machine with several addresses, the node that answers there may be this one.
                // If it names another address, the connection was passed on, and the peer will leave.
                let named = it.address(address.ip());
                if it.instance != rank.instance {
                    // It is joining too, or one of the two would have given way.
                    return (it.instance > rank.instance).then_some(Vote::Elsewhere(votes));
                }
                if named == address || is_source || named != own {
                    return here(named == address, left);
                }
            }
            if is_source {
                return here(false, left);
            }
            left = Some(address);
            sleep(ASK_GAP).await;
        }
        Some(Vote::Elsewhere(votes))
    }

    /// Takes what a voter tells of other nodes with the key `me`. `None` if this node is out of the race.
    fn note_rivals(&self, me: PublicKey, nonce: u64, reply: &Greeting) -> Option<()> {
        let endpoint = self.directory.endpoint();
        let proof = reply.credentials.as_ref().and_then(|it| it.proof);
        let rival = proof.and_then(|proof| proof.check(nonce, &endpoint));
        self.directory.update(|state| {
            (state.identity() == me && state.role != Role::Spare).then_some(())?;
            if let Some(rival) = rival.filter(|it| state.loses_to(*it)) {
                state.step_down(rival.takeover);
                self.directory.role_changed.notify_one();
                return None;
            }
            Some(())
        })
    }
}
