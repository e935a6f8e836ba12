//! What a fill has done and has left to do. It travels in each cursor, in front of the node's own.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use keelway_proto::runs::{self, Runs};
use keelway_proto::{Late, Refusal, unfilled};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::conflicts::GivenConflicts;
use super::earlier_gaps;
use super::wanted::{Prospect, Wanted, within};

const PREFIX: &str = "f3.";
const PREFIX_OF_0_4: &str = "f2.";
const PREFIX_OF_0_3: &str = "f1.";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Progress {
    pub wanted: Wanted,
    /// Wanted slots whose ending is held back, since their blocks may be about to come.
    #[serde(with = "runs")]
    pub untold: Runs,
    /// Slots that are over in the node's stream, and of which the consumer has ranges.
    pub open: BTreeMap<u64, OpenSlot>,
    /// The blocks to get with FetchBlock. The first is being fetched.
    pub fetches: VecDeque<Fetch>,
    /// Slots whose blocks were given without a `late`. The node may yet say `late` for them.
    #[serde(with = "runs")]
    pub given: Runs,
    /// A lower slot that is not wanted may have been given.
    pub doubted_below: u64,
    /// The slots and parents of given blocks, of which the node's cursor has yet to learn.
    pub unreported: Vec<(u64, Option<u64>)>,
    /// It follows the other fields in a cursor, and is left out while it is empty and so is [`Wanted::older`], which comes last.
    #[serde(skip)]
    pub conflicts: GivenConflicts,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct OpenSlot {
    pub next_index: u32,
    /// The start of the last range's root.
    pub last_root: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Fetch {
    pub slot: u64,
    pub id: Vec<u8>,
    /// The parent's slot and id, if a `late` announced the block. Any other block is half given, or
    /// is the parent of History's next, so History waits for it.
    pub late: Option<(u64, Vec<u8>)>,
    /// A call for it took so long that the block can't be in the node's log. Nothing waits for it.
    #[serde(skip)]
    pub is_slow: bool,
}

impl Fetch {
    pub fn new(slot: u64, id: Vec<u8>, late: Option<(u64, Vec<u8>)>) -> Self {
        Self { slot, id, late, is_slow: false }
    }

    /// Whether a `late` announced it, for this slot but with another id.
    pub fn is_late_of_another(&self, slot: u64, id: &[u8]) -> bool {
        self.slot == slot && self.late.is_some() && self.id != id
    }
}

impl Progress {
    /// It is never the node's cursor alone, which would not show that a fill has kept track.
    pub fn cursor(&self, node_cursor: &str) -> String {
        let mut bytes = postcard::to_extend(self, Vec::new()).expect("every length is known");
        let older = Some(self.wanted.older()).filter(|it| it.iter().any(|it| !it.is_empty()));
        if self.conflicts != GivenConflicts::default() || older.is_some() {
            bytes = postcard::to_extend(&self.conflicts, bytes).expect("every length is known");
        }
        if let Some(older) = older {
            bytes = postcard::to_extend(older, bytes).expect("every length is known");
        }
        let fields = format!("{}.{node_cursor}", BASE64_URL_SAFE_NO_PAD.encode(bytes));
        format!("{PREFIX}{}.{fields}", checksum_of(&fields))
    }

    /// Splits a cursor into the fill's part and the node's.
    pub fn from_cursor(cursor: &str) -> Result<(Self, &str), Refusal> {
        let text = trimmed(cursor);
        let parts = match text.split_at_checked(PREFIX.len()) {
            Some((PREFIX, rest)) => checked(rest).and_then(Self::parse),
            Some((PREFIX_OF_0_4, rest)) => checked(rest).and_then(Self::parse_0_4),
            Some((PREFIX_OF_0_3, rest)) => checked(rest).and_then(Self::parse_0_3),
            _ => {
                let doubted_below = unfilled::in_cursor(text).unwrap_or(u64::MAX);
                Some((Self { doubted_below, ..Self::default() }, cursor))
            }
        };
        parts.ok_or_else(|| Refusal::BadCursor("bad cursor: it was cut short or changed".into()))
    }

    /// Wants the slots that the node's cursor has without a block, unless a fill may have given one.
    pub fn want_earlier_gaps(&mut self, node_cursor: &str) {
        let gaps = earlier_gaps::in_cursor(trimmed(node_cursor)).unwrap_or_default();
        for run in within(&gaps, self.doubted_below..=u64::MAX) {
            self.given.gaps(&run).for_each(|run| self.wanted.insert(run, Prospect::Unasked));
        }
    }

    /// Takes out a fetch whose slot may have had its block, and returns the `late` for it.
    pub fn take_doubted_late(&mut self) -> Option<Late> {
        let is_doubted = |&Fetch { slot, ref late, .. }: &Fetch| {
            late.is_some()
                && slot < self.doubted_below
                && !self.wanted.overlaps(&(slot..=slot))
                && !self.open.contains_key(&slot)
        };
        let place = self.fetches.iter().position(is_doubted)?;
        let Fetch { slot, id, late, .. } = self.fetches.remove(place)?;
        let (parent_slot, parent_id) = late?;
        Some(Late {
            slot,
            id: id.into(),
            parent_slot,
            parent_id: parent_id.into(),
            alpenglow: None,
            maybe_had: true,
        })
    }

    /// For a cursor with no record of what a fill gave. Any slot that it has ended may have been filled.
    fn unknown() -> Self {
        Self { doubted_below: u64::MAX, ..Self::default() }
    }

    fn parse(fields: &str) -> Option<(Self, &str)> {
        let (mut progress, rest, node_cursor) = decode::<Self>(fields)?;
        let mut rest = &rest[..];
        if !rest.is_empty() {
            (progress.conflicts, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        if !rest.is_empty() {
            progress.wanted.restore_older(postcard::from_bytes(rest).ok()?)?;
        }
        Some((progress, node_cursor))
    }

    fn parse_0_4(fields: &str) -> Option<(Self, &str)> {
        type Slots = RangeInclusive<u64>;
        type Name = (u64, Vec<u8>);
        #[derive(Deserialize)]
        struct Old {
            searches: Vec<(Slots, u64)>,
            #[serde(with = "runs")]
            untold: Runs,
            open: BTreeMap<u64, OpenSlot>,
            lates: Vec<(Name, Name)>,
            #[serde(with = "runs")]
            given: Runs,
            forgotten: Option<Slots>,
        }
        let (Old { searches, untold, open, lates, given, forgotten }, _, node_cursor) =
            decode(fields)?;
        let mut wanted = Wanted::default();
        for (slots, _) in searches {
            (!slots.is_empty()).then(|| wanted.unasked.extend(given.gaps(&slots)))?;
        }
        let fetch = |((slot, id), parent)| Fetch::new(slot, id, Some(parent));
        let fetches = lates.into_iter().map(fetch).collect();
        let doubted_below = forgotten.map_or(0, |slots| slots.end().saturating_add(1));
        Some((
            Self { wanted, untold, open, fetches, given, doubted_below, ..Self::default() },
            node_cursor,
        ))
    }

    fn parse_0_3(fields: &str) -> Option<(Self, &str)> {
        let [next, last, end, root, node_cursor] = fields.splitn(5, '.').collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let (next, last, mut progress) = (next.parse().ok()?, last.parse().ok()?, Self::unknown());
        (next <= last).then_some(())?;
        progress.wanted.unasked.insert(next..=last);
        progress.untold.insert(next..=last);
        if let Ok(next_index) = end.parse() {
            progress.open.insert(next, OpenSlot { next_index, last_root: hex::decode(root).ok()? });
        }
        Some((progress, node_cursor))
    }
}

fn trimmed(cursor: &str) -> &str {
    cursor.trim_matches(|c: char| c.is_whitespace() || c == '\u{feff}')
}

/// Also returns the fill's bytes that follow the value, and the node's cursor.
fn decode<T: DeserializeOwned>(fields: &str) -> Option<(T, Vec<u8>, &str)> {
    let (own, node_cursor) = fields.split_once('.')?;
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(own).ok()?;
    let (value, rest) = postcard::take_from_bytes(&bytes).ok()?;
    Some((value, rest.to_vec(), node_cursor))
}

fn checked(text: &str) -> Option<&str> {
    let (checksum, fields) = text.split_once('.')?;
    (checksum == checksum_of(fields)).then_some(fields)
}

fn checksum_of(fields: &str) -> String {
    format!("{:08x}", crc32fast::hash(fields.as_bytes()))
}
