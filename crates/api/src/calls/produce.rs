//! Carries a `Produce` call. The gRPC library would take memory for each message unasked, so they are read here.

use std::sync::Arc;

use bytes::{Buf, Bytes};
use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use keelway_proto::{LARGEST_MESSAGE_BYTES, PREFIX_BYTES, ProduceReply, ProduceRequest, Refusal};
use parking_lot::Mutex;
use prost::Message;
use prost::encoding::{DecodeContext, decode_key, skip_field};
use tokio::io::{AsyncReadExt, DuplexStream};
use tokio::sync::mpsc;

use crate::Backend;
use crate::limits::client::Client;
use crate::limits::memory::PRODUCE_BUFFER_BYTES;
use crate::limits::quota::{Permit, Quota};
use crate::transport::request_body::RequestBody;

/// Every signature and batch end of a block fits. Decoding can turn each two such bytes into 32.
const MOST_BYTES_BESIDE_DATA: usize = 160 << 10;

/// A call's messages, on their way past the library.
#[derive(Clone)]
pub(crate) struct Unread(Arc<Mutex<Option<RequestBody>>>);

impl Unread {
    pub fn new(body: RequestBody) -> Self {
        Self(Arc::new(Mutex::new(Some(body))))
    }
}

/// The call has a task of its own, so a host that reads no reply can't keep it from ending. The replies
/// hold at most one block's roots.
pub(crate) fn serve(
    backend: Arc<impl Backend>,
    Unread(body): Unread,
    memory: &Arc<Quota>,
    client: &Client,
) -> Result<BoxStream<'static, Result<ProduceReply, Refusal>>, Refusal> {
    let body = body.lock().take().expect("a call is served once");
    let (for_message, mut for_sets) = (memory.take(client, 0)?, memory.take(client, 0)?);
    let (reader, stop_copying) = body.copy_ahead(PRODUCE_BUFFER_BYTES, memory.take(client, 0)?);
    let requests = stream::try_unfold((reader, for_message), async |(mut reader, mut permit)| {
        Ok(read_request(&mut reader, &mut permit).await?.map(|request| (request, (reader, permit))))
    });
    let (replies, mut answer) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let reply = |reply| _ = replies.send(Ok(reply));
        let too_many =
            |why| Refusal::Busy(format!("{why}; sign the roots before sending more bytes"));
        let hold = |bytes| for_sets.grow_to(bytes).map_err(too_many);
        let call = backend.produce(requests.boxed(), reply, hold);
        tokio::select! {
            outcome = call => if let Err(refusal) = outcome {
                _ = replies.send(Err(refusal));
            },
            () = replies.closed() => {}
        }
        drop(stop_copying);
    });
    Ok(stream::poll_fn(move |cx| answer.poll_recv(cx)).boxed())
}

/// `None` once the host has closed its side, or gone.
async fn read_request(
    reader: &mut DuplexStream,
    permit: &mut Permit,
) -> Result<Option<ProduceRequest>, Refusal> {
    let invalid = |why: String| Err(Refusal::Invalid(why));
    let mut prefix = [0; PREFIX_BYTES];
    let Ok(_) = reader.read_exact(&mut prefix).await else { return Ok(None) };
    let (is_compressed, bytes) = (prefix[0] != 0, (&prefix[1..]).get_u32() as usize);
    if is_compressed {
        return invalid("the node takes no compressed message".into());
    } else if bytes > LARGEST_MESSAGE_BYTES {
        return invalid(format!("a message holds at most 4 MiB, and this has {bytes} bytes"));
    }
    permit.grow_to(bytes)?;
    let mut message = vec![0; bytes];
    let Ok(_) = reader.read_exact(&mut message).await else { return Ok(None) };
    if bytes_beside_data(&message) > MOST_BYTES_BESIDE_DATA {
        return invalid("a message has more signatures or batch ends than a block has sets".into());
    }
    ProduceRequest::decode(Bytes::from(message)).map(Some).or_else(|why| invalid(why.to_string()))
}

/// Up to the first field that can't be decoded.
fn bytes_beside_data(mut message: &[u8]) -> usize {
    const DATA_TAG: u32 = 3;
    let next_field = || {
        let before = message.len();
        let (tag, kind) = decode_key(&mut message).ok()?;
        skip_field(kind, tag, &mut message, DecodeContext::default()).ok()?;
        Some(if tag == DATA_TAG { 0 } else { before - message.len() })
    };
    std::iter::from_fn(next_field).sum()
}
