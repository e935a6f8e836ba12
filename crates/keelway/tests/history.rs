//! `keelway history` and `keelway tail --fill` on a new node, whose peer has the old blocks.

mod support;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelway_client::proto::Gap;
use keelway_client::{Client, Event, Events, HistoryItem, Kind, Refusal, Start};
use keelway_fragment::{BlockEncoder, BlockPlan, EncodedSet, Keypair, Schedule, Shape};
use serde_json::Value;
use sha2::{Digest, Sha256};
use support::member::{Node, own_address, until};
use support::{keelway, leader};

const WINDOW: &str = "--window-behind 20";
const TIP: u64 = 500;

/// Blocks of three sets, each the child of the one before.
struct Chain(BTreeMap<u64, (Vec<u8>, Vec<EncodedSet>)>);

impl Chain {
    fn signed_by(leader: &Keypair, slots: impl IntoIterator<Item = u64>) -> Self {
        Self::of_version(7, leader, slots)
    }

    fn of_version(
        chain_version: u16,
        leader: &Keypair,
        slots: impl IntoIterator<Item = u64>,
    ) -> Self {
        let (mut parent, shape) = ((0, [0; 32]), Shape { k: 8, m: 8 });
        let link = |slot: u64| {
            let (parent_offset, parent_id) = ((slot - parent.0) as u16, parent.1);
            let plan = BlockPlan { chain_version, slot, parent_offset, parent_id };
            let bytes: Vec<u8> = (0..20_000).map(|at| (at * slot % 251) as u8).collect();
            let sets: Vec<_> = BlockEncoder::new(plan).finish(leader, shape, &bytes).collect();
            parent = (slot, sets[sets.len() - 1].root);
            (slot, (bytes, sets))
        };
        Self(slots.into_iter().map(link).collect())
    }

    /// Hands a node these blocks, moving its tip along, and waits for each.
    async fn lead(&self, client: &Client, slots: impl IntoIterator<Item = u64>) {
        let mut events = client.subscribe(Start::Live);
        events.next_batch().await.unwrap();
        for (slot, (_, sets)) in slots.into_iter().filter_map(|slot| self.0.get_key_value(&slot)) {
            client.set_tip(Some(*slot)).await.unwrap();
            submit(client, sets).await;
            events_through(&mut events, *slot).await;
        }
    }
}

async fn submit(client: &Client, sets: &[EncodedSet]) {
    let fragments = sets.iter().flat_map(|set| set.fragments.clone()).map(Bytes::from);
    client.submit_fragments(&fragments.collect::<Vec<_>>()).await.unwrap();
}

async fn next(events: &mut Events) -> Event {
    tokio::time::timeout(Duration::from_secs(60), events.next()).await.unwrap().unwrap()
}

/// The ranges, blocks, gaps and verdicts up to this slot's block.
async fn events_through(events: &mut Events, slot: u64) -> Vec<Event> {
    let mut all: Vec<Event> = Vec::new();
    while !all.last().is_some_and(|it| matches!(&it.kind, Some(Kind::Block(b)) if b.slot == slot)) {
        all.extend(
            Some(next(events).await)
                .filter(|it| it.kind != Some(Kind::Restart(Default::default()))),
        );
    }
    all
}

