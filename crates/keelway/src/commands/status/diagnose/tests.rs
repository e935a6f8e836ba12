use keelway_client::proto::{
    ConsumerStatus, Latency, LogStatus, PeerStatus, ScheduleStatus, SlotStatus, Window,
};

use super::*;

const NOW_MS: u64 = 1_800_000_000_000;
const TIP: u64 = 5_000;

/// A node with peers whose last packet and block came a minute ago.
fn quiet() -> NodeStatus {
    NodeStatus {
        ready: true,
        subscribers: 1,
        unix_ms: NOW_MS,
        window: Some(Window { tip: TIP, ..Window::default() }),
        schedule: Some(ScheduleStatus { first_slot: 0, last_slot: 99_999, slots_left: 95_000 }),
        peers: Some(PeerStatus { listed: 5, connected: 3, ..PeerStatus::default() }),
        outcomes: [("accepted".into(), 64), ("wrong_chain_version".into(), 9)].into(),
        other_chain_version: Some(7),
        outside_window_slot: Some(TIP + 100),
        last_packet_unix_ms: Some(NOW_MS - 60_000),
        last_block_unix_ms: Some(NOW_MS - 60_000),
        last_block_slot: Some(TIP - 150),
        ..NodeStatus::default()
    }
}

/// The names of the findings after these packets and this change, a sound schedule left out.
fn names(packets: &[(Outcome, u64)], change: impl Fn(&mut NodeStatus)) -> Vec<&'static str> {
    names_in(&interval(packets, change))
}

fn interval(packets: &[(Outcome, u64)], change: impl Fn(&mut NodeStatus)) -> Interval {
    let mut after = quiet();
    for (kind, count) in packets {
        *after.outcomes.entry(kind.name().into()).or_default() += count;
    }
    change(&mut after);
    Interval {
        before: quiet(),
        after,
        probed: true,
        checksum_errors: 0,
        is_clock_synchronised: false,
    }
}

fn names_in(interval: &Interval) -> Vec<&'static str> {
    let findings = findings(interval);
    let telling = findings.iter().filter(|finding| finding.name != "schedule" || !finding.passed());
    telling.map(|finding| finding.name).collect()
}

fn block_of(slot: u64) -> impl Fn(&mut NodeStatus) {
    move |status| (status.last_block_slot, status.last_block_unix_ms) = (Some(slot), Some(NOW_MS))
}

fn repaired_block(status: &mut NodeStatus) {
    block_of(TIP - 3)(status);
    status.peers.as_mut().unwrap().repair_fragments_received += 500;
}

const PROBE: (Outcome, u64) = (Outcome::Malformed, 1);
const HONEST: (Outcome, u64) = (Outcome::Accepted, 500);

#[test]
fn each_cause_of_silence_has_its_own_name() {
    assert_eq!(names(&[PROBE], |_| {}), ["idle_chain"]);
    assert_eq!(names(&[], |_| {}), ["closed_firewall"]);
    assert_eq!(names(&[PROBE, HONEST], repaired_block), ["closed_firewall"]);
    assert_eq!(names(&[PROBE], |status| status.peers.as_mut().unwrap().connected = 0), ["cut_off"]);
    assert_eq!(names(&[PROBE], |status| status.peers = None), ["no_senders"]);
}

/// Bug 12603.
#[test]
fn a_member_that_only_leads_has_no_closed_firewall_if_the_test_packet_arrives() {
    let leads = |status: &mut NodeStatus| {
        block_of(TIP)(status);
        status.peers.as_mut().unwrap().submitted_fragments = HONEST.1;
    };
    assert_eq!(names(&[PROBE, HONEST], leads), ["receiving"]);
    assert_eq!(names(&[HONEST], leads), ["closed_firewall"]);
}

