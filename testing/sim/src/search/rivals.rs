//! The space of attacks on honest slots: what the leaders of a third of the slots send beside them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use keelway_testnet::traffic::{BlockPlan, Chain, Content, FULL_SLOT, Seed, SetSpec, Shapes};
use keelway_types::MAX_SETS_PER_SLOT;
use rand::Rng;
use strum::VariantArray;

use super::attack::{Signed, mix};
use super::honest::{Honest, Sending};
use crate::scenario::{CHAIN_VERSION, pick};

/// The first slot with an honest block.
pub(super) const FIRST_SLOT: u64 = 3_000;
const RUN_SLOTS: u64 = 7;
const FULL_LOAD_PACKETS_PER_S: usize = 300_000;
/// For all lying slots together, so that an attack takes seconds and fits in memory.
const MOST_PACKETS: usize = 12 * (MAX_SETS_PER_SLOT + 1);
const MOST_FRAGMENTS: usize = 3 * 68 * MAX_SETS_PER_SLOT;
const SAVING_PACKETS_PER_S: usize = 80_000;
/// After this long, what was saved up has left the log's cache.
const REST: Duration = Duration::from_millis(1_200);
/// A slot that was opened this long before the honest blocks expires among them.
const UNTIL_EXPIRY: Duration = Duration::from_millis(59_500);

/// Where the lying slots are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
enum Place {
    Old,
    /// Every third slot of the run, and of those after it.
    NextToTip,
}

/// What sets off the work. All else is sent before the honest blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
enum Trigger {
    /// Nothing is saved up.
    None,
    FirstSet,
    LastSet,
    LastPacketOfEachSet,
    /// A second version of the first set.
    Equivocation,
    /// The slots leave the window.
    Expiry,
}

/// The node's place in its cluster. Its upload is 10 Gbit/s.
#[derive(Clone, Copy, Debug)]
pub(super) struct Duty {
    pub members: u16,
    pub stake_percent: f64,
}

#[derive(Clone, Debug)]
pub(super) struct Rivals {
    /// What each lying slot holds.
    each: Signed,
    slots: usize,
    place: Place,
    /// Whether their packets alternate, or one slot follows another.
    is_together: bool,
    trigger: Trigger,
    /// A third of so many slots before the run are left open, with one packet each.
    open_among: u64,
    pub blocks: Honest,
    pub honest_late_ms: u64,
    pub duty: Duty,
    /// Whether the node has the smallest memory limit, or the default.
    pub is_small: bool,
    /// How long each of the log's slow syncs takes. They come three slots apart.
    pub slow_syncs_ms: &'static [u64],
}

/// All that the liars send.
#[derive(Default)]
pub(super) struct Lies {
    pub plans: BTreeMap<u64, BlockPlan>,
    /// Each with its time of arrival.
    pub packets: Vec<(Duration, Bytes)>,
    /// The fragments in a set, on average.
    pub set_width: usize,
}

pub(super) fn start_of(slot: u64) -> Duration {
    FULL_SLOT * slot as u32
}

/// Every third slot is a liar's.
fn lying_slots_before(slot: u64) -> impl Iterator<Item = u64> {
    (0..slot).rev().filter(|slot| slot % 3 == (FIRST_SLOT + 2) % 3)
}

impl Rivals {
    /// Full load, and no liar.
    pub fn none() -> Self {
        let (blocks, duty) = (Honest::FULL, Duty { members: 100, stake_percent: 3.5 });
        let any = Self::draw(&mut Seed(0).rng("attack", 0));
        Self { slots: 0, place: Place::Old, open_among: 0, blocks, duty, is_small: false, ..any }
    }

