//! Calls on any descriptor, and waiting for several.

use std::ffi::{CStr, c_char};
use std::time::Duration;

use super::{duration, is_ours, items, items_mut};
use crate::os::descriptors::Object;
use crate::os::scheduler::{self, Cause};
use crate::os::{Errno, now, with};

/// Undoes what a real descriptor of a dead process holds: its lock, or its place at a socket's path.
pub fn release(descriptor: i32) {
    // SAFETY: both take only numbers, and fail harmlessly on the other kind of descriptor.
    unsafe {
        real!(flock(i32, i32) -> i32)(descriptor, libc::LOCK_UN);
        real!(shutdown(i32, i32) -> i32)(descriptor, libc::SHUT_RDWR);
    }
}

/// Notes that the calling process has a real descriptor to [`release`], or no longer.
pub fn note_real(descriptor: i32, is_open: bool) {
    with(|kernel| {
        let process = kernel.own_process().0;
        let held = &mut kernel.processes[process].real_descriptors;
        if is_open { held.insert(descriptor) } else { held.remove(&descriptor) }
    });
}

/// The real machine's memory, limits and sockets differ from run to run.
unsafe fn tells_of_machine(path: *const c_char) -> bool {
    let path = CStr::from_ptr(path).to_bytes();
    (path.starts_with(b"/proc/") && !path.starts_with(b"/proc/self/fd/"))
        || path.starts_with(b"/sys/")
}

pub fn read_from(descriptor: i32, buffer: &mut [u8]) -> Result<isize, Errno> {
    with(|kernel| {
        let id = kernel.id_of(descriptor)?;
        match &mut kernel.entry(id).object {
            Object::EventFd(0) => Err(libc::EAGAIN),
            Object::EventFd(count) => {
                buffer[..8].copy_from_slice(&std::mem::take(count).to_ne_bytes());
                Ok(8)
            }
            _ => Ok(kernel.read_stream(id, buffer)? as isize),
        }
    })
}

pub fn write_to(descriptor: i32, bytes: &[u8]) -> Result<isize, Errno> {
    with(|kernel| {
        let id = kernel.id_of(descriptor)?;
        let Object::EventFd(count) = &mut kernel.entry(id).object else {
            return Ok(kernel.write_stream(id, bytes)? as isize);
        };
        *count += u64::from_ne_bytes(*bytes.first_chunk().ok_or(libc::EINVAL)?);
        kernel.announce(id);
        Ok(8)
    })
}

pub unsafe fn gather(parts: *const libc::iovec, count: usize) -> Vec<u8> {
    let parts = items(parts, count).iter().map(|it| items(it.iov_base.cast::<u8>(), it.iov_len));
    Vec::from_iter(parts).concat()
}

replace! {
    fn open64(path: *const c_char, _flags: i32, _mode: u32) -> i32 where (tells_of_machine(path)) {
        Err(libc::ENOENT)
    }

    fn flock(descriptor: i32, operation: i32) -> i32 where (true) {
        note_real(descriptor, true);
        match real!(flock(i32, i32) -> i32)(descriptor, operation) {
            0 => Ok(0),
            _ => Err(*libc::__errno_location()),
        }
    }

    fn close(descriptor: i32) -> i32 where (true) {
        if is_ours(descriptor) {
            return with(|kernel| kernel.close(descriptor)).map(|()| 0);
        }
        note_real(descriptor, false);
        Ok(real!(close(i32) -> i32)(descriptor))
    }

    fn read(descriptor: i32, buffer: *mut u8, bytes: usize) -> isize where (is_ours(descriptor)) {
        read_from(descriptor, items_mut(buffer, bytes))
    }

    fn write(descriptor: i32, buffer: *const u8, bytes: usize) -> isize where (is_ours(descriptor)) {
        write_to(descriptor, items(buffer, bytes))
    }

    fn writev(descriptor: i32, parts: *const libc::iovec, count: i32) -> isize where (is_ours(descriptor)) {
        write_to(descriptor, &gather(parts, count as usize))
    }

    fn fcntl(descriptor: i32, command: i32, _argument: usize) -> i32 where (is_ours(descriptor)) {
        with(|kernel| {
            let id = kernel.id_of(descriptor)?;
            Ok(match command {
                libc::F_DUPFD_CLOEXEC => kernel.open(id),
                // Every simulated descriptor is.
                libc::F_GETFL => libc::O_NONBLOCK,
                _ => 0,
            })
        })
    }

    fn ioctl(descriptor: i32, request: libc::c_ulong, _argument: usize) -> i32 where (is_ours(descriptor)) {
        if request == libc::FIONBIO { Ok(0) } else { Err(libc::ENOTTY) }
    }

    fn eventfd(count: u32, _flags: i32) -> i32 where (true) {
        Ok(with(|kernel| kernel.open_new(Object::EventFd(count.into()))))
    }

    fn epoll_create1(_flags: i32) -> i32 where (true) {
        Ok(with(|kernel| kernel.open_new(Object::Epoll(Default::default()))))
    }

    fn epoll_ctl(epoll: i32, operation: i32, descriptor: i32, event: *const libc::epoll_event) -> i32 where (is_ours(epoll)) {
        // The API's Unix socket is real, and nobody calls it.
        if is_ours(descriptor) {
            let interest = event.as_ref().filter(|_| operation != libc::EPOLL_CTL_DEL).map(|it| (it.u64, it.events));
            let (epoll, id) = with(|kernel| (kernel.id_of(epoll), kernel.id_of(descriptor)));
            let (epoll, id) = (epoll?, id?);
            with(|kernel| kernel.watch(epoll, id, interest));
        }
        Ok(0)
    }

    fn epoll_wait(epoll: i32, events: *mut libc::epoll_event, most: i32, timeout_ms: i32) -> i32 where (is_ours(epoll)) {
        let epoll = with(|kernel| kernel.id_of(epoll))?;
        let deadline = u64::try_from(timeout_ms).ok().map(|ms| now() + Duration::from_millis(ms));
        loop {
            let mut count = 0;
            while count < most && let Some((token, ready)) = with(|kernel| kernel.next_event(epoll)) {
                events.add(count as usize).write(libc::epoll_event { events: ready, u64: token });
                count += 1;
            }
            if count > 0 || timeout_ms == 0 || !scheduler::wait(&[Cause::Change(epoll)], deadline) {
                return Ok(count);
            }
        }
    }

    fn ppoll(sources: *mut libc::pollfd, count: usize, timeout: *const libc::timespec, _mask: usize) -> i32 where (true) {
        let (sources, deadline) = (items_mut(sources, count), duration(timeout).map(|it| now() + it));
        let ids = sources.iter().map(|it| with(|kernel| kernel.id_of(it.fd)));
        let ids = ids.collect::<Result<Vec<_>, _>>()?;
        let causes = Vec::from_iter(ids.iter().copied().map(Cause::Change));
        loop {
            for (source, &id) in sources.iter_mut().zip(&ids) {
                source.revents = source.events & with(|kernel| kernel.events(id)) as i16;
            }
            let ready = sources.iter().filter(|it| it.revents != 0).count();
            if ready > 0 || !scheduler::wait(&causes, deadline) {
                return Ok(ready as i32);
            }
        }
    }
}
