//! The socket filter. It runs once for each datagram or GRO batch that reaches a socket.
//!
//! It takes a batch's datagrams from the last to the first, and [counts](judge) or [copies](copy) each. A filter
//! returns how many bytes the socket should get. So if a ring is full, the program returns what it has not
//! yet taken, and the node reads that from the socket.

mod copy;
mod judge;
pub mod link;

use crate::cells::{ADDRESS, IN_BATCH, SEAL, TIME};
use crate::code::Register::{self, *};
use crate::code::Test::*;
use crate::code::Width::*;
use crate::code::{Address, Code, Helper, word};
use crate::rings::{CONSUMED, LAST_TRAFFIC, Queue, Rings};
use crate::rules::{LEAST_TRAFFIC_BYTES, Rules};

/// GRO joins no more. The verifier needs a limit, and the rest of a longer batch goes to the socket.
const MOST_DATAGRAMS: usize = 64;
/// The filter sees the UDP header, and then the payload.
const UDP_HEADER_BYTES: usize = 8;

/// The `struct __sk_buff`, and its fields.
const SKB: Register = R6;
const SKB_LEN: Address = (SKB, 0);
const SKB_PROTOCOL: Address = (SKB, 16);
const SKB_GSO_SIZE: Address = (SKB, 176);
/// The length of the present datagram.
const LENGTH: Register = R7;

// The stack.
/// The offsets at which the present datagram starts and ends.
const START: Address = (Frame, -16);
const END: Address = (Frame, -24);
/// The length of each datagram of a batch but its last.
const SEGMENT: Address = (Frame, -32);
/// How many more datagrams this run may take.
const TURNS: Address = (Frame, -40);
/// The address of this CPU's counts.
const COUNTS: Address = (Frame, -48);
/// The first four words of each cell, without the seal and the length.
const ENVELOPE: Address = (Frame, -80);
/// The start of the present datagram.
const HEADER: Address = (Frame, -176);

/// A word of something on the stack.
fn part((base, offset): Address, number: usize) -> Address {
    (base, offset + word(base, number).1)
}

pub fn build(rings: &Rings, rules: &Rules, queue: Queue) -> Vec<u64> {
    let mut code = Code::default();
    let [each, keep, next, consumed, overflow] = code.labels();
    code.set(SKB, R1).load(U32, R1, SKB_LEN).store(U64, END, R1);
    code.call(Helper::GetSmpProcessorId).set(R1, R0).look_up(&rings.counts, overflow);
    code.store(U64, COUNTS, R0).set(R1, MOST_DATAGRAMS).store(U64, TURNS, R1);
    read_envelope(&mut code);
    find_last_datagram(&mut code);

    code.place(each).load(U64, LENGTH, END).load(U64, R1, START).subtract(LENGTH, R1);
    note_traffic(&mut code);
    if queue == Queue::Open {
        read_header(&mut code);
        judge::count_or_keep(&mut code, rules, (keep, next));
    }
    code.place(keep);
    copy::into_ring(&mut code, rings, queue, (next, overflow));

    code.place(next).load(U64, R1, START).jump_if(R1, AtMost, UDP_HEADER_BYTES, consumed);
    code.store(U64, END, R1).load(U64, R2, SEGMENT).subtract(R1, R2).store(U64, START, R1);
    code.load(U64, R1, TURNS).subtract(R1, 1).store(U64, TURNS, R1).jump_if(R1, Above, 0, each);

    let [leave] = code.labels();
    code.place(overflow).set(R1, queue as usize).look_up(&rings.overflows, leave);
    code.set(R1, 1).atomic_add(word(R0, 0), R1).place(leave).load(U64, R0, END).exit();

    code.place(consumed).load(U64, R0, COUNTS).set(R1, 1);
    // With a barrier, so that nobody sees the socket's count of drops rise first.
    code.fetch_add(word(R0, CONSUMED + queue as usize), R1).set(R0, 0).exit();
    code.finish()
}

/// Notes the time, and the source's port and address.
fn read_envelope(code: &mut Code) {
    /// `BPF_HDR_START_NET`: offsets count from the IP header.
    const FROM_IP_HEADER: i32 = 1;
    let ([read], address) = (code.labels(), part(ENVELOPE, ADDRESS));
    code.call(Helper::KtimeGetNs).store(U64, part(ENVELOPE, TIME), R0);

    code.set(R1, SKB).set(R2, 0).set_address(R3, HEADER).set(R4, UDP_HEADER_BYTES);
    code.call(Helper::SkbLoadBytes).load(U16, R1, HEADER).swap_bytes_16(R1).shift_left(R1, 48);
    code.store(U64, part(ENVELOPE, SEAL), R1);

    // An IPv6 header has its source at offset 8. An IPv4 one has it at 12, and it goes after `::ffff:`.
    code.set(R1, 0).store(U64, address, R1).set_wide(R1, 0xffff_0000);
    code.store(U64, part(address, 1), R1).set(R2, 8).set_address(R3, address).set(R4, 16);
    code.load(U32, R1, SKB_PROTOCOL).swap_bytes_16(R1).jump_if(R1, Equal, libc::ETH_P_IPV6, read);
    code.set(R2, 12).add(R3, 12).set(R4, 4);
    code.place(read).set(R1, SKB).set(R5, FROM_IP_HEADER).call(Helper::SkbLoadBytesRelative);
}

fn find_last_datagram(code: &mut Code) {
    let ([found], seal) = (code.labels(), part(ENVELOPE, SEAL));
    code.load(U32, R2, SKB_GSO_SIZE).store(U64, SEGMENT, R2).set(R1, 0);
    code.load(U64, R3, END).subtract(R3, UDP_HEADER_BYTES);
    code.jump_if(R2, Equal, 0, found).jump_if(R3, AtMost, R2, found);
    code.set(R1, R3).subtract(R1, 1).divide(R1, R2).multiply(R1, R2);
    code.set_wide(R2, u64::from(IN_BATCH) << 32).load(U64, R3, seal).or(R3, R2);
    code.store(U64, seal, R3).place(found).add(R1, UDP_HEADER_BYTES).store(U64, START, R1);
}

fn note_traffic(code: &mut Code) {
    let [short] = code.labels();
    code.jump_if(LENGTH, Below, LEAST_TRAFFIC_BYTES, short).load(U64, R0, COUNTS);
    code.load(U64, R1, part(ENVELOPE, TIME)).store(U64, word(R0, LAST_TRAFFIC), R1).place(short);
}

/// Reads a fragment's whole header, or else the first four bytes. With fewer, it may read on into the
/// next datagram, or get zeros.
fn read_header(code: &mut Code) {
    const HEADER_BYTES: usize = 96;
    let [short, done] = code.labels();
    code.set(R1, SKB).load(U64, R2, START).set_address(R3, HEADER);
    code.jump_if(LENGTH, Below, keelway_fragment::DATA_BYTES, short);
    code.set(R4, HEADER_BYTES).call(Helper::SkbLoadBytes).jump(done);
    code.place(short).set(R4, 4).call(Helper::SkbLoadBytes).place(done);
}
