//! Asks the kernel to run a thread promptly when it wakes, on cores that other programs keep busy.

use std::cell::Cell;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// The shortest slice that Linux grants.
const SHORT_SLICE: Duration = Duration::from_micros(100);
/// The node's threads give a core back sooner than this. Another program keeps it for a whole slice.
const LONGEST_TURN: Duration = Duration::from_millis(2);
/// After such a loss, a thread does not give way for this many times as long.
const PAUSE_PER_LOSS: u32 = 50;
const LONGEST_PAUSE: Duration = Duration::from_millis(400);

/// Asks for short scheduler slices for the calling thread. Threads that it starts later inherit them.
///
/// From Linux 6.12 on, a waking thread with a shorter slice goes ahead of the running one, and need
/// not wait milliseconds for that one's slice to end. Its share of the CPU stays the same, so this
/// needs no privilege. Older kernels ignore the request, and a refusal only costs that gain. The
/// thread keeps its policy and its nice value.
pub fn ask_for_short_slices() {
    if let Some(mut attributes) = own_attributes()
        && attributes.sched_policy == libc::SCHED_OTHER as u32
    {
        attributes.sched_runtime = SHORT_SLICE.as_nanos() as u64;
        set_own_attributes(&attributes);
    }
}

/// Lets a thread that waits for the caller's core run. Call it between the parts of long work, with no lock held.
///
/// The kernel may queue a woken thread behind a running one, and ends even a short slice only at its next tick,
/// up to 4 ms later. See journal/waiting-for-a-core.md.
pub fn give_way() {
    thread_local!(static PAUSED_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) });
    let began = Instant::now();
    if PAUSED_UNTIL.get() <= Some(began) {
        std::thread::yield_now();
        PAUSED_UNTIL.set(pause_after(began.elapsed()).map(|pause| began + pause));
    }
}

fn pause_after(lost: Duration) -> Option<Duration> {
    (lost > LONGEST_TURN).then(|| LONGEST_PAUSE.min(lost * PAUSE_PER_LOSS))
}

/// Keeps the calling thread, one of so many `threads`, to its part of the cores that it may use.
/// The kernel may otherwise wake them all on one core.
pub fn keep_to_own_cores(thread: usize, threads: usize) {
    // A refusal only leaves the choice of core to the kernel.
    if let Ok(allowed) = sched_getaffinity(None) {
        let _ = sched_setaffinity(None, &share_of(&allowed, thread, threads));
    }
}

/// Deals the allowed cores out to so many threads. With more threads than cores, some share one.
pub fn share_of(allowed: &CpuSet, thread: usize, threads: usize) -> CpuSet {
    let shares = threads.min(allowed.count() as usize);
    let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    let mut share = CpuSet::new();
    cores.skip(thread % shares).step_by(shares).for_each(|core| share.set(core));
    share
}

#[expect(unsafe_code, reason = "neither libc nor rustix wraps this call")]
fn own_attributes() -> Option<libc::sched_attr> {
    // SAFETY: the struct holds only integers, and the kernel writes no more than the size given.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let size = size_of_val(&attributes);
        (libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0)
            .then_some(attributes)
    }
}

#[expect(unsafe_code, reason = "as above")]
fn set_own_attributes(attributes: &libc::sched_attr) {
    // SAFETY: the kernel reads as many bytes as the `size` field says, which it filled in itself.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, std::ptr::from_ref(attributes), 0) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn giving_way_pauses_only_after_a_long_loss_and_never_for_long() {
        let ms = Duration::from_millis;
        assert_eq!([1, 4, 60_000].map(ms).map(pause_after), [None, Some(ms(200)), Some(ms(400))]);
    }

    #[test]
    fn a_thread_gets_short_slices_and_keeps_its_nice_value() {
        let check = || {
            rustix::process::nice(1).unwrap();
            let before = own_attributes().unwrap();
            ask_for_short_slices();
            let after = own_attributes().unwrap();
            assert_eq!(
                (after.sched_policy, after.sched_nice),
                (before.sched_policy, before.sched_nice)
            );
            // Kernels that have no such slices report none.
            if before.sched_runtime > 0 && before.sched_policy == libc::SCHED_OTHER as u32 {
                assert_eq!(u128::from(after.sched_runtime), SHORT_SLICE.as_nanos());
            }
        };
        std::thread::spawn(check).join().unwrap();
    }
}
