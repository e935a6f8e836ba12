//! What clients over TCP can't do to a node or to its local clients. `keelway/tests/remote.rs` has TLS.

use std::net::{SocketAddr, TcpListener};

use futures_util::FutureExt;
use keelway_api::remote::{RemoteServer, Tokens};
use keelway_client::Inventory;
use keelway_fragment::{BlockEncoder, BlockPlan, END_OF_BATCH, Shape};
use proto::shredstream::shredstream_proxy_client::ShredstreamProxyClient;
use proto::shredstream::{Entry, SubscribeEntriesRequest};
use tonic::{Status, Streaming, transport::Endpoint};

use super::*;

const READ: &str = "the-readers-token";
const HOST: &str = "the-hosts-own-token";
const LARGEST_CALL_FRAGMENTS: usize = 3400;

/// TCP ports beside a [`Running`] server, on a thread of their own.
struct Ports {
    api: SocketAddr,
    entries: SocketAddr,
    _alive: oneshot::Sender<()>,
}

impl Ports {
    fn beside(running: &Running) -> Self {
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        listeners.iter().for_each(|it| it.set_nonblocking(true).unwrap());
        let [api, entries] = listeners.each_ref().map(|it| it.local_addr().unwrap());
        let tokens = Tokens { read: READ.parse().ok(), host: HOST.parse().ok() };
        let [for_api, for_entries] = listeners;
        let server =
            RemoteServer { api: Some((for_api, None, tokens)), entries: Some(for_entries) };
        let (host, feed, (_alive, killed)) =
            (running.host.clone(), running.feed.clone(), oneshot::channel());
        std::thread::spawn(|| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(async {
                tokio::select! { served = server.serve(host, feed) => served.unwrap(), _ = killed => {} }
            })
        });
        Self { api, entries, _alive }
    }

    fn client(&self, token: &str) -> Client {
        Client::remote(&format!("http://{}", self.api), token.parse().ok(), None).unwrap()
    }
}

async fn entries(address: SocketAddr) -> Result<Streaming<Entry>, Status> {
    let channel = Endpoint::from_shared(format!("http://{address}")).unwrap().connect().await;
    let mut client = ShredstreamProxyClient::new(channel.unwrap());
    Ok(client.subscribe_entries(SubscribeEntriesRequest {}).await?.into_inner())
}

/// `None` if the node refuses it for now.
async fn try_subscribe(client: &Client, start: Start) -> Option<(Events, String)> {
    let (report, mut waits) = mpsc::unbounded_channel();
    let mut events = client.subscribe(start).on_wait(move |why| {
        assert!(matches!(why, Error::Refused(_) | Error::Disconnected(_)), "{why}");
        _ = report.send(matches!(why, Error::Refused(_)));
    });
    tokio::select! {
        batch = events.next_batch() => Some((events, batch.unwrap().cursor)),
        () = async { while !waits.recv().await.unwrap() {} } => None,
    }
}

#[tokio::test]
async fn a_reader_has_no_say_in_catching_up_trimming_or_commits_and_the_host_has() {
    let (_folder, socket, _) = socket();
    let mut node = TestNode::new(ROOMY_BYTES);
    node.send_blocks([1]);
    for (token, say) in [(READ, 0), (HOST, 1)] {
        let running = Running::ready(&socket, &node);
        let (ports, feed) = (Ports::beside(&running), &running.feed);
        let client = ports.client(token);
        let (_events, cursor) = try_subscribe(&client, Start::Oldest).await.unwrap();
        assert_eq!(feed.steering_consumers(0).len(), say);
        let mut early = client.follow(Inventory::from_slot(1).early(true));
        early.next_batch().await.unwrap();
        assert_eq!((feed.early_and_other_consumers(), feed.subscribers()), ((say, say), 2));

        let restarted = Running::unready(&socket.with_extension("next"), &node);
        let ports = Ports::beside(&restarted);
        assert!(try_subscribe(&ports.client(token), Start::Cursor(cursor)).await.is_none());
    }
}

