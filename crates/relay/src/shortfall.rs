//! Which sets the near relays have left short, without I/O.
//!
//! A set is **short** if too few of its positions come back, or monitors lack them. The leader then sends some of
//! those to other relays. All of a set goes out at first: journal/all-parity.md says why none is held back.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use keelway_fragment::{Positions, SetKey};
use keelway_peers::PeerIndex;

use crate::echoes::{ECHO_WAIT, MARGIN};

/// A short set is made up to so many parity fragments for 16 of data, which is 46 positions of a 32:32 set.
const PARITY_PER_16: usize = 7;
/// The loss of relays that are not proven is that of about so many of their last positions.
const POSITIONS_OF_LOSS: f32 = 64.0;
/// While they lose more than this share, they get only trials.
const MOST_UNPROVEN_LOSS: f32 = 0.2;
/// An echo's lateness fades by this factor with each later set.
const FADING: f32 = 0.97;
/// A set is judged this long after its last echo is due, and twice as long as echoes have lately been late.
const JITTER: Duration = Duration::from_millis(15);
/// A relay gets at most one in so many of a set's positions.
const POSITIONS_PER_RELAY: usize = 12;

#[derive(Default)]
struct Set {
    sent_at: Duration,
    /// When the last echo from a near relay is due.
    due: Duration,
    sent: usize,
    data: usize,
    /// The positions that went to near relays, each with its relay.
    near: Vec<(u8, PeerIndex)>,
    /// Those whose relay was not proven.
    unproven: Positions,
    echoed: Positions,
    /// Those that went to a near relay and to no other, and how many of them have come back.
    only_near: Positions,
    only_near_back: usize,
    /// Those that came back, and that monitors lack.
    unseen: Positions,
    was_short: bool,
}

impl Set {
    fn is_back(&self, position: u8) -> bool {
        self.echoed.contains(position) && !self.unseen.contains(position)
    }

    fn lost(&self) -> impl Iterator<Item = u8> {
        self.only_near.iter().filter(|&it| !self.is_back(it))
    }

    /// How many positions the other members can count on. What went down the tree, or went again, is not due yet, and half of
    /// it may be lost.
    fn coming(&self) -> usize {
        self.only_near.len() - self.lost().count() + (self.sent - self.only_near.len()) / 2
    }

    fn is_short(&self) -> bool {
        self.lost().next().is_some() && self.coming() < self.data + MARGIN
    }

    /// The lost positions that must go to other relays.
    fn take_needed(&mut self) -> Vec<u8> {
        let enough = self.data + (self.data * PARITY_PER_16).div_ceil(16).max(MARGIN + 2);
        let needed = Vec::from_iter(self.lost().take(enough.saturating_sub(self.coming())));
        self.only_near = self.only_near.iter().filter(|it| !needed.contains(it)).collect();
        self.was_short = true;
        needed
    }
}

/// The share of the positions that do not come back.
#[derive(Default)]
struct Loss {
    share: f32,
    /// How many positions it is the mean of.
    positions: f32,
}

impl Loss {
    fn add(&mut self, is_lost: bool) {
        self.positions = (self.positions + 1.0).min(POSITIONS_OF_LOSS);
        self.share += (f32::from(is_lost) - self.share) / self.positions;
    }
}

/// The latest sets of a leader that steers.
#[derive(Default)]
pub(crate) struct Shortfall {
    sets: HashMap<SetKey, Set>,
    /// Oldest first. The first `judged` are past their due time.
    order: VecDeque<SetKey>,
    judged: usize,
    /// Those among them of which monitors have since lacked a position.
    doubted: Vec<SetKey>,
    unproven_loss: Loss,
    /// How long after its due time a quarter of a set came back, at the most of late. If all machines are behind, sending
    /// sets again would only add to that.
    lateness: Duration,
}

impl Shortfall {
    /// Whether a near relay that has not been tried will probably pass a fragment on.
    pub fn trusts_untried(&self) -> bool {
        self.unproven_loss.share <= MOST_UNPROVEN_LOSS
    }

    /// Whether `relay` can have another position. It can't if the set would then depend on it, or if it has lost one.
    pub fn admits(&self, key: SetKey, relay: PeerIndex) -> bool {
        self.sets.get(&key).is_none_or(|set| {
            let mut own = set.near.iter().filter(|it| it.1 == relay);
            own.clone().count() <= set.sent / POSITIONS_PER_RELAY
                && (!set.was_short || own.all(|it| set.is_back(it.0)))
        })
    }

    /// Notes that a fragment has left for the first time.
    pub fn on_sent(&mut self, key: SetKey, is_data: bool, now: Duration) {
        let set = self.sets.entry(key).or_insert_with(|| {
            self.order.push_back(key);
            Set { sent_at: now, due: now, ..Set::default() }
        });
        (set.sent, set.data) = (set.sent + 1, set.data + usize::from(is_data));
    }

