//! The most memory that each thing a client holds can take. It is charged to one quota before it
//! is taken, so no mix of connections and calls can pass the API's part of the node's limit.

use bytes::Buf;
use keelway_proto::{MOST_FRAGMENTS, Refusal};
use prost::encoding::{DecodeContext, decode_key, skip_field};

use crate::MOST_CALLS;
use crate::quota::Weight;

/// With this much, one process can have all its connections, subscriptions and requests at once.
pub const MOST_MEMORY_BYTES: usize = 104 << 20;
/// With this much, one process can have every subscription, each on a connection of its own.
pub const USUAL_MEMORY_BYTES: usize = 44 << 20;

/// What a connection can make the node read before any call has looked at it.
pub(crate) const RECEIVE_WINDOW_BYTES: u32 = 128 << 10;
/// What is kept for a stream whose reader has stalled, besides one message.
pub(crate) const STREAM_BUFFER_BYTES: usize = 128 << 10;
/// Headers, a small request, and the buffers for decoding it and encoding its answer.
pub(crate) const CALL: Weight = Weight { bytes: 40 << 10, leaves_bytes: 0 };
/// Streams and large requests leave room for a connection with a small call, such as `SetTip`.
pub(crate) const BULK_BYTE: Weight = Weight { bytes: 1, leaves_bytes: 768 << 10 };
/// A connection's buffers and header tables.
const BUFFER_BYTES: usize = 64 << 10;
/// A refusal that its caller does not read. It has no permit, so its connection pays.
const REFUSAL_BYTES: usize = 1536;
/// The stream's buffer, a batch before and after encoding, and the records that come next.
const SUBSCRIPTION_BYTES: usize = 512 << 10;
/// A cursor is kept decoded, and comes with each event. This is for each of its bytes.
const CURSOR_GROWTH: usize = 8;
const FETCH_BYTES: usize = 2 << 20;
const HISTORY_BYTES: usize = 5 << 20;
const LISTED_FRAGMENT_BYTES: usize = 128;

/// How many calls may be open at once. Fewer make each connection cheaper.
pub(crate) fn most_calls(memory_bytes: usize) -> usize {
    (memory_bytes >> 18).clamp(MOST_CALLS / 4, MOST_CALLS)
}

/// More than one process may open, so that a client is refused and does not wait in its own queue.
pub(crate) fn calls_per_connection(most_calls: usize) -> usize {
    most_calls / 4 * 3 + 8
}

pub(crate) fn connection(most_calls: usize) -> Weight {
    let bytes = BUFFER_BYTES
        + RECEIVE_WINDOW_BYTES as usize
        + calls_per_connection(most_calls) * REFUSAL_BYTES;
    Weight { bytes, leaves_bytes: 0 }
}

/// What a call takes beyond [`CALL`] and the bytes of `message`, its request.
pub(crate) fn method_bytes(method: &str, message: &[u8]) -> Result<usize, Refusal> {
    Ok(match method {
        "Subscribe" => SUBSCRIPTION_BYTES + CURSOR_GROWTH * message.len(),
        "FetchBlock" => FETCH_BYTES,
        "History" => HISTORY_BYTES + CURSOR_GROWTH * message.len(),
        "ServerReflectionInfo" => 2 * STREAM_BUFFER_BYTES,
        "SubmitFragments" => count_fragments(message)? * LISTED_FRAGMENT_BYTES,
        _ => 0,
    })
}

/// Before decoding, which would turn each two bytes of empty fragments into 32.
fn count_fragments(mut message: &[u8]) -> Result<usize, Refusal> {
    let mut skip = || {
        let (tag, kind) = message.has_remaining().then(|| decode_key(&mut message))?.ok()?;
        skip_field(kind, tag, &mut message, DecodeContext::default()).ok()
    };
    match std::iter::from_fn(&mut skip).take(MOST_FRAGMENTS + 1).count() {
        count @ ..=MOST_FRAGMENTS => Ok(count),
        _ => Err(Refusal::Invalid(format!("a request holds at most {MOST_FRAGMENTS} fragments"))),
    }
}