#[tokio::test]
async fn readers_that_take_all_they_can_and_stall_leave_the_host_and_local_clients_everything() {
    let (_folder, socket, local) = socket();
    let mut node = TestNode::new(ROOMY_BYTES);
    let running = Running::ready(&socket, &node);
    let (ports, mut open) = (Ports::beside(&running), Vec::new());
    while let Some((events, _)) = try_subscribe(&ports.client(READ), Start::Oldest).await {
        open.push(events);
    }
    assert_eq!(open.len(), 25, "as docs/api.md says");
    for client in std::iter::once(&ports.client(HOST)).chain([&local; MOST_SUBSCRIBERS]) {
        open.push(try_subscribe(client, Start::Oldest).await.expect("it has room").0);
    }
    let (mut brisk, mut stalled) = (Consumer::default(), Consumer::default());
    for slot in 1..=10 {
        node.send(&block_of(slot, &[(64, 0); 32]).sets);
        running.feed.committed();
        read_until_end_of(slot, open.last_mut().unwrap(), &mut brisk).await;
    }
    read_until_end_of(10, &mut open[0], &mut stalled).await;
    assert!(brisk.ended.len() == 10 && brisk.ended == stalled.ended);
}

#[tokio::test]
async fn the_thread_that_commits_writes_to_the_local_consumer_though_a_remote_one_is_older() {
    let (_folder, socket, local) = socket();
    let mut node = TestNode::new(ROOMY_BYTES);
    let running = Running::ready(&socket, &node);
    let ports = Ports::beside(&running);
    let _older = try_subscribe(&ports.client(HOST), Start::Oldest).await.unwrap();
    let (mut events, _) = try_subscribe(&local, Start::Oldest).await.unwrap();
    // Once these are answered, both subscriptions wait for a commit.
    tokio::try_join!(local.status(), async { ports.client(HOST).status().await }).unwrap();
    let deliver = async {
        node.send_blocks([1]);
        running.feed.committed();
        read_until_end_of(1, &mut events, &mut Consumer::default()).await;
    };
    running.while_frozen(&local, deliver).await;
}

#[tokio::test]
async fn a_follower_of_either_role_can_resume_with_the_longest_list() {
    let (_folder, socket, _) = socket();
    let running = Running::ready(&socket, &TestNode::new(ROOMY_BYTES));
    let ports = Ports::beside(&running);
    // Bug 12105. No entry is longer than these.
    let first = u64::MAX - proto::MOST_ENTRIES as u64;
    let blocks = (first..first + proto::MOST_ENTRIES as u64).map(|slot| {
        let id = Bytes::from_static(&[7; 32]);
        let alpenglow =
            proto::Alpenglow { id: id.clone(), parent_id: id.clone(), void_bytes: u32::MAX };
        proto::Block {
            slot,
            id: id.clone(),
            parent_slot: slot - 1,
            parent_id: id,
            bytes: u64::MAX,
            alpenglow: Some(alpenglow),
        }
    });
    let list = proto::FollowRequest {
        from_slot: Some(first),
        blocks: blocks.collect(),
        ..Default::default()
    };
    for token in [HOST, READ] {
        let channel = Endpoint::from_shared(format!("http://{}", ports.api)).unwrap();
        let mut stub = proto::keelway_client::KeelwayClient::new(channel.connect().await.unwrap());
        let mut request = tonic::Request::new(list.clone());
        request.metadata_mut().insert("authorization", format!("Bearer {token}").parse().unwrap());
        let mut batches = stub.follow(request).await.unwrap().into_inner();
        assert_eq!(batches.message().await.unwrap().unwrap().from_slot, first);
        if token == HOST {
            // Bug 13102. Its largest block fits beside that list.
            let mut request = tonic::Request::new(futures_util::stream::empty());
            request
                .metadata_mut()
                .insert("authorization", format!("Bearer {HOST}").parse().unwrap());
            stub.produce(request).await.unwrap().into_inner().message().await.unwrap().unwrap();
        }
    }
}

#[tokio::test]
async fn slots_that_stop_amid_a_batch_cost_no_other_its_entries_and_give_theirs_if_they_go_on() {
    let (_folder, socket, _) = socket();
    let mut node = TestNode::new(1 << 30);
    let running = Running::ready(&socket, &node);
    running.feed.follow_chain(|| keelway_stream::Present { tip: Some(1), ..Default::default() });
    let ports = Ports::beside(&running);
    let mut client = entries(ports.entries).await.unwrap();
    // Each is one batch, and together they take half again the memory that unfinished ones may.
    let blocks = Vec::from_iter((1..=31).map(|slot| block_of(slot, &[(64, 0); 8])));
    let (stopped, live) = blocks.split_at(30);
    node.send(stopped.iter().flat_map(|it| &it.sets[..7]));
    node.send(&live[0].sets);
    for slot in (1..=31).rev() {
        let block = &blocks[slot as usize - 1];
        node.send(&block.sets[7..]);
        running.feed.committed();
        let entry = tokio::time::timeout(PATIENCE, client.message()).await.expect("a batch");
        let entry = entry.unwrap().unwrap();
        assert!(entry.slot == slot && entry.entries == block.bytes, "slot {slot}");
    }
}

