//! Whole blocks as they come in parts: one by id, or a range of slots.

use keelway_proto::{BlockPart, FetchedBlock, HistoryItem, HistoryPart, history_part::Kind};
use tonic::Streaming;

use crate::Error;

/// The blocks of a range of slots, oldest first, or newest first along a chain. It holds one block at a time.
pub struct History {
    parts: Streaming<HistoryPart>,
    assembly: Assembly,
    /// `parts` gives its error once, and then ends as if it were whole.
    failure: Option<Error>,
}

impl History {
    pub(crate) fn new(parts: Streaming<HistoryPart>) -> Self {
        Self { parts, assembly: Assembly::default(), failure: None }
    }

    /// The next block or gap, or `None` at the end. Dropping a pending call loses nothing.
    /// After an error, every call gives that error again.
    pub async fn next(&mut self) -> Result<Option<HistoryItem>, Error> {
        let failure = match self.failure.take() {
            Some(failure) => failure,
            None => match self.read().await {
                Err(failure) => failure,
                item => return item,
            },
        };
        Err(match self.failure.insert(failure) {
            Error::Refused(refusal) => refusal.clone().into(),
            Error::Disconnected(why) => Error::Disconnected(why.clone()),
            other => Error::Disconnected(other.to_string()),
        })
    }

    async fn read(&mut self) -> Result<Option<HistoryItem>, Error> {
        while let Some(part) = self.parts.message().await? {
            match part.kind {
                Some(Kind::Part(part)) => {
                    if let Some(block) = self.assembly.add(part)? {
                        return Ok(Some(HistoryItem::Block(block)));
                    }
                }
                Some(Kind::Gap(gap)) => return Ok(Some(HistoryItem::Gap(gap))),
                None => {}
            }
        }
        self.assembly.0.as_ref().map_or(Ok(None), |_| Err(cut_short()))
    }
}

/// A block so far, and how many bytes it has.
#[derive(Default)]
pub(crate) struct Assembly(Option<(FetchedBlock, u64)>);

impl Assembly {
    /// Returns the block if this part completes it.
    pub fn add(&mut self, part: BlockPart) -> Result<Option<FetchedBlock>, Error> {
        let BlockPart { block, batch_ends, sets, conflict, data } = part;
        let (fetched, bytes) = match (block, &mut self.0) {
            (None, Some(so_far)) => so_far,
            (Some(block), none @ None) => none.insert((
                FetchedBlock { block, batch_ends, sets, conflict, pieces: Vec::new() },
                0,
            )),
            _ => return Err(cut_short()),
        };
        *bytes += data.len() as u64;
        fetched.pieces.push(data);
        Ok(self.0.take_if(|(fetched, bytes)| *bytes == fetched.block.bytes).map(|(whole, _)| whole))
    }
}

pub(crate) fn cut_short() -> Error {
    Error::Disconnected("the block was cut short".into())
}
