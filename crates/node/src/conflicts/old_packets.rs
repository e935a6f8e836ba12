//! Holds fragments against blocks that only the log still knows, so that their conflicts are reported. Authentic
//! fragments from either side of the window also show that the tip may be wrong.
//!
//! Anyone can send these, and each can cost a search of the log. So they are [paced](crate::conflicts::log_checks),
//! and those that find no room are not looked at.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{Authentic, Fragment, Root};
use keelway_sequencer::Arrival;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::conflicts::log_checks::{Checker, Paced, new_proof};
use crate::core::Core;

const MOST_WAITING: usize = 64;

type Waiting = Arc<Mutex<VecDeque<Vec<u8>>>>;

/// One thread's checks.
pub struct OldPackets {
    waiting: Waiting,
    task: Paced<PacketChecker>,
}

struct PacketChecker {
    core: Arc<Core>,
    waiting: Waiting,
    /// The last logged sets that packets were of. Of any other set, each packet may show more than the last.
    recent: VecDeque<Root>,
    /// An answer for each packet that waits for the ledger, so that a stalled log keeps few.
    with_ledger: Vec<oneshot::Receiver<bool>>,
}

impl OldPackets {
    pub fn new(core: Arc<Core>) -> Self {
        let waiting = Waiting::default();
        let (recent, with_ledger) = Default::default();
        let checker = PacketChecker { core, waiting: waiting.clone(), recent, with_ledger };
        Self { waiting, task: Paced::new(checker) }
    }

    /// Takes all of `packets`. Never waits for a check.
    pub fn offer(&self, packets: &mut Vec<Vec<u8>>) {
        if !packets.is_empty() {
            let mut waiting = self.waiting.lock();
            let room = MOST_WAITING - waiting.len();
            waiting.extend(packets.drain(..).take(room));
            drop(waiting);
            self.task.wake();
        }
    }
}

impl Checker for PacketChecker {
    fn check_next(&mut self) -> Option<Duration> {
        let packet = self.waiting.lock().pop_front()?;
        self.check(&packet);
        Some(Duration::ZERO)
    }
}

impl PacketChecker {
    fn check(&mut self, packet: &[u8]) -> Option<()> {
        let fragment = Fragment::parse(packet, self.core.settings.chain_version).ok()?;
        let (slot, schedule) = (fragment.slot(), self.core.schedule());
        let root = *Authentic::check(fragment, schedule.leader(slot)?)?.root();
        let window = self.core.window();
        if slot > window.last {
            self.core.tip.lock().note_early_fragment(slot, &schedule, self.core.now());
        }
        if window.may_lag() && slot > window.held_above {
            let mut newest = self.core.rpcs.newest_refused.lock();
            *newest = newest.max(Some(slot));
            return None;
        } else if slot > window.last {
            return None;
        } else if slot < window.first {
            self.core.tip.lock().note_old_fragment(slot, &schedule, self.core.now());
        }
        (!self.recent.contains(&root)).then_some(())?;
        self.with_ledger.retain(oneshot::Receiver::is_empty);
        if self.with_ledger.len() < MOST_WAITING {
            self.with_ledger.push(self.core.enter(vec![Arrival::OldFragment(fragment.to_buf())]));
        }
        // A slot may have holes, so both neighbours count, and the last set, which may end the block.
        let sets = self.core.archive.sets(slot).ok()?;
        let after = sets.partition_point(|set| set.start() <= fragment.key().index);
        let mut places = vec![after.saturating_sub(1), after, sets.len().saturating_sub(1)];
        places.dedup();
        for &set in places.into_iter().filter_map(|place| sets.get(place)) {
            let Some(Ok(logged)) = self.core.archive.read_sets(vec![set]).next() else { continue };
            if *logged.root() == root {
                self.recent.push_front(root);
                self.recent.truncate(MOST_WAITING);
                break;
            }
            if let Some(proof) = new_proof(&self.core, fragment, &logged) {
                self.core.enter(vec![Arrival::Proof(proof)]);
                break;
            }
        }
        Some(())
    }
}
