//! Many epochs' schedule files.

use std::io::{Read, Write};
use std::path::PathBuf;
use std::time::Duration;

use keelway_node::{Keypair, Node, Schedule, Settings};

use crate::rig::{Rig, TIP, wait_for};

const EPOCH: u64 = 10;

/// The rig's file, now of the tip's slots alone, and three older epochs that are too large for one start.
fn rig_with_old_epochs() -> (Rig, [PathBuf; 3]) {
    let rig = Rig::new(1);
    let write = |name: &str, first: u64| {
        let path = rig.settings.schedule[0].join(name);
        let slots = (first..first + EPOCH).map(|slot| (slot, rig.leader.public()));
        Schedule::from_leaders(slots).write_file(&path).unwrap();
        path
    };
    write("0.json", TIP);
    let old = [3, 2, 1].map(|age| write(&format!("old{age}.json"), TIP - age * EPOCH));
    let mut padded = std::fs::File::options().append(true).open(&old[1]).unwrap();
    std::io::copy(&mut std::io::repeat(b' ').take(64 << 20), &mut padded).unwrap();
    (rig, old)
}

fn first_slot(node: &Node) -> u64 {
    node.status().schedule.unwrap().first_slot
}

#[test]
fn a_start_leaves_old_epochs_for_later_and_a_bad_one_is_reported() {
    let (rig, [_, middle, _]) = rig_with_old_epochs();
    std::fs::File::options().append(true).open(&middle).unwrap().write_all(b"}").unwrap();
    let node = rig.start();
    assert!(first_slot(&node) <= TIP - EPOCH);
    // The two old files may be read in either order.
    let status = wait_for(&node, |it| {
        it.schedule.unwrap().first_slot == TIP - 3 * EPOCH && !it.reload_refusal.is_empty()
    });
    assert!(status.reload_refusal.contains("old2.json"), "{}", status.reload_refusal);
    assert!(node.reload().unwrap_err().to_string().contains("old2.json"));
    assert_eq!(first_slot(&node), TIP - 3 * EPOCH);

    std::fs::remove_file(middle).unwrap();
    node.reload().unwrap();
    assert_eq!(node.status().reload_refusal, "");
}

#[tokio::test]
async fn no_slot_is_called_unscheduled_while_its_file_waits_to_be_read() {
    let (rig, _) = rig_with_old_epochs();
    // A slot of the large file, which takes longest to read.
    let (node, slot) = (rig.start(), TIP - 2 * EPOCH);
    wait_for(&node, |status| status.ready);
    let refusal = node.fetch_block(slot, [7; 32]).await.err().unwrap().to_string();
    assert!(!refusal.contains("unscheduled"), "{refusal}");
}

#[test]
fn a_reload_reads_a_file_that_changed_in_place_and_one_named_in_capitals() {
    let rig = Rig::new(1);
    let path = rig.settings.schedule[0].join("1.JSON");
    let write = |slot| {
        let schedule = Schedule::from_leaders([(slot, Keypair::from_seed([2; 32]).public())]);
        schedule.write_file(&path).unwrap();
    };
    write(7_000_000);
    let node = rig.start();
    // Both while the file is too young for its time to tell, and afterwards.
    for (slot, pause_ms) in [(7_000_001, 0), (7_000_002, 2_100)] {
        std::thread::sleep(Duration::from_millis(pause_ms));
        assert_eq!(node.reload().unwrap().schedule.unwrap().last_slot, slot - 1);
        write(slot);
        assert_eq!(node.reload().unwrap().schedule.unwrap().last_slot, slot);
    }
}

