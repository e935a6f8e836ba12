//! A note is one signed datagram between two members, on the port for fragments.
//!
//! It is a question or the answer to one, and carries its sender's record. So one round trip tells a
//! peer where this node is, and proves the peer's key at the address that was asked. A greeting does
//! the same in three round trips, and keeps a socket meanwhile.

use std::collections::VecDeque;
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_signature::{PublicKey, Signature};
use keelway_tickets::TICKET_BYTES;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Endpoint, Record, UncheckedRecord};
use crate::delegation::Signatory;

const MAGIC: &[u8; 8] = b"keelway@";
const NOTE_PREFIX: &[u8] = b"keelway note to a member 1";
/// Far shorter than any fragment.
const MAX_BYTES: usize = Record::MAX_BYTES + 192;
/// When a node moves, each of thousands of peers sends it a question and an answer at once.
pub(super) const MOST_WAITING_BYTES: usize = 2 << 20;
const LEAST_BYTES: usize = 128;

/// What a note says.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Note {
    /// The sender's key.
    pub from: [u8; 32],
    /// The receiver's key, so that a note can't be shown to another.
    pub to: [u8; 32],
    /// Drawn for each question, and repeated by its answer.
    pub nonce: u64,
    /// Otherwise it is a question.
    pub is_answer: bool,
    /// The sender's present record, unless it does not know its own address.
    pub record: Option<Vec<u8>>,
    /// In an answer: the address and takeover of the last move of the receiver's key that the sender knows.
    pub last_move: Option<(SocketAddr, u64)>,
}

impl Note {
    /// The datagram.
    pub fn sign(&self, own: &Endpoint) -> Vec<u8> {
        let signature = own.signer.sign(&self.signed_text(own.chain_version));
        borsh::to_vec(&(MAGIC, self, signature)).expect("a vector takes any write")
    }

    /// Reads a datagram. The signature is not checked yet. A ticket that the node does not know may follow it.
    pub fn parse(datagram: &[u8]) -> Option<(Self, Signature)> {
        let mut rest = Self::after_magic(datagram)?;
        BorshDeserialize::deserialize(&mut rest)
            .ok()
            .filter(|_| matches!(rest.len(), 0 | TICKET_BYTES))
    }

    /// Whether its sender signed it on `own`'s chain, or a delegate whose delegation holds.
    pub fn is_signed(&self, signature: &Signature, own: &Endpoint) -> bool {
        let record = self.record.as_ref().and_then(|it| UncheckedRecord::parse(it).ok());
        let delegation = record.and_then(|it| it.delegation().copied());
        let by = Signatory { identity: PublicKey(self.from), delegation };
        own.hears(by, &self.signed_text(own.chain_version), signature)
    }

    fn after_magic(datagram: &[u8]) -> Option<&[u8]> {
        (LEAST_BYTES..=MAX_BYTES).contains(&datagram.len()).then(|| datagram.strip_prefix(MAGIC))?
    }

    fn signed_text(&self, chain_version: u16) -> Vec<u8> {
        let note = borsh::to_vec(self).expect("a vector takes any write");
        [NOTE_PREFIX, &chain_version.to_le_bytes(), &note].concat()
    }
}

type Notes = VecDeque<Box<[u8]>>;

/// Holds the notes that the workers have found among the fragments, until the greeter reads them.
#[derive(Default)]
pub struct Mailbox {
    /// Those without a ticket and those with one, each with the sum of their sizes.
    waiting: Mutex<[(Notes, usize); 2]>,
    has_mail: Notify,
}

impl Mailbox {
    /// Returns whether the datagram looks like a note. If so it is kept, unless too many wait.
    #[inline]
    pub fn offer(&self, datagram: &[u8]) -> bool {
        self.offer_with(datagram, false)
    }

    /// The same for a datagram that may have had a ticket.
    #[inline]
    pub fn offer_with(&self, datagram: &[u8], is_ticketed: bool) -> bool {
        Note::after_magic(datagram).inspect(|_| self.keep(datagram, is_ticketed)).is_some()
    }

    /// A note with a ticket takes the room of others.
    fn keep(&self, datagram: &[u8], is_ticketed: bool) {
        let [others, ticketed] = &mut *self.waiting.lock();
        while others.1 + ticketed.1 + datagram.len() > MOST_WAITING_BYTES {
            let Some(dropped) = others.0.pop_back_if(|_| is_ticketed) else { return };
            others.1 -= dropped.len();
        }
        let (notes, bytes) = if is_ticketed { ticketed } else { others };
        notes.push_back(datagram.into());
        *bytes += datagram.len();
        self.has_mail.notify_one();
    }

    /// The next note, and whether it had a ticket. Those that had come first.
    pub(super) async fn next(&self) -> (Box<[u8]>, bool) {
        loop {
            for is_ticketed in [true, false] {
                let (notes, bytes) = &mut self.waiting.lock()[usize::from(is_ticketed)];
                if let Some(note) = notes.pop_front() {
                    *bytes -= note.len();
                    return (note, is_ticketed);
                }
            }
            self.has_mail.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_note_with_a_ticket_goes_ahead_of_a_full_mailbox() {
        let (mailbox, note) = (Mailbox::default(), |fill| [&MAGIC[..], &[fill; 248]].concat());
        (0..=MOST_WAITING_BYTES / 256).for_each(|_| assert!(mailbox.offer(&note(0))));
        mailbox.offer_with(&note(1), true);
        assert_eq!(mailbox.next().await, (note(1).into(), true));
    }
}
