//! The `keelway` command. Each subcommand has a module in `commands`, with its arguments and its `run`.
//!
//! `keelway run` wraps [`keelway_node`] in a process, and adds the signals and the log lines that a library must leave
//! to its host. Commands that talk to a running node use [`keelway_client`], as any other program would.
//! An error goes up to `main`, which prints it and picks the exit code.

// They panic on a closed output.
#![deny(clippy::print_stdout, clippy::print_stderr)]

mod commands;

use std::io;
use std::process::ExitCode;

use clap::Parser;
use keelway_client::{Error, Refusal};
use keelway_kernels::CpuPath;

const BAD_INPUT: u8 = 2;
/// What a shell shows for a program that SIGPIPE ended, as in `keelway replay ... | head`.
const OUTPUT_CLOSED: u8 = 141;

#[derive(Parser)]
#[command(name = "keelway", version, about)]
#[command(
    after_help = "Exit codes: 0 for success, 1 if a check failed or the node is unavailable, 2 for bad usage or input."
)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    parse().and_then(run).unwrap_or_else(|error| {
        // Any other broken pipe comes with the name of its file.
        let outermost = error.chain().next().and_then(|error| error.downcast_ref::<io::Error>());
        if outermost.is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
            return ExitCode::from(OUTPUT_CLOSED);
        }
        commands::warn(format_args!("{error:#}"));
        match error.downcast_ref().is_some_and(is_the_nodes_trouble) {
            true => ExitCode::FAILURE,
            false => ExitCode::from(BAD_INPUT),
        }
    })
}

/// Whether a call was right, and failed for the state of its node.
fn is_the_nodes_trouble(error: &Error) -> bool {
    error.is_temporary()
        || matches!(error, Error::Refused(Refusal::TooOld { .. } | Refusal::DamagedLog(_)))
}

/// The parser quotes a word that it refuses, which may be a keypair in place of a public key, or
/// an RPC's URL with its secret.
fn parse() -> anyhow::Result<Cli> {
    Cli::try_parse().map_err(|error| {
        let said = error.to_string();
        let shown = keelway_signature::without_secrets(without_urls(&said));
        if shown == said || !error.use_stderr() || error.context().next().is_none() {
            error.exit();
        }
        anyhow::anyhow!("{}", shown.trim_start_matches("error: ").trim_end())
    })
}

fn run(cli: Cli) -> anyhow::Result<ExitCode> {
    // A write past `ulimit -f` then fails with an error, where the signal would kill without a word.
    signal_hook::flag::register(signal_hook::consts::SIGXFSZ, Default::default())?;
    CpuPath::from_env()?;
    keelway_stamps::start()?;
    cli.command.run()
}

/// Leaves only the scheme of each argument that is a URL.
fn without_urls(text: &str) -> String {
    let mut words = Vec::from_iter(std::env::args_os().map(|it| it.to_string_lossy().into_owned()));
    // One URL may begin with another.
    words.sort_by_key(|word| word.split_once("://").map(|it| std::cmp::Reverse(it.1.len())));
    words.iter().fold(text.into(), |text, word| match word.split_once("://") {
        Some((_, rest)) if !rest.is_empty() => text.replace(&format!("://{rest}"), "://..."),
        _ => text,
    })
}