#[test]
fn a_reload_reads_one_reply_again_under_another_epochs_name() {
    let rig = Rig::new(1);
    let reply = rig.folder.path().join("reply.json");
    std::fs::write(&reply, format!(r#"{{"result":{{"{}":[0,1,2]}}}}"#, rig.leader.public()))
        .unwrap();
    // A file is remembered only once it is old enough for its time to tell of a change.
    std::thread::sleep(Duration::from_millis(2_100));
    let node = rig.start();
    for first in [5_000, 6_000] {
        let link = rig.settings.schedule[0].join(format!("leaders@{first}.json"));
        std::os::unix::fs::symlink(&reply, link).unwrap();
        assert_eq!(node.reload().unwrap().schedule.unwrap().last_slot, first + 2);
    }
}

#[test]
fn old_epochs_of_files_and_of_the_host_outlast_later_additions() {
    let rig = Rig::new(1);
    let (node, far) = (rig.start(), 500_000);
    let add = |slot| node.add_schedule(&Schedule::from_leaders([(slot, rig.leader.public())]));
    node.set_tip(Some(far));
    add(2 * TIP).unwrap();
    add(far).unwrap();
    assert_eq!(first_slot(&node), 0);

    let file = |name| rig.settings.schedule[0].join(name);
    Schedule::from_leaders([(far, rig.leader.public())]).write_file(file("1.json")).unwrap();
    std::fs::remove_file(file("0.json")).unwrap();
    node.reload().unwrap();
    assert_eq!(first_slot(&node), 2 * TIP);
}

#[test]
fn only_the_leader_of_a_slot_that_has_not_expired_takes_a_restart_to_correct() {
    let rig = Rig::new(1);
    let (node, other) = (rig.start(), Keypair::from_seed([2; 32]).public());
    let correct = |wrong| {
        let leader = |slot| (slot, if slot == wrong { other } else { rig.leader.public() });
        let schedule = Schedule::from_leaders((0..=TIP).map(leader));
        schedule.write_file(rig.settings.schedule[0].join("0.json")).unwrap();
        node.reload()
    };
    correct(TIP - 151).unwrap();
    assert!(correct(TIP - 150).unwrap_err().to_string().contains("restart the node"));
    assert!(!node.status().restart_risk.contains("reload"));
}

#[test]
fn a_restart_is_not_called_safe_while_a_file_is_bad() {
    let rig = Rig::new(1);
    let (node, bad) = (rig.start(), rig.settings.schedule[0].join("bad.json"));
    std::fs::write(&bad, "{").unwrap();
    node.reload().unwrap_err();
    assert!(node.status().restart_risk.contains("reload"));
    std::fs::remove_file(bad).unwrap();
    node.reload().unwrap();
    assert!(!node.status().restart_risk.contains("reload"));
}

#[test]
fn a_restart_is_not_called_safe_while_the_data_folder_can_not_be_made() {
    let (rig, folder) = (Rig::new(1), tempfile::tempdir().unwrap());
    let next = Settings { data_dir: folder.path().join("link/data"), ..rig.settings.clone() };
    let source = std::sync::Arc::new(move || Ok(next.clone()));
    let host = keelway_node::Host { settings: Some(source), ..Default::default() };
    let node = keelway_node::Node::start_with(rig.settings.clone(), host).unwrap();
    let is_refused = || node.reload().is_ok() && node.status().restart_risk.contains("data-dir");
    assert!(!is_refused());
    std::os::unix::fs::symlink("nowhere", folder.path().join("link")).unwrap();
    assert!(is_refused());
}

#[test]
fn a_reload_unloads_the_expired_slots_of_a_deleted_file() {
    let rig = Rig::new(1);
    let (node, file) = (rig.start(), |name| rig.settings.schedule[0].join(name));
    Schedule::from_leaders([(2 * TIP, rig.leader.public())]).write_file(file("1.json")).unwrap();
    std::fs::remove_file(file("0.json")).unwrap();
    node.reload().unwrap();
    assert_eq!(first_slot(&node), TIP - 150);
}

#[test]
fn a_restart_is_not_called_safe_while_another_program_has_what_it_needs() {
    let (rig, other_rig) = (Rig::new(1), Rig::new(1));
    let (other, port) = (other_rig.start(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let own = || rig.settings.clone();
    let next = std::sync::Arc::new(std::sync::Mutex::new(own()));
    let source = next.clone();
    let source = std::sync::Arc::new(move || Ok(source.lock().unwrap().clone()));
    let host = keelway_node::Host { settings: Some(source), ..Default::default() };
    let node = Node::start_with(own(), host).unwrap();
    let risk = |settings| {
        *next.lock().unwrap() = settings;
        node.reload().unwrap();
        node.status().restart_risk
    };
    let theirs = &other_rig.settings;
    for (setting, settings) in [
        ("listen", Settings { listen: other.local_addr(), ..own() }),
        ("metrics", Settings { metrics: port.local_addr().ok(), ..own() }),
        ("data-dir", Settings { data_dir: theirs.data_dir.clone(), ..own() }),
        ("api-socket", Settings { api_socket: Some(theirs.api_socket_path()), ..own() }),
    ] {
        assert!(risk(settings).contains(setting), "{setting}");
    }
    let data_dir = rig.settings.data_dir.join("log/..");
    assert!(!risk(Settings { data_dir, ..own() }).contains("would fail"));
}

#[test]
fn a_wider_address_is_not_vacant_while_another_program_has_its_port_on_any_address() {
    use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};

    // No other test uses this port, and the kernel gives out only higher ones.
    let [own, other, wide] = [[127, 0, 0, 1].into(), [127, 0, 0, 2].into(), Ipv4Addr::UNSPECIFIED]
        .map(|ip| SocketAddr::from((ip, 16416)));
    let _own = (UdpSocket::bind(own).unwrap(), TcpListener::bind(own).unwrap());
    let running = Settings { listen: own, metrics: Some(own), ..Settings::default() };
    let refusals = || {
        [(wide, own), (own, wide)].map(|(listen, metrics)| {
            let next = Settings { listen, metrics: Some(metrics), ..running.clone() };
            next.check_vacancy(Some(&running)).err().map(|error| error.to_string())
        })
    };
    assert_eq!(refusals(), [None, None]);
    let _other = (UdpSocket::bind(other).unwrap(), TcpListener::bind(other).unwrap());
    let [listen, metrics] = refusals().map(Option::unwrap);
    assert!(listen.contains("listen") && metrics.contains("metrics"), "{listen}; {metrics}");
}

#[test]
fn another_programs_port_is_found_while_other_sockets_come_and_go() {
    use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    // No other test uses this port, and the process id keeps two runs of this one apart.
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let ip = |last| Ipv4Addr::new(127, high | 128, low, last);
    let [own, other, wide] =
        [ip(1), ip(2), Ipv4Addr::UNSPECIFIED].map(|ip| SocketAddr::from((ip, 16417)));
    let _taken = [own, other].map(|it| UdpSocket::bind(it).unwrap());
    let running = Settings { listen: own, ..Settings::default() };
    let (next, is_done) = (Settings { listen: wide, ..running.clone() }, AtomicBool::new(false));
    let overlooked = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                // The table is in the order of ports, and only earlier rows make a later one move.
                drop(Vec::from_iter((16317..16416).map(|port| UdpSocket::bind((ip(3), port)))));
            }
        });
        let overlooked = (0..2000).filter(|_| next.check_vacancy(Some(&running)).is_ok()).count();
        is_done.store(true, Relaxed);
        overlooked
    });
    assert_eq!(overlooked, 0);
}

