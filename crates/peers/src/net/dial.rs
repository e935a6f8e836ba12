//! Opens a TCP connection, and tells a closed port from a firewall that rejects it.
//!
//! Linux reports both as `ECONNREFUSED`. But only the peer's own reset shows that no node runs there.
//! A firewall's ICMP error shows nothing, and the socket's error queue is the only place that has it.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd};

use nix::errno::Errno;
use nix::sys::socket::{MsgFlags, recvmsg, setsockopt, sockopt};
use socket2::{Domain, Socket, Type};
use tokio::net::TcpStream;

/// Fails with [`io::ErrorKind::ConnectionRefused`] only if the answer was a TCP reset.
pub async fn connect(source: Option<IpAddr>, address: SocketAddr) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    // Without this, the port that the kernel picks could keep another node from listening.
    socket.set_reuse_address(true)?;
    if let Some(ip) = source.filter(|ip| ip.is_ipv4() == address.is_ipv4()) {
        socket.bind(&SocketAddr::new(ip, 0).into())?;
    }
    queue_icmp_errors(&socket, address, true)?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(Errno::EINPROGRESS as i32) => return Err(error),
        _ => {}
    }
    let stream = TcpStream::from_std(socket.into())?;
    stream.writable().await?;
    match stream.take_error()? {
        // Left on, the option would let any passing ICMP error end the connection.
        None => queue_icmp_errors(&stream, address, false).map(|()| stream),
        Some(error)
            if error.kind() == io::ErrorKind::ConnectionRefused && has_icmp_error(&stream) =>
        {
            Err(io::Error::new(io::ErrorKind::HostUnreachable, "a firewall rejects the connection"))
        }
        Some(error) => Err(error),
    }
}

/// Whether a call has met a closed port or another key, which shows that the peer does not run there.
pub fn shows_absence(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::ConnectionRefused | io::ErrorKind::NotFound)
}

fn queue_icmp_errors(socket: &impl AsFd, address: SocketAddr, is_on: bool) -> io::Result<()> {
    Ok(match address {
        SocketAddr::V4(_) => setsockopt(socket, sockopt::Ipv4RecvErr, &is_on),
        SocketAddr::V6(_) => setsockopt(socket, sockopt::Ipv6RecvErr, &is_on),
    }?)
}

fn has_icmp_error(stream: &TcpStream) -> bool {
    recvmsg::<()>(stream.as_raw_fd(), &mut [], None, MsgFlags::MSG_ERRQUEUE).is_ok()
}
