//! Gives freed memory back to the system when the process nears its limit.
//!
//! glibc has a heap for each thread, and each keeps the pages of its own peak. The peaks come at
//! different times, so together they can pass a limit that the memory in use never reaches.

use std::io;
use std::time::Duration;

use crate::settings::Size;

/// Below this many eighths of the limit nothing is done, since a page that is given back costs a
/// fault at its next use.
const TRIM_FROM_EIGHTHS: u64 = 5;
/// After a trim, the process may grow by this part of the limit before the next.
const REGROWTH_ONE_IN: u64 = 32;
/// About as fast as packets can fill memory.
const FASTEST_GROWTH_BYTES_PER_MS: u64 = 500_000;
const SHORTEST_PAUSE_MS: u64 = 20;
const LONGEST_PAUSE_MS: u64 = 1_000;

/// Starts a thread that trims the heaps of the whole process whenever it grows close to `limit`.
/// It is for a process that is only a node: a host's own memory would count too.
pub fn trim_heaps_near(limit: Size) -> io::Result<()> {
    let watch = move || {
        let (start, regrowth) = (limit.0 / 8 * TRIM_FROM_EIGHTHS, limit.0 / REGROWTH_ONE_IN);
        let mut least_since_trim = 0;
        loop {
            // Reading fails while the process is out of file descriptors.
            let resident = resident_bytes().unwrap_or(0);
            least_since_trim = resident.min(least_since_trim);
            let room = start.max(least_since_trim + regrowth).saturating_sub(resident);
            if room == 0 {
                trim();
                least_since_trim = resident_bytes().unwrap_or(resident);
            }
            let pause_ms = room / FASTEST_GROWTH_BYTES_PER_MS;
            std::thread::sleep(Duration::from_millis(
                pause_ms.clamp(SHORTEST_PAUSE_MS, LONGEST_PAUSE_MS),
            ));
        }
    };
    std::thread::Builder::new().name("kw-heap".into()).spawn(watch).map(drop)
}

pub fn resident_bytes() -> Option<u64> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages: u64 = sizes.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

fn trim() {
    // Other C libraries have no such call.
    #[cfg(target_env = "gnu")]
    #[expect(unsafe_code, reason = "no crate wraps this call")]
    // SAFETY: it touches only free memory, under each heap's own lock.
    unsafe {
        libc::malloc_trim(0);
    }
}
