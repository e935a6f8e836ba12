//! One account for each slot, and the one rule that shares the node between slots:
//! **while the node is short of anything, the new sets of a slot that is over its share wait [aside](super::aside).**
//!
//! A slot is charged for each set that it opens, and far more for each that is dropped unfinished. If its
//! packets don't pay for that, it is *expensive*, and is also charged for what its unfinished sets hold.
//! Its *price* is all that, divided by its *weight*: its own recent packets, plus those of the average
//! slot. So half of the node is shared by packets, and half equally:
//!
//! - By packets, 55 lying slots get no more than one would, and leave a full block of small sets its part.
//! - Equally, a few honest tiny sets get through beside a flood of larger ones.
//!
//! An expensive slot is over its share if its price is near the node's average or above it.
//! With several seats, all the slots of one leader [have one account](keelway_types::Payers).

/// Opening a set costs a worker as much as this many packets of an open one. That is the unit of cost.
pub(super) const OPENING: usize = 24;
/// A drop costs the workers, the log and each consumer time, and shows that the set was opened in vain.
pub(super) const DROP: usize = 6 * OPENING;
/// Holding a fragment costs as much as ten packets.
const BYTES_PER_COST: usize = 128;
/// Any slot may have cost this much lately. That is about 400 sets a second.
const FREE: usize = 64 * OPENING;
/// Sets of 4:4 cost under this for each packet. Full load in such sets fits in four cores.
const BEARABLE: usize = OPENING / 6;
/// Less than 1, or slots that are all alike would all be within their share.
const PART_OF_AVERAGE: f32 = 0.75;

#[derive(Clone, Copy, Default)]
pub(super) struct Account {
    /// What the slot has lately cost, and its recent packets. Both count half after each 100 ms.
    pub cost: usize,
    pub packets: usize,
    /// In sets that lack fragments.
    pub held_bytes: usize,
    /// Whether it has just opened a set.
    pub is_sending: bool,
}

impl Account {
    /// Whether it has cost more than its packets pay for. A slot of 32:32 sets never has.
    pub fn is_expensive(self) -> bool {
        self.cost > FREE + self.packets
    }

    /// Whether its work would hold up no slot for long, if none were cheaper.
    pub fn is_bearable(self) -> bool {
        self.cost <= FREE + BEARABLE * self.packets
    }

    /// A slot with hardly any packets counts as cheap.
    pub fn cost_per_packet(self) -> f32 {
        self.cost as f32 / (self.packets + OPENING) as f32
    }

    /// The account after so many more packets, which each cost this much.
    pub fn with(self, packets: usize, cost_per_packet: f32) -> Self {
        let cost = self.cost + (packets as f32 * cost_per_packet) as usize;
        Self { cost, packets: self.packets + packets, ..self }
    }

    fn charges(self) -> usize {
        self.cost + usize::from(self.is_expensive()) * self.held_bytes / BYTES_PER_COST
    }
}

/// The sums of all accounts, as of the last batch.
#[derive(Clone, Copy, Default)]
pub(super) struct Shares {
    average_packets: usize,
    pub average_price: f32,
    /// Whether a slot is sending whose packets pay for its sets, and one that is within its share.
    pub has_cheap_slot: bool,
    pub has_modest_slot: bool,
    /// How many slots are over their share.
    pub exceeding_slots: usize,
}

impl Shares {
    pub fn of(accounts: impl Iterator<Item = Account> + Clone) -> Self {
        let (mut slots, mut charges, mut packets) = (0, 0, 0);
        for it in accounts.clone() {
            (slots, charges, packets) = (slots + 1, charges + it.charges(), packets + it.packets);
        }
        let average_price = charges as f32 / (2 * packets + 1) as f32;
        let mut shares =
            Self { average_packets: packets / slots.max(1), average_price, ..Self::default() };
        shares.exceeding_slots = accounts.clone().filter(|&it| shares.is_exceeded_by(it)).count();
        for it in accounts.filter(|it| it.is_sending) {
            shares.has_cheap_slot |= it.cost <= it.packets;
            shares.has_modest_slot |= !shares.is_exceeded_by(it);
        }
        shares
    }

    pub fn price(self, account: Account) -> f32 {
        account.charges() as f32 / (account.packets + self.average_packets + 1) as f32
    }

    pub fn is_exceeded_by(self, account: Account) -> bool {
        account.is_expensive() && self.price(account) > PART_OF_AVERAGE * self.average_price
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A slot that has lately opened so many sets, and finishes none, some or all of them.
    fn slot(sets: usize, packets_per_set: usize, cost: usize, held_bytes: usize) -> Account {
        Account { cost: sets * cost, packets: sets * packets_per_set, held_bytes, is_sending: true }
    }

    #[test]
    fn liars_are_over_their_share_and_honest_small_sets_beside_them_are_not() {
        for (honest, liar, liars) in [
            (slot(4_000, 7, OPENING, 0), slot(300, 1, OPENING, 0), 55),
            (slot(800, 2, OPENING, 1 << 20), slot(2_400, 1, OPENING + DROP, 6 << 20), 7),
            (slot(1_100, 6, OPENING, 3 << 20), slot(500, 7, OPENING, 8 << 20), 7),
            (slot(200, 2, OPENING, 0), slot(5_000, 8, OPENING, 0), 1),
            (slot(500, 32, OPENING, 40 << 20), slot(600, 8, OPENING, 0), 55),
        ] {
            let shares = Shares::of(std::iter::repeat_n(liar, liars).chain([honest]));
            assert_eq!([honest, liar].map(|it| shares.is_exceeded_by(it)), [false, true]);
        }
    }
}
