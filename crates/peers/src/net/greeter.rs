//! Finds members that have moved, and settles which of two nodes with one key is the member.
//!
//! A greeting is one short connection with one [`Greeting`] each way. A member greets a random peer
//! every few seconds, and every peer once it learns that they look for it elsewhere. A spare greets
//! the member that it follows, and asks others only where that member has gone.
//!
//! A node follows a member to a new address only after calling that address and hearing the key
//! proved there. It leaves an address that still answers only for a higher takeover. A member can
//! name no address but the one that it calls from, so it can't aim fragments at anyone else.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::{OptionFuture, join_all, select_ok};
use futures_util::{StreamExt, stream};
use keelway_signature::PublicKey;
use parking_lot::Mutex;
use rand::seq::{IteratorRandom, SliceRandom};
use tokio::time::{Instant, sleep, timeout};

use super::directory::{Directory, Location, Role};
use super::permits::Permits;
use super::tls::{Connection, Protocol};
use crate::message::Message;

/// Between a member's greetings, and between those of a spare or of a node that has heard nobody.
const MEMBER_ROUND: Duration = Duration::from_secs(3);
const SHORT_ROUND: Duration = Duration::from_millis(500);
/// An address that accepts no connection in this time does not answer. The kernel resends a lost
/// SYN only after a second, so a second try starts meanwhile.
const CONNECT_TIME: Duration = Duration::from_millis(600);
const SECOND_TRY_AFTER: Duration = Duration::from_millis(200);
const GREETING_TIME: Duration = Duration::from_secs(3);
/// A joining node asks this many, so that dead or lying peers don't delay it.
const FIRST_GREETINGS: usize = 3;
const ANNOUNCEMENTS_AT_ONCE: usize = 128;
/// Doubles each time, or a lying peer could have this node call everyone again and again.
const FIRST_ANNOUNCEMENT_GAP: Duration = Duration::from_secs(2);
const CHECKS_AT_ONCE: usize = 128;
/// After a claim that did not hold, the same member's next one is ignored for this long.
const CLAIM_GAP: Duration = Duration::from_secs(5);
const MOST_MOVES_TOLD: usize = 32;

/// A member's key, its new address, and its takeover.
type Move = ([u8; 32], SocketAddr, u64);

/// What each end of a greeting says.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Greeting {
    /// Random for each run.
    pub instance: u64,
    /// The speaker's role.
    pub role: Role,
    /// The listed identity that the speaker has or follows.
    pub member: [u8; 32],
    /// The speaker's port, at the IP address that the connection shows.
    pub port: u16,
    /// The caller's tip.
    pub slot: u64,
    /// The speaker's fingerprint of the stakes from `slot` on.
    pub stakes: u64,
    /// The other end's IP address, as the speaker sees it.
    pub sees_you_at: IpAddr,
    /// In an answer: where the speaker looks for the caller's `member`.
    pub knows_you_at: Option<SocketAddr>,
    /// Some moves that the speaker has followed. Nodes that restarted,
    /// or moved at the same time, have no other way to hear of them.
    pub moves: Vec<Move>,
}

impl Message for Greeting {
    const MAX_BYTES: usize = 4 << 10;

    fn is_valid(&self) -> bool {
        self.moves.len() <= MOST_MOVES_TOLD
    }
}

pub(super) struct Greeter {
    directory: Arc<Directory>,
    tip: Box<dyn Fn() -> u64 + Send + Sync>,
    /// For each listed member, when its next claim is checked.
    next_claim: Mutex<HashMap<PublicKey, Instant>>,
    checks: Mutex<Permits<PublicKey>>,
    announced: Mutex<Option<Announcement>>,
}

/// The last time that this node greeted everyone.
#[derive(Clone, Copy)]
struct Announcement {
    role: Role,
    at: Instant,
    gap: Duration,
}

