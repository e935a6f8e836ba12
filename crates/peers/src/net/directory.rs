//! Who this node is, and where each member is now.
//!
//! The peer list says where a member is looked for first. [`super::greeter`] corrects that from
//! what members prove, and the directory holds the result for the relay, repair and the server.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::SystemTime;

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_signature::{PublicKey, Signer};
use parking_lot::{Mutex, MutexGuard};
use tokio::net::TcpStream;
use tokio::sync::{Notify, watch};

use super::followers::{Followers, Holder};
use super::tls::Tie;
use super::{Connection, Endpoint, Protocol};
use crate::list::{Peer, PeerList, PeerListError};

/// What the operator says of this node's place in the cluster.
#[derive(Clone)]
pub struct Membership {
    /// Holds the node's key.
    pub endpoint: Endpoint,
    /// The list as its file has it.
    pub list: Arc<PeerList>,
    /// The member that the node follows while its own key is not listed.
    pub primary: Option<PublicKey>,
    /// Unlisted keys that may follow this node.
    pub spares: Vec<PublicKey>,
    /// The IP address at which peers reach the node, if the operator has named one.
    pub advertised_ip: Option<IpAddr>,
    /// The node's takeover of its key in an earlier run, or 0.
    pub takeover: u64,
}

impl Membership {
    /// A member with no spares.
    pub fn new(endpoint: Endpoint, list: Arc<PeerList>) -> Self {
        Self { endpoint, list, primary: None, spares: Vec::new(), advertised_ip: None, takeover: 0 }
    }

    /// The listed identity that the node has or follows.
    fn member(&self) -> Result<PublicKey, PeerListError> {
        let me = self.endpoint.identity();
        let listed = [Some(me), self.primary].into_iter().flatten();
        let cause = || match self.primary {
            None => format!(
                "has no line for this node, whose identity is {me}; add one, or set `primary`"
            ),
            Some(primary) => format!("has no line for this node, {me}, or its primary, {primary}"),
        };
        listed.clone().find(|key| self.list.find(key).is_some()).ok_or_else(|| cause().into())
    }
}

/// What a node is to the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Role {
    /// It has a listed key, but its peers are not known to look for that member here.
    Joining,
    /// It is the member with its key.
    Member {
        /// Rises with each `set-identity`, and is 0 without one. The highest wins the identity.
        takeover: u64,
    },
    /// It follows a member: its primary, or another node that has its own key.
    Spare,
}

impl Role {
    /// A member's takeover, or else 0.
    pub fn takeover(self) -> u64 {
        if let Self::Member { takeover } = self { takeover } else { 0 }
    }
}

/// Where a member has proved its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Location {
    pub address: SocketAddr,
    pub takeover: u64,
}

/// What operators see of a [`Directory`].
pub struct Summary {
    /// The node's role.
    pub role: Role,
    /// The listed identity that the node has or follows.
    pub member: PublicKey,
    /// Where the member with this node's key, or else its primary, is known to be.
    pub member_address: SocketAddr,
    /// Where the list has that member.
    pub listed_address: SocketAddr,
    /// Listed peers besides this node.
    pub other_members: usize,
    /// Members that are not at their listed address.
    pub moved_members: usize,
    /// Peers that have other stakes than this node, by their last greeting.
    pub differing_peers: Vec<PublicKey>,
}

/// What the relay needs of a [`Directory`].
#[derive(Clone)]
pub struct Placement {
    /// The list, with each member's present address.
    pub list: Arc<PeerList>,
    /// The node's key.
    pub signer: Arc<dyn Signer>,
    /// A spare has no relay duty.
    pub role: Role,
    /// The spares that follow this node.
    pub spares: Vec<SocketAddr>,
}

/// An open connection for repair or transfers.
struct Link {
    purpose: Purpose,
    own_key: PublicKey,
    /// Dropping it cuts the connection's [`Tie`].
    end: watch::Sender<()>,
}

#[derive(Clone, Copy)]
enum Purpose {
    Asking { name: PublicKey, node: Holder },
    Serving { as_spare: bool },
}

