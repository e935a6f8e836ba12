//! Packets that a thread shed while it was behind, kept until it has time to check them.
//!
//! A late queue looks the same in a flood and after a stall, so a thread sheds early in both. They
//! differ in the share of packets that is shed, which decides what happens once this is full: a
//! flood's packets are turned away, and otherwise the thread makes room by checking the oldest.

use std::collections::VecDeque;
use std::time::Duration;

use keelway_reassembly::{Origin, Packet};

/// For all threads together. Full load sheds this many in a stall of 160 ms.
const MOST_PACKETS: usize = 8192;
/// A datagram as the socket cuts it, and its entry.
pub const PUT_OFF_BYTES: usize = MOST_PACKETS * (crate::udp::DATAGRAM_BYTES + size_of::<Kept>());
/// Enough to fill the vector lanes, few enough that new packets hardly wait.
const TAKEN_AT_ONCE: usize = 32;
/// Full load sheds one packet in six. More than one in this many is a flood.
const FLOOD_SHARE: usize = 3;
/// The share is taken over about this many packets, since honest ones come a set at a time.
const RECENT_PACKETS: usize = 4096;

pub struct Kept {
    bytes: Box<[u8]>,
    origin: Origin,
    received_unix: Duration,
}

impl Kept {
    pub fn packet(&self) -> Packet<'_> {
        Packet { bytes: &self.bytes, origin: self.origin, received_unix: self.received_unix }
    }
}

pub struct PutOff {
    packets: VecDeque<Kept>,
    limit: usize,
    recently_read: usize,
    recently_shed: usize,
}

impl PutOff {
    /// The share of one among `threads`.
    pub fn new(threads: usize) -> Self {
        let limit = MOST_PACKETS / threads;
        Self { packets: VecDeque::new(), limit, recently_read: 0, recently_shed: 0 }
    }

    /// Notes that `shed` of `read` packets were shed.
    pub fn note_share(&mut self, read: usize, shed: usize) {
        self.recently_read += read;
        self.recently_shed += shed;
        if self.recently_read > RECENT_PACKETS {
            self.recently_read /= 2;
            self.recently_shed /= 2;
        }
    }

    pub fn is_flooded(&self) -> bool {
        self.recently_shed * FLOOD_SHARE > self.recently_read
    }

    pub fn has_room_for(&self, packets: usize) -> bool {
        self.len() + packets <= self.limit
    }

    /// Copies as many of the packets as there is room for, and returns how many were left out.
    pub fn keep(&mut self, packets: &[Packet]) -> usize {
        let (kept, left_out) = packets.split_at(packets.len().min(self.limit - self.len()));
        self.packets.extend(kept.iter().map(|&Packet { bytes, origin, received_unix }| Kept {
            bytes: bytes.into(),
            origin,
            received_unix,
        }));
        left_out.len()
    }

    pub fn take_oldest(&mut self) -> Vec<Kept> {
        self.packets.drain(..self.len().min(TAKEN_AT_ONCE)).collect()
    }

    pub fn len(&self) -> usize {
        self.packets.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_packet_comes_back_in_order_or_is_left_out() {
        let bytes: Vec<_> = (0..100).map(|number| [number]).collect();
        let packet =
            |bytes| Packet { bytes, origin: Origin::Repair, received_unix: Duration::ZERO };
        let packets: Vec<_> = bytes.iter().map(|bytes| packet(&bytes[..])).collect();
        let mut put_off = PutOff::new(MOST_PACKETS / 64);
        assert_eq!([put_off.keep(&packets[..50]), put_off.keep(&packets[50..])], [0, 36]);
        let back = (0..3).flat_map(|_| put_off.take_oldest()).map(|kept| kept.packet().bytes[0]);
        assert!(back.eq(0..64));
    }

    #[test]
    fn a_flood_is_told_from_full_load_by_the_share_that_is_shed() {
        let mut put_off = PutOff::new(1);
        let mut is_flood_after = |batches, shed| {
            (0..batches).for_each(|_| put_off.note_share(128, shed));
            put_off.is_flooded()
        };
        assert!(!is_flood_after(1000, 22));
        assert!(!is_flood_after(2, 128), "a gap between honest sets");
        assert!(is_flood_after(16, 88));
        assert!(!is_flood_after(64, 22));
    }
}
