//! Holds a client to the empty HPACK table that the server asks for.
//!
//! In the `h2` crate an entry of that table can keep a whole read buffer alive, and the table shrinks only
//! if the client says so. So this follows the client's header blocks, without decoding them.

use std::io;

/// A client may use the table until it has read the server's settings. Before that, flow control lets it
/// send 64 KiB of requests, and the rest is for their headers.
const FIRST_FLIGHT_BYTES: usize = 96 << 10;

const HEADERS_TYPE: u8 = 1;
const PUSH_PROMISE_TYPE: u8 = 5;
const CONTINUATION_TYPE: u8 = 9;
const PADDED_FLAG: u8 = 0x08;
const PRIORITY_FLAG: u8 = 0x20;
/// A stream's number and a weight.
const PRIORITY_BYTES: u8 = 5;
const STREAM_MASK: u32 = u32::MAX >> 1;
const SET_SIZE_TO_ZERO: u8 = 0x20;

#[derive(Default)]
pub(crate) struct HeaderTable {
    is_switched_off: bool,
    /// Of all frames before the current one.
    passed_bytes: usize,
    frame_bytes: usize,
    is_in_block: bool,
    stream: u32,
    padding_bytes: usize,
    next: Next,
}

/// What the next byte of a header block is. `strings` counts those of its field that have yet to begin.
#[derive(Clone, Copy, Default)]
enum Next {
    PaddingLength {
        has_priority: bool,
    },
    Priority {
        left: u8,
        dependency: u32,
    },
    #[default]
    Field,
    RestOfNumber {
        strings: u8,
    },
    Length {
        strings: u8,
    },
    RestOfLength {
        length: usize,
        unit: usize,
        strings: u8,
    },
    Text {
        left: usize,
        strings: u8,
    },
}

impl Next {
    fn block(has_priority: bool) -> Self {
        match has_priority {
            true => Self::Priority { left: PRIORITY_BYTES, dependency: 0 },
            false => Self::Field,
        }
    }

    fn strings(count: u8) -> Self {
        count.checked_sub(1).map_or(Self::Field, |strings| Self::Length { strings })
    }

    fn text(left: usize, strings: u8) -> Self {
        if left == 0 { Self::strings(strings) } else { Self::Text { left, strings } }
    }
}

fn refusal<T>(why: &str) -> io::Result<T> {
    Err(io::Error::new(io::ErrorKind::InvalidData, why))
}

impl HeaderTable {
    /// Takes a frame's head, which has given this `length`.
    pub fn begin_frame(&mut self, head: &[u8; 9], length: usize) -> io::Result<()> {
        let [_, _, _, kind, flags, stream @ ..] = *head;
        self.passed_bytes = self.passed_bytes.saturating_add(self.frame_bytes);
        (self.frame_bytes, self.padding_bytes) = (head.len() + length, 0);
        self.stream = u32::from_be_bytes(stream) & STREAM_MASK;
        self.is_in_block = [HEADERS_TYPE, CONTINUATION_TYPE].contains(&kind);
        let has_priority = flags & PRIORITY_FLAG != 0;
        self.next = match kind {
            HEADERS_TYPE if flags & PADDED_FLAG != 0 => Next::PaddingLength { has_priority },
            HEADERS_TYPE => Next::block(has_priority),
            PUSH_PROMISE_TYPE => return refusal("a client can't push"),
            _ => self.next,
        };
        Ok(())
    }

    /// Takes the first of the `left` bytes that the frame's payload still has.
    pub fn pass(&mut self, bytes: &[u8], left: usize) -> io::Result<()> {
        for (nth, &byte) in bytes.iter().enumerate() {
            if !self.is_in_block || left - nth <= self.padding_bytes {
                break;
            }
            self.next = self.after(byte)?;
        }
        Ok(())
    }

    fn after(&mut self, byte: u8) -> io::Result<Next> {
        let (low_bits, goes_on) = (usize::from(byte & 0x7F), byte & 0x80 != 0);
        Ok(match self.next {
            Next::PaddingLength { has_priority } => {
                self.padding_bytes = byte.into();
                Next::block(has_priority)
            }
            // `h2` does not read such a block, so it would miss a new size in it.
            Next::Priority { left: 1, dependency } if dependency & STREAM_MASK == self.stream => {
                return refusal("a stream depends on itself");
            }
            Next::Priority { left: 1, .. } => Next::Field,
            Next::Priority { left, dependency } => {
                Next::Priority { left: left - 1, dependency: dependency << 8 | u32::from(byte) }
            }
            Next::Field => self.begin_field(byte)?,
            Next::RestOfNumber { .. } if goes_on => self.next,
            Next::RestOfNumber { strings } => Next::strings(strings),
            Next::Length { strings } if low_bits < 0x7F => Next::text(low_bits, strings),
            Next::Length { strings } => Next::RestOfLength { length: low_bits, unit: 1, strings },
            Next::RestOfLength { length, unit, strings } => {
                let length = length.saturating_add(unit.saturating_mul(low_bits));
                match goes_on {
                    true => Next::RestOfLength { length, unit: unit.saturating_mul(0x80), strings },
                    false => Next::text(length, strings),
                }
            }
            Next::Text { left, strings } => Next::text(left - 1, strings),
        })
    }

