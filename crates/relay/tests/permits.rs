//! What a leader can ask of relays by permits, and which lanes an honest one opens, in virtual time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{DATA_BYTES, PARITY_BYTES, SetKey};
use keelway_intake::{Origin, Permit, RelaySource, Relayed};
use keelway_peers::duty::WIRE_BYTES;
use keelway_peers::{FragmentId, Peer, PeerIndex, PeerList, Upload, Zone};
use keelway_relay::{
    Duty, FULL_BLOCK_FRAGMENTS, Hop, Leading, MonitorMessage, PermitKeys, Quotas, RelayMonitor,
    RelayQueue, Routes, Turn, Uplink, ZoneFinder,
};
use keelway_signature::PublicKey;
use rand::SeedableRng;
use rand::rngs::StdRng;

const MS: Duration = Duration::from_millis(1);
const LEADER: PeerIndex = 0;
const SLOT: u64 = 100;

fn identity(member: PeerIndex) -> PublicKey {
    PublicKey(std::array::from_fn(|at| member.to_be_bytes()[at % 2]))
}

fn schedule(_: u64) -> Option<PublicKey> {
    Some(identity(LEADER))
}

/// One member's keys. A pair's key is the start of the leader's identity and of the relay's.
struct Keys(PublicKey);

fn pair_key(leader: &PublicKey, relay: &PublicKey) -> Option<[u8; 16]> {
    [&leader.0[..8], &relay.0[..8]].concat().try_into().ok()
}

impl PermitKeys for Keys {
    fn outgoing(&self, relay: &PublicKey) -> Option<[u8; 16]> {
        pair_key(&self.0, relay)
    }

    fn incoming(&self, leader: &PublicKey) -> Option<[u8; 16]> {
        pair_key(leader, &self.0)
    }
}

/// The leader's zone has a tenth of the members, another a fifth, and the largest the rest.
fn zone(member: PeerIndex) -> String {
    ["home", "far", "far"].get(usize::from(member % 10)).unwrap_or(&"hub").to_string()
}

/// What a node knows of a cluster. Stakes fall with the members' numbers, and ports rise.
fn view(members: u16, zone: impl Fn(PeerIndex) -> String) -> Routes {
    let zones = (0..members).map(|it| (identity(it), zone(it).parse().unwrap())).collect();
    Routes::new(Some((list(members), identity(LEADER))), Vec::new()).with_zones(&zones)
}

fn list(members: u16) -> Arc<PeerList> {
    let stake = |n| 1_000_000 / (20 + u64::from(n));
    let peer = |n| Peer::new(identity(n), ([127, 0, 0, 1], 1 + n).into(), stake(n));
    Arc::new(PeerList::new((0..members).map(peer).collect()).unwrap())
}

fn node(view: &Routes, member: PeerIndex) -> Routes {
    view.of_member(member).with_permit_keys(Arc::new(Keys(identity(member))))
}

/// The `number`-th fragment of a slot.
fn id(slot: u64, number: u32) -> FragmentId {
    FragmentId { slot, set_index: number / 64 * 32, position: (number % 64) as u8 }
}

fn fragment(id: FragmentId, permit: Option<[u8; 8]>) -> Relayed {
    Relayed {
        key: SetKey { slot: id.slot, index: id.set_index },
        position: id.position,
        bytes: vec![0; if id.position < 32 { DATA_BYTES } else { PARITY_BYTES }].into(),
        signer: keelway_signature::PublicKey([0; 32]),
        source: RelaySource::Arrived(Origin::Host),
        permit: permit.map(Permit),
        packets: 1,
    }
}

/// Routes one set. Returns its hops in the tree and in lanes, each with its position.
fn lead(leading: &mut Leading<Relayed>, routes: &Routes, set: u32, ms: u32) -> [Vec<(Hop, u8)>; 2] {
    let fragments = Vec::from_iter((0..64).map(|it| fragment(id(SLOT, 64 * set + it), None)));
    let mut turn = Turn::new(routes, &schedule);
    let send = |it| (leading.send(it, &mut turn, ms * MS).unwrap(), it);
    let tree = Vec::from_iter(fragments.iter().map(send));
    let lanes = leading.lanes(&tree, &mut turn, Duration::ZERO, ms * MS);
    [tree, lanes].map(|hops| hops.into_iter().map(|(hop, it)| (hop, it.position)).collect())
}

/// The relays of a set at the slot's end, by their zones.
fn last_lanes(routes: &Routes, zone: fn(PeerIndex) -> String) -> BTreeMap<String, Vec<PeerIndex>> {
    let (mut leading, mut lanes) = (Leading::default(), BTreeMap::<_, Vec<_>>::new());
    lead(&mut leading, routes, 0, 0);
    for relay in lead(&mut leading, routes, 1, 399)[1].iter().filter_map(|it| it.0.peer()) {
        lanes.entry(zone(relay)).or_default().push(relay);
    }
    lanes
}

