//! Takes packets from a queue's ring and sockets, in about the order in which they came.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, SystemTime};

use keelway_ring::{Cell, Filtered, LEAST_TRAFFIC_BYTES, Rings};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll, ppoll};

use crate::receive::{MESSAGES_PER_CALL, Receiver};
use crate::{Port, Queue};

/// Beside a ring, the sockets are read at least this often. The program counts an overflow just
/// before the socket has the datagram, so a read can come between the two.
const SOCKET_CHECK_GAP: Duration = Duration::from_millis(2);
/// While the ring is preferred, the sockets still get this part of each read. Their packets would otherwise wait for as long as a flood lasts.
const SOCKETS_ONE_IN: usize = 4;

/// What is known of one queue's sockets.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct SocketState {
    /// Whether they were last seen to hold packets.
    has_backlog: AtomicBool,
    /// The ring's count of overflows when they were last read, and the monotonic time of the next check.
    overflows: AtomicU64,
    check_due_ns: AtomicU64,
    /// About when their oldest packet came, since 1970.
    oldest_ns: AtomicU64,
}

/// One thread's buffers for reading a [`Port`]. It holds no packets between calls.
#[derive(Default)]
pub struct Reader {
    /// Set it under pressure. The ring then gets most of each read, before older packets in the sockets. It would otherwise
    /// stay full, and all further packets would come by the sockets, which cost too much to catch up.
    pub prefers_ring: bool,
    receiver: Receiver,
    /// The sockets that this read has not yet emptied.
    unemptied: Vec<usize>,
    /// All that this reader has filtered.
    filtered: Filtered,
}

/// One call of [`Reader::read`].
struct Read<'a> {
    port: &'a Port,
    queue: Queue,
    cells: &'a mut Vec<Cell>,
    most: usize,
    /// The datagrams so far, with those that were filtered here.
    count: usize,
    /// When the oldest of them came, since 1970.
    oldest_unix: Option<Duration>,
}

impl Read<'_> {
    fn room(&self) -> usize {
        self.most.saturating_sub(self.count)
    }

    fn take_from(&mut self, rings: &Rings, most: usize) {
        let before = self.cells.len();
        rings.read(self.queue, self.cells, most);
        self.count += self.cells.len() - before;
        if let Some(first) = self.cells.get(before) {
            self.note_time(self.port.cells.envelope(first).received_unix);
        }
    }

    fn note_time(&mut self, unix: Duration) {
        self.oldest_unix = Some(self.oldest_unix.map_or(unix, |it| it.min(unix)));
    }
}

impl Reader {
    /// Only the pages that packets touch take memory.
    pub fn new() -> Self {
        Self::default()
    }

    /// Adds a queue's packets to `cells`, and returns whether it may have more. `now` is monotonic.
    ///
    /// It never waits, and it stops at about `most`: a socket's last call may bring more. The open queue
    /// gives nothing while a ration says so. Any number of threads may read at once.
    pub fn read(
        &mut self,
        port: &Port,
        queue: Queue,
        cells: &mut Vec<Cell>,
        most: usize,
        now: Duration,
    ) -> io::Result<bool> {
        if !port.may_read(queue, now) {
            port.note_emptied(queue);
            return Ok(false);
        }
        let before = cells.len();
        let mut read = Read { port, queue, cells, most, count: 0, oldest_unix: None };
        let holds_more = match &port.cells.rings {
            Some(rings) => self.read_with_ring(&mut read, rings, now)?,
            None => self.read_sockets(&mut read)?,
        };
        if let Some(oldest) = read.oldest_unix {
            let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            port.guard.note_wait(queue, unix.saturating_sub(oldest));
        }
        if read.count > 0 {
            port.guard.note_read(queue, read.cells.len() - before, read.count, now);
            port.take_tickets(queue, &mut cells[before..], now);
        }
        if !holds_more {
            port.note_emptied(queue);
        }
        Ok(holds_more)
    }

