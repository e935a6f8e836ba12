//! Makes the kernel look older to one child process.

use std::io;
use std::mem::offset_of;
use std::os::unix::process::CommandExt;
use std::process::Command;

use libc::{BPF_ABS, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W, seccomp_data};

fn step(code: u32, k: u32, jt: u8, jf: u8) -> libc::sock_filter {
    libc::sock_filter { code: code as u16, jt, jf, k }
}

fn load(offset: usize) -> libc::sock_filter {
    step(BPF_LD | BPF_W | BPF_ABS, offset as u32, 0, 0)
}

fn equals(value: i64, skip_if_so: u8, skip_if_not: u8) -> libc::sock_filter {
    step(BPF_JMP | BPF_JEQ | BPF_K, value as u32, skip_if_so, skip_if_not)
}

/// Answers `pwritev2` and every later system call with `EPERM`, as an old sandbox does. The C library
/// can't make a thread if `clone3` gets that answer, so that call is let through.
pub fn refusing_newer_calls(command: &mut Command) {
    let steps = [
        load(offset_of!(seccomp_data, nr)),
        equals(libc::SYS_clone3, 2, 0),
        step(BPF_JMP | BPF_JGE | BPF_K, libc::SYS_pwritev2 as u32, 0, 1),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_ERRNO | libc::EPERM as u32, 0, 0),
        step(BPF_RET | BPF_K, libc::SECCOMP_RET_ALLOW, 0, 0),
    ];
    filter(command, steps.into());
}

/// Gives the child a seccomp filter under which getting or setting this option fails, as it does
/// on a kernel that has never heard of it.
pub fn lacking_socket_option(command: &mut Command, level: i32, name: i32) {
    let steps = [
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
    filter(command, steps.into());
}

#[expect(unsafe_code, reason = "the filter must be installed between fork and exec")]
fn filter(command: &mut Command, mut steps: Vec<libc::sock_filter>) {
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
