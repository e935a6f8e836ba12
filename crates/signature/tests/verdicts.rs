//! Every path, batch size and table state must give the verdicts of `verify_strict`.

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::{EdwardsPoint, Scalar};
use keelway_kernels::CpuPath;
use keelway_signature::{Check, Keypair, PublicKey, Signature, Verifier, verify_strict};
use num_bigint::BigUint;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha512};

/// Room for no table, for the base point's only, for three keys, and for everything.
const BUDGETS_BYTES: [usize; 4] = [0, 250 << 10, 400 << 10, 64 << 20];

#[derive(Clone, Copy, Debug)]
struct Case {
    key: PublicKey,
    message: [u8; 32],
    signature: Signature,
    valid: bool,
}

impl Case {
    fn new(key: [u8; 32], message: [u8; 32], r: [u8; 32], s: [u8; 32]) -> Self {
        let (key, signature) = (PublicKey(key), bytemuck::cast([r, s]));
        Self { key, message, signature, valid: verify_strict(&key, &message, &signature) }
    }

    /// S = nonce + k secret, whatever the bytes of A and R are.
    fn signed(
        key: [u8; 32],
        secret: Scalar,
        r: [u8; 32],
        nonce: Scalar,
        message: [u8; 32],
    ) -> Self {
        let k = Scalar::from_bytes_mod_order_wide(
            &Sha512::digest([r, key, message].as_flattened()).into(),
        );
        Self::new(key, message, r, (nonce + k * secret).to_bytes())
    }

    fn honest(keypair: &Keypair, message: [u8; 32]) -> Self {
        let [r, s] = bytemuck::cast(keypair.sign(&message));
        Self::new(keypair.public().0, message, r, s)
    }

    fn check(&self) -> Check<'_> {
        Check { key: &self.key, message: &self.message, signature: &self.signature }
    }

    /// Whether the equation holds, so that only the strict rules can refuse it.
    fn passes_loosely(&self) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&self.signature);
        ed25519_dalek::VerifyingKey::from_bytes(&self.key.0).is_ok_and(|key| {
            ed25519_dalek::Verifier::verify(&key, &self.message, &signature).is_ok()
        })
    }
}

fn random_scalar(random: &mut ChaCha8Rng) -> Scalar {
    Scalar::from_bytes_mod_order(random.random())
}

fn point(scalar: Scalar, torsion: usize) -> [u8; 32] {
    (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[torsion]).compress().0
}

fn other_sign(mut point: [u8; 32]) -> [u8; 32] {
    point[31] ^= 0x80;
    point
}

/// Every y of small order and every y of p or more, each with both signs.
fn odd_encodings() -> Vec<[u8; 32]> {
    let unreduced =
        (0..19).map(|less| bytemuck::cast([u64::MAX - less, u64::MAX, u64::MAX, u64::MAX]));
    let small = EIGHT_TORSION.iter().map(|point| point.compress().0);
    let mut encodings: Vec<_> =
        small.chain(unreduced).flat_map(|point| [point, other_sign(point)]).collect();
    encodings.sort();
    encodings.dedup();
    encodings
}

fn assert_batches_agree(
    verifier: &mut Verifier,
    cases: &[Case],
    random: &mut ChaCha8Rng,
    context: &str,
) {
    let mut cases = cases.to_vec();
    cases.shuffle(random);
    let mut left = &cases[..];
    while !left.is_empty() {
        let longest = [3, 3, 9, 9, 20, 150][random.random_range(0..6)];
        let batch = left.split_off(..random.random_range(0..=longest).min(left.len())).unwrap();
        let verdicts = verifier.verify(&batch.iter().map(Case::check).collect::<Vec<_>>());
        assert_eq!(verdicts.len(), batch.len());
        for (verdict, case) in verdicts.iter().zip(batch) {
            assert_eq!(*verdict, case.valid, "{context}: {case:?}");
        }
    }
}

