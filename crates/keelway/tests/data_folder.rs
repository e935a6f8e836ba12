//! `slot`, `log verify` and `log reset`, run as a user runs them.

mod support;

use std::fs;
use std::process::Command;
use std::time::Duration;

use keelway_capture::Writer;
use keelway_fragment::{BlockEncoder, BlockPlan, Schedule, Shape};
use keelway_log::RealDisk;
use serde_json::{Value, json};
use support::{keelway, leader};

const REPLAY: &str =
    "replay in.pcap --schedule schedule.json --data-dir data --out out --chain-version";

struct Folder(tempfile::TempDir);

impl Folder {
    /// Slot 1 is whole, slot 2 lacks most of its second set, and slot 3 has two versions.
    fn replayed() -> Self {
        let (folder, leader) = (Self(tempfile::tempdir().unwrap()), leader());
        let schedule = Schedule::from_leaders((0..10).map(|slot| (slot, leader.public())));
        schedule.write_file(folder.0.path().join("schedule.json")).unwrap();
        let block = |slot, byte| {
            let plan = BlockPlan {
                chain_version: 7,
                slot,
                parent_offset: slot as u16,
                parent_id: [0; 32],
            };
            let payload = [byte; 10_000];
            let sets = BlockEncoder::new(plan).finish(&leader, Shape { k: 4, m: 4 }, &payload);
            sets.flat_map(|set| set.fragments).collect::<Vec<_>>()
        };
        let mut holed = block(2, 2);
        holed.drain(8..14);
        let mut capture = Writer::create(folder.0.path().join("in.pcap")).unwrap();
        for packet in
            [block(1, 1), holed, block(3, 3)[..8].into(), block(3, 4)[..8].into()].concat()
        {
            capture
                .write(Duration::from_secs(1_800_000_000), ([127, 0, 0, 1], 9).into(), &packet)
                .unwrap();
        }
        capture.finish().unwrap();
        folder.run(&format!("{REPLAY} 7"), 0);
        folder
    }

    /// Returns all that the command printed.
    #[track_caller]
    fn run(&self, arguments: &str, exit_code: i32) -> String {
        let output = keelway(self.0.path(), arguments.split(' ')).output().unwrap();
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(exit_code), "{printed}");
        printed
    }

    fn slot(&self, slot: u64) -> Value {
        serde_json::from_str(&self.run(&format!("slot {slot} --data-dir data --json"), 0)).unwrap()
    }
}

#[test]
fn slot_explains_each_outcome_beside_a_node() {
    let folder = Folder::replayed();
    let _node = RealDisk::open(folder.0.path().join("data/log")).unwrap();
    let verdicts = [1, 2, 3, 4, u64::MAX].map(|slot| folder.slot(slot)["verdict"].clone());
    assert_eq!(verdicts, ["block", "open", "abandoned", "unseen", "unseen"]);
    assert_eq!(folder.slot(1)["bytes"], 10_000);
    assert_eq!([0, 4].map(|slot| folder.slot(slot)["child_slot"].as_u64()), [Some(1), None]);
    assert!(folder.run("slot 0 --data-dir data", 0).contains("Slot 0 is missing"));
    assert_eq!(folder.slot(2)["missing"], json!([{"start": 4, "end": 8}]));

    let text = folder.run("slot 2 --data-dir data --schedule schedule.json", 0);
    let leader = leader().public().to_string();
    for fact in ["Slot 2 is still open", &leader, "indices 4..8", "had 2 of the 4 fragments"] {
        assert!(text.contains(fact), "{text}");
    }

    let line = folder.run("slot 3 --data-dir data --proof equivocation", 0);
    fs::write(folder.0.path().join("proof.json"), line).unwrap();
    folder.run("proof verify proof.json --schedule schedule.json --chain-version 7", 0);
    assert!(folder.run("slot 3 --data-dir data --proof chain", 2).contains("no proof of chain"));
    assert!(folder.run("slot 3 --data-dir nowhere", 2).contains("nowhere/log"));
}

#[test]
fn verify_names_damage() {
    let folder = Folder::replayed();
    let verify = "log verify --data-dir data --schedule schedule.json";
    assert!(folder.run(verify, 0).contains("6 sets and 1 proofs"));
    assert!(folder.run("log verify --data-dir data", 0).contains("7 more have only"));
    assert!(folder.run("log verify --data-dir nowhere", 2).contains("holds no Keelway log"));

    // A second run, so that the damage is not in the last commit.
    folder.run(&format!("{REPLAY} 7"), 0);
    let file = folder.0.path().join("data/log/0000000000.segment");
    let intact = fs::read(&file).unwrap();
    let in_blob = intact.windows(500).position(|bytes| bytes == [1; 500]).unwrap();
    for offset in [in_blob, 0] {
        let mut bytes = intact.clone();
        bytes[offset] ^= 1;
        fs::write(&file, bytes).unwrap();
        assert!(folder.run(verify, 1).contains("data/log/0000000000.segment is damaged"));
    }
}

#[test]
fn reset_makes_way_for_a_new_chain_and_deletes_nothing() {
    let folder = Folder::replayed();
    assert!(folder.run(&format!("{REPLAY} 8"), 2).contains("keelway log reset"));
    let node = RealDisk::open(folder.0.path().join("data/log")).unwrap();
    assert!(folder.run("log reset --data-dir data", 2).contains("stop the node first"));
    drop(node);

    assert!(folder.run("log reset --data-dir data", 0).contains("data/old-1"));
    folder.run("log reset --data-dir data", 2);
    folder.run(&format!("{REPLAY} 8"), 0);
    assert_eq!(folder.slot(1)["verdict"], "unseen");
    assert!(folder.run("slot 1 --data-dir data/old-1", 0).contains("Slot 1 completed"));
}

