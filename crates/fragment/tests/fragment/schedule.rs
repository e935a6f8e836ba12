//! Schedules, and their files as people save them.

use std::collections::BTreeMap;

use keelway_fragment::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn key(number: u8) -> PublicKey {
    PublicKey([number; 32])
}

fn schedule(entries: &[(u64, u8)]) -> Schedule {
    Schedule::from_leaders(entries.iter().map(|(slot, number)| (*slot, key(*number))))
}

fn document(entries: &[(u64, u8)]) -> String {
    let entry = |(slot, number): &(u64, u8)| {
        format!("{{\"slot\": {slot},\n\"leader\": \"{}\"}}", key(*number))
    };
    let entries: Vec<_> = entries.iter().map(entry).collect();
    format!("{{\"epoch\": 0,\n\"leaderScheduleEntries\": [{}]}}\n", entries.join(",\n"))
}

fn load(bytes: impl AsRef<[u8]>) -> Result<Schedule, String> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("epoch.json");
    std::fs::write(&path, bytes).unwrap();
    Schedule::from_file(&path).map_err(|error| error.to_string())
}

#[test]
fn slots_may_come_in_any_order_with_gaps() {
    let schedule = schedule(&[(u64::MAX, 4), (7, 2), (5, 1), (6, 1), (9, 3), (5, 9)]);
    let leaders: Vec<_> = (4..11).map(|slot| schedule.leader(slot).map(|key| key.0[0])).collect();
    assert_eq!(leaders, [None, Some(1), Some(1), Some(2), None, Some(3), None]);
    assert_eq!(schedule.leader(u64::MAX), Some(&key(4)));
    assert_eq!((schedule.first_slot(), schedule.last_slot()), (Some(5), Some(u64::MAX)));
    assert_eq!([4, 5, 7, 8, u64::MAX].map(|from| schedule.slots_left(from)), [0, 3, 1, 0, 1]);
}

#[test]
fn merging_adds_slots_and_never_changes_a_leader() {
    let old = schedule(&[(5, 1), (6, 2)]);
    let merged = old.merged(&schedule(&[(4, 3), (6, 2), (7, 1)])).unwrap();
    assert_eq!(merged, schedule(&[(4, 3), (5, 1), (6, 2), (7, 1)]));
    assert_eq!(merged.slots_left(4), 4);
    assert!(matches!(
        old.merged(&schedule(&[(6, 3)])),
        Err(ScheduleError::TwoLeaders { slot: 6, .. })
    ));
}

#[test]
fn a_written_file_reads_back() {
    let (schedule, file) =
        (schedule(&[(5, 1), (6, 2), (u64::MAX, 1)]), tempfile::NamedTempFile::new().unwrap());
    schedule.write_file(file.path()).unwrap();
    assert_eq!(Schedule::from_file(file.path()).unwrap(), schedule);
}

#[test]
fn a_byte_order_mark_and_line_endings_change_nothing() {
    let entries = [(6, 2), (5, 1), (6, 2)];
    let text = document(&entries);
    for saved in
        [text.clone(), format!("\u{FEFF}{text}"), text.replace('\n', "\r\n"), text.trim().into()]
    {
        assert_eq!(load(saved), Ok(schedule(&entries)));
    }
}

#[test]
fn a_bad_file_is_named_with_its_cause() {
    let good = document(&[(5, 1)]);
    let cases: [(Vec<u8>, &str); 10] = [
        (vec![], "empty"),
        (format!("\u{FEFF}{good}").encode_utf16().flat_map(u16::to_le_bytes).collect(), "UTF-16"),
        (good[..50].into(), "cut short"),
        (good.repeat(2).into(), "trailing characters"),
        ("  5    8opHzTAnfzRpPEx21XtnrVTX28YQuCpAjcn1PczScKh".into(), "--output json"),
        ("{}".into(), "leaderScheduleEntries"),
        (document(&[]).into(), "no slot"),
        (document(&[(5, 1), (5, 2)]).into(), "slot 5 has two leaders"),
        (good.replace(&key(1).to_string(), "0OIl").into(), "leader of slot 5"),
        (good.replace(": 5", ": -5").into(), "line 2"),
    ];
    for (bytes, cause) in cases {
        let message = load(bytes).unwrap_err();
        assert!(message.contains("epoch.json") && message.contains(cause), "{message}");
    }
    assert!(Schedule::from_file("absent.json").unwrap_err().to_string().contains("absent.json"));
}

