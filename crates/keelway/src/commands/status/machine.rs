//! What `status` reads from this machine, to tell causes apart that look alike to the node.

/// Datagrams that the kernel has dropped for a bad checksum, in this network namespace. A socket
/// counts its share of them among its drops.
pub fn checksum_errors() -> u64 {
    let read = |name| std::fs::read_to_string(format!("/proc/net/{name}")).unwrap_or_default();
    count(&read("snmp"), &read("snmp6"))
}

fn count(ipv4: &str, ipv6: &str) -> u64 {
    let mut rows = ipv4.lines().filter(|row| row.starts_with("Udp:")).map(str::split_whitespace);
    let ipv4 = rows.next().into_iter().flatten().zip(rows.next().into_iter().flatten());
    let ipv6 = ipv6.lines().filter_map(|row| row.split_once(char::is_whitespace));
    let errors =
        ipv4.chain(ipv6).filter(|(name, _)| ["InCsumErrors", "Udp6InCsumErrors"].contains(name));
    errors.filter_map(|(_, count)| count.trim().parse::<u64>().ok()).sum()
}

#[test]
fn only_udp_checksum_errors_count() {
    let ipv4 = "Tcp: InCsumErrors\nTcp: 50\nUdp: InErrors InCsumErrors\nUdp: 9 3\nUdpLite: InCsumErrors\nUdpLite: 70";
    assert_eq!(
        count(ipv4, "Udp6InErrors   \t8\nUdp6InCsumErrors   \t4\nUdpLite6InCsumErrors\t100"),
        7
    );
}
