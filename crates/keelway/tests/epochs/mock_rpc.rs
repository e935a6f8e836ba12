//! A Solana RPC on loopback. Its chain warms up in epochs of 32, 64 and 128 slots, and then has 256 in each.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, UNIX_EPOCH};

use keelway_fragment::{Keypair, PublicKey};
use rustls::{ServerConfig, ServerConnection, StreamOwned};
use serde_json::{Value, json};

use crate::rig::{CHAIN, key};

pub const SECRET: &str = "hunter2";
pub const TOTAL_STAKE: u64 = 6_000_000;
/// As in Agave, which calls itself healthy up to so many slots behind, and keeps so many epochs' leaders.
const HEALTHY_LAG_SLOTS: u128 = 128;
const EPOCHS_KEPT: u64 = 10;
/// Agave serves these only with `--full-rpc-api`.
const FULL_API: [&str; 4] =
    ["getEpochSchedule", "getClusterNodes", "getAccountInfo", "getVatActiveSetRankMap"];

/// Three leaders take turns of four slots.
pub fn leader_of(slot: u64) -> Keypair {
    key(1 + slot / 4 % 3)
}

fn epoch_of(slot: u64) -> Range<u64> {
    match slot {
        0..32 => 0..32,
        32..96 => 32..96,
        96..224 => 96..224,
        _ => slot - (slot - 224) % 256..(slot - (slot - 224) % 256).saturating_add(256),
    }
}

#[derive(Clone)]
pub enum Fault {
    HangUp,
    Silence,
    Reply(u16, String),
}

pub struct State {
    pub slot: u64,
    pub finalized: Option<u64>,
    /// The answer to one `getSlot`.
    pub stray_slot: Option<u64>,
    /// How long ago the chain made that slot. Without it, the clock can't be read.
    pub lag: Option<Duration>,
    /// Whether it knows of that lag. One that is cut off from its cluster does not.
    pub knows_lag: bool,
    pub has_full_api: bool,
    /// How long the replies of a method take, and how many slots the chain makes meanwhile.
    pub delay: Option<(&'static str, Duration, u64)>,
    pub calls: BTreeMap<String, usize>,
    pub version: u16,
    pub genesis: u8,
    pub has_exact_stakes: bool,
    /// Each slot gets the leader of the slot so many after it.
    pub schedule_error: u64,
    /// This leader's slots are given to a wrong key.
    pub misnames: Option<PublicKey>,
    /// For each method whose name starts like this.
    pub fault: Option<(&'static str, Fault)>,
    pub polls: usize,
    /// Further entries of `getClusterNodes`.
    pub more_nodes: Vec<Value>,
}

pub struct MockRpc {
    pub address: SocketAddr,
    state: Arc<Mutex<State>>,
}

impl MockRpc {
    pub fn at(slot: u64) -> Self {
        Self::start(slot, None)
    }

    pub fn start(slot: u64, tls: Option<Arc<ServerConfig>>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let state = State {
            slot,
            finalized: None,
            stray_slot: None,
            lag: None,
            knows_lag: false,
            has_full_api: true,
            delay: None,
            calls: BTreeMap::new(),
            version: CHAIN,
            genesis: 1,
            has_exact_stakes: true,
            schedule_error: 0,
            misnames: None,
            fault: None,
            polls: 0,
            more_nodes: Vec::new(),
        };
        let mock = Self { address: listener.local_addr().unwrap(), state: Arc::new(state.into()) };
        let state = mock.state.clone();
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let (state, tls) = (state.clone(), tls.clone());
                std::thread::spawn(move || {
                    match tls.map(|tls| ServerConnection::new(tls).unwrap()) {
                        Some(tls) => serve(StreamOwned::new(tls, stream), &state),
                        None => serve(stream, &state),
                    }
                });
            }
        });
        mock
    }

    pub fn flag(&self) -> String {
        format!("--rpc=http://me:{SECRET}@{}/{SECRET}?key={SECRET}", self.address)
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}

