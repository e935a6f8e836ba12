//! A leader that steers, in virtual time: its near relays.

mod common;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::SetKey;
use keelway_peers::{Peer, PeerIndex, PeerList};
use keelway_relay::{Hop, Leading, RelayMonitor, Routes, Turn};
use keelway_types::SlotLength;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::common::{Fragment, OneKey, identity};

const MS: Duration = Duration::from_millis(1);
const MEMBERS: PeerIndex = 200;
/// The leader is member 0, and the members below this one are near it.
const FIRST_FAR: PeerIndex = 40;
const SETS: u32 = 200;
/// The first set leaves then, and the others follow so far apart.
const START_MS: u32 = 200;
const SET_MS: u32 = 4;
/// When the fiftieth set leaves.
const FAULT_MS: u32 = START_MS + 50 * SET_MS;

fn round_trip_ms(member: PeerIndex) -> u32 {
    if member < FIRST_FAR { 4 } else { 100 }
}

/// The list and the routes of member 0, with 16 seats at 50 ms. The last so many members are `old`.
fn cluster(members: PeerIndex, old: PeerIndex) -> (Arc<PeerList>, Routes) {
    let peer = |n| Peer::new(identity(n), ([127, 0, 0, 1], 1 + n).into(), 1);
    let list = Arc::new(PeerList::new((0..members).map(peer).collect()).unwrap());
    let routes = Routes::new(Some((list.clone(), identity(0))), Vec::new())
        .with_timing(SlotLength::SHORTEST.with_seats(16).unwrap().into())
        .with_permit_keys(Arc::new(OneKey))
        .with_old_members((members - old..members).map(identity).collect());
    (list, routes)
}

/// What a relay does with a fragment.
#[derive(Clone, Copy, PartialEq)]
enum Conduct {
    PassesOn,
    /// It takes so many milliseconds more.
    Slow(u32),
    Withholds,
    /// It sends it to the leader alone.
    Hides,
}

#[derive(Clone, Default)]
struct Set {
    /// The relay of each fragment that the leader sent.
    relays: Vec<PeerIndex>,
    /// The same, each with its position, and without repeats, which a relay drops.
    taken: BTreeSet<(u8, PeerIndex)>,
    /// By position, how long after the set's first send it left for a relay that passed it on.
    passed_on: BTreeMap<u8, u32>,
    /// How many fragments the next leader got directly.
    direct: Option<usize>,
}

impl Set {
    fn positions_within(&self, ms: u32) -> usize {
        self.passed_on.values().filter(|&&it| it <= ms).count()
    }

    fn near(&self) -> usize {
        self.relays.iter().filter(|&&it| it < FIRST_FAR).count()
    }
}

