//! A node without checks: one thread reads packets, and another syncs what is ready and hands it over.

use std::fs::File;
use std::io;
use std::net::UdpSocket;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::OnceLock;

use crate::PACKETS_PER_SET;
use crate::link::Link;
use crate::sys::{self, Count, PACKET_BYTES};

const WORK_NS: u64 = 30_000;
const SET_BYTES: usize = 36 << 10;
const MOST_SETS_PER_COMMIT: u32 = 32;
const LOG_BYTES: u64 = 256 << 20;
/// The log wraps where the largest commit still fits.
const SETS_IN_LOG: u32 = (LOG_BYTES / SET_BYTES as u64) as u32 - MOST_SETS_PER_COMMIT;

pub struct Node {
    log: File,
    commit: &'static [u8],
    /// When each set was sent, read and recovered.
    times: Vec<OnceLock<[u64; 3]>>,
    recovered: &'static Count,
    spins: bool,
}

impl Node {
    /// Writes the whole log first, so that a sync has no metadata to wait for.
    pub fn new(dir: &Path, sets: u32, recovered: &'static Count, spins: bool) -> io::Result<Self> {
        let (file, commit) = (tempfile::NamedTempFile::new_in(dir)?, &*sys::huge_page());
        let open = |flags| File::options().write(true).custom_flags(flags).open(file.path());
        let unsynced = open(libc::O_DIRECT)?;
        (0..LOG_BYTES)
            .step_by(commit.len())
            .try_for_each(|at| unsynced.write_all_at(commit, at))?;
        unsynced.sync_all()?;
        let times = (0..sets).map(|_| OnceLock::new()).collect();
        Ok(Self { log: open(libc::O_DIRECT | libc::O_DSYNC)?, commit, times, recovered, spins })
    }

    pub fn read(&self, socket: &UdpSocket) {
        let (mut packets, mut count) = ([[0; PACKET_BYTES]; 32], 0);
        while (self.recovered.get() as usize) < self.times.len() {
            let received = sys::receive(socket, &mut packets, !self.spins);
            let read = sys::now();
            for packet in &packets[..received] {
                count += 1;
                let set = self.recovered.get();
                if count % PACKETS_PER_SET == 0
                    && let Some(times) = self.times.get(set as usize)
                {
                    let sent = u64::from_le_bytes(packet.as_chunks().0[0]);
                    sys::spin_until(sys::now() + WORK_NS);
                    times.get_or_init(|| [sent, read, sys::now()]);
                    self.recovered.set(set + 1);
                }
            }
        }
    }

    /// Makes one commit at a time.
    pub fn write(&self, link: &Link) {
        let mut done = 0;
        while (done as usize) < self.times.len() {
            let end = self.recovered.wait_above(done, self.spins).min(done + MOST_SETS_PER_COMMIT);
            let bytes = &self.commit[..(end - done) as usize * SET_BYTES];
            let (offset, submitted) =
                (u64::from(done % SETS_IN_LOG) * SET_BYTES as u64, sys::now());
            self.log.write_all_at(bytes, offset).expect("the disk takes writes");
            let durable = sys::now();
            for set in std::mem::replace(&mut done, end)..end {
                let [sent, read, recovered] = *self.times[set as usize].wait();
                link.send(set, [sent, read, recovered, submitted, durable, sys::now(), 0]);
            }
        }
    }
}
