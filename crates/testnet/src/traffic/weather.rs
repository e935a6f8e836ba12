//! Loss, duplicates and delay: which fragments of a block are sent, how often, when and from where.

use std::ops::Range;
use std::time::Duration;

use keelway_fragment::Positions;
use keelway_peers::FragmentId;
use rand::Rng;
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};

use super::{BlockPlan, HONEST_SOURCES, Lie, SetSpec};

/// A duplicate took another path, which is up to this much longer.
const DUPLICATE_LAG_US: u32 = 10_000;

/// What the network does to a block on its way.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Weather {
    /// The share of fragments lost, below 2/3. Losses come in runs of two on average.
    pub loss: f64,
    /// Duplicates are added until there are this many packets for each fragment signed.
    pub packets_per_fragment: f64,
    /// Whether all sets get as many duplicates, as from whole feeds. Otherwise a few get most of them.
    #[serde(default)]
    pub even_duplicates: bool,
    /// The share of packets delayed.
    pub delayed: f64,
    /// Delays are uniform up to this.
    pub longest_delay_us: u32,
}

/// One datagram of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Packet {
    /// When it is sent, from the start of the block.
    pub at_us: u32,
    /// Which set of the plan.
    pub set: u16,
    /// Which fragment of the set.
    pub position: u8,
    /// Which honest peer it comes from.
    pub source: u16,
    /// This packet gives its set k positions.
    pub completes: bool,
}

/// The packets of one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Timeline {
    /// In the order of sending.
    pub packets: Vec<Packet>,
    /// Sets that loss left below k. They got fragments back until they had exactly k, because a node
    /// without peers could never finish them.
    pub sets_topped_up: usize,
}

impl Timeline {
    /// Sends every packet of these sets `delay` later.
    pub fn delay_sets(&mut self, sets: Range<usize>, delay: Duration) {
        let late = self.packets.iter_mut().filter(|packet| sets.contains(&packet.set.into()));
        late.for_each(|packet| packet.at_us += delay.as_micros() as u32);
        self.packets.sort_by_key(|packet| packet.at_us);
    }

    /// Sends another timeline of the same block too, `delay` later. It must begin after every set is complete.
    pub fn add_echo(&mut self, echo: Self, delay: Duration) {
        let later = |packet: Packet| Packet {
            at_us: packet.at_us + delay.as_micros() as u32,
            completes: false,
            ..packet
        };
        self.packets.extend(echo.packets.into_iter().map(later));
        self.packets.sort_by_key(|packet| packet.at_us);
    }

    /// Sends each run of sets a position at a time, as its relays do. The packets of one position then
    /// leave together, unless they are delayed. `span` is the one that the timeline was made with.
    pub fn gather_runs(&mut self, plan: &BlockPlan, span: Duration) {
        // For each set: the fragments before its run, and the sets of that run.
        let (mut places, mut before) = (Vec::new(), 0);
        for run in plan.sets.chunk_by(|one, other| run_of(one) == run_of(other)) {
            places.extend(run.iter().map(|_| (before, run.len())));
            before += run.iter().map(|spec| spec.sent.len()).sum::<usize>();
        }
        self.reorder(plan, span, |set, position| places[set].0 + position * places[set].1);
    }

    /// Sends all the data of an honest block, and then all its parity. `span` is as in [`Self::gather_runs`].
    pub fn put_parity_last(&mut self, plan: &BlockPlan, span: Duration) {
        let all_data = plan.sets.last().map_or(0, SetSpec::end) as usize;
        self.reorder(plan, span, |set, position| {
            let SetSpec { index, coding, .. } = plan.sets[set];
            match position.checked_sub(coding.shape.k.into()) {
                None => index as usize + position,
                Some(parity) => all_data + coding.first_parity as usize + parity,
            }
        });
    }

    /// Moves each packet to the turn that `turn_of` gives its set and position. It keeps its delay.
    fn reorder(
        &mut self,
        plan: &BlockPlan,
        span: Duration,
        turn_of: impl Fn(usize, usize) -> usize,
    ) {
        let (mut fragments, mut first_turns) = (0, Vec::new());
        for spec in &plan.sets {
            first_turns.push(fragments);
            fragments += spec.sent.len();
        }
        let time_us =
            |turn: usize| (turn as f64 * (span.as_micros() as f64 / fragments as f64)) as u32;
        for packet in &mut self.packets {
            let (set, position) = (usize::from(packet.set), usize::from(packet.position));
            let delay_us = packet.at_us - time_us(first_turns[set] + position);
            packet.at_us = time_us(turn_of(set, position)) + delay_us;
            packet.completes = false;
        }
        self.packets.sort_by_key(|packet| packet.at_us);
        mark_completions(plan, &mut self.packets);
    }
}

