//! Looks for the blocks of many runs of slots, such as those that earlier calls have passed over.
//!
//! It gives no verdict on a slot that is still empty. So it reads no other block, and one request to
//! each peer covers many runs of slots.

use keelway_ancestry::{Block, SlotSet};

use super::holes::History;
use super::{Sources, Step};

impl<S: Sources> History<S> {
    /// Gives the first version of each of these slots that a source lists, and proves nothing of the others.
    pub fn again(store: S, slots: &SlotSet) -> Self {
        let end = slots.last().map_or(0, |last| last.saturating_add(1));
        let mut history = Self::new(store, slots.first().unwrap_or(0)..end).without_last_round();
        history.search.ask_only_about_holes();
        for other in slots.holes(history.slots.clone()) {
            history.ancestry.note_ended(other.start..=other.end - 1);
        }
        history
    }

    pub(super) async fn look_again(&mut self) -> Result<Option<Step<S::Block>>, S::Error> {
        loop {
            self.name_overdue(u64::MAX);
            if let Some(gap) = self.steps.pop_front() {
                return Ok(Some(gap));
            }
            self.list_on(self.slots.end).await?;
            let Some((name, wanted)) = self.wanted.pop_first() else { return Ok(None) };
            self.fetch_ahead();
            if let Some((Some(block), _)) = self.fetch(name, &wanted).await? {
                self.ancestry.note_block(Block::new(name.0, &name.1), None);
                self.wanted.retain(|other, _| other.0 != name.0);
                return Ok(Some(Step::Block(block)));
            }
        }
    }
}
