//! A worker's part in the [unverified queue](super::unverified_queue): sorting packets by header, and settling those that leave it.

use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{Fragment, PublicKey, Root, prefetch_header};

use super::bundle::{Arrival, Batch};
use super::parking::LetGo;
use super::run::{Admitted, Copies, Run, Taken};
use super::unverified_queue::{Duty, Header};
use super::{Load, Packet, Worker};
use crate::{Outcome, Permit};

const HEADERS_AHEAD: usize = 10;
/// When the unverified queue overflows, so many of a slot's packets are checked to see whether the others are worth putting aside.
const MOST_TRIED: usize = 8;

/// If under one in so many of a batch's packets are parked, they are copied. They would otherwise hold all of its cells,
/// and the port would want those back long before the unverified queue is full.
const SPARSE_ONE_IN: usize = 4;

/// Where a batch's packets can stay: a run, and the place in it of each.
pub(super) type InPlace<'a> = (&'a Arc<dyn Run>, &'a [u16]);

/// Goes through packets while the headers of the next few load. The CPU would drop a longer run of requests.
fn prefetching<'a>(packets: &'a [Packet<'a>]) -> impl Iterator<Item = &'a Packet<'a>> {
    let mut ahead = packets.iter().map(|packet| prefetch_header(packet.bytes));
    ahead.by_ref().take(HEADERS_AHEAD).for_each(drop);
    packets.iter().inspect(move |_| _ = ahead.next())
}

impl Worker {
    /// Settles or parks each packet, and settles those that this releases. The batch has `waited` so long until now.
    pub(super) fn triage(
        &mut self,
        packets: &[Packet<'_>],
        in_place: Option<InPlace<'_>>,
        [waited, now]: [Duration; 2],
        load: Load,
    ) {
        let mut batch: Batch<'_> = std::mem::take(&mut self.batch);
        let mut headers = std::mem::take(&mut self.headers);
        let mut strangers =
            Vec::with_capacity(if load == Load::Normal { 0 } else { packets.len() });
        for (at, packet) in prefetching(packets).enumerate() {
            match self.admit(packet.bytes) {
                Ok(fragment) if load != Load::Normal && packet.origin.is_stranger() => {
                    let id = self.shared.opened.id_of(fragment);
                    self.shared.opened.prefetch(id);
                    self.shared.groups.prefetch(id);
                    strangers.push((fragment, id, at));
                }
                Ok(fragment) => self.add_unless_finished(&mut batch, fragment, packet),
                Err(outcome) => self.counters[outcome] += 1,
            }
        }
        for (fragment, id, at) in strangers {
            if self.shared.opened.contains(id) {
                self.add_unless_finished(&mut batch, fragment, &packets[at]);
            } else {
                let mut header = Header::new(fragment, id, at);
                header.duty = self.duty(fragment, &packets[at]);
                headers.push(header);
            }
        }
        let mut released = std::mem::take(&mut self.released);
        // Members' packets don't wait for strangers' checks.
        if packets.first().is_none_or(|it| it.origin.is_stranger()) || !headers.is_empty() {
            let admitted =
                (!headers.is_empty()).then(|| self.keep(packets, in_place, &mut headers));
            let mut unverified_queue = self.shared.unverified_queue();
            if packets.first().is_some_and(|it| it.origin.is_stranger()) {
                let earns = load != Load::Saturated;
                unverified_queue.savings.note_wait(waited, now, earns);
                unverified_queue.savings.pass_time(now.saturating_sub(waited), earns);
            }
            if let Some(admitted) = admitted {
                unverified_queue.park((admitted, &headers), now, &mut released);
            }
            unverified_queue.ripen(now, &mut released);
        }
        self.counters[Outcome::BadProof] += std::mem::take(&mut released.forged);
        for remainder in released.remainders.drain(..) {
            match remainder.first() {
                Some(it) if self.is_finished(self.parse_admitted(it.packet())) => {
                    self.count_duplicates(it.slot, remainder.len())
                }
                _ => released.packets.extend(remainder),
            }
        }
        let released_packets = Vec::from_iter(released.packets.iter().map(Taken::packet));
        self.add_admitted(&mut batch, &released_packets, |at| released.packets[at].leader());
        self.run_rounds(batch, now, load, true);
        released.packets.clear();
        headers.clear();
        (self.released, self.headers) = (released, headers);
    }

    #[inline]
    fn add_unless_finished<'a>(
        &mut self,
        batch: &mut Batch<'a>,
        fragment: Fragment<'a>,
        packet: &'a Packet<'a>,
    ) {
        if self.is_finished(fragment) {
            self.count_duplicates(fragment.slot(), 1);
        } else {
            let leader = || self.schedule.leader(fragment.slot()).copied();
            batch.add((fragment, packet), &self.shared.opened, leader);
        }
    }

