//! The batches of whichever node answers, from one connection after another.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture, Shared};
use keelway_proto::{EventBatch, FilledBlock, Start, SubscribeRequest};
use tokio::time::{Instant, timeout_at};

use crate::batches::Batches;
use crate::failover::better_node;
use crate::{Client, Error};

const FIRST_RETRY: Duration = Duration::from_millis(5);
/// A try costs one `connect`, and a long pause would add to the node's own time to restart.
const SLOWEST_RETRY: Duration = Duration::from_millis(100);
/// Five heartbeats. It doubles while no node answers, since all may be slow to find an old cursor.
const FIRST_PATIENCE: Duration = Duration::from_secs(2);
const MOST_PATIENCE: Duration = Duration::from_secs(64);

pub(crate) struct NodeStream {
    /// Its first node is the one in use.
    pub client: Client,
    /// Where the next connection starts: after the last batch received.
    pub resume: Start,
    pub fills_gaps: bool,
    pub on_wait: Box<dyn FnMut(&Error) + Send>,
    /// What the next connection tells the node.
    filled: Vec<FilledBlock>,
    /// Kept here, since a fill's work may interrupt the wait for it.
    opening: Option<BoxFuture<'static, Result<Batches, Error>>>,
    batches: Option<Batches>,
    is_new_connection: bool,
    /// When the present wait counts as silence.
    silent_at: Option<Instant>,
    /// Runs from the last event, if there are several nodes.
    better_node: Option<Shared<BoxFuture<'static, (usize, String)>>>,
    trouble: Trouble,
}

/// What has gone wrong since the last batch.
#[derive(Default)]
struct Trouble {
    pause: Duration,
    silences: u32,
    /// Nodes in a row whose answer no waiting can cure. A batch without events does not end the row.
    refusals: usize,
    /// The causes that have been reported, at most one for each node.
    reported: Vec<String>,
}

impl NodeStream {
    pub fn new(client: Client, resume: Start) -> Self {
        let on_wait = Box::new(|error: &Error| tracing::info!(%error, "waiting for the node"));
        let (fills_gaps, filled, opening, batches, is_new_connection, silent_at, trouble) =
            Default::default();
        Self {
            client,
            resume,
            fills_gaps,
            on_wait,
            filled,
            opening,
            batches,
            is_new_connection,
            silent_at,
            better_node: None,
            trouble,
        }
    }

    /// Subscribes again, to tell the node of these blocks.
    pub fn report(&mut self, filled: Vec<FilledBlock>) {
        (self.filled, self.opening, self.batches) = (filled, None, None);
        self.silent_at = None;
    }

    pub async fn next(&mut self) -> Result<EventBatch, Error> {
        loop {
            if self.better_node.is_none() && !self.client.fallbacks.is_empty() {
                self.better_node = Some(better_node(self.client.clone()).boxed().shared());
            }
            let better_node = OptionFuture::from(self.better_node.clone());
            let received = tokio::select! {
                biased;
                received = self.receive_in_time() => received,
                Some((place, why)) = better_node => {
                    self.tell(&Error::Disconnected(why));
                    // This node has not refused, and may be the only one that keeps the cursor.
                    self.trouble.refusals = 0;
                    (0..=place).for_each(|_| self.move_on());
                    continue;
                }
            };
            match received {
                Some(Ok(batch)) => {
                    self.better_node.take_if(|_| !batch.events.is_empty());
                    let resume = Start::Cursor(batch.cursor.clone());
                    let is_first = std::mem::take(&mut self.is_new_connection);
                    let is_heartbeat =
                        !is_first && batch.events.is_empty() && resume == self.resume;
                    // A node may send a first batch each time, and then refuse, as one with a damaged log does.
                    let refusals = if batch.events.is_empty() { self.trouble.refusals } else { 0 };
                    (self.resume, self.trouble) =
                        (resume, Trouble { refusals, ..Trouble::default() });
                    self.filled.clear();
                    if !is_heartbeat {
                        return Ok(batch);
                    }
                }
                Some(Err(error)) => {
                    let trouble = &mut self.trouble;
                    trouble.refusals = if error.is_temporary() { 0 } else { trouble.refusals + 1 };
                    if trouble.refusals > self.client.fallbacks.len() {
                        self.batches = None;
                        return Err(error);
                    }
                    self.tell(&error);
                    self.move_on();
                }
                None => {
                    let socket = self.client.socket.display();
                    self.tell(&Error::Disconnected(format!("{socket} sends no heartbeat")));
                    (self.trouble.silences, self.trouble.refusals) = (self.trouble.silences + 1, 0);
                    // A lone node may only be paused, and then goes on with this connection.
                    if !self.client.fallbacks.is_empty() {
                        self.move_on();
                    }
                }
            }
        }
    }

    fn move_on(&mut self) {
        (self.opening, self.batches, self.silent_at, self.better_node) = (None, None, None, None);
        self.client.rotate();
        self.trouble.pause = (self.trouble.pause * 2).clamp(FIRST_RETRY, SLOWEST_RETRY);
    }

    fn tell(&mut self, error: &Error) {
        let (reported, cause) = (&mut self.trouble.reported, error.to_string());
        if !reported.contains(&cause) {
            reported.insert(0, cause);
            reported.truncate(1 + self.client.fallbacks.len());
            (self.on_wait)(error);
        }
    }

    /// `None` if the node has been silent for too long.
    async fn receive_in_time(&mut self) -> Option<Result<EventBatch, Error>> {
        let rounds = self.trouble.silences / (1 + self.client.fallbacks.len() as u32);
        let patience =
            FIRST_PATIENCE.saturating_mul(2u32.saturating_pow(rounds)).min(MOST_PATIENCE);
        let silent_at = *self.silent_at.get_or_insert_with(|| Instant::now() + patience);
        let received = match self.batches.as_ref().is_none_or(|it| it.has_heartbeats) {
            true => timeout_at(silent_at, self.receive()).await.ok(),
            false => Some(self.receive().await),
        };
        self.silent_at = None;
        received
    }

    async fn receive(&mut self) -> Result<EventBatch, Error> {
        let batches = match &mut self.batches {
            Some(batches) => batches,
            none => {
                let opening = self.opening.get_or_insert_with(|| {
                    let request = SubscribeRequest {
                        gap_if_too_old: self.fills_gaps,
                        fills_gaps: self.fills_gaps,
                        filled: self.filled.clone(),
                        heartbeats: true,
                        ..self.resume.clone().into()
                    };
                    open(self.client.clone(), request, self.trouble.pause).boxed()
                });
                let opened = opening.await;
                (self.opening, self.is_new_connection) = (None, true);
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

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_new_subscription_is_not_blamed_for_the_time_that_the_consumer_took() {
        let folder = tempfile::tempdir().unwrap();
        let socket = folder.path().join("slow.sock");
        let _has_yet_to_answer = std::os::unix::net::UnixListener::bind(&socket).unwrap();
        let mut stream = NodeStream::new(Client::new(socket), Start::Oldest);
        stream.on_wait = Box::new(|error| panic!("{error}"));
        for _ in 0..2 {
            assert!(timeout(FIRST_PATIENCE / 2, stream.next()).await.is_err());
            sleep(FIRST_PATIENCE).await;
            stream.report(Vec::new());
        }
    }
}
