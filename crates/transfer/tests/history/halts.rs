//! Links across a halt, whose offset stands for an earlier slot. Bug 12007.

use keelway_transfer::history::{FarParent, find_far_parent};
use keelway_types::Seats;

use crate::rig::{Blocks, Cluster, Peer, chain, given, missing, name, part};

const LAST: u64 = 9_000;
const ID: [u8; 32] = [77; 32];

/// The block of `LAST` alone has `ID`. The blocks of `resumed` and the next slot both build on it.
fn halted(resumed: u64) -> Blocks {
    let mut blocks = chain((1..LAST).chain(resumed + 1..resumed + 100));
    blocks.insert((LAST, ID), name(LAST - 1, 0));
    blocks.extend([resumed, resumed + 1].map(|slot| (name(slot, 0), (slot - 65_535, ID))));
    blocks
}

#[tokio::test]
async fn a_halt_of_any_length_is_no_gap() {
    for resumed in [LAST + 65_535, LAST + 65_536, 100_000, 1 << 40] {
        let blocks = halted(resumed);
        let alone = Cluster::new(blocks.clone(), []);
        let wiped = Cluster::new(Blocks::new(), [Peer::Dead, Peer::Holds(blocks.clone())]);
        for slots in [LAST - 5..resumed + 5, LAST + 1..resumed + 5, LAST - 5..resumed - 5] {
            for cluster in [&alone, &wiped] {
                assert_eq!(cluster.history(slots.clone()).await, given(&blocks, slots.clone()));
            }
        }
    }
}

#[tokio::test]
async fn a_halt_is_no_gap_in_the_seats_that_go_on_after_the_first() {
    let blocks = halted(100_000);
    let mut cluster = Cluster::new(blocks.clone(), []);
    cluster.seats = Seats::ONE.then(0, 4);
    assert_eq!(cluster.history(LAST - 5..100_020).await, given(&blocks, LAST - 5..100_020));
}

#[tokio::test]
async fn a_lost_block_before_a_halt_is_a_gap_whatever_a_peer_lists() {
    let mut blocks = halted(100_000);
    blocks.remove(&(LAST, ID));
    let liar = Peer::Baits([((5, ID), name(4, 0))].into());
    let cluster = Cluster::new(blocks.clone(), [Peer::Holds(blocks), liar]);
    assert_eq!(cluster.history(LAST..LAST + 10).await, [missing(LAST..LAST + 10, None)]);
}

#[tokio::test]
async fn the_search_reaches_under_a_fork_and_says_when_it_has_given_up() {
    let mut blocks = halted(100_000);
    blocks.extend(chain(LAST + 1..LAST + 1_000));
    let find = async |blocks: Blocks, id| {
        find_far_parent(&&Cluster::new(Blocks::new(), [Peer::Holds(blocks)]), (40_000, id)).await
    };
    assert_eq!(find(blocks.clone(), ID).await, Ok(FarParent::Found((LAST, ID), LAST)));
    assert_eq!(find(part(&blocks, 0..100), ID).await, Ok(FarParent::Unfound(0)));
    assert_eq!(find(part(&blocks, 50_000..u64::MAX), ID).await, Ok(FarParent::BeforeAllLogs));
    let beside_silence = Cluster::new(Blocks::new(), [Peer::Holds(Blocks::new()), Peer::Mute]);
    assert_eq!(find_far_parent(&&beside_silence, (40_000, ID)).await, Ok(FarParent::Unfound(1)));
    assert_eq!(find(blocks, [78; 32]).await, Ok(FarParent::Unfound(1)));
}

#[tokio::test]
async fn a_parent_that_cannot_be_checked_is_where_most_of_its_possible_holders_list_it() {
    let (holder, liar) =
        (Peer::Holds(halted(100_000)), Peer::Baits([((5, ID), name(4, 0))].into()));
    for (peers, expected) in [
        (vec![holder.clone(), Peer::Holds(Blocks::new())], FarParent::Unscheduled(LAST)),
        (vec![liar.clone(), holder.clone(), holder], FarParent::Unscheduled(LAST)),
        (vec![liar, Peer::Mute], FarParent::Unfound(2)),
    ] {
        let mut cluster = Cluster::new(Blocks::new(), peers);
        cluster.scheduled_from = 50_000;
        assert_eq!(find_far_parent(&&cluster, (40_000, ID)).await, Ok(expected));
    }
}
