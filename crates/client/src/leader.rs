//! Leads slots with plain bytes. The node makes the sets, and this signs their roots.

use std::collections::VecDeque;
use std::io;
use std::path::{self, Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select_ok;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use keelway_proto::{
    BlockName, BlockRef, MOST_BLOCK_BYTES, MayLeadReply, MayLeadRequest, ProduceAccepted,
    ProduceBegin, ProduceReply, ProduceRequest, Refusal, SET_BYTES, block_id,
};
use keelway_signature::{Keypair, PublicKey, Signer};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::batches::disconnected;
use crate::{Client, Error, key_names, signed_slots};

const RETRY_GAP: Duration = Duration::from_millis(50);
/// How long one block may take: the length of the default window.
const PATIENCE: Duration = Duration::from_secs(60);
/// How long one `MayLead` waits in the node.
const TURN_WAIT: Duration = Duration::from_secs(1);
/// After so long, a block's other nodes are asked whether one has taken over.
const FAILOVER_WAIT: Duration = Duration::from_secs(2);
/// A tip can go back, so the turns that were given are listed, and not just the highest.
const REMEMBERED_TURNS: usize = 1024;
/// Signatures wait behind no more than one such message.
const LARGEST_PIECE_BYTES: usize = 256 << 10;
/// The node holds unsigned sets in memory.
const MOST_UNSIGNED_SETS: usize = 128;

/// Why a block was not made. Some of its sets may have gone out.
#[derive(Debug, thiserror::Error)]
pub enum ProduceError {
    /// The slot was begun with other bytes, or nobody knows with which. Go on to the next turn.
    #[error("{0}")]
    AlreadyBegun(String),
    /// The note of signed slots can't be read or written, so nothing was signed.
    #[error("can't keep the note of signed slots in {}: {cause}", folder.display())]
    Note {
        /// The note's folder.
        folder: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// The node refused, or stayed away for a minute.
    #[error(transparent)]
    Node(Error),
}

impl<E: Into<Error>> From<E> for ProduceError {
    fn from(error: E) -> Self {
        match error.into() {
            Error::Refused(Refusal::AlreadyBegun(why)) => Self::AlreadyBegun(why),
            other => Self::Node(other),
        }
    }
}

/// A slot that may be led now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    /// The slot.
    pub slot: u64,
    /// The highest whole block below it in the node's log. A validator picks its own parent.
    pub newest: Option<BlockName>,
}

/// What a new block builds on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parent {
    /// Nothing, since it is the chain's first block.
    None,
    /// The block with this slot and id.
    Block(BlockName),
    /// The highest whole block in the node's log, if any, or the parent that the slot was begun with.
    Newest,
}

impl From<Option<BlockName>> for Parent {
    fn from(parent: Option<BlockName>) -> Self {
        parent.map_or(Self::None, Self::Block)
    }
}

/// The next bytes of a block.
#[derive(Clone, Debug, Default)]
pub struct Piece {
    /// An empty piece counts for nothing.
    pub data: Bytes,
    /// A batch ends with these bytes, so they leave at once. The block's end ends a batch by itself.
    pub ends_batch: bool,
}

/// One key, its note of signed slots, and its node. It can't check a root, so it trusts that node.
///
/// ```no_run
/// # async fn lead() -> Result<(), Box<dyn std::error::Error>> {
/// use keelway_client::{Client, Leader};
///
/// let mut leader = Leader::open(Client::for_data_dir("node/data"), "node/identity.json")?;
/// let turn = leader.next_turn().await?;
/// let id = leader.produce(turn.slot, turn.newest, "the block's bytes").await?;
/// # Ok(())
/// # }
/// ```
#[derive(Clone)]
pub struct Leader {
    client: Client,
    signer: Arc<dyn Signer>,
    /// Each must allow a slot.
    notes: Vec<PathBuf>,
    /// The last that were given, oldest first.
    turns: VecDeque<u64>,
    on_retry: Arc<dyn Fn(&Error) + Send + Sync>,
}

