//! What the owner can tell a host of its own fragments, since a count of outcomes tells it nothing.

use keelway_fragment::{Fragment, PartialSet, SetKey};

use super::Brought;
use super::Owner;
use crate::shard::{ShardSet, State, shard_of};

impl Owner {
    /// Whether the owner holds an authentic fragment, or has no use for it because it has enough of
    /// the set or has reported a second version of it.
    pub fn has_taken(&self, fragment: Fragment<'_>) -> bool {
        let key = fragment.key();
        let shard = self.shards.of(key);
        let (row, set) = (shard.row(key), shard.partial(key));
        row.is_some_and(|row| row.state != State::Unfinished || row.rival_reported)
            || set
                .is_some_and(|set| set.is_recoverable() || set.held().contains(fragment.position()))
    }

    /// Whether any authentic fragment has come of this set or a later one of its slot, even if it was dropped since.
    /// A closed slot has forgotten its sets, so it counts as having had them all.
    pub fn knows_set_from(&self, SetKey { slot, index }: SetKey) -> bool {
        let has_row = |number| {
            let shard = self.shards.lock(number);
            shard.slots.get(&slot).is_some_and(|it| it.rows.from(index).next().is_some())
        };
        match self.sets.slots.contains_key(&slot) {
            true => ShardSet::ALL.iter().any(has_row),
            false => self.is_closed(slot),
        }
    }

    /// Whether a set has k positions, and only waits for its turn to be recovered.
    pub fn awaits_recovery(&self, key: SetKey) -> bool {
        self.shards.of(key).partial(key).is_some_and(PartialSet::is_recoverable)
    }

    /// Notes what a batch of the host's is about to bring to a set, if it would open it.
    pub(crate) fn expect_submitted(&mut self, key: SetKey, brought: &Brought) {
        let shard = self.shards.of(key);
        let is_done = shard.row(key).is_some_and(|row| row.state != State::Unfinished);
        if !is_done && shard.partial(key).is_none() {
            self.sets.submitted.expect(key, brought);
        }
    }

    /// Notes how a batch of the host's has left a set. One with data alone may be whole, and only wait for its search.
    pub(crate) fn note_submitted(&mut self, key: SetKey) {
        let is_unfinished = self.change_shard(shard_of(key), |shard| {
            shard.incomplete(key).is_some_and(|set| {
                set.is_submitted =
                    !set.partial.is_recoverable() && set.partial.data_prefix().is_none();
                set.is_submitted
            })
        });
        self.sets.submitted.note(key, is_unfinished);
    }

    /// Whether the fragment would be discarded because its slot is closed.
    pub fn is_too_late(&self, fragment: Fragment<'_>) -> bool {
        self.is_closed(fragment.slot()) && !self.has_taken(fragment)
    }
}

#[cfg(test)]
mod tests {
    use keelway_types::Command;

    use super::*;

    /// Bug 13608.
    #[test]
    fn a_closed_slot_may_have_had_any_set() {
        let (mut owner, later_set) = (Owner::default(), SetKey { slot: 5, index: 32 });
        assert!(!owner.knows_set_from(later_set));
        owner.command(Command::Close { slot: 5 });
        assert!(owner.knows_set_from(later_set));
    }
}
