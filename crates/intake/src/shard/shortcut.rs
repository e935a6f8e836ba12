//! Recovering a set straight from the batch that brings it to k positions.
//!
//! The usual way checks each proof, copies each fragment, and files it in its shard. The shortcut does
//! none of that: the worker rebuilds the set from the batch, and the whole tree vouches for the new fragments.
//!
//! If the set would have only data, its coding is guessed from the slot's earlier sets. That spares most such
//! sets a wait and a [search](crate::owner) for their shape.
//!
//! One forgery among them spoils the try, and so does a wrong guess. Each set therefore gets only one, and then goes the usual way.

use keelway_fragment::{Coding, Fragment, Paged, PartialSet, SetKey, Shape};

use super::{Incomplete, Rebuilt, Shard};
use crate::worker::Receipt;
use crate::{Outcome, RelayFilter};

/// A shortcut is worth its risk if the batch has at least this part of the k positions.
const LEAST_NEW_ONE_IN: usize = 4;

/// How far a set is with its one try.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Shortcut {
    #[default]
    Untried,
    /// No other worker may recover the set meanwhile.
    Running,
    Failed,
}

impl Shard {
    /// The coding that a set probably has, if its data positions are all those below `k`.
    pub(crate) fn guess_coding(&self, key: SetKey, k: u8) -> Option<Coding> {
        let (landmark, set) = (self.slots.get(&key.slot)?.landmark, self.incomplete.get(&key)?);
        let shape = landmark.coding.shape;
        let first_parity = set.parity_hint.or_else(|| landmark.extend_to(key.index))?;
        (shape.k == k && shape.height() == set.partial.height())
            .then_some(Coding { shape, first_parity })
    }

    /// Lends a set to a worker that has `new` fragments, which seem to be all that it lacks for this
    /// `shape`. The worker must then call [`Shard::finish_shortcut`].
    pub(crate) fn begin_shortcut(
        &mut self,
        key: SetKey,
        shape: Shape,
        new: usize,
    ) -> Option<PartialSet> {
        // Sets that cost more to rebuild than their packets have paid for must wait for their turn.
        let is_cheap = shape.m <= shape.k && new * LEAST_NEW_ONE_IN >= shape.k.into();
        let set = self.incomplete.get_mut(&key);
        let set = set.filter(|set| is_cheap && set.shortcut == Shortcut::Untried)?;
        set.shortcut = Shortcut::Running;
        self.changes.of(key.slot).with_workers += 1;
        Some(set.partial.clone())
    }

    /// Takes the set that was rebuilt with the `new` fragments, and counts those. Returns what was collected
    /// of it, to be freed after the lock. `None` if the try failed or the set is gone: they must then be offered one by one.
    pub(crate) fn finish_shortcut<'a>(
        &mut self,
        key: SetKey,
        whole: Option<Rebuilt>,
        new: impl Iterator<Item = (Fragment<'a>, Receipt)>,
        wanted: Option<&RelayFilter>,
        mut count: impl FnMut(Outcome),
    ) -> Option<Paged<Incomplete>> {
        let whole = whole.filter(|whole| self.is_collecting_root(key, whole.set.root()));
        let Some((whole, held)) = whole.zip(self.partial(key).map(PartialSet::held)) else {
            self.changes.of(key.slot).with_workers -= 1;
            self.incomplete(key)?.shortcut = Shortcut::Failed;
            self.queue_if_recoverable(key, None);
            return None;
        };
        // Another worker may have brought the same position meanwhile.
        let is_new = |(fragment, _): &(Fragment<'_>, Receipt)| {
            let is_held = held.contains(fragment.position());
            count(if is_held { Outcome::Duplicate } else { Outcome::Accepted });
            !is_held
        };
        let mut set = self.remove(key).expect("it is incomplete");
        self.changes.note_accepted(&mut set, new.filter(is_new), wanted);
        let (change, shape) = (self.changes.of(key.slot), whole.set.coding().shape);
        change.spare += usize::from(shape.m);
        change.coming_bytes += shape.capacity(false);
        self.changes.codings.extend((!set.is_coding_told).then(|| (key, whole.set.coding())));
        self.finish_recovery(&set, Ok(whole));
        Some(set)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use keelway_fragment::{
        Authentic, BlockEncoder, BlockPlan, Copied, Hashed, Keypair, encode_set,
    };

    use super::*;
    use crate::Origin;
    use crate::shard::{Filing, Gate, Opening};

    #[test]
    fn a_set_that_others_complete_during_its_shortcut_waits_for_it_and_gets_no_second_try() {
        let (leader, shape) = (Keypair::from_seed([1; 32]), Shape::STANDARD);
        let block = BlockPlan { chain_version: 7, slot: 9, parent_offset: 1, parent_id: [0; 32] };
        let plan = BlockEncoder::new(block).plan(shape, 0);
        let packets = encode_set(&leader, &plan, &[]).fragments;
        let fragment = |at: usize| Fragment::parse(&packets[at], 7).unwrap();
        let receipt =
            Receipt { origin: Origin::Repair, permit: None, received_unix: Duration::ZERO };
        let (mut shard, filing) = (Shard::default(), Filing::default());
        let first = Authentic::check(fragment(0), &leader.public()).unwrap();
        shard.add_slot(9, &Default::default());
        shard.open(Opening::new(first, receipt, Gate::default(), (Duration::ZERO, 0)), filing);

        assert!(shard.begin_shortcut(plan.key, shape, 31).is_some());
        for other in (32..63).map(fragment) {
            shard.take_known(other, Copied::new(&Hashed::new(other).climb()), receipt, filing);
        }
        assert!(shard.begin_shortcut(plan.key, shape, 31).is_none());
        assert!(shard.changes.recoverable.is_empty());

        assert!(shard.finish_shortcut(plan.key, None, std::iter::empty(), None, |_| {}).is_none());
        assert!(shard.begin_shortcut(plan.key, shape, 31).is_none());
        assert_eq!(shard.changes.recoverable.len(), 1);
    }
}
