//! The packets whose signatures are not known yet, *parked* where they were received until they are checked.
//!
//! A *group* is those with one set key and one signature. One of its packets leaves for a *trial*, and if that passes, the
//! others follow. A group is [ranked](super::ranking) for its trial:
//!
//! - once it could be recovered, so that an honest set is hashed and rebuilt in one go;
//! - once it has *ripened*, if it shows two positions or more. That takes longer for a set that [comes slowly](super::gathering).
//!
//! Anyone can copy an honest signature. So once a trial has failed, the group's packets are hashed where they lie, and each root
//! is ranked for a trial of its own. In a flood only a *sample* is hashed at once, and the others wait for spare time.
//!
//! Spare time then goes to the oldest packets, one by one. So does other time if their room is needed, unless the node is under
//! [pressure](super::pressure). The unverified queue never reads a packet, so its lock is held only briefly.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{Fragment, Root};
use keelway_types::LeakyBucket;

use super::gathering::Gathering;
use super::groups::{Check, GROUPS_BYTES, Group, Groups, Shown};
use super::opened::{Id, OPENED_BYTES};
use super::parking::{LetGo, MOST_PLACES, PARKING_BYTES, Parked, Parking, State};
use super::pressure::Pressure;
use super::ranking::{Candidate, RANKING_BYTES, Ranking};
use super::run::{Admitted, Taken};

/// The most memory that the unverified queue takes.
pub const UNVERIFIED_BYTES: usize =
    PARKING_BYTES + GROUPS_BYTES + OPENED_BYTES + RANKING_BYTES + UNHASHED_BYTES;
const UNHASHED_BYTES: usize = 2 * MOST_PLACES.next_power_of_two() * size_of::<u32>();
/// Nearly all sets that come in one burst are complete by then.
const RIPENS_AFTER: Duration = Duration::from_micros(600);
/// A backlog is read faster than it came, so its packets also ripen once so many have followed them.
pub(super) const RIPENS_BEHIND: u32 = 1024;
/// The trials and hashes that one turn brings without spare time. It is what one batch can ask for.
const MOST_PAID_AT_ONCE: usize = 256;
/// In a flood, spare time leaves so many packets to wait. That is a few milliseconds, in which copies of an honest
/// set turn into duplicates, which need no check.
const KEPT_IN_FLOOD: usize = 5632;
/// A batch's trials for fragments that this node must pass on, beside those that are paid for.
const DUTY_CHECKS: usize = 4;
/// So few checks cost too little to put off. A quiet node thus settles packets in order of arrival.
const FEW_CHECKS: usize = 8;
/// A node is quiet while it has made under one such check in this time, apart from a burst of 64.
const QUIET_GAP: Duration = Duration::from_millis(1);
const QUIET_BURST: Duration = Duration::from_millis(64);
/// When a set opens after a failed trial, so many of its group's newest packets go to the worker. Older ones that were not
/// hashed are nearly always copies that came early, so they wait for so many ripenings for the set to finish without them.
const NEWEST_PACKETS: usize = 64;
const REMAINDER_WAITS: u32 = 3;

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

/// A packet that is checked for its group.
pub(super) struct Trial {
    pub packet: Taken,
    id: Id,
    price: usize,
}

/// The work that a worker takes from the unverified queue at once.
#[derive(Default)]
pub(super) struct Turn {
    pub trials: Vec<Trial>,
    /// These stay parked, under these numbers, while their roots are worked out.
    pub to_hash: Vec<(u32, Taken)>,
    /// Those that are checked whatever their group.
    pub to_check: Vec<Taken>,
    /// Those whose group has passed.
    pub passed: Vec<Taken>,
    /// Each is of one set, which has probably finished.
    pub remainders: Vec<Vec<Taken>>,
    /// How many were left beside those, and are known not to be in their set's tree.
    pub forged: u64,
}

impl Turn {
    /// The packets that may take a check or a hash.
    pub fn len(&self) -> usize {
        self.trials.len() + self.to_hash.len() + self.to_check.len()
    }
}

/// What hashing has shown of a parked packet.
pub(super) struct Found {
    pub number: u32,
    pub id: Id,
    pub root: Root,
    pub id_with_root: Id,
    /// Whether its signature has just failed with this root.
    pub is_forged: bool,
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
    pub pressure: Pressure,
    parking: Parking,
    groups: Arc<Groups>,
    ranking: Ranking,
    /// The numbers of packets to hash at once, and in spare time. Some have left.
    unhashed: [VecDeque<u32>; 2],
    /// The number of the next packet to ripen, unless that has left.
    unripe: u32,
    /// The same for the next to be checked in spare time.
    unchecked: u32,
    gathering: Gathering,
    remainders: VecDeque<Remainder>,
    quiet_checks: LeakyBucket,
    /// Empty between batches. The groups that a batch has made due.
    due: Vec<Id>,
}

