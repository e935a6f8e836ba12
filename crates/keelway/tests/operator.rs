//! `init`, `doctor` and `status`, against real files and a real node.

mod support;

use std::fs;
use std::net::UdpSocket;
use std::os::unix::fs::PermissionsExt;
use std::process::Stdio;

use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Shape};
use serde_json::Value;
use support::set_up::{
    CONFIG, run, set_up, start, status, statuses_when_ready, statuses_when_ready_or_leaderless,
};
use support::{Running, keelway, leader};
use tempfile::TempDir;

/// The exit code, and the finding of this name.
fn doctor(folder: &TempDir, flags: &[&str], name: &str) -> (i32, Value) {
    let output = run(folder.path(), &[&["doctor", "--json"], &CONFIG[..], flags].concat());
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    let finding = lines.map(Result::unwrap).find(|finding| finding["name"] == name);
    (output.status.code().unwrap(), finding.unwrap())
}

#[test]
fn init_writes_a_private_key_and_replaces_nothing() {
    let folder = set_up(1);
    let path = |name: &str| folder.path().join("my node").join(name);
    assert_eq!(fs::metadata(path("identity.json")).unwrap().permissions().mode() & 0o777, 0o600);
    let files = || ["identity.json", "keelway.toml"].map(|name| fs::read(path(name)).unwrap());
    let before = files();
    assert_eq!(run(folder.path(), &["init", "my node"]).status.code(), Some(2));
    assert_eq!(files(), before);

    fs::remove_file(path("keelway.toml")).unwrap();
    let output = run(folder.path(), &["init", "my node", "--data-dir", "elsewhere"]);
    let advice = String::from_utf8(output.stdout).unwrap();
    assert!(advice.contains("set chain-version and genesis-unix-ms"), "{advice}");
    assert!(advice.contains("keelway run --config 'my node/keelway.toml'"), "{advice}");
    assert_eq!(files()[0], before[0]);
    let settings = keelway_node::Settings::from_file(&path("keelway.toml")).unwrap();
    assert_eq!(settings.data_dir, folder.path().canonicalize().unwrap().join("elsewhere"));
}

#[test]
fn init_names_no_empty_schedule_folder_for_a_host_that_sets_the_tip() {
    let folder = tempfile::tempdir().unwrap();
    assert!(run(folder.path(), &["init", "--tip=host"]).status.success());
    let settings = keelway_node::Settings::from_file(&folder.path().join("keelway.toml")).unwrap();
    keelway_node::load_schedule(&settings.schedule).unwrap();
}

#[test]
fn init_sizes_the_log_to_the_disk_and_doctor_says_what_outage_it_covers() {
    let folder = set_up(1);
    let limit_of = |name: &str, flags: &[&str]| {
        assert!(run(folder.path(), &[&["init", name], flags].concat()).status.success());
        let config = folder.path().join(name).join("keelway.toml");
        keelway_node::Settings::from_file(&config).unwrap().log_limit.0
    };
    assert_eq!(limit_of("given", &["--log-limit=16GiB"]), 16 << 30);
    let disk = rustix::fs::statvfs(folder.path()).unwrap();
    let (limit, free) = (limit_of("sized", &[]), disk.f_bavail * disk.f_frsize);
    assert!((free / 5..free / 5 * 3).contains(&limit), "{limit} of {free}");

    // Half of this holds a second of full load's 100 MB/s, with a tenth more for the log's overhead.
    let (_, finding) = doctor(&folder, &["--log-limit=220MiB"], "disk_room");
    assert!(finding["detail"].as_str().unwrap().contains("an outage of 1.0 s"), "{finding}");
}

#[test]
fn doctor_passes_a_sound_setup_and_fails_a_schedule_that_ran_out() {
    let (code, finding) = doctor(&set_up(50_000), &[], "schedule");
    assert_eq!((code, &finding["level"]), (0, &"ok".into()));
    let (code, finding) = doctor(&set_up(100), &[], "schedule");
    assert_eq!(code, 1);
    assert!(finding["detail"].as_str().unwrap().contains("ran out at slot 99"), "{finding}");
}

