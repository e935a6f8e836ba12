//! The rings that the kernel's program writes and the node reads: one for each queue.
//!
//! A ring numbers its packets, and has three positions, which only rise:
//!
//! ```text
//!   released ... | tail   held by the node ... | read   unread, or being written ... | head
//! ```
//!
//! A CPU takes a number by adding to the head, writes that cell, and then *seals* it with the number.
//! A thread takes sealed cells by moving `read` past them. Neither side ever waits for a lock.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64, fence};
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};

use crate::bpf::Hook;
use crate::cells::{CELL_BYTES, CELL_WORDS, Cell, Home, SEAL, TIME};
use crate::doorbell::Doorbell;
use crate::memory::Array;
use crate::rules::{Filtered, Rules};
use crate::{FinishedSets, bpf, program};

// The words of a ring's entry in `Rings::positions`. CPUs fetch cache lines in pairs, so the head,
// which changes with each packet, is 128 bytes from the words that seldom change.
pub(crate) const HEAD: usize = 0;
pub(crate) const TAIL: usize = 16;
/// Nonzero while a thread wants the doorbell rung.
pub(crate) const IS_AWAITED: usize = 17;
const READ: usize = 32;
const POSITION_WORDS: usize = 48;

// The words of a CPU's entry in `Rings::counts`.
pub(crate) const JUNK: usize = 0;
pub(crate) const DUPLICATES: usize = 1;
/// For each queue: the datagrams or GRO batches that were kept from the socket, which counts each as a drop.
pub(crate) const CONSUMED: usize = 2;
/// When the last datagram of at least [`LEAST_TRAFFIC_BYTES`](crate::LEAST_TRAFFIC_BYTES) came.
pub(crate) const LAST_TRAFFIC: usize = 4;
/// The fragments of slots that were [refused](Rules::refuse).
pub(crate) const REFUSED: usize = 5;
const COUNT_WORDS: usize = 16;

/// It is 10 ms of the peak flood.
const MOST_HELD: usize = 16_384;
/// Seals are read this far ahead, so that the waits for memory overlap.
const PREFETCHED_CELLS: u64 = 12;
/// A smaller change of the wall clock is only the time between two readings.
const CLOCK_STEP_NS: u64 = 100_000;

/// Some of a port's sockets and rings, which act as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Queue {
    /// For anyone.
    Open,
    /// For packets whose tickets have priority. They are never filtered.
    Ticketed,
}

impl Queue {
    /// In the order of their numbers.
    pub const BOTH: [Self; 2] = [Self::Open, Self::Ticketed];
}

/// How many rings there are, and how large.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    /// 1, or 2 with a ticketed queue. Each has a ring.
    pub queues: usize,
    /// In each ring. It is a power of two.
    pub cells: usize,
    /// The places for finished sets. It is a power of two.
    pub sets: usize,
}

impl Size {
    const SETS_PER_CELL: usize = 4;
    /// Those of 20 s at peak load.
    const MOST_SETS: usize = 1 << 17;

    /// The largest that takes at most so many bytes. `None` if such rings are too small for this machine.
    pub fn within(bytes: usize, queues: usize) -> Option<Self> {
        let sizes = (4 * cpus().max(512)).next_power_of_two().ilog2()..u32::BITS;
        let size = |cells: usize| Self {
            queues,
            cells,
            sets: (Self::SETS_PER_CELL * cells).min(Self::MOST_SETS),
        };
        sizes.map(|bits| size(1 << bits)).take_while(|it| it.bytes() <= bytes).last()
    }

    /// The memory that the rings and the table of finished sets take.
    pub fn bytes(self) -> usize {
        self.queues * self.cells * CELL_BYTES + self.sets * FinishedSets::PLACE_BYTES
    }
}

/// The program leaves a packet to the socket on any CPU past these.
fn cpus() -> usize {
    // SAFETY: it takes no pointer.
    #[expect(unsafe_code, reason = "the standard library counts only the process's own CPUs")]
    let count = unsafe { libc::sysconf(libc::_SC_NPROCESSORS_CONF) };
    count.max(1) as usize
}

/// The kernel's program, and the memory that it writes.
pub struct Rings {
    pub(crate) size: Size,
    pub(crate) cells: Array,
    pub(crate) positions: Array,
    /// For each CPU.
    pub(crate) counts: Array,
    /// For each queue, how often the program has left a datagram to the socket.
    pub(crate) overflows: Array,
    pub(crate) doorbell: Doorbell,
    /// For each queue.
    programs: Vec<OwnedFd>,
    /// For each cell, the seal that it had when it was last released.
    released: Box<[AtomicU32]>,
    /// What turns the kernel's monotonic time into the time since 1970. It wraps.
    epoch_ns: AtomicU64,
    /// How far this process's monotonic clock is ahead of the kernel's, as in some containers. It wraps.
    namespace_ns: u64,
}