    /// Any attack, beside the usual honest blocks.
    pub fn draw(rng: &mut impl Rng) -> Self {
        let (members, stake_percent) = pick(rng, &[(100, 3.5), (100, 3.5), (2_500, 0.1)]);
        let blocks = Honest::draw_usual(rng);
        let likelier = [Trigger::None, Trigger::None, Trigger::None, Trigger::FirstSet];
        Self {
            each: Signed::draw_costly(rng),
            slots: pick(rng, &[1, 3, 4, 12]),
            place: pick(rng, Place::VARIANTS),
            is_together: rng.random(),
            trigger: pick(rng, &[Trigger::VARIANTS, &likelier].concat()),
            open_among: pick(rng, &[0, 0, 140, 140, 1_800]),
            blocks,
            honest_late_ms: pick(rng, &[0, 0, 1_000, 2_000]),
            duty: Duty { members, stake_percent },
            is_small: rng.random_ratio(1, 4),
            slow_syncs_ms: &[],
        }
    }

    /// Any honest blocks, on a disk that may be slow: alone, beside liars who mimic them, or beside any attack.
    pub fn draw_any_honest(rng: &mut impl Rng) -> Self {
        let (any, blocks) = (Self::draw(rng), Honest::draw(rng));
        let slow_syncs_ms = pick(rng, &[&[][..], &[], &[], &[], &[190, 190, 190], &[1_000]]);
        let any = Self { blocks, slow_syncs_ms, ..any };
        let plain = Self { trigger: Trigger::None, open_among: 0, ..any.clone() };
        let rivals = match rng.random_range(0..5) {
            0 | 1 => Self { slots: 0, ..plain },
            2 | 3 => Self { each: Signed::draw_like(blocks.shape(), rng), ..plain },
            _ => any,
        };
        rivals.with_promised_memory()
    }

    /// Draws about four of the choices of [`Self::draw_any_honest`] again.
    pub fn change_any_honest(&mut self, rng: &mut impl Rng) {
        let other = Self::draw_any_honest(rng);
        self.blocks.take_some_of(&other.blocks, rng);
        mix!(self, other, rng, each slots place is_together trigger open_among honest_late_ms);
        mix!(self, other, rng, duty is_small slow_syncs_ms);
        *self = self.clone().with_promised_memory();
    }

    /// Only the default limit is promised to hold a whole block, or all that comes during a slow sync.
    fn with_promised_memory(self) -> Self {
        let needs_more =
            self.blocks.sending == Sending::ParityLast || !self.slow_syncs_ms.is_empty();
        Self { is_small: self.is_small && !needs_more, ..self }
    }

    /// Draws about three of the choices again.
    pub fn change(&mut self, rng: &mut impl Rng) {
        let other = Self::draw(rng);
        self.each.take_some_of(&other.each, rng);
        mix!(self, other, rng, slots place is_together trigger open_among blocks honest_late_ms duty is_small);
    }

    pub fn has_liars(&self) -> bool {
        self.slots > 0
    }

    /// The host's root, if the slots that are left open need it to hold the window's tail.
    pub fn root(&self) -> Option<u64> {
        (self.open_among > 150).then(|| FIRST_SLOT - self.open_among)
    }

    /// The honest slots, each on the one before. [`Honest::plan`] gives their blocks.
    pub fn chain(&self) -> Chain {
        let slots = FIRST_SLOT..FIRST_SLOT + RUN_SLOTS;
        let mut chain = Chain::honest(Seed(0), CHAIN_VERSION, slots.clone(), 0);
        let (lying, mut parent) = (self.lying_slots(), FIRST_SLOT - 2);
        for slot in slots {
            let is_honest = !lying.contains(&slot);
            chain.parents.insert(slot, is_honest.then(|| std::mem::replace(&mut parent, slot)));
        }
        chain
    }

    fn lying_slots(&self) -> Vec<u64> {
        match (self.trigger, self.place) {
            (Trigger::Expiry, _) => lying_slots_before(FIRST_SLOT - 151).take(self.slots).collect(),
            (_, Place::Old) => lying_slots_before(FIRST_SLOT - 30).take(self.slots).collect(),
            (_, Place::NextToTip) => {
                (FIRST_SLOT + 2..).step_by(3).take(self.slots.min(4)).collect()
            }
        }
    }

