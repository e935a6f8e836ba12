//! Carries out what tickets and the [flood watch](super::flood) call for: it keeps the kernel's program
//! up to date, charges tickets for their packets, and rations strangers. Workers do this between batches.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, SystemTime};

use keelway_fragment::Fragment;
use keelway_intake::{Counters, Outcome, Packet, Verdicts};
use keelway_pool::Task;
use keelway_proto::FloodStatus;
use keelway_relay::MonitorMessage;
use keelway_tickets::{Book, Keyring, Sampler, Ticket};
use parking_lot::Mutex;

use super::flood::{BEHIND, Counts, QueueCounts, REVIEW_GAP, Watch};
use super::program::{MOST_PREFIXES, Program};
use super::{Port, Queue, sys};

const RENEWAL_GAP: Duration = Duration::from_secs(10);
const AGEING_GAP: Duration = Duration::from_secs(1);
/// Rationed strangers are read in batches that are at least this far apart.
const RATION_BURST: Duration = Duration::from_millis(1);
/// How long GRO stays off after the last reason for that.
const NO_TRAINS_FOR: Duration = Duration::from_secs(60);
/// Of what is turned away, only the [unchecked](Counters::unchecked) part is bad. The rest is the node's own shortage.
const BAD: [Outcome; 8] = {
    use Outcome::*;
    [Malformed, WrongChainVersion, TooOld, TooNew, Unscheduled, SlotClosed, BadProof, BadSignature]
};

/// What a port knows of floods. Times are monotonic.
#[derive(Default)]
pub struct Guard {
    /// Only a port with a ticketed queue has one.
    sampler: Option<Sampler>,
    _renewal: Option<Task<Arc<Keyring>>>,
    meters: [Meter; 2],
    next_review_ns: AtomicU64,
    /// The time for each stranger's packet, or 0 without a ration, and when more may be read.
    ration_ns: AtomicU64,
    ration_due_ns: AtomicU64,
    suspensions: AtomicU64,
    is_open_queue_behind: AtomicBool,
    is_flooded: AtomicBool,
    state: Mutex<State>,
}

/// One queue's counts since the last review.
#[derive(Default)]
#[repr(align(128))]
struct Meter {
    read: AtomicU64,
    accepted: AtomicU64,
    longest_wait_ns: AtomicU64,
    /// When the last GRO batch came that had a packet for the other queue, since 1970.
    mixed_train_ns: AtomicU64,
}

#[derive(Default)]
struct State {
    watch: Watch,
    /// What the program was made from, with the count of suspensions at the time.
    book: Arc<Book>,
    suspensions: u64,
    wanted: Program,
    /// How many prefixes the kernel took, if it has refused more.
    room: Option<usize>,
    /// When the kernel took it, since 1970.
    loaded_unix: Duration,
    aged_at: Duration,
    no_trains_until: Option<Duration>,
    /// Totals, as of the last review.
    ticketed: u64,
    dropped: [u64; 2],
    filtered: u64,
    bad: u64,
}

impl State {
    fn room(&self) -> usize {
        self.room.unwrap_or(MOST_PREFIXES)
    }

    fn unsteered(&self) -> usize {
        self.wanted.prefixes.len().saturating_sub(self.room())
    }
}

fn nanos(time: Duration) -> u64 {
    time.as_nanos() as u64
}

