//! Runs the client's production fill between a subscription and its consumer.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use keelway_client::fill::Fill;
use keelway_log::LogReader;
use keelway_stream::proto::HistoryRequest;
use keelway_stream::{EventBatch, IfTooOld, Kind, Refusal, Start, Subscription};

use crate::consumer::{self, Surroundings};
use crate::requests::{FetchCall, HistoryCall, by_id};

/// A fill holds up live events only while blocks are coming. It has this long to see that none is.
const LONGEST_HOLD: Duration = Duration::from_secs(1);
/// A consumer that has not read for this long was stalled.
const STALL: Duration = Duration::from_millis(400);

/// It lasts for one connection, so every hang-up and crash resumes a fill from its cursor alone.
pub(crate) struct Filler {
    fill: Fill,
    /// After the subscription's last batch.
    resume: Start,
    /// The first call, and the bypass.
    histories: [Option<(HistoryRequest, HistoryCall)>; 2],
    fetch: Option<((u64, Bytes), FetchCall)>,
    polled_at: Duration,
    /// When it last gave a block, or held none of the node's events.
    flowed_at: Duration,
}

impl Filler {
    pub fn new(fill: Fill, resume: Start, now: Duration) -> Self {
        Self { fill, resume, histories: [None, None], fetch: None, polled_at: now, flowed_at: now }
    }

    /// The consumer's next batch, if one is ready. The outer error is a broken promise.
    pub fn next_batch(
        &mut self,
        subscription: &mut Subscription,
        log: &LogReader,
        at: &mut Surroundings<'_>,
    ) -> Result<Result<Option<EventBatch>, Refusal>> {
        loop {
            let batch = self.poll(at)?;
            if batch.is_some() || !self.fill.wants_batch() {
                return Ok(Ok(batch));
            }
            let reported = self.report(subscription, log, at);
            match reported.and_then(|()| consumer::poll(subscription, at)) {
                Ok(Some(batch)) => {
                    self.resume = Start::Cursor(batch.cursor.clone());
                    self.fill.on_batch(batch);
                }
                other => return Ok(other),
            }
        }
    }

    /// Subscribes again if the fill has blocks to tell the node of.
    fn report(
        &mut self,
        subscription: &mut Subscription,
        log: &LogReader,
        at: &mut Surroundings<'_>,
    ) -> Result<(), Refusal> {
        let Some(filled) = self.fill.report(at.now) else { return Ok(()) };
        at.tally.note("fill reported its blocks");
        *subscription = Subscription::open_with(log.clone(), &self.resume, IfTooOld::Fill)?;
        filled.iter().for_each(|block| subscription.note_filled(block.slot, block.parent_slot));
        Ok(())
    }

    /// Works until the fill has a batch for the consumer, or must wait.
    fn poll(&mut self, at: &mut Surroundings<'_>) -> Result<Option<EventBatch>> {
        let was_stalled = at.now > std::mem::replace(&mut self.polled_at, at.now) + STALL;
        let batch = loop {
            let batch = self.fill.poll(at.now);
            if batch.is_some()
                || !(self.poll_fetch(at)?
                    || self.poll_history(false, at)?
                    || self.poll_history(true, at)?)
            {
                break batch;
            }
        };
        let mut events = batch.iter().flat_map(|batch| &batch.events);
        if was_stalled
            || self.fill.wants_batch()
            || events.any(|event| matches!(event.kind, Some(Kind::Block(_))))
        {
            self.flowed_at = at.now;
        }
        ensure!(at.now <= self.flowed_at + LONGEST_HOLD, "a fill holds up events for a search");
        Ok(batch)
    }

    /// Returns whether the fill was told anything.
    fn poll_fetch(&mut self, at: &Surroundings<'_>) -> Result<bool> {
        let wanted = self.fill.fetch();
        self.fetch.take_if(|(running, _)| Some(&*running) != wanted.as_ref());
        if let (None, Some((slot, id))) = (&self.fetch, wanted) {
            let task = by_id(at.fetcher, (slot, id[..].try_into()?));
            self.fetch = Some(((slot, id), task));
        }
        let Some(found) = self.fetch.as_mut().and_then(|(_, task)| task.poll()) else {
            return Ok(false);
        };
        self.fetch = None;
        self.fill
            .on_fetch(found.ok_or_else(|| Refusal::NotFound(Default::default()).into()), at.now);
        Ok(true)
    }

    /// Returns whether the fill was told anything.
    fn poll_history(&mut self, is_bypass: bool, at: &mut Surroundings<'_>) -> Result<bool> {
        let (fill, history) = (&mut self.fill, &mut self.histories[usize::from(is_bypass)]);
        let wanted = if is_bypass { fill.bypass_request() } else { fill.history_request() };
        history.take_if(|(running, _)| Some(&*running) != wanted);
        let Some(request) = wanted else { return Ok(false) };
        if history.is_none() {
            crate::trace(
                at.node,
                at.now,
                format_args!("fill {} asks History: {request:?}", at.consumer),
            );
        }
        let (_, call) =
            history.get_or_insert_with(|| (request.clone(), HistoryCall::of(at.fetcher, request)));
        let Some(item) = call.poll(at)? else { return Ok(false) };
        history.take_if(|_| !matches!(item, Ok(Some(_))));
        let take = if is_bypass { Fill::on_bypass } else { Fill::on_history };
        take(fill, item.map_err(Into::into), at.now);
        Ok(true)
    }
}
