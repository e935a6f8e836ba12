//! The [`Transport`] of a real RPC: HTTP or HTTPS.

use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::Request;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, RETRY_AFTER, USER_AGENT};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::{Client, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use parking_lot::Mutex;

use crate::resolver::Resolver;
use crate::url::Target;
use crate::{Fault, Pending, Response, Transport};

type Pool = Client<HttpsConnector<HttpConnector<Resolver>>, Full<Bytes>>;

pub struct Http {
    target: Target,
    resolver: Resolver,
    /// Made anew after a failure, so that mended root certificates count without a restart.
    pool: Mutex<Option<Pool>>,
}

impl Http {
    pub fn new(target: Target) -> Self {
        Self { target, resolver: Resolver::of_system(), pool: Mutex::default() }
    }

    /// For `https`, it reads the system's root certificates.
    fn new_pool(&self) -> Result<Pool, Fault> {
        let tls = if self.target.uri.scheme_str() == Some("https") {
            keelway_trust::client_config(keelway_trust::system_roots()).ok_or(Fault::NoRoots)?
        } else {
            // The connector needs one, though it never uses it.
            #[allow(
                deprecated,
                reason = "the peer protocol uses ring too, and one provider is enough"
            )]
            let provider = Arc::new(rustls::crypto::ring::default_provider());
            rustls::ClientConfig::builder_with_provider(provider)
                .with_safe_default_protocol_versions()
                .expect("ring has the default versions")
                .with_root_certificates(rustls::RootCertStore::empty())
                .with_no_client_auth()
        };
        let connector = HttpsConnectorBuilder::new().with_tls_config(tls).https_or_http();
        let mut tcp = HttpConnector::new_with_resolver(self.resolver.clone());
        tcp.enforce_http(false);
        Ok(Client::builder(TokioExecutor::new())
            .build(connector.enable_http1().wrap_connector(tcp)))
    }

    async fn send(&self, json: String, most_bytes: usize) -> Result<Response, Fault> {
        let mut request = Request::post(&self.target.uri)
            .header(CONTENT_TYPE, "application/json")
            .header(USER_AGENT, concat!("keelway/", env!("CARGO_PKG_VERSION")));
        if let Some(login) = &self.target.authorization {
            request = request.header(AUTHORIZATION, login);
        }
        let request = request.body(json.into()).expect("the headers are ASCII");
        let known = self.pool.lock().clone();
        let pool = known.map_or_else(|| self.new_pool(), Ok)?;
        *self.pool.lock() = Some(pool.clone());
        let response = pool.request(request).await.inspect_err(|_| *self.pool.lock() = None);
        let mut response = response.map_err(|error| broken(&error))?;
        let header = response.headers().get(RETRY_AFTER).and_then(|it| it.to_str().ok());
        let retry_after = header.and_then(|it| time_until(it, SystemTime::now()));
        let (status, mut body) = (response.status(), Vec::new());
        while status.is_success()
            && let Some(frame) = response.frame().await
        {
            let data = frame.map_err(|error| broken(&error))?.into_data().unwrap_or_default();
            if body.len() + data.len() > most_bytes {
                return Err(Fault::TooLarge(most_bytes));
            }
            body.extend_from_slice(&data);
        }
        Ok(Response { status: status.as_u16(), retry_after, body })
    }
}

impl Transport for Http {
    fn post(&self, request: String, most_bytes: usize) -> Pending<'_> {
        Box::pin(self.send(request, most_bytes))
    }
}

/// `Retry-After` has seconds or a date.
fn time_until(retry_after: &str, now: SystemTime) -> Option<Duration> {
    match retry_after.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => httpdate::parse_http_date(retry_after).ok()?.duration_since(now).ok(),
    }
}

/// The library's outer errors name only the step that failed. The system's or TLS's says why.
fn broken(error: &(dyn std::error::Error + 'static)) -> Fault {
    let causes = std::iter::successors(Some(error), |error| error.source());
    let cause = causes.clone().find(|cause| cause.is::<io::Error>()).or(causes.last());
    Fault::Connection(cause.unwrap_or(error).to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_after_is_seconds_or_a_date() {
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(50);
        let ms = |text| time_until(text, now).map(|it| it.as_millis());
        let waits = ["10", "0.5", "Thu, 01 Jan 1970 00:01:00 GMT"].map(ms);
        assert_eq!(waits, [10_000, 500, 10_000].map(Some));
        assert_eq!(["", "-1", "inf", "soon", "Thu, 01 Jan 1970 00:00:01 GMT"].map(ms), [None; 5]);
    }
}
