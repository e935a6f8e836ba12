//! Questions put to the nodes once the traffic has ended, whose answers the stream can't show.

use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use parking_lot::Mutex;
use rand::{Rng, RngCore};
use serde_json::json;
use tokio::time::timeout;

use crate::fetcher::{fetch, history};
use crate::findings::{Findings, hold};
use crate::node::Setup;
use crate::proto::event::Kind;
use crate::record::{Conduct, Record, SECOND, Sent, now_us};
use crate::run::Audit;
use crate::wire::{self, CHAIN_VERSION};

/// Far more than a paused node's sockets can hold.
const MOST_PROBE_PACKETS: u64 = 2_000_000;
/// Half of the first so many are random bytes.
const JUNK_PACKETS: u64 = 10_000;

impl Audit {
    /// Sends bad packets to a paused node until the kernel says that it has dropped some.
    pub async fn count_packets(&mut self) -> Result<()> {
        let link = self.nodes[0].link.clone();
        let counted = async || -> Result<u64> {
            Ok(link.status().await.context("no status")?.outcomes.values().sum())
        };
        let socket_drops = async || -> Result<u64> {
            let outcomes = link.status().await.context("no status")?.outcomes;
            Ok(outcomes.get("socket_drop").copied().unwrap_or(0))
        };
        let socket_drops_before = socket_drops().await?;
        let (before, from_us) = (counted().await?, now_us());
        let (socket, tip) = (UdpSocket::bind("127.0.0.1:0")?, self.setup.chain.slot_at(from_us));
        self.nodes[0].signal(SIGSTOP)?;
        let address = self.nodes[0].address;
        let (mut dropped_before, mut dropped, mut sent) = (None, 0, 0);
        while dropped < 1000 {
            ensure!(sent < MOST_PROBE_PACKETS, "the kernel drops nothing for a paused node");
            let slot = tip - self.rng.random_range(0..300);
            let mut packet = wire::bogus(slot, &[9; 32], &mut self.rng).to_vec();
            if sent < JUNK_PACKETS && sent % 2 == 0 {
                packet.resize(self.rng.random_range(0..3000), 0);
                self.rng.fill_bytes(&mut packet);
            }
            socket.send_to(&packet, address)?;
            sent += 1;
            if sent >= JUNK_PACKETS && sent % 1000 == 0 {
                // A socket also counts what its filter takes: junk, and all else until the node's ring is full.
                // From then on packets wait in the sockets, and each further drop is a loss.
                let (queued_bytes, drops) = sockets_of(address)?;
                if queued_bytes > 0 {
                    dropped = drops.saturating_sub(*dropped_before.get_or_insert(drops));
                }
            }
        }
        self.nodes[0].signal(SIGCONT)?;
        let resumed_us = now_us();
        while counted().await? < before + sent && now_us() < resumed_us + 10 * SECOND {
            self.idle(100..101).await;
        }
        self.idle(1500..1501).await;
        let count = counted().await? - before;
        hold!(self.findings, "counted", count == sent, "{count} of {sent}");
        self.nodes[0].record.disturbed.push(from_us..now_us());
        // The kernel's count leaves out the drops before it was first read.
        self.flood = Some((from_us, dropped.max(socket_drops().await? - socket_drops_before)));
        Ok(())
    }

    /// Asks every node for the newest blocks, both versions of a split, and one that never was.
    pub async fn fetch_by_id(&mut self, sent: &Sent) {
        let newest = |conduct| sent.slots.iter().rev().filter(move |it| it.1.conduct == conduct);
        let splits = newest(Conduct::Lie("equivocation")).take(1);
        for (&slot, signed) in newest(Conduct::Honest).take(2).chain(splits) {
            let ids = signed.sets.iter().filter(|set| set.ends_block).map(|set| set.root);
            for id in ids.chain([[7; 32]]) {
                let (sets, mut found) = (signed.version(&id), Vec::new());
                let sizes: Vec<_> = sets.iter().map(|set| set.bytes).collect();
                for node in &mut self.nodes {
                    let fetch = fetch(&node.link, slot, id, &sizes, Duration::ZERO).await;
                    found.push(fetch.answer.is_ok());
                    node.record.fetches.push(fetch);
                }
                let owed = signed.conduct == Conduct::Honest && !sets.is_empty();
                if !owed {
                    // A spare can ask only its primary, which may have the other version.
                    found.truncate(self.setup.scenario.spare().unwrap_or(found.len()));
                }
                let kept = !found.contains(&false) || !owed && !found.contains(&true);
                hold!(self.findings, "fetch", kept, "slot {slot} was found by {found:?}");
            }
        }
    }