impl Leader {
    /// `notes` is the folder for the note of signed slots. Everything that signs with the key must use the same one.
    pub fn new(client: Client, signer: Arc<dyn Signer>, notes: impl Into<PathBuf>) -> Self {
        let on_retry =
            Arc::new(|error: &Error| tracing::info!(%error, "producing the block again"));
        let notes = notes.into();
        let notes = vec![path::absolute(&notes).unwrap_or(notes)];
        Self { client, signer, notes, turns: VecDeque::new(), on_retry }
    }

    /// With a Solana keypair file, and the note beside it in `KEY_FILE.signed`, by whichever name the file is opened.
    ///
    /// It fails for a pipe, and for a file with a hard link in another folder. Use [`Self::new`] for those.
    pub fn open(client: Client, key_file: impl AsRef<Path>) -> io::Result<Self> {
        let key = Keypair::read(&key_file).map_err(io::Error::other)?;
        let notes = key_names::note_folders(key_file.as_ref())?;
        Ok(Self { notes, ..Self::new(client, Arc::new(key), PathBuf::new()) })
    }

    /// Calls `report` with the cause whenever a block is tried again.
    pub fn on_retry(self, report: impl Fn(&Error) + Send + Sync + 'static) -> Self {
        Self { on_retry: Arc::new(report), ..self }
    }

    /// The key that it signs with.
    pub fn public(&self) -> PublicKey {
        self.signer.public()
    }

    /// Asks the node once whether the key may lead now, and when it leads next.
    pub async fn may_lead(&self) -> Result<MayLeadReply, Error> {
        self.ask(&self.client, 0, Duration::ZERO).await
    }

    /// Waits until the key may lead, also while the node is down. It gives each slot once.
    ///
    /// With [several nodes](Client::or) it asks them all, and then produces through the one that is the member.
    pub async fn next_turn(&mut self) -> Result<Turn, Error> {
        let waits = self.nodes().into_iter().map(|node| self.turn_at(node, 0).boxed());
        let (turn, node) = select_ok(waits).await?.0;
        self.client = node;
        self.turns.push_back(turn.slot);
        if self.turns.len() > REMEMBERED_TURNS {
            self.turns.pop_front();
        }
        Ok(turn)
    }

    /// The one in use comes first.
    fn nodes(&self) -> Vec<Client> {
        let mut nodes = vec![self.client.clone(); 1 + self.client.fallbacks.len()];
        (nodes.iter_mut().enumerate()).for_each(|(place, it)| (0..place).for_each(|_| it.rotate()));
        nodes
    }

    /// Ends once another node offers a turn after `slot`, which a wait for a lost member would cost.
    async fn taken_over(&self, slot: u64) -> Option<()> {
        sleep(FAILOVER_WAIT).await;
        let later = slot.saturating_add(1);
        let others = self.nodes().into_iter().skip(1).map(|node| self.turn_at(node, later).boxed());
        let others = Some(Vec::from_iter(others)).filter(|it| !it.is_empty())?;
        select_ok(others).await.ok().map(drop)
    }

    async fn turn_at(&self, node: Client, from_slot: u64) -> Result<(Turn, Client), Error> {
        // Only the first call counts on the tip to have moved on, which saves calls.
        let mut after_last = self.turns.back().map(|last| last.saturating_add(1));
        loop {
            let first = from_slot.max(after_last.take().unwrap_or(0));
            match timeout(3 * TURN_WAIT, self.ask(&node, first, TURN_WAIT)).await {
                Ok(Ok(MayLeadReply { now: true, slot: Some(slot), newest, .. })) => {
                    let newest = newest.map(|it| block_id(&it.id).map(|id| (it.slot, id)));
                    return Ok((Turn { slot, newest: newest.transpose()? }, node));
                }
                Ok(Err(error)) if !error.is_temporary() => return Err(error),
                Ok(Err(_)) => sleep(RETRY_GAP).await,
                Ok(Ok(_)) | Err(_) => {}
            }
        }
    }

