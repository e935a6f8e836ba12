//! A delegation's file, and what a handshake makes of one.

use std::io;
use std::sync::Arc;

use futures_util::FutureExt;
use keelway_peers::net::{Connection, Directory, Endpoint, Membership, Protocol};
use keelway_peers::{Call, Delegation, DelegationError, Grant, Peer, PeerList, Reply};
use keelway_signature::{Keypair, verify_strict};
use tokio::net::TcpListener;

const CHAIN: u16 = 7;
const MEMBER: u8 = 1;
const NODE: u8 = 2;
const PEER: u8 = 3;
const OTHER: u8 = 4;

fn key(seed: u8) -> Keypair {
    Keypair::from_seed([seed; 32])
}

fn grant() -> Grant {
    let (identity, delegate) = (key(MEMBER).public(), key(NODE).public());
    Grant {
        identity,
        delegate,
        chain_version: CHAIN,
        first_slot: 10,
        last_slot: 20,
        issued_unix_ms: 5,
    }
}

fn signed(grant: Grant) -> Delegation {
    grant.sign(&key(MEMBER)).unwrap()
}

fn signed_text(grant: Grant) -> Vec<u8> {
    [&b"keelway delegation to a node 1"[..], &borsh::to_vec(&grant).unwrap()].concat()
}

/// What a key can sign if nothing stops it.
fn signed_unchecked(grant: Grant, by: u8) -> Delegation {
    borsh::from_slice(&borsh::to_vec(&(grant, key(by).sign(&signed_text(grant)))).unwrap()).unwrap()
}

#[test]
fn a_file_reads_the_same_however_an_editor_saves_it() {
    let text = signed(grant()).to_json();
    for saved in [
        text.replace('\n', "\r\n"),
        format!("\u{feff}{text}"),
        format!("\n{text}\n \n"),
        text.trim().into(),
    ] {
        assert_eq!(Delegation::from_json(saved.as_bytes()), Ok(signed_unchecked(grant(), MEMBER)));
    }
}

#[test]
fn a_bad_file_is_refused_by_name() {
    let refusal = |text: &str| Delegation::from_json(text.as_bytes()).unwrap_err().to_string();
    let text = signed(grant()).to_json();
    for (bad, why) in [
        (String::new(), "expected what `keelway delegate` writes"),
        ("[201,202]".into(), "expected what `keelway delegate` writes"),
        (text[..text.len() / 2].into(), "malformed"),
        (text.replace("first_slot", "from_slot"), "unknown field"),
        (text.replace("first_slot", r"a\n\u001b"), "unknown field `a??`"),
        (text.clone() + &" ".repeat(Delegation::MAX_FILE_BYTES), "over 4096 bytes"),
        (text.replace(": 20", ": 21"), "was changed"),
        (signed_unchecked(grant(), NODE).to_json(), "not signed by the identity"),
        (signed_unchecked(Grant { first_slot: 21, ..grant() }, MEMBER).to_json(), "after its last"),
        (
            signed_unchecked(Grant { delegate: grant().identity, ..grant() }, MEMBER).to_json(),
            "the same key",
        ),
    ] {
        assert!(refusal(&bad).contains(why), "{}", refusal(&bad));
    }
    assert_eq!(signed(grant()).check(8), Err(DelegationError::OtherChain(CHAIN, 8)));
}

#[test]
fn the_signature_covers_every_bit_and_holds_for_no_root() {
    let bytes = borsh::to_vec(&signed(grant())).unwrap();
    for bit in 0..8 * bytes.len() {
        let mut changed = bytes.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        let changed: Delegation = borsh::from_slice(&changed).unwrap();
        assert!(changed.check(changed.chain_version).is_err(), "bit {bit}");
    }
    let holds = |text: &[u8]| verify_strict(&grant().identity, text, bytes.last_chunk().unwrap());
    assert!(holds(&signed_text(grant())) && !signed_text(grant()).windows(32).any(holds));
}

fn delegate(own: u8, delegation: Delegation) -> Endpoint {
    Endpoint::new(Arc::new(key(own)), CHAIN).with_delegation(delegation)
}

fn peer_at(tip: Option<u64>) -> Arc<Directory> {
    let list = PeerList::new(
        [MEMBER, PEER].map(|it| Peer::new(key(it).public(), Peer::UNKNOWN, 1)).into(),
    );
    let membership =
        Membership::new(Endpoint::new(Arc::new(key(PEER)), CHAIN), list.unwrap().into());
    let directory = Directory::new(membership, Peer::UNKNOWN).unwrap();
    directory.set_tip(tip);
    directory
}

/// The peer's end, and then the other.
type Ends = (io::Result<Connection>, io::Result<Connection>);

async fn call_from(node: &Endpoint, peer: &Directory) -> Ends {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let stream = node.dial(listener.local_addr().unwrap()).await.unwrap();
    let answer = peer.answer(listener.accept().await.unwrap().0);
    tokio::join!(answer, node.open(stream, peer.identity(), Protocol::Repair))
}

