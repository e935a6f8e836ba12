//! `keelway submit`: makes a file the block of one slot.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use hex::FromHex;
use keelway_client::proto::{BlockName, MOST_BLOCK_BYTES};
use keelway_client::{Client, Keypair, Leader, Parent, ProduceError, Refusal};

use super::node::NodeArgs;

/// How often a wait for the key's turn says why it goes on.
const REPORT_GAP: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("when").required(true))]
pub struct Args {
    /// The block's bytes; - reads standard input
    file: PathBuf,
    #[command(flatten)]
    node: NodeArgs,
    /// The keypair file of the slot's leader
    #[arg(long, value_name = "KEY")]
    identity: PathBuf,
    /// Lead this slot now; it must be in the node's window
    #[arg(long, value_name = "S", group = "when")]
    slot: Option<u64>,
    /// Wait until the key may lead, and lead that slot
    #[arg(long, group = "when")]
    next: bool,
    /// The block to build on; the node's newest before the slot if unset
    #[arg(long, value_name = "SLOT:ID", value_parser = parse_parent)]
    parent: Option<BlockName>,
    /// Folder for the note of the slots that the key has signed; KEY.signed if unset
    #[arg(long, value_name = "DIR")]
    signed_slots: Option<PathBuf>,
    /// Print a JSON object
    #[arg(long)]
    json: bool,
}

fn parse_parent(text: &str) -> Result<BlockName, &'static str> {
    let parse = |(slot, id): (&str, &str)| Some((slot.parse().ok()?, FromHex::from_hex(id).ok()?));
    text.split_once(':').and_then(parse).ok_or("expected a slot, a colon and 64 hex digits")
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(submit(args))
}

async fn submit(args: Args) -> anyhow::Result<ExitCode> {
    let node = args.node.client()?;
    let mut leader = match args.signed_slots {
        Some(notes) => Leader::new(node.clone(), Arc::new(Keypair::read(&args.identity)?), notes),
        None => Leader::open(node.clone(), &args.identity)?,
    };
    let block = read(&args.file).with_context(|| format!("block {}", args.file.display()))?;
    let slot = match args.slot {
        // A node that is not there is named at once, where producing would wait for it.
        Some(slot) => node.status().await.map(|_| slot)?,
        None => tokio::select! {
            Err(hopeless) = report_wait(&node, leader.clone()) => return Err(hopeless),
            turn = leader.next_turn() => turn?.slot,
        },
    };
    let id = match leader
        .produce(slot, args.parent.map_or(Parent::Newest, Parent::Block), block)
        .await
    {
        Ok(id) => hex::encode(id),
        Err(ProduceError::Node(keelway_client::Error::Refused(Refusal::PartlyTaken(why)))) => {
            super::warn(why);
            return Ok(ExitCode::FAILURE);
        }
        Err(ProduceError::Node(error)) => return Err(error.into()),
        Err(error) => return Err(error.into()),
    };
    super::say(match args.json {
        true => serde_json::json!({ "slot": slot, "id": id }).to_string(),
        false => format!("{slot}:{id}"),
    })?;
    Ok(ExitCode::SUCCESS)
}

/// All of it is read first, so that a failed read begins no slot.
fn read(path: &Path) -> anyhow::Result<Vec<u8>> {
    let source: Box<dyn Read> =
        if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let mut block = Vec::new();
    source.take(MOST_BLOCK_BYTES as u64 + 1).read_to_end(&mut block)?;
    ensure!(block.len() <= MOST_BLOCK_BYTES, "it is over {MOST_BLOCK_BYTES} bytes");
    Ok(block)
}

/// Says what the wait is for, and fails if the key's turn can't come.
async fn report_wait(node: &Client, leader: Leader) -> anyhow::Result<()> {
    let mut last_cause = String::new();
    loop {
        let is_ready = node.status().await.is_ok_and(|status| status.ready);
        let cause = match leader.may_lead().await {
            Ok(answer) if is_ready && answer.slot.is_none() => bail!("{}", answer.why_not),
            Ok(answer) => answer.why_not,
            Err(error) => error.to_string(),
        };
        tokio::time::sleep(REPORT_GAP).await;
        if !cause.is_empty() && cause != last_cause {
            super::warn(format_args!("waiting: {cause}"));
        }
        last_cause = cause;
    }
}
