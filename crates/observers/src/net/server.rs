//! The upstream's end of the connection.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::future::BoxFuture;
use keelway_fragment::Schedule;
use keelway_peers::Message;
use keelway_peers::net::{
    Appointment, Connection, Directory, ObserverServer, Permits, Receiver, Sender,
};
use keelway_pool::Queue;
use keelway_signature::PublicKey;
use keelway_types::Parameter;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::notifier::Notifier;
use super::places::Lease;
use super::{Host, Observing, UpstreamReport};
use crate::Quality;
use crate::address::may_refer;
use crate::leaders::{Leaders, MOST_PIECES, Piece};
use crate::message::{
    Ask, Beacon, Flow, Follow, MOST_REFERRALS, Refusal, TRAIL_CONTACTS, TRAIL_KEYS, Told, Trail,
    Welcome,
};

/// An observer that asks nothing for this long loses its place.
const IDLE_TIME: Duration = Duration::from_secs(5);
/// A piece of the schedule may take this long to cross a slow link and be stored.
pub(super) const PIECE_TIME: Duration = Duration::from_secs(60);
/// The least time between two answers on one connection.
const ANSWER_GAP: Duration = Duration::from_millis(20);
/// Work on the schedule takes one part in this many of one thread, for all observers together.
const SCHEDULE_WORK_ONE_IN: u32 = 4;
/// An observer stores its contacts whenever they change, so the same members are named for this long.
const CONTACTS_LAST: Duration = Duration::from_secs(60);
const WAITING_BYTES: usize = 2 * Told::MAX_BYTES;

pub(super) struct UpstreamServer<H> {
    node: Arc<Observing>,
    host: H,
    directory: Arc<Directory>,
    /// The schedule that was last seen, and how many there have been.
    revision: Mutex<(Weak<Schedule>, u64)>,
    /// The pieces of one revision. It is held during all work on the schedule.
    pieces: tokio::sync::Mutex<(u64, Vec<Piece>)>,
    /// For answers that wait to be read.
    waiting: Mutex<Permits<PublicKey>>,
    /// The two are apart, since anyone can be an observer that never answers.
    member_notifier: Notifier,
    observer_notifier: Notifier,
}

impl<H: Host> ObserverServer for UpstreamServer<H> {
    fn welcome(self: Arc<Self>, connection: Connection) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(async move {
            let (key, ip) = (connection.key, connection.remote_ip());
            let (mut sender, mut receiver) = connection.split::<Told, Ask>();
            let follow = match receiver.receive().await?.0 {
                Ask::Follow(follow) => follow,
                Ask::Way(keys) => {
                    let way = self.way_to(&keys, &key).filter(|&it| may_refer(ip, it));
                    return sender.send(&Told::Way(way)).await.map(drop);
                }
                Ask::Replacement(delegation) => {
                    let appointment = self.directory.endpoint().replacement_of(&delegation);
                    let appointment = match self.tells_addresses(&key) {
                        true => appointment,
                        false => appointment.and_then(Appointment::without_address),
                    };
                    return sender.send(&Told::Replacement(appointment)).await.map(drop);
                }
                Ask::Seek { keys, port, token } => {
                    self.pass_on(&keys, (key, SocketAddr::new(ip, port)), token);
                    return sender.send(&Told::Way(None)).await.map(drop);
                }
                Ask::Sought { by, at, beacon } => {
                    if let Some(places) = &self.node.places
                        && places.allow_key(&PublicKey(by))
                        && may_refer(ip, at)
                        && self.is_neighbour(key)
                    {
                        places.feed.post(beacon.to_bytes(), at);
                    }
                    return sender.send(&Told::Way(None)).await.map(drop);
                }
                _ => return Err(io::ErrorKind::InvalidData.into()),
            };
            let (address, version) = (SocketAddr::new(ip, follow.port), self.host.chain_version());
            let admitted = match &self.node.places {
                _ if key == self.directory.identity() => Err(Refusal::SameKey),
                _ if follow.chain_version.is_some_and(|it| it != version) => {
                    Err(Refusal::OtherChain(version))
                }
                Some(places) => places.admit(key, address, follow.ticket_key),
                None => Err(Refusal::FeedsNone),
            };
            match admitted {
                Ok((lease, lost)) => drop(tokio::spawn(async move {
                    tokio::select! {
                        _ = self.attend((key, address), lease, follow, (sender, receiver)) => {}
                        _ = lost => {}
                    }
                })),
                Err(refusal) => {
                    self.node.places.iter().for_each(|it| _ = it.refused.fetch_add(1, Relaxed));
                    sender.send(&Told::Refused(refusal, self.referrals(&follow, address))).await?;
                }
            }
            Ok(())
        })
    }
}

