//! The manual's recipe for schedules from the RPC, run as it is written against a mock.

mod support;

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Output};

use keelway_fragment::{PublicKey, Schedule};
use serde_json::{Value, json};

const FIRST: u64 = 100;
const LEADERS: [PublicKey; 2] = [PublicKey([1; 32]), PublicKey([2; 32])];

fn response(status: &str, body: &str) -> String {
    format!("HTTP/1.1 {status}\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

fn reply(field: &str, value: Value) -> String {
    response("200 OK", &json!({"jsonrpc": "2.0", field: value, "id": 1}).to_string())
}

fn good_reply() -> String {
    reply("result", json!({LEADERS[1].to_string(): [0, 1, 2, 3]}))
}

fn run_recipe(folder: &Path, first: u64, response: String) -> Output {
    let page = include_str!("../../../docs/epochs.md");
    let section = page.split_once("### Schedules from the RPC").unwrap().1;
    let recipe = section.split("```").nth(1).unwrap().trim_start_matches("sh");

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let mock = std::thread::spawn(move || {
        let (mut stream, mut request) = (listener.accept().unwrap().0, Vec::new());
        BufReader::new(&stream).read_until(b'}', &mut request).unwrap();
        stream.write_all(response.as_bytes()).unwrap();
        String::from_utf8(request).unwrap()
    });
    let programs = Path::new(env!("CARGO_BIN_EXE_keelway")).parent().unwrap();
    let path = format!("{}:{}", programs.display(), std::env::var("PATH").unwrap());
    let variables =
        [("PATH", path), ("RPC", url), ("FIRST", first.to_string()), ("no_proxy", "*".into())];
    let output =
        Command::new("sh").args(["-c", recipe]).envs(variables).current_dir(folder).output();
    assert!(mock.join().unwrap().ends_with(&format!("\"params\": [{first}]}}")));
    output.unwrap()
}

#[test]
fn a_failed_download_leaves_the_schedules_that_a_start_reads_as_they_were() {
    if Command::new("curl").arg("--version").output().is_err() {
        return support::skip("the recipe needs curl");
    }
    let folder = tempfile::tempdir().unwrap();
    let schedules = [folder.path().join("schedules")];
    fs::create_dir(&schedules[0]).unwrap();
    let this_epoch = Schedule::from_leaders((0..FIRST).map(|slot| (slot, LEADERS[0])));
    this_epoch.write_file(schedules[0].join("0.json")).unwrap();
    let at_start = || keelway_node::load_schedule(&schedules).unwrap();

    let cut_short = good_reply().trim_end_matches('}').to_string();
    let failures = [
        (FIRST, reply("error", json!({"code": -32005, "message": "it is behind"})), "it is behind"),
        (FIRST, reply("result", Value::Null), "does not know that epoch"),
        (FIRST, reply("result", json!({})), "expected an object"),
        (FIRST, response("429 Too Many Requests", "slow down"), "429"),
        (FIRST, response("502 Bad Gateway", "<html>"), "502"),
        (FIRST, response("200 OK", "<html>"), "not valid JSON"),
        (FIRST, cut_short, "cut short"),
        (FIRST, String::new(), "empty"),
        (FIRST - 2, good_reply(), "two leaders"),
    ];
    // The second round must also leave the file that the first one saved.
    for _ in 0..2 {
        let before = at_start();
        for (first, response, cause) in failures.clone() {
            let output = run_recipe(folder.path(), first, response);
            assert_eq!(at_start(), before);
            let said = String::from_utf8_lossy(&output.stderr);
            assert!(!output.status.success() && said.contains(cause), "{cause}: {said}");
        }
        assert!(run_recipe(folder.path(), FIRST, good_reply()).status.success());
        assert_eq!(at_start().leader(FIRST + 3), Some(&LEADERS[1]));
        assert_eq!(fs::read_dir(&schedules[0]).unwrap().count(), 2);
    }
}
