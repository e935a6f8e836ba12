//! Ranks unverified packets without keeping them, for a flood that the workers can't even queue.
//!
//! The rule is the queue's: the roots seen at the most positions are checked. The price is that an
//! honest set loses the packets that came before it outranked the forgeries. A wrong entry costs
//! time, never an answer, so the table needs no lock.

use std::cmp::Reverse;
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::fast::RandomState;
use keelway_fragment::Rooted;

use super::PACKETS_PER_CHECK;

/// At 700,000 forgeries a second an entry lasts 90 ms.
const ENTRIES: usize = 1 << 16;
/// Roots with too few positions to be sure of a check get only this part of the checks.
const SMALL_ONE_IN: usize = 4;

pub(super) struct Sightings {
    hasher: RandomState,
    /// The high half of a root's id, and a bit for each of its positions modulo 32.
    entries: Box<[AtomicU64]>,
}

impl Default for Sightings {
    fn default() -> Self {
        Self { hasher: RandomState::default(), entries: (0..ENTRIES).map(|_| 0.into()).collect() }
    }
}

impl Sightings {
    /// Notes the packets, and says for each whether to check it. Takes what that needs from `checks`.
    pub fn pick(&self, packets: &[&Rooted<'_>], checks: &mut usize) -> Vec<bool> {
        let ids: Vec<_> = packets.iter().map(|rooted| self.id_of(rooted)).collect();
        let mut ranked = Vec::new();
        for (rooted, &id) in packets.iter().zip(&ids) {
            let before = Some(self.entry(id).load(Relaxed)).filter(|it| it >> 32 == id >> 32);
            let entry = before.unwrap_or(id >> 32 << 32) | 1 << (rooted.fragment().position() % 32);
            self.entry(id).store(entry, Relaxed);
            let positions = (entry as u32).count_ones() as usize;
            ranked.extend((positions > 1).then_some((Reverse(positions), id)));
        }
        ranked.sort_unstable();
        let mut picked = Vec::new();
        for (Reverse(positions), id) in ranked {
            let most =
                if positions < PACKETS_PER_CHECK { checks.div_ceil(SMALL_ONE_IN) } else { *checks };
            if picked.len() < most && !picked.contains(&id) {
                picked.push(id);
            }
        }
        *checks -= picked.len();
        ids.iter().map(|id| picked.contains(id)).collect()
    }

    /// A root that has opened a set goes to the top, since other workers may hold the rest of it. Any
    /// other starts again, or repeats of one packet would keep it there.
    pub fn note_check(&self, rooted: &Rooted<'_>, was_accepted: bool) {
        let id = self.id_of(rooted);
        self.entry(id).store(if was_accepted { id | u64::from(u32::MAX) } else { 0 }, Relaxed);
    }

    fn id_of(&self, rooted: &Rooted<'_>) -> u64 {
        let fragment = rooted.fragment();
        self.hasher.hash_one((fragment.key(), rooted.root(), fragment.signature()))
    }

    fn entry(&self, id: u64) -> &AtomicU64 {
        &self.entries[id as usize % ENTRIES]
    }
}
