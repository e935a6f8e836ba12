//! Joins a node to its peers. Without a peer list it only forwards.

mod host;
mod member;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelway_api::proto;
use keelway_fragment::{Signer, peek_key};
use keelway_peers::draft::Draft;
use keelway_peers::relay::{Relay, Routes};
use keelway_peers::{Counters, PeerList};
use keelway_reassembly::Origin;

use self::member::{Member, Run};
use crate::NodeError;
use crate::core::Core;

/// The host's fragments are fed in runs of this many, so that the relay's queue can't overflow.
const SUBMIT_RUN: usize = 2048;
const RELAY_WAIT: Duration = Duration::from_millis(1);

pub struct Cluster {
    core: Arc<Core>,
    /// `None` if there is nobody to pass fragments to.
    pub relay: Option<Relay>,
    member: Option<Member>,
}

impl Cluster {
    /// With a peer list, it also returns the body of a thread that must run until [`Self::stop`].
    pub fn new(
        core: Arc<Core>,
        signer: Option<Arc<dyn Signer>>,
    ) -> Result<(Self, Option<Run>), NodeError> {
        let counters = Arc::<Counters>::default();
        let join = |path| {
            let signer = signer.ok_or(NodeError::NoIdentity)?;
            Member::new(&core, path, signer, counters.clone())
        };
        let (member, run) = core.settings.peers.clone().map(join).transpose()?.unzip();
        let mut cluster = Self { core, relay: None, member };
        if cluster.member.is_some() || !cluster.core.settings.forward_to.is_empty() {
            // Weak, so that the relay's thread does not keep the node's port taken.
            let core = Arc::downgrade(&cluster.core);
            let tip = move || core.upgrade().map_or(0, |core| core.window().tip);
            let (owners, listen) = (cluster.core.inboxes.len(), cluster.core.port.address.ip());
            cluster.relay = Some(Relay::start(cluster.routes(), owners, listen, tip, counters)?);
        }
        Ok((cluster, run))
    }

    pub fn stop(&self) {
        self.member.iter().for_each(Member::stop);
    }

    /// Reads the peer list again, and returns how many other peers it has. A bad file changes nothing.
    pub fn reload(&self) -> Result<u32, NodeError> {
        let Some(member) = &self.member else { return Ok(0) };
        let list = PeerList::for_member(&member.list_path, &member.identity)?;
        member.list.send_replace(Arc::new(list));
        member.check_address(&self.core);
        self.relay.iter().for_each(|relay| relay.set_routes(self.routes()));
        Ok(member.status().listed)
    }

    pub fn status(&self) -> Option<proto::PeerStatus> {
        self.member.as_ref().map(Member::status)
    }

    /// Feeds the host's own fragments to the owners, which verify them and start them down the tree.
    pub async fn submit(&self, fragments: Vec<Bytes>) {
        let Some(relay) = &self.relay else { return self.core.feed(fragments, Origin::Host).await };
        for run in fragments.chunks(SUBMIT_RUN) {
            while relay.is_backed_up() {
                tokio::time::sleep(RELAY_WAIT).await;
            }
            run.iter().filter_map(|bytes| peek_key(bytes)).for_each(|key| relay.lead(key.slot));
            self.core.feed(run.to_vec(), Origin::Host).await;
        }
    }

    /// Adds to `draft` what peers have of it.
    pub async fn fetch(&self, draft: Arc<Draft>) {
        if let Some(member) = &self.member {
            member.fetch(draft).await;
        }
    }

    fn routes(&self) -> Routes {
        let member = self.member.as_ref().map(|me| (me.list.borrow().clone(), me.identity));
        Routes::new(member, self.core.settings.forward_to.clone())
    }
}
