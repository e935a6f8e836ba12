//! What an observer must remember of its trusted upstreams across a restart, and its text.

use std::collections::BTreeMap;
use std::fmt;
use std::net::SocketAddr;
use std::ops::RangeInclusive;

use keelway_peers::net::Appointment;
use keelway_signature::PublicKey;
use keelway_types::SlotTiming;
use rangemap::RangeInclusiveMap;

/// The giver of leaders that a replaced delegate gave. No upstream has this key, so any may correct them.
const NOBODY: PublicKey = PublicKey([0; 32]);
/// More stretches than a node keeps epochs. Past that, the oldest count as the first upstream's.
const MOST_STRETCHES: usize = 512;

#[derive(Clone, Default, PartialEq)]
pub(super) struct Notes {
    /// The best upstream that has named the stored leaders of each slot.
    pub givers: RangeInclusiveMap<u64, PublicKey>,
    /// The slot lengths that each upstream last named while they were in force.
    pub timings: BTreeMap<PublicKey, SlotTiming>,
    /// Each upstream's newest word on who signs for it.
    pub appointments: BTreeMap<PublicKey, Appointment>,
    /// Nodes that can tell whether a delegate has been replaced.
    pub witnesses: Vec<SocketAddr>,
}

/// The slots whose leaders, by the stored `notes`, came from an upstream whose key `is_meant`.
pub fn slots_given_by(
    notes: &str,
    is_meant: impl Fn(PublicKey) -> bool,
) -> Vec<RangeInclusive<u64>> {
    let givers = Notes::parse(notes).givers.into_iter();
    givers.filter(|&(_, key)| key != NOBODY && is_meant(key)).map(|(slots, _)| slots).collect()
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
                let slots =
                    Some(first.parse().ok()?..=last.parse().ok()?).filter(|it| !it.is_empty());
                self.set_giver(slots?, key.parse().ok()?);
            }
            ["lengths", key, ref changes @ ..] => {
                let changes = changes.iter().map(|it| it.parse().ok()).collect::<Option<Vec<_>>>();
                self.timings.insert(key.parse().ok()?, SlotTiming::new(changes?).ok()?);
            }
            ["signer", key, word] => {
                let word = borsh::from_slice(&hex::decode(word).ok()?).ok()?;
                self.appointments.insert(key.parse().ok()?, word);
            }
            ["witness", address] => self.witnesses.push(address.parse().ok()?),
            _ => {}
        }
        Some(())
    }

    pub fn set_giver(&mut self, slots: RangeInclusive<u64>, giver: PublicKey) {
        self.givers.insert(slots, giver);
        while self.givers.len() > MOST_STRETCHES
            && let Some((oldest, _)) = self.givers.first_range_value()
        {
            self.givers.remove(oldest.clone());
        }
    }

    /// Lets any upstream correct what was given under this key.
    pub fn disown(&mut self, giver: PublicKey) {
        let disowned = |(slots, &key): (&RangeInclusive<u64>, _)| {
            (slots.clone(), if key == giver { NOBODY } else { key })
        };
        self.givers = self.givers.iter().map(disowned).collect();
    }
}

impl fmt::Display for Notes {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (slots, key) in self.givers.iter() {
            writeln!(out, "leaders {} {} {key}", slots.start(), slots.end())?;
        }
        for (key, timing) in &self.timings {
            let changes = String::from_iter(timing.changes().iter().map(|it| format!(" {it}")));
            writeln!(out, "lengths {key}{changes}")?;
        }
        for (key, word) in &self.appointments {
            writeln!(
                out,
                "signer {key} {}",
                hex::encode(borsh::to_vec(word).or(Err(fmt::Error))?)
            )?;
        }
        self.witnesses.iter().try_for_each(|address| writeln!(out, "witness {address}"))
    }
}
