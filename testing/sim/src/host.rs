//! What the validator beside each node tells it.

use std::time::Duration;

use keelway_types::TipSource;

use crate::outage::OutageKind;
use crate::world::Moment;

/// By default the host says nothing, and the node follows its clock.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Host {
    pub sets_tip: bool,
    /// The node is set to `tip = host`, so it has no tip until the host or its log gives one.
    pub is_awaited: bool,
    /// How far its root trails the tip, if it sets one.
    pub root_lag: Option<u64>,
    /// The chain has fallen this far behind the wall clock, so only the host knows the tip.
    pub clock_lead: Duration,
}

/// What a host says twice a slot.
#[derive(Clone, Copy, Default)]
pub(crate) struct Word {
    pub tip: Option<u64>,
    pub root: Option<u64>,
}

impl Host {
    pub fn first_tip(&self) -> TipSource {
        match self.is_awaited {
            true => TipSource::AwaitingHost,
            false => TipSource::Clock { genesis_unix: Duration::ZERO },
        }
    }

    pub fn word(&self, node: usize, at: &Moment<'_>) -> Word {
        let tip = at.scenario.tip(at.now);
        let outage = at.scenario.outage.as_ref().filter(|outage| outage.hits(node));
        if outage.is_some_and(|outage| {
            matches!(outage.kind, OutageKind::SilentHost | OutageKind::Halt)
                && outage.slots.contains(&tip)
        }) {
            return Word::default();
        }
        // A validator can root nothing past its outage before it has those blocks.
        let stuck_at = outage.map_or(tip, |outage| outage.slots.start - 1);
        let root = |lag| if at.is_winding_down { tip } else { stuck_at.min(tip - lag) };
        Word { tip: self.sets_tip.then_some(tip), root: self.root_lag.map(root) }
    }
}
