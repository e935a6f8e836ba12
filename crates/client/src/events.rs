//! A subscription that outlives connections. All that it keeps is the last cursor.

use std::collections::VecDeque;

use keelway_proto::{Event, EventBatch, Start};

use crate::fill::{Fill, calls::Calls};
use crate::node_stream::{NodeStream, Subscribing};
use crate::{Client, Error};

/// A node's events, each exactly once.
///
/// It waits for a node that is down, busy or catching up, or [fails over](Client::or), and resumes where
/// it was. An error is one that waiting can't cure, such as a cursor that is too old for every node.
/// Dropping a pending call loses no event.
pub struct Events {
    stream: NodeStream<Subscribing>,
    /// What [`Self::next`] has yet to give of a batch, and that batch's cursor.
    received: (VecDeque<Event>, String),
    has_begun: bool,
    fill: Option<Calls>,
}

impl Events {
    pub(crate) fn new(client: Client, resume: Start) -> Self {
        let stream = NodeStream::new(client, Subscribing { resume, ..Subscribing::default() });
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
        if !self.stream.call.fills_gaps {
            // An open call would still end at what was trimmed.
            self.stream.call_again();
        }
        (self.stream.call.fills_gaps, self.has_begun) = (true, self.fill.is_some());
        self.fill.iter_mut().for_each(|calls| calls.fill.switch_on());
        self
    }

    /// Calls `report` when a wait for the node starts, or its cause changes.
    pub fn on_wait(mut self, report: impl FnMut(&Error) + Send + 'static) -> Self {
        self.stream.on_wait = Box::new(report);
        self
    }

    /// The node that it reads from now. Ask that one for the block of a `late`.
    pub fn node(&self) -> &Client {
        &self.stream.client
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
                self.stream.call.filled = filled;
                self.stream.call_again();
            }
            let wants_batch = calls.fill.wants_batch();
            tokio::select! {
                () = calls.work() => {}
                batch = self.stream.next(), if wants_batch => {
                    calls.follow(&self.stream.client);
                    self.stream.seats().inspect(|&seats| calls.fill.set_seats(seats));
                    calls.fill.on_batch(batch?);
                }
            }
        }
    }

    /// A fill's cursor needs a fill, also for a consumer that has stopped asking for one.
    fn begin(&mut self) -> Result<(), Error> {
        let NodeStream { client, call: Subscribing { resume, fills_gaps, .. }, .. } =
            &mut self.stream;
        let (mut fill, start) = Fill::switched_off(resume.clone())?;
        if *fills_gaps {
            fill.switch_on();
        }
        if *fills_gaps || start != *resume {
            (self.fill, *resume) = (Some(Calls::new(fill, client.clone())), start);
        }
        self.has_begun = true;
        Ok(())
    }
}