/// The ranges and blocks of a fill of `count` blocks, by slot.
///
/// A fill may let later slots pass after 0.4 s without a block, and give its gap after 2 s. Either
/// is accepted only after such a wait, and a gap may name no slot twice, nor one that has come.
async fn fill_in_order(mut events: Events, count: usize) -> Vec<Event> {
    let (mut all, mut ended, mut blocks) = (Vec::new(), BTreeSet::new(), 0);
    // Waits count from the last filled block but one, so they are never shorter than the fill's own.
    let (mut since, mut last_filled, mut longest) =
        (Instant::now(), Instant::now(), Duration::ZERO);
    while blocks < count {
        let event = next(&mut events).await;
        longest = longest.max(since.elapsed());
        let slot = match event.kind.as_ref().unwrap() {
            Kind::Range(range) => range.slot,
            Kind::Block(block) => {
                blocks += 1;
                ended.insert(block.slot);
                if event.seq == 0 {
                    since = std::mem::replace(&mut last_filled, Instant::now());
                }
                block.slot
            }
            Kind::Gap(gap) => {
                assert!(longest >= Duration::from_secs(2), "{gap:?} after {longest:?}");
                assert!((gap.first_slot..=gap.last_slot).all(|slot| ended.insert(slot)), "{gap:?}");
                continue;
            }
            Kind::Restart(_) => continue,
            other => panic!("{other:?}"),
        };
        let is_in_order = all.last().is_none_or(|(last, _)| *last <= slot);
        assert!(is_in_order || longest >= Duration::from_millis(400), "{slot} after {longest:?}");
        all.push((slot, event));
    }
    all.sort_by_key(|(slot, _)| *slot);
    all.into_iter().map(|(_, event)| event).collect()
}

/// The events without what differs from one log to another.
fn contents(events: &[Event]) -> Vec<Kind> {
    let mut kinds: Vec<_> = events.iter().filter_map(|event| event.kind.clone()).collect();
    for kind in &mut kinds {
        if let Kind::Range(range) = kind {
            range.ready_unix_us = 0;
        }
    }
    kinds
}

struct Pair {
    folder: tempfile::TempDir,
    old: Node,
    new: Node,
}

/// Node `old` is filled alone, under its own schedule. Then `new` joins it, long after those slots.
async fn pair(
    address: u8,
    old_leader: &Keypair,
    fill: impl AsyncFnOnce(&Client),
    more: &str,
) -> Pair {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path();
    let write_schedule = |leader: &Keypair| {
        let leaders = (0..=TIP).map(|slot| (slot, leader.public()));
        Schedule::from_leaders(leaders).write_file(path.join("schedule.json")).unwrap();
    };
    write_schedule(old_leader);
    let addresses = [own_address(address), own_address(address + 1)];
    fill(&Node::start(path, "old", addresses[0], 1, WINDOW).await.client).await;

    write_schedule(&leader());
    let mut list = String::new();
    for (name, address) in ["old", "new"].iter().zip(addresses) {
        let key = Keypair::generate();
        key.write_new(path.join(format!("{name}.json"))).unwrap();
        list += &format!("{} {address} 1\n", key.public());
    }
    std::fs::write(path.join("peers"), list).unwrap();
    let flags = |name| format!("{WINDOW} --peers peers --identity {name}.json");
    let old = Node::start(path, "old", addresses[0], TIP, &flags("old")).await;
    let new =
        Node::start(path, "new", addresses[1], TIP, &format!("{} {more}", flags("new"))).await;
    for node in [&old, &new] {
        until(async || node.client.status().await.unwrap().ready).await;
    }
    Pair { folder, old, new }
}

/// The exit code and lines of `keelway history` on the new node.
fn history(folder: &Path, words: &str) -> (i32, Vec<Value>) {
    let words = format!("history {words} --data-dir new --json");
    let output = keelway(folder, words.split(' ')).output().unwrap();
    let lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    (output.status.code().unwrap(), lines.map(Result::unwrap).collect())
}

