//! A subscription that outlives connections. All that it keeps is the last cursor.

use std::{collections::VecDeque, time::Duration};

use keelway_proto::{Event, EventBatch, Start, SubscribeRequest};
use tonic::Streaming;

use crate::{Client, Error};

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
    received: VecDeque<Event>,
    on_wait: Box<dyn FnMut(&Error) + Send>,
}

impl Events {
    pub(crate) fn new(client: Client, start: Start) -> Self {
        let on_wait = Box::new(|error: &Error| tracing::info!(%error, "waiting for the node"));
        Self { client, resume: start, stream: None, received: VecDeque::new(), on_wait }
    }

    /// Calls `report` when a wait for the node starts, or its cause changes.
    pub fn on_wait(mut self, report: impl FnMut(&Error) + Send + 'static) -> Self {
        self.on_wait = Box::new(report);
        self
    }

    /// The next event.
    pub async fn next(&mut self) -> Result<Event, Error> {
        loop {
            if let Some(event) = self.received.pop_front() {
                return Ok(event);
            }
            self.received = self.next_batch().await?.events.into();
        }
    }

    /// The next events, as the node sent them. A batch may be empty, as the first of a connection often is.
    pub async fn next_batch(&mut self) -> Result<EventBatch, Error> {
        if let (Start::Cursor(cursor), false) = (&self.resume, self.received.is_empty()) {
            let events = std::mem::take(&mut self.received).into();
            return Ok(EventBatch { events, cursor: cursor.clone(), log_changed: false });
        }
        let (mut pause, mut reported) = (FIRST_RETRY, String::new());
        loop {
            match self.receive().await {
                Ok(batch) => {
                    self.resume = Start::Cursor(batch.cursor.clone());
                    return Ok(batch);
                }
                Err(error) => {
                    self.stream = None;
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

    async fn receive(&mut self) -> Result<EventBatch, Error> {
        let stream = match &mut self.stream {
            Some(stream) => stream,
            None => {
                let request = SubscribeRequest::from(self.resume.clone());
                self.stream
                    .insert(self.client.connect().await?.subscribe(request).await?.into_inner())
            }
        };
        stream.message().await?.ok_or_else(|| Error::Disconnected("the stream ended".into()))
    }
}
