//! Reads a checked block's bytes, first to last.
//!
//! They come from its spool for as long as that has them. The rest is fetched again, a *stretch* of
//! sets at a time, into memory. The first pass has shown each stretch's roots, so those sets are
//! checked like any others. That lets a node give blocks of any size without room on its disk.

use std::sync::Arc;

use bytes::Bytes;
use keelway_fragment::Root;
use keelway_stream::proto::SetEnd;

use super::spool::Spool;
use super::{Draft, Source, Unfound};
use crate::fetch::BlockCheck;

/// About what one request brings.
const STRETCH_BYTES: u32 = 1 << 20;
const STRETCH_SETS: usize = 1024;

struct Stretch {
    /// Its place in the block's bytes.
    start: u32,
    end: u32,
    roots: Vec<Root>,
}

/// An iterator that may wait for the disk. It goes on after [`Unfound::Again`].
pub struct Parts {
    source: Source,
    spool: Spool,
    stretches: Vec<Stretch>,
    given_bytes: u32,
    /// The next stretch, once the caller has been told to fetch it.
    asked: Option<Arc<Draft>>,
}

impl Parts {
    pub(super) fn new(source: Source, spool: Spool, sets: &[SetEnd]) -> Self {
        let mut stretches: Vec<Stretch> = Vec::new();
        for set in sets {
            let from = stretches.last().map_or(0, |last| last.end);
            let root = set.root[..].try_into().expect("it was made from a root");
            let has_room = |it: &mut Stretch| {
                it.end - it.start + set.bytes <= STRETCH_BYTES && it.roots.len() < STRETCH_SETS
            };
            let (start, mut roots) =
                stretches.pop_if(has_room).map_or((from, Vec::new()), |it| (it.start, it.roots));
            let end = from + set.bytes;
            roots.push(root);
            stretches.push(Stretch { start, end, roots });
        }
        Self { source, spool, stretches, given_bytes: 0, asked: None }
    }

    fn read_again(&mut self) -> Result<Option<Bytes>, Unfound> {
        let Some(stretch) = self.stretches.iter().find(|it| it.end > self.given_bytes) else {
            return Ok(None);
        };
        let work = match self.asked.take() {
            Some(draft) => draft.work.lock().take().ok_or(Unfound::Missing)?,
            None => {
                let Source { drafts, slot, .. } = &self.source;
                let Stretch { start, end, ref roots } = *stretch;
                let check = BlockCheck::of_stretch(drafts.chain_version, *slot, roots.clone());
                let spool =
                    Spool::in_memory(drafts.archive.reader().clone(), (end - start) as usize);
                let work = self.source.work(check, spool);
                match self.source.leader {
                    Some(leader) if work.wanted().is_some() => {
                        let draft = Arc::new(Draft::new(self.source.clone(), leader, work));
                        return Err(Unfound::Again(self.asked.insert(draft).clone()));
                    }
                    _ => work,
                }
            }
        };
        if work.bytes != stretch.end - stretch.start {
            return Err(work.log_error.map_or(Unfound::Missing, Unfound::DamagedLog));
        }
        let bytes = work.spool.and_then(|mut spool| spool.next().transpose());
        let had = (self.given_bytes - stretch.start) as usize;
        Ok(bytes.map_err(Unfound::Unwritable)?.map(|bytes| bytes.slice(had..)))
    }
}

impl Iterator for Parts {
    type Item = Result<Bytes, Unfound>;

    fn next(&mut self) -> Option<Self::Item> {
        let part = match self.spool.next() {
            Some(part) => part.map_err(Unfound::Unwritable),
            None => self.read_again().transpose()?,
        };
        Some(part.inspect(|part| self.given_bytes += part.len() as u32))
    }
}
