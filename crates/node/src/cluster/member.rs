//! A member's part in the peer protocol. Unless the node is small it has a thread of its own,
//! so that serving peers never delays a consumer.

use std::net::{SocketAddr, TcpListener};
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use keelway_api::proto::{MemberStatus, PeerReport, PeerStatus};
use keelway_fragment::{Keypair, PublicKey, Signer};
use keelway_peers::net::{Directory, Endpoint, Membership, Placement, Role, Takeover};
use keelway_peers::{Counter, Counters, PeerList, PeerListError};
use keelway_pool::Queue;
use keelway_repair::net::{Parts, Service};
use keelway_repair::{PeerRecord, Readiness};
use socket2::{Domain, Socket, Type};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Notify, watch};

use super::host::PeerHost;
use super::last_seen::{self, LastSeenFile};
use super::records::{self, RecordsFile};
use super::stakes::{self, Around};
use super::takeover::{Receipt, Record, TakeoverFile};
use crate::core::Core;
use crate::reload::is_read_once;
use crate::{NodeError, Settings, SettingsSource};

const NO_TIP: &str = "the host has not set the tip yet";
/// How the cause begins for which a node is not ready, while it does not know who the members are.
pub const NOT_JOINED: &str = "has not joined: ";
const IDENTITY_READ_EVERY: Duration = Duration::from_secs(1);

pub struct Member {
    pub directory: Arc<Directory>,
    service: Arc<Service<PeerHost>>,
    counters: Arc<Counters>,
    pub runtime: Handle,
    /// For the blocks that History fetches ahead.
    pub room_ahead: Arc<tokio::sync::Semaphore>,
    stop: Arc<Notify>,
    takeover: TakeoverFile,
    has_taken_over: Notify,
    last_seen: LastSeenFile,
    _records: RecordsFile,
}

/// The member's runtime, and what must run on it.
pub type Run = (Runtime, Pin<Box<dyn Future<Output = Result<(), NodeError>> + Send>>);

impl Member {
    /// Reads the list and binds the port. From here on the node is catching up.
    pub fn new(
        core: &Arc<Core>,
        configured: Arc<dyn Signer>,
        relay: keelway_relay::Relay,
    ) -> Result<(Self, Run), NodeError> {
        let (settings, counters) = (&core.settings, relay.counters().clone());
        let address = settings.peer_listen.unwrap_or(core.port.address);
        let (list, record) = (read_list(settings, &*configured)?, Record::read(&*core.folder.disk));
        let is_open = !settings.entrypoint.is_empty();
        // If they can't be read, `stakes::follow` says so and tries again.
        let stakes = is_open.then(|| Around::tip_of(core).read(core).ok()).flatten();
        let stakes = Arc::new(stakes.unwrap_or_default());
        let is_member =
            |key| list.find(&key).is_some() || stakes.names(&key) || is_open && stakes.is_empty();
        let stored = record.takeover();
        let taken = stored.and_then(|it| it.keypair(&*configured));
        let is_shut = |it: Takeover| it.has_key() && it.identity != configured.public();
        if taken.is_none() && stored.is_some_and(is_shut) {
            tracing::error!(
                "the key in the file `takeover` is damaged, or was sealed under another `identity`"
            );
        }
        let signer = match taken.filter(|it| is_member(it.public())) {
            Some(taken) => {
                tracing::info!(identity = %taken.public(), "keeping the key that it took over");
                Arc::new(taken)
            }
            None => configured.clone(),
        };
        let seen = last_seen::read(&*core.folder.disk);
        let membership = Membership {
            takeover: stored.filter(|it| it.identity == signer.public()).map_or(0, |it| it.number),
            doubtful_takeover: match record {
                Record::Doubtful(it) if it.identity == signer.public() => it.number,
                _ => 0,
            },
            is_new: matches!(record, Record::NewFolder),
            last_seen: seen.addresses,
            later_takeover: seen.later_takeover,
            endpoint: endpoint(core, signer),
            list,
            entrypoints: settings.entrypoint.clone(),
            stakes,
            records: records::read(&*core.folder.disk, settings.chain_version),
            upload: settings.upload,
            zone: settings.zone.clone().unwrap_or_default(),
            primary: settings.primary,
            spares: settings.spares.clone(),
            advertised_ip: settings.advertise.map(|at| at.ip()).filter(|ip| !ip.is_unspecified()),
        };
        let directory = Directory::new(membership, settings.advertise.unwrap_or(core.port.address))
            .map_err(in_list(settings))?;
        let listener = listen_on("peer-listen", address)?;
        _ = core.mailbox.set(directory.mailbox());

        let (readiness, mut changes) =
            watch::channel(Readiness::NoPeerReached { last_error: None });
        publish_start(core);
        let parts = Parts {
            host: PeerHost::new(core.clone(), relay),
            directory: directory.clone(),
            readiness,
            serve_bytes_per_s: settings.serve_rate.0,
            counters: counters.clone(),
        };
        let tip_core = core.clone();
        let service = Service::new(parts, move || tip_core.window().tip);
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (stop, handle) = (Arc::new(Notify::new()), runtime.handle().clone());
        let takeover = TakeoverFile::new(core, record, configured);
        let last_seen = LastSeenFile::new(core.folder.disk.clone(), directory.clone());
        let room_ahead = Arc::new(tokio::sync::Semaphore::new(super::ahead::MOST_AHEAD));
        let member = Self {
            _records: RecordsFile::new(core.folder.disk.clone(), directory.clone()),
            directory,
            service,
            counters,
            runtime: handle,
            room_ahead,
            stop,
            takeover,
            has_taken_over: Notify::new(),
            last_seen,
        };
        member.note_placement();

        let (core, service, stop) = (core.clone(), member.service.clone(), member.stop.clone());
        let directory = member.directory.clone();
        let run = async move {
            let listener = tokio::net::TcpListener::from_std(listener)?;
            if is_open {
                tokio::spawn(stakes::follow(core.clone(), directory.clone()));
            }
            tokio::spawn(async move {
                report_joining(&core, directory.joined()).await;
                while changes.changed().await.is_ok() {
                    publish(&core, &changes.borrow());
                }
            });
            tokio::select! {
                () = service.run(listener) => Ok(()),
                () = stop.notified() => Ok(()),
            }
        };
        Ok((member, (runtime, Box::pin(run))))
    }

