//! The stream that every client of entries reads, each at its own pace.
//!
//! A late set frees a whole block at once, which is more than memory holds. So of older pieces the ring keeps only
//! where they are in the log. A client that is behind reads them from there, and nobody waits for it.

use std::collections::VecDeque;

use bytes::{BufMut, Bytes};
use keelway_proto::{PREFIX_BYTES, Refusal};
use prost::encoding::{WireType, encode_key, encode_varint, uint64};

use super::assembly::Part;
use crate::limits::memory::ENTRIES_PIECE_BYTES;

pub(super) const RING_BYTES: usize = 16 << 20;
/// At full load, with a batch in each set, that is 10 s.
const MOST_PIECES: usize = 32_768;
/// What the queue of pieces leaves for what they point to.
const HEAP_BYTES: usize = RING_BYTES - MOST_PIECES * size_of::<Kept>();
/// Of that, for the pieces that are only in the log.
const MOST_LOGGED_BYTES: usize = 2 << 20;
/// A client that needs the log and is this many rounds behind is too slow.
const MOST_ROUNDS_BEHIND: u64 = 64;
/// The most that comes before a message's batch: two tags, a slot and a length.
const HEAD_BYTES: usize = PREFIX_BYTES + 16;

/// Whole messages of one slot, or some of a long one, so that a stalled client never holds much.
#[derive(Clone)]
pub(super) struct Piece {
    pub part: Part,
    /// Of each batch that begins in it.
    lengths: Vec<u32>,
}

impl Piece {
    /// Whether a new client can begin here.
    pub fn starts_message(&self) -> bool {
        !self.lengths.is_empty()
    }

    /// Turns the bytes of its part into those of `Entry` messages.
    pub fn encode(&self, mut data: &[u8]) -> Bytes {
        let (mut encoded, mut head) = (Vec::with_capacity(self.most_encoded_bytes()), Vec::new());
        for &length in &self.lengths {
            uint64::encode(1, &self.part.slot, &mut head);
            encode_key(2, WireType::LengthDelimited, &mut head);
            encode_varint(length.into(), &mut head);
            encoded.put_u8(0);
            encoded.put_u32(head.len() as u32 + length);
            encoded.append(&mut head);
            let (batch, rest) = data.split_at(data.len().min(length as usize));
            encoded.extend_from_slice(batch);
            data = rest;
        }
        encoded.extend_from_slice(data);
        encoded.into_boxed_slice().into()
    }

    fn most_encoded_bytes(&self) -> usize {
        self.part.bytes + self.lengths.len() * HEAD_BYTES
    }

    /// What its list takes from the allocator.
    fn kept_bytes(&self) -> usize {
        32 + self.lengths.capacity() * size_of::<u32>()
    }
}

/// Adds a slot's next batch, which is `part` of the log, to `pieces` and their data.
pub(super) fn add_batch(pieces: &mut Vec<(Piece, Vec<u8>)>, part: Part, batch: &[u8]) {
    // It stands for bytes that are left out, and a piece can be read again only if its bytes are in a row.
    if batch.is_empty() {
        return pieces.push((Piece { part, lengths: vec![0] }, Vec::new()));
    }
    if let Some((last, data)) = pieces.last_mut()
        && !data.is_empty()
        && last.part.slot == part.slot
        && last.starts_message()
        && last.most_encoded_bytes() + HEAD_BYTES + batch.len() <= ENTRIES_PIECE_BYTES
    {
        data.extend_from_slice(batch);
        let indices = last.part.indices.start..part.indices.end;
        last.part = Part { indices, bytes: data.len(), ..part };
        return last.lengths.push(batch.len() as u32);
    }
    let (mut lengths, mut bytes_after) = (vec![batch.len() as u32], part.bytes_after + batch.len());
    for data in batch.chunks(ENTRIES_PIECE_BYTES) {
        bytes_after -= data.len();
        let part = Part { bytes: data.len(), bytes_after, ..part.clone() };
        pieces.push((Piece { part, lengths: std::mem::take(&mut lengths) }, data.into()));
    }
}

#[derive(Clone)]
pub(super) struct Kept {
    pub piece: Piece,
    /// `None` once it is only in the log.
    pub encoded: Option<Bytes>,
    /// The highest slot of the stream up to here.
    newest_slot: u64,
}

#[derive(Default)]
pub(super) struct Ring {
    pieces: VecDeque<Kept>,
    /// How many pieces came before those.
    forgotten: usize,
    /// How many of the oldest are only in the log, and their part of `bytes`.
    logged: usize,
    logged_bytes: usize,
    bytes: usize,
    /// Why no more will come.
    pub failure: Option<Refusal>,
}

