//! Cuts a block's bytes into the payloads of its sets, in the same places however the bytes arrive.

use bytes::Bytes;
use keelway_fragment::{END_OF_BATCH, END_OF_BLOCK, Shape};
use keelway_proto::Refusal;

/// The only shape that Agave takes.
pub const SHAPE: Shape = Shape::STANDARD;

/// One set's bytes.
#[derive(Debug, PartialEq, Eq)]
pub struct Cut {
    pub payload: Vec<u8>,
    /// Those of its last data fragment.
    pub flags: u8,
}

#[derive(Default)]
pub struct Cutter {
    /// The start of the next set, from earlier pieces.
    started: Vec<u8>,
    /// What is left of the last piece.
    rest: Bytes,
    /// Its batch ends that are still to come, last first, each as the number of bytes after it.
    batch_ends: Vec<usize>,
    has_all_bytes: bool,
    has_cut_last_set: bool,
}

impl Cutter {
    /// Takes the next piece, once [`Self::next`] has given all of the last.
    pub fn push(&mut self, data: Bytes, batch_ends: &[u32], end: bool) -> Result<(), Refusal> {
        if data.is_empty() && batch_ends.is_empty() && !end {
            return Ok(());
        } else if self.has_all_bytes {
            return Err(Refusal::Invalid("only signatures may follow a block's `end`".into()));
        }
        // An end at 0 would belong to a set that may have left already.
        let is_inside = |&end: &u32| (1..=data.len()).contains(&(end as usize));
        if !batch_ends.iter().all(is_inside) || !batch_ends.is_sorted_by(|one, next| one < next) {
            return Err(Refusal::Invalid(format!(
                "`batch_ends` must rise, from 1 up to the {} bytes of the same message's `data`",
                data.len()
            )));
        }
        self.batch_ends = batch_ends.iter().rev().map(|&end| data.len() - end as usize).collect();
        (self.rest, self.has_all_bytes) = (data, end);
        Ok(())
    }

    /// The next set that has all of its bytes.
    pub fn next(&mut self) -> Option<Cut> {
        let capacity = SHAPE.capacity(false);
        let in_batch = self.rest.len() - self.batch_ends.last().unwrap_or(&0);
        let taken = self.rest.split_to(in_batch.min(capacity - self.started.len()));
        if !taken.is_empty() {
            self.started.reserve_exact(capacity - self.started.len());
            self.started.extend_from_slice(&taken);
        }
        let flags = if self.batch_ends.pop_if(|after| *after == self.rest.len()).is_some() {
            END_OF_BATCH
        } else if self.started.len() == capacity {
            0
        } else if !self.has_all_bytes || self.has_cut_last_set {
            // An empty slice would still keep the piece's memory.
            self.rest = Bytes::new();
            return None;
        } else if self.started.len() > SHAPE.capacity(true) {
            // The last set holds less, since it has room for a relay's signature.
            0
        } else {
            self.has_cut_last_set = true;
            END_OF_BLOCK
        };
        Some(Cut { payload: std::mem::take(&mut self.started), flags })
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Gives the block in pieces that end at `stops`. Also checks that no set waits for a later piece.
    fn cut(block: &Bytes, batch_ends: &[usize], stops: &[usize]) -> Vec<Cut> {
        let (mut cutter, mut cuts, mut from) = (Cutter::default(), Vec::<Cut>::new(), 0);
        for (number, &to) in stops.iter().enumerate() {
            let ends = batch_ends.iter().filter(|&&end| from < end && end <= to);
            let ends = Vec::from_iter(ends.map(|end| (end - from) as u32));
            cutter.push(block.slice(from..to), &ends, number == stops.len() - 1).unwrap();
            cuts.extend(std::iter::from_fn(|| cutter.next()));
            let given: usize = cuts.iter().map(|it| it.payload.len()).sum();
            assert!(to - given < SHAPE.capacity(false));
            assert!(batch_ends.iter().all(|&end| end <= given || end > to));
            from = to;
        }
        cuts
    }

    #[test]
    fn sets_depend_only_on_the_bytes_and_their_batch_ends() {
        let (full, last) = (SHAPE.capacity(false), SHAPE.capacity(true));
        for seed in 0..300 {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let mut places = |most: usize, count| {
                let near_an_edge = |_| {
                    let within = [0, 1, last, last + 1, full - 1, random.random_range(0..full)];
                    (full * random.random_range(0..4) + within[random.random_range(0..6)]).min(most)
                };
                let mut places = Vec::from_iter((0..count).map(near_an_edge));
                places.sort_unstable();
                places
            };
            let size = places(usize::MAX, 1)[0];
            let block = Bytes::from_iter((0..size).map(|at| (at % 251) as u8));
            let mut batch_ends = places(size, seed % 4);
            batch_ends.dedup();
            batch_ends.retain(|&end| end > 0);
            let stops = [places(size, 6), vec![size]].concat();

            let cuts = cut(&block, &batch_ends, &stops);
            assert!(cuts == cut(&block, &batch_ends, &[size]), "seed {seed}");
            let (mut joined, mut ends) = (Vec::new(), Vec::new());
            for Cut { payload, flags } in &cuts {
                assert!(payload.len() <= SHAPE.capacity(*flags == END_OF_BLOCK));
                joined.extend(payload);
                ends.extend((*flags == END_OF_BATCH).then_some(joined.len()));
            }
            assert!(block == joined && ends == batch_ends, "seed {seed}");
            let first_end = cuts.iter().position(|it| it.flags == END_OF_BLOCK);
            assert_eq!(first_end, Some(cuts.len() - 1));
        }
    }

    #[test]
    fn batch_ends_outside_their_piece_and_bytes_after_the_end_are_refused() {
        for ends in [&[0][..], &[4], &[2, 2], &[2, 1]] {
            assert!(Cutter::default().push("abc".into(), ends, false).is_err(), "{ends:?}");
        }
        let mut cutter = Cutter::default();
        cutter.push(Bytes::new(), &[], true).unwrap();
        assert!(cutter.push("a".into(), &[], false).is_err());
        assert!(cutter.push(Bytes::new(), &[], true).is_err());
    }
}
