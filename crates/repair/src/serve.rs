//! Answers peers' requests from the log, and says how fast each peer may ask.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use keelway_fragment::{Positions, Root, WholeSet};
use keelway_types::{ConflictKind, LeakyBucket, SlotSet};

use keelway_peers::{
    Answer, Holding, MAX_ANSWER_RANGES, MAX_OFFERED_SLOTS, MAX_REPLY_FRAGMENTS, PackedPoll, Proof,
    Request,
};

/// A node's durable records. What is trimmed is left out.
pub trait Store {
    /// The slots among `slots` of which something is held, in order. Must not wait for the disk.
    fn holdings(&self, slots: Range<u64>) -> Vec<(u64, Holding)>;
    /// The slot of the newest complete block, and of the newest conflict if that is later. Must not
    /// wait for the disk.
    fn newest_slots(&self) -> Vec<u64>;
    /// Each seat's newest block, however old, once that is known. Must not wait for the disk.
    fn heads(&self) -> Option<Vec<(u64, Root)>> {
        None
    }
    /// One of the [proofs that polls no longer cover](crate::View::late_proofs), chosen by a random
    /// `draw`. Must not wait for the disk.
    fn late_proof(&self, _draw: u64) -> Option<(u64, ConflictKind)> {
        None
    }
    /// The [`Answer::Blocks`] for these slots.
    fn blocks(&self, slots: &[Range<u64>]) -> Answer;
    /// The sets behind [`Holding::ranges`] that meet `indices`, in order.
    fn sets(&self, slot: u64, indices: Range<u32>) -> Vec<WholeSet>;
    /// The set of any version with this root and those before it, last first, until they cover
    /// `indices` indices. `None` if the first can't be read.
    fn chain(&self, slot: u64, root: &Root, indices: u32) -> Option<Vec<WholeSet>>;
    /// The slot's proofs, one of each kind. `None` if they can't be read.
    fn proofs(&self, slot: u64) -> Option<Vec<Proof>>;
    /// The [`Answer::FarLinks`] for parents from this slot on.
    fn far_links(&self, _first_slot: u64) -> Answer {
        Answer::FarLinks(Vec::new())
    }
}

/// The answer of a node that is ready. The caller feeds a [`Request::TakeProof`] to its owners.
pub fn answer(request: &Request, store: &(impl Store + ?Sized)) -> Answer {
    match request {
        Request::Holdings { first_slot, salt, fingerprints } => {
            let slots = *first_slot..first_slot.saturating_add(fingerprints.len() as u64);
            let mut holdings =
                differing(store.holdings(slots.clone()), *first_slot, *salt, fingerprints);
            for newest in store.newest_slots().into_iter().filter(|it| !slots.contains(it)) {
                holdings.extend(store.holdings(newest..newest + 1));
            }
            if let Some((slot, kind)) = store.late_proof(*salt).filter(|it| it.0 < slots.start)
                && holdings.iter().all(|(named, _)| *named != slot)
            {
                holdings
                    .push((slot, Holding { proof_kinds: 1 << kind as u8, ..Holding::default() }));
            }
            offer(holdings, *salt)
        }
        Request::Sets { slot, indices, held } => {
            join_sets(rebuild_sets(store, *slot, indices.clone(), held))
        }
        Request::Images { slot, indices } => {
            Answer::Chain(store.sets(*slot, indices.clone()).iter().map(WholeSet::image).collect())
        }
        Request::ManyImages { parts } => {
            let images = parts.iter().flat_map(|(slot, indices)| {
                let fits =
                    |set: &WholeSet| indices.start <= set.key().index && set.end() <= indices.end;
                let sets = store.sets(*slot, indices.clone()).into_iter();
                sets.map(move |set| fits(&set).then(|| set.image()))
            });
            Answer::Chain(images.map_while(|image| image).collect())
        }
        Request::FarLinks { first_slot } => store.far_links(*first_slot),
        Request::Proofs { slot, kinds } => {
            let Some(mut proofs) = store.proofs(*slot) else { return Answer::Unknown };
            proofs.retain(|proof| kinds >> proof.kind & 1 == 1);
            Answer::Proofs(proofs)
        }
        Request::Chain { slot, root, indices } => {
            let Some(sets) = store.chain(*slot, root, *indices) else { return Answer::Unknown };
            Answer::Chain(sets.iter().map(WholeSet::image).collect())
        }
        Request::TakeProof(_) => Answer::Taken,
        Request::Blocks { slots } => store.blocks(slots),
    }
}

/// Makes the answer to a poll into an [`Answer::List`], if the store knows its heads.
pub fn into_list(answer: Answer, store: &(impl Store + ?Sized), is_ready: bool) -> Answer {
    let Answer::Holdings(held) = answer else { return answer };
    match store.heads() {
        Some(heads) => Answer::List { held, heads, is_ready },
        None => Answer::Holdings(held),
    }
}