fn start_of(root: &Root) -> [u8; 3] {
    root.as_chunks().0[0]
}

impl UnverifiedQueue {
    pub fn new(groups: Arc<Groups>) -> Self {
        let (pressure, parking, ranking, unhashed, unripe, unchecked) = Default::default();
        let (gathering, remainders, quiet_checks, due) = Default::default();
        Self {
            pressure,
            parking,
            groups,
            ranking,
            unhashed,
            unripe,
            unchecked,
            gathering,
            remainders,
            quiet_checks,
            due,
        }
    }

    pub fn len(&self) -> usize {
        self.parking.len()
    }

    /// About how many packets wait for spare time, and not for the rest of their set.
    pub fn unclaimed(&self) -> usize {
        let ranked = self.ranking.len() + self.unhashed.iter().map(VecDeque::len).sum::<usize>();
        self.lone_to_check().max(ranked.min(self.len()))
    }

    /// How many packets spare time should check one by one.
    fn lone_to_check(&self) -> usize {
        let kept =
            if self.pressure.is_on_or_near() { KEPT_IN_FLOOD } else { self.parking.gathering() };
        self.len().saturating_sub(kept)
    }

    /// Lets go of every packet, and returns how many there were.
    pub fn clear(&mut self) -> usize {
        std::iter::from_fn(|| self.parking.take_oldest()).count()
    }

    /// Parks packets that have just come. A quiet node gets them back at once.
    pub fn park(&mut self, run: (Arc<Admitted>, &[Header]), now: Duration, turn: &mut Turn) {
        let (headers, first) = (run.1, self.parking.last().wrapping_add(1));
        let is_quiet = self.len() == 0 && !self.pressure.is_on() && self.is_quiet(headers, now);
        self.push_run(run, false, now);
        if is_quiet {
            self.due.clear();
            return self.take_oldest(usize::MAX, turn);
        }
        self.ranking.earn(headers.len());
        self.offer_due(turn);
        let mut duty_checks = [DUTY_CHECKS; 2];
        for (at, &Header { id, duty, .. }) in (0..).zip(headers) {
            let number = first.wrapping_add(at);
            if let Some(left @ 1..) = duty.map(|it| &mut duty_checks[it as usize])
                && self.parking.waiting(number).is_some()
                && turn.trials.iter().all(|it| it.id != id)
            {
                *left -= 1;
                turn.trials.push(self.begin_trial(id, number, 0));
            }
        }
    }

    /// Parks copies of packets that need a check, even if their group has passed: its set may be gone, or have another signature.
    pub fn park_again(&mut self, run: (Arc<Admitted>, &[Header]), now: Duration) {
        for header in run.1 {
            self.groups.update(header.id, self.parking.last(), |group| {
                if group.check == Check::Passed {
                    (group.check, group.shown) = (Check::NotYet, Shown::default());
                }
            });
        }
        self.push_run(run, true, now);
        // None has passed, so none leaves.
        self.offer_due(&mut Turn::default());
    }

    /// Ranks the groups that have waited long enough for more positions.
    pub fn ripen(&mut self, now: Duration, turn: &mut Turn) {
        let last = self.parking.last();
        let has_waited = |number: u32, since: Duration, times: u32| {
            last.wrapping_sub(number) >= times * RIPENS_BEHIND
                || since + times * RIPENS_AFTER <= now
        };
        while let Some(Remainder { id, root, from, .. }) =
            self.remainders.pop_front_if(|it| has_waited(it.last, it.since, REMAINDER_WAITS))
        {
            let mut taken = Vec::new();
            turn.forged += self.take_members((id, Some(root)), from, usize::MAX, &mut taken).0;
            turn.remainders.push(taken);
        }
        while let number = self.next_to_ripen()
            && let Some(&it) = self.parking.get(number)
            && has_waited(number, self.parking.since(&it), 1)
        {
            self.unripe = number.wrapping_add(1);
            if it.state == State::Fresh
                && it.shown > 1
                && !self.gathering.takes(number, &mut self.parking, &self.groups)
            {
                self.offer(it.id, turn);
            }
        }
        while let Some(id) = self.gathering.next_due(&mut self.parking, &self.groups, now) {
            self.offer(id, turn);
        }
    }

    /// Adds the work that packets have paid for.
    pub fn take_paid(&mut self, turn: &mut Turn) {
        self.take_ranked(MOST_PAID_AT_ONCE, false, turn);
        self.take_unhashed(0, turn.len() + MOST_PAID_AT_ONCE, turn);
    }

    /// For spare time: fills the turn to at `most` so many, with what is likeliest to find a set for its cost.
    pub fn take_likeliest(&mut self, most: usize, turn: &mut Turn) {
        self.take_ranked(most, true, turn);
        (0..self.unhashed.len()).for_each(|list| self.take_unhashed(list, most, turn));
    }

