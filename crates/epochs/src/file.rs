//! An epoch's file: a checksum, a length, that many bytes of protobuf, and zeros up to a whole block.

use std::collections::BTreeMap;
use std::io;

use keelway_log::{BLOCK_BYTES, Blocks, Disk};
use keelway_proto::SetEpochRequest;
use prost::Message;
use twox_hash::XxHash3_64;

use crate::{Words, leaders_of};

/// Its name until it is whole and durable.
const UNFINISHED: &str = "unfinished";
/// More than the largest valid epoch takes, with displaced leaders.
const MOST_BYTES: usize = 12 << 20;

#[derive(Message)]
pub struct Content {
    #[prost(uint32, tag = 1)]
    pub chain_version: u32,
    /// Set if an RPC gave the epoch.
    #[prost(bytes = "vec", optional, tag = 2)]
    pub rpc_genesis: Option<Vec<u8>>,
    #[prost(message, required, tag = 3)]
    pub request: SetEpochRequest,
    /// The changes of slot length that deleted epochs made, by slot. The clock's tip rests on all of them.
    #[prost(btree_map = "uint64, uint64", tag = 4)]
    pub inherited_slot_ms: BTreeMap<u64, u64>,
    #[prost(bool, tag = 5)]
    pub is_from_upstream: bool,
    #[prost(message, optional, tag = 6)]
    pub words: Option<Words>,
    #[prost(message, optional, tag = 7)]
    pub displaced: Option<SetEpochRequest>,
}

/// 6c29d806 writes an epoch's file anew without its words and displaced leaders. So during a trial, the file has
/// a copy under a name that older releases leave alone.
fn trial_copy(name: &str) -> String {
    format!("{name}.trial")
}

pub fn write(disk: &dyn Disk, name: &str, content: &Content) -> io::Result<()> {
    if content.displaced.is_some() {
        write_one(disk, &trial_copy(name), content)?;
    }
    write_one(disk, name, content)?;
    if content.words.is_some() && content.displaced.is_none() {
        _ = disk.remove(&trial_copy(name)).and_then(|()| disk.sync_folder());
    }
    Ok(())
}

pub fn read(disk: &dyn Disk, name: &str) -> io::Result<Content> {
    let mut content = read_one(disk, name)?;
    if content.rpc_genesis.is_some()
        && content.words.is_none()
        && let Ok(copy) = read_one(disk, &trial_copy(name))
        && (copy.chain_version, &copy.rpc_genesis) == (content.chain_version, &content.rpc_genesis)
        && leaders_of(&copy.request).eq(leaders_of(&content.request))
    {
        (content.words, content.displaced) = (copy.words, copy.displaced);
    }
    Ok(content)
}

pub fn remove(disk: &dyn Disk, name: &str) -> io::Result<()> {
    _ = disk.remove(&trial_copy(name));
    disk.remove(name)
}

fn write_one(disk: &dyn Disk, name: &str, content: &Content) -> io::Result<()> {
    let body = content.encode_to_vec();
    let head = [XxHash3_64::oneshot(&body), body.len() as u64].map(u64::to_le_bytes);
    let mut bytes = [head.as_flattened(), &body].concat();
    bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
    let file = disk.open_or_create(UNFINISHED)?;
    file.truncate(0)
        .and_then(|()| file.write_durably(0, &Blocks::holding(&bytes)))
        .and_then(|()| disk.rename(UNFINISHED, name))
        .inspect_err(|_| _ = disk.remove(UNFINISHED))?;
    disk.sync_folder()
}

fn read_one(disk: &dyn Disk, name: &str) -> io::Result<Content> {
    let file = disk.open(name)?;
    let size = (file.size()? as usize).min(MOST_BYTES);
    let bytes = file.read(0, size.next_multiple_of(BLOCK_BYTES))?;
    let sound_body = || {
        let (checksum, rest) = bytes.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let body = rest.get(..u64::from_le_bytes(*length) as usize)?;
        (XxHash3_64::oneshot(body) == u64::from_le_bytes(*checksum)).then_some(body)
    };
    Ok(Content::decode(sound_body().ok_or_else(|| io::Error::other("its checksum is wrong"))?)?)
}
