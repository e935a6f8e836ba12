//! Settings from files and flags, as an operator writes them.

use clap::Parser;
use keelway_node::settings::{MemoryPlan, Size};
use keelway_node::{Settings, SettingsArgs};

const REQUIRED: &str =
    "schedule = \"epochs\"\nchain-version = 7\ngenesis-unix-ms = 1000\ndata-dir = \"/data\"\n";

#[derive(Parser)]
struct Cli {
    #[command(flatten)]
    settings: SettingsArgs,
}

fn load(config: impl AsRef<[u8]>, flags: &[&str]) -> Result<Settings, String> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("node.toml");
    std::fs::write(&path, config).unwrap();
    let args = ["run", "--config", path.to_str().unwrap()];
    let cli = Cli::try_parse_from(args.iter().chain(flags)).map_err(|error| error.to_string())?;
    cli.settings.load().map_err(|error| error.to_string())
}

#[test]
fn flags_beat_the_file_and_the_file_beats_defaults() {
    let config = format!("{REQUIRED}memory-limit = \"256MiB\"\nowners = 3\nwindow-ahead = 4");
    let flags = ["--owners", "5", "--schedule", "a.json", "--schedule", "b.json"];
    let settings = load(config, &flags).unwrap();
    assert_eq!(settings.owners, Some(5));
    assert_eq!(settings.schedule, ["a.json", "b.json"].map(std::path::PathBuf::from));
    assert_eq!((settings.memory_limit, settings.window_ahead), (Size::mib(256), 4));
    assert_eq!(settings.window_behind, 150);
}

#[test]
fn relative_paths_start_at_the_file() {
    let settings = load(REQUIRED, &[]).unwrap();
    assert!(settings.schedule[0].is_absolute() && settings.schedule[0].ends_with("epochs"));
    assert_eq!(settings.api_socket_path(), std::path::Path::new("/data/api.sock"));
}

#[test]
fn a_file_saved_on_windows_reads_the_same() {
    let settings = load(format!("\u{feff}{}", REQUIRED.replace('\n', "\r\n")), &[]).unwrap();
    assert_eq!(settings.chain_version, 7);
    assert!(load(b"\xff\xfea\0", &[]).unwrap_err().contains("not UTF-8"));
}

#[test]
fn mistakes_name_the_file_and_the_cause() {
    for (line, cause) in [
        ("memory_limt = 1", "the nearest is \"memory-limit\""),
        ("log-limit = \"lots\"", "not a size"),
        ("log-limit = -1", "not a size"),
        ("listen = \"nowhere\"", "socket address"),
        ("owners = ", "line 5"),
        ("memory-limit = \"1MiB\"", "at least"),
    ] {
        let error = load(format!("{REQUIRED}{line}"), &[]).unwrap_err();
        assert!(error.contains("node.toml") && error.contains(cause), "{error}");
    }
    assert!(load("", &[]).unwrap_err().contains("node.toml: `chain-version` is not set"));
    assert!(load(REQUIRED, &["--owners", "0"]).unwrap_err().starts_with("`owners`"));
    assert!(load(REQUIRED, &["--owners", "0"]).unwrap_err().contains("from 1 to"));
    assert!(load(REQUIRED, &["--memory-limit", "64MiB"]).unwrap_err().contains("at least"));
}

#[test]
fn a_written_config_reads_back_the_same() {
    let flags = ["--log-limit", "1234567", "--forward-to", "[::1]:9", "--tip", "host"];
    let settings = load(REQUIRED, &flags).unwrap();
    assert_eq!(load(settings.to_commented_toml(&[]), &[]).unwrap(), settings);
}

#[test]
fn the_memory_plan_leaves_room_for_the_window() {
    let limit = Size::mib(256);
    let plan =
        MemoryPlan::new(&Settings { owners: Some(6), memory_limit: limit, ..Settings::default() })
            .unwrap();
    let planned = plan.sets.set_bytes
        + plan.sets.rows * keelway_types::ROW_BYTES
        + 2 * plan.log_cache_bytes
        + plan.signature_table_bytes
        + plan.api_bytes;
    assert!(planned as u64 + Size::mib(48).0 < limit.0);
    let largest = keelway_types::MOST_ROWS_PER_SLOT;
    assert!(plan.sets.rows > 120 * largest && plan.api_bytes >= 44 << 20);
    let default = Settings { owners: Some(6), peers: Some("peers".into()), ..Settings::default() };
    let default = MemoryPlan::new(&default).unwrap();
    assert_eq!((default.sets.rows, default.api_bytes), (167 * largest, 104 << 20));
    let member =
        Settings { memory_limit: limit, peers: Some("peers".into()), ..Settings::default() };
    assert!(MemoryPlan::new(&member).unwrap().sets.rows > 56 * largest + 111 * largest / 6);
}