#[test]
fn doctor_gives_the_fix_for_each_mistake() {
    let folder = set_up(50_000);
    let taken = UdpSocket::bind("127.0.0.1:0").unwrap();
    let listen = format!("--listen={}", taken.local_addr().unwrap());
    fs::write(folder.path().join("peers"), format!("{} 192.0.2.1:1 5", leader().public())).unwrap();
    let key = folder.path().join("my node/identity.json");
    fs::set_permissions(&key, fs::Permissions::from_mode(0o644)).unwrap();
    let identity = Keypair::read(key).unwrap().public().to_string();
    for (flag, name, fix) in [
        (listen.as_str(), "ports", "change listen"),
        ("--peers=peers", "peers", &identity),
        ("--peers=peers", "peers", "the right keypair file"),
        ("--log-limit=900TiB", "disk_room", "set log-limit"),
        ("--data-dir=peers/data", "sync_latency", "set data-dir"),
        ("--identity=/home/sol/identity.json", "service", "/etc/keelway"),
        ("--owners=1", "identity", "chmod 600 'my node/identity.json'"),
    ] {
        let (_, finding) = doctor(&folder, &[flag], name);
        assert!(finding["fix"].as_str().is_some_and(|text| text.contains(fix)), "{finding}");
    }
}

#[test]
fn doctor_fails_what_another_node_or_the_node_itself_has_taken() {
    let (folder, other) = (set_up(50_000), set_up(50_000));
    let _node = start(&other, &[]);
    statuses_when_ready(&other).next().unwrap();
    let (data, listen) = (other.path().join("my node/data"), "--listen=127.0.0.1:1");
    let data_dir = format!("--data-dir={}", data.display());
    let socket = format!("--api-socket={}/api.sock", data.display());
    for flags in [&[&*data_dir, listen][..], &[&socket, listen], &[&data_dir, "--api-socket=own"]] {
        assert_eq!(doctor(&folder, flags, "ports").1["level"], "fail", "{flags:?}");
    }
    assert_eq!(doctor(&other, &[listen], "ports").1["level"], "ok");
    for (metrics, level) in [("0.0.0.0:1", "fail"), ("127.0.0.1:1", "fail"), ("127.0.0.2:1", "ok")]
    {
        let flags = [listen, "--peers=peers", &format!("--metrics={metrics}")];
        assert_eq!(doctor(&folder, &flags, "limits").1["level"], level);
    }
}

#[test]
fn doctor_fails_a_folder_or_a_socket_that_a_start_refuses() {
    let folder = set_up(50_000);
    let path = |name: &str| folder.path().join(name);
    let node = start(&folder, &[]);
    statuses_when_ready(&folder).next().unwrap();
    assert_eq!(doctor(&folder, &[], "log").1["level"], "ok");
    drop(node);
    // A second run, so that the first commit can't pass for a torn tail.
    let node = start(&folder, &[]);
    statuses_when_ready(&folder).next().unwrap();
    drop(node);
    fs::create_dir_all(path("hurt/log")).unwrap();
    fs::write(path("hurt/log/identity"), [7; 4096]).unwrap();
    fs::create_dir_all(path("spoiled/log")).unwrap();
    for name in ["identity", "0000000000.segment"] {
        let mut bytes = fs::read(path("my node/data/log").join(name)).unwrap();
        // In the checkpoint's blob.
        bytes[60] ^= u8::from(name != "identity");
        fs::write(path("spoiled/log").join(name), bytes).unwrap();
    }
    std::os::unix::fs::symlink("unmounted/data", path("link")).unwrap();
    for (flag, name) in [
        ("--chain-version=9", "log"),
        ("--data-dir=hurt", "log"),
        ("--data-dir=spoiled", "log"),
        ("--data-dir=link", "disk_room"),
        (&format!("--api-socket={}", "s".repeat(120)), "limits"),
    ] {
        let refused = run(folder.path(), &[&["run"], &CONFIG[..], &[flag]].concat());
        let (code, finding) = doctor(&folder, &[flag], name);
        assert_eq!((refused.status.code(), code), (Some(2), 1), "{flag}");
        assert_eq!(finding["level"], "fail", "{finding}");
    }
}