    pub fn stop(&self) {
        self.note_placement();
        self.stop.notify_one();
    }

    /// A bad list changes nothing.
    pub fn reload(&self, settings: &Settings) -> Result<(), NodeError> {
        let signer = self.directory.placement().borrow().signer.clone();
        let list = read_list(settings, &*signer)?;
        self.directory
            .reload(list, settings.primary, settings.spares.clone())
            .map_err(in_list(settings))
    }

    /// A node that has no tip, or has not caught up, would take the member's duty and do none of it.
    pub fn set_identity(
        &self,
        core: &Core,
        signer: Arc<dyn Signer>,
        seed: Option<[u8; 32]>,
        force: bool,
    ) -> Result<Receipt, NodeError> {
        if !force {
            let knows_tip = core.tip.lock().is_tip_known();
            let caught_up = core.readiness.lock().peers.clone();
            if knows_tip { caught_up } else { Err(NO_TIP.into()) }
                .map_err(NodeError::NotCaughtUp)?;
        }
        let key = (signer.public(), seed);
        let endpoint = endpoint(core, signer);
        let take_over = || self.directory.take_over(endpoint).map_err(in_list(&core.settings));
        self.takeover.store(key, take_over).inspect(|_| self.has_taken_over.notify_one())
    }

    /// Stores what the next run needs of the placement. Call it whenever that has changed.
    pub fn note_placement(&self) {
        self.takeover.note_role(|| {
            let Placement { signer, role, .. } = self.directory.placement().borrow().clone();
            (signer.public(), role == Role::Spare, self.directory.takeover())
        });
        self.last_seen.note_change();
    }

    pub fn taken_key(&self) -> Option<PublicKey> {
        self.takeover.depends_on_config().then(|| self.directory.identity())
    }

    pub fn is_storing_takeover(&self) -> bool {
        self.takeover.is_storing()
    }

    /// From now on a takeover is confirmed only once [`Self::watch_identity`] has looked at the config.
    pub fn await_config(&self) {
        self.takeover.await_config();
    }

    /// Follows the key that the config names, under which a takeover is sealed. A spare does so in advance.
    pub async fn watch_identity(&self, source: SettingsSource) {
        loop {
            _ = tokio::time::timeout(IDENTITY_READ_EVERY, self.has_taken_over.notified()).await;
            if self.takeover.depends_on_config() || self.directory.summary().role == Role::Spare {
                let (source, takeovers) = (source.clone(), self.takeover.count());
                let read = move || {
                    Keypair::read(source().ok()?.identity.filter(|it| !is_read_once(it))?).ok()
                };
                let key = keelway_pool::run(Queue::Upkeep, read).await;
                self.takeover.note_config_read(key.map(|it| Arc::new(it) as _), takeovers);
            }
        }
    }

    pub fn place(&self, tip: u64) -> MemberStatus {
        let it = self.directory.summary();
        let placement = self.directory.placement().borrow().clone();
        MemberStatus {
            role: it.role.to_string(),
            member_identity: it.member.to_string(),
            stands_in: it.stands_in,
            member_address: it.member_address.to_string(),
            listed_address: it.listed_address.to_string(),
            spares: placement.spares.iter().map(ToString::to_string).collect(),
            unreached_spares: it.unreached_spares.iter().map(ToString::to_string).collect(),
            unfed_spares: it.unfed_spares.iter().map(ToString::to_string).collect(),
            lacks_stake: placement.list.find(&it.member).and_then(|it| it.stake_at(tip)).is_none(),
            moved_members: it.moved_members as u32,
            stakes_fingerprint: format!("{:016x}", placement.list.fingerprint(tip..=tip)),
            differing_peers: it.differing_peers.iter().map(ToString::to_string).collect(),
        }
    }

