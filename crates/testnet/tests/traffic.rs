//! The generated traffic is what the docs say that it is.

use std::collections::{HashMap, HashSet};

use clap::ValueEnum;
use keelway_fragment::{Fragment, Verifier, authenticate, climb, hash_leaves};
use keelway_testnet::CHAIN_VERSION;
use keelway_testnet::traffic::*;

const SEED: Seed = Seed(5);

fn is_authentic(chain: &Chain, packet: &[u8]) -> bool {
    let Ok(fragment) = Fragment::parse(packet, CHAIN_VERSION) else { return false };
    let (mut hashed, mut rooted, mut verdicts) = (Vec::new(), Vec::new(), Vec::new());
    hash_leaves(&[fragment], &mut hashed);
    climb(&hashed, &mut rooted);
    let key = chain.leader(fragment.slot()).public();
    authenticate(&[(rooted[0], key)], &mut Verifier::new(0), &mut verdicts);
    verdicts[0].is_some()
}

#[test]
fn full_weather_has_the_stated_rate_loss_skew_and_delay() {
    let plan = BlockPlan::honest(SEED, 9, 1, FULL_BLOCK_BYTES, Shapes::Even);
    assert_eq!(plan.sets.iter().map(|set| set.bytes).sum::<usize>(), FULL_BLOCK_BYTES);
    let timeline = Weather::FULL.timeline(&plan, FULL_SLOT, &mut SEED.rng("weather", 9));
    let packets = &timeline.packets;
    assert!((100_000..100_200).contains(&packets.len()), "{}", packets.len());
    assert_eq!(timeline.sets_topped_up, 0);

    let sent: HashSet<_> = packets.iter().map(|p| (p.set, p.position)).collect();
    let all = (0..plan.sets.len() as u16).flat_map(|set| (0..64).map(move |at| (set, at)));
    let lost: Vec<bool> = all.map(|fragment| !sent.contains(&fragment)).collect();
    let losses = lost.iter().filter(|&&lost| lost).count() as f64;
    let runs = lost.windows(2).filter(|pair| pair == &[false, true]).count() as f64;
    assert!((0.095..0.105).contains(&(losses / lost.len() as f64)));
    assert!((1.9..2.1).contains(&(losses / runs)));

    let mut copies = HashMap::new();
    packets.iter().for_each(|packet| *copies.entry(packet.set).or_insert(0) += 1);
    assert!(*copies.values().max().unwrap() > 140 && *copies.values().min().unwrap() < 55);

    // Duplicates lag by up to 10 ms, so only nine tenths of the delays show.
    let is_late = |p: &&Packet| p.at_us > u32::from(p.set) * 400_000 / 1299 + 10_400;
    let late = packets.iter().filter(is_late).count() as f64 / packets.len() as f64;
    assert!((0.04..0.05).contains(&late), "{late}");
    assert_eq!(packets.iter().map(|p| p.source).collect::<HashSet<_>>().len(), 300);
}

#[test]
fn every_set_is_completed_by_exactly_its_kth_position() {
    let plan = BlockPlan::honest(SEED, 9, 1, 10_000_000, Shapes::Mixed);
    let timeline = Weather::FULL.timeline(&plan, FULL_SLOT, &mut SEED.rng("weather", 9));
    assert!(timeline.sets_topped_up > 0);
    let mut seen = vec![HashSet::new(); plan.sets.len()];
    for packet in &timeline.packets {
        let (set, k) =
            (&mut seen[packet.set as usize], plan.sets[packet.set as usize].coding.shape.k);
        assert_eq!(packet.completes, set.insert(packet.position) && set.len() == usize::from(k));
    }
    assert_eq!(timeline.packets.iter().filter(|p| p.completes).count(), plan.sets.len());
}

#[test]
fn a_block_is_the_same_whichever_slot_the_signer_starts_from() {
    let chain =
        Chain { lies: Lie::CONFLICTS.into(), ..Chain::honest(SEED, CHAIN_VERSION, 10..40, 70_000) };
    let mut signer = chain.signer();
    let blocks: Vec<_> = chain.slots.clone().map(|slot| signer.sign(slot).unwrap()).collect();
    for (block, before) in blocks[1..].iter().zip(&blocks) {
        let slot = block.plan.slot;
        assert_eq!(chain.signer().sign(slot).unwrap().sets, block.sets);
        if chain.is_honest(slot) && chain.parent(slot).is_some() {
            assert_eq!(Some(block.chained_roots[0]), before.id());
        }
    }
}

#[test]
fn every_fragment_of_every_lie_is_authentic() {
    for &lie in Lie::value_variants().iter().filter(|lie| !lie.is_flood()) {
        let chain = Chain { lies: vec![lie], ..Chain::honest(SEED, CHAIN_VERSION, 10..40, 100) };
        for slot in chain.slots.clone().filter(|&slot| chain.lie(slot).is_some()) {
            let block = chain.signer().sign(slot).unwrap();
            let mut packets = block.sets.iter().flat_map(|set| &set.fragments);
            assert!(packets.all(|packet| is_authentic(&chain, packet)), "{lie:?} in slot {slot}");
        }
    }
}

