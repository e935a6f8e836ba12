//! `keelway testnet`.

use std::process::ExitCode;

use keelway_testnet::capture;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    part: Part,
}

#[derive(clap::Subcommand)]
enum Part {
    /// Write test traffic to a pcap file, with its schedule
    Capture(capture::Options),
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Part::Capture(options) = args.part;
    println!("{}", serde_json::to_string(&capture::write(&options)?)?);
    Ok(ExitCode::SUCCESS)
}
