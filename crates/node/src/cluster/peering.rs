//! The node's part in the peer protocol. Unless the node is small it has a thread of its own,
//! so that serving peers never delays a consumer.

use std::net::{SocketAddr, TcpListener};
use std::pin::Pin;
use std::sync::Arc;

use keelway_api::proto::{PeerReport, PeerStatus};
use keelway_fragment::{PublicKey, Signer};
use keelway_peers::net::{Directory, Endpoint, Membership};
use keelway_peers::{Counter, Counters, PeerList};
use keelway_relay::Relay;
use keelway_repair::net::{Parts, Service};
use keelway_repair::{PeerRecord, Readiness};
use socket2::{Domain, Socket, Type};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{Notify, Semaphore, watch};

use super::host::PeerHost;
use super::{delegation, stakes};
use crate::NodeError;
use crate::core::Core;

pub const NO_TIP: &str = "the host has not set the tip yet";
/// How the cause begins for which a node is not ready, while it does not know who the members are.
pub const NOT_JOINED: &str = "has not joined: ";

/// What a node is to the others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    /// A member or a spare.
    Member,
    Observer,
    /// It stands alone, and only serves observers.
    Alone,
}

pub struct Peering {
    pub standing: Standing,
    pub directory: Arc<Directory>,
    pub(super) service: Arc<Service<PeerHost>>,
    counters: Arc<Counters>,
    pub runtime: Handle,
    /// For the blocks that History fetches ahead.
    pub room_ahead: Arc<Semaphore>,
    stop: Arc<Notify>,
}

/// The peers' runtime, and what must run on it.
pub type Run = (Runtime, Pin<Box<dyn Future<Output = Result<(), NodeError>> + Send>>);

impl Peering {
    /// Binds the port. From here on the node is catching up, unless it stands alone.
    pub fn new(
        core: &Arc<Core>,
        standing: Standing,
        directory: Arc<Directory>,
        relay: Relay,
    ) -> Result<(Self, Run), NodeError> {
        let (settings, counters) = (&core.settings, relay.counters().clone());
        let listener = listen_on("peer-listen", settings.peer_listen.unwrap_or(core.port.address))?;
        let (readiness, mut changes) =
            watch::channel(Readiness::NoPeerReached { last_error: None });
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
        delegation::give_tip(core, &directory);
        runtime.spawn(delegation::follow_tip(Arc::downgrade(core), directory.clone()));
        if directory.is_open() {
            runtime.spawn(stakes::follow(core.clone(), directory.clone()));
        }
        core.readiness.lock().is_observer = standing == Standing::Observer;
        if standing != Standing::Alone {
            publish_start(core);
            let (core, joined) = (core.clone(), directory.joined());
            runtime.spawn(async move {
                report_joining(&core, joined).await;
                while changes.changed().await.is_ok() {
                    publish(&core, &changes.borrow());
                }
            });
        }
        let peering = Self {
            standing,
            directory,
            service: service.clone(),
            counters,
            runtime: runtime.handle().clone(),
            room_ahead: Arc::new(Semaphore::new(super::ahead::MOST_AHEAD)),
            stop: Arc::default(),
        };
        let stop = peering.stop.clone();
        let run = async move {
            let listener = tokio::net::TcpListener::from_std(listener)?;
            let serve = async {
                match standing {
                    Standing::Member => service.run(listener).await,
                    _ => service.run_unlisted(listener).await,
                }
            };
            tokio::select! {
                () = serve => Ok(()),
                () = stop.notified() => Ok(()),
            }
        };
        Ok((peering, (runtime, Box::pin(run))))
    }

    pub fn stop(&self) {
        self.stop.notify_one();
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
        // After a takeover, the old primary's record is under what is now this node's name.
        let own = self.directory.repair_name();
        let others = self.service.peer_records().into_iter().filter(|(name, _)| *name != own);
        others.filter_map(report).collect()
    }

    pub fn status(&self) -> PeerStatus {
        let count = |counter| self.counters.get(counter);
        PeerStatus {
            listed: match self.standing {
                Standing::Observer => self.peers_to_ask().len() as u32,
                _ => self.directory.summary().other_members as u32,
            },
            connected: self.service.partner_count() as u32,
            relay_packets: count(Counter::RelayPackets),
            relay_bytes: count(Counter::RelayBytes),
            relay_dropped: count(Counter::RelayDropped),
            relay_errors: count(Counter::RelayErrors),
            repair_requests_sent: count(Counter::RepairRequests),
            repair_requests_served: count(Counter::ServedRequests),
            repair_requests_refused: count(Counter::ThrottledRequests),
            repair_fragments_received: count(Counter::RepairFragments),
            submitted_fragments: count(Counter::SubmittedFragments),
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

/// For an observer, or a lone node that feeds some. It knows of no member, and never learns of one.
pub fn lone_directory(core: &Core, signer: Arc<dyn Signer>) -> Result<Arc<Directory>, NodeError> {
    let list = Arc::new(PeerList::of_one(signer.public()));
    let membership = Membership {
        upload: core.settings.upload,
        ..Membership::new(endpoint(core, signer), list)
    };
    Ok(Directory::new(membership, core.port.address)?)
}

pub fn endpoint(core: &Core, signer: Arc<dyn Signer>) -> Endpoint {
    let source = core.settings.peer_listen.unwrap_or(core.port.address);
    let signer = Arc::new(keelway_tickets::SteadySigner::new(signer));
    Endpoint::new(signer, core.settings.chain_version).with_source(source.ip())
}
