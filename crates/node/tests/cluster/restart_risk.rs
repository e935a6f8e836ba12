//! What the status says of a restart, on a node that reads its keys from files.

use std::sync::Arc;

use keelway_client::Client;
use keelway_node::{Grant, Host, Node, Schedule, Settings};
use parking_lot::Mutex;

use crate::rig::{Block, CHAIN, Rig, TIP, key, until};

/// Bug 3023.
#[tokio::test]
async fn a_restart_is_not_safe_while_the_config_lacks_the_delegation_of_a_takeover() {
    let (rig, [own, taken, next]) = (Rig::new(1), [1, 2, 3]);
    let [identity, file, data_dir] = ["key", "grant", "data"].map(|it| rig.folder.path().join(it));
    key(own).write_new(&identity).unwrap();
    let delegate = |to| {
        let grant = Grant {
            identity: key(0).public(),
            delegate: key(to).public(),
            chain_version: CHAIN,
            first_slot: 0,
            last_slot: 2 * TIP,
            issued_unix_ms: 10,
        };
        std::fs::write(&file, grant.sign(&key(0)).unwrap().to_json()).unwrap();
    };
    delegate(taken);
    let settings = Settings {
        listen: rig.address(1),
        data_dir,
        identity: Some(identity),
        delegation: Some(file.clone()),
        primary: Some(key(0).public()),
        ..rig.settings.clone()
    };
    let client = Client::for_data_dir(&settings.data_dir);
    let config = Arc::new(Mutex::new(settings.clone()));
    let source = config.clone();
    let host = Host {
        settings: Some(Arc::new(move || Ok(source.lock().clone()))),
        schedule: Some(Schedule::from_leaders((0..TIP * 2).map(|slot| (slot, key(9).public())))),
        ..Host::default()
    };
    let node = Node::start_with(settings, host).unwrap();
    node.set_tip(Some(TIP));
    client.force_identity(key(taken).seed()).await.unwrap();
    let warns = || node.status().restart_risk.contains("`delegation`");
    assert!(!warns());

    delegate(next);
    until("it warns of the file", warns).await;
    delegate(taken);
    until("it warns no more", || !warns()).await;
    config.lock().delegation = None;
    until("it warns of the setting", warns).await;
}

/// Bug 12006.
#[tokio::test]
async fn a_restart_is_not_safe_beside_a_peer_whose_disk_is_full() {
    let rig = Rig::running(2).await;
    let risk = || rig.nodes[&1].status().restart_risk;
    until("it is safe", || risk().is_empty()).await;
    rig.disks[0].set_capacity(Some(rig.disks[0].used_bytes()));
    rig.nodes[&1].submit_fragments(Block::new(TIP, 1, 0).fragments()).await.unwrap();
    until("it is not", || risk().contains("no peer could give it")).await;
    rig.disks[0].set_capacity(None);
    until("it is safe again", || risk().is_empty()).await;
}
