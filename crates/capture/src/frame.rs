//! Finds the UDP datagram in a link-layer frame.
//!
//! Checksums are not checked: with checksum offload, a capture holds wrong ones for good packets.

use std::net::{IpAddr, SocketAddr};

use etherparse::{EtherType, IpNumber, LaxNetSlice, LaxSlicedPacket, TransportSlice};
use pcap_file::DataLink;

/// What a frame carries.
pub enum Content<'a> {
    /// A datagram; `snapped` if the capture's snap length cut its payload.
    Udp { source: SocketAddr, payload: &'a [u8], snapped: bool },
    /// One IP fragment of a datagram.
    IpFragment,
    /// Anything else.
    Other,
}

/// A link type that frames can be taken out of.
#[derive(Clone, Copy)]
pub enum Link {
    Ethernet,
    /// An IP packet after a header that can be ignored.
    Ip {
        header_bytes: usize,
    },
    /// Linux's "cooked" header. etherparse refuses devices that it doesn't know, and version 2.
    Cooked {
        ether_type_at: usize,
        header_bytes: usize,
    },
}

impl Link {
    pub fn of(link_type: DataLink) -> Option<Self> {
        Some(match link_type {
            DataLink::ETHERNET => Self::Ethernet,
            DataLink::RAW | DataLink::IPV4 | DataLink::IPV6 => Self::Ip { header_bytes: 0 },
            DataLink::NULL | DataLink::LOOP => Self::Ip { header_bytes: 4 },
            DataLink::LINUX_SLL => Self::Cooked { ether_type_at: 14, header_bytes: 16 },
            DataLink::LINUX_SLL2 => Self::Cooked { ether_type_at: 0, header_bytes: 20 },
            _ => return None,
        })
    }

    pub fn content(self, frame: &[u8]) -> Content<'_> {
        self.slice(frame).and_then(udp_of).unwrap_or(Content::Other)
    }

    fn slice(self, frame: &[u8]) -> Option<LaxSlicedPacket<'_>> {
        match self {
            Self::Ethernet => LaxSlicedPacket::from_ethernet(frame).ok(),
            Self::Ip { header_bytes } => LaxSlicedPacket::from_ip(frame.get(header_bytes..)?).ok(),
            Self::Cooked { ether_type_at, header_bytes } => {
                let (header, rest) = frame.split_at_checked(header_bytes)?;
                let ether_type = u16::from_be_bytes(*header[ether_type_at..].first_chunk()?);
                Some(LaxSlicedPacket::from_ether_type(EtherType(ether_type), rest))
            }
        }
    }
}

fn udp_of(packet: LaxSlicedPacket<'_>) -> Option<Content<'_>> {
    let (address, inner): (IpAddr, _) = match packet.net.as_ref()? {
        LaxNetSlice::Ipv4(ip) => (ip.header().source_addr().into(), ip.payload()),
        LaxNetSlice::Ipv6(ip) => (ip.header().source_addr().into(), ip.payload()),
        LaxNetSlice::Arp(_) => return None,
    };
    if inner.fragmented && inner.ip_number == IpNumber::UDP {
        return Some(Content::IpFragment);
    }
    let TransportSlice::Udp(udp) = packet.transport.as_ref()? else { return None };
    Some(Content::Udp {
        source: SocketAddr::new(address, udp.source_port()),
        payload: udp.payload(),
        snapped: udp.slice().len() < usize::from(udp.length()),
    })
}
