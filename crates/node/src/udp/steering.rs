//! [`Router::owner_of`] as a classic BPF program over a UDP payload.
//!
//! A load past the end of a short datagram ends the program with 0, which is the first socket.

use keelway_fragment::offset;
use keelway_reassembly::Router;
use libc::{
    BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_K, BPF_LD, BPF_LDX, BPF_LSH, BPF_MEM, BPF_MISC,
    BPF_MOD, BPF_MUL, BPF_OR, BPF_RET, BPF_RSH, BPF_ST, BPF_TAX, BPF_W, BPF_X, BPF_XOR, SKF_AD_OFF,
    SKF_AD_RANDOM, sock_filter,
};

use super::SOCKETS_PER_OWNER;

/// Returns the index of a random one of the owner's sockets, in the order of binding.
pub fn program(router: &Router) -> Vec<sock_filter> {
    let [a, b, c] = router.multipliers();
    let mut program = load_little_endian(offset::SLOT);
    program.extend([with_constant(BPF_MUL, a), step(BPF_ST, 0)]);
    program.extend(load_little_endian(offset::SET_INDEX));
    program.extend([
        with_constant(BPF_MUL, b),
        step(BPF_LDX | BPF_MEM, 0),
        with_x(BPF_ADD),
        copy_to_x(),
        with_constant(BPF_RSH, 15),
        with_x(BPF_XOR),
        with_constant(BPF_MUL, c),
        with_constant(BPF_RSH, 16),
        with_constant(BPF_MOD, router.owners() as u32),
        with_constant(BPF_MUL, SOCKETS_PER_OWNER as u32),
        copy_to_x(),
        step(BPF_LD | BPF_W | BPF_ABS, (SKF_AD_OFF + SKF_AD_RANDOM) as u32),
        with_constant(BPF_MOD, SOCKETS_PER_OWNER as u32),
        with_x(BPF_ADD),
        step(BPF_RET | BPF_A, 0),
    ]);
    program
}

/// BPF's own word load is big-endian.
fn load_little_endian(offset: usize) -> Vec<sock_filter> {
    let load_byte = |byte| step(BPF_LD | BPF_B | BPF_ABS, offset as u32 + byte);
    let shift_in = |byte| [with_constant(BPF_LSH, 8), copy_to_x(), load_byte(byte), with_x(BPF_OR)];
    [load_byte(3)].into_iter().chain([2, 1, 0].into_iter().flat_map(shift_in)).collect()
}

fn with_constant(operation: u32, constant: u32) -> sock_filter {
    step(BPF_ALU | operation | BPF_K, constant)
}

fn with_x(operation: u32) -> sock_filter {
    step(BPF_ALU | operation | BPF_X, 0)
}

fn copy_to_x() -> sock_filter {
    step(BPF_MISC | BPF_TAX, 0)
}

fn step(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}
