//! Notes which parts of a cursor may have changed, so that its text is written again only there.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};

/// A part of a cursor. Any mutable use counts as a change, so none can be missed.
#[derive(Debug, Default)]
pub(crate) struct Watched<T> {
    value: T,
    change: Change,
}

/// What may have changed since the last [`Watched::take_change`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Change {
    #[default]
    Anything,
    /// The value that a map has for this slot.
    Slot(u64),
    Nothing,
}

impl<T> Watched<T> {
    pub(super) fn take_change(&mut self) -> Change {
        std::mem::replace(&mut self.change, Change::Nothing)
    }
}

impl<V> Watched<BTreeMap<u64, V>> {
    /// Like `insert`, but remembers if only this slot's value has changed.
    pub fn put(&mut self, slot: u64, value: V) {
        let was_there = self.value.insert(slot, value).is_some();
        let is_all = was_there && [Change::Nothing, Change::Slot(slot)].contains(&self.change);
        self.change = if is_all { Change::Slot(slot) } else { Change::Anything };
    }
}

impl<T> From<T> for Watched<T> {
    fn from(value: T) -> Self {
        Self { value, change: Change::Anything }
    }
}

impl<T> Deref for Watched<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for Watched<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.change = Change::Anything;
        &mut self.value
    }
}

impl<T: Clone> Clone for Watched<T> {
    fn clone(&self) -> Self {
        self.value.clone().into()
    }
}

impl<T: PartialEq> PartialEq for Watched<T> {
    fn eq(&self, other: &Self) -> bool {
        self.value == other.value
    }
}

impl<T: Eq> Eq for Watched<T> {}
