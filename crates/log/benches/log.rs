//! Times the log on a real disk: `cargo bench -p keelway-log -- FOLDER write|reopen`.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::{Parser, ValueEnum};
use keelway_log::{Log, LogError, LogReader, Options, Position, RealDisk, Syncs};
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};

/// The sizes that a node logs for a 32:32 set: its image, its record and its range event.
const SET_BYTES: usize = 31_000;
const SET_META: [u8; 121] = [1; 121];
const RANGE_META: [u8; 126] = [2; 126];

#[derive(Parser)]
struct Args {
    /// Where the log is kept. It stays for later runs
    folder: PathBuf,
    task: Task,
    #[arg(long, default_value_t = 1024)]
    limit_mib: u64,
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    #[arg(long, default_value_t = 100.0)]
    mb_per_s: f64,
    /// How many sets arrive at once
    #[arg(long, default_value_t = 1)]
    burst: u32,
    /// Go through the page cache
    #[arg(long)]
    buffered: bool,
    /// Read the backlog meanwhile, as fast as possible
    #[arg(long)]
    backlog: bool,
    /// The time that the backlog's reader spends on each set, as a consumer would
    #[arg(long, default_value_t = 0)]
    work_us: u64,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, ValueEnum)]
enum Task {
    /// Commit sets that arrive at a steady rate
    Write,
    /// Open the log, and read the metas of its last 6 GB
    Reopen,
}

fn main() -> Result<(), LogError> {
    let args = Args::parse();
    let started = Instant::now();
    let disk = RealDisk::open(&args.folder)?;
    let options = Options::new(1, args.limit_mib << 20);
    let mut log = Log::open(Arc::new(if args.buffered { disk.buffered() } else { disk }), options)?;
    log.write_commit_copies(Syncs::One);
    let reader = log.reader();
    println!("opened {} segments in {:.1?}", reader.segments().count(), started.elapsed());
    if let Task::Reopen = args.task {
        let first = reader.segments().end.saturating_sub(6_000_000_000 / options.segment_bytes + 1);
        let (mut next, mut metas) = (Position::start_of(first.max(reader.segments().start)), 0);
        while let Some(page) =
            Some(reader.entries(next, 4096)?).filter(|page| !page.entries.is_empty())
        {
            (next, metas) = (page.next, metas + page.entries.len());
        }
        println!("read {metas} metas by {:.1?}", started.elapsed());
        return Ok(());
    }
    let done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        if args.backlog {
            scope.spawn(|| read_backlog(&reader, Duration::from_micros(args.work_us), &done));
        }
        write(&args, |sets, blob| commit(&mut log, sets, blob).expect("the disk works"));
        done.store(true, Ordering::Relaxed);
    });
    Ok(())
}

fn commit(log: &mut Log, sets: u32, blob: &Bytes) -> Result<(), LogError> {
    if log.wants_new_segment() {
        log.start_segment(Bytes::new());
    }
    for _ in 0..sets {
        log.append_replaceable(&SET_META, blob.clone());
        log.append(&RANGE_META, Bytes::new());
    }
    log.commit()?;
    log.segment_to_trim().map_or(Ok(()), |oldest| log.trim_through(oldest))
}

/// Sets arrive on time whatever the disk does, so one slow commit counts against all that waited.
fn write(args: &Args, mut commit: impl FnMut(u32, &Bytes)) {
    let blob: Bytes = rand::rng().random_iter().take(SET_BYTES).collect();
    let gap =
        Duration::from_secs_f64(f64::from(args.burst) * SET_BYTES as f64 / (args.mb_per_s * 1e6));
    let (started, cpu_before) = (Instant::now(), cpu_time());
    let (mut commits, mut waits, mut bursts_done) = (Vec::new(), Vec::new(), 0);
    while started.elapsed().as_secs_f64() < args.seconds {
        std::thread::sleep((gap * bursts_done).saturating_sub(started.elapsed()));
        let begun = started.elapsed();
        let arrived = begun.div_duration_f64(gap) as u32 + 1;
        let due =
            bursts_done..arrived.clamp(bursts_done + 1, bursts_done + (128 / args.burst).max(1));
        commit(due.len() as u32 * args.burst, &blob);
        let durable = started.elapsed();
        commits.push(durable - begun);
        bursts_done = due.end;
        waits.extend(due.map(|burst| durable.saturating_sub(gap * burst)));
    }
    let megabytes = f64::from(bursts_done * args.burst) * SET_BYTES as f64 / 1e6;
    let cores = (cpu_time() - cpu_before).div_duration_f64(started.elapsed());
    println!("{:.0} MB/s in {} commits, {cores:.2} cores", megabytes / args.seconds, commits.len());
    for (name, mut times) in [("one commit", commits), ("arrival to durable", waits)] {
        times.sort();
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0]
            .map(|share| times[((times.len() - 1) as f64 * share) as usize].as_secs_f64() * 1e3);
        println!("{name}: p50 {p50:.2}, p99 {p99:.2}, p99.9 {p999:.2}, max {max:.2} ms");
    }
}

fn read_backlog(reader: &LogReader, work: Duration, done: &AtomicBool) {
    let (started, mut bytes) = (Instant::now(), 0);
    let reader = reader.reading_ahead();
    let oldest = || Position::start_of(reader.segments().start);
    let mut next = oldest();
    while !done.load(Ordering::Relaxed) {
        let page = reader.entries(next, 1024).ok().filter(|page| !page.entries.is_empty());
        let entries = page.iter().flat_map(|page| &page.entries);
        let sets = entries.filter(|entry| entry.meta == SET_META[..]);
        reader.will_read(sets.clone().map(|entry| (entry.position, SET_BYTES)));
        for entry in sets {
            bytes += reader.blob(entry.position).map_or(0, |blob| blob.len());
            let until = Instant::now() + work;
            while Instant::now() < until {}
        }
        next = page.map_or_else(oldest, |page| page.next);
    }
    println!("backlog: {:.0} MB/s", bytes as f64 / started.elapsed().as_secs_f64() / 1e6);
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is positive")
}
