//! Whether this machine can do the relay duty that the peer list gives it.

use std::fs;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use keelway_node::{Settings, settings::TipSource};
use keelway_peers::PeerList;
use keelway_peers::duty::WIRE_BYTES;
use keelway_relay::Routes;
use keelway_signature::Keypair;

use crate::commands::findings::{self, Finding};

/// What one core sends in GSO batches that the network card cuts.
const BITS_PER_CORE_SECOND: u64 = 2_000_000 * WIRE_BYTES * 8;

/// `None` without a usable list and identity, which other checks report.
pub fn check(settings: &Settings) -> Option<Finding> {
    let list = Arc::new(PeerList::from_file(settings.peers.as_deref()?).ok()?);
    let key = Keypair::read(settings.identity.as_deref()?).ok()?.public();
    let identity = super::delegation::identity_of(key, settings);
    list.index_of(&identity)?;
    let slot = match settings.tip {
        TipSource::Host => u64::MAX,
        _ if !settings.rpc.is_empty() => u64::MAX,
        _ => settings.slot_at(SystemTime::now().duration_since(UNIX_EPOCH).ok()?),
    };
    let routes =
        Routes::new(Some((list, identity)), Vec::new()).with_timing(settings.slot_timing());
    let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u64);
    Some(judge(routes.duty_bits_per_s(slot), routes.upload().bits_per_s(), fastest_link(), cores))
}

/// In bits a second. Virtual devices state no speed, or a made-up one.
fn fastest_link() -> Option<u64> {
    let devices = fs::read_dir("/sys/class/net").ok()?.flatten().map(|entry| entry.path());
    let real = devices.filter(|path| path.join("device").exists() || path.join("bonding").exists());
    let mbit =
        real.filter_map(|path| fs::read_to_string(path.join("speed")).ok()?.trim().parse().ok());
    mbit.max().map(|mbit: u64| mbit * 1_000_000)
}

fn judge(duty: u64, upload: u64, link: Option<u64>, cores: u64) -> Finding {
    let need = format!("relaying a full load takes {}", findings::gbit(duty));
    let lower = "have every node's peer list give this one a lower upload=";
    if let Some(link) = link.filter(|&link| link < duty) {
        let detail = format!("{need}, but the fastest link carries {}", findings::gbit(link));
        return Finding::warn("duty", detail, lower);
    }
    // Taking the load itself needs a core.
    let cores_needed = duty.div_ceil(BITS_PER_CORE_SECOND) + 1;
    if cores < cores_needed {
        let detail = format!("{need} and {cores_needed} cores, but there are {cores}");
        return Finding::warn("duty", detail, format!("add cores, or {lower}"));
    }
    findings::duty_over_upload(duty, upload)
        .unwrap_or_else(|| Finding::ok("duty", format!("{need} of {}", findings::gbit(upload))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_shortage_is_named() {
        const GBIT: u64 = 1_000_000_000;
        let said =
            |duty, upload, link, cores| judge(duty * GBIT, upload * GBIT, link, cores).to_string();
        assert!(said(8, 10, None, 2).contains("takes 8.0 Gbit/s of 10.0 Gbit/s"));
        assert!(said(8, 10, Some(GBIT), 2).contains("the fastest link carries 1.0 Gbit/s"));
        assert!(said(70, 100, None, 4).contains("5 cores, but there are 4"));
        assert!(said(12, 10, None, 8).contains("listed upload is 10.0 Gbit/s"));
    }
}
