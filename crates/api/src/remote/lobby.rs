//! The connections that have not made a good call yet. They take no seat, and the lobby is never too full
//! for a newcomer: the address with the most connections in it loses its oldest.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

pub(crate) const MOST_WAITING: usize = 32;
/// For the TLS handshake and the first call's headers.
const WAITING_TIME: Duration = Duration::from_secs(10);
const MOST_KNOWN_ADDRESSES: usize = 64;

#[derive(Default)]
pub(crate) struct Lobby(Mutex<State>);

#[derive(Default)]
struct State {
    /// Oldest first, each with what closes it.
    waiting: Vec<(IpAddr, Arc<Notify>)>,
    /// Where the last good calls came from. Strangers with many addresses can't push these out.
    known: VecDeque<IpAddr>,
}

/// One connection's place in the lobby.
pub(crate) struct Guest {
    lobby: Arc<Lobby>,
    pub address: IpAddr,
    must_close: Arc<Notify>,
}

/// One IPv6 machine has a whole /64.
fn machine_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits() >> 64 << 64).into(),
        ipv4 => ipv4,
    }
}

impl Lobby {
    pub fn enter(self: &Arc<Self>, address: IpAddr) -> Guest {
        let (address, must_close) = (machine_of(address), Arc::<Notify>::default());
        let State { waiting, known } = &mut *self.0.lock();
        waiting.push((address, must_close.clone()));
        if waiting.len() > MOST_WAITING {
            let crowd = |address| waiting.iter().filter(|it| it.0 == address).count();
            let rank = |&at: &usize| {
                let address = waiting[at].0;
                (!known.contains(&address), crowd(address), Reverse(at))
            };
            let loser = (0..MOST_WAITING).max_by_key(rank).expect("the lobby is full");
            waiting.remove(loser).1.notify_one();
        }
        Guest { lobby: self.clone(), address, must_close }
    }
}

impl Guest {
    /// Leaves the lobby for a seat.
    pub fn sit_down(&self) {
        self.leave();
        let known = &mut self.lobby.0.lock().known;
        known.retain(|&it| it != self.address);
        known.push_front(self.address);
        known.truncate(MOST_KNOWN_ADDRESSES);
    }

    /// Returns whether it was still waiting.
    fn leave(&self) -> bool {
        let waiting = &mut self.lobby.0.lock().waiting;
        waiting.extract_if(.., |it| Arc::ptr_eq(&it.1, &self.must_close)).count() > 0
    }

    /// Resolves if it has lost its place, or has waited for too long.
    pub async fn closing_time(&self) {
        if timeout(WAITING_TIME, self.must_close.notified()).await.is_err() && !self.leave() {
            std::future::pending().await
        }
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.leave();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn is_closed(guest: &Guest) -> bool {
        guest.closing_time().now_or_never().is_some()
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_pushes_out_only_its_own_and_never_an_address_that_has_shown_a_token() {
        let (lobby, honest) = (Arc::<Lobby>::default(), IpAddr::from([192, 0, 2, 1]));
        let first = lobby.enter(honest);
        let one_machine = |nth| lobby.enter([0x2001, 0xdb8, 0, 0, 0, 0, 0, nth].into());
        let crowd = Vec::from_iter((0..200).map(one_machine));
        assert!(!is_closed(&first));
        assert_eq!(crowd.iter().filter(|it| !is_closed(it)).count(), MOST_WAITING - 1);

        first.sit_down();
        let again = [lobby.enter(honest), lobby.enter(honest)];
        let _many = Vec::from_iter((0..200).map(|nth| lobby.enter([198, 51, 100, nth].into())));
        assert!(!again.iter().any(is_closed));
        assert!(timeout(2 * WAITING_TIME, again[0].closing_time()).await.is_ok());
        assert!(timeout(2 * WAITING_TIME, first.closing_time()).await.is_err());
    }
}
