//! Another program's writes on the nodes' disk, and a bare synced write to compare the nodes with.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crate::clock::micros;
use crate::histogram::Histogram;
use crate::record::Record;
use crate::run::Run;

const WRITER_CHUNK: usize = 32 << 20;
const WRITER_FILE: u64 = 512 << 20;
/// About one commit of a node at full load.
const PROBE_BYTES: usize = 64 << 10;
const PROBE_FILE: usize = 16 << 20;
const PROBE_EVERY: Duration = Duration::from_millis(1);
const PAGE: usize = 4096;

pub(crate) fn start(run: &Arc<Run>) -> io::Result<Vec<JoinHandle<()>>> {
    let writer = File::create(run.dir.join("busy-writer"))?;
    let path = run.dir.join("busy-probe");
    // Written out first, so that a timed write changes no metadata.
    std::fs::write(&path, vec![1; PROBE_FILE])?;
    let probe =
        File::options().write(true).custom_flags(libc::O_DIRECT | libc::O_DSYNC).open(path)?;
    probe.sync_all()?;
    let start = |work: fn(&Run, &File) -> io::Result<()>, file: File| {
        run.spawn("busy-disk", move |run| {
            run.sleep_until(Duration::ZERO, Duration::ZERO);
            if let Err(error) = work(run, &file) {
                run.violation(0, format!("the testnet can't keep its disk busy: {error}"));
            }
        })
    };
    Ok(vec![start(write_and_sync, writer)?, start(time_synced_writes, probe)?])
}

fn is_running(run: &Run) -> bool {
    run.clock.now() < run.plan.end() && !run.stop.is_cancelled()
}

fn write_and_sync(run: &Run, file: &File) -> io::Result<()> {
    let chunk = vec![1; WRITER_CHUNK];
    let offsets = (0..WRITER_FILE).step_by(WRITER_CHUNK).cycle();
    for offset in offsets.take_while(|_| is_running(run)) {
        file.set_len(offset)?;
        file.write_all_at(&chunk, offset)?;
        file.sync_all()?;
    }
    Ok(())
}

fn time_synced_writes(run: &Run, file: &File) -> io::Result<()> {
    let (buffer, mut times) = (vec![1; PROBE_BYTES + PAGE], Histogram::default());
    let aligned = &buffer[buffer.as_ptr().align_offset(PAGE)..][..PROBE_BYTES];
    let offsets = (0..PROBE_FILE as u64).step_by(PROBE_BYTES).cycle();
    for offset in offsets.take_while(|_| is_running(run)) {
        let began = Instant::now();
        file.write_all_at(aligned, offset)?;
        // A long write counts once for each write that it held up, as it does for a node's sets.
        let took = began.elapsed();
        for waited in (0..=micros(took)).rev().step_by(micros(PROBE_EVERY) as usize) {
            times.add(waited, 1);
        }
        std::thread::sleep(PROBE_EVERY.saturating_sub(took));
    }
    run.record(Record::BareSyncs(times));
    Ok(())
}
