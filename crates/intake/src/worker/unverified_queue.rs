//! The packets whose signatures are not known yet, *parked* where they were received until they are worth a check.
//!
//! A *group* is those with one set key and one signature. It leaves for a worker:
//!
//! - once it could be recovered, so that an honest set is hashed and rebuilt in one go;
//! - once it has *ripened*, if it shows two positions or more. That takes longer for a set that [comes slowly](super::gathering);
//! - at once if this node must relay one of its packets, or is quiet;
//! - when its set opens.
//!
//! The first two cost a check from the [savings](super::savings). Other packets wait for spare time, and are
//! let go when their room is needed. The unverified queue never reads a packet, so its lock is held only briefly.
//!
//! While forgers make the node hash a great deal in vain, only a *sample* of each group leaves: every fourth
//! position, from a secret start. That is enough to find an honest root, and the rest follow once that has passed.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{Fragment, Root};
use keelway_types::LeakyBucket;

use super::gathering::Gathering;
use super::groups::{Check, GROUPS_BYTES, Group, Groups, Shown};
use super::opened::{Id, OPENED_BYTES};
use super::parking::{LetGo, PARKING_BYTES, Parked, Parking, State};
use super::run::{Admitted, Taken};
use super::savings::Savings;

/// The most memory that the unverified queue takes.
pub const UNVERIFIED_BYTES: usize = PARKING_BYTES + GROUPS_BYTES + OPENED_BYTES;
/// Nearly all sets that come in one burst are complete by then.
const RIPENS_AFTER: Duration = Duration::from_micros(600);
/// A backlog is read faster than it came, so its packets also ripen once so many have followed them.
pub(super) const RIPENS_BEHIND: u32 = 1024;
/// Ripening stops once a batch has taken so many packets, which keeps the start of a flood from holding up sets.
const MOST_RIPE_AT_ONCE: usize = 512;
/// Packets that leave for spare time together, to fill the vector lanes.
const PACKETS_AT_ONCE: usize = 64;
/// A batch's checks for fragments that this node must pass on, beside those that are earned.
const DUTY_CHECKS: usize = 4;
/// So few checks cost too little to put off. A quiet node thus settles packets in order of arrival.
const FEW_CHECKS: usize = 8;
/// A node is quiet while it has made under one such check in this time, apart from a burst of 64.
const QUIET_GAP: Duration = Duration::from_millis(1);
const QUIET_BURST: Duration = Duration::from_millis(64);
/// Spare time would check too little of a flood that overflows by a packet in this time.
const FLOOD_GAP: Duration = Duration::from_micros(4);
const FLOOD_BURST: Duration = Duration::from_millis(10);
/// When a set opens, so many of its group's newest packets go to the worker. Older ones that were not
/// hashed are nearly always copies that came early, so they wait for so many ripenings for the set to finish without them.
const NEWEST_PACKETS: usize = 64;
const REMAINDER_WAITS: u32 = 3;
/// A sample has one position in so many, and each counts for as many.
const SAMPLE_ONE_IN: u8 = 4;

/// Why a packet can't wait for its set. Anyone can add a permit's bytes, so each kind has its own checks.
#[derive(Clone, Copy)]
pub(super) enum Duty {
    ByTree,
    ByPermit,
}

/// What the unverified queue needs of a packet's header.
pub(super) struct Header {
    pub id: Id,
    /// Its place in its run.
    pub at: u16,
    pub duty: Option<Duty>,
    slot: u64,
    position: u8,
    /// Only parity states it.
    k: Option<u8>,
}

impl Header {
    #[inline]
    pub fn new(fragment: Fragment<'_>, id: Id, at: usize) -> Self {
        let (slot, position) = (fragment.slot(), fragment.position());
        let k = fragment.coding().map(|it| it.shape.k);
        Self { id, at: at as u16, duty: None, slot, position, k }
    }
}

/// A check that a group has been granted.
pub(super) struct Grant {
    id: Id,
    price: Duration,
}

/// What has left the unverified queue for one batch.
#[derive(Default)]
pub(super) struct Released {
    pub packets: Vec<Taken>,
    pub grants: Vec<Grant>,
    /// Each is of one set, which has probably finished.
    pub remainders: Vec<Vec<Taken>>,
    /// Those that were left beside them, and are known not to be in their set's tree.
    pub forged: u64,
}

/// The older packets of a group whose set has opened.
struct Remainder {
    id: Id,
    root: [u8; 3],
    /// The newest of them.
    from: u32,
    /// The unverified queue's newest packet and the monotonic time, when the set opened.
    last: u32,
    since: Duration,
}

