//! One module for each subcommand. An error means bad usage or input, and exit code 2, unless a node is away.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;

mod bench;
mod burst;
mod chain;
mod completions;
mod control;
mod delegate;
mod doctor;
mod fetch;
mod findings;
mod follow;
mod history;
mod init;
mod log;
mod log_room;
#[cfg(test)]
mod manual_page;
mod new_chain;
mod node;
mod peers;
mod playback;
mod proof;
mod replay;
mod run;
mod schedule;
mod slot;
mod status;
mod submit;
mod tail;
mod testnet;
mod units;
mod wait_restart;
mod whole_file;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a node
    Run(run::Args),
    /// Write a commented config and a key for a new node
    Init(init::Args),
    /// Start a chain of your own, which needs no RPC
    Chain(new_chain::Args),
    /// Check this machine and config, and print the fix for each problem
    Doctor(doctor::Args),
    /// Show what a running node is doing, and print the fix for each problem
    Status(status::Args),
    /// Wait until the node can be restarted without missing a slot that it leads
    WaitRestart(wait_restart::Args),
    /// Make a running node read its config, schedules, peer list and delegation again
    Reload(control::ReloadArgs),
    /// Switch a running node to another key, to fail over or to rotate a key
    SetIdentity(control::SetIdentityArgs),
    /// Sign a delegation, so that a node can act for a validator without holding the validator's key
    Delegate(delegate::Args),
    /// Check a leader schedule and save it
    Schedule(schedule::Args),
    /// Make a peer list
    Peers(peers::Args),
    /// Print blocks as they arrive, with any missing ancestors, as a validator would get them
    Follow(follow::Args),
    /// Sign a file and broadcast it as the block of a slot that your key leads
    Submit(submit::Args),
    /// Print the events in a running node's log, and then each new event
    Tail(tail::Args),
    /// Get a block by slot and id, from the log or from peers
    Fetch(fetch::Args),
    /// Get the blocks of a range of slots, oldest first, from the log and from peers
    History(history::Args),
    /// Explain what happened to one slot
    Slot(slot::Args),
    /// Check or reset a data folder
    Log(log::Args),
    /// Process a packet capture as a node would, and write out its blocks
    Replay(replay::Args),
    /// Check a proof that a leader signed conflicting fragments
    Proof(proof::Args),
    /// Time parts of the node
    Bench(bench::Args),
    /// Run a test cluster with leaders and hostile senders, and check every byte that it delivers
    Testnet(testnet::Args),
    /// Print shell completions
    Completions(completions::Args),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Run(args) => run::run(args),
            Self::Init(args) => init::run(args),
            Self::Chain(args) => new_chain::run(args),
            Self::Doctor(args) => doctor::run(args),
            Self::Status(args) => status::run(args),
            Self::WaitRestart(args) => wait_restart::run(args),
            Self::Reload(args) => control::reload(args),
            Self::SetIdentity(args) => control::set_identity(args),
            Self::Delegate(args) => delegate::run(args),
            Self::Schedule(args) => schedule::run(args),
            Self::Peers(args) => peers::run(args),
            Self::Follow(args) => follow::run(args),
            Self::Submit(args) => submit::run(args),
            Self::Tail(args) => tail::run(args),
            Self::Fetch(args) => fetch::run(args),
            Self::History(args) => history::run(args),
            Self::Slot(args) => slot::run(args),
            Self::Log(args) => log::run(args),
            Self::Replay(args) => replay::run(args),
            Self::Proof(args) => proof::run(args),
            Self::Bench(args) => bench::run(args),
            Self::Testnet(args) => testnet::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}

/// A line on standard error, which may be closed.
pub fn warn(text: impl Display) {
    _ = writeln!(io::stderr(), "keelway: {text}");
}

/// A line on standard output.
fn say(text: impl Display) -> io::Result<()> {
    writeln!(io::stdout(), "{text}")
}

/// Exit code 0 if a check passed, and 1 if not.
fn verdict(passed: bool) -> ExitCode {
    ExitCode::from(u8::from(!passed))
}

/// A path as one word of a command that the user is told to paste into a shell.
fn quoted(path: &Path) -> String {
    let text = path.to_string_lossy();
    shlex::try_quote(&text).map_or_else(|_| format!("{path:?}"), Into::into)
}
