//! Holds fragments against blocks that only the log still knows, so that their conflicts are reported. Authentic
//! fragments from either side of the window also show that the tip may be wrong.
//!
//! Anyone can send these, so they pass two steps, each at its own [pace](crate::conflicts::log_checks):
//!
//! 1. Signatures are checked in batches, and roots are looked up in the archive's index. That is cheap, and
//!    sorts out what anyone can send: forgeries and repeats.
//! 2. The rest are compared with sets that are read from the log. Leaders take turns, and repeats come last.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{
    Authentic, Fragment, FragmentBuf, Root, Verifier, authenticate, climb, hash_leaves, peek_key,
};
use keelway_intake::Worker;
use keelway_sequencer::Arrival;
use keelway_stream::archive::ArchivedSet;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::conflicts::log_checks::{Checker, Paced, USUAL_REST_PER_WORK, new_proof};
use crate::conflicts::waiting::Waiting;
use crate::core::Core;

/// Full load's forgeries of 20 ms.
const MOST_UNCHECKED: usize = 1024;
const CHECKED_AT_ONCE: usize = 64;
/// From each batch, while the workers are behind.
const MOST_KEPT_WHILE_BEHIND: usize = 4;
const MOST_SUSPECTS: usize = 256;
const MOST_REPEATS: usize = 64;
/// So that a stalled log keeps few.
const MOST_WITH_LEDGER: usize = 64;
const LEDGER_POLL: Duration = Duration::from_millis(5);
/// It is odd, so that the slots of one seat use them all.
const LANES_PER_LEADER: u64 = 7;

/// The checks of all workers' refused packets.
pub struct OldPackets {
    core: Arc<Core>,
    /// By slot.
    unchecked: Arc<Mutex<Waiting<Vec<u8>>>>,
    task: Paced<SignatureChecker>,
}

struct SignatureChecker {
    core: Arc<Core>,
    unchecked: Arc<Mutex<Waiting<Vec<u8>>>>,
    verifier: Verifier,
    to_compare: Arc<Mutex<ToCompare>>,
    comparer: Paced<Comparer>,
}

struct ToCompare {
    /// Those of a logged slot whose roots the log lacks. Each leader has a few lanes.
    suspects: Waiting<(Root, FragmentBuf)>,
    /// The others, by slot. The index has only the start of each root, which a leader can match on purpose, and a slot
    /// that it lacks may have incomplete sets.
    repeats: Waiting<(Root, FragmentBuf)>,
}

struct Comparer {
    core: Arc<Core>,
    to_compare: Arc<Mutex<ToCompare>>,
    /// The last logged sets that packets were of. Of any other set, each packet may show more than the last.
    recent: VecDeque<Root>,
    /// An answer for each fragment that waits for the ledger.
    with_ledger: Vec<oneshot::Receiver<bool>>,
}

impl OldPackets {
    pub fn new(core: Arc<Core>, verifier: Verifier) -> Self {
        let (suspects, repeats) = (Waiting::new(MOST_SUSPECTS), Waiting::new(MOST_REPEATS));
        let to_compare = Arc::new(Mutex::new(ToCompare { suspects, repeats }));
        let comparer = Comparer {
            core: core.clone(),
            to_compare: to_compare.clone(),
            recent: VecDeque::new(),
            with_ledger: Vec::new(),
        };
        let unchecked = Arc::new(Mutex::new(Waiting::new(MOST_UNCHECKED)));
        let checker = SignatureChecker {
            core: core.clone(),
            unchecked: unchecked.clone(),
            verifier,
            to_compare,
            comparer: Paced::new(comparer),
        };
        Self { core, unchecked, task: Paced::new(checker) }
    }

    /// Takes the packets that a worker has refused. Never waits for a check.
    pub fn take_from(&self, worker: &mut Worker) {
        if !worker.refused.is_empty() {
            worker.most_refused =
                if is_behind(&self.core) { MOST_KEPT_WHILE_BEHIND } else { usize::MAX };
            let mut unchecked = self.unchecked.lock();
            for packet in worker.refused.drain(..) {
                unchecked.push(peek_key(&packet).map_or(0, |key| key.slot), packet);
            }
            drop(unchecked);
            self.task.wake();
        }
    }
}

/// Whether time for old packets would come out of that for live ones.
fn is_behind(core: &Core) -> bool {
    core.shared.is_under_pressure() || core.socket_wait.get(core.clock.monotonic()).is_some()
}

impl Checker for SignatureChecker {
    /// A third of a thread checks about as many forgeries as full load has.
    fn rest_per_work(&self) -> u32 {
        if is_behind(&self.core) { USUAL_REST_PER_WORK } else { 2 }
    }

