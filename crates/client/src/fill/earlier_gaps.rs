//! Reads from a node's cursor which slots ended without a block while no fill was taking note.
//!
//! Consumers store cursors, so a release only ever adds parts after those that are read here.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use keelway_proto::runs::{self, Runs};
use keelway_proto::unfilled;
use serde::Deserialize;

#[derive(Deserialize)]
struct Slots(#[serde(with = "runs")] Runs);

/// The first parts of a node's cursor. Postcard can skip a field only if it knows its type.
#[derive(Deserialize)]
struct FirstParts {
    _place: (u16, [u64; 4]),
    /// It has two variants, with one number and with two.
    _backlog: Option<Result<u64, [u64; 2]>>,
    _open: BTreeMap<u64, (u32, [u8; 20], bool)>,
    _closed_and_ended: [Slots; 2],
    _conflicts: BTreeMap<u64, [u16; 2]>,
    _owed: (Option<u64>, [Slots; 3]),
    blockless: Slots,
}

/// The slots whose blocks the consumer has neither got nor been told of by a `late`. `None` if the
/// cursor's last subscriber may have been a fill, which then has its own list.
pub(super) fn in_cursor(text: &str) -> Option<Runs> {
    unfilled::in_cursor(text)?;
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.strip_prefix("k1.")?).ok()?;
    Some(postcard::from_bytes::<FirstParts>(&bytes).ok()?.blockless.0)
}
