//! Threads, futexes, time and randomness.

use std::ffi::c_void;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::Duration;

use libc::{c_long, pthread_attr_t, pthread_t};
use rand::RngCore;

use super::{duration, items_mut, timespec};
use crate::os::scheduler::{self, Cause, Thread, ThreadId};
use crate::os::{Errno, now, with};

const YIELD: Duration = Duration::from_micros(5);
/// glibc runs the destructors of thread-local keys at most so many times.
const DESTRUCTOR_ROUNDS: usize = 4;

type Main = extern "C" fn(*mut c_void) -> *mut c_void;

/// Its destructor ends a thread, after all others.
static EXIT_KEY: OnceLock<libc::pthread_key_t> = OnceLock::new();

struct Start {
    thread: ThreadId,
    gate: &'static AtomicU32,
    main: Main,
    argument: *mut c_void,
}

/// The crate `getrandom` looks its function up by name, and must find this one.
pub fn check_linking() {
    // SAFETY: the name ends with a zero.
    let found = unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"getrandom".as_ptr()) };
    assert_eq!(found.cast_const(), getrandom as *const c_void, "the linker hides `getrandom`");
}

/// Some hashers take their seeds from addresses, which Linux would pick at random for each program.
pub fn fix_addresses_of_children() {
    // SAFETY: it takes only a number.
    if unsafe { libc::personality(libc::ADDR_NO_RANDOMIZE as _) } < 0 {
        eprintln!("this system keeps addresses random, so a few seeds will not repeat exactly");
    }
}

extern "C" fn run_thread(start: *mut c_void) -> *mut c_void {
    // SAFETY: `pthread_create` has leaked it for this thread.
    let start = unsafe { &*start.cast::<Start>() };
    scheduler::wait_for_turn(start.gate);
    scheduler::become_thread(start.thread);
    // SAFETY: it only stores the number.
    unsafe { end_thread(std::ptr::without_provenance_mut(DESTRUCTOR_ROUNDS + 1)) };
    (start.main)(start.argument)
}

/// Thread-local values are dropped after a thread's main function, and that must happen in its turn too.
unsafe extern "C" fn end_thread(rounds_left: *mut c_void) {
    let key = EXIT_KEY.get_or_init(|| {
        let mut key = 0;
        assert_eq!(libc::pthread_key_create(&raw mut key, Some(end_thread)), 0);
        key
    });
    match rounds_left.addr() - 1 {
        0 => scheduler::exit(),
        left => _ = libc::pthread_setspecific(*key, std::ptr::without_provenance(left)),
    }
}

unsafe fn futex(word: usize, operation: i32, value: u32, time: usize) -> Result<c_long, Errno> {
    let timeout = || duration(std::ptr::with_exposed_provenance(time));
    let deadline = match operation & !libc::FUTEX_PRIVATE_FLAG {
        libc::FUTEX_WAKE => {
            return Ok(with(|kernel| kernel.wake(Cause::Futex(word), value as usize)) as c_long);
        }
        libc::FUTEX_WAIT => timeout().map(|it| now().saturating_add(it)),
        libc::FUTEX_WAIT_BITSET => timeout(),
        other => panic!("the futex operation {other} is not simulated"),
    };
    if (*std::ptr::with_exposed_provenance::<AtomicU32>(word)).load(SeqCst) != value {
        return Err(libc::EAGAIN);
    }
    scheduler::wait(&[Cause::Futex(word)], deadline).then_some(0).ok_or(libc::ETIMEDOUT)
}

replace! {
    fn pthread_create(handle: *mut pthread_t, options: *const pthread_attr_t, main: Main, argument: *mut c_void) -> i32 where (true) {
        let (thread, gate) = with(|kernel| {
            kernel.threads.push(Thread::new(kernel.own_process()));
            let thread = kernel.threads.len() - 1;
            kernel.runnable.push(thread);
            (thread, kernel.threads[thread].gate)
        });
        let start = Box::into_raw(Box::new(Start { thread, gate, main, argument }));
        let create = real!(pthread_create(*mut pthread_t, *const pthread_attr_t, Main, *mut c_void) -> i32);
        assert_eq!(create(handle, options, run_thread, start.cast()), 0, "can't start a thread");
        with(|kernel| kernel.threads[thread].handle = *handle);
        Ok(0)
    }

    fn pthread_join(handle: pthread_t, _result: *mut *mut c_void) -> i32 where (true) {
        let is_awaited = |it: &Thread| it.handle == handle && !it.has_ended;
        if let Some(thread) = with(|kernel| kernel.threads.iter().position(is_awaited)) {
            scheduler::wait(&[Cause::Exit(thread)], None);
        }
        Ok(0)
    }

    fn sched_yield() -> i32 where (true) {
        scheduler::sleep(YIELD);
        Ok(0)
    }

    fn syscall(number: c_long, a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> c_long
    where (number != libc::SYS_statx && number != libc::SYS_gettid) {
        match number {
            libc::SYS_futex => futex(a, b as i32, c as u32, d),
            libc::SYS_getrandom => Ok(getrandom(std::ptr::with_exposed_provenance_mut(a), b, 0) as c_long),
            _ => Err(libc::ENOSYS),
        }
    }

    fn getrandom(buffer: *mut u8, bytes: usize, _flags: u32) -> isize where (true) {
        with(|kernel| kernel.entropy.fill_bytes(items_mut(buffer, bytes)));
        Ok(bytes as isize)
    }

    fn clock_gettime(clock: libc::clockid_t, time: *mut libc::timespec) -> i32 where (true) {
        *time = timespec(scheduler::read_clock(clock == libc::CLOCK_REALTIME));
        Ok(0)
    }

    fn nanosleep(time: *const libc::timespec, _left: *mut libc::timespec) -> i32 where (true) {
        scheduler::sleep(duration(time).ok_or(libc::EFAULT)?);
        Ok(0)
    }

    fn clock_nanosleep(_clock: libc::clockid_t, flags: i32, time: *const libc::timespec, _left: *mut libc::timespec) -> i32 where (true) {
        let since = if flags == libc::TIMER_ABSTIME { Duration::ZERO } else { now() };
        scheduler::wait(&[], duration(time).map(|it| since + it));
        Ok(0)
    }
}
