//! Follows where the HTTP/2 frames that a client sends begin and end.
//!
//! Reads are kept small because each frame may start a call, and because a frame that waits for its call keeps
//! its whole read buffer alive. Only the frames of a large request, which fill their buffers, are read in a row.

/// What a client sends before its first frame.
const PREFACE_BYTES: usize = 24;
/// A frame's head, whose first three bytes give the length of its payload.
const HEAD_BYTES: usize = 9;
const DATA_TYPE: u8 = 0;
const LEAST_BULK_BYTES: usize = 4 << 10;
/// The `h2` crate charges an unread frame of a request what it lacks of this.
pub(crate) const SMALL_FRAME_BYTES: usize = 256;

pub(crate) struct FrameEnds {
    /// What is still to come of the current frame's payload.
    pub payload_left: usize,
    /// How many small frames of requests have begun. The caller may reset it.
    pub small_frames: usize,
    head_bytes_seen: usize,
    length: usize,
    /// Whether the current frame is a large part of a request.
    is_bulk: bool,
}

impl FrameEnds {
    pub fn new() -> Self {
        Self {
            payload_left: PREFACE_BYTES,
            small_frames: 0,
            head_bytes_seen: 0,
            length: 0,
            is_bulk: false,
        }
    }

    /// Takes the connection's next bytes, and returns whether they hold only large frames of requests.
    pub fn pass(&mut self, mut bytes: &[u8]) -> bool {
        let mut is_bulk = self.is_bulk || self.payload_left == 0;
        loop {
            let skipped = self.payload_left.min(bytes.len());
            self.payload_left -= skipped;
            let Some((&byte, rest)) = bytes[skipped..].split_first() else { return is_bulk };
            (bytes, self.head_bytes_seen) = (rest, self.head_bytes_seen + 1);
            match self.head_bytes_seen {
                ..=3 => self.length = self.length << 8 | usize::from(byte),
                4 => {
                    self.is_bulk = byte == DATA_TYPE && self.length >= LEAST_BULK_BYTES;
                    self.small_frames +=
                        usize::from(byte == DATA_TYPE && self.length < SMALL_FRAME_BYTES);
                }
                HEAD_BYTES => {
                    (self.payload_left, self.length, self.head_bytes_seen) = (self.length, 0, 0);
                    is_bulk &= self.is_bulk;
                }
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(kind: u8, length: usize) -> Vec<u8> {
        let rest = vec![0xFF; HEAD_BYTES - 4 + length];
        [&(length as u32).to_be_bytes()[1..], &[kind], &rest].concat()
    }

    #[test]
    fn frames_are_found_wherever_the_reads_end() {
        let frames = [0, 5, 0, 300].map(|length| frame(0xFF, length));
        let mut ends = FrameEnds::new();
        ends.pass(&[b'P'; PREFACE_BYTES]);
        for (head, payload) in frames.iter().map(|it| it.split_at(HEAD_BYTES)) {
            ends.pass(head);
            assert_eq!((ends.head_bytes_seen, ends.payload_left), (0, payload.len()));
            ends.pass(payload);
        }
        let stream = [vec![b'P'; PREFACE_BYTES], frames.concat()].concat();
        let all_but_seven = &stream[..stream.len() - 7];
        for read_bytes in 1..=stream.len() {
            let mut ends = FrameEnds::new();
            all_but_seven.chunks(read_bytes).for_each(|read| _ = ends.pass(read));
            assert_eq!((ends.head_bytes_seen, ends.payload_left), (0, 7));
        }
    }

    #[test]
    fn only_large_frames_of_requests_are_bulk() {
        let large = frame(DATA_TYPE, 16 << 10);
        for (middle, is_bulk) in
            [(large.clone(), true), (frame(DATA_TYPE, 180), false), (frame(0x50, 16 << 10), false)]
        {
            for read_bytes in [1, 1000, 8 << 10, usize::MAX] {
                let mut ends = FrameEnds::new();
                ends.pass(&[b'P'; PREFACE_BYTES]);
                let stream = [&large[..], &middle, &large].concat();
                assert_eq!(stream.chunks(read_bytes).all(|read| ends.pass(read)), is_bulk);
            }
        }
    }
}