/// Runs the cases among honest ones, from a fresh state and again once their keys have earned tables.
fn assert_agreement(mut cases: Vec<Case>, random: &mut ChaCha8Rng) {
    let mut one_for_each_key = cases.clone();
    one_for_each_key.dedup_by_key(|case| case.key);
    let honest = Keypair::from_seed(random.random());
    cases.extend((0..cases.len() / 4).map(|_| Case::honest(&honest, random.random())));
    for path in CpuPath::supported() {
        for budget_bytes in
            BUDGETS_BYTES.into_iter().filter(|bytes| path != CpuPath::Portable || *bytes == 0)
        {
            let context = format!("{path} with {budget_bytes} bytes");
            let mut verifier = Verifier::with_path(path, budget_bytes);
            assert_batches_agree(&mut verifier, &cases, random, &context);
            if budget_bytes == BUDGETS_BYTES[3] {
                for case in one_for_each_key.iter().take(100) {
                    assert_eq!(
                        verifier.verify(&[case.check(); 64]),
                        [case.valid; 64],
                        "{context}: {case:?}"
                    );
                }
                assert_batches_agree(&mut verifier, &cases, random, &context);
            }
            assert!(verifier.table_bytes() <= budget_bytes);
        }
    }
}

#[test]
fn keys_and_nonces_of_mixed_order() {
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let mut cases = Vec::new();
    for key_torsion in 0..8 {
        let secret = random_scalar(random);
        for nonce_torsion in (0..8).cycle().take(160) {
            let nonce = random_scalar(random);
            cases.push(Case::signed(
                point(secret, key_torsion),
                secret,
                point(nonce, nonce_torsion),
                nonce,
                random.random(),
            ));
        }
        // Valid only where the two small parts happen to cancel.
        assert!((5..60).contains(&cases.iter().rev().take(160).filter(|case| case.valid).count()));
    }
    assert_agreement(cases, random);
}

#[test]
fn keys_of_small_order_or_not_canonical() {
    let random = &mut ChaCha8Rng::seed_from_u64(2);
    let mut cases = Vec::new();
    for key in odd_encodings() {
        for torsion in (0..8).cycle().take(32) {
            let nonce = random_scalar(random);
            cases.push(Case::signed(
                key,
                Scalar::ZERO,
                point(nonce, torsion),
                nonce,
                random.random(),
            ));
        }
    }
    assert!(cases.iter().all(|case| !case.valid));
    assert!(cases.iter().filter(|case| case.passes_loosely()).count() > 30);
    assert_agreement(cases, random);
}

#[test]
fn nonces_of_small_order_or_not_canonical() {
    let random = &mut ChaCha8Rng::seed_from_u64(3);
    let mut cases = Vec::new();
    for torsion in [0, 1, 2, 4] {
        let secret = random_scalar(random);
        for r in odd_encodings().repeat(12) {
            cases.push(Case::signed(
                point(secret, torsion),
                secret,
                r,
                Scalar::ZERO,
                random.random(),
            ));
        }
    }
    assert!(cases.iter().all(|case| !case.valid));
    assert!(cases.iter().filter(|case| case.passes_loosely()).count() > 30);
    assert_agreement(cases, random);
}

#[test]
fn a_sum_with_the_right_y_and_the_wrong_x() {
    let random = &mut ChaCha8Rng::seed_from_u64(4);
    let secret = random_scalar(random);
    let mut cases = Vec::new();
    for _ in 0..200 {
        let nonce = random_scalar(random);
        for (r, valid) in [(point(nonce, 0), true), (other_sign(point(nonce, 0)), false)] {
            cases.push(Case::signed(point(secret, 0), secret, r, nonce, random.random()));
            assert_eq!(cases[cases.len() - 1].valid, valid);
        }
    }
    assert_agreement(cases, random);
}

