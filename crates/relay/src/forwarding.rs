//! Which new fragments the upload has room for, of those for spares and `forward-to`, without I/O.
//!
//! Those receivers may have no repair, so they get all data at once. Parity is what gives way to duty.

use std::time::Duration;

use keelway_intake::{RelaySource, Relayed};
use keelway_types::LeakyBucket;

use crate::Own;
use crate::route::is_repaired;

/// The rest of the upload is for repair, and for what is not counted.
const MOST_FILL: f64 = 0.9;
/// A block that is sent all at once keeps its parity, as long as the upload carries it within a slot.
const BURST: Duration = Duration::from_millis(400);

/// The time that the upload needs for duty and for new forwarded fragments.
#[derive(Default)]
pub(crate) struct ForwardingBudget {
    queue: LeakyBucket,
    duty: Duration,
}

impl ForwardingBudget {
    /// Takes the time of all duty so far.
    pub fn note_duty(&mut self, duty: Duration, now: Duration) {
        let new = duty.saturating_sub(std::mem::replace(&mut self.duty, duty));
        // The first call may bring the duty of hours.
        self.charge(new.min(BURST / 2), now);
    }

    /// Whether the fragment is to be sent, which takes the upload this `time`.
    pub fn admits(&mut self, fragment: &Relayed, time: Duration, now: Duration) -> bool {
        // These are few, or are part of the backlog, which has its own pace.
        if time.is_zero() || is_repaired(fragment) || fragment.source == RelaySource::Evidence {
            return true;
        }
        let is_sent = fragment.is_data() || self.queue.debt(now) < BURST;
        if is_sent {
            self.charge(time, now);
        }
        is_sent
    }

    fn charge(&mut self, time: Duration, now: Duration) {
        self.queue.charge(time.div_f64(MOST_FILL), now);
        self.queue.cap(3 * BURST, now);
    }
}

#[cfg(test)]
mod tests {
    use keelway_fragment::{DATA_BYTES, PARITY_BYTES, SetKey};
    use keelway_signature::PublicKey;

    use super::*;

    /// For 40 s, duty and forwarding want these percentages of the upload, in one burst for each slot. Returns
    /// the percentage that both took, and that of the parity which went.
    fn shares(duty: u32, forwarding: u32) -> (u32, u32) {
        let slot = Duration::from_millis(400);
        let (mut budget, mut sent) = (ForwardingBudget::default(), [0; 2]);
        for (number, position) in (0..100).flat_map(|number| (0..100).map(move |it| (number, it))) {
            budget.note_duty(slot * duty / 100 * number, slot * number);
            let kind = usize::from(position % 2);
            let fragment = Relayed {
                key: SetKey { slot: number.into(), index: 0 },
                position,
                bytes: vec![0; [DATA_BYTES, PARITY_BYTES][kind]].into(),
                signer: PublicKey([0; 32]),
                source: RelaySource::Recovered { repaired: false },
                permit: None,
                packets: 1,
            };
            sent[kind] +=
                u32::from(budget.admits(&fragment, slot * forwarding / 10_000, slot * number));
        }
        assert_eq!(sent[0], 5000, "data was left out");
        (duty + forwarding * (sent[0] + sent[1]) / 10_000, sent[1] / 50)
    }

    /// Bug 10201.
    #[test]
    fn parity_gives_way_only_once_duty_and_forwarding_fill_the_upload() {
        assert_eq!([shares(0, 85), shares(40, 45)], [(85, 100); 2]);
        for (duty, forwarding) in [(0, 130), (33, 90), (45, 80)] {
            assert!((85..=92).contains(&shares(duty, forwarding).0), "{duty}% and {forwarding}%");
        }
    }
}
