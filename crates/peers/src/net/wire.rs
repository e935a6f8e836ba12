//! Carries notes, and greetings and calls for records, each on a short connection of its own.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, select_ok};
use keelway_signature::PublicKey;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use super::followers::Holder;
use super::tls::Ends;
use super::{Directory, Endpoint, Greeting, Page, Protocol, Query};

/// An address that accepts no connection in this time does not answer. The kernel resends a lost
/// SYN only after a second, so a second try starts meanwhile.
pub(super) const CONNECT_TIME: Duration = Duration::from_millis(600);
pub(super) const SECOND_TRY_AFTER: Duration = Duration::from_millis(200);
const GREETING_TIME: Duration = Duration::from_secs(3);
/// The callee hangs up after 5 s.
pub(super) const QUERY_TIME: Duration = Duration::from_secs(5);
/// A greeting takes two round trips after the connection's own. This allows for twice as many.
const ROUND_TRIPS: u32 = 4;

/// How long a caller waits once the connection stands.
#[derive(Clone, Copy)]
pub(super) enum Patience {
    Full,
    /// For a node that may have been replaced. The kernel of one that hangs still takes connections.
    Brief,
}

impl Patience {
    pub fn time(self, round_trip: Duration) -> Duration {
        match self {
            Self::Full => GREETING_TIME,
            Self::Brief => CONNECT_TIME + ROUND_TRIPS * round_trip,
        }
    }
}

/// Makes the caller's greeting once the callee has proved its key.
pub(super) type Speaker<'a> = &'a (dyn Fn(Ends) -> Greeting + Sync);

/// The network. Seeded tests put their own in its place.
pub(super) trait Wire: Send + Sync {
    fn exchange<'a>(
        &'a self,
        callee: Holder,
        patience: Patience,
        speak: Speaker<'a>,
    ) -> BoxFuture<'a, io::Result<Greeting>>;

    /// Calls whoever is at `address`. Records need no trust in the one who passes them on.
    fn query<'a>(
        &'a self,
        address: SocketAddr,
        query: &'a Query,
    ) -> BoxFuture<'a, io::Result<(Page, Ends)>>;

    /// Sends `peer` a datagram, which may be lost.
    fn post(&self, peer: PublicKey, address: SocketAddr, datagram: &[u8]);
}

pub(super) struct Sockets {
    directory: Arc<Directory>,
    /// For notes to IPv6 and to IPv4. Each is made at its first use.
    udp: Mutex<[Option<UdpSocket>; 2]>,
}

impl Sockets {
    pub fn new(directory: Arc<Directory>) -> Self {
        Self { directory, udp: Mutex::default() }
    }

    fn open_udp(&self, is_ipv4: bool) -> io::Result<UdpSocket> {
        let any: IpAddr =
            if is_ipv4 { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
        let source = self.directory.endpoint().source.filter(|ip| ip.is_ipv4() == is_ipv4);
        let socket = UdpSocket::bind((source.unwrap_or(any), 0))?;
        socket.set_nonblocking(true).map(|()| socket)
    }
}

async fn dial(endpoint: &Endpoint, address: SocketAddr) -> io::Result<TcpStream> {
    let dial = |delay| {
        Box::pin(async move {
            sleep(delay).await;
            endpoint.dial(address).await
        })
    };
    let tries = select_ok([dial(Duration::ZERO), dial(SECOND_TRY_AFTER)]);
    Ok(timeout(CONNECT_TIME, tries).await??.0)
}

impl Wire for Sockets {
    fn query<'a>(
        &'a self,
        address: SocketAddr,
        query: &'a Query,
    ) -> BoxFuture<'a, io::Result<(Page, Ends)>> {
        Box::pin(async move {
            let endpoint = self.directory.endpoint();
            let stream = dial(&endpoint, address).await?;
            let exchange = async {
                let connection = endpoint.open_to_any(stream, Protocol::Records).await?;
                let (peer, ends) = (connection.key, connection.ends);
                let (mut sender, mut receiver) = connection.split::<Query, Page>();
                sender.send(query).await?;
                let bytes = receiver.next_size().await?;
                Ok((self.directory.move_page(peer, bytes, receiver.receive()).await?.0, ends))
            };
            timeout(QUERY_TIME, exchange).await?
        })
    }

    fn post(&self, peer: PublicKey, address: SocketAddr, datagram: &[u8]) {
        let socket = &mut self.udp.lock()[usize::from(address.is_ipv4())];
        *socket = socket.take().or_else(|| self.open_udp(address.is_ipv4()).ok());
        if let Some(socket) = socket.as_ref().filter(|_| address != crate::Peer::UNKNOWN) {
            let book = self.directory.keyring.get().map(|it| it.book());
            let ticket = book.as_ref().and_then(|it| it.ticket_for_peer(&peer, address));
            _ = socket.send_to(&[datagram, ticket.map_or(&[], |it| &it.0)].concat(), address);
        }
    }

    fn exchange<'a>(
        &'a self,
        callee: Holder,
        patience: Patience,
        speak: Speaker<'a>,
    ) -> BoxFuture<'a, io::Result<Greeting>> {
        Box::pin(async move {
            let (endpoint, began) = (&self.directory.endpoint(), Instant::now());
            let stream = dial(endpoint, callee.address).await?;
            let exchange = async {
                let connection = endpoint.open(stream, callee.key, Protocol::Greeting).await?;
                self.directory.state().note_delegate(connection.delegation);
                let call = speak(connection.ends);
                let (mut sender, mut receiver) = connection.split::<Greeting, Greeting>();
                sender.send(&call).await?;
                receiver.receive().await
            };
            Ok(timeout(patience.time(began.elapsed()), exchange).await??.0)
        })
    }
}
