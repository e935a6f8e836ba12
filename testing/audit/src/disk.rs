//! Changes what a node's system calls do to its disk, with a seccomp filter that it inherits.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use nix::libc;
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};

#[derive(Clone, Copy, Default, PartialEq, clap::ValueEnum)]
pub enum Writes {
    /// As the node asks
    #[default]
    Direct,
    /// Direct I/O is refused, as by a file system that lacks it
    Buffered,
    /// Buffered, and syncs do nothing. A real power loss must then fail the audit
    Unflushed,
}

impl Writes {
    /// Binds this thread, and each process that it starts.
    pub fn impose(self) -> Result<()> {
        if self != Self::Direct {
            let direct = libc::O_DIRECT as u64;
            let has_direct = || argument(2, SeccompCmpOp::MaskedEq(direct), direct);
            let sets_flags = argument(1, SeccompCmpOp::Eq, libc::F_SETFL as u64)?;
            let calls = [
                (libc::SYS_openat, vec![SeccompRule::new(vec![has_direct()?])?]),
                (libc::SYS_fcntl, vec![SeccompRule::new(vec![sets_flags, has_direct()?])?]),
            ];
            answer(calls.into(), libc::EINVAL)?;
        }
        if self == Self::Unflushed {
            answer([(libc::SYS_fsync, vec![]), (libc::SYS_fdatasync, vec![])].into(), 0)?;
        }
        Ok(())
    }
}

fn argument(index: u8, test: SeccompCmpOp, value: u64) -> Result<SeccompCondition> {
    Ok(SeccompCondition::new(index, SeccompCmpArgLen::Dword, test, value)?)
}

/// Has the kernel skip those calls, and return `errno`.
fn answer(calls: BTreeMap<i64, Vec<SeccompRule>>, errno: i32) -> Result<()> {
    let (skip, arch) = (SeccompAction::Errno(errno as u32), std::env::consts::ARCH.try_into()?);
    let filter = SeccompFilter::new(calls, SeccompAction::Allow, skip, arch)?;
    seccompiler::apply_filter(&BpfProgram::try_from(filter)?).context("--writes needs seccomp")
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::OpenOptionsExt;

    use super::*;

    #[test]
    fn buffered_refuses_direct_files_and_no_others() {
        let refusal = std::thread::spawn(|| {
            Writes::Buffered.impose().unwrap();
            let open =
                |flags| std::fs::File::options().read(true).custom_flags(flags).open("/none");
            [libc::O_DIRECT, 0].map(|flags| open(flags).unwrap_err().raw_os_error())
        });
        assert_eq!(refusal.join().unwrap(), [Some(libc::EINVAL), Some(libc::ENOENT)]);
    }
}