#[tokio::test]
async fn history_gives_a_new_node_its_peers_old_blocks_and_names_what_is_missing() {
    let chain = Chain::signed_by(&leader(), (1..=100).filter(|slot| slot % 10 != 5));
    let fill = async |old: &Client| chain.lead(old, (1..=79).chain(90..=100)).await;
    let Pair { folder, new, old: _old } = pair(1, &leader(), fill, "").await;
    let (folder, events_before) =
        (folder.path(), new.client.status().await.unwrap().log.unwrap().next_seq);

    let (code, lines) = history(folder, "3 42 --out blocks");
    assert_eq!((code, lines.len()), (0, chain.0.range(3..=42).count()));
    for (line, (slot, (bytes, _))) in lines.iter().zip(chain.0.range(3..)) {
        assert_eq!((&line["event"], &line["slot"]), (&"block".into(), &(*slot).into()));
        assert_eq!(line["sha256"], hex::encode(Sha256::digest(bytes)));
        assert!(std::fs::read(folder.join(format!("blocks/{slot}.block"))).unwrap() == *bytes);
    }

    // Slots 76 to 79 may be a fork, and the lost blocks may descend from slot 75.
    let (code, lines) = history(folder, "71 75");
    assert_eq!((code, lines.len(), &lines[4]["first_slot"]), (1, 5, &75.into()));

    let (code, lines) = history(folder, "79 90");
    let [before, gap, after] = &lines[..] else { panic!("{lines:?}") };
    assert_eq!((code, &before["slot"], &after["slot"]), (1, &79.into(), &90.into()));
    assert_eq!(
        (&gap["event"], &gap["first_slot"], &gap["last_slot"]),
        (&"gap".into(), &80.into(), &89.into())
    );
    assert_eq!((&gap["id"], &gap["reason"]), (&after["parent_id"], &"not_found".into()));
    assert_eq!(history(folder, "9999 10000").1[0]["reason"], "unscheduled");
    assert_eq!(history(folder, "5 4"), (2, Vec::new()));
    assert_eq!(new.client.status().await.unwrap().log.unwrap().next_seq, events_before);
}

#[tokio::test]
async fn history_along_a_chain_gives_only_a_blocks_ancestors_newest_first() {
    // Slots that end in 5 have a fork's blocks, and slot 60 is lost.
    let chain = Chain::signed_by(&leader(), (1..=200).filter(|slot| slot % 10 != 5));
    let fork = Chain::signed_by(&leader(), (5..200).step_by(10));
    let fill = async |old: &Client| {
        for slot in (1..=200).filter(|&slot| slot != 60) {
            let of = if slot % 10 == 5 { &fork } else { &chain };
            of.lead(old, [slot]).await;
        }
    };
    let Pair { folder, old, new } = pair(51, &leader(), fill, "").await;
    let id = |slot: u64| hex::encode(chain.0[&slot].1.last().unwrap().root);
    let along =
        |range: &str, slot| history(folder.path(), &format!("{range} --chain {slot}:{}", id(slot)));
    let assert_blocks = |lines: &[Value], slots: std::ops::RangeInclusive<u64>| {
        let given = lines.iter().map(|it| (it["slot"].as_u64().unwrap(), it["sha256"].clone()));
        let signed = chain.0.range(slots).rev();
        let signed =
            signed.map(|(&slot, (bytes, _))| (slot, hex::encode(Sha256::digest(bytes)).into()));
        assert_eq!(Vec::from_iter(given), Vec::<(u64, Value)>::from_iter(signed));
    };
    for (range, head, slots) in
        [("61 400", 199, 61..=199), ("70 90", 200, 70..=90), ("0 59", 59, 1..=59)]
    {
        let (code, lines) = along(range, head);
        assert_blocks(&lines, slots);
        assert_eq!(code, 0);
    }
    assert_eq!(along("100 200", 99), (0, Vec::new()));

    let (code, lines) = along("10 70", 80);
    let (gap, blocks) = lines.split_last().unwrap();
    assert_blocks(blocks, 61..=70);
    let named = serde_json::json!({
        "event": "gap", "first_slot": 10, "last_slot": 60, "id": id(60), "reason": "not_found",
        "unreachable_peers": 0,
    });
    assert_eq!((code, gap), (1, &named));
    let (code, lines) = along("10 20", 80);
    assert_eq!((code, &lines[0]["last_slot"], &lines[0]["id"]), (1, &20.into(), &Value::Null));

    for bad in ["7", "7:ab", "x:", &format!("-1:{}", id(1))] {
        assert_eq!(history(folder.path(), &format!("1 2 --chain={bad}")), (2, Vec::new()));
    }
    // The node that holds them is cut off, and passes the fork's slots all the same.
    drop(new);
    let head = (200, chain.0[&200].1.last().unwrap().root);
    let (mut blocks, mut count) = (old.client.history_along(head, 0, 200).await.unwrap(), 0);
    let end = loop {
        match blocks.next().await {
            Ok(Some(HistoryItem::Block(_))) => count += 1,
            end => break end,
        }
    };
    assert_eq!(count, chain.0.range(61..).count());
    assert!(matches!(end, Err(keelway_client::Error::Refused(Refusal::CatchingUp(_)))), "{end:?}");
}

