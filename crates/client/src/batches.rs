//! One `Subscribe` or `Follow` call, on a connection that the caller's own task reads.
//!
//! A stock gRPC client reads the socket in a task of its own, and copies each message once more.
//! Here a range's bytes stay in the buffer that the kernel wrote them to. Nothing is read ahead
//! either, so a backlog needs no fresh memory, and the node sees when its consumer is stuck.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes, BytesMut};
use futures_util::FutureExt;
use keelway_proto::{HEARTBEAT_HEADER, LARGEST_MESSAGE_BYTES, PREFIX_BYTES, Refusal};
use prost::Message;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tonic::codegen::http::{HeaderMap, Request, header};
use tonic::{Code, Status};

use crate::address::{Address, Stream};
use crate::{Error, LARGEST_FRAME_BYTES, RECEIVE_WINDOW_BYTES, user_agent};

/// The batches of one call. Dropping a pending [`next`](Self::next) loses none.
pub(crate) struct Batches {
    connection: Connection,
    body: h2::RecvStream,
    messages: Messages,
    /// Whether the node has said that it sends heartbeats. If not, its silence says nothing.
    pub has_heartbeats: bool,
}

impl Batches {
    pub async fn open(address: &Address, method: &str, request: Bytes) -> Result<Self, Error> {
        let (stream, has_read) = (address.connect().await?, Arc::new(AtomicBool::new(false)));
        let (mut calls, http2) = h2::client::Builder::new()
            .initial_window_size(RECEIVE_WINDOW_BYTES)
            .initial_connection_window_size(RECEIVE_WINDOW_BYTES)
            .max_frame_size(LARGEST_FRAME_BYTES)
            .handshake(Socket { stream, has_read: has_read.clone() })
            .await
            .map_err(disconnected)?;
        let mut head = Request::post(format!("{}keelway.v1.Keelway/{method}", address.origin()))
            .header(header::CONTENT_TYPE, "application/grpc")
            .header(header::TE, "trailers")
            .body(())
            .map(|head| address.with_token(head))
            .map_err(disconnected)?;
        head.headers_mut().extend(user_agent().map(|name| (header::USER_AGENT, name)));
        let (mut response, mut sending) = calls.send_request(head, false).map_err(disconnected)?;
        sending.send_data(request, true).map_err(disconnected)?;

        let mut connection = Connection { http2: Some(http2), has_read };
        let response = connection.read_until(|cx| response.poll_unpin(cx)).await;
        let (head, body) = response.map_err(disconnected)?.into_parts();
        match error_in(&head.headers) {
            Some(error) => Err(error),
            None => {
                let has_heartbeats = head.headers.contains_key(HEARTBEAT_HEADER);
                Ok(Self { connection, body, messages: Messages::default(), has_heartbeats })
            }
        }
    }

    pub async fn next<B: Message + Default>(&mut self) -> Result<B, Error> {
        let Self { connection, body, messages, .. } = self;
        loop {
            if let Some(message) = messages.next()? {
                return B::decode(message).map_err(disconnected);
            }
            let Some(frame) = connection.read_until(|cx| body.poll_data(cx)).await else {
                let trailers = connection.read_until(|cx| body.poll_trailers(cx)).await;
                let error = trailers.map_err(disconnected)?.as_ref().and_then(error_in);
                return Err(error.unwrap_or_else(|| disconnected("the stream ended")));
            };
            messages.frame = frame.map_err(disconnected)?;
            body.flow_control().release_capacity(messages.frame.len()).map_err(disconnected)?;
        }
    }
}

fn error_in(headers: &HeaderMap) -> Option<Error> {
    let status = Status::from_header_map(headers)?;
    match status.code() {
        Code::Ok => None,
        Code::Unimplemented => {
            Some(Refusal::Invalid("the node's version lacks this call; upgrade it".into()).into())
        }
        _ => Some(status.into()),
    }
}

fn disconnected(cause: impl ToString) -> Error {
    Error::Disconnected(cause.to_string())
}

/// Cuts HTTP/2 frames into gRPC messages. Only a message that spans frames is copied.
#[derive(Default)]
struct Messages {
    /// What is left of the last frame.
    frame: Bytes,
    /// The start of a message, from earlier frames.
    begun: BytesMut,
}

impl Messages {
    /// `None` once it needs another frame.
    fn next(&mut self) -> Result<Option<Bytes>, Error> {
        let mut rest = (&self.begun[..]).chain(&self.frame[..]);
        let stated =
            rest.try_get_u8().and_then(|_| rest.try_get_u32()).unwrap_or_default() as usize;
        if stated > LARGEST_MESSAGE_BYTES {
            return Err(disconnected(format!("a message has {stated} bytes")));
        }
        let lacking = PREFIX_BYTES + stated - self.begun.len();
        let part = self.frame.split_to(lacking.min(self.frame.len()));
        let is_whole = part.len() == lacking;
        if is_whole && self.begun.is_empty() {
            return Ok(Some(part.slice(PREFIX_BYTES..)));
        }
        self.begun.extend_from_slice(&part);
        Ok(is_whole.then(|| self.begun.split().freeze().slice(PREFIX_BYTES..)))
    }
}

struct Connection {
    /// `None` once it has ended. Its call then gives what has come, and an error.
    http2: Option<h2::client::Connection<Socket>>,
    has_read: Arc<AtomicBool>,
}

impl Connection {
    /// Reads the socket, a piece at a time, until the call has what `poll` waits for.
    async fn read_until<T>(&mut self, mut poll: impl FnMut(&mut Context<'_>) -> Poll<T>) -> T {
        // The call can only get further when this function reads the socket, so it needs no waker.
        let mut poll = || poll(&mut Context::from_waker(Waker::noop()));
        poll_fn(|cx| {
            let mut may_have_more = true;
            loop {
                match poll() {
                    Poll::Pending if may_have_more => {}
                    polled => return polled,
                }
                self.has_read.store(false, Relaxed);
                self.http2.take_if(|http2| http2.poll_unpin(cx).is_ready());
                may_have_more = self.has_read.load(Relaxed);
            }
        })
        .await
    }
}

/// Reads once, and again only when `has_read` has been cleared. HTTP/2 would read all that has come.
struct Socket {
    stream: Box<dyn Stream>,
    has_read: Arc<AtomicBool>,
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.has_read.load(Relaxed) {
            return Poll::Pending;
        }
        let read = ready!(Pin::new(&mut self.stream).poll_read(cx, buf));
        self.has_read.store(true, Relaxed);
        Poll::Ready(read)
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_come_whole_wherever_the_frames_end() {
        let sent = [&b"first"[..], b"", b"x", b"the last one"];
        let prefixed = |message: &[u8]| [&[0, 0, 0, 0, message.len() as u8], message].concat();
        let stream = Bytes::from(sent.map(prefixed).concat());
        for frame_bytes in 1..=stream.len() {
            let (mut messages, mut got) = (Messages::default(), Vec::new());
            for frame in stream.chunks(frame_bytes) {
                messages.frame = stream.slice_ref(frame);
                got.extend(std::iter::from_fn(|| messages.next().unwrap()));
            }
            assert_eq!(got, sent);
            let is_in_place = stream.as_ptr_range().contains(&got[3].as_ptr());
            assert!(is_in_place || frame_bytes < stream.len());
        }
    }

    #[test]
    fn a_message_that_is_too_large_is_an_error() {
        let frame = Bytes::from_static(b"\0\0\x40\0\x01");
        assert!(Messages { frame, ..Messages::default() }.next().is_err());
    }
}
