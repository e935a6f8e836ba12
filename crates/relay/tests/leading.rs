//! A leader's choices, in virtual time.

mod common;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::SetKey;
use keelway_peers::duty::WIRE_BYTES;
use keelway_peers::{Peer, PeerIndex, PeerList, Upload};
use keelway_relay::{Hop, Leading, Liveness, PROBE_AHEAD, PROBE_INTERVAL, Routes, Turn};
use keelway_signature::PublicKey;
use keelway_types::SlotLength;

use crate::common::{Fragment, OneKey, identity};

const MS: Duration = Duration::from_millis(1);
const ROUND_TRIP_MS: u32 = 20;
const NEXT: PeerIndex = 1;

/// Member 0 leads until slot 7, and then [`NEXT`].
fn schedule(slot: u64) -> Option<PublicKey> {
    Some(identity(if slot < 8 { 0 } else { NEXT }))
}

fn set(slot: u64, number: u32) -> Vec<Fragment> {
    (0..64).map(|position| Fragment(SetKey { slot, index: 32 * number }, position)).collect()
}

/// Member 0 among 30 equal ones, which have all answered its probes.
fn leader() -> (Arc<PeerList>, Routes, Leading<Fragment>) {
    let peer = |n| Peer::new(identity(n), ([127, 0, 0, 1], 1 + n).into(), 1);
    let list = Arc::new(PeerList::new((0..30).map(peer).collect()).unwrap());
    let mut leading = Leading::default();
    for (to, probe) in leading.liveness.due(&list, &identity(0), Duration::ZERO) {
        leading.liveness.on_answer(&probe.answer(&identity(to)).unwrap(), ROUND_TRIP_MS * MS);
    }
    (list.clone(), Routes::new(Some((list, identity(0))), Vec::new()), leading)
}

/// Sends a set each millisecond. Returns those with a fragment for a member that `withholds` at that
/// time, and those with a substitute.
fn lead(has_keys: bool, withholds: fn(PeerIndex, u32) -> bool) -> (Vec<u32>, Vec<u32>) {
    let (list, routes, mut leading) = leader();
    let routes = if has_keys { routes.with_permit_keys(Arc::new(OneKey)) } else { routes };
    let (mut echoes, mut lost, mut substituted) = (Vec::new(), Vec::new(), Vec::new());
    for ms in 0..400 {
        for fragment in set(0, ms) {
            let hop = leading.send(&fragment, &mut Turn::new(&routes, &schedule), ms * MS);
            let id =
                keelway_peers::FragmentId { slot: 0, set_index: 32 * ms, position: fragment.1 };
            let (relay, carrier) = (list.tree(0).first_hop(id), hop.unwrap().peer());
            lost.extend(carrier.is_some_and(|it| withholds(it, ms)).then_some(ms));
            substituted.extend((carrier.unwrap_or(0) != relay.unwrap()).then_some(ms));
            // A relay that was replaced sends its position too, once it has the set.
            let senders = BTreeSet::from_iter(carrier.into_iter().chain(relay));
            let honest = senders.into_iter().filter(|&it| it != 0 && !withholds(it, ms));
            echoes.extend(honest.map(|_| (ms + ROUND_TRIP_MS, fragment)));
        }
        for (_, Fragment(key, position)) in echoes.extract_if(.., |it| it.0 <= ms) {
            leading.on_echo(key, position, 0, ms * MS);
        }
    }
    (lost, substituted)
}

#[test]
fn a_withholding_relay_is_replaced_a_round_trip_and_30_ms_after_its_first_fragment() {
    let (lost, _) = lead(true, |member, _| member == 7);
    assert!((50..=53).contains(lost.last().unwrap()), "{lost:?}");
    assert_eq!(lead(true, |_, _| false), (vec![], vec![]));
}

#[test]
fn a_relay_that_was_silent_for_a_while_gets_its_duty_back() {
    let (_, substituted) = lead(true, |member, ms| member == 7 && ms < 100);
    assert!((119..=121).contains(substituted.last().unwrap()), "{substituted:?}");
}

#[test]
fn nobody_is_named_without_a_permit() {
    let (_, routes, mut leading) = leader();
    let (lost, _) = lead(false, |member, _| member == 7);
    assert_eq!(lost.last(), Some(&399));
    let mut turn = Turn::new(&routes, &schedule);
    assert!(set(0, 0).iter().all(|it| leading.send(it, &mut turn, MS).is_some()));
}

