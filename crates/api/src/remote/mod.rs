//! The API and the feed of entries over TCP, for other machines.
//!
//! They share nothing with local clients but the log: they have a thread of their own, and each
//! role has its own seats, calls and memory. A connection waits in its port's lobby until a call
//! shows what it is.

mod access;
mod assembly;
mod entries;
mod holes;
mod lobby;
mod ring;
mod tls;
mod vanished;

use std::collections::HashMap;
use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use hyper::Request;
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use keelway_proto::Refusal;
use keelway_proto::shredstream::shredstream_proxy_server::ShredstreamProxyServer;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::SetOnce;
use tokio_util::either::Either;
use tonic::service::Routes;

pub use self::access::Tokens;
use self::entries::Entries;
use self::lobby::{Guest, Lobby, MOST_WAITING};
pub use self::tls::Tls;
use crate::calls::admission::Admission;
use crate::calls::server::{accept, serve_calls, serve_routes};
use crate::limits::client::{Caller, Client, Role};
use crate::limits::memory;
use crate::limits::quota::Weight;
use crate::limits::seats::{Seat, Seats};
use crate::transport::connection::{Paced, Unread};
use crate::transport::request_body::RequestBody;
use crate::transport::tasks::Tasks;
use crate::{Backend, Feed};

/// Of each role.
const MOST_CONNECTIONS: usize = 64;
const MOST_CALLS: usize = 64;
/// TLS keeps up to 64 KiB to send, and a record before and after decrypting it.
const CONNECTION: Weight =
    Weight { bytes: memory::connection(MOST_CALLS).bytes + (100 << 10), leaves_bytes: 0 };
/// What may be on its way to the node: a leader's three largest calls, with room for updates to come late.
/// [`Paced`] bounds how much of it is in memory.
const WINDOW_BYTES: u32 = 32 << 20;
/// A machine that answers nothing for this long has vanished, and its seat is freed.
const VANISHED_AFTER: Duration = Duration::from_secs(60);

/// The most memory that the API over TCP takes.
pub const API_BYTES: usize =
    MOST_WAITING * CONNECTION.bytes + memory_bytes(Role::Reader) + memory_bytes(Role::Host);
/// The most memory that the feed of entries takes.
pub const ENTRIES_BYTES: usize =
    MOST_WAITING * CONNECTION.bytes + memory_bytes(Role::Entries) + entries::SHARED_BYTES;
/// The most file descriptors that one port takes.
pub const FILES_PER_PORT: usize = MOST_WAITING + 2 * MOST_CONNECTIONS + 8;

const fn memory_bytes(role: Role) -> usize {
    match role {
        Role::Reader | Role::Entries => 32 << 20,
        Role::Host => (16 << 20) + memory::LARGEST_BLOCK_BYTES,
    }
}

/// The TCP ports of a node. The listeners must not block.
#[derive(Default)]
pub struct RemoteServer {
    /// Serves `keelway.v1.Keelway`.
    pub api: Option<(TcpListener, Option<Tls>, Tokens)>,
    /// Serves `shredstream.ShredstreamProxy`, whose clients have neither TLS nor a token.
    pub entries: Option<TcpListener>,
}

/// What the connections of one listener share.
struct Port {
    tls: Option<Tls>,
    /// `None` on the port for entries.
    tokens: Option<Tokens>,
    limits: HashMap<Role, (Arc<Seats>, Arc<Admission>)>,
}

impl RemoteServer {
    /// Serves until shortly after [`Feed::close`]. Give it a runtime of its own, so that handshakes
    /// and encryption delay no local client.
    pub async fn serve<B: Backend>(self, backend: Arc<B>, feed: Feed) -> io::Result<()> {
        let entries = Entries::new(backend.clone(), feed.clone());
        serve_routes(backend, feed, async |routes, open| {
            let api = self.api.map(|(listener, tls, tokens)| {
                Port::new(tls, Some(tokens), &[Role::Reader, Role::Host], routes)
                    .serve(listener, open)
            });
            let entries = self.entries.map(|listener| {
                let routes = Routes::new(ShredstreamProxyServer::new(entries));
                Port::new(None, None, &[Role::Entries], routes).serve(listener, open)
            });
            try_join_all(api.into_iter().chain(entries)).await.map(drop)
        })
        .await
    }
}

