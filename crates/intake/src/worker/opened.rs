//! The signatures that have opened a set, in a table that all workers read with no lock.
//!
//! It only lets a packet go straight to its shard, which decides. So an entry that is lost or stale changes
//! no verdict. A stale one is removed by the first packet that its shard sends back.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use foldhash::fast::RandomState;
use keelway_fragment::{Fragment, Root};

/// With eight in a bucket, a set is remembered for 100 ms even beside a liar who opens 200,000 a second.
const WAYS: usize = 8;
/// For this table and for the unverified queue's groups.
pub(super) const MOST_BUCKETS: usize = 1 << 14;
pub(super) const OPENED_BYTES: usize = MOST_BUCKETS * size_of::<Bucket>();

pub(super) const SAMPLE_ONE_IN: u8 = 4;

/// A keyed hash of a set key and a signature, or of those and a root. A collision affects only the
/// order of checks, since every packet gets its own verdict.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Id(pub u64);

impl Id {
    /// Whether the group's sample has this position. It has one of each four in a row, and no sender knows which.
    pub fn samples(self, position: u8) -> bool {
        let (run, place) = (position % 64 / SAMPLE_ONE_IN, position % SAMPLE_ONE_IN);
        (self.0 >> (8 + 2 * run)) as u8 % SAMPLE_ONE_IN == place
    }

    /// A bit for each of those positions.
    pub fn sample(self) -> u64 {
        (0..64).filter(|&position| self.samples(position)).map(|position| 1 << position).sum()
    }
}

/// The upper halves of ids, newest first.
#[derive(Default)]
#[repr(align(32))]
struct Bucket([AtomicU32; WAYS]);

pub(super) struct Opened {
    hasher: RandomState,
    buckets: Box<[Bucket]>,
}

impl Opened {
    /// With a power of two of `buckets`.
    pub fn new(buckets: usize) -> Self {
        let buckets = std::iter::repeat_with(Bucket::default).take(buckets).collect();
        Self { hasher: RandomState::default(), buckets }
    }

    #[inline]
    pub fn id_of(&self, fragment: Fragment<'_>) -> Id {
        Id(self.hasher.hash_one((fragment.key(), fragment.signature())))
    }

    pub fn id_with_root(&self, id: Id, root: &Root) -> Id {
        Id(self.hasher.hash_one((id, root)))
    }

    #[inline]
    pub fn prefetch(&self, id: Id) {
        keelway_kernels::prefetch_value(self.place(id).0);
    }

    #[inline]
    pub fn contains(&self, id: Id) -> bool {
        let (bucket, tag) = self.place(id);
        bucket.iter().any(|it| it.load(Relaxed) == tag)
    }

    pub fn insert(&self, id: Id) {
        if !self.contains(id) {
            let (bucket, tag) = self.place(id);
            (1..WAYS).rev().for_each(|at| bucket[at].store(bucket[at - 1].load(Relaxed), Relaxed));
            bucket[0].store(tag, Relaxed);
        }
    }

    pub fn remove(&self, id: Id) {
        let (bucket, tag) = self.place(id);
        bucket.iter().filter(|it| it.load(Relaxed) == tag).for_each(|it| it.store(0, Relaxed));
    }

    #[inline]
    fn place(&self, Id(id): Id) -> (&[AtomicU32; WAYS], u32) {
        (&self.buckets[id as usize & (self.buckets.len() - 1)].0, (id >> 32) as u32 | 1)
    }
}
