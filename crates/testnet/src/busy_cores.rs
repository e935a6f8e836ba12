//! Other programs' work on the nodes' cores.

use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use rustix::process::setpriority_process;
use rustix::thread::{CpuSet, sched_setaffinity};

use crate::run::Run;

const HIGHEST_PRIORITY: i32 = -20;

/// Starts the plan's spinning threads, which run from the first slot to the last.
pub(crate) fn start(run: &Arc<Run>) -> io::Result<Vec<JoinHandle<()>>> {
    let plan = &run.plan;
    let spinners = (0..plan.spinners).map(|_| (plan.pin.clone(), None));
    let taker = plan.takes_core.then(|| (plan.pin[..1].to_vec(), Some(HIGHEST_PRIORITY)));
    let start_one = |(cores, nice): (Vec<usize>, _)| {
        run.spawn("spinner", move |run| {
            if let Err(error) = spin(run, &cores, nice) {
                run.violation(0, format!("the testnet can't keep the cores busy: {error}"));
            }
        })
    };
    spinners.chain(taker).map(start_one).collect()
}

fn spin(run: &Run, cores: &[usize], nice: Option<i32>) -> io::Result<()> {
    if !cores.is_empty() {
        let mut set = CpuSet::new();
        cores.iter().for_each(|&core| set.set(core));
        sched_setaffinity(None, &set)?;
    }
    // On Linux, this sets only the calling thread's.
    nice.map_or(Ok(()), |nice| setpriority_process(None, nice))?;
    run.sleep_until(Duration::ZERO, Duration::ZERO);
    while run.clock.now() < run.plan.end() && !run.stop.is_cancelled() {}
    Ok(())
}
