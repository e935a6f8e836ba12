//! Tables of GF(2^8), built at compile time, and the products of Lagrange's formula.

/// The powers of 2, which generates the field. They go round three times, so that a sum of three logarithms is in range.
const POWERS: [u8; 3 * 256] = {
    let (mut powers, mut at) = ([1u8; _], 1);
    while at < powers.len() {
        powers[at] = powers[at - 1] << 1 ^ if powers[at - 1] >= 0x80 { 0x1D } else { 0 };
        at += 1;
    }
    powers
};

/// Zero has no logarithm. It gets 0, so that it drops out of products.
const LOGS: [u8; 256] = {
    let (mut logs, mut at) = ([0; 256], 0);
    while at < 255 {
        logs[POWERS[at] as usize] = at as u8;
        at += 1;
    }
    logs
};

/// `SHIFTED_LOGS[low][x]` is the logarithm of `x ^ low`.
static SHIFTED_LOGS: [[u8; 256]; 16] = {
    let (mut table, mut at) = ([[0; 256]; 16], 0);
    while at < 16 * 256 {
        table[at / 256][at % 256] = LOGS[(at % 256) ^ (at / 256)];
        at += 1;
    }
    table
};

pub const fn divide(value: u8, divisor: u8) -> u8 {
    let power = 255 + LOGS[value as usize] as usize - LOGS[divisor as usize] as usize;
    if value == 0 { 0 } else { POWERS[power] }
}

/// For each point `x`, the product of `x - j` over the known points `j` other than `x`.
pub struct Products {
    logs: [[u8; 16]; 16],
}

impl Products {
    /// The products for the points up to `highest`, sixteen at a time.
    #[inline(always)]
    pub fn new(known: &[(u8, &[u8])], highest: u8) -> Self {
        let mut logs = [[0; 16]; 16];
        for (high, total) in (0..=highest >> 4).zip(&mut logs) {
            let mut sums = [0; 16];
            for (j, _) in known {
                let logs = SHIFTED_LOGS[usize::from(j & 15)].as_chunks::<16>().0
                    [usize::from(high ^ j >> 4)];
                sums = std::array::from_fn(|low| sums[low] + u16::from(logs[low]));
            }
            *total = sums.map(|sum: u16| (sum % 255) as u8);
        }
        Self { logs }
    }

    #[cfg(target_arch = "x86_64")]
    #[inline]
    pub fn at(&self, x: u8) -> u8 {
        POWERS[usize::from(self.logs.as_flattened()[usize::from(x)])]
    }

    /// What the known shard at `i` is divided by, in the sum for the shard at `x`.
    #[inline(always)]
    pub fn divisor(&self, i: u8, x: u8) -> u8 {
        let log = |point: u8| usize::from(self.logs.as_flattened()[usize::from(point)]);
        POWERS[log(i) + usize::from(LOGS[usize::from(x ^ i)]) + 255 - log(x)]
    }
}