impl Guard {
    /// `loaded` is the program that the kernel has.
    pub(super) fn new(loaded: Program, keyring: Arc<Keyring>, can_steer: bool) -> Self {
        let renew = |keyring: &mut Arc<Keyring>| {
            keyring.renew(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
            Some(RENEWAL_GAP)
        };
        let (sampler, renewal) = (can_steer.then(Sampler::default), Task::new(keyring, renew));
        renewal.wake_after(RENEWAL_GAP);
        let state = State { wanted: loaded, room: (!can_steer).then_some(0), ..State::default() };
        Self { sampler, _renewal: Some(renewal), state: state.into(), ..Self::default() }
    }

    /// As of the last review.
    pub(super) fn is_flooded(&self) -> bool {
        self.is_flooded.load(Relaxed)
    }

    /// Whether strangers' packets are left unread on purpose.
    pub fn is_rationing(&self) -> bool {
        self.ration_ns.load(Relaxed) > 0
    }

    /// Until when the open queue must be left unread, if it must.
    pub fn ration_due(&self, now: Duration) -> Option<Duration> {
        let due =
            self.is_rationing().then(|| Duration::from_nanos(self.ration_due_ns.load(Relaxed)));
        due.map(|due| due.saturating_sub(RATION_BURST)).filter(|due| *due > now)
    }

    /// For a read of so many packets, of which some were not filtered but `kept`.
    pub(super) fn note_read(&self, queue: Queue, kept: usize, packets: usize, now: Duration) {
        self.meters[queue as usize].read.fetch_add(kept as u64, Relaxed);
        if let (Queue::Open, cost @ 1..) = (queue, self.ration_ns.load(Relaxed) * packets as u64) {
            self.ration_due_ns.fetch_max(nanos(now), Relaxed);
            self.ration_due_ns.fetch_add(cost, Relaxed);
        }
    }

    /// Notes how long a packet waited in a queue.
    pub(super) fn note_wait(&self, queue: Queue, wait: Duration) {
        self.meters[queue as usize].longest_wait_ns.fetch_max(nanos(wait), Relaxed);
    }

    /// The kernel steers a GRO train as one, so a forger who copies a relay's address can divert its packets.
    pub(super) fn note_mixed_train(&self, queue: Queue, received_unix: Duration) {
        self.meters[queue as usize].mixed_train_ns.store(nanos(received_unix), Relaxed);
    }

    /// Charges the ticket whose prefix has brought a stranger's packet into the ticketed queue.
    ///
    /// Returns whether the packet may be worked on. It must not overtake other strangers', or a quick
    /// answer would tell its sender that the guess was right.
    pub(super) fn note_guess(&self, book: &Book, guess: &Ticket, now: Duration) -> bool {
        self.count(book.conduct_by_prefix(guess).is_some_and(|it| it.note_guess(now)).into());
        !self.is_open_queue_behind.load(Relaxed)
    }

    fn count(&self, suspensions: usize) {
        if suspensions > 0 {
            self.suspensions.fetch_add(suspensions as u64, Relaxed);
        }
    }
}

impl Port {
    /// Charges tickets for the repeats and the junk among these `ticketed` packets.
    pub fn sample(&self, ticketed: &[Packet<'_>], chain_version: u16, now: Duration) {
        let (Some(sampler), mut book) = (&self.guard.sampler, None) else { return };
        for packet in sampler.pick(ticketed, now) {
            let (holder, book) =
                (packet.origin.holder(), book.get_or_insert_with(|| self.keyring.book()));
            let is_waste = match Fragment::parse(packet.bytes, chain_version) {
                Ok(it) => sampler.is_repeat((holder, it.key(), it.position(), it.signature())),
                // An honest monitor may send far more reports than fragments.
                Err(_) if MonitorMessage::parse(packet.bytes).is_some() => {
                    sampler.is_repeat((holder, packet.bytes))
                }
                Err(_) => true,
            };
            let conduct = holder.and_then(|holder| book.conduct(holder));
            self.guard.count(conduct.is_some_and(|it| it.note_sample(is_waste, now)).into());
        }
    }

    /// Takes what a worker's checks have found.
    pub fn note_verdicts(&self, verdicts: &mut Verdicts, now: Duration) {
        let [open, ticketed] = &self.guard.meters;
        verdicts.opened.drain(..).for_each(|(slot, unix)| self.note_opened(slot, unix, now));
        if let accepted @ 1.. = std::mem::take(&mut verdicts.accepted_without_ticket) {
            open.accepted.fetch_add(accepted, Relaxed);
        }
        if verdicts.accepted.is_empty() && verdicts.forged.is_empty() {
            return;
        }
        ticketed.accepted.fetch_add(verdicts.accepted.len() as u64, Relaxed);
        let book = self.keyring.book();
        verdicts
            .accepted
            .drain(..)
            .filter_map(|it| book.conduct(it))
            .for_each(|it| it.note_accepted());
        let forgers = verdicts.forged.drain(..).filter_map(|it| book.conduct(it));
        self.guard.count(forgers.filter(|it| it.note_forgery(now)).count());
    }

    /// Makes a review if one is due, with the workers' `counters`. It takes 1 ms if the program changes.
    pub fn tend(&self, now: Duration, counters: impl FnOnce() -> Counters) {
        let is_due = || nanos(now) >= self.guard.next_review_ns.load(Relaxed);
        if is_due()
            && let Some(mut state) = self.guard.state.try_lock().filter(|_| is_due())
        {
            self.guard.next_review_ns.store(nanos(now + REVIEW_GAP), Relaxed);
            self.review(&mut state, counters(), now);
        }
    }

    fn review(&self, state: &mut State, counters: Counters, now: Duration) {
        let (guard, book) = (&self.guard, self.keyring.book());
        let mut counts = self.take_counts(state, counters);
        if self.review_slots(counters, state.dropped[Queue::Open as usize], now) {
            // Those drops are honest, and the forgeries of a skipped slot's time are read all at once.
            (counts.bad, counts.open.dropped) = (0, 0);
        }
        let verdict = state.watch.review(counts, now);
        guard
            .is_open_queue_behind
            .store(counts.open.longest_wait > BEHIND || counts.open.dropped > 0, Relaxed);
        guard.ration_ns.store(verdict.ration.map_or(0, nanos), Relaxed);
        guard.count(verdict.excess.map_or(0, |share| book.shed(share, now)));
        let is_flooded = state.watch.is_flooded(now);
        match (guard.is_flooded.swap(is_flooded, Relaxed), is_flooded) {
            (false, true) => tracing::warn!("a flood of bad packets has begun"),
            (true, false) => tracing::info!("the flood is over"),
            _ => {}
        }

        let has_aged = now >= state.aged_at + AGEING_GAP;
        if has_aged {
            book.age(now);
            state.aged_at = now;
        }
        self.steer(state, has_aged);

        // An outdated program, or one without room for all tickets, picks wrong queues by itself.
        let [open, ticketed] = (guard.meters.each_ref())
            .map(|it| it.mixed_train_ns.swap(0, Relaxed) > nanos(state.loaded_unix));
        let has_mixed_train = ticketed || (open && state.unsteered() == 0);
        self.switch_trains(state, has_mixed_train || verdict.ration.is_some(), now);
    }

    /// Has the kernel follow the present tickets and steering at once, and not only from the next review on.
    pub fn update_program(&self) {
        self.steer(&mut self.guard.state.lock(), false);
    }

    /// Loads a new program if it would differ. Suspensions may have ended if the book `has_aged`.
    fn steer(&self, state: &mut State, has_aged: bool) {
        let (book, suspensions) = (self.keyring.book(), self.guard.suspensions.load(Relaxed));
        let by_signature =
            [0, 1].map(|queue| self.steering.as_ref().is_some_and(|it| it[queue].is_on()));
        let made_from = (Arc::as_ptr(&state.book), state.suspensions, state.wanted.by_signature);
        if has_aged || made_from != (Arc::as_ptr(&book), suspensions, by_signature) {
            let wanted = Program { prefixes: book.prefixes(), by_signature, ..state.wanted };
            (state.book, state.suspensions) = (book, suspensions);
            if wanted != state.wanted {
                self.load(state, wanted);
            }
        }
    }

    fn take_counts(&self, state: &mut State, counters: Counters) -> Counts {
        let [mut open, ticketed] = Queue::BOTH.map(|queue| {
            let (meter, dropped) = (&self.guard.meters[queue as usize], self.drops_of(queue));
            QueueCounts {
                read: meter.read.swap(0, Relaxed),
                accepted: meter.accepted.swap(0, Relaxed),
                dropped: dropped - std::mem::replace(&mut state.dropped[queue as usize], dropped),
                longest_wait: Duration::from_nanos(meter.longest_wait_ns.swap(0, Relaxed)),
            }
        });
        state.ticketed += ticketed.read;
        let filtered = self.filtered();
        open.read +=
            filtered.packets() - std::mem::replace(&mut state.filtered, filtered.packets());
        let bad =
            BAD.into_iter().map(|it| counters[it] + filtered[it]).sum::<u64>() + counters.unchecked;
        Counts { open, ticketed, bad: bad.saturating_sub(std::mem::replace(&mut state.bad, bad)) }
    }

    /// Loads as many of the prefixes as the kernel takes. If it takes no program, the last one stays.
    fn load(&self, state: &mut State, wanted: Program) {
        let (had_room, mut program) = (state.unsteered() == 0, wanted.clone());
        state.wanted = wanted;
        // A refusal may have been for want of memory, so each new program tries for all again.
        program.prefixes.truncate(if self.has_ticketed_queue() { MOST_PREFIXES } else { 0 });
        state.room = (!self.has_ticketed_queue()).then_some(0);
        while sys::load_program(&self.sockets[0], &program.steps()).is_err()
            && !program.prefixes.is_empty()
        {
            program.prefixes.truncate(program.prefixes.len() * 7 / 8);
            state.room = Some(program.prefixes.len());
        }
        state.loaded_unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        if had_room && state.unsteered() > 0 && self.has_ticketed_queue() {
            tracing::warn!(
                steered = state.room(),
                "the kernel can't steer all tickets, so the smallest stakes count as strangers; \
                 net.core.optmem_max = 131072 allows {MOST_PREFIXES}"
            );
        }
    }

    fn switch_trains(&self, state: &mut State, shuns_trains: bool, now: Duration) {
        let until = (shuns_trains && self.has_ticketed_queue()).then_some(now + NO_TRAINS_FOR);
        let until = until.or(state.no_trains_until.filter(|until| now < *until));
        if std::mem::replace(&mut state.no_trains_until, until).is_some() != until.is_some() {
            self.sockets.iter().for_each(|socket| sys::take_trains(socket, until.is_none()));
        }
    }

    /// As of the last review.
    pub fn flood_status(&self, now: Duration) -> FloodStatus {
        let state = self.guard.state.lock();
        let [open_drops, ticketed_drops] = state.dropped;
        FloodStatus {
            is_flooded: state.watch.is_flooded(now),
            is_rationing: self.guard.is_rationing(),
            flooded_ms: state.watch.flooded_time.as_millis() as u64,
            ticketed_packets: state.ticketed,
            ticketed_drops,
            open_drops,
            ticket_holders: state.book.conducts().count() as u32,
            suspended_holders: state.book.conducts().filter(|it| it.is_suspended()).count() as u32,
            suspensions: state.suspensions,
            unsteered_tickets: state.unsteered() as u32,
        }
    }
}