/// Whether a starter answers a member's request from its log. History would take a list of old blocks to deny
/// the others, while repair asks again by itself.
pub fn starter_answers(request: &Request, is_transfer: bool) -> bool {
    match request {
        Request::Blocks { .. } => !is_transfer,
        Request::FarLinks { .. } | Request::TakeProof(_) => false,
        _ => true,
    }
}

/// What a starter makes of such an [`answer`]. What it lacks, it may be about to get.
pub fn without_denial(answer: Answer) -> Answer {
    match &answer {
        Answer::Chain(sets) | Answer::Fragments(sets) if sets.is_empty() => Answer::CatchingUp,
        Answer::Proofs(proofs) if proofs.is_empty() => Answer::CatchingUp,
        _ => answer,
    }
}

/// A starter's answer to anything else, and to askers that can't be given its list. It offers only what a poll lacks
/// of the blocks that its own host has submitted, since no other node may have those. Must not wait for the disk.
pub fn answer_unready(
    request: &Request,
    store: &(impl Store + ?Sized),
    has_led: impl Fn(u64) -> bool,
) -> Answer {
    let Request::Holdings { first_slot, salt, fingerprints } = request else {
        return Answer::CatchingUp;
    };
    // The asker has every block of a longer run.
    let single = PackedPoll::runs(fingerprints).filter(|(run, _)| run.len() == 1);
    let single = single.filter_map(|(run, _)| first_slot.checked_add(run.start as u64));
    let led = SlotSet::from_iter(single.filter(|&slot| slot < u64::MAX && has_led(slot)));
    let held = led.within(0..u64::MAX).flat_map(|slots| store.holdings(slots));
    let own = differing(held, *first_slot, *salt, fingerprints);
    if own.is_empty() { Answer::CatchingUp } else { offer(own, *salt) }
}

/// What is `held` of the poll's runs in which the asker holds something else.
fn differing(
    held: impl IntoIterator<Item = (u64, Holding)>,
    first_slot: u64,
    salt: u64,
    fingerprints: &[u32],
) -> Vec<(u64, Holding)> {
    let (mut held, mut differing) = (held.into_iter().peekable(), Vec::new());
    for (run, theirs) in PackedPoll::runs(fingerprints) {
        let (before, end) = (differing.len(), first_slot.saturating_add(run.end as u64));
        differing.extend(std::iter::from_fn(|| held.next_if(|(slot, _)| *slot < end)));
        // An asker that holds nothing differs from anything, so that needs no hash.
        let own = differing[before..].iter().map(|(_, held)| held.fingerprint(salt));
        if theirs != 0 && PackedPoll::matches(own, theirs) {
            differing.truncate(before);
        }
    }
    differing.truncate(MAX_OFFERED_SLOTS);
    differing
}

fn offer(mut holdings: Vec<(u64, Holding)>, salt: u64) -> Answer {
    holdings.iter_mut().for_each(|(_, held)| *held = std::mem::take(held).into_offer());
    share_ranges(&mut holdings, salt);
    Answer::Holdings(holdings)
}

/// Cuts an answer to size, so that slots full of holes can't crowd out the others. A slot that
/// loses ranges keeps other ones at each poll.
fn share_ranges(holdings: &mut [(u64, Holding)], salt: u64) {
    if holdings.iter().map(|(_, held)| held.ranges.len()).sum::<usize>() <= MAX_ANSWER_RANGES {
        return;
    }
    let mut fewest_first: Vec<_> = holdings.iter_mut().map(|(_, held)| held).collect();
    fewest_first.sort_by_key(|held| held.ranges.len());
    let mut left = MAX_ANSWER_RANGES;
    for (slots_left, held) in (1..=fewest_first.len()).rev().zip(fewest_first) {
        // Every slot keeps a range, even in a poll of more slots than the limit.
        let share = (left / slots_left).max(1);
        left = left.saturating_sub(share.min(held.ranges.len()));
        if share < held.ranges.len() {
            let first = salt as usize % held.ranges.len().div_ceil(share) * share;
            held.ranges = held.ranges.iter().skip(first).take(share).cloned().collect();
            held.id = None;
        }
    }
}

/// For each set that meets `indices`: its index, and the fragments that complete it.
pub(crate) fn rebuild_sets(
    store: &(impl Store + ?Sized),
    slot: u64,
    indices: Range<u32>,
    held: &[(u32, Positions)],
) -> Vec<(u32, Vec<Bytes>)> {
    let rebuild = |set: &WholeSet| {
        let held = held.iter().find(|(index, _)| *index == set.key().index);
        (set.key().index, completing(set, held.map(|held| held.1).unwrap_or_default()))
    };
    store.sets(slot, indices).iter().map(rebuild).collect()
}

