//! From raw packets to authentic fragments, at the least cost that settles each one.
//!
//! Any number of workers can share one [`Owner`], and each may get any packet. A worker counts each
//! packet under one [`Outcome`], or leaves it in the queue of unverified packets for any worker to
//! check. It waits for nothing but the two locks.

mod batch;
mod sightings;
mod unverified;

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use keelway_fragment::{
    Pool, PublicKey, Rooted, Schedule, Signature, Verifier, Workspace, authenticate,
};

use self::sightings::Sightings;
pub use self::unverified::UNVERIFIED_BYTES;
use self::unverified::{Group, MOST_PACKETS, Unverified};
use crate::{Counters, Now, Outcome, Owner, Relayed, Window};

/// Packets worked on together: enough to fill the lanes, few enough to stay in cache.
const BATCH: usize = 256;
/// Signatures checked together.
const FULL_CHECKS: usize = 64;
/// However far behind, a worker makes one check for this many packets. So no flood can starve a set
/// that shows twice as many positions.
const PACKETS_PER_CHECK: usize = 16;
/// Full load needs a check for one packet in six. More than one in this many is a flood.
const FLOOD_ONE_IN: usize = 4;
/// That share is taken over about this many packets, since honest ones come a set at a time.
const RECENT_PACKETS: usize = 4096;
/// Once a flood makes packets this late, those that can't be checked at once are not queued.
const SHED_AFTER: Duration = Duration::from_millis(4);
/// Searches for shapes that one step makes, in leaves: about 0.3 ms.
const SEARCH_LEAVES_PER_STEP: u32 = 768;
/// For each of the two pools.
const RESERVED_BYTES: usize = 2 << 20;
/// About 50 µs.
const SPINS: usize = 128;

/// Where a packet came from. It never affects a verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// The fragment socket. The address may be spoofed.
    Network(SocketAddr),
    /// A peer's answer.
    Repair,
    /// The host validator.
    Host,
}

impl Origin {
    pub(crate) fn is_network(self) -> bool {
        matches!(self, Self::Network(_))
    }
}

/// One datagram, not yet trusted in any way.
#[derive(Clone, Copy, Debug)]
pub struct Packet<'a> {
    /// The UDP payload.
    pub bytes: &'a [u8],
    /// Where it came from.
    pub origin: Origin,
    /// When it arrived, since 1970.
    pub received_unix: Duration,
}

/// All of a [`Packet`] but its fragment.
#[derive(Clone, Copy)]
pub(crate) struct Receipt {
    pub origin: Origin,
    pub permit: Option<Signature>,
    pub received_unix: Duration,
}

/// How well the node is keeping up with its sockets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Load {
    /// Packets are read about as they come.
    Normal,
    /// Packets are queueing, after a stall or in a flood. Only a flood's are turned away.
    Behind,
    /// The sockets will soon overflow: turn away unverified packets, whatever the cause.
    Saturated,
}

/// Spins first, since sleeping and waking cost more than these locks are held for. `parking_lot`
/// would yield the CPU instead, which costs a whole time slice on a busy machine.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    for _ in 0..SPINS {
        if let Ok(guard) = mutex.try_lock() {
            return guard;
        }
        (0..16).for_each(|_| std::hint::spin_loop());
    }
    // A panic stops the node, so poisoning tells nothing new.
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// What a node's workers and its ledger share.
pub struct Shared {
    owner: Mutex<Owner>,
    unverified: Mutex<Unverified>,
    /// For the packets in that queue.
    pool: Pool,
    sightings: OnceLock<Sightings>,
}

impl Shared {
    /// Shares `owner`, and an empty queue of unverified packets.
    pub fn new(owner: Owner) -> Arc<Self> {
        Arc::new(Self {
            owner: Mutex::new(owner),
            unverified: Mutex::default(),
            pool: Pool::default(),
            sightings: OnceLock::new(),
        })
    }

