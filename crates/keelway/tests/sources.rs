//! What a node says of the addresses that its fragments come from.

mod support;

use std::net::UdpSocket;

use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Schedule, Shape};
use support::leader;
use support::member::{Node, own_address, until};

#[tokio::test]
async fn the_status_tells_the_first_source_from_the_second_and_leaves_forgers_out() {
    let folder = tempfile::tempdir().unwrap();
    let schedule = Schedule::from_leaders([(100, leader().public())]);
    schedule.write_file(folder.path().join("schedule.json")).unwrap();
    let node = Node::start(folder.path(), "data", own_address(1), 100, "").await;
    let plan = BlockPlan { chain_version: 7, slot: 100, parent_offset: 1, parent_id: [0; 32] };
    let [real, mut forged] = [leader(), Keypair::from_seed([9; 32])].map(|key| {
        BlockEncoder::new(plan)
            .finish(&key, Shape { k: 8, m: 8 }, b"block")
            .next()
            .unwrap()
            .fragments
    });
    forged.extend(real.iter().map(|it| [&it[..200], &[!it[200]], &it[201..]].concat()));
    let senders = [(); 3].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let status = async || node.client.status().await.unwrap();
    for (sender, (packets, counted)) in senders.iter().zip([(&forged, 0), (&real, 16), (&real, 32)])
    {
        packets.iter().for_each(|it| _ = sender.send_to(it, own_address(1)).unwrap());
        let all =
            async || status().await.sources.iter().map(|it| it.first + it.repeats).sum::<u64>();
        until(async || all().await >= counted).await;
    }
    until(async || status().await.blocks == 1).await;

    let (status, [_, best, second]) =
        (status().await, senders.map(|it| it.local_addr().unwrap().to_string()));
    let rows =
        status.sources.iter().map(|it| (&it.address, it.first, it.repeats, it.trailed_us > 0));
    assert_eq!(Vec::from_iter(rows), [(&best, 16, 0, false), (&second, 0, 16, true)]);
    let slot = &status.slots[0];
    assert_eq!((slot.slot, &*slot.ending, slot.data_fragments), (100, "block", 8));
    assert_eq!([&slot.leader, &slot.best_source], [&leader().public().to_string(), &best]);
}
