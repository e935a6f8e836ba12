//! Follows where the HTTP/2 frames that a client sends begin and end.
//!
//! Reads are kept small because each frame may start a call. The rest of a frame starts none, so a
//! large request can be read in large pieces.

/// What a client sends before its first frame.
const PREFACE_BYTES: usize = 24;
/// A frame's head, whose first three bytes give the length of its payload.
const HEAD_BYTES: usize = 9;

pub(crate) struct FrameEnds {
    /// What is still to come of the current frame's payload.
    pub payload_left: usize,
    head_bytes_seen: usize,
    length: usize,
}

impl FrameEnds {
    pub fn new() -> Self {
        Self { payload_left: PREFACE_BYTES, head_bytes_seen: 0, length: 0 }
    }

    /// Takes the connection's next bytes, and returns how many frames' heads end in them.
    pub fn pass(&mut self, mut bytes: &[u8]) -> usize {
        let mut frames = 0;
        loop {
            let skipped = self.payload_left.min(bytes.len());
            self.payload_left -= skipped;
            let Some((&byte, rest)) = bytes[skipped..].split_first() else { return frames };
            (bytes, self.head_bytes_seen) = (rest, self.head_bytes_seen + 1);
            match self.head_bytes_seen {
                ..=3 => self.length = self.length << 8 | usize::from(byte),
                HEAD_BYTES => {
                    (self.payload_left, self.length, self.head_bytes_seen) = (self.length, 0, 0);
                    frames += 1;
                }
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_are_found_wherever_the_reads_end() {
        let frame = |length: u32| {
            [&length.to_be_bytes()[1..], &vec![0xFF; HEAD_BYTES - 3 + length as usize]].concat()
        };
        let stream = [vec![b'P'; PREFACE_BYTES], frame(0), frame(5), frame(0), frame(300)].concat();
        let all_but_seven = &stream[..stream.len() - 7];
        for read_bytes in 1..=stream.len() {
            let mut ends = FrameEnds::new();
            let frames: usize = all_but_seven.chunks(read_bytes).map(|read| ends.pass(read)).sum();
            assert_eq!((frames, ends.payload_left), (4, 7));
        }
    }
}
