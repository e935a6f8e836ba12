//! Consumers on a stock gRPC client. They write down all that they get, and judge none of it.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::{sleep, timeout};
use tonic::transport::{Channel, Endpoint};
use tonic::{Status, Streaming};

use crate::leader::Chain;
use crate::node::PATIENCE_US;
use crate::proto::subscribe_request::{Live, Oldest, Start};
use crate::proto::{self, EventBatch, event::Kind, keelway_client::KeelwayClient};
use crate::record::{Entry, Life, Place, Role, SECOND, Seen, now_us};
use crate::scenario::Scenario;
use crate::wire::Root;
use crate::{fetcher, gateway};

const RETRY: Duration = Duration::from_millis(10);
const DRAINED_AFTER: Duration = Duration::from_secs(2);

/// What the consumers of one node share with whoever starts and stops it.
#[derive(Default)]
pub struct Link {
    pub url: String,
    /// The URL is a gateway's.
    pub digested: bool,
    /// The number of the node's current process. It changes before the next one starts.
    pub run: AtomicUsize,
    /// Consumers stop stalling, and leave once nothing more comes.
    pub draining: AtomicBool,
    pub finished: AtomicBool,
    /// The validator sets no tip.
    pub host_is_silent: AtomicBool,
    pub prompt: Mutex<Place>,
}

impl Link {
    pub fn to_gateway(address: SocketAddr) -> Arc<Self> {
        Arc::new(Self { url: format!("http://{address}"), digested: true, ..Self::default() })
    }

    pub fn to_folder(data: &Path) -> Arc<Self> {
        Arc::new(Self { url: format!("unix://{}/api.sock", data.display()), ..Self::default() })
    }

    pub fn client(&self) -> KeelwayClient<Channel> {
        let endpoint = Endpoint::from_shared(self.url.clone())
            .expect("the URL is well formed")
            .initial_stream_window_size(4 << 20)
            .initial_connection_window_size(4 << 20)
            .connect_timeout(Duration::from_secs(1));
        KeelwayClient::new(endpoint.connect_lazy())
    }

    /// Gives up waiting once another process runs: a machine that loses power closes nothing.
    pub async fn unless_replaced<T>(
        &self,
        run: usize,
        call: impl Future<Output = Result<T, Status>>,
    ) -> Result<T, Status> {
        let mut call = std::pin::pin!(call);
        loop {
            match timeout(10 * RETRY, &mut call).await {
                Ok(answer) => return answer,
                Err(_) if run != self.run.load(SeqCst) => return Err(Status::aborted("replaced")),
                Err(_) => {}
            }
        }
    }

    pub async fn status(&self) -> Option<proto::NodeStatus> {
        let reply =
            timeout(Duration::from_secs(2), self.client().status(proto::StatusRequest {})).await;
        Some(reply.ok()?.ok()?.into_inner())
    }

    /// The first status for which `is_due` holds.
    pub async fn wait_for(
        &self,
        is_due: impl Fn(&proto::NodeStatus) -> bool,
    ) -> anyhow::Result<proto::NodeStatus> {
        let deadline_us = now_us() + PATIENCE_US;
        loop {
            match self.status().await {
                Some(status) if is_due(&status) => return Ok(status),
                status if now_us() > deadline_us => {
                    anyhow::bail!(
                        "after 30 s: {:?}",
                        status.map(|it| (it.not_ready_reason, it.log))
                    )
                }
                _ => sleep(5 * RETRY).await,
            }
        }
    }

    pub async fn subscribe(
        &self,
        start: Start,
    ) -> Result<(Streaming<EventBatch>, EventBatch), Status> {
        self.subscribe_as(Role::Prompt, start).await
    }

    async fn subscribe_as(
        &self,
        role: Role,
        start: Start,
    ) -> Result<(Streaming<EventBatch>, EventBatch), Status> {
        let (start, gap_if_too_old) = (Some(start), role.accepts_trims());
        let request = proto::SubscribeRequest { start, gap_if_too_old, ..Default::default() };
        let mut stream = self.client().subscribe(request).await?.into_inner();
        let first = stream.message().await?.ok_or_else(|| Status::aborted("no first batch"))?;
        Ok((stream, first))
    }
}

pub fn trailer(status: &Status, name: &str) -> Option<String> {
    Some(status.metadata().get(name)?.to_str().ok()?.to_owned())
}

