//! One version of a slot on its way to a follower, from the archive or from a fetch.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use keelway_fragment::Root;
use keelway_fragment::running_root::RunningRoot;
use keelway_log::Position;
use keelway_proto::{Begun, Block, BlockName, Range, Refusal, SetEnd};
use keelway_types::ConflictKind;

use super::gate::{Gate, root_of};
use crate::archive::{Archive, ArchivedSet, Ending, Holdings, SetReader, has_torn_set};
use crate::fault::Fault;
use crate::select::{DIVERGED, LOST, alpenglow_of, bytes_of, range_of};
use crate::subscription::BATCH_BYTES;

/// A fetched block that has been checked whole, and whose bytes are yet to be read.
pub struct Ancestor {
    /// Its slot, id, parent and size.
    pub block: Block,
    /// Offsets in the block at which a batch ends.
    pub batch_ends: Vec<u32>,
    /// Its sets, in order.
    pub sets: Vec<SetEnd>,
    /// Its bytes, in order. An empty piece means that the next has yet to come: call
    /// [`Following::note_piece`](super::Following::note_piece) once it has.
    pub pieces: Box<dyn Iterator<Item = Result<Bytes, Refusal>> + Send>,
}

/// Gives the next range, and is told whether it can wait for the disk. After [`Fault::NeedsDisk`] it gives the same one.
type Ranges = Box<dyn FnMut(bool) -> Option<Result<Option<Range>, Fault>> + Send>;

pub(super) struct Version {
    pub slot: u64,
    /// Where the log has the first set that it will give.
    pub logged_at: Option<Position>,
    /// They may start with some that the consumer has. `None` is one that has yet to come.
    ranges: Ranges,
    /// What `ranges` reads with, if they are from the log.
    pub reader: Option<SetReader>,
    /// What has been taken from `ranges` and is still to be offered.
    read: VecDeque<Result<Option<Range>, Fault>>,
    /// It waits for such a range.
    pub is_starved: bool,
    is_fetched: bool,
    /// `None` if the slot is still open.
    block: Option<Block>,
    /// The block's size is added up from `ranges`, which then start at index 0.
    counts_bytes: bool,
}

impl Version {
    /// The version that these logged `sets` begin. It has the consumer discard any other that it has begun.
    /// `None` if there is nothing to give: the log lacks the start, or has not got as far as the consumer.
    /// It reads the disk only if the consumer has begun the slot. A `reader` must have been told of the sets.
    pub fn logged(
        archive: &Archive,
        gate: &mut Gate,
        slot: u64,
        held: &Holdings,
        mut sets: Vec<ArchivedSet>,
        reader: Option<SetReader>,
    ) -> Result<Option<Self>, Fault> {
        let logged = sets.len();
        ArchivedSet::keep_tiling(&mut sets, held.end);
        let end = sets.last().map_or(0, |set| set.end());
        // An early follower may have had the torn set, but that does not make it durable. The slot is given again
        // from its start once the set has come back.
        if held.block_id().is_none() && has_torn_set(archive.reader(), slot) {
            gate.abandon(slot, LOST);
            return Ok(None);
        }
        let mut block = block_of(slot, held);
        let begun = gate.has().begun(slot);
        let has_news = match block {
            Some(_) => Some(end) == held.end,
            None => end >= begun.map_or(1, |begun| begun.next_index),
        };
        if !has_news {
            return Ok(None);
        }
        let had = begun.map_or(Ok(0), |begun| count_had(archive, held, &sets, begun))?;
        if had == 0 {
            gate.abandon(slot, DIVERGED);
        }
        let counts_bytes = block.is_some() && sets.len() < logged;
        match &mut block {
            Some(block) if counts_bytes => block.bytes = 0,
            _ => _ = sets.drain(..had),
        }
        let mut running_root =
            RunningRoot(begun.filter(|_| had > 0 && !counts_bytes).map(|it| it.last_root));
        let logged_at = sets.first().map(|set| set.position);
        let (void_below, new_parent) =
            (held.void_below, held.parent_slot.filter(|_| held.void_below > 0));
        let reader = reader.unwrap_or_else(|| {
            let reader = SetReader::new(archive);
            reader.will_read(&sets);
            reader
        });
        let (mut sets, own_reader) = (VecDeque::from(sets), Some(reader.clone()));
        let ranges = Box::new(move |can_wait| {
            let set = loop {
                let read = reader.read(*sets.front()?, can_wait).map_err(Fault::from);
                sets.pop_front_if(|_| !matches!(read, Err(Fault::NeedsDisk)));
                match read {
                    Ok(Some(set)) => break set,
                    Ok(None) => {}
                    Err(fault) => return Some(Err(fault)),
                }
            };
            let before = running_root.0;
            let (mut range, root) =
                (range_of(&set), running_root.push(set.chained_root(), set.root()));
            if let Some(before) = before.filter(|_| root != *set.root()) {
                (range.root, range.chained_root) = (bytes_of(root), bytes_of(before));
            }
            if let Some(parent_slot) = new_parent.filter(|_| range.start >= void_below) {
                (range.parent_slot, range.voids_earlier) = (parent_slot, range.start == void_below);
            }
            Some(Ok(Some(range)))
        });
        let read = VecDeque::new();
        Ok(Some(Self {
            slot,
            logged_at,
            ranges,
            reader: own_reader,
            read,
            block,
            counts_bytes,
            is_starved: false,
            is_fetched: false,
        }))
    }

