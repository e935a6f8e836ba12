//! What a node with a backlog of many seats asks its partner to list, in virtual time.

mod scripted;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::Positions;
use keelway_peers::{Answer, Holding, Peer, PeerList, Request};
use keelway_repair::{Action, Leaders, Readiness, Repairer, SlotView, View};
use keelway_sequencer::Lacking;
use keelway_signature::PublicKey;
use keelway_types::{SlotLength, SlotSet};

const TIP: u64 = 8000;
/// The partner has these blocks, and the node has none.
const BACKLOG: std::ops::Range<u64> = 1000..4000;
const STEP: Duration = Duration::from_millis(100);
/// The link carries so many blocks in a step.
const BLOCKS_PER_STEP: usize = 20;

struct Unlisted;

impl Leaders for Unlisted {
    fn is_authentic(&self, _: u64, _: &[u8]) -> bool {
        true
    }

    fn leader(&self, _: u64) -> Option<PublicKey> {
        Some(PublicKey([9; 32]))
    }
}

/// Runs a start until the node is ready. Nobody can finish the `stuck` slots. Returns the most times that a block was
/// listed in polls, and in surveys, while over a tenth of the backlog was left.
fn catch_up(stuck: &[u64]) -> [u32; 2] {
    let peer = |n: u8| Peer::new(PublicKey([n; 32]), ([127, 0, 0, 1], 1 + u16::from(n)).into(), 1);
    let list = Arc::new(PeerList::new((0..2).map(peer).collect()).unwrap());
    let mut repairer = Repairer::new(PublicKey([0; 32]), list, 0, Duration::ZERO);
    let mut view = View {
        tip: TIP,
        polled: 0..TIP,
        slots: (0..TIP).map(|slot| (slot, SlotView::default())).collect(),
        slot_length: SlotLength::SHORTEST.with_seats(16).unwrap(),
        fill_limit_bytes: u64::MAX,
        ..View::default()
    };
    for slot in stuck {
        view.slots.get_mut(slot).unwrap().partial_sets = vec![(1, Positions::from_iter(0..1))];
    }
    let block =
        Holding { ranges: std::iter::once(0..1).collect(), id: Some([1; 32]), proof_kinds: 0 };
    let (mut listed, mut held) =
        ([BTreeMap::<u64, u32>::new(), BTreeMap::new()], SlotSet::default());
    let (mut now, mut transfers, mut left) = (Duration::ZERO, Vec::new(), BACKLOG.count());
    while *repairer.readiness() != Readiness::Ready {
        assert!(now < Duration::from_secs(60), "{left} blocks are left");
        view.lacking = Lacking::new(0..TIP, held.clone(), SlotSet::default());
        let mut calls = Vec::new();
        repairer.step(&view, &Unlisted, now, &mut calls);
        let mut list = |kind: usize, slots: &mut dyn Iterator<Item = u64>| {
            let slots =
                Vec::from_iter(slots.filter(|it| BACKLOG.contains(it) && !held.contains(*it)));
            for &slot in slots.iter().filter(|_| left > BACKLOG.count() / 10) {
                *listed[kind].entry(slot).or_default() += 1;
            }
            Vec::from_iter(slots.into_iter().map(|slot| (slot, block.clone())))
        };
        let mut answers = Vec::new();
        for action in calls {
            let Action::Call { call, .. } = action else { continue };
            match scripted::request(&call) {
                Request::Holdings { first_slot, fingerprints, .. } => {
                    let held = list(0, &mut (first_slot..).take(fingerprints.len()));
                    answers.push((call, Answer::List { held, heads: Vec::new(), is_ready: true }));
                }
                Request::Blocks { slots } => {
                    let held = list(1, &mut slots.into_iter().flatten());
                    answers.push((
                        call,
                        Answer::Blocks { held, listed_below: u64::MAX, reaches_from: 0 },
                    ));
                }
                Request::Sets { slot, .. } => transfers.push((call, slot)),
                other => panic!("{other:?}"),
            }
        }
        for (call, slot) in transfers.drain(..BLOCKS_PER_STEP.min(transfers.len())) {
            view.slots.insert(
                slot,
                SlotView { holding: block.clone(), ended: true, ..SlotView::default() },
            );
            held.insert(slot);
            left -= 1;
            answers.push((call, Answer::Fragments(vec!["a fragment".into()])));
        }
        now += STEP;
        for (call, answer) in answers {
            let reply = scripted::reply(&call, answer, &Unlisted);
            repairer.on_reply(PublicKey([1; 32]), reply, &Unlisted, now, &mut Vec::new());
        }
    }
    assert_eq!(left, 0);
    listed.map(|times| times.into_values().max().unwrap_or(0))
}

/// Bug 12402.
#[test]
fn a_survey_lists_no_block_that_a_poll_has_offered() {
    assert_eq!(catch_up(&[])[1], 0);
}

/// Bug 10306.
#[test]
fn polls_list_a_backlog_once_even_between_stalled_slots() {
    assert_eq!([catch_up(&[])[0], catch_up(&[500, TIP - 300])[0]], [1, 1]);
}
