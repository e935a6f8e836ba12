//! Guesses from unchecked headers when a set will next have its k positions.
//!
//! The reader lets packets collect until then, and naps for about that long. A set is thus worked on
//! once, with full vector lanes, and as soon as it can be recovered. The guess only decides when packets
//! are looked at, so a forger who misleads it gains a few wake-ups, or the delay of one held batch.

use std::time::Duration;

use foldhash::HashMap;
use keelway_fragment::{Fragment, Shape};

/// What a table of 512 places holds without growing. At full load, it fills in 7 ms.
const MOST_SIGHTINGS: usize = 448;
/// The weight of the past in the rate of positions, at each read.
const MEMORY: f32 = 0.875;

/// The packets that have named one set key and one signature.
#[derive(Clone, Copy, Default)]
struct Sighting {
    /// A bit for each position, modulo 128.
    positions: [u64; 2],
    count: u8,
    /// Only parity states it.
    k: Option<u8>,
}

pub struct Forecast {
    /// The current table, and the one before it.
    sightings: [HashMap<u64, Sighting>; 2],
    /// That of the last set that had all its positions. It stands in until a set shows its own.
    usual_k: u8,
    /// The fewest positions that a set of this read lacks.
    lacking: u8,
    /// Both fade by [`MEMORY`].
    recent_positions: f32,
    recent_seconds: f32,
    last_read: Duration,
}

impl Default for Forecast {
    fn default() -> Self {
        let (sightings, recent_positions, recent_seconds, last_read) = Default::default();
        let usual_k = Shape::STANDARD.k;
        Self { sightings, usual_k, lacking: usual_k, recent_positions, recent_seconds, last_read }
    }
}

impl Forecast {
    /// Takes the fragments of a read at this monotonic time. Returns whether one seems to complete
    /// its set, or `is_urgent` though it does not. Repeats are never asked about.
    pub fn note_read<'a>(
        &mut self,
        fragments: impl Iterator<Item = Fragment<'a>>,
        is_urgent: impl Fn(Fragment<'_>) -> bool,
        now: Duration,
    ) -> bool {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.last_read, now));
        self.recent_seconds = self.recent_seconds * MEMORY + elapsed.as_secs_f32();
        self.recent_positions *= MEMORY;
        // `latest` is the fewest positions that any set lacks, of those that grew since one was completed.
        let (mut is_ripe, mut latest) = (false, None);
        for fragment in fragments {
            let Some((before, after)) = self.sight(fragment) else { continue };
            // A lone position is nearly always a forgery.
            let is_set = after.count > 1;
            self.recent_positions += f32::from(is_set);
            if before.is_complete() {
                continue;
            }
            let k = after.k.unwrap_or(self.usual_k);
            if is_set && after.is_complete() {
                (is_ripe, self.usual_k, latest) = (true, k, None);
            } else if is_set {
                // With data alone, the search for its shape can start.
                is_ripe |= after.count == k;
                let lacking = k.saturating_sub(after.count).max(1);
                latest = Some(latest.map_or(lacking, |least: u8| least.min(lacking)));
            }
            is_ripe = is_ripe || is_urgent(fragment);
        }
        self.lacking = match latest {
            Some(lacking) => lacking,
            None if is_ripe => self.usual_k,
            None => self.lacking,
        };
        is_ripe
    }

    /// How long after the last read a set should be complete, but at most `longest`.
    pub fn wait(&self, longest: Duration) -> Duration {
        let seconds = f32::from(self.lacking) * self.recent_seconds / self.recent_positions;
        Duration::try_from_secs_f32(seconds).map_or(longest, |wait| wait.min(longest))
    }

    /// Its set's sighting before and after the fragment, unless it is a repeat.
    fn sight(&mut self, fragment: Fragment<'_>) -> Option<(Sighting, Sighting)> {
        if self.sightings[0].len() == MOST_SIGHTINGS {
            self.sightings.swap(0, 1);
            self.sightings[0].clear();
        }
        // The start of a signature is random, and is nearly always enough to tell sets apart.
        let start = u64::from_le_bytes(*fragment.signature().first_chunk()?);
        let name = start ^ fragment.slot() << 16 ^ u64::from(fragment.key().index);
        let [current, earlier] = &mut self.sightings;
        let sighting =
            current.entry(name).or_insert_with(|| earlier.get(&name).copied().unwrap_or_default());
        let before = *sighting;
        let word = &mut sighting.positions[usize::from(fragment.position() / 64 % 2)];
        *word |= 1 << (fragment.position() % 64);
        (sighting.positions != before.positions).then(|| {
            sighting.count += 1;
            sighting.k = sighting.k.or(fragment.coding().map(|coding| coding.shape.k));
            (before, *sighting)
        })
    }
}

impl Sighting {
    fn is_complete(&self) -> bool {
        self.k.is_some_and(|k| self.count >= k)
    }
}

#[cfg(test)]
mod tests {
    use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, encode_set};

    use super::*;

    const LONGEST: Duration = Duration::from_micros(300);

    fn set(slot: u64, k: u8) -> Vec<Vec<u8>> {
        let block = BlockPlan { chain_version: 7, slot, parent_offset: 1, parent_id: [0; 32] };
        let plan = BlockEncoder::new(block).plan(Shape { k, m: k }, 0);
        encode_set(&Keypair::from_seed([1; 32]), &plan, &[]).fragments
    }

    /// Reads packets that came 5 µs apart.
    fn read(forecast: &mut Forecast, packets: &[Vec<u8>]) -> bool {
        let now = forecast.last_read + Duration::from_micros(5 * packets.len() as u64);
        let fragments = packets.iter().map(|bytes| Fragment::parse(bytes, 7).unwrap());
        forecast.note_read(fragments, |_| false, now)
    }

    #[test]
    fn a_batch_is_ripe_at_a_sets_kth_position_and_not_for_repeats_or_the_rest() {
        for k in [2, 8, 32, 60] {
            let (forecast, packets) = (&mut Forecast::default(), set(9, k));
            let (short, rest) = packets[usize::from(k)..].split_at(usize::from(k) - 1);
            let reads = [short, short, rest, &packets].map(|packets| read(forecast, packets));
            assert_eq!(reads, [false, false, true, false], "k = {k}");
        }
    }

    #[test]
    fn the_wait_is_the_time_that_the_missing_positions_should_take() {
        let forecast = &mut Forecast::default();
        assert_eq!(forecast.wait(LONGEST), LONGEST);
        read(forecast, &set(9, 32));
        assert!((155..170).contains(&forecast.wait(LONGEST).as_micros()));
        read(forecast, &set(10, 32)[..28]);
        assert!((19..22).contains(&forecast.wait(LONGEST).as_micros()));
    }

    #[test]
    fn lone_forgeries_neither_ripen_a_batch_nor_push_out_a_set() {
        let (forecast, honest) = (&mut Forecast::default(), set(9, 32));
        let mut forged = vec![set(9, 1).remove(1); 100];
        for (round, fragment) in (0..).zip(honest[32..].chunks(1)) {
            (0..).zip(&mut forged).for_each(|(at, it)| it[..2].copy_from_slice(&[round, at]));
            assert_eq!([read(forecast, &forged), read(forecast, fragment)], [false, round == 31]);
        }
    }
}
