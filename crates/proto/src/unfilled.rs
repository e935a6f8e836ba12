//! The last part of a node's cursor, which is the only one that a client reads.
//!
//! It says from which slot on no fill can have used the cursor. A cursor without this part may be a
//! fill's, so a fill that starts from one doubts every slot that it has ended.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};

/// Every other part ends with the last byte of a varint, which is below 128.
const TAG: u8 = 0xFF;
const CHECKSUM_BYTES: usize = 4;

/// The part that says that no fill has given a block of `slot` or a higher one.
pub fn part(slot: u64) -> impl Iterator<Item = u8> {
    slot.to_le_bytes().into_iter().chain([TAG])
}

/// Cuts that part off and returns its slot, if these bytes end with one.
pub fn take_from_end(bytes: &mut &[u8]) -> Option<u64> {
    let slot;
    (*bytes, slot) = bytes.strip_suffix(&[TAG])?.split_last_chunk()?;
    Some(u64::from_le_bytes(*slot))
}

/// The same for a cursor's text. The node checks the checksum when the cursor is used.
pub fn in_cursor(text: &str) -> Option<u64> {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.strip_prefix("k1.")?).ok()?;
    take_from_end(&mut bytes.get(..bytes.len().checked_sub(CHECKSUM_BYTES)?)?)
}