    /// Locks the owner. Packets wait meanwhile, so do no I/O with it.
    pub fn owner(&self) -> MutexGuard<'_, Owner> {
        lock(&self.owner)
    }

    /// Takes the buffers that full load needs. Page faults would hold up its first packets for long
    /// enough that they would need many more.
    pub fn reserve_buffers(&self) {
        self.pool.reserve(RESERVED_BYTES);
        self.owner().sets.pool.reserve(RESERVED_BYTES);
    }

    /// Packets that wait for [`Worker::check_unverified`], and are not counted yet.
    pub fn unverified(&self) -> usize {
        self.queue().len()
    }

    fn queue(&self) -> MutexGuard<'_, Unverified> {
        lock(&self.unverified)
    }

    /// For a clean stop, after the workers' last steps: turns away what is still unverified, and
    /// drops every incomplete set.
    pub fn shut_down(&self) {
        let unverified = std::mem::take(&mut *self.queue()).len();
        let mut owner = self.owner();
        owner.counters[Outcome::TurnedAway] += unverified as u64;
        owner.shut_down();
    }
}

/// What one thread needs to work on packets.
///
/// Its loop is: [`Worker::step`] for each batch of packets and at [`Owner::next_deadline`], and
/// [`Worker::check_unverified`] while there is neither.
pub struct Worker {
    /// The slots that are admitted. Keep it up to date.
    pub window: Window,
    /// The leaders. Keep it up to date.
    pub schedule: Arc<Schedule>,
    /// Fragments to pass on. Steps append to it, and the caller drains it.
    pub relayed: Vec<Relayed>,
    shared: Arc<Shared>,
    chain_version: u16,
    verifier: Verifier,
    workspace: Workspace,
    /// Not yet added to the owner's.
    counters: Counters,
    recent_packets: usize,
    recently_queued: usize,
}

/// Another worker for the same owner and signature tables.
impl Clone for Worker {
    fn clone(&self) -> Self {
        let (shared, verifier) = (self.shared.clone(), self.verifier.clone());
        Self::new(shared, self.chain_version, verifier, self.schedule.clone(), self.window)
    }
}

impl Worker {
    /// A worker for `shared`, which refuses the packets of any other chain.
    pub fn new(
        shared: Arc<Shared>,
        chain_version: u16,
        verifier: Verifier,
        schedule: Arc<Schedule>,
        window: Window,
    ) -> Self {
        let (relayed, workspace, counters, recent_packets, recently_queued) = Default::default();
        Self {
            window,
            schedule,
            relayed,
            shared,
            chain_version,
            verifier,
            workspace,
            counters,
            recent_packets,
            recently_queued,
        }
    }

