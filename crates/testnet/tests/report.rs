//! The verdict on records in which something is missing.

use std::time::Duration;

use clap::Parser;
use keelway_testnet::plan::{Fault, FaultKind, Machines, Options, Plan};
use keelway_testnet::report::{Summary, Tally};
use serde_json::{Value, json};

#[derive(Parser)]
struct Flags {
    #[command(flatten)]
    options: Options,
}

/// Two hosts with a node each. Slots 1000 and 1001 are honest, and 1002 is the lie.
fn plan(lie: &str) -> Plan {
    let flags = Flags::parse_from(["testnet", "--nodes=2", "--seconds=1.2", "--lies", lie]);
    Plan::new(&flags.options, Machines::Hosts(vec!["a".into(), "b".into()]), 8002, 5000).unwrap()
}

fn perfect_records() -> Vec<Value> {
    let mut records = vec![json!({"test": {"seed": 1, "start_unix_ms": 5000}})];
    records.extend(
        (1000..1003).map(|slot| json!({"led": {"slot": slot, "ready_us": 0, "sets_topped_up": 0}})),
    );
    for node in 0..2 {
        records.extend([
            json!({"block": [node, 1000, 400_000, 6]}),
            json!({"block": [node, 1001, 800_000, 6]}),
            json!({"interval": {"node": node, "number": 0, "seen": {"sets": {"1023": 7}, "blocks": {}}}}),
            json!({"conflict": {"node": node, "slot": 1002, "kind": "chain"}}),
            json!({"watched": {"node": node}}),
        ]);
    }
    records
}

fn judge(records: &[Value]) -> anyhow::Result<Summary> {
    judge_with("chain", records)
}

fn judge_with(lie: &str, records: &[Value]) -> anyhow::Result<Summary> {
    judge_in(Tally::new(plan(lie)), records)
}

fn judge_in(mut tally: Tally, records: &[Value]) -> anyhow::Result<Summary> {
    let dir = tempfile::tempdir()?;
    let lines: String = records.iter().map(|record| format!("{record}\n")).collect();
    std::fs::write(dir.path().join("host.jsonl"), lines + "{\"cut sho")?;
    tally.read(dir.path())?;
    Ok(tally.summary())
}

fn without(words: &[&str]) -> Summary {
    let mut records = perfect_records();
    records.retain(|record| !words.iter().any(|word| record.to_string().contains(word)));
    judge(&records).unwrap()
}

#[test]
fn a_run_is_void_if_its_senders_fell_behind() {
    for (late_packets, worst_lag_us, is_void) in
        [(10, 30_000, false), (11, 30_000, true), (1, 500_000, true)]
    {
        let mut records = perfect_records();
        records.push(json!({"offered": {
            "packets": 1000, "elapsed_us": 1_200_000, "worst_lag_us": worst_lag_us, "late_packets": late_packets
        }}));
        let summary = judge(&records).unwrap();
        assert_eq!((summary.void, summary.to_string().contains("VOID")), (is_void, is_void));
    }
}

#[test]
fn a_round_is_timed_from_its_last_send_to_its_last_block() {
    let flags = ["testnet", "--nodes=1", "--seconds=0.4", "--proposers=2", "--lies"];
    let hosts = Machines::Hosts(vec!["a".into()]);
    let plan = Plan::new(&Flags::parse_from(flags).options, hosts, 8002, 5000).unwrap();
    let mut records = vec![
        json!({"test": {"seed": 1, "start_unix_ms": 5000}}),
        json!({"watched": {"node": 0}}),
        json!({"led": {"slot": 2000, "ready_us": 400_000, "sets_topped_up": 0}}),
        json!({"led": {"slot": 2001, "ready_us": 540_000, "sets_topped_up": 0}}),
        json!({"block": [0, 2001, 540_100, 0]}),
        json!({"block": [0, 2000, 541_023, 0]}),
    ];
    let round_ms = |records: &[Value]| {
        judge_in(Tally::new(plan.clone()), records).unwrap().round_ms.unwrap().max
    };
    assert_eq!(round_ms(&records), 1.023);
    records.pop();
    assert_eq!(round_ms(&records), f64::INFINITY);
}

