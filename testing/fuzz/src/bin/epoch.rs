//! What a host or an RPC says of an epoch, from its bytes to its file and back.
#![no_main]

use keelway_epochs::{Epochs, Source};
use keelway_fragment::PublicKey;
use keelway_log::SimDisk;
use keelway_proto::SetEpochRequest;
use keelway_rpc::replies::{self, ClusterNodes, EpochSchedule, LeaderSchedule, RankMap, clock};
use keelway_rpc::{Response, RpcUrl};
use keelway_types::SlotTiming;
use prost::Message;

#[derive(Debug, arbitrary::Arbitrary)]
enum Input<'a> {
    Bytes(&'a [u8]),
    Url(&'a str),
    Bounds { slots: u64, first_normal: u64, slot: u64 },
    Leaders { first_slot: u64, offsets: Vec<(u8, Vec<u8>)> },
}

fn answer(body: &[u8]) -> Response {
    Response { status: 200, retry_after: None, body: body.into() }
}

fn store(epoch: SetEpochRequest) {
    let disk = SimDisk::new(0);
    let plan = || {
        Epochs::load(&disk, 7).plan(
            Source::Host,
            epoch.clone(),
            Default::default(),
            &SlotTiming::default(),
        )
    };
    if let Ok(addition) = plan() {
        addition.unwrap().store(&disk).unwrap();
        assert_eq!(
            Epochs::load(&disk, 7).at(epoch.first_slot).unwrap().read(&disk).unwrap(),
            epoch
        );
        assert!(matches!(plan(), Ok(None)));
    }
}

libfuzzer_sys::fuzz_target!(|input: Input| match input {
    Input::Bytes(bytes) => {
        let response = answer(bytes);
        _ = replies::result("getHealth", &response)
            .and_then(|nodes: ClusterNodes| nodes.chain_version(None));
        _ = replies::result("getHealth", &response).and_then(RankMap::into_stakes);
        _ = replies::result("getHealth", &response).and_then(|account| clock(&account));
        _ = replies::result("getHealth", &response)
            .and_then(|it: LeaderSchedule| it.into_epoch(&(0..2)))
            .map(store);
        _ = SetEpochRequest::decode(bytes).map(store);
    }
    Input::Url(text) => {
        let Ok(url) = text.parse::<RpcUrl>();
        assert!(!url.to_string().replacen("://", "", 1).contains(['/', '?', '@', '#']));
    }
    Input::Bounds { slots, first_normal, slot } => {
        let reply =
            format!(r#"{{"result":{{"slotsPerEpoch":{slots},"firstNormalSlot":{first_normal}}}}}"#);
        let schedule: EpochSchedule = replies::result("", &answer(reply.as_bytes())).unwrap();
        assert!(schedule.epoch_of(slot).is_none_or(|epoch| epoch.contains(&slot)));
    }
    Input::Leaders { first_slot, offsets } => {
        let count = offsets.iter().map(|(_, slots)| slots.len() as u64).sum();
        let entries =
            offsets.iter().map(|(key, slots)| format!(r#""{}":{slots:?}"#, PublicKey([*key; 32])));
        let reply = format!(r#"{{"result":{{{}}}}}"#, Vec::from_iter(entries).join(","));
        let schedule: LeaderSchedule = replies::result("", &answer(reply.as_bytes())).unwrap();
        _ = schedule.into_epoch(&(first_slot..first_slot.saturating_add(count))).map(store);
    }
});
