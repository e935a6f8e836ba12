//! Serves `/metrics`, `/health` and `/ready`. Connections are few and short, so that clients of
//! this port can't take the node's memory or descriptors. A real one is answered at once, so the
//! oldest makes way for a new one, and leaked ones can't fail a health check.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

use super::metrics;
use crate::NodeHandle;

const MAX_CONNECTIONS: usize = 32;
const MAX_REQUEST_BYTES: usize = 16 << 10;
const CONNECTION_TIME: Duration = Duration::from_secs(5);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
const PROMETHEUS_TEXT: &str = "text/plain; version=0.0.4; charset=utf-8";
const PLAIN_TEXT: &str = "text/plain; charset=utf-8";

pub async fn serve(listener: TcpListener, node: NodeHandle) {
    let mut open = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY).await;
            continue;
        };
        let node = node.clone();
        let service = service_fn(move |request: Request<_>| {
            std::future::ready(Ok::<_, Infallible>(answer(request.uri().path(), &node)))
        });
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        open.retain(|task| !task.is_finished());
        open.push_back(tokio::spawn(tokio::time::timeout(CONNECTION_TIME, connection)));
        if open.len() > MAX_CONNECTIONS {
            open.pop_front().inspect(JoinHandle::abort);
        }
        // Lets each connection be read before later ones can push it out.
        tokio::task::yield_now().await;
    }
}

fn answer(path: &str, node: &NodeHandle) -> Response<String> {
    let verdict = |problem: Option<String>| match problem {
        None => (StatusCode::OK, PLAIN_TEXT, "ok\n".into()),
        Some(why) => (StatusCode::SERVICE_UNAVAILABLE, PLAIN_TEXT, why + "\n"),
    };
    let (status, content_type, body) = match path {
        "/metrics" => (StatusCode::OK, PROMETHEUS_TEXT, metrics::render(node)),
        "/health" => verdict(node.health().err()),
        "/ready" => verdict(node.readiness().err()),
        _ => (StatusCode::NOT_FOUND, PLAIN_TEXT, "try /metrics, /health or /ready\n".into()),
    };
    let mut response = Response::new(body);
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}
