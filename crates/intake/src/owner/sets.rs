//! One row for every set, the fragments of the incomplete ones, and the bound on their memory.
//!
//! When memory is short, the oldest incomplete set goes. A leader who opens sets fast enough could
//! make every set die young in that way. So while even the oldest is young, a slot that holds more
//! than its part has its packets put aside. That part is the average, or goes by its recent packets.
//!
//! A set with k positions only waits for its turn, and is not dropped. So a slot's packets are put
//! aside before its waiting sets take the others' memory.
//!
//! The host's sets are not dropped either. They come off the pool first, and the rules above share the rest.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use keelway_fragment::{AuthenticCopy, FRAGMENT_CELL_BYTES, Paged, PartialSet, SetKey};
use keelway_kernels::prefetch_value;
use keelway_types::{
    KnownSet, MAX_SETS_PER_SLOT, MOST_REMNANTS_PER_SLOT, SetTable, SignatureTag, SlotLength, Tag,
};

use super::account::{DROP, OPENING};
use super::host::{Brought, Submitted};
use super::incomplete::{Age, INCOMPLETE_OVERHEAD_BYTES, Incomplete, Keep};
use super::relay_marks::Marks;
use crate::Origin;

/// Full load delays packets by up to 100 ms.
const LEAST_LIFE: Duration = Duration::from_millis(150);
/// Slots that are over their share must leave sets this long to live, which leaves the others some memory.
const SAFE_LIFE: Duration = Duration::from_millis(175);
/// In a flood of new sets, a slot opens more only if it holds no more than this for each recent packet. A
/// set with one fragment takes more, and one with two takes less.
const BYTES_PER_PACKET: usize = 1920;
/// A third of a window's slots can't fill the last eighth of the limit if each holds only this part of it.
const FEW_ONE_IN: u64 = 640;
/// Each opening may end in a drop, which is logged. Past this, only repair opens a slot's sets.
const MOST_OPENINGS: usize = 2 * MAX_SETS_PER_SLOT;

/// As many sets as a batch can open.
const SETS_PER_BATCH: usize = 256;

/// All that is kept of a set that is finished or dropped, until its slot is closed.
pub(crate) struct Row {
    pub root: Tag,
    pub signature: Tag,
    pub state: State,
    /// One rival version is proof enough. Further ones are only counted.
    pub rival_reported: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum State {
    /// Incomplete, or dropped.
    Unfinished,
    /// A worker has its fragments.
    Recovering,
    /// Recovered or failed. Either way it is never worked on again.
    Finished,
}

const _: () = assert!(SetTable::<Row>::ROW_BYTES == 16);

#[derive(Default)]
pub(crate) struct Slot {
    pub rows: SetTable<Row>,
    /// It is complete, and a start has left most of its rows in the log.
    pub is_unloaded: bool,
    pub marks: Marks,
    /// Duplicates included. Workers count those while they look at its sets.
    pub packets_since_relay: Cell<usize>,
    /// How many recoveries and searches of its sets workers have taken and not yet finished.
    pub with_workers: usize,
    pub(super) incomplete_sets: usize,
    pub(super) incomplete_bytes: usize,
    /// The part of those in sets that have k positions.
    pub waiting_bytes: usize,
    /// How often a set was opened, those that had been dropped included.
    openings: usize,
    /// How many of those ended in a drop that has logged evidence, or may yet.
    pub(super) remnants: usize,
    /// See [`Account`](super::account::Account).
    pub recent_cost: usize,
    /// The sets that relay duty has opened while the slot was out of time. It fades as the cost does.
    pub recent_duty_openings: usize,
    pub last_opened: Duration,
    /// How many of its packets that were put aside have failed their check.
    pub forged_aside: u64,
}

/// The rest of the limit is kept for slots that are within their share.
fn short_from(limit_bytes: usize) -> usize {
    limit_bytes / 8 * 7
}

#[derive(Default)]
pub(crate) struct Sets {
    pub slots: HashMap<u64, Slot>,
    /// The slots with a recent cost. A replay keeps all slots, too many to go through.
    pub(super) fading: HashSet<u64>,
    pub least_life: Duration,
    pub slot_length: SlotLength,
    pub(super) incomplete: HashMap<SetKey, Paged<Incomplete>>,
    /// For each [`Keep`]: its incomplete sets, oldest first, and their bytes.
    pub(super) by_age: [BTreeMap<Age, SetKey>; 3],
    pub(super) bytes: [usize; 3],
    /// The sets of closed slots. Freeing a whole slot's at once would hold up packets for 20 ms.
    pub forgotten: Vec<Paged<Incomplete>>,
    submitted: Submitted,
    /// How many slots have an incomplete set.
    pub(super) holders: usize,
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
        Self { limit_bytes, least_life: LEAST_LIFE, ..Self::default() }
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

