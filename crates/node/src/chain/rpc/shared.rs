//! What the followers of a node's RPCs share.

use std::sync::OnceLock;
use std::time::Duration;

use keelway_api::proto::RpcStatus;
use keelway_epochs::Standing;
use keelway_rpc::RpcUrl;
use parking_lot::Mutex;
use twox_hash::XxHash3_64;

use crate::core::Core;

pub struct Rpcs {
    /// In the order of the setting.
    pub(super) statuses: Mutex<Vec<RpcStatus>>,
    /// Whether each is working on the node's chain, or else why it counts as on another. `None` if neither.
    pub(super) chains: Mutex<Vec<Option<Result<(), String>>>>,
    /// That of the first RPC with the right chain version, for a node that has stored no epoch from one.
    pub(super) genesis: OnceLock<[u8; 32]>,
    /// What the epochs' files call them. A name has no secret, so a new password keeps it.
    pub(super) names: Vec<String>,
    /// When one of them last gave a slot of the node's chain, by the monotonic clock.
    pub(super) polled_at: Mutex<Option<Duration>>,
    /// The highest slot of an authentic packet that was too new for the window.
    pub newest_refused: Mutex<Option<u64>>,
}

impl Rpcs {
    pub fn new(urls: &[RpcUrl]) -> Self {
        let unheard = |url: &RpcUrl| RpcStatus {
            url: url.to_string(),
            trouble: "it has not answered yet".into(),
            ..RpcStatus::default()
        };
        let stem = |url: &RpcUrl| {
            if urls.iter().all(|it| it.to_string() != url.to_string() || it.path() == url.path()) {
                return url.to_string();
            }
            // Too few bits to give away a token in the path.
            format!("{url}/{:04x}", XxHash3_64::oneshot(url.path().as_bytes()) & 0xffff)
        };
        let name = |(place, url): (usize, &RpcUrl)| {
            let namesakes = urls[..place].iter().filter(|it| stem(it) == stem(url));
            format!("{} {}", stem(url), namesakes.count())
        };
        Self {
            statuses: Mutex::new(urls.iter().map(unheard).collect()),
            chains: Mutex::new(vec![None; urls.len()]),
            genesis: OnceLock::new(),
            names: urls.iter().enumerate().map(name).collect(),
            polled_at: Mutex::default(),
            newest_refused: Mutex::default(),
        }
    }
}

impl Core {
    /// The slots that were turned away while the node found out that its RPCs lag far, until they leave the window.
    pub fn missed_at_start(&self) -> Option<(u64, u64)> {
        let (missed, first) = (self.shared.owner().counters.missed_slots?, self.window().first);
        Some(missed).filter(|it| it.1 >= first && self.tip.lock().may_lag_far())
    }

    pub fn rpc_statuses(&self) -> Vec<RpcStatus> {
        let statuses = self.rpcs.statuses.lock().clone();
        let with_disputes =
            |(rpc, status)| RpcStatus { disputed_epochs: self.disputes(rpc), ..status };
        statuses.into_iter().enumerate().map(with_disputes).collect()
    }

    /// The first slots of the current and coming epochs for which this RPC last named leaders that are not in force.
    pub(super) fn disputes(&self, rpc: usize) -> Vec<u64> {
        let (names, epochs, tip) = (&self.rpcs.names, self.epochs(), self.window().tip);
        let standings = epochs.iter().filter(|it| *it.slots.end() >= tip).filter_map(|it| {
            Some((*it.slots.start(), it.votes.as_ref()?.standing(names, &names[rpc])))
        });
        let disputed = standings.filter(|it| matches!(it.1, Standing::Best | Standing::Outranked));
        disputed.map(|it| it.0).collect()
    }
}
