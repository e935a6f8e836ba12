//! What each slot's incomplete sets hold, as of the last gathering, and the bound on their memory.
//!
//! When memory is short, the oldest incomplete set goes. A leader who opens sets fast enough could
//! make every set die young in that way. So while even the oldest is young, a slot that holds more
//! than its part has its packets put aside. That part is the average, or goes by its recent packets.
//!
//! A set with k positions only waits for its turn, and is not dropped. So a slot's packets are put
//! aside before its waiting sets take the others' memory.
//!
//! The host's sets are not dropped either. They come off the pool first, and the rules above share the rest.
//!
//! Where several slots have one [payer](Payers), these rules go by what they hold together.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use foldhash::HashMap;
use keelway_fragment::{FRAGMENT_CELL_BYTES, Paged, SetKey};
use keelway_types::{MOST_REMNANTS_PER_SLOT, Payer, Payers};

use super::account::{DROP, OPENING};
use super::host::Submitted;
use super::relay_marks::Marks;
use super::relaying::RecentPackets;
use crate::Origin;
use crate::shard::{
    Age, INCOMPLETE_OVERHEAD_BYTES, Incomplete, Keep, MOST_OPENINGS, SHARDS, SlotChange,
    SlotCounts, Summary,
};

/// Full load delays packets by up to 100 ms.
const LEAST_LIFE: Duration = Duration::from_millis(150);
/// Slots that are over their share must leave sets this long to live, which leaves the others some memory.
const SAFE_LIFE: Duration = Duration::from_millis(175);
/// While sets live this long, half of their memory still leaves each over twice the least life.
const LONG_LIFE: Duration = Duration::from_millis(750);
/// In a flood of new sets, a slot opens more only if it holds no more than this for each recent packet. A
/// set with one fragment takes more, and one with two takes less.
const BYTES_PER_PACKET: usize = 1920;
/// A third of a window's slots can't fill the last eighth of the limit if each holds only this part of it.
const FEW_ONE_IN: u64 = 640;

/// As many sets as a batch can open.
const SETS_PER_BATCH: usize = 256;

#[derive(Default)]
pub(crate) struct Slot {
    /// The key that signed all of its sets. `None` for a restored slot whose leader is not known yet.
    pub signer: Option<keelway_fragment::PublicKey>,
    pub counts: Arc<SlotCounts>,
    pub marks: Marks,
    /// Duplicates included. Workers count those while they look at its sets.
    pub packets_since_relay: RecentPackets,
    pub(super) held: Held,
    /// About when its last new fragment came.
    pub(super) last_accepted: Duration,
    /// How many of its openings ended in a drop that has logged evidence, or may yet.
    pub(super) remnants: usize,
}

/// Incomplete sets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Held {
    pub sets: usize,
    pub bytes: usize,
    /// The part of those in sets that have k positions.
    pub waiting_bytes: usize,
}

impl Held {
    pub fn add(&mut self, [sets, bytes, waiting_bytes]: [isize; 3]) {
        self.sets = self.sets.strict_add_signed(sets);
        self.bytes = self.bytes.strict_add_signed(bytes);
        self.waiting_bytes = self.waiting_bytes.strict_add_signed(waiting_bytes);
    }

    pub fn as_change(self) -> [isize; 3] {
        [self.sets, self.bytes, self.waiting_bytes].map(usize::cast_signed)
    }
}

/// What one payer's slots have lately cost.
#[derive(Default)]
pub(super) struct Spending {
    /// One of those slots.
    pub slot: u64,
    /// See [`Account`](super::account::Account).
    pub recent_cost: usize,
    /// The sets that relay duty has opened while the slot was out of time. It fades as the cost does.
    pub recent_duty_openings: usize,
    pub last_opened: Duration,
}

/// The rest of the limit is kept for slots that are within their share.
fn short_from(limit_bytes: usize) -> usize {
    limit_bytes / 8 * 7
}