#[test]
fn the_next_leader_gets_enough_of_each_set_of_the_turn_and_no_position_twice() {
    let (_, routes, mut leading) = leader();
    for slot in 0..8 {
        let (set, mut turn) = (set(slot, 0), Turn::new(&routes, &schedule));
        let routed =
            Vec::from_iter(set.iter().map(|it| (leading.send(it, &mut turn, MS).unwrap(), it)));
        let direct = leading.direct(&routed, &mut turn, MS);
        assert_eq!(direct.as_ref().map(|it| it.0), (slot >= 4).then_some(NEXT));
        if let Some((_, direct)) = direct {
            let by_tree =
                routed.iter().filter(|it| [Hop::Members, Hop::Relay(NEXT)].contains(&it.0));
            let all = Vec::from_iter(by_tree.map(|it| it.1).chain(direct).map(|it| it.1));
            assert!((40..48).contains(&all.len()) && BTreeSet::from_iter(&all).len() == all.len());
        }
    }
}

#[test]
fn the_largest_stakes_come_first_and_no_member_is_always_last() {
    let peer =
        |n| Peer::new(identity(n), ([127, 0, 0, 1], 1 + n).into(), if n < 3 { 100 } else { 1 });
    let (unequal, (equal, ..)) = (PeerList::new((0..30).map(peer).collect()).unwrap(), leader());
    for (list, large) in [(&unequal, 3), (&equal, 0)] {
        let orders =
            Vec::from_iter((0..30).map(|it| Vec::from_iter(list.tree(0).sending_order(it))));
        for order in &orders {
            assert!(order.len() == 30 && BTreeSet::from_iter(order).len() == 30);
            assert!(order[..large].iter().all(|&member| member < 3));
        }
        assert_eq!(BTreeSet::from_iter(orders.iter().map(|it| it[29])).len(), 30 - large);
    }
}

/// Member 29 has the largest stake, and its upload is made for slots of 400 ms.
#[test]
fn in_short_slots_a_relay_gets_what_its_upload_carries_and_substitutes_the_rest() {
    let busy_ms = |slot_ms: u64, others_mbit| {
        let peer = |n| Peer {
            upload: Upload::from_mbit(if n == 29 { 10_000 } else { others_mbit }),
            ..Peer::new(identity(n), ([127, 0, 0, 1], 1 + n).into(), if n == 29 { 30 } else { 1 })
        };
        let list = Arc::new(PeerList::new((0..30).map(peer).collect()).unwrap());
        let timing = SlotLength::from_ms(slot_ms).unwrap().into();
        let routes = Routes::new(Some((list, identity(0))), Vec::new()).with_timing(timing);
        let routes = routes.with_permit_keys(Arc::new(OneKey));
        let (mut leading, mut given, mut substituted) = (Leading::default(), 0, 0);
        for number in 0..1300 {
            let (now, mut turn) =
                (slot_ms as u32 * MS * number / 1300, Turn::new(&routes, &schedule));
            for hop in set(0, number).iter().filter_map(|it| leading.send(it, &mut turn, now)) {
                given += u64::from(hop.peer() == Some(29));
                substituted += u64::from(matches!(hop, Hop::Substitute(_)));
            }
        }
        (Upload::default().time_for(given * 30 * WIRE_BYTES).as_millis(), substituted > 0)
    };
    assert!(matches!(busy_ms(400, 100_000), (300..400, false)));
    assert!(matches!(busy_ms(200, 100_000), (150..162, true)));
    assert!(matches!(busy_ms(200, 100), (1000.., false)), "nobody else has room");
}

#[test]
fn a_dead_member_is_found_before_the_slot_in_a_list_of_any_length() {
    for members in [3, 2500, 8000, 20_000u16] {
        let peer = |n: u16| {
            let identity = PublicKey(std::array::from_fn(|at| n.to_be_bytes()[at % 2]));
            Peer::new(identity, ([127, 0, 0, 1], n + 1).into(), 1)
        };
        let list = PeerList::new((0..members).map(peer).collect()).unwrap();
        let (me, dead) = (peer(0).identity, [1, members - 1].map(|it| peer(it).identity));
        let (mut liveness, mut now) = (Liveness::default(), Duration::ZERO);
        while now < PROBE_AHEAD {
            for (to, probe) in liveness.due(&list, &me, now) {
                let to = list.peer(to).identity;
                if !dead.contains(&to) {
                    liveness.on_answer(&probe.answer(&to).unwrap(), now);
                }
            }
            now += PROBE_INTERVAL;
        }
        let found = list.peers().iter().map(|it| it.identity);
        let found = Vec::from_iter(found.filter(|it| liveness.is_dead(it, now)));
        assert_eq!(found, dead, "{members} members");
    }
}
