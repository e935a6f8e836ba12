//! Nodes on chains whose slots do not last 400 ms.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use keelway_node::settings::{Size, TipSource};
use keelway_node::{Host, Node, Schedule, SlotChange, SlotTiming};
use parking_lot::Mutex;

use crate::rig::*;

fn lengths(text: &str) -> Vec<SlotChange> {
    text.split(' ').map(|change| change.parse().unwrap()).collect()
}

fn rig_with_long_schedule() -> Rig {
    let mut rig = Rig::new(1);
    let schedule = Schedule::from_leaders((0..5 * TIP).map(|slot| (slot, rig.leader.public())));
    schedule.write_file(rig.settings.schedule[0].join("0.json")).unwrap();
    rig.settings.log_limit = Size::mib(16);
    rig
}

fn unix_now() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap()
}

/// Slot [`TIP`] starts now.
fn on_the_clock(slot_ms: &str) -> Rig {
    let mut rig = rig_with_long_schedule();
    (rig.settings.tip, rig.settings.slot_ms) = (TipSource::Clock, lengths(slot_ms));
    let genesis = unix_now() - rig.settings.slot_timing().start_of(TIP);
    rig.settings.genesis_unix_ms = genesis.as_millis() as u64;
    rig
}

async fn expect_block(rig: &Rig, node: &Node, slot: u64) {
    let block = rig.block(slot, 1);
    rig.send(node, &block.fragments());
    assert_eq!(node.status().outcomes["too_new"], 0, "slot {slot}, {:?}", node.status().window);
    assert_eq!(delivered(&events_until(node, is_block(slot)).await, slot), block.bytes);
}

#[tokio::test]
async fn a_node_on_its_clock_takes_the_current_block_at_any_length_and_after_a_change() {
    for (slot_ms, from_tip, ahead) in
        [("100", TIP, 64), ("200", TIP, 32), ("2000", TIP, 4), ("400 100@1002", TIP + 8, 64)]
    {
        let rig = on_the_clock(slot_ms);
        let node = Node::start(rig.settings.clone()).unwrap();
        wait_for(&node, |it| it.window.unwrap().tip >= from_tip);
        let (before, window) = (rig.settings.slot_at(unix_now()), node.status().window.unwrap());
        assert!((before..=rig.settings.slot_at(unix_now())).contains(&window.tip), "{slot_ms}");
        assert_eq!(window.last - window.tip, ahead, "{slot_ms}");
        expect_block(&rig, &node, window.last).await;
    }
}

#[tokio::test]
async fn a_run_with_the_wrong_length_does_no_lasting_harm() {
    let mut rig = on_the_clock("400");
    for (round, wrong) in (0..).zip(["100", "2000", "400"]) {
        let node = Node::start(rig.settings.clone()).unwrap();
        let slot = node.status().window.unwrap().tip + round;
        expect_block(&rig, &node, slot).await;
        node.stop().unwrap();
        let right = std::mem::replace(&mut rig.settings.slot_ms, lengths(wrong));
        Node::start(rig.settings.clone()).unwrap().stop().unwrap();
        rig.settings.slot_ms = right;
    }
}

#[test]
fn a_reload_takes_a_coming_change_but_none_that_would_move_the_clocks_tip() {
    let (mut rig, mut host) = (on_the_clock("2000"), Host::default());
    (rig.settings.memory_limit, rig.settings.serve_rate) = (Size::mib(900), Size::mib(1));
    let config = Arc::new(Mutex::new(rig.settings.clone()));
    let source = config.clone();
    host.settings = Some(Arc::new(move || Ok(source.lock().clone())));
    let node = Node::start_with(rig.settings.clone(), host).unwrap();

    config.lock().slot_ms = lengths("100");
    assert_eq!(node.reload().unwrap().need_restart, ["slot-ms"]);
    assert!(node.status().window.unwrap().tip < 2 * TIP);

    config.lock().slot_ms = lengths("2000 100@3000");
    assert!(node.reload().unwrap().need_restart.is_empty());
    let window = node.set_tip(Some(4_000));
    assert_eq!((window.first, window.last), (3_400, 4_064));
}

#[test]
fn a_reload_keeps_the_hosts_lengths_and_names_a_setting_that_they_overrule() {
    let rig = Rig::new(1);
    let config = Arc::new(Mutex::new(rig.settings.clone()));
    let (source, mut host) = (config.clone(), Host::default());
    host.settings = Some(Arc::new(move || Ok(source.lock().clone())));
    let node = Node::start_with(rig.settings.clone(), host).unwrap();
    node.set_slot_timing(SlotTiming::new(lengths("800@3000")).unwrap()).unwrap();
    for (setting, named) in [("400", &[][..]), ("600@3000", &["slot-ms"]), ("800@3000", &[])] {
        config.lock().slot_ms = lengths(setting);
        assert_eq!(node.reload().unwrap().need_restart, named);
        assert_eq!(node.set_tip(Some(4_000)).slot_ms, 800);
    }
}

/// Bug 501. With 400 ms slots, the window would be behind this chain within a second of silence.
#[tokio::test]
async fn a_silent_host_costs_no_block_of_a_faster_chain_even_across_a_restart() {
    let mut rig = rig_with_long_schedule();
    rig.settings.window_ahead = 6;
    let (node, began) = (rig.start(), Instant::now());
    let current = || TIP + began.elapsed().as_millis() as u64 / 100;
    let stored = || std::fs::read_to_string(rig.settings.data_dir.join("host-pace")).ok();
    let is_measured =
        || stored().is_some_and(|text| text.trim().parse().is_ok_and(|ms: u32| ms < 110));
    while !is_measured() && began.elapsed() < PATIENCE {
        node.set_tip(Some(current()));
        std::thread::sleep(Duration::from_millis(10));
    }
    let last_set = current();
    wait_for(&node, |_| current() > last_set + 15);
    expect_block(&rig, &node, current()).await;
    node.stop().unwrap();
    let node = Node::start(rig.settings.clone()).unwrap();
    expect_block(&rig, &node, current()).await;
}
