//! Drives a pipeline by a capture's own clock, for `replay` and `bench core`.
//!
//! Every scheduled slot is in the window, no packet is turned away, and nothing sleeps. So the
//! result depends on the capture alone, not on how fast the machine is.

use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use keelway_capture::{Batch, Tally};
use keelway_fragment::{Schedule, Verifier};
use keelway_intake::{Counters, Load, Origin, Packet};
use keelway_ledger::{Books, Pipeline, PipelineSettings};
use keelway_node::{Settings, settings::MemoryPlan};
use keelway_types::{MemoryLimits, Now, Window};

/// No slot leaves the window, so far more is tracked than on a node. The log's limit bounds it.
pub const MEMORY: MemoryLimits = MemoryLimits { set_bytes: 1 << 30, rows: usize::MAX / 2 };

/// After a silence this long, all work in flight finishes before the next packet.
const PAUSE: Duration = Duration::from_millis(100);
/// Packets that go in together: about what one read of a busy socket gives.
pub const STEP_PACKETS: u16 = 128;
const STEP_SPAN: Duration = Duration::from_millis(1);

pub struct Playback<B> {
    pub pipeline: Pipeline<B>,
    pub now: Now,
}

impl<B: Books> Playback<B> {
    pub fn new(schedule: Arc<Schedule>, chain_version: u16, books: B) -> anyhow::Result<Self> {
        let settings = PipelineSettings {
            chain_version,
            schedule,
            window: Window::EVERYTHING,
            memory: MEMORY,
            verifier: Verifier::new(MemoryPlan::new(&Settings::default())?.signature_table_bytes),
            relay: None,
        };
        let pipeline = Pipeline::new(settings, books);
        pipeline.shared.owner().admit_every_set();
        Ok(Self { pipeline, now: Now::default() })
    }

    /// Takes the first few packets off the list, `most` at most, and feeds them in.
    pub fn step(&mut self, packets: &mut &[Packet], most: u16) {
        let Some(first) = packets.first().map(|packet| packet.received_unix) else { return };
        if first.saturating_sub(self.now.unix) >= PAUSE {
            self.finish_work();
        }
        self.advance_to(first);
        self.pipeline.tick(self.now);

        let is_near = |packet: &&Packet| packet.received_unix.abs_diff(first) < STEP_SPAN;
        let count = packets.iter().take(most.into()).take_while(is_near).count();
        let step;
        (step, *packets) = packets.split_at(count);
        self.advance_to(step[count - 1].received_unix);
        self.pipeline.ingest(step, self.now, Load::Normal);
    }

    /// Runs every timer that is set, however far off.
    pub fn finish_work(&mut self) {
        while self.pipeline.run_next_timer(&mut self.now) {}
    }

    /// Stamps can run backwards or leap by years, which monotonic time must not.
    fn advance_to(&mut self, stamp: Duration) {
        self.now.monotonic += stamp.saturating_sub(self.now.unix).min(PAUSE);
        self.now.unix = stamp;
    }
}

pub fn packets(batch: &Batch) -> Vec<Packet<'_>> {
    let packets = batch.iter().map(|datagram| Packet {
        bytes: datagram.payload,
        origin: Origin::Network(datagram.source),
        received_unix: datagram.unix_time,
    });
    packets.collect()
}

/// The outcomes that occurred, by name.
pub fn outcomes(counters: &Counters) -> std::collections::BTreeMap<&'static str, u64> {
    let occurred = counters.outcomes().filter(|(_, count)| *count > 0);
    occurred.map(|(outcome, count)| (outcome.name(), count)).collect()
}

pub fn warn_about(capture: &Path, tally: Tally) {
    for warning in tally.warnings() {
        let _ = writeln!(io::stderr(), "keelway: capture {}: {warning}", capture.display());
    }
}
