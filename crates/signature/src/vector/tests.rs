//! The arithmetic against dalek's, and the table policy on a clock that the tests move.

use std::time::Duration;

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use curve25519_dalek::{EdwardsPoint, Scalar};
use keelway_kernels::CpuPath;
use num_bigint::BigUint;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha512};

use super::avx2::Avx2;
use super::backend::Backend;
use super::equation::{Equation, negated};
use super::field::{LIMB_BITS, LIMBS, Lanes, Limbs};
use super::ifma::Ifma;
use super::table::{BASE_COMBS, Combs, Entry, KEY_COMBS};
use super::words::{self, Words};
use super::{Engine, scalar};
use crate::{Check, Keypair, PublicKey, Signature};

fn vector_paths() -> impl Iterator<Item = CpuPath> {
    CpuPath::supported().filter(|path| *path != CpuPath::Portable)
}

fn backends() -> impl Iterator<Item = Backend> {
    vector_paths().filter_map(Backend::new)
}

fn big(number: Words) -> BigUint {
    BigUint::from_bytes_le(bytemuck::bytes_of(&number))
}

/// Long runs of ones and zeros find carry faults that uniform bytes never would.
fn rough_words<const N: usize>(random: &mut ChaCha8Rng) -> [u64; N] {
    std::array::from_fn(|_| match random.random_range(0..5) {
        0 => 0,
        1 => u64::MAX,
        2 => u64::MAX << random.random_range(0..64),
        3 => u64::MAX >> random.random_range(0..64),
        _ => random.random(),
    })
}

fn table_of(backend: Backend, point: &[u8; 32], combs: Combs) -> Vec<Entry> {
    let mut entries = Vec::new();
    assert!(backend.fill(point, combs, &mut entries));
    entries
}

#[test]
fn products_are_exact_and_bounded_for_extreme_limbs() {
    fn check<V: Lanes>() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let p = (BigUint::from(1_u8) << 255) - 19_u8;
        let (width, root) = (1_u64 << LIMB_BITS, 1 << (LIMB_BITS / 2));
        let value = |limbs: Limbs<V>| -> BigUint {
            let limbs = limbs.map(|limb| limb.to_array()[0]);
            assert!(limbs.iter().all(|&limb| (limb as f64) < 59.1_f64.exp2()), "{limbs:x?}");
            (0..LIMBS).map(|limb| BigUint::from(limbs[limb]) << (limb * LIMB_BITS)).sum()
        };
        for _ in 0..20_000 {
            // Near the root, products round to a high half of 1 and leave the most negative low half.
            let ends = [2, root + 2, width / 2 + 2, width + 2, width + width / 100];
            let usual = ends[random.random_range(..ends.len())];
            let [a, b] = [(); 2].map(|()| {
                [(); LIMBS].map(|()| match random.random_range(0..8) {
                    0 => V::splat(random.random_range(..width)),
                    1 => V::splat(ends[random.random_range(..ends.len())] - 2),
                    _ => V::splat(usual - random.random_range(0..3)),
                })
            });
            assert_eq!(value(V::multiply(&a, &b)) % &p, value(a) * value(b) % &p);
            assert_eq!(value(V::square(&a)) % &p, value(a) * value(a) % &p);
        }
    }
    for backend in backends() {
        if backend.lanes() == Ifma::LANES { check::<Ifma>() } else { check::<Avx2>() }
    }
}

#[test]
fn inverses_multiply_to_one() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let p = (BigUint::from(1_u8) << 255) - 19_u8;
    let near_p = (0..40).map(|less| [u64::MAX - less, u64::MAX, u64::MAX, u64::MAX >> 1]);
    let small = (0..1000).map(|number| [number, 0, 0, 0]);
    let numbers = near_p.chain(small).chain((0..50_000).map(|_| rough_words(&mut random)));
    for number in numbers.filter(|number| big(*number) < &p + &p) {
        let inverse = big(words::inverse(number));
        let expected = u8::from(big(number) % &p != BigUint::ZERO);
        assert!(inverse < p);
        assert_eq!(inverse * big(number) % &p, expected.into(), "{number:x?}");
    }
}

