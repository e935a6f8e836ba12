//! Solana's JSON-RPC, as far as a node uses it, over HTTP.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::time::Duration;

use keelway_testnet::CHAIN_VERSION;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use crate::host::POLL;
use crate::leaders::{self, STAKE};
use crate::os;
use crate::scenario::address;
use crate::world::{scenario, world};

const CALLS_PER_S: usize = 5;
const FINALITY_SLOTS: u64 = 32;
/// Agave calls itself unhealthy from this lag on.
const UNHEALTHY_SLOTS: u64 = 128;

#[derive(Default)]
pub struct RpcState {
    pub lag_slots: u64,
    pub failures: u32,
    pub hangs: u32,
    /// When each caller was answered within the last second.
    calls: BTreeMap<IpAddr, Vec<Duration>>,
}

impl RpcState {
    fn admits(&mut self, caller: IpAddr) -> bool {
        let calls = self.calls.entry(caller).or_default();
        calls.retain(|&time| time + Duration::from_secs(1) > os::now());
        let has_room = !scenario().rpcs_throttle || calls.len() < CALLS_PER_S;
        calls.extend(has_room.then(os::now));
        has_room
    }
}

pub async fn serve(machine: usize) -> io::Result<()> {
    let listener = TcpListener::bind(address(machine)).await?;
    loop {
        let (stream, caller) = listener.accept().await?;
        tokio::spawn(attend(BufReader::new(stream), caller.ip(), machine));
    }
}

async fn attend(
    mut stream: BufReader<TcpStream>,
    caller: IpAddr,
    machine: usize,
) -> io::Result<()> {
    loop {
        let (mut line, mut body) = (String::new(), Vec::new());
        while stream.read_line(&mut line).await? > "\r\n".len() {
            if let Some(length) = std::mem::take(&mut line).strip_prefix("content-length:") {
                body.resize(length.trim().parse().map_err(io::Error::other)?, 0);
            }
        }
        stream.read_exact(&mut body).await?;
        let call: Value = serde_json::from_slice(&body)?;
        while world().rpcs[&machine].hangs > 0 {
            tokio::time::sleep(POLL).await;
        }
        let verdict = match world().rpcs.get_mut(&machine).expect("it is an RPC") {
            rpc if rpc.failures > 0 => Err("503 Service Unavailable"),
            rpc => rpc
                .admits(caller)
                .then_some(rpc.lag_slots)
                .ok_or("429 Too Many Requests\r\nretry-after: 1"),
        };
        let body = verdict.map_or(String::new(), |lag| match result(&call, lag) {
            Ok(result) => {
                json!({ "jsonrpc": "2.0", "id": call["id"], "result": result }).to_string()
            }
            Err(code) => {
                json!({ "jsonrpc": "2.0", "id": call["id"], "error": { "code": code } }).to_string()
            }
        });
        let (status, length) = (verdict.err().unwrap_or("200 OK"), body.len());
        let reply = format!("HTTP/1.1 {status}\r\ncontent-length: {length}\r\n\r\n{body}");
        stream.write_all(reply.as_bytes()).await?;
    }
}

/// The result of a call, or the code of its error.
fn result(call: &Value, lag_slots: u64) -> Result<Value, i64> {
    let (scenario, key) = (scenario(), |it| scenario().seed.identity(it).public().to_string());
    let (slot, length) = (scenario.tip() - lag_slots, scenario.epoch_slots);
    let asked = scenario.epoch_of(call["params"][0].as_u64().unwrap_or(slot));
    let is_known = asked.start <= scenario.epoch_of(slot).end;
    Ok(match call["method"].as_str().unwrap_or_default() {
        "getIdentity" => json!({ "identity": key(0) }),
        "getGenesisHash" => json!(key(usize::MAX)),
        "getClusterNodes" => json!([{ "pubkey": key(0), "shredVersion": CHAIN_VERSION }]),
        "getEpochSchedule" => json!({ "slotsPerEpoch": length, "firstNormalSlot": 0 }),
        "getEpochInfo" => json!({
            "absoluteSlot": slot, "epoch": slot / length, "slotIndex": slot % length, "slotsInEpoch": length,
        }),
        "getHealth" if lag_slots >= UNHEALTHY_SLOTS => return Err(-32005),
        "getHealth" => json!("ok"),
        "getSlot" if call["params"][0]["commitment"] == "finalized" => json!(slot - FINALITY_SLOTS),
        "getSlot" => json!(slot),
        "getAccountInfo" => {
            let time = scenario.genesis_unix() + scenario.slot_time * slot as u32;
            let info = json!({ "slot": slot, "unixTimestamp": time.as_secs() });
            json!({ "value": { "data": { "parsed": { "info": info } } } })
        }
        "getLeaderSchedule" | "getVatActiveSetRankMap" if !is_known => Value::Null,
        "getLeaderSchedule" => {
            let mut offsets = BTreeMap::<_, Vec<_>>::new();
            for (offset, leader) in leaders::epoch(asked).leaders.into_iter().enumerate() {
                offsets.entry(leader as usize).or_default().push(offset);
            }
            Value::from_iter(offsets.into_iter().map(|(leader, offsets)| (key(leader), offsets)))
        }
        "getVatActiveSetRankMap" => {
            let rank = |member| json!({ "nodePubkey": key(member), "stake": STAKE });
            let ranks = Vec::from_iter((0..scenario.members).map(rank));
            json!({ "value": { "totalStake": STAKE * ranks.len() as u64, "validators": ranks } })
        }
        _ => return Err(-32601),
    })
}
