//! The observer's end of the connections: it runs the [`Chooser`] against real upstreams.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{Fragment, SetKey, Signature, peek_key};
use keelway_intake::{Packet, Relayed};
use keelway_peers::Delegation;
use keelway_peers::net::Directory;
use keelway_relay::Stripes;
use keelway_signature::PublicKey;
use keelway_tickets::{Circle, Party};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until};
use twox_hash::XxHash3_64;

use super::call::{Call, welcome_in};
use super::locator::UpstreamLocator;
use super::notes::Notes;
use super::ranking::Ranking;
use super::revocation::Inquiry;
use super::trust::Trust;
use super::{Host, Places, Tickets};
use crate::message::{Ask, Beacon, Challenge, Follow, Refusal, Told, Welcome};
use crate::{Audit, Chooser, Quality, Upstream};

const RENEW_EVERY: Duration = Duration::from_millis(200);
/// An observer asks for referrals in one of so many renewals.
const REFERRALS_ONE_IN: u64 = 50;
/// Likewise for the trail, which also shows that an upstream has changed its key.
const TRAILS_ONE_IN: u64 = 5;
/// After so many renewals, five challenges have been sent.
const UNREACHED_AFTER: u64 = 20;
/// How often others are asked whether a delegate has been replaced. They are also asked before it gives leaders.
const INQUIRE_EVERY: Duration = Duration::from_secs(10);
/// Catching up goes by the upstreams that are known when it begins, so it waits this long for slow ones.
const FIRST_CALLS_TIME: Duration = Duration::from_secs(1);

/// One upstream, as the status shows it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UpstreamReport {
    /// Its key, once that is known.
    pub key: Option<PublicKey>,
    /// Where it is.
    pub address: SocketAddr,
    /// Whether the operator has named it with its key.
    pub is_trusted: bool,
    /// What it is asked for.
    pub stripes: Stripes,
    /// Zero while it gives no place.
    pub round_trip: Duration,
    /// What is wrong with it.
    pub trouble: Option<String>,
}

/// An observer's upstreams.
pub struct Following {
    /// The chooser and the maps below know each by this address, wherever it is now.
    named: Vec<Upstream>,
    locator: UpstreamLocator,
    entrypoints: Vec<SocketAddr>,
    /// The node's UDP port, as upstreams reach it.
    port: u16,
    directory: Arc<Directory>,
    tickets: Tickets,
    chooser: Mutex<Chooser>,
    /// The keys of each of the chooser's links.
    keys: Mutex<BTreeMap<SocketAddr, Party>>,
    /// Only of named upstreams and entrypoints.
    troubles: Mutex<BTreeMap<SocketAddr, String>>,
    /// Each connection's token, with the secret of its challenge once that has come.
    secrets: Mutex<HashMap<u64, Option<u64>>>,
    /// Tells the connections that they may have something new to say.
    changed: watch::Sender<()>,
    ranking: Ranking,
    /// Held while the moves are stored.
    store_turn: tokio::sync::Mutex<()>,
    audit: Mutex<Audit>,
    /// Keeps upstreams from knowing which sets are sampled, and from forging hashes.
    salt: u64,
    started: Instant,
}

impl Following {
    /// With `entrypoints` it looks for upstreams besides the `named` ones. `moves` and `notes`
    /// are what the [`Host`] has stored.
    pub fn new(
        named: Vec<Upstream>,
        moves: &[[Upstream; 2]],
        notes: &str,
        entrypoints: Vec<SocketAddr>,
        port: u16,
        tickets: Tickets,
    ) -> Self {
        // Until it has an upstream, repair would find nobody to catch up with, and call the node ready.
        tickets.directory.note_no_upstream("no upstream has answered yet".into());
        let addresses = named.iter().map(|it| it.address).collect();
        let chooser = Chooser::new(addresses, entrypoints.clone(), rand::random(), Duration::ZERO);
        let notes = Notes::parse(notes);
        Self {
            locator: UpstreamLocator::new(&named, moves, &notes.trails, port),
            ranking: Ranking::new(&named, notes, &tickets.directory.endpoint()),
            named,
            entrypoints,
            port,
            directory: tickets.directory.clone(),
            tickets,
            chooser: Mutex::new(chooser),
            keys: Mutex::default(),
            troubles: Mutex::default(),
            secrets: Mutex::default(),
            changed: watch::Sender::default(),
            store_turn: Default::default(),
            audit: Mutex::default(),
            salt: rand::random(),
            started: Instant::now(),
        }
    }

