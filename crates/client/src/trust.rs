//! Which certificates a remote node may show.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
};
use tokio_rustls::TlsConnector;

use crate::address::temporary;

/// Trusts the certificates in `ca_file`, or else the system's.
pub(crate) fn connector(ca_file: Option<&Path>) -> io::Result<TlsConnector> {
    let listed = match ca_file {
        Some(path) => keelway_proto::read_certificates(path)?,
        None => rustls_native_certs::load_native_certs().certs,
    };
    #[allow(deprecated, reason = "the peer protocol uses ring too, and one provider is enough")]
    let provider: Arc<CryptoProvider> = rustls::crypto::ring::default_provider().into();
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(listed.iter().cloned());
    let usual = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone()).build();
    let usual =
        usual.map_err(|_| io::Error::other("no certificate can be trusted; check --ca-file"))?;
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .map_err(io::Error::other)?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Verifier { usual, listed }))
        .with_no_client_auth();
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

/// The usual checks, but a trusted certificate may be the node's own. `openssl req -x509` marks what it
/// makes as an authority, which gRPC's other clients accept from a server and `webpki` does not.
#[derive(Debug)]
struct Verifier {
    usual: Arc<WebPkiServerVerifier>,
    listed: Vec<CertificateDer<'static>>,
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        match self.usual.verify_server_cert(own, chain, name, ocsp, now) {
            // `webpki` gets to this error only after it has checked the dates.
            Err(Error::InvalidCertificate(CertificateError::Other(why)))
                if why.0.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity)
                    && self.listed.contains(own) =>
            {
                verify_server_name(&own.try_into()?, name).map(|()| ServerCertVerified::assertion())
            }
            verdict => verdict,
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, own, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        own: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, own, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
