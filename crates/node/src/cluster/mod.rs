//! Joins a node to its peers. Without a peer list, an entrypoint, upstreams or observers it only forwards.

mod ahead;
mod delegation;
mod host;
mod last_seen;
pub mod log_room;
mod member;
mod peering;
mod records;
mod relay;
mod stakes;
mod takeover;
mod tickets;

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelway_api::proto::{MemberStatus, NodeStatus};
use keelway_fragment::{PublicKey, Signer, peek_key};
use keelway_intake::Origin;
use keelway_observers::net::Observing;
use keelway_peers::net::{Directory, Placement, Role};
use keelway_peers::{Counters, Delegation, Peer};
use keelway_relay::{Relay, Routes};
use keelway_transfer::draft::{Draft, Found};
use keelway_transfer::history::{BlockName, Listing};
use keelway_transfer::{Miss, Plan, Report};
use parking_lot::Mutex;
use tokio::sync::watch;

pub use self::ahead::Ahead;
pub use self::delegation::delegation_status;
use self::member::Member;
pub use self::member::takes_hosts_blocks;
pub use self::peering::{NO_TIP, NOT_JOINED, listen_on};
use self::peering::{Peering, Run, Standing};
use self::takeover::Receipt;
pub use self::takeover::takeover_fault;
use crate::chain::peers::Comparison;
use crate::core::Core;
use crate::leading::runs::runs;
use crate::{NodeError, NodeHandle, Settings, SettingsSource, observing};

/// The host's fragments are fed in runs of this many, so that the relay's queue can't overflow.
const SUBMIT_RUN: usize = 2048;

pub struct Cluster {
    core: Arc<Core>,
    pub relay: Relay,
    member: Option<Member>,
    /// A lone node has these too, if it feeds observers.
    serving: Option<(Peering, Arc<Observing>)>,
    forward_to: Mutex<Vec<SocketAddr>>,
    /// Has seen the placement that the routes were last made from.
    routed: Option<Mutex<watch::Receiver<Placement>>>,
}

impl Cluster {
    /// With peers, it also returns the body of a thread that must run until [`Self::stop`].
    pub fn new(
        core: Arc<Core>,
        signer: Option<Arc<dyn Signer>>,
        delegation: Option<Delegation>,
        is_observer: bool,
    ) -> Result<(Arc<Self>, Option<Run>), NodeError> {
        let relay = relay::start(&core, Arc::<Counters>::default()).map_err(|error| match error
            .kind()
        {
            std::io::ErrorKind::WouldBlock => NodeError::Thread(error),
            _ => error.into(),
        })?;
        let (mut member, mut serving, mut run) = (None, None, None);
        if core.settings.serves_peers() {
            let signer = signer.ok_or(NodeError::NoIdentity)?;
            let standing = match is_observer {
                true => Standing::Observer,
                false if core.settings.has_peers() => Standing::Member,
                false => Standing::Alone,
            };
            let directory = match standing {
                Standing::Member => {
                    member.insert(Member::new(&core, signer, delegation)?).directory.clone()
                }
                _ => peering::lone_directory(&core, signer)?,
            };
            let chain = relay::Chain(Arc::downgrade(&core));
            let observing = observing::open(&core, is_observer, &directory, &relay, chain)?;
            let (peering, thread) = Peering::new(&core, standing, directory, relay.clone())?;
            (serving, run) = (Some((peering, observing)), Some(thread));
        }
        let forward_to = Mutex::new(core.settings.forward_to.clone());
        let routed = member.as_ref().map(|it| Mutex::new(it.directory.placement()));
        let cluster = Arc::new(Self { core, relay, member, serving, forward_to, routed });
        cluster.set_routes();
        if let Some(peering) = cluster.peering().filter(|_| cluster.member.is_some()) {
            let watcher = cluster.clone();
            peering.runtime.spawn(async move {
                if let Some(member) = &watcher.member {
                    member.watch_stored_key(&watcher.core).await;
                }
            });
            let (cluster, mut placement) = (cluster.clone(), peering.directory.placement());
            peering.runtime.spawn(async move {
                while placement.changed().await.is_ok() {
                    cluster.follow_placement();
                    cluster.member.iter().for_each(Member::note_placement);
                }
            });
        }
        Ok((cluster, run))
    }

