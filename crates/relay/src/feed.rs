//! Sends fragments to observers, from threads and a queue of their own, with what the node's duty leaves
//! of its upload. What does not fit is counted and left to the observers' repair.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use borsh::{BorshDeserialize, BorshSerialize};
use keelway_intake::Relayed;
use keelway_peers::duty::{FULL_LOAD_BITS_PER_S, WIRE_BYTES};
use keelway_peers::{Counter, Counters, Priority, Upload};
use parking_lot::Mutex;

use crate::outlet::Outlet;
use crate::round::{BATCH_DATAGRAMS, Batch, Datagram};
use crate::{Relay, Slots};

/// 20 MB, or 80 ms of a full load.
const QUEUED_FRAGMENTS: usize = 16_384;
const FRAGMENTS_PER_ROUND: usize = 384;
/// A helper is woken for each so many datagrams of a round.
const DATAGRAMS_PER_THREAD: usize = 512;

/// Some of the eight parts of every set. Stripe `s` has the positions `s`, `s + 8`, `s + 16` and so on,
/// so any four stripes recover a set of 32:32.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Stripes(pub u8);

impl Stripes {
    /// How many there are.
    pub const COUNT: usize = 8;

    /// The stripe that has this position.
    #[inline]
    pub fn of(position: u8) -> usize {
        usize::from(position) % Self::COUNT
    }

    /// Whether this stripe is among them.
    #[inline]
    pub fn has(self, stripe: usize) -> bool {
        self.0 >> stripe & 1 == 1
    }

    /// How many they are.
    #[inline]
    pub fn count(self) -> usize {
        self.0.count_ones() as usize
    }
}

/// The most datagrams that should leave at once. Duty can't pass them.
fn most_in_batch(upload: Upload) -> usize {
    let each = upload.time_for(WIRE_BYTES);
    (Priority::Feed.ahead().div_duration_f32(each) as usize).clamp(1, BATCH_DATAGRAMS)
}

struct Shared {
    /// In the order in which they are served.
    observers: ArcSwap<Vec<(SocketAddr, Stripes)>>,
    /// The stripes that any of them takes.
    wanted: AtomicU8,
    queued: AtomicUsize,
    /// For a node whose peer list does not give one.
    upload: Upload,
    /// Weak, since the relay holds its tap.
    relay: Weak<crate::Shared>,
    counters: Arc<Counters>,
}

/// Fragments that go out together. Threads share it, one observer at a time.
struct FeedRound {
    fragments: Vec<Relayed>,
    gives_up_at: Instant,
    upload: Upload,
    observers: Arc<Vec<(SocketAddr, Stripes)>>,
    served: AtomicUsize,
    batches: BTreeMap<Stripes, OnceLock<Vec<Batch>>>,
}

impl FeedRound {
    fn batches(&self, stripes: Stripes) -> &[Batch] {
        self.batches[&stripes].get_or_init(|| {
            let own = self.fragments.iter().filter(|it| stripes.has(Stripes::of(it.position)));
            let most = most_in_batch(self.upload);
            Batch::gather(own.map(|it| Datagram::plain(it.bytes.clone())), most, false)
        })
    }
}

impl Shared {
    fn next_round(&self, queue: &mpsc::Receiver<(Instant, Vec<Relayed>)>) -> Option<FeedRound> {
        let (queued_at, mut fragments) = queue.recv().ok()?;
        while fragments.len() < FRAGMENTS_PER_ROUND
            && let Ok((_, more)) = queue.try_recv()
        {
            fragments.extend(more);
        }
        self.queued.fetch_sub(fragments.len(), Relaxed);
        let relay = self.relay.upgrade()?;
        fragments.retain(relay.leader_test());
        let listed = relay.routes.load().own_entry().map(|me| me.upload);
        let observers = self.observers.load_full();
        Some(FeedRound {
            fragments,
            gives_up_at: queued_at + Feed::MAX_WAIT,
            upload: listed.unwrap_or(self.upload),
            batches: observers.iter().map(|it| (it.1, OnceLock::new())).collect(),
            observers,
            served: AtomicUsize::new(0),
        })
    }

    fn serve(&self, round: &FeedRound, outlet: &mut Outlet) {
        while let Some(&(to, stripes)) = round.observers.get(round.served.fetch_add(1, Relaxed)) {
            for batch in round.batches(stripes) {
                // What stays on this machine takes no upload.
                let may_go = to.ip().is_loopback() || self.wait_for_upload(batch, round);
                if !may_go || !outlet.send(&[(batch, to)]).is_empty() {
                    self.counters.add(Counter::RelayDropped, batch.datagrams());
                }
            }
        }
    }

    fn wait_for_upload(&self, batch: &Batch, round: &FeedRound) -> bool {
        let Some(relay) = self.relay.upgrade() else { return false };
        let time = round.upload.time_for(batch.datagrams() as u64 * WIRE_BYTES);
        loop {
            let now = relay.now();
            let turn = relay.uplink.lock().take(Priority::Feed, time, now);
            match turn {
                Err(at) if relay.started + at < round.gives_up_at => std::thread::sleep(at - now),
                Err(_) => return false,
                Ok(()) => {
                    relay.fed.fetch_add(batch.datagrams() as u64, Relaxed);
                    return true;
                }
            }
        }
    }
}

