//! A trial: has the kernel drop packets at random while a queue is about to overflow.
//!
//! A full socket drops long runs, which cost whole sets. Parity makes up for the same share at random.

use std::sync::LazyLock;
use std::time::Duration;

use super::{Port, Queue, program, sys};

const LOOK_EVERY: Duration = Duration::from_millis(10);
const LASTS: Duration = Duration::from_secs(1);
/// The largest part that is dropped.
static MOST: LazyLock<f32> =
    LazyLock::new(|| std::env::var("THIN").ok().and_then(|it| it.parse().ok()).unwrap_or(0.0));

#[derive(Default)]
pub struct Thinning {
    next_look: Duration,
    until: Duration,
    /// Of 256.
    dropped: u32,
}

impl Port {
    pub fn thin(&self, queue: Queue, fullness: f32, is_saturated: bool, now: Duration) {
        let Some(mut state) = self.thinning[queue as usize].try_lock() else { return };
        if is_saturated {
            state.until = now + LASTS;
        }
        if now < state.next_look {
            return;
        }
        state.next_look = now + LOOK_EVERY;
        let part = if now < state.until { ((fullness - 0.3) / 0.5).clamp(0.0, 1.0) } else { 0.0 };
        let dropped = (part * *MOST * 256.0) as u32;
        if std::mem::replace(&mut state.dropped, dropped) != dropped {
            let filter = program::thinning(dropped);
            self.places(queue).for_each(|at| _ = sys::load_filter(&self.sockets[at], &filter));
        }
    }
}