/// Bug 740. Every second member lacks the record of member 300.
#[test]
fn a_record_that_only_some_nodes_have_costs_no_fragment_its_relay() {
    let views = [view(301, zone), view(300, zone)];
    let (leader, mut leading, mut by_own_tree) = (node(&views[0], LEADER), Leading::default(), 0);
    for set in 0..100 {
        for &(hop, position) in &lead(&mut leading, &leader, set, 0)[0] {
            let (id, member) = (id(SLOT, 64 * set + u32::from(position)), hop.peer().unwrap());
            let relay = node(&views[usize::from(member % 2)], member);
            let duty = relay.duty(&fragment(id, leader.permit(hop, id)), schedule);
            assert!(matches!(duty, Duty::Named | Duty::Substitute), "{duty:?}");
            by_own_tree += usize::from(relay.duty(&fragment(id, None), schedule) == Duty::Tree);
        }
    }
    assert!(by_own_tree < 6000, "the trees must differ for this to show anything");
}

#[test]
fn a_keyed_permit_holds_only_from_the_leader_for_its_fragment_relay_and_zone() {
    let (honest, other_zones) = (view(100, zone), view(100, |_| "elsewhere".into()));
    let (leader, relay, real) = (node(&honest, LEADER), node(&honest, 99), id(SLOT, 0));
    let duty = |permit| relay.duty(&fragment(real, permit), schedule);
    assert_eq!(duty(leader.permit(Hop::Substitute(99), real)), Duty::Substitute);
    assert_eq!(duty(leader.permit(Hop::Lane(99), real)), Duty::Lane);
    for forged in [
        Some([0; 8]),
        node(&honest, 1).permit(Hop::Substitute(99), real),
        leader.permit(Hop::Substitute(98), real),
        leader.permit(Hop::Substitute(99), id(SLOT, 1)),
        leader.permit(Hop::Substitute(99), id(SLOT, 64)),
        leader.permit(Hop::Substitute(99), id(SLOT + 1, 0)),
        node(&other_zones, LEADER).permit(Hop::Lane(99), real),
    ] {
        assert_eq!(duty(forged), Duty::None);
    }
}

#[test]
fn a_relay_serves_only_its_own_zones_lane() {
    let served = node(&view(100, zone), 10).addresses_of(Hop::Zone, SLOT, 7);
    let members = BTreeSet::from_iter(served.iter().map(|it| it.port() - 1));
    assert_eq!(members, (0..100).step_by(10).filter(|&it| it != 10).collect());
    assert_eq!(served.len(), members.len());
    assert_eq!(node(&view(100, |_| String::new()), 10).addresses_of(Hop::Zone, SLOT, 7), []);
}

#[test]
fn whatever_a_leader_permits_a_node_gets_at_most_six_full_blocks() {
    const MOST_IN_A_SLOT: usize = 196_608;
    for members in [5, 300] {
        let (view, mut received) = (view(members, zone), MOST_IN_A_SLOT);
        for member in 0..members {
            let (relay, mut quotas) = (node(&view, member), Quotas::default());
            for duty in [Duty::Substitute, Duty::Lane] {
                let sent = (0..MOST_IN_A_SLOT).take_while(|_| quotas.spend(&relay, SLOT, duty));
                received += sent.count() * usize::from(duty != Duty::Lane || zone(member) == "hub");
            }
            assert!(quotas.spend(&relay, SLOT + 1, Duty::Substitute));
        }
        let blocks = received as f64 / f64::from(FULL_BLOCK_FRAGMENTS);
        assert!((5.5..=6.0).contains(&blocks), "{blocks}");
    }
}

/// For 400 ms, a relay among 1,000 gets duty for half of its upload, and for twice its upload of another
/// kind, with more packets to pay for it. Returns the longest that the first took to leave.
fn longest_wait_beside(own: Duty, (other, slot): (Duty, u64)) -> Duration {
    let (relay, mut queue) = (node(&view(1000, zone), 999), RelayQueue::default());
    let (mut uplink, mut free_at, mut waits) = (Uplink::default(), Duration::ZERO, Vec::new());
    for ms in 0..3000 {
        if ms < 400 && ms % 2 == 0 {
            let paid = |slot, packets| Relayed { packets, ..fragment(id(slot, 64 * ms), None) };
            let mut arrived = vec![(own, paid(SLOT, 1000))];
            arrived.extend(vec![(other, paid(slot, 100_000)); 4]);
            queue.push(arrived, &relay, |_| false, ms * MS);
        }
        if free_at <= ms * MS {
            for (duty, it) in queue.take(&relay, SLOT, ms * MS).0 {
                let members = [(Duty::None, 0), (Duty::Lane, 700)].iter().find(|it| it.0 == duty);
                uplink.reserve(members.map_or(1000, |it| it.1), Upload::default(), ms * MS);
                waits.extend((duty == own).then(|| uplink.free_at() - it.key.index / 32 * MS));
            }
            free_at = ms * MS + uplink.reserve(0, Upload::default(), ms * MS);
        }
    }
    assert_eq!(waits.len(), 200);
    waits.into_iter().max().unwrap()
}

