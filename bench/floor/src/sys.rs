//! The system calls. A failure ends the program.

use std::net::UdpSocket;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;
use std::{io, mem, ptr};

pub const PACKET_BYTES: usize = 1228;

fn checked(result: i64, what: &str) -> i64 {
    assert!(result >= 0, "{what}: {}", io::Error::last_os_error());
    result
}

fn clock(id: libc::clockid_t) -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the kernel writes one `timespec`.
    unsafe { libc::clock_gettime(id, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// Nanoseconds on a clock that all processes share.
pub fn now() -> u64 {
    clock(libc::CLOCK_MONOTONIC)
}

pub fn cpu_ns() -> u64 {
    clock(libc::CLOCK_PROCESS_CPUTIME_ID)
}

pub fn spin_until(time: u64) {
    while now() < time {
        std::hint::spin_loop();
    }
}

pub fn sleep_until(time: u64) {
    std::thread::sleep(Duration::from_nanos(time.saturating_sub(now())));
}

/// Keeps the calling thread on a core, if one is given, and makes its timers exact.
pub fn settle_on(core: Option<usize>) {
    // SAFETY: the set is plain bits, and the calls only read it.
    unsafe {
        libc::prctl(libc::PR_SET_TIMERSLACK, 1);
        let Some(core) = core else { return };
        let mut set = mem::zeroed();
        libc::CPU_SET(core, &mut set);
        checked(libc::sched_setaffinity(0, size_of_val(&set), &set).into(), "pin");
    }
}

fn map(bytes: usize, kind: i32) -> *mut u8 {
    let access = libc::PROT_READ | libc::PROT_WRITE;
    // SAFETY: a fresh mapping, which is never unmapped.
    let start =
        unsafe { libc::mmap(ptr::null_mut(), bytes, access, kind | libc::MAP_ANONYMOUS, -1, 0) };
    assert!(start != libc::MAP_FAILED, "no memory");
    start.cast()
}

/// A value that forked processes share.
///
/// # Safety
/// All zeros must be a valid `T`.
pub unsafe fn shared<T>() -> &'static T {
    // SAFETY: the mapping is aligned and zeroed.
    unsafe { &*map(size_of::<T>(), libc::MAP_SHARED | libc::MAP_POPULATE).cast() }
}

/// One huge page if the system gives one, so that a direct write is a single piece.
pub fn huge_page() -> &'static mut [u8] {
    const BYTES: usize = 2 << 20;
    let start = map(2 * BYTES, libc::MAP_PRIVATE);
    // SAFETY: an aligned page lies within the mapping.
    let page = unsafe {
        let page = start.add(start.align_offset(BYTES));
        libc::madvise(page.cast(), BYTES, libc::MADV_HUGEPAGE);
        std::slice::from_raw_parts_mut(page, BYTES)
    };
    page.fill(7);
    page
}

/// Runs `work` in a child process. Call it while this process has one thread.
pub fn fork(work: impl FnOnce()) -> i32 {
    // SAFETY: with one thread, the child may go on as usual.
    unsafe {
        let child = checked(libc::fork().into(), "fork") as i32;
        if child == 0 {
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
            work();
            libc::_exit(0);
        }
        child
    }
}

pub fn join(child: i32) {
    let mut status = 0;
    // SAFETY: the kernel writes one integer.
    unsafe { libc::waitpid(child, &mut status, 0) };
    assert_eq!(status, 0, "a child failed");
}

/// A count that only rises, and that another thread or process can wait for.
#[repr(align(128))]
pub struct Count {
    value: AtomicU32,
    sleepers: AtomicU32,
}

impl Count {
    pub fn get(&self) -> u32 {
        self.value.load(SeqCst)
    }

    pub fn set(&self, value: u32) {
        self.value.store(value, SeqCst);
        if self.sleepers.load(SeqCst) > 0 {
            self.futex(libc::FUTEX_WAKE, i32::MAX as u32);
        }
    }

    /// Returns the count once it is above `seen`.
    pub fn wait_above(&self, seen: u32, spins: bool) -> u32 {
        while self.get() == seen {
            if spins {
                std::hint::spin_loop();
            } else {
                self.sleepers.fetch_add(1, SeqCst);
                self.futex(libc::FUTEX_WAIT, seen);
                self.sleepers.fetch_sub(1, SeqCst);
            }
        }
        self.get()
    }

    fn futex(&self, operation: i32, value: u32) {
        // SAFETY: the word outlives the call.
        unsafe { libc::syscall(libc::SYS_futex, self.value.as_ptr(), operation, value, 0usize) };
    }
}

pub fn enlarge_buffer(socket: &UdpSocket) {
    let bytes: i32 = 8 << 20;
    // SAFETY: the kernel reads one integer.
    unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_RCVBUF,
            (&raw const bytes).cast(),
            4,
        )
    };
}

/// Fills as many of `packets` as the socket has, and returns that number.
pub fn receive(socket: &UdpSocket, packets: &mut [[u8; PACKET_BYTES]; 32], waits: bool) -> usize {
    let mut parts = packets
        .each_mut()
        .map(|it| libc::iovec { iov_base: it.as_mut_ptr().cast(), iov_len: it.len() });
    let flags = if waits { libc::MSG_WAITFORONE } else { libc::MSG_DONTWAIT };
    // SAFETY: zeros are valid headers, and each points at one packet's room.
    unsafe {
        let mut headers: [libc::mmsghdr; 32] = mem::zeroed();
        for (header, part) in headers.iter_mut().zip(&mut parts) {
            (header.msg_hdr.msg_iov, header.msg_hdr.msg_iovlen) = (part, 1);
        }
        libc::recvmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), 32, flags, ptr::null_mut()).max(0)
            as usize
    }
}
