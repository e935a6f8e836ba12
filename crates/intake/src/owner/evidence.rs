//! The fragments that show a conflict to a node that this one forwards to.
//!
//! Each index of a slot is passed on once, so a second set's fragment for it would stay behind, and the proof
//! goes only once it is durable. So the first such fragment of each kind goes to spares and `forward-to` at once.

use keelway_fragment::Fragment;

use super::{Owner, RelaySource, Relayed};

/// With what was passed on before, one fragment of any of these shows a conflict.
#[derive(Clone, Copy)]
pub(super) enum Evidence {
    /// Its set index has another root.
    Rival,
    /// It contradicts the other fragments under its root.
    Inconsistent,
    /// Another set has taken its index.
    Overlapping,
}

impl Owner {
    /// No worker must have passed the fragment on before.
    pub(super) fn forward_evidence(&mut self, fragment: Fragment<'_>, evidence: Evidence) {
        let (key, position) = (fragment.key(), fragment.position());
        let kind = 2 * evidence as u8 + u8::from(fragment.is_data());
        if self.relay_filter.as_ref().is_some_and(|wanted| wanted(key, position))
            && let Some(slot) = self.sets.slots.get_mut(&key.slot)
            && slot.marks.mark_evidence(kind, fragment)
        {
            let packets = slot.packets_since_relay.take();
            self.relayed.push(Relayed::new(fragment, RelaySource::Evidence, packets));
        }
    }
}
