//! With whom a node exchanges tickets.

use std::cmp::Reverse;
use std::collections::HashSet;

use keelway_signature::PublicKey;
use keelway_tickets::{Party, TicketKey};

use super::state::State;
use super::{Directory, Record};
use crate::Peer;

impl Directory {
    /// The node's spares and its primary, and then the members that have a record, by their stakes in `slot`.
    pub fn parties(&self, slot: u64) -> Vec<Party> {
        let state = self.state();
        let (mut members, list) = (state.members_as_parties(), &state.membership.list);
        let stake = |key| list.find(&key).and_then(|it| it.stake_at(slot));
        members.sort_by_cached_key(|it| {
            (it.identity != state.member, Reverse(stake(it.identity)), it.identity)
        });
        state.spares_as_parties().chain(members).collect()
    }
}

impl State {
    /// Takes the statement of a caller that has proved the key `spare`.
    pub(super) fn note_spares_ticket_key(&mut self, spare: PublicKey, ticket_key: TicketKey) {
        let mut known = self.book.spares_ticket_keys.clone();
        known.insert(spare, ticket_key);
        known.retain(|key, _| self.has_spare(key));
        self.is_changed |= known != self.book.spares_ticket_keys;
        self.book.spares_ticket_keys = known;
    }

    fn spares_as_parties(&self) -> impl Iterator<Item = Party> {
        self.relatives().filter_map(|node| {
            let ticket_key = *self.book.spares_ticket_keys.get(&node.key)?;
            Some(Party { identity: node.key, ticket_key, address: Some(node.address) })
        })
    }

    /// A member that rotates its key has two at one address. The newer record is that of the key in use.
    fn members_as_parties(&self) -> Vec<Party> {
        let mut records = Vec::from_iter(
            self.book.records.values().filter(|it| self.may_be_member(&it.identity)),
        );
        records.retain(|it| !self.book.lapsed.contains(&it.identity));
        records.sort_by_key(|it| Reverse(it.issued));
        let mut taken = HashSet::from([Peer::UNKNOWN]);
        let party = |record: &Record| Party {
            identity: record.identity,
            ticket_key: record.contact.ticket_key,
            address: self
                .location(&record.identity)
                .map(|it| it.address)
                .filter(|it| taken.insert(*it)),
        };
        records.into_iter().map(party).collect()
    }
}
