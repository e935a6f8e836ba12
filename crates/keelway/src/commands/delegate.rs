//! `keelway delegate`: lets a node's own key act for a validator. It needs no node and no network.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::{anyhow, ensure};
use keelway_peers::{Delegation, Grant};
use keelway_signature::{Keypair, PublicKey};

#[derive(clap::Args)]
pub struct Args {
    /// Where to write the delegation. An existing file is replaced only if it holds a delegation
    #[arg(value_name = "FILE")]
    output: PathBuf,
    /// The validator's Solana keypair file
    #[arg(long, value_name = "FILE")]
    identity: PathBuf,
    /// The node's own public key, as `keelway init` prints it
    #[arg(long, value_name = "KEY")]
    to: PublicKey,
    /// The chain on which the delegation is valid
    #[arg(long, value_name = "N")]
    chain_version: u16,
    /// The first slot in which the delegation is valid
    #[arg(long, value_name = "SLOT", default_value_t = 0)]
    first_slot: u64,
    /// The last slot in which the delegation is valid. A day has 216,000 slots of 400 ms
    #[arg(long, value_name = "SLOT")]
    last_slot: u64,
    /// The time of issue, in milliseconds since 1970. A delegation replaces all that were issued earlier to other keys [default: now]
    #[arg(long, value_name = "T")]
    issued_unix_ms: Option<u64>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { output, to: delegate, chain_version, first_slot, last_slot, .. } = args;
    let keypair = Keypair::read(args.identity)?;
    let now = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
    let (identity, issued_unix_ms) = (keypair.public(), args.issued_unix_ms.unwrap_or(now));
    let grant = Grant { identity, delegate, chain_version, first_slot, last_slot, issued_unix_ms };
    let delegation = grant.sign(&keypair).map_err(|cause| anyhow!("the delegation {cause}"))?;
    // A slip here could otherwise destroy a keypair file.
    let is_taken = output.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
    let name = output.display();
    ensure!(
        !is_taken || Delegation::read(&output).is_ok(),
        "{name} exists and is no delegation, so it is not replaced"
    );
    super::whole_file::write(&output, &[delegation.to_json()])?;
    super::warn(format_args!(
        "wrote {name}: {delegate} may act for {identity} in slots {first_slot} to {last_slot}"
    ));
    Ok(ExitCode::SUCCESS)
}
