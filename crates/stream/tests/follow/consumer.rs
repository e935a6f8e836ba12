//! A follower's consumer, which panics on a repeat, a hole or a splice.

#![allow(dead_code, reason = "the tests of running nodes share this file")]

use std::collections::BTreeMap;

use super::proto::{BlockName, FollowEvent, FollowKind, Inventory, Range};

#[derive(Default)]
pub struct Consumer {
    /// What it tells a node. The checks don't use it.
    pub list: Inventory,
    pub begun: BTreeMap<u64, Vec<Range>>,
    /// Each block's parent and bytes.
    pub blocks: BTreeMap<BlockName, (BlockName, Vec<u8>)>,
    /// A few words for each `block`, `abandoned`, `conflict` and `missing`.
    pub verdicts: Vec<String>,
}

impl Consumer {
    pub fn from_slot(slot: u64) -> Self {
        Self { list: Inventory::from_slot(slot), ..Self::default() }
    }

    pub fn take(&mut self, events: impl IntoIterator<Item = FollowEvent>) {
        for kind in events.into_iter().map(|event| event.kind.unwrap()) {
            self.list.note(&kind).unwrap();
            let Some(slot) = kind.slot() else { continue };
            assert!(Some(slot) >= self.list.lowest_slot(), "slot {slot} is too low");
            let verdict = self.check(slot, kind);
            self.verdicts.extend(verdict.map(|verdict| format!("{verdict} {slot}")));
        }
    }

    fn check(&mut self, slot: u64, kind: FollowKind) -> Option<String> {
        let name = |slot, id: &[u8]| (slot, id.try_into().unwrap());
        match kind {
            FollowKind::Range(range) => {
                assert!(!self.blocks.contains_key(&name(slot, &range.root)), "{slot} came again");
                let begun = self.begun.entry(slot).or_default();
                let (next, last) = (begun.last().map_or(0, |last| last.end), begun.last());
                assert_eq!(range.start, next, "a repeat or a hole in slot {slot}");
                assert!(last.is_none_or(|it| it.root == range.chained_root), "a splice in {slot}");
                begun.push(range);
                None
            }
            FollowKind::Block(block) => {
                let ranges = self.begun.remove(&slot).expect("a block without ranges");
                let (first, last) = (&ranges[0], &ranges[ranges.len() - 1]);
                assert_eq!((&first.chained_root, &last.root), (&block.parent_id, &block.id));
                let bytes = Vec::from_iter(ranges.iter().flat_map(|it| it.data.iter().copied()));
                assert_eq!(
                    (block.bytes, block.parent_slot),
                    (bytes.len() as u64, last.parent_slot)
                );
                let parent = name(block.parent_slot, &block.parent_id);
                assert!(self.blocks.insert(name(slot, &block.id), (parent, bytes)).is_none());
                Some("block".into())
            }
            FollowKind::Abandoned(abandoned) => {
                self.begun.remove(&slot).expect("nothing was begun");
                Some(format!("abandoned as {}", abandoned.reason))
            }
            FollowKind::Conflict(conflict) => {
                assert!(!self.verdicts.contains(&format!("{} {slot}", conflict.kind)));
                Some(conflict.kind)
            }
            FollowKind::Missing(missing) => {
                assert!(self.lacked_parents().contains(&name(slot, &missing.id)));
                Some(if missing.unscheduled { "unscheduled" } else { "missing" }.into())
            }
            _ => None,
        }
    }

    pub fn lacked_parents(&self) -> Vec<BlockName> {
        let is_lacked = |parent: &BlockName| {
            self.list.wants(parent.0) && parent.1 != [0; 32] && !self.blocks.contains_key(parent)
        };
        self.blocks.values().map(|block| block.0).filter(is_lacked).collect()
    }
}