    /// The high bits say what kind it is, and the others begin a number: an index, or the table's new size.
    fn begin_field(&mut self, byte: u8) -> io::Result<Next> {
        let (mask, has_value) = match byte {
            0x80.. => (0x7F, false),
            0x40.. if self.is_switched_off || self.passed_bytes <= FIRST_FLIGHT_BYTES => {
                (0x3F, true)
            }
            0x40.. => return refusal("the client goes on using the header table"),
            0x20.. => {
                self.is_switched_off = byte == SET_SIZE_TO_ZERO;
                (0x1F, false)
            }
            _ => (0x0F, true),
        };
        let has_name = has_value && byte & mask == 0;
        let strings = u8::from(has_name) + u8::from(has_value);
        Ok(if byte & mask == mask {
            Next::RestOfNumber { strings }
        } else {
            Next::strings(strings)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame_ends::{FrameEnds, PREFACE_BYTES};

    const NEW_ENTRY: &[u8] = b"\x44\x01/";

    fn frame(kind: u8, flags: u8, parts: &[&[u8]]) -> Vec<u8> {
        let payload = parts.concat();
        [&(payload.len() as u32).to_be_bytes()[1..], &[kind, flags, 0, 0, 0, 3], &payload].concat()
    }

    fn headers(parts: &[&[u8]]) -> Vec<u8> {
        frame(HEADERS_TYPE, 0, parts)
    }

    #[track_caller]
    fn is_taken_after(request_bytes: usize, frames: &[&[u8]]) -> bool {
        let request = frame(0, 0, &[&vec![NEW_ENTRY[0]; request_bytes]]);
        let sent = [vec![b'P'; PREFACE_BYTES], request, frames.concat()].concat();
        let verdicts = [1, 7, usize::MAX].map(|read_bytes| {
            let mut ends = FrameEnds::new();
            sent.chunks(read_bytes).all(|read| ends.pass(read).is_ok())
        });
        assert_eq!(verdicts, [verdicts[0]; 3]);
        verdicts[0]
    }

    #[track_caller]
    fn is_taken(frames: &[&[u8]]) -> bool {
        is_taken_after(FIRST_FLIGHT_BYTES, frames)
    }

    #[test]
    fn the_table_takes_entries_only_in_the_first_flight() {
        let (adds, empties) = (headers(&[NEW_ENTRY]), headers(&[&[SET_SIZE_TO_ZERO]]));
        assert!(is_taken_after(1 << 16, &[&adds.repeat(100)]));
        assert!(!is_taken(&[&adds]));
        assert!(is_taken(&[&empties, &adds]), "a table of size 0 keeps nothing");
        assert!(!is_taken(&[&empties, &headers(&[b"\x3F\xE1\x1F"]), &adds]));
        assert!(!is_taken(&[&frame(PUSH_PROMISE_TYPE, 0, &[&[0, 0, 0, 2], NEW_ENTRY])]));
    }

    #[test]
    fn only_a_fields_first_byte_counts_wherever_its_block_is_split() {
        for decoy in [NEW_ENTRY[0], SET_SIZE_TO_ZERO] {
            let block = [
                &[0x83, 0xFF, decoy][..],
                &[0x0F, 0x80, decoy, 1, decoy],
                &[0x10, 0x81, decoy, 0],
                &[0x04, 0xFF, 0x81, 1],
                &[decoy; 256],
            ]
            .concat();
            for (first, rest) in (0..block.len()).map(|at| block.split_at(at)) {
                let parts = [&[2][..], &[decoy; 5], first, &[decoy; 2]];
                let first = frame(HEADERS_TYPE, PADDED_FLAG | PRIORITY_FLAG, &parts);
                assert!(is_taken(&[&first, &frame(CONTINUATION_TYPE, 0, &[rest])]));
                assert!(!is_taken(&[&first, &frame(CONTINUATION_TYPE, 0, &[rest, NEW_ENTRY])]));
            }
        }
    }

    #[test]
    fn a_block_that_the_library_would_skip_is_refused() {
        let depending_on = |stream| {
            frame(HEADERS_TYPE, PRIORITY_FLAG, &[&[0x80, 0, 0, stream, 16, SET_SIZE_TO_ZERO]])
        };
        assert!(is_taken(&[&depending_on(1), &headers(&[NEW_ENTRY])]));
        assert!(!is_taken(&[&depending_on(3), &headers(&[NEW_ENTRY])]));
    }
}
