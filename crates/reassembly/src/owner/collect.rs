//! From authentic fragments to a verdict on their set.

use keelway_fragment::{Authentic, FragmentBuf, Hashed, Offer, Positions, SetKey, WholeSet};

use super::intake::Arrival;
use super::sets::State;
use super::{Origin, Output, Owner, RelaySource, Relayed};
use crate::{Claim, Outcome, Report, Witnessed};

impl Owner {
    pub(super) fn take_member(
        &mut self,
        arrival: Arrival<'_>,
        hashed: Hashed<'_>,
        out: &mut Output,
    ) -> Outcome {
        // An earlier fragment of this round may have failed the set.
        let Some(set) = self.sets.collecting(arrival.fragment.key()) else {
            return Outcome::Duplicate;
        };
        let offer = set.partial.offer(hashed);
        self.settle_offer(arrival, offer, out)
    }

    pub(super) fn take_authentic(
        &mut self,
        arrival: Arrival<'_>,
        authentic: Authentic<'_>,
        out: &mut Output,
    ) -> Outcome {
        let key = arrival.fragment.key();
        let Some(tracked) = self.sets.get_mut(key) else {
            self.sets.open(authentic);
            return self.settle_offer(arrival, Offer::Added, out);
        };
        if tracked.root != crate::Tag::of(authentic.root()) {
            if !std::mem::replace(&mut tracked.rival_reported, true) {
                self.report_rival(authentic, out);
            }
            return Outcome::Conflicting;
        }
        let offer = match &mut tracked.state {
            State::Finished => Offer::Duplicate,
            State::Collecting(set) => set.partial.add(authentic),
            State::Dropped(_) => {
                self.sets.open(authentic);
                Offer::Added
            }
        };
        self.settle_offer(arrival, offer, out)
    }

    /// The sequencer must hear of the version that this owner keeps before it hears of the rival.
    fn report_rival(&mut self, rival: Authentic<'_>, out: &mut Output) {
        let fragment = rival.fragment();
        if let Some(set) = self.sets.collecting(fragment.key()) {
            set.report_claim(out);
        }
        let claim = Claim::of_fragment(fragment, *rival.root());
        let facts = Witnessed { claim, witnesses: vec![fragment.to_buf()] };
        self.verdicts.push(Report::Claim { facts, held: Positions::default() });
    }

    fn settle_offer(&mut self, arrival: Arrival<'_>, offer: Offer, out: &mut Output) -> Outcome {
        match offer {
            Offer::Added => {
                self.note_added(arrival, out);
                Outcome::Accepted
            }
            Offer::Duplicate => Outcome::Duplicate,
            Offer::NotProven => Outcome::BadProof,
            Offer::Inconsistent(proof) => {
                self.fail(arrival.fragment.key(), proof);
                Outcome::Conflicting
            }
        }
    }

    fn note_added(&mut self, Arrival { fragment, packet }: Arrival<'_>, out: &mut Output) {
        let (key, position) = (fragment.key(), fragment.position());
        let Some(set) = self.sets.collecting(key) else { return };
        if !std::mem::replace(&mut set.touched, true) {
            self.touched.push(key);
        }
        set.repaired += u8::from(packet.origin == Origin::Repair);
        // Positions past the k-th must not make the set look younger than it is.
        if set
            .partial
            .coding()
            .is_none_or(|coding| set.partial.held().len() <= coding.shape.k.into())
        {
            set.received_unix = set.received_unix.max(packet.received_unix);
        }
        if let Some(wanted) = &self.relay
            && !set.relayed.contains(position)
        {
            set.relayed.insert(position);
            if wanted(key, position) {
                let source = RelaySource::Arrived(packet.origin);
                out.relay.push(Relayed { key, position, bytes: fragment.bytes().to_vec(), source });
            }
        }
    }

    /// Recovers each set that this batch has brought to k positions.
    pub(super) fn recover_touched(&mut self, out: &mut Output) {
        for place in 0..self.touched.len() {
            let key = self.touched[place];
            let Some(set) = self.sets.collecting(key).filter(|set| set.partial.is_recoverable())
            else {
                continue;
            };
            match set.partial.recover(&mut self.workspace) {
                Ok(whole) => self.succeed(whole, out),
                Err(proof) => {
                    self.counters.recoveries += 1;
                    self.fail(key, proof);
                }
            }
        }
    }

    /// Finishes a set whose fragments the workspace has just rebuilt.
    pub(super) fn succeed(&mut self, whole: WholeSet, out: &mut Output) {
        let key = whole.key();
        let Some(set) = self.sets.finish(key) else { return };
        self.counters.recoveries += 1;
        if let Some(wanted) = &self.relay {
            let shape = whole.coding().shape;
            let source = RelaySource::Recovered { repaired: set.repaired > 0 };
            for position in 0..shape.k + shape.m {
                if !set.relayed.contains(position)
                    && wanted(key, position)
                    && let Some(fragment) = self.workspace.fragment(position)
                {
                    let bytes = fragment.bytes().to_vec();
                    out.relay.push(Relayed { key, position, bytes, source });
                }
            }
        }
        let (repaired, received_unix) = (set.repaired, set.received_unix);
        self.verdicts.push(Report::Recovered { set: whole, repaired, received_unix });
    }

    fn fail(&mut self, key: SetKey, proof: Vec<FragmentBuf>) {
        if let Some(set) = self.sets.finish(key) {
            self.verdicts.push(Report::Failed { facts: set.facts(), proof });
        }
    }
}
