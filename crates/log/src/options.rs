//! A log's settings.

use crate::{BLOCK_BYTES, LogError};

const LEAST_SEGMENT_BYTES: u64 = 64 << 10;

/// Opening reads the newest segment and the spare file whole, so this bounds the time to restart.
const MOST_SEGMENT_BYTES: u64 = 32 << 20;

/// Trimming a smaller log would free too little to be worth its loss.
const LEAST_KEPT_BYTES: u64 = 256 << 20;

/// Three of the largest fetched blocks fit beside a full log. A log of under 8 GiB leaves 1/32 of its limit.
const TEMPORARY_BYTES: u64 = 256 << 20;

/// How a node judges blocks. The log only keeps their name, and each record reads the same under both.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    strum::Display,
    strum::FromRepr,
    serde::Serialize,
    serde::Deserialize,
    clap::ValueEnum,
)]
#[strum(serialize_all = "snake_case")]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Rules {
    /// Each set chains to the one before it, and a block's first set names its parent.
    #[default]
    Keelway = 0,
    /// Chained roots decide nothing, and an Alpenglow header or marker names the parent.
    Solana = 1,
}

/// How a log is opened. All but the chain version may differ from one opening to the next.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// A log of any other chain is refused.
    pub chain_version: u16,
    /// The rules of the records to come.
    pub rules: Rules,
    /// The most that all the log's files take together.
    pub limit_bytes: u64,
    /// Trims keep this much of the limit free, since a trim only follows the commit that makes it due.
    pub headroom_bytes: u64,
    /// A full disk trims the log no further than to this size, or to half of the disk if that is less.
    pub least_kept_bytes: u64,
    /// The part of the limit that even a full log leaves to [temporary files](crate::TemporaryFile).
    pub temporary_bytes: u64,
    /// The size of a full segment's file.
    pub segment_bytes: u64,
    /// Reading ahead and the newest blobs share twice this much memory. Both are taken
    /// only as needed, and hold nothing for longer than about a second of commits.
    pub cache_bytes: usize,
}

impl Options {
    /// Picks sizes to suit the limit.
    pub fn new(chain_version: u16, limit_bytes: u64) -> Self {
        let segment_bytes = (limit_bytes / 16).clamp(LEAST_SEGMENT_BYTES, MOST_SEGMENT_BYTES);
        let (least_kept_bytes, cache_bytes) = (LEAST_KEPT_BYTES, segment_bytes as usize / 2);
        Self {
            chain_version,
            rules: Rules::default(),
            limit_bytes,
            headroom_bytes: 0,
            least_kept_bytes,
            temporary_bytes: TEMPORARY_BYTES
                .min(limit_bytes / 32)
                .min(limit_bytes.saturating_sub(least_kept_bytes)),
            segment_bytes,
            cache_bytes,
        }
    }

    /// The size from which on the log trims.
    pub(crate) fn full_bytes(&self) -> u64 {
        self.limit_bytes.saturating_sub(self.headroom_bytes + self.temporary_bytes)
    }

    /// Rounds the segment size to whole blocks, and checks that the limit has room for the newest
    /// segment, a spare file and the identity.
    pub(crate) fn checked(mut self) -> Result<Self, LogError> {
        let block = BLOCK_BYTES as u64;
        self.segment_bytes = self.segment_bytes.clamp(2 * block, 1 << 30) / block * block;
        let least_bytes = 2 * self.segment_bytes + block;
        if self.limit_bytes < least_bytes {
            return Err(LogError::LimitTooSmall { limit_bytes: self.limit_bytes, least_bytes });
        }
        Ok(self)
    }
}
