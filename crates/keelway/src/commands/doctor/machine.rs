//! Checks of the kernel and the processor.

use std::num::NonZero;
use std::time::Duration;
use std::{io, thread};

use keelway_kernels::CpuPath;
use keelway_node::SOCKET_BUFFER_BYTES;
use keelway_relay::{SEND_BUFFER_BYTES, check_kernel};
use socket2::{Domain, Socket, Type};

use crate::commands::findings::Finding;
use crate::commands::units;

/// A quarter of the default window's reach into the future.
const MAX_CLOCK_ERROR: Duration = Duration::from_millis(1_600);
const FULL_LOAD_CORES: usize = 4;
/// At boot the last file by name wins, so this one gives way to Agave's `21-agave-validator.conf`.
/// It has a name of its own, or it would hide the package's `10-keelway.conf`.
const SYSCTL_FILE: &str = "/etc/sysctl.d/10-keelway-buffers.conf";

pub fn kernel() -> Option<Finding> {
    check_kernel().err().map(|error| Finding::fail("kernel", error, "upgrade the kernel"))
}

pub fn clock() -> Finding {
    let fix = "sudo timedatectl set-ntp true, or sudo apt install chrony";
    match clock_error_bound() {
        Ok(Some(error)) if error <= MAX_CLOCK_ERROR => {
            Finding::ok("clock", format!("synchronised, within {}", units::span(error)))
        }
        Ok(Some(error)) => {
            Finding::warn("clock", format!("may be off by {}", units::span(error)), fix)
        }
        Ok(None) => Finding::warn("clock", "no time service keeps it in step", fix),
        Err(error) => Finding::warn("clock", format!("its state can't be read: {error}"), fix),
    }
}

/// The kernel's bound on the clock's error, if a time service maintains one.
#[allow(unsafe_code)]
pub fn clock_error_bound() -> io::Result<Option<Duration>> {
    // SAFETY: `timex` is plain integers, for which zero is valid.
    let mut state: libc::timex = unsafe { std::mem::zeroed() };
    // SAFETY: the pointer is valid for the call, and `modes` of zero only reads.
    if unsafe { libc::adjtimex(&mut state) } < 0 {
        return Err(io::Error::last_os_error());
    }
    // chrony without `rtcsync` leaves STA_UNSYNC set, but any service holds this under its 16 s cap.
    let bound = Duration::from_micros(state.maxerror.unsigned_abs());
    Ok((bound < Duration::from_secs(16)).then_some(bound))
}

pub fn socket_buffers() -> Finding {
    let granted = Socket::new(Domain::IPV4, Type::DGRAM, None).and_then(|socket| {
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
        // Linux reports twice what it granted.
        Ok((socket.recv_buffer_size()? / 2, socket.send_buffer_size()? / 2))
    });
    match granted {
        Ok((receive_bytes, send_bytes)) => judge_socket_buffers(receive_bytes, send_bytes),
        Err(error) => Finding::fail("socket_buffers", error, "allow this user UDP sockets"),
    }
}

fn judge_socket_buffers(receive_bytes: usize, send_bytes: usize) -> Finding {
    let size = |bytes: usize| units::bytes(bytes as u64);
    let buffers = [
        ("rmem_max", receive_bytes, SOCKET_BUFFER_BYTES, "bursts will lose packets"),
        ("wmem_max", send_bytes, SEND_BUFFER_BYTES, "the relay will keep changing its source port"),
    ];
    let short = buffers.into_iter().filter(|(_, granted, wanted, _)| granted < wanted);
    let problems: Vec<_> = (short.clone())
        .map(|(limit, granted, wanted, harm)| {
            format!("{limit} grants {} of the {} asked for, so {harm}", size(granted), size(wanted))
        })
        .collect();
    if problems.is_empty() {
        let detail = format!("{} to receive, {} to send", size(receive_bytes), size(send_bytes));
        return Finding::ok("socket_buffers", detail);
    }
    // A limit that is high enough is left alone, since the validator may need more than the node.
    let lines: Vec<_> =
        short.map(|(limit, _, wanted, _)| format!("net.core.{limit}={wanted}")).collect();
    let lines = lines.join(" ");
    let fix =
        format!("sudo sysctl -w {lines} && printf '%s\\n' {lines} | sudo tee -a {SYSCTL_FILE}");
    Finding::warn("socket_buffers", problems.join("; "), fix)
}

pub fn cpu() -> Finding {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let (active, best) = (CpuPath::active(), CpuPath::best());
    let detail = format!("{cores} cores, {active} path");
    if active < best {
        Finding::warn("cpu", format!("{detail}, though it can run {best}"), "unset KEELWAY_CPU")
    } else if best == CpuPath::Portable {
        let fix = "use a CPU with AVX2 or AVX-512; in a VM, pass the host's CPU model through";
        Finding::warn("cpu", format!("{detail}, which needs the most CPU at full load"), fix)
    } else if cores < FULL_LOAD_CORES {
        let fix = format!("give the node {FULL_LOAD_CORES} cores");
        Finding::warn("cpu", format!("{detail}, which leaves no margin at full load"), fix)
    } else {
        Finding::ok("cpu", detail)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_buffer_gets_a_sysctl_that_cures_it_and_lowers_nothing() {
        const USUAL: usize = 212_992;
        for (receive, send, limit, wanted, other) in [
            (USUAL, SEND_BUFFER_BYTES, "rmem_max", SOCKET_BUFFER_BYTES, "wmem_max"),
            (SOCKET_BUFFER_BYTES, USUAL, "wmem_max", SEND_BUFFER_BYTES, "rmem_max"),
        ] {
            let Finding { detail, fix, .. } = judge_socket_buffers(receive, send);
            assert!(detail.starts_with(limit), "{detail}");
            let fix = fix.unwrap();
            assert!(fix.contains(&format!("net.core.{limit}={wanted}")) && !fix.contains(other));
            assert!(fix.rsplit('/').next().unwrap() < "21-agave-validator.conf", "{fix}");
        }
        assert_eq!(judge_socket_buffers(SOCKET_BUFFER_BYTES, SEND_BUFFER_BYTES).fix, None);
    }

    #[test]
    fn the_package_allows_what_the_node_asks_for() {
        let sysctl = include_str!("../../../../../packaging/deb/sysctl.conf");
        let granted = |limit| {
            let line = sysctl.lines().find_map(|line| line.strip_prefix(limit));
            line.unwrap().parse().unwrap()
        };
        let (receive, send) = (granted("net.core.rmem_max = "), granted("net.core.wmem_max = "));
        assert_eq!(judge_socket_buffers(receive, send).fix, None);
    }
}
