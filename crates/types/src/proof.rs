//! Conflict proofs: signed fragments that anyone with the schedule can check.

use bytes::Bytes;
use keelway_fragment::{
    Authentic, Fragment, FragmentBuf, Malformed, PublicKey, Schedule, SetKey, SignedSet, Verifier,
    authenticate, climb, hash_leaves, shows_bad_set,
};

use crate::{Claim, ConflictKind, Rules};

/// No proof needs more than one whole set.
const MAX_PROOF_FRAGMENTS: usize = 134;

/// Why a proof does not convince.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// More fragments than any proof needs.
    #[error("it has {0} fragments, and a proof has at most {MAX_PROOF_FRAGMENTS}")]
    TooLong(usize),
    /// The fragment at this place in the list does not parse.
    #[error("fragment {0} is not well formed: {1}")]
    Malformed(usize, Malformed),
    /// The schedule names no leader for a fragment's slot.
    #[error("the schedule has no leader for slot {0}")]
    Unscheduled(u64),
    /// The fragment at this place in the list is forged.
    #[error("fragment {0} is not signed by its slot's leader")]
    NotAuthentic(usize),
    /// All are authentic, but they do not break the named rule in the named slot.
    #[error("its fragments do not show a conflict of kind {0} in slot {1}")]
    NotShown(ConflictKind, u64),
}

/// Signed fragments that show a conflict, without the others that may have come with them.
#[derive(Clone, Debug)]
pub struct CheckedProof {
    key: SetKey,
    kind: ConflictKind,
    fragments: Vec<FragmentBuf>,
}

impl CheckedProof {
    /// The part of `proof` that shows a conflict of this kind in this slot.
    pub fn check(
        kind: ConflictKind,
        slot: u64,
        proof: &[impl AsRef<[u8]>],
        schedule: &Schedule,
        chain_version: u16,
    ) -> Result<Self, ProofError> {
        let authentic = authenticate_proof(proof, schedule, chain_version)?;
        let claims = Vec::from_iter(
            authentic.iter().map(|one| Claim::of_fragment(one.fragment(), *one.root())),
        );
        let pair = find_pair(kind, slot, &claims).map(|pair| pair.map(|at| authentic[at]).to_vec());
        let needed = match kind {
            ConflictKind::BadSet => fewest_of_bad_set(slot, pair, authentic),
            _ => pair,
        };
        let fragments = needed.into_iter().flatten().map(|one| one.fragment().to_buf());
        Self::new(kind, slot, fragments.collect()).ok_or(ProofError::NotShown(kind, slot))
    }

    /// `fragments` must be authentic, and show the conflict unless there are none.
    pub fn new(kind: ConflictKind, slot: u64, fragments: Vec<FragmentBuf>) -> Option<Self> {
        let keys = fragments.iter().map(|one| one.view().key());
        Some(Self { key: keys.filter(|key| key.slot == slot).max()?, kind, fragments })
    }

    /// The first conflict, if any, between a set and the authentic fragments of another.
    pub fn between(set: &SignedSet, other: Vec<FragmentBuf>, rules: Rules) -> Option<Self> {
        Self::first_among(set.key().slot, &[other, Claim::witnesses_of(set)].concat(), rules)
    }

    /// What its fragments show under these rules. A peer may go by others.
    pub fn under(self, rules: Rules) -> Option<Self> {
        match ConflictKind::under(rules).contains(&self.kind) {
            true => Some(self),
            false => Self::first_among(self.key.slot, &self.fragments, rules),
        }
    }

    fn first_among(slot: u64, all: &[FragmentBuf], rules: Rules) -> Option<Self> {
        let mut kinds = ConflictKind::under(rules).iter();
        kinds.find_map(|&it| Self::new(it, slot, pick_proof(it, slot, all)))
    }

    /// The set that broke the rule. Of two sets it is the later one.
    pub fn key(&self) -> SetKey {
        self.key
    }

    /// The rule that is broken.
    pub fn kind(&self) -> ConflictKind {
        self.kind
    }

    /// The evidence.
    pub fn fragments(&self) -> &[FragmentBuf] {
        &self.fragments
    }
}

