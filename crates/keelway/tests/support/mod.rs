//! The built program, as a process that a test owns.

#![allow(dead_code, reason = "each test file uses a part")]

pub mod member;
pub mod old_kernel;
pub mod set_up;

use std::ffi::OsStr;
use std::io::Write;
use std::path::Path;
use std::process::{Child, Command};

use keelway_fragment::Keypair;
use rustix::process::{Pid, Signal, kill_process};

/// `keelway` with these words, run in `folder`.
pub fn keelway(folder: &Path, words: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_keelway"));
    command.current_dir(folder).args(words);
    command
}

pub fn leader() -> Keypair {
    Keypair::from_seed([1; 32])
}

/// Ends with SIGKILL when dropped, so that a test that fails leaves no process.
pub struct Running(pub Child);

impl Running {
    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    /// Waits for the process to end. `None` if a signal ended it.
    pub fn exit_code(&mut self) -> Option<i32> {
        let since = std::time::Instant::now();
        while self.0.try_wait().unwrap().is_none() {
            assert!(since.elapsed() < set_up::PATIENCE, "it is still running");
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        self.0.wait().unwrap().code()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// Says that a test can't run here, for CI's last line. The test harness would hide `eprintln!`.
pub fn skip(why: &str) {
    _ = writeln!(std::io::stderr(), "SKIPPED: {why}");
}
