//! A seeded search that plays the forger against the real packet path, on a model of the time that its work takes.
//!
//! Each round varies the attack that has done most harm so far. `FORGER_SEEDS=100..200` runs other seeds.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use keelway_fragment::{Shape, offset};
use keelway_intake::{Load, Outcome, Packet};
use keelway_types::Now;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::copies::signed_again;
use crate::rig::*;

const SLOT: u64 = 9;
const SETS: usize = 20;
const ROUNDS: usize = 3;
const BATCH: usize = 256;
const NAP: Duration = Duration::from_micros(200);

/// On a slow AVX2 core: reading a packet and hashing it once, checking a signature, and a fragment's part of its set.
const PACKET: Duration = Duration::from_nanos(1300);
const CHECK: Duration = Duration::from_nanos(4000);
const FRAGMENT: Duration = Duration::from_nanos(3000);

#[derive(Clone, Copy, Debug)]
enum Forgery {
    /// So many positions of one tree, under a new signature each time.
    Groups(usize),
    /// Changed fragments of the honest set that comes next.
    Copies,
    /// So many positions of a false tree, under that set's signature.
    FalseTrees(usize),
    /// A false tree and lone fragments, under the second signature of a finished set.
    SecondSignature,
}

impl Forgery {
    fn draw(rng: &mut ChaCha8Rng) -> Self {
        let size = *[1, 2, 3, 8, 15, 15, 16, 32].choose(rng).unwrap();
        let all = [Self::Groups(size), Self::Copies, Self::FalseTrees(size), Self::SecondSignature];
        *all.choose(rng).unwrap()
    }
}

/// What the forger and the honest leader may do, and what the node has.
struct Limits {
    forged_per_s: Range<u32>,
    lasts: Duration,
    shapes: &'static [u8],
    /// Whether an honest set may show no more positions than it needs.
    may_be_bare: bool,
    longest_spread_ms: u64,
    /// The cores that read. One more makes the checks that can wait, and the ledger has another.
    readers: u32,
}

#[derive(Clone, Copy, Debug)]
struct Attack {
    forgeries: [Forgery; 2],
    forged_per_s: u32,
    k: u8,
    /// The honest sets show one position in so many.
    every: usize,
    spread: Duration,
}

impl Attack {
    fn draw(limits: &Limits, rng: &mut ChaCha8Rng) -> Self {
        let (first, second) = (Forgery::draw(rng), Forgery::draw(rng));
        Self {
            forgeries: [first, if rng.random() { first } else { second }],
            forged_per_s: rng.random_range(limits.forged_per_s.clone()),
            k: *limits.shapes.choose(rng).unwrap(),
            every: 1 + usize::from(limits.may_be_bare && rng.random()),
            spread: Duration::from_millis(rng.random_range(0..=limits.longest_spread_ms))
                * rng.random_range(0..2),
        }
    }

    fn varied(self, limits: &Limits, rng: &mut ChaCha8Rng) -> Self {
        let new = Self::draw(limits, rng);
        match rng.random_range(0..3) {
            0 => Self { forgeries: [self.forgeries[0], new.forgeries[1]], ..self },
            1 => Self { forged_per_s: new.forged_per_s, spread: new.spread, ..self },
            _ => Self { k: new.k, every: new.every, ..self },
        }
    }
}

/// Packets in order of arrival, each with its time.
type Traffic = VecDeque<(Duration, Vec<u8>)>;

/// The honest sets and the `rival` come in the flood's second half.
fn traffic(
    attack: Attack,
    lasts: Duration,
    (sets, second_signature, rival): (&[Set], &[u8], &[u8]),
    rng: &mut ChaCha8Rng,
) -> Traffic {
    let start = |number: usize| lasts / 2 + lasts / 4 * number as u32 / SETS as u32;
    let mut all = vec![(start(0), rival.to_vec())];
    for (number, set) in sets.iter().enumerate() {
        let time =
            |at: usize| start(number) + attack.spread * at as u32 / set.fragments.len() as u32;
        let shown = set.fragments.iter().enumerate().step_by(attack.every);
        all.extend(shown.map(|(at, bytes)| (time(at), bytes.clone())));
    }
    let false_tree = |set: &Set| Set::new(set.plan, 1).fragments;
    let false_trees = Vec::from_iter(sets.iter().map(false_tree));
    let [wide, finished] = [SLOT, SLOT - 2].map(|slot| false_tree(&block(slot, &[EVEN])[0]));
    let under = |signature: &[u8], bytes: &Vec<u8>| {
        [&signature[..offset::VARIANT], &bytes[offset::VARIANT..]].concat()
    };
    let mut time = Duration::ZERO;
    while time < lasts {
        let next = (0..SETS).find(|&it| start(it) > time).unwrap_or(SETS - 1);
        let (real, word) = (&sets[next].fragments, rng.random::<[u8; 8]>());
        let changed = |at: usize, bytes: &Vec<u8>| [&bytes[..at], &word, &bytes[at + 8..]].concat();
        let burst = match *attack.forgeries.choose(rng).unwrap() {
            Forgery::Groups(size) => Vec::from_iter(wide[..size].iter().map(|it| changed(32, it))),
            Forgery::Copies => Vec::from_iter(real.iter().map(|it| changed(200, it))),
            Forgery::FalseTrees(size) => {
                Vec::from_iter(false_trees[next].iter().take(size).map(|it| under(&real[0], it)))
            }
            Forgery::SecondSignature => {
                let tree = finished.iter().map(|it| under(second_signature, it));
                Vec::from_iter(tree.flat_map(|it| [changed(200, &it), it]))
            }
        };
        for bytes in burst {
            time += Duration::from_secs(1) / attack.forged_per_s;
            all.push((time, bytes));
        }
    }
    all.sort_by_key(|it| it.0);
    all.into()
}

