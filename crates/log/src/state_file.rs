//! Small files beside the log that are read whole and replaced whole, such as peers' addresses or an epoch.
//!
//! They go through [`Disk`], so the simulator can fail them or cut their power. Each caller has its own format.

use std::io;

use bytes::Bytes;

use crate::{BLOCK_BYTES, Blocks, Disk};

/// More than the longest peer list's addresses or records need.
const MOST_TEXT_BYTES: usize = 24 << 20;

/// The file with its padding. It stops after the block that holds byte number `most_bytes`.
pub fn read(disk: &dyn Disk, name: &str, most_bytes: usize) -> io::Result<Bytes> {
    let file = disk.open(name)?;
    file.read(0, (file.size()? as usize).min(most_bytes).next_multiple_of(BLOCK_BYTES))
}

/// Empty if the file can't be read, so it suits only a file that the node can do without.
pub fn read_text(disk: &dyn Disk, name: &str) -> String {
    try_read_text(disk, name).unwrap_or_default()
}

/// Empty if there is no such file.
pub fn try_read_text(disk: &dyn Disk, name: &str) -> io::Result<String> {
    match read(disk, name, MOST_TEXT_BYTES) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        bytes => Ok(String::from_utf8_lossy(&bytes?).into()),
    }
}

/// Stores `bytes` durably, with zeros up to a whole block. A crash leaves the old file or the new one.
pub fn replace(disk: &dyn Disk, name: &str, bytes: Vec<u8>) -> io::Result<()> {
    replace_by_way_of(disk, name, &format!("{name}.next"), bytes)
}

/// As [`replace`], but empty lines fill the last block.
pub fn replace_text(disk: &dyn Disk, name: &str, mut text: String) -> io::Result<()> {
    text += &"\n".repeat(BLOCK_BYTES - text.len() % BLOCK_BYTES);
    replace(disk, name, text.into())
}

/// As [`replace`], but the file is called `unfinished` until it is durable. A failure may leave that behind.
pub fn replace_by_way_of(
    disk: &dyn Disk,
    name: &str,
    unfinished: &str,
    mut bytes: Vec<u8>,
) -> io::Result<()> {
    bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
    let file = disk.open_or_create(unfinished)?;
    file.truncate(0)?;
    file.write_durably(0, &Blocks::holding(&bytes))?;
    disk.rename(unfinished, name)?;
    disk.sync_folder()
}