/// A cell's first 32 bits once the packet with this number is in it.
fn seal_of(number: u64) -> u32 {
    (number as u32).wrapping_add(1)
}

impl Rings {
    /// Makes the rings and the rules that their program applies. It needs `CAP_BPF` and `CAP_PERFMON`, and nothing later does.
    pub fn load(size: Size, chain_version: u16) -> io::Result<(Self, Rules)> {
        assert!(size.cells.is_power_of_two());
        let rules = Rules::with(Array::shared, chain_version, size.sets)?;
        let mut rings = Self {
            size,
            cells: Array::shared(CELL_WORDS, size.queues * size.cells)?,
            positions: Array::shared(POSITION_WORDS, size.queues)?,
            counts: Array::shared(COUNT_WORDS, cpus())?,
            overflows: Array::shared(COUNT_WORDS, size.queues)?,
            doorbell: Doorbell::new()?,
            programs: Vec::new(),
            released: (0..size.queues * size.cells).map(|_| AtomicU32::new(0)).collect(),
            epoch_ns: AtomicU64::new(0),
            namespace_ns: namespace_offset_ns().unwrap_or(0),
        };
        for &queue in &Queue::BOTH[..size.queues] {
            rings.programs.push(bpf::load(Hook::Socket, &program::build(&rings, &rules, queue))?);
        }
        Ok((rings, rules))
    }