// Threads that wait for its lock keep taking that cache line.
#[repr(align(128))]
pub(super) struct UnverifiedQueue {
    pub savings: Savings,
    parking: Parking,
    groups: Arc<Groups>,
    /// The number of the next packet to ripen, unless that has left.
    unripe: u32,
    /// The same for the next to be checked in spare time.
    unchecked: u32,
    gathering: Gathering,
    remainders: VecDeque<Remainder>,
    quiet_checks: LeakyBucket,
    overflows: LeakyBucket,
    /// Empty between batches. Each group that should leave, with its duty.
    due: Vec<(Id, Option<Duty>)>,
}

fn start_of(root: &Root) -> [u8; 3] {
    root.as_chunks().0[0]
}

impl UnverifiedQueue {
    pub fn new(groups: Arc<Groups>) -> Self {
        let (savings, parking, unripe, remainders, quiet_checks, overflows, due) =
            Default::default();
        let (unchecked, gathering) = Default::default();
        Self {
            savings,
            parking,
            groups,
            unripe,
            unchecked,
            gathering,
            remainders,
            quiet_checks,
            overflows,
            due,
        }
    }

    pub fn len(&self) -> usize {
        self.parking.len()
    }

    /// The packets that wait for spare time, and not for the rest of their set.
    pub fn unclaimed(&self) -> usize {
        self.len() - self.parking.gathering()
    }

    /// Lets go of every packet, and returns how many there were.
    pub fn clear(&mut self) -> usize {
        std::iter::from_fn(|| self.parking.take_oldest()).count()
    }

    /// Whether forgeries come far faster than spare time could check them.
    pub fn is_flooded(&self, now: Duration) -> bool {
        self.overflows.debt(now) > FLOOD_BURST || self.savings.is_short_of_hashes(now)
    }

    /// Parks packets that have just come, and releases the groups that they make due.
    pub fn park(
        &mut self,
        (admitted, headers): (Arc<Admitted>, &[Header]),
        now: Duration,
        released: &mut Released,
    ) {
        let is_quiet = self.len() == 0 && self.is_quiet(headers, now);
        self.savings.note_parked(headers.len());
        let run = self.parking.begin_run(admitted, (headers.len(), false), now);
        let (mut due, least) = (std::mem::take(&mut self.due), self.savings.least_positions());
        for header @ &Header { id, duty, .. } in headers {
            let group = self.push(header, run, State::Fresh);
            let could_recover = group.shown.count() >= least.max(2).max(group.needs.into());
            let is_due = is_quiet || could_recover || group.check != Check::NotYet;
            if duty.is_some() || (is_due && due.last().is_none_or(|it| it.0 != id)) {
                due.push((id, duty));
            }
        }
        let mut duty_checks = [DUTY_CHECKS; 2];
        for (id, duty) in due.drain(..) {
            let Some(group) = self.group_with_fresh(id) else { continue };
            if group.check != Check::Passed
                && let Some(left @ 1..) = duty.map(|it| &mut duty_checks[it as usize])
            {
                *left -= 1;
                self.grant(id, Duration::ZERO, released);
                self.release_fresh(id, group, false, released);
            } else if is_quiet || group.shown.count() > 1 || group.check != Check::NotYet {
                self.offer_check(id, group, now, released);
            }
        }
        self.due = due;
    }

    /// Parks packets again whose roots have got no check.
    pub fn park_hashed(
        &mut self,
        (admitted, headers): (Arc<Admitted>, &[(Header, Root)]),
        now: Duration,
    ) {
        let run = self.parking.begin_run(admitted, (headers.len(), true), now);
        for (header, root) in headers {
            self.push(header, run, State::Hashed(start_of(root)));
        }
    }

    /// Releases the groups that have waited long enough for more positions, as far as the savings allow.
    pub fn ripen(&mut self, now: Duration, released: &mut Released) {
        let last = self.parking.last();
        let has_waited = |number: u32, since: Duration, times: u32| {
            last.wrapping_sub(number) >= times * RIPENS_BEHIND
                || since + times * RIPENS_AFTER <= now
        };
        while let Some(Remainder { id, root, from, .. }) =
            self.remainders.pop_front_if(|it| has_waited(it.last, it.since, REMAINDER_WAITS))
        {
            let mut taken = Vec::new();
            released.forged += self.take_members((id, root), from, usize::MAX, &mut taken).0;
            released.remainders.push(taken);
        }
        let mut least = self.savings.least_positions().max(2);
        while released.packets.len() < MOST_RIPE_AT_ONCE
            && let number = self.next_to_ripen()
            && let Some(&it) = self.parking.get(number)
            && has_waited(number, self.parking.since(&it), 1)
        {
            self.unripe = number.wrapping_add(1);
            if it.state == State::Fresh
                && least <= it.shown.into()
                && !self.gathering.takes(number, &mut self.parking, &self.groups)
                && let Some(group) = self.group_with_fresh(it.id)
            {
                self.offer_check(it.id, group, now, released);
                least = self.savings.least_positions().max(2);
            }
        }
        while released.packets.len() < MOST_RIPE_AT_ONCE
            && let Some(id) = self.gathering.next_due(&mut self.parking, &self.groups, now)
        {
            if let Some(group) = self.group_with_fresh(id).filter(|it| it.shown.count() > 1) {
                self.offer_check(id, group, now, released);
            }
        }
    }

