//! The least delivery latency that this machine allows a node at full load.
//!
//! Two processes send 250,000 packets a second over loopback. After every 77, a node without checks works
//! for 30 µs, makes 36 KiB durable, and hands 31 kB to a consumer process. The time runs from before the
//! 77th packet's send until the consumer has copied the bytes. Sets come evenly and through one socket, so
//! no real node can quite match it. It shares no code with the product.

// It times bare system calls.
#![allow(unsafe_code)]

mod link;
mod node;
mod sys;

use std::io::{Read, Write};
use std::net::UdpSocket;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use clap::{Parser, ValueEnum};
use serde_json::{Value, json};

use link::{Link, Times};
use node::Node;
use sys::{Count, PACKET_BYTES};

const SET_INTERVAL_NS: u64 = 308_000;
const PACKETS_PER_SET: u64 = 77;
const SENDERS: usize = 2;
/// The senders wait this long for the node and the consumer to start.
const LEAD_IN_NS: u64 = 200_000_000;

/// How the reader, the writer and the consumer wait.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Case {
    /// All sleep, and the consumer reads a Unix socket: the floor for default settings
    Sleeping,
    /// The reader and the writer spin: the floor for dedicated cores
    Spinning,
    /// The consumer spins too, on a ring in shared memory
    Ring,
}

/// Prints one JSON object, with times in microseconds.
#[derive(Parser)]
struct Options {
    #[arg(default_value = "sleeping")]
    case: Case,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..=3600))]
    seconds: u32,
    /// One each for the reader, the writer, the consumer and the two senders [default: any]
    #[arg(long, value_delimiter = ',')]
    cores: Vec<usize>,
    /// A folder on the disk to time. It must allow direct I/O, and have 256 MiB free
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    dir: PathBuf,
}

fn main() -> std::io::Result<()> {
    let Options { case, seconds, cores, dir } = Options::parse();
    let sets = seconds * (1_000_000_000 / SET_INTERVAL_NS) as u32;
    let settle = |role: usize| sys::settle_on(cores.get(role).copied());
    let link = if case == Case::Ring { Link::ring() } else { Link::socket()? };
    // SAFETY: it holds only integers.
    let recovered: &Count = unsafe { sys::shared() };
    let node = Node::new(&dir, sets, recovered, case != Case::Sleeping)?;
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    sys::enlarge_buffer(&socket);

    let (mut results, mut results_in) = UnixStream::pair()?;
    let mut children = vec![sys::fork(|| {
        settle(2);
        let summary = summarise((0..sets).map(|set| link.receive(set)).collect());
        results_in.write_all(summary.to_string().as_bytes()).expect("the parent waits");
    })];
    drop(results_in);
    children.extend((0..SENDERS).map(|sender| {
        sys::fork(|| {
            settle(3 + sender);
            send(&socket, || recovered.get() == sets).expect("loopback works");
        })
    }));

    let (began, cpu_before) = (sys::now() + LEAD_IN_NS, sys::cpu_ns());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            settle(1);
            sys::sleep_until(began);
            node.write(&link);
        });
        settle(0);
        sys::sleep_until(began);
        node.read(&socket);
    });
    let cores = (sys::cpu_ns() - cpu_before) as f64 / (sys::now() - began) as f64;

    let mut text = String::new();
    results.read_to_string(&mut text)?;
    children.into_iter().for_each(sys::join);
    let mut summary: Value = serde_json::from_str(&text)?;
    summary["cores"] = cores.into();
    println!("{summary}");
    Ok(())
}

/// Sends evenly until `is_done`, each packet with the time from just before its system call.
fn send(to: &UdpSocket, is_done: impl Fn() -> bool) -> std::io::Result<()> {
    let (socket, mut packet) = (UdpSocket::bind("127.0.0.1:0")?, [1; PACKET_BYTES]);
    socket.connect(to.local_addr()?)?;
    let mut due = sys::now() + LEAD_IN_NS;
    while !is_done() {
        due += SET_INTERVAL_NS * SENDERS as u64 / PACKETS_PER_SET;
        sys::spin_until(due);
        packet[..8].copy_from_slice(&sys::now().to_le_bytes());
        socket.send(&packet)?;
    }
    Ok(())
}

/// Quantiles of the whole way, and each stage's mean over all sets and over the slowest 1% of them.
fn summarise(mut sets: Vec<Times>) -> Value {
    let total = |times: &Times| times[times.len() - 1] - times[0];
    sets.sort_unstable_by_key(total);
    let quantile = |per_mille: usize| total(&sets[sets.len() * per_mille / 1000]) as f64 / 1e3;
    let stages = |sets: &[Times]| -> Vec<f64> {
        let sum = |stage: usize| sets.iter().map(|it| it[stage] - it[stage - 1]).sum::<u64>();
        (1..sets[0].len()).map(|stage| sum(stage) as f64 / 1e3 / sets.len() as f64).collect()
    };
    json!({
        "p50": quantile(500),
        "p99": quantile(990),
        "p999": quantile(999),
        "mean": stages(&sets),
        "slowest": stages(&sets[sets.len() * 99 / 100..]),
    })
}
