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
    /// Write a commented config and an identity key
    Init(init::Args),
    /// Start a chain of your own, which needs no RPC
    Chain(new_chain::Args),
    /// Check this machine and config, and print the fix for each problem
    Doctor(doctor::Args),
    /// Show what a running node is doing
    Status(status::Args),
    /// Wait for a gap between the node's own slots in which it can be restarted
    WaitRestart(wait_restart::Args),
    /// Have a running node read its config, schedules, peer list and delegation again
    Reload(control::ReloadArgs),
    /// Switch a running node's key; a listed key makes it that member
    SetIdentity(control::SetIdentityArgs),
    /// Let a node's own key act for a validator, whose key then stays elsewhere
    Delegate(delegate::Args),
    /// Check a leader schedule and save it
    Schedule(schedule::Args),
    /// Make a peer list
    Peers(peers::Args),
    /// Print every block from a slot on, and their ancestors, as a validator gets them
    Follow(follow::Args),
    /// Make a file the block of a slot that your key leads
    Submit(submit::Args),
    /// Print a running node's events as they come
    Tail(tail::Args),
    /// Get a block by slot and id, from the log or from peers
    Fetch(fetch::Args),
    /// Get the blocks of a range of slots, oldest first, from the log and from peers
    History(history::Args),
    /// Explain what became of one slot
    Slot(slot::Args),
    /// Check or reset a data folder
    Log(log::Args),
    /// Feed a capture through the pipeline and the log
    Replay(replay::Args),
    /// Check conflict proofs
    Proof(proof::Args),
    /// Time parts of the node
    Bench(bench::Args),
    /// Run real nodes against a leader and hostile senders, and check every byte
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
