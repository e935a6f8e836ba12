//! Time since the first slot began.

use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant, SystemTime};

use rustix::time::{ClockId, clock_gettime};

/// Set once from the wall clock and monotonic from then on, so a clock that jumps moves no packet.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clock {
    start: Instant,
}

impl Clock {
    pub fn starting_at(start_unix_ms: u64) -> Self {
        Self { start: Instant::now() + Duration::from_millis(start_unix_ms) - unix_now() }
    }

    /// The same clock for every process that uses `dir` until the machine boots again, so a test can
    /// restart a machine's nodes under a wrong wall clock.
    pub fn kept_in(dir: &Path, start_unix_ms: u64) -> anyhow::Result<Self> {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let path = dir.join(format!("{start_unix_ms}-{}.clock", boot.trim()));
        let since_boot = Duration::try_from(clock_gettime(ClockId::Monotonic))?;
        let kept = std::fs::read_to_string(&path).ok().and_then(|text| text.parse().ok());
        let boot_unix = kept.map_or(unix_now().saturating_sub(since_boot), Duration::from_micros);
        if kept.is_none() {
            let mut file = std::fs::File::create(path)?;
            file.write_all(micros(boot_unix).to_string().as_bytes())?;
            file.sync_all()?;
        }
        Ok(Self {
            start: Instant::now() + Duration::from_millis(start_unix_ms) - (boot_unix + since_boot),
        })
    }

    /// Zero until the first slot begins.
    pub fn now(self) -> Duration {
        self.start.elapsed()
    }

    pub fn now_us(self) -> u64 {
        micros(self.now())
    }

    pub fn instant(self, time: Duration) -> Instant {
        self.start + time
    }

    /// How long it is until `time`.
    pub fn until(self, time: Duration) -> Duration {
        self.instant(time).saturating_duration_since(Instant::now())
    }

    pub async fn wait_until(self, time: Duration) {
        tokio::time::sleep_until(self.instant(time).into()).await;
    }
}

/// The wall clock.
pub fn unix_now() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub(crate) fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}
