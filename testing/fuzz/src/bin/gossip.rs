//! All that Solana's validators and an RPC's list can say to a node in gossip, with any view of its log.
#![no_main]

use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Schedule, Shape};
use keelway_gossip::wire::{Contact, MOST_BYTES};
use keelway_gossip::{Gossip, Lacks, is_same_kind};
use keelway_repair::local::Chain;
use keelway_repair::{SlotView, View};
use keelway_rpc::Response;
use keelway_rpc::replies::{self, ClusterNodes, NodeAddresses};
use keelway_sequencer::Lacking;
use keelway_types::Now;

const TIP: u64 = 40;

#[derive(Debug, arbitrary::Arbitrary)]
enum Step<'a> {
    List(&'a [u8]),
    Move {
        gossip: (u32, u16),
        repair: (u32, u16),
    },
    Gossip(&'a [u8], (u32, u16)),
    Repair(&'a [u8], (u32, u16)),
    /// With the nonce of an earlier request. Without bytes, it is a real shred of that request's slot.
    Answer(u8, Option<&'a [u8]>),
    View {
        slot: u8,
        whole: Vec<(u16, u8)>,
        partial: Vec<(u16, Vec<u8>)>,
        is_owed: bool,
    },
    Wait(u16),
}

fn address((ip, port): (u32, u16)) -> SocketAddrV4 {
    SocketAddrV4::new(ip.into(), port)
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let (leader, own) = (Keypair::from_seed([1; 32]), address((0xc612_0001, 8001)));
    let schedule = Schedule::from_leaders((0..64).map(|slot| (slot, leader.public()))).into();
    let chain = Chain { schedule, version: 7 };
    let contact = Contact { gossip: own, tvu: own, shred_version: 7, outset: Duration::ZERO };
    let mut node = Gossip::new(Arc::new(Keypair::from_seed([2; 32])), contact, [0; 32]);
    let listed = |gossip, repair| {
        vec![NodeAddresses {
            key: leader.public(),
            shred_version: 7,
            gossip,
            serve_repair: Some(repair),
        }]
    };
    let (mut now, mut requests) = (Now::default(), Vec::<Vec<u8>>::new());
    node.take_nodes(listed(own, own), now);
    let lacking = Lacking::new(0..64, Default::default(), Default::default());
    let view = View { tip: TIP, polled: 20..64, lacking, ..View::default() };
    let mut lacks = Lacks { view, owed: Vec::new(), in_doubt: Default::default() };

    for step in steps.into_iter().take(32) {
        let mut heard = 0;
        match step {
            Step::List(body) => {
                let response = Response { status: 200, retry_after: None, body: body.into() };
                let nodes = replies::result("", &response).map(ClusterNodes::addresses);
                node.take_nodes(nodes.unwrap_or_default(), now);
            }
            Step::Move { gossip, repair } => {
                node.take_nodes(listed(address(gossip), address(repair)), now)
            }
            Step::Gossip(packet, from) => {
                heard = packet.len();
                node.on_gossip(packet, address(from), now);
            }
            Step::Repair(packet, from) => {
                heard = packet.len();
                node.on_repair(packet, address(from), &chain, now);
            }
            Step::Answer(age, bytes) => {
                let Some(request) = requests.iter().nth_back(age.into()) else { continue };
                let slot = u64::from_le_bytes(request[144..152].try_into().unwrap());
                let plan =
                    BlockPlan { chain_version: 7, slot, parent_offset: 1, parent_id: [0; 32] };
                let mut sets = BlockEncoder::new(plan).finish(&leader, Shape { k: 1, m: 1 }, &[]);
                let shred =
                    bytes.map_or_else(|| sets.next().unwrap().fragments.remove(0), Vec::from);
                let packet = [&shred, &request[140..144]].concat();
                heard = packet.len();
                let taken = node.on_repair(&packet, own, &chain, now);
                assert!(taken.is_none_or(|it| it == shred && it.len() < MOST_BYTES));
                assert!(node.on_repair(&packet, own, &chain, now).is_none());
            }
            Step::View { slot, whole, mut partial, is_owed } => {
                let (slot, mut mine) = (u64::from(slot % 64), SlotView::default());
                let mut end = 0;
                for (skipped, length) in whole.into_iter().take(64) {
                    let start = end + u32::from(skipped);
                    end = start + 1 + u32::from(length) + 1;
                    mine.holding.ranges.push(start..end - 1);
                }
                partial.sort();
                let set =
                    |(index, held): (u16, Vec<u8>)| (index.into(), held.into_iter().collect());
                mine.partial_sets = partial.into_iter().map(set).collect();
                lacks.view.slots.insert(slot, mine);
                lacks.owed = Vec::from_iter(is_owed.then_some(slot));
            }
            Step::Wait(ms) => now.monotonic += Duration::from_millis(ms.into()),
        }
        assert!(node.outbox().drain(..).map(|it| it.bytes.len()).sum::<usize>() <= heard);

        node.repair(&lacks, &chain, now);
        node.tend(&chain, now);
        assert!(
            node.outbox().len() < 300 && node.outbox().iter().all(|it| is_same_kind(own, it.to))
        );
        requests.extend(node.outbox().drain(..).map(|it| it.bytes).filter(|it| it[0] >= 8));
    }
});