#[test]
fn s_plus_multiples_of_the_order() {
    let random = &mut ChaCha8Rng::seed_from_u64(5);
    let keypair = Keypair::from_seed(random.random());
    let order = BigUint::from_bytes_le((-Scalar::ONE).as_bytes()) + 1_u8;
    let mut cases = Vec::new();
    for multiple in (0..15_u8).cycle().take(450) {
        let message: [u8; 32] = random.random();
        let [r, s]: [[u8; 32]; 2] = bytemuck::cast(keypair.sign(&message));
        let mut s = (BigUint::from_bytes_le(&s) + &order * multiple).to_bytes_le();
        s.resize(32, 0);
        cases.push(Case::new(keypair.public().0, message, r, s.try_into().unwrap()));
        assert_eq!(cases[cases.len() - 1].valid, multiple == 0);
    }
    assert_agreement(cases, random);
}

#[test]
fn every_flipped_bit_and_random_bytes() {
    let random = &mut ChaCha8Rng::seed_from_u64(6);
    let mut cases = Vec::new();
    for _ in 0..2 {
        let honest = Case::honest(&Keypair::from_seed(random.random()), random.random());
        let [r, s] = bytemuck::cast(honest.signature);
        for bit in 0..1024 + 200 {
            let mut parts = [honest.message, r, s, honest.key.0];
            match parts.as_flattened_mut().get_mut(bit / 8) {
                Some(byte) => *byte ^= 1 << (bit % 8),
                None => parts[bit % 4] = random.random(),
            }
            cases.push(Case::new(parts[3], parts[0], parts[1], parts[2]));
        }
    }
    assert!(cases.iter().all(|case| !case.valid));
    assert_agreement(cases, random);
}

#[test]
fn threads_that_build_and_evict_each_others_tables() {
    let random = &mut ChaCha8Rng::seed_from_u64(7);
    let keypairs: Vec<_> = (0..6).map(|_| Keypair::from_seed(random.random())).collect();
    let mut cases: Vec<_> =
        (0..1200).map(|index| Case::honest(&keypairs[index % 6], random.random())).collect();
    for case in &mut cases[..600] {
        (case.message, case.valid) = (random.random(), false);
    }
    for path in CpuPath::supported().filter(|path| *path != CpuPath::Portable) {
        let verifier = Verifier::with_path(path, BUDGETS_BYTES[2]);
        std::thread::scope(|scope| {
            for seed in 0..4 {
                let (mut verifier, cases) = (verifier.clone(), cases.repeat(8));
                let mut random = ChaCha8Rng::seed_from_u64(seed);
                scope.spawn(move || {
                    assert_batches_agree(&mut verifier, &cases, &mut random, path.name())
                });
            }
        });
        assert!((1..=BUDGETS_BYTES[2]).contains(&verifier.table_bytes()));
    }
}

#[test]
fn prepared_tables_keep_to_the_budget_and_change_no_verdict() {
    let random = &mut ChaCha8Rng::seed_from_u64(20);
    let mut keys: Vec<_> = odd_encodings().iter().map(|&key| (key, Scalar::ZERO)).collect();
    let secrets: Vec<_> = (0..8).map(|_| random_scalar(random)).collect();
    keys.extend(secrets.iter().map(|&secret| (point(secret, 0), secret)));
    let sign = |(key, secret)| {
        let nonce = random_scalar(random);
        Case::signed(key, secret, point(nonce, 0), nonce, random.random())
    };
    let cases: Vec<_> = keys.into_iter().map(sign).collect();
    for path in CpuPath::supported().filter(|&path| path != CpuPath::Portable) {
        for (budget_bytes, least_bytes) in [(400 << 10, 380 << 10), (64 << 20, 620 << 10)] {
            let mut verifier = Verifier::with_path(path, budget_bytes);
            verifier.prepare(cases.iter().map(|case| &case.key));
            assert!((least_bytes..=budget_bytes).contains(&verifier.table_bytes()));
            assert_batches_agree(&mut verifier, &cases, random, "prepared");
        }
    }
}
