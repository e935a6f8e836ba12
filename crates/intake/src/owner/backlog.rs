//! Sharing the workers' time once they fall behind the sockets.
//!
//! Opening a set costs as much as about twenty packets of one that is open. Leaders who send tiny sets
//! can thus overflow the sockets, where the kernel drops every slot's packets alike. So the sockets get
//! the rule of the other queues: the dearer a slot is, the sooner it has no room for new sets.
//!
//! Their packets are [put aside](super::aside). That delays a block, so it waits for a real backlog.
//! Lone parity is usually spare, and is put aside much sooner. So are the sets of a slot that is far
//! dearer than another, since that one would otherwise wait in the sockets behind them.
//!
//! An honest slot with small sets looks as dear as a liar's. So, as in the other queues, an eighth of the
//! work goes to the slots that ask for the least, however dear they are.

use std::time::Duration;

/// For each this much that the packets' wait has grown, a slot must send one packet more for each set.
const GROWTH_PER_PACKET: Duration = Duration::from_millis(15);
/// Sets of 4:4 have room until the sockets are half full, since full load in such sets fits in four cores.
const MOST_PACKETS_PER_SET: f32 = 6.0;
/// Sockets that are still filling at this point are about to overflow. Only slots that send as many packets
/// for each set as 32:32 sets do may then open more.
const HALF_FULL: f32 = 0.5;
const PACKETS_PER_SET_WHEN_HALF_FULL: f32 = 48.0;
/// Once the wait has grown by this much, dear slots give way to the cheapest.
const GROWTH_TO_GIVE_WAY: Duration = Duration::from_millis(8);
/// Only a slot that has opened more sets in all does so. Its first packets are spread over many sets.
const FIRST_SETS: usize = 64;
/// Emptier sockets are no backlog.
const LEAST_FULLNESS: f32 = 0.05;
/// A slot may always have opened so many lately. That is about 400 a second.
const FREE_SETS: usize = 64;
/// The slots with the fewest packets are *light*, as long as they have only this part of all packets.
const LIGHT_ONE_IN: usize = 8;
/// Together they may have opened so many sets lately. That is about 10,000 a second.
const LIGHT_SETS: usize = 1536;
/// Workers that keep up read a packet within a quarter of this.
const LATE: Duration = Duration::from_millis(2);
/// A slot with fewer packets for each set sends hardly any set a second one.
const LONE_PACKETS_PER_SET: f32 = 1.2;
/// Late workers take a bunch of what was put aside this often, which costs about a tenth of a core.
const SPARE_WORK_EVERY: Duration = Duration::from_millis(2);

/// Tells sockets that are filling from those that a pause has left full, and that are emptying.
#[derive(Default)]
pub struct Filling {
    /// The shortest wait of a batch since the sockets became full enough to matter.
    least_delay: Option<Duration>,
}

impl Filling {
    /// Takes a batch that waited for `delay`, and says by how much the wait has grown.
    pub fn note(&mut self, is_full_enough: bool, delay: Duration) -> Duration {
        self.least_delay =
            is_full_enough.then(|| self.least_delay.map_or(delay, |it| it.min(delay)));
        delay - self.least_delay.unwrap_or(delay)
    }
}

#[derive(Default)]
pub(super) struct SocketBacklog {
    filling: Filling,
    least_packets_per_set: f32,
    /// The same as `filling`, however empty the sockets are.
    falling_behind: Filling,
    is_falling_behind: bool,
    /// Slots with fewer packets for each set give way.
    gives_way_below: f32,
    /// Slots that were sent fewer packets than this are light, and each may have opened so many sets.
    light_below: usize,
    sets_if_light: usize,
    is_late: bool,
    last_spare_work: Duration,
}

