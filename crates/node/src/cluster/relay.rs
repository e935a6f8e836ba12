//! The node as its relay sees it.

use std::io;
use std::sync::{Arc, Weak};

use keelway_api::proto::RelayStatus;
use keelway_fragment::PublicKey;
use keelway_peers::net::Directory;
use keelway_peers::{Counter, Counters, Zone};
use keelway_relay::{Relay, Routes, Slots};

use crate::core::Core;
use crate::footprint;

/// Weak, so that the relay's threads do not keep the node's port taken.
#[derive(Clone)]
pub struct Chain(pub Weak<Core>);

impl Slots for Chain {
    fn tip(&self) -> u64 {
        self.0.upgrade().map_or(0, |core| core.window().tip)
    }

    fn leader(&self, slot: u64) -> Option<PublicKey> {
        self.0.upgrade()?.schedule().leader(slot).copied()
    }

    fn is_catching_up(&self) -> bool {
        self.0.upgrade().is_some_and(|core| core.readiness.lock().peers.is_err())
    }

    fn keyring(&self) -> Arc<keelway_tickets::Keyring> {
        self.0.upgrade().map(|core| core.port.keyring.clone()).unwrap_or_default()
    }

    fn place_thread(&self) {
        self.0.upgrade().inspect(|core| core.settings.place_thread(None));
    }
}

pub fn start(core: &Arc<Core>, counters: Arc<Counters>) -> io::Result<Relay> {
    let threads = footprint::relay_threads(&core.settings);
    let (listen, chain) = (core.port.address.ip(), Chain(Arc::downgrade(core)));
    let relay = Relay::start(Routes::default(), threads, listen, chain, counters)?;
    core.port.rules.finished.except(relay.watched_sets());
    Ok(relay)
}

/// Adds what comes from members' records: their zones and versions, and the keys of permits.
pub fn with_records(routes: Routes, core: &Core, directory: Option<&Arc<Directory>>) -> Routes {
    let Some(directory) = directory else { return routes };
    let routes = routes.with_permit_keys(core.port.keyring.clone()).with_zones(&directory.zones());
    let routes = routes.with_old_members(directory.old_members());
    if core.settings.zone.as_ref().is_some_and(|it| *it != Zone::NONE) {
        return routes;
    }
    let directory = Arc::downgrade(directory);
    routes.finding_zone(move |zone| _ = directory.upgrade().map(|it| it.set_zone(zone)))
}

/// `None` if the node has nobody to pass fragments to.
pub fn status(relay: &Relay, tip: u64) -> Option<RelayStatus> {
    let (routes, count) = (relay.routes(), |counter| relay.counters().get(counter));
    (!routes.is_empty()).then(|| RelayStatus {
        packets: count(Counter::RelayPackets),
        bytes: count(Counter::RelayBytes),
        dropped: count(Counter::RelayDropped),
        errors: count(Counter::RelayErrors) + count(Counter::RelayLostInQueue),
        unsegmented: count(Counter::RelayUnsegmented),
        substituted: count(Counter::RelaySubstituted),
        duty_bits_per_s: routes.duty_bits_per_s(tip),
        upload_bits_per_s: routes.upload().bits_per_s(),
    })
}
