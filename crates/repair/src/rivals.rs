//! Compares old blocks with a peer's, and gets the proof if the two hold different versions of one,
//! or the peer knows of a conflict. The node and the simulator each supply their own I/O.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use keelway_fragment::{MAX_SHARDS, PARITY_BYTES, Root, SignedSet, WholeSet};
use keelway_peers::checked::Page;
use keelway_peers::{Answer, Holding, Request};
use keelway_types::{CheckedProof, Claim, ConflictKind, Rules};

use crate::Leaders;
use crate::local::{Chain, LocalLog};
use crate::serve::Store;

/// The longest answer is a proof with every fragment of one set.
pub(crate) const LARGEST_ANSWER_BYTES: usize = 3 * MAX_SHARDS as usize * PARITY_BYTES;

/// A search for the set in which two versions differ asks for so many data indices at a time.
const INDICES_PER_STEP: u32 = 256;
const LARGEST_STEP_BYTES: usize = LARGEST_ANSWER_BYTES + INDICES_PER_STEP as usize * PARITY_BYTES;

/// What a peer's answer shows of a block in the log.
enum Finding {
    Proof(CheckedProof),
    /// The two versions share the set with this index and root, so they differ before a break in the chain.
    Shared(u32, Root),
}

/// The two sides of a comparison.
pub trait Sides {
    /// Asks the peer. `None` if it gives no answer of at most this size.
    fn ask(&self, request: Request, most_bytes: usize) -> impl Future<Output = Option<Answer>>;
    /// Runs work that may wait for this node's disk.
    fn with_log<T: Send + 'static>(
        &self,
        work: impl FnOnce(&LocalLog, &Chain) -> T + Send + 'static,
    ) -> impl Future<Output = T>;
    /// Gives the ledger the proof that a block in its log has another version.
    fn log_rival(&self, proof: CheckedProof);
}

/// Compares the first page of these slots, and returns the slots that it covered. `None` if the
/// peer does not answer, or can't show what it lists.
pub async fn compare(sides: &impl Sides, slots: Range<u64>) -> Option<Range<u64>> {
    let request = Request::Blocks { slots: vec![slots.clone()] };
    let answer = sides.ask(request, LARGEST_ANSWER_BYTES).await?;
    let Page { held, listed_below, .. } = Page::check(std::slice::from_ref(&slots), answer)?;
    let disputes = sides.with_log(move |log, chain| disputes(log, chain, &held)).await;
    for (slot, mine, request) in disputes {
        let proof = get_proof(sides, (slot, mine), request).await?;
        // This can read a window's records, so it comes only after the evidence.
        let known = sides.with_log(move |log, _| log.proofs(slot).unwrap_or_default()).await;
        if known.iter().all(|it| it.kind == ConflictKind::ParentRoot as u8) {
            sides.log_rival(proof);
        }
    }
    Some(slots.start..listed_below.min(slots.end))
}

/// The log's blocks that the peer's list calls into question, each with the request for the evidence.
fn disputes(
    log: &LocalLog,
    chain: &Chain,
    theirs: &BTreeMap<u64, Holding>,
) -> Vec<(u64, Root, Request)> {
    // Without a slot's schedule, nothing of it can be checked.
    let slots = theirs.keys().copied().filter(|&slot| chain.leader(slot).is_some());
    let differs = |(slot, mine): &(u64, Holding)| {
        theirs
            .get(slot)
            .is_some_and(|it| (it.id, it.is_conflicted()) != (mine.id, mine.is_conflicted()))
    };
    let differing =
        Vec::from_iter(log.held_among(slots).into_iter().filter(differs).map(|it| it.0));
    // The log's version may be another key's. It is then no longer listed, and proves nothing.
    differing.iter().for_each(|&slot| log.check_signer(slot));
    let dispute = |(slot, mine): (u64, Holding)| {
        let (theirs, id) = (theirs.get(&slot)?, mine.id.filter(|_| !mine.is_conflicted())?);
        let request = match theirs.id.filter(|&root| root != id) {
            // The last sets of two versions break a rule between them, unless they are one set.
            Some(root) => Request::Chain { slot, root, indices: 1 },
            None if theirs.is_conflicted() => {
                Request::Proofs { slot, kinds: 1 << theirs.proof_kinds.trailing_zeros() }
            }
            None => return None,
        };
        Some((slot, id, request))
    };
    log.held_among(differing.into_iter()).into_iter().filter_map(dispute).collect()
}

/// The proof against the log's block that the peer gives, beginning with `request`.
async fn get_proof(
    sides: &impl Sides,
    block @ (slot, _): (u64, Root),
    request: Request,
) -> Option<CheckedProof> {
    let (mut answer, mut shared_from) = (sides.ask(request, LARGEST_ANSWER_BYTES).await?, None);
    loop {
        let judge = move |log: &LocalLog, chain: &Chain| match answer {
            Answer::Chain(images) if shared_from.is_some() => {
                compare_earlier(log, chain, slot, images)
            }
            Answer::Chain(images) => compare_last(log, chain, block, images.into_iter().next()?),
            Answer::Proofs(proofs) => chain.check_proof(slot, proofs.first()?).map(Finding::Proof),
            _ => None,
        };
        match sides.with_log(judge).await? {
            Finding::Proof(proof) => return proof.kind().abandons().then_some(proof),
            Finding::Shared(index, root) => {
                // A peer that gets no further has no other version.
                shared_from.replace(index).is_none_or(|before| index < before).then_some(())?;
                let request = Request::Chain { slot, root, indices: INDICES_PER_STEP };
                answer = sides.ask(request, LARGEST_STEP_BYTES).await?;
            }
        }
    }
}

/// Holds `image` against the last set of the log's block.
fn compare_last(
    log: &LocalLog,
    chain: &Chain,
    (slot, mine): (u64, Root),
    image: Bytes,
) -> Option<Finding> {
    let theirs = WholeSet::from_image(image).ok()?;
    compare_sets(log, chain, theirs, log.chain(slot, &mine, 1)?.first()?)
}

/// Holds these sets, which are last first, against the log's in the same places, up to the first that differs.
fn compare_earlier(
    log: &LocalLog,
    chain: &Chain,
    slot: u64,
    images: Vec<Bytes>,
) -> Option<Finding> {
    let mut finding = None;
    for image in images {
        let theirs = WholeSet::from_image(image).ok()?;
        let mine = log.sets(slot, theirs.end() - 1..theirs.end()).pop()?;
        finding = compare_sets(log, chain, theirs, &mine);
        if !matches!(finding, Some(Finding::Shared(..))) {
            break;
        }
    }
    finding
}

fn compare_sets(
    log: &LocalLog,
    chain: &Chain,
    theirs: WholeSet,
    mine: &WholeSet,
) -> Option<Finding> {
    let key = mine.key();
    if theirs.root() == mine.root() {
        return (log.rules() == Rules::Solana).then_some(Finding::Shared(key.index, *mine.root()));
    }
    let theirs = SignedSet::check(theirs, &chain.leader(key.slot)?)?;
    (theirs.key().slot == key.slot && theirs.chain_version() == chain.version).then_some(())?;
    CheckedProof::between(&theirs, Claim::witnesses_of(mine), log.rules()).map(Finding::Proof)
}