    /// Asks a node for every past block, or for the last few if its log is short.
    pub async fn ask_history(&mut self, node: usize, sent: &Mutex<Sent>) {
        let tip = self.setup.chain.slot_at(now_us());
        let last = sent.lock().slots.range(..tip - 3).next_back().map_or(0, |it| *it.0);
        let first = if self.setup.scenario.long_log { self.first_slot } else { last - 10 };
        let history = history(&self.nodes[node].link, first..=last, sent).await;
        self.nodes[node].record.histories.push(history);
    }

    /// Starts a node on node 0's folder that must be turned down.
    pub async fn expect_refusal(&mut self, chain_version: u16) -> Result<()> {
        let (mut listen, data) = (self.nodes[0].address, &self.nodes[0].data);
        listen.set_port(0);
        let output = self.setup.run_command(listen, data, chain_version, 0).output();
        let output = timeout(Duration::from_secs(10), output).await.ok().transpose()?;
        let kept = output.as_ref().is_some_and(|output| {
            let message = String::from_utf8_lossy(&output.stderr);
            output.status.code() == Some(2) && message.contains(&*data.to_string_lossy())
        });
        hold!(self.findings, "folder-refusal", kept, "chain {chain_version}: {output:?}");
        Ok(())
    }
}

/// The bytes that wait in the sockets of that address, and their drops, by `/proc/net/udp`.
fn sockets_of(address: SocketAddr) -> Result<(u64, u64)> {
    let SocketAddr::V4(address) = address else { bail!("{address} is not IPv4") };
    let local = format!("{:08X}:{:04X}", u32::from_ne_bytes(address.ip().octets()), address.port());
    // While other sockets come and go, the table skips and repeats rows. So it is read many times, and rows
    // are kept by inode.
    let tables = (0..16).map(|_| std::fs::read_to_string("/proc/net/udp"));
    let table = tables.collect::<Result<String, _>>()?;
    let rows = table.lines().map(|row| row.split_whitespace().collect::<Vec<_>>());
    let by_inode: HashMap<_, _> =
        rows.filter(|row| row[1] == local).map(|row| (row[9], (row[4], row[12]))).collect();
    by_inode.values().try_fold((0, 0), |sum, (queues, drops)| {
        let (_, received) = queues.split_once(':').context("no receive queue")?;
        Ok((sum.0 + u64::from_str_radix(received, 16)?, sum.1 + drops.parse::<u64>()?))
    })
}

pub async fn verify_log(setup: &Setup, data: &Path, findings: &mut Findings) -> Result<()> {
    let output = setup.command(&["log", "verify"]).arg("--data-dir").arg(data).output().await?;
    hold!(findings, "log-verify", output.status.success(), "{}: {output:?}", data.display());
    Ok(())
}

/// `keelway proof verify` must take each proof that was delivered, and refuse it once altered.
pub async fn verify_proofs(setup: &Setup, record: &Record, findings: &mut Findings) -> Result<()> {
    let file = setup.folder.join("proof.json");
    for (_, kind) in record.nodes.iter().flat_map(|node| node.prompt().kinds()) {
        let Kind::Conflict(conflict) = kind else { continue };
        let (slot, kind, mut proof) = (conflict.slot, &conflict.kind, conflict.proof.clone());
        for expected in (0..2).filter(|_| !conflict.proof.is_empty()) {
            let encoded: Vec<_> = proof.iter().map(|it| BASE64_STANDARD.encode(it)).collect();
            let line = json!({"seq": 1, "event": "conflict", "slot": slot, "kind": kind, "proof": encoded});
            std::fs::write(&file, line.to_string())?;
            let mut command = setup.command(&["proof", "verify"]);
            command.arg(&file).arg(format!("--chain-version={CHAIN_VERSION}"));
            let code = command.output().await?.status.code();
            let kept = code == Some(expected);
            hold!(findings, "proof-command", kept, "slot {slot}, {kind}: {code:?}, not {expected}");
            proof.iter_mut().filter_map(|it| it.get_mut(200)).for_each(|byte| *byte ^= 1);
        }
    }
    Ok(())
}
