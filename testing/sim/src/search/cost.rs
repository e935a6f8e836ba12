//! What an attack costs a node, and the most that it may.

use std::ops::{Index, IndexMut};

use keelway_types::MAX_SETS_PER_SLOT;
use strum::{EnumCount, VariantArray};

/// One measure of an attack. Those of one node are the worst node's.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, EnumCount, VariantArray, strum::Display, clap::ValueEnum,
)]
pub enum Cost {
    /// Honest blocks that a node's consumer never got, with no repair.
    #[strum(to_string = "honest blocks lost")]
    BlocksLost,
    /// From an honest set's being deliverable until a consumer has it, at p99.
    #[strum(to_string = "honest consumer's delay, ms")]
    ConsumerDelayMs,
    /// The same in a run with slow syncs, less the time of one such sync.
    #[strum(to_string = "delay beyond a slow sync's own, ms")]
    DelayAfterSlowSyncMs,
    /// From an honest fragment's arrival or recovery until its last copy is on the wire, at p99.
    #[strum(to_string = "honest relay's delay, ms")]
    RelayDelayMs,
    /// The most that a consumer has begun and not ended. Its cursor names each.
    #[strum(to_string = "open slots")]
    OpenSlots,
    /// A node's CPU time while the slot is sent, its consumer's reads included.
    #[strum(to_string = "CPU, ms")]
    CpuMs,
    /// The same against the time of sending, or one slot's length if that is longer.
    #[strum(to_string = "CPU, % of a core")]
    CpuPercent,
    /// The same for each forgery.
    #[strum(to_string = "CPU for each forgery, ns")]
    CpuNsPerForgery,
    /// The growth of a log, padding and checkpoints included.
    #[strum(to_string = "log, bytes")]
    LogBytes,
    /// Read from a lone node's disk, with one prompt consumer.
    #[strum(to_string = "disk reads, bytes")]
    ReadBytes,
    /// By a node that has to pass on every fragment.
    #[strum(to_string = "fragments relayed")]
    Relayed,
    /// About the slot, at one consumer.
    #[strum(to_string = "events")]
    Events,
    /// The heap that the core and the log hold after the last packet.
    #[strum(to_string = "memory, bytes")]
    MemoryBytes,
    /// The same, less the most that was counted against the limit for incomplete sets. Their buffers are kept for reuse.
    #[strum(to_string = "memory beside incomplete sets, bytes")]
    OtherMemoryBytes,
    /// Taken from peers by one node, which may have been down during the attack.
    #[strum(to_string = "fragments repaired")]
    Repaired,
    /// Calls to peers by one node, polls included.
    #[strum(to_string = "calls to peers")]
    Calls,
    /// Virtual time from an honest leader's last send until a node that was up has its block.
    #[strum(to_string = "honest block's delay, ms")]
    HonestDelayMs,
    /// Virtual time until a node that was down is ready and has every honest block.
    #[strum(to_string = "catching up, ms")]
    CatchUpMs,
    /// The relay's delay for only those fragments that the leader sent.
    #[strum(to_string = "relay's delay for sent fragments, ms")]
    SentRelayDelayMs,
    /// The longest wait, at p99, that an honest block causes itself on the relay's link or in the
    /// consumer. It is measured only where it can be long: for other shapes than 32:32.
    #[strum(to_string = "honest block's wait for itself, ms")]
    OwnWaitMs,
    /// Packets that the sockets had no room for, or that the node turned away.
    #[strum(to_string = "packets turned away")]
    TurnedAway,
}

impl Cost {
    /// The spec's figures are stated again, so that a change to the product's shows. CPU time has
    /// no bound, because it depends on the machine.
    pub fn bound(self) -> Option<u64> {
        Some(match self {
            Self::CpuMs | Self::CpuPercent | Self::CpuNsPerForgery => return None,
            // No order shortens it. The tree gives one relay a position of every small set in a run, and
            // a block with little parity, sent last, becomes deliverable all at once.
            Self::OwnWaitMs => return None,
            // They may all be a liar's. If they are not, a block is lost or late.
            Self::TurnedAway => return None,
            Self::BlocksLost => 0,
            Self::ConsumerDelayMs | Self::RelayDelayMs | Self::SentRelayDelayMs => 50,
            // The backlog of the longest sync must clear in less time than it took to build up.
            Self::DelayAfterSlowSyncMs => 1_000,
            // A window's length, and 128.
            Self::OpenSlots => 295,
            // No more is read than may be logged.
            Self::LogBytes | Self::ReadBytes => 200_000_000,
            Self::Relayed | Self::Repaired => 196_608,
            // A range, a conflict and two drops for each set.
            Self::Events => 4 * MAX_SETS_PER_SLOT as u64,
            Self::MemoryBytes => 192 << 20,
            Self::OtherMemoryBytes => 64 << 20,
            Self::Calls => MAX_SETS_PER_SLOT as u64,
            // A third of the cluster is down, so some blocks need repair.
            Self::HonestDelayMs => 2_000,
            Self::CatchUpMs => 5_000,
        })
    }
}

/// A value for each [`Cost`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs([u64; Cost::COUNT]);

impl Costs {
    pub(super) fn raise(&mut self, cost: Cost, to: u64) {
        self[cost] = self[cost].max(to);
    }

    /// The costs that are past their bounds.
    pub fn excesses(&self) -> impl Iterator<Item = Cost> {
        let is_past = |&cost: &Cost| cost.bound().is_some_and(|bound| self[cost] > bound);
        Cost::VARIANTS.iter().copied().filter(is_past)
    }
}

impl Index<Cost> for Costs {
    type Output = u64;

    fn index(&self, cost: Cost) -> &u64 {
        &self.0[cost as usize]
    }
}

impl IndexMut<Cost> for Costs {
    fn index_mut(&mut self, cost: Cost) -> &mut u64 {
        &mut self.0[cost as usize]
    }
}
