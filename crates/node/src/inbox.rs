//! What other threads leave for an owner thread, and how they wake it.
//!
//! The lock is held only to copy or swap, so a receiving thread never waits on it for long.
//! Handed-over packets have a byte bound here. Parcels are bounded by their permits, and commands
//! by the reports that cause them.

use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use keelway_reassembly::{Command, Origin, Packet};
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, PollFd, PollFlags, eventfd, poll};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use crate::udp::{BATCH_BYTES, Queue, SOCKETS_PER_OWNER};

/// Room for handed-over packets. The owner holds as much again while it works on them.
const HANDED_OVER_BYTES: usize = 1280 << 10;

/// Packets that reached another thread's socket, copied end to end.
#[derive(Default)]
pub struct HandedOver {
    bytes: Vec<u8>,
    packets: Vec<(usize, Origin, Duration)>,
}

impl HandedOver {
    pub fn iter(&self) -> impl Iterator<Item = Packet<'_>> {
        self.packets.iter().scan(0, |start, &(end, origin, received_unix)| {
            let bytes = &self.bytes[std::mem::replace(start, end)..end];
            Some(Packet { bytes, origin, received_unix })
        })
    }
}

/// One batch of fragments from the host or from repair. Dropping it tells the sender that it is done.
pub struct Parcel {
    pub fragments: Vec<Bytes>,
    pub origin: Origin,
    pub received_unix: Duration,
    pub _room: OwnedSemaphorePermit,
    pub _done: mpsc::Sender<()>,
}

impl Parcel {
    pub fn packets(&self) -> Vec<Packet<'_>> {
        let Self { origin, received_unix, .. } = *self;
        self.fragments.iter().map(|bytes| Packet { bytes, origin, received_unix }).collect()
    }
}

/// What an owner takes from its inbox in one turn.
#[derive(Default)]
pub struct Mail {
    pub commands: Vec<Command>,
    pub handed_over: HandedOver,
    pub parcel: Option<Parcel>,
}

#[derive(Default)]
struct Contents {
    commands: Vec<Command>,
    handed_over: HandedOver,
    parcels: VecDeque<Parcel>,
    closed: bool,
}

pub struct Inbox {
    contents: Mutex<Contents>,
    bell: OwnedFd,
    /// Saves a system call on both sides when the bell has been rung already.
    rung: AtomicBool,
}

impl Inbox {
    pub fn new() -> io::Result<Self> {
        let bell = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self { contents: Mutex::default(), bell, rung: AtomicBool::new(false) })
    }

    /// Copies as many of the packets as there is room for, and returns how many were left out.
    pub fn hand_over(&self, packets: &[Packet]) -> usize {
        let mut contents = self.contents.lock();
        let limit = if contents.closed { 0 } else { HANDED_OVER_BYTES };
        let queue = &mut contents.handed_over;
        let mut left_out = 0;
        for packet in packets {
            if queue.bytes.len() + packet.bytes.len() > limit {
                left_out += 1;
                continue;
            }
            queue.bytes.extend_from_slice(packet.bytes);
            queue.packets.push((queue.bytes.len(), packet.origin, packet.received_unix));
        }
        drop(contents);
        self.ring();
        left_out
    }

    /// Whether this many whole batches could be handed over now.
    pub fn has_room_for(&self, batches: usize) -> bool {
        self.contents.lock().handed_over.bytes.len() + batches * BATCH_BYTES <= HANDED_OVER_BYTES
    }

    pub fn post_command(&self, command: Command) {
        self.post(|contents| contents.commands.push(command));
    }

    pub fn post_parcel(&self, parcel: Parcel) {
        self.post(|contents| contents.parcels.push_back(parcel));
    }

    fn post(&self, add: impl FnOnce(&mut Contents)) {
        let mut contents = self.contents.lock();
        if !contents.closed {
            add(&mut contents);
            drop(contents);
            self.ring();
        }
    }

    /// Makes the owner take a turn, now or after the one that it is in.
    pub fn ring(&self) {
        if !self.rung.swap(true, Ordering::AcqRel) {
            // It fails only if the counter overflows, and then it is ringing anyway.
            let _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
        }
    }

    /// Replaces `mail` by what has come. Parcels stay where they are unless `with_parcel`.
    pub fn collect(&self, mail: &mut Mail, with_parcel: bool) {
        mail.handed_over.bytes.clear();
        mail.handed_over.packets.clear();
        let mut contents = self.contents.lock();
        mail.commands.append(&mut contents.commands);
        std::mem::swap(&mut mail.handed_over, &mut contents.handed_over);
        mail.parcel = if with_parcel { contents.parcels.pop_front() } else { None };
    }

    /// Sleeps until the bell rings, the queue holds a packet, or the time is up.
    pub fn wait(&self, queue: &Queue, timeout: Duration) {
        let mut sources: [_; 1 + SOCKETS_PER_OWNER] = std::array::from_fn(|source| match source {
            0 => PollFd::new(&self.bell, PollFlags::IN),
            _ => PollFd::new(&queue.0[source - 1], PollFlags::IN),
        });
        // An interrupted wait is only an early turn.
        let _ = poll(&mut sources, timeout.try_into().ok().as_ref());
        if !sources[0].revents().is_empty() {
            let _ = rustix::io::read(&self.bell, &mut [0; 8]);
            self.rung.swap(false, Ordering::AcqRel);
        }
    }

    /// Lets go of all mail, now and later, so that no sender waits for an owner that has ended.
    pub fn close(&self) {
        *self.contents.lock() = Contents { closed: true, ..Contents::default() };
    }
}