    /// The bytes of all others, and what the host's sets leave them of `limit_bytes`.
    fn others_within(&self, limit_bytes: usize) -> (usize, usize) {
        (self.bytes() - self.hosts_bytes(), limit_bytes.saturating_sub(self.hosts_bytes()))
    }

    pub fn unpinned_bytes(&self) -> usize {
        self.limit_bytes.saturating_sub(self.pinned_bytes)
    }

    pub fn row(&mut self, key: SetKey) -> Option<&mut Row> {
        self.slots.get_mut(&key.slot)?.rows.get_mut(key.index)
    }

    /// Counts a recovery or a search that a worker takes (1) or finishes (-1), unless its slot has closed.
    pub fn count_with_workers(&mut self, slot: u64, change: isize) {
        if let Some(slot) = self.slots.get_mut(&slot) {
            slot.with_workers = slot.with_workers.saturating_add_signed(change);
        }
    }

    pub fn is_incomplete(&self, key: SetKey) -> bool {
        self.incomplete.contains_key(&key)
    }

    pub fn partial(&self, key: SetKey) -> Option<&PartialSet> {
        self.incomplete.get(&key).map(|set| &set.partial)
    }

    pub fn incomplete(&mut self, key: SetKey) -> Option<&mut Incomplete> {
        self.incomplete.get_mut(&key).map(|set| &mut **set)
    }

    /// Starts to load these sets into the cache. A batch in random order meets a cold set with each
    /// packet, and would otherwise wait for them one after another, with the owner locked.
    pub fn prefetch(&self, keys: impl Iterator<Item = SetKey>) {
        keys.filter_map(|key| self.incomplete.get(&key)).for_each(|set| prefetch_value(&**set));
    }

    /// The same for all that [`Incomplete::news`] reads.
    pub fn prefetch_news(&self, keys: impl Iterator<Item = SetKey> + Clone) {
        self.prefetch(keys.clone());
        let sets = keys.filter_map(|key| self.incomplete.get(&key));
        let sets = sets.filter(|set| set.has_waiting_claim());
        sets.clone().for_each(|set| set.partial.prefetch_list());
        sets.for_each(|set| set.partial.prefetch_witnesses());
    }

    pub fn restore(&mut self, slot: u64, sets: &SetTable<KnownSet>, drops: usize, remnants: usize) {
        let Slot { rows, openings, remnants: logged, .. } = self.slots.entry(slot).or_default();
        // The limit on a slot's `drop` events spans restarts, so the one on its openings must too.
        (*openings, *logged) = (drops, remnants);
        for (index, &KnownSet { root, signature, finished }) in sets.from(0) {
            let state = if finished { State::Finished } else { State::Unfinished };
            rows.insert(index, Row { root, signature, state, rival_reported: false });
        }
    }

    /// Whether young sets nearly fill the memory. Otherwise the end of the batch makes room by dropping old ones.
    pub fn is_short(&self) -> bool {
        let (others, limit) = self.others_within(self.limit_bytes);
        others > short_from(limit) && self.are_all_under(self.least_life)
    }

    /// Whether they soon will.
    pub fn is_crowded(&self) -> bool {
        let (others, limit) = self.others_within(self.limit_bytes);
        others > limit / 8 * 5 && self.are_all_under(SAFE_LIFE)
    }

    /// The monotonic time at which the oldest set's age ends [`Sets::is_crowded`].
    pub fn crowded_until(&self) -> Option<Duration> {
        let (&(opened, _), _) = self.by_age[Keep::WhileYoung as usize].first_key_value()?;
        self.is_crowded().then_some(opened + SAFE_LIFE + self.socket_delay)
    }

    /// A replay refuses no set, so none is too young for it.
    fn are_all_under(&self, age: Duration) -> bool {
        !self.least_life.is_zero() && !self.has_set_of_age(age, self.batch_ended)
    }

    /// Whether a slot holds as much as the average one, and as its `own` part of `all` recent packets earns.
    pub fn holds_its_part(&self, slot: u64, (own, all): (usize, usize)) -> bool {
        let short = short_from(self.others_within(self.limit_bytes).1);
        let part =
            (short / self.holders.max(1)).max((short as f32 * own as f32 / all as f32) as usize);
        self.slots.get(&slot).is_some_and(|it| it.incomplete_bytes >= part)
    }

