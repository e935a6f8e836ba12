//! How long a transfer may go on. Only checked sets earn it more time.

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
}

impl Progress {
    pub fn asks_until(&self) -> Duration {
        self.renewed_at + IDLE_TIME
    }

    /// When the transfer ends even if an answer is on its way.
    pub fn deadline(&self, limit: Limit) -> Option<Duration> {
        let earned = |rate| Duration::from_secs_f64(self.bytes as f64 / rate);
        let allowed = match limit {
            Limit::Background => return None,
            Limit::Small if self.bytes > SMALL_BYTES => Duration::ZERO,
            Limit::Small => SMALL_TIME,
            Limit::Needed => NEEDED_TIME + earned(NEEDED_BYTES_PER_S),
            Limit::Listed if self.bytes == 0 => IDLE_TIME,
            Limit::Listed => VERSIONS_TIME + earned(LISTED_BYTES_PER_S),
            Limit::Within(time) => time,
        };
        Some(self.asks_until().min(self.began + allowed))
    }

    pub fn bytes_per_s(&self, now: Duration) -> f64 {
        self.bytes as f64 / now.saturating_sub(self.began).as_secs_f64().max(1.0)
    }
}
