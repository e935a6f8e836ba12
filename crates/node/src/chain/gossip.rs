//! Joins Solana's gossip, and shows the node to [`keelway_gossip`].

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelway_api::proto::GossipStatus;
use keelway_entrance::Site;
use keelway_fragment::running_root::RunningRoot;
use keelway_gossip::net::{Caller, Host, Sockets, WholeBlock};
use keelway_gossip::{Download, Holds, Lacks};
use keelway_intake::Origin;
use keelway_log::state_file::{read_text, replace_text};
use keelway_pool::{Queue, run};
use keelway_repair::View;
use keelway_repair::local::{Chain, LocalLog};
use keelway_rpc::Rpc;
use keelway_rpc::replies::NodeAddresses;
use keelway_sequencer::Arrival;
use keelway_transfer::draft::Draft;
use keelway_types::Now;

use crate::blocks::fetch;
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
    let (_, calls) = Caller::new();
    Ok(Some(move || Ok(keelway_gossip::net::run(&host, me, sockets, &rpcs, calls)?)))
}

async fn add(draft: Arc<Draft>, block: WholeBlock) {
    run(Queue::Host, move || draft.add_download(block.giver, &block.sets)).await;
}

/// Logs the block if the log has a use for it, or else the conflict that it shows.
async fn offer_to_log(core: &Core, slot: u64, block: &WholeBlock) -> Option<()> {
    let (mut id, mut bytes) = (RunningRoot::default(), 0);
    for set in block.sets.iter() {
        id.push(set.chained_root(), set.signed()?.root());
        bytes += set.image().len() as u64;
    }
    let (id, leader, drafts) = (id.0?, *core.schedule().leader(slot)?, fetch::drafts(core));
    has_room(core, slot, bytes).await.then_some(())?;
    let begin = move || {
        let held = drafts.archive.held_in(slot..slot.saturating_add(1)).ok()?.slots.remove(&slot);
        (held.and_then(|it| it.block_id()) != Some(id)).then(|| drafts.for_log((slot, id), leader))
    };
    let draft = Arc::new(run(Queue::Host, begin).await?);
    add(draft.clone(), block.clone()).await;
    let blocks =
        keelway_entrance::Blocks::new(core.forwarder.clone(), 32, core.segment_bytes() / 4);
    blocks.log(draft, &AtHand(core, block)).await.ok().map(drop)
}

async fn has_room(core: &Core, slot: u64, bytes: u64) -> bool {
    let (log, segment, newer) =
        (core.reader.clone(), core.segment_bytes(), slot + 1..=core.window().last);
    run(Queue::Host, move || keelway_stream::has_room_for_old_block(&log, segment, bytes, newer))
        .await
}

/// The node, for a block that it has in memory.
struct AtHand<'a>(&'a Core, &'a WholeBlock);

impl Site for AtHand<'_> {
    async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        run(Queue::Host, work).await
    }

    async fn enter(&self, arrivals: Vec<Arrival>) -> bool {
        self.0.enter(arrivals).await == Ok(true)
    }

    async fn fetch_again(&self, draft: Arc<Draft>) {
        add(draft, self.1.clone()).await;
    }

    async fn sleep(&self, time: Duration) {
        tokio::time::sleep(time).await;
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

    async fn take_block(&self, download: Download) -> Option<WholeBlock> {
        let (slot, giver) = (download.slot, download.giver);
        let sets = run(Queue::Host, move || download.into_sets()).await?;
        let block = WholeBlock { giver, sets: sets.into() };
        offer_to_log(&self.0, slot, &block).await;
        Some(block)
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
