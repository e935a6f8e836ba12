//! The program that embeds a node, as a validator does, and the supervisor that starts it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelway_node::settings::{Size, TipSource};
use keelway_node::{Host, Node, NodeError, NodeHandle, Settings};
use keelway_peers::{Peer, PeerList};
use keelway_testnet::CHAIN_VERSION;
use keelway_types::Rules;
use tokio::time::sleep;

use crate::disk::data_dir;
use crate::scenario::{ENTRYPOINTS, Role, Source, address, listed_address};
use crate::world::{Life, NodeState, fail, scenario, trace, world};
use crate::{callers, consumers, leaders, os, readiness};

/// How often hosts and the supervisor look for something to do.
pub const POLL: Duration = Duration::from_millis(100);
const START_RETRY: Duration = Duration::from_secs(1);
const ROOT_LAG: Duration = Duration::from_secs(3);
const PEER_LIST: &str = "peers";

pub fn write_peer_list() {
    let peer =
        |member| Peer::new(scenario().seed.identity(member).public(), listed_address(member), 1);
    let list = PeerList::new((0..scenario().members).chain(scenario().liar()).map(peer).collect())
        .expect("it is valid");
    list.write_file(PEER_LIST.as_ref()).expect("it can be written");
}

/// Starts the node whenever it is not running and no fault has it down.
pub async fn supervise(node: usize) {
    loop {
        {
            let state = &mut world().nodes[node];
            if state.is_running() && state.life().has_stopped {
                kill(state, node, false);
            }
            if !state.is_running() && !scenario().faults.iter().any(|it| it.keeps_down(node)) {
                state.holdings.snapshot.get_or_insert(scenario().tip());
                state.lives.push(Life {
                    process: os::Process::spawn(node, move || main(node)),
                    began: os::now(),
                    ended: None,
                    caught_up: None,
                    unready: Some("it is starting".into()),
                    role: String::new(),
                    met_all_at: None,
                    seen_seq: 0,
                    must_stop: false,
                    has_stopped: false,
                });
            }
        }
        sleep(POLL.mul_f64(rand::random_range(0.5..1.5))).await;
    }
}

pub fn kill(state: &mut NodeState, node: usize, cuts_power: bool) {
    if state.is_running() {
        trace(format_args!("the process of node {node} ends"));
        let life = state.life();
        life.ended = Some(os::now());
        if cuts_power { life.process.cut_power() } else { life.process.kill() }
    }
    if cuts_power {
        state.drive.log.power_loss();
        state.consumers.note_power_cut();
    } else {
        state.drive.log.kill();
    }
}

/// The number of the key with which the node starts.
fn key_of(node: usize) -> usize {
    world().places.iter().position(|&holder| holder == node).unwrap_or(node)
}

fn settings(node: usize) -> Settings {
    let (scenario, key) = (scenario(), |node| scenario().seed.identity(node).public());
    let mut settings = Settings {
        listen: address(node),
        data_dir: data_dir(node),
        owners: Some(scenario.workers),
        log_limit: Size::mib(match scenario.slow_follower {
            _ if scenario.small_log == Some(node) => 1,
            Some(_) => 512,
            None => 64,
        }),
        window_behind: scenario.slots_in(scenario.window_behind) as u32,
        // The checks know a lie only by these rules. Other seeds with an RPC run under Solana's.
        rules: scenario.has_lying_leaders.then_some(Rules::Keelway),
        ..Settings::default()
    };
    if let Role::Observer { upstreams } = &scenario.roles[node] {
        let named = |&it: &usize| format!("{}@{}", key(it), address(it)).parse();
        settings.upstream = upstreams.iter().flat_map(named).collect();
        if !scenario.observers_use_clock {
            // Until its upstream tells it of the seats, it counts a full block for each slot of its window.
            settings.memory_limit.0 *= scenario.seats.count;
            return settings;
        }
    }
    let slot_ms = scenario.slot_time.as_millis().to_string();
    settings.slot_ms = vec![slot_ms.parse().expect("it is valid")];
    if scenario.seats.count > 1 {
        settings.proposers = vec![scenario.seats.count.to_string().parse().expect("it is valid")];
    }

    settings.rpc =
        scenario.rpcs().flat_map(|it| format!("http://{}", address(it)).parse()).collect();
    if settings.rpc.is_empty() {
        settings.chain_version = CHAIN_VERSION;
        settings.genesis_unix_ms = scenario.genesis_unix().as_millis() as u64;
    }
    if !settings.upstream.is_empty() {
        return settings;
    }
    settings.observers =
        scenario.roles.iter().filter(|it| matches!(it, Role::Observer { .. })).count();
    if scenario.source == Source::HostAndEpochs {
        settings.tip = TipSource::Host;
    }
    match scenario.joins_by_entrypoint {
        true => settings.entrypoint = ENTRYPOINTS.map(listed_address).collect(),
        false => settings.peers = Some(PEER_LIST.into()),
    }
    match key_of(node) {
        0 => settings.spares.extend(scenario.spares().map(key)),
        own if scenario.spares().contains(&own) => {
            // It feeds the others if it takes over.
            settings.spares.extend(scenario.spares().filter(|&other| other != own).map(key));
            settings.primary = Some(key(0));
        }
        _ => {}
    }
    settings
}

