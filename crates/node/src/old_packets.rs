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
use keelway_stream::archive::{Archive, ArchivedSet, Ending};
use parking_lot::Mutex;

use crate::core::Core;

const MOST_WAITING: usize = 64;
/// After a check, the next waits this many times as long.
const REST_PER_WORK: u32 = 50;

type Waiting = Arc<Mutex<VecDeque<Vec<u8>>>>;

/// Finds the logged set that a fragment must agree with.
type Question = fn(&Archive, Fragment<'_>) -> Option<ArchivedSet>;

/// For a packet from behind the window. A block's sets tile its slot, so any other set breaks a rule with the
/// last one that starts no later.
pub fn own_block(archive: &Archive, fragment: Fragment<'_>) -> Option<ArchivedSet> {
    let (key, sets) = (fragment.key(), archive.sets(fragment.slot()).ok()?);
    sets.iter().rfind(|set| set.start() <= key.index).or(sets.first()).copied()
}

/// For a data fragment of a first set. Only a parent that is complete and has no conflict counts.
pub fn parent_block(archive: &Archive, fragment: Fragment<'_>) -> Option<ArchivedSet> {
    let parent = Claim::of_fragment(fragment, fragment.root()).parent_slot()?;
    let held = archive.held_in(parent..parent + 1).ok()?.slots.remove(&parent)?;
    let is_complete = matches!(held.ending, Some(Ending::Complete { .. }));
    (is_complete && held.proof_kinds.is_empty()).then_some(())?;
    archive.sets(parent).ok()?.pop()
}

/// One thread's checks.
pub struct OldPackets {
    waiting: Waiting,
    task: Task<Checker>,
}

struct Checker {
    core: Arc<Core>,
    waiting: Waiting,
    question: Question,
    /// The sets of the last authentic ones that showed nothing new.
    recent: VecDeque<Root>,
    /// Each leader's newest slot that was heard from behind the window.
    newest_old: HashMap<PublicKey, u64>,
    /// A wake-up during a check is not paced by the task.
    rests_until: Instant,
}

impl OldPackets {
    pub fn new(core: Arc<Core>, question: Question) -> Self {
        let waiting = Waiting::default();
        let (recent, newest_old, rests_until) = (VecDeque::new(), HashMap::new(), Instant::now());
        let checker =
            Checker { core, waiting: waiting.clone(), question, recent, newest_old, rests_until };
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
        let proof = self.new_proof(fragment, root);
        // The ledger may not take a proof yet, so a repeat of its packet is looked at again.
        if proof.is_none() {
            self.recent.push_front(root);
            self.recent.truncate(MOST_WAITING);
        }
        proof
    }

    fn new_proof(&self, fragment: Fragment<'_>, root: Root) -> Option<CheckedProof> {
        let (archive, schedule) = (&self.core.archive, self.core.schedule());
        let (key, chain_version) = (fragment.key(), self.core.settings.chain_version);
        let other = (self.question)(archive, fragment)?;
        let logged = archive.read_sets(vec![other]).next()?.ok()?;
        (*logged.root() != root).then_some(())?;
        let fragments = [Claim::witnesses_of(&logged), vec![fragment.to_buf()]].concat();
        let shown =
            |&kind| CheckedProof::check(kind, key.slot, &fragments, &schedule, chain_version).ok();
        let proof = ConflictKind::ALL.iter().find_map(shown)?;
        let known = archive.proofs(key.slot).ok()?;
        known.iter().all(|it| it.kind.abandons() != proof.kind().abandons()).then_some(proof)
    }
}
