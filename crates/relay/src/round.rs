//! A round: what the relay sends in one go, as GSO batches. The kernel or the network card cuts a
//! batch into datagrams, so it costs little more to send than one of them.

use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use keelway_peers::{Uplink, Upload};

/// A batch must fit in 64 KiB.
pub(super) const BATCH_DATAGRAMS: usize = 48;
const SENDS_PER_SHARE: usize = 32;
/// A send costs about as much as copying this many datagrams.
const DATAGRAMS_PER_SEND: usize = 16;

/// The kernel gathers its parts, so the relay copies no fragment.
#[derive(Clone)]
pub(super) struct Datagram {
    pub bytes: Bytes,
    pub permit: Option<[u8; 8]>,
}

impl Datagram {
    pub fn plain(bytes: Bytes) -> Self {
        Self { bytes, permit: None }
    }

    pub fn parts(&self) -> impl Iterator<Item = &[u8]> {
        std::iter::once(&self.bytes[..]).chain(self.permit.as_ref().map(|it| &it[..]))
    }

    pub fn len(&self) -> usize {
        self.parts().map(<[u8]>::len).sum()
    }
}

/// Datagrams of one length, and at least one.
pub(super) struct Batch {
    pub datagrams: Vec<Datagram>,
    /// Whether it waits for the member's upload. `forward-to` may be on this machine.
    pub is_paced: bool,
}

impl Batch {
    /// Puts `datagrams` into as few batches of up to `most` as their lengths allow.
    pub fn gather(
        datagrams: impl IntoIterator<Item = Datagram>,
        most: usize,
        is_paced: bool,
    ) -> Vec<Self> {
        let mut batches = Vec::<Self>::new();
        for datagram in datagrams {
            let alike = batches.iter_mut().rfind(|it| it.datagram_bytes() == datagram.len());
            match alike.filter(|it| it.datagrams() < most) {
                Some(batch) => batch.datagrams.push(datagram),
                None => batches.push(Self { datagrams: vec![datagram], is_paced }),
            }
        }
        batches.sort_by_key(Self::datagram_bytes);
        batches
    }

    pub fn datagrams(&self) -> usize {
        self.datagrams.len()
    }

    pub fn datagram_bytes(&self) -> usize {
        self.datagrams[0].len()
    }
}

pub(super) type Send<'a> = (&'a Batch, SocketAddr);

pub(super) struct Round {
    /// The most datagrams in a paced batch.
    paced_batch: usize,
    batches: Vec<Batch>,
    sends: Vec<(usize, SocketAddr)>,
    /// How many shares the threads have taken.
    taken: AtomicUsize,
}

impl Round {
    /// A batch leaves at once, so it must fit in a burst of this upload.
    pub fn new(upload: Upload) -> Self {
        let (batches, sends, taken) = Default::default();
        Self { paced_batch: Uplink::burst(upload).min(BATCH_DATAGRAMS), batches, sends, taken }
    }

    /// Sends a copy of each of `datagrams` to each address.
    pub fn add(&mut self, datagrams: Vec<&[u8]>, to: &[SocketAddr], is_paced: bool) {
        let copies = datagrams.into_iter().map(Bytes::copy_from_slice);
        self.add_shared(copies.map(Datagram::plain), to, is_paced);
    }

    /// The same without a copy.
    pub fn add_shared(
        &mut self,
        datagrams: impl IntoIterator<Item = Datagram>,
        to: &[SocketAddr],
        is_paced: bool,
    ) {
        let most = if is_paced { self.paced_batch } else { BATCH_DATAGRAMS };
        for batch in Batch::gather(datagrams, most, is_paced) {
            self.sends.extend(to.iter().map(|&to| (self.batches.len(), to)));
            self.batches.push(batch);
        }
    }

    /// About how many lone datagrams would cost as much CPU.
    pub fn cost(&self) -> usize {
        self.sends.len() + self.datagrams() / DATAGRAMS_PER_SEND
    }

    pub fn datagrams(&self) -> usize {
        self.sends.iter().map(|&(at, _)| self.batches[at].datagrams()).sum()
    }

    /// The next few sends. Any number of threads may share a round in this way.
    pub fn take_share(&self) -> Option<Vec<Send<'_>>> {
        let (number, shares) =
            (self.taken.fetch_add(1, Relaxed), self.sends.len().div_ceil(SENDS_PER_SHARE));
        // They are equal, since a share of one send could not tell its peer's fault from the uplink's.
        let start = |number| number * self.sends.len() / shares;
        let share = (number < shares).then(|| &self.sends[start(number)..start(number + 1)])?;
        Some(share.iter().map(|&(at, to)| (&self.batches[at], to)).collect())
    }
}

/// Cuts a share into parts that each fit in a burst of this upload, and counts their paced datagrams.
pub(super) fn bursts<'a, 'b>(
    mut share: &'a [Send<'b>],
    upload: Upload,
) -> impl Iterator<Item = (&'a [Send<'b>], u64)> {
    let most = Uplink::burst(upload);
    std::iter::from_fn(move || {
        let (mut sends, mut datagrams) = (0, 0);
        for (batch, _) in share {
            let paced = if batch.is_paced { batch.datagrams() } else { 0 };
            if sends > 0 && datagrams + paced > most {
                break;
            }
            (sends, datagrams) = (sends + 1, datagrams + paced);
        }
        Some((share.split_off(..sends).filter(|_| sends > 0)?, datagrams as u64))
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use keelway_peers::duty::WIRE_BYTES;

    use super::*;

    #[test]
    fn a_round_leaves_in_bursts_of_25_ms_of_the_upload() {
        for upload in [1, 20, 200, 10_000].map(Upload::from_mbit) {
            let (mut round, mut uplink, mut now) =
                (Round::new(upload), Uplink::default(), Duration::ZERO);
            let members =
                Vec::from_iter((1..8).map(|port| SocketAddr::from(([127, 0, 0, 1], port))));
            round.add(vec![&[0; 1228]; 512], &members, true);
            let mut sent = 0;
            while let Some(share) = round.take_share() {
                for (sends, datagrams) in bursts(&share, upload) {
                    now += uplink.wait_to_send(datagrams, upload, now);
                    sent += sends.iter().map(|it| it.0.datagrams() as u64).sum::<u64>();
                    let takes =
                        Duration::from_micros(sent * WIRE_BYTES * 8_000_000 / upload.bits_per_s());
                    assert!(takes <= now + Duration::from_micros(25_010), "{upload}");
                }
            }
            assert_eq!(sent, 7 * 512);
        }
    }
}
