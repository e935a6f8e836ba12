//! Runs one job on the Rust client. rig.py describes the jobs and their output.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use hex::FromHex;
use keelway_client::{
    Client, Error, FollowKind, Inventory, Keypair, Leader, Piece, ProduceError, PublicKey, Signer,
    Token, stream,
};
use serde_json::json;
use tokio::sync::Notify;

#[derive(Default, serde::Deserialize)]
#[serde(default)]
struct Job {
    r#do: String,
    nodes: Vec<String>,
    token_file: Option<PathBuf>,
    ca_file: Option<PathBuf>,
    from: Option<u64>,
    early: bool,
    keep: Option<u64>,
    quiet: bool,
    slot: u64,
    key: PathBuf,
    slots: Vec<u64>,
    parent: Option<(u64, String)>,
    file: Option<PathBuf>,
    cwd: Option<PathBuf>,
    then_cwd: Option<PathBuf>,
    signer_hangs: bool,
}

macro_rules! say {
    ($($fields:tt)*) => { println!("{}", json!({ "kind": $($fields)* })) };
}

async fn events(client: Client, job: Job) -> Result<()> {
    let has = job.from.map(Inventory::from_slot).unwrap_or_default().early(job.early);
    let mut follower = client.follow(has).on_wait(|error| say!("wait", "why": error.to_string()));
    loop {
        for kind in follower.next_batch().await?.events.into_iter().filter_map(|it| it.kind) {
            match kind {
                FollowKind::Range(it) => {
                    say!("range", "slot": it.slot, "start": it.start, "data": hex::encode(it.data))
                }
                FollowKind::Block(it) => say!("block", "slot": it.slot, "id": hex::encode(it.id)),
                FollowKind::Abandoned(it) => say!("abandoned", "slot": it.slot),
                _ => {}
            }
        }
    }
}

async fn blocks(client: Client, job: Job) -> Result<()> {
    let mut blocks = client.blocks(job.from);
    loop {
        let block = blocks.next().await?;
        let data = if job.quiet { String::new() } else { hex::encode(block.data) };
        let (slot, id) = (block.slot, hex::encode(block.id));
        say!("block", "slot": slot, "id": id, "data": data, "batch_ends": block.batch_ends);
        if let Some(keep) = job.keep {
            blocks.forget_below(slot.saturating_sub(keep));
        }
    }
}

async fn turns(client: Client, job: Job) -> Result<()> {
    let mut leader = Leader::open(client, job.key)?;
    say!("may_lead", "now": leader.may_lead().await?.now);
    loop {
        let turn = leader.next_turn().await?;
        say!("turn", "slot": turn.slot, "newest": turn.newest.map(|it| hex::encode(it.1)));
        if job.file.is_some() {
            let id = leader.produce(turn.slot, turn.newest, read(&job.file)?).await?;
            say!("produced", "id": hex::encode(id));
        }
    }
}

fn read(file: &Option<PathBuf>) -> Result<Bytes> {
    Ok(file.as_ref().map(std::fs::read).transpose()?.unwrap_or_default().into())
}

/// It tells the runtime to let a minute pass, so that the test need not wait for one.
struct HungSigner(PublicKey, Notify);

impl HungSigner {
    fn start(key: PublicKey) -> Arc<Self> {
        let signer = Arc::new(Self(key, Notify::new()));
        let asked = signer.clone();
        tokio::spawn(async move {
            asked.1.notified().await;
            tokio::time::pause();
            tokio::time::advance(Duration::from_secs(60)).await;
        });
        signer
    }
}

impl Signer for HungSigner {
    fn public(&self) -> PublicKey {
        self.0
    }

    fn sign(&self, _: &[u8]) -> [u8; 64] {
        say!("signing");
        self.1.notify_one();
        loop {
            std::thread::park();
        }
    }
}

async fn produce(client: Client, job: Job) -> Result<()> {
    let leader = match job.signer_hangs {
        true => Leader::new(client, HungSigner::start(Keypair::read(job.key)?.public()), "notes"),
        false => Leader::open(client, job.key)?,
    };
    job.then_cwd.map(std::env::set_current_dir).transpose()?;
    let whole = read(&job.file)?;
    let parent = job.parent.map(|(slot, id)| <[u8; 32]>::from_hex(id).map(|id| (slot, id)));
    let mut parent = parent.transpose()?;
    for slot in job.slots {
        let began = Instant::now();
        let id = match job.file {
            Some(_) => leader.produce(slot, parent, whole.clone()).await?,
            None => leader.produce_stream(slot, parent, batches_of_input()).await?,
        };
        say!("produced", "id": hex::encode(id), "ms": 1e3 * began.elapsed().as_secs_f64());
        parent = Some((slot, id));
    }
    Ok(())
}

fn batches_of_input() -> impl stream::Stream<Item = Piece> {
    let (sender, mut batches) = tokio::sync::mpsc::unbounded_channel();
    std::thread::spawn(move || {
        for line in std::io::stdin().lines() {
            let data = hex::decode(line.expect("a line")).expect("hex").into();
            _ = sender.send(Piece { data, ends_batch: true });
        }
    });
    stream::poll_fn(move |cx| batches.poll_recv(cx))
}

async fn run(job: Job) -> Result<()> {
    job.cwd.as_ref().map(std::env::set_current_dir).transpose()?;
    let token = job.token_file.as_ref().map(Token::read).transpose()?;
    let nodes = job.nodes.iter().map(|node| match node.contains("://") {
        true => Client::remote(node, token.clone(), job.ca_file.as_deref()),
        false => Ok(Client::for_data_dir(node)),
    });
    let nodes = nodes.collect::<Result<Vec<_>, _>>()?;
    let client = nodes.into_iter().reduce(Client::or).context("no node")?;
    match &job.r#do[..] {
        "events" => events(client, job).await,
        "blocks" => blocks(client, job).await,
        "root" => Ok(client.set_root(Some(job.slot)).await.map(|_| say!("root"))?),
        "turns" => turns(client, job).await,
        "produce" => produce(client, job).await,
        other => bail!("there is no job {other}"),
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let job = serde_json::from_str(&std::env::args().nth(1).context("give a job")?)?;
    let Err(error) = run(job).await else { return Ok(()) };
    let reason = match (error.downcast_ref(), error.downcast_ref()) {
        (Some(Error::Refused(it)), _) | (_, Some(ProduceError::Node(Error::Refused(it)))) => {
            it.name()
        }
        (_, Some(ProduceError::AlreadyBegun(_))) => "already_begun",
        (Some(Error::Disconnected(_)), _)
        | (_, Some(ProduceError::Node(Error::Disconnected(_)))) => "disconnected",
        _ => return Err(error),
    };
    say!("error", "reason": reason, "why": error.to_string());
    Ok(())
}
