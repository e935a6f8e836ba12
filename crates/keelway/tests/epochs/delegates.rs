//! Node processes that never see their validator's key.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use bytes::Bytes;
use keelway_client::proto::SetEpochRequest;
use keelway_client::{Client, NodeStatus};
use keelway_fragment::{BlockEncoder, BlockPlan, Root, Shape};
use tempfile::TempDir;

use crate::rig::key;
use crate::support::member::{own_address, until};
use crate::support::{Running, keelway};

const MEMBERS: u64 = 4;
const PATIENCE: Duration = Duration::from_secs(50);
const TIP: u64 = 100;

/// Whether the command passed, and all that it printed.
fn run(folder: &Path, words: &str) -> (bool, String) {
    let output = keelway(folder, words.split_whitespace()).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

/// Runs `keelway delegate` where the validator's key is, and copies the file to the node's folder.
fn delegate(member: u64, last_slot: u64, folder: &Path) {
    let (vault, own) = (tempfile::tempdir().unwrap(), key(100 + member).public());
    key(member).write_new(vault.path().join("key.json")).unwrap();
    let words = format!(
        "delegate --identity key.json --to {own} --chain-version 7 --last-slot {last_slot}"
    );
    let (passed, said) = run(vault.path(), &format!("{words} key.json"));
    assert!(!passed && said.contains("is no delegation"), "{said}");
    assert!(run(vault.path(), &format!("{words} out")).0);
    std::fs::copy(vault.path().join("out"), folder.join("delegation.json")).unwrap();
}

struct Delegate {
    _process: Running,
    client: Client,
    flags: String,
    folder: TempDir,
}

impl Delegate {
    async fn start(machine: u8, member: u64) -> Self {
        let folder = tempfile::tempdir().unwrap();
        key(100 + member).write_new(folder.path().join("own.json")).unwrap();
        delegate(member, if member == 1 { 2 * TIP } else { 9 * TIP }, folder.path());
        let flags = format!(
            "--identity own.json --delegation delegation.json --entrypoint {} --listen {} --tip host \
             --chain-version 7 --genesis-unix-ms 0 --data-dir data --owners 1 --log-limit 64MiB",
            own_address(1),
            own_address(machine)
        );
        let mut command = keelway(folder.path(), ["run"]);
        let process =
            Running(command.args(flags.split(' ')).stderr(Stdio::null()).spawn().unwrap());
        let client = Client::for_data_dir(folder.path().join("data"));
        let keys = Vec::from_iter((0..MEMBERS).map(|it| key(it).public().0));
        let epoch = SetEpochRequest::new(
            0,
            keys.iter().copied().cycle().take(1000),
            keys.iter().map(|it| (*it, 1)),
        );
        until(async || client.set_epoch(epoch.clone()).await.is_ok()).await;
        client.set_tip(Some(TIP)).await.unwrap();
        Self { _process: process, client, flags, folder }
    }

    async fn until(&self, holds: impl Fn(NodeStatus) -> bool) {
        let wait = until(async || self.client.status().await.is_ok_and(&holds));
        let has_held = tokio::time::timeout(PATIENCE, wait).await.is_ok();
        assert!(has_held, "{:?}", self.client.status().await);
    }

    async fn until_member(&self) {
        let has_met_all = |it: &NodeStatus| u64::from(it.flood.unwrap().ticket_holders) == MEMBERS;
        self.until(|it| it.ready && has_met_all(&it) && it.member.unwrap().role == "member").await;
    }

    /// Checks that its own log has the blocks from the first slot to this one.
    async fn has_blocks_to(&self, last: u64) {
        self.until(|it| it.blocks > last - TIP).await;
        for slot in TIP..=last {
            let fetched = self.client.fetch_block(slot, block(slot).1).await.unwrap();
            assert!(fetched.pieces.concat() == bytes_of(slot));
        }
    }

    /// What `status` and `doctor` each find of the delegation.
    fn findings(&self) -> [Option<String>; 2] {
        ["status --data-dir data".into(), format!("doctor {}", self.flags)].map(|words| {
            run(self.folder.path(), &words)
                .1
                .lines()
                .find(|it| it.contains(" delegation: "))
                .map(Into::into)
        })
    }
}

fn bytes_of(slot: u64) -> Vec<u8> {
    slot.to_le_bytes().repeat(20_000)
}

fn block(slot: u64) -> (Vec<Bytes>, Root) {
    let plan = BlockPlan { chain_version: 7, slot, parent_offset: 50, parent_id: [9; 32] };
    let sets = Vec::from_iter(BlockEncoder::new(plan).finish(
        &key(slot % MEMBERS),
        Shape::STANDARD,
        &bytes_of(slot),
    ));
    let id = sets.last().unwrap().root;
    (sets.into_iter().flat_map(|set| set.fragments).map(Into::into).collect(), id)
}

#[tokio::test]
async fn delegates_join_lead_relay_repair_move_catch_up_and_renew() {
    let mut nodes = BTreeMap::new();
    for member in 0..MEMBERS {
        nodes.insert(member, Delegate::start(member as u8 + 1, member).await);
    }
    let lead = async |nodes: &BTreeMap<u64, Delegate>, slots: std::ops::Range<u64>| {
        for node in nodes.values() {
            node.until_member().await;
        }
        for slot in slots.clone() {
            nodes[&(slot % MEMBERS)].client.submit_fragments(&block(slot).0).await.unwrap();
        }
        for (member, node) in nodes {
            node.has_blocks_to(slots.end - 1).await;
            let identity = key(*member).public().to_string();
            node.until(|it| it.relay.unwrap().packets > 0 && it.identity == identity).await;
        }
    };
    lead(&nodes, TIP..TIP + 4).await;

    // One node gets this block, and relays only its own quarter, so another must repair it.
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    until(async || {
        block(TIP + 4).0.iter().for_each(|it| _ = socket.send_to(it, own_address(3)));
        nodes[&2].client.status().await.unwrap().blocks == 5
    })
    .await;
    let mut repaired = 0;
    for node in nodes.values() {
        node.has_blocks_to(TIP + 4).await;
        repaired += node.client.status().await.unwrap().peers.unwrap().repair_fragments_received;
    }
    assert!(repaired > 0);

    nodes.remove(&1);
    nodes.insert(1, Delegate::start(9, 1).await);
    for member in [0, 2, 3] {
        let is_at_new =
            |it: &keelway_client::proto::PeerReport| it.address == own_address(9).to_string();
        nodes[&member].until(|it| it.peer_reports.iter().any(is_at_new)).await;
    }
    lead(&nodes, TIP + 5..TIP + 9).await;

    let (node, warning) = (&nodes[&1], "WARN  delegation: it ends with slot 200, in 40 s");
    assert_eq!(node.findings(), [Some(warning.into()), Some(warning.into())]);
    node.client.set_tip(Some(2 * TIP + 1)).await.unwrap();
    node.until(|it| it.member.unwrap().role == "joining").await;
    let failure = "FAIL  delegation: it ended with slot 200";
    assert_eq!(node.findings(), [Some(failure.into()), Some(failure.into())]);
    delegate(1, u64::MAX, node.folder.path());
    let (passed, said) = run(node.folder.path(), "reload --data-dir data");
    assert!(passed && !said.contains("not reloaded"), "{said}");
    assert!(node.findings().iter().flatten().all(|it| it.starts_with("ok")));
    node.until_member().await;
}
