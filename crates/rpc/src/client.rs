//! The calls. Each is paced, is repeated if a rate limit refuses it, and has limits on its time and its reply's size.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use keelway_proto::SetEpochRequest;
use keelway_signature::PublicKey;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout};

use crate::http::Http;
use crate::pacer::Pacer;
use crate::replies::{self, ClusterNodes, EpochInfo, EpochSchedule, LeaderSchedule, RankMap};
use crate::{Error, Fault, RpcUrl, Transport};

struct Limits {
    time: Duration,
    bytes: usize,
}

const SMALL: Limits = Limits { time: Duration::from_secs(5), bytes: 64 << 10 };
/// The tip waits for this call, but can do without it.
const BRIEF: Limits = Limits { time: Duration::from_secs(1), ..SMALL };
/// An epoch's leaders take 3 MB, and so do 6,000 nodes.
const LARGE: Limits = Limits { time: Duration::from_secs(30), bytes: 8 << 20 };
/// Unlike `getBlockTime`, this account can be read from an RPC that keeps no transactions.
const CLOCK_ACCOUNT: &str = "SysvarC1ock11111111111111111111111111111111";
/// A call fails once it has been refused so often, since the RPC may never allow its method.
const MOST_TRIES: u32 = 4;
/// The longest pause that an [impatient](Rpc::impatient) client waits out.
const SHORT_PAUSE: Duration = Duration::from_secs(2);

/// The chain that an RPC is on.
#[derive(Clone, Copy, Debug)]
pub struct Chain {
    /// The hash of its genesis.
    pub genesis: [u8; 32],
    /// Its shred version, which also changes when the cluster restarts. `None` if the RPC lacks that call.
    pub version: Option<u16>,
    /// Where its epochs begin.
    pub epochs: EpochSchedule,
}

impl Chain {
    /// For a node that knows no version yet.
    pub fn require_version(&self) -> Result<u16, Error> {
        self.version.ok_or(Error { method: "getClusterNodes", fault: Fault::NoFullApi })
    }
}

/// An RPC's slot is as old as the call for it.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// The slot.
    pub slot: u64,
    /// When that call was sent.
    pub asked: Instant,
}

/// A client of one RPC. Its clones share one rate limit. Its calls need a tokio runtime with I/O and time.
#[derive(Clone)]
pub struct Rpc {
    transport: Arc<dyn Transport>,
    pacer: Arc<Pacer>,
    patience: Duration,
}

impl Rpc {
    /// `None` if the URL is not valid.
    pub fn new(url: &RpcUrl) -> Option<Self> {
        Some(Self::over(Arc::new(Http::new(url.target()?))))
    }

    /// One whose requests go through this `transport`.
    pub fn over(transport: Arc<dyn Transport>) -> Self {
        Self { transport, pacer: Arc::default(), patience: Duration::MAX }
    }

    /// A clone whose calls fail, unsent, where they would wait out a long `Retry-After`.
    pub fn impatient(&self) -> Self {
        Self { patience: SHORT_PAUSE, ..self.clone() }
    }

    /// The refusal for which calls are being held back, if any.
    pub fn refusal(&self) -> Option<Error> {
        self.pacer.refusal()
    }

    /// Which chain it is on.
    pub async fn chain(&self) -> Result<Chain, Error> {
        #[derive(Deserialize)]
        struct Identity {
            identity: PublicKey,
        }
        let (genesis, epochs) = (self.genesis().await?, self.epoch_schedule().await?);
        let own = self.call("getIdentity", json!([]), SMALL, |it: Identity| Ok(it.identity)).await;
        let version = |nodes: ClusterNodes| nodes.chain_version(own.ok());
        let version = match self.call("getClusterNodes", json!([]), LARGE, version).await {
            Err(error) if error.fault == Fault::NoMethod => None,
            version => Some(version?),
        };
        Ok(Chain { genesis, version, epochs })
    }

