//! Gives the blocks of a gap from the node's history, as the events that the stream would have had.
//!
//! Each such event has a cursor of the client's own. It says what is left to fill, and carries the
//! node's cursor from after the gap, so a consumer that stops in the middle gets no repeat.

use bytes::Bytes;
use keelway_proto::{
    Abandoned, Event, FetchedBlock, Gap, HistoryItem, Kind, Range, Refusal, SetEnd,
};
use rangemap::RangeInclusiveSet;

use crate::{Client, Error, History};

const PREFIX: &str = "f1.";
const LOST: &str = "lost";

/// What is left of one gap.
pub(crate) struct Fill {
    /// Where a new call starts.
    next_slot: u64,
    last_slot: u64,
    /// If the consumer has `next_slot` open: its next index, and the start of its last root.
    open_at: Option<(u32, Bytes)>,
    /// The node's cursor from after the gap.
    pub then: String,
    /// The slots that have ended. A block that only its child reveals comes out of order.
    ended: RangeInclusiveSet<u64>,
    history: Option<History>,
    is_done: bool,
}

impl Fill {
    fn new(next_slot: u64, last_slot: u64, open_at: Option<(u32, Bytes)>, then: &str) -> Self {
        let (then, ended) = (then.to_owned(), RangeInclusiveSet::new());
        let is_done = next_slot > last_slot;
        Self { next_slot, last_slot, open_at, then, ended, history: None, is_done }
    }

    /// What can take the place of this event: a gap, or a slot that the node's log can't go on with.
    pub fn in_place_of(event: &Event) -> Option<Self> {
        match event.kind.as_ref()? {
            Kind::Gap(gap) => Some(Self::new(gap.first_slot, gap.last_slot, None, &event.cursor)),
            Kind::Abandoned(Abandoned { slot, reason, end, root_prefix }) if reason == LOST => {
                Some(Self::new(*slot, *slot, Some((*end, root_prefix.clone())), &event.cursor))
            }
            _ => None,
        }
    }

    /// `None` if the cursor is not one of a fill.
    pub fn resume(cursor: &str) -> Result<Option<Self>, Refusal> {
        let parse = |fields: &str| {
            let (checksum, fields) = fields.split_once('.')?;
            (checksum == checksum_of(fields)).then_some(())?;
            let [next_slot, last_slot, end, root, then] =
                fields.splitn(5, '.').collect::<Vec<_>>()[..]
            else {
                return None;
            };
            let open_at = end.parse().ok().zip(hex::decode(root).ok().map(Bytes::from));
            Some(Self::new(next_slot.parse().ok()?, last_slot.parse().ok()?, open_at, then))
        };
        let bad = || Refusal::BadCursor("bad cursor: it was cut short or changed".into());
        let text = cursor.trim_matches(|c: char| c.is_whitespace() || c == '\u{feff}');
        text.strip_prefix(PREFIX).map(|fields| parse(fields).ok_or_else(bad)).transpose()
    }

    pub fn cursor(&self) -> String {
        let Self { next_slot, last_slot, then, .. } = self;
        let open_at = match &self.open_at {
            Some((end, root)) => format!("{end}.{}", hex::encode(root)),
            None if next_slot > last_slot => return then.clone(),
            None => ".".into(),
        };
        let fields = format!("{next_slot}.{last_slot}.{open_at}.{then}");
        format!("{PREFIX}{}.{fields}", checksum_of(&fields))
    }

    /// The events of the next block or gap, or `None` at the end. After an error it may be called again.
    pub async fn next(&mut self, client: &Client) -> Result<Option<Vec<Event>>, Error> {
        let mut events = Vec::new();
        while events.is_empty() && !self.is_done {
            let history = match &mut self.history {
                Some(history) => history,
                none => none.insert(client.history(self.next_slot, self.last_slot).await?),
            };
            let item = history.next().await.inspect_err(|_| self.history = None)?;
            let is_of_open_slot =
                matches!(&item, Some(HistoryItem::Block(it)) if it.block.slot == self.next_slot);
            if !is_of_open_slot && let Some((end, root_prefix)) = self.open_at.take() {
                let (slot, reason) = (self.next_slot, LOST.into());
                let abandoned = Kind::Abandoned(Abandoned { slot, reason, end, root_prefix });
                events.push(self.end(slot, slot, abandoned));
            }
            match item {
                Some(HistoryItem::Block(block)) => self.give_block(block, &mut events),
                Some(HistoryItem::Gap(gap)) => {
                    let named = gap.first_slot..=gap.last_slot;
                    for slots in self.ended.gaps(&named).collect::<Vec<_>>() {
                        let (first_slot, last_slot) = slots.into_inner();
                        let gap = Kind::Gap(Gap { first_slot, last_slot });
                        events.push(self.end(first_slot, last_slot, gap));
                    }
                }
                None => self.is_done = true,
            }
        }
        Ok(Some(events).filter(|events| !events.is_empty()))
    }

    /// Gives the first version of a slot that goes on from where the consumer is.
    fn give_block(&mut self, fetched: FetchedBlock, events: &mut Vec<Event>) {
        let FetchedBlock { block, batch_ends, sets, pieces } = fetched;
        let (from, last_root) = self.open_at.clone().unwrap_or_default();
        let joins = |set: &SetEnd| set.end == from && set.root.starts_with(&last_root);
        if self.ended.contains(&block.slot) || (from > 0 && !sets.iter().any(joins)) {
            return;
        }
        let (mut data, mut batch_ends) = (Bytes::from(pieces.concat()), batch_ends.into_iter());
        let (mut start, mut offset, mut chained_root) = (0, 0, block.parent_id.clone());
        for SetEnd { end, root, bytes, batches } in sets {
            let range = Range {
                slot: block.slot,
                start: std::mem::replace(&mut start, end),
                end,
                chained_root: std::mem::replace(&mut chained_root, root.clone()),
                root: root.clone(),
                parent_slot: block.parent_slot,
                batch_ends: batch_ends
                    .by_ref()
                    .take(batches as usize)
                    .map(|at| at - offset)
                    .collect(),
                ready_unix_us: 0,
                data: data.split_to(bytes as usize),
            };
            offset += bytes;
            if end > from {
                if block.slot >= self.next_slot {
                    (self.next_slot, self.open_at) = (block.slot, Some((end, root)));
                }
                events.push(self.event(Kind::Range(range)));
            }
        }
        self.open_at = None;
        events.push(self.end(block.slot, block.slot, Kind::Block(block)));
    }

    fn end(&mut self, first_slot: u64, last_slot: u64, kind: Kind) -> Event {
        self.ended.insert(first_slot..=last_slot);
        self.next_slot = self.next_slot.max(last_slot.saturating_add(1));
        self.event(kind)
    }

    fn event(&self, kind: Kind) -> Event {
        Event { seq: 0, unix_us: 0, cursor: self.cursor(), kind: Some(kind) }
    }
}

fn checksum_of(fields: &str) -> String {
    format!("{:08x}", crc32fast::hash(fields.as_bytes()))
}