#[tokio::test]
async fn entries_are_refused_while_catching_up_and_a_stalled_client_loses_only_its_own_stream() {
    let (_folder, socket, _) = socket();
    let mut node = TestNode::new(ROOMY_BYTES);
    let running = Running::unready(&socket, &node);
    running.feed.follow_chain(|| keelway_stream::Present { tip: Some(1), ..Default::default() });
    let ports = Ports::beside(&running);
    let name = |status: Status| Refusal::from_status(&status).map(|it| it.name());
    assert_eq!(name(entries(ports.entries).await.unwrap_err()), Some("catching_up"));
    running.feed.set_readiness(Ok(()));
    assert_eq!(name(entries(ports.api).await.unwrap_err()), Some("bad_token"));

    let mut stalled = entries(ports.entries).await.unwrap();
    let mut brisk = entries(ports.entries).await.unwrap();
    for slot in 1..=140 {
        node.send(&block_of(slot, &[(64, 0); 3]).sets);
        running.feed.committed();
        while brisk.message().await.unwrap().unwrap().slot != slot {}
    }
    let end = loop {
        match stalled.message().await {
            Ok(entry) => {
                assert!(entry.unwrap().slot < 140, "the ring is smaller than these blocks")
            }
            Err(status) => break status,
        }
    };
    assert_eq!(name(end), Some("busy"));
    assert!(brisk.message().now_or_never().is_none_or(|it| it.is_ok()));
}

#[tokio::test]
async fn a_block_that_a_late_set_frees_reaches_each_client_of_entries_at_its_own_pace() {
    let (_folder, socket, _) = socket();
    let mut node = TestNode::new(1 << 30);
    let running = Running::ready(&socket, &node);
    running.feed.follow_chain(|| keelway_stream::Present { tip: Some(1), ..Default::default() });
    let ports = Ports::beside(&running);
    let clients = [entries(ports.entries).await.unwrap(), entries(ports.entries).await.unwrap()];

    // Twice the ring, in batches that share a piece, fill one, or need several.
    let plan = BlockPlan { chain_version: CHAIN, slot: 1, parent_offset: 1, parent_id: [9; 32] };
    let (mut encoder, shape) = (BlockEncoder::new(plan), Shape { k: 64, m: 1 });
    let (mut sets, mut batches) = (Vec::new(), Vec::new());
    for count in [1, 1, 2, 4, 11].repeat(30) {
        let bytes = 0..count * shape.capacity(true);
        let batch = Vec::from_iter(bytes.map(|at| (at % 251 + batches.len()) as u8));
        for (nth, payload) in batch.chunks(shape.capacity(true)).enumerate() {
            let plan = encoder.plan(shape, if nth + 1 == count { END_OF_BATCH } else { 0 });
            sets.push(encoder.encode(&leader(), &plan, payload));
        }
        batches.push(batch);
    }
    for sets in [&sets[1..], &sets[..1]] {
        node.send(sets);
        running.feed.committed();
    }
    // The second reads nothing until the first has all.
    for mut client in clients {
        let mut order = Vec::new();
        while order.len() < batches.len() {
            let entry = tokio::time::timeout(PATIENCE, client.message()).await.expect("a batch");
            let entries = entry.unwrap().unwrap().entries;
            order.push(batches.iter().position(|it| entries == it).expect("a batch"));
        }
        // On a slow machine, the two that the first set holds back come after some of the others.
        let (held_back, others): (Vec<_>, Vec<_>) = order.into_iter().partition(|&nth| nth < 2);
        assert_eq!([held_back, others].concat(), Vec::from_iter(0..batches.len()));
    }
}

/// Bug 8006.
#[tokio::test]
async fn a_lost_set_holds_back_only_its_own_batch_and_none_comes_twice() {
    pass_a_lost_set_in(1).await;
}

/// Bug 13101. With many seats, that is less than a second.
#[tokio::test]
async fn a_lost_set_is_passed_hundreds_of_slots_from_the_tip() {
    pass_a_lost_set_in(400).await;
}

