//! The bytes of a set, which a checker can regenerate faster than a node can deliver them.

use std::io::Write;
use std::sync::OnceLock;

static SAMPLE: OnceLock<Vec<u8>> = OnceLock::new();

/// An endless stream of bytes, named by one number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Content(pub u64);

impl Content {
    /// From now on, each stream of this process goes round these bytes, from a place of its own. Real
    /// bytes may compress, which random ones never do. There must be at least one.
    pub fn cut_from(sample: Vec<u8>) {
        SAMPLE.get_or_init(|| sample);
    }

    /// The first `length` bytes of the stream, in pieces, if there is a sample.
    fn pieces(self, mut length: usize) -> Option<impl Iterator<Item = &'static [u8]>> {
        let sample = SAMPLE.get()?;
        let mut start = (self.0 % sample.len() as u64) as usize;
        Some(std::iter::from_fn(move || {
            let rest = &sample[std::mem::take(&mut start)..];
            let piece = &rest[..length.min(rest.len())];
            length -= piece.len();
            Some(piece).filter(|piece| !piece.is_empty())
        }))
    }

    /// Overwrites `out` with the start of the stream.
    pub fn fill(self, mut out: &mut [u8]) {
        if let Some(pieces) = self.pieces(out.len()) {
            return pieces.for_each(|it| out.write_all(it).expect("they fit"));
        }
        let (words, tail) = out.as_chunks_mut();
        tail.copy_from_slice(&self.word(words.len())[..tail.len()]);
        for (index, word) in words.iter_mut().enumerate() {
            *word = self.word(index);
        }
    }

    /// Whether `bytes` is the start of the stream.
    pub fn starts_with(self, mut bytes: &[u8]) -> bool {
        if let Some(mut pieces) = self.pieces(bytes.len()) {
            return pieces.all(|piece| bytes.split_off(..piece.len()) == Some(piece));
        }
        let (words, tail) = bytes.as_chunks();
        words.iter().enumerate().all(|(index, word)| *word == self.word(index))
            && self.word(words.len()).starts_with(tail)
    }

    /// SplitMix64, whose words don't depend on each other.
    fn word(self, index: usize) -> [u8; 8] {
        let mut mixed = self.0.wrapping_add((index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        (mixed ^ mixed >> 31).to_le_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_to_any_byte_is_seen() {
        let mut bytes = [0; 29];
        Content(7).fill(&mut bytes);
        assert!(Content(7).starts_with(&bytes));
        for index in 0..bytes.len() {
            let mut changed = bytes;
            changed[index] ^= 1;
            assert!(!Content(7).starts_with(&changed), "byte {index}");
        }
    }
}