impl Greeter {
    pub fn new(directory: Arc<Directory>, tip: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        let (next_claim, announced) = Default::default();
        let checks = Mutex::new(Permits::new(CHECKS_AT_ONCE));
        Self { directory, tip: Box::new(tip), next_claim, checks, announced }
    }

    /// Greets for as long as it is polled.
    pub async fn run(self: &Arc<Self>) {
        loop {
            self.directory.update(|state| state.end_lapsed_leases());
            tokio::select! {
                () = self.round() => {}
                () = self.directory.role_changed.notified() => {}
            }
        }
    }

    async fn round(self: &Arc<Self>) {
        if let Some((member, address)) = self.directory.following() {
            if self.answers(member, address).await.is_none() {
                self.look_for(member).await;
            }
            return sleep(SHORT_ROUND).await;
        }
        let (me, role, list) = {
            let state = self.directory.state();
            (state.identity(), state.role, state.membership.list.clone())
        };
        if matches!(role, Role::Member { takeover: 1.. })
            && self.announced.lock().is_none_or(|last| last.role != role)
        {
            self.announce();
        }
        let asked = self.random_peers(if role == Role::Joining { FIRST_GREETINGS } else { 1 });
        let check_in = join_all(asked.into_iter().map(|peer| self.check_in(peer)));
        // A node that was restarted at the listed address is told where the member is now.
        let left = list.find(&me).map(|me| me.address).filter(|listed| {
            self.directory.state().location(&me).is_some_and(|at| at.address != *listed)
        });
        let look_back = OptionFuture::from(left.map(|left| self.greet(me, left)));
        tokio::join!(check_in, look_back);
        let role = self.directory.state().role;
        sleep(if matches!(role, Role::Member { .. }) { MEMBER_ROUND } else { SHORT_ROUND }).await;
    }

    /// A spare with the member's own key joins in its place. Any other asks where it has gone.
    async fn look_for(&self, member: PublicKey) {
        if member == self.directory.identity() {
            return self.directory.update(|state| {
                if state.role == Role::Spare {
                    state.set_role(Role::Joining);
                }
            });
        }
        let ask = async |peer| {
            let at = self.directory.state().location(&peer)?;
            let address = self.greet(peer, at.address).await.ok()?.knows_you_at?;
            Some(self.follow_move((member.0, address, 0)).await)
        };
        join_all(self.random_peers(FIRST_GREETINGS).into_iter().map(ask)).await;
    }

    fn random_peers(&self, count: usize) -> Vec<PublicKey> {
        let state = self.directory.state();
        let peers = state.membership.list.peers().iter().map(|peer| peer.identity);
        peers.filter(|peer| *peer != state.member).choose_multiple(&mut rand::rng(), count)
    }

    /// Greets `peer`, and acts on what it knows of this node and of others.
    async fn check_in(self: &Arc<Self>, peer: PublicKey) {
        let Some(at) = self.directory.state().location(&peer) else { return };
        let Ok(reply) = self.greet(peer, at.address).await else { return };
        let (me, own) = (self.directory.identity(), self.directory.address);
        let here = SocketAddr::new(reply.sees_you_at, own.port());
        let elsewhere = reply.knows_you_at.filter(|known| ![here, own].contains(known));
        // Behind a NAT, the node that answers there may be this one.
        let rival = match elsewhere {
            Some(address) => self.answers(me, address).await.map(|rival| (address, rival)),
            None => None,
        };
        let is_sought_elsewhere = elsewhere.is_some()
            && rival.as_ref().is_none_or(|(_, it)| it.instance != self.directory.instance);
        let is_member = self.directory.update(|state| {
            if let Some((address, rival)) = rival.filter(|_| is_sought_elsewhere)
                && takeover_of(rival.role) >= takeover_of(state.role)
            {
                tracing::warn!(%address, "another node has this identity; following it as a spare");
                state.set_location(me, Location { address, takeover: takeover_of(rival.role) });
                state.set_role(Role::Spare);
            } else if state.role == Role::Joining {
                state.set_role(Role::Member { takeover: 0 });
            }
            let is_member = state.role != Role::Spare;
            if is_member {
                let address = reply.knows_you_at.filter(|_| !is_sought_elsewhere).unwrap_or(here);
                state.set_location(me, Location { address, takeover: takeover_of(state.role) });
            }
            is_member
        });
        if is_member && is_sought_elsewhere {
            self.announce();
        }
        // Only now, so that each member that is called hears this node's own claim.
        tokio::spawn(self.clone().follow_moves(reply.moves));
    }

