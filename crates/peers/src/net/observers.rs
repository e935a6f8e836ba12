//! What a directory knows of observers and upstreams. They are kept apart from the members, so that
//! neither can ever count in a vote, a tree or a sample.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};

use futures_util::future::BoxFuture;
use keelway_signature::PublicKey;

use super::followers::Holder;
use super::{Connection, Directory, Membership, Role};
use crate::{Peer, PeerList, Upload};

/// Takes the connections of [`Protocol::Upstream`](super::Protocol::Upstream).
pub trait ObserverServer: Send + Sync {
    /// Ends once the caller has been given a place or refused.
    fn welcome(self: Arc<Self>, connection: Connection) -> BoxFuture<'static, io::Result<()>>;
}

#[derive(Default)]
pub(super) struct Outsiders {
    /// In an observer, the only nodes that repair asks.
    pub upstreams: Option<Arc<PeerList>>,
    /// Each of those by its name in that list.
    pub holders: BTreeMap<PublicKey, Holder>,
    /// The upstreams through which news of the members comes soonest.
    nearest: Vec<SocketAddr>,
    observers: BTreeSet<PublicKey>,
    is_orphaned: bool,
    server: Option<Weak<dyn ObserverServer>>,
}

impl Directory {
    /// Makes these the only nodes that repair asks. From the first call on, the node has joined.
    ///
    /// Several can have one key, as a member and its demoted primary do. The later ones go by an alias.
    pub fn set_upstreams(&self, upstreams: &[(PublicKey, SocketAddr)]) {
        let mut holders = BTreeMap::<_, Holder>::new();
        for &(key, address) in upstreams {
            let holder = Holder { key, address };
            if holders.values().all(|it| it.address != address) {
                holders
                    .insert(if holders.contains_key(&key) { holder.alias() } else { key }, holder);
            }
        }
        if self.state().outsiders.holders == holders {
            return;
        }
        let peers =
            Vec::from_iter(holders.iter().map(|(name, it)| Peer::new(*name, it.address, 1)));
        let Ok(list) = PeerList::new(peers).map(Arc::new) else { return };
        self.update(|state| {
            (state.outsiders.upstreams, state.is_changed) = (Some(list.clone()), true);
            state.outsiders.holders = holders;
            self.sources.send_replace(list);
        });
        self.set_joined(Ok(()));
    }

    /// Names the upstreams that are members, or else the one that is nearest to those.
    pub fn set_nearest_upstreams(&self, nearest: Vec<SocketAddr>) {
        self.state().outsiders.nearest = nearest;
    }

    /// False for an upstream that may itself depend on this observer.
    pub fn is_towards_members(&self, name: &PublicKey) -> bool {
        let Outsiders { holders, nearest, .. } = &self.state().outsiders;
        holders.get(name).is_none_or(|it| nearest.contains(&it.address))
    }

    /// Says why an observer has not joined, unless it has had an upstream in this run.
    pub fn note_no_upstream(&self, why: String) {
        if self.state().outsiders.upstreams.is_none() {
            self.set_joined(Err(why));
        }
    }

    /// Says whether all of an observer's upstreams are cut off, even if they still answer each other.
    pub fn set_orphaned(&self, is_orphaned: bool) {
        self.state().outsiders.is_orphaned = is_orphaned;
    }

    /// See [`Self::set_orphaned`].
    pub fn is_orphaned(&self) -> bool {
        self.state().outsiders.is_orphaned
    }

    /// Whether this node is an observer or a spare, which can call only the nodes that it follows.
    pub fn is_downstream(&self) -> bool {
        let state = self.state();
        state.outsiders.upstreams.is_some() || state.role == Role::Spare
    }

    /// Names the observers that have a place at this node.
    pub fn set_observers(&self, observers: BTreeSet<PublicKey>) {
        self.state().outsiders.observers = observers;
    }

    /// Whether `key` is served as an observer.
    pub fn has_observer(&self, key: &PublicKey) -> bool {
        self.state().outsiders.observers.contains(key)
    }

    /// What the node can send. A peer list's figure wins over the setting.
    pub fn upload(&self) -> Upload {
        let Membership { list, upload, endpoint, .. } = &self.state().membership;
        let listed = list
            .find(&endpoint.identity())
            .filter(|me| list.peers().len() > 1 || me.address != Peer::UNKNOWN);
        listed.map_or(*upload, |me| me.upload)
    }

    /// Whether anyone with stake may join, so that the members' addresses are no secret.
    pub fn is_open(&self) -> bool {
        self.state().membership.is_open()
    }

    /// Who may carry on for this node after `slot`. The keys are its own, its member's, and those that its
    /// peer list has at the member's address for later slots. The addresses are of its spares and its primary.
    pub fn successors(&self, slot: u64) -> (Vec<PublicKey>, Vec<SocketAddr>) {
        let (primary, state) = (self.following(), self.state());
        let listed = state.listed_address(&state.member).filter(|at| *at != Peer::UNKNOWN);
        let is_next = |it: &&Peer| {
            Some(it.address) == listed
                && state.takes_turns(&it.identity)
                && !super::rotation::has_ended(it, slot)
        };
        let mut keys = vec![state.identity(), state.member];
        keys.extend(state.membership.list.peers().iter().filter(is_next).map(|it| it.identity));
        keys.dedup();
        (
            keys,
            primary
                .map(|it| it.1)
                .into_iter()
                .chain(state.relatives().map(|it| it.address))
                .collect(),
        )
    }

    /// Without a server, observers are hung up on.
    pub fn set_observer_server(&self, server: Weak<dyn ObserverServer>) {
        self.state().outsiders.server = Some(server);
    }

    pub(super) async fn welcome_observer(&self, connection: Connection) -> io::Result<()> {
        let server = self.state().outsiders.server.as_ref().and_then(Weak::upgrade);
        server.ok_or(io::ErrorKind::Unsupported)?.welcome(connection).await
    }
}
