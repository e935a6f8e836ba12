//! Both ends of the connection between an observer and its upstream, as tokio tasks.

mod call;
mod following;
mod locator;
mod notes;
mod notifier;
mod places;
mod ranking;
mod revocation;
mod server;
mod tickets;
mod trust;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::OptionFuture;
use keelway_fragment::{Schedule, SetKey};
use keelway_intake::{Origin, Packet, RelaySource, Relayed};
use keelway_peers::net::Directory;
use keelway_relay::Tap;
use keelway_types::{Rules, SlotTiming};

pub use self::call::ask_chain;
pub use self::following::{Following, UpstreamReport};
pub use self::notes::{with_default_timing, without_dropped};
pub use self::places::{ObserverReport, Places};
use self::server::UpstreamServer;
pub use self::tickets::Tickets;
use crate::{Quality, Upstream};

/// Repaired fragments go on only this far behind the tip. Observers fetch older ones at their own pace.
const FRESH_TIME: Duration = Duration::from_millis(3200);
const LOOK_PERIOD: Duration = Duration::from_millis(100);

/// The node that follows upstreams or feeds observers.
pub trait Host: Clone + Send + Sync + 'static {
    /// Its chain's version.
    fn chain_version(&self) -> u16;
    /// The rules by which it judges blocks.
    fn rules(&self) -> Rules;
    /// Takes a trusted upstream's rules for its next start, unless it has its own.
    fn take_rules(&self, rules: Rules) -> impl Future<Output = ()> + Send;
    /// Its slot lengths.
    fn timing(&self) -> SlotTiming;
    /// The lengths that it has from upstreams, which its own sources may overrule.
    fn upstreams_timing(&self) -> SlotTiming;
    /// The tip that it was last given, which no packet has moved.
    fn tip(&self) -> Option<u64>;
    /// Whether it is up to date, and can log.
    fn is_ready(&self) -> bool;
    /// Its schedule as it is now.
    fn schedule(&self) -> Arc<Schedule>;
    /// Whether it wants the leaders that trusted upstreams name.
    fn takes_leaders(&self) -> bool;
    /// Takes a trusted upstream's slot lengths, unless it has its own.
    fn take_timing(&self, timing: SlotTiming);
    /// Likewise for the tip.
    fn take_tip(&self, tip: u64);
    /// Stores, for [`Following::new`], the named upstreams that have moved: each as it is named, and as it is now.
    fn store_moves(&self, moves: Vec<[Upstream; 2]>) -> impl Future<Output = ()> + Send;
    /// Likewise for what else it has learnt of them.
    fn store_notes(&self, notes: String) -> impl Future<Output = ()> + Send;
    /// The stored leaders that upstreams gave.
    fn upstreams_leaders(&self) -> Schedule;
    /// Stores a piece of the schedule in place of those. After an error it is offered again.
    fn take_leaders(&self, leaders: Schedule) -> impl Future<Output = Result<(), String>> + Send;
    /// Durably takes the leaders that upstreams gave for these slots out of force.
    fn revoke_leaders(
        &self,
        slots: Vec<RangeInclusive<u64>>,
    ) -> impl Future<Output = Result<(), String>> + Send;
}

/// One node's part as an observer, an upstream, or both.
pub struct Observing {
    /// Its upstreams, if it is an observer.
    pub following: Option<Arc<Following>>,
    /// Its observers, if it may have any.
    pub places: Option<Arc<Places>>,
    /// The first slot whose repaired fragments go on to observers.
    fresh_from: AtomicU64,
    /// How many times [`LOOK_PERIOD`] has passed since the last fragment.
    quiet_looks: AtomicU32,
}

impl Observing {
    /// Does nothing until [`Self::run`]. If either part is given, it must be made the relay's tap.
    pub fn new(following: Option<Following>, places: Option<Places>) -> Arc<Self> {
        let (following, places) = (following.map(Arc::new), places.map(Arc::new));
        Arc::new(Self {
            following,
            places,
            fresh_from: AtomicU64::new(u64::MAX),
            quiet_looks: AtomicU32::new(u32::MAX),
        })
    }

    fn is_receiving(&self) -> bool {
        LOOK_PERIOD * self.quiet_looks.load(Relaxed) < Quality::RECENT
    }

    /// Follows upstreams and answers observers, for as long as it is polled.
    pub async fn run(self: Arc<Self>, host: impl Host, directory: Arc<Directory>) {
        let _server = UpstreamServer::open(self.clone(), host.clone(), directory);
        let follow = self.following.clone().map(|it| it.run(host.clone(), self.places.clone()));
        let keep_fresh = async {
            loop {
                let tip = host.tip().filter(|_| host.is_ready());
                let from = tip.map_or(u64::MAX, |tip| host.timing().slot_before(tip, FRESH_TIME));
                self.fresh_from.store(from, Relaxed);
                _ = self.quiet_looks.fetch_update(Relaxed, Relaxed, |it| it.checked_add(1));
                tokio::time::sleep(LOOK_PERIOD).await;
            }
        };
        let keep_fresh = OptionFuture::from(self.places.is_some().then_some(keep_fresh));
        let store = OptionFuture::from(self.following.as_ref().map(|it| it.store_trails(&host)));
        tokio::join!(OptionFuture::from(follow), store, keep_fresh, std::future::pending::<()>());
    }
}

impl Tap for Observing {
    fn wants(&self, key: SetKey, position: u8) -> bool {
        if self.quiet_looks.load(Relaxed) > 0 {
            self.quiet_looks.store(0, Relaxed);
        }
        self.places.as_ref().is_some_and(|it| it.feed.wants(position)) || self.watches(key)
    }

    fn watches(&self, key: SetKey) -> bool {
        self.following.as_ref().is_some_and(|it| it.samples(key))
    }

    fn take(&self, mut fragments: Vec<Relayed>) {
        self.following.iter().for_each(|it| it.note_authentic(&fragments));
        let Some(places) = &self.places else { return };
        let fresh_from = self.fresh_from.load(Relaxed);
        fragments.retain(|it| match it.source {
            RelaySource::Arrived(Origin::Repair) | RelaySource::Recovered { repaired: true } => {
                it.key.slot >= fresh_from
            }
            _ => true,
        });
        places.feed.pass_on(fragments);
    }

    fn inspect(&self, packets: &mut Vec<Packet>, _: u16) {
        self.following.iter().for_each(|it| it.inspect(packets));
    }
}