    /// Takes packets, in any number, and does the owner's work that is due. Those from the host and
    /// from repair are all settled on return.
    pub fn step(&mut self, packets: &[Packet<'_>], now: Now, load: Load) {
        let Now { monotonic: now, unix } = now;
        for batch in packets.chunks(BATCH) {
            let is_late = load == Load::Behind && batch[0].received_unix + SHED_AFTER < unix;
            // The queue loses no honest packet, so it takes the start of a flood and all of a stall.
            let sheds = self.is_flooded()
                && (is_late || load == Load::Saturated)
                && self.shared.unverified() > MOST_PACKETS / 4 * 3;
            let checks = self.take_batch(batch, now, load, sheds);
            self.check_next(if sheds { 1 } else { checks }, false, now);
            if self.recent_packets > RECENT_PACKETS {
                self.recent_packets /= 2;
                self.recently_queued /= 2;
            }
            // After a stall there is time to check every packet, and an overflow would report `overload`.
            while !self.is_flooded()
                && load != Load::Saturated
                && self.shared.unverified() > MOST_PACKETS / 2
            {
                self.check_next(FULL_CHECKS, true, now);
            }
            self.finish_batch(now);
        }
        if packets.is_empty() {
            self.finish_batch(now);
        }
    }

    /// Counts datagrams that the caller took for the relay. The next step adds them to the totals.
    pub fn count_probes(&mut self, probes: usize) {
        self.counters[Outcome::Probe] += probes as u64;
    }

    /// Checks one batch of the queue of unverified packets. Returns false if the queue was empty.
    pub fn check_unverified(&mut self, now: Now) -> bool {
        let checked = self.check_next(FULL_CHECKS, true, now.monotonic);
        if checked {
            self.finish_batch(now.monotonic);
        }
        checked
    }

    fn is_flooded(&self) -> bool {
        self.recently_queued * FLOOD_ONE_IN > self.recent_packets.max(RECENT_PACKETS / 2)
    }

    fn check_next(&mut self, most: usize, lone_too: bool, now: Duration) -> bool {
        let groups = self.shared.queue().take(most, lone_too);
        if groups.is_empty() {
            return false;
        }
        let packets = groups.iter().flat_map(|group| &group.packets);
        let (checks, receipts): (Vec<_>, Vec<_>) =
            packets.map(|(buffer, receipt, leader)| ((buffer.view(), *leader), *receipt)).unzip();
        let passed = self.check(&checks, &receipts, now);
        self.recently_queued = self.recently_queued.saturating_sub(passed);
        self.recycle(groups);
        true
    }

    fn recycle(&self, groups: Vec<Group>) {
        let packets = groups.into_iter().flat_map(|group| group.packets);
        self.shared.pool.recycle(packets.map(|(buffer, ..)| buffer));
    }

    /// Checks signatures, and gives the owner the fragments that pass. Returns how many did.
    fn check(
        &mut self,
        checks: &[(Rooted<'_>, PublicKey)],
        receipts: &[Receipt],
        now: Duration,
    ) -> usize {
        let mut verdicts = Vec::with_capacity(checks.len());
        authenticate(checks, &mut self.verifier, &mut verdicts);
        let (mut owner, mut passed) = (None, 0);
        let (mut accepted, mut refused) = (Vec::<&Rooted>::new(), Vec::new());
        for ((verdict, receipt), (rooted, _)) in verdicts.into_iter().zip(receipts).zip(checks) {
            let Some(authentic) = verdict else {
                self.counters[Outcome::BadSignature] += 1;
                refused.push(rooted);
                continue;
            };
            let owner = owner.get_or_insert_with(|| self.shared.owner());
            let outcome = owner.take_authentic(authentic, *receipt, now);
            self.counters[outcome] += 1;
            passed += 1;
            // Anyone can replay a rival version, which passes each time.
            accepted.extend((outcome == Outcome::Accepted).then_some(rooted));
            refused.extend((outcome == Outcome::Conflicting).then_some(rooted));
        }
        drop(owner);
        accepted.dedup_by_key(|rooted| *rooted.root());
        if let Some(sightings) = self.shared.sightings.get() {
            refused.into_iter().for_each(|rooted| sightings.note_check(rooted, false));
            accepted.iter().for_each(|rooted| sightings.note_check(rooted, true));
        }
        accepted.into_iter().for_each(|rooted| self.shared.queue().note_passed(rooted));
        passed
    }

    /// Reports are queued with the counts, so whoever sees a packet counted can wait for its effects.
    fn finish_batch(&mut self, now: Duration) {
        let mut owner = self.shared.owner();
        owner.advance(now);
        for set in owner.take_recoverable(now) {
            drop(owner);
            let verdict = set.partial.recover(&mut self.workspace);
            owner = self.shared.owner();
            owner.finish_recovery(&set, verdict, &mut self.workspace);
        }
        owner.run_timers(now);
        let mut leaves = 0;
        while leaves < SEARCH_LEAVES_PER_STEP
            && let Some(mut search) = owner.next_search(now)
        {
            drop(owner);
            leaves += search.run(&mut self.workspace);
            owner = self.shared.owner();
            owner.finish_search(search, &mut self.workspace, now);
        }
        owner.finish_batch(now);
        owner.counters += std::mem::take(&mut self.counters);
        self.relayed.append(&mut owner.relayed);
    }
}