/// Member 0 leads ten sets in each slot of its seat. Returns the sets, and the probes since the first.
fn lead(mut conduct: impl FnMut(PeerIndex, u32) -> Conduct) -> (Vec<Set>, usize) {
    let ((list, routes), schedule) =
        (cluster(MEMBERS, 0), |slot| Some(identity(if slot < 16 * 20 { 0 } else { 199 })));
    let (mut leading, mut turn) = (Leading::default(), Turn::new(&routes, &schedule));
    let (mut sets, mut rng) = (vec![Set::default(); SETS as usize], StdRng::seed_from_u64(1));
    let (mut answers, mut echoes, mut reports, mut probes) = (vec![], vec![], vec![], 0);
    let mut monitor_requests = BTreeMap::<_, Vec<_>>::new();
    for (ms, now) in (0..START_MS + SETS * SET_MS + 700).map(|ms| (ms, ms * MS)) {
        for (to, probe) in leading.liveness.due(&list, &identity(0), now) {
            answers.push((ms + round_trip_ms(to), probe.answer(&identity(to)).unwrap()));
            probes += usize::from(ms > START_MS);
        }
        let mut hops = leading.overdue(&mut turn, now);
        let number = ms.checked_sub(START_MS).filter(|it| it % SET_MS == 0).map(|it| it / SET_MS);
        if let Some(number) = number.filter(|&it| it < SETS) {
            let key = SetKey { slot: u64::from(number / 10 * 16), index: number % 10 * 32 };
            let new = leading.choose_monitors(key.slot, &mut turn, &mut rng, now);
            monitor_requests.entry(key.slot).or_default().extend(new);
            let send = |it| Some((leading.send(&it, &mut turn, now)?, it));
            let sent =
                Vec::from_iter((0..64).map(|position| Fragment(key, position)).filter_map(send));
            let routed = Vec::from_iter(sent.iter().map(|(hop, it)| (*hop, it)));
            sets[number as usize].direct =
                leading.direct(&routed, &mut turn, now).map(|it| it.1.len());
            hops.extend(sent);
        }
        for (hop, Fragment(key, position)) in hops {
            let (relay, number) = (hop.peer().unwrap(), key.slot as u32 / 16 * 10 + key.index / 32);
            let (set, conduct) = (&mut sets[number as usize], conduct(relay, ms));
            set.relays.push(relay);
            set.taken.insert((position, relay));
            let left_at = if let Conduct::Slow(more) = conduct { ms + more } else { ms };
            if conduct != Conduct::Withholds {
                echoes.push((left_at + round_trip_ms(relay), key, position));
            }
            if !matches!(conduct, Conduct::Withholds | Conduct::Hides) {
                set.passed_on.entry(position).or_insert(ms - START_MS - number * SET_MS);
                for (to, request) in &monitor_requests[&key.slot] {
                    let mut monitor = RelayMonitor::default();
                    monitor.on_request(request, now);
                    monitor.on_fragment(key, position);
                    let at = left_at + round_trip_ms(relay).max(round_trip_ms(*to));
                    reports.extend(monitor.take_reports().into_iter().map(|it| (at, it)));
                }
            }
        }
        answers
            .extract_if(.., |it| it.0 <= ms)
            .for_each(|it| _ = leading.liveness.on_answer(&it.1, now));
        echoes.extract_if(.., |it| it.0 <= ms).for_each(|it| leading.on_echo(it.1, it.2, 0, now));
        reports.extract_if(.., |it| it.0 <= ms).for_each(|it| leading.on_report(&it.1, now));
    }
    (sets, probes)
}

#[test]
fn in_the_calm_near_relays_get_all_of_each_set_and_nobody_is_probed_again() {
    let (sets, probes) = lead(|_, _| Conduct::PassesOn);
    for set in &sets {
        assert_eq!((set.relays.len(), set.near()), (64, 64));
        assert!(BTreeSet::from_iter(&set.relays).len() >= 12);
    }
    assert_eq!((sets[199].direct, probes), (Some(40), 0));
}

#[test]
fn relays_that_begin_to_withhold_delay_a_set_by_25_ms_and_get_their_duty_back_when_they_stop() {
    let is_faulty = |relay| relay < FIRST_FAR && relay % 2 == 1;
    let (sets, _) =
        lead(|relay, ms| match is_faulty(relay) && (FAULT_MS..FAULT_MS + 200).contains(&ms) {
            true => Conduct::Withholds,
            false => Conduct::PassesOn,
        });
    assert!(sets[50].positions_within(0) < 32);
    assert!(sets.iter().all(|set| set.positions_within(25) >= 32));
    assert!(sets[75..].iter().all(|set| set.positions_within(0) >= 46));
    let used = sets[190..].iter().flat_map(|set| &set.relays).filter(|&&it| is_faulty(it));
    assert_eq!(BTreeSet::from_iter(used).len(), 20);
}

#[test]
fn near_relays_that_all_send_only_to_the_leader_lose_no_set_and_the_tree_takes_over() {
    let (sets, _) = lead(|relay, ms| match relay < FIRST_FAR && ms >= FAULT_MS {
        true => Conduct::Hides,
        false => Conduct::PassesOn,
    });
    assert_eq!(sets[50].positions_within(0), 0);
    assert!(sets.iter().all(|set| set.positions_within(310) >= 36));
    assert!(sets[100..].iter().all(|set| set.positions_within(0) >= 44));
}

