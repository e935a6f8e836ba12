//! Compiles the protocol with protox, so that building needs no protoc.

use std::{env, error::Error, fs, path::PathBuf};

use prost::Message;

const PROTO: &str = "keelway/v1/keelway.proto";
const ENTRIES_PROTO: &str = "shredstream/entries.proto";

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo::rerun-if-changed={PROTO}");
    let descriptors = protox::compile([PROTO], ["."])?;
    let out_dir = PathBuf::from(env::var("OUT_DIR")?);
    fs::write(out_dir.join("descriptors.bin"), descriptors.encode_to_vec())?;

    let mut builder =
        tonic_prost_build::configure().build_transport(false).bytes(".").btree_map(".");
    println!("cargo::rerun-if-changed={ENTRIES_PROTO}");
    builder.clone().compile_fds(protox::compile([ENTRIES_PROTO], ["."])?)?;
    for message in [
        "NodeStatus",
        "Window",
        "SourceStatus",
        "SlotStatus",
        "ScheduleStatus",
        "EpochStatus",
        "RpcStatus",
        "GossipStatus",
        "MissedSlots",
        "FloodStatus",
        "FilterStatus",
        "LogStatus",
        "PeerStatus",
        "MemberStatus",
        "DelegationStatus",
        "ObserverStatus",
        "ObservingStatus",
        "UpstreamStatus",
        "RelayStatus",
        "ConsumerStatus",
        "Latency",
        "ChainStatus",
        "OwnSlots",
        "RestartGap",
        "LeaderReport",
        "PeerReport",
    ] {
        builder = builder
            .message_attribute(format!(".keelway.v1.{message}"), "#[derive(serde::Serialize)]");
    }
    Ok(builder.compile_fds(descriptors)?)
}
