//! Holds the manual's tables and links to the program.

mod support;

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::path::{Path, PathBuf};

use clap::Args;
use keelway_fragment::{BlockEncoder, BlockPlan, Shape};
use keelway_intake::Outcome;
use keelway_node::{Grant, Host, Keypair, Node, Schedule, Settings, SettingsArgs, Start};
use keelway_peers::{Peer, PeerList};
use keelway_types::VariantArray;
use support::leader;
use support::member::{own_address, until};

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// The cells of each row of the tables whose first heading is `heading`.
fn rows(page: &str, heading: &str) -> Vec<Vec<String>> {
    let text = fs::read_to_string(root().join("docs").join(page)).unwrap();
    let tables = text.split("\n\n").filter(|table| table.starts_with(&format!("| {heading} |")));
    let cells = |row: &str| row.split('|').skip(1).map(|cell| cell.trim().into()).collect();
    tables.flat_map(|table| table.lines().skip(2)).map(cells).collect()
}

/// What those tables have in backquotes in their first column, without labels.
fn names(page: &str, heading: &str) -> BTreeSet<String> {
    let rows = rows(page, heading);
    let quoted = rows.iter().flat_map(|cells| cells[0].split('`').skip(1).step_by(2));
    quoted.map(|name| name.split('{').next().unwrap().into()).collect()
}

#[test]
fn the_table_of_settings_has_every_setting_and_its_default() {
    let command = SettingsArgs::augment_args(clap::Command::new("run"));
    let flags = command.get_arguments().filter(|flag| flag.get_id() != "config");
    let rows = rows("settings.md", "Setting");
    let mut all = BTreeSet::new();
    for flag in flags {
        let (name, help) = (flag.get_long().unwrap(), flag.get_help().unwrap().to_string());
        let row = rows.iter().find(|cells| cells[0] == format!("`{name}`"));
        if let (Some(row), Some((_, default))) = (row, help.split_once("[default: ")) {
            assert_eq!(row[1].trim_matches('`'), default.replace([' ', ']'], ""), "{name}");
        }
        all.insert(name.to_string());
    }
    assert_eq!(names("settings.md", "Setting"), all);
}

#[test]
fn the_table_of_outcomes_has_every_outcome() {
    let all = Outcome::VARIANTS.iter().map(|outcome| outcome.name().to_string()).collect();
    assert_eq!(names("metrics.md", "Outcome"), all);
}

#[test]
fn the_tables_of_alerts_have_every_alert() {
    let rules = fs::read_to_string(root().join("monitoring/alerts.yml")).unwrap();
    let all = rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: "));
    assert_eq!(names("metrics.md", "Alert"), all.map(String::from).collect());
}

#[test]
fn every_panel_of_the_dashboard_says_what_it_shows() {
    let file = fs::read(root().join("monitoring/dashboard.json")).unwrap();
    let dashboard: serde_json::Value = serde_json::from_slice(&file).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        assert!(panel["description"].is_string(), "{}", panel["title"]);
    }
}

/// A gauge is left out until it has a value, so the node has a delegation, a peer, a block and a consumer.
#[tokio::test]
async fn the_tables_of_metrics_have_every_series() {
    let folder = tempfile::tempdir().unwrap();
    let list = PeerList::new(vec![Peer::new(leader().public(), own_address(1), 1)]).unwrap();
    list.write_file(&folder.path().join("peers")).unwrap();
    let (own, delegation) = (Keypair::generate(), folder.path().join("delegation"));
    let (identity, delegate) = (leader().public(), own.public());
    let grant = Grant {
        identity,
        delegate,
        chain_version: 0,
        first_slot: 0,
        last_slot: u64::MAX,
        issued_unix_ms: 0,
    };
    fs::write(&delegation, grant.sign(&leader()).unwrap().to_json()).unwrap();
    let settings = Settings {
        listen: own_address(1),
        delegation: Some(delegation),
        metrics: Some(own_address(2)),
        observers: 1,
        data_dir: folder.path().join("data"),
        peers: Some(folder.path().join("peers")),
        ..Settings::default()
    };
    let schedule = Some(Schedule::from_leaders([(100, leader().public())]));
    let host = Host { signer: Some(std::sync::Arc::new(own)), schedule, ..Host::default() };
    let node = Node::start_with(settings, host).unwrap();
    node.set_tip(Some(100));
    let plan = BlockPlan { chain_version: 0, slot: 100, parent_offset: 1, parent_id: [0; 32] };
    let set = BlockEncoder::new(plan).finish(&leader(), Shape { k: 1, m: 1 }, b"block").next();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.send_to(&set.unwrap().fragments[1], own_address(1)).unwrap();
    until(async || node.status().blocks == 1 && node.status().ready).await;
    // The log's age is read in the background, every ten seconds.
    until(async || node.status().log.is_some_and(|log| log.oldest_unix_ms.is_some())).await;
    let _consumer = node.subscribe(Start::Oldest).await.unwrap();

    let (mut stream, mut page) = (TcpStream::connect(own_address(2)).unwrap(), String::new());
    write!(stream, "GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n").unwrap();
    stream.read_to_string(&mut page).unwrap();
    let types =
        page.lines().filter_map(|line| line.strip_prefix("# TYPE keelway_")?.split_once(' '));
    let series = types.map(|(name, _kind)| name.to_string());
    let (served, listed) = (series.collect(), names("metrics.md", "Name"));
    let differing: Vec<_> = listed.symmetric_difference(&served).collect();
    assert!(differing.is_empty(), "{differing:?}");
}

#[test]
fn every_link_between_pages_leads_to_a_heading() {
    let folders = ["docs", "docs/internals"].map(|name| fs::read_dir(root().join(name)).unwrap());
    let docs = folders.into_iter().flatten().map(|entry| entry.unwrap().path());
    let pages = docs.chain(["README.md", "CHANGELOG.md"].map(|name| root().join(name)));
    let anchor_of = |heading: &str| {
        let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        words.replace(|c: char| !c.is_alphanumeric() && !"-_".contains(c), "")
    };
    let (mut links, mut broken) = (0, Vec::new());
    for page in pages.filter(|page| page.extension().is_some_and(|end| end == "md")) {
        let text = fs::read_to_string(&page).unwrap();
        let targets = text.split("](").skip(1).filter_map(|rest| rest.split(')').next());
        for link in targets.filter(|link| !link.contains("://")) {
            let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
            let target = if file.is_empty() { page.clone() } else { page.with_file_name(file) };
            let text = fs::read_to_string(&target).unwrap_or_default();
            let mut headings = text.lines().filter(|line| line.starts_with('#')).map(anchor_of);
            links += 1;
            if !target.exists() || !anchor.is_empty() && !headings.any(|it| it == anchor) {
                broken.push(format!("{}: {link}", page.file_name().unwrap().display()));
            }
        }
    }
    assert!(links > 50 && broken.is_empty(), "of {links}: {broken:#?}");
}
