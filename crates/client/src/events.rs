//! A subscription that outlives connections. All that it keeps is the last cursor.

use std::{collections::VecDeque, time::Duration};

use keelway_proto::{Event, EventBatch, Start, SubscribeRequest};
use tonic::Streaming;

use crate::{Client, Error, fill::Fill};

const FIRST_RETRY: Duration = Duration::from_millis(5);
/// A try costs one `connect`, and a long pause would add to the node's own time to restart.
const SLOWEST_RETRY: Duration = Duration::from_millis(100);

/// A node's events, each exactly once.
///
/// It waits for a node that is down, busy or catching up, and resumes where it was. An error is one that
/// waiting can't cure, such as a cursor that is too old. Dropping a pending call loses no event.
pub struct Events {
    client: Client,
    /// Where the next connection starts: after the last batch received.
    resume: Start,
    stream: Option<Streaming<EventBatch>>,
    /// What [`Self::next`] has yet to give of a batch, and that batch's cursor.
    received: (VecDeque<Event>, String),
    fills_gaps: bool,
    fill: Option<Fill>,
    /// The rest of the batch that the gap being filled was in.
    after_fill: Option<EventBatch>,
    on_wait: Box<dyn FnMut(&Error) + Send>,
}

impl Events {
    pub(crate) fn new(client: Client, start: Start) -> Self {
        let on_wait = Box::new(|error: &Error| tracing::info!(%error, "waiting for the node"));
        let (stream, received, fills_gaps, fill, after_fill) = Default::default();
        Self { client, resume: start, stream, received, fills_gaps, fill, after_fill, on_wait }
    }

    /// Fills each gap from the node's [history](Client::history), and so too what was trimmed, in place
    /// of `too_old`. Its blocks come as `range` and `block` events with `seq` 0, one version of each
    /// slot, before any later event. What nobody has is still a `gap`.
    ///
    /// Only this client can resume from the cursors of those events.
    pub fn fill_gaps(self) -> Self {
        Self { fills_gaps: true, ..self }
    }

    /// Calls `report` when a wait for the node starts, or its cause changes.
    pub fn on_wait(mut self, report: impl FnMut(&Error) + Send + 'static) -> Self {
        self.on_wait = Box::new(report);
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
        let (mut pause, mut reported) = (FIRST_RETRY, String::new());
        loop {
            match self.try_next_batch().await {
                Ok(batch) => return Ok(batch),
                Err(error) => {
                    if !error.is_temporary() {
                        return Err(error);
                    }
                    if reported != error.to_string() {
                        reported = error.to_string();
                        (self.on_wait)(&error);
                    }
                }
            }
            tokio::time::sleep(pause).await;
            pause = SLOWEST_RETRY.min(pause * 2);
        }
    }

    async fn try_next_batch(&mut self) -> Result<EventBatch, Error> {
        if let Start::Cursor(cursor) = &self.resume
            && let Some(fill) = Fill::resume(cursor)?
        {
            (self.resume, self.fill) = (Start::Cursor(fill.then.clone()), Some(fill));
        }
        if let Some(fill) = &mut self.fill
            && let Some(events) = fill.next(&self.client).await?
        {
            return Ok(EventBatch { events, cursor: fill.cursor(), log_changed: false });
        }
        self.fill = None;
        let batch = match self.after_fill.take() {
            Some(rest) => rest,
            None => {
                let batch = self.receive().await.inspect_err(|_| self.stream = None)?;
                self.resume = Start::Cursor(batch.cursor.clone());
                batch
            }
        };
        Ok(if self.fills_gaps { self.cut_at_gap(batch) } else { batch })
    }

    /// Returns the events before the first gap, and starts to fill it.
    fn cut_at_gap(&mut self, mut batch: EventBatch) -> EventBatch {
        let fills = batch.events.iter().map(Fill::in_place_of);
        let Some((at, fill)) = fills.enumerate().find_map(|(at, fill)| Some((at, fill?))) else {
            return batch;
        };
        let events = batch.events.drain(at..).skip(1).collect();
        let cursor = std::mem::replace(&mut batch.cursor, fill.cursor());
        self.after_fill = Some(EventBatch { events, cursor, log_changed: false });
        self.fill = Some(fill);
        batch
    }

    async fn receive(&mut self) -> Result<EventBatch, Error> {
        let stream = match &mut self.stream {
            Some(stream) => stream,
            None => {
                let request = SubscribeRequest {
                    gap_if_too_old: self.fills_gaps,
                    ..self.resume.clone().into()
                };
                self.stream
                    .insert(self.client.connect().await?.subscribe(request).await?.into_inner())
            }
        };
        stream.message().await?.ok_or_else(|| Error::Disconnected("the stream ended".into()))
    }
}
