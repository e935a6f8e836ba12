//! A keyring, with any ticket keys from peers and any datagram.
#![no_main]

use std::time::Duration;

use keelway_fragment::{Keypair, PublicKey};
use keelway_tickets::{Circle, Keyring, Party, Ticket};

/// A name and a ticket key.
type Peer = (u8, [u8; 32]);

libfuzzer_sys::fuzz_target!(|input: ([Peer; 2], u32, &[u8])| {
    let (peers, unix_s, datagram) = input;
    let (keyring, address) = (Keyring::default(), ([192, 0, 2, 1], 1).into());
    let parties = peers.map(|(name, ticket_key)| Party {
        identity: PublicKey([name; 32]),
        ticket_key,
        address: Some(address),
    });
    let (own, unix) = (Keypair::from_seed([1; 32]), Duration::from_secs(unix_s.into()));
    keyring.set((&own, 7), Circle::Members, parties.into(), unix);
    let book = keyring.book();
    // Neither a guess nor the node's own ticket, sent back, is honoured.
    for ticket in Ticket::at_end_of(datagram).iter().chain(book.ticket_for(address)) {
        assert!(book.holder(ticket).is_none());
    }
    assert_eq!(book.prefixes().is_empty(), book.ticket_for(address).is_none());
});
