//! How long a transfer may go on. Only checked sets earn it more time, and time counts against it only
//! while it is being served.

use std::time::Duration;

/// After this long without a new set, no further peer is asked.
const IDLE_TIME: Duration = Duration::from_secs(20);
/// How long peers may hold History up with the versions of a slot that no block is known to name.
pub const VERSIONS_TIME: Duration = Duration::from_secs(5);
/// Half of what the slowest supported link carries, which is 64 kbit/s. So each set that comes on
/// such a link earns the time that the next one takes, and as much again.
const LISTED_BYTES_PER_S: f64 = 4000.0;
/// A caller that needs the block waits this long, and further while a holder keeps up this rate.
const NEEDED_TIME: Duration = Duration::from_secs(300);
const NEEDED_BYTES_PER_S: f64 = 1000.0;
/// A liar that serves other transfers well can put one off for no longer than this.
const MOST_QUEUED: Duration = Duration::from_secs(300);
/// A small block's sets take no more than this, which is 128 data indices.
pub const SMALL_BYTES: u64 = 160_000;
const SMALL_TIME: Duration = Duration::from_secs(8);

/// Who waits for a block, which decides when its transfer is given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    /// Nobody waits, as for a late block. Answers that are on their way may always finish.
    Background,
    /// One of many that are fetched ahead of their turn. It is given up unless it is small and quick.
    Small,
    /// A caller needs this very block.
    Needed,
    /// History waits for a block that is only listed. Its holders may be slow, but may not trickle.
    Listed,
    /// The same, but a busy holder gets no extra time, since the call has just spent that in vain.
    Doubted,
    /// History waits for a further version of a slot, and has this much time left for those.
    Within(Duration),
}

/// What a transfer has gained so far.
#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    pub began: Duration,
    /// When it last had cause for hope: it began, gained a set, or gave a peer more patience.
    pub renewed_at: Duration,
    pub bytes: u64,
    /// The time that its last sets have earned for the next ones ends here.
    earned_until: Duration,
    /// How long it has waited while its peers served other transfers.
    queued: Duration,
}

impl Progress {
    pub fn new(now: Duration) -> Self {
        Self { began: now, renewed_at: now, bytes: 0, earned_until: now, queued: Duration::ZERO }
    }

    pub fn add(&mut self, bytes: u64, now: Duration) {
        self.bytes += bytes;
        self.earned_until = self.earned_until.max(now + earned(bytes, LISTED_BYTES_PER_S));
    }

    /// Stops its clock for a time that was not its peers' fault.
    pub fn excuse(&mut self, time: Duration, now: Duration) {
        self.began = now.min(self.began + time);
        self.renewed_at = now.min(self.renewed_at + time);
        self.earned_until += time;
    }

    /// Excuses up to `waited`, in which a peer gave other transfers so many bytes ahead of this one's.
    pub fn excuse_queueing(&mut self, bytes: u64, waited: Duration, now: Duration) {
        let time = earned(bytes, LISTED_BYTES_PER_S).min(waited).min(MOST_QUEUED - self.queued);
        self.queued += time;
        self.excuse(time, now);
    }

    pub fn asks_until(&self) -> Duration {
        self.renewed_at + IDLE_TIME
    }

    /// When the transfer ends even if an answer is on its way.
    pub fn deadline(&self, limit: Limit) -> Option<Duration> {
        let earned = |rate| earned(self.bytes, rate);
        let allowed = match limit {
            Limit::Background => return None,
            Limit::Small if self.bytes > SMALL_BYTES => Duration::ZERO,
            Limit::Small => SMALL_TIME,
            Limit::Needed => NEEDED_TIME + earned(NEEDED_BYTES_PER_S),
            Limit::Listed | Limit::Doubted if self.bytes == 0 => NEEDED_TIME,
            Limit::Listed | Limit::Doubted => (VERSIONS_TIME + earned(LISTED_BYTES_PER_S))
                .max(self.earned_until.saturating_sub(self.began)),
            Limit::Within(time) => time,
        };
        Some(self.asks_until().min(self.began + allowed))
    }

    pub fn bytes_per_s(&self, now: Duration) -> f64 {
        self.bytes as f64 / now.saturating_sub(self.began).as_secs_f64().max(1.0)
    }
}

fn earned(bytes: u64, bytes_per_s: f64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / bytes_per_s)
}
