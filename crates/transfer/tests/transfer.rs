//! Transfers against scripted peers, in virtual time.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures_util::future::join_all;
use keelway_fragment::Root;
use keelway_signature::PublicKey;
use keelway_transfer::{
    Ask, Gain, Limit, MOST_BACKGROUND_BLOCKS, Outcome, Plan, Route, Scope, Transfers,
};
use tokio::time::{Instant, sleep, sleep_until};

const SET_INDICES: u32 = 64;

fn secs(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

#[derive(Clone, Copy)]
enum Peer {
    /// Its link carries this many bytes a second. They show up one TLS record at a time.
    Sends(f64),
    /// Gives one set of 200 bytes every 1.5 s.
    Trickles,
    /// Lets its first answer stand still, and then says that it has nothing.
    Baits,
    Dead,
}

struct Node {
    transfers: Transfers,
    peers: Vec<Peer>,
    started: Instant,
    /// The number of each peer that was asked, in order.
    asked: RefCell<Vec<u8>>,
}

/// A block whose roots count down to its start.
struct Block<'a> {
    node: &'a Node,
    sets_left: Cell<u8>,
}

impl Route for Block<'_> {
    fn now(&self) -> Duration {
        self.node.started.elapsed()
    }

    async fn sleep_until(&self, time: Duration) {
        sleep_until(self.node.started + time).await;
    }

    fn wanted(&self) -> Option<Root> {
        (self.sets_left.get() > 0).then(|| [self.sets_left.get(); 32])
    }

    async fn ask(&self, Ask { peer, root, indices, patience }: Ask) -> Outcome {
        self.node.asked.borrow_mut().push(peer.0[0]);
        let (sets, set_bytes, time) = match self.node.peers[usize::from(peer.0[0])] {
            Peer::Sends(rate) if secs(16_384.0 / rate) > patience => {
                sleep(patience).await;
                return Outcome::Stalled;
            }
            Peer::Sends(rate) => {
                let sets = root[0].min(indices.div_ceil(SET_INDICES) as u8);
                (sets, 64_000, f64::from(sets) * 64_000.0 / rate)
            }
            Peer::Baits if self.node.asked.borrow().len() == 1 => {
                sleep(patience).await;
                return Outcome::Stalled;
            }
            Peer::Baits => (0, 0, 0.0),
            Peer::Trickles => (1, 200, 1.5),
            Peer::Dead => {
                sleep(secs(2.0)).await;
                return Outcome::Interrupted;
            }
        };
        sleep(secs(time)).await;
        let added = self.sets_left.get().saturating_sub(root[0] - sets);
        self.sets_left.set(self.sets_left.get() - added);
        Outcome::Gain(Gain {
            proven: u32::from(sets) * SET_INDICES,
            added: u32::from(added) * SET_INDICES,
            added_bytes: u64::from(added) * set_bytes,
        })
    }
}

impl Node {
    fn new(peers: &[Peer]) -> Self {
        let (transfers, asked) = Default::default();
        Self { transfers, peers: peers.to_vec(), started: Instant::now(), asked }
    }

    /// Whether the block came, and after how many seconds the transfer ended.
    async fn fetch(&self, sets: u8, holders: &[u8], limit: Limit) -> (bool, f64) {
        let (block, began) = (Block { node: self, sets_left: sets.into() }, Instant::now());
        let scope = Scope::Holders(holders.iter().map(|&it| PublicKey([it; 32])).collect());
        self.transfers.run(&block, Plan { scope, limit }, Vec::new).await;
        (block.wanted().is_none(), began.elapsed().as_secs_f64())
    }
}

#[tokio::test(start_paused = true)]
async fn the_only_holder_may_be_on_a_link_of_64_kbit() {
    for limit in [Limit::Background, Limit::Needed, Limit::Listed] {
        let (came, took) = Node::new(&[Peer::Sends(8000.0)]).fetch(200, &[0], limit).await;
        assert!(came && took < 1601.0, "{limit:?}: {took} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_block_comes_while_twenty_nodes_share_such_a_link() {
    assert!(Node::new(&[Peer::Sends(400.0)]).fetch(3, &[0], Limit::Background).await.0);
}

#[tokio::test(start_paused = true)]
async fn a_second_holder_is_asked_while_a_slow_one_goes_on() {
    for slow in [Peer::Sends(8000.0), Peer::Trickles, Peer::Dead] {
        let node = Node::new(&[slow, Peer::Sends(1e8)]);
        let (came, took) = node.fetch(200, &[0, 1], Limit::Background).await;
        assert!(came && took < 0.5, "{took} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_holder_delays_only_the_first_block() {
    let node = Node::new(&[Peer::Dead, Peer::Sends(1e8)]);
    for _ in 0..20 {
        assert!(node.fetch(4, &[0, 1], Limit::Background).await.0);
    }
    assert_eq!(node.asked.borrow().iter().filter(|&&peer| peer == 0).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn blocks_that_move_side_by_side_spread_over_their_holders() {
    let node = Node::new(&[Peer::Sends(1e6); 4]);
    join_all((0..8).map(|_| node.fetch(1, &[0, 1, 2, 3], Limit::Background))).await;
    assert_eq!(*node.asked.borrow(), [0, 1, 2, 3, 0, 1, 2, 3]);
}

/// History asks such a peer for no further parents.
#[tokio::test(start_paused = true)]
async fn a_peer_that_stalls_and_then_has_nothing_is_reported() {
    let (node, baiter) = (Node::new(&[Peer::Baits]), PublicKey([0; 32]));
    let block = Block { node: &node, sets_left: 1.into() };
    let plan = Plan { scope: Scope::Everyone, limit: Limit::Needed };
    assert_eq!(node.transfers.run(&block, plan, || vec![baiter]).await.stalled, [baiter]);
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_never_answers_is_reported_however_patient_the_node_has_become() {
    let (node, mute) = (Node::new(&[Peer::Sends(1.0)]), PublicKey([0; 32]));
    for _ in 0..3 {
        let block = Block { node: &node, sets_left: 1.into() };
        let plan = Plan { scope: Scope::Everyone, limit: Limit::Needed };
        assert_eq!(node.transfers.run(&block, plan, || vec![mute]).await.stalled, [mute]);
        node.fetch(1, &[0], Limit::Background).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_trickle_holds_history_up_for_five_seconds() {
    for limit in [Limit::Listed, Limit::Within(secs(5.0))] {
        let (came, took) = Node::new(&[Peer::Trickles]).fetch(200, &[0], limit).await;
        assert!(!came && (5.0..5.5).contains(&took), "{limit:?}: {took} s");
    }
}

#[tokio::test(start_paused = true)]
async fn trickling_peers_make_way_for_a_slow_honest_one() {
    let node = Node::new(&[Peer::Sends(8000.0), Peer::Trickles]);
    let holders = [&[0]].into_iter().chain([&[1]; MOST_BACKGROUND_BLOCKS]);
    let ends = join_all(holders.map(|holder| node.fetch(20, holder, Limit::Background))).await;
    assert!(ends[0].0);
    assert_eq!(ends.iter().filter(|(came, _)| !came).count(), 1);
}
