//! Keeps the ripe packets of a set that comes slowly in the [unverified queue](super::unverified_queue), until it could be recovered.
//!
//! With 16 seats, a set takes milliseconds to arrive. If it opened at its first packets, the others would be hashed, proven
//! and stored a few at a time, and each pause in its data would start a search for its shape.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::iter::successors;
use std::time::Duration;

use super::groups::{Check, Groups};
use super::opened::Id;
use super::parking::{Parked, Parking, State};
use super::unverified_queue::RIPENS_BEHIND;

/// The longest that a packet gathers. A set that stays short opens only then.
const GATHERS_FOR: Duration = Duration::from_millis(20);
/// Data alone does not say where its set ends. That may be here once the set has paused for so many of its usual gaps.
const PAUSE_GAPS: u32 = 5;
/// Those are measured over at most so many packets.
const PACE_PACKETS: usize = 16;
/// Only a forger brings about more. Further packets then ripen as usual.
const MOST_PAUSES: usize = 1024;

/// Each list has packets' numbers, and those may have left.
#[derive(Default)]
pub(super) struct Gathering {
    packets: VecDeque<u32>,
    /// Those that may be the last of their data, each with the monotonic time at which its pause shows that.
    pauses: BinaryHeap<Reverse<(Duration, u32)>>,
}

/// A packet gathers no longer than it would take to ripen in a backlog, so it needs no more room.
fn is_behind(number: u32, parking: &Parking) -> bool {
    parking.last().wrapping_sub(number) >= RIPENS_BEHIND
}

/// The mean time between the last packets of a group, up to this one.
fn usual_gap(packet: Parked, parking: &Parking) -> Duration {
    let members = successors(Some(packet), |it| parking.member(it.id, it.earlier));
    let (gaps, first) = members.take(PACE_PACKETS).enumerate().last().unwrap_or((0, packet));
    parking.since(&packet).saturating_sub(parking.since(&first)) / (gaps as u32 + 1)
}

impl Gathering {
    /// Has a ripe packet wait, if its set has come in several batches and can't be recovered from what is here.
    pub fn takes(&mut self, number: u32, parking: &mut Parking, groups: &Groups) -> bool {
        // A group's count of positions is exact only for the first 64.
        let may_wait =
            |it: &&Parked| it.state == State::Fresh && u32::from(it.position) < u64::BITS;
        let packet = parking.get(number).filter(may_wait).filter(|_| !is_behind(number, parking));
        let Some(&packet) = packet else { return false };
        let Some(group) = groups.get(packet.id) else { return false };
        let member = |number| parking.member(packet.id, number);
        let has_grown = member(group.newest).is_some_and(|it| it.run != packet.run);
        let came_later = member(packet.earlier)
            .is_some_and(|it| it.run != packet.run || it.state == State::Gathering);
        let is_short = group.check == Check::NotYet && group.shown.count() < group.needs.into();
        let may_be_last = number == group.newest && group.shown.is_prefix();
        if !(is_short && (has_grown || came_later)) || self.pauses.len() >= MOST_PAUSES {
            return false;
        } else if may_be_last {
            let end = parking.since(&packet) + PAUSE_GAPS * usual_gap(packet, parking);
            self.pauses.push(Reverse((end, number)));
        }
        parking.set_state(number, State::Gathering);
        self.packets.push_back(number);
        true
    }

    /// Ends the next wait that is over, and returns its group.
    pub fn next_due(
        &mut self,
        parking: &mut Parking,
        groups: &Groups,
        now: Duration,
    ) -> Option<Id> {
        let gathering = |number| parking.get(number).filter(|it| it.state == State::Gathering);
        let is_due = |&mut number: &mut u32| {
            gathering(number).is_none_or(|it| {
                is_behind(number, parking) || parking.since(it) + GATHERS_FOR <= now
            })
        };
        let (number, id) = loop {
            if let Some(&Reverse((_, number))) = self.pauses.peek().filter(|it| it.0.0 <= now) {
                self.pauses.pop();
                let is_last = |it: &&Parked| groups.get(it.id).is_none_or(|it| it.newest == number);
                let Some(packet) = gathering(number).filter(is_last) else { continue };
                break (number, packet.id);
            }
            let number = self.packets.pop_front_if(is_due)?;
            let Some(packet) = gathering(number) else { continue };
            break (number, packet.id);
        };
        parking.set_state(number, State::Overdue);
        Some(id)
    }
}
