//! Node processes that have a key, one address and a source of epochs, and no other file.

#[path = "../../examples/epoch_host.rs"]
#[expect(dead_code, reason = "its main")]
mod validator;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::process::Stdio;
use std::rc::Rc;

use keelway_client::proto::{EpochStatus, SetEpochRequest};
use keelway_client::{Client, Kind, NodeStatus, Start};
use keelway_fragment::Root;
use tempfile::TempDir;
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use validator::{Chain, EPOCH_SLOTS, tell, validate};

use crate::mock_rpc::{Fault, MockRpc};
use crate::rig::key;
use crate::support::member::{own_address, until};
use crate::support::{Running, keelway};

struct Member {
    _process: Running,
    client: Client,
    flags: String,
    folder: TempDir,
}

impl Member {
    /// Its entrypoint is machine 1.
    fn start(machine: u8, identity: u64, epochs_by: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        key(identity).write_new(folder.path().join("key.json")).unwrap();
        let flags = format!(
            "--identity key.json --entrypoint {} {epochs_by} --listen {} --data-dir data \
             --owners 1 --log-limit 64MiB",
            own_address(1),
            own_address(machine)
        );
        let mut command = keelway(folder.path(), ["run"]);
        let process = command.args(flags.split(' ')).stderr(Stdio::null()).spawn().unwrap();
        let client = Client::for_data_dir(folder.path().join("data"));
        Self { _process: Running(process), client, flags, folder }
    }

    async fn until(&self, holds: impl Fn(&NodeStatus) -> bool) -> NodeStatus {
        until(async || self.client.status().await.is_ok_and(|it| holds(&it))).await;
        self.client.status().await.unwrap()
    }

    fn output_of(&self, words: &str) -> String {
        let output = keelway(self.folder.path(), words.split(' ')).output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    }
}

fn has_settled_among(status: &NodeStatus, others: u32) -> bool {
    status.ready
        && status.member.as_ref().is_some_and(|it| it.role == "member")
        && status.peers.is_some_and(|it| it.listed == others)
}

#[tokio::test]
async fn members_agree_on_the_tree_whether_or_not_their_rpc_has_exact_stakes() {
    let rpcs = [true, false].map(|has_exact_stakes| {
        let rpc = MockRpc::at(300);
        rpc.state().has_exact_stakes = has_exact_stakes;
        rpc
    });
    let start = |it: u8| {
        Member::start(it, it.into(), &format!("{} --slot-ms 400", rpcs[usize::from(it % 2)].flag()))
    };
    let second = start(2);
    second.until(|it| it.not_ready_reason.contains("refused")).await;
    for words in ["status --data-dir data".into(), format!("doctor {}", second.flags)] {
        let output = second.output_of(&words);
        assert!(output.contains("not joined") && output.contains("Connection refused"), "{output}");
    }

    let members = [start(1), second, start(3)];
    members[1]
        .until(|it| it.epochs.iter().all(|it| it.total_stake == crate::mock_rpc::TOTAL_STAKE))
        .await;
    let fingerprint = |status: &NodeStatus| status.member.clone().unwrap().stakes_fingerprint;
    let first = members[0].until(|it| has_settled_among(it, 2)).await;
    assert!(first.epochs.iter().all(|it| it.total_stake <= 256));
    for member in &members {
        member.until(|it| has_settled_among(it, 2) && fingerprint(it) == fingerprint(&first)).await;
    }
    assert!(members[1].output_of(&format!("doctor {}", members[1].flags)).contains("with 2 other"));
}

#[tokio::test]
async fn a_damaged_epoch_is_named_keeps_no_later_one_from_counting_and_is_mended_by_the_rpc() {
    let rpc = MockRpc::at(300);
    let member = Member::start(1, 1, &format!("{} --slot-ms 400", rpc.flag()));
    let is_exact = |it: &EpochStatus| it.total_stake == crate::mock_rpc::TOTAL_STAKE;
    member.until(|it| it.epochs.len() >= 3 && it.epochs.iter().all(is_exact)).await;
    let file = member.folder.path().join("data/epochs/224.rpc");
    std::fs::write(&file, "rubbish").unwrap();
    let fingerprint = |it: &NodeStatus| it.member.clone().unwrap().stakes_fingerprint;
    let before = fingerprint(&member.until(|_| true).await);

    rpc.state().fault = Some(("getLeaderSchedule", Fault::HangUp));
    let leaders = [key(1), key(7)].map(|it| it.public().0);
    let epoch = SetEpochRequest::new(480, leaders.repeat(128), leaders.map(|it| (it, 5)));
    member.client.set_epoch(epoch).await.unwrap();
    member.until(|it| it.epoch_faults.iter().any(|it| it.contains("224.rpc"))).await;
    rpc.state().slot = 480;
    member.until(|it| fingerprint(it) != before).await;

    rpc.state().fault = None;
    member.until(|it| it.epoch_faults.is_empty()).await;
    assert_ne!(std::fs::read(file).unwrap(), b"rubbish");
}