    /// Firedancer 26.12 lacks the call for this, and so does Agave without `--full-rpc-api`.
    async fn epoch_schedule(&self) -> Result<EpochSchedule, Error> {
        match self.call("getEpochSchedule", json!([]), SMALL, Ok).await {
            Err(error) if error.fault == Fault::NoMethod => {}
            answer => return answer,
        }
        let params = json!([{ "commitment": "processed" }]);
        let info: EpochInfo = self.call("getEpochInfo", params, SMALL, Ok).await?;
        let mut next_slots = None;
        if let Some(next) = info.end_if_warming_up() {
            let count = |schedule: LeaderSchedule| Ok(schedule.slots());
            match self.call("getLeaderSchedule", json!([next]), LARGE, count).await {
                Err(error) if error.fault == Fault::Null => {}
                answer => next_slots = Some(answer?),
            }
        }
        Ok(info.schedule(next_slots))
    }

    /// The hash of its chain's genesis, which is written like a key.
    pub async fn genesis(&self) -> Result<[u8; 32], Error> {
        self.call("getGenesisHash", json!([]), SMALL, |hash: PublicKey| Ok(hash.0)).await
    }

    /// Fails only if it says that it lags its cluster, since some providers leave this call out.
    pub async fn check_health(&self) -> Result<(), Error> {
        match self.call("getHealth", json!([]), SMALL, |_: IgnoredAny| Ok(())).await {
            Err(error @ Error { fault: Fault::Unhealthy(_), .. }) => Err(error),
            _ => Ok(()),
        }
    }

    /// The nodes of its cluster's gossip.
    pub async fn nodes(&self) -> Result<Vec<replies::NodeAddresses>, Error> {
        self.call("getClusterNodes", json!([]), LARGE, |it: ClusterNodes| Ok(it.addresses())).await
    }

    /// The newest slot that it has processed.
    pub async fn slot(&self) -> Result<Reading, Error> {
        let params = json!([{ "commitment": "processed" }]);
        let (slot, asked) = self.request("getSlot", params, SMALL).await?;
        Ok(Reading { slot, asked })
    }

    /// The newest slot that it knows to be final.
    pub async fn finalized_slot(&self) -> Result<u64, Error> {
        self.call("getSlot", json!([{ "commitment": "finalized" }]), SMALL, Ok).await
    }

    /// Its newest slot, and the Unix time by which the chain had made that slot.
    pub async fn clock(&self) -> Result<(u64, Duration), Error> {
        let params = json!([CLOCK_ACCOUNT, { "commitment": "processed", "encoding": "base64" }]);
        self.call("getAccountInfo", params, BRIEF, |account| replies::clock(&account)).await
    }

    /// The epoch of these slots, with each leader's count of slots for its stake.
    pub async fn leaders(&self, slots: &Range<u64>) -> Result<SetEpochRequest, Error> {
        let epoch = |schedule: LeaderSchedule| schedule.into_epoch(slots);
        self.call("getLeaderSchedule", json!([slots.start]), LARGE, epoch).await
    }

    /// Each identity's exact stake in the epoch that has `slot`.
    pub async fn stakes(&self, slot: u64) -> Result<Vec<([u8; 32], u64)>, Error> {
        self.call("getVatActiveSetRankMap", json!([slot]), LARGE, RankMap::into_stakes).await
    }

    async fn call<R: DeserializeOwned, T>(
        &self,
        method: &'static str,
        params: Value,
        limits: Limits,
        check: impl FnOnce(R) -> Result<T, Fault>,
    ) -> Result<T, Error> {
        let (result, _) = self.request(method, params, limits).await?;
        check(result).map_err(|fault| Error { method, fault })
    }

    /// The result, and when the request that got it was sent.
    async fn request<R: DeserializeOwned>(
        &self,
        method: &'static str,
        params: Value,
        limits: Limits,
    ) -> Result<(R, Instant), Error> {
        let request = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let mut tries = 0;
        loop {
            self.pacer.turn(self.patience).await?;
            let sent = Instant::now();
            let response = self.transport.post(request.to_string(), limits.bytes);
            let response = timeout(limits.time, response).await;
            let response = response.unwrap_or(Err(Fault::Slow(limits.time)));
            let retry_after = response.as_ref().ok().and_then(|it| it.retry_after);
            let result = response.and_then(|it| replies::result(method, &it));
            tries += 1;
            match result.map_err(|fault| Error { method, fault }) {
                Err(error) if retry_after.is_some() || error.fault.is_rate_limit() => {
                    self.pacer.pause(error.clone(), retry_after);
                    if tries == MOST_TRIES {
                        return Err(error);
                    }
                }
                outcome => {
                    self.pacer.note_not_refused();
                    return Ok((outcome?, sent));
                }
            }
        }
    }
}
