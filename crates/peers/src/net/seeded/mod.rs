//! Seeded tests of who is the member. `KEELWAY_SEEDS=5000..9000` runs other seeds.

mod contact;
mod delegates;
mod records;
mod rotations;
mod world;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keelway_signature::PublicKey;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use self::world::{LISTED, Machine, SPARE, World, address, key};
use super::tls::Ends;
use super::{Greeting, Membership, Postscript, Role};

const FAULTS: usize = 25;
/// What is in flight when the faults end has landed by then.
const DRAIN: Duration = Duration::from_secs(4);
const SETTLING: Duration = Duration::from_secs(60);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

struct Run {
    world: World,
    members: u16,
    /// When a node of each member last stopped. Its greetings may arrive for a while.
    stopped_at: BTreeMap<u16, Instant>,
    /// The faults so far, for the report of a failure.
    story: Vec<String>,
}

impl Run {
    /// Member 0 of a cluster has one machine, at which the others can always find each other.
    /// Most faults hit the last two members, so that they meet.
    fn draw_machine(&mut self) -> Machine {
        let (rng, last) = (&mut self.world.rng, self.members - 1);
        let first = if rng.random_bool(0.7) { last.saturating_sub(1) } else { 0 };
        let member = rng.random_range(first..=last);
        (member, if member == 0 && last > 0 { LISTED } else { rng.random_range(LISTED..=SPARE) })
    }

    fn fault(&mut self) {
        let (machine, other) = (self.draw_machine(), self.draw_machine());
        let kinds =
            ["start", "start", "stop", "wipe", "move", "take over", "split", "cut", "hang", "heal"];
        let (kind, world) = (*kinds.choose(&mut self.world.rng).unwrap(), &mut self.world);
        match kind {
            "start" => world.start(machine),
            "stop" => world.stop(machine),
            "wipe" => {
                world.stop(machine);
                world.folders.remove(&machine);
            }
            "move" => {
                (LISTED..SPARE).for_each(|number| world.stop((machine.0, number)));
                world.start(machine);
            }
            "take over" => world.take_over(machine),
            "split" => {
                let all = (0..self.members).flat_map(|it| (LISTED..=SPARE).map(move |at| (it, at)));
                let side = all.filter(|_| world.rng.random_bool(0.4)).map(address).collect();
                world.network.lock().far_side = side;
            }
            "cut" => _ = world.network.lock().cut_pairs.insert([machine, other].map(address)),
            "hang" => _ = world.network.lock().hung.insert(address(machine)),
            _ => self.heal(),
        }
        let flattery = *[0.0, 0.0, 0.5, 1.0].choose(&mut self.world.rng).unwrap();
        self.world.network.lock().flattery = flattery;
        if matches!(kind, "start" | "stop" | "wipe" | "move") {
            self.stopped_at.insert(machine.0, Instant::now());
        }
        self.story.push(format!("{kind} {machine:?} {other:?}"));
    }

    fn heal(&self) {
        let network = &mut *self.world.network.lock();
        (network.far_side, network.cut_pairs, network.hung) = Default::default();
    }

    fn with_role(&self, member: u16, suits: impl Fn(Role) -> bool) -> Vec<Machine> {
        self.world.roles(member).into_iter().filter(|it| suits(it.1)).map(|it| it.0).collect()
    }

    fn spares(&self) -> BTreeSet<Machine> {
        (0..self.members).flat_map(|it| self.with_role(it, |role| role == Role::Spare)).collect()
    }

    /// Lets time pass, in which no spare may promote itself, and no key's last other node may give way.
    async fn pass(&mut self, time: Duration) -> Result<(), String> {
        let before = self.spares();
        let has_candidate =
            |run: &Self, member| !run.with_role(member, |it| it != Role::Spare).is_empty();
        let is_quiet = |member| self.stopped_at.get(&member).is_none_or(|at| at.elapsed() >= DRAIN);
        let held =
            Vec::from_iter((0..self.members).filter(|&it| is_quiet(it) && has_candidate(self, it)));
        sleep(time).await;
        let after = self.spares();
        self.story.push(format!("  after {time:?}, the spares are {after:?}"));
        if !before.is_subset(&after) {
            return Err("a spare has promoted itself".into());
        } else if !held.into_iter().all(|member| has_candidate(self, member)) {
            return Err("a member has given way to nobody".into());
        }
        Ok(())
    }

