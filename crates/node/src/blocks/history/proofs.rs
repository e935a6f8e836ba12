//! The proofs that go with a history's blocks. A node's stream has none for slots from before its log.

use std::collections::BTreeMap;

use bytes::Bytes;
use keelway_api::{Refusal, proto};
use keelway_fragment::PublicKey;
use keelway_ledger::LedgerError;
use keelway_pool::{Queue, run};
use keelway_stream::conflict_of;
use keelway_transfer::history::Listing;
use keelway_types::{CheckedProof, ConflictKind};
use parking_lot::Mutex;

use crate::NodeHandle;
use crate::blocks::fetch;

/// A peer that has failed to give this many proofs in a row is asked for no more in the call.
const MOST_FAILURES: u32 = 3;
/// Blocks come oldest first, except for parents that turn up just before their child.
const SLOTS_KEPT_BEHIND: u64 = 1024;

/// A peer, or `None` for the log.
type Source = Option<PublicKey>;

/// Which sources say that they have a proof of which slots.
#[derive(Default)]
pub(super) struct Proofs {
    claims: Mutex<BTreeMap<u64, BTreeMap<Source, ConflictKind>>>,
    failures: Mutex<BTreeMap<Source, u32>>,
}

impl Proofs {
    pub fn note(&self, source: Source, listing: &Listing) {
        let mut claims = self.claims.lock();
        for (&slot, &kind) in &listing.proofs {
            claims.entry(slot).or_default().insert(source, kind);
        }
    }

    /// For a call that goes backwards.
    pub fn forget_from(&self, slot: u64) {
        self.claims.lock().split_off(&slot);
    }

    /// The first proof of the slot that a source gives, if possible one that ends the slot. Each slot's is given once.
    /// It fails if the log has one that it can't read just now, and no peer makes up for that.
    /// If damage has taken it, the conflict comes without a proof, and without its set.
    pub async fn fetch(
        &self,
        node: &NodeHandle,
        slot: u64,
    ) -> Result<Option<proto::Conflict>, Refusal> {
        let mut sources = {
            let mut claims = self.claims.lock();
            *claims = claims.split_off(&slot.saturating_sub(SLOTS_KEPT_BEHIND));
            Vec::from_iter(claims.remove(&slot).unwrap_or_default())
        };
        sources.sort_by_key(|(_, kind)| !kind.abandons());
        let mut unread = None;
        for (source, kind) in sources {
            let proof = match source {
                None => read_logged(node, slot, kind).await.unwrap_or_else(|error| {
                    unread = Some((error, kind));
                    None
                }),
                Some(_) if self.failures.lock().get(&source) >= Some(&MOST_FAILURES) => continue,
                Some(peer) => node.cluster.fetch_proof(peer, (slot, kind)).await,
            };
            let Some(proof) = proof else {
                *self.failures.lock().entry(source).or_default() += 1;
                continue;
            };
            self.failures.lock().remove(&source);
            // A fill notes only those of its stream's conflicts that end a slot, so it could repeat another.
            let (set, maybe_had) = (proof.key().index, !kind.abandons());
            let proof = proof.fragments().iter().cloned().map(Bytes::from_owner).collect();
            return Ok(Some(proto::Conflict { maybe_had, ..conflict_of(slot, set, kind, proof) }));
        }
        match unread {
            Some((error, _)) if error.is_temporary() => Err(fetch::unreadable(error)),
            Some((_, kind)) => {
                let unproven = conflict_of(slot, 0, kind, Vec::<Bytes>::new());
                Ok(Some(proto::Conflict { maybe_had: true, ..unproven }))
            }
            None => Ok(None),
        }
    }
}

async fn read_logged(
    node: &NodeHandle,
    slot: u64,
    kind: ConflictKind,
) -> Result<Option<CheckedProof>, LedgerError> {
    let core = node.core.clone();
    let read = move || {
        let proof = core.archive.proofs(slot)?.into_iter().find(|it| it.kind == kind);
        let version = core.settings.chain_version;
        Ok(proof.and_then(|it| {
            CheckedProof::check(kind, slot, &it.fragments, &core.schedule(), version).ok()
        }))
    };
    run(Queue::Host, read).await
}
