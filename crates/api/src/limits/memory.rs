//! The most memory that each thing a client holds can take. It is charged to one quota before it
//! is taken, so no mix of connections and calls can pass the API's part of the node's limit.

use std::sync::Arc;

use bytes::Buf;
use keelway_proto::{
    LARGEST_MESSAGE_BYTES, MOST_ENTRIES, MOST_FRAGMENTS, MOST_VALIDATORS, Refusal,
};
use prost::encoding::{DecodeContext, decode_key, skip_field};

use crate::limits::quota::{Quota, Weight};
use crate::transport::connection::RECEIVE_WINDOW_BYTES;

/// With this much, one process can have all its connections, subscriptions and requests at once.
pub const MOST_MEMORY_BYTES: usize = 104 << 20;
/// With this much, one process can have every subscription, each on a connection of its own.
pub const USUAL_MEMORY_BYTES: usize = 44 << 20;

/// How many calls may be open at once, streams included. A small memory limit allows fewer.
pub const MOST_CALLS: usize = 256;
/// The most `filled` blocks in a request. It bounds the work of opening one subscription.
pub(crate) const MOST_FILLED: usize = 1024;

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
pub(crate) const FETCH_BYTES: usize = 2 << 20;
/// Several of Solana's batches. A stream can say why it ends only between two messages.
pub(crate) const ENTRIES_PIECE_BYTES: usize = 256 << 10;
/// What is read ahead of a `Produce` call.
pub(crate) const PRODUCE_BUFFER_BYTES: usize = 256 << 10;
/// That, a block's roots, and the few sets whose fragments are being made. Messages and unsigned sets are extra.
const PRODUCE_BYTES: usize = 1 << 20;
/// What a `Produce` call holds at most, if its host stays within 4 MiB of its signatures.
pub(crate) const LARGEST_BLOCK_BYTES: usize = 8 << 20;
const HISTORY_BYTES: usize = 5 << 20;
const LISTED_FRAGMENT_BYTES: usize = 128;
const VALIDATOR_BYTES: usize = 128;
/// An entry of a `Follow` request once it is decoded. The call itself pays for what it keeps of it.
const LISTED_ENTRY_BYTES: usize = 96;
/// Holds any list that a call can grow to. The largest entry, the event of an Alpenglow block, takes 181 bytes.
pub(crate) const LARGEST_LIST_BYTES: usize = MOST_ENTRIES * 184;

const COUNTED: &str = "bytes of memory, as `memory-limit` allows";

pub(crate) fn quota(bytes: usize) -> Arc<Quota> {
    Quota::new(COUNTED, bytes)
}

/// A [`quota`], and the same memory without a limit for one address. A leader's requests and unsigned sets take
/// more than its share, and can't leak, since each has a deadline. Only those may take the last [`LARGEST_BLOCK_BYTES`].
pub(crate) fn quotas_of_host(bytes: usize) -> (Arc<Quota>, Arc<Quota>) {
    let (whole, byte) =
        (Quota::without_shares(COUNTED, bytes), Weight { bytes: 1, leaves_bytes: 0 });
    (whole.of_things(COUNTED, bytes - LARGEST_BLOCK_BYTES, byte), whole)
}

/// How many calls may be open at once. Fewer make each connection cheaper.
pub(crate) fn most_calls(memory_bytes: usize) -> usize {
    (memory_bytes >> 18).clamp(MOST_CALLS / 4, MOST_CALLS)
}

/// More than one process may open, so that a client is refused and does not wait in its own queue.
pub(crate) const fn calls_per_connection(most_calls: usize) -> usize {
    most_calls / 4 * 3 + 8
}

pub(crate) const fn connection(most_calls: usize) -> Weight {
    let bytes = BUFFER_BYTES
        + RECEIVE_WINDOW_BYTES as usize
        + calls_per_connection(most_calls) * REFUSAL_BYTES;
    Weight { bytes, leaves_bytes: 0 }
}

/// What a call takes beyond [`CALL`] and the bytes of `message`, its request.
pub(crate) fn method_bytes(method: &str, message: &[u8]) -> Result<usize, Refusal> {
    Ok(match method {
        "Subscribe" => {
            count_filled(message)?;
            SUBSCRIPTION_BYTES + CURSOR_GROWTH * message.len()
        }
        "Follow" => SUBSCRIPTION_BYTES,
        "FetchBlock" => FETCH_BYTES,
        "History" => HISTORY_BYTES + CURSOR_GROWTH * message.len(),
        "SubscribeEntries" => STREAM_BUFFER_BYTES + 2 * ENTRIES_PIECE_BYTES,
        "ServerReflectionInfo" => 2 * STREAM_BUFFER_BYTES,
        "Produce" => PRODUCE_BYTES,
        "SubmitFragments" => count_fragments(message)? * LISTED_FRAGMENT_BYTES,
        // A leader's index can be one byte on the wire.
        "SetEpoch" => {
            count_validators(message)? * VALIDATOR_BYTES + size_of::<u32>() * message.len()
        }
        _ => 0,
    })
}

/// The largest request message that a method takes.
pub(crate) fn largest_request(method: &str) -> usize {
    if method == "Follow" { LARGEST_LIST_BYTES } else { LARGEST_MESSAGE_BYTES }
}

/// What decoding a `Follow` request takes.
pub(crate) fn decoded_list_bytes(message: &[u8]) -> Result<usize, Refusal> {
    Ok(count_entries(message)? * LISTED_ENTRY_BYTES)
}

/// Before decoding, which would turn each two bytes of empty fragments into 32.
fn count_fragments(message: &[u8]) -> Result<usize, Refusal> {
    count_up_to(MOST_FRAGMENTS, "fragments", tags(message))
}

fn count_validators(message: &[u8]) -> Result<usize, Refusal> {
    const VALIDATORS_TAG: u32 = 2;
    count_up_to(MOST_VALIDATORS, "validators", tags(message).filter(|&tag| tag == VALIDATORS_TAG))
}

fn count_filled(message: &[u8]) -> Result<usize, Refusal> {
    const FILLED_TAG: u32 = 6;
    count_up_to(MOST_FILLED, "`filled` blocks", tags(message).filter(|&tag| tag == FILLED_TAG))
}

fn count_entries(message: &[u8]) -> Result<usize, Refusal> {
    const LIST_TAGS: [u32; 3] = [2, 3, 4];
    count_up_to(MOST_ENTRIES, "entries", tags(message).filter(|tag| LIST_TAGS.contains(tag)))
}

fn count_up_to(most: usize, what: &str, fields: impl Iterator) -> Result<usize, Refusal> {
    let count = Some(fields.take(most + 1).count()).filter(|&count| count <= most);
    count.ok_or_else(|| Refusal::Invalid(format!("a request holds at most {most} {what}")))
}

/// The tag of each field in a message.
fn tags(mut message: &[u8]) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let (tag, kind) = message.has_remaining().then(|| decode_key(&mut message))?.ok()?;
        skip_field(kind, tag, &mut message, DecodeContext::default()).ok().map(|()| tag)
    })
}

#[cfg(test)]
mod tests {
    use keelway_proto::{Block, FollowRequest};
    use prost::Message;

    use super::*;

    #[test]
    fn only_the_lists_of_a_follow_request_count_as_entries() {
        let blocks = vec![Block::default(); MOST_ENTRIES];
        let mut request =
            FollowRequest { from_slot: Some(7), early: true, blocks, ..Default::default() };
        assert_eq!(count_entries(&request.encode_to_vec()), Ok(MOST_ENTRIES));
        request.begun.push(Default::default());
        assert!(count_entries(&request.encode_to_vec()).is_err());
    }
}