    /// Runs a job of the service on the peers' own runtime. `None` if that has stopped.
    pub async fn run<F: Future<Output: Send> + Send + 'static>(
        &self,
        job: impl FnOnce(Arc<Service<PeerHost>>) -> F,
    ) -> Option<F::Output> {
        self.spawn(job).join_next().await?.ok()
    }

    /// Starts such a job. It is a set of tasks, so that a caller who gives up ends the job.
    pub fn spawn<F: Future<Output: Send> + Send + 'static>(
        &self,
        job: impl FnOnce(Arc<Service<PeerHost>>) -> F,
    ) -> tokio::task::JoinSet<F::Output> {
        let mut task = tokio::task::JoinSet::new();
        task.spawn_on(job(self.service.clone()), &self.runtime);
        task
    }

    pub fn peers_to_ask(&self) -> Vec<PublicKey> {
        self.service.peers_to_ask(None)
    }

    pub fn relatives(&self) -> Vec<PublicKey> {
        self.service.relatives()
    }

    pub fn is_overloaded(&self) -> bool {
        self.service.is_overloaded()
    }

    pub fn peer_reports(&self) -> Vec<PeerReport> {
        let report = |(name, record): (PublicKey, PeerRecord)| {
            let (identity, address) = self.directory.resolve(&name)?;
            let (age, why) = record.last_failure.unwrap_or_default();
            Some(PeerReport {
                identity: identity.to_string(),
                address: address.to_string(),
                answers: record.answers,
                answer_us: record.answer_time.as_micros() as u64,
                delivered: record.delivered,
                failures: record.failures,
                last_failure: why,
                last_failure_age_ms: age.as_millis() as u64,
            })
        };
        self.service.peer_records().into_iter().filter_map(report).collect()
    }

    pub fn status(&self) -> PeerStatus {
        let count = |counter| self.counters.get(counter);
        PeerStatus {
            listed: self.directory.summary().other_members as u32,
            connected: self.service.partner_count() as u32,
            relay_packets: count(Counter::RelayPackets),
            relay_bytes: count(Counter::RelayBytes),
            relay_dropped: count(Counter::RelayDropped),
            relay_errors: count(Counter::RelayErrors),
            repair_requests_sent: count(Counter::RepairRequests),
            repair_requests_served: count(Counter::ServedRequests),
            repair_requests_refused: count(Counter::ThrottledRequests),
            repair_fragments_received: count(Counter::RepairFragments),
            repair_bytes_received: count(Counter::ReceivedBytes),
            repair_bytes_sent: count(Counter::SentBytes),
            polls: count(Counter::Polls),
            stall_polls: count(Counter::StallPolls),
            silent_partners: count(Counter::SilentPartners),
            fruitless_partners: count(Counter::FruitlessPartners),
            proofs_relayed: count(Counter::ProofsRelayed),
            slots_to_fill: count(Counter::SlotsToFetch),
            refused_connections: count(Counter::RefusedConnections),
        }
    }
}

/// Until the node has joined, the cause is why it is not ready.
async fn report_joining(core: &Core, mut joined: watch::Receiver<Result<(), String>>) {
    loop {
        let Err(why) = joined.borrow_and_update().clone() else { return };
        tracing::info!(why, "has not joined yet");
        core.change_readiness(|readiness| readiness.peers = Err(format!("{NOT_JOINED}{why}")));
        _ = joined.changed().await;
        if joined.borrow().is_ok() {
            tracing::info!("joined the cluster");
            publish_start(core);
        }
    }
}

fn publish_start(core: &Core) {
    let knows_tip = core.tip.lock().is_tip_known();
    match knows_tip {
        true => publish(core, &Readiness::NoPeerReached { last_error: None }),
        false => core.change_readiness(|readiness| readiness.peers = Err(NO_TIP.into())),
    }
}

fn publish(core: &Core, state: &Readiness) {
    let verdict = if *state == Readiness::Ready {
        tracing::info!("caught up with peers");
        Ok(())
    } else {
        Err(state.to_string())
    };
    core.change_readiness(|readiness| readiness.peers = verdict);
}

/// `[::]` takes IPv4 too, whatever the system's default is.
pub fn listen_on(setting: &'static str, address: SocketAddr) -> Result<TcpListener, NodeError> {
    let listen = || {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        // The kernel lowers it to `somaxconn`. Every peer calls at once when this node moves.
        socket.listen(i32::MAX).map(|()| socket.into())
    };
    listen().map_err(|cause| NodeError::Bind { setting, address, cause })
}

/// Without a file, the directory makes the list, and takes no notice of this one.
fn read_list(settings: &Settings, own: &dyn Signer) -> Result<Arc<PeerList>, NodeError> {
    let listed = settings.peers.as_deref().map(PeerList::from_file).transpose()?;
    Ok(Arc::new(listed.unwrap_or_else(|| PeerList::of_one(own.public()))))
}

fn in_list(settings: &Settings) -> impl Fn(PeerListError) -> NodeError {
    |error| error.of_file(settings.peers.as_deref()).into()
}

fn endpoint(core: &Core, signer: Arc<dyn Signer>) -> Endpoint {
    let source = core.settings.peer_listen.unwrap_or(core.port.address);
    Endpoint::new(signer, core.settings.chain_version).with_source(source.ip())
}
