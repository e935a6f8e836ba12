//! `keelway testnet`.

mod stand_in;

use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::ensure;
use keelway_testnet::host::{self, Role};
use keelway_testnet::launcher::Launch;
use keelway_testnet::plan::{Feed, Machines, Options, Plan, seconds};
use keelway_testnet::report::Tally;
use keelway_testnet::{capture, local, unix_now};

/// What a shell reports after Ctrl-C.
const INTERRUPTED: u8 = 130;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, args_override_self = true)]
pub struct Args {
    #[command(subcommand)]
    step: Option<Step>,
    #[command(flatten)]
    output: Output,
    /// Where the nodes' temporary folder goes; its disk is the one that is timed
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
    /// Keep that folder, with the nodes' data and output, the plan and the records
    #[arg(long)]
    keep: bool,
    /// The binary that nodes run, to compare another build under the same senders [default: this one]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    #[command(flatten)]
    options: Box<Options>,
}

#[derive(clap::Args)]
struct Output {
    /// Print the summary as one JSON object
    #[arg(long)]
    json: bool,
    /// Write intervals.csv, nodes.csv, blocks.csv and spread.csv to this folder
    #[arg(long, value_name = "DIR")]
    csv: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Print the plan of a test across machines
    Plan(Box<PlanArgs>),
    /// Run one machine's part of a plan; after a crash, run it again
    Host(HostArgs),
    /// Merge the machines' records, and give the verdict
    Report(ReportArgs),
    /// Write test traffic to a pcap file, with its schedule
    Capture(capture::Options),
    /// Write a schedule in which `testnet lead` leads every slot
    Schedule(stand_in::ScheduleArgs),
    /// Stand in for a validator: submit a block in every slot to a node that you started
    Lead(stand_in::LeadArgs),
    #[command(hide = true)]
    Launch(Launch),
}

#[derive(clap::Args)]
struct PlanArgs {
    /// Names or IPv4 addresses of the machines that run nodes; node n runs on host n modulo their number
    #[arg(long, required = true, num_args = 1.., value_delimiter = ',', value_name = "HOST")]
    hosts: Vec<String>,
    /// UDP and TCP port of each machine's first node; the others follow
    #[arg(long, default_value_t = 8002)]
    port: u16,
    /// When the first slot begins, in seconds since 1970 [default: --start-in from now, or 60 s]
    #[arg(long, value_name = "T", conflicts_with = "start_in")]
    start_at: Option<u32>,
    #[command(flatten)]
    options: Options,
}

#[derive(clap::Args)]
struct HostArgs {
    /// The plan
    plan: PathBuf,
    /// This machine's place in the plan's hosts, from 0; leave it out on a machine that only sends
    #[arg(long, value_name = "N", requires = "dir")]
    host: Option<usize>,
    /// What to run [default: with --host all, but leader only with the submit feed; else leader,hostile]
    #[arg(long, value_delimiter = ',')]
    roles: Vec<Role>,
    /// Folder for the nodes' data and output; it is kept
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Folder for the records, and for what the checker needs in order to resume
    #[arg(long, value_name = "DIR")]
    records: PathBuf,
    /// The binary that nodes run [default: this one]
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
}

#[derive(clap::Args)]
struct ReportArgs {
    /// The plan
    plan: PathBuf,
    /// Files of records, or folders to search for *.jsonl
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// A fault from outside, in seconds from the first slot, on hosts such as 4,7-9 or on all; repeatable
    #[arg(long, value_name = "FROM..TO[:HOSTS]", value_parser = disturbance)]
    disturbed: Vec<(Range<Duration>, Vec<usize>)>,
    /// Judge only the first seconds, such as the calm ones; the nodes' own counters still cover the whole run
    #[arg(long, value_name = "S", value_parser = seconds)]
    until: Option<Duration>,
    #[command(flatten)]
    output: Output,
}

