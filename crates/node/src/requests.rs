//! What other threads ask of the ledger's. It serves them in order, just after a commit has begun.

use keelway_ledger::Ledger;
use keelway_sequencer::Arrival;
use keelway_types::SlotSet;
use tokio::sync::oneshot;

pub enum Request {
    /// Take these, up to the first that is refused, and answer whether none was.
    Enter(Vec<Arrival>, oneshot::Sender<bool>),
    /// Log the host's tip and root now, and not at the next slot.
    Tick,
    /// Peers are delivering the `coming` slots, and the `whole` ones are being fetched as blocks.
    Fetching { coming: SlotSet, whole: SlotSet },
    /// Look at the ledger, and change nothing.
    Look(Box<dyn FnOnce(&Ledger) -> Answer + Send>),
}

/// What others may learn from a look. It runs once the state that the look saw is durable.
pub type Answer = Box<dyn FnOnce() + Send>;