/// The number of the set's run, whose positions keep their relays.
pub(crate) fn run_of(set: &SetSpec) -> u32 {
    FragmentId { slot: 0, set_index: set.index, position: 0 }.run()
}

impl Weather {
    /// Every fragment once, in order.
    pub const CALM: Self = Self {
        loss: 0.0,
        packets_per_fragment: 0.0,
        even_duplicates: false,
        delayed: 0.0,
        longest_delay_us: 0,
    };

    /// Makes just over 250,000 packets a second of a 40 MB block's 207,840 fragments.
    pub const FULL: Self = Self {
        loss: 0.1,
        packets_per_fragment: 1.204,
        even_duplicates: false,
        delayed: 0.05,
        longest_delay_us: 100_000,
    };

    /// Several feeds: a fragment that is not lost is heard 2.4 times on average.
    pub const PEAK: Self = Self {
        loss: 0.03,
        packets_per_fragment: 0.97 * 2.4,
        even_duplicates: true,
        delayed: 1.0 / 3.0,
        longest_delay_us: 50_000,
    };

    /// Several proposers: each fragment is heard 2.4 times on average.
    pub const ROUND: Self = Self { packets_per_fragment: 2.4, even_duplicates: true, ..Self::CALM };

    /// Gives every packet a delay of its own, up to `longest`.
    pub fn with_jitter(self, longest: Duration) -> Self {
        Self { delayed: 1.0, longest_delay_us: longest.as_micros() as u32, ..self }
    }

    /// Spreads a block evenly over `span`. Delays and duplicates reach past its end.
    pub fn timeline(&self, plan: &BlockPlan, span: Duration, rng: &mut impl Rng) -> Timeline {
        let fragments: usize = plan.sets.iter().map(|spec| spec.sent.len()).sum();
        let gap_us = span.as_micros() as f64 / fragments as f64;
        let (mut packets, mut originals) = (Vec::new(), Vec::new());
        let (mut slots_used, mut sets_topped_up, mut losing) = (0, 0, false);
        let mut order: Vec<_> = plan.sets.iter().enumerate().collect();
        if plan.lie == Some(Lie::ShuffledSets) {
            order[1..].shuffle(rng);
            order.reverse();
        }
        for (set, spec) in order {
            let (first, mut lost) = (packets.len(), Vec::new());
            for position in spec.sent.clone() {
                let at_us = (f64::from(slots_used) * gap_us) as u32;
                slots_used += 1;
                // Half of all runs end at each step, and runs start often enough to make up `loss`.
                losing =
                    rng.random_bool(if losing { 0.5 } else { self.loss / (2.0 - 2.0 * self.loss) });
                let packet =
                    Packet { at_us, set: set as u16, position, source: 0, completes: false };
                if losing { lost.push(packet) } else { packets.push(packet) }
            }
            let short = usize::from(spec.coding.shape.k).saturating_sub(packets.len() - first);
            sets_topped_up += usize::from(short > 0 && !lost.is_empty());
            packets.extend(lost.into_iter().take(short));
            originals.push(first..packets.len());
        }

        // A fourth power gives the busiest tenth of the sets about 40% of the duplicates.
        let power = if self.even_duplicates { 0 } else { 4 };
        let weights =
            originals.iter().map(|set| set.len() as f64 * rng.random::<f64>().powi(power));
        if let Ok(sets) = WeightedIndex::new(weights) {
            while (packets.len() as f64) < self.packets_per_fragment * fragments as f64 {
                let set = originals[sets.sample(rng)].clone();
                let mut duplicate = packets[rng.random_range(set)];
                duplicate.at_us += rng.random_range(0..DUPLICATE_LAG_US);
                packets.push(duplicate);
            }
        }

        for packet in &mut packets {
            packet.source = rng.random_range(0..HONEST_SOURCES);
            if rng.random_bool(self.delayed) {
                packet.at_us += rng.random_range(0..=self.longest_delay_us);
            }
        }
        packets.sort_by_key(|packet| packet.at_us);
        mark_completions(plan, &mut packets);
        Timeline { packets, sets_topped_up }
    }
}

fn mark_completions(plan: &BlockPlan, packets: &mut [Packet]) {
    let mut sent = vec![Positions::default(); plan.sets.len()];
    for packet in packets {
        let set = usize::from(packet.set);
        if !sent[set].contains(packet.position) {
            sent[set].insert(packet.position);
            packet.completes = sent[set].len() == usize::from(plan.sets[set].coding.shape.k);
        }
    }
}
