//! Choosing what one round does with each bundle. This is the look-up, for which each shard is locked in turn.

use std::ops::Range;

use keelway_fragment::{Coding, Fragment, PartialSet, Positions, Root};

use super::aside::Deferred;
use super::bundle::{Arrival, Batch, Checking, keep_refused};
use super::{Load, Origin, Worker, reuse};
use crate::shard::Standing;
use crate::{Counters, Outcome, RelayFilter};

/// The last round hashes all that is left.
pub(super) const ROUNDS: usize = 3;
/// In a larger batch, a live node counts any packet for a held position as a duplicate. Telling a forgery
/// from a repeat changes only the count, and takes 1.2 kB from another core's cache with the shard locked.
const MOST_COMPARED: usize = 16;

/// What follows once a packet's leaf is hashed.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Next {
    /// It is copied for its set, if its proof leads to this root.
    Compare(Root),
    /// Its signature is checked.
    Check,
}

/// One bundle's part of the packets that a round hashes.
pub(super) struct Part {
    pub places: Range<usize>,
    pub next: Next,
    /// The set and its likely coding, if these packets seem to complete it and its shard has lent it for that.
    pub shortcut: Option<Box<(PartialSet, Coding)>>,
}

/// What one round works on.
#[derive(Default)]
pub(super) struct Plan<'a> {
    pub to_hash: Vec<Arrival<'a>>,
    pub parts: Vec<Part>,
    /// Those that need a check, and get none now.
    pub to_park: Vec<Arrival<'a>>,
    pub to_put_aside: Vec<Deferred<'a>>,
    /// The bundles that need a signature check.
    pub unverified: Vec<usize>,
}

impl Plan<'_> {
    /// Empties it, and keeps its memory for the next round.
    pub fn reuse(self) -> Plan<'static> {
        let Self { to_hash, parts, to_park, unverified, .. } = self;
        let (parts, unverified) = (reuse(parts), reuse(unverified));
        Plan {
            to_hash: reuse(to_hash),
            parts,
            to_park: reuse(to_park),
            unverified,
            ..Plan::default()
        }
    }

    /// Makes a part of the packets that were added since the last one.
    fn end_part(&mut self, next: Next, shortcut: Option<Box<(PartialSet, Coding)>>) {
        let places = self.parts.last().map_or(0, |last| last.places.end)..self.to_hash.len();
        if !places.is_empty() {
            self.parts.push(Part { places, next, shortcut });
        }
    }
}

/// What an incomplete set lacks.
struct Needs {
    /// The positions held, and those picked in this round.
    expected: Positions,
    count: usize,
    /// From a held or a picked parity fragment. A forged one only makes others wait a round.
    coding: Option<Coding>,
}

impl Needs {
    fn of(set: &PartialSet) -> Self {
        Self { expected: set.held(), count: set.held().len(), coding: set.coding() }
    }

    /// The coding, if the set will have k positions.
    fn complete_coding(&self) -> Option<Coding> {
        self.coding.filter(|coding| self.count >= coding.shape.k.into())
    }

    /// `n`, if the set will have exactly the data positions `0..n`.
    fn data_prefix(&self) -> Option<u8> {
        let count = self.count as u8;
        (self.coding.is_none() && self.expected.iter().eq(0..count)).then_some(count)
    }

    /// Says whether the fragment is probably needed, and if so counts on it.
    fn include(&mut self, fragment: Fragment<'_>) -> bool {
        if self.complete_coding().is_some() || !self.expected.insert(fragment.position()) {
            return false;
        }
        self.count += 1;
        self.coding = self.coding.or_else(|| fragment.coding());
        true
    }
}

impl Worker {
    /// Asks the owner what each bundle may do.
    pub(super) fn ask_for_gates(&mut self, batch: &mut Batch<'_>, may_wait: bool) {
        let mut owner = self.shared.owner();
        owner.gather(self.changed);
        owner.share_relay_filter(&mut self.relay_filter);
        self.duplicates.tell(&owner);
        let mut gate = owner.gates(batch.len(), may_wait);
        for bundle in 0..batch.bundles.len() {
            let first = batch.first(bundle).expect("no round has run");
            batch.bundles[bundle].gate = gate(first.fragment.key(), first.packet.origin);
        }
    }

