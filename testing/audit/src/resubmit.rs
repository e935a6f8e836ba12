//! A leader whose node got only half of its block, and who submits it again after the slot has expired.

use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::consumer::Link;
use crate::findings::hold;
use crate::leader::Leaders;
use crate::proto::{SetRootRequest, SubmitFragmentsRequest};
use crate::record::{Conduct, Sent, now_us};
use crate::run::Audit;
use crate::scenario::SEARCH_US;

impl Audit {
    pub async fn resubmit(&mut self, sent: &mut Sent) -> Result<()> {
        let (chain, host) = (self.setup.chain, self.nodes[0].link.clone());
        let is_free = |slot: &u64| sent.slots.range(slot..&(slot + 3)).next().is_none();
        let slot = (chain.slot_at(now_us()) + 2..).find(is_free).context("slots run out")?;
        let mut leaders = Leaders::new(chain, 4, false);
        let honest = sent.slots.iter().rfind(|it| it.1.conduct == Conduct::Honest);
        leaders.parent = honest.and_then(|(&slot, it)| Some((slot, it.sets.last()?.root)));
        let mut sign = |slot| {
            let (signed, sets) = leaders.produce(slot, Conduct::Honest);
            sent.slots.insert(slot, signed);
            sent.fragments.extend(sets.iter().flatten().map(|fragment| xxh3_64(fragment)));
            sets
        };
        let [block, child, grandchild] = [0, 1, 2].map(|ahead| sign(slot + ahead));

        // The root keeps the slot in the window, and its descendants make it expire there.
        host.client().set_root(SetRootRequest { slot: Some(slot - 1) }).await?;
        sleep(Duration::from_micros(chain.start_us(slot + 2).saturating_sub(now_us()))).await;
        for sets in [&block[..2], &child, &grandchild] {
            submit(&host, sets).await?;
        }
        let patience_us = self.setup.scenario.window_us() + SEARCH_US;
        let has_ended = until(patience_us, || host.prompt.lock().has_ended(slot)).await;
        hold!(self.findings, "one-ending", has_ended, "owed slot {slot} never ended");

        submit(&host, &block).await?;
        sent.resubmitted = Some(slot);
        until(SEARCH_US, || self.nodes.iter().all(|it| it.link.prompt.lock().has_closed(slot)))
            .await;
        host.client().set_root(SetRootRequest { slot: None }).await?;
        Ok(())
    }
}

pub async fn submit(host: &Link, sets: &[Vec<Bytes>]) -> Result<()> {
    let fragments = sets.iter().flatten().map(|it| it.to_vec()).collect();
    host.client().submit_fragments(SubmitFragmentsRequest { fragments }).await?;
    Ok(())
}

/// Says whether it came true in time.
async fn until(patience_us: u64, is_true: impl Fn() -> bool) -> bool {
    let deadline_us = now_us() + patience_us;
    while !is_true() && now_us() < deadline_us {
        sleep(Duration::from_millis(50)).await;
    }
    is_true()
}
