//! Pauses all calls to one RPC when it asks for that, and spaces them out from then on. See journal/pacing-an-rpc.md.

use std::time::Duration;

use keelway_backoff::Backoff;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Error;

/// Five calls a second, with a tenth to spare for jitter.
const GAP: Duration = Duration::from_millis(220);
/// The pause after a refusal that names none.
const BACK_OFF: Backoff = Backoff::from_millis(500, 4000);
/// One wrong header must not cost the next epoch.
const LONGEST_PAUSE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Pacer {
    /// Calls take their turns in the order of their coming.
    queue: tokio::sync::Mutex<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// When the next call may be sent. `None` for an RPC that has never refused one, since short epochs need more calls.
    next_turn: Option<Instant>,
    /// The end of the last pause.
    paused_until: Option<Instant>,
    /// The last refusal, and how many came in a row, until a later call gets through.
    refusal: Option<(Error, u32)>,
}

impl Pacer {
    /// Waits until a call may be sent. Fails with the refusal behind a pause that outlasts `patience`.
    pub async fn turn(&self, patience: Duration) -> Result<(), Error> {
        let _first = self.queue.lock().await;
        // A refusal may come during the wait.
        while let Some(due) = self.take_turn(patience)? {
            sleep_until(due).await;
        }
        Ok(())
    }

    /// Or else says when to try again.
    fn take_turn(&self, patience: Duration) -> Result<Option<Instant>, Error> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let Some(due) = state.next_turn.max(state.paused_until) else { return Ok(None) };
        let wait = due.saturating_duration_since(now);
        if let Some((refusal, _)) = state.refusal.as_ref().filter(|_| wait > patience) {
            return Err(refusal.clone());
        }
        if wait.is_zero() {
            state.next_turn = Some(now + GAP);
        }
        Ok((!wait.is_zero()).then_some(due))
    }

    pub fn pause(&self, refusal: Error, retry_after: Option<Duration>) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let earlier = state.refusal.take().map_or(0, |it| it.1);
        let pause = retry_after.unwrap_or(BACK_OFF.nth(earlier)).min(LONGEST_PAUSE);
        state.paused_until = state.paused_until.max(Some(now + pause));
        (state.next_turn, state.refusal) = (Some(now + GAP), Some((refusal, earlier + 1)));
    }

    /// Notes that a call has ended without a refusal. One from before a pause does not end that.
    pub fn note_not_refused(&self) {
        let mut state = self.state.lock();
        if state.paused_until <= Some(Instant::now()) {
            state.refusal = None;
        }
    }

    pub fn refusal(&self) -> Option<Error> {
        Some(self.state.lock().refusal.as_ref()?.0.clone())
    }
}
