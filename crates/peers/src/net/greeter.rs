//! Exchanges greetings, each on a short connection of its own, and follows members that move.
//!
//! One rule says where a member is. An address counts once the member has named it in a greeting,
//! and has proved its key there when called. A node leaves an address that still answers as the
//! member only for a later takeover. What other peers report only tells it where to ask.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, select_ok};
use keelway_signature::PublicKey;
use parking_lot::Mutex;
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::{Instant, sleep, timeout};

use super::claims::Claims;
use super::directory::{Directory, Location, Role};
use super::greeting::{Greeting, MOST_MOVES_TOLD, MOST_SPARES_TOLD, Move, Postscript};
use super::pacing::ReportTimes;
use super::permits::Permits;
use super::standing::Announcement;
use super::tls::{Connection, Ends, Protocol};

/// An address that accepts no connection in this time does not answer. The kernel resends a lost
/// SYN only after a second, so a second try starts meanwhile.
const CONNECT_TIME: Duration = Duration::from_millis(600);
const SECOND_TRY_AFTER: Duration = Duration::from_millis(200);
const GREETING_TIME: Duration = Duration::from_secs(3);
const CHECKS_AT_ONCE: usize = 128;
/// Anyone can pose as a spare, so this bounds the calls that strangers make this node place.
const INQUIRY_GAP: Duration = Duration::from_millis(100);

/// Which end of a greeting this node is, and why.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Speech {
    /// It calls an address that the list or the peer itself has named.
    Call,
    /// It calls an address that a third party has reported, and which may pass the connection on.
    Probe,
    /// It asks a member whether this key is its spare.
    Inquiry(PublicKey),
    /// It answers a call, which may have been an inquiry about a key.
    Answer(Option<PublicKey>),
}

/// One node's greetings.
pub struct Greeter {
    pub(super) directory: Arc<Directory>,
    pub(super) tip: Box<dyn Fn() -> u64 + Send + Sync>,
    pub(super) announced: Mutex<Option<Announcement>>,
    claims: Mutex<Claims>,
    reports: Mutex<ReportTimes>,
    checks: Mutex<Permits<PublicKey>>,
    next_inquiry: Mutex<Instant>,
}

impl Greeter {
    /// Peers compare their stakes from the `tip` on.
    pub fn new(directory: Arc<Directory>, tip: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        let (claims, reports, announced) = Default::default();
        let checks = Mutex::new(Permits::new(CHECKS_AT_ONCE));
        let next_inquiry = Mutex::new(Instant::now());
        Self { directory, tip: Box::new(tip), announced, claims, reports, checks, next_inquiry }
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
        let Some(reply) = self.answers(member, address, Speech::Probe).await else { return false };
        let claimed = Location { address, takeover: reply.role.takeover() };
        reply.address(address.ip()) == address
            && self.follow_if_proved(member, claimed, async { Some(reply) }).await
    }

    /// Calls `peer` at an address that it has named, and returns whether it is now known there.
    async fn check_claim(&self, peer: PublicKey, claimed: Location) -> bool {
        let proof = self.answers(peer, claimed.address, Speech::Call);
        self.follow_if_proved(peer, claimed, proof).await
    }

    /// `proof` is what `peer` answers at the claimed address. The known one is tried meanwhile.
    async fn follow_if_proved(
        &self,
        peer: PublicKey,
        claimed: Location,
        proof: impl Future<Output = Option<Greeting>>,
    ) -> bool {
        let known = self.directory.state().location(&peer);
        let has_left = async {
            let Some(known) = known.filter(|it| claimed.takeover <= it.takeover) else {
                return false;
            };
            self.answers(peer, known.address, Speech::Call).await.is_none()
        };
        let (reply, has_left) = tokio::join!(proof, has_left);
        let Some(takeover) = reply.map(|reply| reply.role.takeover()) else { return false };
        self.directory.update(|state| {
            let Some(now) = state.location(&peer) else { return false };
            let holds = takeover > now.takeover || has_left && Some(now) == known;
            if holds && state.is_news(peer, claimed.address) {
                state.set_location(peer, Location { takeover, ..claimed });
                self.reports.lock().note_followed(&peer);
            }
            holds || now.address == claimed.address
        })
    }

    /// What the node at `address` says, if it has `member`'s key and is no spare.
    pub(super) async fn answers(
        &self,
        member: PublicKey,
        address: SocketAddr,
        speech: Speech,
    ) -> Option<Greeting> {
        self.greet(member, address, speech).await.ok().filter(|reply| reply.role != Role::Spare)
    }

    pub(super) async fn greet(
        &self,
        peer: PublicKey,
        address: SocketAddr,
        speech: Speech,
    ) -> io::Result<Greeting> {
        let endpoint = &self.directory.endpoint();
        let dial = |delay| {
            Box::pin(async move {
                sleep(delay).await;
                endpoint.dial(address).await
            })
        };
        let mut tries = [dial(Duration::ZERO), dial(SECOND_TRY_AFTER)];
        let stream = timeout(CONNECT_TIME, select_ok(&mut tries)).await??.0;
        drop(tries);
        let exchange = async {
            let connection = endpoint.open(stream, peer, Protocol::Greeting).await?;
            let ends = connection.ends;
            let (mut sender, mut receiver) = connection.split::<Greeting, Greeting>();
            sender.send(&self.greeting(peer, ends, speech, peer, (self.tip)())).await?;
            receiver.receive().await
        };
        let (reply, _) = timeout(GREETING_TIME, exchange).await??;
        self.note(peer, address, &reply);
        Ok(reply)
    }