    /// Settles what needs no hashing, takes out this round's work, and leaves the rest in the batch.
    pub(super) fn plan_round<'a>(
        &mut self,
        batch: &mut Batch<'a>,
        round: usize,
        load: Load,
    ) -> Plan<'a> {
        let mut plan: Plan<'a> = std::mem::take(&mut self.plan);
        let compares = load == Load::Normal || batch.len() <= MOST_COMPARED;
        let pending = batch.bundles.iter().enumerate().filter(|(_, it)| it.pending > 0);
        self.by_shard.sort(pending.map(|(at, it)| (at, it.shard)));
        for (number, bundles) in self.by_shard.iter() {
            let mut shard = self.shared.shards.lock(number);
            shard.prefetch(bundles.iter().filter_map(|&at| Some(batch.first(at)?.fragment.key())));
            for &bundle in bundles {
                let first @ Arrival { fragment, .. } = batch.first(bundle).expect("it is pending");
                let gate = batch.bundles[bundle].gate;
                let is_duty = || is_duty(self.relay_filter.as_ref(), &first);
                let outcome = match shard.standing(fragment, gate, is_duty) {
                    Standing::Settled(Outcome::SlotClosed) => {
                        batch.take(bundle, |it| {
                            let kept = (&mut self.refused, self.most_refused);
                            keep_refused(kept, it.fragment, self.chain_version);
                            false
                        });
                        Outcome::SlotClosed
                    }
                    Standing::Settled(outcome) => outcome,
                    Standing::Finished => {
                        self.shared.finished.insert(
                            fragment.key(),
                            fragment.signature(),
                            self.forgettings,
                        );
                        self.shared.opened.insert(batch.bundles[bundle].id);
                        Outcome::Duplicate
                    }
                    Standing::Known(set) => {
                        self.shared.opened.insert(batch.bundles[bundle].id);
                        let (key, root, held) = (set.key(), *set.root(), set.held().len());
                        let needs = pick_for(
                            (set, compares),
                            batch,
                            bundle,
                            round,
                            &mut plan,
                            &mut self.counters,
                        );
                        let new = needs.count - held;
                        let guess = || shard.guess_coding(key, needs.data_prefix()?);
                        let lent = (needs.complete_coding().or_else(guess))
                            .filter(|_| gate.allows_shortcut)
                            .and_then(|it| Some((shard.begin_shortcut(key, it.shape, new)?, it)));
                        plan.end_part(Next::Compare(root), lent.map(Box::new));
                        continue;
                    }
                    Standing::Unverified | Standing::MustWait
                        if batch.bundles[bundle].leader.is_none() =>
                    {
                        Outcome::Unscheduled
                    }
                    Standing::Unverified => {
                        plan.unverified.push(bundle);
                        continue;
                    }
                    Standing::MustWait => {
                        let signer = (fragment.slot(), batch.bundles[bundle].leader());
                        while let Some(Arrival { fragment, packet, .. }) = batch.take_first(bundle)
                        {
                            plan.to_put_aside.push((signer, packet.without_junk(fragment)));
                        }
                        continue;
                    }
                };
                let packets = std::mem::take(&mut batch.bundles[bundle].pending);
                self.counters[outcome] += packets as u64;
                if outcome == Outcome::Duplicate {
                    self.duplicates.add(fragment.slot(), packets);
                }
            }
        }
        // Checks are made in order of arrival.
        plan.unverified.sort_unstable();
        plan_checks(batch, &mut plan, round);
        plan
    }
}

/// Has each unverified bundle's first packet checked, and in later rounds all that are left.
fn plan_checks<'a>(batch: &mut Batch<'a>, plan: &mut Plan<'a>, round: usize) {
    for at in 0..plan.unverified.len() {
        let bundle = plan.unverified[at];
        match batch.bundles[bundle].checking {
            Checking::Later => batch.take_all(bundle, &mut plan.to_park),
            _ if round == 1 => plan.to_hash.extend(batch.take_first(bundle)),
            _ => batch.take_all(bundle, &mut plan.to_hash),
        }
        plan.end_part(Next::Check, None);
    }
}

/// Picks those of a bundle's packets that its incomplete set needs, and counts those that it holds.
fn pick_for<'a>(
    (set, compares): (&PartialSet, bool),
    batch: &mut Batch<'a>,
    bundle: usize,
    round: usize,
    plan: &mut Plan<'a>,
    counters: &mut Counters,
) -> Needs {
    let mut needs = Needs::of(set);
    batch.take(bundle, |arrival| {
        let is_held =
            set.holds_leaf_of(arrival.fragment) && (!compares || set.holds(arrival.fragment));
        // The host's copy must reach the set, which is then kept for it.
        if arrival.packet.origin != Origin::Host && is_held {
            counters[Outcome::Duplicate] += 1;
            return true;
        }
        let is_picked = round == ROUNDS || needs.include(arrival.fragment);
        plan.to_hash.extend(is_picked.then_some(*arrival));
        is_picked
    });
    needs
}

fn is_duty(wanted: Option<&RelayFilter>, arrival: &Arrival<'_>) -> bool {
    arrival.receipt().is_duty(arrival.fragment, wanted)
}
