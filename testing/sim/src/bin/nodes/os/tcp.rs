//! Connections. A segment that is lost holds up those behind it, and is sent again as Linux would.
//! Acknowledgements are not simulated, so a link that is cut one way still carries data the other way.

use std::collections::VecDeque;
use std::io::Read;
use std::net::SocketAddrV4;
use std::time::Duration;

use super::descriptors::{Object, ObjectId};
use super::network::Protocol;
use super::{Errno, Kernel, Timer};

/// The bytes that a writer can be ahead of its reader.
const WINDOW_BYTES: usize = 512 << 10;
const SEGMENT_BYTES: usize = 8 << 10;
const FIRST_RETRY: Duration = Duration::from_millis(200);
const FIRST_SYN_RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_secs(120);

/// The connections that have not been accepted yet.
pub type Listener = VecDeque<ObjectId>;

#[derive(Hash)]
enum Segment {
    Syn,
    SynAck,
    Data(Vec<u8>),
    Fin,
    Reset,
}

pub struct Stream {
    pub remote: SocketAddrV4,
    pub error: Option<Errno>,
    peer: Option<ObjectId>,
    is_connected: bool,
    has_sent_fin: bool,
    has_got_fin: bool,
    /// Whether it answers all that comes with a reset.
    is_gone: bool,
    unread: VecDeque<u8>,
    /// Each with the earliest time of its arrival. While there are any, a timer is set for the first.
    unsent: VecDeque<(Segment, Duration)>,
    /// The bytes that were written, and that the peer has not read.
    ahead_bytes: usize,
    /// Whether the first segment has had its time on a slow link.
    has_queued: bool,
    retries: u32,
}

impl Stream {
    fn to(remote: SocketAddrV4, peer: Option<ObjectId>) -> Self {
        Self {
            remote,
            error: None,
            peer,
            is_connected: peer.is_some(),
            has_sent_fin: false,
            has_got_fin: false,
            is_gone: false,
            unread: VecDeque::new(),
            unsent: VecDeque::new(),
            ahead_bytes: 0,
            has_queued: false,
            retries: 0,
        }
    }

    pub fn events(&self) -> i32 {
        let flags = [
            (!self.unread.is_empty(), libc::EPOLLIN),
            (self.has_got_fin, libc::EPOLLIN | libc::EPOLLRDHUP),
            (self.is_connected && self.ahead_bytes < WINDOW_BYTES, libc::EPOLLOUT),
            (self.is_gone, libc::EPOLLIN | libc::EPOLLOUT | libc::EPOLLHUP),
            (self.error.is_some(), libc::EPOLLERR),
        ];
        flags.into_iter().fold(0, |all, (holds, flags)| if holds { all | flags } else { all })
    }
}

impl Kernel {
    pub(super) fn stream(&mut self, id: ObjectId) -> Result<&mut Stream, Errno> {
        match &mut self.entry(id).object {
            Object::Stream(stream) => Ok(stream),
            _ => Err(libc::ENOTCONN),
        }
    }

    fn known_stream(&mut self, id: ObjectId) -> &mut Stream {
        self.stream(id).expect("a stream stays one")
    }

    fn ends(&mut self, id: ObjectId) -> (usize, usize) {
        let remote = self.known_stream(id).remote;
        (self.entry(id).machine, self.network.machine_at(remote))
    }

    pub(super) fn connect(&mut self, id: ObjectId, to: SocketAddrV4) -> Result<(), Errno> {
        let Object::Tcp = self.entry(id).object else { return Err(libc::EOPNOTSUPP) };
        self.source_of(id)?;
        self.entry(id).object = Object::Stream(Stream::to(to, None));
        self.send_segment(id, Segment::Syn);
        Err(libc::EINPROGRESS)
    }

    pub(super) fn accept(&mut self, id: ObjectId) -> Result<ObjectId, Errno> {
        let Object::Listener(waiting) = &mut self.entry(id).object else {
            return Err(libc::EINVAL);
        };
        waiting.pop_front().ok_or(libc::EAGAIN)
    }

    pub(super) fn write_stream(&mut self, id: ObjectId, bytes: &[u8]) -> Result<usize, Errno> {
        let stream = self.stream(id)?;
        if stream.is_gone || stream.has_sent_fin {
            return Err(stream.error.take().unwrap_or(libc::EPIPE));
        } else if !stream.is_connected || stream.ahead_bytes == WINDOW_BYTES {
            return Err(libc::EAGAIN);
        }
        let taken = &bytes[..bytes.len().min(WINDOW_BYTES - stream.ahead_bytes)];
        stream.ahead_bytes += taken.len();
        taken.chunks(SEGMENT_BYTES).for_each(|it| self.send_segment(id, Segment::Data(it.into())));
        Ok(taken.len())
    }

    pub(super) fn read_stream(&mut self, id: ObjectId, buffer: &mut [u8]) -> Result<usize, Errno> {
        let stream = self.stream(id)?;
        if stream.unread.is_empty() {
            let end = if stream.has_got_fin || stream.is_gone { Ok(0) } else { Err(libc::EAGAIN) };
            return stream.error.take().map_or(end, Err);
        }
        let count = buffer.len().min(stream.unread.len());
        stream.unread.read_exact(&mut buffer[..count]).expect("it holds that much");
        let peer = stream.peer.expect("only a peer sends bytes");
        let writer = self.known_stream(peer);
        let was_full = writer.ahead_bytes == WINDOW_BYTES;
        writer.ahead_bytes -= count;
        if was_full {
            self.announce(peer);
        }
        Ok(count)
    }