/// Bug 10360. Only what has left at once counts, since the leader may die before it can send more.
#[test]
fn a_set_outlives_its_leader_when_a_fifth_is_suddenly_lost_or_a_third_of_the_relays_withhold() {
    let mut rng = StdRng::seed_from_u64(2);
    let conduct = |is_lost| if is_lost { Conduct::Withholds } else { Conduct::PassesOn };
    let lossy = lead(|_, ms| conduct(ms >= FAULT_MS && rng.random_bool(0.2)));
    let withheld = lead(|relay, ms| conduct(ms >= FAULT_MS && relay % 3 == 0));
    for (sets, _) in [lossy, withheld] {
        let least = sets.iter().map(|set| set.positions_within(0)).min();
        assert!(least >= Some(36), "{least:?}");
    }
}

#[test]
fn when_all_relays_are_slow_no_position_goes_to_two() {
    let (sets, _) = lead(|_, _| Conduct::Slow(30));
    assert!(sets[20..].iter().all(|set| set.taken.len() == set.passed_on.len()));
}

#[test]
fn a_leader_steers_only_in_a_large_cluster_with_few_members_of_the_last_release() {
    let steers = |members, old, leader| cluster(members, old).1.steers(&identity(leader), 0);
    assert_eq!([steers(64, 0, 0), steers(65, 0, 0)], [false, true]);
    assert_eq!([steers(100, 9, 0), steers(100, 11, 0), steers(100, 9, 99)], [true, false, false]);
}

#[test]
fn each_seat_has_its_own_next_leader_and_its_own_monitors() {
    // Member 0 has the first two seats until round 2, and then members 100 and 101 have them.
    let schedule = |slot: u64| match slot % 16 {
        0 | 1 if slot < 32 => Some(identity(0)),
        seat => Some(identity(100 + seat as PeerIndex)),
    };
    let ((_, routes), mut leading) = (cluster(MEMBERS, 0), Leading::default());
    let (mut turn, mut rng) = (Turn::new(&routes, &schedule), StdRng::seed_from_u64(1));
    for (slot, next) in [(1, 101), (0, 100), (17, 101), (16, 100)] {
        assert_eq!(leading.choose_monitors(slot, &mut turn, &mut rng, MS).len(), 9);
        let fragment = Fragment(SetKey { slot, index: 0 }, 0);
        let hop = leading.send(&fragment, &mut turn, MS).unwrap();
        assert_eq!(leading.direct(&[(hop, &fragment)], &mut turn, MS).unwrap().0, next);
    }
}

/// Bug 10120. Lying monitors make every set look lost, and such repeats took the upload from the next leader.
#[test]
fn a_fragment_that_has_an_understudy_is_repeated_only_if_it_has_not_come_back() {
    let ((_, routes), schedule) = (cluster(32, 0), |_| Some(identity(0)));
    let (mut leading, mut turn) = (Leading::default(), Turn::new(&routes, &schedule));
    let monitor_requests = leading.choose_monitors(0, &mut turn, &mut StdRng::seed_from_u64(1), MS);
    // Each set with when it leaves, and how many of its positions come back and reach the monitors.
    // The first has every relay accused, and the last shows how long a set takes.
    for (index, ms, back, seen) in
        [(0, 1, 64, 1), (32, 400, 64, 0), (64, 400, 0, 0), (96, 400, 64, 64)]
    {
        let (key, now) = (SetKey { slot: 0, index }, ms * MS);
        leading.overdue(&mut turn, now);
        let fragments = Vec::from_iter((0..64).map(|position| Fragment(key, position)));
        let send = |it| Some((leading.send(it, &mut turn, now)?, it));
        let routed = Vec::from_iter(fragments.iter().filter_map(send));
        assert_eq!(leading.understudies(&routed, &turn, now).is_empty(), index == 0);
        (0..back).for_each(|position| leading.on_echo(key, position, 0, now));
        for (_, request) in &monitor_requests {
            let mut monitor = RelayMonitor::default();
            monitor.on_request(request, now);
            (0..seen).for_each(|position| _ = monitor.on_fragment(key, position));
            monitor.take_reports().iter().for_each(|it| leading.on_report(it, now));
        }
    }
    let repeated = leading.overdue(&mut turn, 420 * MS).into_iter().map(|it| it.1.0.index);
    assert_eq!(BTreeSet::from_iter(repeated), BTreeSet::from([64]));
}

