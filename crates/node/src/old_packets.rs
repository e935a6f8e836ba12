//! Holds fragments against blocks that only the log still knows, so that their conflicts are reported.
//!
//! Anyone can send these, and each can cost a search of the log. So they take a small share of one thread of
//! the pool, and those that find no room are not looked at.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelway_fragment::{Authentic, Fragment, PublicKey, Root};
use keelway_pool::Task;
use keelway_reassembly::{CheckedProof, Claim, ConflictKind};
use keelway_stream::archive::ArchivedSet;
use parking_lot::Mutex;

use crate::core::Core;

const MOST_WAITING: usize = 64;
/// After a check, the next waits this many times as long.
pub const REST_PER_WORK: u32 = 50;

type Waiting = Arc<Mutex<VecDeque<Vec<u8>>>>;

/// One thread's checks.
pub struct OldPackets {
    waiting: Waiting,
    task: Task<Checker>,
}

struct Checker {
    core: Arc<Core>,
    waiting: Waiting,
    /// The sets of the last authentic ones that showed nothing new.
    recent: VecDeque<Root>,
    /// Each leader's newest slot that was heard from behind the window.
    newest_old: HashMap<PublicKey, u64>,
    /// Each packet that waits for the ledger holds a clone, so that a stalled log keeps few.
    with_ledger: Arc<()>,
    /// A wake-up during a check is not paced by the task.
    rests_until: Instant,
}

impl OldPackets {
    pub fn new(core: Arc<Core>) -> Self {
        let waiting = Waiting::default();
        let (recent, newest_old, rests_until) = (VecDeque::new(), HashMap::new(), Instant::now());
        let with_ledger = Arc::default();
        let checker = Checker {
            core,
            waiting: waiting.clone(),
            recent,
            newest_old,
            with_ledger,
            rests_until,
        };
        Self { waiting, task: Task::new(checker, Checker::step) }
    }

    /// Takes all of `packets`. Never waits for a check.
    pub fn offer(&self, packets: &mut Vec<Vec<u8>>) {
        if !packets.is_empty() {
            let mut waiting = self.waiting.lock();
            let room = MOST_WAITING - waiting.len();
            waiting.extend(packets.drain(..).take(room));
            drop(waiting);
            self.task.wake_after(Duration::ZERO);
        }
    }
}

impl Checker {
    fn step(&mut self) -> Option<Duration> {
        let began = Instant::now();
        if began < self.rests_until {
            return Some(self.rests_until - began);
        }
        let packet = self.waiting.lock().pop_front()?;
        if let Some(proof) = self.conflict_shown_by(&packet) {
            self.core.on_ledger(move |core, ledger| ledger.log_rival(&proof, core.now()));
        }
        let rest = began.elapsed() * REST_PER_WORK;
        self.rests_until = Instant::now() + rest;
        Some(rest)
    }

    /// The proof that the packet makes with the log, unless that has its like already.
    fn conflict_shown_by(&mut self, packet: &[u8]) -> Option<CheckedProof> {
        let fragment = Fragment::parse(packet, self.core.settings.chain_version).ok()?;
        let slot = fragment.slot();
        let leader = *self.core.schedule().leader(slot)?;
        let root = *Authentic::check(fragment, &leader)?.root();
        // Anyone can repeat a packet, and only a chain that goes on shows that the clock is fast.
        if slot < self.core.window().first && self.newest_old.get(&leader) < Some(&slot) {
            self.newest_old.insert(leader, slot);
            self.core.tip.lock().note_old_fragment(self.core.now());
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
        let proof = other.and_then(|&other| new_proof(&self.core, fragment, other));
        // A repeat is looked at again while a set or a proof may still be on its way to the log.
        if other.is_some() && proof.is_none() {
            self.recent.push_front(root);
            self.recent.truncate(MOST_WAITING);
        }
        proof
    }
}

/// The proof that a fragment makes with a logged set, unless the log has its like already.
pub fn new_proof(core: &Core, fragment: Fragment<'_>, other: ArchivedSet) -> Option<CheckedProof> {
    let (archive, schedule) = (&core.archive, core.schedule());
    let (key, chain_version) = (fragment.key(), core.settings.chain_version);
    let logged = archive.read_sets(vec![other]).next()?.ok()?;
    (*logged.root() != fragment.root()).then_some(())?;
    let fragments = [Claim::witnesses_of(&logged), vec![fragment.to_buf()]].concat();
    let shown =
        |&kind| CheckedProof::check(kind, key.slot, &fragments, &schedule, chain_version).ok();
    let proof = ConflictKind::ALL.iter().find_map(shown)?;
    let known = archive.proofs(key.slot).ok()?;
    known.iter().all(|it| it.kind.abandons() != proof.kind().abandons()).then_some(proof)
}
