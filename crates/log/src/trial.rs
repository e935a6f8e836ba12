//! A trial: commits by Linux AIO, while the committing thread goes on with other work.
#![allow(unsafe_code, missing_docs)]

use std::cell::{LazyCell, RefCell};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};

pub type Meanwhile = Box<dyn FnMut(Option<BorrowedFd<'_>>)>;

thread_local! {
    /// Waits until the descriptor is readable or other work is due, and does that work.
    pub static MEANWHILE: RefCell<Option<Meanwhile>> = const { RefCell::new(None) };
    static CONTEXT: LazyCell<(u64, OwnedFd)> = LazyCell::new(|| {
        let mut context = 0u64;
        // SAFETY: the kernel writes one word.
        assert_eq!(unsafe { libc::syscall(libc::SYS_io_setup, 1, &raw mut context) }, 0);
        (context, rustix::event::eventfd(0, rustix::event::EventfdFlags::NONBLOCK).unwrap())
    });
}

/// `None` if this thread has no other work.
pub fn write(file: BorrowedFd<'_>, offset: u64, blocks: &[u8]) -> Option<io::Result<()>> {
    MEANWHILE.with_borrow_mut(|meanwhile| {
        let meanwhile = meanwhile.as_mut()?;
        Some(CONTEXT.with(|context| {
            let (context, done) = &**context;
            let (file, result_fd) = (file.as_raw_fd() as u64, done.as_raw_fd() as u64);
            // `struct iocb`: RWF_DSYNC, IOCB_CMD_PWRITE, IOCB_FLAG_RESFD.
            let (bytes, len) = (blocks.as_ptr() as u64, blocks.len() as u64);
            let request = [0, 2 << 32, 1 | file << 32, bytes, len, offset, 0, 1 | result_fd << 32];
            let (requests, mut event) = ([request.as_ptr()], [0i64; 4]);
            // SAFETY: the request and the bytes outlive the write, which is waited for below.
            if unsafe { libc::syscall(libc::SYS_io_submit, *context, 1, requests.as_ptr()) } != 1 {
                return Err(io::Error::last_os_error());
            }
            while rustix::io::read(done, &mut [0; 8]).is_err() {
                meanwhile(Some(done.as_fd()));
            }
            // SAFETY: there is room for one `struct io_event`.
            unsafe { libc::syscall(libc::SYS_io_getevents, *context, 1, 1, event.as_mut_ptr(), 0) };
            match event[2] {
                written if written == len as i64 => Ok(()),
                error => Err(io::Error::from_raw_os_error(-error.min(-1) as i32)),
            }
        }))
    })
}