pub(super) struct State {
    pub membership: Membership,
    /// See [`Membership::member`].
    pub member: PublicKey,
    pub role: Role,
    /// False while peers look elsewhere for a node that claims to be the member.
    pub is_followed: bool,
    /// Where the member was before this node took over.
    displaced: Option<SocketAddr>,
    /// The spares of the member that this node followed. They may follow this node in turn.
    pub fellow_spares: Vec<PublicKey>,
    /// Only listed members, and only those that differ from the list.
    pub moves: BTreeMap<PublicKey, Location>,
    /// Peers whose last greeting had another fingerprint of the stakes.
    pub differing: BTreeSet<PublicKey>,
    followers: Followers,
    links: Vec<Link>,
    is_changed: bool,
}

impl State {
    pub fn identity(&self) -> PublicKey {
        self.membership.endpoint.identity()
    }

    pub fn location(&self, member: &PublicKey) -> Option<Location> {
        let listed =
            || Some(Location { address: self.membership.list.find(member)?.address, takeover: 0 });
        self.moves.get(member).copied().or_else(listed)
    }

    /// Whether `address` would be a move. Only a spare follows another node with its own key.
    pub fn is_news(&self, member: PublicKey, address: SocketAddr) -> bool {
        (member != self.identity() || self.role == Role::Spare)
            && self.location(&member).is_some_and(|at| at.address != address)
    }

    /// The other nodes of this member: its followers, and the member itself if this node has its key.
    fn relatives(&self) -> impl Iterator<Item = Holder> {
        let is_demoted = self.role == Role::Spare && self.member == self.identity();
        let member = self.location(&self.member).filter(|_| is_demoted);
        let member = member.map(|at| Holder { key: self.member, address: at.address });
        self.followers.all().chain(member)
    }

    /// The node that a listed key or an [alias](Holder::alias) stands for now.
    fn node_named(&self, name: &PublicKey) -> Option<Holder> {
        let member = self.location(name).map(|at| Holder { key: *name, address: at.address });
        member.or_else(|| self.relatives().find(|it| it.alias() == *name))
    }

    fn tie(&mut self, purpose: Purpose) -> Tie {
        let (end, tie) = watch::channel(());
        self.links.retain(|link| !link.end.is_closed());
        self.links.push(Link { purpose, own_key: self.identity(), end });
        Tie(tie)
    }

    /// A node that has been replaced still proves the key and answers, so no error would end these.
    fn cut_stale_links(&mut self) {
        let mut links = std::mem::take(&mut self.links);
        links.retain(|link| {
            link.own_key == self.identity()
                && match link.purpose {
                    Purpose::Asking { name, node } => self.node_named(&name) == Some(node),
                    Purpose::Serving { as_spare } => as_spare || self.role != Role::Spare,
                }
        });
        self.links = links;
    }

    /// Where another node may still believe that it is the member.
    pub fn addresses_left(&self) -> BTreeSet<SocketAddr> {
        let listed = self.membership.list.find(&self.member).map(|peer| peer.address);
        let is_left = |at: &SocketAddr| {
            let here = self.location(&self.member).map(|here| here.address);
            self.role != Role::Spare
                && here != Some(*at)
                && self.followers.all().all(|it| it.address != *at)
        };
        listed.into_iter().chain(self.displaced).filter(is_left).collect()
    }

    pub fn set_location(&mut self, member: PublicKey, new: Location) {
        let Some(old) = self.location(&member).filter(|old| *old != new) else { return };
        if old.address != new.address {
            tracing::info!(%member, from = %old.address, to = %new.address, "a member has moved");
            self.is_changed = true;
        }
        self.moves.insert(member, new);
    }

    pub fn set_role(&mut self, role: Role) {
        self.is_changed |= std::mem::replace(&mut self.role, role) != role;
    }

    pub fn step_down(&mut self) {
        tracing::warn!("another node is the member with this key; following it as a spare");
        self.set_role(Role::Spare);
    }

    /// The role that the host and the operator are told.
    pub fn shown_role(&self) -> Role {
        if self.is_followed || self.role == Role::Spare { self.role } else { Role::Joining }
    }

    /// The takeover that this node holds, or will hold again once it has joined.
    pub fn takeover(&self) -> u64 {
        self.role.takeover().max(self.membership.takeover)
    }

    /// The other keys that may follow this node.
    pub fn spares(&self) -> impl Iterator<Item = &PublicKey> {
        let own = &self.membership.spares;
        let is_inherited = |key: &&_| self.role != Role::Spare && !own.contains(key);
        own.iter().chain(self.fellow_spares.iter().filter(is_inherited))
    }

