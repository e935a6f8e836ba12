//! A worker's part in putting packets aside, and in taking them up again.

use std::time::Duration;

use keelway_fragment::PublicKey;

use super::{BATCH, Packet, Worker};
use crate::owner::{Chunk, PACKETS_PER_CHUNK};

/// A packet that has to wait, with its slot and who should have signed it.
pub(super) type Deferred<'a> = ((u64, PublicKey), Packet<'a>);

impl Worker {
    /// Copies the packets for the owner. Those that fill whole chunks are copied before it is locked.
    pub(super) fn put_aside(&self, mut packets: Vec<Deferred<'_>>) {
        if packets.is_empty() {
            return;
        }
        packets.sort_by_key(|&((slot, _), _)| slot);
        let slots =
            || (packets.chunk_by(|a, b| a.0 == b.0)).map(|own| own.chunks_exact(PACKETS_PER_CHUNK));
        let whole = Vec::from_iter(slots().flatten().map(|packets| {
            let (slot, leader) = packets[0].0;
            let mut chunk = Chunk::new(slot, leader);
            packets.iter().for_each(|&(_, packet)| chunk.push(packet));
            chunk
        }));
        let mut owner = self.shared.owner();
        whole.into_iter().for_each(|chunk| owner.put_chunk_aside(chunk));
        for &((slot, leader), packet) in slots().flat_map(|own| own.remainder()) {
            owner.put_aside(packet, slot, leader);
        }
    }

    /// Takes a turn at the packets that were put aside, if one is due. Returns whether it was.
    ///
    /// Packets wait because opening their sets is expensive, so a turn goes on, up to a batch, only while
    /// it has met few new sets. A block in random order opens all its sets
    /// with its first few packets, and the others would otherwise hold up the next block's sets.
    pub(super) fn take_aside(&mut self, now: Duration) -> bool {
        let (mut next, mut taken, mut unverified) = (self.shared.owner().take_aside(now), 0, 0);
        while let Some(chunk) = next {
            unverified += self.take_admitted(&chunk.packets(), |_| Some(chunk.leader), now, false);
            taken += PACKETS_PER_CHUNK;
            let goes_on = unverified < PACKETS_PER_CHUNK / 2 && taken < BATCH;
            next = goes_on.then(|| self.shared.owner().take_more_aside()).flatten();
        }
        taken > 0
    }
}
