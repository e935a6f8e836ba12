//! A listed node's part in the peer protocol. It has a thread of its own, so that serving peers
//! never delays a consumer.

use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;

use keelway_api::proto::PeerStatus;
use keelway_fragment::{PublicKey, Signer};
use keelway_peers::draft::Draft;
use keelway_peers::local::LocalLog;
use keelway_peers::net::{Endpoint, Parts, Service};
use keelway_peers::repair::Readiness;
use keelway_peers::{Counter, Counters, PeerList};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, watch};

use super::host::PeerHost;
use crate::NodeError;
use crate::core::Core;

/// Threads that rebuild fragments for peers, and check fetched blocks.
const MOST_SERVING_THREADS: usize = 4;
/// Added to their niceness: when cores are short, live traffic goes first.
const SERVING_NICENESS: i32 = 5;

pub struct Member {
    pub identity: PublicKey,
    pub list_path: PathBuf,
    pub list: watch::Sender<Arc<PeerList>>,
    service: Arc<Service<PeerHost>>,
    counters: Arc<Counters>,
    runtime: Handle,
    stop: Arc<Notify>,
}

/// The body of the member's thread.
pub type Run = Box<dyn FnOnce() -> Result<(), NodeError> + Send>;

impl Member {
    /// Reads the list and binds the port. From here on the node is catching up.
    pub fn new(
        core: &Arc<Core>,
        list_path: PathBuf,
        signer: Arc<dyn Signer>,
        counters: Arc<Counters>,
    ) -> Result<(Self, Run), NodeError> {
        let (settings, identity) = (&core.settings, signer.public());
        let list = watch::Sender::new(Arc::new(PeerList::for_member(&list_path, &identity)?));
        let address = settings.peer_listen.unwrap_or(core.port.address);
        let listener = TcpListener::bind(address)
            .and_then(|listener| listener.set_nonblocking(true).map(|()| listener))
            .map_err(|cause| NodeError::Bind { setting: "peer-listen", address, cause })?;

        let (readiness, mut changes) =
            watch::channel(Readiness::NoPeerReached { last_error: None });
        let knows_tip = core.tip.lock().is_known();
        match knows_tip {
            true => publish(core, &changes.borrow()),
            false => core.change_readiness(|readiness| {
                readiness.peers = Err("the host has not set the tip yet".into());
            }),
        }
        let service = Service::new(Parts {
            host: PeerHost { core: core.clone(), log: LocalLog::new(core.archive.clone()) },
            endpoint: Endpoint::new(signer, settings.chain_version).with_source(address.ip()),
            list: list.subscribe(),
            readiness,
            serve_bytes_per_s: settings.serve_rate.0,
            counters: counters.clone(),
        });
        let runtime = Builder::new_current_thread()
            .enable_all()
            .max_blocking_threads(MOST_SERVING_THREADS)
            .thread_name("kw-serve")
            .on_thread_start(yield_to_live_traffic)
            .build()?;
        let (stop, handle) = (Arc::new(Notify::new()), runtime.handle().clone());
        let member = Self { identity, list_path, list, service, counters, runtime: handle, stop };
        member.check_address(core);

        let (core, service, stop) = (core.clone(), member.service.clone(), member.stop.clone());
        let run = async move {
            let listener = tokio::net::TcpListener::from_std(listener)?;
            tokio::spawn(async move {
                while changes.changed().await.is_ok() {
                    publish(&core, &changes.borrow());
                }
            });
            tokio::select! {
                () = service.run(listener) => Ok(()),
                () = stop.notified() => Ok(()),
            }
        };
        Ok((member, Box::new(move || runtime.block_on(run))))
    }

    pub fn stop(&self) {
        self.stop.notify_one();
    }

    /// Warns if the list sends others somewhere else than where this node thinks it is.
    pub fn check_address(&self, core: &Core) {
        let expected = core.settings.advertise.unwrap_or(core.port.address);
        if let Some(me) = self.list.borrow().find(&self.identity)
            && !me.is_at(expected)
        {
            tracing::warn!(listed = %me.address, %expected, "the peer list gives another address for this node; mend the list, or set `advertise`");
        }
    }

    pub async fn fetch(&self, draft: Arc<Draft>) {
        // A set of tasks, so that a caller who gives up ends the fetch.
        let mut task = tokio::task::JoinSet::new();
        task.spawn_on(self.service.clone().fetch(draft), &self.runtime);
        task.join_next().await;
    }

    pub fn status(&self) -> PeerStatus {
        let count = |counter| self.counters.get(counter);
        PeerStatus {
            listed: self.list.borrow().peers().len() as u32 - 1,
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
            refused_connections: count(Counter::RefusedConnections),
        }
    }
}

fn publish(core: &Core, state: &Readiness) {
    core.tip.lock().tracker.let_tail_lag(state.tail_lag_slots());
    let verdict = if *state == Readiness::Ready {
        tracing::info!("caught up with peers");
        Ok(())
    } else {
        Err(state.to_string())
    };
    core.change_readiness(|readiness| readiness.peers = verdict);
}

fn yield_to_live_traffic() {
    // On Linux this affects the calling thread alone.
    let _ = rustix::process::nice(SERVING_NICENESS);
}
