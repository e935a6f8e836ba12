//! The sets that one owner tracks, and their share of the memory budget.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use keelway_fragment::{Authentic, Coding, PartialSet, Positions, SetKey};

use super::Output;
use crate::{Claim, MemoryBudget, Report, SignatureTag, Tag, Witnessed};

/// Charged for each incomplete set beside its fragments: the two witnesses that the sequencer keeps
/// (2,560), the shapes left to try (1,072), this struct with its index entries, and its root and claim.
const INCOMPLETE_OVERHEAD_BYTES: usize = 4480;

/// One set, from its first authentic fragment until its slot is closed or parked.
pub(super) struct Tracked {
    pub root: Tag,
    pub signature: Tag,
    /// One rival version is proof enough. Further ones are only counted.
    pub rival_reported: bool,
    pub state: State,
}

impl Tracked {
    pub fn new(root: Tag, signature: Tag, state: State) -> Self {
        Self { root, signature, rival_reported: false, state }
    }
}

pub(super) enum State {
    Collecting(Box<Collecting>),
    /// Let go for memory, with the positions already relayed. It can still be completed.
    /// Not boxed: small blocks that last would split up the memory that fragments leave free.
    Dropped(Positions),
    /// Recovered or failed. Either way it is never worked on again.
    Finished,
}

pub(super) struct Collecting {
    pub partial: PartialSet,
    pub relayed: Positions,
    pub repaired: u8,
    /// When the packet that counts as the set's latest was received.
    pub received_unix: Duration,
    pub last_added: Duration,
    pub touched: bool,
    pub timer_armed: bool,
    pub parity_hint: Option<u32>,
    /// Codings still to try against the root, likeliest last.
    pub untried: Vec<Coding>,
    reported: Option<Claim>,
    ticket: u64,
    charged_bytes: usize,
}

impl Collecting {
    /// The widest data fragment and any parity fragment show all that is known of a set.
    pub fn facts(&self) -> Witnessed {
        let fragments = self.partial.last_data().into_iter().chain(self.partial.any_parity());
        let witnesses = fragments.map(|fragment| fragment.to_buf()).collect();
        Witnessed { claim: self.claim(), witnesses }
    }

    fn claim(&self) -> Claim {
        (self.partial.last_data().into_iter().chain(self.partial.any_parity()))
            .map(|fragment| Claim::of_fragment(fragment, *self.partial.root()))
            .reduce(|data, parity| data.widened(&parity))
            .expect("a set opens with a fragment")
    }

    /// Tells the sequencer, if there is anything new.
    pub fn report_claim(&mut self, out: &mut Output) {
        let claim = Some(self.claim());
        if std::mem::replace(&mut self.reported, claim) != claim {
            out.reports.push(Report::Claim { facts: self.facts(), held: self.partial.held() });
        }
    }
}

pub(super) struct Sets {
    owner: usize,
    memory: Arc<MemoryBudget>,
    slots: HashMap<u64, HashMap<u32, Tracked>>,
    /// The incomplete sets, oldest first.
    by_ticket: BTreeMap<u64, SetKey>,
}

impl Sets {
    pub fn new(owner: usize, memory: Arc<MemoryBudget>) -> Self {
        let (slots, by_ticket) = Default::default();
        Self { owner, memory, slots, by_ticket }
    }

    pub fn memory(&self) -> &MemoryBudget {
        &self.memory
    }

    pub fn incomplete(&self) -> usize {
        self.by_ticket.len()
    }

    pub fn get(&self, key: SetKey) -> Option<&Tracked> {
        self.slots.get(&key.slot)?.get(&key.index)
    }

    pub fn get_mut(&mut self, key: SetKey) -> Option<&mut Tracked> {
        self.slots.get_mut(&key.slot)?.get_mut(&key.index)
    }

    pub fn collecting(&mut self, key: SetKey) -> Option<&mut Collecting> {
        match &mut self.get_mut(key)?.state {
            State::Collecting(set) => Some(set),
            State::Dropped(_) | State::Finished => None,
        }
    }

    pub fn insert(&mut self, key: SetKey, tracked: Tracked) {
        self.slots.entry(key.slot).or_default().insert(key.index, tracked);
    }

    /// Starts collecting a set that is new, or that was dropped under this same root.
    pub fn open(&mut self, first: Authentic<'_>) {
        let key = first.fragment().key();
        let ticket = self.memory.draw_ticket();
        self.by_ticket.insert(ticket, key);
        let relayed = match self.get(key) {
            Some(Tracked { state: State::Dropped(relayed), .. }) => *relayed,
            _ => Positions::default(),
        };
        let state = State::Collecting(Box::new(Collecting {
            partial: PartialSet::new(first),
            relayed,
            repaired: 0,
            received_unix: Duration::ZERO,
            last_added: Duration::ZERO,
            touched: false,
            timer_armed: false,
            parity_hint: None,
            untried: Vec::new(),
            reported: None,
            ticket,
            charged_bytes: 0,
        }));
        self.insert(
            key,
            Tracked::new(
                Tag::of(first.root()),
                SignatureTag::from(first.fragment().signature()).tag(),
                state,
            ),
        );
    }

    /// Brings the budget up to date with what an incomplete set holds.
    pub fn recharge(&mut self, key: SetKey) {
        let Some(set) = self.collecting(key) else { return };
        let after = set.partial.heap_bytes() + INCOMPLETE_OVERHEAD_BYTES;
        let before = std::mem::replace(&mut set.charged_bytes, after);
        self.memory.recharge(before, after);
    }

    /// Ends a set's collection for good, and hands over what it had.
    pub fn finish(&mut self, key: SetKey) -> Option<Box<Collecting>> {
        self.stop_collecting(key, |_| State::Finished)
    }

    /// Drops the oldest incomplete set if its ticket is below `ticket`, and says what it held.
    pub fn drop_oldest_below(&mut self, ticket: u64) -> Option<(SetKey, Positions)> {
        let (_, &key) = self.by_ticket.first_key_value().filter(|(oldest, _)| **oldest < ticket)?;
        let set = self.stop_collecting(key, |set| State::Dropped(set.relayed))?;
        Some((key, set.partial.held()))
    }

    pub fn publish_oldest(&self) {
        self.memory.publish_oldest(self.owner, self.by_ticket.keys().next().copied());
    }

    pub fn forget_slot(&mut self, slot: u64) {
        let Some(sets) = self.slots.remove(&slot) else { return };
        for tracked in sets.into_values() {
            if let State::Collecting(set) = tracked.state {
                self.release(&set);
            }
        }
        self.publish_oldest();
    }

    fn stop_collecting(
        &mut self,
        key: SetKey,
        next: impl FnOnce(&Collecting) -> State,
    ) -> Option<Box<Collecting>> {
        let next = next(self.collecting(key)?);
        let State::Collecting(set) = std::mem::replace(&mut self.get_mut(key)?.state, next) else {
            return None;
        };
        self.release(&set);
        Some(set)
    }

    fn release(&mut self, set: &Collecting) {
        self.by_ticket.remove(&set.ticket);
        self.memory.recharge(set.charged_bytes, 0);
    }
}
