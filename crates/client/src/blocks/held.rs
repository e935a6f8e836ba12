//! The bytes of blocks that can't be given yet, within a limit.

use std::collections::BTreeMap;

use keelway_proto::{Block, Range, Refusal};

use super::WholeBlock;

/// The same as the default of the Python and TypeScript clients.
const MEMORY_LIMIT_BYTES: usize = 1 << 30;

/// The ranges of one version so far.
#[derive(Default)]
pub(super) struct Joined {
    data: Vec<u8>,
    batch_ends: Vec<u32>,
}

impl Joined {
    pub fn append(&mut self, range: &Range) {
        self.batch_ends.extend(range.batch_ends.iter().map(|end| self.data.len() as u32 + end));
        self.data.extend_from_slice(&range.data);
    }

    pub fn check_is(&self, block: &Block) -> Result<(), Refusal> {
        let why = || format!("the ranges of slot {} are not its block", block.slot);
        (self.data.len() as u64 == block.bytes).then_some(()).ok_or_else(|| Refusal::Invalid(why()))
    }

    pub fn fill(self, block: WholeBlock) -> WholeBlock {
        WholeBlock { data: self.data.into(), batch_ends: self.batch_ends, ..block }
    }

    fn bytes(&self) -> usize {
        self.data.len() + size_of_val(&self.batch_ends[..])
    }
}

/// Gets back what was put, unless that has been dropped.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket(u64);

/// To make room, it drops what was put longest ago.
pub(super) struct HeldBytes {
    versions: BTreeMap<Ticket, Joined>,
    tickets: u64,
    bytes: usize,
    limit: usize,
}

impl Default for HeldBytes {
    fn default() -> Self {
        Self::with_limit(MEMORY_LIMIT_BYTES)
    }
}

impl HeldBytes {
    pub fn with_limit(limit: usize) -> Self {
        Self { versions: BTreeMap::new(), tickets: 0, bytes: 0, limit }
    }

    pub fn put(&mut self, joined: Joined) -> Ticket {
        self.bytes += joined.bytes();
        while self.bytes > self.limit
            && let Some((_, oldest)) = self.versions.pop_first()
        {
            self.bytes -= oldest.bytes();
        }
        self.tickets += 1;
        self.versions.insert(Ticket(self.tickets), joined);
        Ticket(self.tickets)
    }

    pub fn get(&self, ticket: Ticket) -> Option<&Joined> {
        self.versions.get(&ticket)
    }

    pub fn take(&mut self, ticket: Ticket) -> Option<Joined> {
        self.versions.remove(&ticket).inspect(|it| self.bytes -= it.bytes())
    }
}