#[test]
fn an_rpc_reply_counts_from_the_slot_in_its_name() {
    let folder = tempfile::tempdir().unwrap();
    let load = |name: &str, text: &str| {
        std::fs::write(folder.path().join(name), text).unwrap();
        Schedule::from_file(folder.path().join(name)).map_err(|error| error.to_string())
    };
    let result = format!(r#"{{"{}": [0, 3], "{}": [1, 2]}}"#, key(1), key(2));
    let reply = format!(r#"{{"jsonrpc": "2.0", "result": {result}, "id": 1}}"#);
    for text in [&reply, &result] {
        let expected = schedule(&[(500, 1), (501, 2), (502, 2), (503, 1)]);
        assert_eq!(load("leaders@500.json", text), Ok(expected));
    }
    for (name, text, cause) in [
        ("500.json", reply.as_str(), "first slot"),
        ("a@0.json", &reply.replace("[1, 2]", "[1, 3]"), "slot 3 has two leaders"),
        ("a@0.json", &reply.replace(&key(2).to_string(), &"0".repeat(44)), "base58"),
        ("a@0.json", r#"{"jsonrpc": "2.0", "result": null, "id": 1}"#, "does not know that epoch"),
        ("a@0.json", r#"{"error": {"code": -32005, "message": "Node is behind"}}"#, "is behind"),
    ] {
        let message = load(name, text).unwrap_err();
        assert!(message.contains(cause), "{message}");
    }
}

#[test]
fn merged_schedules_agree_with_a_plain_map() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for _ in 0..300 {
        let (turn, leaders) = (rng.random_range(1..=4), rng.random_range(1..=200));
        let leader = |slot: u64| key((slot / turn * 7 % leaders) as u8);
        let (mut merged, mut map) = (Schedule::default(), BTreeMap::new());
        for _ in 0..4 {
            let (first, share) = (rng.random_range(0..400), [0.5, 1.0][rng.random_range(0..2)]);
            let slots = (first..first + 150).filter(|_| rng.random_bool(share));
            let more: Vec<_> = slots.map(|slot| (slot, leader(slot))).collect();
            merged = merged.merged(&Schedule::from_leaders(more.clone())).unwrap();
            map.extend(more);
        }
        let first = rng.random_range(0..300);
        let (merged, map) = (merged.since(first), map.split_off(&first));
        assert!(merged.iter().eq(map.iter().map(|(slot, leader)| (*slot, leader))));
        for slot in 0..560 {
            assert_eq!(merged.leader(slot), map.get(&slot));
            let left = (slot..).take_while(|slot| map.contains_key(slot)).count();
            assert_eq!(merged.slots_left(slot), left as u64);
        }
    }
}

#[test]
fn an_epoch_takes_a_quarter_of_a_megabyte_and_merging_copies_none() {
    let leader =
        |slot: u64| PublicKey([(slot / 4 % 2_500).to_le_bytes(); 4].concat().try_into().unwrap());
    let epoch = || Schedule::from_leaders((0..432_000).map(|slot| (slot, leader(slot))));
    let (first, read_again) = (epoch(), epoch());
    assert!(first.iter().all(|(slot, key)| *key == leader(slot)));
    assert!(first.bytes() < 250_000, "{}", first.bytes());
    assert_eq!(first.since(1_000).merged(&read_again).unwrap().bytes(), first.bytes());
}
