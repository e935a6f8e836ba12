//! Consumers of `Follow` on a stock gRPC client. Each keeps only the list of what it has, and writes
//! down all that it gets.

use std::collections::BTreeMap;
use std::sync::{Arc, atomic::Ordering::SeqCst};
use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::{sleep, timeout};
use tonic::Status;

use crate::consumer::{Link, trailer};
use crate::proto::{BegunVersion, Conflict, Event, FollowRequest, event::Kind, follow_event};
use crate::record::{Following, Given, Got, SECOND, now_us};

const RETRY: Duration = Duration::from_millis(10);
/// Heartbeats come more often than this.
const SILENCE: Duration = Duration::from_secs(1);
/// Longer than the 2 s after which a node says that an ancestor is missing.
const DRAINED_AFTER_US: u64 = 3 * SECOND;

struct Follower {
    links: Vec<Arc<Link>>,
    has: FollowRequest,
    begun: BTreeMap<u64, BegunVersion>,
    record: Following,
    rng: SmallRng,
}

/// Follows until the audit is over. Without a `home`, it hangs up within batches and goes on at any
/// node, and it ends on node 0.
pub async fn follow(
    links: Vec<Arc<Link>>,
    home: Option<usize>,
    early: bool,
    from_slot: u64,
    seed: u64,
) -> Following {
    let mut follower = Follower {
        links,
        has: FollowRequest { from_slot: Some(from_slot), early, ..FollowRequest::default() },
        begun: BTreeMap::new(),
        record: Following { home, early, from_slot, ..Following::default() },
        rng: SmallRng::seed_from_u64(seed),
    };
    while !follower.record.is_drained && !follower.links[0].finished.load(SeqCst) {
        let refusal = follower.call().await.err().and_then(|it| trailer(&it, "keelway-error"));
        follower.record.refusals.extend(refusal);
        sleep(RETRY).await;
    }
    follower.record
}

impl Follower {
    async fn call(&mut self) -> Result<(), Status> {
        let roams = self.record.home.is_none() && !self.links[0].draining.load(SeqCst);
        let node = match roams {
            true => self.rng.random_range(0..self.links.len()),
            false => self.record.home.unwrap_or(0),
        };
        let hang_up_us =
            if roams { now_us() + self.rng.random_range(0..3 * SECOND) } else { u64::MAX };
        let link = self.links[node].clone();
        let begun = self.begun.values().cloned().collect();
        let request = FollowRequest { begun, ..self.has.clone() };
        let mut client = link.client();
        let Ok(answer) = timeout(SILENCE, client.follow(request)).await else { return Ok(()) };
        let (mut stream, mut quiet_since_us) = (answer?.into_inner(), now_us());
        while !link.finished.load(SeqCst) && now_us() < hang_up_us {
            let Ok(batch) = timeout(SILENCE, stream.message()).await else { continue };
            let (at_us, Some(batch)) = (now_us(), batch?) else { break };
            if !batch.events.is_empty() || !link.draining.load(SeqCst) {
                quiet_since_us = at_us;
            } else if at_us > quiet_since_us + DRAINED_AFTER_US {
                self.record.is_drained = true;
                break;
            }
            for kind in batch.events.into_iter().filter_map(|event| same_kind(event.kind?)) {
                self.list(&kind);
                let got = Got::from(Event { kind: Some(kind), ..Event::default() });
                self.record.given.push(Given { at_us, node, got });
                if roams && self.rng.random_bool(0.02) {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    fn list(&mut self, kind: &Kind) {
        match kind {
            Kind::Range(it) => {
                let (slot, next_index, last_root) = (it.slot, it.end, it.root.clone());
                self.begun.insert(slot, BegunVersion { slot, next_index, last_root });
            }
            Kind::Block(it) => {
                self.begun.remove(&it.slot);
                self.has.blocks.push(it.clone());
            }
            Kind::Abandoned(it) => _ = self.begun.remove(&it.slot),
            Kind::Conflict(it) => {
                self.has.conflicts.push(Conflict { proof: Vec::new(), ..it.clone() })
            }
            _ => {}
        }
    }
}

/// Only the events that are about a slot's versions.
fn same_kind(kind: follow_event::Kind) -> Option<Kind> {
    match kind {
        follow_event::Kind::Range(it) => Some(Kind::Range(it)),
        follow_event::Kind::Block(it) => Some(Kind::Block(it)),
        follow_event::Kind::Abandoned(it) => Some(Kind::Abandoned(it)),
        follow_event::Kind::Conflict(it) => Some(Kind::Conflict(it)),
        _ => None,
    }
}