fn disturbance(text: &str) -> Result<(Range<Duration>, Vec<usize>), String> {
    let (span, hosts) = text.split_once(':').unwrap_or((text, ""));
    let (from, to) = span.split_once("..").ok_or("must be like 300..330:4,5")?;
    let number = |host: &str| host.parse::<u16>().map_err(|_| "hosts are given by number");
    let mut numbers = Vec::new();
    for item in hosts.split_terminator(',') {
        let (first, last) = item.split_once('-').unwrap_or((item, item));
        let range = number(first)?..=number(last)?;
        if range.is_empty() {
            return Err(format!("{item} names no host"));
        }
        numbers.extend(range.map(usize::from));
    }
    Ok((seconds(from)?..seconds(to)?, numbers))
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args.step {
        None => {
            let program = args.program.map_or_else(std::env::current_exe, Ok)?;
            return match local::run(&args.options, program, &args.dir, args.keep)? {
                Some(tally) => give_verdict(&tally, &args.output),
                None => Ok(ExitCode::from(INTERRUPTED)),
            };
        }
        Some(Step::Host(args)) => return play_part(args),
        Some(Step::Report(args)) => {
            let plan = Plan::from_file(&args.plan)?;
            let mut tally = match args.until {
                Some(time) => Tally::until(plan, time),
                None => Tally::new(plan),
            };
            args.records.iter().try_for_each(|path| tally.read(path))?;
            args.disturbed.into_iter().for_each(|(span, hosts)| tally.disturbed(span, &hosts));
            return give_verdict(&tally, &args.output);
        }
        Some(Step::Plan(args)) => {
            let soon = unix_now() + args.options.start_in.unwrap_or(Duration::from_secs(60));
            let start_unix_ms =
                args.start_at.map_or(soon.as_millis() as u64, |at| u64::from(at) * 1000);
            let plan =
                Plan::new(&args.options, Machines::Hosts(args.hosts), args.port, start_unix_ms)?;
            super::say(serde_json::to_string(&plan)?)?;
        }
        Some(Step::Schedule(args)) => stand_in::write_schedule(args)?,
        Some(Step::Lead(args)) => stand_in::lead(args)?,
        Some(Step::Launch(launch)) => launch.become_program()?,
        Some(Step::Capture(options)) => {
            super::say(serde_json::to_string(&capture::write(&options)?)?)?
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn play_part(args: HostArgs) -> anyhow::Result<ExitCode> {
    let plan = Plan::from_file(&args.plan)?;
    let submits = plan.feed == Feed::Submit;
    let roles = match args.host {
        _ if !args.roles.is_empty() => args.roles,
        Some(_) if submits => vec![Role::Nodes, Role::Leader, Role::Hostile, Role::Check],
        Some(_) => vec![Role::Nodes, Role::Hostile, Role::Check],
        None => vec![Role::Leader, Role::Hostile],
    };
    let needs_nodes = |role: &Role| {
        matches!(role, Role::Nodes | Role::Check) || (*role == Role::Leader && submits)
    };
    ensure!(
        args.host.is_some() || !roles.iter().any(needs_nodes),
        "nodes, check and a leader that submits need --host"
    );
    // Every test uses the same slots, so it must not find the logs of another.
    let dir = args.dir.unwrap_or_default().join(format!("test-{}", plan.start_unix_ms));
    let program = args.program.map_or_else(std::env::current_exe, Ok)?;
    let part = host::Part { program, host: args.host, roles, dir, records: Some(args.records) };
    let Some(tally) = host::play(plan, &part)? else { return Ok(ExitCode::from(INTERRUPTED)) };
    super::say(format_args!(
        "Done, with {} violation(s) seen here. `keelway testnet report` gives the verdict.",
        tally.violations_seen()
    ))?;
    Ok(ExitCode::from(u8::from(tally.violations_seen() > 0)))
}

fn give_verdict(tally: &Tally, output: &Output) -> anyhow::Result<ExitCode> {
    let summary = tally.summary();
    super::say(if output.json { serde_json::to_string(&summary)? } else { summary.to_string() })?;
    output.csv.iter().try_for_each(|dir| tally.write_csv(dir))?;
    Ok(ExitCode::from(u8::from(!summary.passed)))
}
