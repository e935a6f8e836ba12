//! The classic BPF programs, which need no privilege. One [filters by slot](slot_filter), and the other picks a socket for each datagram.
//!
//! That first picks a [`Queue`](super::Queue), by the prefix of the datagram's ticket. Classic BPF has no
//! tables, so the prefixes are compiled into a search tree. It then picks one of that queue's sockets.

use keelway_fragment::{DATA_BYTES, offset};
use keelway_ring::{DATAGRAM_BYTES, MESSAGE_START};
use keelway_tickets::TICKET_BYTES;
use keelway_types::SlotSet;
use libc::{
    BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_B, BPF_H, BPF_IND, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JGT,
    BPF_JMP, BPF_LD, BPF_LEN, BPF_LSH, BPF_MISC, BPF_MOD, BPF_OR, BPF_RET, BPF_RSH, BPF_SUB,
    BPF_TAX, BPF_TXA, BPF_W, BPF_X, sock_filter,
};

/// With more, a program has over 4,096 steps, which no kernel takes.
pub const MOST_PREFIXES: usize = 3800;
/// Up to so many are compared one by one. Each such leaf takes four more steps.
const PREFIXES_PER_LEAF: usize = 64;

/// What a program does.
#[derive(Clone, Default, PartialEq)]
pub struct Program {
    /// Those of the tickets that have priority.
    pub prefixes: Vec<u32>,
    /// For the open queue and the ticketed one: whether the signature picks the socket, and not chance.
    pub by_signature: [bool; 2],
    pub sockets_per_queue: usize,
}

impl Program {
    /// The program sees the UDP payload. A load past its end picks socket 0, which is in the open queue.
    pub fn steps(&self) -> Vec<sock_filter> {
        let mut sorted = self.prefixes.clone();
        sorted.sort_unstable();
        let mut code = Code::default();
        if !sorted.is_empty() {
            code.add(BPF_LD | BPF_W | BPF_LEN, 0);
            code.branch(BPF_JGE, TICKET_BYTES as u32, 1);
            code.jump_to_queue(0);
            code.add(BPF_ALU | BPF_SUB, TICKET_BYTES as u32);
            code.add(BPF_MISC | BPF_TAX, 0);
            code.add(BPF_LD | BPF_W | BPF_IND, 0);
            code.add(BPF_ALU | BPF_RSH, 1);
            code.search(&sorted);
        }
        for (queue, by_signature) in self.by_signature.into_iter().enumerate() {
            std::mem::take(&mut code.jumps[queue]).into_iter().for_each(|jump| code.land(jump));
            match by_signature {
                true => code.add(BPF_LD | BPF_H | BPF_ABS, 0),
                false => code
                    .add(BPF_LD | BPF_W | BPF_ABS, (libc::SKF_AD_OFF + libc::SKF_AD_RANDOM) as u32),
            }
            code.add(BPF_ALU | BPF_MOD, self.sockets_per_queue as u32);
            code.add(BPF_ALU | BPF_ADD, (queue * self.sockets_per_queue) as u32);
            code.add(BPF_RET | BPF_A, 0);
        }
        code.steps
    }
}

/// A socket filter that drops the fragments of these slots, or with `None` all but messages.
///
/// It can't take a GRO batch apart, whose datagrams may be of several slots, so it drops those only with `None`.
/// Classic BPF has 32-bit words, so slots that are 2^32 apart are alike.
pub fn slot_filter(refused: Option<&SlotSet>) -> Vec<sock_filter> {
    /// A socket filter sees the UDP header, and then the payload.
    const START: u32 = 8;
    const SLOT: u32 = START + offset::SLOT as u32;
    const KEEP: u32 = u32::MAX;
    let mut code = Code::default();
    code.add(BPF_LD | BPF_W | BPF_LEN, 0);
    code.branch(BPF_JGE, START + DATA_BYTES as u32, 1);
    code.add(BPF_RET, KEEP);
    if refused.is_some() {
        code.return_if(BPF_JGT, START + DATAGRAM_BYTES as u32, KEEP);
    }
    code.add(BPF_LD | BPF_W | BPF_ABS, START);
    code.return_if(BPF_JEQ, u32::from_be_bytes(MESSAGE_START), KEEP);
    let Some(refused) = refused else {
        code.add(BPF_RET, 0);
        return code.steps;
    };
    // The slot is little-endian, and loads of several bytes are not.
    code.add(BPF_LD | BPF_B | BPF_ABS, SLOT + 3);
    for byte in (SLOT..SLOT + 3).rev() {
        code.add(BPF_ALU | BPF_LSH, 8);
        code.add(BPF_MISC | BPF_TAX, 0);
        code.add(BPF_LD | BPF_B | BPF_ABS, byte);
        code.add(BPF_ALU | BPF_OR | BPF_X, 0);
    }
    code.add(BPF_MISC | BPF_TAX, 0);
    for (first, last) in refused.runs().map(|it| it.into_inner()) {
        // A long run must not wrap round to the slots that follow it.
        let span = (last - first).min((u32::MAX / 2).into());
        code.add(BPF_MISC | BPF_TXA, 0);
        code.add(BPF_ALU | BPF_SUB, (last - span) as u32);
        code.branch(BPF_JGT, span as u32, 1);
        code.add(BPF_RET, 0);
    }
    code.add(BPF_RET, KEEP);
    code.steps
}

#[derive(Default)]
struct Code {
    steps: Vec<sock_filter>,
    /// The jumps to each queue's last steps, which are not written yet.
    jumps: [Vec<usize>; 2],
}

impl Code {
    fn add(&mut self, code: u32, k: u32) {
        self.steps.push(sock_filter { code: code as u16, jt: 0, jf: 0, k });
    }

    /// Skips so many steps if the accumulator passes the `test` against `k`.
    fn branch(&mut self, test: u32, k: u32, skipped: usize) {
        self.steps.push(sock_filter { code: (BPF_JMP | test) as u16, jt: skipped as u8, jf: 0, k });
    }

    /// Ends with this `result` if the accumulator passes the `test` against `k`.
    fn return_if(&mut self, test: u32, k: u32, result: u32) {
        self.steps.push(sock_filter { code: (BPF_JMP | test) as u16, jt: 0, jf: 1, k });
        self.add(BPF_RET, result);
    }

    /// Adds a jump for [`Self::land`]. Unlike a branch, it can pass over 255 steps.
    fn jump(&mut self) -> usize {
        self.add(BPF_JMP | BPF_JA, 0);
        self.steps.len() - 1
    }

    fn jump_to_queue(&mut self, queue: usize) {
        let jump = self.jump();
        self.jumps[queue].push(jump);
    }

    /// Makes the next step the jump's target.
    fn land(&mut self, jump: usize) {
        self.steps[jump].k = (self.steps.len() - jump - 1) as u32;
    }

    /// Goes to the ticketed queue if the accumulator is in `sorted`, and else to the open one.
    fn search(&mut self, sorted: &[u32]) {
        if sorted.len() <= PREFIXES_PER_LEAF {
            for (at, &prefix) in sorted.iter().enumerate() {
                self.branch(BPF_JEQ, prefix, sorted.len() - at);
            }
            return (0..2).for_each(|queue| self.jump_to_queue(queue));
        }
        let (lower, upper) = sorted.split_at(sorted.len() / 2);
        self.branch(BPF_JGE, upper[0], 1);
        let to_lower = self.jump();
        self.search(upper);
        self.land(to_lower);
        self.search(lower);
    }
}
