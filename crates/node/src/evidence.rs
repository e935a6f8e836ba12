//! Passes on to spares and `forward-to` the evidence that reaches the ledger without the workers, who
//! pass on all other fragments.

use std::sync::Arc;

use keelway_fragment::{FragmentBuf, SetKey};
use keelway_ledger::Ledger;
use keelway_pool::Queue;
use keelway_reassembly::{Now, RelaySource, Relayed};
use keelway_relay::Relay;

use crate::core::Core;

/// Authentic fragments of one slot, which may show a conflict.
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

    /// Leaves out the fragments of logged sets, which have been passed on.
    fn pass_on(self) {
        let Some(slot) = self.fragments.first().map(|it| it.view().slot()) else { return };
        let archive = &self.core.archive;
        let sets = archive.sets(slot).unwrap_or_default();
        let is_logged = |key: SetKey, root| {
            let named = sets.iter().copied().filter(|set| set.start() == key.index).collect();
            archive.read_sets(named).flatten().any(|set| *set.root() == root)
        };
        let new = (self.fragments.iter().map(FragmentBuf::view))
            .filter(|it| !is_logged(it.key(), it.root()))
            .map(|it| Relayed {
                key: it.key(),
                position: it.position(),
                bytes: it.bytes().to_vec(),
                source: RelaySource::Evidence,
                permit: None,
                packets: 1,
            });
        self.relay.pass_on(&mut new.collect());
    }
}