impl<H: Host> UpstreamServer<H> {
    /// It gets the directory's calls from observers until it is dropped.
    pub fn open(node: Arc<Observing>, host: H, directory: Arc<Directory>) -> Arc<Self> {
        let (revision, pieces, member_notifier, observer_notifier) = Default::default();
        let waiting = Mutex::new(Permits::new(WAITING_BYTES));
        let server = Arc::new(Self {
            node,
            host,
            directory,
            revision,
            pieces,
            waiting,
            member_notifier,
            observer_notifier,
        });
        server.directory.set_observer_server(Arc::downgrade(&server) as _);
        server
    }

    async fn attend(
        self: Arc<Self>,
        (key, address): (PublicKey, SocketAddr),
        lease: Lease,
        first: Follow,
        (mut sender, mut receiver): (Sender<Told>, Receiver<Ask>),
    ) -> io::Result<()> {
        let (mut ask, began, seed) = (Ask::Follow(first), Instant::now(), rand::random::<u64>());
        loop {
            let (next_answer, mut patience) = (Instant::now() + ANSWER_GAP, IDLE_TIME);
            let short_answer = match &ask {
                Ask::Follow(follow) => {
                    lease.renew(follow);
                    Some(Told::Welcome(self.news(follow, address)))
                }
                Ask::Trail => {
                    let draw = seed ^ (began.elapsed().as_secs() / CONTACTS_LAST.as_secs());
                    Some(Told::Trail(self.trail(address, draw)))
                }
                Ask::Rules => Some(Told::Rules(self.host.rules() as u8)),
                Ask::Pieces | Ask::Leaders(_) => None,
                _ => return Err(io::ErrorKind::InvalidData.into()),
            };
            if let Some(told) = short_answer {
                timeout(patience, sender.send(&told)).await??;
            } else {
                // A task of its own, so that hanging up makes the work no cheaper.
                let frame = tokio::spawn(self.clone().tell_of_schedule(ask)).await?.encode();
                let permit = self.waiting.lock().take(key, frame.len());
                patience = PIECE_TIME;
                tokio::select! {
                    sent = timeout(patience, sender.send_frame(frame)) => sent??,
                    _ = permit => return Ok(()),
                }
            }
            ask = timeout(patience, receiver.receive()).await??.0;
            sleep_until(next_answer).await;
        }
    }

    fn news(&self, follow: &Follow, asker: SocketAddr) -> Welcome {
        let (host, following) = (&self.host, self.node.following.as_ref());
        let timing = host.timing();
        let quality = following
            .map_or_else(
                || Quality::of_source(host.is_ready(), self.node.is_receiving()),
                |it| it.quality(),
            )
            .after(
                self.node
                    .places
                    .as_ref()
                    .map(|it| it.feed.usual_wait(host.tip().unwrap_or(0)))
                    .unwrap_or_default(),
            );
        Welcome {
            chain_version: host.chain_version(),
            slot_ms: timing.steps(Parameter::SlotMs).into_iter().collect(),
            proposers: (timing.steps(Parameter::Proposers).into_iter())
                .filter(|&step| step != (0, 1))
                .collect(),
            tip: host.tip(),
            schedule_revision: self.schedule().1,
            quality,
            flow: Flow { leads: quality.leads, is_receiving: quality.is_receiving },
            referrals: self.referrals(follow, asker),
            ticket_key: self
                .node
                .places
                .as_ref()
                .map(|it| it.tickets.own_key())
                .unwrap_or_default(),
        }
    }

    /// A node that feeds only certain keys names none of its neighbours. One with a peer list names its
    /// members only if it feeds anyone who asks.
    fn referrals(&self, follow: &Follow, asker: SocketAddr) -> Vec<SocketAddr> {
        if !follow.wants_referrals {
            return Vec::new();
        }
        let public = self.node.places.as_ref().filter(|it| it.are_public());
        let (mut others, rng) = (Vec::new(), &mut rand::rng());
        if let Some(places) = public {
            others.extend(self.node.following.iter().flat_map(|it| it.sound_upstreams()));
            others.extend(places.feeders());
        }
        if self.node.following.is_none() && (public.is_some() || self.directory.is_open()) {
            let list = self.directory.placement().borrow().list.clone();
            let members = list.peers().choose_multiple(rng, MOST_REFERRALS / 2);
            others.extend(members.map(|it| it.address));
        }
        others.retain(|&it| it != asker && may_refer(asker.ip(), it));
        others.shuffle(rng);
        others.truncate(MOST_REFERRALS);
        others
    }

