//! How a leader finds relays that send only to itself, without I/O.
//!
//! An echo counts only once the slot's [monitors](crate::monitor) have the fragment too. If a third of
//! them lack it, its relay is accused. Liars among them can thus seldom cover for a relay, but can often
//! accuse one. So an accused relay loses no fragment: another member gets a copy as well.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use keelway_fragment::Positions;
use keelway_signature::PublicKey;

/// The monitors of a slot.
pub(crate) const SEATS: usize = 9;
const LEAST_ACCUSERS: usize = SEATS / 3;
const LEAST_SEEING: usize = 2;
/// A monitor may be the last of a relay's round, gather a report, and then have to end its own round.
const MARGIN: Duration = Duration::from_millis(40);
/// 1 MB. Later sets of a slot count by their echoes alone.
const MOST_SETS: usize = 3584;

/// What the monitors say of a fragment that has come back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Seen,
    /// A third of them lack it, which may be chance.
    Doubted,
    /// Most of them lack it.
    Hidden,
    /// Nearly all of them are dead or behind, or nothing of the slot has reached them since.
    Unmonitored,
}

#[derive(Default)]
struct Set {
    /// By seat.
    seen: [Positions; SEATS],
    /// The positions that need monitors, those of them that have come back, and those that wait for a verdict.
    judged: Positions,
    echoed: Positions,
    open: Vec<u8>,
}

struct Echo {
    due_at: Duration,
    index: u32,
    position: u8,
    /// The highest index that had come back by then.
    frontier: u32,
}

/// The monitors of one slot, and what they have reported.
pub(crate) struct DeliveryCheck {
    pub monitors: [PublicKey; SEATS],
    /// How long after an echo all reports of its fragment should be in.
    wait: Duration,
    sets: HashMap<u32, Set>,
    echoes: VecDeque<Echo>,
    frontier: u32,
    /// By seat, the highest index reported.
    reached: [Option<u32>; SEATS],
    /// A monitor that was dead or behind at the last deadline accuses nobody.
    is_excused: [bool; SEATS],
}

impl DeliveryCheck {
    /// `round_trip` is the longest to any of them.
    pub fn new(monitors: [PublicKey; SEATS], round_trip: Duration) -> Self {
        let (sets, echoes, frontier, reached, is_excused) = Default::default();
        Self { monitors, wait: round_trip + MARGIN, sets, echoes, frontier, reached, is_excused }
    }

    pub fn on_sent(&mut self, index: u32, position: u8, is_judged: bool) {
        if is_judged && self.sets.len() < MOST_SETS {
            self.sets.entry(index).or_default().judged.insert(position);
        }
    }

    /// Returns whether the echo counts at once.
    pub fn on_echo(&mut self, index: u32, position: u8, now: Duration) -> bool {
        let Some(set) = self.sets.get_mut(&index).filter(|set| set.judged.contains(position))
        else {
            return true;
        };
        if set.echoed.insert(position) {
            set.open.push(position);
            self.frontier = self.frontier.max(index);
            let (due_at, frontier) = (now + self.wait, self.frontier);
            self.echoes.push_back(Echo { due_at, index, position, frontier });
        }
        self.close(index, position, false).is_some()
    }

    /// Returns the positions whose echoes count now.
    pub fn on_report(&mut self, seat: usize, index: u32, positions: Positions) -> Positions {
        let Some(set) = self.sets.get_mut(&index) else { return Positions::default() };
        positions.iter().for_each(|position| _ = set.seen[seat].insert(position));
        self.reached[seat] = self.reached[seat].max(Some(index));
        positions.iter().filter(|&position| self.close(index, position, false).is_some()).collect()
    }

    /// The verdicts whose time has come, each with its set's index and its position.
    pub fn take_due(&mut self, now: Duration) -> Vec<(u32, u8, Verdict)> {
        let (mut verdicts, mut excuses_more) = (Vec::new(), false);
        while let Some(Echo { index, position, frontier, .. }) =
            self.echoes.pop_front_if(|it| it.due_at <= now)
        {
            let is_excused = self.reached.map(|reached| reached < Some(frontier));
            excuses_more |= is_excused.iter().zip(self.is_excused).any(|(&is, was)| is && !was);
            self.is_excused = is_excused;
            verdicts.extend(self.close(index, position, true).map(|it| (index, position, it)));
        }
        if excuses_more {
            // Otherwise later echoes would count before these, and their sets would look lost.
            let waiting = Vec::from_iter(self.echoes.iter().map(|it| (it.index, it.position)));
            let close = |(index, at)| Some((index, at, self.close(index, at, false)?));
            verdicts.extend(waiting.into_iter().filter_map(close));
        }
        verdicts
    }

    /// Gives an open echo its verdict, if it `is_due` or too few monitors lack the fragment.
    fn close(&mut self, index: u32, position: u8, is_due: bool) -> Option<Verdict> {
        let set = self.sets.get_mut(&index)?;
        let place = set.open.iter().position(|&it| it == position)?;
        let accuses = |&seat: &usize| !self.is_excused[seat] && !set.seen[seat].contains(position);
        let seeing = || set.seen.iter().filter(|it| it.contains(position)).count();
        let verdict = match (0..SEATS).filter(accuses).count() {
            ..LEAST_ACCUSERS if seeing() < LEAST_SEEING => {
                is_due.then_some(Verdict::Unmonitored)?
            }
            ..LEAST_ACCUSERS => Verdict::Seen,
            _ if !is_due => return None,
            accusers if accusers > SEATS / 2 => Verdict::Hidden,
            _ => Verdict::Doubted,
        };
        set.open.swap_remove(place);
        Some(verdict)
    }

    pub fn next_deadline(&self) -> Option<Duration> {
        self.echoes.front().map(|it| it.due_at)
    }
}