/// Runs consumers of one role, one after another, on a thread of their own.
/// Only a nomad has several `links`.
pub fn spawn(
    links: &[Arc<Link>],
    role: Role,
    from_slot: Option<u64>,
    chain: Chain,
    scenario: &Scenario,
) -> JoinHandle<Vec<Life>> {
    let (rng, sleeper_s) = (SmallRng::seed_from_u64(chain.seed + role as u64), scenario.sleeper_s);
    let start = from_slot.map_or(Start::Oldest(Oldest {}), Start::FromSlot);
    let (link, links) = (links[0].clone(), links.to_vec());
    let mut consumer =
        Consumer { link, links, role, rng, sleeper_s, lives: Vec::new(), unfetched: Vec::new() };
    thread::spawn(move || {
        let link = consumer.link.clone();
        let finished = async {
            while !link.finished.load(SeqCst) {
                sleep(10 * RETRY).await;
            }
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.expect("a runtime starts").block_on(async {
            tokio::select! { () = consumer.run(chain, start) => {}, () = finished => {} }
        });
        consumer.lives
    })
}

struct Consumer {
    link: Arc<Link>,
    links: Vec<Arc<Link>>,
    role: Role,
    rng: SmallRng,
    sleeper_s: u64,
    lives: Vec<Life>,
    /// The blocks for which this life has had `late`, and no answer to a fetch yet.
    unfetched: Vec<(u64, Root)>,
}

enum After {
    Resume,
    Leave,
}

impl Consumer {
    async fn run(&mut self, chain: Chain, mut start: Start) {
        loop {
            let named_slot = self.live(start).await;
            let again = match self.role {
                Role::Fickle | Role::Sleeper | Role::Visitor => !self.draining(),
                Role::Newcomer => named_slot.is_some(),
                Role::Prompt | Role::Latecomer | Role::Rooted | Role::Nomad => false,
            };
            if !again {
                return;
            }
            let recent = chain.slot_at(now_us()) - self.rng.random_range(0..40);
            start = match (named_slot, self.rng.random_range(0..3)) {
                (Some(slot), _) if self.role != Role::Visitor => Start::FromSlot(slot),
                (_, 0) => Start::Oldest(Oldest {}),
                (_, 1) => Start::Live(Live {}),
                _ => Start::FromSlot(recent),
            };
            sleep(Duration::from_millis(if self.role == Role::Visitor { 700 } else { 10 })).await;
        }
    }

    /// Returns the slot that the node named, if it ended with `too_old`.
    async fn live(&mut self, mut start: Start) -> Option<u64> {
        self.lives.push(Life { role: self.role, start: start.clone(), entries: Vec::new() });
        self.unfetched.clear();
        loop {
            let status = match self.read(&mut start).await {
                Ok(After::Resume) => continue,
                Ok(After::Leave) => return None,
                Err(status) => status,
            };
            if let Some(name) = trailer(&status, "keelway-error") {
                let number = |name| trailer(&status, name)?.parse().ok();
                let oldest_slot = number("keelway-oldest-slot");
                let retry = matches!(&*name, "catching_up" | "stopping" | "busy");
                let oldest_seq = number("keelway-oldest-seq");
                self.note(now_us(), Seen::Refused { name, oldest_slot, oldest_seq });
                if !retry {
                    return oldest_slot;
                }
            }
            sleep(RETRY).await;
        }
    }

    /// Reads from one connection, keeping `start` at the place to resume from.
    async fn read(&mut self, start: &mut Start) -> Result<After, Status> {
        let node = self.rng.random_range(0..self.links.len());
        self.link = self.links[node].clone();
        let (link, run) = (self.link.clone(), self.link.run.load(SeqCst));
        let (mut stream, mut batch) =
            link.unless_replaced(run, link.subscribe_as(self.role, start.clone())).await?;
        if run != self.link.run.load(SeqCst) {
            // There is no telling which process answered.
            return Ok(After::Resume);
        }
        let opened_us = now_us();
        if self.role == Role::Nomad {
            self.note(opened_us, Seen::Moved { node });
        }
        self.note(opened_us, Seen::Opened { run, log_changed: batch.log_changed });
        let (hang_up_us, mut taken) = (opened_us + self.rng.random_range(0..SECOND), 0);
        loop {
            let at_us = now_us();
            for mut event in batch.events {
                *start = Start::Cursor(std::mem::take(&mut event.cursor));
                let logged_us = event.unix_us;
                let got = if link.digested { gateway::got(event) } else { event.into() };
                if let Some(Kind::Late(late)) = &got.kind {
                    self.unfetched.push((late.slot, late.id[..].try_into().unwrap_or_default()));
                }
                self.note(at_us, Seen::Event(got));
                taken += 1;
                match self.role {
                    Role::Visitor if taken > 1500 || at_us > hang_up_us => return Ok(After::Leave),
                    Role::Newcomer if logged_us > opened_us => return Ok(After::Leave),
                    _ if self.draining() => {}
                    Role::Fickle | Role::Nomad
                        if at_us > hang_up_us && self.rng.random_bool(0.3) =>
                    {
                        sleep(Duration::from_millis(self.rng.random_range(0..700))).await;
                        return Ok(After::Resume);
                    }
                    Role::Sleeper if taken % 500 == 20 => {
                        while now_us() < at_us + self.sleeper_s * SECOND && !self.draining() {
                            sleep(10 * RETRY).await;
                        }
                    }
                    _ => {}
                }
            }
            *start = Start::Cursor(batch.cursor);
            self.fetch_late_blocks().await?;
            let drained = async {
                while !self.draining() {
                    sleep(10 * RETRY).await;
                }
                sleep(DRAINED_AFTER).await;
            };
            let next = tokio::select! {
                biased;
                next = link.unless_replaced(run, stream.message()) => next?,
                () = drained => {
                    self.note(now_us(), Seen::Drained);
                    return Ok(After::Leave);
                }
            };
            batch = next.ok_or_else(|| Status::aborted("the stream ended"))?;
        }
    }

    async fn fetch_late_blocks(&mut self) -> Result<(), Status> {
        while let Some(&(slot, id)) = self.unfetched.last() {
            let fetch = fetcher::fetch(&self.link, slot, id, &[], Duration::ZERO).await;
            match fetch.answer.as_ref().map_err(Option::as_deref) {
                Err(Some("busy")) => sleep(RETRY).await,
                // The call may be giving events that are about to be trimmed, so those are read first.
                Err(Some("catching_up")) if !self.draining() => break,
                Err(None | Some("catching_up" | "stopping")) => {
                    return Err(Status::aborted("the node has gone"));
                }
                _ => {
                    self.unfetched.pop();
                    self.note(now_us(), Seen::Fetched(Box::new(fetch)));
                }
            }
        }
        Ok(())
    }

    fn draining(&self) -> bool {
        self.link.draining.load(SeqCst)
    }

    fn note(&mut self, at_us: u64, seen: Seen) {
        if self.role == Role::Prompt {
            self.link.prompt.lock().follow(&seen);
        }
        self.lives.last_mut().expect("a life has begun").entries.push(Entry { at_us, seen });
    }
}