    /// The named upstreams, and then those that were found.
    pub fn upstreams(&self) -> Vec<UpstreamReport> {
        let (chooser, keys, troubles) =
            (self.chooser.lock(), self.keys.lock(), self.troubles.lock());
        let linked = chooser.links().iter().map(|it| self.upstream_at(it.address));
        let report = |upstream @ Upstream { address, .. }| {
            let present @ Upstream { key, .. } = self.locator.of(upstream);
            let link = chooser.link(address);
            let trouble = link.map_or(Some("it has not answered yet"), |it| it.trouble());
            UpstreamReport {
                key: key.or(keys.get(&address).map(|it| it.identity)),
                address: present.address,
                is_trusted: key.is_some(),
                stripes: link.map(|it| it.stripes).unwrap_or_default(),
                round_trip: link.map(|it| it.round_trip).unwrap_or_default(),
                trouble: troubles.get(&address).cloned().or(trouble.map(Into::into)),
            }
        };
        let found = linked.filter(|it| !self.named.contains(it));
        self.named.iter().copied().chain(found).map(report).collect()
    }

    pub(super) fn quality(&self) -> Quality {
        self.chooser.lock().quality(self.started.elapsed())
    }

    pub(super) fn sound_upstreams(&self) -> Vec<SocketAddr> {
        let chooser = self.chooser.lock();
        chooser.links().iter().filter(|it| it.trouble().is_none()).map(|it| it.address).collect()
    }

    /// Each block's first set is audited too, so that a quiet chain has enough samples.
    pub(super) fn samples(&self, key: SetKey) -> bool {
        let place = key.slot << 16 ^ u64::from(key.index);
        key.index == 0 || self.hash(&place.to_le_bytes()).is_multiple_of(Audit::SETS_ONE_IN)
    }

    pub(super) fn note_authentic(&self, fragments: &[Relayed]) {
        for it in fragments.iter().filter(|it| self.samples(it.key)) {
            self.signed_hash(&it.bytes)
                .inspect(|&hash| self.audit.lock().note_authentic(it.position, hash));
        }
    }

    pub(super) fn inspect(&self, packets: &mut Vec<Packet>) {
        packets.retain(|packet| match peek_key(packet.bytes) {
            Some(key) => {
                if self.samples(key)
                    && let Some(hash) = self.signed_hash(packet.bytes)
                {
                    self.audit.lock().note_arrival(hash);
                }
                true
            }
            None => {
                let challenge = Challenge::parse(packet.bytes).map(|it| self.take_challenge(it));
                let beacon = || Beacon::parse(packet.bytes).map(|it| self.locator.take_beacon(it));
                challenge.or_else(beacon).is_none()
            }
        });
    }

    fn take_challenge(&self, Challenge { token, secret }: Challenge) {
        if let Some(known @ None) = self.secrets.lock().get_mut(&token) {
            *known = Some(secret);
            self.changed.send_replace(());
        }
    }

    /// Of all that a recovery gives back as it was, which a retransmitter's signature is not.
    fn signed_hash(&self, datagram: &[u8]) -> Option<u64> {
        let fragment = Fragment::parse(datagram, self.tickets.chain_version).ok()?;
        let unsigned = size_of::<Signature>() * usize::from(fragment.resigned());
        Some(self.hash(&datagram[..fragment.bytes().len() - unsigned]))
    }

    fn hash(&self, bytes: &[u8]) -> u64 {
        XxHash3_64::oneshot_with_seed(self.salt, bytes)
    }

    fn upstream_at(&self, address: SocketAddr) -> Upstream {
        let named = self.named.iter().find(|it| it.address == address);
        named.copied().unwrap_or(Upstream { key: None, address })
    }

    pub(super) async fn run(self: Arc<Self>, host: impl Host, places: Option<Arc<Places>>) {
        let (mut connections, mut audits) = (JoinSet::new(), interval(Audit::PERIOD));
        audits.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut changes = self.changed.subscribe();
        loop {
            for address in self.chooser.lock().calls(self.started.elapsed()) {
                connections.spawn(self.clone().follow(address, host.clone(), places.clone()));
            }
            while connections.try_join_next().is_some() {}
            self.publish(connections.len());
            tokio::select! {
                _ = audits.tick() => {
                    let tallies = self.audit.lock().end_period();
                    self.choose(|chooser, now| chooser.on_audit(&tallies, now));
                }
                _ = changes.changed() => {}
            }
        }
    }

    /// Apart from the connections, whose places a slow disk must not cost.
    pub(super) async fn store_trails(&self, host: &impl Host) {
        loop {
            let trails = self.locator.next_trails().await;
            self.ranking.change_notes(host, |it| it.trails = trails).await;
        }
    }

