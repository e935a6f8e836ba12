//! Ties a node's life to the testnet's, from a small process in between.
//!
//! Doing that between `fork` and `exec` would copy the testnet's page tables, which stops its
//! consumers for tens of milliseconds. Without such a step, the standard library spawns with no copy.

use std::ffi::OsString;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use rustix::thread::{
    CapabilitySet, CpuSet, remove_capability_from_bounding_set, sched_setaffinity,
};

use crate::plan::Rights;

/// The arguments of `keelway testnet launch`.
#[derive(clap::Args)]
pub struct Launch {
    #[arg(long)]
    parent: u32,
    #[arg(long)]
    core: Vec<usize>,
    #[arg(long)]
    rights: Rights,
    program: PathBuf,
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    args: Vec<OsString>,
}

impl Launch {
    /// A command that becomes `program` on `cores`, or on any if there are none. The kernel kills it
    /// when the thread that spawned it ends.
    pub(crate) fn command(program: &Path, cores: &[usize], rights: Rights) -> Command {
        // This name still works after a build has replaced the file.
        let mut command = Command::new("/proc/self/exe");
        command.args(["testnet", "launch", &format!("--parent={}", std::process::id())]);
        command.arg(format!("--rights={rights:?}").to_lowercase());
        command.args(cores.iter().map(|core| format!("--core={core}"))).arg("--").arg(program);
        command
    }

    /// Returns only if it fails.
    pub fn become_program(self) -> anyhow::Result<()> {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(std::os::unix::process::parent_id() == self.parent, "the testnet has ended");
        if !self.core.is_empty() {
            let mut cores = CpuSet::new();
            self.core.iter().for_each(|&core| cores.set(core));
            sched_setaffinity(None, &cores)?;
        }
        let kept = match self.rights {
            Rights::All => CapabilitySet::all(),
            Rights::Buffers => CapabilitySet::NET_ADMIN,
            Rights::None => CapabilitySet::empty(),
        };
        // A program that root starts gets the bounding set. Any other gets no rights in the first place.
        if rustix::process::geteuid().is_root() {
            let named = CapabilitySet::all().iter_names().map(|(_, right)| right);
            for right in named.filter(|&right| !kept.contains(right)) {
                remove_capability_from_bounding_set(right).context("--rights")?;
            }
        }
        let failure: io::Error = Command::new(&self.program).args(self.args).exec();
        Err(failure).with_context(|| format!("can't run {}", self.program.display()))
    }
}