#[test]
fn a_member_has_room_for_records_within_the_least_limit_of_0_6() {
    let plan = |mib| {
        let (memory_limit, peers) = (Size::mib(mib), Some("peers".into()));
        MemoryPlan::new(&Settings { memory_limit, peers, ..Settings::default() })
    };
    assert!(plan(252).is_err());
    assert!(
        plan(253).unwrap().sets.set_bytes + keelway_peers::net::RECORD_BUFFER_BYTES <= 22 << 20
    );
}

#[test]
fn a_primary_has_room_for_its_spares_within_the_least_limit_of_0_6() {
    let set_bytes = |spares| {
        let (memory_limit, peers) = (Size::mib(253), Some("peers".into()));
        let settings = Settings { memory_limit, peers, spares, ..Settings::default() };
        MemoryPlan::new(&settings).unwrap().sets.set_bytes
    };
    assert!(set_bytes(vec![keelway_fragment::PublicKey([1; 32])]) < set_bytes(Vec::new()));
}

#[test]
fn the_default_owners_never_outgrow_the_memory_limit() {
    let with =
        |owners, mib| Settings { owners, memory_limit: Size::mib(mib), ..Settings::default() };
    let least = (100..300).find(|&mib| MemoryPlan::new(&with(Some(1), mib)).is_ok()).unwrap();
    assert!(MemoryPlan::new(&with(None, least)).is_ok());
    assert!(MemoryPlan::new(&with(None, least - 1)).is_err());
    assert!(MemoryPlan::new(&with(Some(2), least)).is_err());

    // The rows and the sets pay for further workers, unless the node has peers.
    let bytes = |owners| {
        let MemoryPlan { sets, .. } = MemoryPlan::new(&with(owners, least)).unwrap();
        sets.set_bytes + sets.rows * keelway_types::ROW_BYTES
    };
    let cores = std::thread::available_parallelism().unwrap().get();
    let owners = with(None, least).owner_count();
    assert_eq!(owners, (cores * 3 / 2).min(6));
    assert!(bytes(None) + (owners - 1) * (2 << 20) <= bytes(Some(1)));
    assert_eq!(Settings { peers: Some("peers".into()), ..with(None, 253) }.owner_count(), 1);
}

#[test]
fn a_lone_nodes_workers_and_ring_are_paid_for_first() {
    let plan = |config: &str| {
        let settings = load(format!("{REQUIRED}{config}"), &[]).unwrap();
        (settings.owner_count(), MemoryPlan::new(&settings).unwrap())
    };
    let (owners, small) = plan("slot-ms = 200\nmemory-limit = \"256MiB\"");
    assert_eq!(owners, plan("memory-limit = \"500MiB\"").0);
    assert!(small.port_bytes >= 6 << 20 && small.sets.set_bytes - small.port_bytes >= 18 << 20);
    for config in ["", "owners = 1", "slot-ms = 200", "rpc = \"http://127.0.0.1:1\""] {
        let (_, plan) = plan(config);
        assert_eq!((plan.port_bytes, plan.api_bytes), (92 << 20, 104 << 20), "{config}");
    }
}

#[test]
fn a_small_limit_leaves_the_log_enough_to_read_ahead() {
    let cache_bytes = |window_behind, peers: Option<&str>| {
        let (memory_limit, peers) = (Size::mib(256), peers.map(Into::into));
        let settings = Settings { memory_limit, window_behind, peers, ..Settings::default() };
        MemoryPlan::new(&settings).unwrap().log_cache_bytes
    };
    assert!(cache_bytes(150, None).min(cache_bytes(150, Some("peers"))) >= 2 << 20);
    assert_eq!(cache_bytes(40, None), 16 << 20);
    let seats = format!("{REQUIRED}slot-ms = 50\nproposers = 16\nmemory-limit = \"400MiB\"");
    assert_eq!(MemoryPlan::new(&load(seats, &[]).unwrap()).unwrap().log_cache_bytes, 16 << 20);
}

