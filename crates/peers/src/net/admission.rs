//! Who may start a handshake, which costs about 0.3 ms before any key is proved.
//!
//! The addresses of members and spares have permits and a rate of their own, so a flood from elsewhere
//! takes nothing from them. Others get their share too: a peer may connect from another address than it listens on.
//!
//! Within a lane, an address may use whatever the others leave, and is the first to lose it.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Weak};
use std::time::Duration;

use keelway_types::LeakyBucket;
use tokio::time::{Instant, sleep};

use super::permits::{Permit, Permits};
use crate::list::PeerList;

const PERMITS: usize = 128;
/// One handshake in this time keeps each lane under a third of a core.
const PACE: Duration = Duration::from_millis(1);
/// The handshakes that a quiet lane saves up.
const BURST: u32 = 100;
const HALF_LIFE: Duration = Duration::from_secs(10);

/// The permits for handshakes, by address.
pub struct Admission {
    /// The list that `peers_at` came from.
    list: Weak<PeerList>,
    peers_at: HashMap<IpAddr, u32>,
    listed: Lane,
    others: Lane,
}

struct Lane {
    permits: Permits<IpAddr>,
    /// Its clock counts from `opened_at`.
    handshakes: LeakyBucket,
    opened_at: Instant,
    /// Each address's handshakes, halved in each [`HALF_LIFE`]. The pace bounds its size.
    begun: HashMap<IpAddr, u32>,
    halved_at: Instant,
}

enum Verdict {
    Admitted(Permit),
    /// The lane is used up, and not by this address.
    Wait,
    Refused,
}

impl Lane {
    fn new(now: Instant) -> Self {
        Self {
            permits: Permits::new(PERMITS),
            handshakes: LeakyBucket::default(),
            opened_at: now,
            begun: HashMap::new(),
            halved_at: now,
        }
    }

    /// The more an address has had for each of its `peers`, the more of the burst it must leave.
    /// So a flood never drains the lane to where a lighter user is stopped.
    fn take(&mut self, from: IpAddr, peers: u32, now: Instant) -> Verdict {
        self.forget(now);
        let must_leave = (self.begun.get(&from).unwrap_or(&0) / peers).isqrt();
        let age = now - self.opened_at;
        if self.handshakes.debt(age) + PACE * (1 + must_leave) > PACE * BURST {
            return if must_leave == 0 { Verdict::Wait } else { Verdict::Refused };
        }
        self.handshakes.charge(PACE, age);
        *self.begun.entry(from).or_default() += 1;
        Verdict::Admitted(
            self.permits.take_or_blame(from, 1, |of| *self.begun.get(&of).unwrap_or(&0)),
        )
    }

    fn forget(&mut self, now: Instant) {
        let half_lives = (now - self.halved_at).div_duration_f32(HALF_LIFE) as u32;
        if half_lives > 0 {
            self.halved_at = now;
            self.begun.retain(|_, begun| {
                *begun = begun.unbounded_shr(half_lives);
                *begun > 0
            });
        }
    }
}

impl Default for Admission {
    fn default() -> Self {
        let ((list, peers_at), now) = (Default::default(), Instant::now());
        Self { list, peers_at, listed: Lane::new(now), others: Lane::new(now) }
    }
}

impl Admission {
    /// Waiting holds up the kernel's queue, so only a listed address waits, and only until it has
    /// had one handshake for each of its peers. A spare's address counts as listed.
    pub async fn permit_for(
        &mut self,
        from: IpAddr,
        list: Arc<PeerList>,
        has_spare: bool,
    ) -> Option<Permit> {
        if self.list.as_ptr() != Arc::as_ptr(&list) {
            self.peers_at.clear();
            for peer in list.peers() {
                *self.peers_at.entry(peer.address.ip().to_canonical()).or_default() += 1;
            }
            self.list = Arc::downgrade(&list);
        }
        let from = from.to_canonical();
        let peers = self.peers_at.get(&from).copied().or(has_spare.then_some(1));
        let (lane, from) = match peers {
            Some(_) => (&mut self.listed, from),
            None => (&mut self.others, network_of(from)),
        };
        loop {
            match lane.take(from, peers.unwrap_or(1), Instant::now()) {
                Verdict::Admitted(permit) => return Some(permit),
                Verdict::Wait if peers.is_some() => sleep(PACE).await,
                Verdict::Wait | Verdict::Refused => return None,
            }
        }
    }
}

