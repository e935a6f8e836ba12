//! A second taker of the node's fragments, for observers. Nothing that it takes enters the relay's queue.

use std::sync::Arc;

use keelway_fragment::SetKey;
use keelway_intake::{Packet, Relayed};

use crate::{Relay, Shared};

/// The workers call it, so it must never wait.
pub trait Tap: Send + Sync {
    /// Whether it takes this fragment, once that is authentic or recovered.
    fn wants(&self, key: SetKey, position: u8) -> bool;
    /// Takes fragments that it wants.
    fn take(&self, fragments: Vec<Relayed>);
    /// Sees what came from the network before any check, and takes out what is meant for itself.
    fn inspect(&self, packets: &mut Vec<Packet>, chain_version: u16);
    /// Whether it must inspect this set's packets even once the set is finished.
    fn watches(&self, key: SetKey) -> bool;
}

impl Relay {
    /// Only the first call counts.
    pub fn set_tap(&self, tap: Arc<dyn Tap>) {
        _ = self.0.shared.tap.set(tap);
    }

    /// Says of which sets [`Self::inspect`] must see even the duplicates: the node's own for their echoes, those
    /// that it is a monitor of, and the tap's.
    pub fn watched_sets(&self) -> impl Fn(SetKey) -> bool + use<> {
        let shared = Arc::downgrade(&self.0.shared);
        move |key| {
            shared.upgrade().is_some_and(|shared| {
                shared.is_own(key.slot)
                    || shared.is_monitor_of(key.slot)
                    || shared.tap.get().is_some_and(|tap| tap.watches(key))
            })
        }
    }
}

impl Shared {
    pub(super) fn taps(&self, key: SetKey, position: u8) -> bool {
        self.tap.get().is_some_and(|tap| tap.wants(key, position))
    }

    /// Moves out what only the tap wants, and copies for it what the relay may want too.
    pub(super) fn give_to_tap(&self, fragments: &mut Vec<Relayed>) {
        let Some(tap) = self.tap.get() else { return };
        let is_no_duty = |it: &mut Relayed| it.permit.is_none() && !self.wants(it.key, it.position);
        let mut taken = Vec::from_iter(fragments.extract_if(.., is_no_duty));
        taken.retain(|it| tap.wants(it.key, it.position));
        taken.extend(fragments.iter().filter(|it| tap.wants(it.key, it.position)).cloned());
        if !taken.is_empty() {
            tap.take(taken);
        }
    }
}
