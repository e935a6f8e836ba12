//! Picks a bounded number of packets, so that all copies of a fragment are picked or none.
//!
//! A secret hash of a packet's header gives it a *rank*: 0 for half of all fragments, 1 for a quarter, and
//! so on. The sample has those whose rank is at least its *level*, so each stands for 2^level fragments.
//! A sample that is full raises its level, and drops half of what it has.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use keelway_intake::Packet;
use keelway_port::Rules;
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
    /// They have the hash and the level, so that the port's filter keeps the sample. The level changes only under the lock.
    rules: Arc<Rules>,
    /// This round's copies, and how many it may have.
    round: Mutex<(Vec<Copied>, usize)>,
}

impl Sampler {
    pub fn new(rules: Arc<Rules>) -> Self {
        Self { rules, round: (Vec::new(), MOST_COPIES).into() }
    }

    /// Copies the few packets that belong in the sample. It never waits.
    pub fn offer(&self, packets: &[Packet<'_>]) {
        for packet in packets {
            let rank = self.rules.sample_rank(packet.bytes).map(|it| it.min(HIGHEST_RANK));
            if let Some(rank) = rank.filter(|&it| it >= self.rules.sample_level()) {
                self.copy(packet, rank);
            }
        }
    }

    #[cold]
    fn copy(&self, &Packet { bytes, origin, received_unix }: &Packet<'_>, rank: u32) {
        let Some((source, mut round)) = origin.source().zip(self.round.try_lock()) else {
            return;
        };
        let (copies, most) = &mut *round;
        copies.push(Copied { bytes: bytes.into(), source, received_unix, rank });
        while copies.len() > *most {
            let level = self.rules.sample_level() + 1;
            self.rules.set_sample_level(level);
            copies.retain(|it| it.rank >= level);
        }
    }

    /// Takes the sample and its level, and begins the next.
    pub fn end_round(&self) -> (Vec<Copied>, u32) {
        let (copies, most) = &mut *self.round.lock();
        let level = self.rules.sample_level();
        *most = (*most - copies.len() + COPIES_PER_ROUND).min(MOST_COPIES);
        let halvings_too_many = (COPIES_PER_ROUND / copies.len().max(1)).checked_ilog2();
        self.rules.set_sample_level(level.saturating_sub(halvings_too_many.unwrap_or(0)));
        (std::mem::take(copies), level)
    }
}

#[cfg(test)]
mod tests {
    use keelway_fragment::offset;
    use keelway_intake::Origin;

    use super::*;

    #[test]
    fn a_sample_is_bounded_has_both_copies_of_each_fragment_and_adds_up_to_the_whole() {
        let mut rules = Rules::new(0, 0).unwrap();
        rules.sample_secrets = [1, 2].map(|it| 0x9e37_79b9_7f4a_7c15_u64.wrapping_pow(it));
        let (sampler, mut estimate, mut copied) = (Sampler::new(Arc::new(rules)), 0, 0);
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
