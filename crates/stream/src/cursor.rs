//! Where a consumer is, in the log and in each slot.
//!
//! A cursor holds all of a subscription's state, so the node keeps none and any client can resume. The
//! mark and sequence number say where to read on. The positions in slots say what to pass on, and are
//! what is left to go by when the log turns out to be another one.
//!
//! Its size is about 50 bytes, plus 2 for each run of slots that it remembers, 7 for each slot with a conflict and
//! 30 for each open slot. The first two are capped here. The node's window caps the third.

mod blockless;
mod owed;

use std::{collections::BTreeMap, fmt, ops::RangeInclusive, str::FromStr};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use keelway_ledger::Checkpoint;
use keelway_proto::Refusal;
use keelway_proto::runs::{self, Runs};
use serde::{Deserialize, Serialize};

use self::blockless::Blockless;
use self::owed::Owed;
pub(crate) use self::owed::{Loss, finished_runs};

/// Names the format, and keeps a cursor from looking like a command-line flag.
const PREFIX: &str = "k1.";
/// Room for 25,000 open slots.
const LONGEST_TEXT_BYTES: usize = 1 << 20;
const MOST_CONFLICTED_SLOTS: usize = 32;

/// The part of a root that a cursor keeps: as much as the Merkle tree keeps of its own nodes.
type RootPrefix = [u8; 20];

/// A consumer's place. [`fmt::Display`] and [`FromStr`] give and read the text that consumers hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub(crate) chain_version: u16,
    /// The start of the node under which the log had reached `next_seq`.
    pub(crate) mark: u64,
    pub(crate) next_seq: u64,
    /// When the newest event read was logged.
    pub(crate) unix_us: u64,
    /// The consumer wants nothing of lower slots.
    pub(crate) from_slot: u64,
    pub(crate) backlog: Option<Backlog>,
    pub(crate) open: BTreeMap<u64, OpenSlot>,
    /// Slots that the log may still deliver, but that are over for this consumer. `open` overrides it.
    #[serde(with = "runs")]
    pub(crate) closed: Runs,
    /// Slots that this log has ended. It filters nothing, because one log never ends a slot twice, so
    /// its old holes can be filled without harm. It joins `closed` when the log changes.
    #[serde(with = "runs")]
    ended: Runs,
    conflicts: BTreeMap<u64, ConflictKinds>,
    /// Written after the rest, where the cursors of version 0.2.0 end.
    #[serde(skip)]
    owed: Owed,
    /// Written last, where those of version 0.3.0 end. That version reads past it.
    #[serde(skip)]
    blockless: Blockless,
    /// The text was an older version's.
    #[serde(skip)]
    is_of_older_version: bool,
}

/// A stretch of the log that is read only for the sake of slots, because it is not news to the consumer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Backlog {
    /// What was logged before a live subscription began. Only its open slots count.
    BeforeLive { until_seq: u64 },
    /// What a changed log may share with the one that the cursor came from.
    Shared { until_seq: u64, until_unix_us: u64 },
}

/// How far the consumer is in a slot that has not ended for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OpenSlot {
    pub next_index: u32,
    pub last_root: RootPrefix,
    /// The position is from an earlier log or a trimmed stretch, and the log has not shown since
    /// that it knows the slot.
    pub orphaned: bool,
}

/// One bit for each kind of conflict that the consumer was given a proof of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct ConflictKinds {
    from_this_log: u16,
    from_earlier_logs: u16,
}

/// How a range of the log fits a consumer's position in its slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fit {
    /// The consumer has those indices.
    Behind,
    /// It starts where the consumer is.
    Next,
    /// It is of another version of the block.
    Diverged,
    /// The ranges before it are gone.
    Ahead,
}

impl OpenSlot {
    pub fn after(end: u32, root: &[u8; 32]) -> Self {
        Self { next_index: end, last_root: std::array::from_fn(|byte| root[byte]), orphaned: false }
    }

    pub fn is_untouched(&self) -> bool {
        self.next_index == 0
    }

    pub fn adopted(self) -> Self {
        Self { orphaned: false, ..self }
    }

