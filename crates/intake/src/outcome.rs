//! What became of each packet.

use std::ops::{AddAssign, Index, IndexMut};

use strum::{EnumCount, VariantArray};

/// Every packet is counted under exactly one of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, VariantArray, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Outcome {
    /// Authentic, and a new position of its set.
    Accepted,
    /// A position already held, or the signature of a set that is already finished.
    Duplicate,
    /// Not a well-formed fragment.
    Malformed,
    /// Made for another chain.
    WrongChainVersion,
    /// For a slot behind the window.
    TooOld,
    /// For a slot ahead of the window.
    TooNew,
    /// For a slot that the schedule does not cover.
    Unscheduled,
    /// For a slot that has ended and is no longer tracked.
    SlotClosed,
    /// A known set's signature on bytes that are not in its tree.
    BadProof,
    /// Not signed by the slot's leader.
    BadSignature,
    /// Authentic, but at odds with what the same leader signed for the same set.
    Conflicting,
    /// Not looked at in full, because CPU, disk or memory had run out.
    TurnedAway,
    /// Dropped by the kernel before the node could read it.
    SocketDrop,
    /// A leader asking whether this node is alive, or a member's answer.
    Probe,
}

impl Outcome {
    /// Every outcome.
    pub const ALL: &[Self] = Self::VARIANTS;

    /// The name in JSON and metrics.
    pub fn name(self) -> &'static str {
        self.into()
    }
}

/// Running totals. Index it with an [`Outcome`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    outcomes: [u64; Outcome::COUNT],
    /// Those that were turned away since no check could be spared for them.
    pub unchecked: u64,
    /// Sets rebuilt and held against their root, whatever the verdict.
    pub recoveries: u64,
    /// Shapes tried in vain for sets that have only data.
    pub failed_shape_tries: u64,
    /// The chain version of the last packet that was made for another chain.
    pub other_chain_version: Option<u16>,
    /// The slot of the last packet that was outside the window.
    pub outside_window_slot: Option<u64>,
    /// The lowest and highest slot of the packets that were turned away while the tip might lag far.
    pub missed_slots: Option<(u64, u64)>,
}

impl Counters {
    pub(crate) fn note_missed(&mut self, first: u64, last: u64) {
        let known = self.missed_slots.unwrap_or((first, last));
        self.missed_slots = Some((known.0.min(first), known.1.max(last)));
    }

    /// All packets counted.
    pub fn packets(&self) -> u64 {
        self.outcomes.iter().sum()
    }

    /// Each outcome with its count.
    pub fn outcomes(&self) -> impl Iterator<Item = (Outcome, u64)> + use<> {
        Outcome::ALL.iter().copied().zip(self.outcomes)
    }
}

impl Index<Outcome> for Counters {
    type Output = u64;

    fn index(&self, outcome: Outcome) -> &u64 {
        &self.outcomes[outcome as usize]
    }
}

impl IndexMut<Outcome> for Counters {
    fn index_mut(&mut self, outcome: Outcome) -> &mut u64 {
        &mut self.outcomes[outcome as usize]
    }
}

impl AddAssign for Counters {
    fn add_assign(&mut self, other: Self) {
        other.outcomes().for_each(|(outcome, count)| self[outcome] += count);
        self.unchecked += other.unchecked;
        self.recoveries += other.recoveries;
        self.failed_shape_tries += other.failed_shape_tries;
        self.other_chain_version = other.other_chain_version.or(self.other_chain_version);
        self.outside_window_slot = other.outside_window_slot.or(self.outside_window_slot);
        if let Some((first, last)) = other.missed_slots {
            self.note_missed(first, last);
        }
    }
}
