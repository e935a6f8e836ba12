//! The settings of the TCP ports for other machines: the API, and the feed of entries.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use keelway_api::proto::Token;
use keelway_api::remote::{API_BYTES, ENTRIES_BYTES, FILES_PER_PORT, RemoteServer, Tls, Tokens};

use crate::cluster::listen_on;
use crate::handle::ApiBackend;
use crate::reload::is_read_once;
use crate::{NodeError, NodeHandle, Settings, SettingsError};

fn invalid(name: &'static str, cause: impl ToString) -> SettingsError {
    SettingsError::Invalid { name, cause: cause.to_string() }
}

impl Settings {
    /// The most file descriptors that `api-listen` and `entries-listen` take.
    pub fn remote_files(&self) -> usize {
        self.api_listen.iter().chain(&self.entries_listen).count() * FILES_PER_PORT
    }

    pub(crate) fn remote_bytes(&self) -> usize {
        self.api_listen.map_or(0, |_| API_BYTES) + self.entries_listen.map_or(0, |_| ENTRIES_BYTES)
    }

    pub(crate) fn remote_threads(&self) -> usize {
        self.api_listen.or(self.entries_listen).iter().count()
    }

    pub(crate) fn validate_remote(&self) -> Result<(), SettingsError> {
        let is_exposed = self.api_listen.is_some_and(|it| !it.ip().to_canonical().is_loopback());
        let has_token = self.api_read_token_file.is_some() || self.api_host_token_file.is_some();
        match (&self.api_cert_file, &self.api_key_file) {
            (Some(_), None) => Err(invalid("api-cert-file", "needs `api-key-file` too")),
            (None, Some(_)) => Err(invalid("api-key-file", "needs `api-cert-file` too")),
            (chain, _) if is_exposed && (chain.is_none() || !has_token) => Err(invalid(
                "api-listen",
                "is not a loopback address, so it needs TLS and a token: set `api-cert-file`, \
                 `api-key-file`, and `api-read-token-file` or `api-host-token-file`",
            )),
            _ => Ok(()),
        }
    }

    /// Reads the certificate, key and tokens of `api-listen`, as a start would.
    pub fn check_credentials(&self) -> Result<(), SettingsError> {
        self.api_listen.map_or(Ok(()), |_| self.credentials().map(drop))
    }

    fn credentials(&self) -> Result<(Option<Tls>, Tokens), SettingsError> {
        let unusable =
            |name| move |error: io::Error| invalid(name, format!("can't be used: {error}"));
        let token = |name, path: &Option<PathBuf>| {
            path.as_ref().map(Token::read).transpose().map_err(unusable(name))
        };
        let read = token("api-read-token-file", &self.api_read_token_file)?;
        let host = token("api-host-token-file", &self.api_host_token_file)?;
        if read.is_some() && read == host {
            return Err(invalid("api-host-token-file", "must not hold the readers' token"));
        }
        let files = self.api_cert_file.as_ref().zip(self.api_key_file.as_ref());
        let tls = files.map(|(chain, key)| Tls::read(chain, key)).transpose();
        Ok((tls.map_err(unusable("api-listen"))?, Tokens { read, host }))
    }
}

/// What the files of `api-listen` held at one time, by setting. Only a start applies them.
pub struct CredentialFiles([(&'static str, Option<Vec<u8>>); 4]);

impl CredentialFiles {
    pub fn read(settings: &Settings) -> Self {
        let files = [
            ("api-cert-file", &settings.api_cert_file),
            ("api-key-file", &settings.api_key_file),
            ("api-read-token-file", &settings.api_read_token_file),
            ("api-host-token-file", &settings.api_host_token_file),
        ];
        Self(files.map(|(name, path)| {
            let path =
                path.as_ref().filter(|it| settings.api_listen.is_some() && !is_read_once(it));
            (name, path.and_then(|it| std::fs::read(it).ok()))
        }))
    }

    /// The settings whose files differ.
    pub fn differences(&self, other: &Self) -> Vec<&'static str> {
        self.0.iter().zip(&other.0).filter(|(one, other)| one != other).map(|it| it.0.0).collect()
    }
}

/// The open ports, and the files with which they were opened.
pub struct Bound(RemoteServer, CredentialFiles);

/// `None` if the settings name neither port.
pub fn bind(settings: &Settings) -> Result<Option<Bound>, NodeError> {
    // Read first, so that a file which is replaced meanwhile counts as changed.
    let files = CredentialFiles::read(settings);
    let mut server = RemoteServer::default();
    if let Some(address) = settings.api_listen {
        let (tls, tokens) = settings.credentials()?;
        server.api = Some((listen_on("api-listen", address)?, tls, tokens));
    }
    server.entries =
        settings.entries_listen.map(|it| listen_on("entries-listen", it)).transpose()?;
    Ok((settings.remote_threads() > 0).then_some(Bound(server, files)))
}

/// The work of the thread `kw-remote`.
pub fn serve(Bound(server, files): Bound, node: NodeHandle) -> Result<(), NodeError> {
    _ = node.reloads.credentials.set(files);
    keelway_pool::ask_for_short_slices();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let feed = node.core.feed.clone();
    Ok(runtime.block_on(server.serve(Arc::new(ApiBackend(node)), feed))?)
}
