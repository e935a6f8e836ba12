//! Exchanges greetings, and follows members that move.
//!
//! One rule says where a member is. An address counts once the member has named it in a record or a
//! greeting, and has proved its key there when asked. A node leaves an address that still answers as the
//! member only for a node of higher [`Rank`]. What other peers report only tells it where to ask.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use futures_util::future::join_all;
use keelway_signature::PublicKey;
use parking_lot::Mutex;
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::Instant;

use super::announcement::Announcement;
use super::claims::Claims;
use super::directory::{Directory, Role};
use super::followers::Holder;
use super::greeting::{
    Credentials, Greeting, HAS_LIST, MOST_MOVES_TOLD, MOST_SPARES_TOLD, Move, Postscript,
};
use super::inquiries::{Inquiries, prefix};
use super::pacing::ReportTimes;
use super::permits::Permits;
use super::rank::{BY_A_MINORITY, Rank, RankProof};
use super::record::Record;
use super::state::{Location, State};
use super::tls::{Connection, Ends};
use super::visits::Visits;
use super::wire::{Patience, Sockets, Wire};

const CHECKS_AT_ONCE: usize = 128;

/// Which end of a greeting this node is, and why.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum GreetingRole {
    /// It calls an address that the list or the peer itself has named.
    Call,
    /// A call in which it asks for the peer's vote, or for the proof of a rival under this nonce.
    Canvass(u64),
    /// A call to a member whose place another node claims, perhaps with that node's nonce.
    Challenge(Option<u64>),
    /// It calls an address that a third party has reported, and which may pass the connection on.
    Probe,
    /// A probe that does not wait long.
    Glance,
    /// A glance in which it does not claim its key, so that the peer does not move that key here.
    Peek,
    /// It asks a member whether this key is its spare.
    Inquiry(PublicKey),
    /// It answers a call, which may have been an inquiry about a key.
    Answer(Option<PublicKey>),
}

/// What a running node that is no spare has just said of itself.
#[derive(Clone, Copy)]
pub(super) struct SelfReport {
    rank: Rank,
    named: SocketAddr,
}

impl SelfReport {
    pub fn of_greeting(answer: &Greeting, called: SocketAddr) -> Self {
        Self { rank: answer.rank(), named: answer.address(called.ip()) }
    }

    pub fn of_record(answer: &Record) -> Self {
        Self { rank: answer.rank, named: answer.contact.address }
    }
}

/// One node's greetings, notes and calls for records.
pub struct Greeter {
    pub(super) directory: Arc<Directory>,
    pub(super) tip: Box<dyn Fn() -> u64 + Send + Sync>,
    pub(super) announced: Mutex<Option<Announcement>>,
    pub(super) wire: Box<dyn Wire>,
    pub(super) visits: Mutex<Visits>,
    claims: Mutex<Claims>,
    reports: Mutex<ReportTimes>,
    checks: Mutex<Permits<PublicKey>>,
    inquiries: Mutex<Inquiries>,
    /// Each challenged member's last proof with its nonce, which the challenger comes back for.
    proofs: Mutex<HashMap<PublicKey, (u64, RankProof)>>,
}

impl Greeter {
    /// Peers compare their stakes from the `tip` on.
    pub fn new(directory: Arc<Directory>, tip: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        Self::over(Box::new(Sockets::new(directory.clone())), directory, Box::new(tip))
    }

    pub(super) fn over(
        wire: Box<dyn Wire>,
        directory: Arc<Directory>,
        tip: Box<dyn Fn() -> u64 + Send + Sync>,
    ) -> Self {
        let (claims, reports, announced, inquiries, proofs, visits) = Default::default();
        let checks = Mutex::new(Permits::new(CHECKS_AT_ONCE));
        Self { directory, tip, announced, wire, visits, claims, reports, checks, inquiries, proofs }
    }

    /// For a member that does not answer: it may be back at its listed address, or where an earlier
    /// run of this node knew it.
    pub(super) async fn try_former_addresses(&self, member: PublicKey) {
        let former = self.directory.state().former_addresses(&member);
        join_all(former.into_iter().map(|at| self.follow_report(member, at))).await;
    }