#[test]
fn scalars_reduce_and_parse_as_in_dalek() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for _ in 0..200_000 {
        let digest: [u8; 64] = bytemuck::cast(rough_words::<8>(&mut random));
        assert_eq!(
            scalar::reduce(&digest),
            words::from_bytes(Scalar::from_bytes_mod_order_wide(&digest).as_bytes())
        );
    }
    let largest = words::from_bytes((-Scalar::ONE).as_bytes());
    let around_order = (0..3).map(|more| words::wrapping_add(largest, [more, 0, 0, 0]));
    for number in around_order.chain((0..10_000).map(|_| rough_words(&mut random))) {
        let (bytes, wide) = (bytemuck::cast(number), bytemuck::cast([number, [0; 4]]));
        assert_eq!(
            scalar::parse(&bytes).is_some(),
            bool::from(Scalar::from_canonical_bytes(bytes).is_some())
        );
        assert_eq!(
            scalar::reduce(&wide),
            words::from_bytes(Scalar::from_bytes_mod_order(bytes).as_bytes())
        );
    }
}

#[test]
fn digests_match_sha2() {
    let mut random = ChaCha8Rng::seed_from_u64(3);
    for backend in backends() {
        for count in (1..=8).cycle().take(200) {
            let messages: [[[u8; 32]; 3]; 8] = random.random();
            for (digest, message) in backend.hash(&messages, count).iter().zip(&messages[..count]) {
                assert_eq!(digest[..], Sha512::digest(message.as_flattened())[..]);
            }
        }
    }
}

/// No hash gives these scalars on demand, so they go straight into the equation.
#[test]
fn sums_are_exact_for_extreme_scalars_and_keys_of_mixed_order() {
    let mut random = ChaCha8Rng::seed_from_u64(4);
    let base_point = ED25519_BASEPOINT_POINT.compress().0;
    let top_bit = Scalar::from_bytes_mod_order(bytemuck::cast([0, 0, 0, 1_u64 << 60]));
    let mut scalars = vec![Scalar::ZERO, Scalar::ONE, -Scalar::ONE, top_bit, top_bit - Scalar::ONE];
    scalars.extend((0..26).map(|_| {
        let [a, b, c, d] = rough_words(&mut random);
        Scalar::from_bytes_mod_order(bytemuck::cast([a, b, c, d >> 4]))
    }));
    let pairs: Vec<_> = scalars.iter().flat_map(|s| scalars.iter().map(move |k| (s, k))).collect();
    // The base point as the key makes lanes add equal and opposite points.
    let keys =
        [ED25519_BASEPOINT_POINT, EdwardsPoint::mul_base(&Scalar::from(77_u8)) + EIGHT_TORSION[1]];
    for point in keys {
        let key = point.compress().0;
        let mut cases = Vec::new();
        for (s, k) in &pairs {
            let sum = EdwardsPoint::vartime_double_scalar_mul_basepoint(k, &-point, s);
            cases.push((**s, **k, sum.compress().0, !sum.is_small_order()));
            cases.push((**s, **k, (-sum).compress().0, false));
        }
        let expected: Vec<_> = cases.iter().map(|case| case.3).collect();
        for (backend, combs) in backends().flat_map(|it| KEY_COMBS.map(|combs| (it, combs))) {
            let base = &table_of(backend, &base_point, BASE_COMBS);
            let key_entries = table_of(backend, &negated(&key), combs);
            let equations: Vec<_> = (cases.iter().enumerate())
                .map(|(index, (s, k, r, _))| Equation {
                    index,
                    key: &key,
                    key_entries: Some(&key_entries),
                    r,
                    s: words::from_bytes(s.as_bytes()),
                    k: words::from_bytes(k.as_bytes()),
                })
                .collect();
            for batch in [1, 2, 3, 4, 5, 7, 9, 64] {
                let mut verdicts = vec![false; cases.len()];
                equations
                    .chunks(batch)
                    .for_each(|group| backend.solve_with_tables(group, combs, base, &mut verdicts));
                assert!(verdicts == expected, "{backend:?}, {:?}, batch {batch}", combs.0);
            }
            let mut verdicts = vec![false; cases.len()];
            equations
                .chunks(backend.lanes())
                .for_each(|group| backend.solve_by_doubling(group, base, &mut verdicts));
            assert!(verdicts == expected, "{backend:?} by doubling");
        }
    }
}