#[derive(Default)]
pub(crate) struct Sets {
    pub slots: HashMap<u64, Slot>,
    pub(super) payers: Payers,
    /// The payers that have an incomplete set.
    pub(super) holders: HashMap<Payer, Held>,
    /// Of what those hold, while the memory [is crowded](Self::is_crowded).
    median_bytes: Option<usize>,
    /// The payers with a recent cost.
    pub(super) spenders: HashMap<Payer, Spending>,
    /// How often those costs have been halved.
    pub(super) halvings: u32,
    /// For each slot that has any, the recoveries and searches that workers have taken and not yet finished.
    pub(super) with_workers: HashMap<u64, usize>,
    /// A replay refuses no set and has no pace. When memory is short, it drops the oldest set, however young.
    pub is_replay: bool,
    pub(super) summaries: [Summary; SHARDS],
    /// By [`Keep`].
    pub(super) bytes: [usize; 3],
    /// The sets of closed slots. Freeing a whole slot's at once would hold up packets for 20 ms.
    pub forgotten: Vec<Paged<Incomplete>>,
    pub(super) submitted: Submitted,
    /// When the last batch ended.
    pub batch_ended: Duration,
    /// How long that batch had waited in the sockets.
    pub socket_delay: Duration,
    pub opened: u64,
    /// What the reports leave of the pool.
    pub limit_bytes: usize,
    /// The part of that which is idle cells in pages that a few fragments keep. Young sets can use
    /// those cells, so only old sets are dropped to get the pages back.
    pub pinned_bytes: usize,
}

