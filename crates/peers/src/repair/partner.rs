//! One peer that this node polls and asks: what it offers, and what it has been asked for.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use keelway_signature::PublicKey;

use super::view::View;
use crate::message::{Holding, MAX_REQUEST_INDICES};

/// A partner that is silent for this long, or whose answer has come to nothing, is replaced.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// After this long, another partner may be asked for the same thing.
const RESERVATION: Duration = Duration::from_secs(1);
/// The most requests for sets and proofs that one partner has open.
pub const MAX_OPEN_REQUESTS: usize = 16;

/// The allowance, in data indices asked for and not yet durable: 39 kB to 10 MB. It grows while
/// requests are durable quickly and shrinks when they are not, whether the link, the peer, the
/// owners or the disk are the cause.
const MIN_ALLOWANCE: u32 = 32;
const FIRST_ALLOWANCE: u32 = 128;
const MAX_ALLOWANCE: u32 = MAX_OPEN_REQUESTS as u32 * MAX_REQUEST_INDICES;
const QUICK: Duration = Duration::from_millis(400);
const SLOW: Duration = Duration::from_millis(800);

/// What a request is for.
#[derive(Clone, Debug)]
pub(super) enum Want {
    Sets(Range<u32>),
    /// The last set of another version of a block that is complete here.
    Rival,
    Proofs(u8),
}

/// A request for sets or proofs. It stays open until the node's own log shows its effect.
#[derive(Debug)]
pub(super) struct OpenRequest {
    pub id: u64,
    pub slot: u64,
    pub want: Want,
    /// How often the slot had resumed when this was sent.
    pub resumptions: u32,
    pub sent_at: Duration,
    pub answered_at: Option<Duration>,
}

impl OpenRequest {
    pub fn indices(&self) -> u32 {
        match &self.want {
            Want::Sets(indices) => indices.end - indices.start,
            Want::Rival | Want::Proofs(_) => MIN_ALLOWANCE,
        }
    }

    /// Whether other partners should still leave this to its partner.
    pub fn is_reserved(&self, now: Duration) -> bool {
        now < self.sent_at + RESERVATION
    }

    /// Whether its answer may have met a parked slot.
    pub fn was_turned_away(&self, view: &View) -> bool {
        self.answered_at.is_some()
            && view.slots.get(&self.slot).is_some_and(|slot| {
                slot.resumptions.is_awaited || slot.resumptions.count != self.resumptions
            })
    }

    fn is_met(&self, view: &View) -> bool {
        view.slots.get(&self.slot).is_none_or(|slot| match &self.want {
            Want::Sets(indices) => slot.ended || slot.covers(indices),
            Want::Rival => slot.holding.is_conflicted(),
            // A proof is checked when it comes. Which kind it gives here is not the peer's doing.
            Want::Proofs(_) => slot.holding.proof_kinds != 0,
        })
    }
}

/// How far a partner has brought a node that is catching up.
#[derive(Debug)]
pub(super) enum Debt {
    /// It has not answered a poll yet.
    Unknown,
    /// What it held at its first answer and the node still lacks.
    Owes(BTreeMap<u64, Holding>),
}

#[derive(Debug)]
pub(super) struct Partner {
    pub identity: PublicKey,
    pub since: Duration,
    /// When it last answered, or was asked after a time with nothing to answer.
    pub waiting_since: Duration,
    pub polled_at: Option<Duration>,
    /// The id of the poll that it has yet to answer.
    pub open_poll: Option<u64>,
    /// What it last said that it holds, less what the node has.
    pub offers: BTreeMap<u64, Holding>,
    pub debt: Debt,
    pub requests: Vec<OpenRequest>,
    allowance: u32,
}

impl Partner {
    pub fn new(identity: PublicKey, now: Duration) -> Self {
        Self {
            identity,
            since: now,
            waiting_since: now,
            polled_at: None,
            open_poll: None,
            offers: BTreeMap::new(),
            debt: Debt::Unknown,
            requests: Vec::new(),
            allowance: FIRST_ALLOWANCE,
        }
    }

