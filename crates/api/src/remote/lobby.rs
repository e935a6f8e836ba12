//! The connections that have not made a good call yet. They take no seat, and the lobby is never too full
//! for a newcomer. Addresses are grouped by the role that they have shown before, if any. In the group with
//! the most connections, the address with the most loses its oldest, so no group can shut out another.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::limits::client::Role;

pub(crate) const MOST_WAITING: usize = 32;
/// For the TLS handshake and the first call's headers.
const WAITING_TIME: Duration = Duration::from_secs(10);
/// For each role.
const MOST_KNOWN_ADDRESSES: usize = 64;
/// What a stranger's connection counts for. So beside known clients, strangers keep a quarter of the lobby.
const STRANGERS_WEIGHT: usize = 3;

#[derive(Default)]
pub(crate) struct Lobby(Mutex<State>);

#[derive(Default)]
struct State {
    /// Oldest first, each with what closes it.
    waiting: Vec<(IpAddr, Arc<Notify>)>,
    /// Where each role's last good calls came from.
    known: HashMap<Role, VecDeque<IpAddr>>,
}

impl State {
    fn role_of(&self, address: IpAddr) -> Option<Role> {
        let has_shown = |role: &Role| self.known.get(role).is_some_and(|it| it.contains(&address));
        [Role::Host, Role::Reader, Role::Entries].into_iter().find(has_shown)
    }

    /// The connection that makes way for the newest.
    fn loser(&self) -> usize {
        let guests = Vec::from_iter(self.waiting.iter().map(|it| (self.role_of(it.0), it.0)));
        let rank = |&at: &usize| {
            let group = guests.iter().filter(|it| it.0 == guests[at].0).count();
            let crowd = guests.iter().filter(|&&it| it == guests[at]).count();
            let weight = if guests[at].0.is_some() { 1 } else { STRANGERS_WEIGHT };
            (group * weight, crowd, Reverse(at))
        };
        (0..MOST_WAITING).max_by_key(rank).expect("the lobby is full")
    }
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
        let mut state = self.0.lock();
        state.waiting.push((address, must_close.clone()));
        if state.waiting.len() > MOST_WAITING {
            let loser = state.loser();
            state.waiting.remove(loser).1.notify_one();
        }
        Guest { lobby: self.clone(), address, must_close }
    }
}

impl Guest {
    /// Leaves the lobby for a seat.
    pub fn sit_down(&self, role: Role) {
        self.leave();
        let mut state = self.lobby.0.lock();
        let known = state.known.entry(role).or_default();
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

        first.sit_down(Role::Reader);
        let again = [lobby.enter(honest), lobby.enter(honest)];
        let _many = Vec::from_iter((0..200).map(|nth| lobby.enter([198, 51, 100, nth].into())));
        assert!(!again.iter().any(is_closed));
        assert!(timeout(2 * WAITING_TIME, again[0].closing_time()).await.is_ok());
        assert!(timeout(2 * WAITING_TIME, first.closing_time()).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_stranger_closes_none_of_many_known_clients_that_come_back_at_once() {
        let lobby = Arc::<Lobby>::default();
        let known = Vec::from_iter((0..20).map(|it| IpAddr::from([192, 0, 2, it])));
        known.iter().for_each(|&it| lobby.enter(it).sit_down(Role::Reader));
        let flood = || Vec::from_iter((0..100).map(|_| lobby.enter([198, 51, 100, 1].into())));
        let _before = flood();
        let honest = Vec::from_iter(known.iter().map(|&it| lobby.enter(it)));
        let _after = flood();
        assert!(!honest.iter().any(is_closed));
    }

    #[tokio::test(start_paused = true)]
    async fn readers_that_have_shown_a_token_push_out_neither_the_host_nor_a_new_address() {
        let (host, new) = (IpAddr::from([192, 0, 2, 1]), IpAddr::from([192, 0, 2, 2]));
        for addresses in [1, 8, 64, 200] {
            let lobby = Arc::<Lobby>::default();
            lobby.enter(host).sit_down(Role::Host);
            let readers = Vec::from_iter((0..addresses).map(|it| [198, 51, 100, it].into()));
            readers.iter().for_each(|&it| lobby.enter(it).sit_down(Role::Reader));
            let known = readers.iter().rev().take(MOST_KNOWN_ADDRESSES).cycle();
            let flood = || Vec::from_iter(known.clone().take(200).map(|&it| lobby.enter(it)));
            let _before = flood();
            let honest = [host, host, host, new].map(|it| lobby.enter(it));
            let _after = flood();
            assert!(!honest.iter().any(is_closed), "{addresses} addresses");
        }
    }
}