    /// Whether the first of a group's packets has a check granted. If not, they must be hashed and ask by root.
    pub fn use_grant(&mut self, id: Id) -> bool {
        let is_granted = self.groups.get(id).is_some_and(|it| it.check == Check::Granted);
        if is_granted {
            self.set_check(id, Check::Made);
        }
        is_granted
    }

    /// Pays back the checks that were not needed, as for a closed slot's packets.
    pub fn return_unused(&mut self, grants: &mut Vec<Grant>) {
        for Grant { id, price } in grants.drain(..) {
            if self.groups.get(id).is_some_and(|it| it.check == Check::Granted) {
                self.set_check(id, Check::NotYet);
                self.savings.refund(price);
            }
        }
    }

    /// Applies the rule to packets with one signature and one root, which have this id. Returns whether to check it now.
    pub fn decide_by_root(&mut self, id: Id, shown: Shown, now: Duration) -> bool {
        let weight = if self.savings.is_short_of_hashes(now) { SAMPLE_ONE_IN.into() } else { 1 };
        let (last, mut checks) = (self.parking.last(), false);
        self.groups.update(id, last, |group| {
            let positions = Shown(group.shown.0 | shown.0);
            checks =
                positions.count() > 1 && self.savings.spend(weight * positions.count()).is_some();
            // After a check the count begins anew, or each repeat of one packet would earn another.
            (group.shown, group.newest) = (if checks { Shown::default() } else { positions }, last);
        });
        checks
    }

    /// Pays back the check that has opened a set, or small honest sets and full load's forgeries together
    /// would use up the savings.
    pub fn refund_opening(&mut self, id: Id) {
        let was_granted = self.groups.get(id).is_some_and(|it| it.check != Check::NotYet);
        self.savings.refund(self.savings.price(if was_granted { 1 } else { u32::MAX }));
    }

    /// Takes a group whose set is open under `root`. Those that are known to have another root are only counted.
    pub fn take_group(
        &mut self,
        id: Id,
        root: &Root,
        now: Duration,
        taken: &mut Vec<Taken>,
    ) -> u64 {
        let (newest, root) = (self.set_check(id, Check::Passed).newest, start_of(root));
        let (forged, from) = self.take_members((id, root), newest, NEWEST_PACKETS, taken);
        if self.parking.member(id, from).is_some() {
            self.remainders.push_back(Remainder {
                id,
                root,
                from,
                last: self.parking.last(),
                since: now,
            });
        }
        forged
    }

    /// Takes the next few packets, for a worker that has time to spare.
    pub fn take_oldest(&mut self, most: usize, only_ripe: bool, taken: &mut Vec<Taken>) {
        while taken.len() < most.min(PACKETS_AT_ONCE)
            && let Some(oldest) =
                if only_ripe { self.take_ripe() } else { self.parking.take_oldest() }
        {
            taken.push(oldest);
        }
    }

    /// The oldest that has ripened and is not gathering.
    fn take_ripe(&mut self) -> Option<Taken> {
        let (first, unripe) = (self.parking.first(), self.next_to_ripen());
        let waits = |it: &Parked| !matches!(it.state, State::Gone | State::Gathering);
        // Those that have stopped gathering lie behind the search.
        if self.unchecked.wrapping_sub(first) > unripe.wrapping_sub(first)
            || self.parking.get(first).is_some_and(waits)
        {
            self.unchecked = first;
        }
        while self.unchecked != unripe {
            let number = self.unchecked;
            self.unchecked = number.wrapping_add(1);
            // The rest of its set may have begun to come since it ripened.
            if self.parking.get(number).is_some_and(waits)
                && !self.gathering.takes(number, &mut self.parking, &self.groups)
            {
                return Some(self.parking.take(number));
            }
        }
        None
    }

    /// Whether [`Self::make_room`] has anything to do.
    pub fn needs_room(&self) -> bool {
        self.parking.is_full()
            || (self.parking.is_half_full() && self.savings.least_positions() == 1)
    }

    /// Takes a few of the oldest packets for `checking`, if the savings allow that. If not, it lets go of
    /// those that it has no room for.
    pub fn make_room(&mut self, now: Duration, checking: &mut Vec<Taken>) -> Vec<LetGo> {
        let mut let_go = Vec::new();
        // Other threads change what the port needs, so each turn asks only once.
        while checking.len() < PACKETS_AT_ONCE
            && let is_full = self.parking.is_full()
            && (is_full || self.parking.is_half_full())
        {
            if self.savings.spend(1).is_some() || is_full && self.savings.spend_of_backlog() {
                checking.extend(self.parking.take_oldest());
            } else if is_full && let Some(run) = self.parking.take_oldest_run() {
                self.savings.note_overflow();
                self.overflows.charge(FLOOD_GAP * run.packets.len() as u32, now);
                self.overflows.cap(2 * FLOOD_BURST, now);
                let_go.push(run);
            } else {
                break;
            }
        }
        let_go
    }

