//! Passes fragments on to other nodes, from threads of its own, so that workers never wait for the network.
//!
//! The leader sends each fragment to one member, its *relay*, which sends it to all others. The copy that comes back
//! to the leader is its *echo*. A few members, the slot's *monitors*, report which fragments they have got. By echoes
//! and reports, the leader finds relays that fail and picks substitutes. [`Leading`] decides that without I/O, so the
//! network model runs it too.
//!
//! # Order of calls
//!
//! 1. [Start](Relay::start) the relay, and give its [filter](Relay::filter) to the owner of the sets.
//! 2. A worker shows each batch of packets to [`Relay::inspect`], which takes out what is meant for the relay.
//!    After its step, it hands the fragments that the filter has picked to [`Relay::pass_on`].
//! 3. Before the node's own fragments, call [`Relay::lead`] and [wait for room](Relay::wait_for_room).
//! 4. Call [`Relay::set_routes`] whenever members or their addresses change.
//!
//! # Invariants
//!
//! - [`Relay::pass_on`] checks no signature, so give it only authentic fragments. One whose signer no longer
//!   leads its slot when its turn comes is not sent. Neither it nor [`Relay::inspect`] waits.
//! - Slots share one queue fairly. It is bounded in length and in age, and what does not fit is counted and left to
//!   the erasure code and to repair.

mod backlog;
mod delivery_check;
mod departures;
mod dispatch;
mod duty;
mod echoes;
mod feed;
mod forwarding;
mod lanes;
mod late;
mod leading;
mod liveness;
mod monitor;
mod monitor_io;
mod near;
mod outlet;
mod permit;
mod queue;
mod round;
mod route;
mod shortfall;
mod silence;
mod tap;
mod zone_finder;
mod zones;

use std::collections::BTreeSet;
use std::io;
use std::net::IpAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use keelway_fragment::{Fragment, PARITY_BYTES, SetKey};
use keelway_intake::{Packet, RelayFilter, Relayed};
use keelway_signature::PublicKey;
use keelway_tickets::{Keyring, Ticket};
use parking_lot::{Condvar, Mutex};

pub use self::backlog::{BacklogPace, Traffic};
use self::dispatch::Dispatcher;
pub use self::duty::{Duty, FULL_BLOCK_FRAGMENTS, Quotas, Reassigned};
pub use self::echoes::ECHO_WAIT;
pub use self::feed::{Feed, Stripes};
pub use self::leading::{DIRECT_BACKLOG, Leading, Own, Turn};
pub use self::liveness::{Liveness, PROBE_AHEAD, PROBE_BYTES, PROBE_INTERVAL, Probe};
pub use self::monitor::{MonitorMessage, REPORT_GAP, RelayMonitor};
use self::outlet::Outlet;
pub use self::outlet::{OldKernel, SEND_BUFFER_BYTES, check_kernel};
pub use self::permit::PermitKeys;
pub use self::queue::{LONGEST_ROUND, MAX_WAIT, RelayQueue, batching_wait};
use self::round::Round;
pub use self::route::{Hop, Routes};
pub use self::tap::Tap;
pub use self::zone_finder::ZoneFinder;
pub use keelway_peers::Uplink;
use keelway_peers::{Counter, Counters, UploadBudget};

/// How many of the host's own slots are remembered: 128 rounds of the most seats.
const OWN_SLOTS: usize = 4096;

/// A flood of probes then costs little more than reading it. A limit for each asker would let a
/// trickle of spoofed ones make the node look dead.
const ANSWERS_PER_BATCH: usize = 8;

/// What the relay asks of its node.
pub trait Slots: Clone + Send + Sync + 'static {
    /// The current slot.
    fn tip(&self) -> u64;
    /// The slot's scheduled leader.
    fn leader(&self, slot: u64) -> Option<PublicKey>;
    /// Whether the node is still fetching what its peers held at its start.
    fn is_catching_up(&self) -> bool;
    /// Moves the calling thread, which is new, off the cores that the node keeps for others.
    fn place_thread(&self) {}
    /// Has the tickets that go on datagrams.
    fn keyring(&self) -> Arc<Keyring> {
        Arc::default()
    }
}

