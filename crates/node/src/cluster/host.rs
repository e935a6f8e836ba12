//! The node as the peer protocol sees it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelway_peers::local::{Chain, LocalLog};
use keelway_peers::net::Host;
use keelway_peers::repair::{Repairer, View};
use keelway_reassembly::Origin;
use tokio::sync::watch;

use crate::core::Core;

/// A ledger that takes this long to answer has a slow or full disk.
const CONGESTED_WAIT: Duration = Duration::from_millis(500);
const TIP_WAIT: Duration = Duration::from_millis(50);

pub struct PeerHost {
    pub core: Arc<Core>,
    pub log: Arc<LocalLog>,
}

impl Host for PeerHost {
    fn log(&self) -> &LocalLog {
        &self.log
    }

    fn chain(&self) -> Chain {
        Chain { schedule: self.core.schedule(), version: self.core.settings.chain_version }
    }

    async fn view(&self) -> Option<View> {
        // An empty window would be caught up with at once.
        while !self.core.tip.lock().is_tip_known() {
            tokio::time::sleep(TIP_WAIT).await;
        }
        let (core, asked_at) = (self.core.clone(), Instant::now());
        let mut view = (self.core)
            .with_ledger(move |ledger| {
                View::of(
                    ledger.sequencer(),
                    core.window(),
                    &core.schedule(),
                    core.settings.log_limit.0,
                )
            })
            .await?;
        view.congested = asked_at.elapsed() > CONGESTED_WAIT;
        view.full_slots = {
            let owner = self.core.shared.owner();
            view.slots.keys().copied().filter(|&slot| !owner.has_room(slot)).collect()
        };
        if !self.log.refresh_from_memory() {
            let log = self.log.clone();
            keelway_pool::run(keelway_pool::Queue::Upkeep, move || log.refresh()).await;
        }
        self.log.complete(&mut view);
        Some(view)
    }

    fn note_step(&self, repairer: &Repairer) {
        self.core.tip.lock().hold_for_repair(repairer.fetching_from());
        let lag = repairer.lag().map(ToString::to_string);
        let before = std::mem::replace(&mut self.core.readiness.lock().lag, lag.clone());
        match (before, lag) {
            (None, Some(why)) => tracing::warn!(why, "not ready"),
            (Some(_), None) => tracing::info!("in step with peers again"),
            _ => {}
        }
    }

    fn give_up(&self, slots: Vec<u64>) {
        self.core.on_ledger(move |core, ledger| ledger.give_up(&slots, core.window(), core.now()));
    }

    fn commits(&self) -> watch::Receiver<()> {
        self.core.commits.subscribe()
    }

    async fn ingest(&self, fragments: Vec<Bytes>) {
        self.core.feed(fragments, Origin::Repair).await;
    }
}