async fn pass_a_lost_set_in(slot: u64) {
    let (_folder, socket, _) = socket();
    let mut node = TestNode::new(1 << 30);
    let running = Running::ready(&socket, &node);
    running.feed.follow_chain(|| keelway_stream::Present { tip: Some(1), ..Default::default() });
    let ports = Ports::beside(&running);
    let mut client = entries(ports.entries).await.unwrap();
    let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset: 1, parent_id: [9; 32] };
    let mut encoder = BlockEncoder::new(plan);
    let sets = ["a.", "b", "b", "b.", "c", "c.", "d.", "e", "e.", "f.", "g."].map(|text| {
        let flags = if text.ends_with('.') { END_OF_BATCH } else { 0 };
        let plan = encoder.plan(Shape { k: 2, m: 2 }, flags);
        encoder.encode(&leader(), &plan, text.as_bytes())
    });
    let steps: [(&[usize], &[&str]); 4] = [
        (&[0, 1, 3, 4, 5, 6, 7], &["a.", "cc.", "d."]),
        (&[8, 9], &["ee.", "f."]),
        (&[2], &["bbb."]),
        (&[10], &["g."]),
    ];
    for (sent, owed) in steps {
        node.send(sent.iter().map(|&nth| &sets[nth]));
        running.feed.committed();
        for batch in owed {
            let entry = tokio::time::timeout(PATIENCE, client.message()).await.expect("a batch");
            assert_eq!(entry.unwrap().unwrap().entries, batch.as_bytes());
        }
    }
}

/// Bug 12206. Each step sends sets, and names the batches that must follow. Set 0 is the header, and 3 the marker.
#[tokio::test]
async fn each_batch_of_entries_stays_on_its_side_of_a_marker() {
    use keelway_fragment::alpenglow::{Marker, Parent};
    type Step<'a> = (&'a [usize], &'a [usize]);
    let cases: [(u64, &[Step]); 3] = [
        (4, &[(&[0, 2, 3, 4], &[0]), (&[1, 5], &[1, 2, 3, 4, 5])]),
        (8, &[(&[0, 1, 2, 4, 5], &[0, 1, 2]), (&[3], &[3, 4, 5])]),
        // Solana allows no marker in this slot, but this one can be seen.
        (13, &[(&[0, 2, 3, 4], &[0]), (&[1, 5], &[1, 2, 3, 4, 5])]),
    ];
    let (_folder, socket, _) = socket();
    let rules = keelway_types::Rules::Solana;
    let mut node =
        TestNode::with(keelway_log::Options { rules, ..keelway_log::Options::new(CHAIN, 1 << 30) });
    let running = Running::ready(&socket, &node);
    running.feed.follow_chain(|| keelway_stream::Present { tip: Some(1), ..Default::default() });
    let ports = Ports::beside(&running);
    let mut client = entries(ports.entries).await.unwrap();
    let parent = Parent { slot: 0, id: [9; 32] };
    let batch = |nth: usize| match nth {
        0 => Marker::Header(parent).to_bytes(),
        3 => Marker::UpdateParent(parent).to_bytes(),
        _ => vec![nth as u8],
    };
    let mut step = async |slot, (sent, owed): Step| {
        let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset: 1, parent_id: [9; 32] };
        let mut encoder = BlockEncoder::new(plan);
        let sets = [0, 1, 2, 3, 4, 5].map(|nth| {
            let plan = encoder.plan(Shape { k: 2, m: 2 }, END_OF_BATCH);
            encoder.encode(&leader(), &plan, &batch(nth))
        });
        node.send(sent.iter().map(|&nth| &sets[nth]));
        running.feed.committed();
        for &nth in owed {
            let entry = tokio::time::timeout(PATIENCE, client.message()).await.expect("a batch");
            let entry = entry.unwrap().unwrap();
            assert_eq!((entry.slot, entry.entries.to_vec()), (slot, batch(nth)));
        }
    };
    for (slot, steps) in cases {
        step(slot, steps[0]).await;
        // A later slot's batch from beyond a hole comes after all that this slot will give.
        step(slot + 1, (&[4, 5], &[5])).await;
        step(slot, steps[1]).await;
    }
}

