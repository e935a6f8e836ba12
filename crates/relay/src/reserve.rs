//! The parity that a leader holds back, and when it sends that after all, without I/O.
//!
//! Only a position that has gone to a proven relay near the leader **counts**. Once enough of a set count, the
//! rest of its parity is held. If too few of them come back, or witnesses lack them, the set is **short**.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use keelway_fragment::{Positions, SetKey};
use keelway_peers::PeerIndex;

use crate::echoes::{ECHO_WAIT, MARGIN};

/// A set goes out with at least so many parity fragments for 16 of data, which makes 46 of a 32:32 set. That is for
/// the nodes that lose more than the leader can see. journal/near-relays.md has the curve.
const PARITY_PER_16: usize = 7;
/// It goes out with so many that k still come if the loss is this many standard deviations above the usual.
const DEVIATIONS: f32 = 6.0;
/// The usual loss is that of about so many of the last positions: of those that count, and of the others.
const POSITIONS_OF_LOSS: [f32; 2] = [1500.0, 64.0];
/// While relays that are not proven lose more than this share, they get only trials.
const MOST_UNPROVEN_LOSS: f32 = 0.2;
/// An echo's lateness fades by this factor with each later set.
const FADING: f32 = 0.97;
/// A set is judged this long after its last echo is due, and twice as long as echoes have lately been late.
const JITTER: Duration = Duration::from_millis(15);
/// A relay gets at most one in so many of a set's positions.
const POSITIONS_PER_RELAY: usize = 12;
/// 10 MB. Past half of it, the oldest sets whose echoes have come no longer wait for witnesses.
const MOST_HELD: usize = 8192;

struct Set<T> {
    sent_at: Duration,
    /// When the last echo from a near relay is due.
    due: Duration,
    sent: usize,
    data: usize,
    first_parity: u8,
    /// The positions that went to near relays, each with its relay.
    near: Vec<(u8, PeerIndex)>,
    counted: Positions,
    echoed: Positions,
    /// Those that went to a near relay and to no other, and how many of them have come back.
    only_near: Positions,
    only_near_back: usize,
    /// Those that came back, and that witnesses lack.
    unseen: Positions,
    held: Vec<T>,
    is_released: bool,
}

impl<T> Set<T> {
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
}

/// The share of the positions that do not come back.
#[derive(Clone, Copy, Default)]
struct Loss {
    share: f32,
    /// How many positions it is the mean of.
    positions: f32,
}

impl Loss {
    fn add(&mut self, is_lost: bool, most_positions: f32) {
        self.positions = (self.positions + 1.0).min(most_positions);
        self.share += (f32::from(is_lost) - self.share) / self.positions;
    }
}

/// The fewest positions with which a set of `k` goes out.
fn least_sent(k: usize) -> usize {
    k + (k * PARITY_PER_16).div_ceil(16).max(MARGIN + 2)
}

/// What a short set still needs.
pub(crate) struct Release<T> {
    pub key: SetKey,
    pub held: Vec<T>,
    /// Positions that near relays have not passed on, if the held ones are too few.
    pub lost: Vec<u8>,
}

/// The leader's latest sets. `T` is a fragment.
pub(crate) struct Reserve<T> {
    sets: HashMap<SetKey, Set<T>>,
    /// Oldest first. The first `judged` are past their due time.
    order: VecDeque<SetKey>,
    judged: usize,
    /// Those among them of which witnesses have since lacked a position.
    doubted: Vec<SetKey>,
    held: usize,
    /// Of the positions that count, and of the other near ones.
    losses: [Loss; 2],
    /// How long after its due time a quarter of a set came back, at the most of late. If all machines are behind, sending
    /// sets again would only add to that.
    lateness: Duration,
}

impl<T> Default for Reserve<T> {
    fn default() -> Self {
        let (sets, order, doubted, losses) = Default::default();
        Self { sets, order, judged: 0, doubted, held: 0, losses, lateness: Duration::ZERO }
    }
}

impl<T> Reserve<T> {
    /// Whether a parity fragment at `position` can wait. It can't before all of its set's data have left.
    pub fn can_hold(&self, key: SetKey, position: u8, now: Duration) -> bool {
        self.sets.get(&key).is_some_and(|set| {
            let (k, counted, loss) = (set.data, set.counted.len(), self.losses[0]);
            let coming = counted as f32 * (1.0 - loss.share);
            usize::from(set.first_parity.min(position)) == k
                && counted >= least_sent(k)
 && loss.positions > 0.0
                && coming - DEVIATIONS * (coming * loss.share).sqrt() >= k as f32
                && !set.is_released
                && self.held < MOST_HELD
                // A set is judged only once.
                && now < set.due
        })
    }

    /// Whether a near relay that has not been tried will probably pass a fragment on.
    pub fn trusts_untried(&self) -> bool {
        self.losses[1].share <= MOST_UNPROVEN_LOSS
    }

    pub fn hold(&mut self, key: SetKey, fragment: T) {
        self.sets.entry(key).and_modify(|set| set.held.push(fragment));
        self.held += 1;
    }

    pub fn holds_some(&self, key: SetKey) -> bool {
        self.sets.get(&key).is_some_and(|set| !set.held.is_empty())
    }

