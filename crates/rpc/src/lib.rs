//! Asks Solana's JSON-RPC for what a node must know of a chain.
//!
//! A provider's URL holds a secret, and a server may echo it. So no error here has a URL's path,
//! query or password, nor any text that a server wrote.
//!
//! Make one [`Rpc`] for each URL, and ask for its [chain](Rpc::chain) before trusting its slots or leaders. Its clones
//! share one rate limit. Each call has limits on its time and its reply's size, and is repeated if a rate limit refuses
//! it. Whether to believe an answer is left to the node.

mod client;
mod http;
mod pacer;
pub mod replies;
mod resolver;
mod transport;
mod url;

use std::time::Duration;

pub use client::{Chain, Reading, Rpc};
pub use transport::{Pending, Response, Transport};
pub use url::RpcUrl;

/// Why a call gave nothing of use.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{method}: {fault}")]
pub struct Error {
    /// The call's name.
    pub method: &'static str,
    /// What went wrong.
    pub fault: Fault,
}

/// What went wrong with a call.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// The connection could not be made, or broke. Holds the cause.
    #[error("no connection: {0}")]
    Connection(String),
    /// It is an `https` RPC, and nothing can be trusted.
    #[error("this machine has no root certificates; install ca-certificates, or set SSL_CERT_FILE")]
    NoRoots,
    /// Holds the time that the call had.
    #[error("no whole reply within {0:?}")]
    Slow(Duration),
    /// Holds the status.
    #[error("HTTP status {0}")]
    Http(hyper::StatusCode),
    /// Holds the limit.
    #[error("the reply has over {0} bytes")]
    TooLarge(usize),
    /// The server does not have the method.
    #[error("no such method")]
    NoMethod,
    /// The server lacks the method for the chain version, as a validator's does by default.
    #[error("no such method; set chain-version, or start the validator with --full-rpc-api")]
    NoFullApi,
    /// The server says that it lags its cluster. Holds by how many slots, if it can tell.
    #[error("it says that it is behind its cluster")]
    Unhealthy(Option<u64>),
    /// Holds the code of any other JSON-RPC error.
    #[error("error {0}")]
    Code(i64),
    /// The result is `null`, as for an epoch that the server does not know.
    #[error("the result is null")]
    Null,
    /// Holds what is wrong with the reply.
    #[error("the reply is malformed: {0}")]
    Malformed(&'static str),
}

impl Fault {
    /// Whether the server has refused the call for its rate limit. Providers say that in several ways.
    pub fn is_rate_limit(&self) -> bool {
        matches!(
            self,
            Self::Http(hyper::StatusCode::TOO_MANY_REQUESTS) | Self::Code(429 | -32429 | -32005)
        )
    }
}