    /// Fills the turn with the oldest packets.
    pub fn take_oldest(&mut self, most: usize, turn: &mut Turn) {
        let room = most.saturating_sub(turn.len());
        turn.to_check.extend(std::iter::from_fn(|| self.parking.take_oldest()).take(room));
    }

    /// The same with those that have ripened and are not gathering.
    pub fn take_ripe(&mut self, most: usize, turn: &mut Turn) {
        let room = most.saturating_sub(turn.len()).min(self.lone_to_check());
        turn.to_check.extend(std::iter::from_fn(|| self.next_ripe()).take(room));
    }

    /// Takes the end of a turn's trials. The groups of those that have not failed are `taken`.
    pub fn end_trials(
        &mut self,
        trials: &[Trial],
        has_failed: impl Fn(Id) -> bool,
        now: Duration,
        taken: &mut Vec<Taken>,
    ) {
        for &Trial { id, price, .. } in trials {
            match self.groups.get(id).map(|it| it.check) {
                Some(Check::Passed) => self.ranking.earn(price),
                // Its slot is closed, say, or has to wait. The same then holds for the others.
                _ if !has_failed(id) => {
                    self.ranking.earn(price);
                    self.take_group(id, None, now, taken);
                }
                Some(Check::Failed) => {}
                _ => {
                    let newest = self.set_check(id, Check::Failed).newest;
                    self.list_for_hashing(id, newest, |it| it.is_fresh() || it == State::Gone);
                }
            }
        }
    }

    /// Ranks the roots that a worker has found. Returns how many packets it has dropped as forged.
    pub fn note_roots(&mut self, found: &[Found]) -> u64 {
        let mut forged = 0;
        for &Found { number, id, ref root, id_with_root, is_forged } in found {
            let packet = self.parking.member(id, number);
            let Some(packet) = packet.filter(|it| it.state == State::Unhashed) else { continue };
            if is_forged {
                self.parking.take(number);
                forged += 1;
                continue;
            }
            self.parking.set_state(number, State::Hashed(start_of(root)));
            let Group { shown, .. } = self.groups.update(id_with_root, self.parking.last(), |it| {
                it.shown.add(packet.position);
                it.newest = number;
            });
            if shown.count() > 1 {
                self.ranking.add(Candidate { id: id_with_root, number }, shown.estimate(id));
            }
        }
        forged
    }

    /// Takes a group that has passed. If that was under a `root`, those that are known to have another are only counted.
    pub fn take_group(
        &mut self,
        id: Id,
        root: Option<&Root>,
        now: Duration,
        taken: &mut Vec<Taken>,
    ) -> u64 {
        let Group { newest, check, .. } = self.set_check(id, Check::Passed);
        let (first, root) = (taken.len(), root.map(start_of));
        let Some(root) = root.filter(|_| check == Check::Failed) else {
            let forged = self.take_members((id, root), newest, usize::MAX, taken).0;
            taken[first..].reverse();
            self.pressure.note_passed(taken.len() - first + 1);
            return forged;
        };
        let (forged, from) = self.take_members((id, Some(root)), newest, NEWEST_PACKETS, taken);
        if self.parking.member(id, from).is_some() {
            let last = self.parking.last();
            self.remainders.push_back(Remainder { id, root, from, last, since: now });
        }
        forged
    }

    /// Whether its oldest packets have to go, for its own room or the port's.
    pub fn is_full(&self) -> bool {
        self.parking.is_full()
    }

    /// Lets go of the packets that it has no room for.
    pub fn let_go(&mut self, now: Duration) -> Vec<LetGo> {
        let next = || self.parking.is_full().then(|| self.parking.take_oldest_run()).flatten();
        let runs = Vec::from_iter(std::iter::from_fn(next));
        if !runs.is_empty() {
            self.pressure.note_overflow(now);
        }
        runs
    }

    fn take_ranked(&mut self, most: usize, has_spare_time: bool, turn: &mut Turn) {
        while turn.len() < most
            && let Some((candidate, price)) = self.ranking.next(has_spare_time)
        {
            match self.packet_to_try(candidate) {
                Some((id, number)) => turn.trials.push(self.begin_trial(id, number, price)),
                None => self.ranking.earn(price),
            }
        }
    }

    /// Its group and its number, unless the candidate is out of date.
    fn packet_to_try(&self, Candidate { id, number }: Candidate) -> Option<(Id, u32)> {
        let packet = self.parking.waiting(number)?;
        let group = self.groups.get(id)?;
        if packet.id == id {
            (group.check == Check::NotYet).then_some(())?;
            let waiting = self.parking.members(id, number).filter(|it| it.1.state != State::Gone);
            return waiting.last().map(|(oldest, _)| (id, oldest));
        }
        (group.newest == number).then_some(())?;
        // The root's count begins anew, or each repeat of one packet would earn another check.
        self.groups.update(id, number, |it| it.shown = Shown::default());
        Some((packet.id, number))
    }

