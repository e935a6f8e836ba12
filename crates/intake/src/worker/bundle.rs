//! Sorting a batch into *bundles*: packets with one set key and one signature, which share a look-up.

use foldhash::{HashMap, HashMapExt};
use keelway_fragment::{Fragment, Malformed, PublicKey, Root, offset};

use super::opened::{Id, Opened};
use super::{BATCH, Packet, Receipt, Worker, reuse};
use crate::shard::{Gate, shard_of};
use crate::{Outcome, Permit};

/// A well-formed fragment in the window.
#[derive(Clone, Copy)]
pub(super) struct Arrival<'a> {
    pub fragment: Fragment<'a>,
    pub packet: &'a Packet<'a>,
    pub bundle: u16,
    /// The next arrival of its bundle, unless it is the last.
    next: u16,
}

impl Arrival<'_> {
    pub fn receipt(&self) -> Receipt {
        let &Packet { bytes, origin, received_unix } = self.packet;
        let permit = Permit::after(&bytes[self.fragment.bytes().len()..]);
        Receipt { origin, permit, received_unix }
    }

    fn is_bundled_with(&self, fragment: Fragment<'_>, packet: &Packet<'_>) -> bool {
        self.fragment.signature() == fragment.signature()
            && self.fragment.key() == fragment.key()
            && self.packet.origin.is_network() == packet.origin.is_network()
            && self.packet.origin.is_stranger() == packet.origin.is_stranger()
    }
}

/// What happens to packets that turn out to need a signature check.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Checking {
    /// They are parked.
    Later,
    Now,
    /// The same, and the unverified queue hears of a failure.
    Trial,
}

pub(super) struct Bundle {
    pub checking: Checking,
    /// `None` if the schedule does not cover its slot.
    pub leader: Option<PublicKey>,
    pub id: Id,
    pub shard: usize,
    pub gate: Gate,
    /// A root that has failed its check with this signature.
    pub refused: Option<Root>,
    /// Whether one has passed.
    pub has_passed: bool,
    /// How many of its arrivals are neither settled nor parked yet. They form a list, in order of arrival.
    pub pending: usize,
    first: u16,
    last: u16,
}

impl Bundle {
    /// For a bundle that has been found to be unverified.
    pub fn leader(&self) -> PublicKey {
        self.leader.expect("packets of an unscheduled slot are only counted")
    }
}

#[derive(Default)]
pub(super) struct Batch<'a> {
    arrivals: Vec<Arrival<'a>>,
    pub bundles: Vec<Bundle>,
    numbers: HashMap<Id, u16>,
}

impl<'a> Batch<'a> {
    /// With room for a whole batch.
    pub fn new() -> Self {
        let (arrivals, bundles) = (Vec::with_capacity(BATCH), Vec::with_capacity(BATCH));
        Self { arrivals, bundles, numbers: HashMap::with_capacity(BATCH) }
    }

    /// `leader` is asked only if the fragment starts a bundle.
    pub fn add(
        &mut self,
        (fragment, packet): (Fragment<'a>, &'a Packet<'a>),
        checking: Checking,
        opened: &Opened,
        leader: impl FnOnce() -> Option<PublicKey>,
    ) {
        let place = u16::try_from(self.arrivals.len()).expect("batches are small");
        let bundle = match self.arrivals.last() {
            Some(last) if last.is_bundled_with(fragment, packet) => last.bundle,
            _ => {
                let (id, new) = (opened.id_of(fragment), self.bundles.len() as u16);
                let number = *self.numbers.entry(id).or_insert(new);
                let is_member = |bundle: &Bundle| {
                    self.arrivals[usize::from(bundle.first)].is_bundled_with(fragment, packet)
                };
                if self.bundles.get(usize::from(number)).is_some_and(is_member) {
                    number
                } else {
                    let (gate, refused, has_passed, pending) = Default::default();
                    let (leader, first, last) = (leader(), place, place);
                    let shard = shard_of(fragment.key());
                    self.bundles.push(Bundle {
                        checking,
                        leader,
                        id,
                        shard,
                        gate,
                        refused,
                        has_passed,
                        pending,
                        first,
                        last,
                    });
                    new
                }
            }
        };
        self.arrivals.push(Arrival { fragment, packet, bundle, next: place });
        let bundle = &mut self.bundles[usize::from(bundle)];
        self.arrivals[usize::from(std::mem::replace(&mut bundle.last, place))].next = place;
        (bundle.pending, bundle.checking) = (bundle.pending + 1, bundle.checking.max(checking));
    }

    pub fn len(&self) -> usize {
        self.arrivals.len()
    }

    pub fn bundle_of(&mut self, arrival: &Arrival<'_>) -> &mut Bundle {
        &mut self.bundles[usize::from(arrival.bundle)]
    }

    /// A bundle's first pending arrival.
    pub fn first(&self, bundle: usize) -> Option<Arrival<'a>> {
        let Bundle { pending, first, .. } = self.bundles[bundle];
        (pending > 0).then(|| self.arrivals[usize::from(first)])
    }