    pub fn is_before(&self, index: u32) -> bool {
        self.next_index < index
    }

    /// Whether the consumer's last range had this end and root. Roots chain, so it vouches for all before it.
    pub fn is_at(&self, end: u32, root: &[u8; 32]) -> bool {
        self.next_index == end && root.starts_with(&self.last_root)
    }

    pub fn fit(&self, start: u32, end: u32, root: &[u8; 32], chained_root: &[u8; 32]) -> Fit {
        if self.is_before(start) {
            Fit::Ahead
        } else if self.is_untouched() || self.is_at(start, chained_root) {
            Fit::Next
        } else if end < self.next_index || self.is_at(end, root) {
            Fit::Behind
        } else {
            Fit::Diverged
        }
    }
}

impl Cursor {
    pub(crate) fn new(chain_version: u16) -> Self {
        Self { chain_version, ..Self::default() }
    }

    /// Moves to the start of the segment that opens with this checkpoint.
    pub(crate) fn enter(&mut self, checkpoint: &Checkpoint) {
        self.mark = checkpoint.marks.last().map_or(0, |run| run.mark);
        self.move_to(checkpoint.sequencer.next_seq);
    }

    /// Moves on to the oldest checkpoint, unless events that the consumer needs were trimmed before it.
    /// A backlog has few of those. Its slots that trimming cuts into are left as orphans.
    pub(crate) fn step_over_trim(&mut self, oldest: &Checkpoint) -> bool {
        let before = &oldest.sequencer;
        if self.next_seq != before.next_seq {
            let is_no_loss = match self.backlog {
                None => false,
                Some(Backlog::BeforeLive { until_seq }) => before.next_seq <= until_seq,
                Some(Backlog::Shared { until_seq, .. }) => {
                    before.next_seq <= until_seq && !self.lacks_slots_before(before)
                }
            };
            if !is_no_loss {
                return false;
            }
            for (&slot, position) in &mut self.open {
                position.orphaned |= before.has_begun(slot);
            }
        }
        self.enter(oldest);
        true
    }

    /// Moves past one event.
    pub(crate) fn pass(&mut self, seq: u64, unix_us: u64) {
        self.unix_us = self.unix_us.max(unix_us);
        self.move_to(seq + 1);
    }

    fn move_to(&mut self, next_seq: u64) {
        self.next_seq = next_seq;
        self.backlog.take_if(|backlog| {
            let (Backlog::BeforeLive { until_seq } | Backlog::Shared { until_seq, .. }) = *backlog;
            until_seq <= next_seq
        });
    }

    /// Whether the consumer wants no ranges and no verdict of `slot`.
    pub(crate) fn is_closed(&self, slot: u64) -> bool {
        slot < self.from_slot || (self.closed.contains(&slot) && !self.open.contains_key(&slot))
    }

    /// Notes that the log ended these slots.
    pub(crate) fn note_ended(&mut self, slots: impl IntoIterator<Item = RangeInclusive<u64>>) {
        for run in slots {
            self.owed.missing_parents.remove(run.clone());
            self.ended.insert(run);
        }
        for runs in [&mut self.ended, &mut self.closed] {
            let filled_below = runs::fill_lowest_holes(runs, &self.owed.missing_parents);
            self.blockless.forgotten_below = self.blockless.forgotten_below.max(filled_below);
        }
    }

    pub(crate) fn end_slot(&mut self, slot: u64) {
        self.open.remove(&slot);
        self.note_ended([slot..=slot]);
    }

    /// Ends slots for this consumer alone, whatever the log goes on to say of them.
    pub(crate) fn close_slots(&mut self, slots: RangeInclusive<u64>) {
        self.open.retain(|slot, _| !slots.contains(slot));
        self.closed.insert(slots.clone());
        // As ended slots they also stop splitting that set into more runs.
        self.note_ended([slots]);
    }

    pub(crate) fn remembers_conflicts_of(&self, slot: u64) -> bool {
        self.conflicts.len() < MOST_CONFLICTED_SLOTS
            || self.conflicts.range(..=slot).next().is_some()
    }