    /// It has the consumer discard any other version that it has begun.
    pub fn fetched(gate: &mut Gate, ancestor: Ancestor) -> Self {
        let Ancestor { block, batch_ends, sets, mut pieces } = ancestor;
        let Block { slot, parent_slot, .. } = block;
        let goes_on = |at: Begun| {
            sets.iter().any(|set| set.end == at.next_index && *set.root == at.last_root)
        };
        if !gate.has().begun(slot).is_some_and(goes_on) {
            gate.abandon(slot, DIVERGED);
        }
        let (mut start, mut chained_root) = (0, block.parent_id.clone());
        let (mut offset, mut read, mut batch_ends) = (0, BytesMut::new(), batch_ends.into_iter());
        let (mut sets, named) = (sets.into_iter().peekable(), block.clone());
        let ranges = move |_can_wait| {
            while read.len() < sets.peek()?.bytes as usize {
                let cut_short = || Err(Refusal::Busy("a fetched block was cut short".into()));
                match pieces.next().unwrap_or_else(cut_short) {
                    Ok(piece) if piece.is_empty() => return Some(Ok(None)),
                    Ok(piece) => read.extend_from_slice(&piece),
                    Err(refusal) => return Some(Err(Fault::Refused(refusal))),
                }
            }
            let SetEnd { end, root, bytes, batches } = sets.next()?;
            let batch_ends = batch_ends.by_ref().take(batches as usize);
            let batch_ends = batch_ends.map(|end| end - offset).collect();
            let voids_earlier = named.is_voided_at(offset) && bytes > 0;
            offset += bytes;
            Some(Ok(Some(Range {
                slot,
                start: std::mem::replace(&mut start, end),
                end,
                chained_root: std::mem::replace(&mut chained_root, root.clone()),
                root,
                parent_slot,
                batch_ends,
                ready_unix_us: 0,
                voids_earlier,
                data: read.split_to(bytes as usize).freeze(),
            })))
        };
        Self {
            slot,
            logged_at: None,
            reader: None,
            ranges: Box::new(ranges),
            read: VecDeque::new(),
            block: Some(block),
            counts_bytes: false,
            is_starved: false,
            is_fetched: true,
        }
    }

    pub fn name(&self) -> Option<BlockName> {
        self.id().map(|id| (self.slot, id))
    }

    fn id(&self) -> Option<Root> {
        self.block.as_ref().map(|block| root_of(&block.id))
    }

    /// Whether its block takes more than one batch.
    pub fn is_large(&self) -> bool {
        self.block.as_ref().is_some_and(|block| block.bytes > BATCH_BYTES as u64)
    }