    /// The sockets have only what found the ring full.
    fn read_with_ring(
        &mut self,
        read: &mut Read,
        rings: &Rings,
        now: Duration,
    ) -> io::Result<bool> {
        let (queue, now_ns) = (read.queue, now.as_nanos() as u64);
        let (state, overflows) = (&read.port.socket_states[queue as usize], rings.overflows(queue));
        let mut sockets_hold_more = state.has_backlog.load(Relaxed);
        if !sockets_hold_more && state.overflows.load(Relaxed) != overflows {
            // The ring has just been full, so what it has came first.
            let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            state.oldest_ns.store(unix.as_nanos() as u64, Relaxed);
            state.has_backlog.store(true, Relaxed);
            sockets_hold_more = true;
        }
        if sockets_hold_more || now_ns >= state.check_due_ns.load(Relaxed) {
            // The older packets go first, or a backlog would tear sets apart.
            let oldest = Duration::from_nanos(state.oldest_ns.load(Relaxed));
            if rings.oldest_unread(queue).is_some_and(|came| came <= oldest) {
                read.take_from(rings, read.room());
            } else if self.prefers_ring {
                read.take_from(rings, read.room() - read.room().div_ceil(SOCKETS_ONE_IN));
            }
            if read.room() > 0 {
                state.overflows.store(overflows, Relaxed);
                state.check_due_ns.store(now_ns + SOCKET_CHECK_GAP.as_nanos() as u64, Relaxed);
                sockets_hold_more = self.read_sockets(read)?;
            }
        }
        read.take_from(rings, read.room());
        Ok(sockets_hold_more || read.room() == 0)
    }

    fn read_sockets(&mut self, read: &mut Read) -> io::Result<bool> {
        let (port, before, filtered) = (read.port, read.cells.len(), self.filtered);
        if port.cells.is_pool_full() {
            return Ok(true);
        }
        self.unemptied.clear();
        self.unemptied.extend(port.places(read.queue));
        if self.unemptied.len() > 1 && (port.has_ticketed_queue() || port.cells.rings.is_some()) {
            // Such a queue's sockets are often all empty, and one call for all is cheaper than a read of each.
            let mut polled = port.poll_list(self.unemptied.iter().copied());
            if poll(&mut polled, PollTimeout::ZERO).is_ok() {
                let mut polled = polled.iter();
                self.unemptied.retain(|_| polled.next().is_some_and(is_readable));
            }
        }
        self.read_unemptied(read, false)?;
        if read.count == 0 && !self.unemptied.is_empty() {
            // Two readers of a socket slow each other down, but that beats having nothing to do.
            self.read_unemptied(read, true)?;
        }
        port.cells.number(&mut read.cells[before..]);
        port.add_filtered(self.filtered, filtered);
        let (state, holds_more) =
            (&port.socket_states[read.queue as usize], !self.unemptied.is_empty());
        state.has_backlog.store(holds_more, Relaxed);
        Ok(holds_more)
    }

    /// The socket that lags most is read first, or a backlog would scatter each set over many reads. A steered
    /// one is read until it is empty, and is left to any thread that is reading it, unless this one `joins` in.
    fn read_unemptied(&mut self, read: &mut Read, joins: bool) -> io::Result<()> {
        let (port, mut backlogged) = (read.port, Vec::new());
        while read.room() > 0
            && let Some(at) =
                (0..self.unemptied.len()).min_by_key(|&at| port.read_up_to(self.unemptied[at]))
        {
            let (socket, before) = (self.unemptied[at], read.count);
            let steering = port.steering_of(socket).filter(|it| it.0.is_on());
            if let Some((it, lane)) = steering.filter(|(it, lane)| !it.claim(*lane) && !joins) {
                // If it passed for empty, the helpers would go to sleep just when they are needed.
                backlogged.extend(it.has_backlog(lane).then_some(socket));
                self.unemptied.swap_remove(at);
                continue;
            }
            let mut holds_more = self.read_socket(read, socket)?;
            while holds_more && steering.is_some() && read.room() > 0 {
                holds_more = self.read_socket(read, socket)?;
            }
            steering.inspect(|(it, lane)| it.release(*lane, holds_more));
            if let (Some((steering, lane)), count @ 1..) =
                (port.steering_of(socket), read.count - before)
                && steering.note_read(lane, count)
            {
                port.update_program();
            }
            if !holds_more {
                self.unemptied.swap_remove(at);
            }
        }
        self.unemptied.append(&mut backlogged);
        Ok(())
    }

