//! An encoded message that leaves large fields, such as a set's bytes, in the memory that they are in.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, BufMut, Bytes, BytesMut, buf::UninitSlice};
use prost::Message;

/// A smaller field is quicker to copy than to list in a vectored write.
const LEAST_SHARED_BYTES: usize = 16 << 10;

/// Bytes in pieces, for one vectored write.
#[derive(Default)]
pub(crate) struct Rope {
    /// None is empty.
    pieces: VecDeque<Bytes>,
    /// Dropped once the last byte is written.
    held: Option<Box<dyn Send + Sync>>,
}

impl Rope {
    /// A gRPC message. What is copied goes into `buffer`, whose memory is reused once the rope is gone.
    pub fn encode(message: &impl Message, buffer: &mut BytesMut) -> Self {
        let mut encoder = Encoder { rope: Self::default(), buffer };
        let bytes = message.encoded_len();
        _ = encoder.buffer.try_reclaim(bytes + 5);
        encoder.put_u8(0);
        encoder.put_u32(bytes as u32);
        message.encode_raw(&mut encoder);
        encoder.end_piece();
        encoder.rope
    }

    pub fn holding(self, held: impl Send + Sync + 'static) -> Self {
        Self { held: Some(Box::new((self.held, held))), ..self }
    }

    fn push(&mut self, piece: Bytes) {
        self.pieces.extend(Some(piece).filter(|it| !it.is_empty()));
    }
}

impl From<Bytes> for Rope {
    fn from(bytes: Bytes) -> Self {
        let mut rope = Self::default();
        rope.push(bytes);
        rope
    }
}

impl Buf for Rope {
    fn remaining(&self) -> usize {
        self.pieces.iter().map(Bytes::len).sum()
    }

    fn chunk(&self) -> &[u8] {
        self.pieces.front().map_or(&[], |piece| piece)
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        slices
            .iter_mut()
            .zip(&self.pieces)
            .map(|(slice, piece)| *slice = IoSlice::new(piece))
            .count()
    }

    fn advance(&mut self, mut bytes: usize) {
        while let Some(piece) = self.pieces.pop_front_if(|piece| piece.len() <= bytes) {
            bytes -= piece.len();
        }
        if bytes > 0 {
            self.pieces[0].advance(bytes);
        }
    }
}

struct Encoder<'a> {
    rope: Rope,
    buffer: &'a mut BytesMut,
}

impl Encoder<'_> {
    fn end_piece(&mut self) {
        self.rope.push(self.buffer.split().freeze());
    }
}

#[expect(unsafe_code, reason = "prost encodes only into a `BufMut`")]
// SAFETY: the three methods that the contract is about are those of `buffer`.
unsafe impl BufMut for Encoder<'_> {
    fn remaining_mut(&self) -> usize {
        self.buffer.remaining_mut()
    }

    unsafe fn advance_mut(&mut self, bytes: usize) {
        // SAFETY: the caller has filled so much of `buffer`'s own chunk.
        unsafe { self.buffer.advance_mut(bytes) }
    }

    fn chunk_mut(&mut self) -> &mut UninitSlice {
        self.buffer.chunk_mut()
    }

    fn put_slice(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    /// prost passes each `bytes` field here as a `Bytes`, which `copy_to_bytes` only clones.
    fn put<T: Buf>(&mut self, mut field: T) {
        if field.remaining() < LEAST_SHARED_BYTES {
            return self.buffer.put(field);
        }
        self.end_piece();
        self.rope.push(field.copy_to_bytes(field.remaining()));
    }
}

#[cfg(test)]
mod tests {
    use keelway_proto::{Event, EventBatch, Kind, Range};

    use super::*;

    #[test]
    fn a_batch_reads_as_usual_and_its_large_sets_are_not_copied() {
        let sets = [LEAST_SHARED_BYTES, 0, 900, 40_000].map(|bytes| Bytes::from(vec![7; bytes]));
        let range = |data| Some(Kind::Range(Range { data, slot: 5, ..Range::default() }));
        let events = sets.clone().map(|data| Event { kind: range(data), ..Event::default() });
        let batch = EventBatch { events: events.into(), cursor: "k1.".into(), log_changed: true };
        let mut rope = Rope::encode(&batch, &mut BytesMut::new());
        let is_shared = |set: Bytes| rope.pieces.iter().any(|it| it.as_ptr() == set.as_ptr());
        assert_eq!(sets.map(is_shared), [true, false, false, true]);
        assert_eq!((rope.get_u8(), rope.get_u32() as usize), (0, rope.remaining()));
        assert_eq!(EventBatch::decode(rope), Ok(batch));
    }
}
