//! Numbers at the edges of their ranges cause no panic.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Once};
use std::time::Instant;

use bytes::Bytes;
use keelway_peers::{Answer, Call, Holding, Proof, Request};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::timeout;

use crate::rig::{Rig, endpoint};

use crate::mock::{NOW, Served, Subject, mock, ms, page, schedule, serve, within};

static PANICS: AtomicU64 = AtomicU64::new(0);

/// Counts panics in the node's own code, where a test build would otherwise only lose a task.
fn count_panics() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |info| {
            let is_in_test = info.location().is_some_and(|at| at.file().contains("/tests/"));
            PANICS.fetch_add((!is_in_test).into(), Relaxed);
            usual(info);
        }));
    });
}

fn odd_slot(rng: &mut impl Rng) -> u64 {
    let near = [0, 3, 900, 950, 990, 1000, 1020, 1060, 2999, 1 << 32, 1 << 63, u64::MAX - 9];
    near.choose(rng).unwrap().saturating_add(rng.random_range(0..20))
}

fn odd_holdings(rng: &mut impl Rng, is_page: bool) -> Vec<(u64, Holding)> {
    let count = *[0, 1, 3, 30, 256].choose(rng).unwrap();
    let one = |_| {
        let ranges = match rng.random_range(0..if is_page || count > 3 { 4 } else { 5 }) {
            0 => vec![],
            1 => vec![0..65_536],
            2 => vec![65_535..65_536],
            3 => vec![0..4],
            _ => (0..32_768).map(|at| 2 * at..2 * at + 1).collect(),
        };
        let proof_kinds = if rng.random_ratio(1, 10) { rng.random() } else { 0 };
        let id = rng.random::<bool>().then(|| rng.random());
        (odd_slot(rng), Holding { ranges, id, proof_kinds })
    };
    (0..count).map(one).collect()
}

#[tokio::test]
async fn odd_answers_and_requests_cause_no_panic() {
    count_panics();
    let (rig, answers) = (Rig::new(7), Arc::new(AtomicU64::new(0)));
    let offers = Arc::new(AtomicBool::new(false));
    let (blocks, is_offering) = (Served::chain(960..970), offers.clone());
    mock(&rig, 1, move |request| {
        (NOW, serve(if is_offering.load(Relaxed) { &blocks } else { &[] }, request, 8))
    })
    .await;
    for number in 2..7 {
        let (answers, is_odd) = (answers.clone(), offers.clone());
        mock(&rig, number, move |request| {
            let rng = &mut rand::rngs::StdRng::seed_from_u64(answers.fetch_add(1, Relaxed));
            let junk = vec![Bytes::from(vec![rng.random(); rng.random_range(0..1300)]); 3];
            let answer = match request {
                _ if !is_odd.load(Relaxed) => serve(&[], request, 8),
                _ if rng.random_ratio(1, 30) => Answer::CatchingUp,
                Request::Holdings { .. } => Answer::Holdings(odd_holdings(rng, false)),
                Request::Blocks { .. } => page(odd_holdings(rng, true), odd_slot(rng)),
                Request::Chain { .. } | Request::Images { .. } => Answer::Chain(junk),
                Request::Proofs { kinds, .. } => {
                    Answer::Proofs(vec![Proof { kind: kinds.ilog2() as u8, fragments: junk }])
                }
                _ => Answer::Fragments(junk),
            };
            (NOW, answer)
        })
        .await;
    }
    let subject = Subject::owing(&rig, schedule(0..3000));
    within(20, || subject.has_gap(997)).await.expect("a gap");
    offers.store(true, Relaxed);
    let (requests, slowest, calls) = (AtomicU64::new(0), AtomicU64::new(0), AtomicU64::new(0));
    let ask = async |number: usize| {
        let rng = &mut rand::rngs::StdRng::seed_from_u64(number as u64);
        let (mut sender, mut receiver) =
            endpoint(number).connect(rig.peers[0].identity, rig.peers[0].address).await.unwrap();
        loop {
            let (slot, start) = (odd_slot(rng), *[0, 3, 65_024, 65_535].choose(rng).unwrap());
            let mut edges: Vec<_> = (0..rng.random_range(0..9)).map(|_| odd_slot(rng)).collect();
            edges.sort_unstable();
            edges.dedup();
            let request = match rng.random_range(0..16) {
                0 => {
                    let fingerprints = vec![0; *[0, 1, 170, 16_384].choose(rng).unwrap()];
                    Request::Holdings { first_slot: slot, salt: u64::MAX, fingerprints }
                }
                1 | 2 => Request::Blocks {
                    slots: edges.chunks_exact(2).map(|it| it[0]..it[1]).collect(),
                },
                3 => Request::TakeProof(Proof { kind: 7, fragments: vec![Bytes::new(); 2] }),
                4 => Request::FarLinks { first_slot: slot },
                12 | 13 => Request::Images { slot, indices: start..(start + 512).min(65_536) },
                5..8 => Request::Proofs { slot, kinds: 255 },
                8..12 => Request::Chain { slot, root: [0; 32], indices: start.min(512) },
                _ => {
                    let held = vec![(start, (0..=255).collect()); 512];
                    Request::Sets { slot, indices: start..(start + 512).min(65_536), held }
                }
            };
            let began = Instant::now();
            sender.send(&Call { id: u64::MAX, request }).await.unwrap();
            receiver.receive().await.unwrap();
            slowest.fetch_max(began.elapsed().as_millis() as u64, Relaxed);
            requests.fetch_add(1, Relaxed);
        }
    };
    let read = async {
        let rng = &mut rand::rngs::StdRng::seed_from_u64(1);
        loop {
            let (one, other) = (odd_slot(rng), odd_slot(rng));
            let mut history = subject.node.history(one.min(other), one.max(other)).unwrap();
            let all = async { while let Ok(Some(_)) = history.next().await {} };
            _ = timeout(ms(3000), all).await;
            calls.fetch_add(1, Relaxed);
        }
    };
    _ = timeout(ms(45_000), async { tokio::join!(ask(2), ask(3), ask(4), ask(5), read) }).await;
    println!(
        "{answers:?} answers, {requests:?} requests (slowest {slowest:?} ms), {calls:?} histories"
    );
    assert_eq!((PANICS.load(Relaxed), subject.node.health()), (0, Ok(())));
    assert_eq!(subject.late_slots().len(), 10);
}
