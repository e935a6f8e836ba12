//! A worker's part in the [unverified queue](super::unverified_queue): sorting packets by header, and parking those that need a check.

use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{Fragment, PublicKey, prefetch_header};
use keelway_types::Now;

use super::bundle::{Batch, Checking};
use super::pressure::Reading;
use super::run::{Admitted, Copies, Run, Taken};
use super::unverified_queue::{Duty, Header, Turn};
use super::{Load, Packet, Worker};
use crate::Permit;

const HEADERS_AHEAD: usize = 10;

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

/// For a batch that was `read` at this time since 1970.
fn reading_of(packets: &[Packet<'_>], read: Duration, load: Load) -> Reading {
    let times = || packets.iter().filter(|it| it.origin.is_stranger()).map(|it| it.received_unix);
    let [oldest, newest] = [times().min(), times().max()].map(|it| it.unwrap_or(read));
    Reading { oldest, newest, read, is_port_full: load == Load::Saturated }
}

impl Worker {
    /// Settles or parks each packet, and settles those that this releases.
    pub(super) fn triage(
        &mut self,
        packets: &[Packet<'_>],
        in_place: Option<InPlace<'_>>,
        now: Now,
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
                Ok(fragment) => {
                    self.add_unless_finished(&mut batch, fragment, packet, Checking::Now)
                }
                Err(outcome) => self.counters[outcome] += 1,
            }
        }
        for (fragment, id, at) in strangers {
            if self.shared.opened.contains(id) {
                self.add_unless_finished(&mut batch, fragment, &packets[at], Checking::Later);
            } else {
                let mut header = Header::new(fragment, id, at);
                header.duty = self.duty(fragment, &packets[at]);
                headers.push(header);
            }
        }
        let mut turn = Turn::default();
        // Members' packets don't wait for strangers' checks.
        if packets.first().is_none_or(|it| it.origin.is_stranger()) || !headers.is_empty() {
            let admitted =
                (!headers.is_empty()).then(|| self.keep(packets, in_place, &mut headers));
            let reading = reading_of(packets, now.unix, load);
            let mut unverified_queue = self.shared.unverified_queue();
            unverified_queue.pressure.note_batch(reading, headers.len(), now.monotonic);
            self.shared.note_pressure(unverified_queue.pressure.is_on());
            if let Some(admitted) = admitted {
                unverified_queue.park((admitted, &headers), now.monotonic, &mut turn);
            }
            unverified_queue.ripen(now.monotonic, &mut turn);
            unverified_queue.take_paid(&mut turn);
        }
        headers.clear();
        self.headers = headers;
        self.take_turn(batch, turn, now.monotonic, load);
    }

    #[inline]
    fn add_unless_finished<'a>(
        &mut self,
        batch: &mut Batch<'a>,
        fragment: Fragment<'a>,
        packet: &'a Packet<'a>,
        checking: Checking,
    ) {
        if self.is_finished(fragment) {
            self.count_duplicates(fragment.slot(), 1);
        } else {
            let leader = || self.schedule.leader(fragment.slot()).copied();
            batch.add((fragment, packet), checking, &self.shared.opened, leader);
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

    pub(super) fn parse_admitted<'a>(&self, packet: Packet<'a>) -> Fragment<'a> {
        Fragment::parse(packet.bytes, self.chain_version).expect("it was admitted")
    }

    /// These packets stay admitted, whatever this worker's window is by now, and `leader_of` counts if its
    /// schedule no longer has their slot.
    pub(super) fn add_admitted<'a>(
        &self,
        batch: &mut Batch<'a>,
        packets: &'a [Packet<'a>],
        checking: Checking,
        leader_of: impl Fn(usize) -> Option<PublicKey>,
    ) {
        for (at, packet) in prefetching(packets).enumerate() {
            let fragment = self.parse_admitted(*packet);
            let leader =
                || self.schedule.leader(fragment.slot()).copied().or_else(|| leader_of(at));
            batch.add((fragment, packet), checking, &self.shared.opened, leader);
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
        self.add_admitted(&mut batch, packets, Checking::Now, leader_of);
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

    /// Parks copies of admitted packets that need a check, and get none now.
    pub(super) fn park_again(&self, packets: &[Packet<'_>], now: Duration) {
        if packets.is_empty() {
            return;
        }
        let fragments = packets.iter().map(|it| self.parse_admitted(*it)).enumerate();
        let header = |(at, it)| Header::new(it, self.shared.opened.id_of(it), at);
        let headers = Vec::from_iter(fragments.map(header));
        // Further packets would otherwise go past the unverified queue.
        headers.iter().for_each(|it| self.shared.opened.remove(it.id));
        let admitted = self.copy(packets.iter().copied());
        self.shared.unverified_queue().park_again((admitted, &headers), now);
    }
}
