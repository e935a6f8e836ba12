//! Whether Solana's validators could send to this node, as far as an RPC's list of them shows.

use std::net::SocketAddrV4;

use keelway_gossip::is_same_kind;
use keelway_node::Settings;
use keelway_rpc::Rpc;
use keelway_rpc::replies::NodeAddresses;

use crate::commands::findings::Finding;

pub fn check(settings: &Settings) -> std::io::Result<Option<Finding>> {
    let Some(own) = settings.solana_gossip else { return Ok(None) };
    let ask = async {
        let mut outcome = Err("there is no RPC".to_string());
        for rpc in settings.rpc.iter().filter_map(Rpc::new) {
            if outcome.is_err() {
                outcome = rpc.impatient().nodes().await.map_err(|error| error.to_string());
            }
        }
        outcome
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(ask);
    // A look-up of a name that hangs is not waited for.
    runtime.shutdown_background();
    let port = settings.advertise.unwrap_or(settings.listen).port();
    Ok(Some(match outcome {
        Ok(nodes) => judge(own, port, &nodes),
        Err(error) => Finding::fail(
            "gossip",
            format!("no RPC lists the cluster's nodes: {error}"),
            "name an RPC that has getClusterNodes, or start the validator with --full-rpc-api",
        ),
    }))
}

fn judge(own: SocketAddrV4, turbine_port: u16, nodes: &[NodeAddresses]) -> Finding {
    let serving = nodes.iter().filter(|it| it.serve_repair.is_some_and(|at| is_same_kind(own, at)));
    let serving = serving.count();
    if serving == 0 {
        let fix = "set solana-gossip to an address of their kind: public, private or loopback";
        return Finding::fail("gossip", format!("no validator could reach {own}"), fix);
    }
    // A cluster on loopback is one for development, where Turbine has no such rule.
    let shares_ip = |it: &&NodeAddresses| it.gossip.ip() == own.ip() && it.gossip != own;
    if let Some(other) = nodes.iter().find(shares_ip).filter(|_| !own.ip().is_loopback()) {
        let detail = format!(
            "{} is at {}, and Turbine sends to only one node at each IP address, so one of the two gets nothing",
            other.key, other.gossip
        );
        return Finding::fail("gossip", detail, "give this node an IP address of its own");
    }
    let ports = format!("UDP ports {} and {turbine_port} of {}", own.port(), own.ip());
    Finding::ok("gossip", format!("{serving} nodes serve repair; {ports} must be open to them"))
}
