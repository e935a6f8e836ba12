//! Reads a request's frames as they come, even if its service does not ask for them or has answered already.
//!
//! In the `h2` crate, a frame that waits keeps its whole read buffer alive. Each small one is also charged to a
//! budget of the connection, and refunded only when it is read. If a few hundred bodies were dropped, the crate
//! would close the connection, and the subscription on it.

use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, Limited, StreamBody};
use hyper::body::{Body, Frame, Incoming};
use keelway_proto::Refusal;
use tokio::io::{AsyncWriteExt, DuplexStream};
use tokio::sync::oneshot;
use tokio_util::io::ReaderStream;
use tonic::Status;
use tower::BoxError;

use crate::limits::quota::Permit;
use crate::transport::connection::RECEIVE_WINDOW_BYTES;
use crate::transport::tasks::Tasks;

/// How far a request may fall behind the least rate. One that never ends would hold its bytes for ever.
pub(crate) const REQUEST_TIME: Duration = Duration::from_secs(10);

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

    /// For a stream of any length, of which so many bytes wait in a copy. It goes on until the sender is dropped.
    /// Small frames can't wait outside the copy, so those that don't fit take more memory, as far as `permit` allows.
    pub fn copy_ahead(
        self,
        most_bytes: usize,
        mut permit: Permit,
    ) -> (DuplexStream, oneshot::Sender<()>) {
        let ((copy, mut writer), (stop, stopped)) =
            (tokio::io::duplex(most_bytes), oneshot::channel());
        let mut small_frames = self.tasks.small_frames();
        self.tasks.clone().spawn(async move {
            let (mut frames, mut extra) = (self.into_data_stream().fuse(), Vec::new());
            let copy_all = async {
                while let Ok(Some(mut data)) = frames.try_next().await {
                    let mut size = 0;
                    while !data.is_empty() {
                        tokio::select! {
                            biased;
                            written = writer.write_buf(&mut data) => { written.ok()?; }
                            Ok(()) = small_frames.changed() => {
                                // A vector may take twice its length.
                                while permit.grow_to(2 * (size + extra.len() + RECEIVE_WINDOW_BYTES as usize)).is_ok()
                                    && let Some(Some(frame)) = frames.next().now_or_never()
                                {
                                    extra.extend_from_slice(&frame.ok()?);
                                }
                            }
                        }
                        if data.is_empty() {
                            (size, data) = (extra.len(), std::mem::take(&mut extra).into());
                        }
                    }
                }
                Some(())
            };
            tokio::select! {
                _ = copy_all => {}
                _ = stopped => {}
            }
        });
        (copy, stop)
    }

    /// For a service that reads at its own pace. The request waits in a copy, and fails past `most_bytes`.
    pub fn read_ahead(
        self,
        most_bytes: usize,
        cause: Failure,
    ) -> impl Body<Data = Bytes, Error = BoxError> {
        let ((copy, mut writer), (mut failed, failure)) =
            (tokio::io::duplex(most_bytes), oneshot::channel::<BoxError>());
        self.tasks.clone().spawn(async move {
            let mut frames = Limited::new(self, most_bytes).into_data_stream();
            let copy_all = async {
                while let Some(data) = frames.try_next().await? {
                    writer.write_all(&data).await?;
                }
                Ok::<_, BoxError>(())
            };
            tokio::select! {
                copied = copy_all => if let Err(error) = copied {
                    _ = cause.0.set(format!("{error}; this call may send {most_bytes} bytes in all"));
                    _ = failed.send(error);
                },
                () = failed.closed() => {}
            }
        });
        let end = stream::once(failure).filter_map(async |failure| failure.ok().map(Err));
        StreamBody::new(ReaderStream::new(copy).map_ok(Frame::data).err_into().chain(end))
    }
}

/// Why a request that was read ahead has failed, once it has.
#[derive(Clone, Default)]
pub(crate) struct Failure(Arc<OnceLock<String>>);

impl Failure {
    /// Has the answer end with it. The reflection service takes a failed request for its end, and says OK.
    pub fn ending(self, answer: tonic::body::Body) -> tonic::body::Body {
        tonic::body::Body::new(answer.map_frame(move |mut frame| {
            if let Some((trailers, cause)) = frame.trailers_mut().zip(self.0.get()) {
                _ = Status::from(Refusal::Invalid(cause.clone())).add_header(trailers);
            }
            frame
        }))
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
