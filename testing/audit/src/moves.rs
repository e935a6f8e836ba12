//! Moves a member's key to another address, while nobody edits a peer list.

use std::net::{Ipv4Addr, SocketAddr};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use nix::sys::signal::Signal::{SIGKILL, SIGTERM};
use rand::Rng;
use tokio::time::sleep;

use crate::consumer::Link;
use crate::findings::hold;
use crate::node::PRIMARY;
use crate::proto::{MemberStatus, SetIdentityRequest};
use crate::record::{Disk, MS, SECOND, now_us};
use crate::run::Audit;
use crate::wire::CHAIN_VERSION;

const FOLLOWED_WITHIN_US: u64 = 2 * SECOND;
const PATIENCE_US: u64 = 15 * SECOND;

impl Audit {
    pub async fn relocate(&mut self, node: usize) -> Result<()> {
        self.nodes[node].stop(SIGKILL, &mut self.findings).await?;
        self.nodes[node].address = self.next_address(node)?;
        self.start(node, Disk::Own)?;
        self.nodes[node].wait(false).await?;
        self.expect_roles("moved", self.setup.scenario.spare(), None).await;
        Ok(())
    }

    /// One that no other node will ever have.
    fn next_address(&self, node: usize) -> Result<SocketAddr> {
        let SocketAddr::V4(old) = self.nodes[node].address else { bail!("nodes use IPv4") };
        let new = Ipv4Addr::from_bits(old.ip().to_bits() + self.nodes.len() as u32);
        Ok((new, old.port()).into())
    }

    /// While the twin runs, no member changes its mind about who is where.
    pub async fn run_twin(&mut self, node: usize) -> Result<()> {
        let spare = self.setup.scenario.spare();
        self.expect_roles("twin", spare, None).await;
        let (folder, before) = (self.setup.folder.clone(), self.members().await);
        let mut command = self.setup.run_command(
            self.next_address(node)?,
            &folder.join("twin"),
            CHAIN_VERSION,
            0,
        );
        command.arg("--peers").arg(folder.join("peers.txt")).stderr(Stdio::null());
        let mut twin =
            command.arg("--identity").arg(folder.join(format!("identity{node}.json"))).spawn()?;
        for _ in 0..30 {
            self.idle(100..101).await;
            let now = self.members().await;
            hold!(self.findings, "twin", now == before, "{before:?} became {now:?}");
        }
        let status = Link::to_folder(&folder.join("twin")).status().await;
        let role = status.and_then(|status| Some(status.member?.role));
        hold!(self.findings, "twin", role.as_deref() == Some("spare"), "the twin is {role:?}");
        Ok(twin.kill().await?)
    }

    /// Each listed node's role, and how many members it takes to have moved.
    async fn members(&self) -> Vec<Option<(String, u32)>> {
        let mut members = Vec::new();
        for node in &self.nodes[..self.setup.scenario.spare().unwrap_or(self.nodes.len())] {
            let member = node.link.status().await.and_then(|status| status.member);
            members.push(member.map(|it| (it.role, it.moved_members)));
        }
        members
    }

    /// Half of the time the primary is dead, and comes back after the takeover.
    pub async fn take_over(&mut self) -> Result<()> {
        let spare = self.setup.scenario.spare().context("there is no spare")?;
        let dead = self.rng.random_bool(0.5).then_some(PRIMARY);
        if dead.is_some() {
            self.nodes[PRIMARY].stop(SIGKILL, &mut self.findings).await?;
        }
        self.give_primarys_key(spare).await?;
        self.expect_roles("takeover", Some(PRIMARY), dead).await;
        self.idle(1500..3000).await;
        if dead.is_some() {
            self.start(PRIMARY, Disk::Own)?;
            self.nodes[PRIMARY].wait(true).await?;
            self.expect_roles("takeover", Some(PRIMARY), None).await;
        }
        self.give_primarys_key(PRIMARY).await?;
        self.expect_roles("takeover", Some(spare), None).await;
        let from_us = now_us();
        self.outlive_primary(spare).await?;
        // A restart gives the spare its own key again.
        self.nodes[spare].stop(SIGTERM, &mut self.findings).await?;
        self.start(spare, Disk::Own)?;
        self.nodes[spare].wait(true).await?;
        self.nodes[spare].record.disturbed.push(from_us..now_us());
        Ok(())
    }

    /// The spare still has the member's key, and stays a spare while the member is dead.
    async fn outlive_primary(&mut self, spare: usize) -> Result<()> {
        self.nodes[PRIMARY].stop(SIGKILL, &mut self.findings).await?;
        for _ in 0..24 {
            sleep(Duration::from_millis(250)).await;
            let status = self.nodes[spare].link.status().await;
            let role = status.and_then(|status| Some(status.member?.role));
            let kept = role.as_deref() == Some("spare");
            hold!(self.findings, "no-promotion", kept, "the spare is {role:?}");
        }
        self.start(PRIMARY, Disk::Own)?;
        self.nodes[PRIMARY].wait(true).await?;
        self.expect_roles("takeover", Some(spare), None).await;
        Ok(())
    }

    async fn give_primarys_key(&self, node: usize) -> Result<()> {
        let seed = self.setup.chain.key("node", PRIMARY as u64).to_bytes().into();
        let request = SetIdentityRequest { seed, force: false };
        self.nodes[node].link.client().set_identity(request).await?;
        Ok(())
    }

    /// Waits until each node knows its role, and each member how many have left their listed address.
    async fn expect_roles(
        &mut self,
        promise: &'static str,
        spare: Option<usize>,
        dead: Option<usize>,
    ) {
        let members: Vec<_> = (0..self.nodes.len()).filter(|&it| Some(it) != spare).collect();
        let moved = |node: &&usize| {
            let listed = self.setup.scenario.spare() != Some(**node);
            !listed || self.nodes[**node].address != self.nodes[**node].first_address
        };
        let (moved, since_us) = (members.iter().filter(moved).count() as u32, now_us());
        let (lagging, took_us) = loop {
            let mut lagging = Vec::new();
            for node in self.nodes.iter().filter(|node| Some(node.number) != dead) {
                let status = node.link.status().await.and_then(|status| status.member);
                let knows = |it: &MemberStatus| match members.contains(&node.number) {
                    true => it.role == "member" && it.moved_members == moved,
                    false => it.role == "spare",
                };
                if !status.as_ref().is_some_and(knows) {
                    lagging.push((node.number, status.map(|it| (it.role, it.moved_members))));
                }
            }
            if lagging.is_empty() || now_us() > since_us + PATIENCE_US {
                break (lagging, now_us() - since_us);
            }
            self.idle(20..21).await;
        };
        let breach = (!lagging.is_empty()).then(|| format!("{moved} have moved, but {lagging:?}"));
        self.findings.note(promise, breach);
        self.findings.figures.push(format!("{promise}: followed after {} ms", took_us / MS));
        if self.setup.scenario.timed {
            let late = (took_us > FOLLOWED_WITHIN_US).then(|| format!("{promise}: {took_us} µs"));
            self.findings.note("move-time", late);
        }
    }
}
