//! The same filter at a link's ingress, ahead of IP, UDP and the firewall.
//!
//! It takes only a lone, whole datagram for the node's address, in an Ethernet frame for this link, with no VLAN or IP options. Anything
//! else goes on through the kernel, and so does a datagram that finds the ring full. The socket filter then gets it.

use std::net::SocketAddr;

use super::judge::{self, field};
use super::{
    COUNTS, END, ENVELOPE, HEADER, LENGTH, SKB, SKB_GSO_SIZE, SKB_LEN, START, UDP_HEADER_BYTES,
    copy, note_traffic, part, read_header,
};
use crate::cells::{ADDRESS, SEAL, TIME};
use crate::code::Register::*;
use crate::code::Test::*;
use crate::code::Width::*;
use crate::code::{Address, Code, Helper, Label};
use crate::rings::{Queue, Rings};
use crate::rules::Rules;

/// It is 0 for a frame to the link's own hardware address.
const SKB_PKT_TYPE: Address = (SKB, 4);
const SKB_VLAN_PRESENT: Address = (SKB, 20);
const ETHERNET_BYTES: usize = 14;
/// The program's results: free the frame, or let it go on.
const TCX_DROP: i32 = 2;
const TCX_NEXT: i32 = -1;

/// The headers of a frame for one address.
struct Headers {
    /// Each byte's value, and which of its bits must have that.
    bytes: Vec<(u8, u8)>,
    /// The offset of the source's address.
    source: usize,
}

impl Headers {
    fn to(address: SocketAddr) -> Self {
        let exact = |bytes: &[u8]| Vec::from_iter(bytes.iter().map(|&byte| (byte, 0xff)));
        let any = |count| vec![(0, 0); count];
        let udp = [libc::IPPROTO_UDP as u8];
        let (ip, source) = match address {
            // The type, version and header length, no flag or offset of a fragment, the protocol and the destination.
            SocketAddr::V4(it) => {
                let (start, whole) = (exact(&[0x08, 0x00, 0x45]), vec![(0, 0x3f), (0, 0xff)]);
                (
                    [start, any(5), whole, any(1), exact(&udp), any(6), exact(&it.ip().octets())]
                        .concat(),
                    12,
                )
            }
            // The type, version, next header and destination.
            SocketAddr::V6(it) => {
                let (start, version) = (exact(&[0x86, 0xdd]), vec![(0x60, 0xf0)]);
                (
                    [start, version, any(5), exact(&udp), any(17), exact(&it.ip().octets())]
                        .concat(),
                    8,
                )
            }
        };
        let bytes = [any(12), ip, any(2), exact(&address.port().to_be_bytes()), any(4)].concat();
        Self { bytes, source: ETHERNET_BYTES + source }
    }

    fn udp(&self) -> usize {
        self.bytes.len() - UDP_HEADER_BYTES
    }
}

pub fn build(rings: &Rings, rules: &Rules, address: SocketAddr) -> Vec<u64> {
    let (mut code, headers) = (Code::default(), Headers::to(address));
    let [keep, taken, pass] = code.labels();
    code.set(SKB, R1);
    for field in [SKB_GSO_SIZE, SKB_PKT_TYPE, SKB_VLAN_PRESENT] {
        code.load(U32, R1, field).jump_if(R1, Unequal, 0, pass);
    }
    code.load(U32, LENGTH, SKB_LEN);
    code.store(U64, END, LENGTH).jump_if(LENGTH, Below, headers.bytes.len(), pass);
    code.subtract(LENGTH, headers.bytes.len()).set(R1, headers.bytes.len()).store(U64, START, R1);
    code.set(R1, SKB).set(R2, 0).set_address(R3, HEADER).set(R4, headers.bytes.len());
    code.call(Helper::SkbLoadBytes);
    require_headers(&mut code, &headers, pass);
    read_envelope(&mut code, &headers, address);
    code.call(Helper::GetSmpProcessorId).set(R1, R0).look_up(&rings.counts, pass);
    code.store(U64, COUNTS, R0);

    note_traffic(&mut code);
    read_header(&mut code);
    judge::count_or_keep(&mut code, rules, (keep, taken));
    code.place(keep);
    copy::into_ring(&mut code, rings, Queue::Open, (taken, pass));
    code.place(taken).set(R0, TCX_DROP).exit();
    code.place(pass).set(R0, TCX_NEXT).exit();
    code.finish()
}

fn require_headers(code: &mut Code, headers: &Headers, pass: Label) {
    for (at, bytes) in headers.bytes.chunks(8).enumerate() {
        let (value, mask) = bytes.iter().rev().fold((0, 0), |(value, mask), &(byte, bits)| {
            (value << 8 | u64::from(byte), mask << 8 | u64::from(bits))
        });
        if mask != 0 {
            code.load(U64, R1, part(HEADER, at)).set_wide(R2, mask).and(R1, R2);
            code.set_wide(R2, value).jump_if(R1, Unequal, R2, pass);
        }
    }
    // A short frame is padded, so its length is not its datagram's.
    field(code, R1, headers.udp() + 4, 2).swap_bytes_16(R1).subtract(R1, UDP_HEADER_BYTES);
    code.jump_if(R1, Unequal, LENGTH, pass);
}

fn read_envelope(code: &mut Code, headers: &Headers, address: SocketAddr) {
    field(code, R1, headers.udp(), 2).swap_bytes_16(R1).shift_left(R1, 48);
    code.store(U64, part(ENVELOPE, SEAL), R1);
    if address.is_ipv6() {
        field(code, R1, headers.source, 8);
        field(code, R2, headers.source + 8, 8);
    } else {
        field(code, R2, headers.source, 4).shift_left(R2, 32);
        code.set_wide(R1, 0xffff_0000).or(R2, R1).set(R1, 0);
    }
    code.store(U64, part(ENVELOPE, ADDRESS), R1).store(U64, part(ENVELOPE, ADDRESS + 1), R2);
    code.call(Helper::KtimeGetNs).store(U64, part(ENVELOPE, TIME), R0);
}
