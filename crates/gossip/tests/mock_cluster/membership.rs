use std::collections::HashSet;
use std::net::SocketAddrV4;

use keelway_fragment::Schedule;
use keelway_rpc::replies::NodeAddresses;
use rand::Rng;

use crate::sim::{Conduct, Sim, UNIX_MS, VERSION, address, key, listing};
use crate::validator::{Validator, ping};

fn is_known(sim: &Sim) -> bool {
    let is_fresh = |wallclock_ms| UNIX_MS + sim.ms - wallclock_ms < 15_000;
    sim.validators.iter().all(|(it, ..)| it.contact.is_some_and(|it| is_fresh(it.wallclock_ms)))
}

#[test]
fn validators_get_the_contact_and_never_see_it_expire() {
    let mut sim = Sim::new(0, &[10, 80, 300]);
    sim.run_until(2000, is_known);
    let got = sim.validators[0].0.contact.unwrap();
    assert_eq!((got.key, got.shred_version), (key(200).public(), VERSION));
    assert_eq!((got.gossip, got.tvu), (sim.contact.gossip, sim.contact.tvu));
    assert_eq!(got.outset_us, UNIX_MS * 1000);
    sim.loss = 0.2;
    for _ in 0..60 {
        sim.run(1000);
        assert!(is_known(&sim));
    }
}

#[test]
fn a_validator_that_restarts_knows_the_node_again_and_serves_it() {
    let mut sim = Sim::new(0, &[10]);
    sim.validators[0] = (Validator::new(key(0)), Conduct::Down, 10);
    sim.run_until(7000, |it| it.gossip.status().validators_answering == 0);
    // As an RPC does that has just restarted.
    sim.gossip.take_nodes(Vec::new(), sim.now());
    sim.run(20_000);
    sim.validators[0].1 = Conduct::Honest;
    sim.lead(101, 2, |_, _| false);
    sim.run_until(3000, |it| is_known(it) && it.has_all());
}

#[test]
fn the_node_talks_to_a_few_leaders_and_follows_a_new_epoch() {
    let mut sim = Sim::new(0, &[10; 60]);
    let leaders = (0..1000).map(|slot| (slot, key(40 + slot as usize % 20).public()));
    // The present slots keep their leaders, whose signatures the probes need.
    let kept = sim
        .chain
        .schedule
        .iter()
        .filter(|(slot, _)| (93..=100).contains(slot))
        .map(|(slot, it)| (slot, *it));
    sim.chain.schedule =
        Schedule::from_leaders(leaders).corrected_by(&Schedule::from_leaders(kept)).into();
    for _ in 0..10 {
        sim.gossip.take_nodes((0..60).map(listing).collect(), sim.now());
        sim.run(61_000);
    }
    sim.sent.clear();
    sim.run(2000);
    let asked = HashSet::<_>::from_iter(sim.sent.iter().map(|(_, it)| it.to.ip().octets()[3]));
    assert!((16..=18).contains(&asked.len()), "{asked:?}");
    assert!(asked.iter().all(|&number| number >= 40 || (23..=25).contains(&number)), "{asked:?}");
}

#[test]
fn nothing_goes_to_an_address_of_another_kind_or_chain() {
    let mut sim = Sim::new(0, &[10; 8]);
    let bad =
        ["127.0.0.1:2", "10.0.0.1:2", "169.254.1.1:2", "224.0.0.1:2", "0.0.0.0:2", "198.18.0.1:0"];
    let moved = |(number, bad): (usize, &&str)| NodeAddresses {
        serve_repair: bad.parse().ok(),
        ..listing(number)
    };
    sim.gossip.take_nodes(bad.iter().enumerate().map(moved).collect(), sim.now());
    let other_chain = NodeAddresses { shred_version: 1, gossip: address(77, 1), ..listing(6) };
    sim.gossip.take_nodes(vec![other_chain], sim.now());
    sim.run(50);
    sim.sent.clear();
    sim.run(3000);
    let asked = HashSet::from_iter(sim.sent.iter().map(|(_, it)| it.to));
    assert_eq!(
        asked,
        HashSet::from([(6, 1), (6, 2), (7, 1), (7, 2)].map(|(at, port)| address(at, port)))
    );
}

#[test]
fn a_flood_of_pings_gets_fewer_bytes_than_it_sent_and_takes_no_listed_nodes_pong() {
    let mut sim = Sim::new(0, &[10]);
    let nodes = (1000..7000_usize).map(|number| {
        let mut node = NodeAddresses { gossip: address(number, 1), ..listing(0) };
        node.key.0[..8].copy_from_slice(&number.to_le_bytes());
        node
    });
    let nodes = Vec::from_iter(nodes);
    sim.gossip.take_nodes(nodes.clone(), sim.now());
    let (now, ping) = (sim.now(), ping(4, &key(1)));
    let mut pongs_for = |from: &mut dyn Iterator<Item = SocketAddrV4>| {
        from.for_each(|from| sim.gossip.on_gossip(&ping, from, now));
        sim.gossip.outbox().drain(..).inspect(|it| assert!(it.bytes.len() <= ping.len())).count()
    };
    assert_eq!(pongs_for(&mut (1..50_000).map(|port| address(8000, port))), 501);
    assert_eq!(pongs_for(&mut std::iter::repeat_n(nodes[0].gossip, 1000)), 3);
    assert_eq!(pongs_for(&mut nodes[1..].iter().map(|it| it.gossip)), 5999);
}

#[test]
fn junk_and_answers_that_nobody_asked_for_do_nothing() {
    let mut sim = Sim::new(0, &[10]);
    let shred = sim.blocks.sets[&100][0][0].clone();
    let mut packets = vec![[&shred[..], &[1, 2, 3, 4]].concat(), shred, ping(0, &key(9))];
    packets.extend((0..1300).map(|length| (0..length).map(|_| sim.rng.random()).collect()));
    for (packet, from) in packets.iter().map(|it| (it, address(0, 2))) {
        sim.gossip.on_gossip(packet, from, sim.now());
        assert_eq!(sim.gossip.on_repair(packet, from, &sim.chain, sim.now()), None);
    }
    // A validator's ping, from another machine.
    sim.ms += 1000;
    sim.gossip.on_repair(&ping(0, &key(0)), address(5, 2), &sim.chain, sim.now());
    assert!(sim.gossip.outbox().is_empty());
}