#[test]
fn a_restart_is_not_called_safe_while_no_file_has_the_leaders_of_coming_slots() {
    let rig = Rig::new(1);
    let (node, next) = (rig.start(), Schedule::from_leaders([(TIP + 11, rig.leader.public())]));
    let lacks_file = || node.status().restart_risk.contains("no schedule file");
    node.reload().unwrap();
    assert!(!lacks_file());
    next.write_file(rig.settings.schedule[0].join("0.json")).unwrap();
    node.reload().unwrap();
    assert!(lacks_file());
    node.set_tip(Some(TIP + 11));
    assert!(!lacks_file());
}

#[test]
fn a_reload_says_if_the_host_gives_no_settings() {
    assert!(Rig::new(1).start().reload().unwrap().settings_unread);
}

/// Bug 9020.
#[test]
fn a_node_is_ready_only_while_it_has_the_leader_of_its_tip() {
    let rig = Rig::new(1);
    let epoch =
        |first| Schedule::from_leaders((first..first + EPOCH).map(|it| (it, rig.leader.public())));
    epoch(TIP).write_file(rig.settings.schedule[0].join("0.json")).unwrap();
    let node = Node::start(rig.settings.clone()).unwrap();
    wait_for(&node, |it| it.not_ready_reason.contains("has not set the tip"));
    node.set_tip(Some(TIP));
    assert_eq!(node.readiness(), Ok(()));
    node.set_tip(Some(TIP + EPOCH));
    assert!(node.readiness().unwrap_err().contains("lacks the leader"));
    node.add_schedule(&epoch(TIP + EPOCH)).unwrap();
    assert_eq!(node.readiness(), Ok(()));
}

/// Bugs 9024 and 11001.
#[test]
fn a_node_is_not_ready_until_its_host_has_set_a_tip() {
    let rig = Rig::new(1);
    let node = Node::start(rig.settings.clone()).unwrap();
    wait_for(&node, |it| it.not_ready_reason.contains("has not set the tip"));
    rig.send(&node, &rig.block(TIP, 1).fragments());
    wait_for(&node, |it| it.not_ready_reason.contains("has not set the tip"));
    node.set_tip(Some(TIP));
    assert_eq!(node.readiness(), Ok(()));
}

