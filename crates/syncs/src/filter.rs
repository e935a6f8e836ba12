//! The seccomp filter, and the descriptor through which its calls are heard and let go.

// The libraries that build such filters either can't ask for a listener, or need libseccomp.
#![allow(unsafe_code)]

use std::io;
use std::mem::offset_of;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::time::Duration;

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, BPF_W, seccomp_data};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// The low half of `pwritev2`'s sixth argument.
const FLAGS_AT: usize =
    offset_of!(seccomp_data, args) + 5 * 8 + if cfg!(target_endian = "big") { 4 } else { 0 };

pub(crate) struct Listener(OwnedFd);

impl Listener {
    /// Binds this thread, and each process that it starts.
    pub fn install() -> io::Result<Self> {
        // A jump skips `jt` steps if its test holds, and otherwise `jf`.
        let step = |code: u32, k: u32, jt, jf| libc::sock_filter { code: code as u16, jt, jf, k };
        let mut steps = [
            step(BPF_LD | BPF_W | BPF_ABS, offset_of!(seccomp_data, nr) as u32, 0, 0),
            step(BPF_JMP | BPF_JEQ, libc::SYS_fsync as u32, 4, 0),
            step(BPF_JMP | BPF_JEQ, libc::SYS_fdatasync as u32, 3, 0),
            step(BPF_JMP | BPF_JEQ, libc::SYS_pwritev2 as u32, 0, 3),
            step(BPF_LD | BPF_W | BPF_ABS, FLAGS_AT as u32, 0, 0),
            step(BPF_JMP | BPF_JSET, (libc::RWF_DSYNC | libc::RWF_SYNC) as u32, 0, 1),
            step(BPF_RET, libc::SECCOMP_RET_USER_NOTIF, 0, 0),
            step(BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0),
        ];
        let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        rustix::thread::set_no_new_privs(true)?;
        // Without the second flag, a kernel before 5.16 slows the program's every store.
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
        // SAFETY: the program and its steps outlive the call, which copies them.
        match unsafe {
            libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program)
        } {
            ..0 => Err(io::Error::last_os_error()),
            // SAFETY: the call has just made this descriptor.
            fd => Ok(Self(unsafe { OwnedFd::from_raw_fd(fd as i32) })),
        }
    }

    /// The id of the next call that is stopped, if one comes in time.
    pub fn next(&self, patience: Duration) -> Option<u64> {
        let patience = Timespec::try_from(patience).ok()?;
        poll(&mut [PollFd::new(&self.0, PollFlags::IN)], Some(&patience))
            .ok()
            .filter(|&n| n > 0)?;
        // SAFETY: it is a plain C structure, which the kernel wants zeroed and then fills.
        unsafe {
            let mut call: libc::seccomp_notif = std::mem::zeroed();
            let result = libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_RECV, &mut call);
            (result == 0).then_some(call.id)
        }
    }

    /// Lets the kernel carry the call out. A call that a signal has cut short comes again under a new id.
    pub fn let_go(&self, id: u64) {
        let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
        let answer = libc::seccomp_notif_resp { id, val: 0, error: 0, flags };
        // SAFETY: the kernel only reads the answer, during the call.
        unsafe { libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &answer) };
    }
}