    /// Begins to compare the chain with the members', to follow upstreams, and to answer observers.
    pub fn start_observing(&self, node: NodeHandle) {
        if let Some((peering, observing)) = &self.serving {
            if self.member.is_some() {
                let comparison = Comparison::new(node.clone());
                peering.runtime.spawn(peering.service.greeter().compare_views(comparison));
            }
            peering.runtime.spawn(observing.clone().run(node, peering.directory.clone()));
        }
    }

    /// `None` if the node has nobody to ask for blocks.
    fn peering(&self) -> Option<&Peering> {
        self.serving.as_ref().map(|it| &it.0).filter(|it| it.standing != Standing::Alone)
    }

    pub fn stop(&self) {
        self.member.iter().for_each(Member::note_placement);
        self.serving.iter().for_each(|(peering, _)| peering.stop());
    }

    /// Takes reloaded settings, and returns how many other peers are listed. A bad list changes nothing.
    pub fn reload(&self, settings: &Settings) -> Result<u32, NodeError> {
        if let Some(member) =
            self.member.as_ref().filter(|_| self.core.settings.joins_like(settings))
        {
            member.reload(&self.core, settings)?;
        }
        self.forward_to.lock().clone_from(&settings.forward_to);
        self.set_routes();
        let places = self.serving.as_ref().and_then(|it| it.1.places.as_ref());
        // Only a restart can stop the feeding, and until then it must not be open to everyone.
        places
            .filter(|_| settings.observers > 0 || settings.observer_keys.is_some())
            .inspect(|it| it.allow(settings.observer_keys.clone()));
        Ok(self.peering().map_or(0, |peering| peering.status().listed))
    }

    /// For a node whose key comes from the `identity` file: see [`Member::watch_identity`].
    pub fn watch_identity(self: &Arc<Self>, source: SettingsSource) {
        let Some((member, peering)) = self.member.as_ref().zip(self.peering()) else { return };
        let cluster = self.clone();
        member.await_config();
        peering.runtime.spawn(async move {
            if let Some(member) = &cluster.member {
                member.watch_identity(source).await;
            }
        });
    }

    /// Switches at once. With the key's `seed`, a takeover outlasts a restart once it is stored.
    pub fn set_identity(
        &self,
        signer: Arc<dyn Signer>,
        seed: Option<[u8; 32]>,
        force: bool,
    ) -> Result<(MemberStatus, Receipt), NodeError> {
        let member = self.member.as_ref().ok_or(NodeError::NoPeers)?;
        let receipt = member.set_identity(&self.core, signer, seed, force)?;
        Ok((self.place(member, self.core.window().tip), receipt))
    }

    pub fn members(&self, slot: u64) -> Vec<(PublicKey, Option<SocketAddr>)> {
        let Some(member) = &self.member else { return Vec::new() };
        let list = member.directory.placement().borrow().list.clone();
        self.follow_placement();
        let peers = list.tree(slot).members().iter().map(|&index| list.peer(index));
        peers.map(|it| (it.identity, Some(it.address).filter(|at| *at != Peer::UNKNOWN))).collect()
    }

    /// The key that the next start takes from the data folder, in place of the configured one.
    pub fn taken_key(&self) -> Option<PublicKey> {
        self.member.as_ref()?.taken_key()
    }