    pub fn is_awaited(&self) -> bool {
        self.open_poll.is_some() || self.requests.iter().any(|open| open.answered_at.is_none())
    }

    pub fn has_answered(&self) -> bool {
        matches!(self.debt, Debt::Owes(_))
    }

    /// Call before a request is opened.
    pub fn start_waiting(&mut self, now: Duration) {
        if !self.is_awaited() {
            self.waiting_since = now;
        }
    }

    /// The data indices that it was asked for and that are not durable yet.
    pub fn open_indices(&self) -> u32 {
        self.requests.iter().map(OpenRequest::indices).sum()
    }

    /// How many indices the next request may ask for, if there is room for one.
    pub fn room(&self) -> Option<u32> {
        let used = self.open_indices();
        // Several requests to an allowance keep the link busy while one is being logged.
        let size = (self.allowance / 4).next_multiple_of(MIN_ALLOWANCE).min(MAX_REQUEST_INDICES);
        (used < self.allowance && self.requests.len() < MAX_OPEN_REQUESTS).then_some(size)
    }

    /// Closes the requests that are met and trims the offers. Returns whether a request was met.
    pub fn settle(&mut self, view: &View, now: Duration) -> bool {
        let is_done = |open: &mut OpenRequest| open.answered_at.is_some() && open.is_met(view);
        let mut any_met = false;
        for met in self.requests.extract_if(.., is_done) {
            any_met = true;
            let took = now.saturating_sub(met.sent_at);
            if took < QUICK {
                self.allowance = (self.allowance + met.indices()).min(MAX_ALLOWANCE);
            } else if took > SLOW {
                self.allowance = self.allowance.saturating_sub(met.indices()).max(MIN_ALLOWANCE);
            }
        }
        let trim = |slot: &u64, offer: &mut Holding| {
            view.slots.get(slot).is_some_and(|mine| mine.trim(offer))
        };
        self.offers.retain(trim);
        if let Debt::Owes(owed) = &mut self.debt {
            // A parked slot may have every set of a block, and still have to deliver it.
            let is_due = |slot: &u64| {
                view.slots.get(slot).is_some_and(|mine| !mine.ended && mine.resumptions.is_awaited)
            };
            owed.retain(|slot, owed| trim(slot, owed) || (owed.id.is_some() && is_due(slot)));
        }
        any_met
    }

    /// Takes the answer to a poll.
    pub fn set_offers(&mut self, offers: BTreeMap<u64, Holding>) {
        match &mut self.debt {
            Debt::Unknown => self.debt = Debt::Owes(offers.clone()),
            // It can't owe what it no longer offers: it has trimmed its log, or it lied.
            Debt::Owes(owed) => owed.retain(|slot, owed| {
                let Some(offer) = offers.get(slot) else { return false };
                let end = owed.ranges.last().map_or(0, |last| last.end);
                let before_end = offer.ranges.iter().filter(|range| range.start < end);
                owed.ranges = before_end.map(|range| range.start..range.end.min(end)).collect();
                owed.proof_kinds &= offer.proof_kinds;
                owed.id = owed.id.and(offer.id);
                true
            }),
        }
        self.offers = offers;
    }

    /// Stops asking it for these kinds of proof, or with `None` for anything, in `slot`.
    pub fn forget(&mut self, slot: u64, kinds: Option<u8>) {
        let owed = if let Debt::Owes(owed) = &mut self.debt { owed.get_mut(&slot) } else { None };
        for offer in self.offers.get_mut(&slot).into_iter().chain(owed) {
            match kinds {
                Some(kinds) => offer.proof_kinds &= !kinds,
                None => *offer = Holding::default(),
            }
        }
    }

    /// When it runs out of time to answer.
    pub fn answer_deadline(&self) -> Option<Duration> {
        self.is_awaited().then_some(self.waiting_since + PATIENCE)
    }
}
