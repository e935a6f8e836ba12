//! The model on a small cluster: it must agree with arithmetic, and hold the relay to its promises.

use std::process::Command;

use serde_json::Value;

fn model(arguments: &str) -> Value {
    let mut command = Command::new(env!("CARGO_BIN_EXE_keelway-model"));
    let output = command.args(arguments.split(' ')).args(["--blocks", "10"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

fn number(report: &Value, path: &str) -> f64 {
    report.pointer(path).and_then(Value::as_f64).unwrap_or_else(|| panic!("{path} in {report}"))
}

#[test]
fn one_set_takes_one_more_leg_and_half_of_its_groups_part_of_a_round() {
    let report = model(
        "calm --nodes 1000 --block-bytes 1kB --sites 40,40,40,40 --upload 100Mbit --loss 0 --check-ms 0 --log-ms 0",
    );
    let [round, leader] = [1000.0, 64.0].map(|datagrams| datagrams * 1314.0 * 8.0 / 1e5);
    let stakes = keelway_testnet::traffic::stakes(1000);
    let is_most =
        |&count: &usize| stakes[..count].iter().sum::<u64>() * 10 >= stakes.iter().sum::<u64>() * 9;
    let large = (0..1000).find(is_most).unwrap() as f64 / 1000.0;
    // The 32nd of 64 random turns in a group has this mean and deviation. The median node is among the
    // first fifth of the small stakes, and the quorum needs eight ninths of the large ones.
    let turn = |deviations: f64| 32.0 / 65.0 + deviations * 0.062;
    let (median, quorum) = (large + (1.0 - large) * turn(-0.8), large * turn(1.2));
    // Only the quorum's figure includes the direct delay.
    for (figure, part, legs) in [("ms", median, 1.0), ("quorum_ms", quorum, 2.0)] {
        let expected = 20.0 * legs + round * part + leader / 2.0 + 0.8;
        let modelled = number(&report, &format!("/tree/{figure}/p50"));
        assert!((modelled - expected).abs() < 2.0, "{figure}, {expected}: {report}");
    }
}

#[test]
fn substitutes_carry_every_block_when_two_fifths_of_the_stake_is_dead() {
    let report = model("forty-crashes --nodes 300 --block-bytes 8MB --compare");
    assert_eq!(number(&report, "/calm/missing") + number(&report, "/calm/repaired"), 0.0);
    let [calm, faulty] =
        ["calm", "faulty"].map(|it| number(&report, &format!("/{it}/later_ms/p99")));
    assert!(faulty < calm + 50.0, "{report}");
}

#[test]
fn every_block_arrives_when_a_third_of_the_stake_withholds() {
    let report = model("third-withholds --nodes 600 --block-bytes 20MB");
    assert_eq!(number(&report, "/faulty/missing"), 0.0, "{report}");
    assert!(number(&report, "/faulty/ms/p50") < 50.0, "{report}");
}

#[test]
fn near_relays_carry_sixteen_seats_with_less_delay_and_fewer_bytes_than_the_tree() {
    let round_load = "calm --nodes 600 --proposers 16 --slot-ms 50 --block-bytes 3MB --no-repair";
    let [near, tree] = ["", " --tree-only"].map(|it| model(&format!("{round_load}{it}")));
    assert_eq!(number(&near, "/tree/missing"), 0.0);
    for (figure, share) in [("/tree/ms/p90", 0.9), ("/tree/cost/all", 0.7)] {
        assert!(number(&near, figure) < share * number(&tree, figure), "{near} {tree}");
    }
}

/// Bug 10230.
#[test]
fn a_member_that_loses_a_quarter_of_its_packets_keeps_up_as_it_does_with_the_tree() {
    assert_keeps_up_with_the_tree("--lossy-nodes 25");
}

/// Bug 10361.
#[test]
fn near_relays_are_as_quick_as_the_tree_when_every_hop_loses_three_tenths() {
    assert_keeps_up_with_the_tree("--loss 30");
}

fn assert_keeps_up_with_the_tree(loss: &str) {
    let lossy = format!("calm --nodes 200 --block-bytes 10MB {loss}");
    let [near, tree] = ["", " --tree-only"].map(|it| model(&format!("{lossy}{it}")));
    assert_eq!(number(&near, "/tree/missing"), 0.0);
    let p99 = |report| number(report, "/tree/ms/p99");
    assert!(p99(&near) < p99(&tree) + 50.0, "later than the tree: {near} {tree}");
}

/// Bug 10120, which is open.
#[test]
#[should_panic(expected = "blocks need repair")]
fn relays_that_send_only_to_the_leader_leave_few_blocks_to_repair() {
    let report = model("third-echoes --nodes 600 --no-repair");
    let share = number(&report, "/faulty/missing") / number(&report, "/faulty/blocks");
    assert!(share < 0.01, "{share} of the blocks need repair");
}

/// Bug 10121, which is open.
#[test]
#[should_panic(expected = "the cost is")]
fn losing_a_tenth_on_every_hop_adds_few_bytes() {
    let report = model("calm --nodes 200 --block-bytes 10MB --no-repair --loss 10");
    let cost = number(&report, "/tree/cost/all");
    assert!(cost < 3.3, "the cost is {cost}");
}

#[test]
fn observers_lose_no_set_and_hold_up_no_duty_whoever_leaves_or_withholds() {
    let mut command = Command::new(env!("CARGO_BIN_EXE_keelway-model"));
    let output =
        command.args("--nodes 200 --observers 100 --observed-seconds 10".split(' ')).output();
    let reports = String::from_utf8(output.unwrap().stdout).unwrap();
    assert_eq!(reports.lines().count(), 4);
    for report in reports.lines().map(|line| line.parse().unwrap()) {
        assert_eq!(number(&report, "/lost_sets"), 0.0, "{report}");
        assert!(number(&report, "/longest_duty_wait_ms") < 2.5, "{report}");
    }
}
