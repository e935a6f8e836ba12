//! The memory in which packets lie while the node has them.
#![allow(unsafe_code)]

use std::io;
use std::net::{Ipv6Addr, SocketAddr};
use std::num::NonZero;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelway_types::TICKET_BYTES;

use crate::pool::Pool;
use crate::rings::{Queue, Rings};

/// The bytes that are kept of a datagram: more than a fragment, a permit and a ticket. The rest never affects a verdict.
pub const DATAGRAM_BYTES: usize = 1344;
/// The memory that one packet takes. It is whole cache lines, of which the first two hold all that sorting needs.
pub const CELL_BYTES: usize = 8 * CELL_WORDS;
pub(crate) const CELL_WORDS: usize = 176;

// The words of a cell.
/// From its low end: 32 bits that say when a ring's cell is written, 16 of a [`Cell::shape`], and the source's port.
pub(crate) const SEAL: usize = 0;
/// In nanoseconds: on the kernel's monotonic clock in a ring, and otherwise since 1970.
pub(crate) const TIME: usize = 1;
/// Two words of an IPv6 address, which may be an IPv4 one in its mapped form.
pub(crate) const ADDRESS: usize = 2;
pub(crate) const DATAGRAM: usize = 4;
/// Two words for the last bytes of a datagram that fills its room.
pub(crate) const TAIL: usize = DATAGRAM + DATAGRAM_BYTES / 8;
const HOLDER: usize = TAIL + 2;

const MOST_RINGS: usize = Queue::BOTH.len();

// The bits of a shape.
const LENGTH: u16 = (1 << 11) - 1;
pub(crate) const IN_BATCH: u16 = 1 << 11;
const HAS_HOLDER: u16 = 1 << 12;

/// One packet. Nothing overwrites it until this is [released](Cells::release), and its room is lost if it never is.
#[derive(Debug)]
#[must_use]
pub struct Cell {
    /// How many packets its ring or the pool had taken before it. It wraps.
    pub(crate) number: u32,
    /// From 1: first the rings, and then each cell of the pool.
    home: NonZero<u16>,
    shape: u16,
}

pub(crate) enum Home {
    Ring(usize),
    Pool(usize),
}

impl Cell {
    #[inline]
    pub(crate) fn new(home: Home, number: u32, shape: u16) -> Self {
        let before = match home {
            Home::Ring(ring) => ring,
            Home::Pool(place) => MOST_RINGS + place,
        };
        Self { number, home: NonZero::<u16>::MIN.saturating_add(before as u16), shape }
    }

    #[inline]
    pub(crate) fn home(&self) -> Home {
        match usize::from(self.home.get() - 1) {
            ring @ ..MOST_RINGS => Home::Ring(ring),
            place => Home::Pool(place - MOST_RINGS),
        }
    }

    #[inline]
    fn len(&self) -> usize {
        usize::from(self.shape & LENGTH).min(DATAGRAM_BYTES)
    }

    /// Hides all but so many of the packet's bytes.
    pub fn truncate(&mut self, len: usize) {
        self.shape = self.shape & !LENGTH | len.min(self.len()) as u16;
    }

    /// Whether it came in a GRO batch with others.
    pub fn is_in_batch(&self) -> bool {
        self.shape & IN_BATCH != 0
    }
}

/// What the kernel says of a datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    /// It may be spoofed.
    pub source: SocketAddr,
    /// When it arrived, since 1970.
    pub received_unix: Duration,
}

/// The cells of the rings, and a pool of others for what is read from sockets.
///
/// A [`Cell`] must only be used with the `Cells` that it came from.
pub struct Cells {
    /// `None` without the kernel's filter.
    pub rings: Option<Rings>,
    pool: Pool,
}

impl Cells {
    /// With a pool in which so many packets can be held.
    pub fn new(rings: Option<Rings>, most_pooled: usize) -> io::Result<Self> {
        Ok(Self { rings, pool: Pool::new(most_pooled)? })
    }

    #[inline]
    fn own_rings(&self) -> &Rings {
        self.rings.as_ref().expect("the cell came from these rings")
    }

    #[inline]
    fn words(&self, cell: &Cell) -> &[AtomicU64] {
        match cell.home() {
            Home::Ring(ring) => self.own_rings().cell(ring, cell.number),
            Home::Pool(place) => self.pool.cells.entry(place),
        }
    }

    #[inline]
    fn bytes_at<'a>(&'a self, cell: &'a Cell, word: usize, len: usize) -> &'a [u8] {
        let words = &self.words(cell)[word..][..len.div_ceil(8)];
        // SAFETY: the bytes lie in `words`. Only the cell's owner writes to it, through `&mut Cell`.
        unsafe { std::slice::from_raw_parts(words.as_ptr().cast(), len) }
    }

    #[inline]
    fn bytes_at_mut<'a>(&'a self, cell: &'a mut Cell, word: usize, len: usize) -> &'a mut [u8] {
        let words = &self.words(cell)[word..][..len.div_ceil(8)];
        // SAFETY: as above, and atomics may be written through a shared reference.
        unsafe { std::slice::from_raw_parts_mut(words.as_ptr().cast_mut().cast(), len) }
    }

    /// The packet. Finding it loads nothing from its cell.
    #[inline]
    pub fn bytes<'a>(&'a self, cell: &'a Cell) -> &'a [u8] {
        self.bytes_at(cell, DATAGRAM, cell.len())
    }

