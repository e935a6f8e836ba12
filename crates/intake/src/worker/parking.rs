//! The parked packets in order of arrival, each with a link to the one before it in its group.
//!
//! Links lead only to older packets, so the oldest can go without any search. A packet that leaves
//! early keeps its place, and a run is given back when its last packet has left.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::opened::Id;
use super::run::{Admitted, Taken};
use crate::permit::MOST_KEPT_BYTES;

/// The packets of runs that still have a parked one. At 700,000 forgeries a second, each stays for 11 ms.
const MOST_HELD: usize = 8192;
/// Those and the places of the others that came since the oldest. It leaves room for a few batches below a power of two.
pub(super) const MOST_PLACES: usize = 2 * MOST_HELD - 1024;
/// Packets that were parked again are copies. They count for more, so that no more than this are held.
const MOST_COPIES: usize = MOST_HELD / 6 * 5;
/// The most memory that it takes, beside the port's cells.
pub(super) const PARKING_BYTES: usize =
    MOST_COPIES * (MOST_KEPT_BYTES + 64) + MOST_PLACES.next_power_of_two() * size_of::<Parked>();

#[derive(Clone, Copy, PartialEq)]
pub(super) enum State {
    Fresh,
    /// It is ripe, but [waits](super::gathering) for the rest of its set.
    Gathering,
    /// It has done so for long enough.
    Overdue,
    /// Its group's first trial is under way.
    OnTrial,
    /// Its group's trial has failed, so it is listed for hashing.
    Unhashed,
    /// Its root begins with these bytes.
    Hashed([u8; 3]),
    Gone,
}

