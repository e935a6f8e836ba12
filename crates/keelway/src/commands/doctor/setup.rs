//! Checks of the config and of the files and ports that it names.

use std::fs;
use std::io;
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use keelway_client::Client;
use keelway_client::proto::ScheduleStatus;
use keelway_epochs::Epochs;
use keelway_node::{
    NodeError, NodeStatus, Settings, SettingsArgs, load_schedule, settings::TipSource,
};
use keelway_peers::PeerList;
use keelway_signature::{Keypair, PublicKey};
use tokio::time::timeout;

use crate::commands::findings::{self, Finding};
use crate::commands::{quoted, run, units};

const STATUS_PATIENCE: Duration = Duration::from_secs(3);
const OWN_PATHS_FIX: &str = "give each node its own data-dir and api-socket";

pub fn config(args: &SettingsArgs, missing: &[&str]) -> Finding {
    let file = args.config().map(|path| path.display().to_string());
    match (args.load().and_then(|it| it.check_credentials()), file) {
        (Ok(_), file) => Finding::ok("config", file.unwrap_or("from flags".into())),
        (Err(error), _) if missing.is_empty() => Finding::fail("config", error, "change it"),
        (Err(_), Some(file)) => {
            let names = missing.join(", ");
            Finding::fail("config", format!("not set: {names}"), format!("set {names} in {file}"))
        }
        (Err(_), None) => Finding::warn(
            "config",
            format!("not set: {}; checks that need them are left out", missing.join(", ")),
            "pass --config FILE; `keelway init` writes one",
        ),
    }
}

/// The settings' own ranges, and what this process is allowed. Neither needs a required setting.
pub fn limits(settings: &Settings) -> Finding {
    let with_folder = Settings { data_dir: "any".into(), ..settings.clone() };
    if let Err(error) = with_folder.validate().and_then(|()| settings.check_machine()) {
        return Finding::fail("limits", error, "change it");
    }
    match run::limits::check(&with_folder, run::limits::open_files()) {
        Ok(()) => Finding::ok("limits", "this process may use enough files and memory"),
        Err(error) => Finding::fail("limits", error, "raise it wherever the node is started"),
    }
}

pub fn schedule(settings: &Settings, epochs: &Epochs) -> Finding {
    let schedule = match load_schedule(&settings.schedule) {
        Ok(filed) => epochs.leaders().corrected_by(&filed),
        Err(error) => return Finding::fail("schedule", error, findings::SCHEDULE_FIX),
    };
    let (Some(first_slot), Some(last_slot)) = (schedule.first_slot(), schedule.last_slot()) else {
        if settings.rotation.iter().any(|it| it.stake > 0) {
            return Finding::ok("schedule", "the keys of `rotation` lead in turn");
        } else if settings.is_told_of_chain() {
            return Finding::ok(
                "schedule",
                "the node will ask the RPC or upstream; `keelway status` shows how that goes",
            );
        }
        return Finding::warn("schedule", "no leader is known yet", findings::NO_SCHEDULE_FIX);
    };
    if settings.tip == TipSource::Host || !settings.has_clock() {
        return Finding::ok("schedule", format!("slots {first_slot} to {last_slot}"));
    }
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    if let Some(wait) = Duration::from_millis(settings.genesis_unix_ms).checked_sub(now) {
        let detail = format!("by this clock, slot 0 starts in {}", units::span(wait));
        let fix = "unless the chain is yet to start, correct genesis-unix-ms or the clock";
        return Finding::warn("schedule", detail, fix);
    }
    let timing = epochs.timing(&settings.slot_timing());
    let tip = timing.slot_at(now - Duration::from_millis(settings.genesis_unix_ms));
    let slots_left = schedule.slots_left(tip);
    findings::schedule(&ScheduleStatus { first_slot, last_slot, slots_left }, tip, &timing)
}

