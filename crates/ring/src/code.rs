//! Builds eBPF instructions, as RFC 9669 encodes them. Stable Rust has no compiler for that target.

use std::os::fd::{AsRawFd, BorrowedFd};

use crate::memory::Array;

/// A call takes its arguments in `R1` to `R5`, returns in `R0`, and keeps only `R6` to `R9`.
#[derive(Clone, Copy)]
pub enum Register {
    R0,
    R1,
    R2,
    R3,
    R4,
    R5,
    R6,
    R7,
    R8,
    R9,
    /// The end of the stack's 512 bytes.
    Frame,
}

/// The second operand of an instruction.
pub trait Operand {
    /// The bit that tells a register from a constant, the register, and the constant.
    fn parts(self) -> (u8, Register, i32);
}

impl Operand for Register {
    fn parts(self) -> (u8, Register, i32) {
        (0x08, self, 0)
    }
}

impl Operand for i32 {
    fn parts(self) -> (u8, Register, i32) {
        (0, Register::R0, self)
    }
}

impl Operand for usize {
    fn parts(self) -> (u8, Register, i32) {
        i32::try_from(self).expect("it fits in an instruction").parts()
    }
}

/// A comparison of unsigned numbers.
#[derive(Clone, Copy)]
pub enum Test {
    Equal = 0x10,
    Above = 0x20,
    AtLeast = 0x30,
    Unequal = 0x50,
    Below = 0xa0,
    AtMost = 0xb0,
}

#[derive(Clone, Copy)]
pub enum Width {
    U32 = 0x00,
    U16 = 0x08,
    U64 = 0x18,
}

/// The kernel's functions, as `bpf-helpers(7)` describes them.
#[derive(Clone, Copy)]
pub enum Helper {
    MapLookupElem = 1,
    KtimeGetNs = 5,
    GetSmpProcessorId = 8,
    SkbLoadBytes = 26,
    SkbLoadBytesRelative = 68,
    RingbufOutput = 130,
}

/// A register that holds an address, and an offset from it in bytes.
pub type Address = (Register, i16);

/// The address of a word of the entry that `base` points at.
pub fn word(base: Register, number: usize) -> Address {
    (base, 8 * number as i16)
}

/// A jump's target.
#[derive(Clone, Copy)]
pub struct Label(usize);

/// A program that is being written. Each method adds to its end.
#[derive(Default)]
pub struct Code {
    instructions: Vec<u64>,
    /// The place of each label, once it is known, and of each jump.
    places: Vec<Option<usize>>,
    jumps: Vec<(usize, Label)>,
}

macro_rules! arithmetic {
    ($($name:ident = $operation:literal),*) => {$(
        pub fn $name(&mut self, to: Register, operand: impl Operand) -> &mut Self {
            let (kind, from, constant) = operand.parts();
            self.push($operation | kind | 0x07, (to, 0), from, constant)
        }
    )*};
}

impl Code {
    /// Where [`Self::look_up`] puts its key. Programs use the stack below it.
    const KEY: Address = (Register::Frame, -8);

    arithmetic! {
        add = 0x00, subtract = 0x10, multiply = 0x20, divide = 0x30, or = 0x40, and = 0x50,
        shift_left = 0x60, shift_right = 0x70, remainder = 0x90, xor = 0xa0, set = 0xb0
    }

    fn push(&mut self, opcode: u8, (to, offset): Address, from: Register, value: i32) -> &mut Self {
        let ([o0, o1], [v0, v1, v2, v3]) = (offset.to_le_bytes(), value.to_le_bytes());
        let registers = to as u8 | (from as u8) << 4;
        self.instructions.push(u64::from_le_bytes([opcode, registers, o0, o1, v0, v1, v2, v3]));
        self
    }

    pub fn set_wide(&mut self, to: Register, value: u64) -> &mut Self {
        self.push(0x18, (to, 0), Register::R0, value as i32);
        self.push(0, (Register::R0, 0), Register::R0, (value >> 32) as i32)
    }

    pub fn set_map(&mut self, to: Register, map: BorrowedFd<'_>) -> &mut Self {
        // The 1 in place of a register says that the constant is a map's descriptor.
        self.push(0x18, (to, 0), Register::R1, map.as_raw_fd());
        self.push(0, (Register::R0, 0), Register::R0, 0)
    }

    pub fn set_address(&mut self, to: Register, (base, offset): Address) -> &mut Self {
        self.set(to, base).add(to, i32::from(offset))
    }

    /// Reads the register's low 16 bits as a big-endian number.
    pub fn swap_bytes_16(&mut self, register: Register) -> &mut Self {
        self.push(0xdc, (register, 0), Register::R0, 16)
    }

    pub fn load(&mut self, width: Width, to: Register, (base, offset): Address) -> &mut Self {
        self.push(0x61 | width as u8, (to, offset), base, 0)
    }

    pub fn store(&mut self, width: Width, to: Address, from: Register) -> &mut Self {
        self.push(0x63 | width as u8, to, from, 0)
    }

    /// Adds to a word atomically, in no order with other accesses.
    pub fn atomic_add(&mut self, to: Address, register: Register) -> &mut Self {
        self.push(0xdb, to, register, 0x00)
    }

    /// The same, but it leaves the old word in the register, and is a full memory barrier.
    pub fn fetch_add(&mut self, to: Address, register: Register) -> &mut Self {
        self.push(0xdb, to, register, 0x01)
    }

    /// Exchanges a word with the register. It is a full memory barrier.
    pub fn exchange(&mut self, with: Address, register: Register) -> &mut Self {
        self.push(0xdb, with, register, 0xe1)
    }

    pub fn call(&mut self, helper: Helper) -> &mut Self {
        self.push(0x85, (Register::R0, 0), Register::R0, helper as i32)
    }

    /// A call that points `R0` at the entry whose number is in `R1`.
    pub fn look_up(&mut self, array: &Array, if_missing: Label) -> &mut Self {
        use Register::*;
        self.store(Width::U32, Self::KEY, R1).set_address(R2, Self::KEY).set_map(R1, array.map());
        self.call(Helper::MapLookupElem).jump_if(R0, Test::Equal, 0, if_missing)
    }

    /// Ends the program with the result in `R0`.
    pub fn exit(&mut self) -> &mut Self {
        self.push(0x95, (Register::R0, 0), Register::R0, 0)
    }

    pub fn labels<const COUNT: usize>(&mut self) -> [Label; COUNT] {
        std::array::from_fn(|_| {
            self.places.push(None);
            Label(self.places.len() - 1)
        })
    }

    /// Makes the next instruction the label's target.
    pub fn place(&mut self, label: Label) -> &mut Self {
        self.places[label.0] = Some(self.instructions.len());
        self
    }

    pub fn jump(&mut self, to: Label) -> &mut Self {
        self.jumps.push((self.instructions.len(), to));
        self.push(0x05, (Register::R0, 0), Register::R0, 0)
    }

    pub fn jump_if(
        &mut self,
        left: Register,
        test: Test,
        right: impl Operand,
        to: Label,
    ) -> &mut Self {
        let (kind, right, constant) = right.parts();
        self.jumps.push((self.instructions.len(), to));
        self.push(test as u8 | kind | 0x05, (left, 0), right, constant)
    }

    pub fn finish(mut self) -> Vec<u64> {
        for (at, label) in self.jumps {
            let target = self.places[label.0].expect("every label is placed");
            self.instructions[at] |= u64::from(target.wrapping_sub(at + 1) as u16) << 16;
        }
        self.instructions
    }
}
