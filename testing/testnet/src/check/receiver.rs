//! Takes events off a node's socket and notes when. It does no checking, so that no check delays the
//! next batch, and it runs on the consumers' cores if they have their own.

use std::collections::HashMap;
use std::sync::Arc;

use keelway_client::{Error, EventBatch, Kind, Start};
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use crate::clock::{micros, unix_now};
use crate::record::{Record, Seen};
use crate::run::Run;

/// Past this many unchecked batches, which is 0.1 s of full load, the receiver waits.
const BATCHES_QUEUED: usize = 256;

/// A batch, and when the consumer held it.
pub(super) struct Held {
    pub batch: EventBatch,
    pub at_us: u64,
    pub unix_us: u64,
}

/// Subscribes on `runtime`, until the channel is dropped or has given an error.
pub(super) fn subscribe(
    run: &Arc<Run>,
    runtime: &Handle,
    node: usize,
    start: Start,
) -> mpsc::Receiver<Result<Held, Error>> {
    let (run, (batches, received)) = (run.clone(), mpsc::channel(BATCHES_QUEUED));
    runtime.spawn(async move {
        let mut events = run.client(node).subscribe(start);
        loop {
            let batch = tokio::select! {
                batch = events.next_batch() => batch,
                () = batches.closed() => return,
            };
            let (at_us, unix_us) = (run.clock.now_us(), micros(unix_now()));
            for event in batch.iter().flat_map(|batch| &batch.events) {
                if let Some(Kind::Range(range)) = &event.kind {
                    keelway_stamps::held(range.slot, range.start);
                }
            }
            let has_failed = batch.is_err();
            let held = batch.map(|batch| Held { batch, at_us, unix_us });
            if batches.send(held).await.is_err() || has_failed {
                return;
            }
        }
    });
    received
}

/// One more live consumer of a lone node. It is timed like the first, and checks nothing.
pub(crate) async fn follow(run: Arc<Run>) {
    let (mut events, mut seen) = (run.client(0).subscribe(Start::Oldest), Seen::default());
    let (mut number, mut ready_us) = (0, HashMap::<u64, u64>::new());
    while let Some(batch) = run.stop.run_until_cancelled(events.next_batch()).await {
        let at_us = run.clock.now_us();
        let batch = match batch {
            Ok(batch) => batch,
            Err(error) => return run.violation(0, format!("a further consumer failed: {error}")),
        };
        let now = (at_us / micros(run.plan.interval)) as u32;
        if now != number {
            run.record(Record::Interval { node: 0, number, seen: std::mem::take(&mut seen) });
            number = now;
        }
        for event in batch.events {
            if let Some(Kind::Range(range)) = event.kind
                && let Some(known) = run.slot(range.slot).filter(|it| it.plan.lie.is_none())
                && let Ok(set) = known.plan.sets.binary_search_by_key(&range.start, |set| set.index)
            {
                let ready_us = ready_us.entry(range.slot).or_default();
                *ready_us = known.ready_us(set).max(*ready_us);
                seen.sets.add(at_us.saturating_sub(*ready_us), 1);
            }
        }
    }
    run.record(Record::Interval { node: 0, number, seen });
}
