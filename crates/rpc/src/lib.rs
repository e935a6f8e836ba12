//! Asks Solana's JSON-RPC for what a node must know of a chain.
//!
//! A provider's URL holds a secret, and a server may echo it. So no error here has a URL's path,
//! query or password, nor any text that a server wrote.

mod client;
pub mod replies;
mod resolver;
mod url;

use std::time::Duration;

pub use client::{Chain, Rpc};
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
    /// The server lacks a method that a node needs, as a validator's does by default.
    #[error("no such method; a validator serves it only with --full-rpc-api")]
    NoFullApi,
    /// The server knows that it lags its cluster.
    #[error("it says that it is behind its cluster")]
    Unhealthy,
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
