//! How a member tells a leader which of its fragments have come, without I/O.
//!
//! An echo shows only that a relay has sent to the leader. So the leader sends a **request** to a few members, the
//! **monitors** of each slot, and they **report** the positions that they get. See [`crate::delivery_check`].

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_fragment::{Positions, SetKey};
use siphasher::sip::SipHasher24;

/// A monitor gathers positions for this long.
pub const REPORT_GAP: Duration = Duration::from_millis(5);
/// It reports for this long after a request: the longest slot, and its last sets' way.
const MONITORS_FOR: Duration = Duration::from_millis(2500);
/// A report fits wherever a fragment does.
const SETS_PER_REPORT: usize = 40;
/// More than five times what peak load touches in one gap.
const MOST_SETS_WAITING: usize = 1024;
const REQUEST: [u8; 8] = *b"keelway+";
const REPORT: [u8; 8] = *b"keelway=";

/// A request or a report. Both end with a hash under the key of the leader's permits for the monitor.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct MonitorMessage {
    kind: [u8; 8],
    /// The slot that it is about.
    pub slot: u64,
    /// Which of the slot's monitors it is to or from.
    pub seat: u8,
    /// In a report, sets' indices with their positions that have come since the last one.
    pub sets: Vec<(u32, Positions)>,
}

impl MonitorMessage {
    /// Asks a member to report on `slot`.
    pub fn request(slot: u64, seat: u8) -> Self {
        // Only a datagram that is longer than a probe has its ticket cut off.
        Self { kind: REQUEST, slot, seat, sets: vec![Default::default()] }
    }

    /// Whether it is a request, and not a report.
    pub fn is_request(&self) -> bool {
        self.kind == REQUEST
    }

    /// `None` for any other datagram. It is genuine if it [seals](Self::seal) to the same bytes.
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let (text, _) = datagram.split_last_chunk::<8>()?;
        [REQUEST, REPORT].contains(text.first_chunk()?).then(|| borsh::from_slice(text).ok())?
    }

    /// The datagram.
    pub fn seal(&self, key: &[u8; 16]) -> Vec<u8> {
        let text = borsh::to_vec(self).expect("a vector takes any write");
        [&text[..], &SipHasher24::new_with_key(key).hash(&text).to_le_bytes()].concat()
    }
}

struct MonitoredSlot {
    seat: u8,
    until: Duration,
    unreported: BTreeMap<u32, Positions>,
}

/// The slots of which a node is a monitor.
#[derive(Default)]
pub struct RelayMonitor(BTreeMap<u64, MonitoredSlot>);

impl RelayMonitor {
    /// Takes a genuine request.
    pub fn on_request(
        &mut self,
        &MonitorMessage { slot, seat, .. }: &MonitorMessage,
        now: Duration,
    ) {
        let (until, unreported) = (now + MONITORS_FOR, BTreeMap::new());
        self.0.entry(slot).or_insert(MonitoredSlot { seat, until, unreported });
    }

    /// Forgets old requests, and returns whether any is left.
    pub fn is_still_monitoring(&mut self, now: Duration) -> bool {
        self.0.retain(|_, it| now < it.until);
        !self.0.is_empty()
    }

    /// Whether it reports on `slot`.
    pub fn monitors(&self, slot: u64) -> bool {
        self.0.contains_key(&slot)
    }

    /// Notes a fragment from a relay. Returns whether it is the first of a report.
    pub fn on_fragment(&mut self, key: SetKey, position: u8) -> bool {
        let Some(MonitoredSlot { unreported, .. }) = self.0.get_mut(&key.slot) else {
            return false;
        };
        let is_first = unreported.is_empty();
        if unreported.len() < MOST_SETS_WAITING {
            unreported.entry(key.index).or_default().insert(position);
        }
        is_first
    }

    /// All that is unreported.
    pub fn take_reports(&mut self) -> Vec<MonitorMessage> {
        let mut reports = Vec::new();
        for (&slot, MonitoredSlot { seat, unreported, .. }) in &mut self.0 {
            let report =
                |sets: &[_]| MonitorMessage { kind: REPORT, slot, seat: *seat, sets: sets.into() };
            reports.extend(
                Vec::from_iter(std::mem::take(unreported)).chunks(SETS_PER_REPORT).map(report),
            );
        }
        reports
    }
}
