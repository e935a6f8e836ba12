//! How a leader finds sets that too few relays passed on, without I/O.
//!
//! A relay that withholds its fragments can still answer probes, and one that has just died is not
//! yet known to be dead. But the leader is a member too, so each relay's fragment comes back to
//! it. Without enough of these echoes no other node has the set, and repair would take seconds.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use keelway_fragment::{Positions, SetKey};

/// The longest round trips, and a relay's turn.
pub const ECHO_WAIT: Duration = Duration::from_millis(300);
/// A set is safe with this many positions over its k, as others lose a few too.
const MARGIN: usize = 4;
/// Of each set, only the last positions are kept. A short set lacks about half of them.
const KEPT_PER_SET: usize = 20;
/// 20 MB, which lasts a full load for a quarter of a second.
const MOST_KEPT: usize = 16_384;
/// A leader that hears nothing must not add much to everyone's load.
const RESENT_PER_SLOT: usize = 4096;

struct Watched<T> {
    data_fragments: usize,
    echoed: Positions,
    kept: BTreeMap<u8, T>,
}

/// The leader's sets that are on their way. `T` is a fragment.
pub struct Echoes<T> {
    sets: HashMap<SetKey, Watched<T>>,
    deadlines: VecDeque<(Duration, SetKey)>,
    kept: usize,
    /// The last slot that had any resent, and how many.
    resent: (u64, usize),
}

impl<T> Default for Echoes<T> {
    fn default() -> Self {
        Self { sets: HashMap::new(), deadlines: VecDeque::new(), kept: 0, resent: (0, 0) }
    }
}

impl<T> Echoes<T> {
    /// Notes that a fragment has left for its relay.
    pub fn on_sent(&mut self, key: SetKey, position: u8, is_data: bool, it: T, now: Duration) {
        let set = self.sets.entry(key).or_insert_with(|| {
            self.deadlines.push_back((now + ECHO_WAIT, key));
            Watched { data_fragments: 0, echoed: Positions::default(), kept: BTreeMap::new() }
        });
        set.data_fragments += usize::from(is_data);
        self.kept += usize::from(set.kept.insert(position, it).is_none());
        if set.kept.len() > KEPT_PER_SET || self.kept > MOST_KEPT {
            set.kept.pop_first();
            self.kept -= 1;
        }
    }

    /// Notes that a fragment has come back.
    pub fn on_echo(&mut self, key: SetKey, position: u8) {
        let Some(set) = self.sets.get_mut(&key) else { return };
        set.echoed.insert(position);
        self.kept -= usize::from(set.kept.remove(&position).is_some());
        if set.echoed.len() >= set.data_fragments + MARGIN {
            self.kept -= std::mem::take(&mut set.kept).len();
        }
    }

    /// When [`Self::due`] may next have anything.
    pub fn next_deadline(&self) -> Option<Duration> {
        self.deadlines.front().map(|&(deadline, _)| deadline)
    }

    /// The fragments to send again, through substitutes. Each comes out at most once.
    pub fn due(&mut self, now: Duration) -> Vec<T> {
        let mut again = Vec::new();
        while let Some((_, key)) = self.deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            let kept = self.sets.remove(&key).map(|set| set.kept).unwrap_or_default();
            self.kept -= kept.len();
            if self.resent.0 != key.slot {
                self.resent = (key.slot, 0);
            }
            if self.resent.1 < RESENT_PER_SLOT {
                self.resent.1 += kept.len();
                again.extend(kept.into_values());
            }
        }
        again
    }
}