    /// It passes over the turns that were given.
    async fn ask(
        &self,
        node: &Client,
        mut from_slot: u64,
        wait: Duration,
    ) -> Result<MayLeadReply, Error> {
        loop {
            let (leader, wait_ms) = (self.public().0.to_vec().into(), wait.as_millis() as u32);
            let request = MayLeadRequest { leader, from_slot, wait_ms };
            let reply = node.call(wait, async |mut it| it.may_lead(request).await).await?;
            match reply.slot.filter(|it| self.turns.contains(it)).and_then(|it| it.checked_add(1)) {
                Some(next) => from_slot = next,
                None => return Ok(reply),
            }
        }
    }

    /// Makes `block` the block of `slot`, and returns its id once it is durable at the node.
    ///
    /// It takes at most a minute, and meanwhile tries again while the node is away or busy. After a crash, make the same call: it finishes
    /// the same block, or fails with [`ProduceError::AlreadyBegun`]. With [several nodes](Client::or), it gives up
    /// once another offers the key a later turn.
    pub async fn produce(
        &self,
        slot: u64,
        parent: impl Into<Parent>,
        block: impl Into<Bytes>,
    ) -> Result<[u8; 32], ProduceError> {
        let data: Bytes = block.into();
        if data.len() > MOST_BLOCK_BYTES {
            let why = format!("a block has at most {MOST_BLOCK_BYTES} bytes, and this has more");
            return Err(Refusal::Invalid(why).into());
        }
        self.produce_stream(slot, parent, stream::iter([Piece { data, ends_batch: false }])).await
    }

    /// [`Self::produce`] for a block that is still being made. It ends where the stream does.
    pub async fn produce_stream(
        &self,
        slot: u64,
        parent: impl Into<Parent>,
        pieces: impl Stream<Item = Piece>,
    ) -> Result<[u8; 32], ProduceError> {
        let (parent, on_newest) = match parent.into() {
            Parent::Block((slot, id)) => (Some(BlockRef { slot, id: id.to_vec().into() }), false),
            other => (None, other == Parent::Newest),
        };
        let begin =
            ProduceBegin { slot, leader: self.public().0.to_vec().into(), parent, on_newest };
        let end = stream::iter([ProduceRequest { end: true, ..Default::default() }]);
        let mut coming = pin!(pieces.flat_map(|it| stream::iter(messages(it))).chain(end).fuse());
        let (mut so_far, deadline) = (Vec::new(), Instant::now() + PATIENCE);
        let tries = async {
            loop {
                match self.call(begin.clone(), &mut so_far, &mut coming).await {
                    Err(ProduceError::Node(error))
                        if error.is_temporary() && Instant::now() + 2 * RETRY_GAP < deadline =>
                    {
                        (self.on_retry)(&error);
                        sleep(RETRY_GAP).await;
                    }
                    outcome => return outcome,
                }
            }
        };
        tokio::select! {
            outcome = timeout(PATIENCE, tries) => outcome.unwrap_or_else(|_| {
                Err(Error::Disconnected(format!("the block was not made in {PATIENCE:?}")).into())
            }),
            Some(()) = self.taken_over(slot) => {
                Err(disconnected("another node has become the member; go on to the next turn").into())
            }
        }
    }