    /// What a slot holds, where 1 is the average of those that hold anything.
    pub fn relative_bytes(&self, slot: u64) -> f32 {
        let held = self.slots.get(&slot).map_or(0, |it| it.incomplete_bytes);
        (held * self.holders) as f32 / (self.bytes() + 1) as f32
    }

    /// Whether, in a flood of new sets, most of this slot's have only one fragment.
    pub fn holds_unpaid(&self, slot: u64, packets: usize) -> bool {
        let Some(slot) = self.slots.get(&slot) else { return false };
        let (held, limit) = (slot.incomplete_bytes, self.others_within(self.limit_bytes).1);
        // The packets of its finished sets pay too, but only half, since some of those sets were dropped.
        let fragments =
            (held - slot.incomplete_sets * INCOMPLETE_OVERHEAD_BYTES) / FRAGMENT_CELL_BYTES;
        let paid = (packets / 2).max(fragments) * BYTES_PER_PACKET;
        held > paid.max(self.few_of(limit)) && self.is_flooded(limit / 3 * 2)
    }

    /// Whether the host, repair or the network has not yet opened all the sets that it may.
    pub fn may_open(&self, key: SetKey, origin: Origin) -> bool {
        let slot = self.slots.get(&key.slot);
        self.least_life.is_zero()
            || match origin {
                Origin::Host => self.host_may_open(key),
                Origin::Repair => {
                    slot.is_none_or(|it| it.remnants + it.incomplete_sets < MOST_REMNANTS_PER_SLOT)
                }
                Origin::Network(_) | Origin::Ticketed(..) => {
                    slot.is_none_or(|it| it.openings < MOST_OPENINGS)
                }
            }
    }

    /// The part of `limit_bytes` that any slot may hold.
    pub fn few_of(&self, limit_bytes: usize) -> usize {
        limit_bytes / self.slot_length.scale(FEW_ONE_IN) as usize
    }

    /// Whether there are so many sets that their first fragments alone fill `bytes`. Until then, an honest
    /// slot with one early fragment in each set is not mistaken for a liar's.
    fn is_flooded(&self, bytes: usize) -> bool {
        let sets = self.by_age[Keep::WhileYoung as usize].len();
        sets * (INCOMPLETE_OVERHEAD_BYTES + FRAGMENT_CELL_BYTES) > bytes
    }

    fn host_may_open(&self, key: SetKey) -> bool {
        self.hosts_bytes() <= self.submitted.most_bytes(key, self.limit_bytes)
    }

    /// Notes what a batch of the host's is about to bring to a set, if it would open it.
    pub fn expect_submitted(&mut self, key: SetKey, brought: &Brought) {
        let is_done = self.row(key).is_some_and(|row| row.state != State::Unfinished);
        if !is_done && !self.is_incomplete(key) {
            self.submitted.expect(key, brought);
        }
    }

    /// Notes how a batch of the host's has left a set. One with data alone may be whole, and only wait for its search.
    pub fn note_submitted(&mut self, key: SetKey) {
        let is_short = |set: &PartialSet| !set.is_recoverable() && set.data_prefix().is_none();
        let is_unfinished = self.partial(key).is_some_and(is_short);
        self.submitted.note(key, is_unfinished);
    }

    /// Halves each slot's recent cost so many times.
    pub(super) fn fade(&mut self, halvings: u32) {
        self.fading.retain(|slot| {
            let Some(slot) = self.slots.get_mut(slot) else { return false };
            slot.recent_cost >>= halvings;
            slot.recent_duty_openings >>= halvings;
            slot.recent_cost > 0
        });
    }

    /// Starts collecting a set that is new, or that was dropped under this same root.
    pub fn open(&mut self, first: AuthenticCopy, now: Duration) {
        let partial = PartialSet::new(first);
        let (key, age) = (partial.key(), (now, self.opened));
        self.opened += 1;
        self.by_age[Keep::WhileYoung as usize].insert(age, key);
        let (root, signature) =
            (Tag::of(partial.root()), SignatureTag::from(partial.signature()).tag());
        let row = Row { root, signature, state: State::Unfinished, rival_reported: false };
        let slot = self.slots.entry(key.slot).or_default();
        let is_reopened = slot.rows.get(key.index).is_some();
        slot.rows.insert(key.index, row);
        slot.openings += 1;
        slot.last_opened = now;
        self.add_cost(key.slot, OPENING);
        self.incomplete.insert(key, Paged::new(Incomplete::new(partial, age, is_reopened)));
        self.recharge(key);
    }

