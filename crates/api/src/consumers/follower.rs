//! A `Follow` call as a future. As with a [`Subscriber`](crate::Subscriber), new ranges come from the
//! log's memory on the task that asked, and a thread of the pool reads the rest. Each search for an
//! ancestor is a task of its own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::{BoxFuture, OptionFuture};
use futures_util::{FutureExt, StreamExt};
use keelway_pool::Queue;
use keelway_proto::{BlockName, FollowBatch, FollowKind, Refusal};
use keelway_stream::Polled;
use keelway_stream::follow::{Ancestor, Following, MOST_SEARCHES, OldRead, SCAN_PERIOD};
use tokio::sync::mpsc::error::TryRecvError;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::{AbortHandle, JoinError, JoinSet};

use crate::WaitingBlock;
use crate::consumers::ended_below::EndedBelow;
use crate::consumers::frames::Batches;
use crate::consumers::progress::{Consumer, Receipt};
use crate::limits::client::Client;
use crate::limits::memory::FETCH_BYTES;
use crate::limits::quota::{Permit, Quota};

type Read = Result<Option<FollowBatch>, Refusal>;
type Outcome = (BlockName, Option<Located<Ancestor>>);

/// What a search for an ancestor has brought.
pub enum Located<B = WaitingBlock> {
    /// The block.
    Block(Box<B>),
    /// Only its [true slot](keelway_proto::FarParent::true_slot), which is earlier than its child names.
    InSlot(u64),
}

impl From<WaitingBlock> for Located {
    fn from(block: WaitingBlock) -> Self {
        Self::Block(block.into())
    }
}

/// Looks once for a follower's ancestor. It gives `None` if it finds none, or if the log will give the block.
/// The flag says that the ancestor may be in an earlier slot.
pub type FindAncestor = Box<dyn Fn(BlockName, bool) -> BoxFuture<'static, Option<Located>> + Send>;

/// One consumer's `Follow` call.
pub struct Follower {
    /// `None` while `thread` has it.
    following: Option<Box<Following>>,
    thread: Option<BoxFuture<'static, (Box<Following>, Read)>>,
    old_read: Option<BoxFuture<'static, OldRead>>,
    searches: SearchTasks,
    /// The zero of `following`'s clock.
    began: Instant,
    commits: watch::Receiver<EndedBelow>,
    /// `None` unless it takes early ranges.
    previewed: Option<watch::Receiver<()>>,
    serving: watch::Receiver<Result<(), Refusal>>,
    consumer: Arc<Consumer>,
    inventory_memory: Permit,
    /// The last heartbeat that it was given.
    heartbeat: u64,
    is_behind: bool,
}

/// Dropping it ends them all.
pub(crate) struct SearchTasks {
    find: FindAncestor,
    memory: Arc<Quota>,
    client: Client,
    tasks: JoinSet<Outcome>,
    running: BTreeMap<BlockName, AbortHandle>,
    /// Tells of the next piece of a block that was found.
    piece_came: Arc<Notify>,
}

impl SearchTasks {
    pub fn new(find: FindAncestor, memory: Arc<Quota>, client: Client) -> Self {
        Self {
            find,
            memory,
            client,
            tasks: JoinSet::new(),
            running: BTreeMap::new(),
            piece_came: Arc::default(),
        }
    }

