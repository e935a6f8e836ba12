//! What the transport and the relay have done since the start.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use strum::EnumCount;

/// One count.
#[derive(Clone, Copy, Debug, EnumCount)]
pub enum Counter {
    /// Datagrams sent down the tree or forwarded.
    RelayPackets,
    /// Their payload bytes.
    RelayBytes,
    /// Fragments not passed on because the queue was full or too slow.
    RelayDropped,
    /// Datagrams that the kernel refused or that a full uplink dropped.
    RelayErrors,
    /// Datagrams sent one at a time, because their route refuses GSO batches.
    RelayUnsegmented,
    /// Fragments of the node's own blocks that went to a substitute.
    RelaySubstituted,
    /// About how many of the sent datagrams a device's queue dropped later.
    RelayLostInQueue,
    /// Bytes of peer messages sent.
    SentBytes,
    /// Bytes of peer messages received.
    ReceivedBytes,
    /// Incoming connections that failed the handshake or came from an unlisted key.
    RefusedConnections,
    /// Requests answered.
    ServedRequests,
    /// Requests that had to wait for the asker's rate limit.
    ThrottledRequests,
    /// Polls sent.
    Polls,
    /// Polls that a stalled slot caused.
    StallPolls,
    /// Requests sent for sets or proofs.
    RepairRequests,
    /// Fragments in their answers.
    RepairFragments,
    /// Fragments that the host has submitted.
    SubmittedFragments,
    /// Partners replaced for silence.
    SilentPartners,
    /// Partners replaced for not giving what they offered.
    FruitlessPartners,
    /// Proofs passed on.
    ProofsRelayed,
    /// Past slots that partners are yet to deliver. It falls as they come.
    SlotsToFetch,
}

/// Every [`Counter`], shared between threads.
#[derive(Debug, Default)]
pub struct Counters([AtomicU64; Counter::COUNT]);

impl Counters {
    /// Adds to one count.
    pub fn add(&self, counter: Counter, amount: usize) {
        self.0[counter as usize].fetch_add(amount as u64, Relaxed);
    }

    /// Replaces one count.
    pub fn set(&self, counter: Counter, value: u64) {
        self.0[counter as usize].store(value, Relaxed);
    }

    /// One count.
    pub fn get(&self, counter: Counter) -> u64 {
        self.0[counter as usize].load(Relaxed)
    }
}