    #[inline]
    fn duty(&self, fragment: Fragment<'_>, packet: &Packet<'_>) -> Option<Duty> {
        let wanted = self.relay_filter.as_ref().filter(|_| self.has_duty)?;
        match Permit::after(&packet.bytes[fragment.bytes().len()..]) {
            Some(_) => Some(Duty::ByPermit),
            None => wanted(fragment.key(), fragment.position()).then_some(Duty::ByTree),
        }
    }

    /// Finds a lasting place for the packets that have these headers, and notes it in each.
    fn keep(
        &self,
        packets: &[Packet<'_>],
        in_place: Option<InPlace<'_>>,
        headers: &mut [Header],
    ) -> Arc<Admitted> {
        let is_sparse = headers.len() * SPARSE_ONE_IN < packets.len();
        let Some((run, places)) = in_place.filter(|_| !is_sparse) else {
            let admitted = self.copy(headers.iter().map(|it| packets[usize::from(it.at)]));
            (0..).zip(headers).for_each(|(at, header)| header.at = at);
            return admitted;
        };
        headers.iter_mut().for_each(|it| it.at = places[usize::from(it.at)]);
        Arc::new(Admitted { run: run.clone(), schedule: self.schedule.clone() })
    }

    fn copy<'a>(&self, packets: impl Iterator<Item = Packet<'a>> + Clone) -> Arc<Admitted> {
        let copies = Copies::of(packets.map(|it| it.without_junk(self.parse_admitted(it))));
        Arc::new(Admitted { run: Arc::new(copies), schedule: self.schedule.clone() })
    }