    /// It checks one move, then two, and so on, and stops when one does not hold. So a liar gets at
    /// most one more call made than the news that it gave.
    pub(super) async fn follow_moves(self: Arc<Self>, mut moves: Vec<Move>) {
        moves.retain(|&(key, address, _)| {
            let (state, member) = (self.directory.state(), PublicKey(key));
            let members = state.membership.list.peers().len();
            state.is_news(member, address)
                && self.reports.lock().admit(member, members, Instant::now())
        });
        let mut followed = 0;
        while followed < moves.len() {
            let next = &moves[followed..moves.len().min(2 * followed + 1)];
            let follow = |&(key, address, _): &Move| self.follow_report(PublicKey(key), address);
            if join_all(next.iter().map(follow)).await.contains(&false) {
                return;
            }
            followed += next.len();
        }
    }

    /// Follows `member` to a reported address if it names that address itself. A member behind a NAT
    /// can't, and greets back instead. Returns false if the report is news and does not hold.
    pub(super) async fn follow_report(&self, member: PublicKey, address: SocketAddr) -> bool {
        if !self.directory.state().is_news(member, address) {
            return true;
        }
        let Some(reply) = self.answers(member, address, GreetingRole::Probe).await else {
            return false;
        };
        let claimed = Location { address, takeover: reply.role.takeover() };
        reply.address(address.ip()) == address
            && self.follow_if_proved(member, claimed, None, async { Some(reply) }).await
    }

    /// Calls `peer` at an address that it has named, and returns whether it is now known there.
    async fn check_claim(&self, peer: PublicKey, claimed: Location, nonce: Option<u64>) -> bool {
        let proof = self.answers(peer, claimed.address, GreetingRole::Call);
        self.follow_if_proved(peer, claimed, nonce, proof).await
    }

    /// `proof` is what `peer` answers at the claimed address. The known one is tried meanwhile.
    async fn follow_if_proved(
        &self,
        peer: PublicKey,
        claimed: Location,
        nonce: Option<u64>,
        proof: impl Future<Output = Option<Greeting>>,
    ) -> bool {
        let Some(known) = self.directory.state().location(&peer) else { return false };
        let is_contested = claimed.takeover <= known.takeover;
        let challenge = async {
            is_contested.then_some(())?;
            let reply = self.answers(peer, known.address, GreetingRole::Challenge(nonce)).await?;
            let proof = nonce.zip(reply.credentials.as_ref().and_then(|it| it.proof));
            self.proofs.lock().extend(proof.map(|proof| (peer, proof)));
            Some(reply)
        };
        let (Some(claimant), incumbent) = tokio::join!(proof, challenge) else { return false };
        let claimant = SelfReport {
            named: claimed.address,
            ..SelfReport::of_greeting(&claimant, claimed.address)
        };
        let reports = (claimant, incumbent.map(|it| SelfReport::of_greeting(&it, known.address)));
        let weigh = |state: &mut _| self.weigh_move(state, (peer, known), reports, is_contested);
        // Thousands may be joining, and each placement takes milliseconds.
        let can_wait = known.address == crate::Peer::UNKNOWN && self.directory.state().is_large();
        if can_wait { self.directory.update_later(weigh) } else { self.directory.update(weigh) }
    }

    /// Follows `peer` from `known` to the claimant's address if the rule allows, and returns whether it
    /// is now known there. The incumbent has been asked only if the claim `is_contested`.
    pub(super) fn weigh_move(
        &self,
        state: &mut State,
        (peer, known): (PublicKey, Location),
        (claimant, incumbent): (SelfReport, Option<SelfReport>),
        is_contested: bool,
    ) -> bool {
        let SelfReport { rank, named: address } = claimant;
        let has_left =
            incumbent.map_or(is_contested, |it| match it.rank.instance == rank.instance {
                // One node answers at both. If it names the new address at the old, that only passes calls on.
                true => it.named == address,
                false => rank.outranks(it.rank),
            });
        let Some(now) = state.location(&peer) else { return false };
        let holds = rank.takeover > now.takeover || has_left && now.address == known.address;
        if holds && state.is_news(peer, address) {
            state.set_location(peer, Location { address, takeover: rank.takeover });
            self.reports.lock().note_followed(&peer);
        }
        holds || now.address == address
    }

