//! The node as an observer, and as the upstream of observers.

mod host;
pub mod start;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use keelway_api::proto::{NodeStatus, ObserverStatus, ObservingStatus, UpstreamStatus};
use keelway_observers::net::{
    Following, ObserverReport, Observing, Places, Tickets, UpstreamReport,
};
use keelway_peers::Counter;
use keelway_peers::net::Directory;
use keelway_relay::{Feed, Relay, Slots};

use crate::core::Core;
use crate::{NodeError, footprint};

/// Starts the threads that feed observers, if the settings allow any, and taps the relay.
pub fn open(
    core: &Core,
    is_observer: bool,
    directory: &Arc<Directory>,
    relay: &Relay,
    slots: impl Slots,
) -> Result<Arc<Observing>, NodeError> {
    let (settings, listen) = (&core.settings, core.port.address);
    let tickets =
        || Tickets::new(core.port.keyring.clone(), directory.clone(), settings.chain_version);
    let following = is_observer.then(|| {
        let (named, entrypoints) = (settings.upstream.clone(), settings.entrypoint.clone());
        let port = settings.advertise.unwrap_or(listen).port();
        Following::new(
            named,
            &start::stored_moves(&*core.folder.disk),
            &start::stored_notes(&*core.folder.disk),
            entrypoints,
            port,
            tickets(),
        )
    });
    let places = (settings.observers > 0).then(|| {
        let threads = footprint::feed_threads(settings);
        let feed = Feed::start(relay, threads, listen.ip(), settings.upload, slots)?;
        Ok(Places::new(settings.observers, settings.observer_keys.clone(), feed, tickets()))
    });
    let observing = Observing::new(following, places.transpose().map_err(NodeError::Thread)?);
    if is_observer || settings.observers > 0 {
        relay.set_tap(observing.clone());
    }
    Ok(observing)
}

/// Adds upstreams and observers to `status`.
pub fn status(core: &Core, observing: &Observing, status: NodeStatus) -> NodeStatus {
    let (following, places) = (observing.following.as_ref(), observing.places.as_ref());
    let upstream = |it: UpstreamReport| UpstreamStatus {
        identity: it.key.map(|key| key.to_string()).unwrap_or_default(),
        address: it.address.to_string(),
        trusted: it.is_trusted,
        stripes: it.stripes.count() as u32,
        round_trip_us: it.round_trip.as_micros() as u64,
        trouble: it.trouble.unwrap_or_default(),
    };
    let observer = |it: ObserverReport| ObserverStatus {
        identity: it.key.to_string(),
        address: it.address.to_string(),
        stripes: it.stripes.count() as u32,
        proved: it.is_proved,
    };
    let count = |counter| places.map_or(0, |it| it.feed.counters().get(counter));
    NodeStatus {
        upstreams: following.iter().flat_map(|it| it.upstreams()).map(upstream).collect(),
        observers: places.iter().flat_map(|it| it.observers()).map(observer).collect(),
        observing: (following.is_some() || places.is_some()).then(|| ObservingStatus {
            is_observer: following.is_some(),
            tip_from_upstream: core.settings.takes_tip_from_upstream(),
            most_observers: core.settings.observers as u32,
            packets: count(Counter::RelayPackets),
            bytes: count(Counter::RelayBytes),
            dropped: [Counter::RelayDropped, Counter::RelayErrors].map(count).iter().sum(),
            refused: places.map_or(0, |it| it.refused.load(Relaxed)),
        }),
        ..status
    }
}
