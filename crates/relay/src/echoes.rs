//! How a leader finds sets that did not get into the tree, without I/O.
//!
//! The leader is a member too, so each relay's fragment comes back to it. Without enough of these
//! echoes no other node has the set, and repair would take many round trips. There are two causes:
//!
//! - The leader's link dropped a burst. Once a set has taken longer than the sets around it, its
//!   fragments are *repeated* to the same relays.
//! - Relays withhold it, or have just died. After [`ECHO_WAIT`], fragments are *rerouted* to substitutes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use keelway_fragment::{Positions, SetKey};

/// The longest round trips, and a relay's turn.
pub const ECHO_WAIT: Duration = Duration::from_millis(300);
/// A set is repeated once it has taken this much longer than the latest set that came back.
const JITTER: Duration = Duration::from_millis(15);
/// A set is safe with this many positions over its k, as others lose a few too.
pub(crate) const MARGIN: usize = 4;
/// A set that relays withhold lacks about half as many positions.
const REROUTED_PER_SET: usize = 20;
/// 20 MB. Past half of it, a set keeps only what can be rerouted, and then it lasts a full load
/// for a quarter of a second.
const MOST_KEPT: usize = 16_384;
/// As much again for the sets that are kept whole. That lasts a full load for 100 ms.
const MOST_KEPT_WHOLE: usize = 16_384;
/// Nearby relays have sent a set back by then. At peak load, 5 MB are younger.
const DETACHED_AFTER: Duration = Duration::from_millis(10);
/// A leader that hears nothing must not add much to everyone's load.
const REROUTED_PER_SLOT: usize = 4096;

struct Watched<T> {
    data_fragments: usize,
    /// The positions that went to other members.
    handed_on: Positions,
    echoed: Positions,
    kept: BTreeMap<u8, T>,
    is_kept_whole: bool,
    sent_at: Duration,
}

impl<T> Watched<T> {
    /// The leader's own duty has no echo, and counts for nothing: it leaves last in a round, so a
    /// full link drops it first.
    fn is_safe(&self) -> bool {
        self.echoed.len() >= self.handed_on.len().min(self.data_fragments + MARGIN)
    }
}

/// The leader's sets that are on their way. `T` is a fragment.
pub struct Echoes<T> {
    sets: HashMap<SetKey, Watched<T>>,
    /// When each set was sent, oldest first. The first `judged` have had their chance of a repeat.
    order: VecDeque<(Duration, SetKey)>,
    judged: usize,
    /// The same for [`Self::detach_old`].
    detached: usize,
    /// Of the other sets, and of those that are kept whole.
    kept: [usize; 2],
    /// Of the sets that have come back, the one sent last: when that was, and how long it took.
    latest: Option<(Duration, Duration)>,
    /// The last slot that had any rerouted, and how many.
    rerouted: (u64, usize),
}

impl<T> Default for Echoes<T> {
    fn default() -> Self {
        let (sets, order) = Default::default();
        Self { sets, order, judged: 0, detached: 0, kept: [0; 2], latest: None, rerouted: (0, 0) }
    }
}

impl<T: Clone> Echoes<T> {
    /// Whether every fragment of the set is kept until it is back. Call it before the set's first is sent.
    pub fn keep_whole(&mut self, key: SetKey, now: Duration) -> bool {
        let (has_room, set) = (self.kept[1] < MOST_KEPT_WHOLE, self.count(key, false, now));
        set.is_kept_whole |= has_room && set.handed_on.is_empty();
        set.is_kept_whole
    }

    /// Notes that a fragment has left for its relay.
    pub fn on_sent(&mut self, key: SetKey, position: u8, is_data: bool, it: T, now: Duration) {
        let kept = self.kept[0];
        let is_again = self.sets.get(&key).is_some_and(|set| set.handed_on.contains(position));
        let set = self.count(key, is_data && !is_again, now);
        set.handed_on.insert(position);
        let is_new = set.kept.insert(position, it).is_none();
        let is_over =
            kept >= MOST_KEPT || kept >= MOST_KEPT / 2 && set.kept.len() > REROUTED_PER_SET;
        let is_whole = set.is_kept_whole;
        if is_new && is_over && !is_whole {
            set.kept.pop_first();
        } else {
            self.kept[usize::from(is_whole)] += usize::from(is_new);
        }
    }

