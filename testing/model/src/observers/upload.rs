//! One feeder's link at full load, shared between its duty and its observers.

use std::time::Duration;

use keelway_peers::duty::WIRE_BYTES;
use keelway_peers::{Priority, Uplink, Upload};
use keelway_relay::{Feed, Stripes};
use rand::Rng;

use crate::{NEVER, POSITIONS};

const SETS: u32 = 2000;

/// What a feeder has to send.
pub struct Load {
    pub upload: Upload,
    pub set_time: Duration,
    /// The datagrams of one run for all members, and the share of its upload that those take.
    pub duty: (u64, f64),
    pub stripes: usize,
}

/// How long things wait at one feeder, in milliseconds.
pub struct Waits {
    /// Of a random stripe of each set. `NEVER` if it was dropped.
    pub stripes: Vec<f32>,
    /// The longest that any duty was held up by what observers were sent.
    pub duty: f32,
    /// What the feeder tells its observers.
    pub told: Duration,
}

impl Load {
    pub fn waits(&self, rng: &mut impl Rng) -> Waits {
        let (upload, (run, duty_share)) = (self.upload, self.duty);
        let (run_time, datagrams) = (upload.time_for(run * WIRE_BYTES), POSITIONS / Stripes::COUNT);
        let sampled = Vec::from_iter((0..SETS).map(|_| rng.random_range(0..self.stripes)));
        let mut gap = || run_time.mul_f64(-(1.0 - rng.random::<f64>()).ln() / duty_share.max(1e-9));
        let mut uplink = Uplink::default();
        // When the wire has carried everything.
        let (mut now, mut wire_free, mut next_run) = (Duration::ZERO, Duration::ZERO, gap());
        let fed = upload.time_for((self.stripes * datagrams) as u64 * WIRE_BYTES);
        let told = Feed::wait_at_shares(duty_share, fed.div_duration_f64(self.set_time));
        let mut waits = Waits { stripes: Vec::new(), duty: 0.0, told };
        for (set, sampled) in (0..SETS).zip(sampled) {
            let came_at = self.set_time * set;
            now = now.max(came_at);
            for stripe in 0..self.stripes {
                let wait = loop {
                    while next_run <= now {
                        uplink.reserve(run, upload, next_run);
                        wire_free = wire_free.max(next_run) + run_time;
                        waits.duty = waits.duty.max(millis(wire_free - uplink.free_at()));
                        next_run += gap();
                    }
                    let time = upload.time_for(datagrams as u64 * WIRE_BYTES);
                    match uplink.take(Priority::Feed, time, now) {
                        Ok(()) => {
                            wire_free = wire_free.max(now) + time;
                            break millis(wire_free - came_at);
                        }
                        Err(at) if at < came_at + Feed::MAX_WAIT => now = at,
                        Err(_) => break NEVER,
                    }
                };
                waits.stripes.extend((stripe == sampled).then_some(wait));
            }
        }
        waits
    }
}

fn millis(time: Duration) -> f32 {
    time.as_secs_f32() * 1000.0
}
