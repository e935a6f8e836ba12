//! Judges a set that a peer shows of another version of a block in the log.

use bytes::Bytes;
use keelway_fragment::{Root, SignedSet, WholeSet};
use keelway_reassembly::{CheckedProof, Claim, ConflictKind, LatePart};
use keelway_signature::PublicKey;

use crate::local::LocalLog;
use crate::serve::Store;

impl LocalLog {
    /// The proof that `image` and the last set of the log's block `mine` make, unless the log has one
    /// of that slot already. `None` if they make none. It may wait for the disk.
    pub fn judge_rival(
        &self,
        (slot, mine): (u64, Root),
        image: Bytes,
        leader: &PublicKey,
        chain_version: u16,
    ) -> Option<Option<CheckedProof>> {
        let theirs = SignedSet::check(WholeSet::from_image(image).ok()?, leader)?;
        let is_asked_for = theirs.key().slot == slot && theirs.chain_version() == chain_version;
        let mine = self.chain(slot, &mine, 1).pop().filter(|_| is_asked_for)?;
        let conflict = LatePart::conflict(&theirs, Claim::witnesses_of(&mine));
        let LatePart::Conflict(proof) = conflict? else { return None };
        // This can read a window's records, so it comes only after the evidence.
        let known = self.proofs(slot);
        Some(known.iter().all(|it| it.kind == ConflictKind::ParentRoot as u8).then_some(proof))
    }
}
