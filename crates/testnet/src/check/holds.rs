//! When each node's syncs were held, and so what it can't have made durable.

use std::collections::BTreeMap;
use std::ops::Range;

use keelway_client::Kind;
use parking_lot::Mutex;

use crate::clock::micros;
use crate::plan::Stream;
use crate::run::Run;

/// Each span lies within the real hold: it begins after it, and ends before it.
#[derive(Default)]
pub(crate) struct Holds(Mutex<BTreeMap<usize, Vec<Range<u64>>>>);

impl Holds {
    pub fn begin(&self, node: usize, now_us: u64) {
        self.0.lock().entry(node).or_default().push(now_us..u64::MAX);
    }

    pub fn end(&self, node: usize, now_us: u64) {
        if let Some(last) = self.0.lock().get_mut(&node).and_then(|spans| spans.last_mut()) {
            last.end = last.end.min(now_us);
        }
    }

    fn cover(&self, node: usize, from_us: u64, to_us: u64) -> bool {
        let covers = |span: &Range<u64>| span.start <= from_us && to_us < span.end;
        self.0.lock().get(&node).is_some_and(|spans| spans.iter().any(covers))
    }
}

/// Fails if an event that must be durable came at `at_us`, though the node has not synced since before
/// its slot was sent. A liar's block is left out, since `Follow` may give it unlogged, as an ancestor.
pub(super) fn check_sync(
    run: &Run,
    node: usize,
    stream: Stream,
    kind: &Kind,
    at_us: u64,
) -> Result<(), String> {
    let (slot, what) = match kind {
        Kind::Range(range) if stream != Stream::Early => (range.slot, "range"),
        Kind::Block(block) => (block.slot, "block"),
        _ => return Ok(()),
    };
    let is_unsynced = run.plan.chain.is_honest(slot)
        && run.holds.cover(node, micros(run.plan.sending(slot).0), at_us);
    if is_unsynced { Err(format!("slot {slot}: a {what} came before its sync")) } else { Ok(()) }
}
