//! A ticket is the last 12 bytes of a datagram. It changes each hour, so a stolen one soon ends.
//!
//! Each pair changes at a time of its own. A receiver so needs two tickets for only a few senders at
//! once, and those of 2,500 members fit in one steering program.

use std::ops::RangeInclusive;
use std::time::Duration;

pub use keelway_types::TICKET_BYTES;

use crate::{Direction, PairSecret, Purpose};

const PERIOD: Duration = Duration::from_secs(3600);
/// How far two nodes' clocks may differ before some tickets are not honoured.
const CLOCK_SLACK: Duration = Duration::from_secs(150);

/// What one node puts at the end of its datagrams to another.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Ticket(pub [u8; TICKET_BYTES]);

impl Ticket {
    /// The bytes that are the datagram's ticket, if it has one.
    #[inline]
    pub fn at_end_of(datagram: &[u8]) -> Option<Self> {
        datagram.last_chunk().copied().map(Self)
    }

    /// The 31 bits that the kernel compares. With the top bit, each comparison would take two steps there.
    pub fn prefix(&self) -> u32 {
        u32::from_be_bytes(self.0.as_chunks().0[0]) >> 1
    }
}

/// The tickets of one direction of a pair.
pub(crate) struct Series<'a> {
    secret: &'a PairSecret,
    direction: Direction,
    phase_s: u64,
}

impl<'a> Series<'a> {
    pub fn new(secret: &'a PairSecret, direction: Direction) -> Self {
        let phase_s = u64::from_le_bytes(secret.key(Purpose::Phase, direction)) % PERIOD.as_secs();
        Self { secret, direction, phase_s }
    }

    /// The ticket to send at this Unix time.
    pub fn at(&self, unix: Duration) -> Ticket {
        self.of_period(self.period_at(unix))
    }

    /// The one or two tickets to honour at this Unix time.
    pub fn around(self, unix: Duration) -> impl Iterator<Item = Ticket> {
        self.periods_around(unix).map(move |period| self.of_period(period))
    }

    fn periods_around(&self, unix: Duration) -> RangeInclusive<u64> {
        self.period_at(unix.saturating_sub(CLOCK_SLACK))..=self.period_at(unix + CLOCK_SLACK)
    }

    fn period_at(&self, unix: Duration) -> u64 {
        (unix.as_secs() + self.phase_s) / PERIOD.as_secs()
    }

    fn of_period(&self, period: u64) -> Ticket {
        Ticket(self.secret.key(Purpose::Ticket(period), self.direction))
    }
}
