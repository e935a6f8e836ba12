//! Whole Ethernet frames for the testnet's veth. They skip the sender's half of the network stack, and
//! reach the node as a card's would: one by one, each with its own source and size.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsRawFd, OwnedFd};

use nix::sys::socket::{AddressFamily, SockFlag, SockType, socket};

use crate::nodes::{VETH_ADDRESS, VETH_INDEX};

const SOURCE_PORT: u16 = 40_000;
const IP_BYTES: usize = 20;
const UDP_BYTES: usize = 8;

/// A socket that writes to the veth, and receives nothing.
#[allow(unsafe_code)]
pub(super) fn open() -> io::Result<OwnedFd> {
    let socket = socket(AddressFamily::Packet, SockType::Raw, SockFlag::SOCK_CLOEXEC, None)?;
    // SAFETY: it is a plain C structure, for which all zeros is a valid value.
    let mut link: libc::sockaddr_ll = unsafe { std::mem::zeroed() };
    (link.sll_family, link.sll_ifindex) = (libc::AF_PACKET as _, VETH_INDEX);
    // SAFETY: the kernel reads that many bytes of `link`.
    let bound = unsafe {
        libc::bind(socket.as_raw_fd(), (&raw const link).cast(), size_of_val(&link) as _)
    };
    if bound == 0 { Ok(socket) } else { Err(io::Error::last_os_error()) }
}

/// Appends the headers of a datagram with so many bytes. It has no UDP checksum, since a card would
/// check that for the kernel.
pub(super) fn write_headers(from: Ipv4Addr, to: SocketAddrV4, bytes: usize, out: &mut Vec<u8>) {
    let udp_length = (UDP_BYTES + bytes) as u16;
    let halves = |ip: Ipv4Addr| [(ip.to_bits() >> 16) as u16, ip.to_bits() as u16];
    let ([from_high, from_low], [to_high, to_low]) = (halves(from), halves(*to.ip()));
    let (version, do_not_fragment, ttl_and_udp) = (0x4500, 0x4000, 0x4011);
    let length = IP_BYTES as u16 + udp_length;
    let mut ip =
        [version, length, 0, do_not_fragment, ttl_and_udp, 0, from_high, from_low, to_high, to_low];
    let sum: u32 = ip.iter().copied().map(u32::from).sum();
    let folded = (sum & 0xffff) + (sum >> 16);
    ip[5] = !((folded + (folded >> 16)) as u16);

    out.extend_from_slice([VETH_ADDRESS; 2].as_flattened());
    out.extend_from_slice(&(libc::ETH_P_IP as u16).to_be_bytes());
    out.extend_from_slice(ip.map(u16::to_be_bytes).as_flattened());
    let udp = [SOURCE_PORT, to.port(), udp_length, 0];
    out.extend_from_slice(udp.map(u16::to_be_bytes).as_flattened());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ip_header_sums_to_all_ones_and_states_the_length() {
        for (source, bytes) in [(0, 0), (255, 1203), (599, 1472)] {
            let (from, mut frame) = (crate::source_address(source), Vec::new());
            write_headers(from, "127.254.1.0:9000".parse().unwrap(), bytes, &mut frame);
            let words =
                Vec::from_iter(frame.as_chunks().0.iter().map(|it| u16::from_be_bytes(*it)));
            assert_eq!(words[7..17].iter().map(|&it| u32::from(it)).sum::<u32>() % 0xffff, 0);
            assert_eq!(
                [words[8], words[18], words[19]],
                [28 + bytes as u16, 9000, 8 + bytes as u16]
            );
            assert_eq!(frame[26..30], from.octets());
        }
    }
}
