//! Other programs' work on the nodes' cores.

use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::thread::{CpuSet, sched_setaffinity};

use crate::run::Run;

/// Starts the plan's spinning threads. Each may run on any of the nodes' cores, from the first slot to the last.
pub(crate) fn start(run: &Arc<Run>) -> io::Result<Vec<JoinHandle<()>>> {
    let spin = |run: &Arc<Run>| {
        let mut cores = CpuSet::new();
        run.plan.pin.iter().for_each(|&core| cores.set(core));
        if cores.count() > 0
            && let Err(error) = sched_setaffinity(None, &cores)
        {
            return run.violation(0, format!("the testnet can't keep the cores busy: {error}"));
        }
        run.sleep_until(Duration::ZERO, Duration::ZERO);
        while run.clock.now() < run.plan.end() && !run.stop.is_cancelled() {}
    };
    (0..run.plan.spinners).map(|_| run.spawn("spinner", spin)).collect()
}
