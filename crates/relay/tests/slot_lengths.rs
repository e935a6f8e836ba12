//! What the relay does in the same time, and alike, at any slot length.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::SetKey;
use keelway_intake::{Origin, RelaySource, Relayed};
use keelway_peers::{Peer, PeerList};
use keelway_relay::{Probe, Relay, Routes, Slots};
use keelway_signature::{Keypair, PublicKey};
use keelway_types::SlotLength;

const TIP: u64 = 100;

fn key(node: u8) -> Keypair {
    Keypair::from_seed([node; 32])
}

/// Those of node 0, among equal members of which node 1 is at `second`.
fn routes(members: u8, second: SocketAddr, slot_ms: u64) -> Routes {
    let address = |node| SocketAddr::new(second.ip(), second.port() ^ u16::from(node) ^ 1);
    let peers = (0..members).map(|node| Peer::new(key(node).public(), address(node), 1));
    let list = Arc::new(PeerList::new(peers.collect()).unwrap());
    let timing = SlotLength::from_ms(slot_ms).unwrap().into();
    Routes::new(Some((list, key(0).public())), Vec::new()).with_timing(timing)
}

/// Node 0 leads only this slot.
#[derive(Clone)]
struct OwnSlot(u64);

impl Slots for OwnSlot {
    fn tip(&self) -> u64 {
        TIP
    }

    fn leader(&self, slot: u64) -> Option<PublicKey> {
        Some(key(u8::from(slot != self.0)).public())
    }

    fn is_catching_up(&self) -> bool {
        false
    }
}

#[test]
fn a_leader_of_short_slots_probes_in_time_to_find_a_relay_dead() {
    let member = UdpSocket::bind("127.0.0.1:0").unwrap();
    member.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    let address = member.local_addr().unwrap();
    let routes = routes(2, address, 100).probing();
    let _relay = Relay::start(routes, 1, address.ip(), OwnSlot(TIP + 12), Arc::default()).unwrap();
    let mut datagram = [0; 100];
    let length = member.recv(&mut datagram).expect("a probe");
    assert_eq!(Probe::parse(&datagram[..length]).unwrap().sender(), key(0).public());
}

#[test]
fn repaired_fragments_go_down_the_same_tree_for_the_same_time() {
    let sent = |slot_ms, slots_behind: u64| {
        let (routes, mut to) = (routes(8, ([127, 0, 0, 1], 9000).into(), slot_ms), Vec::new());
        for position in 0..64 {
            let key = SetKey { slot: TIP, index: 0 };
            let source = RelaySource::Arrived(Origin::Repair);
            let it = Relayed {
                key,
                position,
                bytes: Default::default(),
                signer: PublicKey([0; 32]),
                source,
                permit: None,
                packets: 1,
            };
            routes.addresses(&it, true, TIP + slots_behind, &mut to);
        }
        to
    };
    for (slot_ms, fresh_slots) in [(100, 32), (200, 16), (400, 8), (2000, 2)] {
        assert!(sent(slot_ms, fresh_slots) == sent(400, 0) && sent(400, 0).len() >= 64);
        assert_eq!(sent(slot_ms, fresh_slots + 1), [], "{slot_ms} ms");
    }
}
