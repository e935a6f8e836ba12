//! Tickets between running nodes: who gets them, and that they hold off a flood.

use std::net::UdpSocket;
use std::sync::Arc;
use std::time::SystemTime;

use keelway_fragment::{Fragment, offset};
use keelway_node::proto::FloodStatus;
use keelway_relay::Probe;
use keelway_tickets::{Circle, Keyring, Party, TICKET_BYTES, TicketSecret};

use crate::rig::{Block, CHAIN, PATIENCE, Rig, TIP, key, until};

impl Rig {
    fn flood(&self, node: usize) -> FloodStatus {
        self.nodes[&node].status().flood.unwrap()
    }

    /// A node's own key counts, since a spare may have it too.
    async fn until_all_know(&self, keys: u32) {
        let knows = |&node: &usize| self.flood(node).ticket_holders >= keys;
        until("all have each other's ticket keys", || self.nodes.keys().all(knows)).await;
    }

    /// Has node 0 lead a block, and waits until `node` has had a set's worth of it with tickets.
    async fn gets_tickets(&self, node: usize, slot: u64) {
        let fragments = || {
            let status = self.nodes[&node].status();
            status.flood.unwrap().ticketed_packets as i64 - status.outcomes["probe"] as i64
        };
        let before = fragments();
        self.nodes[&0].submit_fragments(Block::new(slot, 8, 0).fragments()).await.unwrap();
        until("fragments come with tickets", || fragments() >= before + 64).await;
    }

    fn ticket(&self, from: usize, to: usize) -> [u8; TICKET_BYTES] {
        let (keyring, secret, address) =
            (Keyring::default(), TicketSecret::of(&key(to)), self.address(to));
        let party =
            Party { identity: secret.identity(), ticket_key: secret.key(), address: Some(address) };
        let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap();
        keyring.set((&key(from), CHAIN), Circle::Members, vec![party], unix);
        keyring.book().ticket_for(address).unwrap().0
    }
}

/// Each has a signature of its own, so each costs a check.
fn forgeries() -> impl Iterator<Item = Vec<u8>> {
    let mut bytes = Block::new(TIP - 1, 1, 0).fragments()[0].to_vec();
    (1u32..).map(move |number| {
        bytes[offset::VARIANT - 32..][..4].copy_from_slice(&number.to_le_bytes());
        bytes.clone()
    })
}

#[tokio::test]
async fn members_and_spares_get_tickets_also_after_a_takeover() {
    let mut rig = Rig::with_spare().await;
    rig.until_all_know(3).await;
    until("the primary has its spare's key", || rig.flood(2).ticket_holders == 4).await;
    for node in 0..4 {
        rig.gets_tickets(node, TIP + node as u64).await;
    }
    rig.stop(2);
    rig.force_takeover(3, 2);
    rig.until_moved(&[0, 1], 1).await;
    rig.gets_tickets(3, TIP + 4).await;
}

#[tokio::test]
async fn a_listed_member_honours_tickets_after_a_restart_before_it_meets_any_peer() {
    let mut rig = Rig::running(3).await;
    rig.until_all_know(3).await;
    (0..3).for_each(|node| rig.stop(node));
    rig.start(1);
    rig.socket().send_to(&[&[0; 100][..], &rig.ticket(2, 1)].concat(), rig.address(1)).unwrap();
    until("the ticket is counted", || rig.flood(1).ticketed_packets == 1).await;
}

/// Node 1 turns into a socket that answers probes as a node without the asker's record does, by sending their last bytes back.
#[tokio::test]
async fn a_member_that_goes_back_to_0_6_gets_probes_of_64_bytes_and_soon_no_tickets() {
    let mut rig = Rig::running(2).await;
    rig.until_all_know(2).await;
    // A probe that was answered before the records had met stops the tickets until one comes back.
    until("the leader has had a ticket", || rig.flood(0).ticketed_packets > 0).await;
    rig.gets_tickets(1, TIP - 100).await;
    rig.stop(1);
    let (old, mut buffer) = (UdpSocket::bind(rig.address(1)).unwrap(), [0; 1500]);
    old.set_read_timeout(Some(PATIENCE)).unwrap();
    for slot in TIP - 99..TIP {
        loop {
            let length = old.recv(&mut buffer).unwrap();
            if let Some(probe) = Probe::parse(&buffer[..length]) {
                let answer = probe.answer(&key(1).public()).unwrap().to_bytes();
                old.send_to(&[&answer[..48], &buffer[48..64]].concat(), rig.address(0)).unwrap();
                break;
            } else if Fragment::parse(&buffer[..length], CHAIN)
                .is_ok_and(|it| it.bytes().len() == length)
            {
                return;
            }
        }
        rig.nodes[&0].submit_fragments(Block::new(slot, 1, 0).fragments()).await.unwrap();
    }
    panic!("all fragments had tickets");
}

#[tokio::test]
async fn forgeries_under_a_stolen_ticket_suspend_it_and_cost_no_block() {
    let rig = Rig::running(3).await;
    rig.until_all_know(3).await;
    for forgery in forgeries().take(8) {
        rig.socket().send_to(&[&forgery[..], &rig.ticket(2, 1)].concat(), rig.address(1)).unwrap();
    }
    until("it is suspended", || rig.flood(1).suspensions == 1).await;
    rig.gets_tickets(1, TIP).await;
    rig.all_deliver(&Block::new(TIP, 8, 0)).await;
    assert_eq!([0, 1, 2].map(|node| rig.flood(node).suspensions), [0, 1, 0]);
    assert_eq!(rig.nodes[&1].status().conflicts.values().sum::<u64>(), 0);
}

#[tokio::test]
async fn a_flood_that_overflows_a_members_port_costs_it_no_ticketed_packet() {
    use nix::sys::socket::{setsockopt, sockopt};
    let rig = Rig::running(3).await;
    rig.until_all_know(3).await;
    let test = Arc::new(());
    for _ in 0..3 {
        let (socket, to, test) = (rig.socket(), rig.address(1), Arc::downgrade(&test));
        let train = Vec::from_iter(forgeries().take(50));
        setsockopt(&socket, sockopt::UdpGsoSegment, &(train[0].len() as i32)).unwrap();
        let train = train.concat();
        std::thread::spawn(move || {
            while test.strong_count() > 0 {
                _ = socket.send_to(&train, to);
            }
        });
    }
    until("the port overflows", || rig.flood(1).open_drops > 0 && rig.flood(1).is_flooded).await;
    for slot in TIP..TIP + 4 {
        rig.gets_tickets(1, slot).await;
        rig.all_deliver(&Block::new(slot, 8, 0)).await;
    }
    assert_eq!((rig.flood(1).ticketed_drops, rig.flood(1).suspensions), (0, 0));
}
