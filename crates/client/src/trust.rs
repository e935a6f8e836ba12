//! Which certificates a remote node may show.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rustls::{CertificateError, Error};
use tokio_rustls::TlsConnector;

use crate::address::temporary;

/// Trusts the certificates in `ca_file`, or else the system's.
pub(crate) fn connector(ca_file: Option<&Path>) -> io::Result<TlsConnector> {
    let listed = match ca_file {
        Some(path) => keelway_proto::read_certificates(path)?,
        None => keelway_trust::system_roots(),
    };
    let mut config = keelway_trust::client_config(listed)
        .ok_or_else(|| io::Error::other("no certificate can be trusted; check --ca-file"))?;
    config.alpn_protocols = vec![b"h2".into()];
    Ok(Arc::new(config).into())
}

/// Marks a failed handshake as one that no retry cures, if the certificate or the port is wrong.
pub(crate) fn explain(error: io::Error) -> io::Error {
    let why = match error.get_ref().and_then(|it| it.downcast_ref()) {
        Some(Error::InvalidCertificate(
            CertificateError::UnknownIssuer
            | CertificateError::BadSignature
            | CertificateError::Other(_),
        )) => format!("{error}; give the node's certificate, or its issuer's, as --ca-file"),
        Some(Error::InvalidMessage(_)) => "it does not speak TLS on that port".into(),
        Some(Error::InvalidCertificate(_)) => error.to_string(),
        _ => return temporary(error),
    };
    io::Error::new(io::ErrorKind::InvalidInput, why)
}
