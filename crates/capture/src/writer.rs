//! Writes datagrams as a pcap file that tcpdump, Wireshark and [`crate::Reader`] can read.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use etherparse::PacketBuilder;
use pcap_file::pcap::{PcapHeader, PcapPacket, PcapTsResolution, PcapWriteError, PcapWriter};
use pcap_file::{DataLink, Endianness};

const DESTINATION_PORT: u16 = 8002;
const HOP_LIMIT: u8 = 64;
/// tcpdump's default.
const SNAP_BYTES: u32 = 262_144;

/// Writes Ethernet frames with nanosecond stamps, each addressed to port 8002 on loopback.
pub struct Writer<W: Write = BufWriter<File>> {
    pcap: PcapWriter<W>,
    frame: Vec<u8>,
}

impl Writer {
    /// Creates the file, or replaces it.
    pub fn create(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::new(BufWriter::with_capacity(1 << 20, File::create(path)?))
    }
}

impl<W: Write> Writer<W> {
    /// Writes the file's header to `out`.
    pub fn new(out: W) -> io::Result<Self> {
        let header = PcapHeader {
            snaplen: SNAP_BYTES,
            datalink: DataLink::ETHERNET,
            ts_resolution: PcapTsResolution::NanoSecond,
            endianness: Endianness::Little,
            ..PcapHeader::default()
        };
        Ok(Self { pcap: PcapWriter::with_header(out, header).map_err(to_io)?, frame: Vec::new() })
    }

    /// Appends one datagram from `source`, captured at `unix_time`.
    pub fn write(
        &mut self,
        unix_time: Duration,
        source: SocketAddr,
        payload: &[u8],
    ) -> io::Result<()> {
        let ethernet = PacketBuilder::ethernet2([0; 6], [0; 6]);
        let ip = match source.ip() {
            IpAddr::V4(ip) => ethernet.ipv4(ip.octets(), Ipv4Addr::LOCALHOST.octets(), HOP_LIMIT),
            IpAddr::V6(ip) => ethernet.ipv6(ip.octets(), Ipv6Addr::LOCALHOST.octets(), HOP_LIMIT),
        };
        self.frame.clear();
        let udp = ip.udp(source.port(), DESTINATION_PORT);
        udp.write(&mut self.frame, payload).map_err(io::Error::other)?;
        let packet = PcapPacket::new(unix_time, self.frame.len() as u32, &self.frame[..]);
        self.pcap.write_packet(&packet.map_err(io::Error::other)?).map_err(to_io)?;
        Ok(())
    }

    /// Flushes what is buffered, and gives the output back.
    pub fn finish(mut self) -> io::Result<W> {
        self.pcap.flush().map_err(to_io)?;
        Ok(self.pcap.into_inner())
    }
}

fn to_io(error: PcapWriteError) -> io::Error {
    match error {
        PcapWriteError::Io(error) | PcapWriteError::FieldWriteFailed(_, error) => error,
        other => io::Error::other(other),
    }
}
