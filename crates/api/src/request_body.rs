//! Reads the rest of a request that was answered before it had all come, as a refused one is.
//!
//! The `h2` crate charges each small frame to a budget of the connection, and refunds it only when the
//! frame is read. If a few hundred bodies were dropped, it would close the connection, and the subscription on it.

use std::pin::Pin;
use std::task::{Context, Poll};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming};

use crate::admission::REQUEST_TIME;
use crate::tasks::Tasks;

/// A request's body. What is left of it when it is dropped is read and discarded.
pub(crate) struct RequestBody {
    /// `None` once it has ended.
    body: Option<Incoming>,
    tasks: Tasks,
}

impl RequestBody {
    pub fn new(body: Incoming, tasks: Tasks) -> Self {
        Self { body: Some(body), tasks }
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, hyper::Error>>> {
        let Some(body) = &mut self.body else { return Poll::Ready(None) };
        let polled = Pin::new(body).poll_frame(cx);
        self.body.take_if(|_| matches!(polled, Poll::Ready(None | Some(Err(_)))));
        polled
    }
}

impl Drop for RequestBody {
    fn drop(&mut self) {
        if let Some(mut body) = self.body.take().filter(|body| !body.is_end_stream()) {
            self.tasks.spawn(async move {
                let discard = async { while let Some(Ok(_)) = body.frame().await {} };
                _ = tokio::time::timeout(REQUEST_TIME, discard).await;
            });
        }
    }
}
