//! A subscription that outlives connections. All that it keeps is the last cursor.

use std::{collections::VecDeque, time::Duration};

use futures_util::{FutureExt, future::BoxFuture};
use keelway_proto::{Event, EventBatch, FilledBlock, Start, SubscribeRequest};

use crate::batches::Batches;
use crate::fill::{Fill, calls::Calls};
use crate::{Client, Error};

const FIRST_RETRY: Duration = Duration::from_millis(5);
/// A try costs one `connect`, and a long pause would add to the node's own time to restart.
const SLOWEST_RETRY: Duration = Duration::from_millis(100);

/// A node's events, each exactly once.
///
/// It waits for a node that is down, busy or catching up, and resumes where it was. An error is one that
/// waiting can't cure, such as a cursor that is too old. Dropping a pending call loses no event.
pub struct Events {
    stream: NodeStream,
    /// What [`Self::next`] has yet to give of a batch, and that batch's cursor.
    received: (VecDeque<Event>, String),
    has_begun: bool,
    fill: Option<Calls>,
}

/// The node's own batches.
struct NodeStream {
    client: Client,
    /// Where the next connection starts: after the last batch received.
    resume: Start,
    fills_gaps: bool,
    /// What the next connection tells the node.
    filled: Vec<FilledBlock>,
    /// Kept here, since a fill's work may interrupt the wait for it.
    opening: Option<BoxFuture<'static, Result<Batches, Error>>>,
    batches: Option<Batches>,
    pause: Duration,
    /// The cause of the present wait.
    reported: String,
    on_wait: Box<dyn FnMut(&Error) + Send>,
}

impl Events {
    pub(crate) fn new(client: Client, resume: Start) -> Self {
        let on_wait = Box::new(|error: &Error| tracing::info!(%error, "waiting for the node"));
        let (fills_gaps, filled, opening, batches, pause, reported) = Default::default();
        let stream = NodeStream {
            client,
            resume,
            fills_gaps,
            filled,
            opening,
            batches,
            pause,
            reported,
            on_wait,
        };
        Self { stream, received: Default::default(), has_begun: false, fill: None }
    }

    /// Gives late blocks, and those that the node's [history](Client::history) has for a gap or for
    /// what was trimmed, as `range` events from index 0 and a `block`, with `seq` 0.
    ///
    /// A block comes at most once, and may come after its slot's `gap` or `abandoned`. A `late` is
    /// passed on only if it has `maybe_had`, or its block can't be had. What can't be had now is
    /// asked for again in the background.
    ///
    /// Only this client can resume from the cursors that it then gives.
    pub fn fill_gaps(mut self) -> Self {
        (self.stream.fills_gaps, self.has_begun) = (true, self.fill.is_some());
        self.fill.iter_mut().for_each(|calls| calls.fill.takes_no_more = false);
        self
    }

    /// Calls `report` when a wait for the node starts, or its cause changes.
    pub fn on_wait(mut self, report: impl FnMut(&Error) + Send + 'static) -> Self {
        self.stream.on_wait = Box::new(report);
        self
    }

    /// The next event.
    pub async fn next(&mut self) -> Result<Event, Error> {
        loop {
            if let Some(event) = self.received.0.pop_front() {
                return Ok(event);
            }
            let batch = self.next_batch().await?;
            self.received = (batch.events.into(), batch.cursor);
        }
    }

    /// The next events, as the node sent them. A batch may be empty, as the first of a connection often is.
    pub async fn next_batch(&mut self) -> Result<EventBatch, Error> {
        if !self.received.0.is_empty() {
            let (events, cursor) = std::mem::take(&mut self.received);
            return Ok(EventBatch { events: events.into(), cursor, log_changed: false });
        }
        if !self.has_begun {
            self.begin()?;
        }
        let Some(calls) = &mut self.fill else { return self.stream.next().await };
        loop {
            if let Some(batch) = calls.poll() {
                return Ok(batch);
            }
            if let Some(filled) = calls.report() {
                (self.stream.filled, self.stream.opening, self.stream.batches) =
                    (filled, None, None);
            }
            let wants_batch = calls.fill.wants_batch();
            tokio::select! {
                () = calls.work() => {}
                batch = self.stream.next(), if wants_batch => calls.fill.on_batch(batch?),
            }
        }
    }

    /// A fill's cursor needs a fill, also for a consumer that has stopped asking for one.
    fn begin(&mut self) -> Result<(), Error> {
        let NodeStream { client, resume, fills_gaps, .. } = &mut self.stream;
        let (mut fill, start) = Fill::new(resume.clone())?;
        if *fills_gaps || start != *resume {
            fill.takes_no_more = !*fills_gaps;
            (self.fill, *resume) = (Some(Calls::new(fill, client.clone())), start);
        }
        self.has_begun = true;
        Ok(())
    }
}

impl NodeStream {
    async fn next(&mut self) -> Result<EventBatch, Error> {
        loop {
            match self.receive().await {
                Ok(batch) => {
                    self.resume = Start::Cursor(batch.cursor.clone());
                    self.pause = Duration::ZERO;
                    self.reported.clear();
                    self.filled.clear();
                    return Ok(batch);
                }
                Err(error) => {
                    self.batches = None;
                    if !error.is_temporary() {
                        return Err(error);
                    }
                    if self.reported != error.to_string() {
                        self.reported = error.to_string();
                        (self.on_wait)(&error);
                    }
                    self.pause = (self.pause * 2).clamp(FIRST_RETRY, SLOWEST_RETRY);
                }
            }
        }
    }

    async fn receive(&mut self) -> Result<EventBatch, Error> {
        let batches = match &mut self.batches {
            Some(batches) => batches,
            none => {
                let opening = self.opening.get_or_insert_with(|| {
                    let (start, gap_if_too_old) = (self.resume.clone(), self.fills_gaps);
                    let filled = self.filled.clone();
                    let request = SubscribeRequest { gap_if_too_old, filled, ..start.into() };
                    open(self.client.clone(), request, self.pause).boxed()
                });
                let opened = opening.await;
                self.opening = None;
                none.insert(opened?)
            }
        };
        batches.next().await
    }
}

async fn open(
    client: Client,
    request: SubscribeRequest,
    pause: Duration,
) -> Result<Batches, Error> {
    if !pause.is_zero() {
        tokio::time::sleep(pause).await;
    }
    Batches::open(client.open_socket()?, request).await
}
