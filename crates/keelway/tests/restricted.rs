//! A node that may not do all that it likes: other users' files and pipes, and filtered system calls.

mod support;

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal};
use rustix::thread::{CapabilitySet, capabilities, remove_capability_from_bounding_set};
use support::old_kernel::refusing_newer_calls;
use support::set_up::{CONFIG, PATIENCE, run, set_up, start, statuses_when_ready};
use support::{Running, keelway};

/// Makes this thread's children obey files' modes even as root, so that a mode can stand in for an owner.
fn obey_modes() {
    for capability in [CapabilitySet::DAC_OVERRIDE, CapabilitySet::DAC_READ_SEARCH] {
        // An ordinary user may not do this, and need not.
        _ = remove_capability_from_bounding_set(capability);
    }
}

#[test]
fn a_start_and_doctor_both_refuse_a_log_that_the_node_could_not_write() {
    obey_modes();
    let folder = set_up(50_000);
    let node = start(&folder, &[]);
    statuses_when_ready(&folder).next().unwrap();
    drop(node);
    // A start needs to write neither of these at once.
    fs::write(folder.path().join("my node/data/log/peak"), "").unwrap();
    for name in ["my node/data/log/peak", "my node/data/log/"] {
        let set_mode =
            |mode| fs::set_permissions(folder.path().join(name), Permissions::from_mode(mode));
        set_mode(0o500).unwrap();
        let doctor = run(folder.path(), &[&["doctor"], &CONFIG[..]].concat());
        let (said, cause) =
            (String::from_utf8(doctor.stdout).unwrap(), format!("may not write {name}"));
        assert!(said.contains(&cause) && said.contains("chown -R"), "{said}");
        assert_eq!(doctor.status.code(), Some(1));

        let mut command = keelway(folder.path(), [&["run"], &CONFIG[..]].concat());
        let mut node = Running(command.stderr(Stdio::piped()).spawn().unwrap());
        assert_eq!(node.exit_code(), Some(2));
        let said = std::io::read_to_string(node.0.stderr.take().unwrap()).unwrap();
        assert!(said.contains(&cause), "{said}");
        set_mode(0o700).unwrap();
    }
}

#[test]
fn a_node_runs_where_newer_system_calls_are_refused() {
    let folder = set_up(50_000);
    let socket = "--api-socket=my node/data/api.sock";
    fs::create_dir_all(folder.path().join("my node/data")).unwrap();
    let mut command = keelway(folder.path(), [&["run", socket], &CONFIG[..]].concat());
    refusing_newer_calls(&mut command);
    let mut node = Running(command.stderr(Stdio::null()).spawn().unwrap());
    statuses_when_ready(&folder).next().unwrap();
    node.signal(Signal::TERM);
    assert_eq!(node.exit_code(), Some(0));
}

/// The node's status, and what `doctor` and `status` print.
fn filter_of(folder: &tempfile::TempDir) -> (serde_json::Value, [String; 2]) {
    let status = statuses_when_ready(folder).next().unwrap();
    let said = ["doctor", "status"].map(|command| {
        String::from_utf8(run(folder.path(), &[&[command], &CONFIG[..]].concat()).stdout).unwrap()
    });
    (status["filter"].clone(), said)
}

#[test]
fn a_node_loads_its_filter_and_then_no_thread_keeps_the_rights() {
    let rights = CapabilitySet::BPF | CapabilitySet::PERFMON;
    let folder = set_up(50_000);
    let node = start(&folder, &[]);
    let (filter, said) = filter_of(&folder);
    if filter["lacks"] == "rights" {
        _ = writeln!(std::io::stderr(), "SKIPPED: this process may not load the kernel's filter");
        return;
    }
    assert!(filter["is_loaded"] == true && said[1].contains("in the kernel, with"), "{said:?}");
    let holders = || {
        let threads = fs::read_dir(format!("/proc/{}/task", node.0.id())).unwrap();
        let ids = threads.map(|it| it.unwrap().file_name().to_str().unwrap().parse().unwrap());
        let sets = ids.filter_map(|id| capabilities(Pid::from_raw(id)).ok());
        sets.filter(|it| it.permitted.intersects(rights)).count()
    };
    let began = Instant::now();
    while holders() > 0 {
        assert!(began.elapsed() < PATIENCE, "{} threads keep the rights", holders());
    }
}

