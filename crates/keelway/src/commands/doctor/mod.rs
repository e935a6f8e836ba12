//! `keelway doctor`: checks a machine and a config, and gives the fix for each problem.
//!
//! It changes nothing and may run beside a node. A check that needs a setting which was not given
//! is left out. The exit code is 1 if any check fails; warnings don't count.

mod delegation;
mod disk;
mod duty;
mod filter;
mod gossip;
mod machine;
mod owner;
mod rpc;
mod service;
mod setup;

pub use machine::clock_error_bound;

use std::io::{self, Write};
use std::process::ExitCode;

use keelway_epochs::Epochs;
use keelway_node::{SettingsArgs, logged_chain_version};

use super::findings::{self, Finding};

#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object for each check
    #[arg(long)]
    json: bool,
    #[command(flatten, next_help_heading = "Settings, as for `keelway run`")]
    settings: SettingsArgs,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (settings, missing) = args.settings.load_partial()?;
    let given = |name| !missing.contains(&name);
    let mut passed = true;
    let mut report = |finding: Finding| -> io::Result<()> {
        passed &= finding.passed();
        match args.json {
            true => writeln!(io::stdout(), "{}", serde_json::json!(finding)),
            false => writeln!(io::stdout(), "{finding}"),
        }
    };

    report(setup::config(&args.settings, &missing))?;
    report(setup::limits(&settings))?;
    let version =
        logged_chain_version(&settings).filter(|_| given("chain-version") && given("data-dir"));
    let epochs = version.map(|it| Epochs::in_data_dir(&settings.data_dir, it)).unwrap_or_default();
    if given("genesis-unix-ms") {
        report(setup::schedule(&settings, &epochs))?;
    }
    epochs.faults().map(findings::bad_epoch).try_for_each(&mut report)?;
    let has_leaders = epochs.iter().next().is_some();
    let known_version = version.or(Some(settings.chain_version)).filter(|&it| it != 0);
    rpc::check(&settings, known_version, has_leaders)?.into_iter().try_for_each(&mut report)?;
    gossip::check(&settings)?.into_iter().try_for_each(&mut report)?;
    setup::identity_and_peers(&settings).into_iter().try_for_each(&mut report)?;
    setup::stakes(&settings, &epochs).into_iter().try_for_each(&mut report)?;
    service::check(args.settings.config(), &settings).into_iter().try_for_each(&mut report)?;
    duty::check(&settings).into_iter().try_for_each(&mut report)?;
    if given("data-dir") {
        report(setup::ports(&settings))?;
        setup::needs(&settings).into_iter().try_for_each(&mut report)?;
    }
    machine::kernel().into_iter().try_for_each(&mut report)?;
    report(machine::clock())?;
    report(machine::socket_buffers())?;
    filter::check(&settings).into_iter().try_for_each(&mut report)?;
    report(machine::cpu())?;
    if given("data-dir") {
        report(owner::check(&settings.data_dir))?;
        report(disk::log(&settings, version))?;
        report(disk::room(&settings))?;
        report(disk::sync_latency(&settings))?;
    }
    Ok(super::verdict(passed))
}
