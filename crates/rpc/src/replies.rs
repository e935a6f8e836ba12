//! Reads and checks the RPC's replies. Nothing here does I/O.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::ops::Range;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use hyper::StatusCode;
use keelway_proto::{MOST_EPOCH_SLOTS, MOST_VALIDATORS, SetEpochRequest, Validator};
use keelway_signature::PublicKey;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::Fault::{self, Malformed};
use crate::Response;

const METHOD_NOT_FOUND: i64 = -32601;
const NODE_UNHEALTHY: i64 = -32005;
/// The length of a chain's first warm-up epoch. Each further one is twice as long as the last.
const FIRST_WARM_UP_SLOTS: u64 = 32;

/// The `result` of a call to `method`.
pub fn result<T: DeserializeOwned>(method: &str, response: &Response) -> Result<T, Fault> {
    #[derive(Deserialize)]
    struct Reply<T> {
        result: Option<T>,
        error: Option<Refusal>,
    }
    #[derive(Deserialize)]
    struct Refusal {
        code: i64,
        #[serde(default)]
        data: serde_json::Value,
    }
    match StatusCode::from_u16(response.status).or(Err(Malformed("it has no HTTP status")))? {
        // Firedancer says so of the methods that it lacks.
        StatusCode::NOT_IMPLEMENTED => return Err(Fault::NoMethod),
        status if !status.is_success() => return Err(Fault::Http(status)),
        _ => {}
    }
    let reply: Reply<T> = serde_json::from_slice(&response.body).map_err(|error| {
        Malformed(if error.is_data() { "it has another form" } else { "it is not JSON" })
    })?;
    let Some(Refusal { code, data }) = reply.error else { return reply.result.ok_or(Fault::Null) };
    Err(match code {
        METHOD_NOT_FOUND => Fault::NoMethod,
        // For other methods, this code is a provider's rate limit.
        NODE_UNHEALTHY if method == "getHealth" => {
            Fault::Unhealthy(data["numSlotsBehind"].as_u64())
        }
        code => Fault::Code(code),
    })
}

/// The slot of the clock's `account`, and the end of the second that it shows.
pub fn clock(account: &serde_json::Value) -> Result<(u64, Duration), Fault> {
    let data = &account["value"]["data"];
    let bytes = data[0].as_str().and_then(|it| BASE64_STANDARD.decode(it).ok()).unwrap_or_default();
    // The account is five numbers of 8 bytes. A server may give them parsed, whatever was asked for.
    let field = |place: usize, name| match bytes.as_chunks().0.get(place) {
        Some(number) => i64::from_le_bytes(*number).try_into().ok(),
        None => data["parsed"]["info"][name].as_u64(),
    };
    let seconds = field(4, "unixTimestamp").and_then(|seconds| seconds.checked_add(1));
    field(0, "slot").zip(seconds.map(Duration::from_secs)).ok_or(Malformed("it is no clock"))
}

/// The result of `getEpochInfo`.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct EpochInfo {
    absolute_slot: u64,
    epoch: u64,
    slot_index: u64,
    slots_in_epoch: u64,
}

impl EpochInfo {
    /// The next epoch's first slot, if this one lies where a warm-up's would. The next may then be longer.
    pub fn end_if_warming_up(self) -> Option<u64> {
        let (first, slots) = (self.first_slot(), self.slots_in_epoch);
        let fits = slots.is_power_of_two() && first.checked_add(FIRST_WARM_UP_SLOTS) == Some(slots);
        first.checked_add(slots).filter(|_| fits)
    }

    /// A schedule that holds up to the next epoch's end, and for ever once the warm-up is over.
    /// Until then, it needs the length of the next epoch.
    pub fn schedule(self, next_slots: Option<u64>) -> EpochSchedule {
        let slots = self.slots_in_epoch;
        if let Some(end) = self.end_if_warming_up() {
            let slots_per_epoch = next_slots.unwrap_or(slots.saturating_mul(2));
            return EpochSchedule { slots_per_epoch, first_normal_slot: end };
        }
        let warm_up =
            slots.checked_next_power_of_two().unwrap_or(0).saturating_sub(FIRST_WARM_UP_SLOTS);
        let had_warm_up = self.epoch.checked_mul(slots) != Some(self.first_slot());
        EpochSchedule {
            slots_per_epoch: slots,
            first_normal_slot: if had_warm_up { warm_up } else { 0 },
        }
    }

    fn first_slot(self) -> u64 {
        self.absolute_slot.saturating_sub(self.slot_index)
    }
}

/// The result of `getEpochSchedule`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct EpochSchedule {
    slots_per_epoch: u64,
    first_normal_slot: u64,
}

