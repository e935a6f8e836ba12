//! What a repairer asks of one peer, step by step.

use std::sync::Arc;
use std::time::Duration;

use keelway_peers::repair::{Action, Leaders, Repairer, SlotView, View};
use keelway_peers::{Answer, Call, Holding, Peer, PeerList, Proof, Reply, Request};
use keelway_signature::PublicKey;

const PEER: PublicKey = PublicKey([1; 32]);

struct Unlisted;

impl Leaders for Unlisted {
    fn leader(&self, _: u64) -> Option<PublicKey> {
        Some(PublicKey([9; 32]))
    }

    fn shows_conflict(&self, _: u64, _: &Proof) -> bool {
        false
    }
}

/// Steps once, and answers each call: the peer offers slots 0 and 1. Returns the slots asked for.
fn step(repairer: &mut Repairer, view: &View, now: Duration) -> Vec<u64> {
    let (mut actions, mut asked) = (Vec::new(), Vec::new());
    repairer.step(view, &Unlisted, now, &mut actions);
    for action in actions {
        let Action::Call { call: Call { id, request }, .. } = action else { continue };
        let answer = if let Request::Sets { slot, .. } = request {
            asked.push(slot);
            Answer::Fragments(vec!["a fragment".into()])
        } else {
            let held = Holding { ranges: std::iter::once(0..32).collect(), ..Holding::default() };
            Answer::Holdings(vec![(0, held.clone()), (1, held)])
        };
        repairer.on_reply(PEER, Reply { id, answer }, &Unlisted, now, &mut Vec::new());
    }
    asked
}

#[test]
fn a_slot_that_fills_its_share_of_the_logs_queue_holds_back_only_its_own_repair() {
    let peer = |n: u8| Peer::new(PublicKey([n; 32]), ([127, 0, 0, 1], 1 + u16::from(n)).into(), 1);
    let list = Arc::new(PeerList::new(vec![peer(0), peer(1)]).unwrap());
    let mut repairer = Repairer::new(PublicKey([0; 32]), list, 0, Duration::ZERO);
    let slots = (0..2).map(|slot| (slot, SlotView::default())).collect();
    let mut view = View { tip: 9, polled: 0..2, slots, full_slots: vec![0], ..View::default() };
    step(&mut repairer, &view, Duration::ZERO);
    assert_eq!(step(&mut repairer, &view, Duration::ZERO), [1]);

    view.full_slots = vec![1];
    assert_eq!(step(&mut repairer, &view, Duration::from_secs(5)), [0]);
    assert_eq!(repairer.counters().fruitless_partners, 0, "its answer only waits for room");
    view.full_slots.clear();
    step(&mut repairer, &view, Duration::from_secs(8));
    assert_eq!(repairer.counters().fruitless_partners, 1);
}
