//! Who may start a handshake, which costs about 0.3 ms before any key is proved.
//!
//! Listed addresses have seats and a rate of their own, so a flood from elsewhere takes nothing
//! from them. Others get their share too: a peer may connect from another address than it listens on.

use std::collections::HashSet;
use std::net::IpAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use super::seats::{Seat, Seats};
use crate::list::PeerList;

const SEATS: usize = 128;
/// This keeps each lane under a third of a core.
const HANDSHAKES_PER_PERIOD: u32 = 100;
const PERIOD: Duration = Duration::from_millis(100);

pub(super) struct Door {
    /// The list that `addresses` came from.
    list: Weak<PeerList>,
    addresses: HashSet<IpAddr>,
    listed: Lane,
    others: Lane,
}

struct Lane {
    seats: Seats,
    period_end: Instant,
    begun: u32,
}

impl Lane {
    fn new() -> Self {
        Self { seats: Seats::new(SEATS), period_end: Instant::now(), begun: 0 }
    }

    /// `None` until `period_end`, once this period's handshakes are used up.
    fn take(&mut self) -> Option<Seat> {
        let now = Instant::now();
        if now >= self.period_end {
            (self.period_end, self.begun) = (now + PERIOD, 0);
        }
        (self.begun < HANDSHAKES_PER_PERIOD).then(|| {
            self.begun += 1;
            self.seats.take()
        })
    }
}

impl Door {
    pub fn new() -> Self {
        let (list, addresses) = Default::default();
        Self { list, addresses, listed: Lane::new(), others: Lane::new() }
    }

    /// Over the rate, a listed address waits. Any other is refused, or it would hold up the queue.
    pub async fn seat_for(&mut self, from: IpAddr, list: Arc<PeerList>) -> Option<Seat> {
        if self.list.as_ptr() != Arc::as_ptr(&list) {
            self.addresses =
                list.peers().iter().map(|peer| peer.address.ip().to_canonical()).collect();
            self.list = Arc::downgrade(&list);
        }
        if !self.addresses.contains(&from.to_canonical()) {
            return self.others.take();
        }
        loop {
            match self.listed.take() {
                None => sleep_until(self.listed.period_end).await,
                seat => return seat,
            }
        }
    }
}