impl EpochSchedule {
    /// The slots of the epoch that has `slot`. `None` if no node could hold that epoch.
    pub fn epoch_of(self, slot: u64) -> Option<Range<u64>> {
        let (first, slots) = match slot.checked_sub(self.first_normal_slot) {
            Some(since) => (slot - since.checked_rem(self.slots_per_epoch)?, self.slots_per_epoch),
            None => {
                let slots = 1 << slot.checked_add(FIRST_WARM_UP_SLOTS)?.ilog2();
                (slots - FIRST_WARM_UP_SLOTS, slots)
            }
        };
        (slots <= MOST_EPOCH_SLOTS as u64).then_some(first..first.checked_add(slots)?)
    }
}

/// The result of `getClusterNodes`.
#[derive(Deserialize)]
pub struct ClusterNodes(Vec<ClusterNode>);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct ClusterNode {
    pubkey: PublicKey,
    shred_version: Option<u16>,
    gossip: Option<String>,
    serve_repair: Option<String>,
}

/// Where a node of Solana's gossip says that it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeAddresses {
    /// Its identity.
    pub key: PublicKey,
    /// Its chain's version.
    pub shred_version: u16,
    /// Where it takes gossip.
    pub gossip: SocketAddrV4,
    /// Where it takes repair requests, if it does.
    pub serve_repair: Option<SocketAddrV4>,
}

impl ClusterNodes {
    /// Those that have a shred version and an IPv4 address for gossip.
    pub fn addresses(self) -> Vec<NodeAddresses> {
        let addresses = |node: ClusterNode| {
            Some(NodeAddresses {
                key: node.pubkey,
                shred_version: node.shred_version?,
                gossip: node.gossip?.parse().ok()?,
                serve_repair: node.serve_repair.and_then(|it| it.parse().ok()),
            })
        };
        self.0.into_iter().filter_map(addresses).collect()
    }

    /// The shred version of the node that answered, or else that of most nodes. Behind a load balancer,
    /// the list may lack `answerer`.
    pub fn chain_version(&self, answerer: Option<PublicKey>) -> Result<u16, Fault> {
        let stated = |node: &ClusterNode| node.shred_version.filter(|&version| version != 0);
        let own = self.0.iter().find(|node| Some(node.pubkey) == answerer).and_then(stated);
        let mut versions = Vec::from_iter(self.0.iter().filter_map(stated));
        versions.sort_unstable();
        let most = versions.chunk_by(u16::eq).find(|same| 2 * same.len() > versions.len());
        own.or(most.map(|same| same[0])).ok_or(Malformed("no shred version has a majority"))
    }
}

/// The result of `getLeaderSchedule`: each leader's slots, counted from the epoch's first.
#[derive(Deserialize)]
pub struct LeaderSchedule(BTreeMap<PublicKey, Vec<u32>>);

impl LeaderSchedule {
    /// How many slots it has.
    pub fn slots(&self) -> u64 {
        self.0.values().map(|offsets| offsets.len() as u64).sum()
    }

    /// The epoch of these slots. Each leader's count of slots stands for its stake, since the chain draws
    /// leaders by stake.
    pub fn into_epoch(self, slots: &Range<u64>) -> Result<SetEpochRequest, Fault> {
        const UNSET: u32 = u32::MAX;
        let misfit = Malformed("it does not give each of the epoch's slots one leader");
        if self.slots() != slots.end - slots.start {
            return Err(misfit);
        }
        let (mut leaders, mut validators) = (vec![UNSET; self.slots() as usize], Vec::new());
        for (identity, offsets) in self.0 {
            for &offset in &offsets {
                let Some(leader @ &mut UNSET) = leaders.get_mut(offset as usize) else {
                    return Err(misfit);
                };
                *leader = validators.len() as u32;
            }
            let (identity, stake) = (identity.0.to_vec().into(), offsets.len() as u64);
            validators.push(Validator { identity, stake });
        }
        Ok(SetEpochRequest { first_slot: slots.start, validators, leaders, ..Default::default() })
    }
}