    /// Greets every peer in the background, the largest stakes first, unless it just did.
    fn announce(self: &Arc<Self>) {
        let (state, now, slot) = (self.directory.state(), Instant::now(), (self.tip)());
        let mut announced = self.announced.lock();
        let gap = match announced.filter(|last| last.role == state.role) {
            Some(last) if now < last.at + last.gap => return,
            Some(last) => last.gap * 2,
            None => FIRST_ANNOUNCEMENT_GAP,
        };
        *announced = Some(Announcement { role: state.role, at: now, gap });
        let mut peers: Vec<_> = state.membership.list.peers().iter().collect();
        // The node that had this identity comes first.
        peers.sort_by_key(|peer| Reverse((peer.identity == state.member, peer.stake_at(slot))));
        let at = |key| Some((key, state.location(&key)?.address));
        let peers: Vec<_> = peers.iter().filter_map(|peer| at(peer.identity)).collect();
        let this = self.clone();
        tokio::spawn(async move {
            let greet = async |(peer, address)| drop(this.greet(peer, address).await);
            stream::iter(peers).for_each_concurrent(ANNOUNCEMENTS_AT_ONCE, greet).await;
        });
    }

    /// It checks one move, then two, and so on, and stops when one does not hold. So a liar gets at
    /// most one more call made than the news that it gave.
    async fn follow_moves(self: Arc<Self>, mut moves: Vec<Move>) {
        moves.retain(|reported| self.is_news(reported));
        let mut followed = 0;
        while followed < moves.len() {
            let next = &moves[followed..moves.len().min(2 * followed + 1)];
            if join_all(next.iter().map(|next| self.follow_move(*next))).await.contains(&false) {
                return;
            }
            followed += next.len();
        }
    }

    fn is_news(&self, &(key, address, _): &Move) -> bool {
        let (state, member) = (self.directory.state(), PublicKey(key));
        member != state.identity()
            && state.location(&member).is_some_and(|at| at.address != address)
    }

    /// Returns false if the move is news and does not hold.
    async fn follow_move(&self, reported @ (key, address, takeover): Move) -> bool {
        !self.is_news(&reported)
            || self.check_claim(PublicKey(key), Location { address, takeover }).await
    }

    /// Moves `member` to the claimed address if it may, and returns whether it did.
    async fn check_claim(&self, member: PublicKey, claimed: Location) -> bool {
        let Some(known) = self.directory.state().location(&member) else { return false };
        let has_left = async {
            claimed.takeover <= known.takeover
                && self.answers(member, known.address).await.is_none()
        };
        let (reply, has_left) = tokio::join!(self.greet(member, claimed.address), has_left);
        let Ok(Greeting { role: Role::Member { takeover }, .. }) = reply else { return false };
        self.directory.update(|state| {
            let Some(now) = state.location(&member) else { return false };
            let holds = takeover > now.takeover
                || has_left && now == known
                || now.address == claimed.address;
            if holds {
                state.set_location(member, Location { takeover, ..claimed });
            }
            holds
        })
    }

    /// What the node at `address` says, if it has `member`'s key and is no spare.
    async fn answers(&self, member: PublicKey, address: SocketAddr) -> Option<Greeting> {
        self.greet(member, address).await.ok().filter(|reply| reply.role != Role::Spare)
    }

