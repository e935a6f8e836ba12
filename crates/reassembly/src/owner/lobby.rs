//! Authentic fragments that wait for their parked slot to resume.
//!
//! A slot may be parked again before repair's next answer comes, and slots could then push each
//! other out for ever. With a few fragments kept, every turn gets something done.

use std::time::Duration;

use super::intake::Arrival;
use super::{BATCH, Load, Origin, Output, Owner, Packet};
use crate::Outcome;

struct Kept {
    slot: u64,
    bytes: Box<[u8]>,
    origin: Origin,
    received_unix: Duration,
}

/// Holds one batch at most.
#[derive(Default)]
pub(super) struct Lobby {
    waiting: Vec<Kept>,
    due: Vec<Kept>,
}

impl Lobby {
    pub fn keep(&mut self, Arrival { fragment, packet }: Arrival<'_>) {
        if self.waiting.len() + self.due.len() < BATCH {
            let Packet { bytes, origin, received_unix } = *packet;
            let slot = fragment.slot();
            self.waiting.push(Kept { slot, bytes: bytes.into(), origin, received_unix });
        }
    }

    pub fn resume(&mut self, slot: u64) {
        self.due.extend(self.waiting.extract_if(.., |kept| kept.slot == slot));
    }

    pub fn forget_slot(&mut self, slot: u64) {
        self.waiting.retain(|kept| kept.slot != slot);
    }

    pub fn is_due(&self) -> bool {
        !self.due.is_empty()
    }
}

impl Owner {
    /// Their packets were counted as turned away when they came, and are not counted again.
    pub(super) fn take_from_lobby(&mut self, now: Duration, out: &mut Output) {
        if !self.lobby.is_due() {
            return;
        }
        let (due, counted) = (std::mem::take(&mut self.lobby.due), self.counters);
        let packets: Vec<_> = (due.iter())
            .map(|&Kept { ref bytes, origin, received_unix, .. }| Packet {
                bytes,
                origin,
                received_unix,
            })
            .collect();
        self.ingest_batch(&packets, now, Load::Normal, out, &mut Vec::new());
        Outcome::ALL.iter().for_each(|&outcome| self.counters[outcome] = counted[outcome]);
        self.finish_batch(now, out);
    }
}