#[tokio::test]
async fn history_prints_the_proof_of_a_conflict_with_its_block() {
    let [chain, rival] = [&[1, 2, 3][..], &[2]].map(|it| Chain::signed_by(&leader(), it.to_vec()));
    let fill = async |old: &Client| {
        let mut events = old.subscribe(Start::Oldest);
        chain.lead(old, 1..=3).await;
        let packet = &rival.0[&2].1[0].fragments[0];
        std::net::UdpSocket::bind("127.0.0.1:0").unwrap().send_to(packet, own_address(21)).unwrap();
        while !matches!(next(&mut events).await.kind, Some(Kind::Conflict(_))) {}
    };
    let Pair { folder, new: _new, old: _old } = pair(21, &leader(), fill, "").await;
    let (folder, (_, lines)) = (folder.path(), history(folder.path(), "1 2"));
    assert_eq!((lines[0].get("conflict"), &lines[1]["conflict"]["slot"]), (None, &2.into()));
    std::fs::write(folder.join("proof"), lines[1]["conflict"].to_string()).unwrap();
    let run = |words: &str| keelway(folder, words.split(' ')).output().unwrap();
    assert!(run("proof verify proof --schedule schedule.json --chain-version 7").status.success());
    let text = String::from_utf8(run("history 2 2 --data-dir new").stdout).unwrap();
    assert!(text.contains("conflict   slot 2"), "{text}");
}

#[tokio::test]
async fn a_peers_blocks_that_the_scheduled_leader_did_not_sign_are_never_given() {
    let impostor = Keypair::from_seed([2; 32]);
    let chain = Chain::signed_by(&impostor, 1..=5);
    let pair = pair(3, &impostor, async |old: &Client| chain.lead(old, 1..=5).await, "").await;
    let (code, lines) = history(pair.folder.path(), "1 4");
    assert_eq!((code, lines.len(), &lines[0]["event"]), (1, 1, &"gap".into()));
    assert!(pair.old.client.history(1, 4).await.unwrap().next().await.unwrap().is_some());
}

#[tokio::test]
async fn a_client_that_fills_gaps_gets_the_events_of_the_old_log_from_any_cursor() {
    let chain = Chain::signed_by(&leader(), (1..=6).chain(9..=12));
    let mut expected = Vec::new();
    let fill = async |old: &Client| {
        chain.lead(old, 1..=12).await;
        expected = events_through(&mut old.subscribe(Start::Oldest), 12).await;
    };
    let pair = pair(5, &leader(), fill, "").await;
    let client = &pair.new.client;
    let mut plain = client.subscribe(Start::Slot(1));
    let Some(Kind::Gap(gap)) = next(&mut plain).await.kind else { panic!() };
    assert!(gap.first_slot == 1 && gap.last_slot > 12, "{gap:?}");

    let filled = events_through(&mut client.subscribe(Start::Slot(1)).fill_gaps(), 12).await;
    assert!(contents(&filled) == contents(&expected));
    // The first cursors are the fill's own. The others are another node's, and mostly in mid-block.
    for events in [&filled, &expected] {
        for (seen, event) in (1..).zip(&events[..events.len() - 1]).step_by(3) {
            let mut resumed = client.subscribe(Start::Cursor(event.cursor.clone())).fill_gaps();
            let mut got = contents(&events_through(&mut resumed, 12).await);
            // The four blocks above these skipped slots may be a fork.
            let skipped = Kind::Gap(Gap { first_slot: 7, last_slot: 8, maybe_had: false });
            assert!(got.extract_if(.., |kind| *kind == skipped).count() <= 1);
            assert!(got == contents(&expected[seen..]), "{seen}");
        }
    }
    let mut rest =
        client.subscribe(Start::Cursor(filled[filled.len() - 1].cursor.clone())).fill_gaps();
    for first_slot in [7, 13] {
        let kind = next(&mut rest).await.kind;
        assert!(matches!(kind, Some(Kind::Gap(gap)) if gap.first_slot == first_slot), "{kind:?}");
    }
    let changed = Start::Cursor(filled[0].cursor.replacen(".k1.", "A.k1.", 1));
    let refused = client.subscribe(changed).next().await;
    assert!(matches!(refused, Err(keelway_client::Error::Refused(Refusal::BadCursor(_)))));
}

