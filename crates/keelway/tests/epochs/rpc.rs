//! `keelway run --rpc`.

use std::sync::Arc;
use std::time::Duration;

use keelway_client::proto::{FollowKind, Inventory, SetEpochRequest};
use keelway_client::{Kind, NodeStatus, Start};
use serde_json::json;

use crate::mock_rpc::{Fault, MockRpc, SECRET, TOTAL_STAKE, leader_of};
use crate::rig::{CHAIN, Rig, key};
use crate::support::member::until;
use crate::support::set_up::{PATIENCE, run};

/// How much further a lone node's window reaches while its first tip is on trial.
const TRIAL_SLOTS: u64 = 2048;

fn start(rpcs: &[&MockRpc]) -> Rig {
    let flags = Vec::from_iter(rpcs.iter().map(|rpc| rpc.flag()));
    Rig::start(&Vec::from_iter(flags.iter().map(String::as_str).chain(["--slot-ms=200"])))
}

fn start_with(rpc: &MockRpc, flag: &str) -> Rig {
    Rig::start(&[&rpc.flag(), "--slot-ms=200", flag])
}

/// Runs a chain up to slot 230, and waits until the window no longer allows for a first tip that lags.
async fn start_and_bear_out(rpc: &MockRpc) -> Rig {
    let mut rig = start_with(rpc, "--window-behind=20");
    rig.until(|it| tip(it) > 0 && last_slot(it) >= 479).await;
    for slot in 222..=230 {
        rig.deliver(&leader_of(slot), slot).await;
    }
    rpc.state().slot = 230;
    rig.until(|it| tip(it) == 230 && it.window.unwrap().last < 2000).await;
    rig
}

fn tip(status: &NodeStatus) -> u64 {
    status.window.unwrap().tip
}

fn last_slot(status: &NodeStatus) -> u64 {
    status.schedule.unwrap().last_slot
}

/// Waits until the node has acted on what the RPC says now.
async fn until_polled(rpc: &MockRpc) {
    let before = rpc.state().polls;
    until(async || rpc.state().polls >= before + 3).await;
}

fn assert_no_secret(rig: &Rig) {
    let outputs = ["status", "status --json", "doctor", "reload"].map(|it| rig.output_of(it));
    for text in outputs.into_iter().chain([rig.log()]) {
        assert!(!text.is_empty() && !text.contains(SECRET), "{text}");
    }
}

#[tokio::test]
async fn a_lone_node_follows_its_rpc_through_the_warm_up_and_restarts_without_it() {
    let rpc = MockRpc::at(5);
    rpc.state().fault = Some(("", Fault::HangUp));
    let mut rig = start(&[&rpc]);
    until(async || rig.log().contains("the first start waits")).await;
    rpc.state().fault = None;
    for (boundary, end) in [(32, 96), (96, 224), (224, 480), (480, 736)] {
        rpc.state().slot = boundary - 1;
        let is_exact = |it: &NodeStatus| it.epochs.last().unwrap().total_stake == TOTAL_STAKE;
        rig.until(|it| (tip(it), last_slot(it)) == (boundary - 1, end - 1) && is_exact(it)).await;
        for slot in [boundary - 1, boundary] {
            rig.send(&leader_of(slot + 4), slot).await;
            rig.deliver(&leader_of(slot), slot).await;
        }
    }
    assert!(rig.client.reload().await.unwrap().need_restart.is_empty());
    assert!(rig.client.set_tip(None).await.unwrap().tip <= 480);
    assert!(rig.output_of("status").contains("by the RPC"));

    rpc.state().fault = Some(("", Fault::Silence));
    rig.restart();
    // The window stretches with the silence, on top of the first tip's trial.
    let status = rig.until(|it| it.ready && it.window.unwrap().last >= 530 + TRIAL_SLOTS).await;
    assert_eq!(status.chain_version, u32::from(CHAIN));
    rig.deliver(&leader_of(530), 530).await;
    assert_no_secret(&rig);
    assert_eq!(rig.stop(), Some(0));
    assert!(rig.output_of("log verify").contains("Signatures are good on 9 sets"));
    rig.output_of("log reset");
    let old = run(rig.folder.path(), &["log", "verify", "--data-dir=data/old-1"]).stdout;
    assert!(String::from_utf8(old).unwrap().contains("Signatures are good on 9 sets"));
}

#[tokio::test]
async fn status_shows_the_slots_that_are_sought_while_the_first_tip_is_on_trial() {
    let rpc = MockRpc::at(1000);
    let rig = start_with(&rpc, "--window-behind=20");
    assert_eq!(rig.until(|it| tip(it) == 1000).await.window.unwrap().first, 0);
    let shown = rig.output_of("status");
    assert!(shown.contains("window 980 to "), "{shown}");
}

