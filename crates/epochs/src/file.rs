//! An epoch's file: a checksum, a length, that many bytes of protobuf, and zeros up to a whole block.

use std::collections::BTreeMap;
use std::io;

use keelway_log::{Disk, state_file};
use keelway_proto::SetEpochRequest;
use prost::Message;
use twox_hash::XxHash3_64;

use crate::{Votes, digest, leaders_of};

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
    pub votes: Option<Votes>,
    /// 0.7.0 could try other leaders in `request`, and kept the winning ones here meanwhile.
    #[prost(message, optional, tag = 7)]
    pub displaced: Option<SetEpochRequest>,
    /// As `inherited_slot_ms`, for the number of seats.
    #[prost(btree_map = "uint64, uint64", tag = 8)]
    pub inherited_proposers: BTreeMap<u64, u64>,
}

pub fn write(disk: &dyn Disk, name: &str, content: &Content) -> io::Result<()> {
    let body = content.encode_to_vec();
    let head = [XxHash3_64::oneshot(&body), body.len() as u64].map(u64::to_le_bytes);
    state_file::replace_by_way_of(disk, name, UNFINISHED, [head.as_flattened(), &body].concat())
        .inspect_err(|_| _ = disk.remove(UNFINISHED))
}

pub fn read(disk: &dyn Disk, name: &str) -> io::Result<Content> {
    let bytes = state_file::read(disk, name, MOST_BYTES)?;
    let sound_body = || {
        let (checksum, rest) = bytes.split_first_chunk()?;
        let (length, rest) = rest.split_first_chunk()?;
        let body = rest.get(..u64::from_le_bytes(*length) as usize)?;
        (XxHash3_64::oneshot(body) == u64::from_le_bytes(*checksum)).then_some(body)
    };
    let body = sound_body().ok_or_else(|| io::Error::other("its checksum is wrong"))?;
    let mut content = Content::decode(body)?;
    if let Some(displaced) = content.displaced.take() {
        content.votes.iter_mut().for_each(|it| it.in_force = digest(leaders_of(&displaced)));
        content.request = displaced;
    }
    Ok(content)
}

#[cfg(test)]
mod tests {
    use keelway_log::SimDisk;
    use keelway_types::SlotTiming;

    use super::*;
    use crate::{Epochs, Source, Standing};

    #[test]
    fn a_stored_trial_opens_as_its_displaced_leaders_and_its_copy_goes() {
        let led_by = |key| SetEpochRequest::new(0, [[key; 32]; 4], [([key; 32], 50)]);
        let (named, [best, tried]) = (["a", "b"].map(String::from), [1, 2].map(led_by));
        let mut votes = Votes::of("a", digest(leaders_of(&best)));
        votes.cast(&named, "b", digest(leaders_of(&tried)));
        votes.in_force = digest(leaders_of(&tried));
        let content = Content {
            rpc_genesis: Some([5; 32].into()),
            request: tried,
            votes: Some(votes),
            displaced: Some(best.clone()),
            ..Content::default()
        };
        let disk = SimDisk::new(1);
        ["0.rpc", "0.rpc.trial"].iter().for_each(|name| write(&disk, name, &content).unwrap());

        let epochs = Epochs::load(&disk, 0);
        let epoch = epochs.at(0).unwrap();
        assert_eq!((epoch.leaders.leader(3).unwrap().0, epoch.total_stake), ([1; 32], 50));
        assert_eq!(epoch.verify(&disk).unwrap(), best);
        let standing = |rpc| epoch.votes.as_ref().unwrap().standing(&named, rpc);
        assert_eq!(["a", "b"].map(standing), [Standing::InForce, Standing::Outranked]);

        let next = epochs.plan(Source::Host, led_by(3), Default::default(), &SlotTiming::default());
        next.unwrap().unwrap().store(&disk).unwrap();
        assert!(disk.size_of("0.rpc.trial").is_err() && disk.size_of("0.rpc").is_ok());
    }
}
