//! One set's way from its leader to every observer.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use keelway_observers::Stripes;
use keelway_peers::FragmentId;
use keelway_relay::Routes;
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use super::overlay::{Overlay, node_at};
use super::upload::{Load, Waits};
use crate::network::{Network, identity};
use crate::{K, NEVER, Options, POSITIONS, SET_BYTES};

/// An observer begins to catch up this long after its start, and counts from then on.
const COUNTS_AFTER_MS: f32 = 1000.0;
/// Repair takes this long to notice a hole, and then a poll and a request.
const REPAIR_WAIT_MS: f32 = 250.0;

const PASSES: usize = 2;

type Times = [f32; POSITIONS];

/// What one honest upstream sends of one set.
struct Feed {
    from: usize,
    stripes: Stripes,
    delay: f32,
    wait: f32,
}

pub struct Flow<'a> {
    network: &'a Network,
    options: &'a Options,
    by_stake: WeightedIndex<u64>,
    /// By the member, or `None` for any observer, and the stripes that it sends.
    waits: HashMap<(Option<usize>, usize), Waits>,
    /// When each measured set was sent.
    sent_at: Vec<f32>,
    /// For each node, the measured sets that it lacks.
    lacking: Vec<BTreeSet<usize>>,
    trails: Vec<f32>,
    repaired: usize,
    rng: ChaCha8Rng,
}

fn kth(mut times: Times) -> f32 {
    *times.select_nth_unstable_by(K - 1, f32::total_cmp).1
}

impl<'a> Flow<'a> {
    pub fn new(network: &'a Network, options: &'a Options) -> Self {
        let by_stake =
            WeightedIndex::new(network.nodes.iter().map(|it| it.stake)).expect("some have stake");
        let (waits, sent_at, lacking, trails, repaired) = Default::default();
        let rng = ChaCha8Rng::seed_from_u64(!network.seed);
        Self { network, options, by_stake, waits, sent_at, lacking, trails, repaired, rng }
    }

    /// Gives each observer its tallies, and notes how far the honest ones trail the member beside them.
    pub fn follow_set(&mut self, overlay: &mut Overlay, now: f32, is_measured: bool) {
        self.fetch_lacking(overlay, now);
        let (network, check_ms, packet) =
            (self.network, self.options.check_ms, self.rng.random::<u32>());
        let mishap =
            |position: usize, to| network.mishap(u64::from(packet) << 8 | position as u64, to);
        // When each node has the set, and when it can pass on each position.
        let mut has = vec![(NEVER, [NEVER; POSITIONS]); overlay.nodes.len()];
        let take = |arrivals: Times, at: f32| (at, arrivals.map(|it| it.min(at) + check_ms));
        let leader = self.by_stake.sample(&mut self.rng);
        let relays = [(); POSITIONS].map(|()| self.by_stake.sample(&mut self.rng));
        for (member, has) in has.iter_mut().enumerate().take(network.nodes.len()) {
            let way =
                |relay| network.delay(leader, relay) + check_ms + network.delay(relay, member);
            let arrivals = std::array::from_fn(|it| way(relays[it]) + mishap(it, member));
            *has = take(arrivals, kth(arrivals));
        }

        let (mut sent, mut all_tallies) = (vec![0; overlay.nodes.len()], Vec::new());
        let mut observers = Vec::from_iter(overlay.observers());
        observers.sort_by_cached_key(|it| it.1.quality(Duration::ZERO).delay_us);
        for link in observers.iter().flat_map(|it| it.1.links()) {
            sent[node_at(link.address)] += link.stripes.count();
        }
        let mut feeds = Vec::new();
        for &(node, chooser) in &observers {
            let links = chooser.links().iter().map(|it| (node_at(it.address), it.stripes));
            let feed = |(from, stripes): (usize, _)| {
                let wait = self.wait_at(from, sent[from]).0;
                Feed { from, stripes, delay: overlay.delay(from, node), wait }
            };
            feeds.push((
                node,
                Vec::from_iter(links.filter(|it| !overlay.nodes[it.0].withholds).map(feed)),
            ));
        }
        let receive = |node, feeds: &[Feed], has: &[(f32, Times)]| {
            let (mut arrivals, mut repaired_at) = ([NEVER; POSITIONS], NEVER);
            for &Feed { from, stripes, delay, wait } in feeds {
                repaired_at = repaired_at.min(has[from].0 + REPAIR_WAIT_MS + 4.0 * delay);
                for position in (0..POSITIONS).filter(|&it| stripes.has(Stripes::of(it as u8))) {
                    arrivals[position] =
                        has[from].1[position] + wait + delay + mishap(position, node);
                }
            }
            (arrivals, repaired_at, kth(arrivals).min(repaired_at))
        };
        // Observers feed each other in loops. Each pass can only lower the times, so stopping errs late.
        for (node, feeds) in feeds.iter().cycle().take(PASSES * feeds.len()) {
            let (arrivals, _, at) = receive(*node, feeds, &has);
            has[*node] = take(arrivals, at);
        }
        for (node, feeds) in feeds {
            let (arrivals, repaired_at, at) = receive(node, &feeds, &has);
            has[node] = take(arrivals, at);
            all_tallies.extend((at < NEVER).then_some((node, arrivals)));
            let observer = &overlay.nodes[node];
            if is_measured && at == NEVER {
                self.lacking[node].insert(self.sent_at.len());
            } else if is_measured
                && !observer.withholds
                && now >= observer.started_at + COUNTS_AFTER_MS
            {
                self.trails.push(at - has[observer.beside].0);
                self.repaired += usize::from(at == repaired_at);
            }
        }
        for (feeder, node) in overlay.nodes.iter_mut().enumerate().filter(|it| it.1.places > 0) {
            node.usual_wait = self.wait_at(feeder, sent[feeder]).1;
        }
        self.sent_at.extend(is_measured.then_some(now));
        for (node, arrivals) in all_tallies {
            for (position, at) in (0..).zip(arrivals) {
                let tally = &mut overlay.nodes[node].tallies[Stripes::of(position)];
                tally.authentic += 1;
                tally.arrived += u32::from(at < has[node].0 + super::TICK_MS);
            }
        }
    }

