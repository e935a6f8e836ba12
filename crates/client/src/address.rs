//! Where a node is, and how to open a connection to it.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keelway_proto::{Token, with_short_path};
use rustls::pki_types::ServerName;
use socket2::{Domain, SockAddr, SockRef, Socket, TcpKeepalive, Type};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpStream, UnixStream, lookup_host};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tonic::codegen::http::header::AUTHORIZATION;
use tonic::codegen::http::{Request, Uri};

use crate::{Error, trust};

/// For the name's look-up, TCP and TLS together.
const CONNECT_TIME: Duration = Duration::from_secs(10);
/// A socket that queues little takes bytes as the link carries them, so its writes show progress.
#[cfg(target_os = "linux")]
const MOST_UNSENT_BYTES: u32 = 64 << 10;
/// How long one address of a name is tried alone, as in RFC 8305.
const HEAD_START: Duration = Duration::from_millis(250);
/// A machine that loses power sends nothing. This ends a stream from it sooner than a ping does.
const KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(2)).with_interval(Duration::from_secs(1));

pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Sync + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Stream for T {}

#[derive(Clone)]
pub(crate) struct Address {
    /// The socket's path, or the URL.
    pub name: PathBuf,
    /// The socket's path, which outlasts a change of the working directory.
    socket: PathBuf,
    remote: Option<Arc<Remote>>,
}

struct Remote {
    origin: Uri,
    /// Without the brackets of an IPv6 address.
    host: String,
    port: u16,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    token: Option<Token>,
}

impl std::fmt::Debug for Address {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.name.fmt(out)
    }
}

impl Address {
    pub fn local(socket: PathBuf) -> Self {
        // A user may be unable to reach the working directory from the root.
        let here = std::env::current_dir().ok().filter(|it| it.is_dir()).unwrap_or_default();
        Self { socket: here.join(&socket), name: socket, remote: None }
    }

    pub fn remote(url: &str, token: Option<Token>, ca_file: Option<&Path>) -> io::Result<Self> {
        let invalid = |why: &str| io::Error::new(io::ErrorKind::InvalidInput, why);
        // The URL is not quoted, since a refused one may have a token in it.
        let malformed =
            || invalid("the API's URL must be https://HOST:PORT, with nothing else in it");
        let (origin, host, port) = parse(url.trim()).ok_or_else(malformed)?;
        let is_loopback =
            host.parse().map_or(host == "localhost", |it: IpAddr| it.to_canonical().is_loopback());
        let tls = if origin.scheme_str() == Some("https") {
            let name = ServerName::try_from(host.clone()).map_err(|_| malformed())?;
            Some((trust::connector(ca_file)?, name))
        } else if is_loopback {
            None
        } else {
            return Err(invalid("an http URL must name loopback; use https for another machine"));
        };
        let name = origin.to_string().trim_end_matches('/').into();
        let remote = Some(Arc::new(Remote { origin, host, port, tls, token }));
        Ok(Self { name, socket: PathBuf::new(), remote })
    }

    pub fn is_remote(&self) -> bool {
        self.remote.is_some()
    }

    /// What each call's path is put after. It ends in a slash.
    pub fn origin(&self) -> Uri {
        self.remote.as_ref().map_or(Uri::from_static("http://localhost"), |it| it.origin.clone())
    }

    pub fn with_token<B>(&self, mut request: Request<B>) -> Request<B> {
        let token = self.remote.as_ref().and_then(|it| it.token.as_ref());
        request.headers_mut().extend(token.map(|it| (AUTHORIZATION, it.header().clone())));
        request
    }

    pub async fn connect(&self) -> Result<Box<dyn Stream>, Error> {
        let connect = async || match &self.remote {
            Some(remote) => timeout(CONNECT_TIME, remote.connect()).await?,
            None => Ok(Box::new(with_short_path(&self.socket, connect_now)?) as Box<dyn Stream>),
        };
        connect().await.map_err(|cause| Error::Unreachable { socket: self.name.clone(), cause })
    }
}

impl Remote {
    async fn connect(&self) -> io::Result<Box<dyn Stream>> {
        let stream = connect_any(lookup_host((&self.host[..], self.port)).await?).await?;
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
        #[cfg(target_os = "linux")]
        SockRef::from(&stream).set_tcp_notsent_lowat(MOST_UNSENT_BYTES)?;
        let Some((tls, name)) = &self.tls else { return Ok(Box::new(stream)) };
        Ok(Box::new(tls.connect(name.clone(), stream).await.map_err(trust::explain)?))
    }
}

