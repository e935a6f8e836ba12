//! Gives up the capabilities that only loading the kernel's filter needs.
//!
//! Each thread has its own capabilities, and can change no other's. So each is sent a signal, whose
//! handler does it. A host that embeds a node decides this for itself, so the library never does.
#![expect(unsafe_code, reason = "no library here signals a thread by its id")]

use std::time::Duration;
use std::{fs, io, thread};

use keelway_node::Settings;
use rustix::process::{Pid, getpid};
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

/// A thread that waits for a disk handles the signal before it does anything else, so nobody need wait for it.
const MOST_ROUNDS: usize = 100;
const ROUND: Duration = Duration::from_millis(1);

/// For all threads of the process.
pub fn give_up(settings: &Settings) -> io::Result<()> {
    let mut rights = CapabilitySet::BPF | CapabilitySet::PERFMON;
    rights.set(CapabilitySet::NET_ADMIN, settings.filter_link.is_some());
    let are_held_by = |thread| capabilities(thread).is_ok_and(|it| it.permitted.intersects(rights));
    if !are_held_by(None) {
        return Ok(());
    }
    give_up_in_this_thread(rights)?;
    let (process, signal) = (getpid().as_raw_pid(), libc::SIGRTMIN());
    // SAFETY: the handler only makes two system calls.
    unsafe {
        signal_hook::low_level::register(signal, move || _ = give_up_in_this_thread(rights))?
    };
    // A thread may have been starting another.
    for _ in 0..MOST_ROUNDS {
        let names = fs::read_dir("/proc/self/task")?.flatten().map(|it| it.file_name());
        let threads = names.filter_map(|name| Pid::from_raw(name.to_str()?.parse().ok()?));
        let holders = Vec::from_iter(threads.filter(|&it| are_held_by(Some(it))));
        if holders.is_empty() {
            break;
        }
        for holder in holders {
            // SAFETY: it takes no pointer.
            unsafe { libc::syscall(libc::SYS_tgkill, process, holder.as_raw_pid(), signal) };
        }
        thread::sleep(ROUND);
    }
    Ok(())
}

/// The kernel then takes them out of the ambient set too.
fn give_up_in_this_thread(rights: CapabilitySet) -> rustix::io::Result<()> {
    let mut sets = capabilities(None)?;
    for set in [&mut sets.effective, &mut sets.permitted, &mut sets.inheritable] {
        set.remove(rights);
    }
    set_capabilities(None, sets)
}
