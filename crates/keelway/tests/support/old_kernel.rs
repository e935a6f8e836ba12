//! Makes the kernel look older to one child process.

use std::io;
use std::mem::offset_of;
use std::os::unix::process::CommandExt;
use std::process::Command;

use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, seccomp_data};

/// Gives the child a seccomp filter under which getting or setting this option fails, as it does
/// on a kernel that has never heard of it.
#[expect(unsafe_code, reason = "the filter must be installed between fork and exec")]
pub fn lacking_socket_option(command: &mut Command, level: i32, name: i32) {
    let step = |code: u32, k, jt, jf| libc::sock_filter { code: code as u16, jt, jf, k };
    let load = |offset: usize| step(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0, 0);
    let equals = |value: i64, skip_if_so, skip_if_not| {
        step(BPF_JMP | BPF_JEQ | BPF_K, value as u32, skip_if_so, skip_if_not)
    };
    let mut steps = [
        load(offset_of!(seccomp_data, nr)),
        equals(libc::SYS_getsockopt, 1, 0),
        equals(libc::SYS_setsockopt, 0, 5),
        load(offset_of!(seccomp_data, args) + 8),
        equals(level.into(), 0, 3),
        load(offset_of!(seccomp_data, args) + 16),
        equals(name.into(), 0, 1),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_ERRNO | libc::ENOPROTOOPT as u32, 0, 0),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0, 0),
    ];
    let install = move || {
        let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        rustix::thread::set_no_new_privs(true)?;
        // SAFETY: `program` points at `len` steps, which the kernel copies during the call.
        match unsafe { libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &program) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    };
    // SAFETY: the closure makes two system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(install) };
}