    fn choose(&self, change: impl FnOnce(&mut Chooser, Duration)) {
        change(&mut self.chooser.lock(), self.started.elapsed());
        self.changed.send_replace(());
    }

    /// Tells repair whom it may ask.
    fn publish(&self, connections: usize) {
        let links = {
            let chooser = self.chooser.lock();
            self.keys.lock().retain(|address, _| chooser.link(*address).is_some());
            chooser.links().len()
        };
        self.tickets.set(Circle::Upstreams, self.keys.lock().values().copied().collect());
        self.directory.set_orphaned(self.quality().is_cut_off());
        if links == 0 {
            let say = |(address, why): (&_, &_)| format!("{address}: {why}");
            let troubles = Vec::from_iter(self.troubles.lock().iter().map(say));
            if !troubles.is_empty() {
                self.directory
                    .note_no_upstream(format!("no upstream feeds it ({})", troubles.join("; ")));
            }
        } else if connections == links || self.started.elapsed() >= FIRST_CALLS_TIME {
            let present = |address| self.locator.of(self.upstream_at(address)).address;
            let mut sources =
                Vec::from_iter(self.keys.lock().iter().map(|(at, it)| (it.identity, present(*at))));
            // A lost upstream still counts, so that the others' reports alone do not pass for everyone's.
            for lost in self.upstreams() {
                let key = lost.key.filter(|key| sources.iter().all(|it| it.0 != *key));
                sources.extend(key.map(|key| (key, lost.address)));
            }
            let nearest = self.chooser.lock().nearest();
            self.directory.set_nearest_upstreams(nearest.into_iter().map(present).collect());
            self.directory.set_upstreams(&sources);
        }
    }

    async fn follow(
        self: Arc<Self>,
        address: SocketAddr,
        host: impl Host,
        places: Option<Arc<Places>>,
    ) {
        let token = rand::random();
        self.secrets.lock().insert(token, None);
        let outcome = self.converse(self.upstream_at(address), token, &host, places).await;
        self.secrets.lock().remove(&token);
        self.locator.release(self.upstream_at(address));
        if let Err(error) = outcome {
            self.ranking
                .rank(self.upstream_at(address))
                .inspect(|it| self.ranking.note_failure(*it));
            self.report(address, Some(error.to_string()));
            self.choose(|chooser, now| chooser.on_failure(address, now));
        }
    }

    /// Keeps a place at one upstream, until that fails or the chooser drops it.
    async fn converse(
        self: &Arc<Self>,
        upstream: Upstream,
        token: u64,
        host: &impl Host,
        places: Option<Arc<Places>>,
    ) -> io::Result<()> {
        let call = self.locator.call(&self.directory.endpoint(), upstream).await?;
        let reached = call.address;
        let delegation = call.delegation.filter(|_| upstream.key.is_some());
        let watch = async {
            loop {
                sleep(INQUIRE_EVERY).await;
                // A task of its own, since it ends this connection before it has stored why.
                let (this, host) = (self.clone(), host.clone());
                let inquiry = async move { this.inquire(upstream, delegation, &host).await };
                _ = tokio::spawn(inquiry).await;
            }
        };
        let has_trouble =
            |at| self.chooser.lock().link(at).is_some_and(|it| it.trouble().is_some());
        let is_useless = |at| at != upstream.address && has_trouble(at);
        let seek = self.locator.seek_better(|| self.directory.endpoint(), upstream, is_useless);
        let ended = tokio::select! {
            ended = self.keep_place(upstream, call, token, host, places) => ended,
            never = seek, if upstream.key.is_some() => never,
            never = watch, if delegation.is_some() => never,
        };
        ended.map_err(|error| match reached == self.locator.of(upstream).address {
            true => error,
            false => io::Error::other(format!("it was sought at {reached}, but {error}")),
        })
    }

    /// Has the connection cut if it is with a delegate that others know to be replaced.
    async fn inquire(&self, upstream: Upstream, delegation: Option<Delegation>, host: &impl Host) {
        let Some((rank, delegation)) = self.ranking.rank(upstream).zip(delegation) else { return };
        let own = self.locator.of(upstream).address;
        let others =
            self.upstreams().into_iter().map(|it| it.address).filter(|it| *it != own).collect();
        let inquiry =
            Inquiry { rank, delegation, others, contacts: self.locator.contacts(upstream) };
        inquiry.run(&self.ranking, &self.directory.endpoint(), host).await;
    }

