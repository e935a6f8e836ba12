//! A round: what the relay sends in one go, as GSO batches. The kernel or the network card cuts a
//! batch into datagrams, so it costs little more to send than one of them.

use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// A batch must fit in 64 KiB.
const BATCH_DATAGRAMS: usize = 48;
const SENDS_PER_SHARE: usize = 32;
/// A send costs about as much as copying this many datagrams.
const DATAGRAMS_PER_SEND: usize = 16;

/// Datagrams of one length, end to end.
pub(super) struct Batch {
    pub bytes: Vec<u8>,
    pub datagram_bytes: usize,
    /// Whether it counts against the member's upload. `forward-to` may be on this machine.
    pub is_paced: bool,
}

impl Batch {
    pub fn datagrams(&self) -> usize {
        self.bytes.len() / self.datagram_bytes
    }
}

#[derive(Default)]
pub(super) struct Round {
    batches: Vec<Batch>,
    sends: Vec<(usize, SocketAddr)>,
    /// How many shares the threads have taken.
    taken: AtomicUsize,
}

impl Round {
    /// Sends each of `datagrams` to each address.
    pub fn add(&mut self, mut datagrams: Vec<&[u8]>, to: &[SocketAddr], is_paced: bool) {
        datagrams.sort_by_key(|datagram| datagram.len());
        let lengths = datagrams.chunk_by(|a, b| a.len() == b.len());
        for batch in lengths.flat_map(|same| same.chunks(BATCH_DATAGRAMS)) {
            self.sends.extend(to.iter().map(|&to| (self.batches.len(), to)));
            let (bytes, datagram_bytes) = (batch.concat(), batch[0].len());
            self.batches.push(Batch { bytes, datagram_bytes, is_paced });
        }
    }

    /// About how many lone datagrams would cost as much CPU.
    pub fn cost(&self) -> usize {
        let datagrams: usize = self.sends.iter().map(|&(at, _)| self.batches[at].datagrams()).sum();
        self.sends.len() + datagrams / DATAGRAMS_PER_SEND
    }

    /// The next few sends. Any number of threads may share a round in this way.
    pub fn take_share(&self) -> Option<Vec<(&Batch, SocketAddr)>> {
        let (number, shares) =
            (self.taken.fetch_add(1, Relaxed), self.sends.len().div_ceil(SENDS_PER_SHARE));
        // They are equal, since a share of one send could not tell its peer's fault from the uplink's.
        let start = |number| number * self.sends.len() / shares;
        let share = (number < shares).then(|| &self.sends[start(number)..start(number + 1)])?;
        Some(share.iter().map(|&(at, to)| (&self.batches[at], to)).collect())
    }
}