fn serve(stream: impl Read + Write, state: &Mutex<State>) -> io::Result<()> {
    let mut stream = BufReader::new(stream);
    loop {
        let lines = stream.by_ref().lines().map_while(Result::ok);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let length = head.iter().find_map(|line| line.strip_prefix("content-length: "));
        let mut request = vec![0; length.ok_or(io::ErrorKind::UnexpectedEof)?.parse().unwrap()];
        stream.read_exact(&mut request)?;
        assert_eq!(head[0], format!("POST /{SECRET}?key={SECRET} HTTP/1.1"));
        assert!(head.contains(&"content-type: application/json".into()));
        let request = serde_json::from_slice(&request)?;
        let answer = state.lock().unwrap().answer(&request);
        let delay = state.lock().unwrap().delay;
        if let Some((_, time, slots)) = delay.filter(|it| request["method"] == it.0) {
            std::thread::sleep(time);
            state.lock().unwrap().slot += slots;
        }
        let (status, body) = match answer {
            Ok(reply) => (200, reply.to_string()),
            Err(Fault::Reply(status, body)) => (status, body),
            Err(Fault::HangUp) => return Ok(()),
            Err(Fault::Silence) => continue,
        };
        let reply =
            format!("HTTP/1.1 {status} {SECRET}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
        stream.get_mut().write_all(reply.as_bytes())?;
    }
}

impl State {
    fn answer(&mut self, request: &Value) -> Result<Value, Fault> {
        let (method, first) = (request["method"].as_str().unwrap(), &request["params"][0]);
        if let Some((_, fault)) = self.fault.as_ref().filter(|(name, _)| method.starts_with(name)) {
            return Err(fault.clone());
        }
        *self.calls.entry(method.into()).or_default() += 1;
        let error =
            |code: i64, message| Ok(json!({ "error": { "code": code, "message": message } }));
        let next = epoch_of(self.slot).end;
        let kept = next.saturating_sub((EPOCHS_KEPT - 1) * 256)..=next;
        let known_epoch = first.as_u64().map(epoch_of).filter(|it| kept.contains(&it.start));
        let slots_behind = self.lag.filter(|_| self.knows_lag).map_or(0, |it| it.as_millis() / 200);
        let result = match method {
            _ if FULL_API.contains(&method) && !self.has_full_api => {
                return error(-32601, "Method not found");
            }
            "getHealth" if slots_behind > HEALTHY_LAG_SLOTS => {
                return error(-32005, "Node is behind");
            }
            "getHealth" => json!("ok"),
            "getGenesisHash" => json!(PublicKey([self.genesis; 32])),
            "getIdentity" => json!({ "identity": key(9).public() }),
            "getClusterNodes" => [
                json!({ "pubkey": key(8).public(), "shredVersion": 1, "tvu": null }),
                json!({ "pubkey": key(9).public(), "shredVersion": self.version }),
            ]
            .into_iter()
            .chain(self.more_nodes.clone())
            .collect(),
            "getEpochSchedule" => json!({
                "slotsPerEpoch": 256, "leaderScheduleSlotOffset": 256, "warmup": true,
                "firstNormalEpoch": 3, "firstNormalSlot": 224,
            }),
            "getEpochInfo" => {
                let Range { start, end } = epoch_of(self.slot);
                let epoch =
                    if start < 224 { u64::from((start / 32 + 1).ilog2()) } else { 3 + start / 256 };
                json!({
                    "absoluteSlot": self.slot, "epoch": epoch,
                    "slotIndex": self.slot - start, "slotsInEpoch": end - start,
                })
            }
            "getSlot" if first["commitment"] == "finalized" => json!(self.finalized),
            "getSlot" => {
                assert_eq!(first["commitment"], "processed");
                self.polls += 1;
                json!(self.stray_slot.take().unwrap_or(self.slot))
            }
            "getAccountInfo" => json!(self.lag.map(|lag| {
                let made = (UNIX_EPOCH.elapsed().unwrap() - lag).as_secs();
                let info = json!({ "slot": self.slot, "unixTimestamp": made });
                json!({ "value": { "data": { "parsed": { "type": "clock", "info": info } } } })
            })),
            "getLeaderSchedule" => json!(known_epoch.map(|slots| {
                let mut offsets = BTreeMap::<_, Vec<_>>::new();
                for (offset, slot) in slots.enumerate() {
                    let leader = leader_of(slot + self.schedule_error).public();
                    offsets
                        .entry(if self.misnames == Some(leader) { key(6).public() } else { leader })
                        .or_default()
                        .push(offset);
                }
                offsets
            })),
            "getVatActiveSetRankMap" if self.has_exact_stakes => {
                let rank = |it| json!({ "rank": 3 - it, "nodePubkey": key(it).public(), "stake": it * 1_000_000 });
                let ranks =
                    json!({ "totalStake": TOTAL_STAKE, "validators": ([3, 2, 1].map(rank)) });
                json!({ "context": { "slot": self.slot }, "value": known_epoch.map(|_| ranks) })
            }
            _ => return error(-32601, "Method not found"),
        };
        Ok(json!({ "jsonrpc": "2.0", "result": result, "id": request["id"] }))
    }
}
