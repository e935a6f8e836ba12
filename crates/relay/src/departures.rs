//! Finds out whether datagrams that the kernel took have really left.
//!
//! A queue such as fq_codel drops packets after their send has succeeded. So for a sample of its
//! sends the relay asks for two transmit timestamps: one when the packet enters the device's queue,
//! and one when the driver takes it. A sample with only the first was dropped, and stands for all
//! datagrams since the sample before.

use std::collections::{HashSet, VecDeque};
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessageOwned, MsgFlags, TimestampingFlag, recvmsg, setsockopt, sockopt,
};
use parking_lot::Mutex;
use socket2::Socket;

/// One send is sampled for about this many datagrams. A sample costs as much as two sends.
pub(crate) const DATAGRAMS_PER_SAMPLE: usize = 1024;
/// Timestamps wait in the socket's receive buffer, beside ICMP errors.
pub(crate) const RECEIVE_BUFFER_BYTES: usize = 64 << 10;
/// With this many messages in that buffer, the kernel may have had no room for a timestamp.
const CROWDED: usize = 48;
/// A datagram that has not left by then is of no use either.
const PATIENCE: Duration = Duration::from_secs(1);
const MOST_DESTINATIONS: usize = 1 << 16;

// From linux/errqueue.h.
const SCM_TSTAMP_SND: u32 = 0;
const SCM_TSTAMP_SCHED: u32 = 1;

/// The destinations for which a driver has ever given a timestamp. Some drivers and tunnels give
/// none, and their silence is no loss.
#[derive(Default)]
pub(crate) struct Stamped(Mutex<HashSet<IpAddr>>);

struct Sample {
    /// The kernel's number for the send.
    id: u32,
    to: IpAddr,
    stands_for: usize,
    sent_at: Instant,
}

/// One socket's samples that are in a device's queue, oldest first.
#[derive(Default)]
pub(crate) struct Departures(VecDeque<Sample>);

impl Departures {
    /// Runs `send`, which sends one batch to `to`, as a sample that `stands_for` so many datagrams.
    pub fn sample<T>(
        &mut self,
        socket: &Socket,
        (to, stands_for): (IpAddr, usize),
        stamped: &Stamped,
        send: impl FnOnce() -> Result<T, Errno>,
    ) -> Result<T, Errno> {
        let form = libc::SOF_TIMESTAMPING_OPT_ID | libc::SOF_TIMESTAMPING_OPT_TSONLY;
        let times = libc::SOF_TIMESTAMPING_TX_SCHED | libc::SOF_TIMESTAMPING_TX_SOFTWARE;
        let ask = |flags| {
            setsockopt(socket, sockopt::Timestamping, &TimestampingFlag::from_bits_retain(flags))
        };
        ask(form | times)?;
        let sent = send();
        let _ = ask(form);
        let stamps = read(socket);
        // The first timestamp comes during the send, unless the packet waits for ARP.
        let queued = stamps.iter().flatten().rfind(|&&(kind, _)| kind == SCM_TSTAMP_SCHED);
        if let Some(&(_, id)) = queued.filter(|_| sent.is_ok() && stamps.len() < CROWDED) {
            self.0.push_back(Sample { id, to, stands_for, sent_at: Instant::now() });
        }
        self.settle(&stamps, stamped);
        sent
    }

    /// About how many datagrams have turned out to be lost since the last call.
    pub fn take_lost(&mut self, socket: &Socket, stamped: &Stamped) -> usize {
        let is_overdue = |sample: &Sample| sample.sent_at.elapsed() >= PATIENCE;
        if !self.0.front().is_some_and(is_overdue) {
            return 0;
        }
        self.settle(&read(socket), stamped);
        let lost = std::iter::from_fn(|| self.0.pop_front_if(|it| is_overdue(it)));
        lost.filter(|it| stamped.0.lock().contains(&it.to)).map(|it| it.stands_for).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn settle(&mut self, stamps: &[Option<(u32, u32)>], stamped: &Stamped) {
        let mut stamped = stamped.0.lock();
        if stamped.len() >= MOST_DESTINATIONS {
            stamped.clear();
        }
        self.0.retain(|sample| {
            let has_left = stamps.contains(&Some((SCM_TSTAMP_SND, sample.id)));
            stamped.extend(has_left.then_some(sample.to));
            !has_left && stamps.len() < CROWDED
        });
    }
}

/// Empties the socket's error queue. Gives the kind and id of each timestamp, and `None` for each error.
fn read(socket: &Socket) -> Vec<Option<(u32, u32)>> {
    let next = || {
        let (mut control, flags) = ([0; 128], MsgFlags::MSG_ERRQUEUE);
        let message = recvmsg::<()>(socket.as_raw_fd(), &mut [], Some(&mut control), flags).ok()?;
        Some(message.cmsgs().into_iter().flatten().find_map(|it| match it {
            ControlMessageOwned::Ipv4RecvErr(it, ..) | ControlMessageOwned::Ipv6RecvErr(it, ..)
                if it.ee_origin == libc::SO_EE_ORIGIN_TIMESTAMPING =>
            {
                Some((it.ee_info, it.ee_data))
            }
            _ => None,
        }))
    };
    std::iter::from_fn(next).take(4 * CROWDED).collect()
}