fn start(node: usize) -> Result<Node, NodeError> {
    let drive = world().nodes[node].drive.clone();
    let mut host = Host { disk: Some(Arc::new(drive)), ..Host::default() };
    if !matches!(scenario().roles[node], Role::Observer { .. }) {
        host.signer = Some(Arc::new(scenario().seed.identity(key_of(node))));
        if scenario().source == Source::ClockAndSchedule {
            let chain = world().chain.clone();
            host.schedule = Some(chain.schedule(chain.slots.start..=chain.slots.end - 1));
        }
    }
    Node::start_with(settings(node), host)
}

fn main(index: usize) {
    let troubles = world().nodes[index].drive.troubles.clone();
    let has_bad_disk = || troubles.read_errors.load(Relaxed) > 0;
    let was_bad = has_bad_disk();
    match start(index) {
        Ok(node) => {
            let runtime = crate::run::runtime();
            runtime.block_on(serve(node.handle(), index));
            let may_fail = has_bad_disk();
            drop(runtime);
            match node.stop() {
                Err(error) if !may_fail => fail(format_args!("the node has failed: {error}")),
                outcome => trace(format_args!("stopped: {outcome:?}")),
            }
        }
        // A first start needs its RPC or upstream.
        Err(error)
            if was_bad || has_bad_disk() || matches!(error, NodeError::NoChainVersion(_)) =>
        {
            trace(format_args!("the start failed: {error}"));
            world().nodes[index].life().unready = Some(format!("its start failed: {error}"));
            std::thread::sleep(START_RETRY);
        }
        Err(error) => fail(format_args!("the start failed: {error}")),
    }
    world().nodes[index].life().has_stopped = true;
}

/// Runs until the node fails, or must stop.
async fn serve(node: NodeHandle, index: usize) {
    if !matches!(scenario().roles[index], Role::Observer { .. }) {
        tokio::spawn(tell_of_chain(node.clone(), index));
        tokio::spawn(leaders::lead(node.clone(), index));
    }
    if scenario().hosts_set_roots && scenario().small_log != Some(index) {
        tokio::spawn(set_roots(node.clone(), index));
    }
    tokio::spawn(readiness::watch(node.clone(), index));
    tokio::spawn(consumers::note_holdings(node.clone(), index));
    tokio::spawn(consumers::subscribe(node.clone(), index));
    tokio::spawn(consumers::follow(node.clone(), index));
    tokio::spawn(callers::call(node.clone(), index));
    while !node.is_stopping() && !world().nodes[index].life().must_stop {
        sleep(POLL).await;
        if world().nodes[index].must_take_over {
            take_over(&node, index);
        }
        if world().nodes[index].must_follow_slowly {
            consumers::follow_slowly(&node, index).await;
            world().nodes[index].must_follow_slowly = false;
        }
    }
}

fn take_over(node: &NodeHandle, index: usize) {
    // The call may switch the key and then be killed, so the host first notes what it is about to do.
    let is_caught_up = world().nodes[index].life().caught_up.is_some();
    if is_caught_up {
        world().places[0] = index;
        world().taken_over_at = Some(os::now());
        world().nodes[index].must_take_over = false;
        match node.force_identity(Arc::new(scenario().seed.identity(0))) {
            Ok(_) | Err(NodeError::TakeoverNotStored { .. }) => world().count("takeovers"),
            Err(error) => fail(format_args!("the takeover failed: {error}")),
        }
    }
}

/// The root is the newest block that the follower has had for a while.
async fn set_roots(node: NodeHandle, index: usize) {
    loop {
        sleep(ROOT_LAG).await;
        let (old_below, node) = (scenario().tip() - scenario().slots_in(ROOT_LAG), node.clone());
        let root = {
            let world = world();
            let is_had = |&slot: &u64| world.nodes[index].consumers.followed.has_block_in(slot);
            world.honest_blocks().filter(is_had).rfind(|&slot| slot < old_below)
        };
        if root.is_some()
            && let Ok(Err(refusal)) = tokio::task::spawn_blocking(move || node.set_root(root)).await
        {
            consumers::accept_refusal("SetRoot", index, refusal).await;
        }
    }
}

/// Sets the tip and the epochs, where the scenario leaves those to the host.
async fn tell_of_chain(node: NodeHandle, index: usize) {
    let (scenario, mut told_below) = (scenario(), world().knows_leaders_from(index));
    if !matches!(scenario.source, Source::ClockAndEpochs | Source::HostAndEpochs) {
        return;
    }
    loop {
        if scenario.source == Source::HostAndEpochs {
            node.set_tip(Some(scenario.tip()));
        }
        // A validator knows the epochs since its snapshot, and the next one.
        let epoch = scenario.epoch_of(told_below);
        if epoch.start <= scenario.epoch_of(scenario.tip()).end {
            told_below = epoch.end;
            let epoch = leaders::epoch(epoch);
            if let Err(refusal) = node.set_epoch(epoch) {
                fail(format_args!("an epoch was refused: {refusal}"));
            }
        } else {
            scenario.next_round().await;
        }
    }
}
