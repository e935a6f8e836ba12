//! A trial: batches from shared memory, if `KEELWAY_RING` is set. A refusal looks like a broken connection.

use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::path::Path;

use bytes::Bytes;
use keelway_proto::{EventBatch, SubscribeRequest};
use memmap2::Mmap;
use prost::Message;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, Interest};
use tokio::net::UnixStream;

pub(crate) struct Ring {
    stream: BufReader<UnixStream>,
    memory: Mmap,
    told: u64,
}

impl Ring {
    pub async fn open(socket: &Path, request: SubscribeRequest) -> io::Result<Self> {
        let mut stream = UnixStream::connect(socket.with_extension("ring")).await?;
        stream.write_u16_le(request.encoded_len() as u16).await?;
        stream.write_all(&request.encode_to_vec()).await?;
        let receive = || {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let (mut control, mut byte) = (RecvAncillaryBuffer::new(&mut space), [0]);
            let byte = &mut [IoSliceMut::new(&mut byte)];
            rustix::net::recvmsg(&stream, byte, &mut control, RecvFlags::CMSG_CLOEXEC)?;
            match control.drain().next() {
                Some(RecvAncillaryMessage::ScmRights(mut files)) => files.next(),
                _ => None,
            }
            .ok_or(io::Error::other("refused"))
        };
        let file = stream.async_io(Interest::READABLE, receive).await?;
        #[expect(unsafe_code, reason = "shared memory")]
        // SAFETY: the file can't shrink, and the node leaves a batch alone until it has been read.
        let memory = unsafe { Mmap::map(&file) }?;
        Ok(Self { stream: BufReader::new(stream), memory, told: 0 })
    }

    pub async fn next(&mut self) -> io::Result<EventBatch> {
        let notice = self.stream.read_u64_le().await?;
        let (end, len) = (notice >> 22, (notice & ((1 << 22) - 1)) as usize);
        let start = (end as usize - len) % self.memory.len();
        let batch = EventBatch::decode(Bytes::copy_from_slice(&self.memory[start..start + len]))?;
        if end - self.told >= 1 << 20 {
            self.told = end;
            self.stream.write_u64_le(end).await?;
        }
        Ok(batch)
    }
}
