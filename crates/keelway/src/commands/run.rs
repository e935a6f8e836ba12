//! `keelway run`: a node, plus what belongs to a process: signals, logs and the service manager.

use std::io::IsTerminal;
use std::process::ExitCode;
use std::sync::Arc;

use keelway_node::{Host, Node, NodeHandle, SettingsArgs};
use sd_notify::NotifyState;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    settings: SettingsArgs,
    /// How log lines on standard error look
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// The least severe lines logged: error, warn, info or debug
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    log_level: tracing::Level,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    // Before the start, so that a signal that comes during it is kept and not fatal.
    let signals = Signals::new([SIGHUP, SIGINT, SIGTERM])?;
    start_logging(args.log_format, args.log_level);
    let settings = args.settings.load()?;
    keelway_node::trim_heaps_near(settings.memory_limit)?;
    let host = Host { settings: Some(Arc::new(move || args.settings.load())), ..Host::default() };
    let node = Node::start_with(settings, host)?;
    let handle = node.handle();
    std::thread::Builder::new().name("kw-signals".into()).spawn(move || obey(signals, &handle))?;
    notify(NotifyState::Ready);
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

fn obey(mut signals: Signals, node: &NodeHandle) {
    for signal in &mut signals {
        if signal != SIGHUP {
            notify(NotifyState::Stopping);
            node.request_stop();
        } else if let Err(error) = node.reload() {
            tracing::error!(error = error.to_string(), "the reload changed nothing");
        }
    }
}

/// Does nothing unless a service manager has set `NOTIFY_SOCKET`.
fn notify(state: NotifyState) {
    if let Err(error) = sd_notify::notify(false, &[state]) {
        tracing::warn!(%error, "can't reach the service manager");
    }
}

fn start_logging(format: LogFormat, level: tracing::Level) {
    let lines = tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        .with_max_level(level)
        .with_target(false)
        // Its report of a closed standard error would go there too, and panic.
        .log_internal_errors(false);
    match format {
        LogFormat::Text => lines.with_ansi(std::io::stderr().is_terminal()).init(),
        LogFormat::Json => lines.json().flatten_event(true).init(),
    }
}