/// Bugs 13201 and 13202.
#[tokio::test]
async fn a_rotation_neither_follows_a_schedule_nor_fills_the_place_of_a_deleted_one() {
    let (mut rig, retired) = (Rig::new(1), Keypair::from_seed([2; 32]));
    rig.settings.rotation = vec![retired.public().to_string().parse().unwrap()];
    rig.settings.tip = keelway_node::settings::TipSource::Host;
    let files = [("0.json", TIP), ("1.json", 2 * TIP)].map(|(name, first)| {
        let path = rig.settings.schedule[0].join(name);
        let slots = (first..first + TIP).map(|slot| (slot, rig.leader.public()));
        Schedule::from_leaders(slots).write_file(&path).unwrap();
        path
    });
    let (node, block) = (rig.start(), rig.block(TIP, 1));
    node.set_tip(Some(TIP));
    node.submit_fragments(block.fragments()).await.unwrap();
    assert_eq!(node.status().schedule.unwrap().slots_left, 2 * TIP);

    node.set_tip(Some(2 * TIP + 500));
    wait_for(&node, |_| rig.settings.data_dir.join("rotation-end").exists());
    node.stop().unwrap();
    std::fs::remove_file(&files[0]).unwrap();
    let node = rig.start();
    node.set_tip(Some(2 * TIP + 500));
    wait_for(&node, |status| status.ready);
    assert!(node.fetch_block(TIP, block.id()).await.unwrap().pieces.concat() == block.bytes);

    // Taking all other leaders back is the way to undo a wrong schedule.
    node.stop().unwrap();
    rig.settings.schedule.clear();
    let node = rig.start();
    node.set_tip(Some(2 * TIP + 500));
    assert!(node.status().schedule.unwrap().slots_left > 2 * TIP);
}

/// Bug 13951.
#[test]
fn a_stored_tip_does_not_bring_back_a_rotation_whose_successors_file_is_deleted() {
    let mut rig = Rig::new(1);
    rig.settings.rotation = vec![Keypair::from_seed([2; 32]).public().to_string().parse().unwrap()];
    rig.settings.tip = keelway_node::settings::TipSource::Host;
    let (note, file) =
        (rig.settings.data_dir.join("rotation-end"), rig.settings.schedule[0].join("0.json"));
    let lead_from = |first| {
        Schedule::from_leaders((first..first + TIP).map(|slot| (slot, rig.leader.public())))
    };
    lead_from(TIP).write_file(&file).unwrap();
    let node = rig.start();
    node.set_tip(Some(TIP));
    node.set_root(Some(TIP - 1)).unwrap();
    wait_for(&node, |_| note.exists());
    node.stop().unwrap();

    lead_from(2 * TIP).write_file(&file).unwrap();
    let node = keelway_node::Node::start(rig.settings.clone()).unwrap();
    // The node looks at its notes twice a second.
    let status = wait_for(&node, |it| it.uptime_ms > 1500);
    assert_eq!(status.window.unwrap().tip, TIP);
    assert!(note.exists() && status.schedule.unwrap().slots_left == 0);
}

/// Bug 13952.
#[tokio::test]
async fn a_rotation_stays_ended_if_a_schedule_that_has_had_a_block_is_replaced_by_a_later_one() {
    let mut rig = Rig::new(1);
    rig.settings.rotation = vec![Keypair::from_seed([2; 32]).public().to_string().parse().unwrap()];
    let (note, file) =
        (rig.settings.data_dir.join("rotation-end"), rig.settings.schedule[0].join("0.json"));
    let (node, block) = (rig.start(), rig.block(TIP, 1));
    node.submit_fragments(block.fragments()).await.unwrap();
    wait_for(&node, |it| it.blocks == 1 && note.exists());
    node.stop().unwrap();

    let later = (2 * TIP..3 * TIP).map(|slot| (slot, rig.leader.public()));
    Schedule::from_leaders(later).write_file(&file).unwrap();
    let node = rig.start();
    // The node looks at its notes twice a second.
    let status = wait_for(&node, |it| it.uptime_ms > 1500);
    assert!(note.exists() && status.schedule.unwrap().slots_left == 0);
    assert!(node.fetch_block(TIP, block.id()).await.unwrap().pieces.concat() == block.bytes);
}

/// Bug 13502.
#[test]
fn a_rotation_goes_on_if_the_schedule_that_ended_it_is_corrected_to_begin_later() {
    let mut rig = Rig::new(1);
    rig.settings.rotation = vec![Keypair::from_seed([2; 32]).public().to_string().parse().unwrap()];
    rig.settings.tip = keelway_node::settings::TipSource::Host;
    let note = rig.settings.data_dir.join("rotation-end");
    for first in [TIP, 2 * TIP] {
        let slots = (first..3 * TIP).map(|slot| (slot, rig.leader.public()));
        Schedule::from_leaders(slots).write_file(rig.settings.schedule[0].join("0.json")).unwrap();
        let node = rig.start();
        node.set_tip(Some(TIP));
        let status = wait_for(&node, |it| it.ready && note.exists() == (first == TIP));
        assert_eq!(status.schedule.unwrap().slots_left, 2 * TIP);
        node.stop().unwrap();
    }
}
