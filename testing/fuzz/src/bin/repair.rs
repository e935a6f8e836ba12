//! A member's repair and its server, against peers that answer and ask anything.
#![no_main]

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arbitrary::Arbitrary;
use keelway_fragment::{Keypair, PublicKey};
use keelway_fuzz::{AnySet, CHAIN, Flips, SCHEDULE, feed, image_of, start, written_disk};
use keelway_log::{SimDisk, Snapshot};
use keelway_peers::{Answer, Call, Holding, Message, Peer, PeerList, Reply, Request};
use keelway_repair::local::{Chain, LocalLog};
use keelway_repair::serve::answer;
use keelway_repair::{Action, Repairer, View};
use keelway_stream::archive::Archive;
use keelway_types::{Event, Now, Record, Window};

const LOG_BYTES: u64 = 1 << 20;

static WRITTEN: LazyLock<Snapshot> = LazyLock::new(|| written_disk().snapshot());
static LIST: LazyLock<Arc<PeerList>> = LazyLock::new(|| {
    let key = |number: u8| Keypair::from_seed([number; 32]).public();
    let peer = |number| Peer::new(key(number), ([127, 0, 0, 1], number.into()).into(), 1);
    Arc::new(PeerList::new((1..=4).map(peer).collect()).unwrap())
});

/// Near the log's own slots, or at the end of the range.
#[derive(Arbitrary, Clone, Copy, Debug)]
struct Slot(i8);

impl From<Slot> for u64 {
    fn from(slot: Slot) -> Self {
        if slot.0 < 100 { i64::from(slot.0 % 8) as u64 } else { slot.0 as u64 * 2 }
    }
}

#[derive(Arbitrary, Debug)]
struct Offer(Slot, Vec<Range<u16>>, Option<u8>, u8);

#[derive(Arbitrary, Debug)]
enum Step {
    Wait(u8),
    MoveTip(u8),
    /// Each of these answers the oldest open call.
    Fail,
    CatchingUp,
    Holdings(Vec<Offer>),
    Blocks(Vec<Offer>, Slot, Slot),
    Fragments(Option<AnySet>),
    Images(Vec<(AnySet, Flips)>),
    /// Each of these is a peer's call.
    Poll(Slot, Vec<u32>),
    Survey(Vec<(Slot, Slot)>),
    AskForSets(Slot, Range<u32>),
    AskForChain(Slot, u32),
    AskForImages(Slot, Range<u32>),
    AskForFarLinks(Slot),
}

fn holdings(offers: Vec<Offer>) -> Vec<(u64, Holding)> {
    let holding = |Offer(slot, ranges, id, proof_kinds)| {
        let ranges = ranges.into_iter().map(|it: Range<u16>| it.start.into()..it.end.into());
        (slot.into(), Holding { ranges: ranges.collect(), id: id.map(|it| [it; 32]), proof_kinds })
    };
    offers.into_iter().map(holding).collect()
}