    /// An observer that had no honest upstream for a set gets it once it has one with that set. A new one
    /// lacks all earlier sets.
    fn fetch_lacking(&mut self, overlay: &Overlay, now: f32) {
        self.lacking.resize(overlay.nodes.len(), (0..self.sent_at.len()).collect());
        for (node, chooser) in overlay.observers().filter(|it| !overlay.nodes[it.0].withholds) {
            let upstreams = chooser.links().iter().map(|it| node_at(it.address));
            let serves =
                |it: &usize| !overlay.nodes[*it].withholds && overlay.nodes[*it].left_at.is_none();
            let mut lacking = std::mem::take(&mut self.lacking[node]);
            let is_held = |set: &usize| {
                upstreams.clone().filter(serves).any(|it| !self.lacking[it].contains(set))
            };
            for sent_at in lacking.extract_if(.., is_held).map(|set| self.sent_at[set]) {
                if sent_at >= overlay.nodes[node].started_at + COUNTS_AFTER_MS {
                    self.trails.push(now + REPAIR_WAIT_MS - sent_at);
                    self.repaired += 1;
                }
            }
            self.lacking[node] = lacking;
        }
    }

    /// One stripe's wait for the feeder's upload, and the wait that the feeder tells.
    fn wait_at(&mut self, feeder: usize, stripes: usize) -> (f32, Duration) {
        // Rounded up, so that few loads need to be worked out.
        let stripes = stripes.max(1).next_multiple_of(4);
        let (network, options) = (self.network, self.options);
        let member = (feeder < network.nodes.len()).then_some(feeder);
        let waits = self.waits.entry((member, stripes)).or_insert_with(|| {
            let upload =
                member.map_or(options.upload.unwrap_or_default(), |it| network.nodes[it].upload);
            let routes =
                Routes::new(member.map(|it| (network.list.clone(), identity(it))), Vec::new());
            let share = routes.duty_bits_per_s(0) as f64 / upload.bits_per_s() as f64;
            let run_sets =
                FragmentId { slot: 0, set_index: 20_000, position: 0 }.run_indices() as usize / K;
            let sets = options.block_bytes.0.div_ceil(SET_BYTES) as u32;
            let set_time = Duration::from_millis(options.slot_ms.into()) / sets;
            let duty = ((run_sets * network.nodes.len()) as u64, share);
            Load { upload, set_time, duty, stripes }.waits(&mut self.rng)
        });
        (waits.stripes.choose(&mut self.rng).copied().unwrap_or(NEVER), waits.told)
    }

    pub fn report(mut self, overlay: &Overlay) -> Value {
        self.trails.sort_unstable_by(f32::total_cmp);
        let tenths = |ms: f32| (f64::from(ms) * 10.0).round() / 10.0;
        let at = |share: f64| {
            self.trails.get((self.trails.len().saturating_sub(1) as f64 * share) as usize)
        };
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|it| at(it).copied().map(tenths));
        let last_sent_at = self.sent_at.last().copied().unwrap_or(0.0);
        let is_owed = |it: &usize| {
            !overlay.nodes[*it].withholds && overlay.nodes[*it].started_at <= last_sent_at
        };
        let lost: usize = overlay
            .observers()
            .map(|it| it.0)
            .filter(is_owed)
            .map(|it| self.lacking[it].len())
            .sum();
        json!({
            "trail_ms": { "p50": p50, "p99": p99, "p99.9": p999, "max": max },
            "repaired_per_million": self.repaired * 1_000_000 / self.trails.len().max(1),
            "lost_sets": lost,
            "longest_duty_wait_ms": tenths(self.waits.values().map(|it| it.duty).fold(0.0, f32::max)),
            "calls_per_observer": overlay.calls_made / overlay.observers().count().max(1) as u64,
        })
    }
}