#[derive(Default)]
struct Queue {
    waiting: RelayQueue,
    /// When the node next reports as a monitor.
    report_at: Option<Duration>,
    is_closed: bool,
}

struct Shared {
    routes: ArcSwap<Routes>,
    /// Slot `s` is at `s % OWN_SLOTS`.
    own_slots: [AtomicU64; OWN_SLOTS],
    queue: Mutex<Queue>,
    changed: Condvar,
    /// Tells the host that a round has left the queue.
    taken: tokio::sync::Notify,
    leading: Mutex<Leading<Relayed>>,
    /// Spares the workers that lock while no echo would count.
    is_watching: AtomicBool,
    monitor: Mutex<RelayMonitor>,
    /// Likewise.
    is_monitoring: AtomicBool,
    zone_finder: Mutex<ZoneFinder>,
    /// [`Slots::leader`], [`Slots::tip`] and [`Slots::is_catching_up`], for the workers.
    leader: Box<dyn Fn(u64) -> Option<PublicKey> + Send + Sync>,
    tip: Box<dyn Fn() -> u64 + Send + Sync>,
    is_catching_up: Box<dyn Fn() -> bool + Send + Sync>,
    permitted: Mutex<late::Permitted>,
    uplink: Arc<UploadBudget>,
    /// How many fragments have gone to spares and `forward-to`.
    forwarded: AtomicU64,
    /// How many datagrams for observers have taken the upload.
    fed: AtomicU64,
    started: Instant,
    counters: Arc<Counters>,
    tap: OnceLock<Arc<dyn Tap>>,
}

impl Shared {
    fn now(&self) -> Duration {
        self.started.elapsed()
    }

    fn is_near_tip(&self, slot: u64) -> bool {
        let tip = (self.tip)();
        slot.abs_diff(tip) <= self.routes.load().slots_around(tip)
    }

    fn permits_kept_from(&self) -> u64 {
        let tip = (self.tip)();
        tip.saturating_sub(2 * self.routes.load().slots_around(tip))
    }

    fn own_slot(&self, slot: u64) -> &AtomicU64 {
        &self.own_slots[slot as usize % OWN_SLOTS]
    }

    fn is_own(&self, slot: u64) -> bool {
        self.own_slot(slot).load(Relaxed) == slot
    }

    fn wants(&self, key: SetKey, position: u8) -> bool {
        let routes = self.routes.load();
        routes.list.is_some() && self.is_own(key.slot) || routes.wants(key, position)
    }

    /// Makes a test of whether a fragment's signer leads its slot. The schedule may have been corrected while it waited.
    fn leader_test(&self) -> impl FnMut(&Relayed) -> bool {
        let mut last = None;
        move |fragment| {
            let slot = fragment.key.slot;
            last.take_if(|&mut (of, _)| of != slot);
            let (_, leader) = last.get_or_insert_with(|| (slot, (self.leader)(slot)));
            leader.is_none_or(|leader| leader == fragment.signer)
        }
    }

    fn push(&self, fragments: Vec<(Duty, Relayed)>) {
        for (_, it) in &fragments {
            keelway_stamps::relay_queued(it.key.slot, it.key.index, it.position);
        }
        let (routes, now, mut queue) = (self.routes.load(), self.now(), self.queue.lock());
        let was_due_at = queue.waiting.due_at;
        let dropped = queue.waiting.push(fragments, &routes, |slot| self.is_own(slot), now);
        let is_sooner = queue.waiting.due_at != was_due_at;
        drop(queue);
        self.counters.add(Counter::RelayDropped, dropped);
        if is_sooner {
            self.changed.notify_one();
        }
    }