    /// Waits for the disk until it has a batch, or so many sets.
    pub fn read_batch(&mut self, most_sets: usize) {
        let mut bytes = if self.has_read() { BATCH_BYTES } else { 0 };
        while bytes < BATCH_BYTES && self.read.len() < most_sets {
            let Some(next) = (self.ranges)(true) else { break };
            bytes += if let Ok(Some(range)) = &next { range.data.len() } else { BATCH_BYTES };
            self.read.push_back(next);
        }
    }

    /// Whether it can advance without the disk.
    pub fn has_read(&self) -> bool {
        !self.read.is_empty()
    }

    /// Offers the next range, or else the block. Returns whether there is more. Unless it `can_wait` for
    /// the disk, its only fault is [`Fault::NeedsDisk`], and any other is kept for a call that can.
    pub fn advance(
        &mut self,
        gate: &mut Gate,
        can_wait: bool,
        now: Duration,
    ) -> Result<bool, Fault> {
        let next = match self.read.pop_front().or_else(|| (self.ranges)(can_wait)) {
            Some(Err(Fault::NeedsDisk)) => return Err(Fault::NeedsDisk),
            Some(Err(fault)) if !can_wait => {
                self.read.push_front(Err(fault));
                return Err(Fault::NeedsDisk);
            }
            next => next,
        };
        self.is_starved = matches!(next, Some(Ok(None)));
        let offer_block =
            if self.is_fetched { Gate::offer_unlogged_block } else { Gate::offer_block };
        match next {
            Some(Ok(None)) => return Ok(true),
            // A peer can withhold what it gave before. The search begins again, and the ranges given stand.
            Some(Err(Fault::Refused(Refusal::Busy(why)))) if self.is_fetched => {
                tracing::debug!(why, "an ancestor could not be read to its end");
            }
            Some(Ok(Some(range))) => {
                if let Some(block) = self.block.as_mut().filter(|_| self.counts_bytes) {
                    block.bytes += range.data.len() as u64;
                }
                gate.offer_range(range, self.id());
                return Ok(true);
            }
            Some(Err(fault)) => {
                if fault.is_damage() && !self.is_fetched {
                    gate.note_damage(self.slot, self.id(), now);
                }
                tolerate_loss(fault)?;
                gate.abandon(self.slot, LOST);
            }
            // The archive leaves out sets that are not by the slot's present leader.
            None if self.block.clone().is_some_and(|block| !offer_block(gate, block, now)) => {
                gate.abandon(self.slot, DIVERGED);
            }
            None => {}
        }
        Ok(false)
    }
}

/// A follower goes on past what is trimmed or damaged, since peers can supply any ancestor among it.
pub(super) fn tolerate_loss(fault: Fault) -> Result<(), Fault> {
    match fault {
        Fault::Overtaken | Fault::Trimmed { .. } => {}
        Fault::Refused(Refusal::DamagedLog(error)) => {
            tracing::warn!(%error, "a follower goes on past damage");
        }
        fault => return Err(fault),
    }
    Ok(())
}

pub(super) fn block_of(slot: u64, held: &Holdings) -> Option<Block> {
    let Some(Ending::Complete { id }) = held.ending else { return None };
    let (parent_slot, parent_id) = held.parent_of(id)?;
    let (id, parent_id) = (bytes_of(id), bytes_of(parent_id));
    Some(Block {
        slot,
        id,
        parent_slot,
        parent_id,
        bytes: held.bytes,
        alpenglow: held.alpenglow.map(alpenglow_of),
    })
}

/// How many of these sets the consumer has. None if it has begun another version.
fn count_had(
    archive: &Archive,
    held: &Holdings,
    sets: &[ArchivedSet],
    begun: Begun,
) -> Result<usize, Fault> {
    let Some(last) = sets.iter().position(|set| set.end() == begun.next_index) else {
        return Ok(0);
    };
    // Past a break, no one set shows which version it is in.
    let has_break = held.proof_kinds.contains(&ConflictKind::ChainBreak);
    let (first, mut running_root) = (if has_break { 0 } else { last }, RunningRoot::default());
    for set in archive.read_sets(sets[first..=last].to_vec()) {
        let set = set?;
        running_root.push(set.chained_root(), set.root());
    }
    Ok(if running_root.0 == Some(begun.last_root) { last + 1 } else { 0 })
}
