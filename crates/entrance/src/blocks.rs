//! Gives whole blocks to the ledger, a commit's worth at a time, whatever the state of their slots.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use keelway_sequencer::Arrival;
use keelway_transfer::SMALL_BYTES;
use keelway_transfer::draft::{Draft, Unfound};
use tokio::sync::{RwLock, watch};

use crate::Forwarder;

/// A block that is being fetched again gives way after this long to one that is at hand.
const TURN_OF_SECOND_PASS: Duration = Duration::from_secs(10);

/// The threads, clock and network of a node, real or simulated.
pub trait Site {
    /// Runs work that may wait for the disk.
    fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T>;
    /// Gives these to the ledger together, up to the first that it refuses. Returns whether it took all.
    fn enter(&self, arrivals: Vec<Arrival>) -> impl Future<Output = bool>;
    /// Fetches the draft of an [`Unfound::Again`].
    fn fetch_again(&self, draft: Arc<Draft>) -> impl Future<Output = ()>;
    /// Waits for so long.
    fn sleep(&self, time: Duration) -> impl Future<Output = ()>;
}

/// Where a node's fetched blocks take turns.
pub struct Blocks {
    forwarder: Arc<Forwarder>,
    step_sets: usize,
    step_bytes: u64,
    /// The ledger takes one late block at a time. Small ones go in one step, and so share a turn.
    turn: RwLock<()>,
    /// Has a receiver for each block that waits for that turn with all of its bytes.
    at_hand: watch::Sender<()>,
}

impl Blocks {
    /// A step ends with the set that reaches either limit.
    pub fn new(forwarder: Arc<Forwarder>, step_sets: usize, step_bytes: u64) -> Self {
        let (turn, at_hand) = Default::default();
        Self { forwarder, step_sets, step_bytes, turn, at_hand }
    }

    /// Returns whether the ledger took every set of a draft that was made for the log.
    pub async fn log(&self, draft: Arc<Draft>, site: &impl Site) -> Result<bool, Unfound> {
        let (sized, forwarder) = (draft.clone(), self.forwarder.clone());
        let ((sets, bytes), is_kept) = site.run(move || (sized.size(), sized.is_kept())).await;
        let waits_at_hand = is_kept.then(|| self.at_hand.subscribe());
        let (most_sets, is_small) = (self.step_sets, sets < self.step_sets && bytes <= SMALL_BYTES);
        let (most_bytes, _shared_turn, _own_turn) = match is_small {
            true => (u64::MAX, Some(self.turn.read().await), None),
            false => (self.step_bytes, None, Some(self.turn.write().await)),
        };
        drop(waits_at_hand);
        let mut end_of_turn = pin!(self.end_of_turn(site));
        let finish = move || draft.finish_late().inspect(|_| forwarder.expect_block(draft.slot()));
        let mut rest = site.run(finish).await?;
        loop {
            let read = move || (next_step(&mut rest, most_sets, most_bytes), rest);
            let (step, unread) = site.run(read).await;
            let (arrivals, then) = step?;
            match (site.enter(arrivals).await, then) {
                (false, _) => return Ok(false),
                (true, Then::End) => return Ok(true),
                (true, Then::More) => {}
                (true, Then::Fetch(draft)) => tokio::select! {
                    biased;
                    () = &mut end_of_turn => return Ok(false),
                    () = site.fetch_again(draft) => {}
                },
            }
            rest = unread;
        }
    }

    /// Otherwise a peer that trickles its sets the second time would hold up all blocks.
    async fn end_of_turn(&self, site: &impl Site) {
        site.sleep(TURN_OF_SECOND_PASS).await;
        while self.at_hand.is_closed() {
            site.sleep(TURN_OF_SECOND_PASS / 10).await;
        }
    }
}

/// What follows a step.
enum Then {
    More,
    Fetch(Arc<Draft>),
    End,
}

fn next_step(
    rest: &mut impl Iterator<Item = Result<Arrival, Unfound>>,
    sets: usize,
    mut bytes: u64,
) -> Result<(Vec<Arrival>, Then), Unfound> {
    let mut step = Vec::new();
    while step.len() < sets && bytes > 0 {
        let arrival = match rest.next() {
            None => return Ok((step, Then::End)),
            Some(Err(Unfound::Again(draft))) => return Ok((step, Then::Fetch(draft))),
            Some(arrival) => arrival?,
        };
        if let Arrival::Set { set, logged_at: None } = &arrival {
            bytes = bytes.saturating_sub(set.payload_len() as u64);
        }
        step.push(arrival);
    }
    Ok((step, Then::More))
}
