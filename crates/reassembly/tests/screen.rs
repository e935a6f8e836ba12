//! One owner checking packets on behalf of another.

use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Schedule, Shape, Verifier};
use keelway_reassembly::{
    Load, MemoryBudget, MemoryLimits, Now, Origin, Outcome, Owner, OwnerSettings, Packet, Window,
};

/// Screens 100 forgeries aimed at a set, two of its own fragments, and `later` more forgeries,
/// each from a new address.
/// Returns how many failed their check, and how many were shed.
fn screen_a_flood(load: Load, later: u16) -> (u64, usize) {
    let leader = Keypair::from_seed([1; 32]);
    let plan = BlockPlan { chain_version: 7, slot: 5, parent_offset: 1, parent_id: [0; 32] };
    let set = BlockEncoder::new(plan).finish(&leader, Shape { k: 32, m: 32 }, b"x").next().unwrap();
    let honest = &set.fragments[..2];
    let forge = |change: u16| {
        let mut forgery = honest[0].clone();
        forgery[200..202].copy_from_slice(&change.to_le_bytes());
        forgery
    };
    let datagrams: Vec<_> = (1..=100)
        .map(forge)
        .chain(honest.iter().cloned())
        .chain((101..101 + later).map(forge))
        .collect();
    let packets: Vec<_> = (datagrams.iter().zip(1..))
        .map(|(bytes, port)| Packet {
            bytes,
            origin: Origin::Network(([127, 0, 0, 1], port).into()),
            received_unix: Duration::ZERO,
        })
        .collect();
    let mut owner = Owner::new(OwnerSettings {
        index: 0,
        chain_version: 7,
        seed: 1,
        memory: Arc::new(MemoryBudget::new(MemoryLimits::default(), 1)),
        verifier: Verifier::new(0),
        schedule: Arc::new(Schedule::from_leaders([(5, leader.public())])),
        window: Window::EVERYTHING,
        relay: None,
    });
    let mut shed = Vec::new();
    let passed = owner.screen(&packets, Now::default(), load, &mut shed);
    assert!(passed.iter().map(|packet| packet.bytes).eq(honest));
    let settled = owner.counters().packets() as usize + shed.len();
    assert_eq!((owner.incomplete_sets(), settled), (0, packets.len() - 2));
    (owner.counters()[Outcome::BadSignature], shed.len())
}

#[test]
fn only_authentic_fragments_pass_and_the_rest_are_counted() {
    assert_eq!(screen_a_flood(Load::Normal, 0), (100, 0));
}

#[test]
fn behind_clean_addresses_earn_few_checks_and_a_root_at_two_positions_earns_one() {
    assert_eq!(screen_a_flood(Load::Behind, 0), (8, 92));
}

/// So many follow the set in its batch that they take most places in the table of sightings.
#[test]
fn behind_later_forgeries_in_a_batch_do_not_undo_what_a_root_has_earned() {
    assert_eq!(screen_a_flood(Load::Behind, 60_000), (8, 60_092));
}