#[test]
fn another_leaders_permits_get_only_the_upload_that_the_present_one_leaves() {
    for duty in [Duty::Substitute, Duty::Lane] {
        for slot in [SLOT - 1, SLOT + 4] {
            let wait = longest_wait_beside(Duty::Named, (duty, slot));
            assert!(wait < 15 * MS, "{duty:?} of {slot}: {wait:?}");
        }
    }
}

#[test]
fn neither_a_lane_nor_the_duty_of_a_differing_tree_holds_up_what_the_leader_named() {
    assert!(longest_wait_beside(Duty::Named, (Duty::Lane, SLOT)) < 15 * MS);
    assert!(longest_wait_beside(Duty::Substitute, (Duty::Tree, SLOT)) < 5 * MS);
}

#[test]
fn the_end_of_a_slot_gets_a_lane_in_each_zone_and_no_member_a_position_twice() {
    let (leader, mut leading) = (node(&view(100, zone), LEADER), Leading::default());
    assert_eq!(lead(&mut leading, &leader, 0, 0)[1], []);
    assert_eq!(lead(&mut leading, &leader, 1, 200)[1], []);
    for set in 2..20 {
        let hops = lead(&mut leading, &leader, set, 380 + set).concat();
        let given = BTreeSet::from_iter(hops.iter().map(|it| (it.0.peer(), it.1)));
        assert_eq!(given.len(), hops.len());
        for name in ["home", "far", "hub"] {
            let lane = hops.iter().filter(|it| matches!(it.0, Hop::Lane(to) if zone(to) == name));
            assert!(BTreeSet::from_iter(lane.map(|it| it.1)).len() >= 40);
        }
    }
    let one_zone = |_| "hub".into();
    assert!(last_lanes(&node(&view(100, one_zone), LEADER), one_zone).is_empty());
}

#[test]
fn cheap_keys_in_zones_of_their_own_take_neither_the_leaders_upload_nor_an_honest_lane() {
    let with_liars = |member| if member < 100 { zone(member) } else { format!("liar-{member}") };
    let lanes = last_lanes(&node(&view(300, with_liars), LEADER), with_liars);
    assert!(["home", "far", "hub"].iter().all(|&it| lanes[it].len() >= 40));
    let datagrams = lanes.values().flatten().count() as u64;
    assert!(Upload::default().time_for(datagrams * WIRE_BYTES) < MS);
}

#[test]
fn a_leader_whose_upload_is_behind_opens_no_lane() {
    let (leader, mut leading) = (node(&view(100, zone), LEADER), Leading::default());
    lead(&mut leading, &leader, 0, 0);
    let (last, mut turn) = (fragment(id(SLOT, 64), None), Turn::new(&leader, &schedule));
    let mut copies =
        |behind| leading.lanes(&[(Hop::Relay(1), &last)], &mut turn, behind, 399 * MS).len();
    assert_eq!((copies(5 * MS), copies(MS)), (0, 3));
}

#[test]
fn a_node_that_restarts_into_a_busy_minute_keeps_its_zone() {
    let (list, mut zone_finder, zone) =
        (list(300), ZoneFinder::default(), Zone::around(&identity(70)));
    zone_finder.resume(&list, &zone);
    for now in (0..2000).map(|step| step * 100 * MS) {
        for (to, probe) in zone_finder.due((&list, 200), SLOT, now) {
            let is_near = to >= if now.as_secs() < 55 { 100 } else { 70 };
            let round_trip = if is_near { 10 * MS } else { 90 * MS };
            zone_finder.on_answer(&probe.answer(&identity(to)).unwrap(), now + round_trip);
        }
        assert_eq!(zone_finder.zone().as_ref(), Some(&zone), "after {now:?}");
    }
}

