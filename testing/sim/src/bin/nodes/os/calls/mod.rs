//! The functions that take the place of libc's. Outside the simulation, and for real files, they call the real ones.
//!
//! Each trusts its pointers as libc does. One that is variadic in C is declared with the most arguments that it takes,
//! which is the same call on x86-64 and AArch64 under Linux.
#![expect(unsafe_code, reason = "libc's functions take raw pointers")]
#![expect(unsafe_op_in_unsafe_fn, reason = "their whole bodies are under libc's contract")]

/// The function that libc has under this name, with these arguments and result.
macro_rules! real {
    ($name:ident($($type:ty),*) -> $result:ty) => {{
        use std::sync::atomic::{AtomicPtr, Ordering::Relaxed};
        static FOUND: AtomicPtr<libc::c_void> = AtomicPtr::new(std::ptr::null_mut());
        if FOUND.load(Relaxed).is_null() {
            let name = concat!(stringify!($name), "\0").as_ptr().cast();
            FOUND.store(libc::dlsym(libc::RTLD_NEXT, name), Relaxed);
        }
        type Real = unsafe extern "C" fn($($type),*) -> $result;
        std::mem::transmute::<*mut libc::c_void, Real>(FOUND.load(Relaxed))
    }};
}

/// Defines each function. Its body runs if the thread is simulated and the condition holds, and gives a number or an `errno`.
macro_rules! replace {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty where ($applies:expr) $body:block)*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> $result {
            if !(crate::os::scheduler::is_simulated() && $applies) {
                return real!($name($($type),*) -> $result)($($argument),*);
            }
            let body = || -> Result<$result, crate::os::Errno> { $body };
            body().unwrap_or_else(|errno| {
                *libc::__errno_location() = errno;
                -1
            })
        }
    )*};
}

mod files;
mod sockets;
mod threads;

use std::time::Duration;

pub use self::files::release;
pub use self::threads::{check_linking, fix_addresses_of_children};

fn is_ours(descriptor: i32) -> bool {
    descriptor >= super::descriptors::FIRST_DESCRIPTOR
}

unsafe fn duration(time: *const libc::timespec) -> Option<Duration> {
    time.as_ref().map(|it| Duration::new(it.tv_sec as u64, it.tv_nsec as u32))
}

fn timespec(time: Duration) -> libc::timespec {
    libc::timespec { tv_sec: time.as_secs() as _, tv_nsec: time.subsec_nanos().into() }
}

/// C allows a null pointer for no items.
unsafe fn items<'a, T>(first: *const T, count: usize) -> &'a [T] {
    if count == 0 { &[] } else { std::slice::from_raw_parts(first, count) }
}

unsafe fn items_mut<'a, T>(first: *mut T, count: usize) -> &'a mut [T] {
    if count == 0 { &mut [] } else { std::slice::from_raw_parts_mut(first, count) }
}
