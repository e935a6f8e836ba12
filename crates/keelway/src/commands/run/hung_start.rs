//! Lets a signal end a start that hangs, as on a schedule file of a lost network mount.
//!
//! A start obeys signals only between its steps, and a thread to watch it could be one too many for
//! the process's limits. So a timer's own signal ends the process, if a stop has been asked for.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use signal_hook::consts::{SIGALRM, SIGINT, SIGTERM};
use signal_hook::flag;

const PATIENCE_S: libc::time_t = 10;

/// Watches until it is dropped.
pub struct Watch(());

impl Watch {
    pub fn begin() -> io::Result<Self> {
        let is_stop_wanted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            flag::register(signal, is_stop_wanted.clone())?;
        }
        flag::register_conditional_shutdown(SIGALRM, 1, is_stop_wanted)?;
        ring_every(PATIENCE_S);
        Ok(Self(()))
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        ring_every(0);
    }
}

/// Never, if `seconds` is 0.
#[expect(unsafe_code, reason = "no library here wraps `setitimer`")]
fn ring_every(seconds: libc::time_t) {
    let period = libc::timeval { tv_sec: seconds, tv_usec: 0 };
    let timer = libc::itimerval { it_interval: period, it_value: period };
    // SAFETY: `timer` outlives the call, and a null pointer asks for no old value.
    unsafe { libc::setitimer(libc::ITIMER_REAL, &timer, std::ptr::null_mut()) };
}