fn serve(request: Request, log: &LocalLog) -> Option<Answer> {
    let call = Call { id: 1, request };
    if call.is_valid() {
        let reply = Reply { id: 1, answer: answer(&call.request, log) };
        assert!(reply.is_valid() && reply.encode().len() <= Reply::MAX_BYTES);
    }
    None
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let disk = SimDisk::new(2);
    disk.rollback(&WRITTEN);
    let mut pipeline = start(&disk, LOG_BYTES).unwrap();
    let log = LocalLog::new(Archive::new(pipeline.books.log().reader()));
    let chain = Chain { schedule: SCHEDULE.clone(), version: CHAIN };
    let (mut now, mut window) = (Now::default(), Window::around(4));
    let mut repairer = Repairer::new(LIST.peers()[0].identity, LIST.clone(), 1, now.monotonic);
    let mut passed = 0;
    let (mut open, mut actions) = (VecDeque::<(PublicKey, Call)>::new(), Vec::new());
    for step in [Step::Wait(0)].into_iter().chain(steps).take(96) {
        let answer = match step {
            Step::Wait(time) => {
                now.monotonic += Duration::from_millis(u64::from(time).pow(2));
                None
            }
            Step::MoveTip(tip) => {
                window = Window::around(tip.into());
                passed = passed.max(window.gap_below);
                pipeline.books.tick(window, now);
                None
            }
            Step::Fail => {
                let Some((peer, _)) = open.pop_front() else { continue };
                repairer.on_failure(peer, "refused", now.monotonic, &mut actions);
                None
            }
            Step::CatchingUp => Some(Answer::CatchingUp),
            Step::Holdings(offers) => Some(Answer::Holdings(holdings(offers))),
            Step::Blocks(offers, listed_below, reaches_from) => Some(Answer::Blocks {
                held: holdings(offers),
                listed_below: listed_below.into(),
                reaches_from: reaches_from.into(),
            }),
            Step::Fragments(set) => {
                let fragments = set.into_iter().flat_map(|set| set.sign(&[]).fragments);
                Some(Answer::Fragments(fragments.map(Into::into).collect()))
            }
            Step::Images(sets) => {
                let (mut signed, mut images) = (Vec::new(), Vec::new());
                for (set, flips) in sets.iter().take(4) {
                    let set = set.sign(&signed);
                    images.extend(image_of(&set, flips).map(Into::into));
                    signed.push(set);
                }
                Some(Answer::Chain(images))
            }
            Step::AskForImages(slot, indices) => {
                serve(Request::Images { slot: slot.into(), indices }, &log)
            }
            Step::AskForFarLinks(slot) => {
                serve(Request::FarLinks { first_slot: slot.into() }, &log)
            }
            Step::Poll(first, fingerprints) => {
                serve(Request::Holdings { first_slot: first.into(), salt: 0, fingerprints }, &log)
            }
            Step::Survey(slots) => {
                let slots = slots.into_iter().map(|(start, end)| start.into()..end.into());
                serve(Request::Blocks { slots: slots.collect() }, &log)
            }
            Step::AskForSets(slot, indices) => {
                serve(Request::Sets { slot: slot.into(), indices, held: Vec::new() }, &log)
            }
            Step::AskForChain(slot, indices) => {
                serve(Request::Chain { slot: slot.into(), root: [0; 32], indices }, &log)
            }
        };
        if let Some(answer) = answer
            && let Some((peer, Call { id, request })) = open.pop_front()
            && let Some(reply) = Some(Reply { id, answer }).filter(Reply::is_valid)
        {
            repairer.on_reply(
                peer,
                reply.check(&request, &chain),
                &chain,
                now.monotonic,
                &mut actions,
            );
        }

        for logged in pipeline.books.commit(now).unwrap() {
            if let Record::Event { event: Event::Gap { end, .. }, .. } = logged.record {
                assert!(end <= passed, "a peer caused a gap in the window");
            }
        }
        let mut view = View::of(pipeline.books.sequencer(), window, &SCHEDULE, LOG_BYTES);
        log.refresh();
        log.complete(&mut view);
        assert!(repairer.step(&view, &chain, now.monotonic, &mut actions) > now.monotonic);
        for action in actions.drain(..) {
            match action {
                Action::Call { peer, call } => {
                    assert!(call.is_valid());
                    open.push_back((peer, call));
                }
                Action::HangUp(peer) => open.retain(|(other, _)| *other != peer),
                Action::Ingest(fragments) => {
                    feed(
                        &mut pipeline,
                        &fragments.into_iter().map(Vec::from).collect::<Vec<_>>(),
                        now,
                    );
                }
                Action::FetchLate(block) => {
                    assert!(view.lacking.contains(block.slot));
                    assert_eq!(SCHEDULE.leader(block.slot), Some(&block.leader));
                }
                Action::IngestSets(sets) => {
                    pipeline.shared.owner().take_whole(sets, window, now);
                    pipeline.tick(now);
                }
                Action::LateProof(..)
                | Action::Compare { .. }
                | Action::CancelLate(_)
                | Action::RelayProofs { .. } => {}
            }
        }
    }
});
