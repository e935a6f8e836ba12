//! `keelway submit`: makes a file the block of one slot.

use std::convert::Infallible;
use std::fs::{File, TryLockError};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use hex::FromHex;
use keelway_client::proto::{BlockName, MOST_BLOCK_BYTES};
use keelway_client::{Client, Keypair, Leader, Parent, ProduceError, Refusal};
use tokio::time::{sleep, timeout};

use super::findings::{HALT_FIX, halt};
use super::node::NodeArgs;

/// How often a wait says why it goes on.
const REPORT_GAP: Duration = Duration::from_secs(3);
const NO_ANSWER: &str = "the node does not answer; it or its disk may be frozen";

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("when").required(true))]
pub struct Args {
    /// The file with the block's bytes. Use - for standard input
    file: PathBuf,
    #[command(flatten)]
    node: NodeArgs,
    /// The keypair file of the slot's leader
    #[arg(long, value_name = "KEY")]
    identity: PathBuf,
    /// Lead this slot now. It must be in the node's window
    #[arg(long, value_name = "S", group = "when")]
    slot: Option<u64>,
    /// Wait for the key's next slot, and lead that slot
    #[arg(long, group = "when")]
    next: bool,
    /// The block to build on [default: the node's newest block before the slot]
    #[arg(long, value_name = "SLOT:ID", value_parser = parse_parent)]
    parent: Option<BlockName>,
    /// The folder that records which slots the key has signed, so that it never signs one twice [default: KEY.signed]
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
    let leader = match args.signed_slots {
        Some(notes) => Leader::new(node.clone(), Arc::new(Keypair::read(&args.identity)?), notes),
        None => Leader::open(node.clone(), &args.identity).map_err(|error| match error.kind() {
            io::ErrorKind::InvalidInput => anyhow::anyhow!("{error} with --signed-slots"),
            _ => error.into(),
        })?,
    };
    let (waiting, retrying) = (Waiting::default(), Waiting::default());
    let mut leader = leader.on_retry(move |error| retrying.say(error.to_string()));
    let block = read(&args.file).with_context(|| format!("block {}", args.file.display()))?;
    // A key from a pipe can't be opened again.
    let takes_turns = args.next && args.identity.is_file();
    let _held = takes_turns.then(|| lock_key(&args.identity)).transpose()?;
    let lead = async {
        let slot = match args.slot {
            // A node that is not there is named at once, where producing would wait for it.
            Some(slot) => tokio::select! {
                status = node.status() => status.map(|_| slot)?,
                never = report_silence(&node, &waiting) => match never {},
            },
            None => tokio::select! {
                Err(hopeless) = report_wait(&node, leader.clone(), &waiting) => return Err(hopeless),
                turn = leader.next_turn() => turn?.slot,
            },
        };
        let parent = args.parent.map_or(Parent::Newest, Parent::Block);
        let outcome = tokio::select! {
            outcome = leader.produce(slot, parent, block) => outcome,
            never = report_silence(&node, &waiting) => match never {},
        };
        anyhow::Ok((slot, outcome))
    };
    let (slot, outcome) = tokio::select! {
        led = lead => led?,
        newest = until_halted(&node, args.slot) => {
            super::warn(format_args!("{}; {HALT_FIX}", halt(newest)));
            return Ok(ExitCode::FAILURE);
        }
    };
    let id = match outcome {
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

/// Commands that waited together would all get the same slot, so each holds the key's file until it is done.
fn lock_key(path: &Path) -> anyhow::Result<File> {
    let lock = || {
        let file = File::open(path)?;
        if let Err(TryLockError::WouldBlock) = file.try_lock() {
            super::warn("waiting: another `submit --next` with this key goes first");
            file.lock()?;
        }
        io::Result::Ok(file)
    };
    lock().with_context(|| format!("keypair file {}", path.display()))
}

/// Prints a wait's cause when that changes.
#[derive(Default)]
struct Waiting(Mutex<String>);

impl Waiting {
    fn say(&self, cause: String) {
        let mut last = self.0.lock().expect("printing does not panic");
        if !cause.is_empty() && cause != *last {
            super::warn(format_args!("waiting: {cause}"));
        }
        *last = cause;
    }
}

/// Says what the wait for the key's turn is for, and fails if that can't come.
async fn report_wait(node: &Client, leader: Leader, waiting: &Waiting) -> anyhow::Result<()> {
    let find_cause = async || {
        let is_ready = node.status().await.is_ok_and(|status| status.ready);
        match leader.may_lead().await {
            Ok(answer) if is_ready && answer.slot.is_none() => bail!("{}", answer.why_not),
            Ok(answer) => Ok(answer.why_not),
            Err(error) => Ok(error.to_string()),
        }
    };
    let cause = async || timeout(REPORT_GAP, find_cause()).await.unwrap_or(Ok(NO_ANSWER.into()));
    cause().await?;
    loop {
        sleep(REPORT_GAP).await;
        waiting.say(cause().await?);
    }
}

/// Resolves to the slot of the chain's newest block, once that is too old to be a parent. The node would go on
/// asking the caller to wait.
async fn until_halted(node: &Client, slot: Option<u64>) -> u64 {
    let is_too_old =
        |newest: &u64| slot.is_none_or(|it| it.saturating_sub(*newest) > u16::MAX.into());
    loop {
        sleep(REPORT_GAP).await;
        let status = timeout(REPORT_GAP, node.status()).await;
        if let Some(newest) = status.ok().and_then(|it| it.ok()?.halted_at_slot).filter(is_too_old)
        {
            return newest;
        }
    }
}

/// Says why a call may be taking long.
async fn report_silence(node: &Client, waiting: &Waiting) -> Infallible {
    loop {
        sleep(REPORT_GAP).await;
        waiting.say(match timeout(REPORT_GAP, node.status()).await {
            Ok(status) => status.map(|it| it.not_ready_reason).unwrap_or_default(),
            Err(_) => NO_ANSWER.into(),
        });
    }
}