    /// What the node at `address` says, if it has `member`'s key and is no spare.
    pub(super) async fn answers(
        &self,
        member: PublicKey,
        address: SocketAddr,
        greeting_role: GreetingRole,
    ) -> Option<Greeting> {
        self.greet(member, address, greeting_role)
            .await
            .ok()
            .filter(|reply| reply.role != Role::Spare)
    }

    pub(super) async fn greet(
        &self,
        peer: PublicKey,
        address: SocketAddr,
        greeting_role: GreetingRole,
    ) -> io::Result<Greeting> {
        let patience = match greeting_role {
            GreetingRole::Challenge(_) | GreetingRole::Glance | GreetingRole::Peek => {
                Patience::Brief
            }
            _ => Patience::Full,
        };
        let used = OnceLock::new();
        let speak = |ends| {
            self.greeting(peer, *used.get_or_init(|| ends), greeting_role, peer, (self.tip)())
        };
        let reply = self.wire.exchange(Holder { key: peer, address }, patience, &speak).await?;
        if let Some(ends) = used.get().filter(|_| self.directory.address.ip().is_unspecified()) {
            self.directory.update_later(|state| state.note_source(ends.local, reply.sees_you_at));
        }
        self.note(peer, address, &reply);
        if reply.role != Role::Spare {
            self.directory
                .views
                .note(peer, reply.credentials.as_ref().and_then(|it| it.view.clone()));
        }
        let last_move = reply.last_move_of(&self.directory.state().member);
        self.note_report(peer, last_move, matches!(greeting_role, GreetingRole::Canvass(_)));
        Ok(reply)
    }

    /// Keeps what another member's answer says of the last takeover of this node's key.
    pub(super) fn note_report(
        &self,
        peer: PublicKey,
        told: Option<(SocketAddr, u64)>,
        is_vote: bool,
    ) {
        let now = (self.directory.clock)();
        self.directory.update(|state| {
            // A new node inherits on one peer's report, so until it is settled only those drawn count.
            let is_peer = peer != state.member && state.location(&peer).is_some();
            if is_peer
                && (is_vote || state.tenure.since > BY_A_MINORITY)
                && state.role != Role::Spare
            {
                // No later than now, or a liar could give this node a takeover that none can follow.
                let told = told.map(|it| Location { address: it.0, takeover: it.1.min(now) });
                state.note_report(peer, told);
            }
        });
    }

    /// Answers a greeting or a call for records. An unlisted key gets no greeting, unless it is a spare whose primary has moved.
    pub async fn welcome(self: &Arc<Self>, connection: Connection) -> io::Result<()> {
        if connection.protocol == super::Protocol::Records {
            return self.serve_records(connection).await;
        } else if connection.protocol == super::Protocol::Upstream {
            return self.directory.welcome_observer(connection).await;
        }
        let (peer, ends, version) = (connection.key, connection.ends, connection.version);
        let (mut sender, mut receiver) = connection.split::<Greeting, Greeting>();
        let mut answer = self.answer(peer, ends, receiver.receive().await?.0).await?;
        if let Some(credentials) =
            answer.credentials.as_mut().filter(|_| version >= Greeting::VIEW_SINCE)
        {
            credentials.view = self.directory.views.own_view();
        }
        sender.send(&answer).await.map(drop)
    }

    pub(super) async fn answer(
        self: &Arc<Self>,
        peer: PublicKey,
        ends: Ends,
        call: Greeting,
    ) -> io::Result<Greeting> {
        let member = PublicKey(call.member);
        if !self.directory.admits(&peer) {
            if call.role != Role::Spare || !self.is_spare_of_moved(peer, member).await {
                return Err(io::ErrorKind::PermissionDenied.into());
            }
            let answer = self.greeting(peer, ends, GreetingRole::Answer(None), member, call.slot);
            return Ok(Greeting { moves: Vec::new(), credentials: None, ..answer });
        }
        let address = call.address(ends.remote);
        self.note(peer, address, &call);
        self.note_call_of(peer);
        self.directory.state().note_caller(&peer);
        if call.instance != self.directory.state().instance {
            self.take_claim(peer, address, &call, ends);
        }
        let asked = call.postscript.and_then(|it| it.spares.first().copied()).map(PublicKey);
        let mut answer = self.greeting(peer, ends, GreetingRole::Answer(asked), member, call.slot);
        let proof = call.credentials.and_then(|it| self.proof_for(peer, &it, &answer));
        answer.credentials.iter_mut().for_each(|it| it.proof = proof);
        Ok(answer)
    }

