//! Which tickets two keyrings give and honour.

use std::net::SocketAddr;
use std::time::Duration;

use keelway_signature::{Keypair, PublicKey};
use keelway_tickets::Direction::{Incoming, Outgoing};
use keelway_tickets::{Circle, Keyring, Party, Ticket, TicketSecret};

pub const START: Duration = Duration::from_secs(1_800_000_000);

fn keypair(node: u16) -> Keypair {
    Keypair::from_seed(std::array::from_fn(|at| node.to_le_bytes()[at % 2]))
}

pub fn key(node: u16) -> PublicKey {
    keypair(node).public()
}

fn address(node: u16) -> SocketAddr {
    ([192, 0, 2, 1], node).into()
}

fn set(keyring: &Keyring, own: u16, circle: Circle, peers: &[u16]) {
    let party = |&node: &u16| Party {
        identity: key(node),
        ticket_key: TicketSecret::of(&keypair(node)).key(),
        address: Some(address(node)),
    };
    keyring.set((&keypair(own), 7), circle, peers.iter().map(party).collect(), START);
}

pub fn keyring(own: u16, peers: &[u16]) -> Keyring {
    let keyring = Keyring::default();
    set(&keyring, own, Circle::Members, peers);
    keyring
}

pub fn ticket(from: &Keyring, to: u16) -> Ticket {
    *from.book().ticket_for(address(to)).unwrap()
}

/// Has `keyring` receive the ticket.
fn show(keyring: &Keyring, ticket: Ticket) -> Option<PublicKey> {
    keyring.book().holder(&ticket).inspect(|it| it.note_ticket()).map(|it| it.identity)
}

#[test]
fn a_ticket_holds_only_from_its_sender_to_its_receiver() {
    let [one, two, three] = [1, 2, 3].map(|own| keyring(own, &[1, 2, 3]));
    let holders = [&one, &two, &three].map(|it| show(it, ticket(&one, 2)));
    assert_eq!(holders, [None, Some(key(1)), None]);
    assert!(one.book().ticket_for(address(4)).is_none());
    set(&two, 2, Circle::Observers, &[4]);
    assert_eq!(show(&keyring(4, &[2]), ticket(&two, 4)), Some(key(2)));
    assert_eq!(show(&two, ticket(&keyring(4, &[2]), 2)), None);
}

#[test]
fn tickets_change_hourly_with_no_gap_between_clocks_that_differ_by_two_minutes() {
    let (one, two) = (keyring(1, &[2]), keyring(2, &[1]));
    let (first, skew) = (ticket(&one, 2), Duration::from_secs(120));
    for now in (0..400).map(|step| START + step * Duration::from_secs(10)) {
        two.renew(now);
        for senders_time in [now - skew, now + skew] {
            one.renew(senders_time);
            assert_eq!(show(&two, ticket(&one, 2)), Some(key(1)));
        }
    }
    assert_eq!(show(&two, first), None);
}

#[test]
fn a_change_of_keys_leaves_no_gap_in_either_direction() {
    let (node, peer) = (keyring(1, &[2]), keyring(2, &[1]));
    show(&node, ticket(&peer, 1)).unwrap();
    set(&node, 3, Circle::Members, &[2]);
    assert_eq!(show(&peer, ticket(&node, 2)), Some(key(1)));
    let old = ticket(&peer, 1);
    assert_eq!(show(&node, old), Some(key(2)));

    set(&peer, 2, Circle::Members, &[3]);
    assert_eq!(show(&node, ticket(&peer, 3)), Some(key(2)));
    assert_eq!(show(&peer, ticket(&node, 2)), Some(key(3)));
    node.renew(START + Duration::from_secs(61));
    assert_eq!(show(&node, old), None);
}

#[test]
fn a_demoted_primary_honours_the_tickets_of_the_spare_that_took_its_key() {
    let (primary, spare) = (keyring(1, &[2]), keyring(2, &[1]));
    show(&spare, ticket(&primary, 2)).unwrap();
    set(&spare, 1, Circle::Members, &[1]);
    set(&primary, 1, Circle::Members, &[1]);
    assert_eq!(show(&primary, ticket(&spare, 1)), Some(key(1)));
}

#[test]
fn a_peer_that_answers_plainly_gets_no_ticket_or_keyed_permit_until_it_sends_a_ticket() {
    let (one, two) = (keyring(1, &[2]), keyring(2, &[1]));
    let gets = || (one.book().ticket_for(address(2)).is_some(), one.permit_key(&key(2), Outgoing));
    let permit_key = Some(two.permit_key(&key(1), Incoming).unwrap());
    assert_eq!(gets(), (true, permit_key));
    one.book().pair(&key(2)).unwrap().note_plain_answer();
    assert_eq!(gets(), (false, None));
    show(&one, ticket(&two, 1)).unwrap();
    assert_eq!(gets(), (true, permit_key));
}

#[test]
fn the_senders_that_bring_least_for_their_packets_are_shed_however_much_others_send() {
    let book = keyring(1, &[2, 3, 4, 5]).book();
    let conduct = |node| &book.pair(&key(node)).unwrap().conduct;
    // A large relay, a small one, one that also floods, and an idle member.
    for (node, samples, accepted) in [(2, 1000, 4000), (3, 10, 30), (4, 500, 40), (5, 0, 0)] {
        (0..samples).for_each(|_| assert!(!conduct(node).note_sample(false, Duration::ZERO)));
        (0..accepted).for_each(|_| conduct(node).note_accepted());
    }
    assert_eq!(book.shed(0.3, Duration::ZERO), 1);
    assert!(conduct(4).is_suspended());
}

#[test]
fn a_new_ticket_key_does_not_end_a_suspension() {
    let node = keyring(1, &[2]);
    while !node.book().pair(&key(2)).unwrap().conduct.note_forgery(Duration::ZERO) {}
    let party =
        Party { identity: key(2), ticket_key: TicketSecret::of(&keypair(9)).key(), address: None };
    node.set((&keypair(1), 7), Circle::Members, vec![party], START);
    assert!(node.book().prefixes().is_empty());
}

#[test]
fn an_observer_that_arrives_during_a_change_of_keys_does_not_undo_it() {
    let node = keyring(1, &[2]);
    set(&node, 3, Circle::Members, &[2]);
    set(&node, 1, Circle::Observers, &[4]);
    for peer in [2, 4] {
        assert_eq!(show(&keyring(peer, &[1, 3]), ticket(&node, peer)), Some(key(3)));
    }
}

#[test]
fn observers_come_and_go_without_the_members_tickets_being_made_anew() {
    let node = keyring(1, &[2]);
    let before = node.book();
    for observers in [&[4][..], &[]] {
        set(&node, 1, Circle::Observers, observers);
        let after = node.book();
        assert_eq!(after.ticket_for(address(4)).is_some(), !observers.is_empty());
        let [old, new] = [&before, &after].map(|it| it.ticket_for(address(2)).unwrap());
        assert!(std::ptr::eq(old, new));
    }
}