/// A handle to the threads that feed observers. They end when it is dropped.
pub struct Feed {
    shared: Arc<Shared>,
    queue: mpsc::Sender<(Instant, Vec<Relayed>)>,
    outlet: Mutex<Outlet>,
}

impl Feed {
    /// A fragment that has waited this long is left to repair.
    pub const MAX_WAIT: Duration = Duration::from_millis(60);

    /// About the longest that fragments wait at full load, if duty takes the first of these shares of the
    /// upload and observers the second. A run for thousands of members takes 10 ms, and runs queue up.
    pub fn wait_at_shares(duty: f64, observers: f64) -> Duration {
        let idle = (1.0 - duty - observers).max(0.001);
        Self::MAX_WAIT.min(Duration::from_secs_f64((0.05 * duty + 0.0002) / idle))
    }

    /// Starts `threads`, at least one, which send from the address `listen` and yield to `relay`.
    pub fn start(
        relay: &Relay,
        threads: usize,
        listen: IpAddr,
        upload: Upload,
        slots: impl Slots,
    ) -> io::Result<Self> {
        let (observers, wanted, queued, counters) = Default::default();
        let relay = Arc::downgrade(&relay.0.shared);
        let shared = Arc::new(Shared { observers, wanted, queued, upload, relay, counters });
        let keyring = slots.keyring();
        let new_outlet =
            || Outlet::new(listen, keyring.clone(), Arc::default(), shared.counters.clone());
        let thread = |number| std::thread::Builder::new().name(format!("kw-feed-{number}"));
        let mut helpers = Vec::new();
        for number in 1..threads {
            let (helper, rounds) = mpsc::sync_channel::<Arc<FeedRound>>(1);
            let (shared, slots, mut outlet) = (shared.clone(), slots.clone(), new_outlet()?);
            thread(number).spawn(move || {
                slots.place_thread();
                rounds.iter().for_each(|round| shared.serve(&round, &mut outlet));
            })?;
            helpers.push(helper);
        }
        let ((queue, queued), first, mut outlet) = (mpsc::channel(), shared.clone(), new_outlet()?);
        thread(0).spawn(move || {
            slots.place_thread();
            while let Some(round) = first.next_round(&queued).map(Arc::new) {
                let datagrams = round.fragments.len() * round.observers.len();
                for helper in helpers.iter().take(datagrams / DATAGRAMS_PER_THREAD) {
                    _ = helper.try_send(round.clone());
                }
                first.serve(&round, &mut outlet);
            }
        })?;
        Ok(Self { outlet: Mutex::new(new_outlet()?), shared, queue })
    }

    /// If the upload runs short, those that take the most stripes go without, and of those the last given.
    pub fn set_observers(&self, mut observers: Vec<(SocketAddr, Stripes)>) {
        observers.retain(|it| it.1.count() > 0);
        observers.sort_by_key(|it| it.1.count());
        let wanted = observers.iter().fold(0, |all, it| all | it.1.0);
        self.shared.observers.store(Arc::new(observers));
        self.shared.wanted.store(wanted, Relaxed);
    }

    /// See [`Self::wait_at_shares`].
    pub fn usual_wait(&self, tip: u64) -> Duration {
        let Some(routes) = self.shared.relay.upgrade().map(|it| it.routes.load_full()) else {
            return Duration::ZERO;
        };
        let upload =
            routes.own_entry().map_or(self.shared.upload, |me| me.upload).bits_per_s() as f64;
        let observers = self.shared.observers.load();
        let stripes: usize =
            observers.iter().filter(|it| !it.0.ip().is_loopback()).map(|it| it.1.count()).sum();
        let stripe =
            routes.timing.length_at(tip).scale(FULL_LOAD_BITS_PER_S) / Stripes::COUNT as u64;
        Self::wait_at_shares(
            routes.duty_bits_per_s(tip) as f64 / upload,
            (stripes as u64 * stripe) as f64 / upload,
        )
    }

    /// Whether any observer takes this position.
    pub fn wants(&self, position: u8) -> bool {
        Stripes(self.shared.wanted.load(Relaxed)).has(Stripes::of(position))
    }

    /// Never waits.
    pub fn pass_on(&self, fragments: Vec<Relayed>) {
        let Shared { queued, observers, counters, .. } = &*self.shared;
        if queued.load(Relaxed) >= QUEUED_FRAGMENTS {
            let stripes: usize = observers.load().iter().map(|it| it.1.count()).sum();
            counters.add(Counter::RelayDropped, fragments.len() * stripes / Stripes::COUNT);
        } else if !fragments.is_empty() {
            queued.fetch_add(fragments.len(), Relaxed);
            _ = self.queue.send((Instant::now(), fragments));
        }
    }

    /// Sends one datagram that is no fragment, or loses it. Never waits.
    pub fn post(&self, datagram: Vec<u8>, to: SocketAddr) {
        self.outlet.lock().send_plain(datagram, to);
    }

    /// What it has done, under the names of the relay's counters.
    pub fn counters(&self) -> &Counters {
        &self.shared.counters
    }
}