/// While the fault lasts, the RPC is in an epoch that the node has not stored.
async fn assert_each_changes_nothing(faults: &[(&'static str, Fault, &str)]) {
    let rpc = MockRpc::at(10);
    let mut rig = start(&[&rpc]);
    let is_exact = |it: &NodeStatus| it.epochs.iter().all(|epoch| epoch.total_stake == TOTAL_STAKE);
    let before = rig.until(|it| (tip(it), last_slot(it)) == (10, 95) && is_exact(it)).await;
    for ((method, fault, shown), slot) in faults.iter().zip(11..) {
        {
            let mut state = rpc.state();
            state.fault = Some((method, fault.clone()));
            // A poll that is under way may be past that call.
            state.slot = if *method == "getHealth" { 10 } else { 1000 };
        }
        let status = rig.until(|it| it.rpcs[0].trouble.contains(shown)).await;
        assert!(tip(&status) < slot && status.epochs == before.epochs, "{shown}: {status:?}");
        rig.deliver(&leader_of(slot), slot).await;
    }
    assert!(rig.output_of("status").contains(&format!("WARN  rpc: http://{}: ", rpc.address)));
    assert_no_secret(&rig);
    rpc.state().fault = None;
    rig.until(|it| tip(it) == 1000 && it.rpcs[0].trouble.is_empty()).await;
    rig.deliver(&leader_of(1000), 1000).await;
}

fn reply(body: impl ToString) -> Fault {
    Fault::Reply(200, body.to_string())
}

#[tokio::test]
async fn an_rpc_that_is_down_or_erring_changes_nothing_and_shows() {
    let error = |code: i64| reply(json!({ "error": { "code": code, "message": SECRET } }));
    assert_each_changes_nothing(&[
        ("", Fault::HangUp, "no connection"),
        ("", Fault::Reply(429, SECRET.into()), "HTTP status 429"),
        ("", error(-32603), "error -32603"),
        ("getHealth", error(-32005), "behind its cluster"),
        ("getSlot", Fault::Silence, "no whole reply within 5s"),
    ])
    .await;
}

#[tokio::test]
async fn a_bad_reply_changes_nothing_and_shows() {
    let result = |value| reply(json!({ "result": value }));
    assert_each_changes_nothing(&[
        ("getSlot", result(json!(SECRET)), "getSlot: the reply is malformed"),
        ("getSlot", result(json!(u64::MAX)), "is in no epoch"),
        ("getLeaderSchedule", result(json!(null)), "the result is null"),
        ("getLeaderSchedule", reply(format!("<html>{SECRET}")), "not JSON"),
        ("getLeaderSchedule", result(json!({ key(1).public().to_string(): [0, 1] })), "one leader"),
        ("getLeaderSchedule", reply(" ".repeat(9 << 20)), "over 8388608 bytes"),
        ("getGenesisHash", result(json!(key(7).public())), "another chain"),
    ])
    .await;
}

#[tokio::test]
async fn a_node_is_unready_without_leaders_and_once_its_chain_has_restarted() {
    let rpc = MockRpc::at(10);
    rpc.state().fault = Some(("getLeaderSchedule", Fault::Reply(403, String::new())));
    let rig = start(&[&rpc]);
    rig.until(|it| it.rpcs[0].trouble.contains("403")).await;
    rig.until(|it| it.not_ready_reason == "no RPC has given a tip and its leaders yet").await;
    rpc.state().fault = None;
    rig.until(|it| it.ready).await;
    rpc.state().version = 77;
    rpc.state().slot = 1000;
    rig.until(|it| !it.ready && it.not_ready_reason.contains("with version 77")).await;
    until(async || rig.log().contains("with version 77")).await;
}

#[tokio::test]
async fn a_node_is_unready_once_its_rpc_has_been_down_for_longer_than_the_schedule_lasts() {
    let rpc = MockRpc::at(10);
    let rig = Rig::start(&[&rpc.flag(), "--slot-ms=50"]);
    rig.until(|it| it.ready && last_slot(it) == 95).await;
    rpc.state().fault = Some(("", Fault::HangUp));
    let status = rig.until(|it| it.not_ready_reason.contains("passed the stored schedule")).await;
    assert_eq!((status.ready, tip(&status)), (false, 10));
    // A chain that has halted needs no further leaders.
    rpc.state().fault = None;
    assert_eq!(tip(&rig.until(|it| it.ready).await), 10);
}

#[tokio::test]
async fn the_root_follows_the_finalized_slot_unless_a_host_sets_it() {
    let rpc = MockRpc::at(300);
    let rig = start(&[&rpc]);
    for slot in [268, 270] {
        rpc.state().finalized = Some(slot);
        rig.until(|it| it.window.unwrap().root == Some(slot)).await;
    }
    assert_eq!(rig.client.set_root(Some(250)).await.unwrap().root, Some(250));
    assert_eq!(rig.client.set_root(None).await.unwrap().root, Some(270));
}

/// Bug 12208.
#[tokio::test]
async fn the_finalized_slot_hides_no_hole_that_a_follower_needs() {
    let rpc = MockRpc::at(300);
    let mut rig = start(&[&rpc]);
    rig.until(|it| tip(it) == 300 && last_slot(it) >= 300).await;
    for slot in (280..300).filter(|&slot| slot != 283) {
        rig.deliver(&leader_of(slot), slot).await;
    }
    rpc.state().finalized = Some(290);
    let needed =
        |it: &NodeStatus| it.chain.clone().filter(|it| it.ancestor_needed)?.missing_ancestor;
    rig.until(|it| it.window.unwrap().root == Some(290) && needed(it).is_none()).await;
    let mut follower = rig.client.follow(Inventory::from_slot(280));
    let mut has = Inventory::from_slot(280);
    let until = tokio::time::Instant::now() + PATIENCE;
    while has.blocks().count() < 19 {
        let batch = tokio::time::timeout_at(until, follower.next_batch()).await;
        let events = batch.unwrap().unwrap().events;
        events.iter().flat_map(|it| &it.kind).for_each(|it| has.note(it).unwrap());
    }
    let reading = tokio::spawn(async move { while follower.next_batch().await.is_ok() {} });
    rig.until(|it| needed(it) == Some(283)).await;

    // Bug 13307: this follower has had that block from another node.
    let block = keelway_client::proto::Block {
        slot: 283,
        id: vec![3; 32].into(),
        parent_slot: 282,
        parent_id: vec![0; 32].into(),
        ..Default::default()
    };
    has.note(&FollowKind::Block(block)).unwrap();
    let mut follower = rig.client.follow(has);
    follower.next_batch().await.unwrap();
    reading.abort();
    rig.until(|it| needed(it).is_none()).await;
}

#[tokio::test]
async fn another_chain_is_refused_also_after_a_restart_until_the_log_is_reset() {
    let rpc = MockRpc::at(10);
    let mut rig = start(&[&rpc]);
    rig.until(|it| (tip(it), last_slot(it)) == (10, 95)).await;
    rig.deliver(&leader_of(10), 10).await;
    rpc.state().version = 77;
    rpc.state().slot = 1000;
    let status = rig.until(|it| it.rpcs[0].trouble.contains("with version 77")).await;
    assert_eq!((tip(&status), last_slot(&status)), (10, 95));
    for (genesis, version, shown) in [(2, CHAIN, "with genesis"), (1, 77, "with version 77")] {
        rig.kill();
        rpc.state().slot = 1000;
        rpc.state().genesis = genesis;
        rpc.state().version = version;
        rig.restart();
        let status = rig.until(|it| it.rpcs[0].trouble.contains(shown)).await;
        assert_eq!((tip(&status), last_slot(&status)), (10, 95));
    }
    rig.kill();
    rig.output_of("log reset");
    rig.restart();
    let status = rig.until(|it| tip(it) == 1000).await;
    assert!(status.chain_version == 77 && status.schedule.unwrap().first_slot > 95);
}

#[tokio::test]
async fn an_rpc_that_falls_ever_further_behind_costs_no_block() {
    let rpc = MockRpc::at(222);
    let mut rig = start_and_bear_out(&rpc).await;
    // First the RPC keeps up, until the window no longer stretches for the wait above.
    let mut start = 230;
    while rig.until(|it| tip(it) == start).await.window.unwrap().host_silent_ms.is_some() {
        start += 1;
        rig.deliver(&leader_of(start), start).await;
        rpc.state().slot = start;
    }
    outrun(&rpc, &mut rig, start).await;
}

#[tokio::test]
async fn an_rpc_that_falls_behind_from_its_first_answer_on_costs_no_block() {
    let rpc = MockRpc::at(230);
    let mut rig = start(&[&rpc]);
    rig.until(|it| tip(it) > 0 && last_slot(it) >= 479).await;
    outrun(&rpc, &mut rig, 230).await;
}

async fn outrun(rpc: &MockRpc, rig: &mut Rig, start: u64) {
    let polls = rpc.state().polls;
    for slot in start + 1..start + 80 {
        // The chain runs as fast as the window lets it, and the RPC makes one slot in each poll.
        rig.until(|it| {
            let mut rpc = rpc.state();
            rpc.slot = start + (rpc.polls - polls) as u64;
            it.window.unwrap().last >= slot
        })
        .await;
        rig.deliver(&leader_of(slot), slot).await;
    }
    let status = rig.until(|it| it.rpcs[0].trouble.contains("behind")).await;
    assert!(status.rpcs[0].slot.unwrap() + 32 < start + 79, "the window waited for the RPC");
}

#[tokio::test]
async fn an_rpc_that_comes_back_behind_does_not_pull_the_window_back() {
    let rpc = MockRpc::at(222);
    let mut rig = start_and_bear_out(&rpc).await;
    rpc.state().fault = Some(("", Fault::HangUp));
    rig.until(|it| it.window.unwrap().last >= 285).await;
    rpc.state().slot = 232;
    rpc.state().fault = None;
    let status = rig.until(|it| tip(it) == 232).await;
    assert!(status.window.unwrap().last >= 280);
    rig.deliver(&leader_of(280), 280).await;
}

#[tokio::test]
async fn after_a_halt_new_blocks_bear_the_rpc_out() {
    let rpc = MockRpc::at(230);
    let mut rig = start(&[&rpc]);
    rig.until(|it| it.rpcs[0].trouble.contains("unless the chain has halted")).await;
    // Slower than the slot length, so the RPC never makes up for the halt.
    for slot in 231..280 {
        rig.deliver(&leader_of(slot), slot).await;
        rpc.state().slot = slot;
        let status = rig.until(|it| it.rpcs[0].slot == Some(slot)).await;
        if status.rpcs[0].trouble.is_empty() {
            return;
        }
    }
    panic!("the RPC still counts as behind");
}

#[tokio::test]
async fn one_good_rpc_is_enough_and_a_stray_slot_moves_nothing() {
    let [down, good, behind, foreign] = [300, 300, 40, 5000].map(MockRpc::at);
    down.state().fault = Some(("", Fault::HangUp));
    foreign.state().version = 77;
    let mut rig = start(&[&down, &good, &behind, &foreign]);
    rig.until(|it| tip(it) == 300).await;
    down.state().fault = Some(("", Fault::Silence));
    good.state().stray_slot = Some(470);
    until_polled(&good).await;
    good.state().slot = 305;
    let is_shown = |it: &NodeStatus| {
        it.rpcs[2].trouble.contains("behind") && it.rpcs[3].trouble.contains("chain")
    };
    rig.until(|it| tip(it) == 305 && is_shown(it)).await;
    rig.deliver(&leader_of(305), 305).await;
}

#[tokio::test]
async fn an_rpc_that_is_far_ahead_for_a_while_costs_no_block() {
    let rpc = MockRpc::at(230);
    let mut rig = start(&[&rpc]);
    rig.until(|it| tip(it) == 230).await;
    for slot in 230..234 {
        rig.deliver(&leader_of(slot), slot).await;
    }
    until_polled(&rpc).await;
    rpc.state().slot = 700;
    let status = rig.until(|it| tip(it) == 700 || it.rpcs[0].trouble.contains("far ahead")).await;
    assert!(tip(&status) < 234, "{:?}", status.window);
    rig.deliver(&leader_of(234), 234).await;
    rpc.state().slot = 235;
    rig.until(|it| tip(it) == 235).await;
    rig.deliver(&leader_of(235), 235).await;
}

#[tokio::test]
async fn old_blocks_that_keep_coming_shut_out_no_block_at_the_rpcs_slot() {
    let rpc = MockRpc::at(222);
    let mut rig = start_and_bear_out(&rpc).await;
    for slot in 231.. {
        assert!(slot < 300, "the RPC was never called far ahead");
        rig.deliver(&leader_of(slot), slot).await;
        rpc.state().slot = 400;
        let polls = rpc.state().polls;
        let status = rig.until(|_| rpc.state().polls > polls).await;
        if status.rpcs[0].trouble.contains("far ahead") {
            assert!(tip(&status) <= slot && status.window.unwrap().last >= 400, "{status:?}");
            break;
        }
    }
    for slot in 400..406 {
        rig.deliver(&leader_of(slot), slot).await;
    }
    rig.until(|it| tip(it) >= 400 && !it.rpcs[0].trouble.contains("far ahead")).await;
}

#[tokio::test]
async fn a_tip_that_jumped_while_no_blocks_came_costs_none_and_falls_back() {
    let rpc = MockRpc::at(222);
    let mut rig = start_and_bear_out(&rpc).await;
    rpc.state().slot = 700;
    rig.until(|it| tip(it) == 700).await;
    rig.deliver(&leader_of(231), 231).await;
    for slot in 232..300 {
        rpc.state().slot = slot;
        rig.deliver(&leader_of(slot), slot).await;
        if tip(&rig.until(|it| it.rpcs[0].slot == Some(slot)).await) <= slot {
            return;
        }
    }
    panic!("the tip never fell back");
}

#[tokio::test]
async fn a_first_tip_that_is_far_off_costs_no_block() {
    for first_tip in [100, 700] {
        let rpc = MockRpc::at(first_tip);
        let mut rig = start_with(&rpc, "--window-behind=10");
        let has_epoch =
            |it: &NodeStatus| it.schedule.unwrap().first_slot <= 224 && last_slot(it) >= 479;
        rig.until(|it| tip(it) == first_tip && has_epoch(it)).await;
        // A leader could open every slot of its own up to there.
        let last = rig.until(|_| true).await.window.unwrap().last;
        assert!((TRIAL_SLOTS..2 * TRIAL_SLOTS).contains(&last), "{last}");
        for slot in 400..406 {
            rig.deliver(&leader_of(slot), slot).await;
        }
        // The tip's trial ends, and the window still has the chain.
        let window = rig.until(|it| it.window.unwrap().last < 2000).await.window.unwrap();
        assert!(window.first <= 400 && window.last >= 420, "{window:?}");
    }
}

#[tokio::test]
async fn the_trial_of_a_first_tip_reaches_as_far_as_the_chains_clock_says_that_it_lags() {
    let rpc = MockRpc::at(230);
    rpc.state().lag = Some(Duration::from_secs(2000));
    let mut rig = start(&[&rpc]);
    rig.until(|it| tip(it) == 230).await;
    let slots = 10_230..10_236;
    rig.until(|it| it.window.unwrap().last >= slots.end).await;
    let leaders = slots.clone().map(|slot| leader_of(slot).public().0);
    rig.client.set_epoch(SetEpochRequest::new(slots.start, leaders, [])).await.unwrap();
    for slot in slots {
        rig.deliver(&leader_of(slot), slot).await;
    }
}

#[tokio::test]
async fn two_leaders_who_sign_early_make_no_rpc_count_as_behind() {
    let rpc = MockRpc::at(230);
    let mut rig = start(&[&rpc]);
    // With the past epochs' slots, the two lead less than a third of the window.
    rig.until(|it| tip(it) == 230 && it.schedule.unwrap().first_slot == 0).await;
    let early = |slot: u64| key(7 + slot % 2);
    let leaders = (231..260).map(|slot| early(slot).public().0);
    rig.client.set_epoch(SetEpochRequest::new(231, leaders, [])).await.unwrap();
    for slot in 231..260 {
        rig.deliver(&early(slot), slot).await;
    }
    // The RPC keeps time, and stays well behind those slots.
    let polls = rpc.state().polls;
    let keep_time = || {
        let mut rpc = rpc.state();
        rpc.slot = 232 + 3 * (rpc.polls - polls) as u64;
    };
    let status = rig.until(|it| (keep_time(), it.rpcs[0].slot >= Some(241)).1).await;
    assert!(status.rpcs[0].trouble.is_empty() && tip(&status) > 232, "{status:?}");
}

#[tokio::test]
async fn a_wrong_schedule_is_replaced() {
    let rpc = MockRpc::at(300);
    rpc.state().schedule_error = 4;
    rpc.state().has_exact_stakes = false;
    let mut rig = start(&[&rpc]);
    rig.until(|it| tip(it) == 300 && it.epochs.len() == 5).await;
    rpc.state().schedule_error = 0;
    let corrections = |rig: &Rig| rig.log().matches("corrected the leaders").count();
    until(async || corrections(&rig) == 1).await;
    rig.deliver(&leader_of(300), 300).await;
}

#[tokio::test]
async fn the_tip_moves_while_a_call_for_stakes_hangs() {
    let rpc = MockRpc::at(230);
    rpc.state().fault = Some(("getVatActiveSetRankMap", Fault::Silence));
    let rig = start(&[&rpc]);
    for slot in 230..235 {
        rpc.state().slot = slot;
        rig.until(|it| tip(it) == slot).await;
    }
}

#[tokio::test]
async fn the_next_epoch_and_exact_stakes_are_asked_for_until_they_come() {
    let rpc = MockRpc::at(200);
    rpc.state().has_exact_stakes = false;
    let rig = start(&[&rpc]);
    let status = rig.until(|it| last_slot(it) == 479).await;
    assert_eq!(status.epochs.last().unwrap().total_stake, 256);

    rpc.state().fault = Some(("getLeaderSchedule", reply(json!({ "result": null }))));
    rpc.state().slot = 400;
    rig.until(|it| tip(it) == 400 && it.rpcs[0].trouble.contains("for the next epoch")).await;
    rpc.state().fault = None;
    rpc.state().has_exact_stakes = true;
    let are_exact =
        |it: &NodeStatus| it.epochs.iter().all(|epoch| epoch.total_stake == TOTAL_STAKE);
    rig.until(|it| last_slot(it) == 735 && are_exact(it)).await;
}

#[tokio::test]
async fn set_epoch_wins_over_the_rpc_whichever_came_first() {
    let rpc = MockRpc::at(10);
    let mut rig = start(&[&rpc]);
    rig.until(|it| tip(it) == 10).await;
    let hosts = SetEpochRequest::new(0, [key(7).public().0; 100], []);
    rig.client.set_epoch(hosts).await.unwrap();
    for (slot, right, wrong) in
        [(10, key(7), leader_of(10)), (99, key(7), leader_of(99)), (100, leader_of(100), key(7))]
    {
        rpc.state().slot = slot;
        rig.until(|it| tip(it) == slot).await;
        rig.send(&wrong, slot).await;
        rig.deliver(&right, slot).await;
        rig.restart();
    }
}

#[tokio::test]
async fn https_takes_only_a_certificate_that_the_system_trusts() {
    // `openssl req -x509` marks what it makes as an authority.
    let mut params = rcgen::CertificateParams::new(["localhost".into()]).unwrap();
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let signing_key = rcgen::KeyPair::generate().unwrap();
    let made = rcgen::CertifiedKey { cert: params.self_signed(&signing_key).unwrap(), signing_key };
    let secret = made.signing_key.serialize_der().try_into().unwrap();
    #[allow(deprecated, reason = "the program has only one provider")]
    let tls = rustls::ServerConfig::builder().with_no_client_auth();
    let tls = tls.with_single_cert(vec![made.cert.der().clone()], secret).unwrap();
    let rpc = MockRpc::start(10, Some(Arc::new(tls)));
    let mut rig =
        Rig::start(&[&rpc.flag().replace("http", "https").replace("127.0.0.1", "localhost")]);
    until(async || rig.log().contains("no root certificates")).await;
    let other = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    std::fs::write(rig.folder.path().join("roots.pem"), other.cert.pem()).unwrap();
    until(async || rig.log().contains("invalid peer certificate")).await;
    std::fs::write(rig.folder.path().join("roots.pem"), made.cert.pem()).unwrap();
    rig.until(|it| tip(it) == 10).await;
    rig.deliver(&leader_of(10), 10).await;
    assert_no_secret(&rig);
}

#[test]
fn doctor_fails_a_member_that_would_join_with_only_schedule_files() {
    let folder = tempfile::tempdir().unwrap();
    key(1).write_new(folder.path().join("key.json")).unwrap();
    let flags = "doctor --identity=key.json --entrypoint=127.0.0.1:1 --schedule=schedules";
    let shown = run(folder.path(), &Vec::from_iter(flags.split(' '))).stdout;
    let shown = String::from_utf8(shown).unwrap();
    assert!(shown.lines().any(|it| it.starts_with("FAIL") && it.contains("no stakes")), "{shown}");
}

#[test]
fn init_takes_an_rpc_and_a_bad_url_is_refused_without_being_quoted() {
    let folder = tempfile::tempdir().unwrap();
    let said = |words: &[&str], code| {
        let output = run(folder.path(), words);
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.code() == Some(code) && !text.contains(SECRET), "{text}");
        text
    };
    said(&["init", &format!("--rpc=http://127.0.0.1/{SECRET}")], 0);
    let config = folder.path().join("keelway.toml");
    let settings = keelway_node::Settings::from_file(&config).unwrap();
    assert!(settings.rpc.len() == 1 && settings.schedule.is_empty());

    let bad = format!("htps://127.0.0.1/{SECRET}");
    assert!(said(&["run", "--data-dir=data", "--rpc", &bad], 2).contains("`rpc` number 1"));
    let good = format!("http://127.0.0.1/{SECRET}");
    assert!(said(&["run", "--rpc", "http://127.0.0.1", &good], 2).contains("unexpected argument"));
    for line in [format!("rpc = '{bad}'"), format!("rpc = {bad}"), format!("rpc = [['{bad}']]")] {
        std::fs::write(&config, format!("data-dir = 'data'\n{line}")).unwrap();
        assert!(said(&["run", "--config=keelway.toml"], 2).contains("`rpc`"));
    }
}

#[tokio::test]
async fn a_block_by_a_leader_that_set_epoch_replaces_is_no_longer_given() {
    let rpc = MockRpc::at(10);
    let mut rig = start(&[&rpc]);
    rig.until(|it| tip(it) == 10).await;
    rig.deliver(&leader_of(10), 10).await;
    rig.client.set_epoch(SetEpochRequest::new(0, [key(7).public().0; 32], [])).await.unwrap();
    let first = rig.client.subscribe(Start::Oldest).next().await.unwrap().kind.unwrap();
    assert!(matches!(&first, Kind::Abandoned(it) if it.reason == "diverged"), "{first:?}");
}

#[tokio::test]
async fn slow_calls_about_the_chain_leave_no_stale_tip() {
    let rpc = MockRpc::at(230);
    rpc.state().delay = Some(("getClusterNodes", Duration::from_secs(4), 20));
    let mut rig = Rig::start(&[&rpc.flag(), "--slot-ms=200", "--chain-version=4242"]);
    let first = tip(&rig.until(|it| tip(it) > 0).await);
    // Its slot was read anew after the two calls that the first epoch takes.
    assert!(first >= 270, "{first}");
    rig.deliver(&leader_of(first), first).await;
}

#[tokio::test]
async fn an_rpc_that_says_that_it_is_behind_still_gives_leaders_and_a_tip() {
    let rpc = MockRpc::at(230);
    rpc.state().lag = Some(Duration::from_secs(30));
    rpc.state().knows_lag = true;
    let mut rig = start(&[&rpc]);
    rig.until(|it| it.rpcs[0].trouble.contains("behind its cluster") && tip(it) == 230).await;
    rig.deliver(&leader_of(380), 380).await;
}

#[tokio::test]
async fn refused_packets_show_how_far_an_rpc_without_the_chains_clock_lags() {
    let rpc = MockRpc::at(230);
    let mut rig = start(&[&rpc]);
    rig.until(|it| tip(it) == 230).await;
    let leaders = (10_230..10_236).map(|slot| leader_of(slot).public().0);
    rig.client.set_epoch(SetEpochRequest::new(10_230, leaders, [])).await.unwrap();
    rig.send(&leader_of(10_230), 10_230).await;
    rig.until(|it| it.window.unwrap().last >= 10_231).await;
    rig.deliver(&leader_of(10_231), 10_231).await;
}

#[tokio::test]
async fn forged_packets_show_no_lag_of_an_rpc_without_the_chains_clock() {
    let rpc = MockRpc::at(230);
    let rig = start(&[&rpc]);
    rig.until(|it| tip(it) == 230).await;
    let leaders = (10_230..10_236).map(|slot| leader_of(slot).public().0);
    rig.client.set_epoch(SetEpochRequest::new(10_230, leaders, [])).await.unwrap();
    for _ in 0..2 {
        rig.send(&key(9), 10_230).await;
        until_polled(&rpc).await;
    }
    let status = rig.until(|it| it.outcomes["too_new"] + it.outcomes["turned_away"] == 4).await;
    assert_eq!((status.outcomes["turned_away"], status.missed_at_start), (0, None));
}

#[tokio::test]
async fn leaders_are_downloaded_once_though_the_check_after_them_fails() {
    let rpc = MockRpc::at(10);
    let rig = start(&[&rpc]);
    let is_exact = |it: &NodeStatus| it.epochs.iter().all(|epoch| epoch.total_stake == TOTAL_STAKE);
    rig.until(|it| last_slot(it) == 95 && is_exact(it)).await;
    rpc.state().fault = Some(("getClusterNodes", Fault::Reply(503, String::new())));
    rpc.state().slot = 1000;
    rig.until(|it| it.rpcs[0].trouble.contains("HTTP status 503")).await;
    rpc.state().fault = Some(("getLeaderSchedule", Fault::HangUp));
    rig.until(|it| tip(it) == 1000).await;
}

#[tokio::test]
async fn a_live_follower_gets_the_chains_blocks_while_the_first_tip_is_far_ahead() {
    let rpc = MockRpc::at(700);
    let mut rig = start(&[&rpc]);
    rig.until(|it| it.ready && tip(it) == 700 && it.schedule.unwrap().first_slot <= 224).await;
    let mut follower = rig.client.follow(Inventory::default());
    let blocks = async {
        let mut slots = Vec::new();
        while slots.len() < 3 {
            for event in follower.next_batch().await.unwrap().events {
                match event.kind {
                    Some(FollowKind::Block(block)) => slots.push(block.slot),
                    Some(FollowKind::Missing(missing)) => panic!("{missing:?}"),
                    _ => {}
                }
            }
        }
        slots
    };
    let chain = async {
        rig.until(|it| it.subscribers == 1).await;
        for slot in 400..403 {
            rig.deliver(&leader_of(slot), slot).await;
        }
    };
    let (slots, ()) = tokio::join!(tokio::time::timeout(PATIENCE, blocks), chain);
    assert_eq!(slots.unwrap(), [400, 401, 402]);
}

#[tokio::test]
async fn a_dropped_rpcs_tip_goes_with_it_but_a_hosts_tip_then_outlasts_a_restart() {
    let rpc = MockRpc::at(1000);
    let mut rig = start_with(&rpc, "--chain-version=4242");
    rig.until(|it| tip(it) == 1000).await;
    rig.deliver(&leader_of(1000), 1000).await;
    rig.flags[0] = "--genesis-unix-ms=1".into();
    rig.restart();
    let lacks_only_a_leader = |it: &NodeStatus| it.not_ready_reason.contains("lacks the leader");
    assert!(tip(&rig.until(lacks_only_a_leader).await) > 1 << 30);
    until(async || !rig.folder.path().join("data/told-tip").exists()).await;
    rig.restart();
    assert!(!rig.until(lacks_only_a_leader).await.window.unwrap().tip_from_host);

    rig.client.set_tip(Some(1001)).await.unwrap();
    rig.deliver(&leader_of(1001), 1001).await;
    rig.restart();
    assert_eq!(tip(&rig.until(|it| it.ready).await), 1001);
}

#[tokio::test]
async fn a_leader_that_was_named_wrongly_is_corrected_while_the_others_blocks_come() {
    let rpc = MockRpc::at(300);
    rpc.state().misnames = Some(key(3).public());
    rpc.state().has_exact_stakes = false;
    let mut rig = start(&[&rpc]);
    rig.until(|it| tip(it) == 300 && it.epochs.len() == 5).await;
    for slot in 300..308 {
        rig.deliver(&leader_of(slot), slot).await;
    }
    until_polled(&rpc).await;
    rpc.state().misnames = None;
    until(async || rig.log().contains("corrected the leaders")).await;
    rig.deliver(&key(3), 308).await;
}

#[tokio::test]
async fn the_first_rpc_wins_a_tie_and_most_win_over_it_and_status_names_them() {
    let rpcs = [300; 3].map(MockRpc::at);
    rpcs[0].state().misnames = Some(key(3).public());
    rpcs[2].state().fault = Some(("", Fault::HangUp));
    let mut rig = start(&[&rpcs[0], &rpcs[1], &rpcs[2]]);
    let disputes = |it: &NodeStatus, rpc: usize| it.rpcs[rpc].disputed_epochs.contains(&224);
    rig.until(|it| tip(it) == 300 && disputes(it, 1)).await;
    rig.send(&key(3), 308).await;
    rig.deliver(&key(6), 308).await;
    let (shown, [first, second]) = (rig.output_of("status"), [0, 1].map(|it| rpcs[it].address));
    let sides = format!("by http://{second} (number 2), and not by http://{first} (number 1)");
    assert!(shown.lines().any(|it| it.starts_with("FAIL") && it.contains(&sides)), "{shown}");

    rpcs[2].state().fault = None;
    rig.until(|it| disputes(it, 0) && !disputes(it, 1)).await;
    rig.deliver(&key(3), 309).await;
}

#[tokio::test]
async fn a_start_on_an_rpc_that_lags_far_is_unready_and_names_the_slots_that_it_misses() {
    let rpc = MockRpc::at(230);
    rpc.state().lag = Some(Duration::from_secs(2000));
    let rig = start(&[&rpc]);
    rig.until(|it| tip(it) == 230).await;
    for slot in [10_230, 10_232] {
        rig.send(&leader_of(slot), slot).await;
    }
    rig.until(|it| it.not_ready_reason.contains("may lag far")).await;
    let status = rig.until(|it| it.ready).await;
    assert_eq!(status.missed_at_start.map(|it| (it.first, it.last)), Some((10_230, 10_232)));
    assert_eq!((status.outcomes["turned_away"], status.outcomes["too_new"]), (4, 0));
    assert!(rig.output_of("status").contains("missed slots 10230 to 10232"));
    until(async || rig.log().contains("first=10230 last=10232")).await;
    let mut events = rig.client.subscribe(Start::Oldest);
    while !matches!(events.next().await.unwrap().kind, Some(Kind::Overload(_))) {}
}

#[tokio::test]
async fn the_next_epochs_leaders_are_corrected_before_it_begins() {
    let rpc = MockRpc::at(478);
    rpc.state().schedule_error = 4;
    rpc.state().has_exact_stakes = false;
    let mut rig = start(&[&rpc]);
    rig.until(|it| (tip(it), last_slot(it)) == (478, 735)).await;
    rpc.state().schedule_error = 0;
    until(async || rig.log().contains("corrected the next epoch's leaders")).await;
    rig.deliver(&leader_of(480), 480).await;
}

#[tokio::test]
async fn the_epochs_of_a_long_outage_are_asked_for() {
    let rpc = MockRpc::at(300);
    let mut rig = start(&[&rpc]);
    rig.until(|it| tip(it) == 300 && last_slot(it) == 735).await;
    rig.kill();
    rpc.state().slot = 300 + 6 * 256;
    rig.restart();
    let is_stored =
        |number| rig.folder.path().join(format!("data/epochs/{}.rpc", 224 + number * 256)).exists();
    until(async || (0..=7).all(is_stored)).await;
}

#[tokio::test]
async fn a_validators_default_rpc_serves_once_the_chain_version_is_set_and_doctor_says_so() {
    let rpc = MockRpc::at(100);
    rpc.state().has_full_api = false;
    let mut rig = start(&[&rpc]);
    until(async || rig.log().contains("set chain-version")).await;
    let shown = rig.output_of("doctor");
    assert!(
        shown.lines().any(|it| it.starts_with("FAIL") && it.contains("--full-rpc-api")),
        "{shown}"
    );

    rig.flags.push("--chain-version=4242".into());
    assert!(rig.output_of("doctor").contains("gives slot 100 and its leaders"));
    rig.restart();
    for (slot, last) in [(100, 479), (300, 735)] {
        rpc.state().slot = slot;
        rig.until(|it| (tip(it), last_slot(it)) == (slot, last)).await;
        rig.deliver(&leader_of(slot), slot).await;
    }
}

#[tokio::test]
async fn a_node_that_awaits_its_hosts_tip_does_not_ask_for_the_cluster_at_each_poll() {
    let rpc = MockRpc::at(300);
    let rig = start_with(&rpc, "--tip=host");
    let is_exact = |it: &NodeStatus| it.epochs.iter().all(|epoch| epoch.total_stake == TOTAL_STAKE);
    rig.until(|it| it.epochs.len() == 3 && is_exact(it)).await;
    let before = rpc.state().calls["getClusterNodes"];
    until_polled(&rpc).await;
    assert_eq!(rpc.state().calls["getClusterNodes"], before);
}
