//! Settles this node's own role: it is the member while its peers look for the member here.
//!
//! A member asks one peer every few seconds. A node that is joining, or whose peer looks elsewhere,
//! asks several, because one may lie. Their word can make a node the member or keep it joining, but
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
use super::greeter::{Greeter, Speech};
use super::greeting::{Greeting, Move};
use super::rank::BY_A_MINORITY;
use super::state::Location;

/// Between a member's greetings, and between those of any other node.
const MEMBER_ROUND: Duration = Duration::from_secs(3);
const SHORT_ROUND: Duration = Duration::from_millis(500);
const LOOK_BACK_ROUND: Duration = Duration::from_secs(2);
/// A node that has no peer to ask waits this long for the member, if there is one, to look back.
const LONE_WAIT: Duration = Duration::from_millis(3500);
/// Liars with a third of the stake make up all of these once in 6,500 draws.
pub(super) const VOTERS: usize = 8;
/// A spare that has lost its member asks this many peers where it is.
const GUIDES: usize = 3;
/// A peer takes up to 0.6 s to check this node's claim, so it is asked again a few times.
const ASKS: usize = 8;
const ASK_GAP: Duration = Duration::from_millis(150);

/// Where one peer looks for the member with this node's key.
enum Vote {
    Here(Support),
    /// At an address where no node answers this one, or at a node that is joining too and goes first.
    Elsewhere,
}

struct Support {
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
    /// A vote against is only a peer's word, so a tie is a win: the peer may be a liar.
    fn is_won(&self, was_member: bool) -> bool {
        let here = self.here.len();
        here > 0 && (was_member || here >= self.against)
    }

    fn is_majority(&self) -> bool {
        self.here.len() * 2 > self.asked
    }

    /// The addresses that peers have left for this node, each with how many did.
    fn left(&self) -> BTreeMap<SocketAddr, usize> {
        let mut left = BTreeMap::new();
        self.here.iter().filter_map(|it| it.left).for_each(|at| *left.entry(at).or_default() += 1);
        left
    }
}

