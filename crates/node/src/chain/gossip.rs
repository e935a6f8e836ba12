//! Joins Solana's gossip, and shows the node to [`keelway_gossip`].

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelway_api::proto::GossipStatus;
use keelway_gossip::net::{Caller, Host, Sockets, WholeBlock};
use keelway_gossip::{Download, Holds, Lacks};
use keelway_intake::Origin;
use keelway_log::state_file::{read_text, replace_text};
use keelway_pool::{Queue, run};
use keelway_repair::View;
use keelway_repair::local::{Chain, LocalLog};
use keelway_rpc::Rpc;
use keelway_rpc::replies::NodeAddresses;
use keelway_transfer::draft::Draft;
use keelway_types::Now;

use crate::blocks::{at_hand, follow};
use crate::cluster::log_room::LogRoom;
use crate::core::Core;
use crate::ingest::requests::Request;
use crate::{NodeError, observing};

/// Has a line for each of the current leaders: its key, its chain's version, and where it takes gossip and repair requests.
const ADDRESSES_FILE: &str = "solana-validators";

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
    let (caller, calls) = Caller::new();
    _ = core.validators.set(caller);
    Ok(Some(move || Ok(keelway_gossip::net::run(&host, me, sockets, &rpcs, calls)?)))
}

/// Asks Solana's validators for what a draft still lacks, if the node is in their gossip.
pub async fn add_from_validators(core: &Core, draft: &Arc<Draft>) {
    if let Some(validators) = core.validators.get().filter(|_| draft.wanted().is_some())
        && let Some(block) = validators.download(draft.slot()).await
    {
        at_hand::add(draft.clone(), block).await;
    }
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
            // The log begins with its first window, which lies below its floor.
            let owed = sequencer.owed_from(view.lacking.slots.start).collect();
            Lacks { view, owed, in_doubt: sequencer.slots_in_doubt().collect() }
        });
        let mut lacks = look.await?;
        if !log.refresh_from_memory() {
            run(Queue::Upkeep, move || log.refresh()).await;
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

    async fn check(&self, download: Download) -> Option<WholeBlock> {
        let giver = download.giver;
        let sets = run(Queue::Host, move || download.into_sets()).await?;
        Some(WholeBlock { giver, sets: sets.into() })
    }

    async fn offer(&self, slot: u64, block: &WholeBlock) -> bool {
        // An outage may take half of the log, over any number of runs. So the slots after this one must fit in that.
        let bytes = block.sets.iter().map(|set| set.image().len() as u64).sum::<u64>();
        let other_half = self.0.reader.room().capacity_bytes() / 2;
        let has_room = follow::has_room(&self.0, slot, bytes + other_half).await;
        if has_room {
            at_hand::offer_to_log(&self.0, slot, block).await;
        }
        has_room
    }

    fn stored_addresses(&self) -> Vec<NodeAddresses> {
        let parse = |line: &str| {
            let mut words = line.split(' ');
            Some(NodeAddresses {
                key: words.next()?.parse().ok()?,
                shred_version: words.next()?.parse().ok()?,
                gossip: words.next()?.parse().ok()?,
                serve_repair: words.next()?.parse().ok(),
            })
        };
        read_text(&*self.0.folder.disk, ADDRESSES_FILE).lines().filter_map(parse).collect()
    }

    async fn store_addresses(&self, leaders: &[NodeAddresses]) -> bool {
        let line = |NodeAddresses { key, shred_version, gossip, serve_repair }: &NodeAddresses| {
            let repair = serve_repair.map_or("none".into(), |it| it.to_string());
            format!("{key} {shred_version} {gossip} {repair}\n")
        };
        let (text, disk) = (leaders.iter().map(line).collect(), self.0.folder.disk.clone());
        run(Queue::Upkeep, move || replace_text(&*disk, ADDRESSES_FILE, text)).await.is_ok()
    }

    fn report(&self, status: GossipStatus, contact_at: Option<Duration>) -> bool {
        contact_at.into_iter().for_each(|at| self.0.tip.lock().note_contact(at));
        self.0.history.lock().gossip = Some(status);
        !self.0.is_stopping()
    }
}