    fn begin_trial(&mut self, id: Id, number: u32, price: usize) -> Trial {
        if let Some(Group { newest, check: Check::NotYet, .. }) = self.groups.get(id) {
            self.set_check(id, Check::Begun);
            self.put_on_trial(id, newest);
        }
        Trial { packet: self.parking.take(number), id, price }
    }

    fn put_on_trial(&mut self, id: Id, mut number: u32) {
        while let Some(it) = self.parking.member(id, number).filter(|it| it.state != State::OnTrial)
        {
            if it.state.is_fresh() {
                self.parking.set_state(number, State::OnTrial);
            }
            number = it.earlier;
        }
    }

    fn take_unhashed(&mut self, list: usize, most: usize, turn: &mut Turn) {
        while turn.len() < most
            && let Some(number) = self.unhashed[list].pop_front()
        {
            if self.parking.get(number).is_some_and(|it| it.state == State::Unhashed) {
                turn.to_hash.push((number, self.parking.lend(number)));
            }
        }
    }

    fn next_ripe(&mut self) -> Option<Taken> {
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

    fn offer_due(&mut self, turn: &mut Turn) {
        let mut due = std::mem::take(&mut self.due);
        due.drain(..).for_each(|id| self.offer(id, turn));
        self.due = due;
    }

    /// Does with a group's fresh packets what its check calls for.
    fn offer(&mut self, id: Id, turn: &mut Turn) {
        let Some(Group { shown, newest, check, .. }) = self.groups.get(id) else { return };
        match check {
            Check::NotYet if shown.count() > 1 => {
                self.ranking.add(Candidate { id, number: newest }, shown.count());
            }
            Check::NotYet => {}
            Check::Begun => self.put_on_trial(id, newest),
            Check::Failed => self.list_for_hashing(id, newest, State::is_fresh),
            Check::Passed => {
                let first = turn.passed.len();
                let members = self.parking.members(id, newest);
                let fresh = members.take_while(|it| it.1.state.is_fresh()).count();
                self.take_members((id, None), newest, fresh, &mut turn.passed);
                turn.passed[first..].reverse();
                self.pressure.note_passed(fresh);
            }
        }
    }

    /// Lists a group's fresh packets, going back from this `number` while their states say that it `goes_on`.
    fn list_for_hashing(&mut self, id: Id, mut number: u32, goes_on: impl Fn(State) -> bool) {
        let takes_samples = self.pressure.is_on_or_near();
        while let Some(it) = self.parking.member(id, number).filter(|it| goes_on(it.state)) {
            if it.state.is_fresh() {
                self.parking.set_state(number, State::Unhashed);
                let can_wait = takes_samples && !id.samples(it.position);
                let list = &mut self.unhashed[usize::from(can_wait)];
                if list.len() == MOST_PLACES {
                    list.pop_front();
                }
                list.push_back(number);
            }
            number = it.earlier;
        }
    }

    /// Takes at `most` so many of a group's packets, going back from this `number`. Returns how many it has
    /// dropped for having another root, and the number of the next.
    fn take_members(
        &mut self,
        (id, root): (Id, Option<[u8; 3]>),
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
                State::Hashed(own) if root.is_some_and(|it| it != own) => {
                    self.parking.take(number);
                    forged += 1;
                }
                _ => taken.push(self.parking.take(number)),
            }
            number = earlier;
        }
        (forged, number)
    }

    /// Returns the group as it was.
    fn set_check(&mut self, id: Id, mut check: Check) -> Group {
        let swap = |group: &mut Group| std::mem::swap(&mut group.check, &mut check);
        let group = self.groups.update(id, self.parking.last(), swap);
        Group { check, ..group }
    }

    /// Adds a run's packets, and notes the groups that they make due.
    fn push_run(
        &mut self,
        (admitted, headers): (Arc<Admitted>, &[Header]),
        is_again: bool,
        now: Duration,
    ) {
        let run = self.parking.begin_run(admitted, (headers.len(), is_again), now);
        for header in headers {
            let group = self.push(header, run);
            let could_recover = group.shown.count() >= u32::from(group.needs).max(2);
            if (could_recover || group.check != Check::NotYet)
                && self.due.last() != Some(&header.id)
            {
                self.due.push(header.id);
            }
        }
    }

    /// Adds a packet of the newest `run`, and returns its group.
    #[inline]
    fn push(&mut self, header: &Header, run: u32) -> Group {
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
        let (shown, state) = (group.shown.count() as u8, State::Fresh);
        self.parking.push(Parked { id, slot, earlier, run, at, position, shown, state });
        group
    }
}