    /// Notes that the leader has sent a fragment to every member itself.
    pub fn on_own_duty(&mut self, key: SetKey, is_data: bool, now: Duration) {
        self.count(key, is_data, now);
    }

    fn count(&mut self, key: SetKey, is_data: bool, now: Duration) -> &mut Watched<T> {
        let set = self.sets.entry(key).or_insert_with(|| {
            self.order.push_back((now, key));
            let (data_fragments, handed_on, echoed, kept) = Default::default();
            Watched { data_fragments, handed_on, echoed, kept, is_kept_whole: false, sent_at: now }
        });
        set.data_fragments += usize::from(is_data);
        set
    }

    /// The fragment that left at this position if it is still kept, or else another of its set.
    pub fn sent(&self, key: SetKey, position: u8) -> Option<&T> {
        let kept = &self.sets.get(&key)?.kept;
        kept.get(&position).or_else(|| kept.values().next())
    }

    /// Notes that a fragment has come back.
    pub fn on_echo(&mut self, key: SetKey, position: u8, now: Duration) {
        let set = self.sets.get_mut(&key).filter(|set| set.handed_on.contains(position));
        let Some(set) = set else { return };
        let was_safe = set.is_safe();
        set.echoed.insert(position);
        let kept = &mut self.kept[usize::from(set.is_kept_whole)];
        *kept -= usize::from(set.kept.remove(&position).is_some());
        if !was_safe && set.is_safe() {
            *kept -= std::mem::take(&mut set.kept).len();
            self.latest = self.latest.max(Some((set.sent_at, now.saturating_sub(set.sent_at))));
        }
    }

    /// How long the latest set took to come back.
    pub fn latest_took(&self) -> Duration {
        self.latest.map_or(Duration::ZERO, |it| it.1)
    }

    /// Whether any set is on its way.
    pub fn is_waiting(&self) -> bool {
        !self.order.is_empty()
    }

    /// When [`Self::take_repeats`] or [`Self::take_reroutes`] may next have anything.
    pub fn next_deadline(&self) -> Option<Duration> {
        let reroute_at = self.order.front().map(|&(sent_at, _)| sent_at + ECHO_WAIT);
        reroute_at.into_iter().chain(self.next_repeat().map(|(at, _)| at)).min()
    }

    fn next_repeat(&self) -> Option<(Duration, SetKey)> {
        let ((sent_at, key), (_, took)) = (*self.order.get(self.judged)?, self.latest?);
        Some((sent_at + took + JITTER, key))
    }

    /// Gives `detach` what is still kept of each set that has been on its way for a while, once.
    pub fn detach_old(&mut self, now: Duration, detach: impl Fn(&mut T)) {
        while let Some((_, key)) =
            self.order.get(self.detached).filter(|it| it.0 + DETACHED_AFTER <= now)
        {
            self.detached += 1;
            self.sets
                .get_mut(key)
                .into_iter()
                .flat_map(|set| set.kept.values_mut())
                .for_each(&detach);
        }
    }

    /// The fragments to send to their relays again. Each comes out at most once.
    pub fn take_repeats(&mut self, now: Duration) -> Vec<T> {
        let mut again = Vec::new();
        while let Some((_, key)) = self.next_repeat().filter(|&(at, _)| at <= now) {
            self.judged += 1;
            let set = &self.sets[&key];
            if !set.is_safe() {
                again.extend(set.kept.values().cloned());
            }
        }
        again
    }

