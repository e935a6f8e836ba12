//! The stand-in validator, `keelway testnet lead`, against a node that `init` set up.

mod support;

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::SystemTime;

use rustix::process::Signal;
use serde_json::Value;
use sha2::{Digest, Sha256};
use support::Running;

#[test]
fn the_stand_in_outlasts_an_epoch_leads_a_chain_and_withholds_what_it_is_told_to() {
    let folder = tempfile::tempdir().unwrap();
    let keelway = |args: &str| {
        let mut command = support::keelway(folder.path(), args.split(' '));
        command.stdout(Stdio::piped()).stderr(Stdio::null());
        command
    };
    let code = |args: &str| keelway(args).output().unwrap().status.code();
    let start = |args: &str| Running(keelway(args).spawn().unwrap());
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let init = format!("init --listen 127.0.0.1:0 --chain-version 7 --genesis-unix-ms {now_ms}");
    assert_eq!(code(&init), Some(0));
    let schedule = "testnet schedule schedules/0.json --slots 1";
    assert_eq!((code(schedule), code(schedule)), (Some(0), Some(2)), "it replaces no file");

    let mut lead = keelway("testnet lead --config keelway.toml --withhold-every 3");
    let mut leader = Running(lead.stderr(Stdio::piped()).spawn().unwrap());
    let node = start("run --config keelway.toml --window-behind 3");
    let mut complaints = BufReader::new(leader.0.stderr.take().unwrap()).lines();
    assert!(complaints.any(|line| line.unwrap().contains("schedule")));
    assert_eq!(code("testnet schedule schedules/1.json --first-slot 1 --slots 1000"), Some(0));
    node.signal(Signal::HUP);

    let mut tail = start("tail --config keelway.toml --json");
    let (mut last_block, mut links, mut withheld) = (None::<Value>, 0, 0);
    for line in BufReader::new(tail.0.stdout.take().unwrap()).lines() {
        let event: Value = line.unwrap().parse().unwrap();
        assert_ne!(event["event"], "conflict", "{event}");
        let slot = event["slot"].as_u64().unwrap_or_default();
        if event["event"] == "block" {
            assert_ne!(slot % 3, 0);
            let bytes: Vec<u8> = format!("slot {slot}\n").bytes().cycle().take(100_000).collect();
            assert_eq!(event["sha256"], hex::encode(Sha256::digest(bytes)));
            let is_child = |parent: &Value| parent["id"] == event["parent_id"];
            links += usize::from(last_block.as_ref().is_some_and(is_child));
            last_block = Some(event);
        } else if event["event"] == "drop" && slot.is_multiple_of(3) {
            withheld += 1;
        }
        if links >= 2 && withheld >= 1 {
            return;
        }
        assert!(slot < 150, "{links} linked blocks and {withheld} withheld sets");
    }
    panic!("tail ended");
}
