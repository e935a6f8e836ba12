//! Where parked packets lie.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{PublicKey, Schedule};

use super::{Origin, Packet};

/// Packets that were received together, and that stay in place until this is dropped.
pub trait Run: Send + Sync {
    /// How many there are, which is under 65,536.
    fn count(&self) -> usize;

    /// One of its packets, counting from 0.
    fn packet(&self, at: usize) -> Packet<'_>;

    /// All of them, for one dynamic call.
    fn packets(&self) -> Vec<Packet<'_>> {
        (0..self.count()).map(|at| self.packet(at)).collect()
    }

    /// Whether its source wants the room back. Its parked packets are then settled or turned away.
    fn is_needed(&self) -> bool;

    /// Whether it is the unverified queue's own copy, which takes no room of the source's.
    fn is_copy(&self) -> bool {
        false
    }
}

/// For packets whose source can't keep them in place.
pub(super) struct Copies {
    bytes: Vec<u8>,
    places: Vec<(Range<u32>, Origin, Duration)>,
}

impl Copies {
    pub fn of<'a>(packets: impl Iterator<Item = Packet<'a>> + Clone) -> Self {
        let mut bytes = Vec::with_capacity(packets.clone().map(|it| it.bytes.len()).sum());
        let places = Vec::from_iter(packets.map(|packet| {
            let start = bytes.len() as u32;
            bytes.extend_from_slice(packet.bytes);
            (start..bytes.len() as u32, packet.origin, packet.received_unix)
        }));
        Self { bytes, places }
    }
}

impl Run for Copies {
    fn count(&self) -> usize {
        self.places.len()
    }

    fn packet(&self, at: usize) -> Packet<'_> {
        let (Range { start, end }, origin, received_unix) = self.places[at];
        Packet { bytes: &self.bytes[start as usize..end as usize], origin, received_unix }
    }

    fn is_needed(&self) -> bool {
        false
    }

    fn is_copy(&self) -> bool {
        true
    }
}

/// A run, with the schedule under which its packets were admitted.
pub(super) struct Admitted {
    pub run: Arc<dyn Run>,
    pub schedule: Arc<Schedule>,
}

/// A packet that has left the unverified queue, and that its worker must count or park again, unless it was only lent.
pub(super) struct Taken {
    pub admitted: Arc<Admitted>,
    pub at: u16,
    pub slot: u64,
}

impl Taken {
    pub fn packet(&self) -> Packet<'_> {
        self.admitted.run.packet(self.at.into())
    }

    /// Its slot's leader when it was admitted.
    pub fn leader(&self) -> Option<PublicKey> {
        self.admitted.schedule.leader(self.slot).copied()
    }
}
