//! The server and the Rust client, over a real socket.

#[path = "server/remote.rs"]
mod remote;
#[path = "../../stream/tests/subscription/rig.rs"]
mod rig;

use std::{
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::{Arc, Barrier, Mutex},
    thread::JoinHandle,
    time::Duration,
};

use bytes::Bytes;
use keelway_api::{
    Backend, Feed, FetchedBlock, MOST_CALLS, MOST_CONNECTIONS, MOST_SUBSCRIBERS, NodeStatus,
    Refusal, Server, Start, WaitingBlock, proto,
};
use keelway_client::{Client, Error, Events};
use keelway_log::{Options, SimDisk};
use rig::*;
use tokio::sync::{mpsc, oneshot};
use tonic_health::pb::{
    HealthCheckRequest, health_check_response::ServingStatus, health_client::HealthClient,
};
use tonic_reflection::pb::v1 as reflection;

const BIG_SLOT: u64 = 77;
const UNREADABLE_SLOT: u64 = 78;
const FREEZING_SLOT: u64 = 79;
const PATIENCE: Duration = Duration::from_secs(20);

struct Freeze(Barrier);

impl Default for Freeze {
    fn default() -> Self {
        Self(Barrier::new(2))
    }
}

#[derive(Default)]
struct FakeHost {
    submitted: Mutex<Vec<Bytes>>,
    /// `produce` waits for it.
    disk: tokio::sync::Mutex<()>,
    /// `set_tip` meets the test here twice if it is given [`FREEZING_SLOT`].
    freeze: Freeze,
    is_cut_off: Mutex<bool>,
    status_calls: tokio::sync::watch::Sender<u32>,
}

fn big_block() -> FetchedBlock {
    let pieces = vec![vec![1; 9 << 20].into(), Bytes::new(), vec![2; 5].into()];
    let block = proto::Block {
        slot: BIG_SLOT,
        parent_slot: 70,
        bytes: (9 << 20) + 5,
        ..proto::Block::default()
    };
    FetchedBlock { block, batch_ends: vec![3, 8], sets: Vec::new(), conflict: None, pieces }
}

impl Backend for FakeHost {
    fn status(&self) -> NodeStatus {
        self.status_calls.send_modify(|calls| *calls += 1);
        NodeStatus { recoveries: 3, ready: self.is_ready(), ..NodeStatus::default() }
    }

    fn is_ready(&self) -> bool {
        !*self.is_cut_off.lock().unwrap()
    }

    fn history(
        &self,
        _: proto::HistoryRequest,
        _: keelway_api::Turn,
    ) -> Result<keelway_api::WaitingHistory, Refusal> {
        Err(Refusal::Stopping)
    }

    async fn fetch_block(
        &self,
        slot: u64,
        _: [u8; 32],
        _: keelway_api::Turn,
    ) -> Result<WaitingBlock, Refusal> {
        let failure = match slot {
            BIG_SLOT => None,
            UNREADABLE_SLOT => Some(Err(Refusal::Busy("can't read it back".into()))),
            _ => return Err(Refusal::NotFound("no such block".into())),
        };
        let FetchedBlock { block, batch_ends, sets, conflict, mut pieces } = big_block();
        let last = pieces.pop().map(Ok);
        let pieces = Box::pin(futures_util::stream::iter(
            pieces.into_iter().map(Ok).chain(failure.or(last)),
        ));
        Ok(WaitingBlock { block, batch_ends, sets, conflict, pieces })
    }

    async fn may_lead(&self, _: proto::MayLeadRequest) -> Result<proto::MayLeadReply, Refusal> {
        Err(Refusal::Stopping)
    }

    /// It holds what the largest block needs. It answers with the count of bytes, in place of an id.
    async fn produce(
        &self,
        mut requests: futures_util::stream::BoxStream<
            'static,
            Result<proto::ProduceRequest, Refusal>,
        >,
        reply: impl Fn(proto::ProduceReply) + Send + Sync,
        mut hold: impl FnMut(usize) -> Result<(), Refusal> + Send,
    ) -> Result<(), Refusal> {
        hold(7 << 20)?;
        drop(self.disk.lock().await);
        let mut bytes = 0;
        while let Some(request) = futures_util::StreamExt::next(&mut requests).await {
            bytes += request?.data.len();
        }
        reply(proto::ProduceReply { id: bytes.to_string().into(), ..Default::default() });
        Ok(())
    }

    async fn submit_fragments(&self, fragments: Vec<Bytes>) -> Result<(), Refusal> {
        if fragments.iter().any(Bytes::is_empty) {
            return Err(Refusal::Invalid("a fragment is empty".into()));
        }
        self.submitted.lock().unwrap().extend(fragments);
        Ok(())
    }

    fn set_tip(&self, slot: Option<u64>) -> Result<proto::Window, Refusal> {
        if slot == Some(FREEZING_SLOT) {
            self.freeze.0.wait();
            self.freeze.0.wait();
        }
        Ok(proto::Window { tip: slot.unwrap_or(1), ..proto::Window::default() })
    }

