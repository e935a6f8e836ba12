//! What a node tells its consumers' subscriptions, and who may open one.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keelway_log::LogReader;
use keelway_pool::Queue;
use keelway_proto::{ConsumerStatus, Inventory, Refusal, Start, SubscribeRequest};
use keelway_stream::archive::Archive;
use keelway_stream::follow::Following;
use keelway_stream::{IfTooOld, Present, Previews, Subscription};
use tokio::sync::watch;

use crate::consumers::ended_below::EndedBelow;
use crate::consumers::follower::SearchTasks;
use crate::consumers::progress::Consumers;
use crate::limits::client::Caller;
use crate::limits::memory::MOST_FILLED;
use crate::limits::quota::Quota;
use crate::transport::tasks::wake_here;
use crate::{FindAncestor, Follower, Latencies, Subscriber};

/// A node's log, as consumers see it. Clones share all state, and may be used from any thread.
#[derive(Clone)]
pub struct Feed {
    log: LogReader,
    archive: Archive,
    /// Also what wakes subscribers: any send means "look at the log again".
    ended_below: watch::Sender<EndedBelow>,
    previews: Previews,
    /// Any send means that there are new previews. Only early followers listen.
    previewed: watch::Sender<()>,
    /// Kept apart, so that those who only wait for this are not woken by each commit.
    serving: watch::Sender<Result<(), Refusal>>,
    /// New subscriptions wait until it has no receiver.
    delays: watch::Sender<()>,
    /// Any send means that the log may have stalled.
    stalls: watch::Sender<()>,
    consumers: Arc<Consumers>,
    present: Arc<OnceLock<Box<dyn Fn() -> Present + Send + Sync>>>,
}

impl Feed {
    /// A feed that refuses consumers until [`set_readiness`](Self::set_readiness) says otherwise.
    pub fn new(log: LogReader) -> Self {
        Self {
            archive: Archive::new(log.clone()),
            log,
            ended_below: watch::Sender::default(),
            previews: Previews::default(),
            previewed: watch::Sender::default(),
            serving: watch::Sender::new(Err(Refusal::CatchingUp(
                "catching up: the node is starting".into(),
            ))),
            delays: watch::Sender::default(),
            stalls: watch::Sender::default(),
            consumers: Arc::default(),
            present: Arc::default(),
        }
    }

    /// Says how to find the tip and the time, which each new subscription asks for. Only the first call counts.
    pub fn follow_chain(&self, present: impl Fn() -> Present + Send + Sync + 'static) {
        self.present.get_or_init(|| Box::new(present));
    }

    /// See [`Subscription::open_checked`].
    pub fn checked_by(self, archive: Archive) -> Self {
        Self { archive, ..self }
    }

    /// Gives early followers these, which must be of the same log.
    pub fn with_previews(self, previews: Previews) -> Self {
        Self { previews, ..self }
    }

    /// As [`Self::committed`], for early followers. Call it when there are new previews.
    pub fn previewed(&self) {
        if self.previewed.receiver_count() > 0 {
            wake_here(|| self.previewed.send_modify(|()| {}));
        }
    }

    /// How many consumers take early ranges, and how many don't. Remote readers are left out.
    pub fn early_and_other_consumers(&self) -> (usize, usize) {
        self.consumers.early_and_other()
    }

    /// Wakes subscribers. Call it after each commit that holds an event.
    ///
    /// The caller itself writes the events to one caught-up consumer's socket, which takes up to about 0.1 ms.
    /// It never waits for a consumer or for the disk.
    pub fn committed(&self) {
        wake_here(|| self.committed_in_bulk());
    }

    /// Like [`Self::committed`], but it leaves all writing to the API's threads.
    pub fn committed_in_bulk(&self) {
        self.ended_below.send_modify(|_| {});
    }

    /// Gives a batch to each subscriber that wants heartbeats. Call it at each tick, while the log can be written.
    pub fn heartbeat(&self) {
        self.ended_below.send_modify(|it| it.heartbeat += 1);
    }

