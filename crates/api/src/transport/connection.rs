//! A consumer's socket, which asks to hear of room to write only while it has none.
//!
//! tokio's own socket always asks. A Unix socket then wakes its sender each time the other end reads,
//! which doubles the wake-ups of a live stream.

use std::{
    io::{self, IoSlice, Read, Write},
    net::Shutdown,
    os::{fd::AsRawFd, unix::net::UnixStream},
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf, unix::AsyncFd};

use crate::transport::frame_ends::{FrameEnds, SMALL_FRAME_BYTES};
use crate::transport::tasks::{Tasks, end_turn_to_read, keep_turn_to_read, take_turn_to_read};

/// What a connection can make the node read before any call has looked at it.
pub(crate) const RECEIVE_WINDOW_BYTES: u32 = 128 << 10;
/// The calls of one read are started before the next read, so this bounds those that wait.
/// The rest of a frame that has begun does not count.
pub(crate) const LARGEST_READ_BYTES: usize = 8 << 10;
/// A turn's last read goes past this, and a request that is handed to another task waits for two turns.
const PACED_TURN_BYTES: usize = RECEIVE_WINDOW_BYTES as usize / 4;
/// With this window, `h2` closes a connection that has about 256 small frames unread. So after this many, the calls
/// get a turn to take theirs.
const SMALL_FRAMES_PER_TURN: usize = 32;
/// Lets a batch go out in one write. The kernel may grant less.
const SEND_BUFFER_BYTES: usize = 1 << 20;
/// Two or three batches, which is enough to keep a consumer busy.
const SMALL_SEND_BUFFER_BYTES: usize = 128 << 10;
/// Linux doubles the size that it is asked for.
pub(crate) const MOST_UNREAD_BYTES: usize = 2 * SEND_BUFFER_BYTES;

/// Keeps `held` until the connection has written the last of `bytes`.
pub(crate) fn holding(bytes: Bytes, held: impl Send + 'static) -> Bytes {
    struct Unwritten<T>(Bytes, T);
    impl<T> AsRef<[u8]> for Unwritten<T> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    Bytes::from_owner(Unwritten(bytes, held))
}

/// Tells how much a connection has written that the other end has not read.
#[derive(Clone, Debug, Default)]
pub(crate) struct Unread(Weak<UnixStream>);

impl Unread {
    pub fn is_open(&self) -> bool {
        self.0.strong_count() > 0
    }

    /// Keeps it small, or allows the usual again.
    pub fn keep_small(&self, is_small: bool) {
        let bytes = if is_small { SMALL_SEND_BUFFER_BYTES } else { SEND_BUFFER_BYTES };
        self.0.upgrade().inspect(|it| _ = SockRef::from(it).set_send_buffer_size(bytes));
    }

    /// It includes the kernel's own overhead for each write.
    #[expect(unsafe_code, reason = "no library has this ioctl")]
    pub fn bytes(&self) -> usize {
        let Some(socket) = self.0.upgrade() else { return 0 };
        let mut bytes: libc::c_int = 0;
        // SAFETY: the socket is open, and the call writes one `int`, or nothing if it fails.
        unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
        bytes as usize
    }
}

pub(crate) struct Connection {
    /// `None` only if it could not be registered again.
    socket: Option<AsyncFd<Arc<UnixStream>>>,
    wants_room: bool,
    frames: FrameEnds,
    /// The rest of a read that had too many small frames for one turn.
    put_off: Bytes,
    /// Since the count of small frames began.
    counted_bytes: usize,
    tasks: Tasks,
}

impl Connection {
    pub fn new(socket: tokio::net::UnixStream, tasks: Tasks) -> io::Result<Self> {
        SockRef::from(&socket).set_send_buffer_size(SEND_BUFFER_BYTES)?;
        let socket = {
            let _runtime = tasks.runtime().enter();
            Some(register(socket.into_std()?.into(), Interest::READABLE)?)
        };
        Ok(Self {
            socket,
            wants_room: false,
            frames: FrameEnds::new(),
            put_off: Bytes::new(),
            counted_bytes: 0,
            tasks,
        })
    }

    /// How many of these next bytes belong to this turn.
    fn share_of_turn(&mut self, bytes: &[u8]) -> usize {
        let (mut taken, mut is_bulk) = (0, true);
        while taken < bytes.len() && self.frames.small_frames < SMALL_FRAMES_PER_TURN {
            let end = bytes.len().min(taken + self.frames.payload_left + SMALL_FRAME_BYTES);
            is_bulk &= self.frames.pass(&bytes[taken..end]);
            taken = end;
        }
        self.counted_bytes += taken;
        let are_many = self.frames.small_frames >= SMALL_FRAMES_PER_TURN;
        if are_many {
            self.tasks.note_small_frames();
        }
        // At most a window is unread, so the few small frames among large ones never add up.
        if are_many || self.counted_bytes > RECEIVE_WINDOW_BYTES as usize {
            (self.frames.small_frames, self.counted_bytes) = (0, 0);
        }
        note_read(is_bulk, taken);
        taken
    }

    pub fn unread(&self) -> Unread {
        Unread(self.socket().map(|it| Arc::downgrade(it.get_ref())).unwrap_or_default())
    }

    fn socket(&self) -> io::Result<&AsyncFd<Arc<UnixStream>>> {
        self.socket.as_ref().ok_or_else(|| io::ErrorKind::NotConnected.into())
    }