    async fn greet(&self, peer: PublicKey, address: SocketAddr) -> io::Result<Greeting> {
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
            let (mut sender, mut receiver) = connection.split::<Greeting, Greeting>();
            sender.send(&self.greeting(peer, address.ip(), (self.tip)(), Vec::new())).await?;
            receiver.receive().await
        };
        let (reply, _) = timeout(GREETING_TIME, exchange).await??;
        self.note(peer, address, &reply);
        Ok(reply)
    }

    /// Answers a greeting. An unlisted key learns only where members are, and only as a spare.
    pub async fn welcome(self: &Arc<Self>, connection: Connection, from: IpAddr) -> io::Result<()> {
        let (peer, from) = (connection.key, from.to_canonical());
        let (mut sender, mut receiver) = connection.split::<Greeting, Greeting>();
        let (call, _) = receiver.receive().await?;
        if call.role != Role::Spare && !self.directory.admits(&peer) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let address = SocketAddr::new(from, call.port);
        self.note(peer, address, &call);
        if call.instance != self.directory.instance {
            self.take_claim(peer, address, call.role);
        }
        let mut moves: Vec<_> = {
            let state = self.directory.state();
            let moves = state.moves.iter().map(|(key, at)| (key.0, at.address, at.takeover));
            moves.choose_multiple(&mut rand::rng(), MOST_MOVES_TOLD)
        };
        moves.shuffle(&mut rand::rng());
        sender.send(&self.greeting(PublicKey(call.member), from, call.slot, moves)).await.map(drop)
    }

    fn take_claim(self: &Arc<Self>, peer: PublicKey, address: SocketAddr, role: Role) {
        let claimed = Location { address, takeover: takeover_of(role) };
        let is_news = self.directory.update(|state| match role {
            Role::Spare if state.has_spare(&peer) => {
                state.renew_lease(address);
                false
            }
            // It has this node's own key, so its word is enough.
            Role::Member { takeover } if peer == state.identity() => {
                if state.role == Role::Spare || takeover > takeover_of(state.role) {
                    state.set_location(peer, claimed);
                    if state.role != Role::Spare {
                        tracing::warn!(%address, "another node took this identity over; following it");
                        state.set_role(Role::Spare);
                        self.directory.role_changed.notify_one();
                    }
                }
                false
            }
            Role::Member { .. } => state.location(&peer).is_some_and(|at| at.address != address),
            Role::Joining | Role::Spare => false,
        });
        let (mut next_claim, now) = (self.next_claim.lock(), Instant::now());
        next_claim.retain(|_, next| *next > now);
        if is_news && !next_claim.contains_key(&peer) {
            next_claim.insert(peer, now + CLAIM_GAP);
            let (this, permit) = (self.clone(), self.checks.lock().take(peer, 1));
            tokio::spawn(async move {
                tokio::select! {
                    has_moved = this.check_claim(peer, claimed) => if has_moved {
                        this.next_claim.lock().remove(&peer);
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
            if let Role::Member { takeover } = theirs.role
                && known.address == address
            {
                state.set_location(peer, Location { address, takeover });
            }
            if theirs.stakes == state.membership.list.fingerprint(theirs.slot) {
                state.differing.remove(&peer);
            } else {
                state.differing.insert(peer);
            }
        });
    }

    fn greeting(
        &self,
        peer: PublicKey,
        sees_you_at: IpAddr,
        slot: u64,
        moves: Vec<Move>,
    ) -> Greeting {
        let state = self.directory.state();
        Greeting {
            instance: self.directory.instance,
            role: state.role,
            member: state.member.0,
            port: self.directory.address.port(),
            slot,
            stakes: state.membership.list.fingerprint(slot),
            sees_you_at,
            knows_you_at: state.location(&peer).map(|at| at.address),
            moves,
        }
    }
}

fn takeover_of(role: Role) -> u64 {
    if let Role::Member { takeover } = role { takeover } else { 0 }
}