pub fn identity_and_peers(settings: &Settings) -> Vec<Finding> {
    let (identity, public) = settings.identity.as_deref().map(identity).unzip();
    let delegation = public.flatten().and_then(|key| super::delegation::check(key, settings));
    let member = public.flatten().map(|key| super::delegation::identity_of(key, settings));
    let peers = settings.peers.as_deref().map(|path| peers(path, member, settings));
    let entrypoint = (!settings.entrypoint.is_empty()).then(|| entrypoint(settings));
    identity.into_iter().chain(delegation).chain(peers).chain(entrypoint).collect()
}

/// Membership goes by stake, which schedule files don't give.
pub fn stakes(settings: &Settings, epochs: &Epochs) -> Option<Finding> {
    let joins =
        !settings.entrypoint.is_empty() && !settings.is_observer(settings.identity.is_some());
    let has_source = !settings.rpc.is_empty()
        || settings.tip == TipSource::Host
        || epochs.iter().next().is_some();
    (joins && !has_source && !settings.schedule.is_empty()).then(|| {
        let detail = "schedule files have no stakes, and the node can't join without those";
        let fix = "set rpc, have the host call SetEpoch, or use a peer list in place of entrypoint";
        Finding::fail("stakes", detail, fix)
    })
}

/// A running node knows best why it has not joined. Otherwise it only tries the TCP ports.
fn entrypoint(settings: &Settings) -> Finding {
    let is_observer = settings.is_observer(settings.identity.is_some());
    if settings.identity.is_none() && !is_observer {
        let fix = "set identity to your validator's keypair file";
        return Finding::fail("entrypoint", "joining needs an identity", fix);
    }
    if let Some(status) = status_of_running(settings) {
        let others = status.peers.unwrap_or_default().listed;
        let whom = if is_observer { "upstreams, as an observer" } else { "other members" };
        let joined = || Finding::ok("entrypoint", format!("joined, with {others} {whom}"));
        return findings::not_joined(&status).unwrap_or_else(joined);
    }
    let own = settings.advertise.unwrap_or(settings.listen);
    let is_own = |at: &SocketAddr| {
        let is_local = own.ip().is_unspecified() && UdpSocket::bind((at.ip(), 0)).is_ok();
        *at == own || at.port() == own.port() && is_local
    };
    let mut failure = String::new();
    for address in &settings.entrypoint {
        if is_own(address) {
            return Finding::ok(
                "entrypoint",
                format!("{address} is this node, so it may be the first"),
            );
        }
        match TcpStream::connect_timeout(address, STATUS_PATIENCE) {
            Ok(_) if is_observer => {
                return Finding::ok(
                    "entrypoint",
                    format!(
                        "{address} takes connections; this node will be an observer, and no member"
                    ),
                );
            }
            Ok(_) => return Finding::ok("entrypoint", format!("{address} takes connections")),
            Err(error) => failure = format!("{address} can't be reached: {error}"),
        }
    }
    let fix = "name a running member's address; a node that has joined before starts without it";
    Finding::warn("entrypoint", failure, fix)
}

fn identity(path: &Path) -> (Finding, Option<PublicKey>) {
    let public = match Keypair::read(path) {
        Ok(keypair) => keypair.public(),
        Err(error) => {
            let fix = "run as the node's user, and set identity to a Solana keypair file";
            return (Finding::fail("identity", error, fix), None);
        }
    };
    let finding = match fs::metadata(path) {
        Ok(file) if file.permissions().mode() & 0o077 != 0 => Finding::warn(
            "identity",
            format!("other users have access to {}", path.display()),
            format!("chmod 600 {}", quoted(path)),
        ),
        _ => Finding::ok("identity", public),
    };
    (finding, Some(public))
}