    fn parse_admitted<'a>(&self, packet: Packet<'a>) -> Fragment<'a> {
        Fragment::parse(packet.bytes, self.chain_version).expect("it was admitted")
    }

    /// These packets stay admitted, whatever this worker's window is by now, and `leader_of` counts if its
    /// schedule no longer has their slot.
    fn add_admitted<'a>(
        &self,
        batch: &mut Batch<'a>,
        packets: &'a [Packet<'a>],
        leader_of: impl Fn(usize) -> Option<PublicKey>,
    ) {
        for (at, packet) in prefetching(packets).enumerate() {
            let fragment = self.parse_admitted(*packet);
            let leader =
                || self.schedule.leader(fragment.slot()).copied().or_else(|| leader_of(at));
            batch.add((fragment, packet), &self.shared.opened, leader);
        }
    }

    /// Settles packets that have waited, or puts them aside if they `may_wait`. Returns how many of their sets were not open.
    pub(super) fn take_admitted(
        &mut self,
        packets: &[Packet<'_>],
        leader_of: impl Fn(usize) -> Option<PublicKey>,
        now: Duration,
        may_wait: bool,
    ) -> usize {
        let mut batch: Batch<'_> = std::mem::take(&mut self.batch);
        self.add_admitted(&mut batch, packets, leader_of);
        self.run_rounds(batch, now, Load::Normal, may_wait)
    }

    /// Settles the packets that were taken from the unverified queue, and the groups of those that open a set.
    pub(super) fn settle_taken(&mut self, now: Duration) {
        while !self.taken.is_empty() {
            let taken = std::mem::take(&mut self.taken);
            let packets = Vec::from_iter(taken.iter().map(Taken::packet));
            self.take_admitted(&packets, |at| taken[at].leader(), now, true);
        }
    }

    /// Parks packets whose roots have got no check. They are copied, since their own runs may be the next to go.
    pub(super) fn park_hashed(
        &mut self,
        arrivals: &[(Arrival<'_>, Root)],
        batch: &mut Batch<'_>,
        now: Duration,
    ) {
        if arrivals.is_empty() {
            return;
        }
        let headers =
            Vec::from_iter(arrivals.iter().enumerate().map(|(at, (it, root))| {
                (Header::new(it.fragment, batch.bundle_of(it).id, at), *root)
            }));
        let admitted = self.copy(arrivals.iter().map(|(it, _)| *it.packet));
        self.shared.unverified_queue().park_hashed((admitted, &headers), now);
        // A worker takes a group after it opens its set, and this one looks for open sets after it has
        // parked. So in any order, one of the two finds the packet.
        for own in arrivals.chunk_by(|a, b| a.0.bundle == b.0.bundle) {
            let Arrival { fragment, .. } = own[0].0;
            let root = self.shared.shards.of(fragment.key()).root_under(fragment);
            if let Some(root) = root {
                let id = batch.bundle_of(&own[0].0).id;
                self.counters[Outcome::BadProof] +=
                    self.shared.unverified_queue().take_group(id, &root, now, &mut self.taken);
            }
        }
    }

    /// Checks the unverified queue's oldest packets, or lets them go, until it has room.
    pub(super) fn make_room(&mut self, now: Duration) {
        loop {
            let mut unverified_queue = self.shared.unverified_queue();
            let (let_go, is_flooded) = (
                unverified_queue.make_room(now, &mut self.taken),
                unverified_queue.is_flooded(now),
            );
            drop(unverified_queue);
            self.let_go(&let_go, is_flooded, now);
            if self.taken.is_empty() {
                return;
            }
            self.settle_taken(now);
        }
    }

    /// Puts aside those whose leader is sending now, and turns the others away.
    fn let_go(&mut self, runs: &[LetGo], is_flooded: bool, now: Duration) {
        if runs.is_empty() {
            return;
        }
        let packets =
            || runs.iter().flat_map(|run| run.packets.iter().map(|it| (&run.admitted, *it)));
        let owner = self.shared.owner();
        let likely =
            Vec::from_iter(packets().filter(|(_, (_, slot))| owner.is_likely_authentic(*slot)));
        drop(owner);
        let mut deferred =
            Vec::from_iter(likely.into_iter().filter_map(|(admitted, (at, slot))| {
                let packet = admitted.run.packet(at.into());
                Some((
                    (slot, *admitted.schedule.leader(slot)?),
                    packet.without_junk(self.parse_admitted(packet)),
                ))
            }));
        self.counters[Outcome::TurnedAway] += (packets().count() - deferred.len()) as u64;
        deferred.sort_by_key(|&((slot, _), _)| slot);
        for own in deferred.chunk_by(|a, b| a.0 == b.0) {
            // With seats, hundreds of slots have lately been sending, and a flood brings each a few packets.
            if is_flooded && own.len() < MOST_TRIED {
                self.counters[Outcome::TurnedAway] += own.len() as u64;
                continue;
            }
            // A node in a flood has no time for what is aside, and would not find out that a forger aims at the slot.
            let (mut rest, mut turn) = (own.to_vec(), (0..own.len().div_ceil(MOST_TRIED)).cycle());
            let tried =
                Vec::from_iter(rest.extract_if(.., |_| turn.next() == Some(0)).map(|it| it.1));
            match self.try_slot(own[0].0, &tried, now, true).forged == tried.len() {
                true => self.counters[Outcome::TurnedAway] += rest.len() as u64,
                false => self.put_aside(rest),
            }
        }
    }
}