    pub fn takeover_risk(&self) -> Option<&'static str> {
        self.member.as_ref()?.takeover_risk()
    }

    /// Adds the cluster's part to `status`.
    pub fn status(&self, status: NodeStatus) -> NodeStatus {
        let tip = status.window.unwrap_or_default().tip;
        let status = NodeStatus { relay: relay::status(&self.relay, tip), ..status };
        let Some((_, observing)) = &self.serving else { return status };
        let status = observing::status(&self.core, observing, status);
        let Some(peering) = self.peering() else { return status };
        NodeStatus {
            identity: peering.directory.identity().to_string(),
            member: self.member.as_ref().map(|member| self.place(member, tip)),
            peers: Some(peering.status()),
            peer_reports: peering.peer_reports(),
            ..status
        }
    }

    /// Feeds the host's own fragments to the owners, which verify them and start them down the tree.
    /// Returns those that were not taken.
    pub async fn submit(&self, fragments: Vec<Bytes>) -> Vec<Bytes> {
        let (relay, mut untaken) = (&self.relay, Vec::new());
        for run in runs(&fragments, SUBMIT_RUN) {
            relay.wait_for_room().await;
            run.iter().filter_map(|bytes| peek_key(bytes)).for_each(|key| relay.lead(key.slot));
            untaken.extend(self.core.feed(run.to_vec(), Origin::Host).await);
        }
        untaken
    }

    /// See [`keelway_repair::net::Service::ancestor_at_hand`].
    pub async fn ancestor_at_hand(&self, block: BlockName) -> Option<Found<bytes::Bytes>> {
        self.peering()?.service.ancestor_at_hand(block).await
    }

    /// Runs a task on the peers' runtime, so that it ends with the node. A lone node drops it.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.peering().map(|peering| peering.runtime.spawn(task));
    }

    /// Begins to fetch the ancestors below `slot` ahead.
    pub async fn walk_below(&self, slot: u64, searched: keelway_repair::net::Searched) {
        if let Some(peering) = self.peering().filter(|_| self.core.can_lend_to_transfers()) {
            peering.run(|service| service.walk_below(slot, searched)).await;
        }
    }

    /// Adds to `draft` what peers have of it.
    pub async fn fetch(&self, draft: Arc<Draft>, plan: Plan) -> Report {
        let Some(peering) = self.peering() else { return Report::default() };
        peering.run(|service| service.fetch(draft, plan)).await.unwrap_or_default()
    }

    /// Adds to the draft of a stretch that found no room on the disk.
    pub async fn fetch_again(&self, draft: Arc<Draft>) -> Report {
        let Some(peering) = self.peering() else { return Report::default() };
        peering.run(|service| service.fetch_again(draft)).await.unwrap_or_default()
    }

    /// False for a lone node, which runs no repair.
    pub fn can_log_fetched(&self) -> bool {
        self.peering().is_some()
    }

    /// Logs a whole draft, as repair does with a block that it has fetched.
    pub async fn log_fetched(&self, draft: Arc<Draft>) {
        if let Some(peering) = self.peering() {
            peering.run(|service| service.log_fetched(draft)).await;
        }
    }

    /// Begins a draft for a caller, if there is room for one more.
    pub fn fetch_ahead(&self, block: BlockName, leader: PublicKey, plan: Plan) -> Option<Ahead> {
        let (peering, drafts) = (self.peering()?, crate::blocks::fetch::drafts(&self.core));
        self.core.can_lend_to_transfers().then_some(())?;
        Ahead::begin(peering, move || drafts.for_caller(block, leader), plan)
    }

    /// The other members, likeliest to answer first.
    pub fn peers_to_ask(&self) -> Vec<PublicKey> {
        self.peering().map(Peering::peers_to_ask).unwrap_or_default()
    }

    /// Whether the node has met no other member, and can't know that there is none.
    pub fn may_have_unmet_members(&self) -> bool {
        self.peering().is_some_and(|it| it.directory.may_have_unmet_members())
    }

    /// What the node knows of its peers and spares, unless it stands alone.
    pub fn directory(&self) -> Option<&Directory> {
        self.peering().map(|it| &*it.directory)
    }

    /// The other nodes of this member, such as its spares.
    pub fn relatives(&self) -> Vec<PublicKey> {
        self.peering().map(Peering::relatives).unwrap_or_default()
    }

    /// The first blocks that a peer holds of these runs of slots, if it answers.
    pub async fn list_blocks(
        &self,
        peer: PublicKey,
        slots: Vec<Range<u64>>,
        patience: Duration,
    ) -> std::io::Result<Result<Listing, Miss>> {
        let Some(peering) = self.peering() else { return Ok(Err(Miss::Refused)) };
        let listing = peering.run(|service| service.list_blocks(peer, slots, patience)).await;
        listing.unwrap_or(Ok(Err(Miss::Refused)))
    }

    /// The peer's proof of this kind of conflict in a slot, if it gives one.
    pub async fn fetch_proof(
        &self,
        peer: PublicKey,
        conflict: (u64, keelway_types::ConflictKind),
    ) -> Option<keelway_types::CheckedProof> {
        self.peering()?.run(|service| service.fetch_proof(peer, conflict)).await?
    }

    /// The far links that a peer claims to parents from this slot on, if it answers.
    pub async fn far_links(
        &self,
        peer: PublicKey,
        first_slot: u64,
        patience: Duration,
    ) -> std::io::Result<Result<Vec<keelway_sequencer::FarLink>, Miss>> {
        let Some(peering) = self.peering() else { return Ok(Err(Miss::Refused)) };
        let links = peering.run(|service| service.far_links(peer, first_slot, patience)).await;
        links.unwrap_or(Ok(Err(Miss::Refused)))
    }

    /// Whether the node reaches the cluster only through others, as a spare or an observer does.
    pub fn is_spare(&self) -> bool {
        let role = |member: &Member| member.directory.placement().borrow().role;
        self.member.as_ref().map(role) == Some(Role::Spare) || self.is_observer()
    }

    /// Whether the node is a spare that can't get a block of `slot` to the other members.
    pub fn is_stranded(&self, slot: u64) -> bool {
        self.is_spare() && self.member.as_ref().is_some_and(|it| it.directory.is_stranded(slot))
    }

    pub fn is_observer(&self) -> bool {
        self.peering().is_some_and(|it| it.standing == Standing::Observer)
    }

    /// Whether many peers have been slow to answer lately.
    pub fn is_overloaded(&self) -> bool {
        self.peering().is_some_and(Peering::is_overloaded)
    }

    /// Waits until one more peer may be called in a search of the whole cluster.
    pub async fn pace_search(&self) {
        if let Some(peering) = self.peering() {
            peering.run(|service| service.pace_search()).await;
        }
    }

    /// Whoever is told of a role, a move or a spare can rely on fragments going that way.
    fn place(&self, member: &Member, tip: u64) -> MemberStatus {
        let place = member.place(tip);
        self.follow_placement();
        place
    }

    fn follow_placement(&self) {
        let Some(mut routed) = self.routed.as_ref().map(Mutex::lock) else { return };
        if routed.has_changed().unwrap_or_default() {
            routed.mark_unchanged();
            self.set_routes();
        }
    }

    pub fn set_routes(&self) {
        // Held throughout, so that an older view can't be set after a newer one.
        let forward_to = self.forward_to.lock();
        let placement = self.member.as_ref().map(|it| it.directory.placement().borrow().clone());
        let spares = placement.iter().flat_map(|placement| &placement.spares);
        let addresses = forward_to.iter().chain(spares).copied().collect();
        let member = placement.as_ref().map(|it| (it.list.clone(), it.signer.identity()));
        let routes =
            Routes::new(member, addresses).with_timing(self.core.tip.lock().timing().clone());
        let routes = match placement.is_some_and(|it| it.role != Role::Spare) {
            true => routes.probing(),
            false => routes.without_duty(),
        };
        let directory = self.member.as_ref().map(|it| &it.directory);
        self.relay.set_routes(relay::with_records(routes, &self.core, directory));
        self.member.iter().for_each(|it| tickets::follow(&self.core, &it.directory));
    }
}