impl State {
    /// Whether no worker has passed over it yet.
    pub fn is_fresh(self) -> bool {
        matches!(self, Self::Fresh | Self::Gathering | Self::Overdue | Self::OnTrial)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Parked {
    pub id: Id,
    pub slot: u64,
    /// The number of the packet before it in its group. Numbers wrap.
    pub earlier: u32,
    /// The number of its run, and its place there.
    pub run: u32,
    pub at: u16,
    pub position: u8,
    /// How many positions its group had shown with it.
    pub shown: u8,
    pub state: State,
}

/// The packets of one run that were parked.
struct Held {
    /// `None` once all are gone.
    admitted: Option<Arc<Admitted>>,
    /// What it counts for, against [`MOST_HELD`].
    weight: usize,
    left: usize,
    since: Duration,
}

/// The packets that one run had left, as they were.
pub(super) struct LetGo {
    pub admitted: Arc<Admitted>,
    pub packets: Vec<Parked>,
}

#[derive(Default)]
pub(super) struct Parking {
    /// The first of each is never gone.
    parked: VecDeque<Parked>,
    runs: VecDeque<Held>,
    /// The numbers of those two.
    first: u32,
    first_run: u32,
    /// The runs before this one are copies, or gone.
    searched_to: Cell<u32>,
    len: usize,
    gathering: usize,
    /// See [`MOST_HELD`].
    held: usize,
}

impl Parking {
    pub fn len(&self) -> usize {
        self.len
    }

    /// How many of them are [`State::Gathering`].
    pub fn gathering(&self) -> usize {
        self.gathering
    }

    pub fn first(&self) -> u32 {
        self.first
    }

    /// The number of the newest packet, which may be gone.
    pub fn last(&self) -> u32 {
        self.first.wrapping_add(self.parked.len() as u32).wrapping_sub(1)
    }

    pub fn is_full(&self) -> bool {
        self.held > MOST_HELD
            || self.parked.len() > MOST_PLACES
            || self.oldest_in_place().is_some_and(|it| it.run.is_needed())
    }

    /// Copies are never needed, and must not hide the runs behind them that are.
    fn oldest_in_place(&self) -> Option<&Admitted> {
        let skipped = (self.searched_to.get().wrapping_sub(self.first_run) as i32).max(0) as usize;
        let is_in_place = |run: &Held| run.admitted.as_ref().is_some_and(|it| !it.run.is_copy());
        let at = skipped + self.runs.range(skipped..).take_while(|it| !is_in_place(it)).count();
        self.searched_to.set(self.first_run.wrapping_add(at as u32));
        self.runs.get(at)?.admitted.as_deref()
    }

    /// Returns the run's number. So many `packets` must follow, and at least one.
    pub fn begin_run(
        &mut self,
        admitted: Arc<Admitted>,
        (packets, is_again): (usize, bool),
        since: Duration,
    ) -> u32 {
        let weight = if is_again { (packets * MOST_HELD).div_ceil(MOST_COPIES) } else { packets };
        self.runs.push_back(Held { admitted: Some(admitted), weight, left: packets, since });
        (self.len, self.held) = (self.len + packets, self.held + weight);
        self.first_run.wrapping_add(self.runs.len() as u32 - 1)
    }

    #[inline]
    pub fn push(&mut self, packet: Parked) {
        self.parked.push_back(packet);
    }

    #[inline]
    pub fn get(&self, number: u32) -> Option<&Parked> {
        self.parked.get(number.wrapping_sub(self.first) as usize)
    }

    /// The same, unless it is gone.
    pub fn waiting(&self, number: u32) -> Option<&Parked> {
        self.get(number).filter(|it| it.state != State::Gone)
    }

    /// The packet with this number, if it is of this group. A link that is old or new may name any packet.
    #[inline]
    pub fn member(&self, id: Id, number: u32) -> Option<Parked> {
        self.get(number).copied().filter(|it| it.id == id)
    }

    /// A group's packets with their numbers, going back from this one.
    pub fn members(&self, id: Id, number: u32) -> impl Iterator<Item = (u32, Parked)> {
        let member = move |number| Some((number, self.member(id, number)?));
        std::iter::successors(member(number), move |(_, it)| member(it.earlier))
    }

    /// The monotonic time at which it was parked.
    pub fn since(&self, packet: &Parked) -> Duration {
        self.runs[packet.run.wrapping_sub(self.first_run) as usize].since
    }

    /// For a packet that is not gone, and stays.
    pub fn set_state(&mut self, number: u32, state: State) {
        let it = &mut self.parked[number.wrapping_sub(self.first) as usize];
        self.gathering -= usize::from(it.state == State::Gathering);
        self.gathering += usize::from(state == State::Gathering);
        it.state = state;
    }

    /// Lets a worker read a packet that is not gone, and that stays.
    pub fn lend(&self, number: u32) -> Taken {
        let it = &self.parked[number.wrapping_sub(self.first) as usize];
        let admitted = self.runs[it.run.wrapping_sub(self.first_run) as usize].admitted.clone();
        Taken { admitted: admitted.expect("it has a packet left"), at: it.at, slot: it.slot }
    }

    /// Takes a packet that is not gone.
    #[inline]
    pub fn take(&mut self, number: u32) -> Taken {
        let it = &mut self.parked[number.wrapping_sub(self.first) as usize];
        let run = &mut self.runs[it.run.wrapping_sub(self.first_run) as usize];
        self.gathering -= usize::from(it.state == State::Gathering);
        (it.state, run.left, self.len) = (State::Gone, run.left - 1, self.len - 1);
        let admitted = if run.left > 0 {
            run.admitted.clone()
        } else {
            self.held -= run.weight;
            run.admitted.take()
        };
        let admitted = admitted.expect("it had a packet left");
        let taken = Taken { admitted, at: it.at, slot: it.slot };
        if number == self.first {
            self.drop_gone();
        }
        taken
    }

    pub fn take_oldest(&mut self) -> Option<Taken> {
        (self.len > 0).then(|| self.take(self.first))
    }

    pub fn take_oldest_run(&mut self) -> Option<LetGo> {
        let run = self.runs.front_mut()?;
        let (admitted, left) = (run.admitted.take()?, std::mem::take(&mut run.left));
        (self.len, self.held) = (self.len - left, self.held - run.weight);
        let mut packets = Vec::with_capacity(left);
        for it in self.parked.iter_mut().filter(|it| it.state != State::Gone).take(left) {
            self.gathering -= usize::from(it.state == State::Gathering);
            packets.push(*it);
            it.state = State::Gone;
        }
        self.drop_gone();
        Some(LetGo { admitted, packets })
    }

    fn drop_gone(&mut self) {
        while self.parked.pop_front_if(|it| it.state == State::Gone).is_some() {
            self.first = self.first.wrapping_add(1);
        }
        while self.runs.pop_front_if(|it| it.left == 0).is_some() {
            self.first_run = self.first_run.wrapping_add(1);
        }
    }
}