#[test]
fn perfect_records_pass() {
    let summary = without(&[]);
    assert!(summary.passed, "{summary}");
    assert_eq!(
        (summary.blocks_complete, summary.conflicts_reported, summary.delivery_ms.max),
        (4, 2, 1.023)
    );
}

#[test]
fn a_missing_block_fails_and_is_infinitely_late() {
    let summary = without(&["[1,1001,"]);
    assert_eq!((summary.passed, summary.blocks_expected, summary.blocks_complete), (false, 4, 3));
    assert_eq!(summary.delivery_ms.p99, f64::INFINITY);
}

#[test]
fn a_late_block_counts_once_it_is_fetched_and_is_counted_apart() {
    let with = |events: &[Value]| {
        let mut records = perfect_records();
        records.retain(|record| !record.to_string().contains("[1,1001,"));
        records.push(json!({"gap": [1, 1001, 1001]}));
        records.extend_from_slice(events);
        let summary = judge(&records).unwrap();
        (summary.passed, summary.blocks_complete, summary.blocks_late)
    };
    let fetched = json!({"late": [1, 1001, 9_000_000, 6]});
    let refused = json!({"late_refused": {"node": 1, "slot": 1001}});
    assert_eq!(with(&[]), (false, 3, 0));
    assert_eq!(with(std::slice::from_ref(&fetched)), (true, 4, 1));
    assert_eq!(with(&[refused, fetched]), (false, 4, 1));
}

#[test]
fn a_block_is_owed_if_its_leader_sent_it_or_any_node_has_it() {
    assert!(!without(&[",1001,"]).passed);
    assert!(!without(&["\"slot\":1001", "[1,1001,"]).passed);
    let skipped = without(&["1001"]);
    assert_eq!((skipped.passed, skipped.blocks_excused), (true, 2));
    assert!(!without(&["1000", "1001"]).passed);
}

#[test]
fn an_unreported_lie_and_a_silent_checker_are_violations() {
    assert_eq!(without(&["conflict"]).violations, 2);
    assert_eq!(without(&["watched"]).violations, 2);
}

#[test]
fn a_split_is_excused_only_if_one_half_was_down_and_nobody_saw_it() {
    let violations = |kind: &str, from_us: u64, reporters: &[usize]| {
        let mut records = perfect_records();
        records.retain(|record| record["conflict"].is_null());
        let down = json!({"node": 1, "kind": kind, "from_us": from_us, "to_us": 2_000_000});
        records.push(json!({"disturbed": down}));
        for node in reporters {
            records.push(json!({"conflict": {"node": node, "slot": 1002, "kind": "equivocation"}}));
        }
        judge_with("split", &records).unwrap().violations
    };
    assert_eq!(violations("kill", 0, &[]), 0);
    assert_eq!(violations("kill", 0, &[0]), 1);
    assert_eq!(violations("kill", 1_500_000, &[]), 2);
    assert_eq!(violations("partition", 0, &[]), 2);
}

#[test]
fn a_partition_excuses_no_split_though_it_outlasts_the_window() {
    let (mut plan, mut records) = (plan("split"), perfect_records());
    plan.node_args = vec!["--window-behind=20".into()];
    records.retain(|record| record["conflict"].is_null());
    let cut = json!({"node": 1, "kind": "partition", "from_us": 0, "to_us": 100_000_000});
    records.push(json!({"disturbed": cut}));
    assert_eq!(judge_in(Tally::new(plan), &records).unwrap().violations, 2);
}

#[test]
fn a_log_may_change_only_after_a_wipe() {
    let mut records = perfect_records();
    records.push(json!({"log_changed": {"node": 1}}));
    records.push(json!({"disturbed": {"node": 1, "kind": "kill", "from_us": 0, "to_us": 1}}));
    assert_eq!(judge(&records).unwrap().violations, 1);
    records.push(json!({"disturbed": {"node": 1, "kind": "wipe", "from_us": 0, "to_us": 1}}));
    assert_eq!(judge(&records).unwrap().violations, 0);
}