/// The result of `getVatActiveSetRankMap`: the stakes that the chain has fixed for one epoch.
#[derive(Deserialize)]
pub struct RankMap {
    value: Option<Ranks>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Ranks {
    total_stake: u64,
    validators: Vec<Rank>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Rank {
    node_pubkey: PublicKey,
    stake: u64,
}

impl RankMap {
    /// Pairs of identity and stake.
    pub fn into_stakes(self) -> Result<Vec<([u8; 32], u64)>, Fault> {
        let Ranks { total_stake, validators } = self.value.ok_or(Fault::Null)?;
        let sum: u128 = validators.iter().map(|rank| u128::from(rank.stake)).sum();
        if sum != total_stake.into() || sum == 0 {
            return Err(Malformed("its stakes don't add up"));
        }
        if validators.len() > MOST_VALIDATORS {
            return Err(Malformed("it has too many validators"));
        }
        Ok(validators.iter().map(|rank| (rank.node_pubkey.0, rank.stake)).collect())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn parse<T: DeserializeOwned>(value: Value) -> T {
        let body = json!({ "result": value }).to_string().into();
        result("", &Response { status: 200, retry_after: None, body }).unwrap()
    }

    fn key(byte: u8) -> String {
        PublicKey([byte; 32]).to_string()
    }

    #[test]
    fn a_clock_gives_the_end_of_its_second_and_nothing_else_passes_for_one() {
        let account = |info| json!({ "value": { "data": { "parsed": { "info": info } } } });
        let shown = account(json!({ "slot": 7, "epoch": 0, "unixTimestamp": 100 }));
        assert_eq!(clock(&shown), Ok((7, Duration::from_secs(101))));
        let bytes = BASE64_STANDARD.encode([7, 1, 2, 3, 100].map(u64::to_le_bytes).as_flattened());
        assert_eq!(clock(&json!({ "value": { "data": [bytes, "base64"] } })), clock(&shown));
        let times = [json!(-1), json!(u64::MAX), json!("100")];
        let bad = times.map(|time| account(json!({ "slot": 7, "unixTimestamp": time })));
        for account in bad.into_iter().chain([json!({ "value": null }), json!([])]) {
            assert_eq!(clock(&account), Err(Malformed("it is no clock")));
        }
    }

    #[test]
    fn epochs_double_during_the_warm_up_and_then_keep_their_length() {
        let schedule = |slots_per_epoch, first_normal_slot| EpochSchedule {
            slots_per_epoch,
            first_normal_slot,
        };
        let mut first = 0;
        for slots in (0..14).map(|epoch| 32 << epoch).chain([432_000; 3]) {
            for slot in [first, first + slots - 1] {
                assert_eq!(schedule(432_000, 524_256).epoch_of(slot), Some(first..first + slots));
            }
            first += slots;
        }
        assert_eq!(schedule(432_000, 0).epoch_of(432_001), Some(432_000..864_000));
        for (slots, first_normal) in [(0, 0), (1 << 40, 0), (32, 0), (32, u64::MAX)] {
            assert_eq!(schedule(slots, first_normal).epoch_of(u64::MAX - 1), None);
        }
    }

    #[test]
    fn one_epochs_info_gives_the_bounds_of_all_up_to_the_next() {
        for (slots_per_epoch, first_normal_slot) in
            [(432_000, 524_256), (432_000, 0), (8192, 8160), (8192, 0), (32, 0), (100, 96)]
        {
            let real = EpochSchedule { slots_per_epoch, first_normal_slot };
            let next = |it: &Range<u64>| real.epoch_of(it.end);
            let all = Vec::from_iter(std::iter::successors(real.epoch_of(0), next).take(20));
            for (epoch, pair) in all.windows(2).enumerate() {
                let [slots, next_slots] = [0, 1].map(|it| pair[it].end - pair[it].start);
                let info: EpochInfo = parse(json!({
                    "absoluteSlot": pair[0].start + 5, "epoch": epoch, "slotIndex": 5, "slotsInEpoch": slots,
                }));
                let made = info.schedule(info.end_if_warming_up().map(|_| next_slots));
                for bounds in &all[..epoch + 2] {
                    assert_eq!(made.epoch_of(bounds.start).as_ref(), Some(bounds), "{real:?}");
                }
            }
        }
    }

    #[test]
    fn a_schedule_must_give_each_slot_exactly_one_leader() {
        let leaders = |first: &[u32], second: &[u32]| {
            let schedule: LeaderSchedule = parse(json!({ key(1): first, key(2): second }));
            schedule.into_epoch(&(64..67)).ok().map(|epoch| epoch.leaders)
        };
        assert_eq!(leaders(&[2, 0], &[1]), Some(vec![0, 1, 0]));
        for second in [&[][..], &[0], &[3], &[1, 3]] {
            assert_eq!(leaders(&[2, 0], second), None);
        }
    }

    #[test]
    fn the_chain_version_is_the_answerers_or_else_the_majoritys() {
        let version = |versions: &[u16], answerer| {
            let node = |(version, byte)| json!({ "pubkey": key(byte), "shredVersion": version });
            let nodes: ClusterNodes = parse(versions.iter().zip(0..).map(node).collect());
            nodes.chain_version(Some(PublicKey([answerer; 32]))).ok()
        };
        assert_eq!([version(&[5, 7, 7], 0), version(&[0, 0, 5, 7, 7], 9)], [Some(5), Some(7)]);
        assert_eq!([version(&[5, 7], 9), version(&[0], 0)], [None, None]);
    }
}
