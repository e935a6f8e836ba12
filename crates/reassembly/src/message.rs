//! What owners and the sequencer tell each other.

use std::time::Duration;

use keelway_fragment::{FragmentBuf, Positions, SetKey, WholeSet};

use crate::{Claim, DropReason, SetTable, SlotSet, Tag};

/// A claim with the one or two authentic fragments that show all of it.
#[derive(Clone, Debug)]
pub struct Witnessed {
    pub(crate) claim: Claim,
    pub(crate) witnesses: Vec<FragmentBuf>,
}

/// From an owner to the sequencer. One owner's reports must arrive in order, and none may be lost.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "only owners make these, and only the sequencer reads them")]
pub enum Report {
    /// A set is new, or more is known of it. Under a second root, this is an equivocation.
    Claim { facts: Witnessed, held: Positions },
    /// A set has gone quiet with these positions.
    Stalled { key: SetKey, held: Positions },
    /// A set was recovered and matches its root.
    Recovered { set: WholeSet, repaired: u8, received_unix: Duration },
    /// A set is bad, as `proof` shows.
    Failed { facts: Witnessed, proof: Vec<FragmentBuf> },
    /// The reports since the last of these came of one batch of packets, and are judged together.
    EndOfBatch,
    /// An incomplete set was let go.
    Dropped { key: SetKey, held: Positions, reason: DropReason },
}

impl Report {
    /// About how much memory the report holds, for queues that are bounded in bytes.
    pub fn bytes(&self) -> usize {
        const FRAGMENT_BYTES: usize = 1280;
        size_of::<Self>()
            + match self {
                Self::Claim { facts, .. } => facts.witnesses.len() * FRAGMENT_BYTES,
                Self::Failed { facts, proof } => {
                    (facts.witnesses.len() + proof.len()) * FRAGMENT_BYTES
                }
                Self::Recovered { set, .. } => set.image().len(),
                Self::Stalled { .. } | Self::EndOfBatch | Self::Dropped { .. } => 0,
            }
    }
}

/// From the sequencer, or another owner, to owners. [`Command::key`] says which.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "only this crate makes or reads them")]
pub enum Command {
    /// The set before this one has parity indices up to `first_parity`.
    ParityHint { key: SetKey, first_parity: u32 },
    /// Forget this slot, and take no more packets for it.
    Close { slot: u64 },
    /// At a start: the slots that earlier runs closed.
    RestoreClosed(SlotSet),
    /// At a start: the sets that earlier runs finished or dropped.
    RestoreSets { slot: u64, sets: SetTable<KnownSet> },
}

/// What the owner must know of a set that it is not collecting.
#[derive(Clone, Copy, Debug)]
pub struct KnownSet {
    /// [`Tag::of`] its root.
    pub root: Tag,
    /// [`SignatureTag::tag`](crate::SignatureTag::tag) of the signature that it was seen under.
    pub signature: Tag,
    /// It was recovered or has failed, and is never worked on again.
    pub finished: bool,
}

impl Command {
    /// The set whose owner the command is for, or `None` if it is for all owners.
    pub fn key(&self) -> Option<SetKey> {
        match self {
            Self::ParityHint { key, .. } => Some(*key),
            Self::Close { .. } | Self::RestoreClosed(_) | Self::RestoreSets { .. } => None,
        }
    }
}