    async fn set_root(&self, root: Option<u64>) -> Result<proto::Window, Refusal> {
        Ok(proto::Window { root, ..proto::Window::default() })
    }

    async fn set_identity(&self, _: [u8; 32], _: bool) -> Result<proto::MemberStatus, Refusal> {
        Err(Refusal::Stopping)
    }

    async fn set_epoch(&self, _: proto::SetEpochRequest) -> Result<proto::ScheduleStatus, Refusal> {
        Err(Refusal::Stopping)
    }

    async fn reload(&self) -> Result<proto::ReloadReply, Refusal> {
        Err(Refusal::Invalid("épocha.json: not a schedule".into()))
    }
}

/// A server on its own thread. Dropping it breaks every connection, as a kill does.
struct Running {
    feed: Feed,
    host: Arc<FakeHost>,
    stop: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Running {
    fn unready(socket: &Path, node: &TestNode) -> Self {
        let (server, feed, host) =
            (Server::bind(socket).unwrap(), Feed::new(node.log()), Arc::<FakeHost>::default());
        let (kill, killed) = oneshot::channel();
        let serving = server.serve(host.clone(), feed.clone());
        let thread = std::thread::spawn(|| {
            let runtime =
                tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(async {
                tokio::select! { served = serving => served.unwrap(), _ = killed => {} }
            })
        });
        Self { feed, host, stop: Some((kill, thread)) }
    }

    fn ready(socket: &Path, node: &TestNode) -> Self {
        let running = Self::unready(socket, node);
        running.feed.set_readiness(Ok(()));
        running
    }

    /// Runs `work` while the server's thread is stuck in a call.
    async fn while_frozen<T>(&self, client: &Client, work: impl Future<Output = T>) -> T {
        let (client, host) = (client.clone(), self.host.clone());
        let call = tokio::spawn(async move { client.set_tip(Some(FREEZING_SLOT)).await });
        tokio::task::spawn_blocking(move || host.freeze.0.wait()).await.unwrap();
        let outcome = tokio::time::timeout(PATIENCE, work).await;
        self.host.freeze.0.wait();
        call.await.unwrap().unwrap();
        outcome.expect("it needs no help from the server's thread")
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        if let Some((kill, thread)) = self.stop.take() {
            drop(kill);
            thread.join().unwrap();
        }
    }
}

fn socket() -> (tempfile::TempDir, PathBuf, Client) {
    let folder = tempfile::tempdir().unwrap();
    let (socket, client) = (folder.path().join(proto::SOCKET_NAME), Client::for_data_dir(&folder));
    (folder, socket, client)
}

async fn read_until_end_of(slot: u64, events: &mut Events, consumer: &mut Consumer) {
    while !consumer.ended.contains_key(&slot) {
        consumer.take(&events.next().await.unwrap());
    }
}

fn refusal<T>(result: Result<T, Error>) -> Refusal {
    match result.err() {
        Some(Error::Refused(refusal)) => refusal,
        other => panic!("not a refusal: {other:?}"),
    }
}

#[tokio::test]
async fn the_client_waits_for_the_node_and_resumes_across_a_kill_and_a_wipe() {
    let (_folder, socket, client) = socket();
    let (mut node, mut consumer) = (TestNode::new(ROOMY_BYTES), Consumer::default());
    let (report, mut waits) = mpsc::unbounded_channel();
    let mut events =
        client.subscribe(Start::Oldest).on_wait(move |why| report.send(why.to_string()).unwrap());
    let mut expect_wait = async |events: &mut Events, cause: &str| {
        tokio::select! {
            event = events.next() => panic!("{event:?}"),
            () = async { while !waits.recv().await.unwrap().contains(cause) {} } => {}
        }
    };
    node.send(&block(2).sets[..1]);
    node.send_blocks([1]);
    expect_wait(&mut events, "can't reach a node").await;
    let running = Running::unready(&socket, &node);
    running.feed.set_readiness(Err("no peer answers".into()));
    expect_wait(&mut events, "catching up: no peer answers").await;
    running.feed.set_readiness(Ok(()));
    read_until_end_of(1, &mut events, &mut consumer).await;

    drop(running);
    node.restart(|_| {});
    let running = Running::ready(&socket, &node);
    node.send(&block(2).sets[1..2]);
    node.send(&block(4).sets[..1]);
    node.send_blocks([3]);
    running.feed.committed();
    read_until_end_of(3, &mut events, &mut consumer).await;

    drop(running);
    node.restart(SimDisk::wipe);
    node.send_blocks([1, 3, 2]);
    let running = Running::ready(&socket, &node);
    read_until_end_of(2, &mut events, &mut consumer).await;
    consumer.assert_has_blocks(1..=3);
    running.feed.expire_below(5);
    read_until_end_of(4, &mut events, &mut consumer).await;
    assert_eq!(consumer.ended[&4], Err("lost".into()));
}

#[tokio::test]
async fn a_stalled_consumer_holds_up_no_one_and_misses_nothing() {
    let (_folder, socket, client) = socket();
    let mut node =
        TestNode::with(Options { cache_bytes: 1 << 20, ..Options::new(CHAIN, ROOMY_BYTES) });
    let running = Running::ready(&socket, &node);
    let (mut stalled, mut brisk) =
        (client.subscribe(Start::Oldest), client.subscribe(Start::Oldest));
    assert!(stalled.next_batch().await.unwrap().events.is_empty());
    let (mut early, mut late) = (Consumer::default(), Consumer::default());
    // 20 MB, which is more than all the buffers on the way.
    for slot in 1..=10 {
        node.send(&block_of(slot, &[(64, 0); 32]).sets);
        running.feed.committed();
        read_until_end_of(slot, &mut brisk, &mut early).await;
    }
    read_until_end_of(10, &mut stalled, &mut late).await;
    assert!(early.ended.len() == 10 && early.ended == late.ended);
}

#[tokio::test]
async fn a_new_range_waits_behind_little_of_a_slow_followers_backlog() {
    let ((_folder, socket, client), mut node) = (socket(), TestNode::new(ROOMY_BYTES));
    (1..=5).for_each(|slot| node.send(&block_of(slot, &[(32, 0); 64]).sets));
    let running = Running::ready(&socket, &node);
    let mut follower = client.follow(proto::Inventory::from_slot(1));
    for _ in 0..40 {
        follower.next_batch().await.unwrap();
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    node.send_blocks([6]);
    running.feed.committed();
    let mut old_bytes = 0;
    loop {
        for event in follower.next_batch().await.unwrap().events {
            match event.kind {
                Some(proto::FollowKind::Range(it)) if it.slot == 6 => return,
                Some(proto::FollowKind::Range(it)) => old_bytes += it.data.len(),
                _ => {}
            }
            assert!(old_bytes < 1 << 20);
        }
    }
}

#[tokio::test]
async fn a_caught_up_consumer_gets_a_commit_from_the_thread_that_made_it() {
    let (_folder, socket, client) = socket();
    let mut node = TestNode::new(ROOMY_BYTES);
    let running = Running::ready(&socket, &node);
    let (mut events, mut consumer) = (client.subscribe(Start::Oldest), Consumer::default());
    events.next_batch().await.unwrap();
    // Once this is answered, the server has done all that the subscription had asked of it.
    client.status().await.unwrap();
    let deliver = async {
        for slot in 1..=3 {
            node.send_blocks([slot]);
            running.feed.committed();
            read_until_end_of(slot, &mut events, &mut consumer).await;
        }
    };
    running.while_frozen(&client, deliver).await;
    consumer.assert_has_blocks(1..=3);
}

#[tokio::test]
async fn calls_that_time_out_during_a_pause_do_not_end_the_subscription_beside_them() {
    let (_folder, socket, client) = socket();
    let mut node = TestNode::new(ROOMY_BYTES);
    let running = Running::ready(&socket, &node);
    let stream = tokio::net::UnixStream::connect(&socket).await.unwrap();
    // This client would itself hang up on many answers to calls that it has cancelled.
    let opening = h2::client::Builder::new().data_frame_budget(1 << 30).handshake(stream);
    let (mut calls, connection) = opening.await.unwrap();
    tokio::spawn(connection);
    let mut call = |method: &str| {
        let head = hyper::Request::post(format!("http://localhost/keelway.v1.Keelway/{method}"));
        let (answer, mut body) = calls.send_request(head.body(()).unwrap(), false).unwrap();
        body.send_data(Bytes::from_static(&[0; 5]), true).unwrap();
        (answer, body)
    };
    let mut batches = call("Subscribe").0.await.unwrap().into_body();
    batches.data().await.unwrap().unwrap();
    let cancel_calls = async {
        for _ in 0..3000 {
            let (_answer, mut body) = call("SetTip");
            tokio::task::yield_now().await;
            body.send_reset(h2::Reason::CANCEL);
        }
    };
    running.while_frozen(&client, cancel_calls).await;
    // Until their resets have come, the client has too many calls open.
    while call("SetTip").0.await.unwrap().headers().contains_key("keelway-error") {}
    node.send_blocks([1]);
    running.feed.committed();
    batches.data().await.unwrap().unwrap();
}

#[tokio::test]
async fn calls_that_are_answered_before_their_message_do_not_end_the_subscription_beside_them() {
    let (_folder, socket, _) = socket();
    let mut node = TestNode::new(ROOMY_BYTES);
    let running = Running::ready(&socket, &node);
    let stream = tokio::net::UnixStream::connect(&socket).await.unwrap();
    let (mut calls, connection) = h2::client::handshake(stream).await.unwrap();
    tokio::spawn(connection);
    let mut call = |path: &str| {
        let head = hyper::Request::post(format!("http://localhost/{path}"));
        calls.send_request(head.body(()).unwrap(), false).unwrap()
    };
    let message = Bytes::from_static(&[0; 5]);
    let (answer, mut body) = call("keelway.v1.Keelway/Subscribe");
    body.send_data(message.clone(), true).unwrap();
    let mut batches = answer.await.unwrap().into_body();
    batches.data().await.unwrap().unwrap();
    for _ in 0..2000 {
        let (answer, mut body) = call("no.such.Service/Call");
        // In two frames, since the last of a call is free.
        body.send_data(message.clone(), false).unwrap();
        body.send_data(message.clone(), true).unwrap();
        answer.await.unwrap();
        let (answer, mut body) = call("no.such.Service/Call");
        answer.await.unwrap();
        body.send_data(message.clone(), false).unwrap();
        body.send_data(message.clone(), true).unwrap();
    }
    node.send_blocks([1]);
    running.feed.committed();
    batches.data().await.unwrap().unwrap();
}

/// A frame that waits in the HTTP/2 library keeps its whole read buffer, and its part of the window.
#[tokio::test]
async fn no_frame_waits_for_a_stock_service_that_has_stopped_reading() {
    let (_folder, socket, _) = socket();
    let _running = Running::ready(&socket, &TestNode::new(ROOMY_BYTES));
    let stream = tokio::net::UnixStream::connect(&socket).await.unwrap();
    // No answer can be written, so the service soon asks for no more questions.
    let handshake = h2::client::Builder::new().initial_window_size(0).handshake(stream);
    let (mut calls, connection) = handshake.await.unwrap();
    tokio::spawn(connection);
    let path = "http://localhost/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
    let head = hyper::Request::post(path).body(()).unwrap();
    let (answer, mut body) = calls.send_request(head, false).unwrap();
    let question = b"\0\0\0\0\x14\x22\x12keelway.v1.Keelway";
    body.send_data(Bytes::from(question.repeat(64)), false).unwrap();
    let _answer = answer.await.unwrap();
    let send_many_windows = async {
        for _ in 0..1024 {
            let questions = Bytes::from(question.repeat(40));
            body.reserve_capacity(questions.len());
            while body.capacity() < questions.len() {
                std::future::poll_fn(|cx| body.poll_capacity(cx)).await.unwrap().unwrap();
            }
            body.send_data(questions, false).unwrap();
        }
    };
    tokio::time::timeout(PATIENCE, send_many_windows).await.expect("the node reads on");
}

/// A node that has blocks `1..=last`, with marks of its own.
fn node_with_blocks(folder: &Path, last: u64) -> (Running, Client) {
    let mut node = TestNode::new(ROOMY_BYTES);
    (0..last).for_each(|_| node.restart(SimDisk::wipe));
    node.send_blocks(1..=last);
    let socket = folder.join(format!("{last}.sock"));
    (Running::ready(&socket, &node), Client::new(socket))
}

async fn read_through_block(events: &mut Events, slot: u64) {
    let is_last = |kind| matches!(kind, Some(proto::Kind::Block(block)) if block.slot == slot);
    let reading = async { while !is_last(events.next().await.unwrap().kind) {} };
    tokio::time::timeout(PATIENCE, reading).await.expect("the block");
}

#[tokio::test]
async fn the_client_leaves_a_node_that_is_cut_off_for_one_that_is_ready() {
    let folder = tempfile::tempdir().unwrap();
    let [(first, client), (_second, other)] = [1, 2].map(|it| node_with_blocks(folder.path(), it));
    *first.host.is_cut_off.lock().unwrap() = true;
    let mut events = client.or(other).subscribe(Start::Oldest);
    let beating = async {
        loop {
            first.feed.heartbeat();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! { () = read_through_block(&mut events, 2) => {}, _ = beating => {} }
}

#[tokio::test]
async fn the_client_leaves_a_hung_node_however_long_it_has_waited_for_another() {
    let folder = tempfile::tempdir().unwrap();
    let hung = folder.path().join("hung.sock");
    let _accepts_nothing = std::os::unix::net::UnixListener::bind(&hung).unwrap();
    let client = Client::new(hung).or(Client::new(folder.path().join("1.sock")));
    let mut events = client.subscribe(Start::Oldest);
    // After 2 + 2 + 4 + 4 + ... + 32 + 32 s, it gives the hung node 64 s.
    tokio::time::pause();
    tokio::time::timeout(Duration::from_secs(130), events.next()).await.unwrap_err();
    tokio::time::resume();
    let _running = node_with_blocks(folder.path(), 1);
    read_through_block(&mut events, 1).await;
}

#[tokio::test]
async fn one_nodes_refusals_do_not_end_the_wait_for_another_that_hangs() {
    let folder = tempfile::tempdir().unwrap();
    let hung = folder.path().join("hung.sock");
    let _accepts_nothing = std::os::unix::net::UnixListener::bind(&hung).unwrap();
    let (refuser, other) = node_with_blocks(folder.path(), 1);
    let mut events = Client::new(hung).or(other).subscribe(Start::Cursor("refused".into()));
    // The client asks for this status each time that it is about to leave the hung node.
    let mut status_calls = refuser.host.status_calls.subscribe();
    tokio::select! {
        ending = events.next() => panic!("{ending:?}"),
        _ = status_calls.wait_for(|&calls| calls >= 3) => {}
    }
}

#[tokio::test]
async fn the_client_gives_up_when_each_node_refuses_only_after_its_first_batch() {
    let (folder, mut node) = (tempfile::tempdir().unwrap(), TestNode::new(ROOMY_BYTES));
    node.send_blocks(1..=60);
    node.disk.fail_reads_at("0000000001.segment", 20 << 10);
    let sockets = ["a", "b"].map(|name| folder.path().join(name));
    let _running = sockets.each_ref().map(|socket| Running::ready(socket, &node));
    let [first, second] = sockets.map(Client::new);
    let mut events = first.or(second).subscribe(Start::Oldest);
    let reading = async {
        loop {
            events.next().await?;
        }
    };
    let ending: Result<(), Error> = tokio::time::timeout(PATIENCE, reading).await.expect("an end");
    assert!(matches!(refusal(ending), Refusal::DamagedLog(_)));
}

#[tokio::test]
async fn heartbeats_go_only_to_those_who_ask() {
    let (_folder, socket, client) = socket();
    let mut node = TestNode::new(ROOMY_BYTES);
    let running = Running::ready(&socket, &node);
    let subscribe = async |heartbeats| {
        let request = proto::SubscribeRequest { heartbeats, ..Default::default() };
        let answer = Stub::new(client.channel().await.unwrap()).subscribe(request).await.unwrap();
        assert_eq!(answer.metadata().contains_key(proto::HEARTBEAT_HEADER), heartbeats);
        assert_eq!(answer.metadata().get(proto::SEATS_HEADER).unwrap(), "1");
        let mut batches = answer.into_inner();
        (batches.message().await.unwrap(), batches)
    };
    let ((greeting, mut asking), (_, mut plain)) = (subscribe(true).await, subscribe(false).await);
    for _ in 0..3 {
        running.feed.heartbeat();
        let beat = tokio::time::timeout(PATIENCE, asking.message()).await.expect("a heartbeat");
        assert_eq!(beat.unwrap(), greeting);
    }
    node.send_blocks([1]);
    running.feed.committed();
    assert!(!plain.message().await.unwrap().unwrap().events.is_empty());
}

#[tokio::test]
async fn a_stuck_consumer_lags_even_while_its_socket_has_room() {
    let (_folder, socket, client) = socket();
    let mut node = TestNode::new(ROOMY_BYTES);
    let running = Running::ready(&socket, &node);
    let mut events = client.subscribe(Start::Oldest);
    events.next_batch().await.unwrap();
    for slot in 1..=10 {
        node.send_blocks([slot]);
        running.feed.committed();
        // Meanwhile a client that reads ahead would do so.
        client.status().await.unwrap();
    }
    let lag = || running.feed.consumers(51)[0].lag_events;
    assert!((45..=50).contains(&lag()), "{}", lag());
    read_until_end_of(10, &mut events, &mut Consumer::default()).await;
    client.status().await.unwrap();
    assert_eq!(lag(), 0);
}

#[tokio::test]
async fn a_clean_stop_sends_the_last_events_and_removes_the_socket() {
    let (_folder, socket, client) = socket();
    let mut node = TestNode::new(ROOMY_BYTES);
    let mut running = Running::ready(&socket, &node);
    let mut stub = proto::keelway_client::KeelwayClient::new(client.channel().await.unwrap());
    let mut batches =
        stub.subscribe(proto::SubscribeRequest::default()).await.unwrap().into_inner();
    batches.message().await.unwrap();
    node.send_blocks([1]);
    running.feed.close();
    let mut events = 0;
    let ending = loop {
        match batches.message().await {
            Ok(batch) => events += batch.unwrap().events.len(),
            Err(status) => break Refusal::from_status(&status),
        }
    };
    assert_eq!((events, ending), (5, Some(Refusal::Stopping)));
    let (_kill, thread) = running.stop.take().unwrap();
    thread.join().unwrap();
    assert!(!socket.exists());
}

#[tokio::test]
async fn a_subscription_may_name_any_filled_blocks_but_only_so_many() {
    let (_folder, socket, client) = socket();
    let node = TestNode::new(ROOMY_BYTES);
    let _running = Running::ready(&socket, &node);
    let mut stub = Stub::new(client.channel().await.unwrap());
    let request = |count| {
        let filled =
            vec![proto::FilledBlock { slot: u64::MAX, parent_slot: Some(u64::MAX) }; count];
        proto::SubscribeRequest { filled, ..Default::default() }
    };
    let mut batches = stub.subscribe(request(1024)).await.unwrap().into_inner();
    assert!(batches.message().await.unwrap().unwrap().events.is_empty());
    let refused = stub.subscribe(request(1025)).await;
    assert!(matches!(refusal(refused.map_err(Into::into)), Refusal::Invalid(_)));
}

#[tokio::test]
async fn subscribers_are_bounded_and_a_seat_comes_back() {
    let (_folder, socket, client) = socket();
    let node = TestNode::new(ROOMY_BYTES);
    let running = Running::ready(&socket, &node);
    let mut seated = Vec::new();
    for _ in 0..MOST_SUBSCRIBERS {
        seated.push(client.subscribe(Start::Live));
        seated.last_mut().unwrap().next_batch().await.unwrap();
    }
    assert_eq!(client.status().await.unwrap().subscribers as usize, MOST_SUBSCRIBERS);
    let mut stub = Stub::new(client.channel().await.unwrap());
    let one_more = stub.subscribe(proto::SubscribeRequest::default()).await;
    assert!(matches!(refusal(one_more.map_err(Into::into)), Refusal::Busy(_)));
    // The host is another client, and gets what is left.
    let mut hosts = Vec::new();
    while let Ok(subscriber) = running.feed.subscribe(Start::Live).await {
        hosts.push(subscriber);
    }
    assert_eq!(hosts.len(), 10);
    seated.pop();
    client.subscribe(Start::Live).next_batch().await.unwrap();
}

#[tokio::test]
async fn calls_reach_the_node_and_refusals_come_back() {
    let (_folder, socket, client) = socket();
    let running = Running::unready(&socket, &TestNode::new(ROOMY_BYTES));
    assert_eq!(client.status().await.unwrap().recoveries, 3);
    assert!(matches!(refusal(client.fetch_block(BIG_SLOT, [0; 32]).await), Refusal::CatchingUp(_)));
    running.feed.set_readiness(Ok(()));

    for _ in 0..10 {
        let (fetched, sent) = (client.fetch_block(BIG_SLOT, [0; 32]).await.unwrap(), big_block());
        assert!(fetched.pieces.concat() == sent.pieces.concat());
        assert_eq!((fetched.block, fetched.batch_ends), (sent.block, sent.batch_ends));
    }
    assert!(matches!(refusal(client.fetch_block(1, [0; 32]).await), Refusal::NotFound(_)));
    assert!(matches!(
        refusal(client.fetch_block(UNREADABLE_SLOT, [0; 32]).await),
        Refusal::Busy(_)
    ));

    let fragments: Vec<Bytes> = (0..5000).map(|nth| vec![nth as u8; 1228].into()).collect();
    client.submit_fragments(&fragments).await.unwrap();
    assert!(*running.host.submitted.lock().unwrap() == fragments);
    assert_eq!(client.set_tip(Some(0)).await.unwrap().tip, 0);
    assert_eq!(client.set_root(Some(4)).await.unwrap().root, Some(4));
    assert_eq!(
        refusal(client.reload().await),
        Refusal::Invalid("épocha.json: not a schedule".into())
    );
    let bad_cursor = Start::Cursor("k1.nonsense".into());
    assert!(matches!(refusal(client.subscribe(bad_cursor).next().await), Refusal::BadCursor(_)));
}

#[tokio::test]
async fn health_follows_readiness_and_reflection_lists_the_service() {
    let (_folder, socket, client) = socket();
    let running = Running::unready(&socket, &TestNode::new(ROOMY_BYTES));
    let channel = client.channel().await.unwrap();
    let mut health = HealthClient::new(channel.clone())
        .watch(HealthCheckRequest::default())
        .await
        .unwrap()
        .into_inner();
    assert_eq!(health.message().await.unwrap().unwrap().status(), ServingStatus::NotServing);
    running.feed.set_readiness(Ok(()));
    assert_eq!(health.message().await.unwrap().unwrap().status(), ServingStatus::Serving);
    for (is_cut_off, status) in [(true, ServingStatus::NotServing), (false, ServingStatus::Serving)]
    {
        *running.host.is_cut_off.lock().unwrap() = is_cut_off;
        let change = tokio::time::timeout(PATIENCE, health.message()).await.expect("a change");
        assert_eq!(change.unwrap().unwrap().status(), status);
    }

    let list = reflection::server_reflection_request::MessageRequest::ListServices(String::new());
    let request =
        reflection::ServerReflectionRequest { host: String::new(), message_request: Some(list) };
    let mut stub = reflection::server_reflection_client::ServerReflectionClient::new(channel);
    let mut answers = stub
        .server_reflection_info(futures_util::stream::iter([request]))
        .await
        .unwrap()
        .into_inner();
    assert!(format!("{:?}", answers.message().await).contains("keelway.v1.Keelway"));
}

#[tokio::test]
async fn the_socket_is_private_and_works_in_a_deep_folder() {
    let folder = tempfile::tempdir().unwrap();
    let deep = folder.path().join("a".repeat(100)).join("b".repeat(100));
    std::fs::create_dir_all(&deep).unwrap();
    let socket = deep.join(proto::SOCKET_NAME);
    let _running = Running::ready(&socket, &TestNode::new(ROOMY_BYTES));
    assert_eq!(socket.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    Client::for_data_dir(deep).status().await.unwrap();
}

#[test]
fn binding_replaces_a_dead_socket_and_nothing_else() {
    let (_folder, socket, _) = socket();
    drop(std::os::unix::net::UnixListener::bind(&socket).unwrap());
    let server = Server::bind(&socket).unwrap();
    assert!(Server::bind(&socket).err().unwrap().to_string().contains("another process"));
    drop(server);
    std::fs::write(&socket, "precious").unwrap();
    assert!(
        Server::bind(&socket)
            .err()
            .unwrap()
            .to_string()
            .contains("api.sock: it exists and is not a socket")
    );
    assert_eq!(std::fs::read(&socket).unwrap(), b"precious");
}

#[tokio::test]
async fn a_frozen_node_never_blocks_the_clients_thread() {
    let (_folder, socket, client) = socket();
    let _never_accepts = Server::bind(&socket).unwrap();
    for _ in 0..1000 {
        if let Err(error) = client.channel().await {
            return assert!(error.is_temporary(), "{error}");
        }
    }
    panic!("the queue of connections has no bound");
}

type Stub = proto::keelway_client::KeelwayClient<tonic::transport::Channel>;

#[tokio::test]
async fn the_client_says_invalid_only_if_the_node_has_taken_nothing() {
    let (_folder, socket, client) = socket();
    let running = Running::ready(&socket, &TestNode::new(ROOMY_BYTES));
    for (count, refusal_name, is_any_taken) in
        [(3400, "invalid", false), (5000, "partly_taken", true)]
    {
        let mut fragments = vec![Bytes::from(vec![1; 1228]); count];
        fragments.push(Bytes::new());
        assert_eq!(refusal(client.submit_fragments(&fragments).await).name(), refusal_name);
        assert_eq!(!running.host.submitted.lock().unwrap().is_empty(), is_any_taken);
    }
}

#[tokio::test]
async fn a_stream_of_sets_arrives_whole_and_a_bad_one_makes_it_partly_taken() {
    let (_folder, socket, client) = socket();
    let running = Running::ready(&socket, &TestNode::new(ROOMY_BYTES));
    let sets = (0..100).map(|number| vec![Bytes::from(vec![number; 1228]); 64]);
    client.submit_sets(futures_util::stream::iter(sets.clone())).await.unwrap();
    let mut taken = running.host.submitted.lock().unwrap().clone();
    taken.sort();
    assert!(taken.into_iter().eq(sets.clone().flatten()));
    let with_bad = futures_util::stream::iter(sets.chain([vec![Bytes::new()]]));
    assert_eq!(refusal(client.submit_sets(with_bad).await).name(), "partly_taken");
}

#[tokio::test]
async fn a_leader_keeps_its_connection_and_outlasts_a_restart() {
    let ((_folder, path, client), node) = (socket(), TestNode::new(ROOMY_BYTES));
    let running = Running::ready(&path, &node);
    let set = [Bytes::from_static(b"fragment")];
    client.submit_fragments(&set).await.unwrap();
    std::fs::remove_file(&path).unwrap();
    client.submit_fragments(&set).await.unwrap();

    // This runtime has had no turn in which to see the old connection end.
    drop(running);
    let running = Running::ready(&path, &node);
    client.submit_fragments(&set).await.unwrap();

    drop(running);
    let _running = Running::ready(&path, &node);
    client.status().await.unwrap();
    assert_eq!(refusal(client.submit_fragments(&[Bytes::new()]).await).name(), "invalid");
}

#[test]
fn a_leader_may_change_its_runtime() {
    let ((_folder, path, client), node) = (socket(), TestNode::new(ROOMY_BYTES));
    let _running = Running::ready(&path, &node);
    let runtime = |()| tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for runtime in &[(); 2].map(runtime) {
        runtime.block_on(async {
            let set = [Bytes::from_static(b"fragment")];
            let answer = tokio::time::timeout(PATIENCE, client.submit_fragments(&set));
            answer.await.unwrap().unwrap();
        });
    }
}

fn fragments_of(bytes: usize) -> proto::SubmitFragmentsRequest {
    proto::SubmitFragmentsRequest { fragments: vec![Bytes::from(vec![1; 1200]); bytes / 1200] }
}

#[tokio::test]
async fn a_request_that_is_too_large_or_no_message_is_invalid_and_takes_no_effect() {
    let (_folder, socket, client) = socket();
    let running = Running::ready(&socket, &TestNode::new(ROOMY_BYTES));
    let channel = client.channel().await.unwrap();
    let mut stub = Stub::new(channel.clone());
    for bytes in [4 << 20, 100 << 20] {
        let refused = refusal(stub.submit_fragments(fragments_of(bytes)).await.map_err(Into::into));
        assert!(matches!(&refused, Refusal::Invalid(why) if why.contains("4 MiB")), "{refused}");
    }
    for body in [&b"\0\0\0\0\x02\xff\xff"[..], b"\0\0\0\0\x09short", b"\x07\0\0\0\0", b""] {
        let request = hyper::Request::post("/keelway.v1.Keelway/SubmitFragments");
        let body = tonic::body::Body::new(http_body_util::Full::new(Bytes::from(body)));
        let reply = tower::ServiceExt::oneshot(channel.clone(), request.body(body).unwrap());
        assert_eq!(reply.await.unwrap().headers()["keelway-error"], "invalid");
    }
    let two_messages = http_body_util::Full::new(Bytes::from_static(&[0; 10]));
    let request = hyper::Request::post("/keelway.v1.Keelway/Status");
    let request = request.body(tonic::body::Body::new(two_messages)).unwrap();
    let reply = tower::ServiceExt::oneshot(channel.clone(), request).await.unwrap();
    assert_eq!(reply.headers()["keelway-error"], "invalid");
    assert!(running.host.submitted.lock().unwrap().is_empty());
    stub.submit_fragments(fragments_of(4_100_000)).await.unwrap();
}

#[tokio::test]
async fn leaked_connections_are_refused_with_the_reason_and_old_ones_go_on() {
    let (_folder, socket, client) = socket();
    let _running = Running::ready(&socket, &TestNode::new(ROOMY_BYTES));
    let mut leaked = Vec::new();
    let refused = loop {
        let mut stub = Stub::new(client.channel().await.unwrap());
        match stub.status(proto::StatusRequest {}).await {
            Ok(_) if leaked.len() < MOST_CONNECTIONS => leaked.push(stub),
            answer => break refusal(answer.map_err(Into::into)),
        }
    };
    assert_eq!(refused, Refusal::Busy("one process may hold at most 96 connections".into()));
    leaked[0].status(proto::StatusRequest {}).await.unwrap();
    leaked.pop();
    while client.status().await.is_err() {}
}

#[tokio::test]
async fn leaked_streams_are_refused_until_one_ends() {
    let (_folder, socket, client) = socket();
    let _running = Running::ready(&socket, &TestNode::new(ROOMY_BYTES));
    let mut health = HealthClient::new(client.channel().await.unwrap());
    let mut leaked = Vec::new();
    while let Ok(stream) = health.watch(HealthCheckRequest::default()).await {
        leaked.push(stream);
        assert!(leaked.len() < MOST_CALLS);
    }
    assert!(matches!(refusal(client.status().await), Refusal::Busy(_)));
    leaked.pop();
    while client.status().await.is_err() {}
}

#[tokio::test]
async fn unfinished_requests_hold_bounded_memory_and_leave_room_for_small_ones() {
    use futures_util::{StreamExt, stream};
    let (_folder, socket, client) = socket();
    let _running = Running::ready(&socket, &TestNode::new(ROOMY_BYTES));
    let mut unfinished = tokio::task::JoinSet::new();
    for _ in 0..3 {
        let start = hyper::body::Frame::data(Bytes::from_static(b"\0\0\x40\0\0"));
        let frames = stream::iter([Ok::<_, tonic::Status>(start)]).chain(stream::pending());
        let body = tonic::body::Body::new(http_body_util::StreamBody::new(frames));
        let request = hyper::Request::post("/keelway.v1.Keelway/SubmitFragments").body(body);
        let channel = client.channel().await.unwrap();
        unfinished.spawn(tower::ServiceExt::oneshot(channel, request.unwrap()));
    }
    let submit = async || client.submit_fragments(&fragments_of(1 << 20).fragments).await;
    while submit().await.is_ok() {
        assert!(unfinished.try_join_next().is_none());
    }
    assert!(matches!(refusal(submit().await), Refusal::Busy(_)));
    client.set_tip(Some(3)).await.unwrap();
}

#[tokio::test]
async fn a_consumers_lag_and_latency_count_only_what_has_been_written_to_it() {
    let (_folder, socket, client) = socket();
    let mut node = TestNode::new(ROOMY_BYTES);
    let running = Running::ready(&socket, &node);
    let mut events = client.subscribe(Start::Oldest);
    events.next_batch().await.unwrap();
    let written = || running.feed.delivery_latency().quantiles().count;
    // The client's connection runs on this thread, so it reads nothing meanwhile.
    node.send(&block_of(1, &[(64, 0); 128]).sets);
    running.feed.committed();
    std::thread::sleep(std::time::Duration::from_millis(200));
    let (next_seq, early) = (130, written());
    let consumer = running.feed.consumers(next_seq).remove(0);
    assert!(consumer.name.starts_with("server-") && consumer.pid == Some(std::process::id()));
    assert!(early < 64 && consumer.lag_events >= 64, "{early} {consumer:?}");

    read_until_end_of(1, &mut events, &mut Consumer::default()).await;
    client.status().await.unwrap();
    let consumer = running.feed.consumers(next_seq).remove(0);
    assert_eq!((written(), consumer.lag_events, consumer.lag_ms), (128, 0, 0));
}

/// Bug 10443.
#[tokio::test]
async fn tiny_messages_may_come_in_a_burst_and_while_their_call_waits_for_the_disk() {
    const MESSAGES: usize = 50_000;
    let (_folder, socket, client) = socket();
    let running = Running::ready(&socket, &TestNode::new(ROOMY_BYTES));
    for bytes in [1, 50] {
        let (requests, mut unsent) = mpsc::channel(1);
        let mut stub = proto::keelway_client::KeelwayClient::new(client.channel().await.unwrap());
        let disk = running.host.disk.lock().await;
        let stream = futures_util::stream::poll_fn(move |cx| unsent.poll_recv(cx));
        let mut replies = stub.produce(stream).await.unwrap().into_inner();
        let sending = async move {
            for _ in 0..MESSAGES {
                let data = vec![7; bytes].into();
                requests.send(proto::ProduceRequest { data, ..Default::default() }).await.unwrap();
            }
            drop((disk, requests));
            replies.message().await.unwrap().unwrap().id
        };
        let answer = tokio::time::timeout(PATIENCE, sending).await.unwrap();
        assert_eq!(answer, (MESSAGES * bytes).to_string());
    }
}
