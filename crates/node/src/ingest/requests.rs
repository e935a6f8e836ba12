//! What other threads ask of the ledger and of the workers.

use std::time::Duration;

use bytes::Bytes;
use keelway_intake::Origin;
use keelway_ledger::Ledger;
use keelway_sequencer::Arrival;
use keelway_types::SlotSet;
use tokio::sync::{mpsc, oneshot};

/// The ledger's thread serves these in order, just after a commit has begun.
pub enum Request {
    /// Take these, up to the first that is refused, and answer whether none was.
    Enter(Vec<Arrival>, oneshot::Sender<bool>),
    /// Log the host's tip and root now, and not at the next slot.
    Tick,
    /// Peers are delivering the `coming` slots, and the `whole` ones are being fetched as blocks.
    Fetching { coming: SlotSet, whole: SlotSet },
    /// Solana's validators are delivering these slots.
    FillingFromSolana(SlotSet),
    /// Look at the ledger, and change nothing.
    Look(Box<dyn FnOnce(&Ledger) -> Answer + Send>),
}

/// What others may learn from a look. It runs once the state that the look saw is durable.
pub type Answer = Box<dyn FnOnce() + Send>;

/// Fragments from the host or from repair. Dropping it tells the sender that they are settled.
pub struct Submission {
    pub fragments: Vec<Bytes>,
    pub origin: Origin,
    pub received_unix: Duration,
    /// Gets those of the host's fragments that the owner has not taken.
    pub untaken: mpsc::UnboundedSender<Bytes>,
}
