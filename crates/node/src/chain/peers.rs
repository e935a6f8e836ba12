//! Compares the node's chain with its peers' while it runs, and takes from them the changes that it has lost.
//!
//! [`agreement`] has the rules.

use std::sync::{Arc, OnceLock, Weak};

use keelway_peers::net::{ChainView, Heard, OwnChain, Tally, TipMotion};

use super::agreement::{self, Own};
use crate::NodeHandle;
use crate::core::Core;

pub struct Comparison {
    node: NodeHandle,
    /// Where most peers were when this run first heard them. A later change can't have been lost with a folder,
    /// so a node that misses one is not ready until it is given that change.
    learns_up_to: OnceLock<u64>,
}

impl Comparison {
    pub fn new(node: NodeHandle) -> Arc<Self> {
        Arc::new(Self { node, learns_up_to: OnceLock::new() })
    }
}

impl OwnChain for Comparison {
    fn view(&self) -> Option<ChainView> {
        let core = &self.node.core;
        let set = core.layers.lock().set_timing.clone();
        let is_tip_known = core.tip.lock().is_tip_known();
        is_tip_known.then(|| core.with_own(|own| own.view(&set)))
    }

    fn differs(&self, heard: &Heard) -> bool {
        let last = self.learns_up_to.get().copied().unwrap_or(u64::MAX);
        self.node.core.with_own(|own| own.differs(heard, last))
    }

    fn learn(&self, tally: &Tally) {
        let known = self.learns_up_to.get().copied();
        let Some(last) = known.or_else(|| agreement::reached_by_most(tally)) else { return };
        _ = self.learns_up_to.set(last);
        let (epochs, set) = self.node.core.epochs_and_timing();
        let timing_with = |learned: &_| epochs.timing_with(learned, &set);
        let learned = agreement::learn(epochs.learned().clone(), tally, last, timing_with);
        if learned != *epochs.learned() {
            self.node.take_learned(learned);
        }
    }
}

impl Core {
    /// Fails while most of the other members' stake contradicts the node about seats, slot length or leaders.
    pub fn peers_chain_verdict(&self) -> Result<(), String> {
        self.against_peers(|own, tally| own.chain_verdict(tally))
    }

    /// Fails while the node's tip is so far ahead of most other members' that no key may lead by it.
    pub fn tip_verdict(&self) -> Result<(), String> {
        self.against_peers(|own, tally| own.tip_verdict(tally))
    }

    fn against_peers(&self, judge: fn(&Own, &Tally) -> Result<(), String>) -> Result<(), String> {
        let Some(directory) = self.directory.get().and_then(Weak::upgrade) else { return Ok(()) };
        let tally = directory.views.tally();
        self.with_own(|own| judge(own, &tally))
    }

    fn with_own<T>(&self, look: impl FnOnce(&Own) -> T) -> T {
        let (schedule, mut tracker) = (self.schedule(), self.tip.lock());
        let now = self.now();
        let motion = match tracker.host().tip {
            None if tracker.is_tip_known() => TipMotion::ByClock,
            _ if tracker.is_host_tip_rising(now) => TipMotion::Rises,
            _ => TipMotion::Stands,
        };
        let tip = tracker.window(now).tip;
        let (timing, paced) = (tracker.timing().clone(), tracker.paced_timing());
        drop(tracker);
        look(&Own { tip, motion, timing: &timing, paced: &paced, schedule: &schedule })
    }
}