    /// The datagram's last bytes, even if it was too long to keep whole.
    #[inline]
    pub fn tail<'a>(&'a self, cell: &'a Cell) -> Option<&'a [u8; TICKET_BYTES]> {
        match cell.len() {
            DATAGRAM_BYTES => self.bytes_at(cell, TAIL, TICKET_BYTES).last_chunk(),
            _ => self.bytes(cell).last_chunk(),
        }
    }

    /// Where the packet came from, and when.
    #[inline]
    pub fn envelope(&self, cell: &Cell) -> Envelope {
        let words = self.words(cell);
        let [seal, time, first, last] =
            [SEAL, TIME, ADDRESS, ADDRESS + 1].map(|at| words[at].load(Relaxed));
        let ip = Ipv6Addr::from((u128::from(first) | u128::from(last) << 64).to_le_bytes());
        let unix_ns = match cell.home() {
            Home::Ring(_) => self.own_rings().unix_ns(time),
            Home::Pool(_) => time,
        };
        let source = SocketAddr::new(ip.to_canonical(), (seal >> 48) as u16);
        Envelope { source, received_unix: Duration::from_nanos(unix_ns) }
    }

    /// The number that [`Self::set_holder`] gave.
    #[inline]
    pub fn holder(&self, cell: &Cell) -> Option<u32> {
        (cell.shape & HAS_HOLDER != 0).then(|| self.words(cell)[HOLDER].load(Relaxed) as u32)
    }

    /// Notes whose ticket the packet has.
    pub fn set_holder(&self, cell: &mut Cell, holder: u32) {
        self.words(cell)[HOLDER].store(holder.into(), Relaxed);
        cell.shape |= HAS_HOLDER;
    }

    /// Whether the node should let go of the packet, since many have come after it.
    ///
    /// The node lets go of the oldest first. So while the pool is full, a ring's packet must not keep it
    /// from coming to those of the pool.
    #[inline]
    pub fn is_needed(&self, cell: &Cell) -> bool {
        self.pool.is_full()
            || match cell.home() {
                Home::Ring(ring) => self.own_rings().is_needed(ring, cell.number),
                Home::Pool(_) => self.pool.is_needed(cell.number),
            }
    }

    /// About how many packets can be held before the oldest [is needed](Self::is_needed).
    pub fn most_held(&self) -> usize {
        self.rings.as_ref().map_or(self.pool.most_held, Rings::most_held)
    }

    /// Lets other packets have these cells. Any thread may call it, with cells in any order.
    pub fn release(&self, cells: impl IntoIterator<Item = Cell>) {
        let (mut changed_rings, mut pooled) = ([false; MOST_RINGS], Vec::new());
        for cell in cells {
            match cell.home() {
                Home::Ring(ring) => {
                    self.own_rings().mark_released(ring, cell.number);
                    changed_rings[ring] = true;
                }
                Home::Pool(place) => pooled.push(place as u16),
            }
        }
        for ring in (0..MOST_RINGS).filter(|&ring| changed_rings[ring]) {
            self.own_rings().advance_tail(ring);
        }
        if !pooled.is_empty() {
            self.pool.give_back(&pooled);
        }
    }

    /// Whether so much of the pool is held that no socket should be read.
    pub fn is_pool_full(&self) -> bool {
        self.pool.is_full()
    }

    /// Adds up to so many cells of the pool, for the caller to [fill](Self::fill) or to release.
    pub fn take_blank(&self, count: usize, cells: &mut Vec<Cell>) {
        self.pool.take(count, |place| cells.push(Cell::new(Home::Pool(place), 0, 0)));
    }

    /// Where a blank cell's datagram goes.
    pub fn room<'a>(&'a self, cell: &'a mut Cell) -> &'a mut [u8] {
        self.bytes_at_mut(cell, DATAGRAM, DATAGRAM_BYTES)
    }

    /// Copies a datagram of any length into a blank cell.
    pub fn copy(&self, cell: &mut Cell, datagram: &[u8]) {
        let kept = datagram.len().min(DATAGRAM_BYTES);
        self.room(cell)[..kept].copy_from_slice(&datagram[..kept]);
        if kept == DATAGRAM_BYTES {
            let tail = &datagram[datagram.len() - TICKET_BYTES..];
            self.bytes_at_mut(cell, TAIL, TICKET_BYTES).copy_from_slice(tail);
        }
    }

    /// Completes a blank cell whose room has a datagram of this length.
    pub fn fill(&self, cell: &mut Cell, len: usize, is_in_batch: bool, envelope: Envelope) {
        let ip = match envelope.source {
            SocketAddr::V4(source) => source.ip().to_ipv6_mapped(),
            SocketAddr::V6(source) => *source.ip(),
        };
        let (words, ip) = (self.words(cell), u128::from_le_bytes(ip.octets()));
        words[SEAL].store(u64::from(envelope.source.port()) << 48, Relaxed);
        words[TIME].store(envelope.received_unix.as_nanos() as u64, Relaxed);
        words[ADDRESS].store(ip as u64, Relaxed);
        words[ADDRESS + 1].store((ip >> 64) as u64, Relaxed);
        cell.shape = len.min(DATAGRAM_BYTES) as u16 | if is_in_batch { IN_BATCH } else { 0 };
    }

    /// Gives filled cells their age, by which they will be [needed](Self::is_needed).
    pub fn number(&self, cells: &mut [Cell]) {
        let first = self.pool.count_filled(cells.len());
        cells.iter_mut().zip(0..).for_each(|(cell, at)| cell.number = first.wrapping_add(at));
    }
}