/// One IPv6 host usually has a whole /64.
fn network_of(address: IpAddr) -> IpAddr {
    match address {
        IpAddr::V4(_) => address,
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::net::Ipv4Addr;

    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    /// For a minute, `flooders` addresses make 10,000 connections a second between them and sit
    /// still. From the fifth second on, a peer connects every other second and takes half of one.
    fn a_distant_peer_gets_through(flooders: u32, peers_at_each: u32) {
        let (start, honest) = (Instant::now(), IpAddr::from([192, 0, 2, 1]));
        let (mut lane, mut flood_permits) = (Lane::new(start), VecDeque::new());
        let (mut honest_permit, mut admitted, mut turn) = (None, 0, 0);
        for millisecond in 0..60_000 {
            let now = start + Duration::from_millis(millisecond);
            for _ in 0..10 {
                turn += 1;
                let from = Ipv4Addr::from_bits(turn % flooders).into();
                match lane.take(from, peers_at_each, now) {
                    Verdict::Admitted(permit) => {
                        admitted += 1;
                        flood_permits.retain_mut(|permit: &mut Permit| is_kept(permit));
                        flood_permits.push_back(permit);
                    }
                    Verdict::Wait => assert!(millisecond < 5000, "a flood holds up the queue"),
                    Verdict::Refused => {}
                }
            }
            if millisecond % 2000 == 1000 && millisecond >= 5000 {
                let Verdict::Admitted(permit) = lane.take(honest, 1, now) else {
                    panic!("no permit after {millisecond} ms");
                };
                honest_permit = Some(permit);
            } else if millisecond % 2000 == 1500 {
                assert!(honest_permit.take().is_none_or(|mut permit| is_kept(&mut permit)));
            }
        }
        assert!(admitted <= 60_000 + BURST);
    }

    /// Strangers call 2,000 times a second, each from a fresh address, and `caller` twice a second.
    async fn is_always_admitted(stranger: fn(u32) -> IpAddr, has_spare: bool) -> bool {
        let listed =
            crate::Peer::new(keelway_signature::PublicKey([1; 32]), ([192, 0, 2, 1], 1).into(), 1);
        let (list, caller) =
            (Arc::new(PeerList::new(vec![listed]).unwrap()), [192, 0, 2, 2].into());
        let mut admission = Admission::default();
        for call in 0..20_000 {
            tokio::time::advance(PACE / 2).await;
            admission.permit_for(stranger(call), list.clone(), false).await;
            if call % 1000 == 999
                && admission.permit_for(caller, list.clone(), has_spare).await.is_none()
            {
                return false;
            }
        }
        true
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_from_fresh_addresses_keeps_no_spare_out() {
        assert!(is_always_admitted(|call| Ipv4Addr::from_bits(call).into(), true).await);
    }

    #[tokio::test(start_paused = true)]
    async fn the_addresses_of_one_ipv6_network_count_as_one() {
        let in_one_network =
            |call| Ipv6Addr::from_bits(0x2001_0db8 << 96 | u128::from(call)).into();
        assert!(is_always_admitted(in_one_network, false).await);
    }

    fn is_kept(permit: &mut Permit) -> bool {
        permit.try_recv() == Err(TryRecvError::Empty)
    }

    #[test]
    fn floods_use_up_only_what_others_leave() {
        for (flooders, peers_at_each) in [(1, 1), (1, 800), (10, 1), (199, 1)] {
            a_distant_peer_gets_through(flooders, peers_at_each);
        }
    }
}
