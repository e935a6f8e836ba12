//! Tells a member or an observer that one of its own observers has lost it.
//!
//! This node may not say where that one is. So it passes the request on, and the other decides whom it answers.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use keelway_peers::net::Endpoint;
use keelway_signature::PublicKey;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::call::Call;
use crate::message::Ask;

/// Anyone can cause these calls, so there are few at once, and one at a time to each node, with a pause.
const MOST_AT_ONCE: usize = 8;
const PAUSE: Duration = Duration::from_millis(100);

/// The nodes that are being called.
#[derive(Default)]
pub(super) struct Notifier(Arc<Mutex<BTreeSet<PublicKey>>>);

impl Notifier {
    /// Drops the `notice` if there is no room. The observer asks again.
    pub fn send(&self, endpoint: Endpoint, (key, address): (PublicKey, SocketAddr), notice: Ask) {
        let (all, mut called) = (self.0.clone(), self.0.lock());
        if called.len() < MOST_AT_ONCE && called.insert(key) {
            tokio::spawn(async move {
                if let Ok(mut call) = Call::open(&endpoint, address, &[key]).await {
                    _ = call.ask(&notice).await;
                }
                sleep(PAUSE).await;
                all.lock().remove(&key);
            });
        }
    }
}
