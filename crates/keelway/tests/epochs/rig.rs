//! A node process, with leaders that send to it and a consumer that reads from it.

use std::fs::{self, File};
use std::net::UdpSocket;
use std::time::{Duration, Instant};

use keelway_client::{Client, Events, Kind, NodeStatus, Start};
use keelway_fragment::{BlockEncoder, BlockPlan, Keypair, Root, Shape};
use tempfile::TempDir;

use crate::support::set_up::PATIENCE;
use crate::support::{Running, keelway};

pub const CHAIN: u16 = 4242;

pub fn key(number: u64) -> Keypair {
    Keypair::from_seed([number as u8; 32])
}

pub struct Rig {
    process: Option<Running>,
    pub folder: TempDir,
    pub client: Client,
    events: Events,
    /// The slot and id of the last block that the consumer got.
    parent: (u64, Root),
    pub flags: Vec<String>,
}

impl Rig {
    pub fn start(flags: &[&str]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let client = Client::for_data_dir(folder.path().join("data"));
        let usual = ["--data-dir=data", "--listen=127.0.0.1:0", "--log-limit=64MiB", "--owners=1"];
        let flags = flags.iter().chain(&usual).map(|flag| flag.to_string()).collect();
        let events = client.subscribe(Start::Oldest);
        let mut rig = Self { process: None, folder, client, events, parent: (0, [0; 32]), flags };
        rig.restart();
        rig
    }

    pub fn kill(&mut self) {
        self.process = None;
    }

    pub fn stop(&mut self) -> Option<i32> {
        let mut process = self.process.take().unwrap();
        process.signal(rustix::process::Signal::TERM);
        process.exit_code()
    }

    pub fn restart(&mut self) {
        self.kill();
        let log = File::options().create(true).append(true).open(self.folder.path().join("log"));
        let mut command = keelway(self.folder.path(), ["run", "--log-level=trace"]);
        command.args(&self.flags).stderr(log.unwrap());
        command.env("SSL_CERT_FILE", "roots.pem").env_remove("SSL_CERT_DIR");
        self.process = Some(Running(command.spawn().unwrap()));
    }

    pub fn log(&self) -> String {
        fs::read_to_string(self.folder.path().join("log")).unwrap()
    }

    /// All that a command prints about this node.
    pub fn output_of(&self, words: &str) -> String {
        let mut command = keelway(self.folder.path(), words.split(' '));
        match words {
            "doctor" => command.args(&self.flags),
            _ => command.arg("--data-dir=data"),
        };
        let output = command.output().unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    }

    pub async fn until(&self, condition: impl Fn(&NodeStatus) -> bool) -> NodeStatus {
        let since = Instant::now();
        loop {
            match tokio::time::timeout(PATIENCE, self.client.status()).await.expect("a status") {
                Ok(status) if condition(&status) => return status,
                other => assert!(
                    since.elapsed() < PATIENCE,
                    "{other:?}\n{:?}",
                    self.log().lines().last()
                ),
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// Sends a block whose bytes are its leader's key.
    pub async fn send(&self, leader: &Keypair, slot: u64) {
        let node = self.until(|_| true).await.listen;
        let parent_id = if self.parent.0 + 1 == slot { self.parent.1 } else { [0; 32] };
        let plan = BlockPlan { chain_version: CHAIN, slot, parent_offset: 1, parent_id };
        let bytes = leader.public().0;
        let sets = BlockEncoder::new(plan).finish(leader, Shape { k: 1, m: 1 }, &bytes);
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        for fragment in sets.flat_map(|set| set.fragments) {
            socket.send_to(&fragment, &node).unwrap();
        }
    }

    /// Sends a block, which must be the next that the consumer gets.
    pub async fn deliver(&mut self, leader: &Keypair, slot: u64) {
        self.send(leader, slot).await;
        let mut bytes = Vec::new();
        loop {
            let Ok(event) = tokio::time::timeout(PATIENCE, self.events.next()).await else {
                panic!("no block {slot}: {:?}", self.client.status().await)
            };
            match event.unwrap().kind.unwrap() {
                Kind::Range(range) => bytes.extend(range.data),
                Kind::Block(block) => {
                    self.parent = (block.slot, block.id[..].try_into().unwrap());
                    return assert_eq!((block.slot, &bytes[..]), (slot, &leader.public().0[..]));
                }
                Kind::Restart(_) | Kind::Gap(_) => {}
                other => panic!("{other:?}"),
            }
        }
    }
}
