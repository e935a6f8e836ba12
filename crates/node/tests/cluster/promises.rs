//! Promises that span a restart, the peers and the identity key.

use std::sync::Arc;

use keelway_node::proto::Kind;
use keelway_node::{Keypair, Settings};
use keelway_peers::net::Endpoint;
use keelway_signature::{PublicKey, Signature, Signer};
use keelway_types::{ConflictKind, verify_proof};
use parking_lot::Mutex;
use tokio::net::TcpListener;

use crate::rig::{Block, CHAIN, Rig, TIP, events_until, key, until};

#[tokio::test]
async fn a_stored_proof_reaches_consumers_and_peers_after_a_restart() {
    for is_clean in [true, false] {
        let mut rig = Rig::new(2);
        let slot = TIP - 100;
        let alone = rig.try_start(0, Settings { peers: None, ..rig.settings.clone() }).unwrap();
        alone.set_tip(Some(TIP));
        // No set is whole, so the proof is all that can show the peer the conflict.
        let evidence = [0, 1].map(|version| Block::new(slot, 1, version).fragments().remove(0));
        alone.submit_fragments(evidence.to_vec()).await.unwrap();
        events_until(&alone, |kind| matches!(kind, Kind::Conflict(_))).await;
        let before_the_stop = rig.disks[0].snapshot();
        alone.stop().unwrap();
        if !is_clean {
            rig.disks[0].rollback(&before_the_stop);
        }

        (0..2).for_each(|node| rig.start(node));
        rig.until_ready().await;
        let schedule = keelway_node::Schedule::from_leaders([(slot, key(0).public())]);
        for node in rig.nodes.values() {
            let events = events_until(node, |kind| matches!(kind, Kind::Conflict(_))).await;
            let proof = events.iter().find_map(|kind| match kind {
                Kind::Conflict(conflict) => Some(&conflict.proof),
                _ => None,
            });
            verify_proof(ConflictKind::Equivocation, slot, proof.unwrap(), &schedule, CHAIN)
                .unwrap();
        }
    }
}

#[tokio::test]
async fn every_kind_of_hole_is_repaired_behind_newer_complete_blocks() {
    let mut rig = Rig::new(2);
    let blocks = |slots: std::ops::Range<u64>| slots.map(|slot| Block::new(TIP - 140 + slot, 3, 0));
    let whole: Vec<_> = blocks(0..8).collect();
    let mut holed: Vec<_> = blocks(0..8).collect();
    // Each of the 7 ways to lack some of three sets, and then a complete block.
    for (kept, block) in holed.iter_mut().enumerate() {
        let mut bits = (0..3).map(|bit| kept >> bit & 1 == 1);
        block.sets.retain(|_| bits.next().unwrap());
    }
    rig.preload(0, &whole.iter().collect::<Vec<_>>()).await;
    rig.preload(1, &holed.iter().collect::<Vec<_>>()).await;
    (0..2).for_each(|node| rig.start(node));
    rig.until_ready().await;
    for block in &whole {
        rig.all_deliver(block).await;
    }
    assert_eq!(rig.nodes[&1].status().recoveries, 12, "only the missing sets");
}

#[tokio::test]
async fn the_hosts_fragments_are_checked_like_any_others() {
    let rig = Rig::running(2).await;
    let block = Block::new(TIP, 1, 0);
    let spoil = |fragment: bytes::Bytes| {
        let mut forged = fragment.to_vec();
        forged[200] ^= 1;
        forged.into()
    };
    let forged = block.fragments().into_iter().map(spoil).collect();
    let refusal = rig.nodes[&0].submit_fragments(forged).await.unwrap_err();
    assert_eq!(refusal.name(), "invalid");
    rig.nodes[&0].submit_fragments(block.fragments()).await.unwrap();
    rig.all_deliver(&block).await;
    let refused = |node| {
        let outcomes = rig.nodes[&node].status().outcomes;
        outcomes["bad_signature"] + outcomes["bad_proof"]
    };
    assert_eq!((refused(0), refused(1)), (0, 0));
}

#[tokio::test]
async fn a_node_of_another_chain_says_why_no_peer_will_do() {
    let mut rig = Rig::new(2);
    rig.start(0);
    rig.settings.chain_version += 1;
    rig.start(1);
    let says_why = || rig.nodes[&1].readiness().unwrap_err().contains("another chain version");
    until("it says why", says_why).await;
}

#[tokio::test]
async fn a_node_says_that_its_peers_speak_an_older_protocol() {
    let mut rig = Rig::new(2);
    let listener = TcpListener::bind(rig.address(1)).await.unwrap();
    let old = Endpoint::speaking(2..=2, Arc::new(key(1)), CHAIN);
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let _ = old.answer(stream).await;
        }
    });
    rig.start(0);
    let says_why = || rig.nodes[&0].readiness().unwrap_err().contains("much older");
    until("it says why", says_why).await;
}

#[tokio::test]
async fn a_release_without_seats_is_cut_off_once_the_chain_has_several() {
    let mut rig = Rig::new(2);
    let changes = ["1".into(), format!("16@{}", 2 * TIP)];
    rig.settings.proposers = changes.map(|it| it.parse().unwrap()).into();
    rig.start(0);
    let old = Endpoint::speaking(3..=3, Arc::new(key(1)), CHAIN);
    let (_sender, mut receiver) = old.connect(key(0).public(), rig.address(0)).await.unwrap();

    rig.nodes[&0].set_tip(Some(2 * TIP));
    let ended = tokio::time::timeout(crate::PATIENCE, receiver.receive()).await;
    assert!(ended.unwrap().is_err());
    let refusal = old.connect(key(0).public(), rig.address(0)).await.err().unwrap();
    assert!(refusal.to_string().contains("newer release"), "{refusal}");
    let new = Endpoint::new(Arc::new(key(1)), CHAIN);
    new.connect(key(0).public(), rig.address(0)).await.unwrap();
}

/// Keeps all that it is asked to sign.
struct RecordingSigner(Keypair, Mutex<Vec<Vec<u8>>>);

impl Signer for RecordingSigner {
    fn public(&self) -> PublicKey {
        self.0.public()
    }

    fn sign(&self, message: &[u8]) -> Signature {
        self.1.lock().push(message.to_vec());
        self.0.sign(message)
    }
}

#[tokio::test]
async fn a_handshake_signs_nothing_that_could_pass_as_a_root() {
    let signers = [0, 1].map(|node| Arc::new(RecordingSigner(key(node), Mutex::default())));
    let [client, server] = signers.clone().map(|signer| Endpoint::new(signer, CHAIN));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let connecting = client.connect(key(1).public(), listener.local_addr().unwrap());
    let accepting = async { server.accept(listener.accept().await.unwrap().0).await };
    let (connected, accepted) = tokio::join!(connecting, accepting);
    assert!(connected.is_ok() && accepted.is_ok());
    for signer in signers {
        let signed = signer.1.lock();
        assert!(!signed.is_empty());
        assert!(signed.iter().all(|message| message.starts_with(&[b' '; 64])));
    }
}

#[tokio::test]
async fn an_embedded_node_catches_no_signal() {
    let _rig = Rig::running(2).await;
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigCgt:")).unwrap();
    let caught = u64::from_str_radix(mask.trim(), 16).unwrap();
    // Rust's runtime catches these two to report a stack overflow. The C library has some above 31.
    let others = (1..32).filter(|signal| ![libc::SIGSEGV, libc::SIGBUS].contains(signal));
    assert_eq!(others.filter(|signal| caught >> (signal - 1) & 1 == 1).count(), 0, "{mask}");
}