impl SocketBacklog {
    pub fn note(&mut self, fullness: f32, delay: Duration) {
        let growth = self.filling.note(fullness > LEAST_FULLNESS, delay);
        let least = growth.div_duration_f32(GROWTH_PER_PACKET).min(MOST_PACKETS_PER_SET);
        let is_nearly_over = fullness > HALF_FULL && least > 1.0;
        self.least_packets_per_set =
            if is_nearly_over { PACKETS_PER_SET_WHEN_HALF_FULL } else { least };
        self.is_late = delay > LATE;
        self.is_falling_behind = self.falling_behind.note(self.is_late, delay) > GROWTH_TO_GIVE_WAY;
    }

    /// Finds the slots that give way: those with under half of the cheapest one's packets for each set.
    /// `recent` is as below, for each slot.
    pub fn compare(&mut self, recent: impl Iterator<Item = (usize, usize)>, has_aside: bool) {
        if self.is_falling_behind {
            let each = recent.map(|(sets, packets)| packets as f32 / (sets + 1) as f32);
            self.gives_way_below =
                each.fold(0.0, f32::max).min(PACKETS_PER_SET_WHEN_HALF_FULL) / 2.0;
        } else if !has_aside {
            self.gives_way_below = 0.0;
        }
    }

    /// Finds the light slots. For each slot, `sent` has the sets that it has lately opened, and all its
    /// packets, whether they were taken or not.
    pub fn find_light(&mut self, sent: impl Iterator<Item = (usize, usize)>) {
        let mut sent = Vec::from_iter(sent.filter(|&(_, packets)| packets > 0));
        sent.sort_unstable_by_key(|&(_, packets)| packets);
        let (all, mut so_far) = (sent.iter().map(|(_, packets)| packets).sum::<usize>(), 0);
        let first_heavy = sent.iter().map(|&(_, packets)| packets).find(|packets| {
            so_far += packets;
            so_far * LIGHT_ONE_IN > all
        });
        self.light_below = first_heavy.unwrap_or(0);
        sent.retain(|&(sets, packets)| packets < self.light_below && sets > FREE_SETS);
        self.sets_if_light = LIGHT_SETS / sent.len().max(1);
    }

    /// Whether any slot's new sets may have to wait for time.
    pub fn is_short_of_time(&self) -> bool {
        self.least_packets_per_set > 1.0 || self.gives_way_below > 0.0
    }

    /// Whether a slot opens sets whatever they cost. `sent` is as above.
    pub fn is_light(&self, (sets, packets): (usize, usize)) -> bool {
        packets < self.light_below && sets < self.sets_if_light
    }

    /// Whether a slot that has `opened` so many sets leaves its new ones to spare time. It goes on doing
    /// so while it has packets aside, or it would fill the sockets again as soon as they were empty.
    pub fn gives_way(
        &self,
        opened: impl Fn() -> usize,
        recent: impl Fn() -> (usize, usize),
        has_aside: impl Fn() -> bool,
    ) -> bool {
        let is_dear = |(sets, packets)| sets as f32 * self.gives_way_below > packets as f32;
        self.gives_way_below > 0.0
            && (self.is_falling_behind || has_aside())
            && opened() > FIRST_SETS
            && is_dear(recent())
    }

    /// `recent` gives the sets that a slot has lately opened, and its packets.
    pub fn has_room(&self, recent: impl Fn() -> (usize, usize)) -> bool {
        self.least_packets_per_set <= 1.0 || sends_enough(recent(), self.least_packets_per_set)
    }

    /// The same for a set that a lone parity fragment would open and leave incomplete.
    pub fn has_room_for_lone_parity(&self, recent: impl Fn() -> (usize, usize)) -> bool {
        !self.is_late || sends_enough(recent(), LONE_PACKETS_PER_SET)
    }

    /// The monotonic time from which workers have time for packets that were put aside.
    pub fn spare_time_from(&self) -> Duration {
        if self.is_late { self.last_spare_work + SPARE_WORK_EVERY } else { Duration::ZERO }
    }

    pub fn note_spare_work(&mut self, now: Duration) {
        self.last_spare_work = now;
    }
}

fn sends_enough((sets, packets): (usize, usize), packets_per_set: f32) -> bool {
    sets.saturating_sub(FREE_SETS) as f32 * packets_per_set <= packets as f32
}
