//! A relay among 2,500 members, on a chain with 16 seats and rounds of 50 ms.

use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::SetKey;
use keelway_intake::{Origin, RelaySource, Relayed};
use keelway_peers::{Peer, PeerList, Upload};
use keelway_relay::{Duty, RelayQueue, Routes, Uplink};
use keelway_signature::PublicKey;
use keelway_types::SlotLength;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const MEMBERS: u16 = 2500;
const SEATS: u64 = 16;
const HOSTILE_SEATS: u64 = 4;
const TICK: Duration = Duration::from_micros(100);
const TICKS_PER_ROUND: u32 = 500;

fn key(number: u16) -> PublicKey {
    PublicKey(std::array::from_fn(|at| number.to_be_bytes()[at % 2]))
}

fn routes(upload: Upload) -> Routes {
    let peer = |n| Peer { upload, ..Peer::new(key(n), ([127, 0, 0, 1], n).into(), 1) };
    let list = PeerList::new((1..=MEMBERS).map(peer).collect()).unwrap();
    let length = SlotLength::from_ms(50).unwrap().with_seats(SEATS).unwrap();
    Routes::new(Some((Arc::new(list), key(1))), Vec::new()).with_timing(length.into())
}

/// For 10 s, each honest seat gives the relay a fragment in each round on average, which for 16 seats takes a third of
/// 25 Gbit/s. Each hostile one gives it `times` as many, all with many packets to pay for them.
/// Returns how long each honest fragment took to leave the link, in rising order.
fn honest_waits(duty: Duty, times: u32) -> Vec<Duration> {
    let upload = Upload::from_mbit(25_000);
    let (routes, mut uplink) = (routes(upload), Uplink::default());
    let mut queue = RelayQueue::shared_by(|slot| Some(key(1 + (slot % SEATS) as u16)));
    let (mut random, mut sends_until) = (StdRng::seed_from_u64(1), Duration::ZERO);
    let (mut waits, mut given) = (Vec::new(), 0);
    for tick in 0..130_000 {
        let (now, tip) = (TICK * tick, 1600 + u64::from(tick / TICKS_PER_ROUND) * SEATS);
        for seat in (0..SEATS).filter(|_| tick < 100_000) {
            let is_honest = seat >= HOSTILE_SEATS;
            if random.random_ratio(if is_honest { 1 } else { times }, TICKS_PER_ROUND) {
                let fragment = Relayed {
                    // Seats lag by up to three rounds.
                    key: SetKey { slot: tip + seat - seat % 4 * SEATS, index: tick },
                    position: 0,
                    bytes: Default::default(),
                    signer: PublicKey([0; 32]),
                    source: RelaySource::Arrived(Origin::Network(([127, 0, 0, 1], 1).into())),
                    permit: None,
                    packets: if is_honest { 500 } else { 2500 },
                };
                given += usize::from(is_honest);
                queue.push(vec![(duty, fragment)], &routes, |_| false, now);
            }
        }
        if sends_until <= now {
            let (mut round, _) = queue.take(&routes, tip, now);
            round.retain(|it| it.0 == duty);
            let datagrams = round.len() as u64 * u64::from(MEMBERS);
            sends_until = now + uplink.wait_to_send(datagrams, upload, now);
            let honest = round.iter().filter(|it| it.1.key.slot % SEATS >= HOSTILE_SEATS);
            waits.extend(honest.map(|it| uplink.free_at() - TICK * it.1.key.index));
        }
    }
    assert_eq!(waits.len(), given, "honest fragments were dropped");
    waits.sort_unstable();
    waits
}

#[test]
fn four_seats_with_many_times_their_share_cost_the_others_no_fragment_and_little_time() {
    for duty in [Duty::Tree, Duty::Substitute] {
        for times in [1, 5, 10, 40] {
            let waits = honest_waits(duty, times);
            let [median, slow] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
            println!("{duty:?}, {times} times: {median:?}, {slow:?}");
            assert!(slow < Duration::from_millis(20), "{slow:?} for {duty:?} at {times} times");
        }
    }
}