fn consumer(folder: &TempDir) -> Running {
    let mut tail = keelway(folder.path(), [&["tail"], &CONFIG[..]].concat());
    Running(tail.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
}

#[test]
fn status_shows_that_the_validator_has_died() {
    let folder = set_up(50_000);
    let (_node, validator) = (start(&folder, &[]), consumer(&folder));
    let is_named_with = |subscribers: u64| {
        let status = statuses_when_ready(&folder).find(|it| it["subscribers"] == subscribers);
        status.unwrap()["findings"].to_string().contains("no_consumer")
    };
    assert!(!is_named_with(1));
    drop(validator);
    assert!(is_named_with(0));
}

/// Starts a node, sends it one block of this chain version this far from its tip, and gives the
/// names of the findings once it has counted that. A sound schedule is left out, and so is a true
/// `slow_disk`, which other programs can cause.
fn findings_after(end_slot: u64, block: Option<(u16, u64)>) -> Vec<String> {
    let folder = set_up(end_slot);
    assert_eq!(status(&folder)["findings"][0]["name"], "node");
    let _node = start(&folder, &[]);
    let _consumer = consumer(&folder);
    let mut answers =
        statuses_when_ready_or_leaderless(&folder).filter(|status| status["subscribers"] == 1);

    let mut answer = answers.next().unwrap();
    if let Some((chain_version, slots_ahead)) = block {
        let slot = answer["window"]["tip"].as_u64().unwrap() + slots_ahead;
        let plan = BlockPlan { chain_version, slot, parent_offset: 1, parent_id: [0; 32] };
        let set = BlockEncoder::new(plan).finish(&leader(), Shape { k: 1, m: 1 }, b"block").next();
        let (socket, listen) = (UdpSocket::bind("127.0.0.1:0").unwrap(), &answer["listen"]);
        socket.send_to(&set.unwrap().fragments[1], listen.as_str().unwrap()).unwrap();
        let refusals = ["wrong_chain_version", "too_new", "unscheduled"];
        let is_counted = |status: &Value| {
            status["blocks"] == 1 || refusals.iter().any(|name| status["outcomes"][name] == 1)
        };
        answer = answers.find(is_counted).unwrap();
    }
    assert_eq!(answer["ready"], end_slot > 10_000, "{answer}");
    let findings = answer["findings"].as_array().unwrap().iter();
    let telling = findings.filter(|one| one["name"] != "schedule" || one["level"] != "ok");
    let names = telling.map(|one| one["name"].as_str().unwrap().to_owned());
    let (of_disk, others): (Vec<_>, _) = names.partition(|name| name == "slow_disk");
    let is_disk_slow = answer["sync_latency"]["recent_p99_us"].as_u64() > Some(50_000);
    assert_eq!(of_disk.len(), usize::from(is_disk_slow), "{answer}");
    others
}

#[test]
fn status_shows_a_node_that_receives() {
    assert_eq!(findings_after(50_000, Some((0, 0))), ["receiving"]);
}

#[test]
fn status_shows_silence() {
    assert_eq!(findings_after(50_000, None), ["no_senders"]);
}

#[test]
fn status_shows_a_wrong_chain_version() {
    assert_eq!(findings_after(50_000, Some((9, 0))), ["wrong_chain_version"]);
}

#[test]
fn status_shows_a_wrong_clock() {
    assert_eq!(findings_after(50_000, Some((0, 9_000))), ["wrong_clock"]);
}

#[test]
fn status_shows_a_schedule_that_ran_out() {
    assert_eq!(findings_after(100, Some((0, 0))), ["schedule"]);
}

#[test]
fn doctor_checks_the_limits_whatever_else_is_wrong() {
    let folder = set_up(1);
    fs::write(folder.path().join("my node/keelway.toml"), "memory-limit = '1MiB'").unwrap();
    assert_eq!(doctor(&folder, &[], "config").1["level"], "fail");
    let detail = doctor(&folder, &[], "limits").1["detail"].to_string();
    assert!(detail.contains("memory-limit"), "{detail}");

    let script = "ulimit -n 100; exec \"$0\" doctor --json";
    let mut shell = std::process::Command::new("sh");
    let output = shell.args(["-c", script, env!("CARGO_BIN_EXE_keelway")]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stdout).contains("open files"), "{output:?}");
}

#[test]
fn doctor_fails_each_setting_that_run_refuses() {
    let folder = set_up(50_000);
    let config = folder.path().join(CONFIG[1]);
    let good = fs::read_to_string(&config).unwrap();
    for (setting, value) in [
        ("dedicated-cores", "\"1000-1002\""),
        ("listen", "\"224.0.0.5:8002\""),
        ("api-socket", "\"missing/api.sock\""),
        ("api-socket", "\"identity.json\""),
        ("schedule", "[]"),
        ("data-dir", "\"~/keelway\""),
        ("serve-rate", "100"),
    ] {
        let others = good.lines().filter(|line| !line.starts_with(&format!("{setting} =")));
        let others = others.collect::<Vec<_>>().join("\n");
        fs::write(&config, format!("{others}\n{setting} = {value}\n")).unwrap();
        let output = run(folder.path(), &[&["doctor"], &CONFIG[..]].concat());
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!output.status.success() && said.contains(setting), "{setting}: {said}");
        assert_eq!(start(&folder, &[]).exit_code(), Some(2), "{setting}");
    }
}

