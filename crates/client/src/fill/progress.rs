//! What a fill has done and has left to do. It travels in each cursor, in front of the node's own.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use keelway_proto::runs::{self, Runs};
use keelway_proto::{Late, Refusal};
use serde::{Deserialize, Serialize};

const PREFIX: &str = "f2.";
/// Version 0.3.0 wrote these.
const OLD_PREFIX: &str = "f1.";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Progress {
    /// The gaps to ask History for. The first is being worked on.
    pub searches: Vec<Search>,
    /// Slots of those whose `gap` is held back, since their blocks may be about to come.
    #[serde(with = "runs")]
    pub untold: Runs,
    /// Slots that are over in the node's stream and still open for the consumer.
    pub open: BTreeMap<u64, OpenSlot>,
    /// The `late` events to fetch the blocks of. The first is being fetched.
    pub lates: VecDeque<LateBlock>,
    /// Slots of searches whose blocks were given. The node does not know that, and may say `late`.
    #[serde(with = "runs")]
    pub given: Runs,
    /// The stretch of which `given` has let go.
    pub forgotten: Option<RangeInclusive<u64>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Search {
    pub slots: RangeInclusive<u64>,
    /// History has got this far.
    pub next: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct OpenSlot {
    pub next_index: u32,
    /// The start of the last range's root.
    pub last_root: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LateBlock {
    pub slot: u64,
    pub id: Vec<u8>,
    parent_slot: u64,
    parent_id: Vec<u8>,
}

impl From<&Late> for LateBlock {
    fn from(late: &Late) -> Self {
        let (id, parent_id) = (late.id.to_vec(), late.parent_id.to_vec());
        Self { slot: late.slot, id, parent_slot: late.parent_slot, parent_id }
    }
}

impl From<LateBlock> for Late {
    fn from(LateBlock { slot, id, parent_slot, parent_id }: LateBlock) -> Self {
        Self { slot, id: id.into(), parent_slot, parent_id: parent_id.into(), maybe_had: false }
    }
}

impl Progress {
    /// The node's cursor alone, if there is nothing to add to it.
    pub fn cursor(&self, node_cursor: &str) -> String {
        if *self == Self::default() {
            return node_cursor.to_owned();
        }
        let bytes = postcard::to_extend(self, Vec::new()).expect("every length is known");
        let fields = format!("{}.{node_cursor}", BASE64_URL_SAFE_NO_PAD.encode(bytes));
        format!("{PREFIX}{}.{fields}", checksum_of(&fields))
    }

    /// Splits a cursor into the fill's part, which may be empty, and the node's.
    pub fn from_cursor(cursor: &str) -> Result<(Self, &str), Refusal> {
        let text = cursor.trim_matches(|c: char| c.is_whitespace() || c == '\u{feff}');
        let parts = match text.split_at_checked(PREFIX.len()) {
            Some((PREFIX, rest)) => checked(rest).and_then(Self::parse),
            Some((OLD_PREFIX, rest)) => checked(rest).and_then(Self::parse_old),
            _ => Some((Self::default(), cursor)),
        };
        parts.ok_or_else(|| Refusal::BadCursor("bad cursor: it was cut short or changed".into()))
    }

    fn parse(fields: &str) -> Option<(Self, &str)> {
        let (own, node_cursor) = fields.split_once('.')?;
        let progress: Self =
            postcard::from_bytes(&BASE64_URL_SAFE_NO_PAD.decode(own).ok()?).ok()?;
        progress.searches.iter().all(|it| !it.slots.is_empty()).then_some((progress, node_cursor))
    }

    fn parse_old(fields: &str) -> Option<(Self, &str)> {
        let [next, last, end, root, node_cursor] = fields.splitn(5, '.').collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let (next, last, mut progress) = (next.parse().ok()?, last.parse().ok()?, Self::default());
        (next <= last).then_some(())?;
        progress.searches.push(Search { slots: next..=last, next });
        progress.untold.insert(next..=last);
        if let Ok(next_index) = end.parse() {
            progress.open.insert(next, OpenSlot { next_index, last_root: hex::decode(root).ok()? });
        }
        Some((progress, node_cursor))
    }
}

fn checked(text: &str) -> Option<&str> {
    let (checksum, fields) = text.split_once('.')?;
    (checksum == checksum_of(fields)).then_some(fields)
}

fn checksum_of(fields: &str) -> String {
    format!("{:08x}", crc32fast::hash(fields.as_bytes()))
}
