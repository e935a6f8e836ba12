//! Subscriptions over plain frames, to measure against gRPC.
//!
//! A frame is two u32 lengths, a batch without its ranges' bytes, and those bytes, each after its own u32
//! length. The bytes go from the log's buffers to the socket in one vectored write, and the reader slices them.

use std::io::{self, IoSlice};

use bytes::{Buf, BytesMut};
use keelway_proto::{EventBatch, Kind, Start};
use prost::Message;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
};

use crate::Feed;

fn ranges(batch: &mut EventBatch) -> impl Iterator<Item = &mut keelway_proto::Range> {
    batch.events.iter_mut().filter_map(|event| match &mut event.kind {
        Some(Kind::Range(range)) => Some(range),
        _ => None,
    })
}

/// Serves each connection from the slot that it sends.
pub async fn serve(listener: UnixListener, feed: Feed) -> io::Result<()> {
    loop {
        tokio::spawn(send(listener.accept().await?.0, feed.clone()));
    }
}

async fn send(mut socket: UnixStream, feed: Feed) -> io::Result<()> {
    socket2::SockRef::from(&socket).set_send_buffer_size(1 << 20)?;
    let start = Start::Slot(socket.read_u64().await?);
    let mut subscriber = feed.subscribe(start).await.map_err(io::Error::other)?;
    loop {
        let mut batch = subscriber.next_batch().await.map_err(io::Error::other)?;
        let bulk: Vec<_> = ranges(&mut batch)
            .map(|range| ((range.data.len() as u32).to_be_bytes(), std::mem::take(&mut range.data)))
            .collect();
        let bulk_bytes: usize = bulk.iter().map(|(_, data)| 4 + data.len()).sum();
        let mut head =
            [batch.encoded_len(), bulk_bytes].map(|len| (len as u32).to_be_bytes()).concat();
        batch.encode(&mut head)?;
        let mut slices = vec![IoSlice::new(&head)];
        slices.extend(bulk.iter().flat_map(|(len, data)| [IoSlice::new(len), IoSlice::new(data)]));
        let mut unsent = &mut slices[..];
        while !unsent.is_empty() {
            let sent = socket.write_vectored(unsent).await?;
            IoSlice::advance_slices(&mut unsent, sent);
        }
        tokio::task::yield_now().await;
    }
}

/// The reading end.
pub struct Frames(UnixStream, BytesMut);

impl Frames {
    /// Subscribes from a slot.
    pub async fn open(path: &std::path::Path, slot: u64) -> io::Result<Self> {
        let mut socket = UnixStream::connect(path).await?;
        socket.write_u64(slot).await?;
        Ok(Self(socket, BytesMut::new()))
    }

    /// The next events.
    pub async fn next_batch(&mut self) -> io::Result<EventBatch> {
        self.fill(8).await?;
        let (head_bytes, bulk_bytes) = (self.1.get_u32() as usize, self.1.get_u32() as usize);
        self.fill(head_bytes + bulk_bytes).await?;
        let mut frame = self.1.split_to(head_bytes + bulk_bytes).freeze();
        let mut batch = EventBatch::decode(frame.split_to(head_bytes))?;
        for range in ranges(&mut batch) {
            let len = frame.get_u32() as usize;
            range.data = frame.split_to(len);
        }
        Ok(batch)
    }

    async fn fill(&mut self, bytes: usize) -> io::Result<()> {
        while self.1.len() < bytes {
            self.1.reserve((bytes - self.1.len()).max(256 << 10));
            if self.0.read_buf(&mut self.1).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }
}
