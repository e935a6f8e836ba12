//! With whom a node exchanges tickets.

use std::cmp::Reverse;

use keelway_tickets::Party;

use super::Directory;
use crate::Peer;

impl Directory {
    /// The members that have a record, with the largest stakes of `slot` first.
    pub fn parties(&self, slot: u64) -> Vec<Party> {
        let state = self.state();
        let mut records = Vec::from_iter(state.book.records.values());
        let stake = |key| state.membership.list.find(key).and_then(|it| it.stake_at(slot));
        records.sort_by_cached_key(|it| Reverse(stake(&it.identity)));
        let members = records.iter().map(|record| {
            let address = state.location(&record.identity).map(|at| at.address);
            let address = address.filter(|at| *at != Peer::UNKNOWN);
            Party { identity: record.identity, ticket_key: record.contact.ticket_key, address }
        });
        members.collect()
    }
}
