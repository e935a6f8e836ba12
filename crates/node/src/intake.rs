//! The packets that have been read, and that wait until it pays to work on them.

use std::io;
use std::time::Duration;

use keelway_fragment::Fragment;
use keelway_intake::{Permit, RelayFilter};

use crate::forecast::Forecast;
use crate::udp::{Batch, Port};

/// The longest that a packet is held. At full load, a set is complete every 0.3 ms, so most of its
/// packets are filed before its last one comes.
const LONGEST_HOLD: Duration = Duration::from_micros(200);

/// All workers share one, so a helper can take what the reader has left before it lost its core.
pub struct Intake {
    batch: Batch,
    forecast: Forecast,
    chain_version: u16,
    /// When the batch was last taken, or was last found empty.
    empty_at: Duration,
}

/// What a read found.
pub struct Read {
    pub has_packets: bool,
    pub sockets_hold_more: bool,
    /// Whether the batch should be worked on now.
    pub is_ripe: bool,
}

impl Intake {
    pub fn new(batch: Batch, chain_version: u16) -> Self {
        Self { batch, forecast: Forecast::default(), chain_version, empty_at: Duration::ZERO }
    }

    /// Adds what the sockets hold. A fragment that the node must relay makes the batch ripe.
    pub fn read(
        &mut self,
        port: &Port,
        relays: Option<&RelayFilter>,
        now: Duration,
    ) -> io::Result<Read> {
        let before = self.batch.len();
        let sockets_hold_more = self.batch.receive(port, now)?;
        let (has_packets, mut has_permit) = (self.batch.len() > before, false);
        let fragments = self.batch.bytes_from(before).filter_map(|bytes| {
            let fragment = Fragment::parse(bytes, self.chain_version).ok()?;
            has_permit |= Permit::after(&bytes[fragment.bytes().len()..]).is_some();
            Some(fragment)
        });
        let is_duty = |fragment: Fragment<'_>| {
            relays.is_some_and(|relays| relays(fragment.key(), fragment.position()))
        };
        // If the sockets hold more, the workers are behind. The batch is then worked on at once, with no
        // forecast.
        let is_ripe =
            sockets_hold_more || (has_packets && self.forecast.note_read(fragments, is_duty, now));
        if self.batch.len() == 0 {
            self.empty_at = now;
        }
        let is_ripe = is_ripe || has_permit || self.due().is_some_and(|due| due <= now);
        Ok(Read { has_packets, sockets_hold_more, is_ripe })
    }

    /// Exchanges the batch for an `empty` one.
    pub fn take(&mut self, empty: &mut Batch, now: Duration) {
        std::mem::swap(&mut self.batch, empty);
        self.empty_at = now;
    }

    /// The monotonic time at which the batch is ripe whatever else comes. `None` if it is empty.
    pub fn due(&self) -> Option<Duration> {
        (self.batch.len() > 0).then_some(self.empty_at + LONGEST_HOLD)
    }

    /// See [`Forecast::wait`].
    pub fn wait(&self, longest: Duration) -> Duration {
        self.forecast.wait(longest)
    }
}
