//! `SetEpoch` over gRPC.

use std::process::Command;

use keelway_client::proto::{MOST_EPOCH_SLOTS, MOST_VALIDATORS, SetEpochRequest, Validator};
use keelway_client::{Client, Error, NodeStatus, Refusal};

use crate::rig::{Rig, key};
use crate::support::set_up::PATIENCE;
use crate::support::{Running, member::until, skip};

const SLOTS: u64 = 432_000;
const FLAGS: [&str; 4] =
    ["--chain-version=4242", "--genesis-unix-ms=0", "--tip=host", "--memory-limit=192MiB"];

fn lacks_only_a_tip(status: &NodeStatus) -> bool {
    status.not_ready_reason == "the host has not set the tip yet"
}

/// As large as Solana's. Its first and last turns are those of `key(number)`.
fn real_epoch(number: u64) -> SetEpochRequest {
    let other = |index: u64| std::array::from_fn(|at| index.to_le_bytes()[at % 8]);
    let own_turn = [key(number).public().0; 4];
    let between = (4..SLOTS - 4).map(|slot| other(slot / 4 % 5000));
    let leaders = own_turn.into_iter().chain(between).chain(own_turn);
    SetEpochRequest::new(number * SLOTS, leaders, (0..5000).map(|it| (other(it), 1 << 50)))
}

#[tokio::test]
async fn a_host_takes_a_node_through_three_real_epochs_and_kills_without_a_file() {
    let mut rig = Rig::start(&FLAGS);
    rig.until(lacks_only_a_tip).await;
    for number in 1..=3 {
        let schedule = rig.client.set_epoch(real_epoch(number)).await.unwrap();
        assert_eq!((schedule.first_slot, schedule.last_slot), (SLOTS, (number + 1) * SLOTS - 1));
        rig.restart();
        let status = rig.until(|_| true).await;
        let newest = status.epochs.last().unwrap();
        assert_eq!((newest.first_slot, newest.total_stake), (number * SLOTS, 5000 << 50));
        for slot in [number * SLOTS, (number + 1) * SLOTS - 2] {
            rig.client.set_tip(Some(slot)).await.unwrap();
            rig.send(&key(number + 1), slot).await;
            rig.deliver(&key(number), slot).await;
        }
    }
    rig.kill();
    assert!(rig.output_of("log verify").contains("Signatures are good on 6 sets"));
    assert!(rig.output_of("slot 864000").contains(&key(2).public().to_string()));
    assert!(rig.output_of("doctor").contains("schedule: slots 432000 to 1727999"));

    std::fs::write(rig.folder.path().join("data/epochs/432000.host"), "rubbish").unwrap();
    rig.restart();
    rig.until(|status| status.ready).await;
    for command in ["log verify", "doctor", "status"] {
        let output = rig.output_of(command);
        assert!(output.contains("432000.host: its checksum is wrong"), "{output}");
    }
}

#[tokio::test]
async fn a_bad_or_contradicting_epoch_changes_nothing() {
    let rig = Rig::start(&FLAGS);
    rig.until(lacks_only_a_tip).await;
    let schedule = rig.client.set_epoch(real_epoch(1)).await.unwrap();
    let before = rig.until(|_| true).await.epochs;
    let validators = vec![Validator::default(); 100 * MOST_VALIDATORS];
    for (cause, epoch) in [
        ("another leader", SetEpochRequest { first_slot: SLOTS, ..real_epoch(2) }),
        ("slots, not 0", SetEpochRequest::default()),
        ("at most 16384 validators", SetEpochRequest { validators, ..Default::default() }),
        ("at most 4 MiB", SetEpochRequest { leaders: vec![0; 5 << 20], ..real_epoch(2) }),
    ] {
        match rig.client.set_epoch(epoch).await {
            Err(Error::Refused(Refusal::Invalid(why))) if why.contains(cause) => {}
            other => panic!("{cause}: {other:?}"),
        }
    }
    assert_eq!(rig.client.set_epoch(real_epoch(1)).await.unwrap(), schedule);
    assert_eq!(rig.until(|_| true).await.epochs, before);
}

#[tokio::test]
async fn a_full_disk_refuses_an_epoch_and_keeps_no_part_of_it() {
    let folder = tempfile::tempdir().unwrap();
    let on_small_disk = |program: &str| {
        let script =
            r#"mkdir -p epochs && mount -t tmpfs -o size=256k tmpfs epochs && exec "$0" "$@""#;
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--mount", "sh", "-c", script, program]);
        unshare.current_dir(&folder);
        unshare
    };
    if !on_small_disk("true").status().is_ok_and(|status| status.success()) {
        return skip("this user can't mount a small disk");
    }
    let mut run = on_small_disk(env!("CARGO_BIN_EXE_keelway"));
    run.args(["run", "--data-dir=.", "--listen=127.0.0.1:0", "--log-level=error"]).args(FLAGS);
    let (_node, client) = (Running(run.spawn().unwrap()), Client::for_data_dir(&folder));
    until(async || client.status().await.is_ok()).await;

    let refusal = client.set_epoch(real_epoch(1)).await.unwrap_err();
    assert_eq!(refusal.to_string(), "the epoch is neither stored nor in force: the disk is full");
    let schedule = client.set_epoch(SetEpochRequest::new(0, [[1; 32]; 32], [])).await.unwrap();
    assert_eq!(schedule.last_slot, 31);
}