impl Port {
    fn new(tls: Option<Tls>, tokens: Option<Tokens>, roles: &[Role], routes: Routes) -> Arc<Self> {
        let limits = roles.iter().map(|&role| {
            let (memory, for_requests) = match role {
                Role::Host => memory::quotas_of_host(memory_bytes(role)),
                _ => {
                    let memory = memory::quota(memory_bytes(role));
                    (memory.clone(), memory)
                }
            };
            let seats = Seats::new(memory.of_things("connections", MOST_CONNECTIONS, CONNECTION));
            let admission = Admission::new(routes.clone(), &memory, &for_requests, MOST_CALLS);
            (role, (seats, Arc::new(admission)))
        });
        Arc::new(Self { tls, tokens, limits: limits.collect() })
    }

    async fn serve(
        self: Arc<Self>,
        listener: TcpListener,
        open: &GracefulShutdown,
    ) -> io::Result<()> {
        let listener = tokio::net::TcpListener::from_std(listener)?;
        let (lobby, runtime) = (Arc::<Lobby>::default(), Arc::new(Handle::current()));
        loop {
            let (stream, address) = accept(|| listener.accept()).await;
            let (guest, tasks) =
                (Arc::new(lobby.enter(address.ip())), Tasks::remote(runtime.clone()));
            let connection =
                self.clone().serve_connection(stream, guest.clone(), tasks.clone(), open.watcher());
            tasks.spawn_connection(async move {
                tokio::select! {
                    biased;
                    () = guest.closing_time() => {}
                    ended = connection => if let Err(error) = ended {
                        tracing::debug!(%address, %error, "a remote client's handshake failed");
                    }
                }
            });
            // Lets a connection that has lost its place close, before the next takes a descriptor.
            tokio::task::yield_now().await;
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        stream: TcpStream,
        guest: Arc<Guest>,
        tasks: Tasks,
        watcher: Watcher,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let vanished = vanished::watch(&stream, VANISHED_AFTER)?;
        // Plain HTTP/2 begins with "PRI". Its client could make nothing of a TLS alert.
        let mut first = [0];
        let lacks_tls = self.tls.is_some() && stream.peek(&mut first).await? == 1 && first == *b"P";
        let stream = match self.tls.as_ref().filter(|_| !lacks_tls) {
            Some(Tls(acceptor)) => Either::Left(acceptor.accept(stream).await?),
            None => Either::Right(stream),
        };
        let (reader, writer) = tokio::io::split(stream);
        let stream = tokio::io::join(Paced::new(reader), writer);
        let seat = Arc::<SetOnce<Arc<Seat>>>::default();
        let own_seat = seat.clone();
        let admit = move |request: Request<RequestBody>| {
            if lacks_tls {
                return Err(Refusal::Forbidden("this port needs TLS: use an https URL".into()));
            }
            let headers = request.headers();
            let role = self.tokens.as_ref().map_or(Ok(Role::Entries), |it| it.role_of(headers))?;
            role.check_call(request.uri().path())?;
            let ((seats, admission), client) =
                (&self.limits[&role], Client::Remote(role, guest.address));
            let seat = own_seat.get().cloned().unwrap_or_else(|| seats.ask(client.clone()));
            if own_seat.set(seat.clone()).is_ok() && !seat.is_refused() {
                guest.sit_down(role);
            }
            // The seat stays with the first call's role. Each call has the rights of its own token.
            seats.client_of_call(&seat, headers)?;
            admission.admit(
                Caller::new(client, headers, Unread::default()),
                seat.open_call(),
                request,
            )
        };
        let calls = memory::calls_per_connection(MOST_CALLS);
        tokio::select! {
            () = serve_calls(stream, tasks, (calls, WINDOW_BYTES), watcher, admit) => {}
            () = async { seat.wait().await.closing_time().await } => {}
            () = vanished => {}
        }
        Ok(())
    }
}
