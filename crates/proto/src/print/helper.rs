//! A second thread for the printer, which works through a queue on another core.

use std::sync::mpsc;
use std::thread;

/// About 16 MB of usual ranges, by which the ranges' lines may get ahead of their block's hash.
const MOST_QUEUED_JOBS: usize = 512;

type Job = Box<dyn FnOnce() + Send>;

/// Its thread starts with the first job.
#[derive(Default)]
pub(super) struct Helper(Option<(mpsc::SyncSender<Job>, placement::Placement)>);

impl Helper {
    /// If no thread can be started, the caller does the job.
    pub fn queue(&mut self, job: Job) {
        let (jobs, placement) = self.0.get_or_insert_with(|| {
            let (jobs, queued) = mpsc::sync_channel::<Job>(MOST_QUEUED_JOBS);
            let (tell, told) = mpsc::channel();
            _ = thread::Builder::new().spawn(move || {
                _ = tell.send(placement::Placement::of_this_thread());
                queued.into_iter().for_each(|job| job());
            });
            (jobs, told.recv().unwrap_or_default())
        });
        placement.keep_off_this_core();
        jobs.send(job).unwrap_or_else(|mpsc::SendError(job)| job());
    }

    /// Returns once all queued jobs are done.
    pub fn wait(&mut self) {
        let (hang_up, hung_up) = mpsc::channel::<()>();
        self.queue(Box::new(|| drop(hang_up)));
        _ = hung_up.recv();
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
