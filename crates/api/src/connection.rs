//! A consumer's socket, which asks to hear of room to write only while it has none.
//!
//! tokio's own socket always asks. A Unix socket then wakes its sender each time the other end reads,
//! which doubles the wake-ups of a live stream.

use std::{
    io::{self, IoSlice, Read, Write},
    net::Shutdown,
    os::unix::net::UnixStream,
    pin::Pin,
    task::{Context, Poll, ready},
};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf, unix::AsyncFd};

/// Lets a batch go out in one write. The kernel may grant less.
const SEND_BUFFER_BYTES: usize = 1 << 20;

pub(crate) struct Connection {
    socket: AsyncFd<UnixStream>,
    /// A second descriptor of the socket, since each can be registered only once.
    waiting_for_room: Option<AsyncFd<UnixStream>>,
}

impl Connection {
    pub async fn accept(listener: &tokio::net::UnixListener) -> io::Result<Self> {
        let socket = listener.accept().await?.0.into_std()?;
        SockRef::from(&socket).set_send_buffer_size(SEND_BUFFER_BYTES)?;
        Ok(Self {
            socket: AsyncFd::with_interest(socket, Interest::READABLE)?,
            waiting_for_room: None,
        })
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            let mut readable = ready!(self.socket.poll_read_ready(cx))?;
            if let Ok(read) =
                readable.try_io(|socket| socket.get_ref().read(buf.initialize_unfilled()))
            {
                return Poll::Ready(read.map(|bytes| buf.advance(bytes)));
            }
        }
    }
}

impl AsyncWrite for Connection {
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            if let Some(waiting) = &self.waiting_for_room {
                ready!(waiting.poll_write_ready(cx))?.retain_ready();
                self.waiting_for_room = None;
            }
            match self.socket.get_ref().write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    let socket = self.socket.get_ref().try_clone()?;
                    self.waiting_for_room =
                        Some(AsyncFd::with_interest(socket, Interest::WRITABLE)?);
                }
                written => return Poll::Ready(written),
            }
        }
    }

    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.socket.get_ref().shutdown(Shutdown::Write))
    }
}

impl tonic::transport::server::Connected for Connection {
    type ConnectInfo = ();

    fn connect_info(&self) {}
}