    /// Notes a conflict, and says whether an earlier log already proved one like it.
    pub(crate) fn repeats_conflict(&mut self, slot: u64, kind: u8, has_proof: bool) -> bool {
        let bit = 1 << (kind % 16);
        let repeats =
            self.conflicts.get(&slot).is_some_and(|kinds| kinds.from_earlier_logs & bit != 0);
        if has_proof {
            self.conflicts.entry(slot).or_default().from_this_log |= bit;
            if self.conflicts.len() > MOST_CONFLICTED_SLOTS {
                self.conflicts.pop_first();
            }
        }
        repeats
    }

    /// Stops relying on the log for "at most once": all that the consumer has had becomes a filter.
    pub(crate) fn leave_log(&mut self) {
        self.closed.extend(std::mem::take(&mut self.ended));
        self.note_ended([]);
        self.blockless.has_left_a_log = true;
        self.owed.orphaned_parents = self.owed.missing_parents.clone();
        for position in self.open.values_mut() {
            position.orphaned = true;
        }
        for kinds in self.conflicts.values_mut() {
            kinds.from_earlier_logs |= std::mem::take(&mut kinds.from_this_log);
        }
    }

    /// The fill of version 0.3.0 left no trace in its cursors, so any of their gaps may have been filled.
    pub(crate) fn doubt_old_gaps(&mut self) {
        if self.is_of_older_version {
            self.closed.extend(self.ended.iter().cloned());
        }
    }

    pub(crate) fn encode(&self) -> String {
        let parts = (self, &self.owed, &self.blockless);
        let mut bytes =
            postcard::to_extend(&parts, Vec::with_capacity(512)).expect("every length is known");
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        let mut text = String::with_capacity(PREFIX.len() + bytes.len().div_ceil(3) * 4);
        text.push_str(PREFIX);
        BASE64_URL_SAFE_NO_PAD.encode_string(bytes, &mut text);
        text
    }

    fn decode(text: &str) -> Option<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).ok()?;
        let (body, checksum) = bytes.split_last_chunk()?;
        (crc32fast::hash(body).to_le_bytes() == *checksum).then_some(())?;
        let (mut cursor, mut rest): (Self, _) = postcard::take_from_bytes(body).ok()?;
        let over = || cursor.closed.iter().chain(cursor.ended.iter());
        let newest = over().map(|run| *run.end()).max();
        let lowest = over().map(|run| *run.start()).chain(cursor.open.keys().copied()).min();
        if rest.is_empty() {
            // Version 0.2.0 kept no links, so any of its holes may hold a missing parent.
            cursor.owed.from_slot = Some(cursor.from_slot).filter(|&slot| slot > 0).or(lowest);
            let holes = cursor.holes_in(cursor.owed.from_slot.unwrap_or(1)..=newest.unwrap_or(0));
            cursor.owed.missing_parents.extend(holes.last().cloned());
        } else {
            (cursor.owed, rest) = postcard::take_from_bytes(rest).ok()?;
        }
        cursor.is_of_older_version = rest.is_empty();
        if cursor.is_of_older_version {
            cursor.blockless.has_left_a_log = true;
            cursor.blockless.forgotten_below = newest.map_or(0, |slot| slot.saturating_add(1));
            cursor.start_after(cursor.owed.from_slot.and_then(|slot| slot.checked_sub(1)));
        } else {
            cursor.blockless = postcard::from_bytes(rest).ok()?;
        }
        Some(cursor)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.encode())
    }
}