    pub(super) fn end_writing(&mut self, id: ObjectId) -> Result<(), Errno> {
        let stream = self.stream(id)?;
        if !std::mem::replace(&mut stream.has_sent_fin, true) && !stream.is_gone {
            self.send_segment(id, Segment::Fin);
        }
        Ok(())
    }

    /// Tells the peers of a socket that has been closed.
    pub(super) fn hang_up(&mut self, id: ObjectId) {
        while let Ok(unaccepted) = self.accept(id) {
            self.hang_up(unaccepted);
        }
        let Ok(stream) = self.stream(id) else { return };
        if !stream.is_connected {
            stream.unsent.clear();
        } else if std::mem::take(&mut stream.unread).is_empty() {
            _ = self.end_writing(id);
        } else {
            self.send_segment(id, Segment::Reset);
        }
        self.known_stream(id).is_gone = true;
    }

    /// The machine has lost power, so its closed streams send no more.
    pub(super) fn forget_streams(&mut self, machine: usize) {
        for entry in self.descriptors.entries.iter_mut().filter(|it| it.machine == machine) {
            if let Object::Stream(stream) = &mut entry.object {
                stream.unsent.clear();
            }
        }
    }

    pub(super) fn reset(&mut self, id: ObjectId) {
        let stream = self.known_stream(id);
        stream.unsent.clear();
        if !std::mem::replace(&mut stream.is_gone, true) {
            stream.error =
                Some(if stream.is_connected { libc::ECONNRESET } else { libc::ECONNREFUSED });
            self.announce(id);
        }
    }

    fn send_segment(&mut self, id: ObjectId, segment: Segment) {
        self.record((id, &segment));
        let (from, to) = self.ends(id);
        let due = self.now + self.draw_delay(from, to);
        self.known_stream(id).unsent.push_back((segment, due));
        if self.known_stream(id).unsent.len() == 1 {
            self.set_timer(due, Timer::Segment(id));
        }
    }

    pub(super) fn deliver_segment(&mut self, id: ObjectId) {
        let ((from, to), now) = (self.ends(id), self.now);
        let stream = self.known_stream(id);
        let Some((first, _)) = stream.unsent.front() else { return };
        let first_retry =
            if let Segment::Syn | Segment::SynAck = first { FIRST_SYN_RETRY } else { FIRST_RETRY };
        let bytes = if let Segment::Data(bytes) = first { bytes.len() } else { 0 };
        let (remote, peer) = (stream.remote, stream.peer);
        if !std::mem::replace(&mut stream.has_queued, true)
            && let has_left = self.network.link(from, to).carry(bytes, now)
            && has_left > now
        {
            self.set_timer(has_left, Timer::Segment(id));
            return;
        }
        let listener = self.network.bound.get(&(Protocol::Tcp, remote)).copied();
        let receiver = match peer {
            Some(peer) => Some(peer).filter(|&it| !self.known_stream(it).is_gone),
            None => listener.filter(|&it| matches!(self.entry(it).object, Object::Listener(_))),
        };
        if !self.passes(from, to) || (receiver.is_none() && !self.passes(to, from)) {
            let stream = self.known_stream(id);
            let pause = (first_retry * (1 << stream.retries.min(10))).min(LONGEST_RETRY);
            stream.retries += 1;
            self.set_timer(now + pause, Timer::Segment(id));
            return;
        }
        let Some(receiver) = receiver else {
            let due = now + self.draw_delay(to, from);
            self.set_timer(due, Timer::Reset(id));
            return;
        };
        let stream = self.known_stream(id);
        (stream.retries, stream.has_queued) = (0, false);
        let (segment, _) = stream.unsent.pop_front().expect("there is a first");
        if let Some(&(_, due)) = stream.unsent.front() {
            self.set_timer(due, Timer::Segment(id));
        }
        match segment {
            Segment::Syn => self.answer_call(id, receiver),
            Segment::SynAck => self.known_stream(receiver).is_connected = true,
            Segment::Data(bytes) => self.known_stream(receiver).unread.extend(&bytes),
            Segment::Fin => self.known_stream(receiver).has_got_fin = true,
            Segment::Reset => self.reset(receiver),
        }
        self.announce(receiver);
    }

    fn answer_call(&mut self, caller: ObjectId, listener: ObjectId) {
        let source = self.entry(caller).address.expect("a caller is bound");
        let (machine, address) = (self.entry(listener).machine, self.entry(listener).address);
        let callee = self.add_object(Object::Stream(Stream::to(source, Some(caller))), machine);
        self.entry(callee).address = address;
        self.known_stream(caller).peer = Some(callee);
        self.send_segment(callee, Segment::SynAck);
        if let Object::Listener(waiting) = &mut self.entry(listener).object {
            waiting.push_back(callee);
        }
    }
}
