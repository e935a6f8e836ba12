//! What all the threads of one testnet process share.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::thread::JoinHandle;
use std::time::Duration;

use keelway_client::Client;
use keelway_peers::PeerList;
use tokio_util::sync::CancellationToken;

use crate::blocks::{Blocks, KnownSlot};
use crate::check::{Holds, Note};
use crate::clock::{Clock, micros};
use crate::plan::Plan;
use crate::record::Record;
use crate::traffic::{ChainSigner, HONEST_SOURCES};

/// How soon a waiting thread notices the end of the test.
const LONGEST_SLEEP: Duration = Duration::from_millis(50);

/// From a node's listed loopback address to its other one, past those of all nodes.
const MOVED_BY: u32 = 1 << 14;

pub(crate) struct Run {
    pub plan: Plan,
    /// Which machine of the plan this is, unless it only sends.
    pub host: Option<usize>,
    /// Holds the nodes' folders.
    pub dir: PathBuf,
    pub addresses: Vec<SocketAddrV4>,
    pub peers: PeerList,
    pub tickets: crate::member::Tickets,
    pub clock: Clock,
    pub blocks: Blocks,
    pub holds: Holds,
    pub notes: SyncSender<Note>,
    pub stop: CancellationToken,
}

impl Run {
    pub fn note(&self, note: Note) {
        // The judge is gone only after it failed, and its error ends the test.
        if self.notes.send(note).is_err() {
            self.stop.cancel();
        }
    }

    pub fn record(&self, record: Record) {
        self.note(Note::Record(record));
    }

    pub fn violation(&self, node: usize, what: String) {
        self.record(Record::Violation { node, what });
    }

    pub fn slot(&self, slot: u64) -> Option<Arc<KnownSlot>> {
        self.blocks.get(&self.plan.chain, slot)
    }

    pub fn signer(&self) -> ChainSigner<'_> {
        self.plan.chain.signer_with(self.blocks.ids.clone())
    }

    /// The number of the interval in which this time lies.
    pub fn interval_at(&self, at_us: u64) -> u32 {
        (at_us / micros(self.plan.interval)) as u32
    }

    /// The honest nodes of this machine.
    pub fn own_nodes(&self) -> Vec<usize> {
        self.host.iter().flat_map(|&host| self.plan.nodes_on(host)).collect()
    }

    pub fn data_dir(&self, node: usize) -> PathBuf {
        self.dir.join(format!("node-{node}"))
    }

    pub fn client(&self, node: usize) -> Client {
        Client::for_data_dir(self.data_dir(node))
    }

    /// Where `node` listens now.
    pub fn address(&self, node: usize) -> SocketAddrV4 {
        self.both_addresses(node)[usize::from(self.plan.has_moved(node, self.clock.now()))]
    }

    /// Where `node` is listed, and where it moves to.
    pub fn both_addresses(&self, node: usize) -> [SocketAddrV4; 2] {
        let listed = self.addresses[node];
        [0, MOVED_BY]
            .map(|shift| SocketAddrV4::new((listed.ip().to_bits() + shift).into(), listed.port()))
    }

    /// The address from which a source sends. Only on loopback can a sender choose it.
    pub fn source(&self, source: u16) -> Option<Ipv4Addr> {
        self.plan.is_local().then(|| {
            if self.plan.member.is_some() && source < HONEST_SOURCES {
                *self.addresses[1 + usize::from(source)].ip()
            } else if self.plan.is_cluster() && source < HONEST_SOURCES {
                *self.addresses[usize::from(source) % self.plan.honest].ip()
            } else {
                crate::source_address(source)
            }
        })
    }

    /// Sleeps until `ahead` before `time`. False if the test was stopped.
    pub fn sleep_until(&self, time: Duration, ahead: Duration) -> bool {
        while !self.stop.is_cancelled() {
            match self.clock.until(time).saturating_sub(ahead) {
                Duration::ZERO => return true,
                left => std::thread::sleep(left.min(LONGEST_SLEEP)),
            }
        }
        false
    }

    pub fn spawn(
        self: &Arc<Self>,
        name: &str,
        work: impl FnOnce(&Arc<Self>) + Send + 'static,
    ) -> std::io::Result<JoinHandle<()>> {
        let run = self.clone();
        std::thread::Builder::new().name(name.into()).spawn(move || work(&run))
    }
}
