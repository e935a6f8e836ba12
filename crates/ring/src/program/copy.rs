//! The program's side of the [rings](crate::rings).

use std::os::fd::AsFd;

use keelway_types::TICKET_BYTES;

use super::{END, ENVELOPE, LENGTH, SKB, START, part};
use crate::cells::{self, ADDRESS, DATAGRAM, DATAGRAM_BYTES, SEAL, TIME};
use crate::code::Register::{self, *};
use crate::code::Test::*;
use crate::code::Width::*;
use crate::code::{Address, Code, Helper, Label, word};
use crate::rings::{HEAD, IS_AWAITED, Queue, Rings, TAIL};

/// The addresses of the ring's positions, and of the cell.
const POSITIONS: Register = R8;
const CELL: Register = R9;
/// The packet's number in its ring.
const NUMBER: Address = (Frame, -184);
/// `BPF_RB_FORCE_WAKEUP`.
const FORCE_WAKEUP: i32 = 2;

/// Copies the datagram and ends at `next`, which must follow. It goes to `overflow` if the ring is full.
pub fn into_ring(code: &mut Code, rings: &Rings, queue: Queue, (next, overflow): (Label, Label)) {
    code.set(R1, queue as usize).look_up(&rings.positions, overflow).set(POSITIONS, R0);
    take_cell(code, rings, queue, overflow);
    write_cell(code);

    // The exchange that sealed the cell was a barrier, so a thread that sets this flag later sees the new head.
    code.load(U64, R1, word(POSITIONS, IS_AWAITED)).jump_if(R1, Equal, 0, next);
    code.set(R1, 0).exchange(word(POSITIONS, IS_AWAITED), R1).jump_if(R1, Equal, 0, next);
    code.set_map(R1, rings.doorbell.map.as_fd()).set_address(R2, NUMBER).set(R3, 8);
    code.set(R4, FORCE_WAKEUP).call(Helper::RingbufOutput);
}

fn take_cell(code: &mut Code, rings: &Rings, queue: Queue, overflow: Label) {
    let (tail, cells) = (R2, rings.size.cells);
    code.load(U64, tail, word(POSITIONS, TAIL)).load(U64, R1, word(POSITIONS, HEAD));
    code.subtract(R1, tail).jump_if(R1, AtLeast, rings.capacity(), overflow);
    code.set(R1, 1).fetch_add(word(POSITIONS, HEAD), R1).store(U64, NUMBER, R1);
    // Other CPUs may have taken cells since the check. The ring has a spare cell for each, so this one is free
    // unless the kernel runs several filters on one CPU. Then the ring stops for good, and its sockets take over.
    code.load(U64, tail, word(POSITIONS, TAIL)).set(R3, R1).subtract(R3, tail);
    code.jump_if(R3, AtLeast, cells, overflow);
    code.and(R1, cells - 1).add(R1, queue as usize * cells);
    code.look_up(&rings.cells, overflow).set(CELL, R0);
}

fn write_cell(code: &mut Code) {
    let [fits, seal] = code.labels();
    for at in [TIME, ADDRESS, ADDRESS + 1] {
        code.load(U64, R1, part(ENVELOPE, at)).store(U64, word(CELL, at), R1);
    }
    code.jump_if(LENGTH, Below, DATAGRAM_BYTES, fits).set(LENGTH, DATAGRAM_BYTES);
    code.set(R1, SKB).load(U64, R2, END).subtract(R2, TICKET_BYTES);
    code.set_address(R3, word(CELL, cells::TAIL)).set(R4, TICKET_BYTES).call(Helper::SkbLoadBytes);

    code.place(fits).jump_if(LENGTH, Below, 1, seal);
    code.set(R1, SKB).load(U64, R2, START).set_address(R3, word(CELL, DATAGRAM)).set(R4, LENGTH);
    code.call(Helper::SkbLoadBytes);

    code.place(seal).load(U64, R1, NUMBER).add(R1, 1).shift_left(R1, 32).shift_right(R1, 32);
    code.shift_left(LENGTH, 32).or(R1, LENGTH).load(U64, R2, part(ENVELOPE, SEAL)).or(R1, R2);
    // On aarch64, a plain store could be seen before the datagram's bytes.
    code.exchange(word(CELL, SEAL), R1);
}
