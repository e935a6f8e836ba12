//! The slow round of a node: it logs what went wrong since the last round, and finds how far back
//! the log reaches. Packets never write a log line themselves, so no flood can flood the log.

use std::sync::Arc;
use std::time::Duration;

use keelway_intake::Outcome;
use keelway_ledger::{Checkpoint, decode_record};
use keelway_log::{LogReader, Position};
use keelway_pool::Queue;
use keelway_types::Record;

use crate::core::Core;

const ROUND: Duration = Duration::from_secs(10);
/// How many of the oldest records are searched for a time.
const FIRST_RECORDS: usize = 16;

/// Has the status follow a trim.
pub fn note_trim(core: &Arc<Core>) {
    let core = Arc::downgrade(core);
    keelway_pool::spawn(Queue::Upkeep, move || _ = core.upgrade().map(|it| note_log_start(&it)));
}

pub async fn run(core: Arc<Core>) {
    let recalling = core.clone();
    tokio::spawn(async move { super::chain::report::recall(&recalling).await });
    let (mut told, mut was_stalled, mut dated_segment) = (Troubles::default(), false, None);
    loop {
        let oldest = Some(core.reader.segments().start);
        if dated_segment != oldest {
            // Weak, since a job that waits in the pool would keep the port taken after a stop.
            let core = Arc::downgrade(&core);
            let dated =
                keelway_pool::run(Queue::Upkeep, move || note_log_start(&*core.upgrade()?)).await;
            dated_segment = dated.and(oldest);
        }
        let troubles = Troubles::of(&core);
        if troubles != told {
            troubles.log_since(&std::mem::replace(&mut told, troubles));
        }
        let stall = core.reader.stall();
        match (std::mem::replace(&mut was_stalled, stall.is_some()), stall) {
            (false, Some(stall)) => tracing::error!("logging waits: {stall}"),
            (true, None) => tracing::info!("logging goes on"),
            _ => {}
        }
        core.port.rejoin_groups();
        tokio::time::sleep(ROUND).await;
    }
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Troubles {
    socket_drops: u64,
    turned_away: u64,
    conflicts: u64,
    abandoned_slots: u64,
    dropped_sets: u64,
}

impl Troubles {
    fn of(core: &Core) -> Self {
        let (counters, history) = (core.counters(), core.history.lock());
        Self {
            socket_drops: counters[Outcome::SocketDrop],
            turned_away: counters[Outcome::TurnedAway],
            conflicts: history.conflicts.values().sum(),
            abandoned_slots: history.abandoned.values().sum(),
            dropped_sets: history.drops.values().sum(),
        }
    }

    fn log_since(&self, before: &Self) {
        tracing::warn!(
            socket_drops = self.socket_drops - before.socket_drops,
            turned_away = self.turned_away - before.turned_away,
            conflicts = self.conflicts - before.conflicts,
            abandoned_slots = self.abandoned_slots - before.abandoned_slots,
            dropped_sets = self.dropped_sets - before.dropped_sets,
            "in the last {} s",
            ROUND.as_secs()
        );
    }
}

/// `None` if the log has no record with a time yet, or its start was trimmed meanwhile.
fn note_log_start(core: &Core) -> Option<()> {
    let segment = core.reader.segments().start;
    let first_seq = Checkpoint::read(&core.reader, segment).ok()?.sequencer.next_seq;
    let unix_us = first_time(&core.reader, segment);
    let log = &mut core.history.lock().log;
    // A look that began after this one may have ended before it.
    (first_seq >= log.oldest_seq).then_some(())?;
    log.oldest_seq = first_seq;
    log.oldest_unix_ms = Some(unix_us? / 1000);
    Some(())
}

fn first_time(reader: &LogReader, segment: u64) -> Option<u64> {
    let page = reader.entries(Position::start_of(segment), FIRST_RECORDS).ok()?;
    page.entries.iter().find_map(|entry| match decode_record(entry).ok()? {
        Record::Event { unix_us, .. } => Some(unix_us),
        Record::Set(set) => Some(set.received_unix_us),
        _ => None,
    })
}
