//! When a ticket is suspended. Its packets then count as a stranger's, and nothing else follows: the
//! ticket may have been stolen, so its holder is accused of nothing.
//!
//! There are three causes: forgeries, waste, and [crowding out](crate::Book::shed) more useful senders.

use std::hash::{BuildHasher, Hash};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use foldhash::quality::RandomState;
use keelway_backoff::Backoff;
use keelway_types::LeakyBucket;
use parking_lot::Mutex;

/// One ticketed packet in this many is looked at for waste, and stands for all of them.
pub const PACKETS_PER_SAMPLE: u32 = 16;

/// Misuse is a debt that time pays off. A ticket is suspended once it owes more than this.
const MOST_DEBT: Duration = Duration::from_secs(8);
/// An honest peer sends no forgery, and each costs a signature check. The third in a row is too many.
const FORGERY: Duration = Duration::from_secs(3);
/// A repeat, or a datagram that is no fragment. That allows 64 a second for probes and notes.
const WASTED_PACKET: Duration = Duration::from_micros(15_625);
/// So many other packets make up for a wasted one, since a leader may send a fragment twice.
const PACKETS_PER_WASTED: u32 = 4;
/// It doubles each time that the ticket is misused again soon after.
const SUSPENSION: Backoff = Backoff::from_secs(15, 240);
/// The samples of a million packets.
const REMEMBERED_SAMPLES: usize = 1 << 16;

/// What has come under one peer's tickets. Times are monotonic.
#[derive(Default)]
pub struct Conduct {
    is_suspended: AtomicBool,
    account: Apart<Mutex<Account>>,
}

/// Keeps what is often written out of the cache line that is read for each packet.
#[derive(Default)]
#[repr(align(64))]
struct Apart<T>(T);

#[derive(Default)]
struct Account {
    debt: LeakyBucket,
    suspended_until: Duration,
    last_suspension: Duration,
    recent: Yield,
}

/// A sender's recent packets, and how many of them were new and authentic.
#[derive(Clone, Copy, Default)]
pub(crate) struct Yield {
    pub packets: f32,
    pub accepted: f32,
}

impl Conduct {
    /// Whether its packets count as a stranger's.
    #[inline]
    pub fn is_suspended(&self) -> bool {
        self.is_suspended.load(Relaxed)
    }

    /// Notes a packet that was authentic and new.
    pub fn note_accepted(&self) {
        self.account.0.lock().recent.accepted += 1.0;
    }

    /// Notes a packet that failed its check. Like the next two, it returns whether that began a suspension.
    pub fn note_forgery(&self, now: Duration) -> bool {
        self.charge(FORGERY, now)
    }

    /// Notes a packet that had only the part of the ticket which the kernel compares.
    pub fn note_guess(&self, now: Duration) -> bool {
        self.charge(WASTED_PACKET, now)
    }

    /// Notes a [sample](PACKETS_PER_SAMPLE).
    pub fn note_sample(&self, is_waste: bool, now: Duration) -> bool {
        let cost = WASTED_PACKET * PACKETS_PER_SAMPLE;
        {
            let Account { debt, recent, .. } = &mut *self.account.0.lock();
            recent.packets += PACKETS_PER_SAMPLE as f32;
            if !is_waste {
                debt.cap(debt.debt(now).saturating_sub(cost / PACKETS_PER_WASTED), now);
            }
        }
        is_waste && self.charge(cost, now)
    }

    fn charge(&self, cost: Duration, now: Duration) -> bool {
        if self.is_suspended() {
            return false;
        }
        let debt = {
            let debt = &mut self.account.0.lock().debt;
            debt.charge(cost, now);
            debt.debt(now)
        };
        debt > MOST_DEBT && self.suspend(now)
    }

    pub(crate) fn suspend(&self, now: Duration) -> bool {
        let account = &mut *self.account.0.lock();
        if self.is_suspended.swap(true, Relaxed) {
            return false;
        }
        let is_relapse = now < account.suspended_until + SUSPENSION.longest;
        let time = SUSPENSION.after(account.last_suspension * u32::from(is_relapse));
        *account =
            Account { suspended_until: now + time, last_suspension: time, ..Account::default() };
        true
    }

    /// Ends a suspension that is over, and halves the recent counts.
    pub(crate) fn age(&self, now: Duration) {
        let account = &mut *self.account.0.lock();
        let Yield { packets, accepted } = account.recent;
        account.recent =
            Yield { packets: (packets / 2.0).floor(), accepted: (accepted / 2.0).floor() };
        if self.is_suspended() && now >= account.suspended_until {
            self.is_suspended.store(false, Relaxed);
        }
    }

    pub(crate) fn recent(&self) -> Yield {
        self.account.0.lock().recent
    }
}

/// Picks samples at random, and remembers them. A packet that one sender repeats often is soon picked twice.
pub struct Sampler {
    hasher: RandomState,
    seen: Box<[AtomicU32]>,
}

impl Default for Sampler {
    fn default() -> Self {
        let seen = (0..REMEMBERED_SAMPLES).map(|_| AtomicU32::new(0)).collect();
        Self { hasher: RandomState::default(), seen }
    }
}

impl Sampler {
    /// The samples among the packets that are worked on `now`. No sender can tell which they will be.
    pub fn pick<'a, T>(
        &self,
        packets: &'a [T],
        now: Duration,
    ) -> impl Iterator<Item = &'a T> + use<'a, T> {
        let step = PACKETS_PER_SAMPLE as usize;
        packets.iter().skip(self.hasher.hash_one(now) as usize % step).step_by(step)
    }

    /// Whether a recent sample had this `name`, which must include its sender.
    pub fn is_repeat(&self, name: impl Hash) -> bool {
        let hash = self.hasher.hash_one(name);
        let (place, mark) = (hash as usize % REMEMBERED_SAMPLES, (hash >> 32) as u32);
        self.seen[place].swap(mark, Relaxed) == mark
    }
}
