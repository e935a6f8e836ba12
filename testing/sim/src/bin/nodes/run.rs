//! One run: a storm of faults, and then a calm in which every node must recover.

use std::io;
use std::time::Duration;

use rand::Rng;
use tokio::runtime::Runtime;
use tokio::time::sleep;

use crate::host::{self, POLL};
use crate::scenario::{OUTSIDE, STORM, Scenario};
use crate::world::{self, World, fail, scenario, trace, world};
use crate::{leaders, liar, os, rpc};

/// Within this time of the last fault's end, every node is ready and every consumer has every block.
const RECOVERY: Duration = Duration::from_secs(60);
/// That includes so many blocks which are signed once all nodes are ready.
const CALM_BLOCKS: usize = 8;
/// Those get this long, even if the last node is ready only just in time.
const CALM_TIME: Duration = Duration::from_secs(5);
/// A slot's timer stands still while its node is cut off. So once all are ready, a `gap` may take a window's
/// length and this.
const GAP_PAST_WINDOW: Duration = Duration::from_millis(2500);
const STOP_TIME: Duration = Duration::from_secs(5);
const SLOW_FOLLOWER_TIME: Duration = Duration::from_secs(60);

pub fn runtime() -> Runtime {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_io().enable_time().build().expect("it needs only an epoll")
}

/// Passes the nodes' log lines to the trace. They are made in every run, so that tracing changes none.
struct LogLines;

impl io::Write for LogLines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        trace(String::from_utf8_lossy(line));
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Ends the process, with a hash of the run and its counts, or with the promise that broke.
pub fn run(scenario: Scenario, traces: bool) -> ! {
    os::boot(scenario.seed, OUTSIDE);
    std::panic::set_hook(Box::new(|panic| {
        println!("{}", panic.to_string().replace('\n', " "));
        std::process::exit(1)
    }));
    // This thread's hashers may have drawn real random numbers already.
    let simulation = std::thread::spawn(move || {
        world::create(scenario, traces);
        tracing_subscriber::fmt()
            .without_time()
            .with_ansi(false)
            .with_target(false)
            .with_writer(|| LogLines)
            .init();
        runtime().block_on(storm_and_calm());
    });
    _ = simulation.join();
    let (turns, hash) = os::trace();
    trace(format_args!("the run's hash is {hash:016x}"));
    println!("{hash:016x}\n{turns} turns of threads\n{} seconds simulated", os::now().as_secs());
    world().counts.iter().for_each(|(what, count)| println!("{count} {what}"));
    std::process::exit(0)
}

async fn storm_and_calm() {
    let (scenario, nodes) = (scenario(), 0..scenario().roles.len());
    let machines = nodes.clone().chain(scenario.rpcs()).chain(scenario.liar()).chain([OUTSIDE]);
    let rng = &mut scenario.seed.rng("delays", 0);
    for (from, to) in machines.clone().flat_map(|from| machines.clone().map(move |to| (from, to))) {
        let delay = scenario.delay.mul_f64(rng.random_range(0.2..1.0));
        os::change_link(from, to, |link| link.delay = delay);
    }
    for machine in scenario.rpcs() {
        os::Process::spawn(machine, move || {
            runtime().block_on(rpc::serve(machine)).expect("it listens")
        });
    }
    if let Some(machine) = scenario.liar() {
        os::Process::spawn(machine, || runtime().block_on(liar::serve()).expect("it listens"));
    }
    host::write_peer_list();
    scenario.faults.iter().for_each(|fault| _ = tokio::spawn(fault.inflict()));
    let supervisors = Vec::from_iter(nodes.map(|node| tokio::spawn(host::supervise(node))));
    tokio::spawn(leaders::lie());
    sleep(STORM + POLL).await;

    let deadline = STORM + RECOVERY;
    until(deadline, all_ready).await;
    let calm_from = scenario.tip();
    let gaps_due = deadline.max(os::now() + scenario.window_behind + GAP_PAST_WINDOW);
    let deadline = deadline.max(os::now() + CALM_TIME);
    let last_owed = until(deadline, |world| {
        let mut calm = world.honest_blocks().filter(|&slot| slot > calm_from);
        calm.nth(CALM_BLOCKS - 1).ok_or_else(|| "the leaders sign no blocks".into())
    })
    .await;
    until(deadline, |world| {
        all_ready(world)?;
        have_true_roles(world)?;
        (0..world.nodes.len()).try_for_each(|node| has_all(world, node, calm_from..=last_owed))
    })
    .await;
    until(gaps_due, |world| (0..world.nodes.len()).try_for_each(|node| has_no_hole(world, node)))
        .await;

    if scenario.slow_follower.is_some() {
        world().nodes[0].must_follow_slowly = true;
        let is_done = |world: &mut World| {
            require(!world.nodes[0].must_follow_slowly, || "the slow follower hangs".into())
        };
        until(os::now() + SLOW_FOLLOWER_TIME, is_done).await;
    }
    supervisors.iter().for_each(|supervisor| supervisor.abort());
    world().nodes.iter_mut().for_each(|node| node.life().must_stop = true);
    until(os::now() + STOP_TIME, |world| {
        let running = world.nodes.iter_mut().position(|node| !node.life().has_stopped);
        running.map_or(Ok(()), |node| Err(format!("node {node} does not stop")))
    })
    .await;
}

