//! `keelway run` as a process: its signals, exit codes, logs and readiness notice.

mod support;

use std::io::{BufRead, BufReader};
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use keelway_node::Schedule;
use rustix::process::Signal;
use serde_json::Value;
use support::{Running, keelway, leader};

fn write_schedule(folder: &Path, slot: u64) {
    let schedule = Schedule::from_leaders([(slot, leader().public())]);
    schedule.write_file(folder.join("schedule.json")).unwrap();
}

fn run_in(folder: &Path) -> Command {
    let config = "listen = '127.0.0.1:0'\nschedule = 'schedule.json'\nchain-version = 7\n\
                  genesis-unix-ms = 0\ndata-dir = 'data'";
    std::fs::write(folder.join("node.toml"), config).unwrap();
    let mut command = keelway(Path::new("."), ["run", "--config"]);
    command.arg(folder.join("node.toml")).env_remove("NOTIFY_SOCKET");
    command
}

#[test]
fn it_announces_readiness_reloads_on_sighup_and_stops_on_sigterm() {
    let folder = tempfile::tempdir().unwrap();
    let (folder, notices) = (folder.path(), folder.path().join("notices"));
    write_schedule(folder, 5);
    let manager = UnixDatagram::bind(&notices).unwrap();
    manager.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let notice = || {
        let mut bytes = [0; 64];
        let len = manager.recv(&mut bytes).unwrap();
        String::from_utf8_lossy(&bytes[..len]).trim().to_owned()
    };
    let mut command = run_in(folder);
    command.args(["--log-format", "json"]).env("NOTIFY_SOCKET", &notices).stderr(Stdio::piped());
    let mut node = Running(command.spawn().unwrap());
    let mut lines = BufReader::new(node.0.stderr.take().unwrap()).lines();
    let mut logged = |message: &str| {
        let mut lines = lines.by_ref().map(|line| line.unwrap().parse::<Value>().unwrap());
        lines.find(|line| line["message"] == message).unwrap()
    };
    assert_eq!(notice(), "READY=1");

    let second = run_in(folder).output().unwrap();
    assert_eq!(second.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&second.stderr).contains("another process is using"));

    std::fs::write(folder.join("schedule.json"), "[").unwrap();
    node.signal(Signal::HUP);
    assert!(logged("the reload changed nothing")["error"].to_string().contains("schedule.json"));
    write_schedule(folder, 6);
    node.signal(Signal::HUP);
    assert_eq!(logged("reloaded")["schedule.last_slot"], 6);

    node.signal(Signal::TERM);
    assert_eq!(notice(), "STOPPING=1");
    assert_eq!(node.0.wait().unwrap().code(), Some(0));
    assert!(!folder.join("data/api.sock").exists());
}

#[test]
fn a_bad_schedule_or_data_folder_is_named_and_exits_with_2() {
    let folder = tempfile::tempdir().unwrap();
    let assert_blames = |name: &str| {
        let output = run_in(folder.path()).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(2));
        assert!(message.contains(folder.path().join(name).to_str().unwrap()), "{message}");
    };
    assert_blames("schedule.json");
    write_schedule(folder.path(), 5);
    std::fs::write(folder.path().join("data"), "a file, not a folder").unwrap();
    assert_blames("data");
}

#[test]
fn it_waits_for_a_port_that_another_program_holds() {
    let folder = tempfile::tempdir().unwrap();
    write_schedule(folder.path(), 5);
    let address = support::member::own_address(1);
    let holder = std::net::UdpSocket::bind(address).unwrap();
    let mut command = run_in(folder.path());
    command.arg(format!("--listen={address}")).stderr(Stdio::piped());
    let mut node = Running(command.spawn().unwrap());
    let mut lines = BufReader::new(node.0.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("waiting up to")));
    drop(holder);
    assert!(lines.any(|line| line.contains("listening")));
}