    fn trail(&self, asker: SocketAddr, draw: u64) -> Trail {
        let (keys, mut contacts) = self.directory.successors(self.host.tip().unwrap_or(0));
        let list = self.directory.placement().borrow().list.clone();
        let members =
            list.peers().choose_multiple(&mut ChaCha8Rng::seed_from_u64(draw), TRAIL_CONTACTS);
        // In a loop, an upstream is an observer too, and those may be a secret.
        let private = self.node.places.as_ref().filter(|it| !it.are_public());
        let is_secret = |it: &UpstreamReport| {
            it.key.is_some_and(|key| self.directory.has_observer(&key))
                || private.is_some_and(|places| it.key.is_none_or(|key| places.allow_key(&key)))
        };
        contacts.extend(self.upstreams().filter(|it| !is_secret(it)).map(|it| it.address));
        contacts.extend(members.filter(|it| !keys.contains(&it.identity)).map(|it| it.address));
        contacts.retain(|&it| may_refer(asker.ip(), it));
        contacts.truncate(TRAIL_CONTACTS);
        Trail { keys: keys.iter().take(TRAIL_KEYS).map(|it| it.0).collect(), contacts }
    }

    /// With a peer list, only those whom this node would feed are told where a member is.
    fn tells_addresses(&self, asker: &PublicKey) -> bool {
        self.node.places.as_ref().is_some_and(|it| it.allow_key(asker)) || self.directory.is_open()
    }

    fn way_to(&self, keys: &[[u8; 32]], asker: &PublicKey) -> Option<SocketAddr> {
        self.member_with(keys).filter(|_| self.tells_addresses(asker)).map(|it| it.1)
    }

    fn member_with(&self, keys: &[[u8; 32]]) -> Option<(PublicKey, SocketAddr)> {
        let list = self.directory.placement().borrow().list.clone();
        keys.iter().find_map(|&it| list.find(&PublicKey(it))).map(|it| (it.identity, it.address))
    }

    fn observer_with(&self, keys: &[[u8; 32]]) -> Option<(PublicKey, SocketAddr)> {
        let mut all = self.node.places.as_ref()?.observers().into_iter();
        all.find(|it| it.is_proved && keys.contains(&it.key.0)).map(|it| (it.key, it.address))
    }

    fn pass_on(&self, keys: &[[u8; 32]], (by, at): (PublicKey, SocketAddr), token: u64) {
        let member = self.member_with(keys).zip(Some(&self.member_notifier));
        let observer = || self.observer_with(keys).zip(Some(&self.observer_notifier));
        if let Some((sought @ (_, address), notifier)) = member.or_else(observer)
            && may_refer(at.ip(), address)
        {
            let notice = Ask::Sought { by: by.0, at, beacon: Beacon { token, address } };
            notifier.send(self.directory.endpoint(), sought, notice);
        }
    }

    fn is_neighbour(&self, key: PublicKey) -> bool {
        self.directory.admits(&key) || self.upstreams().any(|it| it.key == Some(key))
    }

    fn upstreams(&self) -> impl Iterator<Item = UpstreamReport> {
        self.node.following.iter().flat_map(|it| it.upstreams())
    }

    /// With its revision.
    fn schedule(&self) -> (Arc<Schedule>, u64) {
        let (schedule, mut last) = (self.host.schedule(), self.revision.lock());
        if last.0.as_ptr() != Arc::as_ptr(&schedule) {
            *last = (Arc::downgrade(&schedule), last.1 + 1);
        }
        (schedule, last.1)
    }

    async fn tell_of_schedule(self: Arc<Self>, ask: Ask) -> Told {
        let mut known = self.pieces.lock().await;
        let ((schedule, revision), began) = (self.schedule(), Instant::now());
        let told = if let Ask::Leaders(piece) = ask {
            let encode = move || Leaders::of(&schedule, piece.slots());
            Told::Leaders(keelway_pool::run(Queue::Upkeep, encode).await)
        } else {
            if known.0 != revision {
                let cut = move || Piece::all_of(&schedule).collect();
                *known = (revision, keelway_pool::run(Queue::Upkeep, cut).await);
            }
            let tip = self.host.tip().unwrap_or(u64::MAX);
            known.1.sort_by_key(|piece| piece.distance_to(tip));
            Told::Pieces(known.1.iter().take(MOST_PIECES).cloned().collect())
        };
        sleep(keelway_pool::rest_for(began.elapsed(), SCHEDULE_WORK_ONE_IN - 1)).await;
        told
    }
}
