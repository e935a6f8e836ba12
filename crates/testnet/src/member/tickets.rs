//! The records and tickets of the members that are only addresses.

use std::time::Duration;

use keelway_peers::net::{Contact, Rank, Record};
use keelway_tickets::{Circle, Keyring, Party, Ticket, TicketSecret};

use super::MEMBERS;
use crate::run::Run;
use crate::traffic::HONEST_SOURCES;

/// A ticket is honoured for longer than this after it has changed.
const RENEWAL_GAP: Duration = Duration::from_secs(120);

/// For each [`RENEWAL_GAP`] of the run, each member's ticket for the node. Empty without `--member`.
#[derive(Default)]
pub(crate) struct Tickets(Vec<Vec<Ticket>>);

impl Tickets {
    pub fn new(plan: &crate::plan::Plan, address: std::net::SocketAddr) -> Self {
        let Some(_) = plan.member else { return Self::default() };
        let (chain, start) = (&plan.chain, Duration::from_millis(plan.start_unix_ms));
        let node = TicketSecret::of(&chain.seed.identity(0));
        let node =
            Party { identity: node.identity(), ticket_key: node.key(), address: Some(address) };
        let mut tickets = vec![Vec::new(); 1 + plan.end().div_duration_f64(RENEWAL_GAP) as usize];
        for member in 0..MEMBERS {
            let (keyring, key) = (Keyring::default(), chain.seed.identity(member));
            keyring.set((&key, chain.chain_version), Circle::Members, vec![node], start);
            for (renewal, tickets) in (0..).zip(&mut tickets) {
                keyring.renew(start + RENEWAL_GAP * renewal);
                tickets.extend(keyring.book().ticket_for(address).copied());
            }
        }
        Self(tickets)
    }

    fn of(&self, member: usize, now: Duration) -> &[u8] {
        let present =
            self.0.get((now.as_secs() / RENEWAL_GAP.as_secs()) as usize).or(self.0.last());
        present.map_or(&[], |tickets| &tickets[member].0)
    }
}

impl Run {
    /// What an honest source puts at the end of its datagrams.
    pub fn honest_ticket(&self, source: u16, now: Duration) -> &[u8] {
        let old_sources =
            self.plan.member.map_or(1.0, |it| it.old_senders) * f64::from(HONEST_SOURCES);
        if f64::from(source) < old_sources {
            &[]
        } else {
            self.tickets.of(1 + usize::from(source), now)
        }
    }

    /// What ends the hostile packet with this number. The last third of the members take turns.
    pub fn hostile_ticket(&self, number: u64, now: Duration) -> &[u8] {
        match self.plan.noise.has_tickets {
            true => self.tickets.of(MEMBERS - 1 - number as usize % (MEMBERS / 3), now),
            false => &[],
        }
    }
}

/// Gives a new node the records that it would have from an earlier run.
pub(crate) fn write_records(run: &Run) -> anyhow::Result<()> {
    let (chain, mut text) = (&run.plan.chain, String::new());
    let rank = Rank { takeover: 0, since: 0, instance: 0, stands_in_for: 0 };
    for (member, &address) in run.addresses.iter().enumerate().skip(1) {
        let key = chain.seed.identity(member);
        let contact = Contact::new(address.into(), <_>::default(), <_>::default(), &key);
        let record = Record::sign(contact, (0, rank), &key, chain.chain_version)?;
        text += &(hex::encode(record.bytes()) + "\n");
    }
    std::fs::create_dir_all(run.data_dir(0))?;
    Ok(std::fs::write(run.data_dir(0).join("records"), text)?)
}
