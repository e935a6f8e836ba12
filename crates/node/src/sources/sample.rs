//! Picks a bounded number of packets, so that all copies of a fragment are picked or none.
//!
//! A secret hash of a packet's header gives it a *rank*: 0 for half of all fragments, 1 for a quarter, and
//! so on. The sample has those whose rank is at least its *level*, so each stands for 2^level fragments.
//! A sample that is full raises its level, and drops half of what it has.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use keelway_fragment::offset;
use keelway_intake::Packet;
use parking_lot::Mutex;

/// What a round does not use is saved up, so that a short burst is counted exactly.
const COPIES_PER_ROUND: usize = 128;
const MOST_COPIES: usize = 1024;
/// One in a million. A flood of one packet with this rank gets it no higher.
const HIGHEST_RANK: u32 = 20;

pub struct Copied {
    pub bytes: Box<[u8]>,
    pub source: SocketAddr,
    pub received_unix: Duration,
    pub rank: u32,
}

pub struct Sampler {
    secrets: [u64; 4],
    /// Changed only under the lock.
    level: AtomicU32,
    /// This round's copies, and how many it may have.
    round: Mutex<(Vec<Copied>, usize)>,
}

impl Default for Sampler {
    fn default() -> Self {
        Self { secrets: rand::random(), level: 0.into(), round: (Vec::new(), MOST_COPIES).into() }
    }
}

impl Sampler {
    /// Copies the few packets that belong in the sample. It never waits.
    pub fn offer(&self, packets: &[Packet<'_>]) {
        for packet in packets {
            if let Some(rank) =
                self.rank_of(packet.bytes).filter(|&it| it >= self.level.load(Relaxed))
            {
                self.copy(packet, rank);
            }
        }
    }

    /// Goes by the kind, slot and index, which lie together.
    fn rank_of(&self, bytes: &[u8]) -> Option<u32> {
        let name = u128::from_le_bytes(*bytes.get(offset::VARIANT..)?.first_chunk()?);
        let fold = |a: u64, b: u64| {
            let product = u128::from(a) * u128::from(b);
            product as u64 ^ (product >> 64) as u64
        };
        let [a, b, c, d] = self.secrets;
        let hash = fold(fold(name as u64 ^ a, (name >> 64) as u64 ^ b) ^ c, d);
        Some(hash.leading_zeros().min(HIGHEST_RANK))
    }

    #[cold]
    fn copy(&self, &Packet { bytes, origin, received_unix }: &Packet<'_>, rank: u32) {
        let Some((source, mut round)) = origin.source().zip(self.round.try_lock()) else {
            return;
        };
        let (copies, most) = &mut *round;
        copies.push(Copied { bytes: bytes.into(), source, received_unix, rank });
        while copies.len() > *most {
            let level = self.level.fetch_add(1, Relaxed) + 1;
            copies.retain(|it| it.rank >= level);
        }
    }

    /// Takes the sample and its level, and begins the next.
    pub fn end_round(&self) -> (Vec<Copied>, u32) {
        let (copies, most) = &mut *self.round.lock();
        let level = self.level.load(Relaxed);
        *most = (*most - copies.len() + COPIES_PER_ROUND).min(MOST_COPIES);
        let halvings_too_many = (COPIES_PER_ROUND / copies.len().max(1)).checked_ilog2();
        self.level.store(level.saturating_sub(halvings_too_many.unwrap_or(0)), Relaxed);
        (std::mem::take(copies), level)
    }
}

#[cfg(test)]
mod tests {
    use keelway_intake::Origin;

    use super::*;

    #[test]
    fn a_sample_is_bounded_has_both_copies_of_each_fragment_and_adds_up_to_the_whole() {
        let secrets = [1, 2, 3, 4].map(|it| 0x9e37_79b9_7f4a_7c15_u64.wrapping_pow(it));
        let (sampler, mut estimate, mut copied) = (Sampler { secrets, ..Sampler::default() }, 0, 0);
        for round in 0..100_u32 {
            for index in round * 10_000..(round + 1) * 10_000 {
                let mut bytes = [0; 96];
                bytes[offset::INDEX..][..4].copy_from_slice(&index.to_le_bytes());
                let origin = Origin::Network(([127, 0, 0, 1], 1).into());
                sampler
                    .offer(&[Packet { bytes: &bytes, origin, received_unix: Duration::ZERO }; 2]);
            }
            let (copies, level) = sampler.end_round();
            assert!(copies.chunks(2).all(|pair| pair[0].bytes == pair[1].bytes));
            (estimate, copied) = (estimate + (copies.len() << level), copied + copies.len());
        }
        assert!(copied <= MOST_COPIES + 100 * COPIES_PER_ROUND);
        assert!(estimate.abs_diff(2_000_000) < 100_000, "{estimate}");
        assert_eq!(
            [(); 3].map(|()| sampler.end_round().1)[2],
            0,
            "quiet rounds make it exact again"
        );
    }
}