    /// The proof that a call asks for: this node's own, or that of the caller's rival.
    fn proof_for(
        &self,
        peer: PublicKey,
        call: &Credentials,
        answer: &Greeting,
    ) -> Option<RankProof> {
        let Some(nonce) = call.rivals_nonce else {
            let (nonce, proof) = *self.proofs.lock().get(&peer)?;
            return (call.nonce == Some(nonce)).then_some(proof);
        };
        let endpoint = self.directory.endpoint();
        let is_member = answer.role != Role::Spare && answer.member == endpoint.identity().0;
        is_member.then(|| RankProof::new(answer.rank(), nonce, &endpoint))
    }

    /// Only a primary knows its spares, so it is asked. A spare that is turned away asks again.
    async fn is_spare_of_moved(&self, key: PublicKey, primary: PublicKey) -> bool {
        let moved_to = {
            let state = self.directory.state();
            state.moves.get(&primary).filter(|_| primary != state.member).map(|at| at.address)
        };
        let is_due = || self.inquiries.lock().admit(key, primary, Instant::now());
        let Some(address) = moved_to.filter(|_| is_due()) else { return false };
        let reply = self.answers(primary, address, GreetingRole::Inquiry(key)).await;
        reply.and_then(|it| it.postscript).is_some_and(|it| it.spares.is_empty())
    }

