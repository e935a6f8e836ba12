//! Transfers against scripted peers, in virtual time.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures_util::future::join_all;
use keelway_fragment::Root;
use keelway_signature::PublicKey;
use keelway_transfer::links::timeout_awake;
use keelway_transfer::{
    Ask, Gain, Limit, MOST_BACKGROUND_BLOCKS, Outcome, Plan, Report, Route, Scope, Transfers,
};
use tokio::time::{Instant, advance, sleep, sleep_until};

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
    /// Gives one set every 5 s, to the requests in the order in which they came.
    Queues,
    /// Its junk keeps coming for 36 s.
    Babbles,
    /// Hangs up on the first request after 2 s, and then gives a set at once for each.
    HangsUp,
    /// Its handshake takes so many seconds. Then it gives a set, or has none.
    Shakes(f64, u8),
    /// Gives one set, after so many seconds in its queue.
    Answers(f64),
    Dead,
    /// The node has no descriptor to call it with.
    Uncallable,
}

struct Node {
    transfers: Transfers,
    peers: Vec<Peer>,
    started: Instant,
    /// The number of each peer that was asked, in order.
    asked: RefCell<Vec<u8>>,
    /// When a peer that queues is through with its answers.
    free_at: Cell<Duration>,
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
            Peer::Queues => {
                self.node.free_at.set(self.node.free_at.get().max(self.now()) + secs(5.0));
                (1, 40_000, (self.node.free_at.get() - self.now()).as_secs_f64())
            }
            Peer::Babbles => {
                sleep(secs(36.0)).await;
                return Outcome::Refused;
            }
            Peer::Shakes(time, _) if secs(time) > patience / 2 => {
                sleep(patience / 2).await;
                return Outcome::Busy;
            }
            Peer::Shakes(time, sets) => (sets, 64_000, time),
            Peer::Answers(time) if secs(time) > patience => {
                sleep(patience).await;
                return Outcome::Stalled;
            }
            Peer::Answers(time) => (1, 64_000, time),
            Peer::Uncallable => return Outcome::Unsent,
            Peer::HangsUp if self.node.asked.borrow().len() > 1 => (1, 64_000, 0.0),
            Peer::Dead | Peer::HangsUp => {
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
        let (transfers, asked, free_at) = Default::default();
        Self { transfers, peers: peers.to_vec(), started: Instant::now(), asked, free_at }
    }