#[test]
fn bogus_fragments_are_well_formed_and_all_different() {
    let (mut keys, mut signatures, mut packet) = (HashSet::new(), HashSet::new(), Vec::new());
    for lane in 0..2 {
        let mut forger = Forger::new(SEED, CHAIN_VERSION, lane, 2);
        for _ in 0..30_000 {
            let key = forger.fresh_key(10..=11, SetIndices::Unused);
            forger.bogus(key, &mut packet);
            let fragment = Fragment::parse(&packet, CHAIN_VERSION).unwrap();
            assert_eq!(fragment.key(), key);
            assert!(keys.insert(key) && signatures.insert(*fragment.signature()));
        }
    }
}

#[test]
fn siblings_have_one_root_and_one_signature_and_are_not_authentic() {
    let chain = Chain::honest(SEED, CHAIN_VERSION, 10..11, 100);
    let (mut forger, mut group) = (Forger::new(SEED, CHAIN_VERSION, 0, 1), Vec::new());
    for count in 1..=64 {
        let key = forger.fresh_key(10..=10, SetIndices::Unused);
        forger.siblings(key, count, &mut group);
        let fragments: Vec<_> =
            group.iter().map(|bytes| Fragment::parse(bytes, CHAIN_VERSION).unwrap()).collect();
        let (mut hashed, mut rooted) = (Vec::new(), Vec::new());
        hash_leaves(&fragments, &mut hashed);
        climb(&hashed, &mut rooted);
        assert!(fragments.iter().map(|fragment| fragment.position()).eq(0..count));
        assert!(rooted.iter().all(|other| other.root() == rooted[0].root()));
        assert!(fragments.iter().all(|other| other.signature() == fragments[0].signature()));
        assert!(!is_authentic(&chain, &group[0]));
    }
}

#[test]
fn paced_floods_are_well_formed_in_the_window_and_keep_the_total_at_full_load() {
    use Lie::{Holes, Overlaps, ParityOverlaps, UnfinishedSets, WideSets};
    for lie in [ParityOverlaps, UnfinishedSets, WideSets, Holes, Overlaps] {
        for (lie_every, together) in [(3, 1), (3, 4), (24, 1)] {
            let floods = Floods { scale: 1.0, together, displace: true };
            let honest = Chain::honest(SEED, CHAIN_VERSION, 100..148, FULL_BLOCK_BYTES);
            let chain = Chain { lies: vec![lie], lie_every, floods, ..honest };
            let mut rates = vec![0.0; 100];
            for slot in chain.slots.clone() {
                let Some(plan) = chain.plan(slot) else { continue };
                let packets = plan.sets.iter().map(|set| set.sent.len()).sum::<usize>() as f64;
                let own_time = (FULL_SLOT * (slot - 100) as u32, FULL_SLOT);
                let (begins, span) = chain.flood_time(slot).unwrap_or(own_time);
                assert!(begins + FULL_SLOT * 16 > own_time.0);
                let copies =
                    if plan.lie.is_none() { Weather::FULL.packets_per_fragment } else { 1.0 };
                let [first, end] =
                    [begins, begins + span].map(|time| time.div_duration_f64(FULL_SLOT));
                let slots = first.round() as usize..(end - 1e-6).ceil() as usize;
                rates[slots]
                    .iter_mut()
                    .for_each(|rate| *rate += packets * copies / span.as_secs_f64());
            }
            let most = rates.iter().copied().fold(0.0, f64::max);
            assert!(
                (249_000.0..252_000.0).contains(&most),
                "{lie:?} {lie_every} {together}: {most}"
            );
        }
        let mut plan = lie.plan(SEED, 9, 1);
        let last = SetSpec { link: Link::Broken, ..plan.sets.last().unwrap().clone() };
        plan.sets = vec![plan.sets[0].clone(), last];
        let block = plan.sign(&SEED.leader(9), CHAIN_VERSION, [0; 32]);
        let chain = Chain::honest(SEED, CHAIN_VERSION, 9..10, 100);
        for (set, spec) in (0..).zip(&block.plan.sets) {
            assert!(spec.sent.clone().all(|at| is_authentic(&chain, block.fragment(set, at))));
        }
    }
}

#[test]
fn nothing_that_a_forger_makes_is_authentic() {
    let chain = Chain::honest(SEED, CHAIN_VERSION, 10..11, 100);
    let block = chain.signer().sign(10).unwrap();
    let (mut forger, mut packet) = (Forger::new(SEED, CHAIN_VERSION, 0, 1), Vec::new());
    for real in block.sets[0].fragments.iter().cycle().take(1000) {
        forger.tamper(real, &mut packet);
        assert!(!is_authentic(&chain, &packet));
        forger.garbage(10, &mut packet);
        assert!(!is_authentic(&chain, &packet));
    }
}