/// A pair that contradicts itself, or else as many fragments as it takes for a recovery to fail.
fn fewest_of_bad_set<'a>(
    slot: u64,
    pair: Option<Vec<Authentic<'a>>>,
    mut all: Vec<Authentic<'a>>,
) -> Option<Vec<Authentic<'a>>> {
    let is_in_slot = |one: &Authentic| one.fragment().slot() == slot;
    shows_bad_set(&all).then_some(())?;
    pair.filter(|pair| pair.iter().any(is_in_slot) && shows_bad_set(pair)).or_else(|| {
        all.sort_by_key(|one| (!is_in_slot(one), one.fragment().bytes()));
        all.dedup_by_key(|one| one.fragment().bytes());
        let counts = Vec::from_iter(0..all.len());
        all.truncate(counts.partition_point(|&count| !shows_bad_set(&all[..count])));
        Some(all)
    })
}

/// Checks that `proof` shows a conflict of this kind in this slot.
pub fn verify_proof(
    kind: ConflictKind,
    slot: u64,
    proof: &[impl AsRef<[u8]>],
    schedule: &Schedule,
    chain_version: u16,
) -> Result<(), ProofError> {
    CheckedProof::check(kind, slot, proof, schedule, chain_version).map(drop)
}

fn authenticate_proof<'a>(
    proof: &'a [impl AsRef<[u8]>],
    schedule: &Schedule,
    chain_version: u16,
) -> Result<Vec<Authentic<'a>>, ProofError> {
    if proof.len() > MAX_PROOF_FRAGMENTS {
        return Err(ProofError::TooLong(proof.len()));
    }
    let mut candidates = Vec::new();
    for (place, bytes) in proof.iter().enumerate() {
        let fragment = Fragment::parse(bytes.as_ref(), chain_version)
            .map_err(|reason| ProofError::Malformed(place, reason))?;
        let slot = fragment.slot();
        candidates.push((fragment, *schedule.leader(slot).ok_or(ProofError::Unscheduled(slot))?));
    }
    authenticate_all(&candidates, &mut Verifier::new(0)).map_err(ProofError::NotAuthentic)
}

/// Checks each fragment under the key beside it. Fails with the place of the first forgery.
pub fn authenticate_all<'a>(
    candidates: &[(Fragment<'a>, PublicKey)],
    verifier: &mut Verifier,
) -> Result<Vec<Authentic<'a>>, usize> {
    let (fragments, keys): (Vec<_>, Vec<_>) = candidates.iter().copied().unzip();
    let (mut hashed, mut rooted, mut verdicts) = Default::default();
    hash_leaves(&fragments, &mut hashed);
    climb(&hashed, &mut rooted);
    authenticate(&rooted.into_iter().zip(keys).collect::<Vec<_>>(), verifier, &mut verdicts);
    verdicts.into_iter().enumerate().map(|(place, verdict)| verdict.ok_or(place)).collect()
}

/// Two of these authentic fragments that show the conflict, or none.
pub fn pick_proof(kind: ConflictKind, slot: u64, from: &[FragmentBuf]) -> Vec<FragmentBuf> {
    let claims: Vec<_> =
        from.iter().map(|one| Claim::of_fragment(one.view(), one.view().root())).collect();
    find_pair(kind, slot, &claims).into_iter().flatten().map(|place| from[place].clone()).collect()
}

/// A `parent_root` belongs to the later of its two slots, and a `bad_set` in two slots to both.
fn find_pair(kind: ConflictKind, slot: u64, claims: &[Claim]) -> Option<[usize; 2]> {
    let mut pairs = (0..claims.len()).flat_map(|b| (0..b).map(move |a| [a, b]));
    pairs.find(|&[a, b]| {
        (kind == ConflictKind::BadSet || claims[a].key.slot.max(claims[b].key.slot) == slot)
            && kind.is_shown_by(&claims[a], &claims[b])
    })
}

/// The log blob for a list of fragments.
pub fn encode_fragments(fragments: &[impl AsRef<[u8]>]) -> Bytes {
    let slices: Vec<&[u8]> = fragments.iter().map(AsRef::as_ref).collect();
    borsh::to_vec(&slices).expect("writing to memory").into()
}

/// The fragments in the blob of a conflict or remnant record. An empty blob holds none.
pub fn decode_fragments(blob: &[u8]) -> std::io::Result<Vec<Vec<u8>>> {
    if blob.is_empty() { Ok(Vec::new()) } else { borsh::from_slice(blob) }
}
