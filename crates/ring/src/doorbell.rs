//! Lets the kernel's program wake a thread that sleeps in `poll`.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::{Relaxed, Release};

use rustix::mm::ProtFlags;

use crate::bpf;
use crate::memory::Mapping;

/// A BPF ring buffer whose records say nothing. It is readable while it has any.
pub struct Doorbell {
    pub map: OwnedFd,
    /// The kernel gives each of these two positions a page.
    consumed: Mapping,
    produced: Mapping,
}

impl Doorbell {
    pub fn new() -> io::Result<Self> {
        let page_bytes = rustix::param::page_size();
        let (map, words) = (bpf::ring_buffer(page_bytes)?, page_bytes / 8);
        let consumed = Mapping::of(&map, 0, words, ProtFlags::READ | ProtFlags::WRITE)?;
        let produced = Mapping::of(&map, page_bytes, words, ProtFlags::READ)?;
        Ok(Self { map, consumed, produced })
    }

    pub fn clear(&self) {
        self.consumed[0].store(self.produced[0].load(Relaxed), Release);
    }
}
