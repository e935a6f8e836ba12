//! Takes events off a node's socket and notes when. It does no checking, so that no check delays the
//! next batch, and it runs on the consumers' cores if they have their own.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use keelway_client::{
    Error, Event, EventBatch, Events, FollowKind, Follower, Inventory, Kind, Start,
};
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use crate::clock::{micros, unix_now};
use crate::plan::Stream;
use crate::record::{Record, Seen};
use crate::run::Run;

/// Past this many unchecked batches, which is 0.1 s of full load, the receiver waits.
const BATCHES_QUEUED: usize = 256;
/// A follower's root is this far behind the tip, which is enough for any outage in a test.
const SLOTS_KEPT: u64 = 8192;
/// With many seats those are too few, and it is this far behind.
const TIME_KEPT: Duration = Duration::from_secs(90);

/// A batch, and when the consumer held it. The events of `Follow` have no numbers.
pub(super) struct Held {
    pub batch: EventBatch,
    pub at_us: u64,
    pub unix_us: u64,
}

enum Call {
    Subscribe(Box<Events>),
    Follow(Box<Follower>),
}

impl Call {
    /// `Follow` always starts at the run's first slot.
    fn new(run: &Run, node: usize, stream: Stream, start: Start) -> Self {
        let has = Inventory::from_slot(run.plan.chain.slots.start).early(stream == Stream::Early);
        match stream {
            Stream::Subscribe => Self::Subscribe(run.client(node).subscribe(start).into()),
            Stream::Follow | Stream::Early => Self::Follow(run.client(node).follow(has).into()),
        }
    }

    async fn next(&mut self, run: &Run) -> Result<Held, Error> {
        let batch = match self {
            Self::Subscribe(events) => events.next_batch().await?,
            Self::Follow(chain) => {
                let kept = run.plan.chain.slots_in(TIME_KEPT).max(SLOTS_KEPT);
                chain.forget_below(run.plan.slot_at(run.clock.now()).saturating_sub(kept));
                let events = chain.next_batch().await?.events.into_iter();
                let events = events
                    .map(|it| Event { kind: it.kind.and_then(same_kind), ..Event::default() });
                EventBatch { events: events.collect(), ..EventBatch::default() }
            }
        };
        Ok(Held { batch, at_us: run.clock.now_us(), unix_us: micros(unix_now()) })
    }
}

fn same_kind(kind: FollowKind) -> Option<Kind> {
    Some(match kind {
        FollowKind::Range(it) => Kind::Range(it),
        FollowKind::Block(it) => Kind::Block(it),
        FollowKind::Abandoned(it) => Kind::Abandoned(it),
        FollowKind::Conflict(it) => Kind::Conflict(it),
        FollowKind::Drop(it) => Kind::Drop(it),
        FollowKind::Overload(it) => Kind::Overload(it),
        FollowKind::Restart(it) => Kind::Restart(it),
        FollowKind::Missing(_) | FollowKind::FarParent(_) => return None,
    })
}

/// Calls the node on `runtime`, until the channel is dropped or has given an error.
pub(super) fn receive(
    run: &Arc<Run>,
    runtime: &Handle,
    node: usize,
    stream: Stream,
    start: Start,
) -> mpsc::Receiver<Result<Held, Error>> {
    let (run, (batches, received)) = (run.clone(), mpsc::channel(BATCHES_QUEUED));
    runtime.spawn(async move {
        if !run.plan.consumer_delay.is_zero() {
            run.clock.wait_until(run.plan.consumer_delay).await;
        }
        let mut call = Call::new(&run, node, stream, start);
        loop {
            let held = tokio::select! {
                held = call.next(&run) => held,
                () = batches.closed() => return,
            };
            for event in held.iter().flat_map(|held| &held.batch.events) {
                if let Some(Kind::Range(range)) = &event.kind {
                    keelway_stamps::held(node, range.slot, range.start, range.ready_unix_us);
                }
            }
            let has_failed = held.is_err();
            if batches.send(held).await.is_err() || has_failed {
                return;
            }
        }
    });
    received
}

/// One more live consumer of a lone node. It is timed like the first, and checks nothing.
pub(crate) async fn only_time(run: Arc<Run>) {
    let (mut call, mut seen) =
        (Call::new(&run, 0, run.plan.stream, Start::Oldest), Seen::default());
    let (mut number, mut ready_us) = (0, HashMap::<u64, u64>::new());
    while let Some(held) = run.stop.run_until_cancelled(call.next(&run)).await {
        let Held { batch, at_us, .. } = match held {
            Ok(held) => held,
            Err(error) => return run.violation(0, format!("a further consumer failed: {error}")),
        };
        let now = run.interval_at(at_us);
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
