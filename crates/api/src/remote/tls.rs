//! The node's certificate and key.

use std::io;
use std::path::Path;
use std::sync::Arc;

use keelway_proto::{read_certificates, read_private_key};
use rustls::ServerConfig;
use tokio_rustls::TlsAcceptor;

/// What the API needs to serve TLS.
#[derive(Clone)]
pub struct Tls(pub(crate) TlsAcceptor);

impl Tls {
    /// Reads a chain, with the node's own certificate first, and its key. Both are PEM, and may be one file.
    pub fn read(chain: &Path, key: &Path) -> io::Result<Self> {
        #[allow(deprecated, reason = "the peer protocol uses ring too, and one provider is enough")]
        let provider = rustls::crypto::ring::default_provider();
        let config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_no_client_auth()
            .with_single_cert(read_certificates(chain)?, read_private_key(key)?);
        let mut config = config.map_err(|error| {
            let (chain, key) = (chain.display(), key.display());
            let why = match error {
                rustls::Error::InconsistentKeys(_) => {
                    format!("{key} is not the key of the first certificate in {chain}")
                }
                error => format!("{chain} and {key} can't be used: {error}"),
            };
            io::Error::new(io::ErrorKind::InvalidInput, why)
        })?;
        config.alpn_protocols = vec![b"h2".into()];
        Ok(Self(Arc::new(config).into()))
    }
}
