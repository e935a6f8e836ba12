//! What the unverified queue knows of each signature, in a table of fixed size that forgets the oldest.
//!
//! It is only used under the unverified queue's lock. It lies outside that so a worker can load a batch's
//! places into its cache first, and then holds the lock without waiting for memory.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use keelway_fragment::Shape;

use super::opened::{Id, MOST_BUCKETS, SAMPLE_ONE_IN};

/// Among 1.4 million new signatures a second, 99% are remembered for 10 ms after their last packet.
const WAYS: usize = 4;
pub(super) const GROUPS_BYTES: usize = MOST_BUCKETS * size_of::<Bucket>();

// An entry's first word has the newest packet in its lower half, and then these fields. The rest is from the id.
const NEEDS_SHIFT: u32 = 32;
const CHECK_SHIFT: u32 = 38;
const TAG_SHIFT: u32 = 40;

/// Some of a set's positions, with a bit for each modulo 64.
#[derive(Clone, Copy, Default)]
pub(super) struct Shown(pub u64);

impl Shown {
    pub fn add(&mut self, position: u8) {
        self.0 |= 1 << (position % 64);
    }

    pub fn count(self) -> u32 {
        self.0.count_ones()
    }

    /// How many positions a root of this `group` has, if perhaps only the group's sample was hashed.
    pub fn estimate(self, group: Id) -> u32 {
        self.count().max(u32::from(SAMPLE_ONE_IN) * (self.0 & group.sample()).count_ones())
    }

    /// Whether they are the first few, which may be all the data of a set.
    pub fn is_prefix(self) -> bool {
        self.0 & self.0.wrapping_add(1) == 0
    }
}

/// How far a signature is with its check.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Check {
    NotYet,
    /// Its trial is under way.
    Begun,
    /// A trial has brought no new fragment. The group's packets are now hashed, and each root is ranked by itself.
    Failed,
    /// It has opened a set, or its packets need no check.
    Passed,
}

#[derive(Clone, Copy)]
pub(super) struct Group {
    pub shown: Shown,
    /// The number of its newest packet, which wraps.
    pub newest: u32,
    /// The least k that its parity has stated, but at most 32.
    pub needs: u8,
    pub check: Check,
}

#[derive(Default)]
#[repr(align(64))]
struct Bucket([[AtomicU64; 2]; WAYS]);

pub(super) struct Groups(Box<[Bucket]>);

/// It is never 0, which marks a free entry.
fn tag_of(id: Id) -> u64 {
    (id.0 >> TAG_SHIFT).max(1)
}

impl Groups {
    /// With a power of two of `buckets`.
    pub fn new(buckets: usize) -> Self {
        Self(std::iter::repeat_with(Bucket::default).take(buckets).collect())
    }

    #[inline]
    pub fn prefetch(&self, id: Id) {
        keelway_kernels::prefetch_value(self.bucket(id));
    }

    #[inline]
    pub fn get(&self, id: Id) -> Option<Group> {
        self.find(id).map(read)
    }

    /// Changes a group, and returns it. A new one has no packet, and `last` is the unverified queue's newest.
    #[inline]
    pub fn update(&self, id: Id, last: u32, change: impl FnOnce(&mut Group)) -> Group {
        let age = |entry: &&[AtomicU64; 2]| match entry[0].load(Relaxed) {
            0 => u32::MAX,
            word => last.wrapping_sub(word as u32),
        };
        let (entry, mut group) = match self.find(id) {
            Some(entry) => (entry, read(entry)),
            None => {
                let (shown, needs, check) = (Shown(0), Shape::STANDARD.k, Check::NotYet);
                let oldest = self.bucket(id).iter().max_by_key(age).expect("it has ways");
                (oldest, Group { shown, newest: last, needs, check })
            }
        };
        change(&mut group);
        let fields = u64::from(group.needs) << NEEDS_SHIFT | (group.check as u64) << CHECK_SHIFT;
        entry[0].store(tag_of(id) << TAG_SHIFT | fields | u64::from(group.newest), Relaxed);
        entry[1].store(group.shown.0, Relaxed);
        group
    }

    #[inline]
    fn find(&self, id: Id) -> Option<&[AtomicU64; 2]> {
        self.bucket(id).iter().find(|it| it[0].load(Relaxed) >> TAG_SHIFT == tag_of(id))
    }

    #[inline]
    fn bucket(&self, id: Id) -> &[[AtomicU64; 2]; WAYS] {
        &self.0[id.0 as usize & (self.0.len() - 1)].0
    }
}

#[inline]
fn read(entry: &[AtomicU64; 2]) -> Group {
    let [word, shown] = entry.each_ref().map(|it| it.load(Relaxed));
    let checks = [Check::NotYet, Check::Begun, Check::Failed, Check::Passed];
    Group {
        shown: Shown(shown),
        newest: word as u32,
        needs: (word >> NEEDS_SHIFT) as u8 % (1 << (CHECK_SHIFT - NEEDS_SHIFT)),
        check: checks[(word >> CHECK_SHIFT) as usize % checks.len()],
    }
}