    /// Waits for a change, a due round or `deadline`. Returns whether the relay is still open.
    fn wait(&self, deadline: Option<Duration>) -> bool {
        let mut queue = self.queue.lock();
        match deadline.into_iter().chain(queue.waiting.due_at).chain(queue.report_at).min() {
            _ if queue.is_closed => {}
            Some(until) if until <= self.now() => {}
            Some(until) => _ = self.changed.wait_until(&mut queue, self.started + until),
            None => self.changed.wait(&mut queue),
        }
        !queue.is_closed
    }

    /// Sends shares of `round` until none is left.
    fn send(&self, round: &Round, outlet: &mut Outlet) {
        let routes = self.routes.load_full();
        let upload = routes.upload();
        while let Some(share) = round.take_share() {
            let mut refused = Vec::new();
            for (sends, datagrams) in round::bursts(&share, upload) {
                let wait = self.uplink.lock().wait_to_send(datagrams, upload, self.now());
                std::thread::sleep(wait);
                refused.extend(outlet.send(sends));
            }
            outlet.send_again(refused, &share, routes.other_members());
        }
    }
}

/// Echoes are seen before any check, so a forger must not be able to make one. If the leader has kept
/// only another position of the set, the signature has to do.
fn is_echo_of(sent: &Relayed, fragment: Fragment<'_>) -> bool {
    match sent.position == fragment.position() {
        true => sent.bytes == fragment.bytes(),
        false => sent.bytes.starts_with(fragment.signature()),
    }
}

fn tag_of(fragment: &[u8]) -> u64 {
    fragment.first_chunk().copied().map_or(0, u64::from_le_bytes)
}

impl Own for Relayed {
    fn place(&self) -> (SetKey, u8) {
        (self.key, self.position)
    }

    fn is_data(&self) -> bool {
        self.bytes.len() < PARITY_BYTES
    }

    fn tag(&self) -> u64 {
        tag_of(&self.bytes)
    }

    fn detach(&mut self) {
        self.bytes = bytes::Bytes::copy_from_slice(&self.bytes);
    }
}

/// Ends the threads when the last handle goes.
struct Handle {
    shared: Arc<Shared>,
    answers: Mutex<Outlet>,
    keyring: Arc<Keyring>,
    led: Mutex<BTreeSet<u64>>,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.shared.queue.lock().is_closed = true;
        self.shared.changed.notify_one();
    }
}

/// A handle to the relay's threads, which end when the last clone is dropped.
#[derive(Clone)]
pub struct Relay(Arc<Handle>);

