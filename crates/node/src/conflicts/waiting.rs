//! Fragments that wait for a check, in lanes that take turns. A sender who floods some lanes costs the others nothing.

use std::collections::VecDeque;

const LANES: usize = 64;

pub struct Waiting<T> {
    lanes: [VecDeque<T>; LANES],
    /// The lane whose turn it is.
    turn: usize,
    room: usize,
}

impl<T> Waiting<T> {
    pub fn new(room: usize) -> Self {
        Self { lanes: std::array::from_fn(|_| VecDeque::new()), turn: 0, room }
    }

    /// Items with one `key` share a lane. Without room, the longest lane loses its newest item.
    pub fn push(&mut self, key: u64, item: T) {
        self.lanes[key as usize % LANES].push_back(item);
        match self.room.checked_sub(1) {
            Some(left) => self.room = left,
            None => _ = self.lanes.iter_mut().max_by_key(|it| it.len()).map(VecDeque::pop_back),
        }
    }

    /// The same, unless an item with that `id` waits in its lane already.
    pub fn push_new<K: PartialEq>(&mut self, key: u64, item: T, id: impl Fn(&T) -> K) {
        if self.lanes[key as usize % LANES].iter().all(|other| id(other) != id(&item)) {
            self.push(key, item);
        }
    }

    pub fn pop(&mut self) -> Option<T> {
        let item = (0..LANES).find_map(|_| {
            self.turn = (self.turn + 1) % LANES;
            self.lanes[self.turn].pop_front()
        })?;
        self.room += 1;
        Some(item)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_one_lane_neither_keeps_out_nor_holds_up_another() {
        let mut waiting = Waiting::new(100);
        (0..1_000).for_each(|_| waiting.push(7, "flood"));
        waiting.push(9, "other");
        (0..1_000).for_each(|_| waiting.push(7, "flood"));
        let items = Vec::from_iter(std::iter::from_fn(|| waiting.pop()));
        assert_eq!((items.len(), items[1]), (100, "other"));
    }

    #[test]
    fn repeats_of_one_item_leave_room_in_its_own_lane() {
        let mut waiting = Waiting::new(100);
        (0..1_000).for_each(|_| waiting.push_new(7, "flood", |it| *it));
        waiting.push_new(7, "other", |it| *it);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| waiting.pop())), ["flood", "other"]);
    }
}
