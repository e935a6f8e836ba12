//! A chain from `keelway chain new`, led with `keelway submit` and by the example validator.

mod support;
#[path = "../examples/validator.rs"]
#[expect(dead_code, reason = "its main")]
mod validator;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Output, Stdio};
use std::time::Duration;

use keelway_client::{Client, Leader};
use keelway_fragment::Keypair;
use serde_json::Value;
use support::Running;
use support::member::{own_address, until};
use tokio::time::timeout;

fn run(folder: &Path, words: &str) -> Output {
    support::keelway(folder, words.split(' ')).output().unwrap()
}

fn start(folder: &Path, words: &str) -> Running {
    let mut command = support::keelway(folder, words.split(' '));
    Running(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap())
}

fn refusal(folder: &Path, words: &str) -> String {
    let output = run(folder, words);
    assert_eq!(output.status.code(), Some(2), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test]
async fn four_validators_lead_their_own_files_with_three_commands_each() {
    let top = tempfile::tempdir().unwrap();
    let members = [1, 2, 3, 4].map(|it| format!("--member {}", own_address(it))).join(" ");
    assert!(run(top.path(), &format!("chain new chain {members} --owners 1")).status.success());
    let machines = [1, 2, 3, 4].map(|number| {
        let machine = top.path().join(format!("machine {number}"));
        fs::rename(top.path().join(format!("chain/{number}")), &machine).unwrap();
        fs::write(machine.join("file"), format!("of {number}\n").repeat(number * 9000)).unwrap();
        machine
    });
    let submit = "submit file --identity identity.json --config keelway.toml";
    let _nodes = machines.each_ref().map(|it| start(it, "run --config keelway.toml"));
    let submits = machines.each_ref().map(|it| start(it, &format!("{submit} --next --json")));
    let led = submits.map(|mut it| {
        assert_eq!(it.exit_code(), Some(0));
        serde_json::from_reader::<_, Value>(it.0.stdout.take().unwrap()).unwrap()
    });

    let follow = "follow --from-slot 0 --out blocks --config keelway.toml";
    for machine in &machines {
        let _follower = start(machine, follow);
        for (leader, block) in machines.iter().zip(&led) {
            let file = machine.join(format!("blocks/{}.block", block["slot"]));
            until(async || file.exists()).await;
            assert!(fs::read(file).unwrap() == fs::read(leader.join("file")).unwrap());
        }
    }

    let (machine, slot) = (&machines[0], &led[0]["slot"]);
    let again = run(machine, &format!("{submit} --slot {slot}")).stdout;
    assert_eq!(again, format!("{slot}:{}\n", led[0]["id"].as_str().unwrap()).as_bytes());
    assert!(refusal(machine, &format!("{submit} --slot {}", led[1]["slot"])).contains("is led by"));
    fs::write(machine.join("file"), "other").unwrap();
    assert!(refusal(machine, &format!("{submit} --slot {slot}")).contains("other bytes"));
    Keypair::generate().write_new(machine.join("stranger")).unwrap();
    let stranger = submit.replace("identity.json", "stranger");
    assert!(refusal(machine, &format!("{stranger} --next")).contains("no further slot"));
    let status = Client::for_data_dir(machine.join("data")).status().await.unwrap();
    assert_eq!(status.conflicts.values().sum::<u64>(), 0);
}

/// Bug 10401.
#[test]
fn the_commands_that_read_a_data_folder_know_the_leaders_of_a_rotation() {
    let top = tempfile::tempdir().unwrap();
    let new = format!("chain new chain --member {} --owners 1", own_address(12));
    assert!(run(top.path(), &new).status.success());
    let machine = top.path().join("chain/1");
    let said = |words: &str| {
        let output = run(&machine, &format!("{words} --config keelway.toml"));
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let node = start(&machine, "run --config keelway.toml");
    let led = said("submit peers.txt --next --identity identity.json");
    drop(node);

    let key = Keypair::read(machine.join("identity.json")).unwrap().public().to_string();
    assert!(said(&format!("slot {}", led.split(':').next().unwrap())).contains(&key));
    assert!(said("log verify").contains("Signatures are good on 1 sets"));
}

#[tokio::test]
async fn the_example_validators_replay_each_others_blocks_on_a_chain_that_is_years_old() {
    let top = tempfile::tempdir().unwrap();
    let keys = [5, 6].map(|it| Keypair::from_seed([it; 32]));
    let members = [0, 1].map(|it| format!("{}@{}=7", keys[it].public(), own_address(5 + it as u8)));
    let new = format!("chain new . --member {} --owners 1 --genesis-unix-ms 1", members.join(" "));
    assert!(run(top.path(), &new).status.success());
    let replayed = [(); 2].map(|()| RefCell::new(BTreeSet::new()));
    let validate = async |place: usize| {
        let machine = top.path().join((place + 1).to_string());
        keys[place].write_new(machine.join("identity.json")).unwrap();
        let _node = start(&machine, "run --config keelway.toml");
        let node = Client::for_data_dir(machine.join("data"));
        let leader = Leader::open(node.clone(), machine.join("identity.json")).unwrap();
        let replay = |_, bytes: &[u8]| _ = replayed[place].borrow_mut().insert(bytes.to_vec());
        validator::validate(node, leader, replay).await
    };
    let expected =
        BTreeSet::from(keys.each_ref().map(|it| format!("by {}", it.public()).into_bytes()));
    tokio::select! {
        ended = validate(0) => panic!("{ended:?}"),
        ended = validate(1) => panic!("{ended:?}"),
        () = until(async || replayed.iter().all(|it| *it.borrow() == expected)) => {}
    }
}

#[test]
fn submits_that_wait_together_each_get_a_slot_of_their_own() {
    let top = tempfile::tempdir().unwrap();
    let new = format!("chain new . --member {} --owners 1", own_address(7));
    assert!(run(top.path(), &new).status.success());
    let machine = top.path().join("1");
    fs::write(machine.join("file"), "the same bytes").unwrap();
    let submit = "submit file --next --identity identity.json --config keelway.toml";
    let submits = [(); 4].map(|()| start(&machine, submit));
    let _node = start(&machine, "run --config keelway.toml");
    let led = submits.map(|mut it| {
        assert_eq!(it.exit_code(), Some(0));
        std::io::read_to_string(it.0.stdout.take().unwrap()).unwrap()
    });
    assert_eq!(BTreeSet::from_iter(&led).len(), led.len(), "{led:?}");
}

#[test]
fn submit_says_why_it_tries_again_or_gets_no_answer() {
    let top = tempfile::tempdir().unwrap();
    let new = format!("chain new . --member {} --owners 1", own_address(8));
    assert!(run(top.path(), &new).status.success());
    let machine = top.path().join("1");
    let says = |flags: &str, cause: &str| {
        let words = format!("submit peers.txt --identity identity.json {flags}");
        let mut command = support::keelway(&machine, words.split(' '));
        let mut submit = Running(command.stderr(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(submit.0.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert!(lines.any(|it| it.contains("waiting: ") && it.contains(cause)), "{cause}");
    };
    fs::create_dir_all(machine.join("data/begun-slots.next")).unwrap();
    let _node = start(&machine, "run --config keelway.toml");
    says("--next --config keelway.toml", "no root is offered");
    let _hung_node = std::os::unix::net::UnixListener::bind(machine.join("hung")).unwrap();
    says("--slot 1 --api-socket hung", "does not answer");
}

#[tokio::test]
async fn a_first_block_names_no_slot_in_which_another_leader_may_yet_begin_the_chain() {
    let top = tempfile::tempdir().unwrap();
    let members = format!("{} {}", own_address(9), own_address(10));
    let new = format!("chain new . --member {members} --owners 1 --genesis-unix-ms 1");
    assert!(run(top.path(), &new).status.success());
    let _nodes = [1, 2].map(|it| start(top.path(), &format!("run --config {it}/keelway.toml")));
    let node = Client::for_data_dir(top.path().join("1/data"));
    let [mut early, late] = ["1", "2"]
        .map(|it| Leader::open(node.clone(), top.path().join(it).join("identity.json")).unwrap());
    let slot = early.next_turn().await.unwrap().slot;
    late.produce(slot + 1, None, "whole first").await.unwrap();
    let block = node.blocks(slot).next().await.unwrap();
    assert_eq!((block.slot, block.parent_slot), (slot + 1, slot - 1));
    early.produce(slot, None, "whole second").await.unwrap();
    assert_eq!(node.status().await.unwrap().conflicts.values().sum::<u64>(), 0);
}

#[tokio::test]
async fn a_block_at_a_hung_node_is_given_up_once_another_node_offers_a_turn() {
    let top = tempfile::tempdir().unwrap();
    let new = format!("chain new . --member {} --owners 1", own_address(11));
    assert!(run(top.path(), &new).status.success());
    let _node = start(top.path(), "run --config 1/keelway.toml");
    let _hung_node = std::os::unix::net::UnixListener::bind(top.path().join("hung")).unwrap();
    let nodes =
        Client::new(top.path().join("hung")).or(Client::for_data_dir(top.path().join("1/data")));
    let mut leader = Leader::open(nodes, top.path().join("1/identity.json")).unwrap();
    let lost = timeout(Duration::from_secs(50), leader.produce(0, None, "lost")).await.unwrap();
    assert!(lost.unwrap_err().to_string().contains("has become the member"));
    let turn = leader.next_turn().await.unwrap();
    leader.produce(turn.slot, turn.newest, "next").await.unwrap();
}

#[test]
fn a_chain_that_could_not_run_is_refused_and_nothing_is_written_or_replaced() {
    let top = tempfile::tempdir().unwrap();
    let key = Keypair::from_seed([1; 32]).public();
    for (members, cause) in [
        ("node.test:1", "IP address"),
        ("nokey@127.0.0.1:1", "base58"),
        ("127.0.0.1:1=0", "needs stake"),
        ("0.0.0.0:1", "can't be reached"),
        ("127.0.0.1:1 127.0.0.1:1", "127.0.0.1:1"),
        (&format!("{key}@127.0.0.1:1 {key}@127.0.0.1:2"), "twice"),
        ("127.0.0.1:1 --listen 127.0.0.1:2", "leave it out"),
    ] {
        let why = refusal(top.path(), &format!("chain new chain --member {members}"));
        assert!(why.contains(cause) && !top.path().join("chain").exists(), "{why}");
    }
    let new = "chain new chain --member 127.0.0.1:1";
    assert!(run(top.path(), new).status.success());
    assert!(refusal(top.path(), new).contains("not empty"));
}

#[tokio::test]
async fn an_operator_sees_missed_slots_and_the_best_gap_for_a_restart() {
    let top = tempfile::tempdir().unwrap();
    let members = [7, 8].map(|it| format!("--member {}", own_address(it))).join(" ");
    let new = format!("chain new . {members} --owners 1 --slot-ms 200");
    assert!(run(top.path(), &new).status.success());
    let machines = ["1", "2"].map(|number| top.path().join(number));
    let _nodes = machines.each_ref().map(|it| start(it, "run --config keelway.toml"));
    let [working, idle] = machines.each_ref().map(|it| Client::for_data_dir(it.join("data")));
    let leader = Leader::open(working.clone(), machines[0].join("identity.json")).unwrap();
    let own_slots = async |node: &Client| node.status().await.ok()?.own_slots;
    let are_counted = async || {
        let (working, idle) = (own_slots(&working).await, own_slots(&idle).await);
        assert_eq!(idle.map_or(0, |it| it.landed), 0);
        working.is_some_and(|it| it.landed > 0) && idle.is_some_and(|it| it.missed > 0)
    };
    tokio::select! {
        ended = validator::validate(working.clone(), leader, |_, _| {}) => panic!("{ended:?}"),
        () = until(are_counted) => {}
    }
    let status = run(&machines[1], "status --config keelway.toml").stdout;
    assert!(String::from_utf8(status).unwrap().contains("missed, last slot"));
    let missed = own_slots(&idle).await.unwrap().last_missed.unwrap();
    let slot = run(&machines[1], &format!("slot {missed} --config keelway.toml")).stdout;
    assert!(String::from_utf8(slot).unwrap().contains("was skipped on the chain of slot"));

    let refused = run(&machines[0], "wait-restart --config keelway.toml");
    assert_eq!(refused.status.code(), Some(1));
    assert!(String::from_utf8(refused.stderr).unwrap().contains("the best is"));
    let waited = run(&machines[0], "wait-restart --best --config keelway.toml");
    assert!(waited.status.success() && waited.stdout.starts_with(b"restart now"), "{waited:?}");
}
