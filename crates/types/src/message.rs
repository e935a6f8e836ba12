//! What the owner and the sequencer tell each other.

use std::time::Duration;

use keelway_fragment::{
    CELL_BYTES, FRAGMENT_CELL_BYTES, FragmentBuf, Positions, PublicKey, SetKey, SignedSet,
};

use crate::{Claim, DropReason, SetTable, SignatureTag, SlotSet, Tag};

/// What the sequencer keeps of an incomplete set, apart from its row and the witnesses' own memory.
pub const CLAIM_BYTES: usize = 336;

/// A claim with the one or two authentic fragments that show all of it.
#[derive(Clone, Debug)]
pub struct Witnessed {
    /// What is known of the set.
    pub claim: Claim,
    /// The fragments that show it.
    pub witnesses: Vec<FragmentBuf>,
}

/// From the owner to the sequencer. One slot's reports must arrive in order, and none may be lost.
///
/// The large parts are boxed, or each of a flood of drops would take their room.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "only the owner makes these, and only the sequencer reads them")]
pub enum Report {
    /// A set is new, or more is known of it. Under a second root, this is an equivocation.
    Claim { facts: Box<Witnessed>, held: Positions, signer: PublicKey },
    /// A set has gone quiet with these positions.
    Stalled { key: SetKey, held: Positions },
    /// A set was recovered and matches its root.
    Recovered { set: Box<SignedSet>, repaired: u8, received_unix: Duration },
    /// A set is bad, as `proof` shows.
    Failed { facts: Box<Witnessed>, proof: Vec<FragmentBuf>, signer: PublicKey },
    /// An incomplete set was let go.
    Dropped { key: SetKey, held: Positions, reason: DropReason },
    /// The rest of this batch was saved up: the slot's recent packets are too few to pay for its sets.
    SavedUp { slot: u64 },
}

impl Report {
    /// The slot that the report is about.
    pub fn slot(&self) -> u64 {
        self.key().slot
    }

    /// The set that it is about, or else its slot's first.
    pub fn key(&self) -> SetKey {
        match self {
            Self::Claim { facts, .. } | Self::Failed { facts, .. } => facts.claim.key,
            Self::Stalled { key, .. } | Self::Dropped { key, .. } => *key,
            Self::Recovered { set, .. } => set.key(),
            Self::SavedUp { slot } => SetKey { slot: *slot, index: 0 },
        }
    }

    /// The key that its fragments were checked under, if it has any.
    pub fn signer(&self) -> Option<&PublicKey> {
        match self {
            Self::Claim { signer, .. } | Self::Failed { signer, .. } => Some(signer),
            Self::Recovered { set, .. } => Some(set.signer()),
            Self::Stalled { .. } | Self::Dropped { .. } | Self::SavedUp { .. } => None,
        }
    }

    /// About how much memory the report holds, for queues that are bounded in bytes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Claim { facts, .. } => {
                    size_of::<Witnessed>() + facts.witnesses.len() * FRAGMENT_CELL_BYTES
                }
                Self::Failed { facts, proof, .. } => {
                    size_of::<Witnessed>()
                        + (facts.witnesses.len() + proof.len()) * FRAGMENT_CELL_BYTES
                }
                Self::Recovered { set, .. } => {
                    size_of::<SignedSet>() + set.image().len().next_multiple_of(CELL_BYTES)
                }
                // The sequencer still holds its witnesses, and will log them.
                Self::Dropped { held, .. } => held.len().min(2) * FRAGMENT_CELL_BYTES + CLAIM_BYTES,
                Self::Stalled { .. } | Self::SavedUp { .. } => 0,
            }
    }
}

/// From the sequencer to the owner.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "only this crate makes or reads them")]
pub enum Command {
    /// The set before this one has parity indices up to `first_parity`.
    ParityHint { key: SetKey, first_parity: u32 },
    /// The slot is about to close, and still wants a block. It has logged the sets with these parity and data indices.
    AwaitLate { slot: u64, logged: Vec<[std::ops::Range<u32>; 2]> },
    /// This set has come whole, so its fragments are duplicates.
    Finish { key: SetKey, set: KnownSet, signer: PublicKey },
    /// Forget this slot, and take no more packets for it.
    Close { slot: u64 },
    /// The slot's reports have given events that cost a consumer as much as this many bytes.
    Charge { slot: u64, bytes: usize },
    /// The slots that the log has as closed, at a start and when trimming adds to them. It reopens none.
    RestoreClosed(SlotSet),
    /// At a start: what earlier runs relayed of this slot was not its present leader's.
    Forget { slot: u64 },
    /// This key does not lead the slot, so its reports are refused. Forget the slot's sets, if they are still that key's.
    Disown { slot: u64, signer: PublicKey },
    /// At a start: the sets that earlier runs finished or dropped, and how many `drop` events and
    /// fragments of evidence they logged. An unloaded slot is complete, and has more sets. It is restored again
    /// once the owner has reported any fragment of it.
    RestoreSets {
        slot: u64,
        /// `None` if the schedule has yet to name the slot's leader.
        signer: Option<PublicKey>,
        sets: SetTable<KnownSet>,
        drops: usize,
        remnants: usize,
        is_unloaded: bool,
    },
    /// One of the slot's drops has logged no evidence, since the log already had it.
    NoRemnant { slot: u64 },
}

/// What the owner must know of a set that it is not collecting.
#[derive(Clone, Copy, Debug)]
pub struct KnownSet {
    /// [`Tag::of`] its root.
    pub root: Tag,
    /// [`SignatureTag::tag`] of the signature that it was seen under.
    pub signature: Tag,
    /// It was recovered or has failed, and is never worked on again.
    pub finished: bool,
}

impl KnownSet {
    /// For a set that has come whole.
    pub fn whole(set: &SignedSet) -> Self {
        let signature = SignatureTag::from(set.signature()).tag();
        Self { root: Tag::of(set.root()), signature, finished: true }
    }
}
