//! Makes real nodes withhold: a firewall rule drops the fragments that they send. They still answer
//! probes, notes and repair, so no leader takes them for dead.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use keelway_fragment::DATA_BYTES;

use super::network::run;
use crate::plan::Fault;

/// The rule is in force until this is dropped.
pub(super) struct Withholding {
    table: String,
}

impl Withholding {
    /// Takes the nodes' UDP sockets. `None` if there are none.
    pub fn begin(sockets: &[SocketAddr], fault: &Fault) -> anyhow::Result<Option<Self>> {
        let (field, values): (_, BTreeSet<_>) = match sockets {
            [] => return Ok(None),
            // On loopback each node has its own address, and their ports may be the same.
            _ if sockets.iter().any(|it| it.ip().is_loopback()) => {
                ("ip saddr", sockets.iter().map(|it| it.ip().to_string()).collect())
            }
            _ => ("udp sport", sockets.iter().map(|it| it.port().to_string()).collect()),
        };
        let (table, values) =
            (format!("ip keelway-{}", std::process::id()), Vec::from_iter(values).join(", "));
        // Across machines this is the machine's own firewall, so it must lapse even if the testnet is killed.
        let seconds = (fault.to - fault.from).as_secs() + 1;
        let rules = format!(
            "add table {table} ; add set {table} hit {{ typeof {field} ; timeout {seconds}s ; }} ; \
             add element {table} hit {{ {values} }} ; \
             add chain {table} withhold {{ type filter hook output priority 0 ; }} ; \
             add rule {table} withhold udp length > {DATA_BYTES} {field} @hit drop"
        );
        run("nft", &rules).map(|()| Some(Self { table }))
    }
}

impl Drop for Withholding {
    fn drop(&mut self) {
        _ = run("nft", &format!("delete table {}", self.table));
    }
}