#[test]
fn imitations_are_well_formed_forgeries_of_the_real_set() {
    let chain = Chain::honest(SEED, CHAIN_VERSION, 10..11, 100_000);
    let block = chain.signer().sign(10).unwrap();
    let real = &block.sets[1].fragments;
    let key = Fragment::parse(&real[0], CHAIN_VERSION).unwrap().key();
    let (mut forger, mut group) = (Forger::new(SEED, CHAIN_VERSION, 0, 1), Vec::new());
    for &tactic in Tactic::value_variants() {
        let mut made = HashSet::new();
        for _ in 0..20 {
            forger.imitate(tactic, key, real, &mut group);
            for packet in &group {
                assert_eq!(Fragment::parse(packet, CHAIN_VERSION).unwrap().key(), key);
                assert!(!is_authentic(&chain, packet), "{tactic:?}");
                assert!(made.insert(packet.clone()), "{tactic:?} repeats itself");
            }
        }
        let signed = made.iter().filter(|packet| packet[..64] == real[0][..64]).count();
        let halves = match tactic {
            Tactic::FalseVersions => 0,
            Tactic::OneThread | Tactic::FalseShapes => 1,
            _ => 2,
        };
        assert_eq!(2 * signed, halves * made.len(), "{tactic:?}");
    }
}

fn sixteen_seats(seats: Seats, round_bytes: usize) -> Chain {
    Chain {
        slot_time: FULL_SLOT / 8,
        seats: Seats { count: 16, term_rounds: 32, ..seats },
        ..Chain::honest(SEED, CHAIN_VERSION, 1600..1600 + 16 * 1000, round_bytes)
    }
}

#[test]
fn round_load_has_the_stated_sizes_and_rate() {
    let chain = sixteen_seats(Seats::default(), 10_000_000);
    let sizes = Vec::from_iter(chain.slots.clone().map(|slot| chain.honest_bytes(slot)));
    assert_eq!(sizes.iter().min(), Some(&1000));
    assert!((2_400_000..=2_500_000).contains(sizes.iter().max().unwrap()));
    for round in sizes.chunks(16) {
        let total: usize = round.iter().sum();
        assert!(total <= 10_000_000);
        assert!((0.33..0.36).contains(&((round[0] + round[1]) as f64 / total as f64)), "{round:?}");
    }
    let sets: usize = sizes.iter().map(|bytes| bytes.div_ceil(30_816)).sum();
    let rate = sets as f64 * 64.0 * Weather::ROUND.packets_per_fragment / 50.0;
    assert!((785_000.0..815_000.0).contains(&rate), "{rate}");

    let quiet = sixteen_seats(Seats { surges: true, ..Seats::default() }, 1_000_000);
    let quiet = Vec::from_iter(chain.slots.clone().map(|slot| quiet.honest_bytes(slot)));
    let share = quiet.iter().sum::<usize>() as f64 / sizes.iter().sum::<usize>() as f64;
    assert!((0.09..0.11).contains(&share), "{share}");
    assert!(quiet.iter().any(|&bytes| bytes > 2_000_000));
}

#[test]
fn each_seat_builds_on_its_own_last_block_under_its_own_key() {
    let chain = sixteen_seats(Seats { hostile: 4, ..Seats::default() }, 100_000);
    let mut signer = chain.signer();
    let blocks = Vec::from_iter((1600..1648).map(|slot| signer.sign(slot).unwrap()));
    for (block, parent) in blocks[16..].iter().zip(&blocks) {
        assert!(block.plan.sets.iter().all(|set| set.parent_offset == 16));
        assert_eq!(Some(block.chained_roots[0]), parent.id());
        assert!(block.sets.iter().all(|set| is_authentic(&chain, &set.fragments[0])));
    }
    assert_eq!(chain.signer().sign(1647).unwrap().sets, blocks[47].sets);
    let lies = Vec::from_iter(blocks[..16].iter().filter_map(|block| block.plan.lie));
    assert_eq!(lies, [Lie::Unfinished, Lie::Split, Lie::SingleSets, Lie::Oversized]);
    // Rounds 96 to 127 are one term.
    assert_eq!(chain.public_keys(1536..=2047).collect::<HashSet<_>>().len(), 16);
    assert_eq!(chain.public_keys(1536..=2063).collect::<HashSet<_>>().len(), 32);
}

#[test]
fn peak_load_has_the_stated_loss_and_copies() {
    let plan = BlockPlan::honest(SEED, 9, 1, FULL_BLOCK_BYTES, Shapes::Even);
    let packets = Weather::PEAK.timeline(&plan, FULL_SLOT / 2, &mut SEED.rng("weather", 9)).packets;
    let heard: HashSet<_> = packets.iter().map(|packet| (packet.set, packet.position)).collect();
    let lost = 1.0 - heard.len() as f64 / (64 * plan.sets.len()) as f64;
    let copies = packets.len() as f64 / heard.len() as f64;
    assert!((0.027..0.033).contains(&lost), "{lost}");
    assert!((2.39..2.41).contains(&copies), "{copies}");
}