impl Greeter {
    /// Greets for as long as it is polled.
    pub async fn run(self: &Arc<Self>) {
        let rounds = async {
            loop {
                tokio::select! {
                    biased;
                    () = self.directory.role_changed.notified() => {}
                    () = self.round() => {}
                }
            }
        };
        tokio::join!(rounds, self.look_back());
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
                let reply = self.greet(me, at, Speech::Call).await.ok()?;
                // A spare with this key may follow a third node that has it.
                let is_third = |it: &_| reply.role == Role::Spare && ![at, here].contains(it);
                if let Some(third) = reply.knows_you_at.filter(is_third) {
                    _ = self.greet(me, third, Speech::Probe).await;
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

    async fn round(self: &Arc<Self>) {
        self.leave_retired_key().await;
        if let Some((member, address)) = self.directory.following() {
            match self.answers(member, address, Speech::Call).await {
                Some(reply) => self.take_members_moves(reply.moves),
                None => self.look_for(member).await,
            }
            return sleep(SHORT_ROUND).await;
        }
        let (role, rank, is_alone) = {
            let state = self.directory.state();
            (state.shown_role(), state.rank(), state.peers().next().is_none())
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
            state.tenure.had_votes = false;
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
            let places = |key| [state.location(&key).map(|at| at.address), state.hint(&key)];
            guides.flat_map(|key| places(key).map(|at| Some((key, at?)))).flatten().collect()
        };
        guides.extend(self.directory.state().listed_address(&member).map(|at| (member, at)));
        guides.extend(self.directory.state().other_keys());
        let ask = async |(guide, address)| {
            let reply = self.greet(guide, address, Speech::Call).await.ok()?;
            Some(self.follow_report(member, reply.knows_you_at?).await)
        };
        let guides = join_all(guides.into_iter().map(ask));
        tokio::join!(guides, self.try_former_addresses(member));
    }

    /// One peer is drawn evenly, so that each is met in time. Several are drawn by stake, so that
    /// many keys with little stake can't outvote the rest.
    fn random_peers(&self, count: usize) -> Vec<PublicKey> {
        let slot = (self.tip)();
        let mut state = self.directory.state();
        let stake = |peer: &crate::Peer| peer.stake_at(slot).filter(|_| count > 1).unwrap_or(0);
        let peers: Vec<_> = state.peers().map(|peer| (peer.identity, stake(peer))).collect();
        let drawn = peers.choose_multiple_weighted(&mut state.rng, count, |it| it.1 as f64 + 1.0);
        drawn.into_iter().flatten().map(|peer| peer.0).collect()
    }

    /// The only member of a list needs no vote.
    async fn stand_alone(&self, role: Role) {
        if role == Role::Joining {
            sleep(LONE_WAIT).await;
        }
        let (address, now) = (self.directory.address, (self.directory.clock)());
        self.directory.update(|state| {
            if state.shown_role() == role {
                state.inherit_takeover();
                state.elect(Some(now));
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
        }
        tally.against == 0
    }

    async fn collect_votes(self: &Arc<Self>, count: usize) -> Tally {
        let mut voters: JoinSet<_> =
            self.random_peers(count).into_iter().map(|peer| self.clone().vote_of(peer)).collect();
        let mut tally = Tally { asked: voters.len(), ..Tally::default() };
        while !tally.is_majority()
            && let Some(vote) = voters.join_next().await
        {
            match vote.ok().flatten() {
                Some(Vote::Here(support)) => tally.here.push(support),
                Some(Vote::Elsewhere) => tally.against += 1,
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
        let goes_on = self.directory.update(|state| {
            state.count_reports();
            if state.role != role || role == Role::Spare || tally.here.len() + tally.against == 0 {
                return false;
            } else if !is_won {
                state.tenure.is_followed = false;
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
        if role == Role::Joining {
            // Peers give a silent member little time, but a move can be undone, and an election can't.
            join_all(tally.left().into_keys().map(|at| self.greet(me, at, Speech::Probe))).await;
        }
        let now = (self.directory.clock)();
        self.directory.update(|state| {
            if state.role == role {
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
            if let Some(address) = tally.here.iter().find_map(|it| it.address).or(known) {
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
    async fn vote_of(self: Arc<Self>, peer: PublicKey) -> Option<Vote> {
        let (me, own) = (self.directory.identity(), self.directory.address);
        let (nonce, mut left) = (self.directory.state().rng.random(), None);
        for ask in 0..ASKS {
            let at = self.directory.state().location(&peer)?;
            let reply = self.greet(peer, at.address, Speech::Canvass(nonce)).await.ok();
            if ask == 0 && reply.as_ref().is_none_or(|it| it.role == Role::Spare) {
                let this = self.clone();
                tokio::spawn(async move { this.try_former_addresses(peer).await });
            }
            let reply = reply?;
            self.note_rivals(me, nonce, &reply)?;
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
                Some(Vote::Here(Support { address: is_confirmed.then_some(address), left }))
            };
            // Behind a NAT, only the peer can tell where this node's calls come from.
            let is_source = address == (advertised.unwrap_or(reply.sees_you_at), own.port()).into();
            let is_named = advertised.is_some() || known.is_some_and(|it| it.address == address);
            if address == own || is_source && is_named {
                return here(true, left);
            }
            if (left.is_none() || is_source)
                && let Some(it) = self.answers(me, address, Speech::Glance).await
            {
                // On a machine with several addresses, the node that answers there may be this one.
                // If it names another address, the connection was passed on, and the peer will leave.
                let named = it.address(address.ip());
                if it.instance != rank.instance {
                    // It is joining too, or one of the two would have given way.
                    return (it.instance > rank.instance).then_some(Vote::Elsewhere);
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
        Some(Vote::Elsewhere)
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
