//! The calls, over HTTP or HTTPS. Each has a limit on its time and on its reply's size.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::Request;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, USER_AGENT};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use keelway_proto::SetEpochRequest;
use keelway_signature::PublicKey;
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde_json::{Value, json};

use crate::replies::{self, ClusterNodes, EpochSchedule, LeaderSchedule, RankMap};
use crate::resolver::Resolver;
use crate::url::Target;
use crate::{Error, Fault, RpcUrl};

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

/// The chain that an RPC is on.
#[derive(Clone, Copy, Debug)]
pub struct Chain {
    /// The hash of its genesis.
    pub genesis: [u8; 32],
    /// Its shred version, which also changes when the cluster restarts.
    pub version: u16,
    /// Where its epochs begin.
    pub epochs: EpochSchedule,
}

/// A client of one RPC. Its calls need a tokio runtime with I/O and time.
#[derive(Clone)]
pub struct Rpc {
    http: Client<HttpsConnector<HttpConnector<Resolver>>, Full<Bytes>>,
    target: Target,
}

impl Rpc {
    /// `None` if the URL is not valid. For `https`, it reads the system's root certificates.
    pub fn new(url: &RpcUrl) -> Option<Self> {
        let (target, mut roots) = (url.target()?, rustls::RootCertStore::empty());
        if target.uri.scheme_str() == Some("https") {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        #[allow(deprecated, reason = "the peer protocol uses ring too, and one provider is enough")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let tls = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .expect("ring has the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        let connector = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http();
        let mut tcp = HttpConnector::new_with_resolver(Resolver::of_system());
        tcp.enforce_http(false);
        let connector = connector.enable_http1().wrap_connector(tcp);
        let http = Client::builder(TokioExecutor::new()).build(connector);
        Some(Self { http, target })
    }

    /// Which chain it is on.
    pub async fn chain(&self) -> Result<Chain, Error> {
        #[derive(Deserialize)]
        struct Identity {
            identity: PublicKey,
        }
        let genesis = self.genesis().await?;
        let epochs =
            self.call("getEpochSchedule", json!([]), SMALL, Ok).await.map_err(name_flag)?;
        let own = self.call("getIdentity", json!([]), SMALL, |it: Identity| Ok(it.identity)).await;
        let version = |nodes: ClusterNodes| nodes.chain_version(own.ok());
        let version =
            self.call("getClusterNodes", json!([]), LARGE, version).await.map_err(name_flag)?;
        Ok(Chain { genesis, version, epochs })
    }

    /// The hash of its chain's genesis, which is written like a key.
    pub async fn genesis(&self) -> Result<[u8; 32], Error> {
        self.call("getGenesisHash", json!([]), SMALL, |hash: PublicKey| Ok(hash.0)).await
    }

    /// Fails only if it says that it lags its cluster, since some providers leave this call out.
    pub async fn check_health(&self) -> Result<(), Error> {
        let answer = self.call("getHealth", json!([]), SMALL, |_: IgnoredAny| Ok(())).await;
        answer.or_else(|error| if error.fault == Fault::Unhealthy { Err(error) } else { Ok(()) })
    }

    /// The newest slot that it has processed.
    pub async fn slot(&self) -> Result<u64, Error> {
        self.call("getSlot", json!([{ "commitment": "processed" }]), SMALL, Ok).await
    }

    /// Its newest slot, and the Unix time by which the chain had made that slot.
    pub async fn clock(&self) -> Result<(u64, Duration), Error> {
        let params =
            json!([CLOCK_ACCOUNT, { "commitment": "processed", "encoding": "jsonParsed" }]);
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
        let request = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let body = tokio::time::timeout(limits.time, self.post(request, limits.bytes)).await;
        body.unwrap_or(Err(Fault::Slow(limits.time)))
            .and_then(|body| replies::result(&body))
            .and_then(check)
            .map_err(|fault| Error { method, fault })
    }

    async fn post(&self, json: Value, most_bytes: usize) -> Result<Vec<u8>, Fault> {
        let mut request = Request::post(&self.target.uri)
            .header(CONTENT_TYPE, "application/json")
            .header(USER_AGENT, concat!("keelway/", env!("CARGO_PKG_VERSION")));
        if let Some(login) = &self.target.authorization {
            request = request.header(AUTHORIZATION, login);
        }
        let request = request.body(json.to_string().into()).expect("the headers are ASCII");
        let mut response = self.http.request(request).await.map_err(|error| broken(&error))?;
        if !response.status().is_success() {
            return Err(Fault::Http(response.status()));
        }
        let mut body = Vec::new();
        while let Some(frame) = response.frame().await {
            let data = frame.map_err(|error| broken(&error))?.into_data().unwrap_or_default();
            if body.len() + data.len() > most_bytes {
                return Err(Fault::TooLarge(most_bytes));
            }
            body.extend_from_slice(&data);
        }
        Ok(body)
    }
}

fn name_flag(error: Error) -> Error {
    if error.fault == Fault::NoMethod { Error { fault: Fault::NoFullApi, ..error } } else { error }
}

/// The library's outer errors name only the step that failed. The system's or TLS's says why.
fn broken(error: &(dyn std::error::Error + 'static)) -> Fault {
    let causes = std::iter::successors(Some(error), |error| error.source());
    let cause = causes.clone().find(|cause| cause.is::<io::Error>()).or(causes.last());
    Fault::Connection(cause.unwrap_or(error).to_string())
}
