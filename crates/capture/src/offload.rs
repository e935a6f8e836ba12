//! Finds the datagrams in a payload that the kernel has joined.
//!
//! With receive or segmentation offload (GRO, GSO), a capture sees one frame for many datagrams of one
//! sender. All have the same length, except that the last may be shorter. The frame does not state that length.

use keelway_fragment::{DATA_BYTES, Fragment, offset};

/// The longest UDP payload at an MTU of 1,500, which leaves room for any nonce, permit and ticket.
const LONGEST_DATAGRAM_BYTES: usize = 1472;

/// The length of the datagrams in `payload`, if a fragment begins at a multiple of it. Not only the second
/// datagram is tried, since that may be malformed.
pub fn segment_bytes(payload: &[u8]) -> Option<usize> {
    (1..payload.len() / DATA_BYTES).find_map(|number| {
        (DATA_BYTES..=LONGEST_DATAGRAM_BYTES)
            .find(|length| payload.get(number * length..).is_some_and(begins_with_fragment))
    })
}

/// Whether `payload` has one fragment, and room for another.
pub fn may_be_joined(payload: &[u8]) -> bool {
    payload.len() >= 2 * DATA_BYTES && begins_with_fragment(payload)
}

/// Of any chain.
fn begins_with_fragment(bytes: &[u8]) -> bool {
    let chain = bytes.get(offset::CHAIN_VERSION..).and_then(<[u8]>::first_chunk);
    chain.is_some_and(|&chain| Fragment::parse(bytes, u16::from_le_bytes(chain)).is_ok())
}
