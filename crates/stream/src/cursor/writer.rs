//! Keeps a cursor's [text](super::text) up to date, at a cost that hardly grows with its length.
//!
//! Each event comes with a cursor, which can be 12 kB long. But a range changes only two short
//! stretches of it, and the checksum. The rest of the text is kept from the event before.
//!
//! ```text
//! place in the log | open slots                  | ended slots | checksum
//! ^^^^^^^^^^^^^^^^         ^^^^ the range's slot                 ^^^^^^^^
//! ```

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::Serialize;

use super::Cursor;
use super::text::PREFIX;
use super::watched::Change;

const CHECKSUM_BYTES: usize = 4;
/// Base64 writes each group of 3 bytes as 4 characters.
const GROUP_BYTES: usize = 3;
/// More than the place in the log or one open slot takes, as bytes or as text.
const SHORT_PART_BYTES: usize = 128;

/// The text of one cursor. Give it the same cursor each time, and give that cursor to no other writer.
#[derive(Default)]
pub(crate) struct CursorWriter {
    bytes: Vec<u8>,
    /// ASCII. A `String` can't be patched in place as quickly.
    text: Vec<u8>,
    open_start: usize,
    /// Each open slot in order, and where it starts in `bytes`.
    slot_starts: Vec<(u64, usize)>,
    endings_start: usize,
    /// What follows the open slots, and the longest part of that. Each is kept until it changes.
    endings: Vec<u8>,
    blockless_runs: Vec<u8>,
}

impl CursorWriter {
    pub fn text_of(&mut self, cursor: &mut Cursor) -> &str {
        let (open_change, (endings_changed, blockless_changed)) =
            (cursor.open.take_change(), cursor.take_endings_change());
        if blockless_changed {
            self.blockless_runs = cursor.blockless_runs();
        }
        if endings_changed {
            self.endings.clear();
            self.endings =
                cursor.append_endings(std::mem::take(&mut self.endings), &self.blockless_runs);
        }
        let kept_bytes = if !self.patch(cursor, open_change) {
            self.write_place_and_open_slots(cursor);
            self.write_endings();
            0
        } else if endings_changed {
            self.write_endings();
            self.endings_start
        } else {
            self.bytes.truncate(self.bytes.len() - CHECKSUM_BYTES);
            self.bytes.len()
        };
        self.bytes.extend(crc32fast::hash(&self.bytes).to_le_bytes());
        let kept_groups = kept_bytes / GROUP_BYTES;
        self.text.truncate(text_offset(kept_groups));
        let stale = &self.bytes[kept_groups * GROUP_BYTES..];
        let kept = self.text.len();
        self.text.resize(kept + (4 * stale.len()).div_ceil(GROUP_BYTES), 0);
        BASE64_URL_SAFE_NO_PAD.encode_slice(stale, &mut self.text[kept..]).expect("it has room");
        str::from_utf8(&self.text).expect("base64 is ASCII")
    }

    /// Updates the place in the log and the slot that has moved. Returns false if that is not enough.
    fn patch(&mut self, cursor: &Cursor, open_change: Change) -> bool {
        let has_open_slots = match open_change {
            Change::Anything => false,
            Change::Nothing => true,
            Change::Slot(slot) => {
                let nth = self.slot_starts.partition_point(|&(other, _)| other < slot);
                let end = self.slot_starts.get(nth + 1).map_or(self.endings_start, |next| next.1);
                self.overwrite(self.slot_starts[nth].1, end, (slot, cursor.open[&slot]))
            }
        };
        has_open_slots && self.overwrite(0, self.open_start, cursor.place())
    }

    /// Returns false if `part` no longer fits exactly, as when a number has gained a byte.
    fn overwrite(&mut self, start: usize, end: usize, part: impl Serialize) -> bool {
        let mut buffer = [0; SHORT_PART_BYTES];
        let new = postcard::to_slice(&part, &mut buffer).expect("the part is short");
        if new.len() != end - start {
            return false;
        }
        self.bytes[start..end].copy_from_slice(new);
        let (first, past) = (start / GROUP_BYTES, end.div_ceil(GROUP_BYTES));
        let groups = &self.bytes[first * GROUP_BYTES..past * GROUP_BYTES];
        let text = &mut self.text[text_offset(first)..text_offset(past)];
        BASE64_URL_SAFE_NO_PAD.encode_slice(groups, text).expect("it has room");
        true
    }

    fn write_place_and_open_slots(&mut self, cursor: &Cursor) {
        self.bytes.clear();
        self.slot_starts.clear();
        PREFIX.as_bytes().clone_into(&mut self.text);
        self.append(cursor.place());
        self.open_start = self.bytes.len();
        self.append(cursor.open.len());
        for (&slot, position) in cursor.open.iter() {
            self.slot_starts.push((slot, self.bytes.len()));
            self.append((slot, position));
        }
        self.endings_start = self.bytes.len();
    }

    fn write_endings(&mut self) {
        self.bytes.truncate(self.endings_start);
        self.bytes.extend_from_slice(&self.endings);
    }

    fn append(&mut self, part: impl Serialize) {
        let mut buffer = [0; SHORT_PART_BYTES];
        self.bytes.extend(&*postcard::to_slice(&part, &mut buffer).expect("the part is short"));
    }
}

fn text_offset(groups: usize) -> usize {
    PREFIX.len() + 4 * groups
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::super::OpenSlot;
    use super::*;

    #[test]
    fn the_kept_text_reads_back_after_any_changes() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (mut cursor, mut writer) = (Cursor::new(7), CursorWriter::default());
        for step in 0..20_000 {
            for _ in 0..rng.random_range(0..3) {
                let slot = rng.random_range(110..150);
                match rng.random_range(0..30) {
                    0 => cursor.close_slots(slot..=slot),
                    1 => cursor.note_conflict(slot, rng.random()),
                    2 => cursor.note_told(slot..=slot, rng.random()),
                    3 => cursor.owe_from(slot),
                    4 => cursor.leave_log(),
                    5..15 => cursor.pass(step, step * step),
                    _ => {
                        let position = OpenSlot::after(rng.random_range(0..1000), &rng.random());
                        cursor.open.put(slot, position);
                    }
                }
            }
            let text = writer.text_of(&mut cursor);
            assert_eq!(text.parse(), Ok(cursor.clone()), "at step {step}");
        }
    }
}
