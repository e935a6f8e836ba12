//! What the checks against the log have in common. Strangers and lying leaders decide how many there
//! are, so they take a bounded share of one thread of the pool.

use std::time::{Duration, Instant};

use keelway_fragment::{Fragment, WholeSet};
use keelway_pool::{Task, rest_for};
use keelway_types::{CheckedProof, Claim, ConflictKind};

use crate::core::Core;

pub const USUAL_REST_PER_WORK: u32 = 50;

pub trait Checker: Send + 'static {
    /// After a check, the next waits this many times as long.
    fn rest_per_work(&self) -> u32 {
        USUAL_REST_PER_WORK
    }

    /// Makes one check. Returns the least pause before the next, or `None` if none waits.
    fn check_next(&mut self) -> Option<Duration>;
}

/// Runs a checker on the pool, with a rest after each check.
pub struct Paced<C>(Task<(C, Instant)>);

impl<C: Checker> Paced<C> {
    pub fn new(checker: C) -> Self {
        Self(Task::new((checker, Instant::now()), |(checker, rests_until)| {
            let began = Instant::now();
            // A wake-up during a check is not paced by the task.
            if began < *rests_until {
                return Some(*rests_until - began);
            }
            let rest =
                checker.check_next()?.max(rest_for(began.elapsed(), checker.rest_per_work()));
            *rests_until = Instant::now() + rest;
            Some(rest)
        }))
    }

    /// Never waits for a check.
    pub fn wake(&self) {
        self.0.wake_after(Duration::ZERO);
    }
}

/// The proof that a fragment makes with a logged set, unless the log has its like already.
pub fn new_proof(core: &Core, fragment: Fragment<'_>, logged: &WholeSet) -> Option<CheckedProof> {
    let (archive, schedule) = (&core.archive, core.schedule());
    let (key, chain_version) = (fragment.key(), core.settings.chain_version);
    (*logged.root() != fragment.root()).then_some(())?;
    let fragments = [Claim::witnesses_of(logged), vec![fragment.to_buf()]].concat();
    let shown =
        |&kind| CheckedProof::check(kind, key.slot, &fragments, &schedule, chain_version).ok();
    let proof = ConflictKind::under(core.reader.rules()).iter().find_map(shown)?;
    let known = archive.proofs(key.slot).ok()?;
    known.iter().all(|it| it.kind.abandons() != proof.kind().abandons()).then_some(proof)
}
