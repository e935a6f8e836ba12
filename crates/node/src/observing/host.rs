//! What the node tells its observers, and what it takes from a trusted upstream.

use std::ops::RangeInclusive;
use std::sync::Arc;

use keelway_api::proto::SetEpochRequest;
use keelway_epochs::Source;
use keelway_fragment::Schedule;
use keelway_observers::Upstream;
use keelway_observers::leaders::Piece;
use keelway_observers::net::Host;
use keelway_pool::Queue;
use keelway_types::{Rules, SlotTiming};

use super::start;
use crate::NodeHandle;

impl Host for NodeHandle {
    fn chain_version(&self) -> u16 {
        self.core.settings.chain_version
    }

    fn rules(&self) -> Rules {
        self.core.settings.rules()
    }

    async fn take_rules(&self, rules: Rules) {
        if self.core.settings.takes_rules_from_upstream() {
            let folder = self.core.folder.disk.clone();
            keelway_pool::run(Queue::Upkeep, move || start::store_rules(&*folder, rules)).await;
            self.core.readiness.lock().other_rules = (rules != self.rules()).then_some(rules);
        }
    }

    fn timing(&self) -> SlotTiming {
        self.core.tip.lock().timing().clone()
    }

    fn tip(&self) -> Option<u64> {
        let is_known = self.core.tip.lock().is_tip_known();
        is_known.then(|| self.core.window().least_tip)
    }

    fn is_ready(&self) -> bool {
        self.readiness().is_ok()
    }

    fn schedule(&self) -> Arc<Schedule> {
        self.core.schedule()
    }

    fn takes_leaders(&self) -> bool {
        self.core.settings.takes_leaders_from_upstream()
    }

    fn upstreams_timing(&self) -> SlotTiming {
        self.core.layers.lock().upstreams_timing.clone()
    }

    fn take_timing(&self, timing: SlotTiming) {
        if self.core.settings.may_take_timing_from_upstream() {
            self.take_upstreams_timing(timing.clone());
            let (folder, reloads) = (self.core.folder.disk.clone(), self.reloads.clone());
            keelway_pool::spawn(Queue::Upkeep, move || {
                if start::store_timing(&*folder, &timing) {
                    reloads.check_needs();
                }
            });
        }
    }

    fn take_tip(&self, slot: u64) {
        let core = &self.core;
        if !core.settings.takes_tip_from_upstream() {
            return;
        }
        let mut tracker = core.tip.lock();
        let before = tracker.host();
        if tracker.refuse_far_tip(slot, core.now()).is_none() {
            tracker.offer_tip(slot, core.now());
        }
        if tracker.host() != before {
            drop(tracker);
            core.tick_soon();
        }
    }

    async fn store_moves(&self, moves: Vec<[Upstream; 2]>) {
        let folder = self.core.folder.disk.clone();
        keelway_pool::run(Queue::Upkeep, move || start::store_moves(&*folder, &moves)).await;
    }

    async fn store_notes(&self, notes: String) {
        let folder = self.core.folder.disk.clone();
        keelway_pool::run(Queue::Upkeep, move || start::store_notes(&*folder, notes)).await;
    }

    fn upstreams_leaders(&self) -> Schedule {
        let epochs = self.core.epochs();
        let given = epochs.iter().filter(|it| it.source == Source::Upstream);
        given.fold(Schedule::default(), |all, it| all.corrected_by(&it.leaders))
    }

    async fn take_leaders(&self, leaders: Schedule) -> Result<(), String> {
        let node = self.clone();
        let merge = move || grown_piece(&node.upstreams_leaders(), &leaders);
        let Some(epoch) = keelway_pool::run(Queue::Upkeep, merge).await else { return Ok(()) };
        let added = self.add_epoch_async(Source::Upstream, epoch).await;
        added.map(drop).map_err(|refusal| refusal.to_string())
    }

    async fn revoke_leaders(&self, slots: Vec<RangeInclusive<u64>>) -> Result<(), String> {
        self.revoke_upstreams_leaders(slots).await.map_err(|refusal| refusal.to_string())
    }
}

/// The `new` leaders together with the `stored` ones that adjoin them in their epoch. `None` if that is
/// no change.
fn grown_piece(stored: &Schedule, new: &Schedule) -> Option<SetEpochRequest> {
    let (slot, all) = (new.first_slot()?, stored.corrected_by(new));
    let in_epoch = all.since(slot - slot % Schedule::SLOTS_PER_EPOCH);
    let piece = Piece::all_of(&in_epoch).find(|it| it.slots().contains(&slot))?;
    let leaders = piece.slots().filter_map(|slot| Some(all.leader(slot)?.0));
    let is_news = Piece::of(stored, piece.slots()).as_ref() != Some(&piece);
    is_news.then(|| SetEpochRequest::new(piece.first_slot, leaders, []))
}
