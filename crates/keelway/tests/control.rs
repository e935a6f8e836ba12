//! `keelway reload` and `keelway set-identity`, against a real node.

mod support;

use std::fs;
use std::net::UdpSocket;
use std::time::Duration;

use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Schedule, Shape};
use rustix::process::Signal;
use support::member::own_address;
use support::set_up::{CONFIG, PATIENCE, run, set_up, start, status, statuses_when_ready};
use support::{Running, keelway, leader};
use tempfile::TempDir;

/// The exit code, and all that was printed.
fn control(folder: &TempDir, words: &[&str]) -> (i32, String) {
    let output = run(folder.path(), &[words, &CONFIG[..]].concat());
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.code().unwrap(), text)
}

#[test]
fn a_reload_takes_all_of_the_files_or_none_and_says_which() {
    let folder = set_up(50_000);
    assert_eq!(control(&folder, &["reload"]).0, 1);
    let _node = start(&folder, &[]);
    let ready = statuses_when_ready(&folder).next().unwrap();
    let (tip, listen) = (ready["window"]["tip"].as_u64().unwrap(), &ready["listen"]);
    let sink = UdpSocket::bind("127.0.0.1:0").unwrap();
    let is_forwarded = |slot, patience| {
        let plan = BlockPlan { chain_version: 0, slot, parent_offset: 1, parent_id: [0; 32] };
        let set = BlockEncoder::new(plan).finish(&leader(), Shape { k: 1, m: 1 }, b"block").next();
        sink.send_to(&set.unwrap().fragments[1], listen.as_str().unwrap()).unwrap();
        sink.set_read_timeout(Some(patience)).unwrap();
        sink.recv(&mut [0]).is_ok()
    };
    let has_finding = || {
        let findings = status(&folder)["findings"].as_array().unwrap().clone();
        findings.iter().any(|finding| finding["name"] == "reload_refused")
    };

    let config = folder.path().join(CONFIG[1]);
    let more = format!("forward-to = \"{}\"\nwindow-ahead = 20\n", sink.local_addr().unwrap());
    fs::write(&config, fs::read_to_string(&config).unwrap() + &more).unwrap();
    let bad = folder.path().join("my node/schedules/bad.json");
    fs::write(&bad, "{").unwrap();
    let (code, text) = control(&folder, &["reload"]);
    assert!(code == 1 && text.contains("bad.json"), "{text}");
    assert!(has_finding() && !is_forwarded(tip, Duration::from_millis(300)));

    fs::remove_file(bad).unwrap();
    let (code, text) = control(&folder, &["reload"]);
    assert!(code == 0 && text.contains("not reloaded: window-ahead\n"), "{text}");
    assert!(!has_finding() && is_forwarded(tip + 1, Duration::from_secs(60)));
}

#[test]
fn a_bad_config_still_leads_to_its_node_which_refuses_it() {
    let folder = set_up(50_000);
    let _node = start(&folder, &[]);
    statuses_when_ready(&folder).next().unwrap();
    let config = folder.path().join(CONFIG[1]);
    let good = fs::read_to_string(&config).unwrap();
    for line in ["spare = 3", "window-ahead = true", "spares = [\"unclosed"] {
        fs::write(&config, format!("{line}\n{good}")).unwrap();
        let (code, text) = control(&folder, &["reload"]);
        assert!(code == 1 && text.contains("keelway.toml"), "{text}");
        assert!(control(&folder, &["status"]).1.contains("reload refused"));
    }
    fs::write(&config, "spare = 3").unwrap();
    let (code, text) = control(&folder, &["reload"]);
    assert!(code == 2 && text.contains("unknown setting"), "{text}");
}

#[test]
fn a_key_is_rotated_at_one_address_without_a_restart() {
    let folder = set_up(50_000);
    let path = |name: &str| folder.path().join(name);
    let old = Keypair::read(path("my node/identity.json")).unwrap().public();
    let (new, unlisted) = (Keypair::generate(), Keypair::generate());
    new.write_new(path("new.json")).unwrap();
    unlisted.write_new(path("unlisted.json")).unwrap();
    let at = own_address(1);
    let list = format!("{old} {at} 5 none@20000\n{} {at} 5@20000\n", new.public());
    let down = format!("{} {} 1\n", Keypair::generate().public(), own_address(2));
    fs::write(path("peers"), list + &down).unwrap();
    let _node = start(&folder, &["--peers=peers", &format!("--listen={at}")]);
    assert!((0..1000).any(|_| status(&folder)["identity"] == old.to_string()));

    // The node's only peer is down, so it can't catch up.
    let (code, text) = control(&folder, &["set-identity", "new.json"]);
    assert!(code == 1 && text.contains("--force"), "{text}");
    let (code, text) = control(&folder, &["set-identity", "--force", "unlisted.json"]);
    assert!(code == 1 && text.contains("no line for this node"), "{text}");
    assert_eq!(control(&folder, &["set-identity", "peers"]).0, 2);
    assert_eq!(status(&folder)["identity"], old.to_string());
    assert_eq!(control(&folder, &["set-identity", "--force", "new.json"]).0, 0);
    let after = status(&folder);
    assert_eq!(after["identity"], new.public().to_string());
    assert_eq!(after["member"]["role"], "member");
}

#[test]
fn gaining_or_losing_a_peer_list_needs_a_restart_and_the_rest_is_reloaded() {
    let folder = set_up(50_000);
    let path = |name: &str| folder.path().join("my node").join(name);
    let (me, at) = (Keypair::read(path("identity.json")).unwrap().public(), own_address(2));
    fs::write(path("peers"), format!("{me} {at} 5\n")).unwrap();
    let alone = fs::read_to_string(path("keelway.toml")).unwrap();
    let listed = format!("{alone}peers = \"peers\"\n");
    for (before, after, slot) in [(&alone, &listed, 60_000), (&listed, &alone, 70_000)] {
        fs::write(path("keelway.toml"), before).unwrap();
        let _node = start(&folder, &[&format!("--listen={at}")]);
        assert!((0..1000).any(|_| status(&folder)["identity"] == me.to_string()));
        fs::write(path("keelway.toml"), after).unwrap();
        let next = Schedule::from_leaders([(slot, leader().public())]);
        next.write_file(path("schedules/next.json")).unwrap();
        let (code, text) = control(&folder, &["reload"]);
        assert!(code == 0 && text.contains(&format!("up to slot {slot}")), "{text}");
        assert!(text.contains("not reloaded: peers\n"), "{text}");
    }
}

#[test]
fn a_reload_that_hangs_holds_up_neither_consumers_nor_the_stop() {
    let folder = set_up(50_000);
    let mut node = start(&folder, &["--owners=1"]);
    statuses_when_ready(&folder).next().unwrap();
    let pipe = folder.path().join("my node/schedules/pipe.json");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe, 0o600.into()).unwrap();
    let _reload =
        Running(keelway(folder.path(), ["reload", CONFIG[0], CONFIG[1]]).spawn().unwrap());
    // This returns once the node has opened the pipe, which then gives it nothing.
    let _silent = fs::File::options().write(true).open(&pipe).unwrap();
    node.signal(Signal::HUP);

    let client = keelway_client::Client::for_data_dir(folder.path().join("my node/data"));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let fetch = async { tokio::time::timeout(PATIENCE, client.fetch_block(1, [0; 32])).await };
    assert!(runtime.block_on(fetch).expect("no answer").is_err());
    node.signal(Signal::TERM);
    assert_eq!(node.exit_code(), Some(0));
}