#[tokio::test]
async fn a_fill_that_is_switched_on_after_a_gap_fills_it_once() {
    let chain = Chain::signed_by(&leader(), 1..=4);
    let pair = pair(41, &leader(), async |old: &Client| chain.lead(old, 1..=4).await, "").await;
    let client = &pair.new.client;
    let blocks_of = async |events: Events| {
        let events = events_through(&mut events.fill_gaps(), 4).await.into_iter();
        let blocks = events.filter(|event| matches!(event.kind, Some(Kind::Block(_))));
        BTreeMap::from_iter(blocks.map(|event| (event.kind.unwrap().slot().unwrap(), event.cursor)))
    };
    // The cursor has an open slot and a conflict, since those lie before its gaps.
    let rivals = [1, 2].map(|parent| Chain::signed_by(&leader(), [parent, TIP - 1, TIP]));
    submit(client, &rivals[0].0[&TIP].1[..1]).await;
    for rival in &rivals {
        submit(client, &rival.0[&(TIP - 1)].1[..1]).await;
    }
    let (mut plain, mut cursor) = (client.subscribe(Start::Slot(1)), String::new());
    let mut has_had = [false; 3];
    while has_had != [true; 3] {
        let event = next(&mut plain).await;
        match event.kind.unwrap() {
            Kind::Gap(gap) => has_had[0] |= gap.first_slot == 1,
            Kind::Range(range) => has_had[1] |= range.slot == TIP,
            Kind::Conflict(_) => has_had[2] = true,
            _ => {}
        }
        cursor = event.cursor;
    }

    assert!(blocks_of(plain).await.into_keys().eq(1..=4));
    let filled = blocks_of(client.subscribe(Start::Cursor(cursor))).await;
    let resumed = blocks_of(client.subscribe(Start::Cursor(filled[&2].clone()))).await;
    assert!(filled.into_keys().eq(1..=4) && resumed.into_keys().eq(3..=4));
}

#[tokio::test]
async fn a_live_fill_that_fails_over_gets_the_parent_that_lies_between_its_open_slots() {
    let chain = Chain::signed_by(&leader(), 1..=4);
    let pair = pair(11, &leader(), async |old: &Client| chain.lead(old, 1..=4).await, "").await;
    let first = Node::start(pair.folder.path(), "first", own_address(13), 4, WINDOW).await;
    for slot in [2, 4] {
        submit(&first.client, &chain.0[&slot].1[..1]).await;
    }
    chain.lead(&first.client, [3]).await;
    let mut live = first.client.subscribe(Start::Live).fill_gaps();
    let (mut begun, mut cursor) = (0, String::new());
    while begun < 2 {
        let event = next(&mut live).await;
        begun += usize::from(matches!(event.kind, Some(Kind::Range(_))));
        cursor = event.cursor;
    }

    let mut moved = pair.new.client.subscribe(Start::Cursor(cursor)).fill_gaps();
    let mut blocks = Vec::new();
    while blocks.len() < 3 {
        if let Some(Kind::Block(block)) = next(&mut moved).await.kind {
            blocks.push(block.slot);
        }
    }
    blocks.sort();
    assert_eq!(blocks, [2, 3, 4]);
}

