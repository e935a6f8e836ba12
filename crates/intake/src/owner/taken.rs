//! What the owner can tell a host of its own fragments, since a count of outcomes tells it nothing.

use keelway_fragment::Fragment;

use super::Owner;
use super::sets::State;

impl Owner {
    /// Whether the owner holds an authentic fragment, or has no use for it because it has enough of
    /// the set or has reported a second version of it.
    pub fn has_taken(&self, fragment: Fragment<'_>) -> bool {
        let key = fragment.key();
        let row = self.sets.slots.get(&key.slot).and_then(|slot| slot.rows.get(key.index));
        let set = self.sets.partial(key);
        row.is_some_and(|row| row.state != State::Unfinished || row.rival_reported)
            || set
                .is_some_and(|set| set.is_recoverable() || set.held().contains(fragment.position()))
    }

    /// Whether the fragment would be discarded because its slot is closed.
    pub fn is_too_late(&self, fragment: Fragment<'_>) -> bool {
        self.is_closed(fragment.slot()) && !self.has_taken(fragment)
    }
}
