//! Which unverified packets deserve a signature check when there is no time to check them all.
//!
//! Honest sets show one root at many positions, and forgeries cost a sender nothing only while each
//! has a root of its own. Addresses can be spoofed, so a clean one earns a check but a dirty one is
//! never shut out. Both tables are of fixed size, and a wrong entry costs time, never an answer.

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::fast::FixedState;
use keelway_fragment::Rooted;

use super::Origin;

/// At 500,000 forgeries a second an entry lasts 16 ms, longer than a set takes to arrive.
const TABLE_LEN: usize = 8192;
/// An honest set loses the positions before this one, on each thread that screens it.
const POSITIONS_TO_EARN_A_CHECK: u32 = 2;
/// In one batch. Clean addresses are free to a forger, and all are clean when a flood begins.
pub(super) const CHECKS_ON_TRUST: u32 = 8;
const DIRTY_FOR: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
struct Sighting {
    fingerprint: u32,
    /// One bit for each position, modulo 32.
    positions: u32,
}

pub(super) struct Triage {
    hasher: FixedState,
    /// Both stay empty until the owner first falls behind.
    sightings: Vec<Sighting>,
    dirty_until: Vec<Duration>,
    /// Fingerprints of the roots that earned a check in this batch. A forgery later in the batch may
    /// take their place in the table, and must not cost a set all of its fragments.
    widely_seen: Vec<u32>,
}

impl Triage {
    pub fn new(seed: u64) -> Self {
        let (sightings, dirty_until, widely_seen) = Default::default();
        Self { hasher: FixedState::with_seed(seed), sightings, dirty_until, widely_seen }
    }

    /// Must come before the other calls for the same batch.
    pub fn note_sightings(&mut self, batch: &[Rooted<'_>]) {
        self.sightings.resize(TABLE_LEN, Sighting::default());
        self.dirty_until.resize(TABLE_LEN, Duration::ZERO);
        self.widely_seen.clear();
        for rooted in batch {
            let (place, fingerprint) = self.locate(rooted);
            let sighting = &mut self.sightings[place];
            if sighting.fingerprint != fingerprint {
                *sighting = Sighting { fingerprint, positions: 0 };
            }
            sighting.positions |= 1 << (rooted.fragment().position() % 32);
            if sighting.positions.count_ones() >= POSITIONS_TO_EARN_A_CHECK {
                self.widely_seen.push(fingerprint);
            }
        }
    }

    /// `on_trust` counts down the checks that a clean address alone can still earn in this batch.
    pub fn is_promising(
        &self,
        rooted: &Rooted<'_>,
        origin: Origin,
        now: Duration,
        on_trust: &mut u32,
    ) -> bool {
        let widely_seen = self.widely_seen.contains(&self.locate(rooted).1);
        let Some(source) = self.source(origin).filter(|_| !widely_seen) else { return true };
        let trusted = self.dirty_until[source] <= now && *on_trust > 0;
        *on_trust -= u32::from(trusted);
        trusted
    }

    pub fn note_forgery(&mut self, rooted: &Rooted<'_>, origin: Origin, now: Duration) {
        let (place, fingerprint) = self.locate(rooted);
        if self.sightings[place].fingerprint == fingerprint {
            self.sightings[place].positions = 0;
        }
        if let Some(source) = self.source(origin) {
            self.dirty_until[source] = now + DIRTY_FOR;
        }
    }

    /// The signature is part of the name, or a forged copy could wipe the real root's record.
    fn locate(&self, rooted: &Rooted<'_>) -> (usize, u32) {
        let hash = self.hasher.hash_one((rooted.root(), rooted.fragment().signature()));
        (hash as usize % TABLE_LEN, (hash >> 32) as u32)
    }

    fn source(&self, origin: Origin) -> Option<usize> {
        match origin {
            Origin::Network(address) => Some(self.hasher.hash_one(address) as usize % TABLE_LEN),
            Origin::Repair | Origin::Host => None,
        }
    }
}
