//! Short stand-ins for roots and signatures, whose full values are in the log.

use std::hash::{BuildHasher, Hasher, RandomState};
use std::sync::LazyLock;

static SECRET: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// Six bytes of SipHash under a key that is drawn once for each process and never leaves it. A leader
/// can't search for a collision: each guess takes a signed packet, and has a chance of 2^-48.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tag([u8; 6]);

impl Tag {
    /// The tag of these bytes. It must not be stored or sent.
    pub fn of(bytes: &[u8]) -> Self {
        let mut hasher = SECRET.build_hasher();
        hasher.write(bytes);
        let hash = hasher.finish().to_le_bytes();
        Self(std::array::from_fn(|byte| hash[byte]))
    }

    /// An evenly spread number below `end`, for a filter.
    pub fn below(self, end: usize) -> usize {
        u32::from_le_bytes(std::array::from_fn(|byte| self.0[byte])) as usize % end
    }
}