#[test]
fn a_node_names_its_zone_after_the_largest_stake_near_it() {
    let (list, mut zone_finder, mut now) = (list(300), ZoneFinder::default(), Duration::ZERO);
    let mut zone_with = |round_trip_ms: &dyn Fn(PeerIndex) -> u32| {
        for step in 0..7000 {
            // Two probes of three are lost.
            for (to, probe) in
                zone_finder.due((&list, 200), SLOT, now).into_iter().filter(|_| step % 3 == 0)
            {
                zone_finder
                    .on_answer(&probe.answer(&identity(to)).unwrap(), now + round_trip_ms(to) * MS);
                let mut forged = probe.answer(&identity(to)).unwrap().to_bytes();
                forged[48..].fill(0);
                zone_finder.on_answer(&keelway_relay::Probe::parse(&forged).unwrap(), now);
            }
            now += 100 * MS;
        }
        zone_finder.zone().unwrap()
    };
    let around = |member| Zone::around(&identity(member));
    assert_eq!(zone_with(&|_| 90), around(200));
    assert_eq!(zone_with(&|member| if member >= 70 { 30 } else { 45 }), around(70));
    assert_eq!(zone_with(&|member| if member > 70 { 30 } else { 45 }), around(70));
    assert_eq!(zone_with(&|member| if member > 70 { 30 } else { 90 }), around(71));
}

/// Leads a set each millisecond among 100 members. Every fragment comes back after 10 ms, and the
/// monitor in a seat gets it then if it `sees` its relay's. Returns all relays of each set's positions.
fn lead_before_monitors(sees: fn(u8, PeerIndex) -> bool) -> Vec<[Vec<PeerIndex>; 64]> {
    let (leader, mut leading) = (node(&view(100, zone), LEADER), Leading::default());
    let (mut turn, mut rng) = (Turn::new(&leader, &schedule), StdRng::seed_from_u64(1));
    for (to, probe) in (0..2)
        .flat_map(|_| leading.liveness.due(&list(100), &identity(LEADER), Duration::ZERO))
        .collect::<Vec<_>>()
    {
        leading.liveness.on_answer(&probe.answer(&identity(to)).unwrap(), 10 * MS);
    }
    let choose_monitors = |(_, request): (_, MonitorMessage)| {
        let mut monitor = RelayMonitor::default();
        monitor.on_request(&request, Duration::ZERO);
        (request.seat, monitor)
    };
    let monitor_requests = leading.choose_monitors(SLOT, &mut turn, &mut rng, Duration::ZERO);
    let mut monitors = Vec::from_iter(monitor_requests.into_iter().map(choose_monitors));
    let (mut relays, mut flying) = (vec![[const { Vec::new() }; 64]; 100], Vec::new());
    for ms in 0..500 {
        let set = Vec::from_iter(
            (0..64).filter(|_| ms < 100).map(|it| fragment(id(SLOT, 64 * ms + it), None)),
        );
        let mut hops = leading.overdue(&mut turn, ms * MS);
        let tree = Vec::from_iter(
            set.iter().map(|it| (leading.send(it, &mut turn, ms * MS).unwrap(), it)),
        );
        let understudies = leading.understudies(&tree, &turn, ms * MS);
        hops.extend([tree, understudies].concat().into_iter().map(|(hop, it)| (hop, it.clone())));
        for (relay, it) in hops.into_iter().filter_map(|(hop, it)| Some((hop.peer()?, it))) {
            relays[it.key.index as usize / 32][usize::from(it.position)].push(relay);
            flying.push((ms + 10, relay, it.key, it.position));
        }
        for (_, relay, key, position) in flying.extract_if(.., |it| it.0 <= ms) {
            leading.on_echo(key, position, 0, ms * MS);
            let seeing = monitors.iter_mut().filter(|it| sees(it.0, relay));
            seeing.for_each(|it| _ = it.1.on_fragment(key, position));
        }
        let reports = monitors.iter_mut().flat_map(|it| it.1.take_reports());
        reports.for_each(|it| leading.on_report(&it, ms * MS));
    }
    relays
}

#[test]
fn relays_that_send_only_to_the_leader_hide_no_set_though_most_monitors_cover_for_them() {
    let sets = lead_before_monitors(|seat, relay| seat < 6 || relay % 2 == 0);
    let by_honest =
        |set: &[Vec<_>; 64]| set.iter().filter(|it| it.iter().any(|relay| relay % 2 == 0)).count();
    let positions = Vec::from_iter(sets.iter().map(by_honest));
    assert!(positions.iter().all(|&it| it >= 36) && positions[99] >= 60, "{positions:?}");
}

#[test]
fn monitors_that_lie_take_no_fragment_from_a_relay_and_a_few_or_silent_ones_add_no_copy() {
    let calm = lead_before_monitors(|_, _| true);
    assert!(calm.as_flattened().iter().all(|relays| relays.len() == 1));
    assert!(lead_before_monitors(|seat, relay| seat >= 2 || relay % 2 == 0) == calm);
    assert!(lead_before_monitors(|seat, _| seat >= 5) == calm);
    let (framed, list) = (lead_before_monitors(|_, relay| relay % 3 == 0), list(100));
    for (number, relays) in (0..).zip(framed.as_flattened()) {
        assert!(
            [LEADER, relays[0]].contains(&list.tree(SLOT).first_hop(id(SLOT, number)).unwrap())
        );
    }
}
