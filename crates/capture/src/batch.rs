//! Datagrams packed into one reusable buffer.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

/// One UDP datagram of a capture.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Datagram<'a> {
    /// When it was captured, since the Unix epoch. Stamps can run backwards.
    pub unix_time: Duration,
    /// Who sent it.
    pub source: SocketAddr,
    /// The UDP payload, or as much of it as the capture holds.
    pub payload: &'a [u8],
}

/// Datagrams in file order.
#[derive(Debug, Default)]
pub struct Batch {
    payloads: Vec<u8>,
    entries: Vec<(Duration, SocketAddr, Range<usize>)>,
}

impl Batch {
    /// The datagrams, oldest first.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Datagram<'_>> {
        self.entries.iter().map(|(unix_time, source, bytes)| Datagram {
            unix_time: *unix_time,
            source: *source,
            payload: &self.payloads[bytes.clone()],
        })
    }

    /// How many datagrams it holds.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether it holds none.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub(crate) fn clear(&mut self) {
        self.payloads.clear();
        self.entries.clear();
    }

    pub(crate) fn push(&mut self, datagram: Datagram) {
        let start = self.payloads.len();
        self.payloads.extend_from_slice(datagram.payload);
        self.entries.push((datagram.unix_time, datagram.source, start..self.payloads.len()));
    }
}