/// The disk is a tmpfs in a namespace of the test's own, with no inode left for a folder or a socket.
#[test]
fn a_full_disk_stops_neither_a_reset_nor_the_next_start() {
    const SCRIPT: &str = r#"
        mkdir disk && mount -t tmpfs -o nr_inodes=32 tmpfs disk || exit 77
        set -ex
        fill() { for n in $(seq 32); do true > disk/filler-$n || break; done; }
        wait_for() { for _ in $(seq 600); do if "$@"; then return; fi; sleep 0.1; done; false; }
        cp -r data disk; fill
        "$0" log reset --data-dir disk/data
        "$0" slot 1 --data-dir disk/data/old-1 | grep "Slot 1 completed"
        "$0" run --data-dir disk/data --listen 127.0.0.1:0 --schedule schedule.json \
            --chain-version 8 --genesis-unix-ms 0 --tip host > /dev/null 2> said &
        trap "kill $!; cat said" EXIT
        wait_for grep -q "the start waits for room" said
        rm disk/filler-1
        wait_for grep -q "the API waits for room" said
        rm disk/filler-*
        wait_for test -S disk/data/api.sock
        wait_for test -s disk/data/log/0000000000.segment
    "#;
    run_with_own_mounts(SCRIPT);
}

/// The last line shows that a second reset takes another name, and that the first one's advice works.
#[test]
fn a_log_on_a_disk_of_its_own_stays_there_after_a_reset_even_if_that_is_full() {
    const SCRIPT: &str = r#"
        mkdir disk && mount -t tmpfs -o nr_inodes=32 tmpfs disk || exit 77
        set -ex
        mv data/log/* disk; mkdir disk/lost+found data/slots
        cp disk/0000000000.segment before
        if $is_link; then rmdir data/log; ln -s ../disk data/log; else mount --bind disk data/log; fi
        if $is_full; then for n in $(seq 32); do true > disk/filler-$n || break; done; fi
        "$0" log reset --data-dir data > said
        rm -f disk/filler-*
        test -d data/old-1/slots; test -d data/log/lost+found
        $is_full || "$0" slot 1 --data-dir data/old-1 | grep "Slot 1 completed"
        "$0" $replay 8
        test -s disk/identity
        "$0" log reset --data-dir data
        if $is_full; then cmp before disk/old-1.0*; else cmp before disk/old-1/0*; fi
        eval "$(sed -n 's/.*room back: //p' said)"
        test "$(echo disk/* data/old-*)" = "disk/lost+found disk/old-2 data/old-2"
    "#;
    for (is_link, is_full) in [(true, false), (false, false), (true, true), (false, true)] {
        run_with_own_mounts(&format!(
            "is_link={is_link} is_full={is_full} replay='{REPLAY}'{SCRIPT}"
        ));
    }
}

#[test]
fn doctor_measures_the_disk_that_the_log_is_on() {
    run_with_own_mounts(
        r#"
        mkdir disk && mount -t tmpfs -o size=16m tmpfs disk || exit 77
        set -ex
        mv data/log/* disk; rmdir data/log; ln -s ../disk data/log
        mkdir disk/old-1; head -c 8M /dev/zero > disk/old-1/0000000000.segment
        "$0" doctor --data-dir data --log-limit 12MiB | tee said
        grep "only 8.* for a log of" said
        grep "data/log is in memory" said
    "#,
    );
}

/// Runs a shell script beside a replayed data folder, in a mount namespace of its own. `$0` is the program.
fn run_with_own_mounts(script: &str) {
    let folder = Folder::replayed();
    let unshare = |words: &[&str]| {
        let mut unshare = Command::new("unshare");
        unshare.args(["--map-root-user", "--mount"]).args(words).current_dir(&folder.0).output()
    };
    if !unshare(&["true"]).is_ok_and(|output| output.status.success()) {
        return support::skip("this machine gives no mount namespace");
    }
    let output = unshare(&["sh", "-c", script, env!("CARGO_BIN_EXE_keelway")]).unwrap();
    if output.status.code() == Some(77) {
        return support::skip("this machine lets no tmpfs be mounted");
    }
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat())
    );
}

#[test]
fn reset_leaves_another_programs_log_folder_alone() {
    let folder = Folder(tempfile::tempdir().unwrap());
    let syslog = folder.0.path().join("var/log/syslog");
    fs::create_dir_all(syslog.parent().unwrap()).unwrap();
    fs::write(&syslog, "lines").unwrap();
    assert!(folder.run("log reset --data-dir var", 2).contains("holds no Keelway log"));
    assert!(syslog.exists());
}

#[test]
fn damaged_summaries_are_no_reason_to_reset_the_log() {
    let folder = Folder::replayed();
    let path = |name| folder.0.path().join("data").join(name);
    fs::create_dir(path("slots")).unwrap();
    fs::copy(path("log/0000000000.segment"), path("slots/0000000000.segment")).unwrap();
    fs::write(path("slots/identity"), "").unwrap();
    let said = folder.run("log verify --data-dir data", 1);
    assert!(said.contains("delete slots/") && !said.contains("log reset"), "{said}");
}
