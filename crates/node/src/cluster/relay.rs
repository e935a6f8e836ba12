//! The node as its relay sees it.

use std::io;
use std::sync::{Arc, Weak};

use keelway_api::proto::RelayStatus;
use keelway_fragment::PublicKey;
use keelway_peers::relay::{Relay, Routes, Slots};
use keelway_peers::{Counter, Counters};

use crate::core::Core;

/// One fragment for 2,500 members takes a thread about 8 ms, and should leave within 5.
const MOST_THREADS: usize = 8;

/// Weak, so that the relay's threads do not keep the node's port taken.
struct Chain(Weak<Core>);

impl Slots for Chain {
    fn tip(&self) -> u64 {
        self.0.upgrade().map_or(0, |core| core.window().tip)
    }

    fn leader(&self, slot: u64) -> Option<PublicKey> {
        self.0.upgrade()?.schedule().leader(slot).copied()
    }
}

/// A reload can make the list large, so the threads follow the machine and not the list.
pub fn start(core: &Arc<Core>, counters: Arc<Counters>) -> io::Result<Relay> {
    let threads = match core.settings.peers.is_some() && core.crew.workers() > 1 {
        true => std::thread::available_parallelism()?.get().min(MOST_THREADS),
        false => 1,
    };
    let (listen, chain) = (core.port.address.ip(), Chain(Arc::downgrade(core)));
    Relay::start(Routes::default(), threads, listen, chain, counters)
}

/// `None` if the node has nobody to pass fragments to.
pub fn status(relay: &Relay, tip: u64) -> Option<RelayStatus> {
    let (routes, count) = (relay.routes(), |counter| relay.counters().get(counter));
    (!routes.is_empty()).then(|| RelayStatus {
        packets: count(Counter::RelayPackets),
        bytes: count(Counter::RelayBytes),
        dropped: count(Counter::RelayDropped),
        errors: count(Counter::RelayErrors),
        unsegmented: count(Counter::RelayUnsegmented),
        substituted: count(Counter::RelaySubstituted),
        duty_bits_per_s: routes.duty_bits_per_s(tip),
        upload_bits_per_s: routes.upload().bits_per_s(),
    })
}