/// The first address that answers. One that is silent holds up the next only for a moment.
async fn connect_any(addresses: impl Iterator<Item = SocketAddr>) -> io::Result<TcpStream> {
    let (mut addresses, mut tries) = (addresses.peekable(), FuturesUnordered::new());
    let mut failure = io::Error::other("the name has no address");
    loop {
        tries.extend(addresses.next().map(TcpStream::connect));
        tokio::select! {
            Some(tried) = tries.next() => match tried {
                Ok(stream) => return Ok(stream),
                Err(error) => failure = error,
            },
            () = sleep(HEAD_START), if addresses.peek().is_some() => {}
            else => return Err(temporary(failure)),
        }
    }
}

/// A fault of the network may pass. But a firewall's `EACCES` or a blackhole's `EINVAL` would be
/// taken for a socket's wrong path by [`Error::is_temporary`].
pub(crate) fn temporary(error: io::Error) -> io::Error {
    match is_lasting(&error) {
        true => io::Error::other(error),
        false => error,
    }
}

/// Whether no waiting cures this cause of [`Error::Unreachable`].
pub(crate) fn is_lasting(cause: &io::Error) -> bool {
    use io::ErrorKind::{InvalidInput, NotADirectory, PermissionDenied};
    matches!(cause.kind(), PermissionDenied | InvalidInput | NotADirectory)
}

fn parse(url: &str) -> Option<(Uri, String, u16)> {
    let origin: Uri = url.parse().ok()?;
    let (host, authority) = (origin.host()?, origin.authority()?.as_str());
    let usual_port = match origin.scheme_str()? {
        "https" => 443,
        "http" => 80,
        _ => return None,
    };
    let port = if host == authority { usual_port } else { origin.port_u16()? };
    let host = host.trim_matches(['[', ']']).to_owned();
    let is_bare = !url.contains(['@', '?', '#']) && origin.path() == "/";
    is_bare.then_some((origin, host, port))
}

/// A Unix socket connects at once or not at all, unless it is allowed to wait for a frozen node.
fn connect_now(path: &Path) -> io::Result<UnixStream> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    socket.set_nonblocking(true)?;
    socket.connect(&SockAddr::unix(path)?)?;
    UnixStream::from_std(OwnedFd::from(socket).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_silent_address_does_not_hide_the_next() {
        // A listener with a full queue drops each further handshake.
        let silent = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        silent.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        silent.listen(0).unwrap();
        let first = silent.local_addr().unwrap().as_socket().unwrap();
        let _queued = TcpStream::connect(first).await.unwrap();
        let good = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let second = good.local_addr().unwrap();
        let stream = timeout(CONNECT_TIME, connect_any([first, second].into_iter())).await;
        assert_eq!(stream.unwrap().unwrap().peer_addr().unwrap(), second);
    }

    #[tokio::test]
    async fn an_address_that_the_system_calls_invalid_is_waited_for() {
        // Without a scope the system refuses it with `EINVAL`, as for a blackhole, and sends nothing.
        let address = Address::remote("http://localhost:1", None, None).unwrap();
        let remote = Arc::into_inner(address.remote.unwrap()).unwrap();
        let remote = Remote { host: "fe80::1".into(), ..remote };
        assert!(!is_lasting(&remote.connect().await.err().unwrap()));
    }

    #[test]
    fn a_url_has_only_a_host_and_a_port_and_nothing_leaves_the_machine_in_the_clear() {
        let parts = |url| parse(url).map(|(_, host, port)| format!("{host} {port}"));
        assert_eq!(parts("https://[::1]:8010/").unwrap(), "::1 8010");
        assert_eq!(parts("https://node.test").unwrap(), "node.test 443");
        let bad = ["node.test:1", "https://a:99999", "https://secret@a", "https://a/?secret"];
        for url in bad.into_iter().chain(["http://192.0.2.1:1", "http://node.test", "ftp://a", ""])
        {
            let error = Address::remote(url, None, None).unwrap_err();
            assert!(!error.to_string().contains("secret"));
        }
    }
}
