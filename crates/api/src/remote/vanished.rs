//! Tells a client whose machine has vanished from one that only does not read.
//!
//! Keep-alive covers only an idle connection, and unacknowledged bytes are resent for 15 minutes.
//! `TCP_USER_TIMEOUT` would also end a connection whose receive window stays closed.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

/// A closed window is probed as rarely as every two minutes, so silence alone shows nothing.
const UNANSWERED_TRIES: u8 = 3;
const LOOKS_PER_LIMIT: u32 = 12;

/// The future resolves once the other end has acknowledged nothing for `limit`, though it was asked.
/// Poll it only while `stream` is open.
pub(super) fn watch(
    stream: &TcpStream,
    limit: Duration,
) -> io::Result<impl Future<Output = ()> + use<>> {
    let probes = TcpKeepalive::new()
        .with_time(Duration::from_secs(15))
        .with_interval(Duration::from_secs(5));
    SockRef::from(stream).set_tcp_keepalive(&probes)?;
    let socket = stream.as_raw_fd();
    Ok(async move {
        while unanswered_for(socket).is_none_or(|time| time < limit) {
            tokio::time::sleep(limit / LOOKS_PER_LIMIT).await;
        }
    })
}

fn unanswered_for(socket: RawFd) -> Option<Duration> {
    let info = tcp_info(socket);
    // Any answer resets the count of probes, but only one that takes bytes resets that of resends.
    let is_resent_in_vain = info.tcpi_retransmits >= UNANSWERED_TRIES
        && info.tcpi_last_data_sent < info.tcpi_last_ack_recv;
    (is_resent_in_vain || info.tcpi_probes >= UNANSWERED_TRIES)
        .then(|| Duration::from_millis(info.tcpi_last_ack_recv.into()))
}

/// All zeros if the call fails.
#[expect(unsafe_code, reason = "no library has this option")]
fn tcp_info(socket: RawFd) -> libc::tcp_info {
    let mut bytes = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct has only integers, and the call writes at most `bytes` of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let place = (&raw mut info).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, place, &raw mut bytes);
        info
    }
}

#[cfg(test)]
mod tests {
    use socket2::SockFilter;
    use tokio::io::AsyncWriteExt;
    use tokio::time::timeout;

    use super::*;

    const LIMIT: Duration = Duration::from_millis(500);

    async fn client_and_node() -> (TcpStream, TcpStream) {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        (client, listener.accept().await.unwrap().0)
    }

    fn vanish(client: &TcpStream) {
        let drop_every_packet = SockFilter::new(0x06, 0, 0, 0);
        SockRef::from(client).attach_filter(&[drop_every_packet]).unwrap();
    }

    #[tokio::test]
    async fn a_connection_ends_if_its_client_vanishes_while_bytes_are_sent() {
        let (client, mut stream) = client_and_node().await;
        let vanished = watch(&stream, LIMIT).unwrap();
        vanish(&client);
        stream.write_all(b"a block").await.unwrap();
        timeout(Duration::from_secs(20), vanished).await.unwrap();
    }

    /// Bug 3046.
    #[tokio::test]
    async fn a_client_that_reads_nothing_is_kept_until_it_vanishes() {
        let (client, mut stream) = client_and_node().await;
        let mut vanished = Box::pin(watch(&stream, LIMIT).unwrap());
        let mut endless = tokio::io::repeat(0);
        tokio::select! {
            ended = tokio::io::copy(&mut endless, &mut stream) => panic!("{ended:?}"),
            ended = timeout(4 * LIMIT, &mut vanished) => assert!(ended.is_err()),
        }
        vanish(&client);
        timeout(Duration::from_secs(120), vanished).await.unwrap();
    }
}