impl Sets {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, ..Self::default() }
    }

    /// Moves what the slots hold to their new payers. What the old ones have cost just fades.
    pub(super) fn set_payers(&mut self, payers: Payers) {
        if !std::mem::replace(&mut self.payers, payers).agrees_with(&self.payers) {
            self.holders.clear();
            for (&number, slot) in self.slots.iter().filter(|(_, it)| it.held.bytes > 0) {
                self.holders.entry(self.payers.of(number)).or_default().add(slot.held.as_change());
            }
        }
    }

    /// What the slot's payer holds.
    pub(super) fn held_with(&self, slot: u64) -> Held {
        self.holders.get(&self.payers.of(slot)).copied().unwrap_or_default()
    }

    pub(super) fn spending_with(&self, slot: u64) -> Option<&Spending> {
        self.spenders.get(&self.payers.of(slot))
    }

    pub fn bytes(&self) -> usize {
        self.bytes.iter().sum()
    }

    /// The part of those in sets that have k positions.
    pub fn waiting_bytes(&self) -> usize {
        self.bytes[Keep::UntilRecovered as usize]
    }

    /// The part of those in the host's sets.
    pub fn hosts_bytes(&self) -> usize {
        self.bytes[Keep::ForHost as usize]
    }

    pub fn stale_bytes(&self) -> usize {
        let lives_long = self.has_set_of_age(LONG_LIFE, self.batch_ended);
        usize::from(lives_long) * self.bytes[Keep::WhileYoung as usize] / 2
    }

    /// The bytes of all others, and what the host's sets leave them of `limit_bytes`.
    fn others_within(&self, limit_bytes: usize) -> (usize, usize) {
        (self.bytes() - self.hosts_bytes(), limit_bytes.saturating_sub(self.hosts_bytes()))
    }

    pub fn unpinned_bytes(&self) -> usize {
        self.limit_bytes.saturating_sub(self.pinned_bytes)
    }

    /// Counts a recovery or a search that a worker takes (1) or finishes (-1), unless its slot has closed.
    pub fn count_with_workers(&mut self, slot: u64, change: isize) {
        if change != 0 && self.slots.contains_key(&slot) {
            let count = self.with_workers.remove(&slot).unwrap_or(0).saturating_add_signed(change);
            self.with_workers.extend((count > 0).then_some((slot, count)));
        }
    }

    pub fn apply(&mut self, change: &SlotChange) {
        self.opened += change.openings as u64;
        self.count_with_workers(change.slot, change.with_workers);
        // A slot is forgotten only once its sets have gone, but a worker may finish one later.
        let Some(slot) = self.slots.get_mut(&change.slot) else { return };
        if change.accepted > 0 {
            slot.last_accepted = self.batch_ended.max(change.last_opened);
        }
        let waiting = change.bytes[Keep::UntilRecovered as usize];
        let more = [change.incomplete_sets, change.bytes.iter().sum(), waiting];
        if more != [0; 3] {
            let payer = self.payers.of(change.slot);
            let mut held = self.holders.remove(&payer).unwrap_or_default();
            [&mut slot.held, &mut held].into_iter().for_each(|it| it.add(more));
            self.holders.extend((held.bytes > 0).then_some((payer, held)));
        }
        for (sum, more) in self.bytes.iter_mut().zip(change.bytes) {
            *sum = sum.strict_add_signed(more);
        }
        if change.openings > 0 {
            let spending = self.add_cost(change.slot, change.openings * OPENING);
            spending.last_opened = spending.last_opened.max(change.last_opened);
            spending.recent_duty_openings += change.duty_openings;
        }
    }

    /// Whether young sets nearly fill the memory. Otherwise the end of the batch makes room by dropping old ones.
    pub fn is_short(&self) -> bool {
        let (others, limit) = self.others_within(self.limit_bytes);
        others > short_from(limit) && self.are_all_under(LEAST_LIFE)
    }

    /// Whether the sets take so little that no slot can lack room for their sake.
    pub fn is_roomy(&self) -> bool {
        let (others, limit) = self.others_within(self.limit_bytes);
        others < limit / 2 && self.waiting_bytes() < limit / 16
    }

    /// Whether young sets will soon fill the memory.
    pub fn is_crowded(&self) -> bool {
        let (others, limit) = self.others_within(self.limit_bytes);
        others > limit / 8 * 5 && self.are_all_under(SAFE_LIFE)
    }

    /// The monotonic time at which the oldest set's age ends [`Sets::is_crowded`].
    pub fn crowded_until(&self) -> Option<Duration> {
        let ((opened, _), _) = self.oldest(Keep::WhileYoung as usize)?;
        self.is_crowded().then_some(opened + SAFE_LIFE + self.socket_delay)
    }

    /// A replay refuses no set, so none is too young for it.
    fn are_all_under(&self, age: Duration) -> bool {
        !self.is_replay && !self.has_set_of_age(age, self.batch_ended)
    }

    /// Whether a slot holds as much as the average one, and as its recent `packets` earn: memory would be short even if
    /// no other held more for each packet. So a slot that has just finished takes nothing from the next one's part.
    pub fn holds_its_part(&self, slot: u64, packets: impl Fn(u64) -> usize) -> bool {
        let short = short_from(self.others_within(self.limit_bytes).1);
        let held = self.held_with(slot).bytes;
        if !self.slots.contains_key(&slot) || held < short / self.holders.len().max(1) {
            return false;
        }
        let bytes_per_packet = held as f32 / packets(slot).max(1) as f32;
        let earned = |other| (bytes_per_packet * packets(other) as f32) as usize;
        let slots = self.spenders.values().map(|it| it.slot);
        slots.map(|it| self.held_with(it).bytes.min(earned(it))).sum::<usize>() >= short
    }

    /// What a slot holds, where 1 is the average of those that hold anything, or their median if that is less.
    /// Otherwise one honest slot with many late sets would make room for each liar to take half as much as the average.
    pub fn relative_bytes(&self, slot: u64) -> f32 {
        let average = self.bytes() / self.holders.len().max(1);
        let usual = self.median_bytes.map_or(average, |median| median.min(average));
        self.held_with(slot).bytes as f32 / (usual + 1) as f32
    }

    /// Call it at the end of each batch.
    pub(super) fn find_median(&mut self) {
        self.median_bytes = (self.is_crowded() && !self.holders.is_empty()).then(|| {
            let mut held = Vec::from_iter(self.holders.values().map(|it| it.bytes));
            *held.select_nth_unstable(self.holders.len() / 2).1
        });
    }

    /// Whether, in a flood of new sets, most of this slot's have only one fragment.
    pub fn holds_unpaid(&self, slot: u64, packets: usize) -> bool {
        let Held { sets, bytes: held, .. } = self.held_with(slot);
        let limit = self.others_within(self.limit_bytes).1;
        // The packets of its finished sets pay too, but only half, since some of those sets were dropped.
        let fragments = (held - sets * INCOMPLETE_OVERHEAD_BYTES) / FRAGMENT_CELL_BYTES;
        let paid = (packets / 2).max(fragments) * BYTES_PER_PACKET;
        held > paid.max(self.few_of(limit)) && self.is_flooded(limit / 3 * 2)
    }

    /// Whether the host, repair or the network has not yet opened all the sets that it may.
    pub fn may_open(&self, key: SetKey, origin: Origin) -> bool {
        let slot = self.slots.get(&key.slot);
        self.is_replay
            || match origin {
                Origin::Host => self.host_may_open(key),
                Origin::Repair => {
                    slot.is_none_or(|it| it.remnants + it.held.sets < MOST_REMNANTS_PER_SLOT)
                }
                Origin::Network(_) | Origin::Ticketed(..) => {
                    slot.is_none_or(|it| it.counts.openings.load(Relaxed) < MOST_OPENINGS)
                }
            }
    }

    /// The part of `limit_bytes` that any slot may hold.
    pub fn few_of(&self, limit_bytes: usize) -> usize {
        limit_bytes / self.payers.slot_length.scale(FEW_ONE_IN) as usize
    }

    /// Whether there are so many sets that their first fragments alone fill `bytes`. Until then, an honest
    /// slot with one early fragment in each set is not mistaken for a liar's.
    fn is_flooded(&self, bytes: usize) -> bool {
        let sets: usize = self.summaries.iter().map(|shard| shard.young_sets).sum();
        sets * (INCOMPLETE_OVERHEAD_BYTES + FRAGMENT_CELL_BYTES) > bytes
    }

    fn host_may_open(&self, key: SetKey) -> bool {
        self.hosts_bytes() <= self.submitted.most_bytes(key, self.limit_bytes)
    }

    /// Halves each payer's recent cost so many times.
    pub(super) fn fade(&mut self, halvings: u32) {
        self.halvings = self.halvings.wrapping_add(halvings);
        self.spenders.retain(|_, it| {
            it.recent_cost >>= halvings;
            it.recent_duty_openings >>= halvings;
            it.recent_cost > 0
        });
    }

    fn add_cost(&mut self, slot: u64, cost: usize) -> &mut Spending {
        let spending = self.spenders.entry(self.payers.of(slot)).or_default();
        (spending.slot, spending.recent_cost) = (slot, spending.recent_cost + cost);
        spending
    }

    /// As many of the forgotten sets as one batch frees.
    pub fn take_forgotten(&mut self) -> impl Iterator<Item = Paged<Incomplete>> {
        self.forgotten.drain(self.forgotten.len().saturating_sub(SETS_PER_BATCH)..)
    }

    /// Whether the oldest incomplete set has to go.
    pub fn must_drop(&self, now: Duration) -> bool {
        let (others, unpinned) = self.others_within(self.unpinned_bytes());
        let least_life = if self.is_replay { Duration::ZERO } else { LEAST_LIFE };
        self.bytes() > self.limit_bytes
            || (others > short_from(unpinned) && self.has_set_of_age(least_life, now))
    }

    /// Whether the next set to go has not had the time that an honest one needs.
    pub fn is_oldest_young(&self, now: Duration) -> bool {
        !(self.is_replay || self.has_set_of_age(LEAST_LIFE, now))
    }

    /// A set's other packets may still wait in the sockets, so its life lasts that much longer.
    fn has_set_of_age(&self, age: Duration, now: Duration) -> bool {
        let now = now.saturating_sub(self.socket_delay);
        self.oldest(Keep::WhileYoung as usize).is_some_and(|((opened, _), _)| opened + age <= now)
    }

    fn oldest(&self, keep: usize) -> Option<(Age, SetKey)> {
        self.summaries.iter().filter_map(|shard| shard.oldest[keep]).min()
    }

    /// Sets that are kept more firmly go only at a stop, or if the pool has shrunk below what they alone hold.
    pub fn next_to_drop(&self) -> Option<(Keep, (Age, SetKey))> {
        let is_hosts_turn = self.hosts_bytes() > self.limit_bytes;
        let first = if is_hosts_turn { Keep::ForHost } else { Keep::WhileYoung };
        let keeps = &[Keep::WhileYoung, Keep::UntilRecovered, Keep::ForHost][first as usize..];
        keeps.iter().find_map(|&keep| Some((keep, self.oldest(keep as usize)?)))
    }

    pub fn note_drop(&mut self, slot: u64) {
        self.slots.entry(slot).or_default().remnants += 1;
        self.add_cost(slot, DROP);
    }
}