impl FromStr for Cursor {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let refuse = |why| Refusal::BadCursor(format!("bad cursor: {why}"));
        if text.len() > LONGEST_TEXT_BYTES {
            return Err(refuse("it is longer than 1 MiB"));
        }
        let text = text.trim_matches(|c: char| c.is_whitespace() || c == '\u{feff}');
        let text =
            text.strip_prefix(PREFIX).ok_or_else(|| refuse("it does not start with \"k1.\""))?;
        Self::decode(text).ok_or_else(|| refuse("it was cut short or changed"))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// A cursor after `slots` slots, every other one skipped, all the rest with conflicts, and half of those without a block.
    fn worn_cursor(slots: u64) -> Cursor {
        let mut cursor =
            Cursor { chain_version: 7, mark: u64::MAX, next_seq: 1 << 40, ..Cursor::default() };
        for slot in (400_000_000..400_000_000 + slots).step_by(2) {
            cursor.close_slots(slot..=slot);
            cursor.note_told(slot..=slot, slot % 4 == 0);
            cursor.repeats_conflict(slot, 0, true);
            if slot % 1000 == 0 {
                cursor.leave_log();
            }
        }
        cursor.open.insert(500_000_000, OpenSlot::after(64, &[9; 32]));
        cursor
    }

    #[test]
    fn text_reads_back_as_people_save_it() {
        let cursor = worn_cursor(50);
        assert_eq!(cursor.to_string().parse(), Ok(cursor.clone()));
        assert_eq!(format!("\u{feff}{cursor}\r\n").parse(), Ok(cursor));
    }

    #[test]
    fn a_cursor_of_version_0_2_0_is_owed_every_hole_once_its_log_is_gone() {
        let mut old = Cursor::new(7);
        old.note_ended([10..=12, 15..=16, 18..=20]);
        let mut bytes = postcard::to_extend(&old, Vec::new()).unwrap();
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        let mut cursor = Cursor::decode(&BASE64_URL_SAFE_NO_PAD.encode(bytes)).unwrap();
        cursor.leave_log();
        cursor.note_floor(20);
        assert_eq!(cursor.next_loss(), Some(Loss::Gap(13..=14)));
        cursor.close_slots(13..=14);
        assert_eq!(cursor.next_loss(), Some(Loss::Gap(17..=17)));
    }

    /// It had a gap of its own for slots 1001 to 1014, and then every block up to 1033.
    #[test]
    fn a_cursor_that_version_0_3_0_gave_has_its_place_and_doubts_its_own_gap() {
        let text = "k1.kiH1r-up0aCRg3c6xMb4_suKmQPpBwAAAekHDQHpByAAAekHAAAAD6ptrA";
        let mut cursor: Cursor = text.parse().unwrap();
        assert_eq!((cursor.next_seq, cursor.ended.first()), (58, Some(&(1001..=1033))));
        let wants = |cursor: &Cursor| [1000, 1014, 1033, 1034].map(|slot| cursor.wants_block(slot));
        assert_eq!(wants(&cursor), [None, Some(true), Some(false), Some(false)]);
        cursor.doubt_old_gaps();
        assert_eq!(wants(&cursor), [None, Some(true), Some(true), Some(false)]);
    }

    #[test]
    fn size_does_not_grow_with_history() {
        assert!(worn_cursor(100_000).to_string().len() < 1250);
    }

    #[test]
    fn every_cut_and_every_changed_character_is_refused() {
        let text = worn_cursor(20).to_string();
        for at in 0..text.len() {
            let mut changed = text.clone();
            changed.replace_range(at..=at, if &text[at..=at] == "A" { "B" } else { "A" });
            for bad in [&text[..at], &changed] {
                assert!(matches!(bad.parse::<Cursor>(), Err(Refusal::BadCursor(_))), "{bad}");
            }
        }
    }

    #[test]
    fn any_body_with_a_right_checksum_is_refused_or_reads_back() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(2);
        let worn = worn_cursor(20);
        let body = postcard::to_extend(&(&worn, &worn.owed, &worn.blockless), Vec::new()).unwrap();
        for _ in 0..20_000 {
            let mut bytes = body.clone();
            for _ in 0..rng.random_range(1..6) {
                bytes[rng.random_range(0..body.len())] = rng.random();
            }
            bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
            if let Some(mut cursor) = Cursor::decode(&BASE64_URL_SAFE_NO_PAD.encode(bytes)) {
                cursor.leave_log();
                cursor.is_of_older_version = false;
                assert_eq!(cursor.to_string().parse(), Ok(cursor));
            }
        }
    }
}