    async fn play(&mut self) -> Result<(), String> {
        let lies = self.world.rng.random_bool(0.5);
        let liar = self.world.rng.random_range(0..self.members);
        self.world.network.lock().liars.extend(lies.then(|| key(liar)));
        for _ in 0..FAULTS {
            let pause = self.world.rng.random_range(0..8000) >> self.world.rng.random_range(0..6);
            self.pass(ms(pause)).await?;
            self.fault();
        }
        self.heal();
        self.world.network.lock().liars.clear();
        self.pass(DRAIN).await?;
        for member in 0..self.members {
            // The nodes of a list of one can meet only at the listed address.
            let is_needed = self.members == 1 && self.world.directory((0, LISTED)).is_none();
            if is_needed || self.with_role(member, |role| role != Role::Spare).is_empty() {
                self.world.start((member, LISTED));
            }
        }
        let latest = Vec::from_iter((0..self.members).map(|member| {
            let rivals = self.with_role(member, |role| role != Role::Spare).into_iter();
            rivals.filter_map(|it| self.world.directory(it)?.takeover()).max().unwrap_or(0)
        }));
        self.pass(SETTLING).await?;
        self.check_settled(&latest)
    }

    /// Each key has one member, with the latest takeover, and its peers and its spares look there.
    fn check_settled(&self, latest: &[u64]) -> Result<(), String> {
        let mut winners = Vec::new();
        for member in 0..self.members {
            let roles = self.world.roles(member);
            match Vec::from_iter(roles.iter().filter(|it| it.1 != Role::Spare))[..] {
                [&(winner, Role::Member { takeover })]
                    if takeover >= latest[usize::from(member)] =>
                {
                    winners.push(winner)
                }
                _ => {
                    return Err(format!("the roles are {roles:?}, after the takeovers {latest:?}"));
                }
            }
        }
        for &winner @ (member, _) in &winners {
            let spares = self.with_role(member, |role| role == Role::Spare);
            for looker in spares.into_iter().chain(winners.iter().copied()) {
                let at = self.world.looks_at(looker, member);
                if at != address(winner) {
                    return Err(format!("{looker:?} looks for {winner:?} at {at}"));
                }
            }
            for &sender in winners.iter().filter(|it| **it != winner) {
                let at = self.world.sends_to(sender, member);
                if at != Some(address(winner)) {
                    return Err(format!("{sender:?} sends to {winner:?} at {at:?}"));
                }
                let record = self.world.directory(sender).unwrap().record(&key(member));
                let at = record.map(|it| it.contact.address);
                if self.world.stakes.is_some() && at != Some(address(winner)) {
                    return Err(format!("{sender:?} has {winner:?}'s record at {at:?}"));
                }
            }
        }
        Ok(())
    }
}

#[test]
fn once_faults_end_each_key_has_one_member_and_all_look_there() {
    play_seeds(World::new);
}

#[test]
fn the_same_holds_while_half_the_machines_know_no_records() {
    play_seeds(|members, round_trip_ms, rng| {
        let mut world = World::new(members, round_trip_ms, rng);
        let all = (0..members).flat_map(|it| (LISTED..=SPARE).map(move |at| (it, at)));
        let greet_only = all.filter(|_| world.rng.random()).map(address).collect();
        world.network.lock().greet_only = greet_only;
        world
    });
}

#[test]
fn the_same_holds_without_a_list_and_all_have_the_members_record() {
    play_seeds(|members, round_trip_ms, mut rng| {
        let stakes = Vec::from_iter((0..members).map(|_| rng.random_range(1..100)));
        let mut world = World::open(&stakes, round_trip_ms, rng);
        world.network.lock().loss = 0.02;
        (0..members).for_each(|member| world.start((member, LISTED)));
        world
    });
}

fn play_seeds(make_world: impl Fn(u16, u64, StdRng) -> World) {
    let seeds = std::env::var("KEELWAY_SEEDS").unwrap_or("0..600".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let fails = |&seed: &u64| {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(async {
            let (mut rng, members) = (StdRng::seed_from_u64(seed), 1 + (seed % 12) as u16);
            let round_trip_ms = *[2, 40, 300].choose(&mut rng).unwrap();
            let mut run = Run {
                world: make_world(members, round_trip_ms, rng),
                members,
                stopped_at: BTreeMap::new(),
                story: Vec::new(),
            };
            let outcome = run.play().await;
            let report = |why: &_| println!("{}\nseed {seed}: {why}", run.story.join("\n"));
            outcome.inspect_err(report).is_err()
        })
    };
    let failed = Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).filter(fails));
    assert!(failed.is_empty(), "these seeds fail: {failed:?}");
}

