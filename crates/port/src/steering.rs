//! Sends all packets of a set to one socket, and lets one worker at a time read each.
//!
//! A worker then gets whole sets, and waits for no other in the kernel. It is only a hint: any worker files
//! any packet. A forger can aim at one socket, so packets are spread at random while one gets over a third of them.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::time::{Duration, SystemTime};

/// One worker reads about 700,000 packets a second. Each further socket costs a system call at every read.
pub const SOCKETS: usize = 4;
/// A worker that has had a socket for this long has lost its core.
const LONGEST_CLAIM: Duration = Duration::from_micros(600);
/// The sockets' shares are compared after so many packets. At peak load that is over 400 sets, so chance
/// hardly ever gives one socket a third.
const PACKETS_PER_PERIOD: usize = 1 << 16;
/// Packets are then spread at random for so many periods, which is about 10 s of a flood.
const RANDOM_PERIODS: usize = 128;

#[derive(Default)]
#[repr(align(128))]
struct Lane {
    /// When a worker began to read the socket, in microseconds since 1970. 0 if none is reading.
    claimed_at: AtomicU64,
    /// Whether its last reader left packets behind.
    has_backlog: AtomicBool,
    /// In this period.
    packets: AtomicUsize,
}

#[derive(Default)]
pub struct Steering {
    lanes: [Lane; SOCKETS],
    packets: AtomicUsize,
    random_periods_left: AtomicUsize,
}

impl Steering {
    pub fn is_on(&self) -> bool {
        self.random_periods_left.load(Relaxed) == 0
    }

    /// Says whether the caller may read the socket, and keeps others off it until [`Steering::release`].
    pub fn claim(&self, socket: usize) -> bool {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        // The clock may have jumped either way.
        let is_over = |since: u64| Duration::from_micros(now.abs_diff(since)) > LONGEST_CLAIM;
        let claimed_at = &self.lanes[socket].claimed_at;
        claimed_at.fetch_update(Relaxed, Relaxed, |since| is_over(since).then_some(now)).is_ok()
    }

    pub fn has_backlog(&self, socket: usize) -> bool {
        self.lanes[socket].has_backlog.load(Relaxed)
    }

    pub fn release(&self, socket: usize, holds_more: bool) {
        self.lanes[socket].has_backlog.store(holds_more, Relaxed);
        self.lanes[socket].claimed_at.store(0, Relaxed);
    }

    /// Counts packets that were read from a socket, and turns steering off or on. Returns whether it did.
    pub fn note_read(&self, socket: usize, packets: usize) -> bool {
        self.lanes[socket].packets.fetch_add(packets, Relaxed);
        let before = self.packets.fetch_add(packets, Relaxed);
        if before % PACKETS_PER_PERIOD + packets < PACKETS_PER_PERIOD {
            return false;
        }
        let most = self.lanes.iter().map(|it| it.packets.swap(0, Relaxed)).max();
        let left = match self.random_periods_left.load(Relaxed) {
            0 if most > Some(PACKETS_PER_PERIOD / 3) => RANDOM_PERIODS,
            left => left.saturating_sub(1),
        };
        (self.random_periods_left.swap(left, Relaxed) == 0) != (left == 0)
    }
}