    fn check_next(&mut self) -> Option<Duration> {
        let mut unchecked = self.unchecked.lock();
        let packets = Vec::from_iter(std::iter::from_fn(|| unchecked.pop()).take(CHECKED_AT_ONCE));
        drop(unchecked);
        packets.first()?;
        let (chain_version, schedule) = (self.core.settings.chain_version, self.core.schedule());
        let parsed = packets.iter().filter_map(|it| Fragment::parse(it, chain_version).ok());
        let (fragments, leaders): (Vec<_>, Vec<_>) =
            parsed.filter_map(|it| Some((it, *schedule.leader(it.slot())?))).unzip();
        let (mut hashed, mut rooted, mut verdicts) = Default::default();
        hash_leaves(&fragments, &mut hashed);
        climb(&hashed, &mut rooted);
        let checks = Vec::from_iter(rooted.into_iter().zip(leaders));
        authenticate(&checks, &mut self.verifier, &mut verdicts);
        for authentic in verdicts.into_iter().flatten() {
            if self.note_slot(authentic.fragment().slot()) {
                self.sort(authentic);
            }
        }
        Some(Duration::ZERO)
    }
}

impl SignatureChecker {
    /// Tells the tip's trackers of an authentic fragment. Returns whether the node may know its slot.
    fn note_slot(&self, slot: u64) -> bool {
        let (core, window) = (&self.core, self.core.window());
        if slot > window.last {
            core.tip.lock().note_early_fragment(slot, &core.schedule(), core.now());
        } else if slot < window.first {
            core.tip.lock().note_old_fragment(slot, &core.schedule(), core.now());
        }
        if window.may_lag() && slot > window.held_above {
            let mut newest = core.rpcs.newest_refused.lock();
            *newest = newest.max(Some(slot));
            return false;
        }
        slot <= window.last
    }

    fn sort(&self, authentic: Authentic<'_>) {
        let (fragment, root) = (authentic.fragment(), *authentic.root());
        let (key, logged) = (fragment.key(), neighbours(&self.core, fragment));
        let is_repeat =
            logged.iter().any(|set| set.start() == key.index && set.may_have_root(&root));
        let (item, mut waiting) = ((root, fragment.to_buf()), self.to_compare.lock());
        let id = |(root, copy): &(Root, FragmentBuf)| (*root, copy.view().position());
        if is_repeat || logged.is_empty() {
            waiting.repeats.push_new(key.slot, item, id);
        } else {
            let lane = u64::from(authentic.signer().0[0]) + key.slot % LANES_PER_LEADER;
            waiting.suspects.push_new(lane, item, id);
        }
        drop(waiting);
        self.comparer.wake();
    }
}

/// The logged sets that a fragment may conflict with. A slot may have holes, so both neighbours count, and the last
/// set, which may end the block.
fn neighbours(core: &Core, fragment: Fragment<'_>) -> Vec<ArchivedSet> {
    let sets = core.archive.sets(fragment.slot()).unwrap_or_default();
    let after = sets.partition_point(|set| set.start() <= fragment.key().index);
    let mut places = vec![after.saturating_sub(1), after, sets.len().saturating_sub(1)];
    places.dedup();
    places.into_iter().filter_map(|place| sets.get(place).copied()).collect()
}

impl Checker for Comparer {
    fn check_next(&mut self) -> Option<Duration> {
        self.with_ledger.retain(oneshot::Receiver::is_empty);
        if self.with_ledger.len() >= MOST_WITH_LEDGER {
            return Some(LEDGER_POLL);
        }
        let mut waiting = self.to_compare.lock();
        let (root, fragment) = waiting.suspects.pop().or_else(|| waiting.repeats.pop())?;
        drop(waiting);
        self.compare(fragment.view(), root);
        Some(Duration::ZERO)
    }
}

impl Comparer {
    fn compare(&mut self, fragment: Fragment<'_>, root: Root) {
        if self.recent.contains(&root) {
            return;
        }
        // Only the sequencer knows the sets that are incomplete.
        self.with_ledger.push(self.core.enter(vec![Arrival::OldFragment(fragment.to_buf())]));
        for set in neighbours(&self.core, fragment) {
            let Some(Ok(logged)) = self.core.archive.read_sets(vec![set]).next() else { continue };
            if *logged.root() == root {
                self.recent.push_front(root);
                self.recent.truncate(MOST_REPEATS);
                break;
            }
            if let Some(proof) = new_proof(&self.core, fragment, &logged) {
                self.core.enter(vec![Arrival::Proof(proof)]);
                break;
            }
        }
    }
}
