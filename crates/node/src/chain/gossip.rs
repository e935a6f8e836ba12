//! Joins Solana's gossip, and shows the node to [`keelway_gossip`].

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelway_api::proto::GossipStatus;
use keelway_gossip::net::{Host, Sockets};
use keelway_gossip::{Holds, Lacks};
use keelway_intake::Origin;
use keelway_pool::Queue;
use keelway_repair::View;
use keelway_repair::local::{Chain, LocalLog};
use keelway_rpc::Rpc;
use keelway_types::Now;

use crate::cluster::log_room::LogRoom;
use crate::core::Core;
use crate::ingest::requests::Request;
use crate::{NodeError, observing};

/// Binds the sockets, and returns the work of the thread `kw-gossip`. `None` without `solana-gossip`.
pub fn start(
    core: &Arc<Core>,
    rpcs: &[Rpc],
) -> Result<Option<impl FnOnce() -> Result<(), NodeError> + use<>>, NodeError> {
    let (settings, port) = (&core.settings, core.port.address.port());
    let Some((bound, contact)) = settings.gossip_contact(port, core.now().unix) else {
        return Ok(None);
    };
    let unbound =
        |cause| NodeError::Bind { setting: "solana-gossip", address: bound.into(), cause };
    let sockets = Sockets::bind(bound).map_err(unbound)?;
    // Never the node's identity: a validator with that key would stop when it saw this contact.
    let me = (observing::start::own_key(settings)?, contact);
    let log = LocalLog::new(core.archive.clone()).into();
    let (host, rpcs) = (Node(core.clone(), log, LogRoom::new(core.clone())), rpcs.to_vec());
    Ok(Some(move || Ok(keelway_gossip::net::run(&host, me, sockets, &rpcs)?)))
}

struct Node(Arc<Core>, Arc<LocalLog>, LogRoom);

impl Host for Node {
    fn now(&self) -> Now {
        self.0.now()
    }

    fn chain(&self) -> Chain {
        Chain { schedule: self.0.schedule(), version: self.0.settings.chain_version }
    }

    async fn lacks(&self) -> Option<Lacks> {
        let (core, log) = (self.0.clone(), self.1.clone());
        core.tip.lock().is_tip_known().then_some(())?;
        let look = self.0.with_ledger(move |ledger| {
            let (sequencer, log_bytes) = (ledger.sequencer(), core.reader.room().capacity_bytes());
            let view = View::of(sequencer, core.window(), &core.schedule(), log_bytes);
            Lacks { view, owed: sequencer.owed_slots().collect() }
        });
        let mut lacks = look.await?;
        if !log.refresh_from_memory() {
            keelway_pool::run(Queue::Upkeep, move || log.refresh()).await;
        }
        self.1.complete(&mut lacks.view);
        self.2.complete(&mut lacks.view);
        Some(lacks)
    }

    fn hold(&self, old: &Holds, new: &Holds) {
        self.0.ask_ledger(Request::FillingFromSolana(new.coming.clone()));
        let mut tip = self.0.tip.lock();
        new.admit_from.into_iter().for_each(|slot| tip.hold_for_ancestor(slot));
        old.admit_from.into_iter().for_each(|slot| tip.release_ancestor(slot));
    }

    async fn ingest(&self, shreds: Vec<Bytes>) {
        self.0.feed(shreds, Origin::Repair).await;
    }

    fn report(&self, status: GossipStatus, contact_at: Option<Duration>) -> bool {
        contact_at.into_iter().for_each(|at| self.0.tip.lock().note_contact(at));
        self.0.history.lock().gossip = Some(status);
        !self.0.is_stopping()
    }
}
