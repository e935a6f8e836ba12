//! What an observer must remember of its trusted upstreams across a restart, and its text.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_peers::net::Appointment;
use keelway_signature::PublicKey;
use keelway_types::SlotTiming;
use rangemap::{RangeInclusiveMap, RangeInclusiveSet};

use crate::Upstream;
use crate::message::Trail;

/// Stands for a replaced delegate or a dropped upstream. No upstream has this key, so any may correct what it gave.
pub(super) const NOBODY: PublicKey = PublicKey([0; 32]);
/// More stretches than a node keeps epochs. Past that, the oldest count as the first upstream's.
const MOST_STRETCHES: usize = 512;

#[derive(Clone, Default, PartialEq)]
pub(super) struct Notes {
    /// The best upstream that has named the stored leaders of each slot.
    pub givers: RangeInclusiveMap<u64, PublicKey>,
    /// The slots for which each upstream has named the stored leaders, as the best one or not.
    pub backed: BTreeMap<PublicKey, RangeInclusiveSet<u64>>,
    /// The slot lengths that each upstream last named while they were in force.
    pub timings: BTreeMap<PublicKey, SlotTiming>,
    /// Each upstream's newest statement of who signs for it.
    pub appointments: BTreeMap<PublicKey, Appointment>,
    /// Nodes that can tell whether a delegate has been replaced.
    pub revocation_sources: Vec<SocketAddr>,
    /// How to find each upstream again, by its name in the setting.
    pub trails: Vec<(Upstream, Trail)>,
}

/// In the stored `notes`, hands on what the upstreams gave whose key `is_dropped`. It also gives the slots
/// whose leaders no other has named. `timing` is the stored one, and `named` is the setting.
pub fn without_dropped(
    notes: &str,
    timing: Option<&SlotTiming>,
    named: &[Upstream],
    is_dropped: impl Fn(PublicKey) -> bool,
) -> (String, Vec<RangeInclusive<u64>>) {
    let mut notes = Notes::parse(notes);
    let is_dropped = |key: &PublicKey| *key != NOBODY && is_dropped(*key);
    let orphans = notes.givers.iter().filter(|it| is_dropped(it.1)).map(|it| it.0.clone());
    let mut orphans = RangeInclusiveSet::from_iter(orphans);
    notes.backed.retain(|key, _| !is_dropped(key));
    let mut heirs = Vec::from_iter(notes.backed.clone());
    heirs.sort_by_key(|(key, _)| {
        named.iter().position(|it| it.key == Some(*key)).unwrap_or(usize::MAX)
    });
    for (key, backed) in heirs {
        for slots in &orphans & &backed {
            notes.set_giver(slots.clone(), key);
            orphans.remove(slots);
        }
    }
    let dropped = Vec::from_iter(notes.timings.extract_if(.., |key, _| is_dropped(key)));
    let in_force = dropped.into_iter().find(|it| Some(&it.1) == timing);
    notes.timings.extend(in_force.map(|it| (NOBODY, it.1)));
    (notes.to_string(), orphans.into_iter().collect())
}

/// Adds to the stored `notes` that no upstream gave the default slot lengths, so any may replace them.
pub fn with_default_timing(notes: &str) -> String {
    let mut notes = Notes::parse(notes);
    notes.timings.insert(NOBODY, SlotTiming::default());
    notes.to_string()
}

fn parse_slots(first: &str, last: &str) -> Option<RangeInclusive<u64>> {
    Some(first.parse().ok()?..=last.parse().ok()?).filter(|it| !it.is_empty())
}

fn keep_newest(stretches: &mut RangeInclusiveSet<u64>) {
    while stretches.len() > MOST_STRETCHES
        && let Some(oldest) = stretches.first()
    {
        stretches.remove(oldest.clone());
    }
}

impl Notes {
    /// A damaged line is left out.
    pub fn parse(text: &str) -> Self {
        let mut notes = Self::default();
        text.lines().for_each(|line| _ = notes.take_line(line));
        notes
    }

