//! A set that is being collected, and what the sequencer has yet to hear of it.

use std::time::Duration;

use keelway_fragment::{Coding, FragmentBuf, Paged, PartialSet};
use keelway_types::{CLAIM_BYTES, Claim, Report, Witnessed};

use super::Shortcut;
use super::timers::Quiet;
use crate::owner::Queued;

/// Charged for each incomplete set beside its fragments, which the sequencer's witnesses share. The last
/// part is its entries in the table, the order of age and the timers, and the allocator's headers.
pub(crate) const INCOMPLETE_OVERHEAD_BYTES: usize = Paged::<Incomplete>::BYTES + CLAIM_BYTES + 160;

/// How firmly an incomplete set is kept when memory is short.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Keep {
    WhileYoung,
    /// It has k positions.
    UntilRecovered,
    /// No peer could give back the host's own fragments, so their set is never dropped for another's sake.
    ForHost,
}

pub(crate) struct Incomplete {
    pub partial: PartialSet,
    pub repaired: u8,
    /// When the packet that counts as the set's latest was received.
    pub received_unix: Duration,
    pub last_added: Duration,
    pub touched: bool,
    /// It was dropped before, so some of its fragments may have been passed on.
    pub is_reopened: bool,
    /// A batch of the host's has left it unfinished.
    pub is_submitted: bool,
    /// The wait for which its timer was set, if it has one.
    pub timer: Option<Quiet>,
    /// It has gone quiet before, so its fragments come far apart.
    pub is_slow: bool,
    pub shortcut: Shortcut,
    pub parity_hint: Option<u32>,
    /// Whether the owner has been told the coding that its parity shows.
    pub is_coding_told: bool,
    /// Codings still to try against the root, likeliest last.
    pub untried: Vec<Coding>,
    reported: Option<Outline>,
    /// Whether it has a place in the queue of reports.
    pub is_announced: bool,
    /// Names that place. It differs for each opening, and after each claim.
    pub ticket: u64,
    pub age: Age,
    pub keep: Keep,
    pub charged_bytes: usize,
}

/// When a set was opened, and a number that grows with each opening.
pub(crate) type Age = (Duration, u64);

/// All of a set's claim that a further fragment can change. It is known without reading any fragment,
/// since those have left the cache if a set's packets come far apart.
#[derive(Clone, Copy, PartialEq)]
struct Outline {
    has_parity: bool,
    /// `None` without data.
    ends_block: Option<bool>,
    /// The highest data position, until parity gives k.
    last_data: Option<u8>,
}

impl Incomplete {
    pub fn new(partial: PartialSet, age: Age) -> Self {
        Self {
            partial,
            repaired: 0,
            received_unix: Duration::ZERO,
            last_added: Duration::ZERO,
            touched: false,
            is_reopened: false,
            is_submitted: false,
            timer: None,
            is_slow: false,
            shortcut: Shortcut::Untried,
            parity_hint: None,
            is_coding_told: false,
            untried: Vec::new(),
            reported: None,
            is_announced: false,
            ticket: age.1 << u16::BITS,
            age,
            keep: Keep::WhileYoung,
            charged_bytes: 0,
        }
    }

    /// All the memory that it takes.
    pub fn bytes(&self) -> usize {
        let untried = self.untried.capacity() * size_of::<Coding>();
        self.partial.heap_bytes() + untried + INCOMPLETE_OVERHEAD_BYTES
    }

    fn outline(&self) -> Outline {
        let (has_parity, (last_data, ends_block)) =
            (self.partial.coding().is_some(), self.partial.data_end().unzip());
        Outline { has_parity, ends_block, last_data: last_data.filter(|_| !has_parity) }
    }

    /// The widest data fragment and any parity fragment show all that is known of a set.
    fn facts(&self) -> Box<Witnessed> {
        let witnesses = self.partial.witnesses().cloned().collect();
        Box::new(Witnessed { claim: self.claim(), witnesses })
    }

    /// The report that it is a bad set.
    pub fn failure(&self, proof: Vec<FragmentBuf>) -> Report {
        Report::Failed { facts: self.facts(), proof, signer: *self.partial.signer() }
    }

    fn claim(&self) -> Claim {
        (self.partial.witnesses())
            .map(|witness| Claim::of_fragment(witness.view(), *self.partial.root()))
            .reduce(|data, parity| data.widened(&parity))
            .expect("a set opens with a fragment")
    }

    /// Whether the sequencer must hear of the set now. If it only has more data, that can wait until
    /// it goes quiet, or a set that comes slowly would cost a claim for each fragment.
    pub fn has_urgent_news(&self) -> bool {
        !self.is_announced
            && self
                .reported
                .is_none_or(|old| old != Outline { last_data: old.last_data, ..self.outline() })
    }

    /// A place in the queue for the set's news, unless it has one. The claim is made when its turn comes,
    /// so it takes no room while a sync is slow, and a set that is recovered by then needs none.
    pub fn announce(&mut self) -> Option<Queued> {
        let place = Queued::Place { key: self.partial.key(), ticket: self.ticket };
        (!std::mem::replace(&mut self.is_announced, true)).then_some(place)
    }

    pub fn has_waiting_claim(&self) -> bool {
        self.is_announced && self.reported != Some(self.outline())
    }

    /// The report for the place in the queue that this set reserved under `ticket`. `None` if the set has
    /// queued a claim since, as for a rival or a drop: that is further back, and newer news must not pass it.
    pub fn news(&mut self, ticket: u64) -> Option<Report> {
        (ticket == self.ticket).then(|| {
            self.is_announced = false;
            self.new_claim().unwrap_or_else(|| self.progress())
        })
    }

    fn progress(&self) -> Report {
        Report::Stalled { key: self.partial.key(), held: self.partial.held() }
    }

    /// What the sequencer has not yet been told.
    pub fn new_claim(&mut self) -> Option<Report> {
        let outline = Some(self.outline());
        (std::mem::replace(&mut self.reported, outline) != outline).then(|| {
            (self.is_announced, self.ticket) = (false, self.ticket + 1);
            self.partial.set_witnesses_apart();
            let (held, signer) = (self.partial.held(), *self.partial.signer());
            Report::Claim { facts: self.facts(), held, signer }
        })
    }
}