    async fn keep_place(
        &self,
        upstream @ Upstream { address, .. }: Upstream,
        mut call: Call,
        token: u64,
        host: &impl Host,
        places: Option<Arc<Places>>,
    ) -> io::Result<()> {
        let mut trust = self.ranking.rank(upstream).map(|rank| Trust::new(rank, &self.ranking));
        let (delegation, mut changes) = (call.delegation, self.changed.subscribe());
        let wish = || {
            let stripes = self.chooser.lock().link(address)?.stripes;
            Some((stripes, self.secrets.lock().get(&token).copied().flatten()))
        };
        let (mut wished, mut delay_us) = (Default::default(), u32::MAX);
        for renewals in 0u64.. {
            let ((stripes, secret), asked_at) = (wished, Instant::now());
            let follow = Follow {
                chain_version: Some(self.tickets.chain_version),
                port: self.port,
                stripes,
                token,
                secret,
                feeds: places.as_ref().is_some_and(|it| it.are_public()),
                has_room: places.as_ref().is_some_and(|it| it.have_room()),
                wants_referrals: !self.entrypoints.is_empty()
                    && renewals.is_multiple_of(REFERRALS_ONE_IN),
                ticket_key: self.tickets.own_key(),
            };
            let (wants_referrals, told) =
                (follow.wants_referrals, call.ask(&Ask::Follow(follow)).await?);
            let round_trip = asked_at.elapsed();
            if let Told::Refused(_, referrals) | Told::Welcome(Welcome { referrals, .. }) = &told
                && wants_referrals
            {
                let feeds_none = matches!(told, Told::Refused(Refusal::FeedsNone, _));
                let distance = if feeds_none { Chooser::FAR } else { round_trip };
                self.chooser.lock().on_referrals(address, distance, referrals);
            }
            let shun = |_: &_| self.locator.shun(upstream, call.address);
            let welcome = welcome_in(told).inspect_err(shun)?;
            if renewals == 0
                && trust.is_some()
                && let Some(rules) = call.ask_rules().await?
            {
                host.take_rules(rules).await;
            }
            if renewals == 0 && self.locator.settle(upstream, &call) {
                let _turn = self.store_turn.lock().await;
                host.store_moves(self.locator.moves()).await;
            }
            if self.locator.note_readiness(upstream, welcome.whole_quality()) {
                return Err(io::Error::other("it is not ready, or is cut off"));
            }
            let party = Party { identity: call.key, ticket_key: welcome.ticket_key, address: None };
            self.choose(|chooser, now| {
                self.keys.lock().insert(address, party);
                chooser.on_answer(address, welcome.whole_quality(), round_trip, now);
            });
            if renewals.is_multiple_of(TRAILS_ONE_IN) {
                self.locator.ask_trail(upstream, &mut call).await?;
            }
            if trust.as_mut().is_some_and(Trust::needs_inquiry) {
                self.inquire(upstream, delegation, host).await;
                delegation.iter().try_for_each(|it| self.check_is_not_replaced(it))?;
            }
            let trouble = match &mut trust {
                Some(trust) => trust.take(&welcome, &mut call, host).await?,
                None => None,
            };
            let is_unreached = secret.is_none() && renewals > UNREACHED_AFTER;
            let unreached =
                || format!("its datagrams do not reach this node's UDP port, {}", self.port);
            self.report(address, trouble.or(is_unreached.then(unreached)));

            // A delay that rises may be that of a loop, which ends the sooner the faster it rises.
            let has_risen = std::mem::replace(&mut delay_us, welcome.quality.delay_us) < delay_us;
            let is_hurried = has_risen || trust.as_ref().is_some_and(Trust::has_more_to_fetch);
            while !is_hurried && wish() == Some(wished) {
                tokio::select! {
                    () = sleep_until(asked_at + RENEW_EVERY) => break,
                    _ = changes.changed() => {}
                }
            }
            let Some(wish) = wish() else { break };
            wished = wish;
        }
        Ok(())
    }

    fn check_is_not_replaced(&self, delegation: &Delegation) -> io::Result<()> {
        match self.directory.endpoint().replacement_of(delegation) {
            Some(_) => Err(io::Error::other("its delegation has been replaced")),
            None => Ok(()),
        }
    }

    /// Logs only changes. Most of the nodes that an observer merely tries will refuse, which is no trouble.
    fn report(&self, address: SocketAddr, trouble: Option<String>) {
        let is_named = self.named.iter().any(|it| it.address == address);
        if !is_named && !self.entrypoints.contains(&address) {
            return;
        }
        let mut troubles = self.troubles.lock();
        match (troubles.remove(&address), &trouble) {
            (None, Some(trouble)) if is_named => {
                tracing::warn!(%address, trouble, "an upstream has trouble")
            }
            (Some(_), None) if is_named => tracing::info!(%address, "an upstream works again"),
            _ => {}
        }
        troubles.extend(trouble.map(|it| (address, it)));
    }
}
