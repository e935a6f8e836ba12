//! Runs a fill's History and FetchBlock calls on a real node.

use std::future::pending;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt, TryFutureExt};
use keelway_proto::{EventBatch, FetchedBlock, FilledBlock, HistoryItem, HistoryRequest, Refusal};
use tokio::time::{Instant, sleep_until};

use super::Fill;
use crate::{Client, Error, History};

pub(crate) type HistoryCall = BoxStream<'static, Result<HistoryItem, Error>>;
type FetchCall = BoxFuture<'static, Result<FetchedBlock, Error>>;

/// A fill and the calls that are running for it. They go on only while [`Self::work`] is awaited.
pub(crate) struct Calls {
    pub fill: Fill,
    client: Client,
    began: Instant,
    history: Option<(HistoryRequest, HistoryCall)>,
    bypass: Option<(HistoryRequest, HistoryCall)>,
    fetch: Option<((u64, Bytes), FetchCall)>,
}

impl Calls {
    pub fn new(fill: Fill, client: Client) -> Self {
        Self { fill, client, began: Instant::now(), history: None, bypass: None, fetch: None }
    }

    /// Sends later calls to this node. Those that run on another fail, and the fill makes them again.
    pub fn follow(&mut self, client: &Client) {
        if self.client.address.name != client.address.name {
            self.client = client.clone();
            let moved = || Error::Disconnected("the subscription has moved to another node".into());
            if self.fetch.take().is_some() {
                self.fill.on_fetch(Err(moved()), self.began.elapsed());
            }
            if self.bypass.take().is_some() {
                self.fill.on_bypass(Err(moved()), self.began.elapsed());
            }
            if self.history.take().is_some() {
                self.fill.on_history(Err(moved()), self.began.elapsed());
            }
        }
    }

    pub fn poll(&mut self) -> Option<EventBatch> {
        self.fill.poll(self.began.elapsed())
    }

    pub fn report(&mut self) -> Option<Vec<FilledBlock>> {
        self.fill.report(self.began.elapsed())
    }

    /// Returns once the fill has something new to go on. Dropping a pending call loses nothing.
    pub async fn work(&mut self) {
        // The node at this socket may be on a restarted chain by now, and the cursor lets it tell.
        let call = |it: &HistoryRequest| {
            let cursor = self.fill.node_cursor.clone();
            history(self.client.clone(), HistoryRequest { cursor, ..it.clone() })
        };
        for (running, request) in [
            (&mut self.history, self.fill.history_request()),
            (&mut self.bypass, self.fill.bypass_request()),
        ] {
            if running.as_ref().map(|(running, _)| running) != request {
                *running = request.map(|it| (it.clone(), call(it)));
            }
        }
        let block = self.fill.fetch();
        if self.fetch.as_ref().map(|(running, _)| running) != block.as_ref() {
            let call = |block| fetch(self.client.clone(), block, self.fill.wants_conflict());
            self.fetch = block.map(|block| (block.clone(), call(block)));
        }
        let deadline = self.fill.deadline().map(|at| sleep_until(self.began + at));
        tokio::select! {
            biased;
            fetched = if_any(self.fetch.as_mut().map(|(_, call)| call)) => {
                self.fetch = None;
                self.fill.on_fetch(fetched, self.began.elapsed());
            }
            item = if_any(self.history.as_mut().map(|(_, call)| call.next())) => {
                self.history.take_if(|_| !matches!(item, Some(Ok(_))));
                self.fill.on_history(item.transpose(), self.began.elapsed());
            }
            item = if_any(self.bypass.as_mut().map(|(_, call)| call.next())) => {
                self.bypass.take_if(|_| !matches!(item, Some(Ok(_))));
                self.fill.on_bypass(item.transpose(), self.began.elapsed());
            }
            () = if_any(deadline) => {}
        }
    }
}

async fn if_any<T>(future: Option<impl Future<Output = T>>) -> T {
    match future {
        Some(future) => future.await,
        None => pending().await,
    }
}

pub(crate) fn history(client: Client, request: HistoryRequest) -> HistoryCall {
    let next = async |mut history: History| Ok(history.next().await?.zip(Some(history)));
    let call = async move { client.history_of(request).await };
    call.map_ok(move |history| stream::try_unfold(history, next)).try_flatten_stream().boxed()
}

fn fetch(client: Client, (slot, id): (u64, Bytes), wants_conflict: bool) -> FetchCall {
    let id = id[..].try_into().map_err(|_| Refusal::Invalid("an id is 32 bytes".into()));
    let call = async move {
        let mut fetched = client.fetch_block(slot, id?).await?;
        if wants_conflict {
            let request =
                HistoryRequest { first_slot: slot, last_slot: slot, ..HistoryRequest::default() };
            match history(client, request).next().await {
                Some(Ok(HistoryItem::Block(it))) if it.block.slot == slot => {
                    fetched.conflict = it.conflict
                }
                Some(Err(error)) if error.is_temporary() => return Err(error),
                _ => {}
            }
        }
        Ok(fetched)
    };
    call.boxed()
}