#[test]
fn no_command_prints_a_key_that_is_given_in_place_of_another_file() {
    let folder = set_up(50_000);
    let secret = [[203; 32], Keypair::from_seed([203; 32]).public().0].concat();
    let (numbers, text) = (serde_json::to_string(&secret).unwrap(), hex::encode(&secret));
    let chain = "--schedule=key --chain-version=0";
    for contents in [
        numbers.clone(),
        numbers.replace(',', ", "),
        format!("{numbers} # backup\n{numbers} again"),
        format!("\"{text}\""),
        format!("{text} = 1"),
        format!("secret {text}"),
        format!("owners = \"{text}\""),
        format!("{{\"{text}\": 1}}"),
    ] {
        fs::write(folder.path().join("key"), &contents).unwrap();
        let node = "--listen=127.0.0.1:0 --chain-version=0 --genesis-unix-ms=0 --data-dir=data";
        let schedule = "--schedule=schedule.json";
        let known = folder.path().join("my node/schedules/0.json");
        fs::copy(known, folder.path().join("schedule.json")).unwrap();
        Keypair::generate().write_new(folder.path().join("own.json")).ok();
        for command in [
            "run --config=key".into(),
            "status --config=key".into(),
            "log verify --config=key".into(),
            format!("run {node} --schedule=key"),
            format!("run {node} {schedule} --identity=own.json --peers=key"),
            format!("run {node} --identity=own.json --entrypoint=127.0.0.1:1 --delegation=key"),
            "peers import key".into(),
            format!("proof verify key {chain}"),
        ] {
            let output = run(folder.path(), &command.split(' ').collect::<Vec<_>>());
            let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            assert!(!output.status.success() && said.contains("key"), "{command}: {said}");
            assert!(!said.contains("203") && !said.contains("cbcb"), "{command}: {said}");
        }
    }
}

#[test]
fn no_command_prints_a_key_that_is_pasted_in_place_of_its_path() {
    let folder = set_up(50_000);
    let secret = [[203; 32], Keypair::from_seed([203; 32]).public().0].concat();
    let (numbers, base58) = (format!("{secret:?}"), keelway_signature::PublicKey([203; 32]));
    let in_base64 = "y8vLy8vLy8vLy8vL/8vLy8vLy8vLy8vLy8vLy8vLy8s=".into();
    let config = "--config=my node/keelway.toml";
    for pasted in [hex::encode(&secret), numbers, base58.to_string(), in_base64] {
        let (identity, primary) = (format!("--identity={pasted}"), format!("--primary={pasted}"));
        let mut commands = vec![
            vec!["run", config, &identity],
            vec!["doctor", config, &identity],
            vec!["set-identity", config, &pasted],
        ];
        if pasted.len() > 64 {
            commands.push(vec!["run", config, &primary]);
            commands.push(vec!["init", "other", &identity]);
        }
        for command in commands {
            let output = run(folder.path(), &command);
            let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
            assert!(!output.status.success() && !said.contains(&pasted[1..13]), "{said}");
            assert!(said.contains("keypair file") || said.contains("--primary"), "{said}");
        }
    }
}

#[test]
fn an_old_log_is_no_room_for_the_new_one() {
    let folder = set_up(1);
    let old = folder.path().join("my node/data/old-1");
    fs::create_dir_all(&old).unwrap();
    // Links count as often as they are met, so this is a terabyte that takes no room.
    fs::write(old.join("0"), vec![1; 32 << 20]).unwrap();
    (1..32_000).for_each(|n| fs::hard_link(old.join("0"), old.join(n.to_string())).unwrap());
    let disk = rustix::fs::statvfs(folder.path()).unwrap();
    let limit = format!("--log-limit={}", disk.f_bavail * disk.f_frsize + (500 << 30));
    assert_eq!(doctor(&folder, &[&limit], "disk_room").1["level"], "warn");
}

