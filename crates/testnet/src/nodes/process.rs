//! One node process.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use keelway_syncs::Syncs;
use procfs::process::Process as Proc;
use rustix::process::{Pid, Signal, kill_process};

use crate::record::Usage;

/// Killed when dropped.
pub(super) struct Process {
    child: Child,
    /// Set if the testnet delays them.
    syncs: Option<Syncs>,
    output: PathBuf,
    sampled_at: Duration,
    cpu_ms: u64,
    written_bytes: u64,
}

impl Process {
    /// With a `flush_time`, even of zero, its syncs can be held.
    pub fn start(
        mut command: Command,
        output: PathBuf,
        flush_time: Option<Duration>,
        now: Duration,
    ) -> io::Result<Self> {
        let file = File::options().create(true).append(true).open(&output)?;
        // In a group of its own, so that Ctrl-C reaches only the testnet.
        command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file).process_group(0);
        let (syncs, child) = match flush_time {
            Some(time) => {
                Syncs::of(time, move || command.spawn()).map(|(it, child)| (Some(it), child))?
            }
            None => (None, command.spawn()?),
        };
        Ok(Self { child, syncs, output, sampled_at: now, cpu_ms: 0, written_bytes: 0 })
    }

    pub fn hold_syncs(&self, is_held: bool) {
        self.syncs.iter().for_each(|syncs| syncs.hold(is_held));
    }

    pub fn signal(&mut self, signal: Signal) {
        // A process that has been waited for may have passed its id on.
        if matches!(self.child.try_wait(), Ok(None)) {
            let _ = kill_process(Pid::from_child(&self.child), signal);
        }
    }

    /// How it ended and its last words, if it has ended.
    pub fn ending(&mut self) -> Option<String> {
        let status = self.child.try_wait().ok()??;
        let output = std::fs::read(&self.output).unwrap_or_default();
        let output = String::from_utf8_lossy(&output);
        let lines: Vec<_> = output.lines().collect();
        Some(format!("{status}: {}", lines[lines.len().saturating_sub(4)..].join(" | ")))
    }

    /// The addresses of all their IPv4 UDP sockets.
    pub fn udp_sockets<'a>(all: impl Iterator<Item = &'a Self>) -> anyhow::Result<Vec<SocketAddr>> {
        let of_each = all.map(|it| crate::sockets::udp_sockets(it.child.id()));
        Ok(of_each.collect::<Result<Vec<_>, _>>()?.concat())
    }

    /// The CPU time of its threads so far, by name.
    pub fn thread_cpu_us(&self) -> Option<BTreeMap<String, u64>> {
        let mut times = BTreeMap::new();
        for task in Proc::new(self.child.id() as i32).ok()?.tasks().ok()?.flatten() {
            if let (Ok(stat), Ok(time)) = (task.stat(), task.schedstat()) {
                *times.entry(stat.comm).or_default() += time.sum_exec_runtime / 1000;
            }
        }
        Some(times)
    }

    /// Its use of the machine, with CPU time since the last call.
    pub fn usage(&mut self, now: Duration) -> Option<Usage> {
        let proc = Proc::new(self.child.id() as i32).ok()?;
        let (stat, status) = (proc.stat().ok()?, proc.status().ok()?);
        let cpu_ms = (stat.utime + stat.stime) * 1000 / procfs::ticks_per_second();
        let written = proc.io().map_or(0, |io| io.write_bytes);
        Some(Usage {
            at_ms: now.as_millis() as u64,
            wall_ms: (now - std::mem::replace(&mut self.sampled_at, now)).as_millis() as u64,
            cpu_ms: cpu_ms.saturating_sub(std::mem::replace(&mut self.cpu_ms, cpu_ms)),
            written_bytes: written
                .saturating_sub(std::mem::replace(&mut self.written_bytes, written)),
            rss_kib: status.vmrss?,
            peak_rss_kib: status.vmhwm?,
            threads: status.threads,
            descriptors: proc.fd_count().ok()? as u64,
        })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