fn small_epoch(number: u64) -> SetEpochRequest {
    SetEpochRequest::new(number * 1000, [key(1).public().0; 1000], [])
}

#[tokio::test]
async fn an_epoch_that_is_given_again_mends_its_file_while_the_node_runs() {
    let mut rig = Rig::start(&FLAGS);
    rig.until(lacks_only_a_tip).await;
    let folder = rig.folder.path().join("data/epochs");
    let (file, other) = (folder.join("1000.host"), folder.join("2000.host"));
    let harms: [&dyn Fn() -> std::io::Result<()>; 4] = [
        &|| std::fs::write(&file, "rubbish"),
        &|| std::fs::remove_file(&file),
        &|| std::fs::copy(&other, &file).map(drop),
        &|| std::fs::remove_dir_all(&folder),
    ];
    for number in [1, 2] {
        rig.client.set_epoch(small_epoch(number)).await.unwrap();
    }
    for harm in harms {
        harm().unwrap();
        let contradiction = SetEpochRequest::new(1000, [key(2).public().0; 1000], []);
        assert!(rig.client.set_epoch(contradiction).await.is_err());
        rig.client.set_epoch(small_epoch(1)).await.unwrap();
        rig.restart();
        let status = rig.until(lacks_only_a_tip).await;
        assert_eq!((status.schedule.unwrap().first_slot, status.epoch_faults), (1000, vec![]));
    }
}

#[tokio::test]
async fn a_full_store_has_room_for_the_coming_epoch_without_a_tip_and_with_an_old_root() {
    let mut rig = Rig::start(&FLAGS);
    rig.until(lacks_only_a_tip).await;
    for number in 0..=256 {
        rig.client.set_epoch(small_epoch(number)).await.unwrap();
    }
    rig.client.set_root(Some(1000)).await.unwrap();
    rig.client.set_tip(Some(256_500)).await.unwrap();
    for number in [257, 258] {
        rig.client.set_epoch(small_epoch(number)).await.unwrap();
    }
    // An epoch that is not due yet takes nothing from the root.
    assert!(rig.client.set_epoch(small_epoch(259)).await.is_err());
    rig.client.set_tip(Some(257_000)).await.unwrap();
    rig.deliver(&key(1), 257_000).await;
}

/// As long as an epoch may be, with another of 2,500 leaders in each slot.
fn longest_epoch(number: u64) -> SetEpochRequest {
    let identity = |index: u64| index.to_le_bytes().repeat(4).into();
    SetEpochRequest {
        first_slot: number * MOST_EPOCH_SLOTS as u64,
        validators: (0..2500).map(|it| Validator { identity: identity(it), stake: 1 }).collect(),
        leaders: (0..MOST_EPOCH_SLOTS as u32).map(|slot| slot % 2500).collect(),
        ..SetEpochRequest::default()
    }
}

/// Gives an epoch again while the disk is slow. Returns the first slot that the node has a leader for.
async fn give(rig: &Rig, epoch: SetEpochRequest) -> Result<u64, Error> {
    let since = std::time::Instant::now();
    loop {
        match rig.client.set_epoch(epoch.clone()).await {
            Err(Error::Refused(Refusal::NotStored(why))) if why.contains("slow") => {
                assert!(since.elapsed() < PATIENCE, "{why}");
            }
            outcome => return outcome.map(|schedule| schedule.first_slot),
        }
    }
}

/// Bug 12106.
#[tokio::test]
async fn the_previous_the_current_and_the_next_epoch_fit_however_long_they_are() {
    let (rig, slots) = (Rig::start(&FLAGS), MOST_EPOCH_SLOTS as u64);
    rig.until(lacks_only_a_tip).await;
    for number in 1..=3 {
        assert_eq!(give(&rig, longest_epoch(number)).await.unwrap(), slots);
    }
    // The window still reaches into the epoch that has just ended.
    rig.client.set_tip(Some(3 * slots)).await.unwrap();
    assert_eq!(give(&rig, longest_epoch(4)).await.unwrap(), 2 * slots);
}

/// Bug 12106.
#[tokio::test]
async fn no_epoch_goes_before_there_is_a_tip_and_one_that_finds_no_room_can_be_given_again() {
    let rig = Rig::start(&FLAGS);
    rig.until(lacks_only_a_tip).await;
    for number in 1..=512 {
        assert_eq!(give(&rig, small_epoch(number)).await.unwrap(), 1000);
    }
    let refusal = give(&rig, small_epoch(513)).await.unwrap_err();
    assert!(matches!(refusal, Error::Refused(Refusal::NotStored(_))), "{refusal}");
    rig.client.set_tip(Some(300_500)).await.unwrap();
    assert_eq!(give(&rig, small_epoch(513)).await.unwrap(), 258_000);
}
