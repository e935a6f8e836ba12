//! Tells the changes of a list that an import made from those that an operator planned. They look
//! alike, so comments in the list name the slots of the imports, and the rotations that those made.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Context;
use keelway_fragment::Schedule;
use keelway_peers::Peer;
use keelway_signature::PublicKey;

use super::rotations::{Rotation, rotations_in};

const COMMENT: &str = "# Imported at slots:";
const KEYS_COMMENT: &str = "# Imported as new identities:";

#[derive(Default)]
pub struct Imports {
    slots: BTreeSet<u64>,
    new_keys: BTreeSet<PublicKey>,
}

impl Imports {
    pub fn in_file(list: &Path) -> anyhow::Result<Self> {
        // A pipe has been read to its end.
        if !list.is_file() {
            return Ok(Self::default());
        }
        let text = std::fs::read_to_string(list).with_context(|| list.display().to_string())?;
        let words = |comment| {
            let lines =
                text.lines().filter_map(move |line| Some(line.split_once::<&str>(comment)?.1));
            lines.flat_map(str::split_whitespace)
        };
        Ok(Self {
            slots: words(COMMENT).flat_map(str::parse).collect(),
            new_keys: words(KEYS_COMMENT).flat_map(str::parse).collect(),
        })
    }

    pub fn has(&self, slot: u64) -> bool {
        self.slots.contains(&slot)
    }

    pub fn after(&self, slot: u64) -> impl Iterator<Item = u64> {
        self.slots.iter().copied().filter(move |it| *it > slot)
    }

    /// The rotations in `peers` that no import made.
    pub fn planned(&self, peers: &[Peer]) -> Vec<Rotation> {
        rotations_in(peers).into_iter().filter(|it| !self.new_keys.contains(&it.new)).collect()
    }

    /// Takes every rotation in the finished list for an import's, unless it was `planned`.
    pub fn note_rotations(&mut self, peers: &[Peer], planned: &[Rotation]) {
        let is_imported = |it: &Rotation| planned.iter().all(|plan| plan.new != it.new);
        self.new_keys =
            rotations_in(peers).into_iter().filter(is_imported).map(|it| it.new).collect();
    }

    /// Returns the imports that this one replaces. Its stakes hold until its epoch ends, so any that
    /// follow it in that epoch were a mistake.
    pub fn add(&mut self, slot: u64) -> BTreeSet<u64> {
        let epoch = |slot| slot / Schedule::SLOTS_PER_EPOCH;
        let follows = |it: &u64| *it > slot && epoch(*it) == epoch(slot);
        let replaced = self.slots.extract_if(.., follows).collect();
        self.slots.insert(slot);
        replaced
    }

    /// The lines for a list whose stakes change at these slots. An import from `newest` on is named even
    /// if it changed nothing, since its stakes must outlast a later import for an earlier slot.
    pub fn comment(&self, change_slots: &BTreeSet<u64>, newest: u64) -> String {
        let slots = self.slots.iter().filter(|it| **it >= newest || change_slots.contains(it));
        let slots = slots.filter(|slot| **slot > 0);
        let slots: String = slots.map(|slot| format!(" {slot}")).collect();
        let keys: String = self.new_keys.iter().map(|key| format!(" {key}")).collect();
        let lines =
            [(COMMENT, slots), (KEYS_COMMENT, keys)].into_iter().filter(|it| !it.1.is_empty());
        lines.map(|(comment, words)| format!("{comment}{words}\n")).collect()
    }
}
