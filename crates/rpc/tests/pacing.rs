//! A client against servers with rate limits, on tokio's paused clock.

use std::sync::Arc;
use std::time::Duration;

use keelway_rpc::{Fault, Pending, Response, Rpc, Transport};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;

const SECOND: Duration = Duration::from_secs(1);

/// Answers `refusal` to a call if it has served `most` in the last second.
struct Server {
    most: usize,
    refusal: Response,
    /// When each call came, and whether it was served.
    calls: Mutex<Vec<(Instant, bool)>>,
}

impl Transport for Server {
    fn post(&self, _: String, _: usize) -> Pending<'_> {
        let mut calls = self.calls.lock();
        let is_served =
            calls.iter().filter(|it| it.1 && it.0.elapsed() < SECOND).count() < self.most;
        calls.push((Instant::now(), is_served));
        let served = response(200, None, r#"{"result": 7}"#);
        Box::pin(std::future::ready(Ok(if is_served { served } else { self.refusal.clone() })))
    }
}

fn response(status: u16, retry_after: Option<u64>, body: &str) -> Response {
    Response { status, retry_after: retry_after.map(Duration::from_secs), body: body.into() }
}

fn serve(most: usize, refusal: Response) -> (Arc<Server>, Rpc) {
    let server = Arc::new(Server { most, refusal, calls: Mutex::default() });
    (server.clone(), Rpc::over(server))
}

async fn call_from_three_tasks(rpc: &Rpc) {
    let calls = |rpc: Rpc| async move {
        for _ in 0..100 {
            assert_eq!(rpc.slot().await.unwrap().slot, 7);
        }
    };
    JoinSet::from_iter(vec![rpc.clone(); 3].into_iter().map(calls)).join_all().await;
}

#[tokio::test(start_paused = true)]
async fn five_calls_a_second_are_enough_and_no_call_comes_before_retry_after() {
    for refusal in [
        response(429, Some(10), ""),
        response(503, Some(3), ""),
        response(429, None, ""),
        response(200, Some(10), r#"{"error": {"code": -32000}}"#),
        response(200, None, r#"{"error": {"code": 429}}"#),
        response(200, None, r#"{"error": {"code": -32005}}"#),
    ] {
        let (server, rpc) = serve(5, refusal.clone());
        call_from_three_tasks(&rpc).await;
        let calls = server.calls.lock();
        let refused = Vec::from_iter(calls.windows(2).filter(|it| !it[0].1));
        assert!((1..=2).contains(&refused.len()), "{refusal:?}");
        let pause = refusal.retry_after.unwrap_or(SECOND / 2);
        assert!(refused.iter().all(|it| it[1].0 - it[0].0 >= pause), "{refusal:?}");
        assert_eq!(rpc.refusal(), None);
    }
}

#[tokio::test(start_paused = true)]
async fn no_call_waits_for_an_rpc_that_has_never_refused_one() {
    let (server, rpc) = serve(usize::MAX, response(429, None, ""));
    let began = Instant::now();
    call_from_three_tasks(&rpc).await;
    assert_eq!((server.calls.lock().len(), began.elapsed()), (300, Duration::ZERO));
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_always_refused_fails_and_an_impatient_one_is_not_even_sent() {
    let (server, rpc) = serve(0, response(429, Some(60), ""));
    let error = rpc.slot().await.unwrap_err();
    assert!(matches!(error.fault, Fault::Http(status) if status == 429));
    let (sent, since) = (server.calls.lock().len(), Instant::now());
    assert_eq!(rpc.impatient().genesis().await, Err(error.clone()));
    assert_eq!((server.calls.lock().len(), since.elapsed()), (sent, Duration::ZERO));
    assert_eq!(rpc.refusal(), Some(error));
}