/// With k = 0 or 1 the sum can be steered to points that no real signature reaches.
#[test]
fn unreduced_r_and_keys_off_the_curve_fail_where_the_sum_would_match() {
    let base_point = ED25519_BASEPOINT_POINT.compress().0;
    let encode = |y: Words| -> [u8; 32] { bytemuck::cast(y) };
    let (y_is_3, y_is_p_plus_3) =
        (encode([3, 0, 0, 0]), encode([u64::MAX - 15, u64::MAX, u64::MAX, u64::MAX >> 1]));
    let off_the_curve = encode([2, 0, 0, 0]);
    for backend in backends() {
        let base = &table_of(backend, &base_point, BASE_COMBS);
        for (key, s, k, r, expected) in [
            (negated(&y_is_3), 0, 1, y_is_3, true),
            (negated(&y_is_p_plus_3), 0, 1, y_is_3, true),
            (negated(&y_is_3), 0, 1, y_is_p_plus_3, false),
            (y_is_3, 1, 0, base_point, true),
            (off_the_curve, 1, 0, base_point, false),
        ] {
            let (s, k, mut verdicts) = ([s, 0, 0, 0], [k, 0, 0, 0], [false]);
            let equation = Equation { index: 0, key: &key, key_entries: None, r: &r, s, k };
            backend.solve_by_doubling(&[equation], base, &mut verdicts);
            assert_eq!(verdicts, [expected], "{backend:?}: {key:x?}, {r:x?}");
        }
    }
}

#[test]
fn decompression_accepts_what_dalek_accepts() {
    let mut random = ChaCha8Rng::seed_from_u64(5);
    let unreduced = (0..19).map(|less| [u64::MAX - less, u64::MAX, u64::MAX, u64::MAX]);
    for y in unreduced.chain((0..500).map(|_| rough_words(&mut random))) {
        let bytes = bytemuck::cast(y);
        let expected = curve25519_dalek::edwards::CompressedEdwardsY(bytes).decompress().is_some();
        for backend in backends() {
            assert_eq!(backend.fill(&bytes, KEY_COMBS[0], &mut Vec::new()), expected, "{y:x?}");
        }
    }
}

/// An engine, and one true signature from each of some keys.
struct Traffic {
    engine: Engine,
    signed: Vec<(PublicKey, Signature)>,
}

impl Traffic {
    fn new(keys: u8, budget_bytes: usize) -> Option<Self> {
        let sign = |seed| {
            (Keypair::from_seed([seed; 32]).public(), Keypair::from_seed([seed; 32]).sign(&[0; 32]))
        };
        Some(Self {
            engine: Engine::new(CpuPath::best(), budget_bytes)?,
            signed: (0..keys).map(sign).collect(),
        })
    }

    fn with_room_for(tables: usize, keys: u8) -> Option<Self> {
        Self::new(keys, BASE_COMBS.table_bytes() + tables * KEY_COMBS[0].table_bytes())
    }

    fn check(&self, keys: impl IntoIterator<Item = usize>, now_ms: u64) {
        let signed = keys.into_iter().map(|key| &self.signed[key]);
        let checks: Vec<_> =
            signed.map(|(key, signature)| Check { key, message: &[0; 32], signature }).collect();
        let mut verdicts = vec![false; checks.len()];
        self.engine.verify_chunk(&checks, &mut verdicts, Duration::from_millis(now_ms));
        assert!(verdicts.iter().all(|verdict| *verdict));
    }

    fn keys_with_tables(&self) -> Vec<usize> {
        let tables = self.engine.cache.key_tables();
        (0..self.signed.len())
            .filter(|key| tables.get(&self.signed[*key].0.0, Duration::ZERO).is_some())
            .collect()
    }
}