async fn until<T>(deadline: Duration, holds: impl Fn(&mut World) -> Result<T, String>) -> T {
    loop {
        let outcome = holds(&mut world());
        match outcome {
            Ok(result) => return result,
            Err(why) if os::now() > deadline => fail(why),
            Err(_) => sleep(POLL).await,
        }
    }
}

fn require(holds: bool, otherwise: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(otherwise()) }
}

fn all_ready(world: &mut World) -> Result<(), String> {
    world.nodes.iter_mut().enumerate().try_for_each(|(index, node)| {
        require(node.is_running() && !node.life().must_stop, || format!("node {index} is down"))?;
        node.life()
            .unready
            .as_ref()
            .map_or(Ok(()), |why| Err(format!("node {index} is not ready: {why}")))
    })
}

fn have_true_roles(world: &mut World) -> Result<(), String> {
    (0..scenario().members).chain(scenario().spares()).try_for_each(|node| {
        let due = if world.places.contains(&node) { "member" } else { "spare" };
        let role = &world.nodes[node].life().role;
        require(role == due, || format!("node {node} calls itself {role:?}, but is a {due}"))
    })
}

/// The node's log and both its streams have the `calm` blocks, and each earlier one that its sources hold.
fn has_all(world: &World, node: usize, calm: std::ops::RangeInclusive<u64>) -> Result<(), String> {
    let (state, sources) = (&world.nodes[node], world.sources_of(node));
    let holds = |node, slot| world.has_held(node, slot, Duration::MAX);
    let is_to_be_had = |slot| {
        slot >= world.knows_leaders_from(node) && sources.iter().any(|&source| holds(source, slot))
    };
    let (events, followed) = (&state.consumers.events, &state.consumers.followed);
    let is_small = scenario().small_log == Some(node);
    let owed_from = owed_from(world, node);
    for slot in world.honest_blocks().take_while(|slot| slot <= calm.end()) {
        if holds(node, slot) || (is_small && slot > *calm.start()) {
            require(followed.has_block_in(slot), || {
                format!("the follower of node {node} never gets block {slot}")
            })?;
            let has_it = events.has_block(slot) || events.has_late(slot);
            require(has_it, || format!("the subscriber of node {node} never gets block {slot}"))?;
        } else {
            let is_owed = slot > *calm.start() || (slot >= owed_from && is_to_be_had(slot));
            require(!is_owed, || format!("node {node} never gets block {slot}"))?;
        }
    }
    if let Some((slot, _)) =
        followed.missing_parents(&world.chain).find(|&(slot, _)| is_to_be_had(slot))
    {
        return Err(format!("the follower of node {node} never gets the ancestor in slot {slot}"));
    }
    Ok(())
}

/// What a small log misses, or trims unread, is left to History and to the search for ancestors.
fn owed_from(world: &World, node: usize) -> u64 {
    match scenario().small_log == Some(node) {
        true => u64::MAX,
        false => world.nodes[node].holdings.owed_from.unwrap_or(0),
    }
}

/// Each ancestor of a block that the node's subscriber got has ended for it.
fn has_no_hole(world: &World, node: usize) -> Result<(), String> {
    let holes = world.nodes[node].consumers.events.holes(&world.chain);
    match holes.into_iter().find(|&slot| slot >= owed_from(world, node)) {
        Some(slot) => Err(format!(
            "the subscriber of node {node} is never told of the ancestor in slot {slot}"
        )),
        None => Ok(()),
    }
}