impl Ring {
    /// The number of the next piece.
    pub fn end(&self) -> usize {
        self.forgotten + self.pieces.len()
    }

    /// `None` if it is still to come.
    pub fn get(&self, number: usize) -> Result<Option<Kept>, Refusal> {
        match self.pieces.get(number.checked_sub(self.forgotten).ok_or_else(too_slow)?) {
            None => self.failure.clone().map_or(Ok(None), Err),
            kept => Ok(kept.cloned()),
        }
    }

    pub fn push(&mut self, piece: Piece, data: &[u8], seats: u64) {
        let encoded = piece.encode(data);
        let newest_slot = self.pieces.back().map_or(0, |it| it.newest_slot).max(piece.part.slot);
        self.bytes += piece.kept_bytes() + encoded.len();
        self.pieces.push_back(Kept { piece, encoded: Some(encoded), newest_slot });
        loop {
            let is_old = newest_slot - self.pieces[0].newest_slot > MOST_ROUNDS_BEHIND * seats;
            let is_full = self.pieces.len() == MOST_PIECES;
            if self.logged > 0
                && (is_old || is_full || self.logged_bytes > MOST_LOGGED_BYTES)
                && let Some(Kept { piece, .. }) = self.pieces.pop_front()
            {
                (self.forgotten, self.logged) = (self.forgotten + 1, self.logged - 1);
                self.bytes -= piece.kept_bytes();
                self.logged_bytes -= piece.kept_bytes();
            } else if is_full || self.bytes > HEAP_BYTES {
                let oldest = &mut self.pieces[self.logged];
                self.logged += 1;
                self.bytes -= oldest.encoded.take().map_or(0, |it| it.len());
                self.logged_bytes += oldest.piece.kept_bytes();
            } else {
                return;
            }
        }
    }
}

pub(super) fn too_slow() -> Refusal {
    Refusal::Busy("this client reads too slowly, and has missed entries".into())
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;
    use keelway_proto::encode_message;
    use keelway_proto::shredstream::Entry;

    use super::*;

    #[test]
    fn pieces_are_short_and_add_up_to_the_messages() {
        let (mut pieces, mut messages) = (Vec::new(), Vec::new());
        let full = ENTRIES_PIECE_BYTES;
        for (slot, bytes) in [(1, 1), (1, 200), (u64::MAX, full), (2, 2 * full + 1), (2, 5), (2, 5)]
        {
            let entries = Bytes::from_iter((0..bytes).map(|at| (at % 251) as u8));
            add_batch(&mut pieces, Part { slot, bytes, ..Part::default() }, &entries);
            messages.extend(encode_message(&Entry { slot, entries }, &mut BytesMut::new()));
        }
        let lengths = pieces.iter().map(|(piece, _)| piece.part.bytes);
        assert_eq!(Vec::from_iter(lengths), [201, full, full, full, 1, 10]);
        assert!(pieces.iter().flat_map(|(piece, data)| piece.encode(data)).eq(messages));
    }

    #[test]
    fn a_batch_that_is_left_out_is_an_empty_message_in_a_piece_of_its_own() {
        let (mut pieces, batches) = (Vec::new(), ["a", "", "b"]);
        for batch in batches {
            let part = Part { slot: 1, bytes: batch.len(), ..Part::default() };
            add_batch(&mut pieces, part, batch.as_bytes());
        }
        let decode = |it: Bytes| <Entry as prost::Message>::decode(&it[PREFIX_BYTES..]).unwrap();
        assert!(pieces.iter().map(|(piece, data)| decode(piece.encode(data)).entries).eq(batches));
    }

    #[test]
    fn any_number_of_pieces_of_one_slot_stays_within_the_memory() {
        let (mut ring, data) = (Ring::default(), [7; 100]);
        for _ in 0..200_000 {
            let part = Part { bytes: data.len(), ..Part::default() };
            ring.push(Piece { part, lengths: vec![100] }, &data, 1);
        }
        let encoded = ring.pieces.iter().flat_map(|it| &it.encoded).map(Bytes::len).sum::<usize>();
        assert!(ring.pieces.capacity() * size_of::<Kept>() + encoded <= RING_BYTES);
        assert!(ring.get(0).is_err());
        assert!(ring.get(ring.end() - 4096).unwrap().unwrap().encoded.is_some());
    }
}