    /// The fragments to send through substitutes. Each comes out at most once.
    pub fn take_reroutes(&mut self, now: Duration) -> Vec<T> {
        let mut again = Vec::new();
        while let Some((sent_at, key)) = self.order.pop_front_if(|it| it.0 + ECHO_WAIT <= now) {
            self.judged = self.judged.saturating_sub(1);
            self.detached = self.detached.saturating_sub(1);
            let set = self.sets.remove(&key).expect("each key in the order has its set");
            self.kept[usize::from(set.is_kept_whole)] -= set.kept.len();
            if set.is_safe() {
                continue;
            }
            // Nothing sent since has come back either, so repeats would only load a slow link.
            self.latest.take_if(|(latest, _)| *latest < sent_at);
            if self.rerouted.0 != key.slot {
                self.rerouted = (key.slot, 0);
            }
            if self.rerouted.1 < REROUTED_PER_SLOT {
                self.rerouted.1 += set.kept.len().min(REROUTED_PER_SET);
                again.extend(set.kept.into_values().rev().take(REROUTED_PER_SET));
            }
        }
        again
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn key(set: u32) -> SetKey {
        SetKey { slot: 7, index: 32 * set }
    }

    /// Sends a 32:32 set at its number's millisecond. The leader relays the last `own` positions.
    fn send(echoes: &mut Echoes<(u32, u8)>, set: u32, own: u8) {
        (0..64 - own).for_each(|at| echoes.on_sent(key(set), at, at < 32, (set, at), set * MS));
        (0..own).for_each(|_| echoes.on_own_duty(key(set), false, set * MS));
    }

    fn echo(echoes: &mut Echoes<(u32, u8)>, set: u32, positions: Range<u8>, took_ms: u32) {
        positions.for_each(|at| echoes.on_echo(key(set), at, (set + took_ms) * MS));
    }

    #[test]
    fn a_lost_set_is_repeated_once_after_the_time_that_its_neighbours_took() {
        let mut echoes = Echoes::default();
        (0..3).for_each(|set| send(&mut echoes, set, 0));
        echo(&mut echoes, 0, 0..36, 100);
        echo(&mut echoes, 1, 0..10, 100);
        echo(&mut echoes, 2, 0..64, 70);
        assert_eq!(echoes.take_repeats(70 * MS + JITTER), []);
        assert_eq!(echoes.next_deadline(), Some(71 * MS + JITTER));
        assert_eq!(echoes.take_repeats(100 * MS), Vec::from_iter((10..64).map(|at| (1, at))));
        assert_eq!(echoes.take_repeats(299 * MS), []);
        assert_eq!(
            echoes.take_reroutes(302 * MS),
            Vec::from_iter((44..64).rev().map(|at| (1, at)))
        );
        assert_eq!((echoes.kept, echoes.next_deadline()), ([0; 2], None));
    }

    #[test]
    fn a_set_must_be_safe_without_the_leaders_own_duty_as_far_as_it_can() {
        let mut echoes = Echoes::default();
        for (set, own, back) in [(0, 32, 32), (1, 21, 36), (2, 21, 35)] {
            send(&mut echoes, set, own);
            echo(&mut echoes, set, 0..back, 10);
        }
        assert_eq!(echoes.take_repeats(100 * MS), Vec::from_iter((35..43).map(|at| (2, at))));
    }

    #[test]
    fn repeats_end_when_nothing_comes_back() {
        let mut echoes = Echoes::default();
        (0..3).for_each(|set| send(&mut echoes, set, 0));
        assert_eq!(echoes.take_repeats(250 * MS), []);
        echo(&mut echoes, 0, 0..64, 10);
        assert_eq!(echoes.take_repeats(250 * MS).len(), 2 * 64);
        echoes.take_reroutes(600 * MS);
        echoes.on_sent(SetKey { slot: 8, index: 0 }, 0, true, (0, 0), 600 * MS);
        assert_eq!(echoes.take_repeats(800 * MS), []);
    }

    #[test]
    fn only_what_is_still_kept_after_a_while_is_detached_and_only_once() {
        let mut echoes = Echoes::default();
        for set in [0, 1, 400] {
            echoes.take_reroutes(set * MS);
            send(&mut echoes, set, 0);
            echo(&mut echoes, set, 0..30, 0);
            let detached = std::cell::Cell::new(0);
            for (waited, expected) in
                [(DETACHED_AFTER / 2, 0), (DETACHED_AFTER, 34), (DETACHED_AFTER, 34)]
            {
                echoes.detach_old(set * MS + waited, |_| detached.update(|it| it + 1));
                assert_eq!(detached.get(), expected);
            }
        }
    }

    #[test]
    fn what_is_kept_is_bounded() {
        let mut echoes = Echoes::default();
        (0..1000).for_each(|set| send(&mut echoes, set, 0));
        assert_eq!(echoes.sets.values().map(|set| set.kept.len()).sum::<usize>(), MOST_KEPT);
        let mut is_whole =
            |&set: &u32| (echoes.keep_whole(key(set), MS), send(&mut echoes, set, 0)).0;
        assert_eq!((1000..2000).filter(&mut is_whole).count(), MOST_KEPT_WHOLE / 64);
        assert_eq!(
            echoes.sets.values().map(|set| set.kept.len()).sum::<usize>(),
            MOST_KEPT + MOST_KEPT_WHOLE
        );
    }
}