impl Relay {
    /// Starts `threads`, at least one, which send from the address `listen`. All but the first
    /// sleep unless a round is large.
    pub fn start(
        routes: Routes,
        threads: usize,
        listen: IpAddr,
        slots: impl Slots,
        counters: Arc<Counters>,
    ) -> io::Result<Self> {
        let stamped = Arc::<departures::Stamped>::default();
        let keyring = slots.keyring();
        let new_outlet = || Outlet::new(listen, keyring.clone(), stamped.clone(), counters.clone());
        let (schedule, clock, started) = (slots.clone(), slots.clone(), Instant::now());
        let leaders = slots.clone();
        let shared = Arc::new(Shared {
            routes: ArcSwap::from_pointee(routes),
            own_slots: [const { AtomicU64::new(u64::MAX) }; OWN_SLOTS],
            queue: Mutex::new(Queue {
                waiting: RelayQueue::shared_by(move |slot| leaders.leader(slot)),
                ..Queue::default()
            }),
            changed: Condvar::new(),
            taken: tokio::sync::Notify::new(),
            leading: Mutex::default(),
            monitor: Mutex::default(),
            is_monitoring: AtomicBool::new(false),
            tip: Box::new(move || clock.tip()),
            is_catching_up: Box::new({
                let slots = slots.clone();
                move || slots.is_catching_up()
            }),
            zone_finder: Mutex::default(),
            leader: Box::new(move |slot| schedule.leader(slot)),
            is_watching: AtomicBool::new(false),
            permitted: Mutex::default(),
            uplink: Arc::new(UploadBudget::new(started)),
            forwarded: AtomicU64::new(0),
            fed: AtomicU64::new(0),
            started,
            counters: counters.clone(),
            tap: OnceLock::new(),
        });
        let handle = Handle {
            shared: shared.clone(),
            answers: Mutex::new(new_outlet()?),
            keyring: keyring.clone(),
            led: Mutex::default(),
        };
        let thread = |number| std::thread::Builder::new().name(format!("kw-relay-{number}"));
        let mut helpers = Vec::new();
        for number in 1..threads {
            let (helper, rounds) = mpsc::sync_channel::<Arc<Round>>(1);
            let (shared, slots, mut outlet) = (shared.clone(), slots.clone(), new_outlet()?);
            // The first thread may run anywhere, so a core that is taken can't stop the relay.
            thread(number).spawn(move || {
                slots.place_thread();
                keelway_pool::keep_to_own_cores(number, threads);
                rounds.iter().for_each(|it| shared.send(&it, &mut outlet));
            })?;
            helpers.push(helper);
        }
        let (outlet, quotas) = (new_outlet()?, Quotas::default());
        thread(0).spawn(|| {
            slots.place_thread();
            Dispatcher { shared, slots, outlet, helpers, quotas, forwarding: <_>::default() }.run();
        })?;
        Ok(Self(Arc::new(handle)))
    }

    /// Tells owners which fragments to hand over. It follows reloads.
    pub fn filter(&self) -> RelayFilter {
        let shared = self.0.shared.clone();
        Arc::new(move |key, position| shared.wants(key, position) || shared.taps(key, position))
    }

    /// Takes all of `fragments`. Never waits.
    pub fn pass_on(&self, fragments: &mut Vec<Relayed>) {
        let shared = &self.0.shared;
        shared.give_to_tap(fragments);
        if fragments.is_empty() {
            return;
        }
        let routes = shared.routes.load();
        let is_new = |it: &Relayed| shared.permitted.lock().take(it, shared.permits_kept_from());
        let with_duty = |it| match routes.duty(&it, &shared.leader) {
            Duty::Substitute | Duty::Lane if !is_new(&it) => (Duty::None, it),
            Duty::Tree if routes.is_left_to_leader(&it, &shared.leader) => (Duty::None, it),
            duty => (duty, it),
        };
        shared.push(fragments.drain(..).map(with_duty).collect());
    }

    /// Sees what came from the network before the owner does. It notes the echoes of the node's own
    /// fragments, takes out the probes, and returns how many there were. Never waits.
    pub fn inspect(&self, packets: &mut Vec<Packet>, chain_version: u16) -> usize {
        let (shared, before) = (&self.0.shared, packets.len());
        let mut answers_left = ANSWERS_PER_BATCH;
        let mut take = |probe| self.on_probe(probe, &mut answers_left);
        packets.retain(|it| {
            Probe::parse(it.bytes).map(&mut take).is_none()
                && !shared.take_monitor_message(it.bytes)
        });
        shared.tap.get().inspect(|tap| tap.inspect(packets, chain_version));
        shared.note_as_monitor(packets, chain_version);
        if shared.is_watching.load(Relaxed) {
            let fragments =
                packets.iter().filter_map(|it| Fragment::parse(it.bytes, chain_version).ok());
            let (now, mut leading) = (shared.now(), None);
            for fragment in fragments.filter(|it| shared.is_own(it.slot())) {
                let leading = leading.get_or_insert_with(|| shared.leading.lock());
                let (key, position) = (fragment.key(), fragment.position());
                if leading.sent(key, position).is_none_or(|sent| is_echo_of(sent, fragment)) {
                    leading.on_echo(key, position, tag_of(fragment.bytes()), now);
                }
            }
        }
        before - packets.len()
    }

