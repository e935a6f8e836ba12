//! The whole machine's CPU time, which includes the kernel's network path and what a hypervisor took.

use procfs::{CpuTime, CurrentSI, KernelStats};

use crate::host::own_cores;
use crate::record::MachineUsage;

#[derive(Default)]
pub(super) struct Machine {
    last: Option<MachineUsage>,
}

impl Machine {
    /// The time since the last call, if there was one. The kernel has the `receiving` cores to itself.
    /// Without any, it receives in soft interrupts on the senders' cores, which are the caller's.
    pub fn usage(&mut self, receiving: &[usize]) -> Option<MachineUsage> {
        let stats = KernelStats::current().ok()?;
        let (cpu, wall_ms) = (stats.total, crate::clock::unix_now().as_millis() as u64);
        let of = |cores: Vec<usize>| cores.into_iter().filter_map(|it| stats.cpu_time.get(it));
        let receiving_ms = match receiving {
            [] => of(own_cores().ok()?).filter_map(CpuTime::softirq_ms).sum(),
            cores => of(cores.into()).map(|it| wall_ms - it.idle_ms()).sum(),
        };
        let interrupts = cpu.irq_ms().unwrap_or(0) + cpu.softirq_ms().unwrap_or(0);
        let now = MachineUsage {
            cores: stats.cpu_time.len() as u64,
            busy_ms: cpu.user_ms() + cpu.nice_ms() + cpu.system_ms() + interrupts,
            idle_ms: cpu.idle_ms() + cpu.iowait_ms().unwrap_or(0),
            receiving_ms,
            wall_ms,
            stolen_ms: cpu.steal_ms().unwrap_or(0),
        };
        self.last.replace(now).map(|last| MachineUsage {
            cores: now.cores,
            busy_ms: now.busy_ms.saturating_sub(last.busy_ms),
            idle_ms: now.idle_ms.saturating_sub(last.idle_ms),
            receiving_ms: now.receiving_ms.saturating_sub(last.receiving_ms),
            wall_ms: now.wall_ms.saturating_sub(last.wall_ms),
            stolen_ms: now.stolen_ms.saturating_sub(last.stolen_ms),
        })
    }
}