#[test]
fn each_cause_of_refusals_has_its_own_name() {
    let refused = |kind| names(&[(kind, 500), (Outcome::BadSignature, 100)], |_| {});
    assert_eq!(refused(Outcome::WrongChainVersion), ["wrong_chain_version"]);
    assert_eq!(refused(Outcome::TooNew), ["wrong_clock"]);
    assert_eq!(refused(Outcome::TooOld), ["wrong_clock"]);
    assert_eq!(refused(Outcome::BadSignature), ["wrong_leaders"]);
    let run_out = |status: &mut NodeStatus| status.schedule = Some(ScheduleStatus::default());
    assert_eq!(names(&[(Outcome::Unscheduled, 500)], run_out), ["schedule"]);
    let from_host = |status: &mut NodeStatus| status.window.as_mut().unwrap().tip_from_host = true;
    assert_eq!(names(&[(Outcome::TooNew, 500)], from_host), ["wrong_tip"]);
}

#[test]
fn a_wrong_clock_shows_even_while_blocks_complete() {
    assert_eq!(names(&[HONEST], block_of(TIP - 75)), ["wrong_clock"]);
    assert_eq!(names(&[HONEST], block_of(TIP + 10)), ["wrong_clock"]);
    assert_eq!(names(&[HONEST, (Outcome::TooNew, 900)], repaired_block), ["wrong_clock"]);
}

#[test]
fn the_fix_for_a_wrong_clock_names_each_setting_that_moves_its_tip() {
    for is_clock_synchronised in [false, true] {
        let refusing = interval(&[(Outcome::TooNew, 500)], |_| {});
        let found = findings(&Interval { is_clock_synchronised, ..refusing });
        let said = found.iter().find(|it| it.name == "wrong_clock").unwrap().to_string();
        assert!(said.contains("genesis-unix-ms") && said.contains("slot-ms"), "{said}");
    }
}

#[test]
fn a_flood_beside_honest_traffic_blames_no_setting() {
    for kind in [Outcome::WrongChainVersion, Outcome::TooOld, Outcome::BadSignature] {
        assert_eq!(names(&[HONEST, (kind, 90_000)], block_of(TIP - 1)), ["receiving"]);
    }
}

#[test]
fn the_nodes_own_troubles_are_added() {
    let lagging = |status: &mut NodeStatus| {
        status.consumers.push(ConsumerStatus { lag_ms: 6000, ..ConsumerStatus::default() });
    };
    let packets = [HONEST, (Outcome::TurnedAway, 5)];
    assert_eq!(names(&packets, lagging), ["no_blocks", "slow_consumer", "overloaded"]);
}

#[test]
fn a_stalled_disk_is_the_only_cause_named() {
    for (write_hangs, name) in [(false, "disk_full"), (true, "disk_hangs")] {
        for packets in [&[][..], &[PROBE], &[HONEST, (Outcome::TurnedAway, 5)]] {
            let interval = interval(packets, |status| {
                status.log =
                    Some(LogStatus { disk_stalled: true, write_hangs, ..LogStatus::default() });
                (status.ready, status.stall_reason) = (false, "/mnt/x".into());
            });
            assert_eq!(names_in(&interval), [name]);
            assert!(serde_json::to_string(&findings(&interval)).unwrap().contains("/mnt/x"));
        }
    }
}

#[test]
fn an_unready_node_is_sent_to_its_peers() {
    let finding = not_ready(&NodeStatus { ready: false, ..quiet() });
    assert!(serde_json::to_string(&finding).unwrap().contains("TCP ports"));
}

/// Bug 10400.
#[test]
fn a_node_without_an_rpc_whose_peers_have_another_chain_is_sent_to_its_chain_version() {
    let not_ready_reason = "no peer can be reached: it has another chain version".into();
    let finding = not_ready(&NodeStatus { ready: false, not_ready_reason, ..quiet() });
    assert!(finding.unwrap().fix.unwrap().contains("chain-version"));
}

#[test]
fn a_host_that_has_set_no_tip_is_the_only_cause_named() {
    let window = Some(Window { tip_from_host: true, ..Window::default() });
    for packets in [&[][..], &[PROBE], &[(Outcome::TooNew, 500)]] {
        let interval = interval(packets, |status| (status.window, status.ready) = (window, false));
        assert_eq!(names_in(&interval), ["no_tip"]);
        assert!(serde_json::to_string(&findings(&interval)).unwrap().contains("set the tip"));
    }
}