/// Bug 9762. Each step sends sets of version 0 or 1, and names the batches that must follow.
#[tokio::test]
async fn entries_of_a_slot_stop_at_any_sign_of_a_second_version() {
    type Step<'a> = (&'a [(usize, usize)], &'a [&'a str]);
    let cases: [&[Step]; 3] = [
        &[(&[(0, 0), (1, 1), (1, 2)], &["0a"])],
        &[(&[(1, 1), (1, 2)], &["1c"]), (&[(0, 0)], &[])],
        &[(&[(0, 1), (0, 2), (1, 3), (1, 4)], &[])],
    ];
    let (_folder, socket, _) = socket();
    let rules = keelway_types::Rules::Solana;
    let mut node =
        TestNode::with(keelway_log::Options { rules, ..keelway_log::Options::new(CHAIN, 1 << 30) });
    let running = Running::ready(&socket, &node);
    running.feed.follow_chain(|| keelway_stream::Present { tip: Some(1), ..Default::default() });
    let ports = Ports::beside(&running);
    let mut client = entries(ports.entries).await.unwrap();
    let version_of = |slot, version: usize| {
        let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset: 1, parent_id: [9; 32] };
        let mut encoder = BlockEncoder::new(plan);
        ['a', 'b', 'c', 'd', 'e'].map(|letter| {
            let plan = encoder.plan(Shape { k: 2, m: 2 }, END_OF_BATCH);
            encoder.encode(&leader(), &plan, format!("{version}{letter}").as_bytes())
        })
    };
    let mut step = async |slot, (sent, owed): Step| {
        let versions = [0, 1].map(|version| version_of(slot, version));
        node.send(sent.iter().map(|&(version, nth)| &versions[version][nth]));
        running.feed.committed();
        for batch in owed {
            let entry = tokio::time::timeout(PATIENCE, client.message()).await.expect("a batch");
            let entry = entry.unwrap().unwrap();
            assert_eq!((entry.slot, &entry.entries[..]), (slot, batch.as_bytes()));
        }
    };
    for (slot, steps) in (1..).step_by(2).zip(cases) {
        for next in steps {
            step(slot, *next).await;
        }
        // A later slot's batch from beyond a hole comes after all that this slot will give.
        step(slot + 1, (&[(0, 1), (0, 2)], &["0c"])).await;
    }
}

/// Submits three calls of nearly 4 MiB at once.
async fn submit_largest_calls(channel: tonic::transport::Channel) -> Result<(), Status> {
    let submit = async || {
        let fragments = vec![Bytes::from(vec![1; 1228]); LARGEST_CALL_FRAGMENTS];
        let mut request = tonic::Request::new(proto::SubmitFragmentsRequest { fragments });
        request.metadata_mut().insert("authorization", format!("Bearer {HOST}").parse().unwrap());
        proto::keelway_client::KeelwayClient::new(channel.clone()).submit_fragments(request).await
    };
    tokio::try_join!(submit(), submit(), submit()).map(drop)
}

#[tokio::test]
async fn a_remote_leader_that_follows_can_have_three_of_the_largest_calls_open() {
    let (_folder, socket, _) = socket();
    let running = Running::ready(&socket, &TestNode::new(ROOMY_BYTES));
    let ports = Ports::beside(&running);
    let mut follower = ports.client(HOST).follow(Inventory::from_slot(1));
    follower.next_batch().await.unwrap();
    let channel = Endpoint::from_shared(format!("http://{}", ports.api)).unwrap().connect().await;
    submit_largest_calls(channel.unwrap()).await.unwrap();

    let mut streams = Vec::new();
    while let Some(stream) = try_subscribe(&ports.client(HOST), Start::Oldest).await {
        streams.push(stream);
    }
    assert!(streams.len() < 13, "one address's streams leave a quarter to the others");
}

#[tokio::test]
async fn a_remote_leaders_calls_wait_for_no_round_trip() {
    let (_folder, socket, _) = socket();
    let running = Running::ready(&socket, &TestNode::new(ROOMY_BYTES));
    let ports = Ports::beside(&running);
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", proxy.local_addr().unwrap());
    let (way_back, is_cut) = oneshot::channel::<()>();
    let mut node = tokio::net::TcpStream::connect(ports.api).await.unwrap();
    tokio::spawn(async move {
        let (mut leader, _) = proxy.accept().await.unwrap();
        let (mut near, mut far) = (leader.split(), node.split());
        let back = async {
            tokio::select! { biased; _ = is_cut => {}, _ = tokio::io::copy(&mut far.0, &mut near.1) => {} }
        };
        tokio::join!(tokio::io::copy(&mut near.0, &mut far.1), back)
    });
    let channel = Endpoint::from_shared(url).unwrap().connect().await.unwrap();
    // An answer shows that the connection's settings have come.
    let mut stub = proto::keelway_client::KeelwayClient::new(channel.clone());
    stub.status(proto::StatusRequest::default()).await.unwrap_err();
    drop(way_back);
    tokio::spawn(submit_largest_calls(channel));
    let all_taken = async {
        while running.host.submitted.lock().unwrap().len() < 3 * LARGEST_CALL_FRAGMENTS {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(PATIENCE, all_taken).await.expect("they need no word from the node");
}