type Blocks = RefCell<BTreeMap<u64, Root>>;

fn note_once(blocks: &Blocks, slot: u64, id: Root) {
    assert_eq!(blocks.borrow_mut().insert(slot, id), None);
}

fn has_all_up_to(blocks: &Blocks, last: u64) -> bool {
    (2..=last).all(|slot| blocks.borrow().contains_key(&slot))
}

/// Unlike `Follow`, this fetches no ancestor and hides no repeat.
async fn note_logged(client: &Client, blocks: &Blocks) {
    let mut events = client.subscribe(Start::Oldest);
    loop {
        let (slot, id) = match events.next().await.unwrap().kind {
            Some(Kind::Block(block)) => (block.slot, block.id),
            Some(Kind::Late(late)) => (late.slot, late.id),
            _ => continue,
        };
        note_once(blocks, slot, id[..].try_into().unwrap());
    }
}

/// A node with the toy validator beside it.
struct Validator {
    member: Member,
    /// By `Subscribe`, and as the toy got them.
    blocks: Rc<[Blocks; 2]>,
    task: JoinHandle<()>,
}

impl Drop for Validator {
    fn drop(&mut self) {
        self.task.abort();
    }
}

#[tokio::test]
async fn toy_validators_cross_three_epochs_with_a_joiner_a_leaver_and_a_move() {
    let staked = [(1, 0..9), (2, 0..9), (3, 0..9), (4, 0..2), (5, 1..9)];
    let chain = Chain(staked.map(|(it, epochs)| (key(it).public(), epochs)).into());
    let slot = Rc::new(Cell::new(1));
    let start = |machine: u8, identity: u64| {
        let by_host = "--tip host --chain-version 7 --genesis-unix-ms 0";
        let member = Member::start(machine, identity, by_host);
        let blocks = Rc::<[Blocks; 2]>::default();
        let (client, chain, slot, seen) =
            (member.client.clone(), chain.clone(), slot.clone(), blocks.clone());
        let task = spawn_local(async move {
            let [logged, followed] = &*seen;
            let toy = async {
                // A new node must catch up with no follower to ask for the blocks.
                until(async || {
                    has_all_up_to(logged, slot.get() - 1) || {
                        _ = tell(&client, &chain, slot.get()).await;
                        false
                    }
                })
                .await;
                let note = |slot, id| note_once(followed, slot, id);
                validate(&client, (&key(identity), &chain), || slot.get(), note).await.unwrap();
            };
            tokio::join!(toy, note_logged(&client, logged));
        });
        Validator { member, blocks, task }
    };
    let play = async {
        let mut running = BTreeMap::from_iter((1..=4).map(|it| (it, start(it, it.into()))));
        while slot.get() < 3 * EPOCH_SLOTS - 1 {
            match slot.get() {
                20 => _ = running.insert(5, start(5, 5)),
                50 => {
                    running.remove(&2);
                    running.insert(6, start(6, 2));
                }
                64 => _ = running.remove(&4),
                _ => {}
            }
            let has_all =
                |it: &Validator| it.blocks.iter().all(|blocks| has_all_up_to(blocks, slot.get()));
            until(async || running.values().all(has_all)).await;
            for validator in running.values() {
                let others = if slot.get() < 20 { 3 } else { 4 };
                validator.member.until(|it| has_settled_among(it, others)).await;
                assert_eq!(validator.blocks, running[&1].blocks);
                assert_eq!(validator.blocks[0], validator.blocks[1]);
            }
            slot.set(slot.get() + 1);
        }
        for validator in running.values() {
            let status = validator.member.client.status().await.unwrap();
            assert!(status.relay.unwrap().packets > 0 && !validator.task.is_finished());
        }
    };
    LocalSet::new().run_until(play).await;
}