#[test]
fn bad_checksums_are_no_overload() {
    let with = |checksum_errors| {
        let dropping = interval(&[HONEST, (Outcome::SocketDrop, 40)], block_of(TIP));
        names_in(&Interval { checksum_errors, ..dropping })
    };
    assert_eq!(with(40), ["receiving", "bad_checksums"]);
    assert_eq!(with(10), ["receiving", "overloaded"]);
}

#[test]
fn a_synchronised_clock_is_not_blamed_for_slots_that_drift() {
    let drifting =
        Interval { is_clock_synchronised: true, ..interval(&[HONEST], block_of(TIP - 75)) };
    let text = serde_json::to_string(&findings(&drifting)).unwrap();
    assert!(text.contains(r#"tip = \"host\""#) && !text.contains("set-ntp"), "{text}");
}

#[test]
fn a_peers_older_protocol_is_named_in_place_of_the_network() {
    let change = |status: &mut NodeStatus| {
        status.ready = false;
        status.not_ready_reason = "last try: it speaks peer protocol 1".into();
        status.peers.get_or_insert_default().connected = 0;
    };
    assert_eq!(names(&[], change), ["other_protocol"]);
}

#[test]
fn no_more_sets_need_repair_than_there_are() {
    let skewed = interval(&[HONEST], |status| (status.recoveries, status.repaired_sets) = (4, 8));
    assert_eq!(repairs(&skewed).unwrap().detail, "8 of 8 sets needed repair");
}

#[test]
fn a_ready_node_that_fills_says_what_is_left_and_does_not_blame_the_network() {
    let filling_up = interval(&[HONEST], |status| {
        block_of(TIP)(status);
        (status.recoveries, status.repaired_sets) = (100, 90);
        status.peers.get_or_insert_default().slots_to_fill = 427;
    });
    assert_eq!(names_in(&filling_up), ["receiving", "filling"]);
    assert!(filling(&filling_up.after).unwrap().detail.starts_with("427 past slots"));
}

#[test]
fn a_node_that_nobody_reads_says_so_unless_it_is_a_spare() {
    for (role, expected) in
        [("member", &["receiving", "no_consumer"][..]), ("spare", &["receiving"])]
    {
        let unread = |status: &mut NodeStatus| {
            block_of(TIP)(status);
            (status.subscribers, status.member.get_or_insert_default().role) = (0, role.into());
        };
        assert_eq!(names(&[HONEST], unread), expected);
    }
}

#[test]
fn late_sets_and_other_stakes_are_named() {
    let change = |status: &mut NodeStatus| {
        block_of(TIP)(status);
        (status.recoveries, status.repaired_sets) = (100, 30);
        status.member.get_or_insert_default().differing_peers = vec!["a key".into()];
    };
    assert_eq!(names(&[HONEST], change), ["receiving", "much_repair", "other_stakes"]);
}

/// Bug 10402.
#[test]
fn a_node_that_gets_blocks_but_stays_joining_says_that_it_may_not_lead() {
    let with = |role: &str, uptime_ms| {
        names(&[HONEST], |status| {
            block_of(TIP)(status);
            (status.member.get_or_insert_default().role, status.uptime_ms) =
                (role.into(), uptime_ms);
        })
    };
    assert_eq!(with("joining", 60_000), ["receiving", "not_member"]);
    assert_eq!(with("joining", 1000), ["receiving"]);
    assert_eq!(with("member", 60_000), ["receiving"]);
}

/// Bug 10430. The row `role` has the address that the peers know, which may look right.
#[test]
fn a_node_that_stays_joining_names_the_address_that_it_announces() {
    let fix = |announced: &str| {
        let mut status = NodeStatus { uptime_ms: 60_000, ..quiet() };
        let member = status.member.get_or_insert_default();
        (member.role, member.announced_address) = ("joining".into(), announced.into());
        not_member(&status).unwrap().fix.unwrap()
    };
    assert!(fix("192.0.2.99:8002").contains("192.0.2.99:8002"));
    for unknown in ["0.0.0.0:8002", ""] {
        assert!(fix(unknown).contains("at `advertise`, or else at `listen`"));
    }
}

/// Bug 10432. `set-identity` itself asks for the flag in the one case that needs it.
#[test]
fn a_spare_is_not_told_to_force_a_failover() {
    let mut status = NodeStatus { ready: false, ..quiet() };
    status.member.get_or_insert_default().role = "spare".into();
    let fix = not_ready(&status).unwrap().fix.unwrap();
    assert!(fix.contains("set-identity") && !fix.contains("--force"), "{fix}");
}

#[test]
fn a_spare_that_can_not_be_called_back_is_named() {
    let change = |status: &mut NodeStatus| {
        block_of(TIP)(status);
        status.member.get_or_insert_default().unreached_spares = vec!["192.0.2.1:8002".into()];
    };
    assert_eq!(names(&[HONEST], change), ["receiving", "spare_unreached"]);
}

#[test]
fn a_host_is_not_blamed_for_a_tip_that_stands_still_with_the_chain() {
    let last_block = |slot, age_ms| {
        interval(&[PROBE], move |status| {
            status.window.as_mut().unwrap().tip_from_host = true;
            (status.last_block_slot, status.last_block_unix_ms) =
                (Some(slot), Some(NOW_MS - age_ms));
        })
    };
    for age_ms in [0u64, 2500, 4900] {
        assert_eq!(names_in(&last_block(TIP - 1, age_ms)), ["receiving"]);
        for slot in [TIP + 10, TIP - 75] {
            let wrong = traffic(&last_block(slot, age_ms)).unwrap();
            assert!(wrong.detail.contains(&format!("the host set slot {TIP},")), "{wrong}");
        }
    }
}

#[test]
fn a_silent_host_is_not_said_to_have_set_the_tip_that_the_node_worked_out() {
    let refusing = interval(&[(Outcome::TooNew, 500)], |status| {
        let window = status.window.as_mut().unwrap();
        (window.tip_from_host, window.host_silent_ms) = (true, Some(9000));
    });
    assert_eq!(names_in(&refusing), ["wrong_tip", "silent_host"]);
    assert!(!traffic(&refusing).unwrap().detail.contains("host set"));
}

#[test]
fn a_member_without_stake_is_told_that_and_not_to_check_its_network() {
    let change = |status: &mut NodeStatus| {
        repaired_block(status);
        (status.recoveries, status.repaired_sets) = (100, 100);
        status.member.get_or_insert_default().lacks_stake = true;
    };
    assert_eq!(names(&[PROBE, HONEST], change), ["receiving", "no_stake"]);
    assert_eq!(names(&[HONEST, (Outcome::TooOld, 900)], change), ["receiving", "no_stake"]);
}

#[test]
fn a_spare_without_a_member_is_told_that_and_not_to_check_its_firewall() {
    let change = |status: &mut NodeStatus| {
        repaired_block(status);
        (status.recoveries, status.repaired_sets) = (100, 100);
        let member = status.member.get_or_insert_default();
        (member.role, member.lacks_member) = ("spare".into(), true);
    };
    assert_eq!(names(&[PROBE, HONEST], change), ["no_member"]);
}

#[test]
fn a_spare_that_is_not_fed_is_named_on_both_nodes() {
    let on_primary = |status: &mut NodeStatus| {
        block_of(TIP)(status);
        status.member.get_or_insert_default().unfed_spares = vec!["192.0.2.1:8002".into()];
    };
    assert_eq!(names(&[HONEST], on_primary), ["receiving", "too_many_spares"]);
    let on_spare = interval(&[PROBE, HONEST], |status| {
        repaired_block(status);
        (status.recoveries, status.repaired_sets) = (100, 100);
        status.member.get_or_insert_default().role = "spare".into();
    });
    assert_eq!(names_in(&on_spare), ["not_fed", "much_repair"]);
    assert!(repairs(&on_spare).unwrap().fix.unwrap().contains("primary"));

    let mut closed = on_spare;
    closed.after.outcomes.remove(PROBE.0.name());
    assert_eq!(names_in(&closed), ["closed_firewall", "much_repair"]);
}

#[test]
fn limits_and_spans_are_times_at_any_slot_length() {
    let at_pace = |ms: u64, slots_behind: u64, slots_left| {
        interval(&[HONEST], |status| {
            block_of(TIP - slots_behind)(status);
            status.pace_ms_from_slot = [(0, ms)].into();
            status.schedule.as_mut().unwrap().slots_left = slots_left;
            status.next_own_slot = Some(TIP + 50);
            let one_second = Latency { recent_p50_us: 1_000_000, ..Latency::default() };
            let chain = status.chain.get_or_insert_default();
            (chain.block_wait, chain.repaired_block_wait) = (Some(one_second), Some(one_second));
        })
    };
    let warnings = |interval: &Interval| {
        Vec::from_iter(findings(interval).iter().filter(|it| it.fix.is_some()).map(|it| it.name))
    };
    let (fast, slow) = (at_pace(100, 75, 50_000), at_pace(2000, 10, 4000));
    assert_eq!(warnings(&fast), ["schedule", "slow_blocks"]);
    assert_eq!(warnings(&slow), ["wrong_clock"]);
    let text = super::super::view::render(Some(&slow), &findings(&slow));
    for span in ["in 100 s", "20 s ahead", "or 2.2 h"] {
        assert!(text.contains(span), "{span}: {text}");
    }
}

#[test]
fn a_flood_is_named_and_is_an_overload_only_if_tickets_do_not_hold_it_off() {
    let flooded = |is_rationing, unsteered_tickets| {
        names(&[HONEST, (Outcome::SocketDrop, 9000)], |status| {
            block_of(TIP)(status);
            let flood = status.flood.get_or_insert_default();
            (flood.is_flooded, flood.is_rationing, flood.unsteered_tickets) =
                (true, is_rationing, unsteered_tickets);
        })
    };
    assert_eq!(flooded(true, 0), ["receiving", "flood"]);
    assert_eq!(flooded(false, 9), ["receiving", "overloaded", "flood", "tickets_unsteered"]);
}

#[test]
fn an_observer_is_told_of_upstreams_and_not_of_peers_or_turns() {
    for (packets, finding) in [(1, "cut_off"), (0, "closed_firewall")] {
        let interval = interval(&[(Outcome::Malformed, packets)], |status| {
            status.observing.get_or_insert_default().is_observer = true;
            (status.peers, status.chain) = (Some(PeerStatus::default()), Some(<_>::default()));
        });
        assert_eq!(names_in(&interval), [finding]);
        let text = super::super::view::render(Some(&interval), &findings(&interval));
        for word in ["peer", "primary", "member", "relayed", "leads"] {
            assert!(!text.contains(word), "{text}");
        }
    }
}

/// Bug 8208.
#[test]
fn a_closed_port_is_named_while_the_node_leads() {
    let leads = |status: &mut NodeStatus, repaired_fragments| {
        block_of(TIP)(status);
        status.identity = "own".into();
        status.peers.as_mut().unwrap().submitted_fragments = HONEST.1;
        let row = |leader: &str, repaired_fragments| SlotStatus {
            leader: leader.into(),
            data_fragments: 32,
            repaired_fragments,
            ..SlotStatus::default()
        };
        status.slots = vec![row("own", 0), row("other", repaired_fragments)];
    };
    assert_eq!(names(&[HONEST], |status| leads(status, 0)), ["closed_firewall"]);
    // A firewall further out lets the probe through.
    for (repaired, finding) in [(32, "closed_firewall"), (3, "receiving")] {
        let probed = |status: &mut NodeStatus| {
            leads(status, repaired);
            status.last_packet_unix_ms = Some(NOW_MS - 1000);
        };
        assert_eq!(names(&[PROBE, HONEST], probed), [finding]);
    }
}