    /// Whether `key` may follow this node.
    pub fn has_spare(&self, key: &PublicKey) -> bool {
        *key == self.identity() || self.spares().any(|spare| spare == key)
    }

    pub fn renew_lease(&mut self, key: PublicKey, address: SocketAddr) {
        if self.has_spare(&key) {
            self.is_changed |= self.followers.renew(Holder { key, address });
        }
    }

    pub fn end_lapsed_leases(&mut self) {
        self.is_changed |= self.followers.end_lapsed();
    }

    fn placement(&self) -> Placement {
        let moved = self.moves.iter().map(|(member, at)| (*member, at.address)).collect();
        let list = match self.moves.is_empty() {
            true => self.membership.list.clone(),
            false => Arc::new(self.membership.list.with_addresses(&moved)),
        };
        let spares = self.followers.fed().collect();
        Placement { list, signer: self.membership.endpoint.signer.clone(), role: self.role, spares }
    }

    /// Other members serve only listed keys.
    fn sources(&self) -> Arc<PeerList> {
        let list = &self.membership.list;
        let primary = list.find(&self.member).filter(|_| self.member != self.identity());
        let only_primary = primary.and_then(|primary| PeerList::new(vec![primary.clone()]).ok());
        only_primary.map_or_else(|| list.clone(), Arc::new)
    }
}

/// Who this node is, and where each member is now.
pub struct Directory {
    state: Mutex<State>,
    /// Where others reach this node. Its IP may be unspecified.
    pub(super) address: SocketAddr,
    /// Tells this run from another node with the same key.
    pub(super) instance: u64,
    /// The node's key or role was changed from outside the greeter's own rounds.
    pub(super) role_changed: Notify,
    /// The peers that repair may ask. A move does not change it, but ends the links to the old address.
    sources: watch::Sender<Arc<PeerList>>,
    placement: watch::Sender<Placement>,
}

impl Directory {
    /// Fails if neither the node's key nor its primary is listed.
    pub fn new(membership: Membership, address: SocketAddr) -> Result<Arc<Self>, PeerListError> {
        let member = membership.member()?;
        let is_listed = member == membership.endpoint.identity();
        let role = if is_listed { Role::Joining } else { Role::Spare };
        let state = State {
            membership,
            member,
            role,
            is_followed: false,
            displaced: None,
            fellow_spares: Vec::new(),
            moves: BTreeMap::new(),
            differing: BTreeSet::new(),
            followers: Followers::default(),
            links: Vec::new(),
            is_changed: false,
        };
        Ok(Arc::new(Self {
            address,
            instance: rand::random(),
            role_changed: Notify::new(),
            sources: watch::Sender::new(state.sources()),
            placement: watch::Sender::new(state.placement()),
            state: Mutex::new(state),
        }))
    }

    /// Takes reloaded files. An address that the list now gives differently counts over a move.
    pub fn reload(
        &self,
        list: Arc<PeerList>,
        primary: Option<PublicKey>,
        spares: Vec<PublicKey>,
    ) -> Result<(), PeerListError> {
        self.replace(|it| (it.list, it.primary, it.spares) = (list, primary, spares), false)
    }

    /// Takes a new key. If it is listed, this node takes the identity over from any other.
    pub fn take_over(&self, endpoint: Endpoint) -> Result<(), PeerListError> {
        self.replace(|it| (it.endpoint, it.takeover) = (endpoint, 0), true)
    }

    fn replace(
        &self,
        change: impl FnOnce(&mut Membership),
        is_takeover: bool,
    ) -> Result<(), PeerListError> {
        self.update(|state| {
            let mut new = state.membership.clone();
            change(&mut new);
            let (member, was_listed) = (new.member()?, state.member == state.identity());
            if new.spares != state.membership.spares || member != state.member {
                state.fellow_spares.clear();
            }
            let old = std::mem::replace(&mut state.membership, new).list;
            let new = &state.membership.list;
            let address_in = |list: &PeerList, key| list.find(&key).map(|peer| peer.address);
            state.moves.retain(|key, _| address_in(&old, *key) == address_in(new, *key));
            state.member = member;
            if member != state.identity() {
                state.role = Role::Spare;
            } else if is_takeover {
                // The clock orders takeovers by nodes that have not heard of each other.
                let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
                let known = state.location(&member);
                let next = known.map_or(0, |at| at.takeover).saturating_add(1);
                (state.role, state.is_followed) = (Role::Member { takeover: now.max(next) }, true);
                state.displaced = known.map(|at| at.address);
            } else if !was_listed {
                state.role = Role::Joining;
            }
            state.differing.clear();
            state.is_changed = true;
            self.sources.send_replace(state.sources());
            self.role_changed.notify_one();
            Ok(())
        })
    }