    fn on_probe(&self, probe: Probe, answers_left: &mut usize) {
        let routes = self.0.shared.routes.load();
        let book = self.0.keyring.book();
        let holder = book.holder(&Ticket(probe.ticket));
        let Some(answer) = routes.own_entry().and_then(|me| probe.answer(&me.identity)) else {
            let now = self.0.shared.now();
            self.0.shared.zone_finder.lock().on_answer(&probe, now);
            if self.0.shared.leading.lock().liveness.on_answer(&probe, now) && holder.is_none() {
                book.pair(&probe.sender()).inspect(|pair| pair.note_plain_answer());
            }
            return;
        };
        let address_of = |key| Some(routes.list.as_ref()?.find(&key)?.address);
        if let Some(asker) = address_of(probe.sender())
            && *answers_left > 0
        {
            *answers_left -= 1;
            // Or a member could ask in another's name until that one suspends this node's ticket.
            // Addresses are compared, since an asker with a new key still sends the old one's ticket.
            let is_askers = holder.and_then(|it| address_of(it.identity)) == Some(asker);
            let send = if is_askers { Outlet::send_probe } else { Outlet::send_plain };
            send(&mut self.0.answers.lock(), answer.to_bytes(), asker);
        }
    }

    /// Call before the host's fragments of `slot` are fed. Each goes to its relay once it is
    /// verified or recovered.
    pub fn lead(&self, slot: u64) {
        if self.0.shared.own_slot(slot).swap(slot, Relaxed) != slot {
            let mut led = self.0.led.lock();
            led.insert(slot);
            if led.len() > keelway_peers::MAX_POLL_SLOTS {
                led.pop_first();
            }
        }
    }

    /// Whether [`Self::lead`] was called for this slot, if a poll can still reach it.
    pub fn has_led(&self, slot: u64) -> bool {
        self.0.led.lock().contains(&slot)
    }

    /// Waits until the queue has room for more of the host's fragments.
    pub async fn wait_for_room(&self) {
        let shared = &self.0.shared;
        loop {
            let taken = shared.taken.notified();
            if !shared.queue.lock().waiting.is_backed_up() {
                return;
            }
            taken.await;
        }
    }

    /// Whether it has spares or `forward-to` addresses, which get every fragment.
    pub fn forwards(&self) -> bool {
        !self.0.shared.routes.load().forward_to.is_empty()
    }

    /// Whether it [forwards](Self::forwards), and even repaired fragments should wait.
    pub fn is_filling(&self) -> bool {
        let shared = &self.0.shared;
        self.forwards() && {
            let (routes, is_catching_up) = (shared.routes.load(), (shared.is_catching_up)());
            shared.queue.lock().waiting.is_filling(&routes, is_catching_up, shared.now())
        }
    }

    /// Whether fragments that can wait should, so that the queue loses none.
    pub fn is_crowded(&self) -> bool {
        self.0.shared.queue.lock().waiting.is_crowded()
    }

    /// What the relay has done.
    pub fn counters(&self) -> &Arc<Counters> {
        &self.0.shared.counters
    }

    /// The budget that all of the node's sends share.
    pub fn upload_budget(&self) -> Arc<UploadBudget> {
        self.0.shared.uplink.clone()
    }

    /// The routes in force.
    pub fn routes(&self) -> Arc<Routes> {
        self.0.shared.routes.load_full()
    }

    /// Takes effect at once, for queued fragments too.
    pub fn set_routes(&self, routes: Routes) {
        let shared = &self.0.shared;
        shared.routes.store(Arc::new(routes));
        // An empty round, so that the first thread sees them.
        shared.queue.lock().waiting.due_at = Some(Duration::ZERO);
        shared.changed.notify_one();
    }
}