    /// Sends the messages `so_far`, and then those that are `coming`, which it adds to them.
    async fn call(
        &self,
        begin: ProduceBegin,
        so_far: &mut Vec<ProduceRequest>,
        coming: &mut (impl Stream<Item = ProduceRequest> + Unpin),
    ) -> Result<[u8; 32], ProduceError> {
        let (slot, begin) =
            (begin.slot, ProduceRequest { begin: Some(begin), ..Default::default() });
        let (requests, mut unsent) = mpsc::channel(1);
        let all = stream::iter([begin]).chain(stream::poll_fn(move |cx| unsent.poll_recv(cx)));
        let mut replies = self.client.connect().await?.produce(all).await?.into_inner();
        // `None` until the node has accepted.
        let mut will_sign = None;
        let (mut signatures, mut sent, mut sets, mut roots) =
            (Vec::new(), 0, SetCount::default(), 0);
        loop {
            let has_room = will_sign == Some(false) || sets.whole < roots + MOST_UNSIGNED_SETS;
            let has_request = !signatures.is_empty() || (has_room && sent < so_far.len());
            tokio::select! {
                biased;
                reply = replies.message() => {
                    let reply = reply?.ok_or_else(|| disconnected("the call ended without an id"))?;
                    let ProduceReply { accepted, roots: to_sign, id } = reply;
                    if let Some(accepted) = accepted {
                        will_sign = Some(self.claim(slot, accepted).await?);
                    } else if !id.is_empty() {
                        return Ok(block_id(&id)?);
                    }
                    if !to_sign.is_empty() {
                        if will_sign != Some(true) {
                            return Err(disconnected("a root came without an attempt").into());
                        }
                        roots += to_sign.len();
                        signatures.extend(self.sign(&to_sign).await?);
                    }
                }
                Ok(room) = requests.reserve(), if has_request => room.send(if signatures.is_empty() {
                    sent += 1;
                    sets.add(&so_far[sent - 1]);
                    so_far[sent - 1].clone()
                } else {
                    ProduceRequest { signatures: std::mem::take(&mut signatures), ..Default::default() }
                }),
                Some(message) = coming.next(), if sent == so_far.len() => so_far.push(message),
            }
        }
    }

    /// On another thread, since a signer that hangs must not hold the call past its time.
    async fn sign(&self, roots: &[Bytes]) -> Result<Vec<Bytes>, Refusal> {
        let roots = roots.iter().map(|it| block_id(it)).collect::<Result<Vec<_>, _>>()?;
        let signer = self.signer.clone();
        let sign = move || roots.iter().map(|it| signer.sign(it).to_vec().into()).collect();
        match spawn_blocking(sign).await {
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            signed => signed.map_err(|_| Refusal::Stopping),
        }
    }

    /// Returns whether there are roots to sign.
    async fn claim(&self, slot: u64, accepted: ProduceAccepted) -> Result<bool, ProduceError> {
        let ProduceAccepted { chain_version, attempt } = accepted;
        if attempt.is_empty() {
            return Ok(false);
        }
        for folder in &self.notes {
            let (own, attempt) = (folder.clone(), attempt.clone());
            let claim = move || signed_slots::claim(&own, chain_version, slot, &attempt);
            let claimed = spawn_blocking(claim).await.unwrap_or_else(|it| Err(it.into()));
            if !claimed.map_err(|cause| ProduceError::Note { folder: folder.clone(), cause })? {
                return Err(ProduceError::AlreadyBegun(format!(
                    "by the note in {}, slot {slot} may have been begun with roots that this node does \
                     not know, as after a wipe or a failover; leave the slot",
                    folder.display()
                )));
            }
        }
        Ok(true)
    }
}

fn messages(Piece { mut data, ends_batch }: Piece) -> impl Iterator<Item = ProduceRequest> {
    std::iter::from_fn(move || {
        let part =
            Some(data.split_to(data.len().min(LARGEST_PIECE_BYTES))).filter(|it| !it.is_empty())?;
        let batch_ends =
            Vec::from_iter((ends_batch && data.is_empty()).then_some(part.len() as u32));
        Some(ProduceRequest { data: part, batch_ends, ..Default::default() })
    })
}

/// The sets that the messages so far have filled. The node will send a root for each.
#[derive(Default)]
struct SetCount {
    whole: usize,
    further_bytes: usize,
}

impl SetCount {
    fn add(&mut self, message: &ProduceRequest) {
        let bytes = self.further_bytes + message.data.len();
        (self.whole, self.further_bytes) = match message.batch_ends.is_empty() {
            true => (self.whole + bytes / SET_BYTES, bytes % SET_BYTES),
            false => (self.whole + bytes.div_ceil(SET_BYTES), 0),
        };
    }
}
