//! The order of the nodes that have one key. They and their peers all use it, so all pick one winner.

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_signature::Signature;

use super::Endpoint;
use crate::delegation::Signatory;

const PROOF_PREFIX: &[u8] = b"keelway rank of a running node 1";

/// The [`Rank::since`] of a node that no peer has voted for.
pub(super) const NOT_ELECTED: u64 = 0;
/// The same for one that only a minority has. It may be on the small side of a cut.
pub(super) const BY_A_MINORITY: u64 = 1;
/// Added to the time in [`Rank::since`], unless the node has inherited its takeover in this run. Peers
/// can't tell a pause from a death, so the node that it was to replace may never have stopped.
pub(super) const UNINHERITED: u64 = 1 << 62;

/// A node's claim to its key. It never falls while the node runs with that key, so the highest of
/// the running nodes never gives way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rank {
    /// See [`Role::Member`](super::Role::Member). It counts first, and outlasts a restart.
    pub takeover: u64,
    /// When most peers first followed the node in this run, in Unix milliseconds. They did so because
    /// no earlier member answered them, so the later time wins, except that a node which has just
    /// inherited its takeover comes after all that have not.
    pub since: u64,
    /// Random for each run. It breaks ties.
    pub instance: u64,
    /// The later takeover for which the node only stands in, if most voters reported it, or else 0. It
    /// is no part of the order.
    pub stands_in_for: u64,
}

impl Rank {
    /// Of two nodes that are joining with one takeover, neither outranks the other, since peers may
    /// be able to reach only one of them.
    pub(super) fn outranks(self, other: Self) -> bool {
        let order = |it: Self| {
            (it.takeover, it.since, if it.since == NOT_ELECTED { 0 } else { it.instance })
        };
        order(self) > order(other)
    }
}

/// Shows that a node with a key was running, and was no spare, after a nonce had been drawn. A peer
/// carries it between two nodes that can't reach each other, and can neither forge nor replay it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RankProof {
    rank: Rank,
    signature: Signature,
}

impl RankProof {
    pub(super) fn new(rank: Rank, nonce: u64, own: &Endpoint) -> Self {
        Self { rank, signature: own.signer.sign(&signed_text(rank, nonce, own)) }
    }

    /// The rank, if a node of `own`'s key and chain signed it for this nonce.
    pub(super) fn check(self, nonce: u64, own: &Endpoint) -> Option<Rank> {
        let text = signed_text(self.rank, nonce, own);
        let by = Signatory { identity: own.identity(), delegation: None };
        own.hears(by, &text, &self.signature).then_some(self.rank)
    }
}

fn signed_text(rank: Rank, nonce: u64, own: &Endpoint) -> Vec<u8> {
    let Rank { takeover, since, instance, stands_in_for } = rank;
    let numbers = [own.chain_version.into(), nonce, takeover, since, instance, stands_in_for];
    [PROOF_PREFIX, numbers.map(u64::to_le_bytes).as_flattened()].concat()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use keelway_signature::Keypair;

    use super::*;

    #[test]
    fn a_proof_holds_only_for_its_key_chain_nonce_and_rank() {
        let end = |seed, chain| Endpoint::new(Arc::new(Keypair::from_seed([seed; 32])), chain);
        let rank = Rank { takeover: 1, since: 2, instance: 3, stands_in_for: 4 };
        let proof = RankProof::new(rank, 9, &end(1, 7));
        assert_eq!(proof.check(9, &end(1, 7)), Some(rank));
        assert_eq!(proof.check(8, &end(1, 7)), None);
        assert_eq!(proof.check(9, &end(2, 7)), None);
        assert_eq!(proof.check(9, &end(1, 6)), None);
        let raised = RankProof { rank: Rank { takeover: 2, ..rank }, ..proof };
        assert_eq!(raised.check(9, &end(1, 7)), None);
    }
}
