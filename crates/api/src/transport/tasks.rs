//! A connection's tasks, which the thread that has made a commit durable can run too.
//!
//! They live on one of the API's threads, their *home*. But waking that thread takes longer than writing a
//! set to a socket. So in [`wake_here`] the caller itself runs a caught-up subscription, and then its
//! connection. It waits for no task, reads no request, and runs no other call. So no consumer holds
//! up the log, and no sync holds up the API.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use futures_util::{FutureExt, future::BoxFuture, task::AtomicWaker};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;

/// Enough for two batches, since a subscription runs before and after each write. The rest of a backlog goes home.
const MOST_POLLS_HERE: usize = 5;

thread_local! {
    /// `Some` while this thread catches the tasks that it wakes.
    static WOKEN: RefCell<Option<Vec<Arc<Task>>>> = const { RefCell::new(None) };
    static READING: Cell<Reading> = const { Cell::new(Reading::Forbidden) };
}

/// Whether the running task may read its socket.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reading {
    Allowed,
    Forbidden,
    /// It has asked in vain, and must run again at home.
    PutOff,
}

/// Spawns the tasks of one connection.
#[derive(Clone)]
pub(crate) struct Tasks(Arc<Shared>);

struct Shared {
    /// Connections are numbered as they come. A remote one has no number, and runs only at home.
    number: Option<u64>,
    /// Held while any of the tasks runs. So whoever has it waits for no lock inside HTTP/2.
    turn: Mutex<()>,
    runtime: Arc<Handle>,
    small_frames: watch::Sender<()>,
}

struct Task {
    shared: Arc<Shared>,
    /// It owns the socket. Each of the others answers one call.
    is_connection: bool,
    /// `None` once it has ended.
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    home: AtomicWaker,
}

impl Tasks {
    pub fn new(number: u64, runtime: Arc<Handle>) -> Self {
        Self::numbered(Some(number), runtime)
    }

    pub fn remote(runtime: Arc<Handle>) -> Self {
        Self::numbered(None, runtime)
    }

    fn numbered(number: Option<u64>, runtime: Arc<Handle>) -> Self {
        let (turn, small_frames) = Default::default();
        Self(Arc::new(Shared { number, turn, runtime, small_frames }))
    }

    pub fn runtime(&self) -> &Handle {
        &self.0.runtime
    }

    /// So many small frames have come that each call must take its own, even if it has no use for them yet.
    pub fn note_small_frames(&self) {
        self.0.small_frames.send_replace(());
    }

    /// Changes at each [`Self::note_small_frames`].
    pub fn small_frames(&self) -> watch::Receiver<()> {
        self.0.small_frames.subscribe()
    }

    pub fn spawn_connection(&self, connection: impl Future<Output = ()> + Send + 'static) {
        self.task(connection.boxed(), true).spawn();
    }

    /// Unlike a call, it never starts on the caller's thread.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        self.task(work.boxed(), false).spawn();
    }

    fn task(&self, future: BoxFuture<'static, ()>, is_connection: bool) -> Arc<Task> {
        let (shared, future) = (self.0.clone(), Mutex::new(Some(future)));
        Arc::new(Task { shared, is_connection, future, home: AtomicWaker::new() })
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for Tasks {
    /// A call starts at once, in its connection's turn. Most end there, so cancelled ones never pile up.
    fn execute(&self, call: F) {
        let task = self.task(call.boxed(), false);
        if WOKEN.with_borrow(Option::is_some) || task.poll().is_pending() {
            task.spawn();
        }
    }
}

impl Task {
    fn spawn(self: Arc<Self>) {
        /// Ends the task with its runtime. Its own wakers would keep it alive.
        struct Owner(Arc<Task>);
        impl Drop for Owner {
            fn drop(&mut self) {
                self.0.future.lock().take();
            }
        }
        let (runtime, owner) = (self.shared.runtime.clone(), Owner(self));
        runtime.spawn(std::future::poll_fn(move |cx| {
            let Owner(task) = &owner;
            task.home.register(cx.waker());
            let _turn = task.shared.turn.lock();
            READING.set(Reading::Allowed);
            let polled = task.poll();
            if READING.replace(Reading::Forbidden) == Reading::PutOff {
                cx.waker().wake_by_ref();
            }
            polled
        }));
    }

    /// Polls it away from home. Returns false if it must run at home as well.
    fn try_poll(self: &Arc<Self>) -> bool {
        let Some(_turn) = self.shared.turn.try_lock() else { return false };
        let _runtime = self.shared.runtime.enter();
        let is_pending = self.poll().is_pending();
        READING.replace(Reading::Forbidden) != Reading::PutOff && is_pending
    }

    fn poll(self: &Arc<Self>) -> Poll<()> {
        let (waker, mut future) = (Waker::from(self.clone()), self.future.lock());
        future.take_if(|it| it.poll_unpin(&mut Context::from_waker(&waker)).is_ready());
        if future.is_none() { Poll::Ready(()) } else { Poll::Pending }
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        WOKEN.with_borrow_mut(|woken| match woken {
            Some(woken) if woken.iter().any(|task| Arc::ptr_eq(task, &self)) => {}
            Some(woken) => woken.push(self),
            None => self.home.wake(),
        });
    }
}

/// Whether a connection may read now: once each time that it runs at home. If not, it will run there again.
pub(crate) fn take_turn_to_read() -> bool {
    let may_read = READING.get() == Reading::Allowed;
    READING.set(if may_read { Reading::Forbidden } else { Reading::PutOff });
    may_read
}

/// Lets the connection that has just taken its turn read once more.
pub(crate) fn keep_turn_to_read() {
    READING.set(Reading::Allowed);
}

/// Makes the running connection's next read wait for its next turn.
pub(crate) fn end_turn_to_read() {
    READING.set(Reading::Forbidden);
}

/// Calls `wake`. Of the subscriptions that it wakes, the oldest local connection's writes its events from this
/// thread. The next commit waits for that, so all others are served at home meanwhile.
pub(crate) fn wake_here(wake: impl FnOnce()) {
    let mut due = catch_woken(wake);
    let remote = Vec::from_iter(due.extract_if(.., |task| task.shared.number.is_none()));
    run_oldest(due);
    // Last, since even waking their thread takes a system call.
    remote.iter().for_each(|task| task.home.wake());
}

fn run_oldest(mut due: Vec<Arc<Task>>) {
    due.sort_by_key(|task| task.shared.number);
    let Some(subscription) = due.first().cloned() else { return };
    due.drain(1..).for_each(|task| task.home.wake());
    let mut polls = 0;
    while let Some(task) = due.pop() {
        let is_on_the_way = Arc::ptr_eq(&task, &subscription)
            || (task.is_connection && Arc::ptr_eq(&task.shared, &subscription.shared));
        let mut is_done = false;
        if is_on_the_way && polls < MOST_POLLS_HERE {
            due.extend(catch_woken(|| is_done = task.try_poll()));
            polls += 1;
        }
        if !is_done {
            task.home.wake();
        }
    }
}

/// The tasks that `work` has woken. None of them runs until the caller sees to it.
fn catch_woken(work: impl FnOnce()) -> Vec<Arc<Task>> {
    WOKEN.set(Some(Vec::new()));
    work();
    WOKEN.take().unwrap_or_default()
}
