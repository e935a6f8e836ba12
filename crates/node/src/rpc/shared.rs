//! What the followers of a node's RPCs share.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;

use keelway_api::proto::RpcStatus;
use keelway_fragment::Schedule;
use keelway_rpc::RpcUrl;
use parking_lot::Mutex;
use twox_hash::XxHash3_64;

pub struct Rpcs {
    /// In the order of the setting.
    pub statuses: Mutex<Vec<RpcStatus>>,
    /// That of the first RPC with the right chain version, for a node that has stored no epoch from one.
    pub(super) genesis: OnceLock<[u8; 32]>,
    /// What the epochs' files call them. A name has no secret, so a new password keeps it.
    pub(super) names: Vec<String>,
    /// When each last gave a slot of this chain, or else when the node started.
    pub(super) answered: Mutex<Vec<Instant>>,
    /// Since when this run has had the current leaders.
    pub(super) in_force_since: Mutex<Instant>,
    /// When the last trial of leaders is over.
    pub(super) trial_ends: Mutex<Option<Instant>>,
    /// The leaders that a trial is about to displace.
    pub(super) challenged: Mutex<Weak<Schedule>>,
    /// Shared by each follower that has yet to learn how old its first slot is.
    pub(super) dating: Arc<()>,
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
            genesis: OnceLock::new(),
            names: urls.iter().enumerate().map(name).collect(),
            answered: Mutex::new(vec![Instant::now(); urls.len()]),
            in_force_since: Mutex::new(Instant::now()),
            trial_ends: Mutex::default(),
            challenged: Mutex::default(),
            dating: Arc::default(),
        }
    }
}