    /// Makes one call, and returns whether the socket may hold more.
    fn read_socket(&mut self, read: &mut Read, socket: usize) -> io::Result<bool> {
        let (port, is_ticketed) = (read.port, read.queue == Queue::Ticketed);
        let (mut has_traffic, mut skipped) = (false, 0);
        let keeps = |datagram: &[u8]| {
            read.count += 1;
            has_traffic |= datagram.len() >= LEAST_TRAFFIC_BYTES;
            // A classic filter lets GRO batches through.
            let is_skipped = port.rules.is_skipped(datagram);
            skipped += u64::from(is_skipped);
            !is_skipped && (is_ticketed || port.rules.keeps(datagram, &mut self.filtered))
        };
        let received =
            self.receiver.receive(&port.sockets[socket], &port.cells, read.cells, keeps)?;
        if let Some(time) = received.last_unix.map(|it| it.as_nanos() as u64) {
            read.note_time(Duration::from_nanos(time));
            port.read_up_to[socket].store(time, Relaxed);
            if has_traffic {
                port.last_traffic_ns.store(time, Relaxed);
            }
            port.socket_states[read.queue as usize].oldest_ns.store(time, Relaxed);
        }
        if let lost @ 1.. = received.lost + skipped {
            port.lost[read.queue as usize].fetch_add(lost, Relaxed);
        }
        Ok(received.messages == MESSAGES_PER_CALL)
    }
}

fn is_readable(polled: &PollFd<'_>) -> bool {
    polled.any() != Some(false)
}

impl Port {
    fn may_read(&self, queue: Queue, now: Duration) -> bool {
        match queue {
            Queue::Open => self.guard.ration_due(now).is_none(),
            Queue::Ticketed => self.has_ticketed_queue(),
        }
    }

    fn poll_list(&self, places: impl Iterator<Item = usize>) -> Vec<PollFd<'_>> {
        places.map(|at| PollFd::new(self.sockets[at].as_fd(), PollFlags::POLLIN)).collect()
    }

    /// The packets in a queue's ring that no thread has read, and one more if its sockets were last seen to hold some.
    pub fn backlog(&self, queue: Queue) -> usize {
        let rings = self.cells.rings.as_ref();
        let rings = rings.filter(|_| queue == Queue::Open || self.has_ticketed_queue());
        rings.map_or(0, |it| it.backlog(queue)) + usize::from(self.sockets_have_backlog(queue))
    }

    pub(crate) fn sockets_have_backlog(&self, queue: Queue) -> bool {
        self.socket_states[queue as usize].has_backlog.load(Relaxed)
    }

    /// Sleeps until there may be a packet to read, `also` is readable, or the timeout has passed. Returns
    /// whether `also` is readable. `now` is monotonic. Only one thread may wait at a time.
    pub fn wait(&self, also: BorrowedFd<'_>, timeout: Option<Duration>, now: Duration) -> bool {
        let queues = Queue::BOTH.map(|queue| self.may_read(queue, now).then_some(queue));
        let queues = || queues.into_iter().flatten();
        let places = || queues().flat_map(|queue| self.places(queue).map(move |at| (queue, at)));
        let mut polled = self.poll_list(places().map(|it| it.1));
        let rings = self.cells.rings.as_ref();
        let others = rings.map(Rings::doorbell).into_iter().chain([also]);
        polled.extend(others.map(|it| PollFd::new(it, PollFlags::POLLIN)));

        let has_packet = rings.is_some_and(|it| !queues().all(|queue| it.await_packet(queue)));
        let ration_ends = self.guard.ration_due(now).map(|due| due - now);
        let timeouts = [
            timeout,
            ration_ends,
            self.load_shedder.longest_sleep(),
            has_packet.then_some(Duration::ZERO),
        ];
        // An interrupted wait is only an early read.
        _ = ppoll(&mut polled, timeouts.into_iter().flatten().min().map(Into::into), None);
        rings.inspect(|it| it.stop_awaiting());
        for ((queue, _), _) in places().zip(&polled).filter(|it| is_readable(it.1)) {
            self.socket_states[queue as usize].check_due_ns.store(0, Relaxed);
        }
        polled.last().is_some_and(is_readable)
    }
}
