//! Tells the changes of a list that an import made from those that an operator planned. They look
//! alike, so a comment in the list names the slots of the imports.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Context;
use keelway_fragment::Schedule;

const COMMENT: &str = "# Imported at slots:";

#[derive(Default)]
pub struct Imports(BTreeSet<u64>);

impl Imports {
    pub fn in_file(list: &Path) -> anyhow::Result<Self> {
        // A pipe has been read to its end.
        if !list.is_file() {
            return Ok(Self::default());
        }
        let text = std::fs::read_to_string(list).with_context(|| list.display().to_string())?;
        let slots = text.lines().filter_map(|line| Some(line.split_once(COMMENT)?.1));
        Ok(Self(slots.flat_map(str::split_whitespace).flat_map(str::parse).collect()))
    }

    /// Returns the imports that this one replaces. Its stakes hold until its epoch ends, so any that
    /// follow it in that epoch were a mistake.
    pub fn add(&mut self, slot: u64) -> BTreeSet<u64> {
        let epoch = |slot| slot / Schedule::SLOTS_PER_EPOCH;
        let follows = |it: &u64| *it > slot && epoch(*it) == epoch(slot);
        let replaced = self.0.extract_if(.., follows).collect();
        self.0.insert(slot);
        replaced
    }

    /// The line for a list whose stakes change at these slots, if an import made any of the changes.
    pub fn comment(&self, change_slots: &BTreeSet<u64>) -> String {
        let slots = self.0.intersection(change_slots).filter(|slot| **slot > 0);
        let slots: String = slots.map(|slot| format!(" {slot}")).collect();
        if slots.is_empty() { slots } else { format!("{COMMENT}{slots}\n") }
    }
}