#[test]
fn the_stand_in_builds_on_its_last_block_after_a_refusal() {
    let folder = set_up(1);
    let _node = start(&folder, &[]);
    let add_epoch = |name: &str| {
        let tip =
            statuses_when_ready_or_leaderless(&folder).next().unwrap()["window"]["tip"].clone();
        let (file, first) = (format!("my node/schedules/{name}"), format!("--first-slot={tip}"));
        run(folder.path(), &["testnet", "schedule", &file, &first, "--slots=10"]);
        assert!(run(folder.path(), &[&["reload"], &CONFIG[..]].concat()).status.success());
    };
    let spawn = |words: &[&str]| {
        let mut command = keelway(folder.path(), [words, &CONFIG[..]].concat());
        Running(command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap())
    };
    let (_leader, mut tail) = (spawn(&["testnet", "lead"]), spawn(&["tail", "--json"]));
    // Until there are blocks on both sides of slots that nobody leads.
    for epoch in 0..2 {
        let blocks = status(&folder)["blocks"].as_u64();
        let has_led = (0..20).any(|attempt| {
            add_epoch(&format!("{epoch}-{attempt}.json"));
            let is_past = |it: &Value| {
                it["window"]["tip"].as_u64() > it["schedule"]["last_slot"].as_u64().map(|it| it + 1)
            };
            statuses_when_ready_or_leaderless(&folder).find(is_past).unwrap()["blocks"].as_u64()
                > blocks
        });
        assert!(has_led);
    }
    let count = status(&folder)["blocks"].as_u64().unwrap() as usize;
    let events = serde_json::Deserializer::from_reader(tail.0.stdout.take().unwrap()).into_iter();
    let blocks = events.map(Result::unwrap).filter(|it: &Value| it["event"] == "block");
    let blocks: Vec<_> = blocks.take(count).collect();
    assert!(blocks.windows(2).all(|it| it[1]["parent_slot"] == it[0]["slot"]), "{blocks:?}");
}

#[test]
fn doctor_names_a_hidden_token() {
    let flags = ["--api-read-token-file=/home/validator/read.token"];
    let (_, finding) = doctor(&set_up(1), &flags, "service");
    assert!(finding["detail"].as_str().unwrap().contains("`api-read-token-file`"), "{finding}");
}

#[test]
fn doctor_fails_a_remote_port_that_is_taken_or_named_twice() {
    let (folder, holder) = (set_up(1), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let flag = |name| format!("--{name}={}", holder.local_addr().unwrap());
    assert_eq!(doctor(&folder, &[&flag("entries-listen")], "ports").1["level"], "fail");
    let (_, finding) = doctor(&folder, &[&flag("api-listen"), &flag("metrics")], "limits");
    assert!(finding["detail"].as_str().unwrap().contains("the port of `metrics`"), "{finding}");
}

#[test]
fn doctor_fails_an_observers_damaged_key() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("observer-key.json"), "").unwrap();
    let output = run(folder.path(), &["doctor", "--data-dir=.", "--upstream=127.0.0.1:1"]);
    let said = String::from_utf8(output.stdout).unwrap();
    assert!(said.contains("observer-key.json"), "{said}");
    assert_eq!(output.status.code(), Some(1));
}

#[test]
fn a_reload_names_a_replaced_token_and_spares_that_it_leaves_out() {
    let folder = set_up(50_000);
    let path = |name: &str| folder.path().join("my node").join(name);
    fs::write(path("token"), "a".repeat(32)).unwrap();
    let _node =
        start(&folder, &["--api-listen=127.0.0.1:0", "--api-host-token-file=my node/token"]);
    statuses_when_ready(&folder).next().unwrap();
    let reload = || {
        let output = run(folder.path(), &[&["reload"], &CONFIG[..]].concat());
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    assert!(!reload().contains("api-host-token-file"));
    fs::write(path("token"), "b".repeat(32)).unwrap();
    let (config, spare) = (fs::read_to_string(path("keelway.toml")).unwrap(), leader().public());
    let joining = format!("entrypoint = ['127.0.0.1:1']\nspares = ['{spare}']\n{config}");
    fs::write(path("keelway.toml"), joining).unwrap();
    let said = reload();
    assert_eq!(["api-host-token-file", "spares"].map(|it| said.contains(it)), [true; 2], "{said}");
}

#[test]
fn a_url_that_the_parser_refuses_is_not_quoted() {
    let words = ["run", "--rpc", "http://127.0.0.1:1", "http://127.0.0.1:2/MY-API-KEY"];
    let output = run(std::path::Path::new("."), &words);
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(said.contains("unexpected argument") && !said.contains("MY-API-KEY"), "{said}");
    assert_eq!(output.status.code(), Some(2));
}

#[tokio::test]
async fn a_start_that_fails_in_an_async_function_returns_its_error() {
    let (folder, upstream) = (set_up(1), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let mut settings = keelway_node::Settings::from_file(&folder.path().join(CONFIG[1])).unwrap();
    let socket = folder.path().join("taken.sock");
    let _holder = std::os::unix::net::UnixListener::bind(&socket).unwrap();
    settings.upstream.push(upstream.local_addr().unwrap().to_string().parse().unwrap());
    settings.api_socket = Some(socket);
    let error = keelway_node::Node::start(settings).err().unwrap();
    assert!(error.to_string().contains("taken.sock"), "{error}");
}
