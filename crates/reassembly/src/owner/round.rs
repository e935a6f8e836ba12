//! Choosing which of a batch's fragments are worth hashing now.
//!
//! Fragments with one set key and one signature form a *group*, whose set is looked up once a
//! round. A fragment waits for the next round if those picked before it will probably settle it.

use keelway_fragment::{Fragment, PartialSet, Positions, PublicKey};

use super::intake::Arrival;
use super::sets::State;
use super::{Load, Origin, Owner};
use crate::{Counters, Outcome, SignatureTag};

/// What it takes to authenticate a fragment.
#[derive(Clone, Copy)]
pub(super) enum Standing {
    /// It carries the signature of a set being collected, so its proof alone decides.
    Member,
    /// It needs a signature check, under this leader's key.
    Stranger(PublicKey),
}

struct Group<'a> {
    first: Fragment<'a>,
    /// The set being collected under this signature.
    set: Option<&'a PartialSet>,
    standing: Result<Standing, Outcome>,
    /// The positions held, and those picked in this round.
    expected: Positions,
    /// From a held or a picked parity fragment. A forged one only makes others wait a round.
    k: Option<u8>,
}

impl Group<'_> {
    /// Says whether the fragment is probably needed, and if so counts on it.
    fn needs(&mut self, fragment: Fragment<'_>, standing: Standing, load: Load) -> bool {
        if let Standing::Stranger(_) = standing {
            // Triage needs to see all of a new set's positions at once.
            return load != Load::Normal
                || (self.expected.is_empty() && self.expected.insert(fragment.position()));
        }
        // Recovery rebuilds, checks and relays the positions past the k-th.
        let has_enough = self.k.is_some_and(|k| self.expected.len() >= k.into());
        if has_enough || !self.expected.insert(fragment.position()) {
            return false;
        }
        self.k = self.k.or(fragment.coding().map(|coding| coding.shape.k));
        true
    }
}

/// Equal within a group, and seldom between two.
fn fingerprint(fragment: Fragment<'_>) -> u32 {
    let (key, signature) = (fragment.key(), fragment.signature().as_chunks().0);
    u32::from_le_bytes(signature[0]) ^ (key.slot as u32) << 16 ^ key.index
}

impl Owner {
    /// Settles what needs no hashing, takes out this round's work, and leaves the rest waiting.
    pub(super) fn pick_round<'a>(
        &mut self,
        waiting: &mut Vec<Arrival<'a>>,
        load: Load,
        may_wait: bool,
    ) -> Vec<(Arrival<'a>, Standing)> {
        let (mut work, mut settled) = (Vec::with_capacity(waiting.len()), Counters::default());
        let mut groups = Vec::<Group>::with_capacity(waiting.len());
        let mut fingerprints = Vec::with_capacity(waiting.len());
        waiting.retain(|arrival| {
            let (fragment, print) = (arrival.fragment, fingerprint(arrival.fragment));
            let is_own = |(other, group): (&u32, &Group)| {
                *other == print
                    && group.first.key() == fragment.key()
                    && group.first.signature() == fragment.signature()
            };
            // `contains` is vectorised, and in a flood of bogus keys it is all that runs.
            let is_known = fingerprints.last() == Some(&print) || fingerprints.contains(&print);
            let known = is_known.then(|| fingerprints.iter().zip(&groups).rposition(is_own));
            let place = known.flatten().unwrap_or_else(|| {
                groups.push(self.group_of(fragment, arrival.packet.origin, load));
                fingerprints.push(print);
                groups.len() - 1
            });
            let group = &mut groups[place];
            let is_held = group.set.is_some_and(|set| set.holds(fragment));
            match if is_held { Err(Outcome::Duplicate) } else { group.standing } {
                Err(outcome) => settled[outcome] += 1,
                Ok(standing) if may_wait && !group.needs(fragment, standing, load) => return true,
                Ok(standing) => work.push((*arrival, standing)),
            }
            false
        });
        self.counters += settled;
        work
    }

    fn group_of<'a>(&'a self, first: Fragment<'a>, origin: Origin, load: Load) -> Group<'a> {
        let (mut set, mut settled) = (None, None);
        match self.sets.get(first.key()).map(|tracked| (&tracked.state, tracked.signature)) {
            Some((State::Finished, tag)) if tag == SignatureTag::from(first.signature()).tag() => {
                settled = Some(Outcome::Duplicate);
            }
            Some((State::Collecting(own), _)) if own.partial.signature() == first.signature() => {
                set = Some(&own.partial);
            }
            None if self.closed.contains(first.slot()) => settled = Some(Outcome::SlotClosed),
            _ => {}
        }
        let may_grow = load != Load::Saturated
            || self.accepted_while_saturated < self.sets.memory().fragments_while_saturated();
        let standing = match (settled, set) {
            (Some(outcome), _) => Err(outcome),
            _ if self.sets.memory().is_exhausted_for(origin) => Err(Outcome::TurnedAway),
            (None, Some(_)) if may_grow => Ok(Standing::Member),
            (None, Some(_)) => Err(Outcome::TurnedAway),
            (None, None) => match self.schedule.leader(first.slot()) {
                None => Err(Outcome::Unscheduled),
                Some(_) if load == Load::Saturated => Err(Outcome::TurnedAway),
                Some(leader) => Ok(Standing::Stranger(*leader)),
            },
        };
        let k = set.and_then(PartialSet::coding).map(|coding| coding.shape.k);
        Group { first, set, standing, expected: set.map(PartialSet::held).unwrap_or_default(), k }
    }
}