    fn take_line(&mut self, line: &str) -> Option<()> {
        match Vec::from_iter(line.split(' '))[..] {
            ["leaders", first, last, key] => {
                self.set_giver(parse_slots(first, last)?, key.parse().ok()?);
            }
            ["backs", first, last, key] => self.back(parse_slots(first, last)?, key.parse().ok()?),
            ["lengths", key, ref changes @ ..] => {
                let changes = changes.iter().map(|it| it.parse().ok()).collect::<Option<Vec<_>>>();
                self.timings.insert(key.parse().ok()?, SlotTiming::new(changes?).ok()?);
            }
            ["signer", key, appointment] => {
                let appointment = from_hex(appointment)?;
                self.appointments.insert(key.parse().ok()?, appointment);
            }
            ["witness", address] => self.revocation_sources.push(address.parse().ok()?),
            ["trail", upstream, trail] => {
                let trail = from_hex(trail)?;
                self.trails.push((upstream.parse().ok()?, trail));
            }
            _ => {}
        }
        Some(())
    }

    /// The slots whose stored leaders this upstream has named.
    pub fn named_by(&self, key: PublicKey) -> RangeInclusiveSet<u64> {
        let given = self.givers.iter().filter(|it| *it.1 == key).map(|it| it.0.clone());
        given.chain(self.backed.get(&key).cloned().unwrap_or_default()).collect()
    }

    pub fn set_giver(&mut self, slots: RangeInclusive<u64>, giver: PublicKey) {
        self.givers.insert(slots, giver);
        while self.givers.len() > MOST_STRETCHES
            && let Some((oldest, _)) = self.givers.first_range_value()
        {
            self.givers.remove(oldest.clone());
        }
    }

    pub fn back(&mut self, slots: RangeInclusive<u64>, key: PublicKey) {
        let backed = self.backed.entry(key).or_default();
        backed.insert(slots);
        keep_newest(backed);
    }

    /// Notes that the upstreams whose key `is_meant` don't name the stored leaders of these slots.
    pub fn unback(
        &mut self,
        slots: &RangeInclusiveSet<u64>,
        is_meant: impl Fn(&PublicKey) -> bool,
    ) {
        for (_, backed) in self.backed.iter_mut().filter(|it| is_meant(it.0)) {
            slots.iter().for_each(|it| backed.remove(it.clone()));
            keep_newest(backed);
        }
    }

    /// Lets any upstream correct what was given under this key.
    pub fn disown(&mut self, giver: PublicKey) {
        let disowned = |(slots, &key): (&RangeInclusive<u64>, _)| {
            (slots.clone(), if key == giver { NOBODY } else { key })
        };
        self.givers = self.givers.iter().map(disowned).collect();
        self.backed.remove(&giver);
    }
}

fn to_hex(value: &impl BorshSerialize) -> String {
    hex::encode(borsh::to_vec(value).expect("a vector takes any write"))
}

fn from_hex<T: BorshDeserialize>(text: &str) -> Option<T> {
    borsh::from_slice(&hex::decode(text).ok()?).ok()
}

impl fmt::Display for Notes {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (slots, key) in self.givers.iter() {
            writeln!(out, "leaders {} {} {key}", slots.start(), slots.end())?;
        }
        for (key, backed) in &self.backed {
            backed
                .iter()
                .try_for_each(|it| writeln!(out, "backs {} {} {key}", it.start(), it.end()))?;
        }
        for (key, timing) in &self.timings {
            let changes = String::from_iter(timing.changes().iter().map(|it| format!(" {it}")));
            writeln!(out, "lengths {key}{changes}")?;
        }
        for (key, appointment) in &self.appointments {
            writeln!(out, "signer {key} {}", to_hex(appointment))?;
        }
        for (upstream, trail) in &self.trails {
            writeln!(out, "trail {upstream} {}", to_hex(trail))?;
        }
        self.revocation_sources.iter().try_for_each(|address| writeln!(out, "witness {address}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_upstreams_slots_go_to_one_that_still_names_their_leaders() {
        let [dropped, kept, replaced] = [1, 2, 3].map(|it| PublicKey([it; 32]));
        let (mut notes, timing) = (Notes::default(), SlotTiming::default());
        notes.set_giver(0..=99, dropped);
        notes.timings.insert(dropped, timing.clone());
        for (key, last) in [(dropped, 99), (kept, 49), (replaced, 99)] {
            notes.back(0..=last, key);
        }
        notes.unback(&[10..=19].into(), |_| true);
        notes.disown(replaced);
        let (after, revoked) =
            without_dropped(&notes.to_string(), Some(&timing), &[], |it| it == dropped);
        assert_eq!(revoked, [10..=19, 50..=99]);
        let after = Notes::parse(&after);
        assert_eq!(after.givers.get(&49), Some(&kept));
        assert_eq!(after.timings, [(NOBODY, timing)].into());
    }
}
