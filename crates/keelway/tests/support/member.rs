//! A node of a cluster whose tip the test sets, and whose memory it watches.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use keelway_client::Client;

use super::{Running, keelway};

pub struct Node {
    pub process: Running,
    pub client: Client,
}

impl Node {
    pub async fn start(
        folder: &Path,
        name: &str,
        listen: SocketAddr,
        tip: u64,
        more: &str,
    ) -> Self {
        let chain = if more.contains("--chain-version") { "" } else { "--chain-version 7" };
        let words = format!(
            "run --listen {listen} --schedule schedule.json {chain} --tip host \
             --genesis-unix-ms 0 --data-dir {name} --owners 1 {more}"
        );
        let mut command = keelway(folder, words.split_whitespace());
        let process = Running(command.stderr(Stdio::null()).spawn().unwrap());
        let client = Client::for_data_dir(folder.join(name));
        until(async || client.set_tip(Some(tip)).await.is_ok()).await;
        Self { process, client }
    }

    pub fn peak_bytes(&self) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.process.0.id()));
        let status = status.unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
    }
}

pub async fn until(holds: impl AsyncFn() -> bool) {
    let since = Instant::now();
    while !holds().await {
        assert!(since.elapsed() < Duration::from_secs(60));
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// A loopback address that no other test uses. Call it on the test's own thread.
///
/// It goes by the thread and not the process, since `cargo test` runs a program's tests side by side in one.
pub fn own_address(number: u8) -> SocketAddr {
    let [_, _, high, low] = rustix::thread::gettid().as_raw_nonzero().get().to_be_bytes();
    ([127, high | 128, low, number], 16_900).into()
}