/// The members below 20 that member 0 names as near relays. Before each of two turns, they answer its probes after
/// the time that `took` gives for the turn and the member. The others are far.
fn named_near(
    address: fn(PeerIndex) -> u8,
    took: fn(u32, PeerIndex) -> Duration,
) -> BTreeSet<PeerIndex> {
    let peer = |n| Peer::new(identity(n), ([10, 0, 0, address(n)], 1 + n).into(), 1);
    let list = Arc::new(PeerList::new((0..MEMBERS).map(peer).collect()).unwrap());
    let routes = Routes::new(Some((list.clone(), identity(0))), Vec::new())
        .with_permit_keys(Arc::new(OneKey))
        .with_old_members(BTreeSet::new());
    let (mut leading, schedule) = (Leading::default(), |_| Some(identity(0)));
    for turn in 0..2 {
        leading.liveness.forget_if_stale(turn * 10_000 * MS);
        for now in (0..20).map(|ms| (turn * 10_000 + ms) * MS) {
            for (to, probe) in leading.liveness.due(&list, &identity(0), now) {
                let took = if to < 20 { took(turn, to) } else { 100 * MS };
                leading.liveness.on_answer(&probe.answer(&identity(to)).unwrap(), now + took);
            }
        }
    }
    let (mut turn, key) = (Turn::new(&routes, &schedule), SetKey { slot: 0, index: 0 });
    let hops = (0..64).filter_map(|at| leading.send(&Fragment(key, at), &mut turn, 10_200 * MS));
    let named = hops.filter(|it| matches!(it, Hop::Substitute(_))).filter_map(Hop::peer);
    named.filter(|&it| it < 20).collect()
}

/// Bug 10140.
#[test]
fn no_member_at_the_leaders_own_address_is_a_near_relay() {
    assert_eq!(named_near(|it| it as u8 / 10, |_, _| 4 * MS), BTreeSet::from_iter(10..20));
}

/// Bug 10140.
#[test]
fn no_member_in_the_leaders_own_site_is_a_near_relay_even_once_it_answers_late() {
    let took = |turn, member| if turn == 0 && member < 10 { MS / 2 } else { 4 * MS };
    assert_eq!(named_near(|it| it as u8, took), BTreeSet::from_iter(10..20));
}

/// Member 0 probes for 1.2 s. `delay_ms` gives what an answer takes beyond its round trip, or `None` if it is lost.
/// Returns how many of a set's positions it then sends to near relays, and how many to a second relay too.
fn first_set(mut delay_ms: impl FnMut(u32) -> Option<u32>) -> (usize, usize) {
    let ((list, routes), schedule) = (cluster(MEMBERS, 0), |_| Some(identity(0)));
    let (mut leading, mut turn) = (Leading::default(), Turn::new(&routes, &schedule));
    let mut answers = Vec::new();
    for (ms, now) in (0..1190).map(|ms| (ms, ms * MS)) {
        for (to, probe) in leading.liveness.due(&list, &identity(0), now) {
            let answer = probe.answer(&identity(to)).unwrap();
            answers.extend(delay_ms(ms).map(|more| (ms + round_trip_ms(to) + more, answer)));
        }
        for (_, answer) in answers.extract_if(.., |it| it.0 <= ms) {
            leading.liveness.on_answer(&answer, now);
        }
    }
    let set = Vec::from_iter((0..64).map(|at| Fragment(SetKey { slot: 0, index: 0 }, at)));
    let send = |it| Some((leading.send(it, &mut turn, 1190 * MS)?, it));
    let routed = Vec::from_iter(set.iter().filter_map(send));
    let near = routed.iter().filter(|it| it.0.peer() < Some(FIRST_FAR)).count();
    (near, leading.understudies(&routed, &turn, 1190 * MS).len())
}

/// Bug 10308.
#[test]
fn a_leader_that_was_paused_during_its_last_probes_still_knows_who_is_near() {
    assert_eq!(first_set(|ms| Some(if ms >= 1000 { 40 } else { 0 })), (64, 0));
}

/// Bug 10361. A tenth on each hop loses 19% of the round trips, and three tenths lose 51%.
#[test]
fn each_fragment_gets_two_relays_from_the_start_only_if_probes_show_heavy_loss() {
    let mut rng = StdRng::seed_from_u64(3);
    let doubled = [0.19, 0.51].map(|loss| first_set(|_| (!rng.random_bool(loss)).then_some(0)).1);
    assert_eq!(doubled, [0, 64]);
}