    fn take_claim(
        self: &Arc<Self>,
        peer: PublicKey,
        address: SocketAddr,
        call: &Greeting,
        ends: Ends,
    ) {
        let is_probe = call.postscript.as_ref().is_some_and(|it| it.is_probe);
        // Only if the answer names another address than the one probed must this node greet back.
        let own_ip = self.directory.state().membership.advertised_ip.unwrap_or(ends.local);
        let greets_back = is_probe && call.sees_you_at != own_ip;
        let Credentials { nonce, had_votes, .. } = call.credentials.clone().unwrap_or_default();
        let (is_news, has_won) = self.directory.update(|state| {
            let is_member = peer == state.identity() && state.role != Role::Spare;
            let is_claim = matches!(call.role, Role::Member { .. });
            (is_claim && state.is_news(peer, address), is_member && !is_claim)
        });
        if call.role == Role::Spare && !is_probe {
            self.take_follower(Holder { key: peer, address }, call);
        }
        if has_won && had_votes {
            self.announce();
        }
        let claimed = Location { address, takeover: call.role.takeover() };
        if (is_news || greets_back) && self.claims.lock().admit(peer, claimed, Instant::now()) {
            let (this, permit) = (self.clone(), self.checks.lock().take(peer, 1));
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    holds = this.check_claim(peer, claimed, nonce) => if holds && is_news {
                        this.claims.lock().note_move(&peer);
                    },
                    _ = permit => {}
                }
            });
        }
    }

    /// A spare is sent the whole stream, so a new address must first show that the caller is there.
    fn take_follower(
        self: &Arc<Self>,
        follower @ Holder { key, address }: Holder,
        call: &Greeting,
    ) {
        let is_new = self.directory.update(|state| {
            let may_follow = call.member == state.member.0 && state.has_spare(&key);
            let is_known = state.has_follower(follower);
            if may_follow && is_known {
                state.renew_lease(follower);
            }
            may_follow && !is_known
        });
        if is_new
            && self.claims.lock().admit(key, Location { address, takeover: 0 }, Instant::now())
        {
            let (this, instance) = (self.clone(), call.instance);
            tokio::spawn(async move {
                let reply = this.greet(key, address, GreetingRole::Probe).await;
                if reply.is_ok_and(|it| it.instance == instance) {
                    this.directory.update(|state| state.renew_lease(follower));
                    this.claims.lock().note_move(&key);
                } else {
                    this.directory.update(|state| state.note_unreached(follower));
                }
            });
        }
    }

    /// Keeps what any greeting tells of the peer at `address`, and gives way if that outranks this node.
    fn note(&self, peer: PublicKey, address: SocketAddr, theirs: &Greeting) {
        self.directory.update(|state| {
            if state.location(&peer).is_none() {
                return;
            }
            if let Role::Member { takeover } = theirs.role {
                state.note_takeover(peer, address, takeover);
                let is_rival = peer == state.identity() && state.role != Role::Spare;
                if is_rival && state.loses_to(theirs.rank()) {
                    state.step_down(takeover);
                    state.membership.last_seen.insert(peer, address);
                    self.directory.role_changed.notify_one();
                }
                if let Some(postscript) = &theirs.postscript
                    && (peer, Role::Spare) == (state.member, state.role)
                {
                    state.fellow_spares =
                        postscript.spares.iter().map(|it| PublicKey(*it)).collect();
                }
                if let Some(credentials) = &theirs.credentials {
                    self.inquiries.lock().note_spares(peer, &credentials.spare_prefixes);
                }
            }
            let (list, slot) = (&state.membership.list, theirs.slot);
            if theirs.stakes == list.fingerprint(slot..=slot) {
                state.differing.remove(&peer);
            } else if !state.is_list_in_flux() {
                state.differing.insert(peer);
            }
        });
    }

    /// What this node says to `peer`, who has or follows `member`.
    fn greeting(
        &self,
        peer: PublicKey,
        ends: Ends,
        greeting_role: GreetingRole,
        member: PublicKey,
        slot: u64,
    ) -> Greeting {
        let state = &mut *self.directory.state();
        let mut moves = Vec::new();
        if matches!(greeting_role, GreetingRole::Answer(_)) {
            let own = state.move_to_report(&member);
            let State { moves: known, rng, .. } = state;
            let others =
                known.iter().filter(|it| *it.0 != member && it.1.address != crate::Peer::UNKNOWN);
            let mut told = others.choose_multiple(rng, MOST_MOVES_TOLD - 1);
            told.shuffle(rng);
            told.extend(own.iter().map(|at| (&member, at)));
            moves.extend(told.into_iter().map(|(key, at)| (key.0, at.address, at.takeover)));
            let names_no_peer = moves.iter().all(|it| it.0 == member.0);
            if member == state.member && names_no_peer && !state.membership.is_open() {
                moves.push(HAS_LIST);
            }
        }
        let is_probe = matches!(
            greeting_role,
            GreetingRole::Probe | GreetingRole::Glance | GreetingRole::Peek
        );
        let is_call = !is_probe && !matches!(greeting_role, GreetingRole::Answer(_));
        let inside = state.inside_address(ends).filter(|_| peer == state.member);
        let named_ip = inside.map(|at| at.ip()).or(state.membership.advertised_ip);
        let postscript = Some(Postscript {
            // A source can be trusted only if this node knows who took its call.
            ip: named_ip.or((!is_call).then_some(ends.local)),
            is_probe,
            spares: match greeting_role {
                GreetingRole::Inquiry(key) => vec![key.0],
                _ if state.has_spare(&peer) => {
                    state.spares().take(MOST_SPARES_TOLD).map(|key| key.0).collect()
                }
                GreetingRole::Answer(Some(key)) if !state.has_spare(&key) => vec![key.0],
                _ => Vec::new(),
            },
        });
        let rank = state.rank();
        let credentials = Some(Credentials {
            since: rank.since,
            stands_in_for: rank.stands_in_for,
            had_votes: state.tenure.had_votes || state.tenure.has_told_all,
            nonce: if let GreetingRole::Canvass(nonce) = greeting_role {
                Some(nonce)
            } else {
                None
            },
            rivals_nonce: if let GreetingRole::Challenge(nonce) = greeting_role {
                nonce
            } else {
                None
            },
            proof: None,
            spare_prefixes: state.spares().take(MOST_SPARES_TOLD).map(prefix).collect(),
            view: None,
        });
        Greeting {
            instance: rank.instance,
            role: match state.role {
                Role::Spare => Role::Spare,
                _ if greeting_role == GreetingRole::Peek => Role::Spare,
                _ => Role::Member { takeover: rank.takeover },
            },
            member: state.member.0,
            port: inside.unwrap_or(self.directory.address).port(),
            slot,
            stakes: state.membership.list.fingerprint(slot..=slot),
            sees_you_at: ends.remote,
            knows_you_at: state.location(&member).map(|at| at.address),
            moves,
            postscript,
            credentials,
        }
    }
}
