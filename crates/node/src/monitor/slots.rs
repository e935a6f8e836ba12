//! How the newest slots came, for the live view.

use std::collections::BTreeMap;

use keelway_api::proto::SlotStatus;
use keelway_sequencer::Sequencer;
use keelway_types::{Event, Now, Record};

use crate::core::Core;

/// More than a tall terminal shows.
const MOST_SLOTS: usize = 64;

/// What the ledger's thread notes of each durable record. Names are filled in only for a status.
#[derive(Default)]
pub struct RecentSlots(BTreeMap<u64, SlotStatus>);

impl RecentSlots {
    pub fn note(&mut self, record: &Record, sequencer: &Sequencer, now: Now) {
        match *record {
            Record::Set(set) => {
                let row = self.row(set.claim.key.slot);
                if row.data_fragments == 0 {
                    let heard = sequencer.first_heard(row.slot).unwrap_or(now.monotonic);
                    let heard_unix = now.unix.saturating_sub(now.monotonic.saturating_sub(heard));
                    row.first_packet_unix_us =
                        set.received_unix_us.min(heard_unix.as_micros() as u64);
                }
                row.last_packet_unix_us = row.last_packet_unix_us.max(set.received_unix_us);
                row.data_fragments += set.claim.coding.map_or(0, |it| u32::from(it.shape.k));
                row.repaired_fragments += u32::from(set.repaired);
                row.bytes += u64::from(set.bytes);
            }
            Record::Event { event, .. } => match event {
                Event::Block { slot, .. } => self.row(slot).ending = "block".into(),
                Event::Late { slot, .. } => self.row(slot).ending = "late".into(),
                Event::Abandoned { slot, reason } => self.row(slot).ending = reason.to_string(),
                _ => {}
            },
            _ => {}
        }
        if self.0.len() > MOST_SLOTS {
            self.0.pop_first();
        }
    }

    fn row(&mut self, slot: u64) -> &mut SlotStatus {
        self.0.entry(slot).or_insert_with(|| SlotStatus { slot, ..SlotStatus::default() })
    }
}

/// Newest first.
pub fn status(core: &Core) -> Vec<SlotStatus> {
    let (schedule, recent) = (core.schedule(), core.history.lock().slots.clone());
    let mut rows = Vec::from_iter(recent.lock().0.values().rev().cloned());
    let sources = core.sources.table.lock();
    for row in &mut rows {
        row.leader = schedule.leader(row.slot).map(ToString::to_string).unwrap_or_default();
        row.best_source =
            sources.best_source(row.slot).map(|it| it.to_string()).unwrap_or_default();
    }
    rows
}
