//! Holds a node's syncs and then kills it, so that it forgets what it has only given early.

use std::net::UdpSocket;

use anyhow::{Context, Result};
use bytes::Bytes;
use nix::sys::signal::Signal::SIGKILL;
use xxhash_rust::xxh3::xxh3_64;

use crate::leader::Leaders;
use crate::record::{Conduct, Disk, now_us};
use crate::run::Audit;

type Sets = Vec<Vec<Bytes>>;

impl Audit {
    /// A lone node is sent the start of one version of a slot meanwhile, and all of another afterwards.
    pub async fn lose_syncs(&mut self, node: usize) -> Result<()> {
        self.nodes[node].syncs.as_ref().context("its syncs can't be held")?.hold(true);
        let from_us = now_us();
        self.idle(1200..1201).await;
        let versions = if self.nodes.len() == 1 { self.sign_two_versions(from_us) } else { None };
        let [first, second] = versions.unwrap_or_default();
        self.send_sets(node, first.iter().take(2)).await?;
        self.idle(800..1600).await;
        self.nodes[node].record.held_syncs.push(from_us..now_us());
        self.nodes[node].stop(SIGKILL, &mut self.findings).await?;
        self.start(node, Disk::Own)?;
        self.nodes[node].wait(true).await?;
        self.send_sets(node, second.iter()).await
    }

    /// They are of a slot that the usual leaders skip, and differ from their first set on.
    fn sign_two_versions(&self, before_us: u64) -> Option<[Sets; 2]> {
        let (chain, mut sent) = (self.setup.chain, self.sent.lock());
        let is_free = |slot: &u64| slot % 10 == 9 && !sent.slots.contains_key(slot);
        let slot = (chain.slot_at(now_us())..).find(is_free)?;
        let mut earlier = sent.slots.range(..chain.slot_at(before_us) - 1);
        let (&parent, its) = earlier.rfind(|(_, it)| it.conduct == Conduct::Honest)?;
        let (mut liar, parent) = (Leaders::new(chain, 4, false), (parent, its.sets.last()?.root));
        let [(mut signed, first), (mut rival, second)] = [(); 2].map(|()| {
            liar.parent = Some(parent);
            liar.produce(slot, Conduct::Honest)
        });
        rival.sets[0].culprit = true;
        signed.conduct = Conduct::Lie("equivocation");
        signed.sets.extend(rival.sets);
        sent.slots.insert(slot, signed);
        sent.fragments.extend(first.iter().chain(&second).flatten().map(|it| xxh3_64(it)));
        Some([first, second])
    }

    async fn send_sets(
        &mut self,
        node: usize,
        sets: impl Iterator<Item = &Vec<Bytes>>,
    ) -> Result<()> {
        let socket = UdpSocket::bind("127.0.0.1:0")?;
        for set in sets {
            set.iter().try_for_each(|it| socket.send_to(it, self.nodes[node].address).map(drop))?;
            self.idle(5..6).await;
        }
        Ok(())
    }
}