    fn add_cost(&mut self, number: u64, cost: usize) {
        let slot = self.slots.entry(number).or_default();
        self.fading.extend((slot.recent_cost == 0).then_some(number));
        slot.recent_cost += cost;
    }

    /// Keeps an incomplete set at least so firmly.
    pub fn keep(&mut self, key: SetKey, keep: Keep) {
        let Some(set) = self.incomplete(key).filter(|set| set.keep < keep) else { return };
        let (before, age, bytes) =
            (std::mem::replace(&mut set.keep, keep), set.age, set.charged_bytes);
        self.by_age[before as usize].remove(&age);
        self.by_age[keep as usize].insert(age, key);
        self.charge(key.slot, before, bytes, 0);
        self.charge(key.slot, keep, 0, bytes);
    }

    /// Brings the accounts up to date with what an incomplete set holds.
    pub fn recharge(&mut self, key: SetKey) {
        let Some(set) = self.incomplete(key) else { return };
        let after = set.bytes();
        let (before, keep) = (std::mem::replace(&mut set.charged_bytes, after), set.keep);
        self.charge(key.slot, keep, before, after);
    }

    /// Ends a set's collection for good, and hands over what it had.
    pub fn take(&mut self, key: SetKey, state: State) -> Option<Paged<Incomplete>> {
        let set = self.remove(key)?;
        self.row(key).expect("an incomplete set has a row").state = state;
        Some(set)
    }

    /// As many of the forgotten sets as one batch frees.
    pub fn take_forgotten(&mut self) -> impl Iterator<Item = Paged<Incomplete>> {
        self.forgotten.drain(self.forgotten.len().saturating_sub(SETS_PER_BATCH)..)
    }

    /// Whether the oldest incomplete set has to go.
    pub fn must_drop(&self, now: Duration) -> bool {
        let (others, unpinned) = self.others_within(self.unpinned_bytes());
        self.bytes() > self.limit_bytes
            || (others > short_from(unpinned) && self.has_set_of_age(self.least_life, now))
    }

    /// A set's other packets may still wait in the sockets, so its life lasts that much longer.
    fn has_set_of_age(&self, age: Duration, now: Duration) -> bool {
        let now = now.saturating_sub(self.socket_delay);
        let oldest = self.by_age[Keep::WhileYoung as usize].first_key_value();
        oldest.is_some_and(|(&(opened, _), _)| opened + age <= now)
    }

    /// Drops the oldest incomplete set, and hands over what it had. It can still be completed.
    pub fn drop_oldest(&mut self) -> Option<Paged<Incomplete>> {
        let (_, &key) = self.next_to_drop()?;
        self.slots.entry(key.slot).or_default().remnants += 1;
        self.add_cost(key.slot, DROP);
        self.remove(key)
    }

    pub fn forget_slot(&mut self, slot: u64) {
        let rows = self.slots.get(&slot).into_iter().flat_map(|it| it.rows.from(0));
        let unfinished: Vec<_> =
            rows.filter(|(_, row)| row.state == State::Unfinished).map(|(at, _)| at).collect();
        for index in unfinished {
            let set = self.remove(SetKey { slot, index });
            self.forgotten.extend(set);
        }
        self.slots.remove(&slot);
    }

    /// Sets that are kept more firmly go only at a stop, or if the pool has shrunk below what they alone hold.
    fn next_to_drop(&self) -> Option<(&Age, &SetKey)> {
        let is_hosts_turn = self.hosts_bytes() > self.limit_bytes;
        let first = if is_hosts_turn { Keep::ForHost } else { Keep::WhileYoung };
        self.by_age[first as usize..].iter().find_map(BTreeMap::first_key_value)
    }

    fn remove(&mut self, key: SetKey) -> Option<Paged<Incomplete>> {
        let set = self.incomplete.remove(&key)?;
        self.by_age[set.keep as usize].remove(&set.age);
        self.charge(key.slot, set.keep, set.charged_bytes, 0);
        self.submitted.note(key, false);
        Some(set)
    }

    fn charge(&mut self, slot: u64, keep: Keep, before: usize, after: usize) {
        let Slot { incomplete_sets, incomplete_bytes: held, waiting_bytes, .. } =
            self.slots.entry(slot).or_default();
        *incomplete_sets = *incomplete_sets + usize::from(after > 0) - usize::from(before > 0);
        self.holders -= usize::from(*held > 0);
        let waiting = (keep == Keep::UntilRecovered).then_some(waiting_bytes);
        for bytes in [&mut *held, &mut self.bytes[keep as usize]].into_iter().chain(waiting) {
            *bytes = *bytes - before + after;
        }
        self.holders += usize::from(*held > 0);
    }
}