    /// Signs and schedules everything. Honest leaders and liars together keep to full load's rate.
    pub fn lies(&self, chain: &Chain) -> Lies {
        let (mut lies, slots) = (Lies::default(), self.lying_slots());
        let (mut saved, mut live) = (Vec::new(), Vec::new());
        for (number, &slot) in slots.iter().enumerate() {
            let mut plan = self.each.plan(slot, MOST_PACKETS / slots.len());
            let fragments = plan.sets.iter().map(|set| set.coding.shape.total()).sum::<usize>();
            lies.set_width = fragments / plan.sets.len();
            plan.sets.truncate(MOST_FRAGMENTS / slots.len() / lies.set_width);
            if self.trigger == Trigger::Equivocation {
                plan.sets.push(SetSpec { content: Content(0), ..plan.sets[0].clone() });
            }
            let mut sent = vec![0; plan.sets.len()];
            for (turn, (set, bytes)) in
                self.each.sign(&plan, &chain.leader(slot)).into_iter().enumerate()
            {
                sent[set] += 1;
                let is_live = match self.trigger {
                    Trigger::None => true,
                    Trigger::FirstSet => set == 0,
                    Trigger::LastSet | Trigger::Equivocation => set + 1 == sent.len(),
                    Trigger::LastPacketOfEachSet => sent[set] >= plan.sets[set].sent.len(),
                    Trigger::Expiry => false,
                };
                let order = if self.is_together { (turn, number) } else { (number, turn) };
                let packets = if is_live { &mut live } else { &mut saved };
                packets.push((order, slot, bytes));
            }
            lies.plans.insert(slot, plan);
        }

        let gap = Duration::from_secs(1) / SAVING_PACKETS_PER_S as u32;
        let mut at = match self.trigger {
            Trigger::Expiry => start_of(FIRST_SLOT) - UNTIL_EXPIRY,
            _ => start_of(FIRST_SLOT) - REST - gap * saved.len() as u32,
        };
        saved.sort_by_key(|(order, ..)| *order);
        for (_, _, bytes) in saved {
            at += gap;
            lies.packets.push((at, bytes));
        }
        self.leave_open(chain, &slots.iter().copied().collect(), &mut lies);

        let spare = FULL_LOAD_PACKETS_PER_S - self.blocks.packets_per_s();
        let gap = Duration::from_secs(1) / self.each.packets_per_s.min(spare) as u32;
        let late = Duration::from_millis(self.honest_late_ms);
        at = start_of(FIRST_SLOT) + late + FULL_SLOT / 2;
        live.sort_by_key(|(order, ..)| *order);
        for (_, slot, bytes) in live {
            at = gap
                + if self.is_together {
                    at.max(start_of(slots[0] - 1))
                } else {
                    at.max(start_of(slot - 1))
                };
            if at < start_of(chain.slots.end) + late {
                lies.packets.push((at, bytes));
            }
        }
        lies
    }

    fn leave_open(&self, chain: &Chain, taken: &BTreeSet<u64>, lies: &mut Lies) {
        let slots = lying_slots_before(FIRST_SLOT).take(self.open_among as usize / 3);
        for (number, slot) in (0..).zip(slots.filter(|slot| !taken.contains(slot))) {
            let mut plan = BlockPlan::honest(Seed(0), slot, 500, 1, Shapes::Even);
            (plan.sets[0].coding.shape.k, plan.sets[0].coding.shape.m) = (1, 1);
            plan.sets[0].last_flags = 0;
            let mut block = plan.sign(&chain.leader(slot), CHAIN_VERSION, [0xbb; 32]);
            let at = start_of(FIRST_SLOT) - REST + Duration::from_millis(number);
            lies.packets.push((at, block.sets[0].fragments.remove(1).into()));
            lies.plans.insert(slot, block.plan);
        }
    }
}