#[test]
fn without_either_right_a_node_reads_sockets_and_says_what_it_lacks() {
    let without = |right| {
        // The last stands in for both. An ordinary user may not do this, and need not.
        _ = [right, CapabilitySet::SYS_ADMIN].map(remove_capability_from_bounding_set);
        let folder = set_up(50_000);
        let _node = start(&folder, &[]);
        let (filter, said) = filter_of(&folder);
        assert!(filter["is_loaded"] == false && filter["lacks"] == "rights", "{filter}");
        assert!(said.iter().all(|it| it.contains("lacks CAP_BPF or CAP_PERFMON")), "{said:?}");
    };
    // Each thread has a bounding set of its own.
    std::thread::scope(|scope| {
        for right in [CapabilitySet::PERFMON, CapabilitySet::BPF] {
            scope.spawn(move || without(right));
        }
    });
}

const PAGE: [u8; 4096] = [b'x'; 4096];

#[test]
fn a_full_pipe_that_another_user_owns_and_writes_to_does_not_hold_up_a_stop() {
    obey_modes();
    let folder = set_up(50_000);
    let (mut reader, mut pipe) = std::io::pipe().unwrap();
    rustix::fs::fchmod(&pipe, rustix::fs::Mode::empty()).unwrap();
    let mut command = keelway(folder.path(), [&["run"], &CONFIG[..]].concat());
    let mut node = Running(command.stderr(pipe.try_clone().unwrap()).spawn().unwrap());
    statuses_when_ready(&folder).next().unwrap();
    std::thread::spawn(move || while pipe.write_all(&PAGE).is_ok() {});

    // A reload gives the node a line to write. Both writers then race for the page that is read.
    let mut node_loses_a_race = || {
        node.signal(Signal::HUP);
        reader.read_exact(&mut PAGE.clone()).unwrap();
        (0..3).all(|_| {
            std::thread::sleep(Duration::from_millis(5));
            let call = fs::read_to_string(format!("/proc/{}/syscall", node.0.id())).unwrap();
            call.starts_with(&format!("{} ", libc::SYS_write))
        })
    };
    if !(0..3000).any(|_| node_loses_a_race()) {
        support::skip("the other writer never took the room that the node had seen");
    }
    node.signal(Signal::TERM);
    assert_eq!(node.exit_code(), Some(0));
}

#[test]
fn a_start_that_fails_exits_though_standard_error_is_full() {
    let folder = set_up(1);
    let (_reader, mut pipe) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&pipe, true).unwrap();
    while pipe.write_all(&PAGE).is_ok() {}
    rustix::io::ioctl_fionbio(&pipe, false).unwrap();
    let mut command =
        keelway(folder.path(), [&["run", "--schedule=nowhere"], &CONFIG[..]].concat());
    assert_eq!(Running(command.stderr(pipe).spawn().unwrap()).exit_code(), Some(2));
}

#[test]
fn doctor_names_a_pace_file_that_the_node_could_not_update() {
    obey_modes();
    let folder = set_up(50_000);
    let file = folder.path().join("my node/data/host-pace");
    fs::create_dir_all(file.parent().unwrap()).unwrap();
    fs::write(&file, "300\n").unwrap();
    fs::set_permissions(&file, Permissions::from_mode(0o400)).unwrap();
    let doctor = run(folder.path(), &[&["doctor"], &CONFIG[..]].concat());
    let said = String::from_utf8(doctor.stdout).unwrap();
    assert!(said.contains("may not write my node/data/host-pace"), "{said}");
}