    /// Says that the log will take no more sets of slots below `slot`. Call it as the window moves: it ends
    /// the slots that a consumer began on another log and that this one never saw.
    pub fn expire_below(&self, slot: u64) {
        self.ended_below
            .send_if_modified(|below| std::mem::replace(&mut below.expired, slot) != slot);
    }

    /// Passes the timer on to each [`Subscription::run_parent_timer`].
    pub fn run_parent_timer(&self, now: keelway_stream::ParentTimer) {
        self.ended_below.send_if_modified(|it| std::mem::replace(&mut it.parent_timer, now) != now);
    }

    /// As [`expire_below`](Self::expire_below), but it ends only begun slots, and gives up on no parent.
    pub fn abandon_below(&self, slot: u64) {
        self.ended_below
            .send_if_modified(|below| std::mem::replace(&mut below.abandoned, slot) != slot);
    }

    /// Makes new subscriptions wait until the result is dropped, for a record that they must see.
    pub fn delay_subscriptions(&self) -> impl Send + use<> {
        self.delays.subscribe()
    }

    /// Refuses the [delayed](Self::delay_subscriptions) subscriptions, if the log has stalled.
    pub fn note_stall(&self) {
        self.stalls.send_replace(());
    }

    async fn wait_out_delays(&self) -> Result<(), Refusal> {
        let mut stalls = self.stalls.subscribe();
        loop {
            tokio::select! {
                biased;
                () = self.delays.closed() => return Ok(()),
                _ = stalls.changed() => {}
            }
            if let Some(stall) = self.log.stall() {
                let why = format!("catching up: the new root can't be logged yet: {stall}");
                return Err(Refusal::CatchingUp(why));
            }
        }
    }

    /// Starts serving consumers, or refuses them as catching up, with the reason.
    pub fn set_readiness(&self, readiness: Result<(), String>) {
        let readiness = readiness.map_err(|why| match why.starts_with("catching up") {
            true => Refusal::CatchingUp(why),
            false => Refusal::CatchingUp(format!("catching up: {why}")),
        });
        self.serving.send_if_modified(|serving| {
            *serving != Err(Refusal::Stopping) && std::mem::replace(serving, readiness) != *serving
        });
    }

    /// Refuses new consumers, and ends each subscription once it has had all events.
    pub fn close(&self) {
        self.serving.send_modify(|serving| *serving = Err(Refusal::Stopping));
        self.committed();
    }

    /// How many subscriptions are open.
    pub fn subscribers(&self) -> usize {
        self.consumers(0).len()
    }

    /// The number of the highest event that a subscription has been given. One can read a commit as soon as
    /// it is durable, which is before the node has counted it.
    pub fn last_given(&self) -> u64 {
        self.consumers.last_given()
    }

    /// How far each subscription is behind a log whose next event will be `next_seq`.
    pub fn consumers(&self, next_seq: u64) -> Vec<ConsumerStatus> {
        self.consumers.status(next_seq, |_| true)
    }

    /// The same for those whose pace the filling of a long outage goes by, which leaves out remote readers.
    pub fn steering_consumers(&self, next_seq: u64) -> Vec<ConsumerStatus> {
        self.consumers.status(next_seq, Caller::steers)
    }

    /// From a range's being recoverable until it is written, for each subscriber that has caught up.
    pub fn delivery_latency(&self) -> Arc<Latencies> {
        self.consumers.latency.clone()
    }

    /// Opens a `Follow` call for the host, whose memory is outside the API's limit.
    pub fn follow(&self, has: Inventory, find: FindAncestor) -> Result<Follower, Refusal> {
        self.follow_uncharged(Caller::host(), has, find)
    }

    pub(crate) fn follow_uncharged(
        &self,
        caller: Caller,
        has: Inventory,
        find: FindAncestor,
    ) -> Result<Follower, Refusal> {
        let memory = Quota::new("bytes", usize::MAX);
        let searches = SearchTasks::new(find, memory, caller.client.clone());
        self.follow_as(caller, has, searches)
    }

