//! The follower of `keelway follow`, which has no root to keep its list short.
//!
//! It raises its lowest slot as the list fills. The slots without a block that it passes are holes:
//! it asks `History` about those until they have left the window and every peer has answered, and only then gives them up.

mod holes;

use std::ops::RangeInclusive;
use std::time::Duration;

use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, StreamExt};
use keelway_proto::runs::Runs;
use keelway_proto::{
    FetchedBlock, FollowBatch, HistoryItem, HistoryRequest, MOST_ENTRIES, MOST_RUNS_AGAIN, SlotRun,
};

use self::holes::Holes;
use crate::fill::calls::history;
use crate::{Client, Error, Follower};

/// Leaves room for the largest batch.
const FULL_ENTRIES: usize = MOST_ENTRIES / 8 * 7;
/// A node lets new blocks overtake old ones only until the list is half full. So the entries that go
/// are all below any block that its log has yet to give.
const FORGOTTEN_ENTRIES: usize = MOST_ENTRIES / 4;
/// Between two rounds of asking about the holes.
const PAUSE: Duration = Duration::from_secs(1);

/// A [`Follower`] that needs no `forget_below`.
pub struct RootlessFollower {
    follower: Follower,
    holes: Holes,
    /// The round under way, and the node that it asks.
    round: Option<(Client, BoxStream<'static, Answer>)>,
    report: Box<dyn FnMut(String) + Send>,
}

enum Answer {
    Block(Box<FetchedBlock>),
    /// A peer that may have blocks of these slots was out of reach.
    Unsure(RangeInclusive<u64>),
    /// A ready node has been asked about these slots after they had left its window.
    AskedLate(Runs),
    Failure(Error),
}

impl RootlessFollower {
    /// `report` is told which slots it gives up.
    pub fn new(follower: Follower, report: impl FnMut(String) + Send + 'static) -> Self {
        Self { follower, holes: Holes::default(), round: None, report: Box::new(report) }
    }

    /// As [`Follower::next_batch`]. No later batch has an event below this one's `from_slot`.
    pub async fn next_batch(&mut self) -> Result<FollowBatch, Error> {
        self.make_room();
        let mut batch = loop {
            let client = self.follower.client();
            self.round.take_if(|(asked, _)| asked.address.name != client.address.name);
            if self.round.is_none() && !self.holes.slots().is_empty() {
                self.round =
                    Some((client.clone(), round(client.clone(), self.holes.slots().clone())));
            }
            let Some((_, round)) = &mut self.round else { break self.follower.next_batch().await? };
            let answer = tokio::select! {
                batch = self.follower.next_batch() => break batch?,
                answer = round.next() => answer,
            };
            match answer {
                Some(Answer::Block(block)) => {
                    let events = self.holes.fill(*block);
                    break FollowBatch { events, ..FollowBatch::default() };
                }
                Some(Answer::Unsure(slots)) => self.holes.note_unsure(slots),
                Some(Answer::AskedLate(slots)) => {
                    let slots = self.holes.note_asked_late(slots);
                    self.give_up("slots without a block", &slots);
                }
                Some(Answer::Failure(error)) => {
                    tracing::debug!(%error, "the holes could not be asked about");
                    self.round = None;
                }
                None => self.round = None,
            }
        };
        let first_hole = self.holes.slots().first().map(|run| *run.start());
        batch.from_slot = first_hole.or(self.follower.inventory().lowest_slot()).unwrap_or(0);
        Ok(batch)
    }

    fn make_room(&mut self) {
        let has = self.follower.inventory();
        if has.entries() >= FULL_ENTRIES
            && let Some(last) = has.slot_above(FORGOTTEN_ENTRIES)
        {
            let lowest_slot = last.saturating_add(1);
            let other_versions = self.holes.pass(has, lowest_slot);
            self.follower.forget_below(lowest_slot);
            self.give_up("missing ancestors in slots that have another block", &other_versions);
        }
    }

    fn give_up(&mut self, what: &str, slots: &Runs) {
        let runs = slots.iter().map(|run| match run.start() == run.end() {
            true => run.start().to_string(),
            false => format!("{} to {}", run.start(), run.end()),
        });
        if !slots.is_empty() {
            (self.report)(format!("giving up on {what}: {}", Vec::from_iter(runs).join(", ")));
        }
    }
}

/// Pauses, and then asks once about each of these slots.
fn round(client: Client, slots: Runs) -> BoxStream<'static, Answer> {
    let asking = async move {
        tokio::time::sleep(PAUSE).await;
        let status = match client.status().await {
            Ok(status) => status,
            Err(error) => return stream::iter([Answer::Failure(error)]).boxed(),
        };
        // A node that is cut off or behind can't tell what its peers have.
        let window_first = status.window.filter(|_| status.ready).map_or(0, |it| it.first);
        let runs = Vec::from_iter(
            slots.iter().map(|run| SlotRun { first_slot: *run.start(), last_slot: *run.end() }),
        );
        let requests = Vec::from_iter(runs.chunks(MOST_RUNS_AGAIN).map(|runs| HistoryRequest {
            first_slot: runs[0].first_slot,
            last_slot: runs[0].last_slot,
            again: runs.to_vec(),
            ..HistoryRequest::default()
        }));
        let items = stream::iter(requests).flat_map(move |it| history(client.clone(), it));
        let blocks = items.filter_map(async |item| match item {
            Ok(HistoryItem::Block(block)) => Some(Answer::Block(block.into())),
            Ok(HistoryItem::Gap(gap)) => {
                let is_unsure = gap.unreachable_peers > 0 && gap.first_slot <= gap.last_slot;
                is_unsure.then_some(Answer::Unsure(gap.first_slot..=gap.last_slot))
            }
            Err(error) => Some(Answer::Failure(error)),
        });
        let mut late = slots;
        late.remove(window_first..=u64::MAX);
        blocks.chain(stream::iter([Answer::AskedLate(late)])).boxed()
    };
    asking.flatten_stream().boxed()
}
