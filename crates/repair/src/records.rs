//! How the peers that were asked lately have answered. It is for operators, and decides nothing.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use keelway_signature::PublicKey;

/// More than a node has partners, other than in a far catching up.
const MOST_PEERS: usize = 32;

/// One peer's part in repair.
#[derive(Clone, Debug, Default)]
pub struct PeerRecord {
    /// Polls that it has answered.
    pub answers: u64,
    /// A moving average of what its answers took. Zero until one has been timed since its last failure.
    pub answer_time: Duration,
    /// Data indices that it gave and the log took.
    pub delivered: u64,
    /// Times that it was replaced.
    pub failures: u64,
    /// When, and why. [`PeerRecords::at`] turns the time into an age.
    pub last_failure: Option<(Duration, String)>,
    updated: Duration,
}

/// The records of the peers that were heard of last.
#[derive(Clone, Debug, Default)]
pub struct PeerRecords(BTreeMap<PublicKey, PeerRecord>);

impl PeerRecords {
    /// `took` is `None` for an answer that also waited for a handshake.
    pub(crate) fn note_answer(&mut self, peer: PublicKey, took: Option<Duration>, now: Duration) {
        let record = self.record(peer, now);
        record.answers += 1;
        if let Some(took) = took {
            let before = if record.answer_time.is_zero() { took } else { record.answer_time };
            record.answer_time = (before + took) / 2;
        }
    }

    pub(crate) fn note_delivery(&mut self, peer: PublicKey, indices: u32, now: Duration) {
        self.record(peer, now).delivered += u64::from(indices);
    }

    pub(crate) fn note_failure(&mut self, peer: PublicKey, why: &str, now: Duration) {
        let record = self.record(peer, now);
        record.failures += 1;
        record.answer_time = Duration::ZERO;
        record.last_failure = Some((now, why.into()));
    }

    fn record(&mut self, peer: PublicKey, now: Duration) -> &mut PeerRecord {
        if self.0.len() >= MOST_PEERS && !self.0.contains_key(&peer) {
            let oldest = self.0.iter().min_by_key(|(_, it)| it.updated).map(|(&key, _)| key);
            self.0.retain(|key, _| Some(*key) != oldest);
        }
        let record = self.0.entry(peer).or_default();
        record.updated = now;
        record
    }

    /// Those of the last minute: the peers that failed last first, and then the slowest.
    pub fn at(&self, now: Duration) -> Vec<(PublicKey, PeerRecord)> {
        let is_recent = |at: Duration| now.saturating_sub(at) < Duration::from_secs(60);
        let mut records =
            Vec::from_iter(self.0.clone().into_iter().filter(|it| is_recent(it.1.updated)));
        records.sort_by_key(|(_, it)| {
            let failed_at = it.last_failure.as_ref().map(|it| it.0).filter(|&at| is_recent(at));
            Reverse((failed_at, it.answer_time))
        });
        let failures = records.iter_mut().filter_map(|(_, it)| it.last_failure.as_mut());
        failures.for_each(|(at, _)| *at = now.saturating_sub(*at));
        records
    }
}