    /// Notes that it went to a near relay, whose echo is `due` then.
    pub fn on_near(
        &mut self,
        (key, position): (SetKey, u8),
        relay: PeerIndex,
        is_proven: bool,
        due: Duration,
    ) {
        let Some(set) = self.sets.get_mut(&key) else { return };
        set.near.push((position, relay));
        set.only_near.insert(position);
        set.due = set.due.max(due);
        if !is_proven {
            set.unproven.insert(position);
        }
    }

    /// Whether near relays have so much of the set that a lane would gain nothing.
    pub fn is_near(&self, key: SetKey) -> bool {
        self.sets.get(&key).is_some_and(|it| it.near.len() >= it.sent.min(it.data + MARGIN))
    }

    pub fn went_near(&self, key: SetKey, position: u8) -> bool {
        self.sets.get(&key).is_some_and(|set| set.near.iter().any(|it| it.0 == position))
    }

    /// Whether it went to a near relay, and to no other since.
    pub fn went_only_near(&self, key: SetKey, position: u8) -> bool {
        self.sets.get(&key).is_some_and(|set| set.only_near.contains(position))
    }

    pub fn on_echo(&mut self, key: SetKey, position: u8, now: Duration) {
        let Some(set) = self.sets.get_mut(&key) else { return };
        let is_first_try = set.echoed.insert(position) && set.only_near.contains(position);
        set.only_near_back += usize::from(is_first_try);
        if is_first_try && set.only_near_back == set.near.len() / 4 {
            let late = now.saturating_sub(set.due).min(ECHO_WAIT / 4);
            self.lateness = late.max(self.lateness.mul_f32(FADING));
        }
    }

    /// Notes that monitors lack a position.
    pub fn on_unseen(&mut self, key: SetKey, position: u8) {
        self.sets.entry(key).and_modify(|set| _ = set.unseen.insert(position));
        if self.doubted.last() != Some(&key) {
            self.doubted.push(key);
        }
    }

    /// When [`Self::take_short`] may next have anything, or let go of a set.
    pub fn next_deadline(&self) -> Option<Duration> {
        let forget_at = self.order.front().map(|key| self.sets[key].sent_at + 2 * ECHO_WAIT);
        forget_at.into_iter().chain(self.next_due()).min()
    }

    fn next_due(&self) -> Option<Duration> {
        self.order.get(self.judged).map(|key| self.sets[key].due + self.patience())
    }

    fn patience(&self) -> Duration {
        JITTER + 2 * self.lateness
    }

    /// The sets that are short, each with the positions to send again. One comes out again only if monitors lack more of it.
    pub fn take_short(&mut self, now: Duration) -> Vec<(SetKey, Vec<u8>)> {
        let mut suspects = std::mem::take(&mut self.doubted);
        while self.next_due().is_some_and(|due| due <= now) {
            let (key, set) = (self.order[self.judged], &self.sets[&self.order[self.judged]]);
            set.unproven.iter().for_each(|it| self.unproven_loss.add(!set.echoed.contains(it)));
            self.judged += 1;
            suspects.push(key);
        }
        let needed = |key| {
            let set = self.sets.get_mut(&key).filter(|set| set.due <= now && set.is_short())?;
            Some((key, set.take_needed()))
        };
        let short = Vec::from_iter(suspects.into_iter().filter_map(needed));
        while let Some(key) = self.order.front().filter(|_| self.judged > 0)
            && self.sets[key].sent_at + 2 * ECHO_WAIT <= now
        {
            self.sets.remove(key);
            self.order.pop_front();
            self.judged -= 1;
        }
        short
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const KEY: SetKey = SetKey { slot: 7, index: 0 };

    #[test]
    fn untried_relays_are_trusted_only_while_they_lose_little() {
        let trusts_after = |back| {
            let mut shortfall = Shortfall::default();
            for position in 0..64 {
                shortfall.on_sent(KEY, position < 32, Duration::ZERO);
                shortfall.on_near((KEY, position), position.into(), false, MS);
            }
            (0..back).for_each(|position| shortfall.on_echo(KEY, position, MS));
            shortfall.take_short(100 * MS);
            shortfall.trusts_untried()
        };
        assert_eq!([60, 40].map(trusts_after), [true, false]);
    }

    #[test]
    fn a_relay_gets_only_a_small_part_of_a_set() {
        let mut shortfall = Shortfall::default();
        let is_taken = |&position: &u8| {
            let is_admitted = shortfall.admits(KEY, 1);
            shortfall.on_sent(KEY, position < 32, MS);
            is_admitted.then(|| shortfall.on_near((KEY, position), 1, true, MS)).is_some()
        };
        assert_eq!((0..46).filter(is_taken).count(), 4);
    }
}
