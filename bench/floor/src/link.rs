//! The way from the node to the consumer's process.

use std::cell::{RefCell, UnsafeCell};
use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;

use crate::sys::{self, Count};

const RANGE_BYTES: usize = 31_000;
const RING_RANGES: usize = 256;

/// When a set was sent, read, recovered, submitted, durable, handed over and held.
pub type Times = [u64; 7];

thread_local!(static RANGE: RefCell<Vec<u8>> = RefCell::new(vec![1; RANGE_BYTES]));

pub enum Link {
    /// The consumer sleeps in a read.
    Socket { node: UnixStream, consumer: UnixStream },
    /// The consumer spins.
    Ring(&'static Ring),
}

pub struct Ring {
    sent: Count,
    ranges: [UnsafeCell<[u8; RANGE_BYTES]>; RING_RANGES],
}

// SAFETY: one thread writes a range, and then `sent` hands it over. A consumer 80 ms behind gets wrong times.
unsafe impl Sync for Ring {}

impl Link {
    pub fn socket() -> io::Result<Self> {
        UnixStream::pair().map(|(node, consumer)| Self::Socket { node, consumer })
    }

    pub fn ring() -> Self {
        // SAFETY: it holds only integers.
        Self::Ring(unsafe { sys::shared() })
    }

    /// Sends the next set's bytes, which start with its times so far.
    pub fn send(&self, set: u32, times: Times) {
        RANGE.with_borrow_mut(|range| {
            range[..size_of::<Times>()].copy_from_slice(times.map(u64::to_le_bytes).as_flattened());
            match self {
                Self::Socket { node, .. } => (&*node).write_all(range).expect("the consumer reads"),
                Self::Ring(ring) => {
                    // SAFETY: see `Ring`.
                    unsafe { &mut *ring.ranges[set as usize % RING_RANGES].get() }
                        .copy_from_slice(range);
                    ring.sent.set(set + 1);
                }
            }
        })
    }

    /// Copies out the next set's bytes, and returns all its times.
    pub fn receive(&self, set: u32) -> Times {
        RANGE.with_borrow_mut(|range| {
            match self {
                Self::Socket { consumer, .. } => {
                    (&*consumer).read_exact(range).expect("the node writes")
                }
                Self::Ring(ring) => {
                    ring.sent.wait_above(set, true);
                    // SAFETY: see `Ring`.
                    range.copy_from_slice(unsafe {
                        &*ring.ranges[set as usize % RING_RANGES].get()
                    });
                }
            }
            let (held, words) = (sys::now(), range.as_chunks().0);
            let mut times: Times = std::array::from_fn(|stage| u64::from_le_bytes(words[stage]));
            times[times.len() - 1] = held;
            times
        })
    }
}
