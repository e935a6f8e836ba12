//! A trial: a subscription whose batches travel in shared memory.
//!
//! The client sends a request and gets a sealed memory file. Each batch is then encoded into that
//! ring, and named by 8 bytes on the socket. The client says now and then how much it has read.

use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;

use keelway_proto::SubscribeRequest;
use memmap2::MmapMut;
use prost::Message;
use rustix::fs::{MemfdFlags, SealFlags};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};

use crate::Feed;

const RING_BYTES: u64 = 4 << 20;

pub(crate) async fn serve(listener: UnixListener, feed: Feed) {
    while let Ok((stream, _)) = listener.accept().await {
        tokio::spawn(follow(stream, feed.clone()));
    }
}

async fn follow(mut stream: UnixStream, feed: Feed) -> io::Result<()> {
    let mut request = vec![0; stream.read_u16_le().await?.into()];
    stream.read_exact(&mut request).await?;
    let request = SubscribeRequest::decode(&request[..])?;
    let mut subscriber = feed.subscribe(request).await.map_err(io::Error::other)?;
    let mut ring = share_ring(&stream)?;
    let (mut written, mut read) = (0, 0);
    loop {
        let (batch, _receipt) = subscriber.next_with_receipt().await.map_err(io::Error::other)?;
        let len = batch.encoded_len() as u64;
        if written % RING_BYTES + len > RING_BYTES {
            written = written.next_multiple_of(RING_BYTES);
        }
        while written + len - read > RING_BYTES {
            read = stream.read_u64_le().await?;
        }
        batch.encode(&mut &mut ring[(written % RING_BYTES) as usize..])?;
        written += len;
        stream.write_u64_le(written << 22 | len).await?;
    }
}

fn share_ring(stream: &UnixStream) -> io::Result<MmapMut> {
    let file = rustix::fs::memfd_create("ring", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
    rustix::fs::ftruncate(&file, RING_BYTES)?;
    rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK)?;
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let (mut control, files) = (SendAncillaryBuffer::new(&mut space), [file.as_fd()]);
    control.push(SendAncillaryMessage::ScmRights(&files));
    rustix::net::sendmsg(stream, &[IoSlice::new(&[0])], &mut control, SendFlags::empty())?;
    #[expect(unsafe_code, reason = "shared memory")]
    // SAFETY: the file can't shrink, and this side only writes to it.
    unsafe {
        MmapMut::map_mut(&file)
    }
}
