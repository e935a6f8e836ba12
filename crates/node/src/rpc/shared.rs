//! What the followers of a node's RPCs share.

use std::sync::OnceLock;

use keelway_api::proto::RpcStatus;
use keelway_rpc::RpcUrl;
use parking_lot::Mutex;

pub struct Rpcs {
    /// In the order of the setting.
    pub statuses: Mutex<Vec<RpcStatus>>,
    /// That of the first RPC with the right chain version, for a node that has stored no epoch from one.
    pub(super) genesis: OnceLock<[u8; 32]>,
}

impl Rpcs {
    pub fn new(urls: &[RpcUrl]) -> Self {
        let unheard = |url: &RpcUrl| RpcStatus {
            url: url.to_string(),
            trouble: "it has not answered yet".into(),
            ..RpcStatus::default()
        };
        Self { statuses: Mutex::new(urls.iter().map(unheard).collect()), genesis: OnceLock::new() }
    }
}
