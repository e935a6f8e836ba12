//! A member that was paused or cut off may have missed a move, and would take the old address's refusal
//! for that member's being down. So after a silence it asks its peers, and denies nothing meanwhile.
//!
//! A slow link has such silences too. So unlike a reunion, one voids a search only if somebody has moved.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::directory::Role;
use super::followers::LEASE;
use super::greeter::{Greeter, Speech};
use super::reunion::CONTACT_TIME;
use super::standing::GUIDES;
use super::state::State;

/// Repair polls every second, and a member that moves goes on telling of it for this long.
const SILENCE: Duration = Duration::from_millis(1500);
const ASK_GAP: Duration = Duration::from_millis(300);

/// When the node was in touch with members about blocks.
#[derive(Default)]
pub(super) struct Silence {
    heard_at: Option<Instant>,
    /// When the last silence ended, unless peers have told of moves since.
    ended_at: Option<Instant>,
    ended: Arc<Notify>,
}

impl Silence {
    pub fn note_member(&mut self) {
        let now = Some(Instant::now());
        if self.has_lasted(SILENCE) {
            self.ended_at = now;
            self.ended.notify_one();
        }
        self.heard_at = now;
    }

    fn has_lasted(&self, time: Duration) -> bool {
        self.heard_at.is_some_and(|at| at.elapsed() > time)
    }

    fn has_just_ended(&self) -> bool {
        self.ended_at.is_some_and(|at| at.elapsed() < LEASE)
    }
}

impl State {
    pub fn may_have_missed_moves(&self) -> bool {
        (self.silence.has_lasted(SILENCE) || self.silence.has_just_ended())
            && self.role != Role::Spare
            && self.has_peers()
    }

    /// Nobody waits for a node that is cut off.
    pub fn will_soon_know_moves(&self) -> bool {
        self.may_have_missed_moves() && !self.silence.has_lasted(CONTACT_TIME)
    }
}

impl Greeter {
    pub(super) async fn ask_after_silences(self: &Arc<Self>) {
        let ended = self.directory.state().silence.ended.clone();
        let ask = async |peer| {
            let at = self.directory.state().reach(&peer)?;
            let reply = self.answers(peer, at, Speech::Call).await?;
            self.clone().follow_moves(reply.moves).await;
            Some(())
        };
        loop {
            let ended_at = {
                let state = self.directory.state();
                let is_due = state.silence.has_just_ended() && state.may_have_missed_moves();
                state.silence.ended_at.filter(|_| is_due)
            };
            let Some(ended_at) = ended_at else {
                ended.notified().await;
                continue;
            };
            // All are waited for, since the quickest may lie.
            if join_all(self.random_peers(GUIDES).into_iter().map(ask)).await.contains(&Some(())) {
                self.directory.state().silence.ended_at.take_if(|at| *at == ended_at);
            }
            sleep(ASK_GAP).await;
        }
    }
}