    fn keep_up_with(&mut self, following: &mut Following, now: Duration) {
        while let Some(outcome) = self.tasks.try_join_next() {
            self.report(outcome, following, now);
        }
        loop {
            let needless = self.running.extract_if(.., |&block, _| !following.needs_search(block));
            needless.for_each(|(_, task)| task.abort());
            // Liars can keep every search busy, which must leave room for the process's own calls.
            let has_room = self.running.len() < MOST_SEARCHES
                && (self.running.is_empty() || self.memory.leaves_half(&self.client, FETCH_BYTES));
            let begun = match has_room {
                true => following.begin_search(now),
                false => following.begin_search_instead(now).or_else(|| {
                    self.memory.is_within_share(&self.client, FETCH_BYTES).then_some(())?;
                    following.begin_search_beside_spared(now)
                }),
            };
            let Some(block) = begun else { return };
            let Ok(memory) = self.memory.take(&self.client, FETCH_BYTES) else {
                following.end_search(block, None, now);
                continue;
            };
            let came = self.piece_came.clone();
            let prepare = move |located| match located {
                Located::Block(block) => Located::Block(ancestor(*block, memory, came).into()),
                Located::InSlot(slot) => Located::InSlot(slot),
            };
            let search = (self.find)(block, following.may_be_earlier(block))
                .map(move |it| (block, it.map(prepare)));
            self.running.insert(block, self.tasks.spawn(search));
        }
    }

    fn report(
        &self,
        outcome: Result<Outcome, JoinError>,
        following: &mut Following,
        now: Duration,
    ) {
        match outcome {
            Ok((block, Some(Located::InSlot(slot)))) => following.end_search_in(block, slot, now),
            Ok((block, Some(Located::Block(found)))) => {
                following.end_search(block, Some(*found), now)
            }
            Ok((block, None)) => following.end_search(block, None, now),
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // A needless search has left `running`. One that is still there has ended with its runtime.
            Err(aborted) => {
                if let Some((&block, _)) = self.running.iter().find(|it| it.1.id() == aborted.id())
                    && following.needs_search(block)
                {
                    following.end_search(block, None, now);
                }
            }
        }
    }
}

/// A follower is polled on the pool, where it must not wait for peers. So a task reads one piece ahead.
fn ancestor(found: WaitingBlock, memory: Permit, piece_came: Arc<Notify>) -> Ancestor {
    let WaitingBlock { block, batch_ends, sets, mut pieces, .. } = found;
    let ((sender, mut receiver), mut task) = (mpsc::channel(1), JoinSet::new());
    task.spawn(async move {
        while let Ok(place) = sender.reserve().await
            && let Some(piece) = pieces.next().await
        {
            place.send(piece);
            piece_came.notify_one();
        }
    });
    let pieces = Box::new(std::iter::from_fn(move || {
        let _held_while_the_pieces_are = (&memory, &task);
        match receiver.try_recv() {
            Err(TryRecvError::Empty) => Some(Ok(Bytes::new())),
            piece => piece.ok(),
        }
    }));
    Ancestor { block, batch_ends, sets, pieces }
}

fn run_old_read(read: OldRead, queue: Queue) -> BoxFuture<'static, OldRead> {
    let (under_way, run) = (read.read_under_way(), move || keelway_pool::run(queue, || read.run()));
    match under_way {
        Some(under_way) => under_way.then(move |()| run()).boxed(),
        None => run().boxed(),
    }
}

impl Follower {
    pub(crate) fn new(
        following: Following,
        searches: SearchTasks,
        commits: watch::Receiver<EndedBelow>,
        previewed: Option<watch::Receiver<()>>,
        serving: watch::Receiver<Result<(), Refusal>>,
        consumer: Arc<Consumer>,
    ) -> Result<Self, Refusal> {
        let heartbeat = commits.borrow().heartbeat;
        Ok(Self {
            inventory_memory: searches.memory.take(&searches.client, following.memory_bytes())?,
            following: Some(Box::new(following)),
            thread: None,
            old_read: None,
            searches,
            began: Instant::now(),
            commits,
            previewed,
            serving,
            consumer,
            heartbeat,
            is_behind: false,
        })
    }

    /// See [`Following::skip_old_below`].
    pub(crate) fn skip_old_below(&mut self, slot: u64) {
        self.following.iter_mut().for_each(|it| it.skip_old_below(slot));
    }

    /// Waits for the next events or heartbeat, on a tokio runtime with time. The first batch comes
    /// at once. Dropping a pending call loses no event.
    pub async fn next_batch(&mut self) -> Result<FollowBatch, Refusal> {
        Ok(self.next_with_receipt().await?.0)
    }

