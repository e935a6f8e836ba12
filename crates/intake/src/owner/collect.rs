//! From authentic fragments to a verdict on their set.

use std::time::Duration;

use keelway_fragment::{
    Authentic, AuthenticCopy, Copied, Fragment, FragmentBuf, Offer, Paged, PartialSet, Positions,
    SetKey, Shape, SignedSet, Workspace,
};
use keelway_types::{Claim, MAX_SETS_PER_SLOT, Pace, Report, SignatureTag, Tag, Witnessed};

use super::admission::Effect;
use super::evidence::Evidence;
use super::incomplete::{Incomplete, Keep};
use super::relay_marks::indices_of;
use super::sets::{Row, State};
use super::shortcut::Shortcut;
use super::{Owner, RelayFilter, RelaySource, Relayed};
use crate::worker::Receipt;
use crate::{Origin, Outcome};

/// What one step recovers, during which its worker reads no packet: about 0.15 ms, and what the
/// step's own fragments need in 32:32 sets.
const LEAVES_PER_STEP: usize = 256;
const LEAVES_PER_FRAGMENT: usize = 2;
/// The leaves that a packet pays for. Others are recovered at a pace of about half a core.
pub(super) const PRICE: usize = 8;
const LEAF_BYTES: usize = 1200;

/// A set that matches its root, and those of its rebuilt fragments that the node passes on.
pub(crate) struct Rebuilt {
    pub set: SignedSet,
    /// By position.
    to_relay: Vec<(u8, Vec<u8>)>,
}

impl Rebuilt {
    /// For the set that `workspace` has just rebuilt. A worker makes this before it takes the lock.
    pub fn new(set: SignedSet, wanted: Option<&RelayFilter>, workspace: &mut Workspace) -> Self {
        let to_relay = (0..set.coding().shape.total() as u8)
            .filter(|&position| wanted.is_some_and(|wanted| wanted(set.key(), position)))
            .filter_map(|position| Some((position, workspace.fragment(position)?.bytes().to_vec())))
            .collect();
        Self { set, to_relay }
    }
}

/// What it takes to settle the packets that carry one set key and one signature.
pub(crate) enum Standing<'a> {
    /// Nothing.
    Settled(Outcome),
    /// Nothing, for as long as the owner knows their slot. They are duplicates.
    Finished,
    /// This incomplete set has the same signature, so each packet's proof alone decides.
    Known(&'a PartialSet),
    /// A signature check.
    Unverified,
    /// Time or room, which their slot has run out of.
    MustWait,
}

