//! Times signature checks on each CPU path: `cargo bench -p keelway-signature [-- PATH]`.

use std::time::{Duration, Instant};

use keelway_kernels::CpuPath;
use keelway_signature::{Check, Keypair, PublicKey, Signature, Verifier};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const LEADERS: u8 = 167;
const SETS_PER_SLOT: usize = 1300;
const BUDGET_BYTES: usize = 48 << 20;

type Signed = (PublicKey, [u8; 32], Signature);

fn main() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let leaders: Vec<_> = (0..LEADERS).map(|leader| Keypair::from_seed([leader; 32])).collect();
    let mut honest = Vec::new();
    for leader in &leaders[..16] {
        let roots = (0..SETS_PER_SLOT).map(|_| random.random::<[u8; 32]>());
        honest.extend(roots.map(|root| (leader.public(), root, leader.sign(&root))));
    }
    // A real R and a reduced S, so that only the last step fails.
    let forge = |index: usize| {
        let mut signature = honest[index % honest.len()].2;
        random.fill(&mut signature[32..63]);
        (leaders[random.random_range(..leaders.len())].public(), random.random(), signature)
    };
    let forged: Vec<Signed> = (0..200_000).map(forge).collect();

    let wanted = std::env::args().skip(1).find(|argument| !argument.starts_with('-'));
    for path in [CpuPath::Portable, CpuPath::Avx2, CpuPath::Avx512] {
        if wanted.as_ref().is_some_and(|wanted| !wanted.eq_ignore_ascii_case(&format!("{path:?}")))
        {
            continue;
        }
        println!("{path:?}, or the best path below it that this CPU has");
        let fresh = |budget_bytes| Verifier::with_path(path, budget_bytes);
        if path == CpuPath::Portable {
            time("forged", &mut fresh(0), &forged[..10_000], 1, false);
            continue;
        }
        let mut verifier = fresh(BUDGET_BYTES);
        time("forged, from a fresh state", &mut verifier, &forged, 64, false);
        for batch in [1, 2, 3, 4, 8, 16, 32, 64] {
            time("forged", &mut verifier, &forged, batch, false);
        }
        time("forged, 4 MiB budget", &mut fresh(4 << 20), &forged, 64, false);
        time("forged, no key tables", &mut fresh(250 << 10), &forged[..20_000], 64, false);
        for batch in [1, 8] {
            time("honest, from a fresh state", &mut fresh(BUDGET_BYTES), &honest, batch, true);
        }
    }
}

fn time(name: &str, verifier: &mut Verifier, signed: &[Signed], batch: usize, expected: bool) {
    let checks: Vec<_> =
        signed.iter().map(|(key, message, signature)| Check { key, message, signature }).collect();
    let mut calls = Vec::with_capacity(checks.len());
    for checks in checks.chunks(batch) {
        let started = Instant::now();
        assert!(verifier.verify(checks).iter().all(|verdict| *verdict == expected));
        calls.push(started.elapsed());
    }
    calls.sort();
    println!(
        "  {name:<28} batch {batch:>2}: {:>6} ns a check; a call: median {:>7.1?}, longest {:>7.1?}; tables {} KiB",
        calls.iter().sum::<Duration>().as_nanos() / checks.len() as u128,
        calls[calls.len() / 2],
        calls[calls.len() - 1],
        verifier.table_bytes() >> 10,
    );
}