    /// Whether `relay` can have another position. It can't if the set would then depend on it, or if it has lost one.
    pub fn admits(&self, key: SetKey, relay: PeerIndex) -> bool {
        self.sets.get(&key).is_none_or(|set| {
            let mut own = set.near.iter().filter(|it| it.1 == relay);
            own.clone().count() <= set.sent / POSITIONS_PER_RELAY
                && (!set.is_released || own.all(|it| set.is_back(it.0)))
        })
    }

    /// Notes that a fragment has left for the first time.
    pub fn on_sent(&mut self, key: SetKey, position: u8, is_data: bool, now: Duration) {
        let set = self.sets.entry(key).or_insert_with(|| {
            self.order.push_back(key);
            let (near, counted, echoed, only_near, only_near_back, unseen, held) =
                Default::default();
            let (sent_at, due, first_parity, is_released) = (now, now, u8::MAX, false);
            Set {
                sent_at,
                due,
                sent: 0,
                data: 0,
                first_parity,
                near,
                counted,
                echoed,
                only_near,
                only_near_back,
                unseen,
                held,
                is_released,
            }
        });
        (set.sent, set.data) = (set.sent + 1, set.data + usize::from(is_data));
        if !is_data {
            set.first_parity = set.first_parity.min(position);
        }
    }

    /// Notes that it went to a near relay, whose echo is `due` then.
    pub fn on_near(
        &mut self,
        (key, position): (SetKey, u8),
        relay: PeerIndex,
        counts: bool,
        due: Duration,
    ) {
        let Some(set) = self.sets.get_mut(&key) else { return };
        set.near.push((position, relay));
        set.only_near.insert(position);
        set.due = set.due.max(due);
        if counts {
            set.counted.insert(position);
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

    /// Notes that witnesses lack a position.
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

    /// The sets that are short. One comes out again only if witnesses lack more of it.
    pub fn take_short(&mut self, now: Duration) -> Vec<Release<T>> {
        let mut suspects = std::mem::take(&mut self.doubted);
        while self.next_due().is_some_and(|due| due <= now) {
            let (key, set) = (self.order[self.judged], &self.sets[&self.order[self.judged]]);
            for &(position, _) in &set.near {
                let kind = usize::from(!set.counted.contains(position));
                self.losses[kind].add(!set.echoed.contains(position), POSITIONS_OF_LOSS[kind]);
            }
            self.judged += 1;
            suspects.push(key);
        }
        let release = |key| {
            let set = self.sets.get_mut(&key)?;
            (set.due <= now && set.is_short()).then_some(())?;
            (set.is_released, self.held) = (true, self.held - set.held.len());
            let mut lost = Vec::from_iter(set.lost());
            let coming = set.coming() + set.held.len();
            lost.truncate(least_sent(set.data).saturating_sub(coming));
            set.only_near = set.only_near.iter().filter(|it| !lost.contains(it)).collect();
            set.sent += set.held.len();
            Some(Release { key, held: std::mem::take(&mut set.held), lost })
        };
        let short = Vec::from_iter(suspects.into_iter().filter_map(release));
        while let Some(key) = self.order.front().filter(|_| self.judged > 0)
            && (self.held >= MOST_HELD / 2 || self.sets[key].sent_at + 2 * ECHO_WAIT <= now)
        {
            self.held -= self.sets.remove(key).map_or(0, |set| set.held.len());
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

    fn key(set: u32) -> SetKey {
        SetKey { slot: 7, index: 32 * set }
    }

    /// Offers a 32:32 set, each position to the relay of its number, and returns how many are held.
    fn send(reserve: &mut Reserve<u8>, set: u32, counts: bool, now: Duration) -> usize {
        let is_held = |&position: &u8| {
            let is_held = position >= 32 && reserve.can_hold(key(set), position, now);
            if is_held {
                reserve.hold(key(set), position);
            } else {
                reserve.on_sent(key(set), position, position < 32, now);
                reserve.on_near((key(set), position), position.into(), counts, now + MS);
            }
            is_held
        };
        (0..64).filter(is_held).count()
    }

    /// One that has judged a set, of which so many positions came back.
    fn after_a_set(counts: bool, back: u8) -> Reserve<u8> {
        let mut reserve = Reserve::default();
        send(&mut reserve, 0, counts, Duration::ZERO);
        (0..back).for_each(|position| reserve.on_echo(key(0), position, MS));
        reserve.take_short(100 * MS);
        reserve
    }

    #[test]
    fn what_is_held_is_bounded() {
        let mut reserve = after_a_set(true, 64);
        let held = (1..1000).map(|set| send(&mut reserve, set, true, 100 * MS));
        assert_eq!(held.sum::<usize>(), MOST_HELD);
    }

    #[test]
    fn untried_relays_are_trusted_only_while_they_lose_little() {
        assert_eq!([60, 40].map(|back| after_a_set(false, back).trusts_untried()), [true, false]);
    }

    #[test]
    fn a_relay_gets_only_a_small_part_of_a_set() {
        let mut reserve = Reserve::<u8>::default();
        let is_taken = |&position: &u8| {
            let is_admitted = reserve.admits(key(0), 1);
            reserve.on_sent(key(0), position, position < 32, MS);
            is_admitted.then(|| reserve.on_near((key(0), position), 1, true, MS)).is_some()
        };
        assert_eq!((0..46).filter(is_taken).count(), 4);
    }
}