fn peers(path: &Path, identity: Option<PublicKey>, settings: &Settings) -> Finding {
    let list = match PeerList::from_file(path) {
        Ok(list) => list,
        Err(error) => {
            return Finding::fail("peers", error, "write one peer a line: IDENTITY IP:PORT STAKE");
        }
    };
    let Some(identity) = identity else {
        let fix = "set identity to a keypair file; `keelway init` makes one";
        return Finding::fail("peers", "a peer list needs an identity", fix);
    };
    let address = settings.advertise.unwrap_or(settings.listen);
    let Some(me) = list.find(&identity) else {
        if let Some(primary) = settings.primary.and_then(|primary| list.find(&primary)) {
            let detail =
                format!("a spare of {}, whose `spares` must name {identity}", primary.identity);
            return Finding::ok("peers", detail);
        }
        let host =
            if address.ip().is_unspecified() { "IP".into() } else { address.ip().to_string() };
        let line = format!("{identity} {host}:{} STAKE", address.port());
        let fix = format!(
            "check that identity names the right keypair file; for a new member, add `{line}` to {} on every node; for a spare, set primary",
            path.display()
        );
        return Finding::fail("peers", "this node is not in the list, so no peer serves it", fix);
    };
    let listed = me.address;
    if !me.is_at(address) {
        let detail = format!("the list has this node at {listed}, but it is at {address}");
        let fix = format!(
            "nothing, if it has moved: peers follow it; behind a NAT, set advertise = \"{listed}\""
        );
        return Finding::warn("peers", detail, fix);
    }
    Finding::ok("peers", format!("{} listed, this node at {listed}", list.peers().len()))
}

pub fn ports(settings: &Settings) -> Finding {
    if settings.is_socket_taken() {
        return running_node(settings);
    }
    match settings.check_vacancy(None) {
        Ok(()) => Finding::ok("ports", format!("{} is free", settings.listen)),
        Err(NodeError::Bind { setting, address, cause }) => unbindable(setting, address, cause),
        Err(error) => Finding::fail("ports", error, OWN_PATHS_FIX),
    }
}

pub fn needs(settings: &Settings) -> Option<Finding> {
    let error = settings.check_needs(settings.identity.is_some()).err()?;
    let fix = match error {
        NodeError::Bind { .. } => "add the route, or take the group out of join-group",
        NodeError::Settings(_) => "raise it to suit the slot lengths that the upstream gave",
        _ => "run as the node's user, and restore that file or delete it to get a new key",
    };
    Some(Finding::fail("start", error, fix))
}

pub fn status_of_running(settings: &Settings) -> Option<NodeStatus> {
    settings.is_socket_taken().then_some(())?;
    let ask =
        async { timeout(STATUS_PATIENCE, Client::new(settings.api_socket_path()).status()).await };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.ok()?.block_on(ask).ok()?.ok()
}

/// The node on the socket is taken for this config's if it has its key or its address.
fn running_node(settings: &Settings) -> Finding {
    let status = status_of_running(settings);
    let key = settings.identity.as_ref().and_then(|path| Keypair::read(path).ok());
    let key = key.map(|it| super::delegation::identity_of(it.public(), settings).to_string());
    let is_other = |it: &NodeStatus| {
        let has_address = settings.listen.port() == 0 || it.listen == settings.listen.to_string();
        !has_address && key.as_ref() != Some(&it.identity)
    };
    let Some(other) = status.filter(is_other) else {
        return Finding::ok("ports", "the node is running; see `keelway status`");
    };
    let socket = settings.api_socket_path();
    let detail = format!("a node at {} has the socket {}", other.listen, socket.display());
    let fix = format!("stop that node first, or {OWN_PATHS_FIX}");
    match key.is_some() && !other.identity.is_empty() {
        true => Finding::fail("ports", detail, fix),
        false => Finding::warn("ports", detail, fix),
    }
}

fn unbindable(setting: &str, address: SocketAddr, error: io::Error) -> Finding {
    let fix = match error.kind() {
        io::ErrorKind::AddrInUse => {
            let port = address.port();
            format!("change {setting}, or stop what `sudo ss -lnptu sport = :{port}` shows")
        }
        io::ErrorKind::PermissionDenied => format!("set {setting} to a port above 1023"),
        _ => format!("set {setting} to an address of this machine; `ip address` lists them"),
    };
    Finding::fail("ports", format!("can't bind {address}: {error}"), fix)
}