    /// Asks all peers in their order. Returns whether the block came.
    async fn search(&self, sets: u8) -> (bool, Report) {
        let block = Block { node: self, sets_left: sets.into() };
        let everyone = || (0..self.peers.len()).map(|it| PublicKey([it as u8; 32])).collect();
        let plan = Plan { scope: Scope::Everyone, limit: Limit::Needed };
        let report = self.transfers.run(&block, plan, everyone).await;
        (block.wanted().is_none(), report)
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

#[tokio::test(start_paused = true)]
async fn time_in_the_queue_behind_other_transfers_does_not_count() {
    let node = Node::new(&[Peer::Queues]);
    let ends = join_all((0..8).map(|_| node.fetch(3, &[0], Limit::Listed))).await;
    assert!(ends.iter().all(|(came, _)| *came), "{ends:?}");
}

#[tokio::test(start_paused = true)]
async fn liars_that_keep_answering_take_no_place_from_the_holder() {
    for holder in [0, 8, 24] {
        let mut peers = [Peer::Babbles; 25];
        peers[holder] = Peer::Sends(1e5);
        assert!(Node::new(&peers).search(20).await.0, "the holder is peer {holder}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_goes_on_until_every_peer_was_asked() {
    let mut peers = [Peer::Babbles; 250];
    peers[249] = Peer::Sends(1e8);
    assert!(Node::new(&peers).search(1).await.0);
}

#[tokio::test(start_paused = true)]
async fn a_busy_holder_gets_longer_for_each_handshake_however_many_others_are_busy() {
    for members in [1, 250] {
        let mut peers = vec![Peer::Shakes(1e6, 0); members];
        peers[members - 1] = Peer::Shakes(7.0, 1);
        assert!(Node::new(&peers).search(1).await.0, "{members} members");
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_asks_few_at_a_time_while_most_answers_are_slow_but_not_for_a_slow_third() {
    let [slow, quick] = [1.5, 0.3].map(|time| Peer::Shakes(time, 0));
    let at_once = async |peers: [Peer; 3]| {
        let node = Node::new(&peers.repeat(80));
        node.search(1).await;
        let busy = peers.map(|peer| if let Peer::Shakes(time, _) = peer { time } else { 0.0 });
        80.0 * busy.iter().sum::<f64>() / node.started.elapsed().as_secs_f64()
    };
    assert!(at_once([slow; 3]).await <= 8.0);
    assert!(at_once([slow, quick, quick]).await > 20.0);
}

#[tokio::test(start_paused = true)]
async fn a_slow_holders_sets_do_not_each_have_the_whole_cluster_called_again() {
    let mut peers = [Peer::Shakes(0.01, 0); 100];
    peers[99] = Peer::Shakes(1.5, 1);
    let node = Node::new(&peers);
    assert!(node.search(8).await.0);
    assert_eq!(node.asked.borrow().len(), 99 + 8);
}

#[tokio::test(start_paused = true)]
async fn a_busy_peer_gets_longer_while_the_cluster_is_overloaded_but_not_for_ever() {
    for (others, seconds) in [(0.1, 20.0..25.0), (1.0, 100.0..130.0)] {
        let mut peers = [Peer::Shakes(others, 0); 25];
        peers[24] = Peer::Shakes(1e6, 0);
        let node = Node::new(&peers);
        assert!(!node.search(1).await.1.is_unfinished);
        let took = node.started.elapsed().as_secs_f64();
        assert!(seconds.contains(&took), "{took} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lister_with_a_queue_of_half_a_minute_gives_its_block_and_a_mute_one_is_given_up() {
    let queued = Node::new(&[Peer::Answers(30.0)]).fetch(1, &[0], Limit::Listed).await;
    let mute = Node::new(&[Peer::Answers(1e6)]).fetch(1, &[0], Limit::Listed).await;
    assert!(queued.0 && !mute.0 && mute.1 < 90.0, "{queued:?} {mute:?}");
}

#[tokio::test(start_paused = true)]
async fn a_busy_peer_that_answers_in_the_end_is_not_blamed_for_a_dead_ones_time() {
    let (_, report) = Node::new(&[Peer::Shakes(3.0, 0), Peer::Dead]).search(1).await;
    assert!(report.answered_after.into_iter().eq([(PublicKey([0; 32]), secs(2.5))]));
}

#[tokio::test(start_paused = true)]
async fn a_search_that_could_not_ask_a_peer_says_so() {
    assert!(Node::new(&[Peer::Baits, Peer::Uncallable]).search(1).await.1.is_unfinished);
    let (_, report) = Node::new(&[Peer::Baits, Peer::Dead]).search(1).await;
    assert!(report.is_answered && !report.is_unfinished);
    assert!(!Node::new(&[Peer::Dead]).search(1).await.1.is_answered);
}

#[tokio::test(start_paused = true)]
async fn a_pause_of_the_node_ends_no_transfer() {
    let node = Node::new(&[Peer::HangsUp]);
    let pause = async {
        sleep(secs(1.0)).await;
        advance(secs(600.0)).await;
    };
    assert!(tokio::join!(node.fetch(3, &[0], Limit::Listed), pause).0.0);
}

#[tokio::test(start_paused = true)]
async fn a_pause_of_the_node_runs_out_no_peers_time() {
    let (answer, answered) = tokio::sync::oneshot::channel();
    let pause = async {
        advance(secs(600.0)).await;
        sleep(secs(1.0)).await;
        _ = answer.send(());
    };
    assert!(tokio::join!(timeout_awake(secs(2.0), answered), pause).0.is_ok());
    let began = Instant::now();
    assert!(timeout_awake(secs(2.0), std::future::pending::<()>()).await.is_err());
    assert_eq!(began.elapsed(), secs(2.0));
}

#[tokio::test(start_paused = true)]
async fn a_report_tells_how_long_the_node_was_paused() {
    let node = Node::new(&[Peer::Baits]);
    let (_, (_, report)) = tokio::join!(
        async {
            sleep(secs(1.0)).await;
            advance(secs(60.0)).await;
        },
        node.search(1)
    );
    assert!((secs(59.0)..=secs(60.0)).contains(&report.paused), "{:?}", report.paused);
}
