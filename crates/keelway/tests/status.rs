//! What `keelway status` gets from a running node.

mod support;

use serde_json::json;
use support::set_up::{set_up, start, statuses_when_ready};

#[test]
fn the_status_has_the_slot_length_and_its_changes() {
    let folder = set_up(50_000);
    let _node = start(&folder, &["--slot-ms=200", "--slot-ms=2000@40000"]);
    let status = statuses_when_ready(&folder).next().unwrap();
    assert_eq!([&status["window"]["slot_ms"], &status["window"]["pace_ms"]], [200, 200]);
    assert_eq!(status["pace_ms_from_slot"], json!({"0": 200, "40000": 2000}));
    // From slot 20,000 on, that is 4,000 s before the change and 20,000 s after it.
    let schedule = status["findings"][0]["detail"].as_str().unwrap();
    assert!(schedule.contains("or 6."), "{schedule}");
}
