//! The rule for RPCs that disagree, in seeded runs on a simulated disk.

use std::collections::BTreeMap;

use keelway_epochs::{Epochs, Source, Standing, Votes};
use keelway_log::SimDisk;
use keelway_proto::SetEpochRequest;
use keelway_types::SlotTiming;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const RPC: Source = Source::Rpc { genesis: [5; 32] };

/// Has one epoch of one slot, whose leader's key repeats one byte.
struct Node {
    disk: SimDisk,
    epochs: Epochs,
    named: Vec<String>,
}

impl Node {
    fn leader(&self) -> Option<u8> {
        self.epochs.leaders().leader(0).map(|key| key.0[0])
    }

    fn votes(&self) -> Option<Votes> {
        self.epochs.given_by(RPC, 0)?.votes.clone()
    }

    fn hear(&mut self, rpc: &str, leader: u8) {
        let mut votes = self.votes().unwrap_or(Votes::of(rpc, leader.into()));
        let replaces = votes.cast(&self.named, rpc, leader.into());
        let key = [self.leader().filter(|_| !replaces).unwrap_or(leader); 32];
        let (request, timing) = (SetEpochRequest::new(0, [key], []), SlotTiming::default());
        let planned = self.epochs.plan_anew(RPC, request, Some(votes), Default::default(), &timing);
        let addition = planned.unwrap().unwrap();
        addition.store(&self.disk).unwrap();
        self.epochs = addition.after;
    }
}

fn run(seed: u64) {
    let (mut draw, disk) = (ChaCha8Rng::seed_from_u64(seed), SimDisk::new(seed));
    let named = Vec::from_iter((0..=seed % 5).map(|it| format!("rpc {it}")));
    let mut node = Node { epochs: Epochs::load(&disk, 7), disk, named };
    let mut replies = BTreeMap::new();
    for _ in 0..40 {
        if draw.random_ratio(1, 8) {
            node.named.shuffle(&mut draw);
            node.disk.power_loss();
            node.epochs = Epochs::load(&node.disk, 7);
        }
        let (rpc, leader) =
            (node.named.choose(&mut draw).unwrap().clone(), draw.random_range(1..4));
        node.hear(&rpc, leader);
        replies.insert(rpc, leader);
        // A node asks such an RPC again at once.
        let votes = node.votes().unwrap();
        let best = node.named.iter().find(|it| votes.standing(&node.named, it) == Standing::Best);
        if let Some(rpc) = best.cloned() {
            node.hear(&rpc, replies[&rpc]);
        }

        let count = |leader: &&u8| replies.values().filter(|it| it == leader).count();
        let in_order = node.named.iter().filter_map(|it| replies.get(it));
        assert_eq!(node.leader().as_ref(), in_order.rev().max_by_key(count), "seed {seed}");
        for (rpc, &leader) in &replies {
            let agrees = node.votes().unwrap().standing(&node.named, rpc) == Standing::InForce;
            assert_eq!(agrees, node.leader() == Some(leader), "seed {seed}");
        }
    }
}

#[test]
fn the_leaders_that_most_rpcs_name_are_in_force_or_the_first_ones_in_a_tie() {
    (0..200).for_each(run);
}

#[test]
fn an_rpc_that_has_left_the_setting_has_no_vote() {
    let mut votes = Votes::of("gone", 1);
    assert!(votes.cast(&["a".into(), "b".into()], "b", 2));
}

#[test]
fn leaders_of_an_unknown_giver_count_as_the_first_rpcs_until_it_names_some() {
    let named = ["a", "b"].map(String::from);
    let mut votes = Votes::assumed("a", 1);
    assert!(!votes.cast(&named, "b", 2));
    assert_eq!(votes.standing(&named, "a"), Standing::Unheard);
    assert!(votes.cast(&named, "a", 3));
}