    async fn read(&mut self) -> Result<(FollowBatch, (u64, u64)), Refusal> {
        loop {
            if let Some(thread) = &mut self.thread {
                let (following, polled) = thread.await;
                let progress = following.progress();
                (self.following, self.thread) = (Some(following), None);
                if let Some(batch) = polled? {
                    return Ok((batch, progress));
                }
            }
            let (following, now) =
                (self.following.as_mut().ok_or(Refusal::Stopping)?, self.began.elapsed());
            self.inventory_memory.grow_to(following.memory_bytes())?;
            // These are read before the log is, so that no commit can slip in unnoticed.
            self.previewed.iter_mut().for_each(watch::Receiver::mark_unchanged);
            let heartbeat = self.commits.borrow_and_update().heartbeat;
            let is_stopping = *self.serving.borrow() == Err(Refusal::Stopping);
            if std::mem::replace(&mut self.heartbeat, heartbeat) != heartbeat {
                following.ask_for_batch();
            }
            self.searches.keep_up_with(following, now);
            if let Some(read) = self.old_read.as_mut().and_then(FutureExt::now_or_never) {
                self.old_read = None;
                following.end_old_read(read, now)?;
            }
            // Old ranges would fill the socket, and each new one wait behind them all.
            if std::mem::replace(&mut self.is_behind, following.is_behind()) != self.is_behind {
                self.consumer.caller.unread.keep_small(self.is_behind);
            }
            match following.poll_memory(now) {
                Polled::Batch(batch) => return Ok((batch, following.progress())),
                Polled::NeedsDisk => match following.begin_old_read(now) {
                    Some(read) => {
                        let queue = self.consumer.caller.queue(Queue::Subscribers);
                        self.old_read = Some(run_old_read(read, queue));
                    }
                    None => self.start_thread(),
                },
                Polled::CaughtUp if is_stopping && self.old_read.is_none() => {
                    return Err(Refusal::Stopping);
                }
                Polled::CaughtUp => tokio::select! {
                    Some(read) = OptionFuture::from(self.old_read.as_mut()) => {
                        self.old_read = Some(std::future::ready(read).boxed());
                    }
                    changed = self.commits.changed() => changed.map_err(|_| Refusal::Stopping)?,
                    Some(Ok(())) = OptionFuture::from(self.previewed.as_mut().map(|it| it.changed())) => {}
                    Some(outcome) = self.searches.tasks.join_next() => {
                        self.searches.report(outcome, following, self.began.elapsed());
                    }
                    () = self.searches.piece_came.notified() => following.note_piece(),
                    () = async { tokio::time::sleep(SCAN_PERIOD).await }, if following.lacks_ancestors() => {}
                },
            }
        }
    }

    fn start_thread(&mut self) {
        let began = self.began;
        self.thread = self.following.take().map(|mut following| {
            let poll = move || {
                let polled = following.poll(began.elapsed());
                (following, polled)
            };
            keelway_pool::run(self.consumer.caller.queue(Queue::Subscribers), poll).boxed()
        });
    }
}

impl Batches for Follower {
    type Batch = FollowBatch;

    async fn next_with_receipt(&mut self) -> Result<(FollowBatch, Receipt), Refusal> {
        let ((batch, progress), mut ready_unix_us) = (self.read().await?, Vec::new());
        for event in &batch.events {
            if let Some(FollowKind::Range(range)) = &event.kind {
                keelway_stamps::handed(range.slot, range.start);
                ready_unix_us.extend((range.ready_unix_us > 0).then_some(range.ready_unix_us));
            }
        }
        let missing = batch.events.iter().filter_map(|event| match &event.kind {
            Some(FollowKind::Missing(missing)) => Some(missing.slot),
            _ => None,
        });
        self.consumer
            .note_missing(missing, self.following.as_ref().is_some_and(|it| it.lacks_ancestors()));
        Ok((batch, Receipt { consumer: self.consumer.clone(), progress, bytes: 0, ready_unix_us }))
    }
}
