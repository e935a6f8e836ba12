//! A client leaves a node that is silent, and keeps one that is only slow. The nodes are mocks.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use h2::SendStream;
use keelway_client::proto::{HEARTBEAT_HEADER, SubscribeRequest, encode_message};
use keelway_client::{Client, Event, EventBatch, Start};
use prost::Message;
use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::{sleep, timeout};
use tonic::codegen::http::Response;

const LONG: Duration = Duration::from_secs(100);

struct Mock {
    client: Client,
    /// The `Subscribe` and `History` calls, each after its first, empty batch.
    calls: UnboundedReceiver<(SubscribeRequest, SendStream<Bytes>)>,
    connections: Arc<AtomicUsize>,
    /// The connections before this one carry nothing more, and stay open.
    first_alive: Arc<AtomicUsize>,
}

async fn mock() -> Mock {
    // A paused clock would jump to the next timeout while bytes are on their way.
    tokio::spawn(async {
        loop {
            sleep(Duration::from_millis(20)).await;
            std::thread::sleep(Duration::from_micros(300));
        }
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (sender, calls) = unbounded_channel();
    let (connections, first_alive) = <(Arc<AtomicUsize>, Arc<AtomicUsize>)>::default();
    let (count, alive) = (connections.clone(), first_alive.clone());
    tokio::spawn(async move {
        loop {
            let (stream, _) = listener.accept().await.unwrap();
            stream.set_nodelay(true).unwrap();
            let (number, alive, sender) =
                (count.fetch_add(1, Relaxed), alive.clone(), sender.clone());
            let mut serving = Box::pin(async move {
                let mut connection = h2::server::handshake(stream).await.ok()?;
                let mut unanswered = Vec::new();
                loop {
                    let (request, mut respond) = connection.accept().await?.ok()?;
                    if !["/Subscribe", "/History"]
                        .iter()
                        .any(|it| request.uri().path().ends_with(it))
                    {
                        unanswered.push((request, respond));
                        continue;
                    }
                    let sender = sender.clone();
                    tokio::spawn(async move {
                        let request = request.into_body().data().await?.ok()?;
                        let head = Response::builder().header(HEARTBEAT_HEADER, "1").body(());
                        let mut body = respond.send_response(head.unwrap(), false).ok()?;
                        body.send_data(batch(0), false).ok()?;
                        sender.send((SubscribeRequest::decode(&request[5..]).unwrap(), body)).ok()
                    });
                }
            });
            tokio::spawn(std::future::poll_fn(move |cx| match number < alive.load(Relaxed) {
                true => std::task::Poll::<Option<()>>::Pending,
                false => serving.as_mut().poll(cx),
            }));
        }
    });
    Mock { client: Client::remote(&url, None, None).unwrap(), calls, connections, first_alive }
}

fn batch(events: usize) -> Bytes {
    let batch = EventBatch { events: vec![Event::default(); events], ..Default::default() };
    encode_message(&batch, &mut BytesMut::new())
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_trickles_in_is_no_silence() {
    let (mut slow, other) = (mock().await, mock().await);
    let mut events = slow.client.or(other.client).subscribe(Start::Oldest);
    tokio::spawn(async move {
        let (_, mut body) = slow.calls.recv().await.unwrap();
        for piece in batch(30).chunks(1) {
            body.send_data(Bytes::copy_from_slice(piece), false).unwrap();
            sleep(Duration::from_millis(200)).await;
        }
        pending::<()>().await;
    });
    timeout(LONG, events.next()).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_lone_node_is_kept_while_it_answers_pings_and_called_again_once_it_does_not() {
    let mut node = mock().await;
    let mut events = node.client.subscribe(Start::Oldest);
    tokio::spawn(async move { events.next().await });
    let _first = node.calls.recv().await;
    assert!(timeout(LONG, node.calls.recv()).await.is_err());
    node.first_alive.store(node.connections.load(Relaxed), Relaxed);
    assert!(timeout(LONG, node.calls.recv()).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_fetch_waits_for_a_slow_node_and_fails_on_a_dead_connection() {
    let node = mock().await;
    let mut fetch = Box::pin(node.client.fetch_block(1, [0; 32]));
    assert!(timeout(LONG, &mut fetch).await.is_err());
    node.first_alive.store(1, Relaxed);
    assert!(timeout(LONG, fetch).await.unwrap().is_err_and(|error| error.is_temporary()));
}

#[tokio::test(start_paused = true)]
async fn a_fill_that_is_switched_on_midway_tells_the_node() {
    let mut node = mock().await;
    let mut events = node.client.subscribe(Start::Oldest);
    events.next_batch().await.unwrap();
    let (first, _open) = node.calls.recv().await.unwrap();
    assert!(!first.gap_if_too_old);
    tokio::spawn(async move { events.fill_gaps().next().await });
    let (second, _) = timeout(LONG, node.calls.recv()).await.unwrap().unwrap();
    assert!(second.gap_if_too_old);
}

#[tokio::test]
async fn a_history_that_has_failed_never_looks_complete() {
    let mut node = mock().await;
    let mut history = node.client.history(0, 0).await.unwrap();
    let (_, mut body) = node.calls.recv().await.unwrap();
    let mut trailers = Default::default();
    tonic::Status::unavailable("stopping").add_header(&mut trailers).unwrap();
    body.send_trailers(trailers).unwrap();
    let first = history.next().await.err().map(|it| it.to_string());
    assert!(first.is_some());
    assert_eq!(history.next().await.err().map(|it| it.to_string()), first);
}

#[tokio::test]
async fn a_tls_front_in_trouble_is_waited_for() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    const INTERNAL_ERROR: [u8; 7] = [21, 3, 3, 0, 2, 2, 80];
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        let (mut stream, _) = listener.accept().await.unwrap();
        stream.read_u8().await.unwrap();
        stream.write_all(&INTERNAL_ERROR).await.unwrap();
        pending::<()>().await;
    });
    let trusted = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/any.pem");
    let client = Client::remote(&url, None, Some(trusted.as_ref())).unwrap();
    let error = client.status().await.unwrap_err();
    assert!(error.is_temporary() && error.to_string().contains("InternalError"), "{error}");
}