/// One answer from [`rebuild_sets`] of neighbouring ranges, which may share a set.
pub(crate) fn join_sets(mut sets: Vec<(u32, Vec<Bytes>)>) -> Answer {
    sets.dedup_by_key(|(index, _)| *index);
    let fragments = sets.into_iter().flat_map(|(_, fragments)| fragments);
    Answer::Fragments(fragments.take(MAX_REPLY_FRAGMENTS).collect())
}

/// The fewest fragments that bring `held` to k positions. One is parity, so that the asker need not
/// search for the shape; the rest are data, so that it has little to decode.
pub fn completing(set: &WholeSet, held: Positions) -> Vec<Bytes> {
    let shape = set.coding().shape;
    let wanted = usize::from(shape.k).saturating_sub(held.len()).max(1);
    let lacks = |position: &u8| !held.contains(*position);
    let mut parity = (shape.k..shape.k + shape.m).filter(lacks);
    let positions = parity.next().into_iter().chain((0..shape.k).filter(lacks)).chain(parity);
    let chosen: Positions = positions.take(wanted).collect();
    let fragments = (0..).zip(set.fragments()).filter(|(position, _)| chosen.contains(*position));
    fragments.map(|(_, fragment)| Bytes::from_owner(fragment)).collect()
}

/// One peer's rate limit, as time: each answer uses some up, and the peer waits once it is ahead.
#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimit {
    all: LeakyBucket,
    /// One answer of a transfer can take seconds of a low rate, and repair must not wait for that.
    repair: LeakyBucket,
    /// Until then the peer counts as running transfers.
    transfers_until: Duration,
    seats: u64,
}

impl RateLimit {
    /// How far ahead a peer may get.
    const BURST: Duration = Duration::from_millis(200);
    /// Only transfers are held to the node's spare upload. So live repair gets a tenth of a high rate, or this.
    const LIVE_BYTES_PER_S: u64 = 100 << 20;
    /// While a peer runs transfers, its polls, surveys and live repair leave them one part in so many of its rate.
    const LEAST_SHARE_ONE_IN: u32 = 4;
    /// It runs transfers for this long after its last one is paid for.
    const TRANSFERS_LAST: Duration = Duration::from_secs(1);
    /// A node whose sockets are backed up charges this many times as much for its time on an answer.
    pub const BACKED_UP_COST: u32 = 4;

    /// Polls are priced by their rounds. By slots, those of a chain with many seats would leave transfers no time.
    pub fn set_seats(&mut self, seats: u64) {
        self.seats = seats;
    }

    /// When the peer's next request may be served. Transfers get what the other requests leave.
    pub fn opens_at(&self, is_transfer: bool) -> Duration {
        if is_transfer { self.all.due(Self::BURST / 2) } else { self.repair.due(Self::BURST) }
    }

    /// Whether it is as good as new, and can be forgotten.
    pub fn is_paid(&self, now: Duration) -> bool {
        self.all.debt(now).is_zero() && self.repair.debt(now).is_zero()
    }

    /// Charges for `request`, whose answer took `bytes`, and a worker for the time `work`.
    pub fn charge(
        &mut self,
        (request, is_transfer): (&Request, bool),
        bytes: usize,
        work: Duration,
        bytes_per_s: u64,
        now: Duration,
    ) {
        // Small answers are not free: a poll of the default window takes 20 ms, and of one round 3.
        let least = match request {
            Request::Holdings { fingerprints, .. } => {
                let rounds = (fingerprints.len() as u64).div_ceil(self.seats.max(1));
                Duration::from_micros(
                    3000 + 100 * rounds.min(170) + 10 * rounds.saturating_sub(170),
                )
            }
            // A follower's ancestors take a list for each 64 blocks.
            Request::Blocks { .. } if is_transfer => Duration::from_millis(2),
            Request::Blocks { .. } => Duration::from_millis(20),
            // Each fragment may be forged, and cost a signature check. Each seat may need a proof in every round.
            Request::TakeProof(proof) => {
                Duration::from_millis(20 / self.seats.max(1) + proof.fragments.len() as u64)
            }
            Request::Images { .. } => Duration::from_micros(125),
            _ => Duration::from_millis(1),
        };
        let live_bytes_per_s = bytes_per_s.min(Self::LIVE_BYTES_PER_S.max(bytes_per_s / 10));
        let bytes_per_s = if is_transfer { bytes_per_s } else { live_bytes_per_s };
        let by_size = Duration::from_secs_f64(bytes as f64 / bytes_per_s.max(1) as f64);
        let cost = least.max(by_size).max(work);
        self.all.charge(cost, now);
        if is_transfer {
            self.transfers_until = self.all.due(Duration::ZERO) + Self::TRANSFERS_LAST;
        } else if now < self.transfers_until {
            self.repair.charge(cost + cost / (Self::LEAST_SHARE_ONE_IN - 1), now);
        } else {
            self.repair.charge(cost, now);
        }
    }
}