    /// The filter for a queue's sockets, to attach with `SO_ATTACH_BPF`.
    pub fn program(&self, queue: Queue) -> BorrowedFd<'_> {
        self.programs[queue as usize].as_fd()
    }

    /// Also filters for the open queue at the ingress of the link with this index, until the result is closed.
    /// Datagrams for `address` then bypass the firewall. It needs `CAP_NET_ADMIN` too, and Linux 6.6.
    pub fn attach_to_link(
        &self,
        rules: &Rules,
        address: SocketAddr,
        link: u32,
    ) -> io::Result<OwnedFd> {
        let program = bpf::load(Hook::Ingress, &program::link::build(self, rules, address))?;
        bpf::attach(&program, link)
    }

    /// See [`Size::bytes`].
    pub fn bytes(&self) -> usize {
        self.size.bytes()
    }

    /// A ring counts as full with so many. Each CPU may take one more cell, having just found room.
    pub(crate) fn capacity(&self) -> usize {
        self.size.cells.saturating_sub(self.counts.entries().len())
    }

    #[inline]
    fn place(&self, ring: usize, number: u32) -> usize {
        ring * self.size.cells + (number as usize & (self.size.cells - 1))
    }

    #[inline]
    pub(crate) fn cell(&self, ring: usize, number: u32) -> &[AtomicU64] {
        self.cells.entry(self.place(ring, number))
    }

    /// The packets that no thread has read yet.
    pub fn backlog(&self, queue: Queue) -> usize {
        let positions = self.positions.entry(queue as usize);
        let read = positions[READ].load(SeqCst);
        positions[HEAD].load(SeqCst).saturating_sub(read) as usize
    }

    /// When the next packet to be read came, since 1970.
    pub fn oldest_unread(&self, queue: Queue) -> Option<Duration> {
        let next = self.positions.entry(queue as usize)[READ].load(Relaxed);
        let cell = self.cell(queue as usize, next as u32);
        (cell[SEAL].load(Acquire) as u32 == seal_of(next)).then(|| {
            self.follow_clock();
            Duration::from_nanos(self.unix_ns(cell[TIME].load(Relaxed)))
        })
    }

    /// Adds at `most` so many of a queue's packets to `cells`, oldest first. Threads may do that at the same time.
    pub fn read(&self, queue: Queue, cells: &mut Vec<Cell>, most: usize) {
        let (ring, before) = (queue as usize, cells.len());
        let positions = self.positions.entry(ring);
        let seal = |number: u64| &self.cell(ring, number as u32)[SEAL];
        loop {
            let (first, head) = (positions[READ].load(Relaxed), positions[HEAD].load(Relaxed));
            let end = head.min(first.saturating_add(most as u64));
            let mut ahead = (first..end).map(|it| keelway_kernels::prefetch_value(seal(it)));
            ahead.by_ref().take(PREFETCHED_CELLS as usize).for_each(drop);
            cells.extend((first..end).map_while(|number| {
                ahead.next();
                let word = seal(number).load(Acquire);
                (word as u32 == seal_of(number))
                    .then(|| Cell::new(Home::Ring(ring), number as u32, (word >> 32) as u16))
            }));
            let last = first + (cells.len() - before) as u64;
            if last == first {
                break;
            } else if positions[READ].compare_exchange(first, last, Relaxed, Relaxed).is_ok() {
                self.follow_clock();
                break;
            }
            cells.truncate(before);
        }
    }

    /// Up to half of each ring is for packets that the node holds.
    pub(crate) fn most_held(&self) -> usize {
        (self.size.cells / 2).min(MOST_HELD)
    }

    /// The rest, which is for unread packets.
    pub fn least_room(&self) -> usize {
        self.capacity() - self.most_held()
    }

    #[inline]
    pub(crate) fn is_needed(&self, ring: usize, number: u32) -> bool {
        let read = self.positions.entry(ring)[READ].load(Relaxed) as u32;
        read.wrapping_sub(number) as usize > self.most_held()
    }

    #[inline]
    pub(crate) fn mark_released(&self, ring: usize, number: u32) {
        self.released[self.place(ring, number)].store(seal_of(number.into()), Release);
    }

    /// Moves the tail past the cells that have been released.
    pub(crate) fn advance_tail(&self, ring: usize) {
        // Of two threads that release neighbours at once, one must see both.
        fence(SeqCst);
        let positions = self.positions.entry(ring);
        let (tail, read) = (positions[TAIL].load(Relaxed), positions[READ].load(Relaxed));
        let is_released = |&number: &u64| {
            self.released[self.place(ring, number as u32)].load(Acquire) == seal_of(number)
        };
        if let Some(last) = (tail..read).take_while(is_released).last() {
            positions[TAIL].fetch_max(last + 1, Release);
        }
    }

    /// Asks for the [doorbell](Self::doorbell) to ring at a queue's next packet. Returns false if one has come already.
    pub fn await_packet(&self, queue: Queue) -> bool {
        // The program raises the head and then reads this flag, so one side sees the other.
        self.positions.entry(queue as usize)[IS_AWAITED].store(1, SeqCst);
        self.backlog(queue) == 0
    }

    /// It becomes readable when an [awaited](Self::await_packet) packet comes.
    pub fn doorbell(&self) -> BorrowedFd<'_> {
        self.doorbell.map.as_fd()
    }

    /// Undoes [`Self::await_packet`] for both queues, and clears the doorbell.
    pub fn stop_awaiting(&self) {
        self.positions.entries().for_each(|it| it[IS_AWAITED].store(0, Relaxed));
        self.doorbell.clear();
    }

    /// It rises just before a queue's sockets get a datagram.
    pub fn overflows(&self, queue: Queue) -> u64 {
        self.overflows.entry(queue as usize)[0].load(Relaxed)
    }

    /// The same for both queues together.
    pub fn all_overflows(&self) -> u64 {
        self.overflows.entries().map(|it| it[0].load(Relaxed)).sum()
    }

    fn total(&self, word: usize) -> u64 {
        self.counts.entries().map(|it| it[word].load(Relaxed)).sum()
    }

    /// What the program has only counted.
    pub fn filtered(&self) -> Filtered {
        Filtered { junk: self.total(JUNK), duplicates: self.total(DUPLICATES) }
    }

    /// The fragments that it has dropped since their slots were [refused](Rules::refuse).
    pub fn refused(&self) -> u64 {
        self.total(REFUSED)
    }

    /// When [traffic](crate::LEAST_TRAFFIC_BYTES) last came, even if that was only counted, since 1970.
    pub fn last_traffic(&self) -> Option<Duration> {
        let kernel_ns = self.counts.entries().map(|it| it[LAST_TRAFFIC].load(Relaxed)).max()?;
        self.follow_clock();
        (kernel_ns > 0).then(|| Duration::from_nanos(self.unix_ns(kernel_ns)))
    }

    /// How many of the drops that a queue's sockets count are the program's doing, and no loss.
    /// It rises just before those counts do.
    pub fn consumed(&self, queue: Queue) -> u64 {
        // The caller has just read those.
        fence(SeqCst);
        self.total(CONSUMED + queue as usize)
    }

    #[inline]
    pub(crate) fn unix_ns(&self, kernel_ns: u64) -> u64 {
        kernel_ns.wrapping_add(self.epoch_ns.load(Relaxed))
    }

    /// A program can't read the wall clock.
    fn follow_clock(&self) {
        let kernel_ns = || {
            let now = clock_gettime(ClockId::Monotonic);
            (now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64).wrapping_sub(self.namespace_ns)
        };
        let (before, unix) = (kernel_ns(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        let epoch_ns = (unix.as_nanos() as u64).wrapping_sub(before);
        if epoch_ns.abs_diff(self.epoch_ns.load(Relaxed)) > CLOCK_STEP_NS {
            // A thread that lost its core between the readings tries again.
            match kernel_ns() - before < CLOCK_STEP_NS {
                true => self.epoch_ns.store(epoch_ns, Relaxed),
                false => self.follow_clock(),
            }
        }
    }
}

/// See `time_namespaces(7)`.
fn namespace_offset_ns() -> Option<u64> {
    let offsets = std::fs::read_to_string("/proc/self/timens_offsets").ok()?;
    let line = offsets.lines().find_map(|line| line.strip_prefix("monotonic"))?;
    let mut numbers = line.split_whitespace().map(|it| it.parse::<i64>().ok());
    Some((numbers.next()?? * 1_000_000_000 + numbers.next()??) as u64)
}