/// The worst comes last in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Harm {
    lost_sets: u64,
    hides_conflict: bool,
    turned_away: u64,
    longest_wait: Duration,
}

fn work_so_far(rig: &Rig) -> Duration {
    let count = |outcome| rig.pipeline.counters()[outcome] as u32;
    CHECK * count(Outcome::BadSignature) + FRAGMENT * count(Outcome::Accepted)
}

fn play(attack: Attack, limits: &Limits, rng: &mut ChaCha8Rng) -> Harm {
    let (mut rig, finished) = (Rig::new(), block(SLOT - 2, &[EVEN]).remove(0));
    let (again, other) = (signed_again(&finished), block(SLOT - 4, &[EVEN]).remove(0));
    for packets in [&finished.data()[..1], &again[1..2], &finished.fragments, &other.fragments] {
        rig.send(packets);
    }
    let sets = block(SLOT, &[Shape { k: attack.k, m: attack.k }; SETS]);
    let rival = Set::new(other.plan, 1).fragments.remove(3);
    let mut unread = traffic(attack, limits.lasts, (&sets, &again[0], &rival), rng);
    let (before, began) = (rig.pipeline.counters(), rig.now.monotonic);
    let (sent, mut longest_wait) = (unread.len() as u64, Duration::ZERO);
    let (mut read_at, mut check_at) = (Duration::ZERO, Duration::ZERO);
    while !unread.is_empty() {
        let (unix, worked) = (read_at.min(check_at), work_so_far(&rig));
        rig.now = Now { monotonic: began + unix, unix };
        if check_at < read_at {
            let checked = rig.pipeline.worker.check_parked(64, true, rig.now);
            check_at += (work_so_far(&rig) - worked + PACKET * checked as u32).max(NAP / 4);
            continue;
        }
        let count = unread.iter().take(BATCH).take_while(|it| it.0 <= unix).count();
        let batch = Vec::from_iter(unread.drain(..count));
        let packets =
            batch.iter().map(|(at, it)| Packet { received_unix: *at, ..from_network(it) });
        rig.pipeline.ingest(&Vec::from_iter(packets), rig.now, Load::Busy);
        longest_wait = longest_wait.max(batch.first().map_or(Duration::ZERO, |it| unix - it.0));
        let work = (work_so_far(&rig) - worked + PACKET * count as u32) / limits.readers;
        read_at += if count == BATCH { work } else { work.max(NAP) };
    }
    rig.send(&[]);
    let after = rig.pipeline.counters();
    assert_eq!(after.packets() - before.packets(), sent, "{attack:?}");
    Harm {
        lost_sets: SETS as u64 - (after.recoveries - before.recoveries),
        hides_conflict: !rig.story(SLOT - 4).contains('c'),
        turned_away: after[Outcome::TurnedAway],
        longest_wait,
    }
}

/// Fails with every attack whose harm is not `allowed`.
fn search(limits: &Limits, allowed: impl Fn(Harm) -> bool) {
    let seeds = std::env::var("FORGER_SEEDS").unwrap_or_else(|_| "0..8".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let mut found = Vec::new();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let (rng, mut worst) = (&mut rng(seed), None::<(Harm, Attack)>);
        for _ in 0..ROUNDS {
            let attack = match worst {
                Some((_, attack)) => attack.varied(limits, rng),
                None => Attack::draw(limits, rng),
            };
            let harm = play(attack, limits, rng);
            found.extend((!allowed(harm)).then(|| format!("seed {seed}: {harm:?} by {attack:?}")));
            worst = worst.filter(|it| it.0 > harm).or(Some((harm, attack)));
        }
    }
    assert!(found.is_empty(), "{}", found.join("\n"));
}

/// Bugs 12301, 12302, 11012 and 11037.
#[test]
fn within_full_loads_rate_no_forger_has_four_cores_turn_a_packet_away() {
    let limits = Limits {
        forged_per_s: 200_000..300_000,
        lasts: Duration::from_millis(400),
        shapes: &[1, 2, 4, 8, 32],
        may_be_bare: true,
        longest_spread_ms: 100,
        readers: 2,
    };
    search(&limits, |it| (it.lost_sets, it.hides_conflict, it.turned_away) == (0, false, 0));
}

#[test]
fn past_the_cpu_no_forger_costs_a_standard_set_or_leaves_a_backlog_from_his_first_packet() {
    let limits = Limits {
        forged_per_s: 1_000_000..1_400_000,
        lasts: Duration::from_millis(60),
        shapes: &[32],
        may_be_bare: false,
        longest_spread_ms: 3,
        readers: 4,
    };
    search(&limits, |it| it.lost_sets == 0 && it.longest_wait < Duration::from_millis(10));
}
