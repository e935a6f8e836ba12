//! Passes on to spares and `forward-to` the evidence that reaches the ledger without the workers, who
//! pass on all other fragments.

use std::sync::Arc;

use keelway_fragment::{Fragment, FragmentBuf, PublicKey};
use keelway_ledger::Ledger;
use keelway_pool::Queue;
use keelway_relay::Relay;
use keelway_types::{Now, Tag};

use crate::core::Core;

/// Authentic fragments, which may show a conflict.
pub struct Evidence {
    core: Arc<Core>,
    relay: Relay,
    fragments: Vec<FragmentBuf>,
}

impl Evidence {
    pub fn new(core: &Arc<Core>, relay: &Relay, fragments: &[FragmentBuf]) -> Self {
        Self { core: core.clone(), relay: relay.clone(), fragments: fragments.to_vec() }
    }

    /// Runs `log`, and passes the fragments on if it has logged a proof. So repeats and loops die out.
    pub fn log_with<R>(self, ledger: &mut Ledger, log: impl FnOnce(&mut Ledger, Now) -> R) -> R {
        let before = ledger.sequencer().counters().proofs;
        let outcome = log(ledger, self.core.now());
        if ledger.sequencer().counters().proofs > before && self.relay.forwards() {
            keelway_pool::spawn(Queue::Host, move || self.pass_on());
        }
        outcome
    }

    /// If the log has trimmed every version, nothing says which of them was passed on.
    fn restore_roots(&self, fragments: &[FragmentBuf], leader: &PublicKey) -> Option<()> {
        let slot = fragments[0].view().slot();
        self.core.shared.owner().lacks_roots_of(slot).then_some(())?;
        let roots = self.core.archive.check_late(slot).ok()?.roots();
        // A lone fragment is evidence only because it contradicts the log.
        let has_a_version = fragments.len() == 1
            || fragments.iter().any(|it| roots.contains(&Tag::of(&it.view().root())));
        has_a_version.then(|| self.core.shared.owner().restore_roots(slot, leader, roots))
    }

    /// The log knows the whole sets that have been passed on, and the owner knows the rest.
    fn pass_on(self) {
        let (archive, schedule) = (&self.core.archive, self.core.schedule());
        for fragments in self.fragments.chunk_by(|a, b| a.view().slot() == b.view().slot()) {
            let slot = fragments[0].view().slot();
            let (Some(leader), Ok(sets)) = (schedule.leader(slot), archive.sets(slot)) else {
                continue;
            };
            let is_logged = |fragment: Fragment<'_>| {
                let named = sets.iter().copied().filter(|set| set.start() == fragment.key().index);
                let mut read = archive.read_sets(named.collect());
                // A set that can't be read may be this one.
                read.any(|set| set.ok().is_none_or(|set| *set.root() == fragment.root()))
            };
            let unlogged =
                Vec::from_iter(fragments.iter().filter(|it| !is_logged(it.view())).cloned());
            self.restore_roots(fragments, leader);
            let mut owner = self.core.shared.owner();
            // A stop may have stored the marks already.
            if !self.core.is_stopping() {
                let mut unsent = owner.relay_proof(&unlogged, leader);
                drop(owner);
                self.relay.pass_on(&mut unsent);
            }
        }
    }
}