    pub fn take_first(&mut self, bundle: usize) -> Option<Arrival<'a>> {
        let first = self.first(bundle)?;
        let bundle = &mut self.bundles[bundle];
        (bundle.first, bundle.pending) = (first.next, bundle.pending - 1);
        Some(first)
    }

    pub fn take_all(&mut self, bundle: usize, taken: &mut Vec<Arrival<'a>>) {
        taken.extend(std::iter::from_fn(|| self.take_first(bundle)));
    }

    /// Shows each of a bundle's pending arrivals to `takes`. Only those that it declines stay pending.
    pub fn take(&mut self, bundle: usize, mut takes: impl FnMut(&Arrival<'a>) -> bool) {
        let bundle = &mut self.bundles[bundle];
        let mut place = bundle.first;
        for _ in 0..std::mem::take(&mut bundle.pending) {
            let arrival = self.arrivals[usize::from(place)];
            if !takes(&arrival) {
                match bundle.pending {
                    0 => bundle.first = place,
                    _ => self.arrivals[usize::from(bundle.last)].next = place,
                }
                (bundle.last, bundle.pending) = (place, bundle.pending + 1);
            }
            place = arrival.next;
        }
    }

    /// Empties it, and keeps its memory for the next packets.
    pub fn reuse(self) -> Batch<'static> {
        let Self { arrivals, mut bundles, mut numbers } = self;
        bundles.clear();
        numbers.clear();
        Batch { arrivals: reuse(arrivals), bundles, numbers }
    }
}

impl Worker {
    /// The examples that it notes let the status tell a wrong setting or clock from an idle chain.
    pub(super) fn admit<'a>(&mut self, bytes: &'a [u8]) -> Result<Fragment<'a>, Outcome> {
        let fragment = match Fragment::parse(bytes, self.chain_version) {
            Ok(fragment) => fragment,
            Err(Malformed::WrongChainVersion) => {
                let field = bytes[offset::CHAIN_VERSION..].first_chunk();
                self.counters.other_chain_version = field.copied().map(u16::from_le_bytes);
                return Err(Outcome::WrongChainVersion);
            }
            Err(_) => return Err(Outcome::Malformed),
        };
        let slot = fragment.slot();
        if (self.window.first..=self.window.last).contains(&slot) {
            return Ok(fragment);
        }
        self.counters.outside_window_slot = Some(slot);
        if slot > self.window.last && slot <= self.window.last_in_doubt {
            self.counters.note_missed(slot, slot);
            return Err(Outcome::TurnedAway);
        }
        keep_refused((&mut self.refused, self.most_refused), fragment, self.chain_version);
        Err(if slot > self.window.last { Outcome::TooNew } else { Outcome::TooOld })
    }
}

/// Of a set's packets in a row, the highest data fragment and any parity fragment show all that it claims.
pub(super) fn keep_refused(
    (refused, most): (&mut Vec<Vec<u8>>, usize),
    fragment: Fragment<'_>,
    chain_version: u16,
) {
    let last_two = refused.iter_mut().rev().take(2);
    for kept in last_two.filter(|it| it.starts_with(fragment.signature())) {
        let alike = Fragment::parse(kept, chain_version).ok();
        if let Some(alike) = alike.filter(|it| it.is_data() == fragment.is_data()) {
            if alike.is_data() && alike.position() < fragment.position() {
                fragment.bytes().clone_into(kept);
            }
            return;
        }
    }
    if refused.len() < most.min(BATCH) {
        refused.push(fragment.bytes().to_vec());
    }
}
