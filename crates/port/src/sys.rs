//! The socket options that `socket2` lacks.
#![allow(unsafe_code)]

use std::io;
use std::net::UdpSocket;
use std::os::fd::{AsRawFd, BorrowedFd};

/// The state of a socket's receive queue.
#[derive(Clone, Copy, Debug, Default)]
pub struct QueueState {
    pub queued_bytes: u32,
    pub limit_bytes: u32,
    /// Datagrams that the kernel dropped since the socket was made. It wraps.
    pub drops: u32,
}

pub fn queue_state(socket: &UdpSocket) -> io::Result<QueueState> {
    let mut info = [0u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let mut len = size_of_val(&info) as libc::socklen_t;
    let (fd, value) = (socket.as_raw_fd(), info.as_mut_ptr().cast());
    // SAFETY: `value` points at `len` writable bytes.
    check(unsafe { libc::getsockopt(fd, libc::SOL_SOCKET, libc::SO_MEMINFO, value, &mut len) })?;
    Ok(QueueState {
        queued_bytes: info[libc::SK_MEMINFO_RMEM_ALLOC as usize],
        limit_bytes: info[libc::SK_MEMINFO_RCVBUF as usize],
        drops: info[libc::SK_MEMINFO_DROPS as usize],
    })
}

/// Asks for a receive buffer, which the kernel doubles. It grants at most `net.core.rmem_max`, unless
/// the process has `CAP_NET_ADMIN`.
pub fn ask_for_buffer(socket: &UdpSocket, bytes: usize) -> io::Result<()> {
    let bytes = bytes as libc::c_int;
    set_option(socket, libc::SOL_SOCKET, libc::SO_RCVBUFFORCE, &bytes)
        .or_else(|_| set_option(socket, libc::SOL_SOCKET, libc::SO_RCVBUF, &bytes))
}

/// Asks for receive times, and for GRO batches whole. A kernel without GRO cuts them itself.
pub fn enable_control_messages(socket: &UdpSocket) -> io::Result<()> {
    take_trains(socket, true);
    set_option(socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, &1)
}

/// Says whether the kernel may join a sender's datagrams into GRO batches, or *trains*.
pub fn take_trains(socket: &UdpSocket, takes: bool) {
    let _ = set_option(socket, libc::SOL_UDP, libc::UDP_GRO, &libc::c_int::from(takes));
}

/// Replaces the program of the socket's `SO_REUSEPORT` group, in one step.
pub fn load_program(socket: &UdpSocket, steps: &[libc::sock_filter]) -> io::Result<()> {
    attach(socket, libc::SO_ATTACH_REUSEPORT_CBPF, steps)
}

/// Replaces the socket's filter with a classic program. The kernel counts what that drops.
pub fn attach_classic_filter(socket: &UdpSocket, steps: &[libc::sock_filter]) -> io::Result<()> {
    attach(socket, libc::SO_ATTACH_FILTER, steps)
}

/// Replaces the socket's filter with an eBPF program. That takes no rights.
pub fn attach_filter(socket: &UdpSocket, program: BorrowedFd<'_>) -> io::Result<()> {
    set_option(socket, libc::SOL_SOCKET, libc::SO_ATTACH_BPF, &program.as_raw_fd())
}

/// It needs no memory, so it can't be refused for want of that.
pub fn detach_filter(socket: &UdpSocket) {
    _ = set_option(socket, libc::SOL_SOCKET, libc::SO_DETACH_FILTER, &0);
}

fn attach(socket: &UdpSocket, name: i32, steps: &[libc::sock_filter]) -> io::Result<()> {
    let program = libc::sock_fprog { len: steps.len() as _, filter: steps.as_ptr().cast_mut() };
    set_option(socket, libc::SOL_SOCKET, name, &program)
}

fn set_option<T>(socket: &UdpSocket, level: i32, name: i32, value: &T) -> io::Result<()> {
    let (fd, value) = (socket.as_raw_fd(), std::ptr::from_ref(value).cast());
    // SAFETY: `value` points at a live `T` of the stated size, which the kernel only reads.
    check(unsafe { libc::setsockopt(fd, level, name, value, size_of::<T>() as _) })
}

fn check(status: libc::c_int) -> io::Result<()> {
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
