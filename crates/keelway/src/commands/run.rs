//! `keelway run`: a node, plus what belongs to a process: signals, logs and the service manager.

mod addresses;
mod hung_start;
pub(super) mod limits;
mod outlet;
mod rights;
mod stderr;

use std::io::{IsTerminal, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_node::{Host, Keypair, Node, NodeError, NodeHandle, Rpc, Settings, SettingsArgs};
use sd_notify::NotifyState;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::backend::SignalDelivery;
use signal_hook::iterator::exfiltrator::SignalOnly;

use self::stderr::Stderr;

/// How soon a node's failure is noticed, and how long the last lines wait for a reader.
const PATIENCE: Duration = Duration::from_millis(250);

/// How long a start waits for an address or a port. Then it exits with code 1, and a service manager tries again.
const ADDRESS_WAIT: Duration = Duration::from_secs(30);

/// A first start asks its RPCs again after this many times [`PATIENCE`].
const RPC_PAUSES: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    settings: SettingsArgs,
    // It lets a chain start while many machines are off. It is off because a cut looks the same; turn it on
    // only if no silent member has newer blocks. See journal/unready-when-unsure.md.
    /// Be ready, and begin a chain, even if over a third of the members are silent. Use it only if no absent member has newer blocks, as when you found a cluster
    #[arg(long)]
    cold_start: bool,
    // It keeps a node ready on a halted chain whose other members lie. It is off because a stuck tip looks
    // the same, and is far likelier; turn it on only if you know that the chain has halted. See
    // journal/unready-when-unsure.md.
    /// Stay ready even if most of the other members' stake is ahead of a tip that stands still, or leaders sign slots outside the window. Use it only if the tip is right
    #[arg(long)]
    trust_own_tip: bool,
    /// The format of the messages on standard error
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// The least severe messages to print: error, warn, info or debug
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    log_level: tracing::Level,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let stderr = start_logging(args.log_format, args.log_level)?;
    // `main` would wait for a reader to print the error, and by now no signal could end that wait.
    let code = run_node(args, &stderr).unwrap_or_else(|error| {
        _ = (&*stderr).write_all(format!("keelway: {error:#}\n").as_bytes());
        ExitCode::from(crate::BAD_INPUT)
    });
    stderr.drain(PATIENCE);
    Ok(code)
}

