//! Packets that a thread shed while it was behind, kept until it has time to check them.
//!
//! A thread can't tell a flood from a stall while it is in one. So it sheds early in both, and a
//! packet is turned away only if there is no room here, which takes a flood.

use std::collections::VecDeque;
use std::time::Duration;

use keelway_reassembly::{Origin, Packet};

/// For all threads together. Full load sheds this many in a stall of 160 ms.
const MOST_PACKETS: usize = 8192;
/// A datagram as the socket cuts it, and its entry.
pub const PUT_OFF_BYTES: usize = MOST_PACKETS * (crate::udp::DATAGRAM_BYTES + size_of::<Kept>());
/// Enough to fill the vector lanes, few enough that new packets hardly wait.
const TAKEN_AT_ONCE: usize = 32;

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
}

impl PutOff {
    /// The share of one among `threads`.
    pub fn new(threads: usize) -> Self {
        Self { packets: VecDeque::new(), limit: MOST_PACKETS / threads }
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
}
