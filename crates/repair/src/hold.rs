//! Which slots must not end yet, because a partner that delivers has offered them.
//!
//! An offer is only a partner's claim. It counts while the partner has given checked bytes of
//! slots that are as old, goes on giving, and has failed no offer since. So giving live sets holds
//! no old slot open.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;
use keelway_signature::PublicKey;
use keelway_types::SlotSet;

use super::budget::FillBudget;
use super::partner::Partner;
use super::{Repairer, View};

/// A partner that has run out of offers has this long to list more, before slots may end.
const LISTING_TIME: Duration = Duration::from_secs(4);
/// A partner counts as delivering for this long after its last checked bytes.
pub(super) const DELIVERY_LASTS: Duration = Duration::from_secs(4);
/// When a partner stops delivering, others have this long to take over. Time in which no peer
/// answers does not count, so a node that is cut off in mid-fetch ends none of those slots.
const HAND_OVER_TIME: Duration = Duration::from_secs(4);

/// What one partner was about to give.
#[derive(Debug)]
struct Hold {
    /// See [`Partner::believed_from`].
    from: u64,
    slots: SlotSet,
    renewed_at: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Holds(BTreeMap<PublicKey, Hold>);

impl Partner {
    /// What it has offered from slot `from` on, and the lacking slots that it is yet to list.
    fn coming(&self, from: u64, view: &View, budget: &FillBudget, now: Duration) -> SlotSet {
        let [open, late] = [&self.offers, &self.late_offers].map(|offers| {
            let slots = offers.range(from..).map(|(&slot, _)| slot..slot + 1);
            let join = |a: Range<u64>, b: Range<u64>| match a.end == b.start {
                true => Ok(a.start..b.end),
                false => Err((a, b)),
            };
            SlotSet::from_runs(slots.coalesce(join))
        });
        let mut slots = open.union(&late);
        let is_listing = slots.first().is_some_and(|slot| slot < self.survey.tail())
            || self.survey.delivered_at.is_some_and(|at| now < at + LISTING_TIME);
        if is_listing {
            let unlisted = self.survey.listed_below().max(from)..view.polled.start;
            view.holes(unlisted, budget).for_each(|hole| slots.insert_run(hole));
        }
        slots
    }
}

impl Repairer {
    pub(super) fn renew_holds(&mut self, view: &View, now: Duration) {
        let holds = &mut self.holds.0;
        holds.retain(|_, hold| self.contact.lasted_since(hold.renewed_at) < HAND_OVER_TIME);
        for partner in &mut self.partners {
            // It can't deliver what this node does not ask for.
            if self.catch_up.is_some() || view.congested {
                partner.delivered_at = now;
            }
            let is_delivering = now < partner.delivered_at.max(partner.held_up_at) + DELIVERY_LASTS;
            let Some(from) = partner.believed_from.filter(|_| is_delivering) else { continue };
            if holds.get(&partner.identity).is_none_or(|hold| from <= hold.from) {
                let slots = partner.coming(from, view, &self.budget, now);
                holds.insert(partner.identity, Hold { from, slots, renewed_at: now });
            }
        }
    }

    /// The slots that must not end now, as of the last step.
    pub fn coming(&self, view: &View) -> SlotSet {
        let mut coming = SlotSet::default();
        for run in self.holds.0.values().flat_map(|hold| hold.slots.within(0..u64::MAX)) {
            // The budget is left out, since a slot that is begun is finished even past it.
            view.holes(run, &FillBudget::default()).for_each(|hole| coming.insert_run(hole));
        }
        coming
    }
}