fn run_node(args: Args, stderr: &Stderr) -> anyhow::Result<ExitCode> {
    let Args { settings: source, cold_start, trust_own_tip, .. } = args;
    // Before the start, so that a signal that comes during it is kept and not fatal.
    let (read, write) = UnixStream::pair()?;
    let mut signals =
        SignalDelivery::with_pipe(read, write, SignalOnly, [SIGHUP, SIGINT, SIGTERM])?;
    let watch = hung_start::Watch::begin()?;
    let settings = Settings { cold_start, trust_own_tip, ..source.load()? };
    let inherited = limits::open_files();
    limits::check(&settings, inherited)?;
    let mut pause_is_ended_by_stop = || {
        stderr.write_or_wait(Some(signals.get_read().as_fd()), PATIENCE);
        signals.pending().any(|signal| signal != SIGHUP)
    };
    let (since, mut named) = (Instant::now(), None);
    while let Some(missing @ (setting, address)) = addresses::first_missing(&settings) {
        let problem =
            format!("can't bind `{setting}` to {address}: this machine lacks that address");
        if since.elapsed() > ADDRESS_WAIT {
            tracing::error!("{problem}; `ip address` lists those that it has");
            return Ok(ExitCode::FAILURE);
        }
        if named.replace(missing) != Some(missing) {
            tracing::warn!("{problem}; waiting up to {ADDRESS_WAIT:?} for it");
        }
        if pause_is_ended_by_stop() {
            return Ok(ExitCode::SUCCESS);
        }
    }
    let key = settings.identity.as_ref().map(Keypair::read).transpose().map_err(NodeError::from)?;
    let host = Host {
        identity: key.map(Arc::new),
        settings: Some(Arc::new(move || source.load())),
        start_check: Some(Arc::new(move |new| {
            new.check_credentials().map_err(|it| it.to_string())?;
            limits::check(new, inherited).map_err(|it| it.to_string())
        })),
        rpcs: settings.rpc.iter().map_while(Rpc::new).collect(),
        owns_heap: true,
        ..Host::default()
    };
    let (mut has_warned, mut rpc_trouble) = (false, None);
    let node = loop {
        match Node::start_with(settings.clone(), host.clone()) {
            Err(error) if error.is_disk_full() => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::error!("the start waits for room: {error}");
                }
                if pause_is_ended_by_stop() {
                    return Ok(ExitCode::SUCCESS);
                }
            }
            Err(error @ NodeError::NoChainVersion(_)) => {
                let why = error.to_string();
                if rpc_trouble.replace(why.clone()).as_ref() != Some(&why) {
                    tracing::warn!("the first start waits, since {why}");
                }
                if (0..RPC_PAUSES).any(|_| pause_is_ended_by_stop()) {
                    return Ok(ExitCode::SUCCESS);
                }
            }
            Err(error)
                if error.lacks_route() || error.is_port_taken() && !settings.is_socket_taken() =>
            {
                if since.elapsed() > ADDRESS_WAIT {
                    let hint = if error.is_port_taken() {
                        "; `ss -lnptu` shows which program has it"
                    } else {
                        ""
                    };
                    tracing::error!("{error}{hint}");
                    return Ok(ExitCode::FAILURE);
                }
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!("{error}; waiting up to {ADDRESS_WAIT:?} for it");
                }
                if pause_is_ended_by_stop() {
                    return Ok(ExitCode::SUCCESS);
                }
            }
            Err(error) if error.is_disk_fault() => {
                tracing::error!("the start failed: {error}");
                return Ok(ExitCode::FAILURE);
            }
            started => break started?,
        }
    };
    drop(watch);
    if let Err(error) = rights::give_up(&settings) {
        tracing::warn!(%error, "can't give up the filter's capabilities");
    }
    notify(NotifyState::Ready);
    while !node.is_stopping() {
        stderr.write_or_wait(Some(signals.get_read().as_fd()), PATIENCE);
        signals.pending().for_each(|signal| obey(signal, &node));
    }
    Ok(match node.wait() {
        Ok(()) => {
            tracing::info!("stopped");
            ExitCode::SUCCESS
        }
        Err(failure) => {
            tracing::error!("stopped: {failure}");
            ExitCode::FAILURE
        }
    })
}

fn obey(signal: i32, node: &NodeHandle) {
    if signal != SIGHUP {
        notify(NotifyState::Stopping);
        node.request_stop();
    } else {
        node.request_reload();
    }
}

/// Does nothing unless a service manager has set `NOTIFY_SOCKET`.
fn notify(state: NotifyState) {
    if let Err(error) = sd_notify::notify(false, &[state]) {
        tracing::warn!(%error, "can't reach the service manager");
    }
}

fn start_logging(format: LogFormat, level: tracing::Level) -> std::io::Result<Arc<Stderr>> {
    let stderr = Arc::new(Stderr::new()?);
    let lines = tracing_subscriber::fmt()
        .with_writer(stderr.clone())
        .with_max_level(level)
        .with_target(false)
        // The library would report a closed standard error to standard error, and panic.
        .log_internal_errors(false);
    match format {
        LogFormat::Text => lines.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => lines.json().flatten_event(true).init(),
    }
    // The usual hook would wait for a reader, and the process would neither work nor end.
    let for_panics = stderr.clone();
    std::panic::set_hook(Box::new(move |panic| {
        tracing::error!(thread = std::thread::current().name(), "{panic}");
        for_panics.drain(PATIENCE);
    }));
    Ok(stderr)
}
