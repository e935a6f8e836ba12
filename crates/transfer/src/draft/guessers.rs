//! Decides which peers may give a fetch its [guesses](crate::fetch).
//!
//! At first all may, since an honest leader signs only one version. Once that has failed, the fetch begins again
//! and takes the whole block from one peer at a time. So each liar costs one try, and no honest holder is
//! blamed for another's sets.

use std::collections::BTreeSet;

use keelway_fragment::PublicKey;

#[derive(Default)]
pub(super) struct Guessers {
    has_failed: bool,
    /// After a failure, the peer whose guess the draft holds.
    sole: Option<PublicKey>,
    /// Those that have had such a try in vain.
    tried: BTreeSet<PublicKey>,
}

impl Guessers {
    /// Whether the draft takes any set from this peer, or from the log if that is `None`.
    pub fn may_add(&self, peer: Option<&PublicKey>) -> bool {
        self.sole.is_none() || self.sole.as_ref() == peer
    }

    /// The same for a set that no trusted root names.
    pub fn may_guess(&self, peer: Option<&PublicKey>) -> bool {
        !self.has_failed || peer.is_some_and(|it| self.may_add(peer) && !self.tried.contains(it))
    }

    pub fn note_guess(&mut self, peer: PublicKey) {
        self.sole = self.has_failed.then_some(peer);
    }

    pub fn note_failure(&mut self) {
        self.has_failed = true;
        self.tried.extend(self.sole.take());
    }
}
