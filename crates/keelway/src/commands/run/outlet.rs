//! Writes to an inherited descriptor without waiting for its reader.
//!
//! A poll is not enough, since another program may take the room that it has seen. Nor can the
//! descriptor be made non-blocking, since that program shares its flags.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use nix::sys::signal::{
    SaFlags, SigAction, SigEvent, SigHandler, SigSet, SigevNotify, Signal, sigaction,
};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;
use rustix::fs::{FileType, Mode, OFlags, fstat, open};
use rustix::io::Errno;
use rustix::net::{SendFlags, send};

const LONGEST_WRITE: Duration = Duration::from_millis(50);
/// Nothing else here uses this signal, and it is ignored by default.
const INTERRUPTION: Signal = Signal::SIGURG;

pub struct Outlet {
    pub out: OwnedFd,
    way: Way,
}

enum Way {
    /// A socket takes the flag with each call.
    Send,
    /// A file has no reader to wait for. A pipe or terminal was opened again, with flags of its own.
    Write,
    /// Another user's pipe or terminal can't be opened again, so a timer interrupts a write that waits.
    TimedWrite,
}

impl Outlet {
    pub fn to(out: BorrowedFd) -> io::Result<Self> {
        let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
        let way = match FileType::from_raw_mode(fstat(out)?.st_mode) {
            FileType::Socket => Way::Send,
            FileType::Fifo | FileType::CharacterDevice => {
                match open(format!("/proc/self/fd/{}", out.as_raw_fd()), flags, Mode::empty()) {
                    Ok(out) => return Ok(Self { out, way: Way::Write }),
                    Err(_) => Way::TimedWrite,
                }
            }
            _ => Way::Write,
        };
        Ok(Self { out: out.try_clone_to_owned()?, way })
    }

    /// Fails with `AGAIN` or `INTR` if there is no room.
    pub fn write(&self, bytes: &[u8]) -> Result<usize, Errno> {
        match self.way {
            Way::Send => send(&self.out, bytes, SendFlags::DONTWAIT | SendFlags::NOSIGNAL),
            Way::Write => rustix::io::write(&self.out, bytes),
            Way::TimedWrite => {
                // A process that may have no timer still gets its lines out.
                let _timer = interrupt_this_thread(LONGEST_WRITE);
                rustix::io::write(&self.out, bytes)
            }
        }
    }
}

/// Interrupts this thread's system calls after each `period`, until the timer is dropped.
#[expect(unsafe_code, reason = "`signal_hook` can't leave out `SA_RESTART`")]
fn interrupt_this_thread(period: Duration) -> nix::Result<Timer> {
    extern "C" fn do_nothing(_: libc::c_int) {}
    let action = SigAction::new(SigHandler::Handler(do_nothing), SaFlags::empty(), SigSet::empty());
    // SAFETY: the handler touches nothing, and the one that it replaces is not called.
    unsafe { sigaction(INTERRUPTION, &action) }?;
    SigSet::from(INTERRUPTION).thread_unblock()?;
    let thread_id = nix::unistd::gettid().as_raw();
    let event = SigevNotify::SigevThreadId { signal: INTERRUPTION, thread_id, si_value: 0 };
    let mut timer = Timer::new(ClockId::CLOCK_MONOTONIC, SigEvent::new(event))?;
    timer.set(Expiration::Interval(period.into()), TimerSetTimeFlags::empty())?;
    Ok(timer)
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn a_full_pipe_or_socket_is_not_waited_for() {
        let (_pipe_reader, pipe) = io::pipe().unwrap();
        let (_socket_reader, socket) = std::os::unix::net::UnixStream::pair().unwrap();
        for out in [pipe.as_fd(), socket.as_fd()] {
            let (outlet, (filled, is_filled)) =
                (Outlet::to(out).unwrap(), std::sync::mpsc::channel());
            let fill =
                move || std::iter::repeat_with(|| outlet.write(&[0; 100])).find_map(Result::err);
            std::thread::spawn(move || filled.send(fill()));
            assert_eq!(is_filled.recv_timeout(Duration::from_secs(60)), Ok(Some(Errno::AGAIN)));
        }
    }
}