#[test]
fn catching_up_lasts_until_the_blocks_that_came_meanwhile_are_in() {
    let catch_up_ms = |first_us: u64, second_us: u64| {
        let mut records = perfect_records();
        records.retain(|record| record["block"][0] != 1);
        records.extend([
            json!({"block": [1, 1000, first_us, 6]}),
            json!({"block": [1, 1001, second_us, 6]}),
            json!({"disturbed": {"node": 1, "kind": "kill", "from_us": 0, "to_us": 1000}}),
        ]);
        judge(&records).unwrap().catch_up_ms.unwrap().max
    };
    assert_eq!(catch_up_ms(401_000, 801_000), 400.0);
    assert_eq!(catch_up_ms(2_001_000, 3_001_000), 3000.0);
}

#[test]
fn a_missing_block_is_a_silent_hole_unless_an_event_names_it() {
    let holes_and_gaps = |event: Option<Value>| {
        let mut records = perfect_records();
        records.retain(|record| !record.to_string().contains("[1,1001,"));
        records.extend(event);
        let summary = judge(&records).unwrap();
        assert!(!summary.passed);
        (summary.targets.silent_holes, summary.targets.false_gaps)
    };
    assert_eq!(holes_and_gaps(None), (1, 0));
    assert_eq!(holes_and_gaps(Some(json!({"gap": [1, 990, 999]}))), (1, 0));
    assert_eq!(holes_and_gaps(Some(json!({"gap": [1, 1001, 1001]}))), (0, 1));
    let expired = json!({"abandoned": {"node": 1, "slot": 1001, "reason": "expired"}});
    assert_eq!(holes_and_gaps(Some(expired)), (0, 0));
}

#[test]
fn a_slow_node_is_named_beside_its_machine_unless_a_fault_hit_it() {
    let mut records = perfect_records();
    records.extend([
        json!({"interval": {"node": 1, "number": 0, "seen": {"sets": {"61439": 1}, "blocks": {}}}}),
        json!({"machine": {"host": 1, "usage": {"cores": 1, "busy_ms": 5, "idle_ms": 3, "stolen_ms": 2}}}),
    ]);
    let targets = judge(&records).unwrap().targets;
    let [slow] = &targets.slow_nodes[..] else { panic!("{targets}") };
    assert_eq!((slow.node, slow.p99_ms, slow.stolen_percent), (1, 61.439, 20.0));
    records.push(json!({"disturbed": {"node": 1, "kind": "kill", "from_us": 0, "to_us": 1}}));
    let targets = judge(&records).unwrap().targets;
    assert_eq!((targets.undisturbed_nodes, targets.slow_nodes.len()), (1, 0));
}

#[test]
fn a_block_that_no_node_has_is_excused_only_if_a_fault_hit_its_leader_then() {
    let passes = |node: usize, from_us: u64| {
        let mut records = perfect_records();
        records.retain(|record| record["block"][1] != 1001);
        let down = json!({"node": node, "kind": null, "from_us": from_us, "to_us": 9_000_000});
        records.push(json!({"disturbed": down}));
        judge(&records).unwrap().passed
    };
    assert_eq!(
        [passes(1, 700_000), passes(0, 700_000), passes(1, 2_000_000)],
        [true, false, false]
    );
}

#[test]
fn hostile_nodes_hold_their_share_of_the_stake_and_node_0_the_most() {
    let flags = Flags::parse_from(["testnet", "--nodes=2500", "--hostile=250"]);
    let plan = Plan::new(&flags.options, Machines::Hosts(vec!["a".into()]), 8002, 0).unwrap();
    let stakes = plan.stakes();
    let share = stakes[2250..].iter().sum::<u64>() as f64 / stakes.iter().sum::<u64>() as f64;
    assert!((0.09..0.11).contains(&share), "{share}");
    assert_eq!(stakes.iter().max(), stakes.first());
}

#[test]
fn a_report_of_the_first_seconds_leaves_out_later_slots_and_faults() {
    let mut records = perfect_records();
    records.retain(|record| !record.to_string().contains("[1,1001,"));
    let down = json!({"node": 1, "kind": "kill", "from_us": 500_000, "to_us": 600_000});
    records.push(json!({"disturbed": down}));
    let until = Tally::until(plan("chain"), std::time::Duration::from_millis(400));
    let summary = judge_in(until, &records).unwrap();
    assert_eq!((summary.passed, summary.blocks_expected, summary.faults), (true, 2, 0));
}

