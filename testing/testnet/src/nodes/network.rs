//! Loss and partitions for UDP and TCP alike, by firewall rules in a network namespace that only this
//! process and its children are in. The machine's own network is never touched.

use std::io;
use std::net::Ipv4Addr;
use std::process::Command;

use anyhow::{Context, ensure};
use rustix::thread::{UnshareFlags, unshare_unsafe};

/// Proof that this process has left the machine's network.
pub(crate) struct OwnNetwork {
    first_node: Ipv4Addr,
}

impl OwnNetwork {
    /// Must be called before any thread starts. Without root it makes a user namespace too.
    pub fn enter(first_node: Ipv4Addr, loss_percent: u8) -> anyhow::Result<Self> {
        unshare()
            .context("--loss, --member and partitions need root or unprivileged user namespaces")?;
        let network = Self { first_node };
        network.run("ip", "link set lo mtu 1500 up")?;
        // On input, so that the sender learns nothing.
        network.run(
            "nft",
            &format!(
                "add table ip keelway ; add chain ip keelway cut {{ type filter hook input priority 0 ; }} ; \
                 add chain ip keelway loss {{ type filter hook input priority 1 ; }} ; \
                 add rule ip keelway loss numgen random mod 100 < {loss_percent} drop"
            ),
        )?;
        Ok(network)
    }

    /// Cuts the even nodes off from the odd ones.
    pub fn partition(&self) -> anyhow::Result<()> {
        let [a, b, ..] = self.first_node.octets();
        let rule = |from, to| {
            format!(
                "add rule ip keelway cut ip saddr & 255.255.0.1 == {a}.{b}.0.{from} \
                 ip daddr & 255.255.0.1 == {a}.{b}.0.{to} drop"
            )
        };
        self.run("nft", &format!("{} ; {}", rule(0, 1), rule(1, 0)))
    }

    /// Drops UDP as early as it can be, as its sender pays for the rest of the way.
    pub fn drop_udp_except_to(&self, open: impl Iterator<Item = Ipv4Addr>) -> anyhow::Result<()> {
        let open = open.map(|ip| ip.to_string()).collect::<Vec<_>>().join(", ");
        self.run(
            "nft",
            &format!(
                "add chain ip keelway early {{ type filter hook prerouting priority -300 ; }} ; \
                 add rule ip keelway early ip protocol udp ip daddr != {{ {open} }} drop"
            ),
        )
    }

    /// Makes the kernel cut each batch into datagrams before loopback gets it.
    pub fn turn_off_segmentation_offload(&self) -> anyhow::Result<()> {
        self.run("ip", "link set lo gso_max_segs 1")
    }

    pub fn heal(&self) -> anyhow::Result<()> {
        self.run("nft", "flush chain ip keelway cut")
    }

    fn run(&self, program: &str, arguments: &str) -> anyhow::Result<()> {
        let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
        let output =
            Command::new(program).args(arguments.split_whitespace()).env("PATH", path).output();
        let output = output.with_context(|| {
            format!(
                "can't run `{program}`; --loss, --member and partitions need iproute2 and nftables"
            )
        })?;
        ensure!(
            output.status.success(),
            "`{program}` failed: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(())
    }
}

#[allow(unsafe_code)]
fn unshare() -> io::Result<()> {
    let (user, group) = (rustix::process::geteuid(), rustix::process::getegid());
    let flags = if user.is_root() {
        UnshareFlags::NEWNET
    } else {
        UnshareFlags::NEWNET | UnshareFlags::NEWUSER
    };
    // SAFETY: only unsharing the table of descriptors can break other threads, and this does not.
    unsafe { unshare_unsafe(flags) }?;
    if !user.is_root() {
        std::fs::write("/proc/self/setgroups", "deny")?;
        std::fs::write("/proc/self/uid_map", format!("0 {} 1", user.as_raw()))?;
        std::fs::write("/proc/self/gid_map", format!("0 {} 1", group.as_raw()))?;
    }
    Ok(())
}