    pub(crate) fn archive_and_previews(&self) -> (&Archive, &Previews) {
        (&self.archive, &self.previews)
    }

    /// The lowest slot that a connected follower wants. Remote readers are left out.
    pub fn lowest_followed(&self) -> Option<u64> {
        self.consumers.lowest_followed()
    }

    /// The lowest slot that such a follower has been told is `missing`, and may still lack.
    pub fn lowest_missing(&self) -> Option<u64> {
        self.consumers.lowest_missing()
    }

    pub(crate) fn present(&self) -> Present {
        self.present.get().map(|present| present()).unwrap_or_default()
    }

    pub(crate) fn follow_as(
        &self,
        caller: Caller,
        has: Inventory,
        searches: SearchTasks,
    ) -> Result<Follower, Refusal> {
        self.check_serving()?;
        let consumer = self.consumers.admit(caller, has.is_early())?;
        let present = self.present();
        consumer.note_following(has.lowest_slot().or(present.tip));
        let previewed = has.is_early().then(|| self.previewed.subscribe());
        let (archive, previews) = (self.archive.clone(), self.previews.clone());
        let following = Following::at(archive, previews, has, present, Duration::ZERO)?;
        let (commits, serving) = (self.ended_below.subscribe(), self.serving.subscribe());
        Follower::new(following, searches, commits, previewed, serving, consumer)
    }

    /// Opens a subscription. Any async runtime can drive it.
    pub async fn subscribe(
        &self,
        request: impl Into<SubscribeRequest>,
    ) -> Result<Subscriber, Refusal> {
        self.subscribe_as(Caller::host(), request.into()).await
    }

    pub(crate) async fn subscribe_as(
        &self,
        caller: Caller,
        mut request: SubscribeRequest,
    ) -> Result<Subscriber, Refusal> {
        let filled = std::mem::take(&mut request.filled);
        if filled.len() > MOST_FILLED {
            return Err(Refusal::Invalid(format!("`filled` has over {MOST_FILLED} blocks")));
        }
        let if_too_old = match (request.gap_if_too_old, request.fills_gaps) {
            (false, _) => IfTooOld::Refuse,
            (true, false) => IfTooOld::Gap,
            (true, true) => IfTooOld::Fill,
        };
        let (heartbeats, start) = (request.heartbeats, Start::from(request));
        self.check_serving()?;
        let consumer = self.consumers.admit(caller, false)?;
        self.wait_out_delays().await?;
        let (log, present) = (self.log.clone(), self.present.clone());
        let archive = self.archive.clone();
        let opening = keelway_pool::run(consumer.caller.queue(Queue::Host), move || {
            let now = present.get().map(|present| present()).unwrap_or_default();
            let mut subscription =
                Subscription::open_checked(log, archive, &start, if_too_old, now)?;
            filled.iter().for_each(|block| subscription.note_filled(block.slot, block.parent_slot));
            Ok::<_, Refusal>(subscription)
        });
        Ok(Subscriber::new(
            opening.await?,
            self.ended_below.subscribe(),
            self.serving.subscribe(),
            consumer,
            heartbeats,
        ))
    }

    /// The archive, once every early range of this slot below the index `end` has become durable.
    pub(crate) async fn archive_with(&self, slot: u64, end: u32) -> Archive {
        let mut commits = self.ended_below.subscribe();
        while self.previews.has_range_below(slot, end) {
            _ = commits.changed().await;
        }
        self.archive.clone()
    }

    /// Refuses while consumers are not served.
    pub fn check_serving(&self) -> Result<(), Refusal> {
        self.serving.borrow().clone()
    }

    pub(crate) fn watch_serving(&self) -> watch::Receiver<Result<(), Refusal>> {
        self.serving.subscribe()
    }
}