    /// The present addresses and role, and their changes.
    pub fn placement(&self) -> watch::Receiver<Placement> {
        self.placement.subscribe()
    }

    /// The peers that repair may ask, and their changes. A new key counts as a change.
    pub fn sources(&self) -> watch::Receiver<Arc<PeerList>> {
        self.sources.subscribe()
    }

    /// The node's key.
    pub fn identity(&self) -> PublicKey {
        self.state().identity()
    }

    /// Names for [`Self::connect`] of the spares that follow this node, and of the member if that has
    /// this node's key. Each stands for one node, and is no key itself.
    pub fn followers(&self) -> Vec<PublicKey> {
        self.state().relatives().map(Holder::alias).collect()
    }

    /// The key and the address of the node that [`Self::connect`] would call.
    pub fn resolve(&self, name: &PublicKey) -> Option<(PublicKey, SocketAddr)> {
        self.state().node_named(name).map(|node| (node.key, node.address))
    }

    /// The member that this node follows, if it is a spare.
    pub(super) fn following(&self) -> Option<(PublicKey, SocketAddr)> {
        let state = self.state();
        let address = state.location(&state.member).filter(|_| state.role == Role::Spare)?.address;
        Some((state.member, address))
    }

    /// For `status`.
    pub fn summary(&self) -> Summary {
        let state = self.state();
        let list = &state.membership.list;
        let listed = |key| list.find(key).map_or(Peer::UNKNOWN, |peer| peer.address);
        Summary {
            role: state.shown_role(),
            member: state.member,
            member_address: state.location(&state.member).map_or(Peer::UNKNOWN, |at| at.address),
            listed_address: listed(&state.member),
            other_members: list.peers().len() - usize::from(state.member == state.identity()),
            moved_members: state.moves.iter().filter(|(key, at)| listed(key) != at.address).count(),
            differing_peers: state.differing.iter().copied().collect(),
        }
    }

    /// What proves the key that the node has now.
    pub fn endpoint(&self) -> Endpoint {
        self.state().membership.endpoint.clone()
    }

    /// Whether `key` is served.
    pub fn admits(&self, key: &PublicKey) -> bool {
        let state = self.state();
        state.membership.list.find(key).is_some() || state.has_spare(key)
    }

    /// Connects to a member or a follower, wherever it is now. Has no timeout. The connection fails
    /// once that name stands for another node, or this node has another key.
    pub async fn connect(&self, name: PublicKey, protocol: Protocol) -> io::Result<Connection> {
        let (node, mut tie, endpoint) = {
            let mut state = self.state();
            let node = state.node_named(&name);
            let node = node.ok_or_else(|| io::Error::other("it has left the list"))?;
            (node, state.tie(Purpose::Asking { name, node }), state.membership.endpoint.clone())
        };
        let open =
            async { endpoint.open(endpoint.dial(node.address).await?, node.key, protocol).await };
        let mut connection = tie.guard(open).await?;
        connection.tie = Some(tie);
        Ok(connection)
    }

    /// Runs the handshake on an incoming connection. Has no timeout. Unless it is for a greeting, it
    /// fails once this node has another key or gives way, so that the caller looks for the member anew.
    pub async fn answer(&self, stream: TcpStream) -> io::Result<Connection> {
        let endpoint = self.endpoint();
        let mut connection = endpoint.answer(stream).await?;
        let mut state = self.state();
        if state.identity() != endpoint.identity() {
            return Err(io::Error::other("this node has changed its key"));
        } else if connection.protocol != Protocol::Greeting {
            let as_spare = state.role == Role::Spare;
            connection.tie = Some(state.tie(Purpose::Serving { as_spare }));
        }
        Ok(connection)
    }

    /// For reading. Changes go through [`Self::update`].
    pub(super) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub(super) fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state();
        let result = change(&mut state);
        if std::mem::take(&mut state.is_changed) {
            state.cut_stale_links();
            self.placement.send_replace(state.placement());
        }
        result
    }
}
