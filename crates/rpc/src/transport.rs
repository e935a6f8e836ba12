//! The one step of a call that touches the network.

use std::pin::Pin;
use std::time::Duration;

use crate::Fault;

/// What a server answered.
#[derive(Clone, Debug)]
pub struct Response {
    /// The HTTP status.
    pub status: u16,
    /// The header `Retry-After`, as a time from now.
    pub retry_after: Option<Duration>,
    /// The body. It may be left empty unless the status is a success.
    pub body: Vec<u8>,
}

/// A [`Response`] that is on its way.
pub type Pending<'a> = Pin<Box<dyn Future<Output = Result<Response, Fault>> + Send + 'a>>;

/// Carries requests to one RPC. A simulation can stand in for the server here.
pub trait Transport: Send + Sync {
    /// Sends one JSON-RPC `request`. The caller limits the time, and paces its calls.
    fn post(&self, request: String, most_bytes: usize) -> Pending<'_>;
}
