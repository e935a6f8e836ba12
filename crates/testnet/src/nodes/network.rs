//! Loss and partitions for UDP and TCP alike, by firewall rules in a network namespace that only this
//! process and its children are in. The machine's own network is never touched.

use std::io;
use std::net::Ipv4Addr;
use std::process::Command;

use anyhow::{Context, ensure};
use rustix::thread::{UnshareFlags, unshare_unsafe};

/// The interface index of the veth's sending end.
pub(crate) const VETH_INDEX: i32 = 1000;
/// The Ethernet address of both ends. Without ARP, a frame is addressed to its own sender.
pub(crate) const VETH_ADDRESS: [u8; 6] = [2, 0, 0, 0, 0, 1];

/// Proof that this process has left the machine's network.
pub(crate) struct OwnNetwork {
    first_node: Ipv4Addr,
}

impl OwnNetwork {
    /// Must be called before any thread starts. Without root it makes a user namespace too.
    pub fn enter(first_node: Ipv4Addr, loss_percent: u8) -> anyhow::Result<Self> {
        unshare().context(
            "--loss, --member, --veth and partitions need root or unprivileged user namespaces",
        )?;
        let network = Self { first_node };
        network.run("ip", "link set lo mtu 1500 up")?;
        if loss_percent > 0 {
            // On input, so that the sender learns nothing.
            let rule = format!("numgen random mod 100 < {loss_percent} drop");
            network.add_rule("loss", "input priority 1", &rule)?;
        }
        Ok(network)
    }

    /// Adds a veth that leads back into this namespace. The kernel receives from it on these `cores`,
    /// as it would from a card's queues, and not in the sender's system call, unless there are none.
    pub fn add_veth(&self, cores: &[usize]) -> anyhow::Result<()> {
        let address = format!("address {}", VETH_ADDRESS.map(|it| format!("{it:02x}")).join(":"));
        self.run(
            "ip",
            &format!("link add out index {VETH_INDEX} {address} type veth peer name in {address}"),
        )?;
        for end in ["out", "in"] {
            self.run("ip", &format!("link set {end} arp off up"))?;
        }
        for (setting, value) in [("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")]
        {
            for device in ["all", "in"] {
                std::fs::write(format!("/proc/sys/net/ipv4/conf/{device}/{setting}"), value)?;
            }
        }
        if cores.is_empty() {
            return Ok(());
        }
        let word = |at| {
            cores.iter().filter(|&&it| it / 32 == at).fold(0u32, |mask, it| mask | 1 << (it % 32))
        };
        let words = (0..=cores.iter().max().unwrap_or(&0) / 32).rev();
        let mask = Vec::from_iter(words.map(|at| format!("{:x}", word(at)))).join(",");
        // Only a sysfs that is mounted in this namespace shows its devices.
        let script = format!(
            "mount -t sysfs sysfs /sys && echo {mask} > /sys/class/net/in/queues/rx-0/rps_cpus"
        );
        let status = Command::new("unshare").args(["--mount", "sh", "-c", &script]).status();
        ensure!(status.is_ok_and(|it| it.success()), "--veth can't give the kernel those cores");
        Ok(())
    }

    /// Cuts the even nodes off from the odd ones.
    pub fn partition(&self) -> anyhow::Result<()> {
        let [a, b, ..] = self.first_node.octets();
        [(0, 1), (1, 0)].into_iter().try_for_each(|(from, to)| {
            let rule = format!(
                "ip saddr & 255.255.0.1 == {a}.{b}.0.{from} ip daddr & 255.255.0.1 == {a}.{b}.0.{to} drop"
            );
            self.add_rule("cut", "input priority 0", &rule)
        })
    }

    /// Drops UDP as early as it can be, as its sender pays for the rest of the way.
    pub fn drop_udp_except_to(&self, open: impl Iterator<Item = Ipv4Addr>) -> anyhow::Result<()> {
        let open = open.map(|ip| ip.to_string()).collect::<Vec<_>>().join(", ");
        let rule = format!("iif lo ip protocol udp ip daddr != {{ {open} }} drop");
        self.add_rule("early", "prerouting priority -300", &rule)
    }

    /// A chain is made only for its first rule, since even an empty one costs every packet some time.
    fn add_rule(&self, chain: &str, hook: &str, rule: &str) -> anyhow::Result<()> {
        self.run(
            "nft",
            &format!(
                "add table ip keelway ; add chain ip keelway {chain} {{ type filter hook {hook} ; }} ; \
                 add rule ip keelway {chain} {rule}"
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
        run(program, arguments)
    }
}

pub(super) fn run(program: &str, arguments: &str) -> anyhow::Result<()> {
    let path = format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap_or_default());
    let output =
        Command::new(program).args(arguments.split_whitespace()).env("PATH", path).output();
    let output = output.with_context(|| {
            format!(
                "can't run `{program}`; --loss, --member, --veth, partitions and withholding need iproute2 and nftables"
            )
        })?;
    ensure!(
        output.status.success(),
        "`{program}` failed: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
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