#[tokio::test]
async fn a_fill_takes_no_block_from_a_node_on_a_restarted_chain() {
    let (old, restarted) =
        (Chain::signed_by(&leader(), 1..=4), Chain::of_version(8, &leader(), 1..=4));
    let pair = pair(23, &leader(), async |it: &Client| old.lead(it, [1, 4]).await, "").await;
    let mut events = pair.new.client.subscribe(Start::Slot(2)).fill_gaps();
    let cursor = events_through(&mut events, 4).await.pop().unwrap().cursor;
    let folder = pair.folder.path();
    let node = Node::start(folder, "restarted", own_address(25), 1, "--chain-version 8").await;
    restarted.lead(&node.client, 1..=4).await;

    // The other node is down, so the client waits, and its fill goes on asking for slots 2 and 3.
    let client = node.client.clone().or(Client::for_data_dir(folder.join("down")));
    let mut events = client.subscribe(Start::Cursor(cursor)).fill_gaps();
    let reading =
        async { while matches!(events.next().await.unwrap().kind, Some(Kind::Gap(_))) {} };
    let is_given = tokio::time::timeout(Duration::from_secs(3), reading).await.is_ok();
    assert!(!is_given, "the fill gave a block of the new chain");
}

#[tokio::test]
async fn a_client_that_fills_gaps_gets_what_its_node_has_trimmed() {
    let chain = Chain::signed_by(&leader(), TIP - 120..=TIP);
    let pair = pair(7, &leader(), async |_: &Client| {}, "--log-limit 1MiB").await;
    let (old, new) = (&pair.old.client, &pair.new.client);
    for slot in TIP - 120..=TIP {
        for client in [old, new] {
            client.set_tip(Some(slot)).await.unwrap();
        }
        submit(old, &chain.0[&slot].1).await;
        // `old` relays before it logs. Slots that wait for its disk together are logged in any order.
        for client in [old, new] {
            until(async || client.status().await.unwrap().last_block_slot == Some(slot)).await;
        }
    }
    let start = || Start::Slot(TIP - 120);
    let refused = new.subscribe(start()).next().await;
    assert!(matches!(refused, Err(keelway_client::Error::Refused(Refusal::TooOld { .. }))));
    let words = format!("tail --data-dir new --from-slot {}", TIP - 120);
    let tail = keelway(pair.folder.path(), words.split(' ')).output().unwrap();
    assert_eq!(tail.status.code(), Some(1), "a trim is no bad usage");
    let expected = events_through(&mut old.subscribe(start()), TIP).await;
    let filled = fill_in_order(new.subscribe(start()).fill_gaps(), chain.0.len()).await;
    assert!(contents(&filled) == contents(&expected));
}

#[tokio::test]
async fn a_node_that_is_cut_off_serves_its_own_log_and_names_no_gap() {
    let chain = Chain::signed_by(&leader(), 1..=5);
    let Pair { old, new, folder: _folder } =
        pair(9, &leader(), async |old: &Client| chain.lead(old, 3..=5).await, "").await;
    drop(new);
    until(async || !old.client.status().await.unwrap().ready).await;
    let (bytes, sets) = &chain.0[&4];
    let fetched = old.client.fetch_block(4, sets[sets.len() - 1].root).await.unwrap();
    assert!(fetched.pieces.concat() == *bytes);
    let mut history = old.client.history(3, 5).await.unwrap();
    for _ in 3..=5 {
        assert!(matches!(history.next().await, Ok(Some(HistoryItem::Block(_)))));
    }
    let lacking = old.client.history(1, 5).await.unwrap().next().await;
    assert!(lacking.is_err_and(|error| error.is_temporary()));
}
