//! Questions put to the nodes once the traffic has ended, whose answers the stream can't show.

use std::net::UdpSocket;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use base64::{Engine, prelude::BASE64_STANDARD};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use rand::{Rng, RngCore};
use serde_json::json;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_128;

use crate::consumer::{Link, trailer};
use crate::findings::{Findings, hold};
use crate::node::Setup;
use crate::proto::{FetchBlockRequest, event::Kind};
use crate::record::{Conduct, Record, SECOND, Sent, SignedSet, now_us};
use crate::run::Audit;
use crate::wire::{self, CHAIN_VERSION};

/// More than a paused node's sockets can hold.
const PROBE_PACKETS: u64 = 60_000;

impl Audit {
    /// Sends a known number of bad packets to a paused node, so that the kernel drops some.
    pub async fn count_packets(&mut self) -> Result<()> {
        let link = self.nodes[0].link.clone();
        let counted = async || -> Result<u64> {
            Ok(link.status().await.context("no status")?.outcomes.values().sum())
        };
        let (before, from_us) = (counted().await?, now_us());
        let (socket, tip) = (UdpSocket::bind("127.0.0.1:0")?, self.setup.chain.slot_at(from_us));
        self.nodes[0].signal(SIGSTOP)?;
        for count in 0..PROBE_PACKETS {
            let slot = tip - self.rng.random_range(0..300);
            let mut packet = wire::bogus(slot, &[9; 32], &mut self.rng).to_vec();
            if count % 2 == 0 {
                packet.resize(self.rng.random_range(0..3000), 0);
                self.rng.fill_bytes(&mut packet);
            }
            socket.send_to(&packet, self.nodes[0].address)?;
        }
        self.nodes[0].signal(SIGCONT)?;
        while counted().await? < before + PROBE_PACKETS && now_us() < from_us + 10 * SECOND {
            self.idle(100..101).await;
        }
        self.idle(1500..1501).await;
        let count = counted().await? - before;
        hold!(self.findings, "counted", count == PROBE_PACKETS, "{count} of {PROBE_PACKETS}");
        self.nodes[0].record.disturbed.push(from_us..now_us());
        self.flooded_us = Some(from_us);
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
                for node in &self.nodes {
                    let (number, answer) = (node.number, fetch(&node.link, slot, &id).await);
                    found.push(answer.is_ok());
                    let kept = match &answer {
                        Ok(data) => is_version(data, &sets),
                        Err(name) => name == "not_found",
                    };
                    let answer = answer.map(|data| data.len());
                    hold!(self.findings, "fetch", kept, "node {number}, slot {slot}: {answer:?}");
                }
                let owed = signed.conduct == Conduct::Honest && !sets.is_empty();
                let kept = !found.contains(&false) || !owed && !found.contains(&true);
                hold!(self.findings, "fetch", kept, "slot {slot} was found by {found:?}");
            }
        }
    }

    /// Starts a node on node 0's folder that must be turned down.
    pub async fn expect_refusal(&mut self, chain_version: u16) -> Result<()> {
        let (mut listen, data) = (self.nodes[0].address, &self.nodes[0].data);
        listen.set_port(0);
        let output = self.setup.run_command(listen, data, chain_version).output();
        let output = timeout(Duration::from_secs(10), output).await.ok().transpose()?;
        let kept = output.as_ref().is_some_and(|output| {
            let message = String::from_utf8_lossy(&output.stderr);
            output.status.code() == Some(2) && message.contains(&*data.to_string_lossy())
        });
        hold!(self.findings, "folder-refusal", kept, "chain {chain_version}: {output:?}");
        Ok(())
    }
}

async fn fetch(link: &Link, slot: u64, id: &[u8]) -> Result<Vec<u8>, String> {
    let named = |status| trailer(&status, "keelway-error").unwrap_or(status.to_string());
    let reply = link.client().fetch_block(FetchBlockRequest { slot, id: id.to_vec() }).await;
    let (mut parts, mut data) = (reply.map_err(named)?.into_inner(), Vec::new());
    while let Some(part) = parts.message().await.map_err(named)? {
        data.extend(part.data);
    }
    Ok(data)
}

fn is_version(mut data: &[u8], sets: &[&SignedSet]) -> bool {
    let mut next = |set: &&SignedSet| data.split_off(..set.bytes).map(xxh3_128) == Some(set.digest);
    !sets.is_empty() && sets.iter().all(&mut next) && data.is_empty()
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
