//! From raw packets to authentic fragments, at the least cost that settles each one.
//!
//! A *member* carries the signature of a set being collected, so its proof alone decides. Any other
//! fragment is a *stranger* and needs a signature check. A batch takes up to three rounds, so that
//! one check turns the rest of a new set into members, a copy waits for its original's verdict,
//! and no more of a set is hashed than its recovery needs. In the last round nothing waits.

use std::time::Duration;

use keelway_fragment::{
    Authentic, Fragment, Hashed, Malformed, PublicKey, authenticate, climb, hash_leaves,
    prefetch_header,
};

use super::round::Standing;
use super::{Load, Output, Owner, Packet, triage};
use crate::{Now, Outcome};

const ROUNDS: usize = 3;

/// A well-formed fragment in the window, and the packet that it came in.
#[derive(Clone, Copy)]
pub(super) struct Arrival<'a> {
    pub fragment: Fragment<'a>,
    pub packet: &'a Packet<'a>,
}

impl Owner {
    /// Checks packets on behalf of another owner, which a flood is aimed at. Returns the authentic
    /// ones, for that owner to take as usual, adds those left unchecked to `shed`, and counts the
    /// rest here. No set is touched.
    pub fn screen<'a>(
        &mut self,
        packets: &'a [Packet<'a>],
        now: Now,
        load: Load,
        shed: &mut Vec<Packet<'a>>,
    ) -> Vec<Packet<'a>> {
        let mut strangers = Vec::with_capacity(packets.len());
        for packet in packets {
            let stranger = self.admit(packet).and_then(|fragment| {
                let leader = self.schedule.leader(fragment.slot()).ok_or(Outcome::Unscheduled)?;
                Ok((Arrival { fragment, packet }, *leader))
            });
            match stranger {
                Ok(stranger) => strangers.push(stranger),
                Err(outcome) => self.counters[outcome] += 1,
            }
        }
        let fragments: Vec<_> = strangers.iter().map(|(arrival, _)| arrival.fragment).collect();
        let mut leaves = Vec::with_capacity(fragments.len());
        hash_leaves(&fragments, &mut leaves);
        let authentic = self.check_strangers(&strangers, &leaves, now.monotonic, load, shed);
        authentic.into_iter().map(|(arrival, _)| *arrival.packet).collect()
    }

    pub(super) fn ingest_batch<'a>(
        &mut self,
        packets: &'a [Packet<'a>],
        now: Duration,
        load: Load,
        out: &mut Output,
        shed: &mut Vec<Packet<'a>>,
    ) {
        packets.iter().for_each(|packet| prefetch_header(packet.bytes));
        let mut waiting = Vec::with_capacity(packets.len());
        for packet in packets {
            match self.admit(packet) {
                Ok(fragment) => waiting.push(Arrival { fragment, packet }),
                Err(outcome) => self.counters[outcome] += 1,
            }
        }
        for round in 1..=ROUNDS {
            if waiting.is_empty() {
                break;
            }
            let work = self.pick_round(&mut waiting, load, round < ROUNDS);
            self.run_round(&work, now, load, out, shed);
            self.recover_touched(out);
        }
    }

    fn admit<'a>(&self, packet: &Packet<'a>) -> Result<Fragment<'a>, Outcome> {
        match Fragment::parse(packet.bytes, self.chain_version) {
            Err(Malformed::WrongChainVersion) => Err(Outcome::WrongChainVersion),
            Err(_) => Err(Outcome::Malformed),
            Ok(fragment) if fragment.slot() < self.window.first => Err(Outcome::TooOld),
            Ok(fragment) if fragment.slot() > self.window.last => Err(Outcome::TooNew),
            Ok(fragment) => Ok(fragment),
        }
    }

    fn run_round<'a>(
        &mut self,
        work: &[(Arrival<'a>, Standing)],
        now: Duration,
        load: Load,
        out: &mut Output,
        shed: &mut Vec<Packet<'a>>,
    ) {
        let fragments: Vec<_> = work.iter().map(|(arrival, _)| arrival.fragment).collect();
        let mut hashed = Vec::with_capacity(work.len());
        hash_leaves(&fragments, &mut hashed);

        let count = work.iter().filter(|(_, it)| matches!(it, Standing::Stranger(_))).count();
        let (mut strangers, mut leaves) = (Vec::with_capacity(count), Vec::with_capacity(count));
        for (&(arrival, standing), hashed) in work.iter().zip(hashed) {
            match standing {
                Standing::Member => {
                    let outcome = self.take_member(arrival, hashed, out);
                    self.counters[outcome] += 1;
                }
                Standing::Stranger(leader) => {
                    strangers.push((arrival, leader));
                    leaves.push(hashed);
                }
            }
        }
        if !strangers.is_empty() {
            for (arrival, authentic) in self.check_strangers(&strangers, &leaves, now, load, shed) {
                let outcome = self.take_authentic(arrival, authentic, out);
                self.counters[outcome] += 1;
            }
        }
    }

    /// Returns the authentic ones, adds the unchecked to `shed`, and counts the rest.
    fn check_strangers<'a>(
        &mut self,
        strangers: &[(Arrival<'a>, PublicKey)],
        leaves: &[Hashed<'a>],
        now: Duration,
        load: Load,
        shed: &mut Vec<Packet<'a>>,
    ) -> Vec<(Arrival<'a>, Authentic<'a>)> {
        let mut rooted = Vec::with_capacity(leaves.len());
        climb(leaves, &mut rooted);
        if load == Load::Behind {
            self.triage.note_sightings(&rooted);
        }
        let mut on_trust = triage::CHECKS_ON_TRUST;
        let mut arrivals = Vec::with_capacity(rooted.len());
        let mut checks = Vec::with_capacity(rooted.len());
        for (&(arrival, leader), rooted) in strangers.iter().zip(&rooted) {
            if load != Load::Behind
                || self.triage.is_promising(rooted, arrival.packet.origin, now, &mut on_trust)
            {
                arrivals.push(arrival);
                checks.push((*rooted, leader));
            } else {
                shed.push(*arrival.packet);
            }
        }

        let mut verdicts = Vec::with_capacity(checks.len());
        authenticate(&checks, &mut self.verifier, &mut verdicts);
        let mut passed = Vec::new();
        for ((arrival, (rooted, _)), verdict) in arrivals.into_iter().zip(&checks).zip(&verdicts) {
            match *verdict {
                Some(authentic) => passed.push((arrival, authentic)),
                None => {
                    if load == Load::Behind {
                        self.triage.note_forgery(rooted, arrival.packet.origin, now);
                    }
                    self.counters[Outcome::BadSignature] += 1;
                }
            }
        }
        passed
    }
}
