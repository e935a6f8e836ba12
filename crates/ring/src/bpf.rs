//! The `bpf` system call. The numbers and layouts are those of Linux's `bpf.h`.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};

const MAP_CREATE: i32 = 0;
const PROG_LOAD: i32 = 5;
const LINK_CREATE: i32 = 28;
const MAP_TYPE_ARRAY: usize = 2;
const MAP_TYPE_RINGBUF: usize = 27;
const F_MMAPABLE: usize = 1 << 10;
const TCX_INGRESS: usize = 46;

/// Where a program runs, by the number of its type.
#[derive(Clone, Copy)]
pub enum Hook {
    Socket = 1,
    Ingress = 3,
}

/// Runs a command that returns a new descriptor.
///
/// # Safety
/// Each address among the `attributes` must be valid for what the command does with it.
unsafe fn create(command: i32, attributes: &[u64]) -> io::Result<OwnedFd> {
    let (start, bytes) = (attributes.as_ptr(), size_of_val(attributes));
    // SAFETY: the kernel reads so many bytes, and nothing else owns the descriptor that it returns.
    unsafe {
        match libc::syscall(libc::SYS_bpf, command, start, bytes) {
            ..0 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as RawFd)),
        }
    }
}

/// Two 32-bit attributes.
fn pair(first: usize, second: usize) -> u64 {
    first as u64 | (second as u64) << 32
}

/// An array of zeros that can be mapped.
pub fn array(entry_bytes: usize, entries: usize) -> io::Result<OwnedFd> {
    let attributes =
        [pair(MAP_TYPE_ARRAY, size_of::<u32>()), pair(entry_bytes, entries), pair(F_MMAPABLE, 0)];
    // SAFETY: the attributes hold no address.
    unsafe { create(MAP_CREATE, &attributes) }
}

/// A BPF ring buffer. Its size must be a power of two, and whole pages.
pub fn ring_buffer(bytes: usize) -> io::Result<OwnedFd> {
    // SAFETY: the attributes hold no address.
    unsafe { create(MAP_CREATE, &[pair(MAP_TYPE_RINGBUF, 0), pair(0, bytes)]) }
}

/// Has the kernel verify a program.
pub fn load(hook: Hook, instructions: &[u64]) -> io::Result<OwnedFd> {
    let attributes = [
        pair(hook as usize, instructions.len()),
        instructions.as_ptr() as u64,
        c"Apache-2.0".as_ptr() as u64,
    ];
    // SAFETY: the kernel only reads the instructions and the licence.
    unsafe { create(PROG_LOAD, &attributes) }
}

/// Attaches a program to the ingress of the link with this index, until the result is closed.
pub fn attach(program: &OwnedFd, link: u32) -> io::Result<OwnedFd> {
    let attributes = [pair(program.as_raw_fd() as usize, link as usize), pair(TCX_INGRESS, 0)];
    // SAFETY: the attributes hold no address.
    unsafe { create(LINK_CREATE, &attributes) }
}