    /// Answers a greeting. An unlisted key gets no answer, unless it is a spare whose primary has moved.
    pub async fn welcome(self: &Arc<Self>, connection: Connection) -> io::Result<()> {
        let (peer, ends) = (connection.key, connection.ends);
        let (mut sender, mut receiver) = connection.split::<Greeting, Greeting>();
        let (call, _) = receiver.receive().await?;
        let member = PublicKey(call.member);
        if !self.directory.admits(&peer) {
            if call.role != Role::Spare || !self.is_spare_of_moved(peer, member).await {
                return Err(io::ErrorKind::PermissionDenied.into());
            }
            let answer = self.greeting(peer, ends, Speech::Answer(None), member, call.slot);
            return sender.send(&Greeting { moves: Vec::new(), ..answer }).await.map(drop);
        }
        let address = call.address(ends.remote);
        self.note(peer, address, &call);
        self.announced.lock().iter_mut().for_each(|it| it.note_call_of(peer));
        if call.instance != self.directory.instance {
            self.take_claim(peer, address, &call, ends);
        }
        let asked = call.postscript.and_then(|it| it.spares.first().copied()).map(PublicKey);
        let answer = self.greeting(peer, ends, Speech::Answer(asked), member, call.slot);
        sender.send(&answer).await.map(drop)
    }

    /// Only a primary knows its spares, so it is asked. A spare that is turned away asks again.
    async fn is_spare_of_moved(&self, key: PublicKey, primary: PublicKey) -> bool {
        let moved_to = {
            let state = self.directory.state();
            state.moves.get(&primary).filter(|_| primary != state.member).map(|at| at.address)
        };
        let (Some(address), now) = (moved_to, Instant::now()) else { return false };
        {
            let mut next = self.next_inquiry.lock();
            if now < *next {
                return false;
            }
            *next = now + INQUIRY_GAP;
        }
        let reply = self.answers(primary, address, Speech::Inquiry(key)).await;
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
        let is_news = self.directory.update(|state| {
            if call.role == Role::Spare && call.member == state.member.0 && !is_probe {
                state.renew_lease(peer, address);
            }
            matches!(call.role, Role::Member { .. }) && state.is_news(peer, address)
        });
        let claimed = Location { address, takeover: call.role.takeover() };
        if (is_news || greets_back) && self.claims.lock().admit(peer, claimed, Instant::now()) {
            let (this, permit) = (self.clone(), self.checks.lock().take(peer, 1));
            tokio::spawn(async move {
                tokio::select! {
                    holds = this.check_claim(peer, claimed) => if holds && is_news {
                        this.claims.lock().note_move(&peer);
                    },
                    _ = permit => {}
                }
            });
        }
    }

    /// Keeps what any greeting tells of the peer at `address`.
    fn note(&self, peer: PublicKey, address: SocketAddr, theirs: &Greeting) {
        self.directory.update(|state| {
            let Some(known) = state.location(&peer) else { return };
            if let Role::Member { takeover } = theirs.role {
                if known.address == address && takeover > known.takeover {
                    state.set_location(peer, Location { address, takeover });
                }
                if peer == state.identity()
                    && state.role != Role::Spare
                    && takeover > state.takeover()
                {
                    state.step_down();
                    self.directory.role_changed.notify_one();
                }
                if let Some(postscript) = &theirs.postscript
                    && (peer, Role::Spare) == (state.member, state.role)
                {
                    state.fellow_spares =
                        postscript.spares.iter().map(|it| PublicKey(*it)).collect();
                }
            }
            let (list, slot) = (&state.membership.list, theirs.slot);
            if theirs.stakes == list.fingerprint(slot..=slot) {
                state.differing.remove(&peer);
            } else {
                state.differing.insert(peer);
            }
        });
    }

    /// What this node says to `peer`, who has or follows `member`.
    fn greeting(
        &self,
        peer: PublicKey,
        ends: Ends,
        speech: Speech,
        member: PublicKey,
        slot: u64,
    ) -> Greeting {
        let (state, rng) = (self.directory.state(), &mut rand::rng());
        let mut moves = Vec::new();
        if matches!(speech, Speech::Answer(_)) {
            moves = state
                .moves
                .iter()
                .filter(|it| *it.0 != member)
                .choose_multiple(rng, MOST_MOVES_TOLD - 1);
            moves.shuffle(rng);
            moves.extend(state.moves.get_key_value(&member));
        }
        let is_call = matches!(speech, Speech::Call | Speech::Inquiry(_));
        let postscript = Some(Postscript {
            // A source can be trusted only if this node knows who took its call.
            ip: state.membership.advertised_ip.or((!is_call).then_some(ends.local)),
            is_probe: speech == Speech::Probe,
            spares: match speech {
                Speech::Inquiry(key) => vec![key.0],
                _ if state.has_spare(&peer) => {
                    state.spares().take(MOST_SPARES_TOLD).map(|key| key.0).collect()
                }
                Speech::Answer(Some(key)) if !state.has_spare(&key) => vec![key.0],
                _ => Vec::new(),
            },
        });
        Greeting {
            instance: self.directory.instance,
            role: if state.role == Role::Joining {
                Role::Member { takeover: 0 }
            } else {
                state.role
            },
            member: state.member.0,
            port: self.directory.address.port(),
            slot,
            stakes: state.membership.list.fingerprint(slot..=slot),
            sees_you_at: ends.remote,
            knows_you_at: state.location(&member).map(|at| at.address),
            moves: moves.into_iter().map(|(key, at)| (key.0, at.address, at.takeover)).collect(),
            postscript,
        }
    }
}