#[test]
fn records_of_another_test_are_refused() {
    let error = judge(&[json!({"test": {"seed": 2, "start_unix_ms": 5000}})]).unwrap_err();
    assert!(format!("{error:#}").ends_with("host.jsonl: they are not from this plan"), "{error:#}");
}

#[test]
fn the_time_to_quorum_goes_by_stake_and_leaves_out_withholders() {
    let quorum_ms = |late_node: usize, withholders: &[usize]| {
        let (mut plan, mut records) = (plan("chain"), perfect_records());
        let (from, to) = (Duration::ZERO, plan.end());
        plan.faults =
            vec![Fault { kind: FaultKind::Withhold, from, to, nodes: withholders.into() }];
        records.retain(|record| record["block"][0] != late_node || record["block"][1] != 1001);
        records.push(json!({"block": [late_node, 1001, 2_000_000, 6]}));
        judge_in(Tally::new(plan), &records).unwrap().cluster.unwrap().to_quorum_ms.max
    };
    // Node 0 has 87% of the stake.
    assert!(quorum_ms(1, &[]) < 830.0);
    assert!(quorum_ms(0, &[]) >= 2000.0);
    assert!(quorum_ms(0, &[0]) < 830.0);
}

#[test]
fn each_size_of_a_rising_load_holds_for_its_seconds() {
    let steps = "--block-bytes=1kB,3kB --step-seconds=1.5";
    let chain = plan_of(&format!("--seconds=3 --slot-ms=500 --lies --shapes=tiny {steps}")).chain;
    let fragments = |slot| chain.plan(slot).unwrap().sets.iter().map(|set| set.sent.len()).sum();
    let sent: Vec<usize> = chain.slots.clone().map(fragments).collect();
    assert_eq!(sent, [4, 4, 4, 8, 8, 8]);
}

fn plan_of(flags: &str) -> Plan {
    let options = Flags::parse_from(["testnet"].into_iter().chain(flags.split(' '))).options;
    Plan::new(&options, Machines::Hosts(vec!["a".into()]), 8002, 10_000_000).unwrap()
}

#[test]
fn one_proposer_gives_way_to_sixteen_seats() {
    let plan =
        plan_of("--seconds=2 --slot-change=1 --slot-ms=50 --proposers=16 --hostile-seats=4 --lies");
    let (chain, change) = (&plan.chain, plan.slot_change().unwrap());
    assert!(change.is_multiple_of(16));
    assert_eq!(chain.slots, change - 5..change + 20 * 16);
    assert_eq!(plan.genesis_unix_ms(), plan.start_unix_ms - chain.slots.start * 200);
    for (slot, ms) in [(change - 1, 800), (change, 1000), (change + 16, 1050)] {
        assert_eq!(plan.slot_start(slot), Duration::from_millis(ms));
        assert_eq!(plan.slot_at(Duration::from_millis(ms + 49)), slot);
    }
    assert_eq!(plan.sending(change - 1), (Duration::from_millis(800), Duration::from_millis(200)));
    assert_eq!(
        [change - 1, change + 16].map(|it| chain.parent(it)),
        [Some(change - 2), Some(change)]
    );
    assert_eq!(chain.slots.clone().find(|&slot| !chain.is_honest(slot)), Some(change + 12));
}

#[test]
fn a_fault_by_stake_hits_just_under_that_share() {
    let plan = plan_of("--nodes=200 --faults=withhold --fault-stake=0.2");
    let stakes = plan.stakes();
    assert_eq!(plan.faults.len(), 3);
    for fault in &plan.faults {
        let hit: u64 = fault.nodes.iter().map(|&node| stakes[node]).sum();
        let share = hit as f64 / stakes.iter().sum::<u64>() as f64;
        assert!((0.199..=0.2).contains(&share), "{share}");
    }
}

#[test]
fn hostile_seats_are_honest_until_their_second() {
    let plan = plan_of(
        "--seconds=2 --slot-ms=50 --proposers=16 --hostile-seats=4 --hostile-from=1 --lies",
    );
    let first_lie = plan.chain.slots.clone().find(|&slot| !plan.chain.is_honest(slot));
    assert_eq!(first_lie, Some(plan.chain.slots.start + 20 * 16 + 12));
}
