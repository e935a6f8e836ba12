//! Counts unverified packets' positions without keeping them, for a flood that can't be queued whole.
//!
//! A packet is hashed only if its signature has been seen at another position, and queued only if its
//! root has too. That costs an honest set two packets at most, and a forger who copies its signature
//! only helps it through. When the sockets are about to overflow nothing is queued: the roots seen
//! at the most positions are checked, and an honest set loses what came before it outranked the rest.
//! A wrong entry costs time, never an answer, so the table needs no lock.

use std::cmp::Reverse;
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use foldhash::fast::RandomState;
use keelway_fragment::{Fragment, Rooted};

use super::PACKETS_PER_CHECK;

/// At 700,000 forgeries a second an entry lasts 45 to 90 ms.
const ENTRIES: usize = 1 << 16;
/// Roots with too few positions to be sure of a check get only this part of the checks.
const SMALL_ONE_IN: usize = 4;

pub(super) struct Sightings {
    hasher: RandomState,
    /// The high half of an id, and a bit for each of its positions modulo 32. No bit: it was refused.
    entries: Box<[AtomicU64]>,
}

impl Default for Sightings {
    fn default() -> Self {
        Self { hasher: RandomState::default(), entries: (0..ENTRIES).map(|_| 0.into()).collect() }
    }
}

impl Sightings {
    /// Notes the fragments' signatures, and says for each whether to hash it.
    pub fn worth_hashing<'a>(&self, fragments: impl Iterator<Item = Fragment<'a>>) -> Vec<bool> {
        let id_of = |it: Fragment<'_>| self.hasher.hash_one((it.key(), it.signature()));
        self.have_siblings(fragments.map(|fragment| (id_of(fragment), fragment)))
    }

    /// Notes the packets' roots, and says for each whether to queue it.
    pub fn worth_queueing(&self, packets: &[&Rooted<'_>]) -> Vec<bool> {
        self.have_siblings(packets.iter().map(|rooted| (self.id_of(rooted), rooted.fragment())))
    }

    /// Notes the packets' roots, and says for each whether to check it. Takes what that needs from `checks`.
    pub fn pick(&self, packets: &[&Rooted<'_>], checks: &mut usize) -> Vec<bool> {
        let ids: Vec<_> = packets.iter().map(|rooted| self.id_of(rooted)).collect();
        let mut ranked = Vec::new();
        for (rooted, &id) in packets.iter().zip(&ids) {
            let positions = self.note(id, rooted.fragment()) as usize;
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

    /// A root that has opened a set stays welcome, since other workers may hold the rest of it. Any
    /// other is refused, so that its siblings buy no second check.
    pub fn note_check(&self, rooted: &Rooted<'_>, was_accepted: bool) {
        let id = self.id_of(rooted);
        self.store(id, if was_accepted { u32::MAX } else { 0 });
    }

    /// Returns at how many positions `id` has now been seen.
    fn note(&self, id: u64, fragment: Fragment<'_>) -> u32 {
        let before = self.load(id);
        if before == Some(0) {
            return 0;
        }
        let bits = before.unwrap_or(0) | 1 << (fragment.position() % 32);
        self.store(id, bits);
        bits.count_ones()
    }

    /// Later packets of the batch count too, since a set may have no position to spare.
    fn have_siblings<'a>(&self, packets: impl Iterator<Item = (u64, Fragment<'a>)>) -> Vec<bool> {
        let noted: Vec<_> = packets.map(|(id, fragment)| (id, self.note(id, fragment))).collect();
        let positions = |id| self.load(id).map_or(0, u32::count_ones);
        noted.into_iter().map(|(id, so_far)| so_far > 1 || positions(id) > 1).collect()
    }

    fn id_of(&self, rooted: &Rooted<'_>) -> u64 {
        let fragment = rooted.fragment();
        self.hasher.hash_one((fragment.key(), rooted.root(), fragment.signature()))
    }

    fn load(&self, id: u64) -> Option<u32> {
        let entry = self.entries[id as usize % ENTRIES].load(Relaxed);
        (entry >> 32 == id >> 32).then_some(entry as u32)
    }

    fn store(&self, id: u64, bits: u32) {
        self.entries[id as usize % ENTRIES].store(id >> 32 << 32 | u64::from(bits), Relaxed);
    }
}
