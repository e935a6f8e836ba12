//! The slots whose packets are [held](crate::held), and how their doubts end.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use keelway_epochs::Epochs;
use keelway_fragment::{Authentic, Fragment, PublicKey, Schedule};
use keelway_intake::{Origin, Outcome};
use keelway_types::Window;

use super::follower::POLL_EVERY;
use crate::NodeHandle;
use crate::core::Core;

const RELEASE_EVERY: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub enum Doubt {
    /// A trial has displaced the leader whom the best word names, or is about to.
    Displaced,
    /// The slot is past the window, but every RPC may lag that far.
    Far,
}

/// Those of one moment.
pub struct Doubts {
    pub window: Window,
    may_lag_far: bool,
    challenged: Option<Arc<Schedule>>,
    epochs: Arc<Epochs>,
    schedule: Arc<Schedule>,
}

impl Doubts {
    pub fn of(core: &Core) -> Self {
        // Each of these two is let go only once what is read below has taken its place.
        let challenged = core.rpcs.challenged.lock().upgrade();
        let is_dating = Arc::strong_count(&core.rpcs.dating) > 1;
        let may_lag_far = is_dating || core.tip.lock().is_far_lag_undecided(core.now());
        let layers = core.layers.lock();
        let (epochs, schedule) = (layers.epochs.clone(), core.schedule());
        drop(layers);
        Self { window: core.window(), may_lag_far, challenged, epochs, schedule }
    }

    /// With the leader whose packets are held for it.
    pub fn about(&self, slot: u64) -> Option<(Doubt, PublicKey)> {
        let is_far = slot > self.window.last;
        if slot < self.window.first || is_far && !self.may_lag_far {
            return None;
        }
        let in_force = self.schedule.leader(slot)?;
        let displaced =
            self.displaced().find_map(|it| it.leader(slot).filter(|it| *it != in_force));
        match displaced.or_else(|| self.challenged.as_ref()?.leader(slot)) {
            Some(best) => Some((Doubt::Displaced, *best)),
            None => is_far.then_some((Doubt::Far, *in_force)),
        }
    }

    pub fn slots_ahead(&self) -> u64 {
        self.window.held_above - self.window.tip
    }

    fn displaced(&self) -> impl Iterator<Item = &Schedule> {
        let live = self.epochs.iter().filter(|it| *it.slots.end() >= self.window.first);
        live.filter_map(|it| it.displaced.as_ref())
    }

    fn are_any(&self) -> bool {
        self.may_lag_far || self.challenged.is_some() || self.displaced().next().is_some()
    }
}

impl Core {
    /// Has packets past the window held for as long as the result lives.
    pub(super) fn hold_far_packets(&self) -> Arc<()> {
        self.held.is_on.store(true, SeqCst);
        self.rpcs.dating.clone()
    }

    /// The same for the packets of these `leaders`, unless another trial is beginning.
    pub(super) fn hold_packets_of(&self, leaders: &Schedule) -> Arc<Schedule> {
        self.held.is_on.store(true, SeqCst);
        let mut challenged = self.rpcs.challenged.lock();
        let leaders = challenged.upgrade().unwrap_or_else(|| leaders.clone().into());
        *challenged = Arc::downgrade(&leaders);
        leaders
    }

    /// Gives the workers each held slot whose doubt is over.
    pub(super) async fn keep_releasing(&self) {
        loop {
            let doubts = Doubts::of(self);
            self.held.is_on.store(doubts.are_any(), SeqCst);
            let slot = self.held.slots.lock().take(|slot| doubts.about(slot).is_none());
            self.account_for_held();
            match slot {
                // A verdict that comes so late says nothing of a ticket's holder.
                Some(slot) => _ = self.feed(slot.packets, Origin::Network(slot.source)).await,
                None if doubts.are_any() => tokio::time::sleep(RELEASE_EVERY).await,
                None => tokio::time::sleep(POLL_EVERY).await,
            }
        }
    }

    /// For a stop.
    pub(super) fn turn_held_away(&self) {
        self.held.is_on.store(false, SeqCst);
        let mut held = self.held.slots.lock();
        while let Some(slot) = held.take(|_| true) {
            held.turned_away += slot.packets.len() as u64;
        }
        drop(held);
        self.account_for_held();
    }

    fn account_for_held(&self) {
        let mut held = self.held.slots.lock();
        self.room.note_held(held.bytes());
        let turned_away = std::mem::take(&mut held.turned_away);
        drop(held);
        if turned_away > 0 {
            self.shared.owner().counters[Outcome::TurnedAway] += turned_away;
        }
    }
}

impl NodeHandle {
    /// Ends each trial in favour of the side whose leader first signs a slot in which the two differ.
    pub(super) async fn keep_deciding_trials(&self) {
        let held = &self.core.held;
        loop {
            for epoch in self.core.epochs().iter() {
                let Some(best) = &epoch.displaced else { continue };
                let has_signed =
                    held.slots.lock().signers().any(|it| best.leader(it.0) == Some(it.1));
                self.decide_trial(epoch, has_signed).await;
            }
            _ = tokio::time::timeout(POLL_EVERY, held.has_displaced_signed.notified()).await;
        }
    }

    /// The same for a `fragment` that the host submits.
    pub(crate) async fn decide_trial_by(&self, fragment: &[u8]) {
        if !self.core.held.is_on.load(SeqCst) {
            return;
        }
        let Ok(fragment) = Fragment::parse(fragment, self.core.settings.chain_version) else {
            return;
        };
        for epoch in self.core.epochs().iter() {
            let best = epoch.displaced.as_ref().and_then(|it| it.leader(fragment.slot()));
            let best = best.filter(|it| Some(*it) != epoch.leaders.leader(fragment.slot()));
            if best.is_some_and(|it| Authentic::check(fragment, it).is_some()) {
                self.decide_trial(epoch, true).await;
            }
        }
    }
}