async fn call_to(node: &Endpoint, peer: &Directory, protocol: Protocol) -> Ends {
    let (listener, own) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), peer.endpoint());
    let stream = own.dial(listener.local_addr().unwrap()).await.unwrap();
    let answer = node.answer(listener.accept().await.unwrap().0);
    tokio::join!(own.open(stream, key(MEMBER).public(), protocol), answer)
}

/// Whether the peer takes the node for the member. That must not depend on who calls.
async fn is_taken(node: &Endpoint, peer: &Directory) -> bool {
    let ends = [call_from(node, peer).await.0, call_to(node, peer, Protocol::Repair).await.0];
    let [as_callee, as_caller] = ends.map(|end| end.is_ok_and(|it| it.key == key(MEMBER).public()));
    assert_eq!(as_callee, as_caller);
    as_callee
}

#[tokio::test]
async fn a_handshake_takes_only_the_delegate_on_its_chain() {
    let onward = Grant { delegate: key(OTHER).public(), ..grant() };
    let of_its_own = Grant { identity: key(NODE).public(), ..onward };
    for (own, delegation, holds) in [
        (NODE, signed(grant()), true),
        (OTHER, signed(grant()), false),
        (NODE, signed(Grant { chain_version: 8, ..grant() }), false),
        (OTHER, signed_unchecked(onward, NODE), false),
        (OTHER, signed_unchecked(of_its_own, NODE), false),
    ] {
        assert_eq!(is_taken(&delegate(own, delegation), &peer_at(Some(15))).await, holds);
    }
}

#[tokio::test]
async fn a_delegate_is_taken_in_its_slots_and_by_a_node_without_a_tip() {
    let node = delegate(NODE, signed(grant()));
    for (tip, holds) in
        [(None, true), (Some(9), false), (Some(10), true), (Some(20), true), (Some(21), false)]
    {
        assert_eq!(is_taken(&node, &peer_at(tip)).await, holds, "{tip:?}");
    }
    let as_upstream = async |tip| call_to(&node, &peer_at(Some(tip)), Protocol::Upstream).await.0;
    assert!(as_upstream(9).await.is_ok());
    assert_eq!(
        as_upstream(21).await.err().unwrap().to_string(),
        "its delegation ended with slot 20"
    );
}

#[tokio::test]
async fn a_connection_ends_with_its_delegation_unless_that_was_renewed() {
    let later = Grant { last_slot: 30, issued_unix_ms: 6, ..grant() };
    let to_other = Grant { delegate: key(OTHER).public(), ..later };
    for (next, tip, lasts) in [
        (None, 20, true),
        (None, 21, false),
        (Some((NODE, later)), 21, true),
        (Some((NODE, later)), 31, false),
        (Some((OTHER, to_other)), 15, false),
    ] {
        let peer = peer_at(Some(15));
        let (end, _other_end) = call_from(&delegate(NODE, signed(grant())), &peer).await;
        let (_sender, mut receiver) = end.unwrap().split::<Reply, Call>();
        if let Some((own, grant)) = next {
            assert!(is_taken(&delegate(own, signed(grant)), &peer).await);
        }
        peer.set_tip(Some(tip));
        assert_eq!(receiver.receive().now_or_never().is_none(), lasts, "{next:?} at {tip}");
    }
}

#[tokio::test]
async fn a_newer_delegation_replaces_another_keys_once_it_is_used_in_its_slots() {
    let next = signed(Grant {
        delegate: key(OTHER).public(),
        first_slot: 16,
        issued_unix_ms: 6,
        ..grant()
    });
    let (old, new, peer) = (delegate(NODE, signed(grant())), delegate(OTHER, next), peer_at(None));
    assert!(is_taken(&new, &peer).await && is_taken(&old, &peer).await);
    peer.set_tip(Some(16));
    assert!(!is_taken(&delegate(9, next), &peer).await && is_taken(&old, &peer).await);
    assert!(is_taken(&new, &peer).await && !is_taken(&old, &peer).await);
    assert!(is_taken(&Endpoint::new(Arc::new(key(MEMBER)), CHAIN), &peer).await);
}

#[tokio::test]
async fn the_members_own_key_takes_records_and_nothing_else_from_the_delegate_that_it_replaces() {
    let own = Endpoint::new(Arc::new(key(MEMBER)), CHAIN);
    let list = PeerList::of_one(key(MEMBER).public());
    let member = Directory::new(Membership::new(own.clone(), list.into()), Peer::UNKNOWN).unwrap();
    member.set_tip(Some(15));
    member.take_over(own).unwrap();
    let replaced = delegate(NODE, signed(grant()));
    assert!(!is_taken(&replaced, &member).await);
    assert!(call_to(&replaced, &member, Protocol::Records).await.0.is_ok());
}