    fn ask_for_room(&mut self, wants_room: bool, cx: &Context<'_>) -> io::Result<()> {
        if std::mem::replace(&mut self.wants_room, wants_room) != wants_room {
            let interest = if wants_room {
                Interest::READABLE | Interest::WRITABLE
            } else {
                Interest::READABLE
            };
            let socket = self.socket.take().map(AsyncFd::into_inner);
            self.socket = socket.map(|it| register(it, interest)).transpose()?;
            // A read that was waiting has lost its waker with the old registration.
            cx.waker().wake_by_ref();
        }
        Ok(())
    }
}

#[expect(unsafe_code, reason = "tokio's own sockets can't choose their interest")]
fn register(socket: Arc<UnixStream>, interest: Interest) -> io::Result<AsyncFd<Arc<UnixStream>>> {
    // SAFETY: the stream owns its descriptor, and is not changed or replaced while it is registered.
    Ok(unsafe { AsyncFd::register_with_interest(socket, interest) }?)
}

/// A long read amid a large request does not end the connection's turn.
fn note_read(is_bulk: bool, bytes: usize) {
    if is_bulk && bytes > LARGEST_READ_BYTES / 2 {
        keep_turn_to_read();
    }
}

/// The reading half of any other stream, which is read in the same small turns as a [`Connection`].
///
/// Every call takes in what has come for it between two turns. So short turns bound what waits in memory, and
/// HTTP/2's window can be as wide as a long path needs.
pub(crate) struct Paced<R> {
    reader: R,
    frames: FrameEnds,
    /// Since a turn was last ended for its length.
    read_bytes: usize,
}

impl<R> Paced<R> {
    pub fn new(reader: R) -> Self {
        Self { reader, frames: FrameEnds::new(), read_bytes: 0 }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for Paced<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !take_turn_to_read() {
            return Poll::Pending;
        }
        let Self { reader, frames, read_bytes } = &mut *self;
        let most = buf.remaining().min(frames.payload_left + LARGEST_READ_BYTES);
        let mut room = ReadBuf::new(buf.initialize_unfilled_to(most));
        if Pin::new(reader).poll_read(cx, &mut room)?.is_pending() {
            // Otherwise a second try in this turn would be put off, and the task would never rest.
            keep_turn_to_read();
            return Poll::Pending;
        }
        let bytes = room.filled().len();
        note_read(frames.pass(room.filled()), bytes);
        *read_bytes += bytes;
        if *read_bytes >= PACED_TURN_BYTES {
            *read_bytes = 0;
            end_turn_to_read();
        }
        buf.advance(bytes);
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.put_off.is_empty() {
            if !take_turn_to_read() {
                return Poll::Pending;
            }
            let next = self.put_off.slice(..self.put_off.len().min(buf.remaining()));
            let taken = self.share_of_turn(&next);
            buf.put_slice(&next[..taken]);
            self.put_off.advance(taken);
            return Poll::Ready(Ok(()));
        }
        let mut readable = ready!(self.socket()?.poll_read_ready(cx))?;
        if !take_turn_to_read() {
            return Poll::Pending;
        }
        let most = self.frames.payload_left + LARGEST_READ_BYTES;
        let room = buf.initialize_unfilled_to(buf.remaining().min(most));
        let bytes = match readable.try_io(|socket| socket.get_ref().as_ref().read(room)) {
            Ok(read) => read?,
            Err(_nothing_yet) => return self.poll_read(cx, buf),
        };
        let taken = self.share_of_turn(&room[..bytes]);
        self.put_off = Bytes::copy_from_slice(&room[taken..bytes]);
        buf.advance(taken);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Connection {
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            let socket = self.socket()?;
            let write = |socket: &AsyncFd<Arc<UnixStream>>| {
                socket.get_ref().as_ref().write_vectored(slices)
            };
            let written = match self.wants_room {
                true => match ready!(socket.poll_write_ready(cx))?.try_io(write) {
                    Ok(written) => written,
                    Err(_still_full) => continue,
                },
                false => write(socket),
            };
            let is_full =
                written.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock);
            self.ask_for_room(is_full, cx)?;
            if !is_full {
                return Poll::Ready(written);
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
        Poll::Ready(self.socket()?.get_ref().shutdown(Shutdown::Write))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::runtime::Handle;
    use tokio::sync::oneshot;

    use super::*;

    #[tokio::test]
    async fn two_turns_amid_a_large_request_read_no_more_than_a_connection_pays_for() {
        let large_frame = [&[0, 0x40, 0][..], &[0; 6 + (16 << 10)]].concat();
        let sent = [vec![b'P'; 24], large_frame.repeat(100)].concat();
        let (mut reader, (done, turns)) = (Paced::new(io::Cursor::new(sent)), oneshot::channel());
        Tasks::remote(Handle::current().into()).spawn_connection(async move {
            let (mut turns, mut room) = (vec![0], vec![0; 1 << 20]);
            loop {
                match futures_util::FutureExt::now_or_never(reader.read(&mut room)) {
                    Some(Ok(bytes @ 1..)) => *turns.last_mut().unwrap() += bytes,
                    Some(_) => break done.send(turns).unwrap(),
                    None => {
                        turns.push(0);
                        tokio::task::yield_now().await;
                    }
                }
            }
        });
        let longest = turns.await.unwrap().into_iter().max().unwrap();
        assert!((1..=RECEIVE_WINDOW_BYTES as usize / 2).contains(&longest), "{longest}");
    }
}