async fn settled(members: u16) -> World {
    let world = World::new(members, 20, StdRng::seed_from_u64(0));
    sleep(DRAIN).await;
    world
}

#[tokio::test(start_paused = true)]
async fn peers_leave_a_node_that_hangs_within_two_seconds() {
    let mut world = settled(16).await;
    world.network.lock().hung.insert(address((1, LISTED)));
    world.start((1, 1));
    sleep(ms(2000)).await;
    for peer in (0..16).filter(|peer| *peer != 1) {
        assert_eq!(world.looks_at((peer, LISTED), 1), address((1, 1)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_node_takes_nothing_from_a_member_that_stalls_for_a_moment() {
    let mut world = settled(40).await;
    world.network.lock().hung.insert(address((1, LISTED)));
    world.start((1, 1));
    sleep(ms(2500)).await;
    world.network.lock().hung.clear();
    sleep(ms(2000)).await;
    assert_eq!(
        world.roles(1),
        [((1, LISTED), Role::Member { takeover: 0 }), ((1, 1), Role::Spare)]
    );
    for peer in 0..40 {
        assert_eq!(world.looks_at((peer, LISTED), 1), address((1, LISTED)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_says_that_it_only_stands_in_until_it_takes_over() {
    let mut world = failed_over().await;
    world.stop((1, SPARE));
    world.start((1, LISTED));
    sleep(DRAIN).await;
    let stands_in = |world: &World| world.directory((1, LISTED)).unwrap().summary().stands_in;
    for expected in [true, false] {
        assert_eq!(stands_in(&world), expected);
        world.start((1, LISTED));
        sleep(DRAIN).await;
        assert_eq!(stands_in(&world), expected);
        world.take_over((1, LISTED));
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_finds_its_peers_though_none_is_at_its_listed_address() {
    for (members, machine) in [(2, SPARE), (12, SPARE), (2, 2), (12, 2)] {
        let mut world = settled(members).await;
        for peer in 1..members {
            world.stop((peer, LISTED));
            world.start((peer, 1));
            sleep(DRAIN).await;
        }
        world.start((0, machine));
        sleep(2 * DRAIN).await;
        let knows_all = |world: &World| {
            (1..members).all(|it| world.looks_at((0, machine), it) == address((it, 1)))
        };
        // With the member's key it repairs from its peers. With its own, it can't have them prove theirs.
        assert_eq!(knows_all(&world), machine != SPARE);

        world.stop((0, LISTED));
        world.take_over((0, machine));
        sleep(ms(1000)).await;
        assert!(knows_all(&world));
        assert!((1..members).all(|it| world.looks_at((it, 1), 0) == address((0, machine))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_spare_asks_a_peer_that_has_moved_where_its_primary_went() {
    let mut world = settled(2).await;
    world.start((0, SPARE));
    for member in [1, 0] {
        world.stop((member, LISTED));
        let folder = world.folders.remove(&(member, LISTED)).unwrap();
        world.folders.insert((member, 1), folder);
        world.start((member, 1));
        sleep(2 * DRAIN).await;
    }
    assert_eq!(world.looks_at((0, SPARE), 0), address((0, 1)));
}

/// Member 1's spare has taken over, and its primary is down.
async fn failed_over() -> World {
    let mut world = settled(4).await;
    world.stop((1, LISTED));
    world.start((1, SPARE));
    world.take_over((1, SPARE));
    sleep(DRAIN).await;
    world
}

#[tokio::test(start_paused = true)]
async fn a_node_on_a_new_folder_gives_the_place_back_to_a_takeover_that_was_only_paused() {
    for has_restarted in [false, true] {
        let mut world = failed_over().await;
        if has_restarted {
            world.start((1, SPARE));
            sleep(DRAIN).await;
        }
        world.folders.clear();
        world.network.lock().hung.insert(address((1, SPARE)));
        world.start((1, LISTED));
        sleep(2 * DRAIN).await;
        assert_eq!(world.role_names(1), ["member", "member"]);
        world.network.lock().hung.clear();
        sleep(2 * DRAIN).await;
        assert_eq!(world.role_names(1), ["spare", "member"]);
        assert_eq!(world.looks_at((0, LISTED), 1), address((1, SPARE)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_node_gains_nothing_from_a_check_that_began_before_its_start() {
    let (heir, replaced, peers) = ((1, 1), (1, SPARE), [0, 2, 3].map(|it| (it, LISTED)));
    // The check finds the heir down, or yet to inherit.
    let mut outcomes = Vec::new();
    for is_down in [false, true] {
        let mut world = failed_over().await;
        let all_follow =
            |world: &World| peers.iter().all(|it| world.looks_at(*it, 1) == address(heir));
        world.stop(replaced);
        world.start(heir);
        assert!(comes_true(|| all_follow(&world)).await);
        assert_eq!(world.role_names(1), ["joining"]);
        if is_down {
            sleep(DRAIN).await;
            world.stop(heir);
        }
        for greeter in peers.map(|it| world.greeter(it).unwrap()) {
            tokio::spawn(async move { greeter.visit(key(1), address(replaced)).await });
        }
        let before_last_question = sleep(ms(899));
        sleep(ms(650)).await;
        world.start(heir);
        before_last_question.await;
        assert_eq!(world.role_names(1), ["member"]);
        world.start(replaced);
        let has_any_left = comes_true(|| !all_follow(&world)).await;
        outcomes.push(!has_any_left && world.role_names(1) == ["member", "spare"]);
    }
    assert_eq!(outcomes, [true; 2]);
}

#[tokio::test(start_paused = true)]
async fn an_heir_tells_its_takeover_as_soon_as_it_is_the_member() {
    for closed_for in (300..4000).step_by(300) {
        let (mut world, heir) = (failed_over().await, (1, 1));
        world.stop((1, SPARE));
        // Peers follow its notes before it can ask for their votes.
        world.network.lock().closed.extend([0, 2, 3].map(|it| address((it, LISTED))));
        let records = world.directory((0, LISTED)).unwrap().state().stored_records();
        world.folders.get_mut(&(1, SPARE)).unwrap().records = records.clone();
        world.folders.insert(heir, Membership { records, ..world.new_folder(heir) });
        world.start(heir);
        sleep(ms(closed_for)).await;
        world.network.lock().closed.clear();
        assert!(comes_true(|| world.role_names(1) == ["member"]).await);
        sleep(ms(50)).await;
        world.start((1, SPARE));
        sleep(2 * DRAIN).await;
        assert_eq!(world.role_names(1), ["member", "spare"], "{closed_for}");
    }
}

async fn comes_true(condition: impl Fn() -> bool) -> bool {
    let began = Instant::now();
    while !condition() && began.elapsed() < DRAIN {
        sleep(ms(1)).await;
    }
    condition()
}

#[tokio::test(start_paused = true)]
async fn a_takeover_from_before_an_upgrade_wins_against_the_node_that_stands_in_for_it() {
    for is_cut in [false, true] {
        let mut world = failed_over().await;
        world.stop((1, SPARE));
        let folder = world.folders.get_mut(&(1, SPARE)).unwrap();
        folder.doubtful_takeover = std::mem::take(&mut folder.takeover);
        world.cut_if(is_cut, [(1, LISTED), (1, SPARE)]);
        for machine in [LISTED, SPARE] {
            world.start((1, machine));
            sleep(3 * DRAIN).await;
        }
        assert_eq!(world.role_names(1), ["spare", "member"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_starts_out_of_the_members_reach_becomes_a_spare_and_never_says_member() {
    for (mut world, member, starter) in
        [(failed_over().await, SPARE, LISTED), (settled(3).await, LISTED, 1)]
    {
        world.cut_if(true, [(1, member), (1, starter)]);
        world.start((1, starter));
        let role = |machine| world.directory((1, machine)).unwrap().summary().role.to_string();
        for _ in 0..2000 {
            assert!(role(starter) != "member" && role(member) == "member");
            sleep(ms(5)).await;
        }
        assert_eq!(role(starter), "spare");
    }
}

#[tokio::test(start_paused = true)]
async fn one_liar_that_answers_first_is_not_most_voters() {
    let mut world = settled(4).await;
    world.network.lock().liars.insert(key(0));
    let mut lies_heard = 0;
    for _ in 0..40 {
        world.start((1, LISTED));
        sleep(2 * DRAIN).await;
        let later = world.directory((1, LISTED)).unwrap().later_takeover();
        assert_eq!(later.and_then(|it| it.address), None);
        lies_heard += usize::from(later.is_some());
    }
    assert!(lies_heard > 0);
}

#[tokio::test(start_paused = true)]
async fn the_only_voter_that_answers_is_most_voters_once_the_others_have_had_their_time() {
    let mut world = failed_over().await;
    world.stop((1, SPARE));
    world.stop((2, LISTED));
    world.start((1, LISTED));
    sleep(3 * DRAIN).await;
    let later = world.directory((1, LISTED)).unwrap().later_takeover();
    assert_eq!(later.and_then(|it| it.address), Some(address((1, SPARE))));
}

#[tokio::test(start_paused = true)]
async fn a_member_that_was_paused_through_a_takeover_knows_that_it_stands_in() {
    for members in [2, 4, 12] {
        let mut world = settled(members).await;
        world.network.lock().hung.insert(address((1, LISTED)));
        world.start((1, SPARE));
        world.take_over((1, SPARE));
        sleep(DRAIN).await;
        world.stop((1, SPARE));
        world.network.lock().hung.clear();
        sleep(3 * DRAIN).await;
        let later = world.directory((1, LISTED)).unwrap().later_takeover();
        assert_eq!(later.and_then(|it| it.address), Some(address((1, SPARE))), "{members}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_member_gives_way_within_five_seconds_of_reaching_the_new_one() {
    for (wait_ms, restarts) in (0..4000).step_by(250).flat_map(|it| [(it, false), (it, true)]) {
        let mut world = settled(3).await;
        world.start((1, SPARE));
        world.take_over((1, LISTED));
        sleep(DRAIN).await;
        world.network.lock().far_side.insert(address((1, LISTED)));
        world.take_over((1, SPARE));
        sleep(DRAIN).await;
        if restarts {
            world.start((1, SPARE));
        }
        sleep(DRAIN + ms(wait_ms)).await;
        assert_eq!(world.role_names(1), ["member", "member"]);
        let cuts = [0, 2].map(|peer| [(1, LISTED), (peer, LISTED)].map(address));
        world.network.lock().cut_pairs.extend(cuts);
        world.network.lock().far_side.clear();
        sleep(ms(5000)).await;
        assert_eq!(world.role_names(1), ["spare", "member"]);
    }
}

/// What a node on `machine` says in a call.
fn call(role: Role, machine: Machine) -> Greeting {
    Greeting {
        instance: 0,
        role,
        member: key(machine.0).0,
        port: 1,
        slot: 0,
        stakes: 0,
        sees_you_at: address(machine).ip(),
        knows_you_at: None,
        moves: Vec::new(),
        postscript: Some(Postscript { ip: None, is_probe: false, spares: Vec::new() }),
        credentials: None,
    }
}

#[tokio::test(start_paused = true)]
async fn a_claim_that_failed_does_not_delay_a_takeover() {
    let mut world = settled(3).await;
    world.start((1, SPARE));
    world.stop((1, LISTED));
    // As when the primary calls out from a second address.
    for peer in [(0, LISTED), (2, LISTED)] {
        let ends = Ends { local: address(peer).ip(), remote: address((1, 8)).ip() };
        let claim = call(Role::Member { takeover: 0 }, (1, 8));
        world.greeter(peer).unwrap().answer(key(1), ends, claim).await.unwrap();
    }
    world.take_over((1, SPARE));
    sleep(ms(2000)).await;
    assert_eq!([0, 2].map(|peer| world.looks_at((peer, LISTED), 1)), [address((1, SPARE)); 2]);
}

#[tokio::test(start_paused = true)]
async fn a_stranger_that_poses_as_a_spare_does_not_keep_the_real_one_from_its_primary() {
    let mut world = settled(2).await;
    world.start((1, SPARE));
    let (guide, ip) = (world.greeter((0, LISTED)).unwrap(), address((9, 9)).ip());
    let call = call(Role::Spare, (1, 9));
    tokio::spawn(async move {
        loop {
            let (guide, call, ends) = (guide.clone(), call.clone(), Ends { local: ip, remote: ip });
            tokio::spawn(async move { guide.answer(PublicKey([9; 32]), ends, call).await });
            sleep(ms(1)).await;
        }
    });
    for (old, new) in [(LISTED, 1), (1, 2)] {
        world.stop((1, old));
        world.start((1, new));
        sleep(ms(2000)).await;
        assert_eq!(world.looks_at((1, SPARE), 1), address((1, new)));
    }
}

#[tokio::test(start_paused = true)]
async fn of_two_nodes_that_start_together_one_becomes_the_member() {
    for seed in 0..100 {
        let mut world = World::new(3 + seed as u16 % 3, 20, StdRng::seed_from_u64(seed));
        world.stop((1, LISTED));
        [1, 2].into_iter().for_each(|machine| world.start((1, machine)));
        sleep(2 * DRAIN).await;
        let mut roles = world.role_names(1);
        roles.sort();
        assert_eq!(roles, ["member", "spare"], "seed {seed}");
        (0..5).flat_map(|it| [(it, LISTED), (it, 1), (it, 2)]).for_each(|it| world.stop(it));
    }
}