impl Owner {
    /// Only packets that `may_wait` get [`Standing::MustWait`].
    pub(crate) fn standing(
        &self,
        fragment: Fragment<'_>,
        origin: Origin,
        may_wait: bool,
        is_duty: impl Fn() -> bool,
    ) -> Standing<'_> {
        let (key, signature) = (fragment.key(), fragment.signature());
        let set = self.sets.partial(key).filter(|set| set.signature() == signature);
        let effect = match set {
            // Its recovery will rebuild, check and relay all other positions.
            Some(set) if set.is_recoverable() => return Standing::Settled(Outcome::Duplicate),
            Some(_) => Effect::GrowSet,
            None => match self.sets.slots.get(&key.slot).and_then(|it| it.rows.get(key.index)) {
                None if self.is_closed(key.slot) => return Standing::Settled(Outcome::SlotClosed),
                None => Effect::OpenSet,
                Some(row) if row.state == State::Unfinished => {
                    if self.sets.is_incomplete(key) {
                        Effect::ShowRival
                    } else {
                        Effect::OpenSet
                    }
                }
                Some(row) if row.signature == SignatureTag::from(signature).tag() => {
                    return Standing::Finished;
                }
                Some(_) => Effect::ShowRival,
            },
        };
        match set {
            _ if may_wait && self.must_wait(key.slot, effect, is_duty) => Standing::MustWait,
            _ if effect == Effect::OpenSet && self.turns_away(key, origin) => {
                Standing::Settled(Outcome::TurnedAway)
            }
            Some(set) => Standing::Known(set),
            None => Standing::Unverified,
        }
    }

    /// Half of an honest slot's packets come after their sets are recovered. If only the others paid
    /// for relaying, room and turns, a liar who sends just k of each set would be cheaper.
    pub(crate) fn note_duplicates(&self, slot: u64, count: usize) {
        self.reports.queue.note_duplicates(slot, count);
        self.recoverable.note_duplicates(slot, count);
        if let Some(slot) = self.relay_filter.as_ref().and_then(|_| self.sets.slots.get(&slot)) {
            slot.packets_since_relay.update(|packets| packets + count);
        }
    }

    /// Notes that a set has k positions, so that its other m may come as duplicates.
    pub(super) fn note_enough(&mut self, slot: u64, shape: Shape) {
        self.reports.queue.note_spare(slot, shape.m.into());
        self.recoverable.note_spare(slot, shape.m.into());
    }

    /// Whether an incomplete set has the fragment's key and signature.
    pub(crate) fn is_collecting(&self, fragment: Fragment<'_>) -> bool {
        self.sets.partial(fragment.key()).is_some_and(|set| set.signature() == fragment.signature())
    }

    /// Whether a set has k positions, and only waits for its turn to be recovered.
    pub fn awaits_recovery(&self, key: SetKey) -> bool {
        self.sets.partial(key).is_some_and(PartialSet::is_recoverable)
    }

    /// Whether a slot takes no new set. The sequencer closes it at the first one past the limit.
    pub(super) fn is_closed(&self, slot: u64) -> bool {
        match self.sets.slots.get(&slot) {
            Some(slot) => slot.rows.len() > MAX_SETS_PER_SLOT,
            None => self.closed.contains(slot),
        }
    }

    /// Whether a fragment that can't wait may not open its set. Those from the network have waited for room.
    pub(super) fn turns_away(&self, key: SetKey, origin: Origin) -> bool {
        // Repair brings whole sets, unless a peer lies.
        !self.sets.may_open(key, origin)
            || (origin == Origin::Repair && self.holds_unpaid(key.slot))
    }

    /// Takes a fragment that had [`Standing::Known`], with its copy.
    pub(crate) fn take_known(
        &mut self,
        fragment: Fragment<'_>,
        copy: Copied,
        receipt: Receipt,
        now: Duration,
    ) -> Outcome {
        match self.sets.incomplete(fragment.key()) {
            Some(set) if !set.partial.is_recoverable() => {
                let offer = set.partial.offer(copy);
                self.settle_offer(fragment, receipt, offer, now)
            }
            Some(_) => Outcome::Duplicate,
            None => match self.sets.row(fragment.key()) {
                Some(row) if row.state != State::Unfinished => Outcome::Duplicate,
                // Another worker has dropped the set meanwhile.
                Some(_) => Outcome::TurnedAway,
                None => Outcome::SlotClosed,
            },
        }
    }

    pub(crate) fn take_authentic(
        &mut self,
        (authentic, copy): (Authentic, AuthenticCopy),
        receipt: Receipt,
        now: Duration,
    ) -> Outcome {
        match self.offer_authentic(authentic, copy, receipt, now) {
            Ok(offer) => self.settle_offer(authentic.fragment(), receipt, offer, now),
            Err(outcome) => outcome,
        }
    }

    fn offer_authentic(
        &mut self,
        authentic: Authentic<'_>,
        copy: AuthenticCopy,
        receipt @ Receipt { origin, .. }: Receipt,
        now: Duration,
    ) -> Result<Offer, Outcome> {
        let (key, root) = (authentic.fragment().key(), authentic.root());
        if let Some(set) = self.sets.incomplete(key).filter(|set| set.partial.root() == root) {
            let has_enough = set.partial.is_recoverable();
            return Ok(if has_enough { Offer::Duplicate } else { set.partial.add(copy) });
        }
        let is_closed = self.is_closed(key.slot);
        match self.sets.row(key) {
            None if is_closed => return Err(Outcome::SlotClosed),
            Some(row) if row.root != Tag::of(root) => {
                let state = row.state;
                if !std::mem::replace(&mut row.rival_reported, true) {
                    self.report_rival(authentic, state);
                }
                return Err(Outcome::Conflicting);
            }
            Some(row) if row.state != State::Unfinished => return Ok(Offer::Duplicate),
            _ => {}
        }
        if self.is_unloaded(key.slot) {
            self.report_in_unloaded_slot(authentic);
            return Ok(Offer::Duplicate);
        }
        if self.turns_away(key, origin) || self.sets.is_incomplete(key) {
            return Err(Outcome::TurnedAway);
        }
        self.sets.open(copy, now);
        self.note_duty_opening(authentic.fragment(), receipt);
        Ok(Offer::Added)
    }

    pub(super) fn is_unloaded(&self, slot: u64) -> bool {
        self.sets.slots.get(&slot).is_some_and(|slot| slot.is_unloaded)
    }

    /// The fragment is a repeat or shows a conflict. Only the sequencer can find out which, so no set is opened.
    fn report_in_unloaded_slot(&mut self, authentic: Authentic<'_>) {
        let claim = Claim::of_fragment(authentic.fragment(), *authentic.root());
        let (root, signature) = (Tag::of(&claim.root), claim.signature.tag());
        let row = Row { root, signature, state: State::Finished, rival_reported: false };
        self.sets.slots.entry(claim.key.slot).or_default().rows.insert(claim.key.index, row);
        let facts = Witnessed { claim, witnesses: vec![authentic.fragment().to_buf()] };
        self.verdicts.push(Report::Claim { facts, held: Positions::default() });
    }

    fn report_rival(&mut self, rival: Authentic<'_>, state: State) {
        let fragment = rival.fragment();
        let claim = Claim::of_fragment(fragment, *rival.root());
        self.forward_evidence(fragment, Evidence::Rival);
        let facts = Witnessed { claim, witnesses: vec![fragment.to_buf()] };
        self.queue_rival(claim.key, state, Report::Claim { facts, held: Positions::default() });
    }

    /// The sequencer must first hear of the version that the owner keeps, which is in this `state`.
    pub(super) fn queue_rival(&mut self, key: SetKey, state: State, report: Report) {
        let kept = self.sets.incomplete(key).and_then(|set| set.new_claim());
        self.claims.extend(kept.map(Into::into));
        match state {
            State::Recovering => self.rivals_of_recovering.push((key, report)),
            State::Unfinished | State::Finished => self.verdicts.push(report),
        }
    }

    fn settle_offer(
        &mut self,
        fragment: Fragment<'_>,
        receipt: Receipt,
        offer: Offer,
        now: Duration,
    ) -> Outcome {
        if receipt.origin == Origin::Host {
            self.sets.keep(fragment.key(), Keep::ForHost);
        }
        match offer {
            Offer::Added => {
                self.note_growth(fragment.key(), receipt.origin, now);
                self.note_accepted(fragment.key(), [(fragment, receipt)]);
                Outcome::Accepted
            }
            Offer::Duplicate => Outcome::Duplicate,
            Offer::NotProven => Outcome::BadProof,
            Offer::Inconsistent(proof) => {
                let set = self.sets.take(fragment.key(), State::Finished).expect("it was offered");
                if !set.is_reopened {
                    self.forward_evidence(fragment, Evidence::Inconsistent);
                }
                self.verdicts.push(Report::Failed { facts: set.facts(), proof });
                Outcome::Conflicting
            }
        }
    }

    /// Notes that a set has stored one more fragment.
    fn note_growth(&mut self, key: SetKey, origin: Origin, now: Duration) {
        let set = self.sets.incomplete(key).expect("a fragment was added to it");
        set.last_added = set.last_added.max(now);
        if set.needs_timer_or_place() && !std::mem::replace(&mut set.touched, true) {
            self.touched.push(key);
        }
        let is_recoverable = set.partial.is_recoverable();
        self.sets.recharge(key);
        if is_recoverable {
            self.sets.keep(key, Keep::UntilRecovered);
            let leaves = self.queue_if_recoverable(key);
            // The host and repair bring no more than the workers take, so they need no pace.
            self.recoverable.credit(key.slot, if origin.is_network() { 0 } else { leaves / PRICE });
            // The host may stop the node as soon as it has its answer.
            self.leaves_earned += leaves * usize::from(origin == Origin::Host);
        }
    }

    /// Credits an incomplete set's slot with its new authentic fragments, and offers them to the relay.
    pub(super) fn note_accepted<'a>(
        &mut self,
        key: SetKey,
        fragments: impl IntoIterator<Item = (Fragment<'a>, Receipt)>,
    ) {
        let (mut count, mut repaired, mut received_unix) = (0, 0, Duration::ZERO);
        for (fragment, receipt) in fragments {
            count += 1;
            repaired += u8::from(receipt.origin == Origin::Repair);
            received_unix = received_unix.max(receipt.received_unix);
            self.relay_arrived(fragment, receipt);
        }
        let set = self.sets.incomplete(key).expect("the fragments are its own");
        set.repaired += repaired;
        set.received_unix = set.received_unix.max(received_unix);
        match self.accepted.last_mut() {
            Some((slot, packets)) if *slot == key.slot => *packets += count,
            _ => self.accepted.push((key.slot, count)),
        }
        self.leaves_earned += count * LEAVES_PER_FRAGMENT;
    }

    #[inline]
    fn relay_arrived(&mut self, fragment: Fragment<'_>, receipt: Receipt) {
        let (key, position) = (fragment.key(), fragment.position());
        if let Some(wanted) = &self.relay_filter
            && let Some(slot) = self.sets.slots.get_mut(&key.slot)
        {
            slot.packets_since_relay.update(|packets| packets + 1);
            let Receipt { origin, permit, .. } = receipt;
            if !slot.marks.mark(fragment.is_data(), fragment.index()) {
                if self.sets.incomplete(key).is_some_and(|set| !set.is_reopened) {
                    self.forward_evidence(fragment, Evidence::Overlapping);
                }
            } else if permit.is_some() || wanted(key, position) {
                let (bytes, source) = (fragment.bytes().to_vec(), RelaySource::Arrived(origin));
                let packets = slot.packets_since_relay.take();
                self.relayed.push(Relayed { key, position, bytes, source, permit, packets });
            }
        }
    }

    /// Has a set with k positions wait for its turn, unless a worker is on it. Returns its cost in leaves.
    pub(super) fn queue_if_recoverable(&mut self, key: SetKey) -> usize {
        let set = self.sets.incomplete(key).filter(|set| set.shortcut != Shortcut::Running);
        let partial = set.map(|set| &set.partial).filter(|partial| partial.is_recoverable());
        let Some(coding) = partial.and_then(|partial| partial.coding()) else { return 0 };
        let leaves = coding.shape.total();
        self.recoverable.push(key.slot, leaves, key.index);
        self.note_enough(key.slot, coding.shape);
        // Charge for a set that has to wait. Otherwise its slot would look cheap, and get more room, just
        // because its sets are not being logged.
        if !self.reports.has_room(key.slot, self.coming_bytes) {
            self.reports.charge_for_waiting(key.slot, coding.shape.capacity(false));
        }
        leaves
    }

    /// A replay, which refuses no set, has no pace either.
    pub(super) fn is_paced(&self, slot: u64) -> bool {
        self.recoverable.cost_per_packet(slot) > PRICE as f32 && !self.sets.least_life.is_zero()
    }

    /// When the next recovery is due, and its slot.
    pub(super) fn next_recovery(
        &self,
        coming_bytes: usize,
        now: Duration,
    ) -> Option<(Duration, u64)> {
        let paced = self.recovery_pace.due(Pace::SPARE_BURST);
        self.recoverable.next_due(now, |slot| {
            let due = if self.is_paced(slot) { paced } else { Duration::ZERO };
            self.reports.has_room(slot, coming_bytes).then_some(due)
        })
    }

    /// Hands out the sets whose turn it is. Each must come back to [`Owner::finish_recovery`].
    pub(crate) fn take_recoverable(&mut self, now: Duration) -> Vec<Paged<Incomplete>> {
        let mut leaves_left = LEAVES_PER_STEP + std::mem::take(&mut self.leaves_earned);
        let mut sets = Vec::new();
        while leaves_left > 0
            && let Some((_, slot)) =
                self.next_recovery(self.coming_bytes, now).filter(|it| it.0 <= now)
            && let Some((leaves, index)) = self.recoverable.pop_of(slot)
        {
            let key = SetKey { slot, index };
            self.recoverable.note_turn(slot, leaves);
            self.recovery_pace.charge(usize::from(self.is_paced(slot)) * leaves * LEAF_BYTES, now);
            // It may have been dropped and opened again since.
            if self.sets.partial(key).is_some_and(PartialSet::is_recoverable) {
                sets.push(self.take_to_recover(key));
            }
            leaves_left = leaves_left.saturating_sub(leaves);
        }
        sets
    }

    pub(super) fn take_to_recover(&mut self, key: SetKey) -> Paged<Incomplete> {
        let set = self.sets.take(key, State::Recovering).expect("it is incomplete");
        self.coming_bytes += set.partial.heap_bytes();
        self.sets.count_with_workers(key.slot, 1);
        set
    }

    /// Takes the verdict on a set.
    pub(crate) fn finish_recovery(
        &mut self,
        set: &Incomplete,
        verdict: Result<Rebuilt, Vec<FragmentBuf>>,
    ) {
        let key = set.partial.key();
        self.counters.recoveries += 1;
        self.sets.count_with_workers(key.slot, -1);
        if let Some(row) = self.sets.row(key) {
            row.state = State::Finished;
        }
        let Incomplete { repaired, received_unix, .. } = *set;
        keelway_stamps::recovered(key.slot, key.index);
        let report = match verdict {
            Ok(Rebuilt { set, to_relay }) => {
                self.relay_rebuilt(&set, to_relay, repaired > 0);
                Report::Recovered { set, repaired, received_unix }
            }
            Err(proof) => Report::Failed { facts: set.facts(), proof },
        };
        let rivals = self.rivals_of_recovering.extract_if(.., |(of, _)| *of == key);
        self.verdicts.extend([report].into_iter().chain(rivals.map(|(_, rival)| rival)));
    }

    fn relay_rebuilt(&mut self, whole: &SignedSet, to_relay: Vec<(u8, Vec<u8>)>, repaired: bool) {
        let key = whole.key();
        if self.relay_filter.is_some()
            && let Some(slot) = self.sets.slots.get_mut(&key.slot)
        {
            let (source, mut to_relay) =
                (RelaySource::Recovered { repaired }, to_relay.into_iter().peekable());
            for (position, (is_data, index)) in (0..).zip(indices_of(whole)) {
                let wanted = to_relay.next_if(|(next, _)| *next == position);
                if slot.marks.mark(is_data, index)
                    && let Some((_, bytes)) = wanted
                {
                    let (packets, permit) = (slot.packets_since_relay.take(), None);
                    self.relayed.push(Relayed { key, position, bytes, source, permit, packets });
                }
            }
        }
    }
}
