//! An HTTP/2 connection without a task of its own. It moves only while its caller waits on it.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use futures_util::FutureExt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::address::{Address, Stream};
use crate::batches::disconnected;
use crate::keep_alive::{KeepAlive, Quiet};
use crate::{Error, LARGEST_FRAME_BYTES, RECEIVE_WINDOW_BYTES};

pub(crate) struct Connection {
    pub calls: h2::client::SendRequest<Bytes>,
    /// `None` once it has ended. Its call then gives what has come, and an error.
    http2: Option<h2::client::Connection<Socket>>,
    has_read: Arc<AtomicBool>,
    /// `None` on a Unix socket, which can't die unnoticed.
    keep_alive: Option<KeepAlive>,
    /// When bytes other than a pong last came. The call clears it at the end of each message.
    pub last_read: Option<Instant>,
}

/// Pings and their like are smaller.
const LEAST_REQUEST_PIECE_BYTES: usize = 256;

/// When a socket last took a piece of a request.
pub(crate) type LastWrite = watch::Sender<Option<Instant>>;

impl Connection {
    pub async fn open(address: &Address, last_write: LastWrite) -> Result<Self, Error> {
        let stream = address.connect().await?;
        let has_read = Arc::new(AtomicBool::new(false));
        let (calls, mut http2) = h2::client::Builder::new()
            .initial_window_size(RECEIVE_WINDOW_BYTES)
            .initial_connection_window_size(RECEIVE_WINDOW_BYTES)
            .max_frame_size(LARGEST_FRAME_BYTES)
            .handshake(Socket { stream, has_read: has_read.clone(), last_write })
            .await
            .map_err(disconnected)?;
        let keep_alive = http2.ping_pong().filter(|_| address.is_remote()).map(KeepAlive::new);
        Ok(Self { calls, http2: Some(http2), has_read, keep_alive, last_read: None })
    }

    /// Takes in what has come while nobody waited, and returns whether that was the node's hanging up.
    pub fn has_ended(&mut self) -> bool {
        self.read_until(|_| Poll::<()>::Pending).now_or_never();
        self.http2.is_none()
    }

    /// Reads the socket, a piece at a time, until the call has what `poll` waits for.
    pub async fn read_until<T>(&mut self, mut poll: impl FnMut(&mut Context<'_>) -> Poll<T>) -> T {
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
                if !may_have_more {
                    may_have_more = self.has_just_pinged(cx);
                } else if !self.keep_alive.as_mut().is_some_and(|it| it.on_read(cx)) {
                    self.last_read = Some(Instant::now());
                }
            }
        })
        .await
    }

    /// Pings a quiet connection, and ends one that has not answered.
    fn has_just_pinged(&mut self, cx: &mut Context<'_>) -> bool {
        let quiet = self.keep_alive.as_mut().map(|it| it.on_quiet(cx));
        self.http2.take_if(|_| matches!(quiet, Some(Quiet::Dead)));
        matches!(quiet, Some(Quiet::Pinged))
    }
}

/// Reads once, and again only when `has_read` has been cleared. HTTP/2 would read all that has come.
struct Socket {
    stream: Box<dyn Stream>,
    has_read: Arc<AtomicBool>,
    last_write: LastWrite,
}

impl Socket {
    fn note_write(&self, bytes: usize) -> usize {
        if bytes >= LEAST_REQUEST_PIECE_BYTES {
            self.last_write.send_replace(Some(Instant::now()));
        }
        bytes
    }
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
        Pin::new(&mut self.stream).poll_write(cx, bytes).map_ok(|it| self.note_write(it))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices).map_ok(|it| self.note_write(it))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
