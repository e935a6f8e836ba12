//! A second thread for the printer, which works through a queue on another core.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;

use placement::Placement;

/// About 24 MB of usual ranges, by which the ranges' lines may get ahead of their block's hash. The lines after
/// the block's wait for all of that. With more in its queue, the helper takes no work from the printer.
const MOST_JOBS_PUT_OFF: usize = 768;
const MOST_QUEUED_JOBS: usize = MOST_JOBS_PUT_OFF + 64;
/// For the events that are being printed, and the next ones.
const MOST_OFFERS: usize = 2;

type Job = Box<dyn FnOnce() + Send>;

/// Its thread starts with the first job.
#[derive(Default)]
pub(super) struct Helper(Option<Started>);

struct Started {
    jobs: mpsc::SyncSender<Job>,
    /// Each is done before the next of the `jobs`.
    offers: mpsc::SyncSender<Job>,
    queued_jobs: Arc<AtomicUsize>,
    placement: Placement,
}

impl Started {
    fn new() -> Self {
        let ((jobs, queued), (offers, offered)) =
            (mpsc::sync_channel::<Job>(MOST_QUEUED_JOBS), mpsc::sync_channel::<Job>(MOST_OFFERS));
        let (queued_jobs, (tell, told)) = (Arc::<AtomicUsize>::default(), mpsc::channel());
        let count = queued_jobs.clone();
        _ = thread::Builder::new().spawn(move || {
            _ = tell.send(Placement::of_this_thread());
            for job in queued {
                offered.try_iter().chain([job]).for_each(|job| job());
                count.fetch_sub(1, Relaxed);
            }
        });
        Self { jobs, offers, queued_jobs, placement: told.recv().unwrap_or_default() }
    }
}

impl Helper {
    /// If no thread can be started, the caller does the job.
    pub fn queue(&mut self, job: Job) {
        let started = self.0.get_or_insert_with(Started::new);
        started.placement.keep_off_this_core();
        started.queued_jobs.fetch_add(1, Relaxed);
        started.jobs.send(job).unwrap_or_else(|mpsc::SendError(job)| job());
    }

    /// Offers work that goes ahead of the queue. It may never be done, so the caller must be able to do it too.
    pub fn offer(&self, work: impl FnOnce() + Send + 'static) {
        if let Some(started) = &self.0
            && (1..MOST_JOBS_PUT_OFF).contains(&started.queued_jobs.load(Relaxed))
        {
            _ = started.offers.try_send(Box::new(work));
        }
    }
}

/// Linux often wakes a thread on the core of its waker, and the two then take turns while other cores idle.
#[cfg(target_os = "linux")]
mod placement {
    use rustix::thread::{Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

    #[derive(Default)]
    pub struct Placement {
        thread: Option<Pid>,
        avoided_core: Option<usize>,
    }

    impl Placement {
        pub fn of_this_thread() -> Self {
            Self { thread: Some(gettid()), avoided_core: None }
        }

        /// Leaves the thread the caller's other cores. If there are none, the kernel refuses.
        pub fn keep_off_this_core(&mut self) {
            let here = sched_getcpu();
            if self.avoided_core.replace(here) != Some(here)
                && let (Some(thread), Ok(mut cores)) = (self.thread, sched_getaffinity(None))
            {
                cores.unset(here);
                _ = sched_setaffinity(Some(thread), &cores);
            }
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod placement {
    #[derive(Default)]
    pub struct Placement;

    impl Placement {
        pub fn of_this_thread() -> Self {
            Self
        }

        pub fn keep_off_this_core(&mut self) {}
    }
}