    /// The oldest packet that has not ripened, or the next to come.
    fn next_to_ripen(&mut self) -> u32 {
        if (self.unripe.wrapping_sub(self.parking.first()) as i32) < 0 {
            self.unripe = self.parking.first();
        }
        self.unripe
    }

    /// Whether these packets have few signatures, and few others were checked at first sight lately.
    fn is_quiet(&mut self, headers: &[Header], now: Duration) -> bool {
        if self.quiet_checks.debt(now) > QUIET_BURST {
            return false;
        }
        let mut ids = Vec::new();
        let are_few = headers.iter().all(|it| {
            ids.extend((!ids.contains(&it.id)).then_some(it.id));
            ids.len() <= FEW_CHECKS
        });
        self.quiet_checks.charge(QUIET_GAP * ids.len() as u32, now);
        are_few
    }

    /// Releases a group's fresh packets, unless it needs a check that the savings don't allow.
    fn offer_check(&mut self, id: Id, group: Group, now: Duration, released: &mut Released) {
        let is_sampled = group.check != Check::Passed && self.savings.is_short_of_hashes(now);
        if group.check == Check::NotYet {
            let Some(price) = self.savings.spend(group.shown.count()) else { return };
            self.grant(id, price, released);
        }
        self.release_fresh(id, group, is_sampled, released);
    }

    fn grant(&mut self, id: Id, price: Duration, released: &mut Released) {
        self.set_check(id, Check::Granted);
        released.grants.push(Grant { id, price });
    }

    /// A group that has just been granted its check gives at least one packet for that.
    fn release_fresh(&mut self, id: Id, group: Group, is_sampled: bool, released: &mut Released) {
        let (first, mut number) = (released.packets.len(), group.newest);
        while let Some(Parked { earlier, position, .. }) =
            self.parking.member(id, number).filter(|it| it.state.is_fresh())
        {
            let is_in_sample = position.wrapping_add(id.secret()).is_multiple_of(SAMPLE_ONE_IN);
            if !is_sampled
                || is_in_sample
                || (group.check == Check::NotYet && number == group.newest)
            {
                released.packets.push(self.parking.take(number));
            } else {
                self.parking.set_state(number, State::Skipped);
            }
            number = earlier;
        }
        released.packets[first..].reverse();
    }

    /// Takes at `most` so many of a group's packets, going back from this `number`. Returns how many it has
    /// dropped for having another root, and the number of the next.
    fn take_members(
        &mut self,
        (id, root): (Id, [u8; 3]),
        mut number: u32,
        most: usize,
        taken: &mut Vec<Taken>,
    ) -> (u64, u32) {
        let (first, mut forged) = (taken.len(), 0);
        while taken.len() - first < most
            && let Some(Parked { earlier, state, .. }) = self.parking.member(id, number)
        {
            match state {
                State::Gone => {}
                State::Hashed(own) if own != root => {
                    self.parking.take(number);
                    forged += 1;
                }
                _ => taken.push(self.parking.take(number)),
            }
            number = earlier;
        }
        (forged, number)
    }

    fn group_with_fresh(&self, id: Id) -> Option<Group> {
        let newest = |group: &Group| self.parking.member(id, group.newest);
        self.groups.get(id).filter(|it| newest(it).is_some_and(|it| it.state.is_fresh()))
    }

    fn set_check(&mut self, id: Id, check: Check) -> Group {
        self.groups.update(id, self.parking.last(), |group| group.check = check)
    }

    /// Adds a packet of the newest `run`, and returns its group.
    #[inline]
    fn push(&mut self, header: &Header, run: u32, state: State) -> Group {
        let &Header { id, slot, at, position, k, .. } = header;
        let (last, mut earlier) = (self.parking.last(), 0);
        let group = self.groups.update(id, last, |group| {
            group.shown.add(position);
            group.needs = group.needs.min(k.unwrap_or(u8::MAX));
            earlier = std::mem::replace(&mut group.newest, last.wrapping_add(1));
        });
        // A group that has had no packet for 2^32 numbers must not link to this one, or to a later one.
        let earlier = if self.parking.get(earlier).is_some() {
            earlier
        } else {
            self.parking.first().wrapping_sub(1)
        };
        let shown = group.shown.count() as u8;
        self.parking.push(Parked { id, slot, earlier, run, at, position, shown, state });
        group
    }
}
