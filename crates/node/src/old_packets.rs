//! Holds fragments against blocks that only the log still knows, so that their conflicts are reported.
//!
//! Anyone can send these, and each can cost a search of the log. So they are [paced](crate::log_checks),
//! and those that find no room are not looked at.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{Authentic, Fragment, Root};
use parking_lot::Mutex;

use crate::core::Core;
use crate::log_checks::{Checker, Paced, report_conflict};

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
    /// The sets of the last authentic ones that showed nothing new.
    recent: VecDeque<Root>,
    /// Each packet that waits for the ledger holds a clone, so that a stalled log keeps few.
    with_ledger: Arc<()>,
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
        if slot < self.core.window().first {
            self.core.tip.lock().note_old_fragment(slot, &schedule, self.core.now());
        }
        (!self.recent.contains(&root)).then_some(())?;
        if Arc::strong_count(&self.with_ledger) <= MOST_WAITING {
            let (copy, place) = (fragment.to_buf(), self.with_ledger.clone());
            self.core.on_ledger(move |core, ledger| {
                ledger.hold_against_slot(copy, core.now());
                drop(place);
            });
        }
        // A block's sets tile its slot, so any other set breaks a rule with the last one that starts no later.
        let sets = self.core.archive.sets(slot).ok()?;
        let other = sets.iter().rfind(|set| set.start() <= fragment.key().index).or(sets.first());
        // A repeat is looked at again while a set or a proof may still be on its way to the log.
        if !report_conflict(&self.core, fragment, *other?) {
            self.recent.push_front(root);
            self.recent.truncate(MOST_WAITING);
        }
        Some(())
    }
}