#[test]
fn light_traffic_builds_tables_for_its_leaders_only() {
    let Some(traffic) = Traffic::new(167, 256 << 20) else { return };
    for now_ms in (0..8000).step_by(10) {
        traffic.check([now_ms as usize / 400, now_ms as usize % 167], now_ms);
        let tables = traffic.keys_with_tables();
        let has_led = |key: &usize| *key <= now_ms as usize / 400;
        assert!(tables.len() <= 3 && tables.iter().all(has_led), "{tables:?}");
        // 240 KiB for the base point, 48 KiB a key, and one more entry in each table.
        assert!(traffic.engine.table_bytes() <= 385 << 10);
    }
}

#[test]
fn leaders_in_turn_share_two_tables() {
    let Some(traffic) = Traffic::new(20, 256 << 20) else { return };
    for leader in 0..20 {
        (0..400).for_each(|ms| traffic.check([leader], 400 * leader as u64 + ms));
        let tables = traffic.keys_with_tables();
        assert!(tables.contains(&leader) && tables.len() <= 2, "{tables:?}");
    }
}

#[test]
fn a_flood_gets_all_its_tables_within_the_budget() {
    let budget_bytes = 9 << 20;
    let Some(traffic) = Traffic::new(167, budget_bytes) else { return };
    for round in 0..600 {
        traffic.check((0..64).map(|index| (64 * round + index) % 167), round as u64);
    }
    assert_eq!(traffic.keys_with_tables().len(), 167);
    assert!(traffic.engine.table_bytes() <= budget_bytes);
}

#[test]
fn many_keys_that_do_not_fit_all_get_smaller_tables_within_the_budget() {
    for (keys, size, is_prepared) in [(100, 1, false), (100, 1, true), (220, 2, true)] {
        let Some(traffic) = Traffic::with_room_for(30, keys) else { return };
        let keys = usize::from(keys);
        if is_prepared {
            traffic.engine.prepare(traffic.signed.iter().chain(&traffic.signed).map(|it| &it.0));
            assert_eq!(traffic.keys_with_tables().len(), keys);
        }
        for round in 0..250 {
            traffic.check((0..16).map(|index| (16 * round + index) % keys), round as u64);
        }
        let budget_bytes = BASE_COMBS.table_bytes() + 30 * KEY_COMBS[0].table_bytes();
        assert_eq!(traffic.keys_with_tables().len(), keys);
        assert_eq!(traffic.engine.cache.key_tables().combs().0, KEY_COMBS[size].0);
        assert!(traffic.engine.table_bytes() <= budget_bytes);
    }
}

#[test]
fn keys_that_do_not_fit_leave_tables_alone_but_a_leader_gets_one() {
    let Some(traffic) = Traffic::with_room_for(4, 17) else { return };
    (0..400).step_by(4).for_each(|now_ms| traffic.check(0..16, now_ms));
    let settled = traffic.keys_with_tables();
    assert_eq!(settled.len(), 4);
    for now_ms in (400..3000).step_by(4) {
        traffic.check(0..16, now_ms);
        assert_eq!(traffic.keys_with_tables(), settled);
    }
    (3000..3200).step_by(4).for_each(|now_ms| traffic.check((0..16).chain([16; 13]), now_ms));
    let tables = traffic.keys_with_tables();
    assert!(tables.contains(&16) && tables.len() == 4, "{tables:?}");
}

#[test]
fn an_evicted_table_keeps_its_place_in_the_budget_while_it_is_read() {
    let Some(traffic) = Traffic::with_room_for(1, 2) else { return };
    traffic.check([0; 64], 0);
    let reader = traffic.engine.cache.key_tables();
    let read = || reader.get(&traffic.signed[0].0.0, Duration::ZERO).unwrap().to_vec();
    let before = read();
    (0..4).for_each(|_| traffic.check([1; 64], 1000));
    assert!(traffic.keys_with_tables().is_empty() && read() == before);
    drop(reader);
    traffic.check([1; 64], 1000);
    assert_eq!(traffic.keys_with_tables(), [1]);
}