#[test]
fn defaults_follow_the_slot_length_and_given_values_do_not() {
    let sizes = |it: &Settings| [it.memory_limit, it.log_limit, it.serve_rate].map(|it| it.0 >> 20);
    for (slot_ms, times) in [("100", 4), ("[400, \"200@5000\"]", 2), ("400", 1), ("2000", 1)] {
        let settings = load(format!("{REQUIRED}peers = \"p\"\nslot-ms = {slot_ms}"), &[]).unwrap();
        assert_eq!(sizes(&settings), [512, 16_384, 1024].map(|mib| mib * times));
        assert_eq!(settings.window(), keelway_types::WindowSettings::default());
        assert!(MemoryPlan::new(&settings).unwrap().sets.set_bytes as u64 >= times * (40 << 20));
        assert_eq!(load(settings.to_commented_toml(&[]), &[]).unwrap(), settings);
        assert!(settings.to_commented_toml(&[]).contains("\n# memory-limit = "));
    }
    let flags = ["--slot-ms", "400", "--slot-ms", "200@5000", "--window-ahead", "16"];
    let config = format!("{REQUIRED}memory-limit = \"512MiB\"\nwindow-behind = 150");
    let settings = load(config, &flags).unwrap();
    assert_eq!(sizes(&settings), [512, 32_768, 2048]);
    assert_eq!(settings.window(), keelway_types::WindowSettings::slots(150, 16));
    assert_eq!(load(settings.to_commented_toml(&[]), &[]).unwrap(), settings);
}

#[test]
fn the_default_limits_hold_the_window_of_any_number_of_seats() {
    for (seats, slots) in [(16, 21_249), (32, 42_497)] {
        let config = format!(
            "{REQUIRED}peers = \"p\"\nslot-ms = [200, \"50@64\"]\nproposers = [1, \"{seats}@64\"]"
        );
        let settings = load(config, &[]).unwrap();
        assert_eq!((settings.memory_limit.0 >> 20, settings.log_limit.0 >> 30), (1024, 32));
        assert_eq!(settings.window().most_slots(&settings.slot_timing()), slots);
        // Round load has under half a million sets in a window.
        let rows = slots as usize * keelway_types::SLOT_ROWS + 1_000_000;
        assert!(MemoryPlan::new(&settings).unwrap().sets.rows > rows);
        assert_eq!(load(settings.to_commented_toml(&[]), &[]).unwrap(), settings);
    }
    for (value, cause) in [("0", "from 1 to 32"), ("1.5", "such as 16"), ("[2, 3]", "two numbers")]
    {
        let error = load(format!("{REQUIRED}proposers = {value}"), &[]).unwrap_err();
        assert!(error.contains("`proposers`") && error.contains(cause), "{error}");
    }
}

#[test]
fn bad_slot_lengths_are_named() {
    for (value, cause) in [
        ("49", "from 50 to 2000"),
        ("\"50x16\"", "must be milliseconds"),
        ("0.4", "must be milliseconds"),
        ("\"200@soon\"", "such as 200@5000"),
        ("[400, 200]", "gives slot 0 two lengths"),
    ] {
        let error = load(format!("{REQUIRED}slot-ms = {value}"), &[]).unwrap_err();
        assert!(error.contains("`slot-ms`") && error.contains(cause), "{error}");
    }
    assert!(load(REQUIRED, &["--slot-ms", "2001"]).unwrap_err().contains("from 50 to 2000"));
}

#[test]
fn the_default_listen_takes_ipv6_if_fragments_will_come_that_way() {
    let listen = |flags: &[&str]| load(REQUIRED, flags).map(|it| it.listen.to_string());
    for source in ["--entrypoint=[2001:db8::1]:8002", "--upstream=[2001:db8::1]:8002"] {
        assert_eq!(listen(&[source]).unwrap(), "[::]:8002");
        assert_eq!(listen(&[source, "--advertise=192.0.2.2:1"]).unwrap(), "0.0.0.0:8002");
        assert!(listen(&[source, "--listen=0.0.0.0:9"]).unwrap_err().contains("[::]:9"));
    }
    let both = ["--entrypoint=[2001:db8::1]:8002", "--entrypoint=192.0.2.1:8002"];
    assert_eq!(listen(&both).unwrap(), "0.0.0.0:8002");
    assert_eq!(listen(&[]).unwrap(), "0.0.0.0:8002");
}

#[test]
fn an_embedded_node_does_not_start_on_a_file_without_a_chain_version() {
    let folder = tempfile::tempdir().unwrap();
    let read = |line| {
        let (path, rest) = (folder.path().join("node.toml"), "listen = '127.0.0.1:0'");
        std::fs::write(&path, format!("data-dir = 'data'\n{rest}\n{line}")).unwrap();
        Settings::from_file(&path).unwrap()
    };
    let refusal = keelway_node::Node::start(read("")).err().unwrap().to_string();
    assert!(refusal.contains("`chain-version` is not set"), "{refusal}");
    Settings { chain_version: 7, ..read("") }.validate().unwrap();
    read("chain-version = 0").validate().unwrap();
    read("rpc = 'http://127.0.0.1:1'").validate().unwrap();
}
