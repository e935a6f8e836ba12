//! The newest record of each member, and this node's own.
//!
//! The book and the members' locations are kept apart. All nodes come to the same book, since the newest
//! record wins wherever it came from, so they agree on who has duty. But a record only says where to
//! ask: a location changes once the key is proved there, by the rule in [`super::greeter`].

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use keelway_backoff::Backoff;
use keelway_signature::PublicKey;
use tokio::time::Instant;

use super::directory::{Membership, Role};
use super::record::{Contact, Record, RecordError, UncheckedRecord};
use super::state::{Location, State};
use crate::list::{Peer, PeerList};
use crate::{Lapse, Zone};

/// The wait before an address that has not proved its key is asked again. It doubles each time.
const RETRY: Backoff = Backoff::from_secs(2, 120);
/// Exchanges take a record to all members in this time.
const SPREAD_TIME: Duration = Duration::from_secs(30);

/// A record as a node stores it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredRecord {
    /// The newest of its member.
    pub record: Record,
    /// Whether the member had proved its key at the record's address.
    pub is_proved: bool,
}

#[derive(Default)]
pub(super) struct Book {
    pub records: BTreeMap<PublicKey, Record>,
    /// Members whose record may name another address than their location: when to ask next, and the
    /// wait before that.
    unproved: BTreeMap<PublicKey, (Instant, Duration)>,
    /// The ticket keys of this node's spares, which have no records.
    pub spares_ticket_keys: BTreeMap<PublicKey, keelway_tickets::TicketKey>,
    /// Members whose record is of a delegation that does not hold. They keep their duty, so that all trees
    /// stay the same, but have no tickets.
    pub lapsed: BTreeSet<PublicKey>,
    /// What this node last signed. It is in `records` only while the node is the member.
    own: Option<Record>,
    /// That of the last record of this node's key that another run had signed, or that had another zone.
    replaced_contact: Option<Contact>,
    /// The IP address of a node that listens on every interface, once it has learnt that.
    pub own_ip: Option<IpAddr>,
    /// Rises whenever the stored form may have changed.
    pub revision: u64,
    /// A member has come, or changed its upload, since the list was made.
    is_list_stale: bool,
    /// When records last changed the list.
    list_changed_at: Option<Instant>,
    /// The placement is out of date. Thousands of members can prove their keys in a second, so those
    /// changes are published together.
    pub has_unpublished: bool,
}

impl Membership {
    /// Whether the members are the keys with stake and a record, and not those of a peer list.
    pub fn is_open(&self) -> bool {
        !self.entrypoints.is_empty()
    }

    /// Makes an open cluster's list. It always has the line of this node or of its primary.
    pub(super) fn derive_list(&mut self, book: &Book) {
        if !self.is_open() {
            return;
        }
        let staked = book.records.values().filter(|it| self.stakes.names(&it.identity));
        let mut members = BTreeMap::from_iter(staked.map(|it| (it.identity, it.contact.upload)));
        let me = self.endpoint.identity();
        // A takeover outlasts epochs without stake, unless the primary has stake in them.
        let may_follow = |primary: &PublicKey| self.takeover == 0 || self.stakes.names(primary);
        let member =
            self.primary.filter(|it| !self.stakes.names(&me) && may_follow(it)).unwrap_or(me);
        members.entry(member).or_insert(self.upload);
        self.stakes.list_of(members).into_iter().for_each(|list| self.list = Arc::new(list));
    }
}

impl Book {
    pub fn holding(stored: &[StoredRecord]) -> Self {
        let records = stored.iter().map(|it| (it.record.identity, it.record.clone())).collect();
        Self { records, ..Self::default() }
    }

    pub fn address(&self, member: &PublicKey) -> Option<SocketAddr> {
        self.records.get(member).map(|record| record.contact.address)
    }

    /// Whether it has a record of `me`, and otherwise only those of earlier keys at that address.
    pub fn has_only(&self, me: &PublicKey) -> bool {
        self.address(me)
            .is_some_and(|own| self.records.values().all(|it| it.contact.address == own))
    }

    /// The contacts that peers may have for this node, whose key is `me`.
    pub fn known_contacts(&self, me: &PublicKey) -> impl Iterator<Item = &Contact> {
        self.replaced_contact.iter().chain(self.records.get(me).map(|it| &it.contact))
    }

    /// Notes that the member's record or location has changed, so that the two may differ.
    pub fn note_change(&mut self, member: PublicKey) {
        self.revision += 1;
        if self.records.contains_key(&member) {
            // A member that signs record after record gets no more questions for that.
            self.unproved.entry(member).or_insert((Instant::now(), Duration::ZERO));
        }
    }
}

impl State {
    /// Members that were proved in an earlier run get fragments at once, as listed ones do.
    pub fn restore_locations(&mut self, stored: &[StoredRecord]) {
        for StoredRecord { record, is_proved } in stored {
            let (member, address) = (record.identity, record.contact.address);
            self.note_signatory(record.signatory(), record.issued, Some(record));
            if *is_proved && self.listed_address(&member) == Some(Peer::UNKNOWN) {
                self.moves.insert(member, Location { address, takeover: 0 });
            } else {
                self.book.note_change(member);
            }
        }
    }

    pub fn stored_records(&self) -> Vec<StoredRecord> {
        let store = |record: &Record| StoredRecord {
            record: record.clone(),
            is_proved: self.is_located_by(record),
        };
        self.book.records.values().map(store).collect()
    }

    /// Whether the book has a member besides this node. For a spare, its primary counts.
    pub fn has_record_of_a_peer(&self) -> bool {
        let is_peer = |key: &PublicKey| *key != self.identity() && self.location(key).is_some();
        self.book.records.keys().any(is_peer)
    }

    pub fn is_located_by(&self, record: &Record) -> bool {
        self.location(&record.identity).is_some_and(|at| at.address == record.contact.address)
    }

    /// Where to call a member. Any address will do for that, since the handshake proves the key.
    pub fn reach(&self, member: &PublicKey) -> Option<SocketAddr> {
        let fallback = (*member == self.member).then(|| self.fallback_address()).flatten();
        fallback.or_else(|| self.named_address(member))
    }

    /// The member's location, or else the address in its record.
    pub fn named_address(&self, member: &PublicKey) -> Option<SocketAddr> {
        let location = self.location(member)?.address;
        Some(self.book.address(member).filter(|_| location == Peer::UNKNOWN).unwrap_or(location))
    }

    /// Whether `key` is a member, or would be one with a record.
    pub fn may_be_member(&self, key: &PublicKey) -> bool {
        self.membership.stakes.names(key) || self.membership.list.find(key).is_some()
    }

    /// Call it after the list or the stakes have changed.
    pub fn review_book(&mut self) {
        if self.membership.is_open() && self.membership.stakes.is_empty() {
            return;
        }
        self.forget_strangers_delegates();
        let mut records = std::mem::take(&mut self.book.records);
        records.retain(|key, _| self.may_be_member(key));
        self.book.records = records.clone();
        records.into_keys().for_each(|member| self.book.note_change(member));
    }

    /// Checks a record that a peer has passed on, and keeps it if it is its member's newest.
    pub fn take_record(&mut self, bytes: &[u8]) -> Result<(), RecordError> {
        let record = UncheckedRecord::parse(bytes)?;
        self.check_is_wanted(&record)?;
        self.file(self.membership.endpoint.check_record(record)?)
    }

    /// Checks the record that a node with the key `from` gives as its own. It may be older than the
    /// book's, since another node may have that key too.
    pub fn check_own_record(&self, from: PublicKey, bytes: &[u8]) -> Result<Record, RecordError> {
        match self.book.records.get(&from).filter(|known| known.bytes() == bytes) {
            Some(known) => Ok(known.clone()),
            None => match UncheckedRecord::parse(bytes)? {
                record if record.identity != from => Err(RecordError::Forged),
                record => self.membership.endpoint.check_record(record),
            },
        }
    }

    /// Keeps such a record, unless it comes from another node than the one that is followed. So a
    /// second node with a member's key changes nothing, and its record does not spread.
    pub fn file_own_record(&mut self, record: &Record) {
        let is_located =
            self.location(&record.identity).is_some_and(|at| at.address != Peer::UNKNOWN);
        let is_first = !is_located && !self.book.records.contains_key(&record.identity);
        if is_first || self.is_located_by(record) {
            _ = self.file(record.clone());
        }
    }

    fn check_is_wanted(&self, record: &UncheckedRecord) -> Result<(), RecordError> {
        let delegates = self.membership.endpoint.delegates.lock();
        let is_early = record
            .delegation()
            .is_some_and(|it| matches!(delegates.check(it), Err(Lapse::Early(_))));
        // Between two keys only the member's own statement counts, since a thief may sign any time.
        let authority = |it: &UncheckedRecord| (it.authorized_at(), it.signatory().key());
        let replaces = |known: &Record| match known.signatory().key() == record.signatory().key() {
            true => record.is_newer_than(known),
            false => !is_early && authority(record) > authority(known),
        };
        let known = self.book.records.get(&record.identity);
        if !self.may_be_member(&record.identity) {
            Err(RecordError::Stranger)
        } else if delegates.is_replaced(record) || !known.is_none_or(replaces) {
            Err(RecordError::Stale)
        } else {
            Ok(())
        }
    }

    fn file(&mut self, record: Record) -> Result<(), RecordError> {
        self.check_is_wanted(&record)?;
        self.note_signatory(record.signatory(), record.issued, Some(&record));
        let (member, upload) = (record.identity, record.contact.upload);
        let was_reached_at = self.reach(&member);
        let contact = record.contact.clone();
        let before = self.book.records.insert(member, record);
        self.book.has_unpublished |= before.as_ref().is_none_or(|it| it.contact != contact);
        self.book.is_list_stale |=
            self.membership.is_open() && before.is_none_or(|it| it.contact.upload != upload);
        self.book.has_unpublished |=
            self.book.is_list_stale || self.reach(&member) != was_reached_at;
        self.book.note_change(member);
        Ok(())
    }

    /// Brings the list up to date with the book. Returns whether it has gained members.
    pub fn publish_book(&mut self) -> bool {
        self.is_changed |= std::mem::take(&mut self.book.has_unpublished);
        let members = self.membership.list.peers().len();
        if std::mem::take(&mut self.book.is_list_stale) {
            self.membership.derive_list(&self.book);
            self.book.list_changed_at = Some(Instant::now());
            self.differing.clear();
            self.has_lost_members &= !self.has_peers();
        }
        self.membership.list.peers().len() != members
    }

    /// Whether a peer may have another list just because a new record has yet to reach it. In a large
    /// cluster it would stay blamed for an hour, until the two next meet.
    pub fn is_list_in_flux(&self) -> bool {
        self.is_large() && self.book.list_changed_at.is_some_and(|at| at.elapsed() < SPREAD_TIME)
    }

    /// The members that are due to be asked at their record's address, each with whether it was before.
    pub fn take_unproved(&mut self, now: Instant) -> Vec<(PublicKey, SocketAddr, bool)> {
        let (mut unproved, mut due) = (std::mem::take(&mut self.book.unproved), Vec::new());
        unproved.retain(|member, (at, wait)| {
            let Some(address) = self.book.address(member) else { return false };
            if *at <= now && self.is_news(*member, address) {
                due.push((*member, address, !wait.is_zero()));
                *wait = RETRY.after(*wait);
                *at = now + *wait;
            }
            now < *at && self.is_news(*member, address)
        });
        self.book.unproved = unproved;
        due
    }

    /// This node's record, signed anew if anything in it has changed. `None` for a spare, and for a
    /// node that does not know its address or whose delegation does not hold.
    pub fn own_record(&mut self, bound: SocketAddr, now: u64) -> Option<Record> {
        (self.role != Role::Spare && self.membership.endpoint.lapse().is_none()).then_some(())?;
        let ip = Some(bound.ip()).filter(|ip| !ip.is_unspecified()).or(self.book.own_ip)?;
        let (me, rank, address) =
            (self.identity(), self.rank(), (ip.to_canonical(), bound.port()).into());
        let own = self.book.own.clone().filter(|own| own.identity == me);
        let by = self.membership.endpoint.signatory();
        let filed = self.book.records.get(&me).cloned();
        let is_member = self.shown_role() != Role::Joining;
        // Until it has found its zone, a node that restarts keeps the one that it found last.
        let found = filed.iter().map(|it| &it.contact.zone).find(|it| it.is_found());
        let zone = found.filter(|_| self.membership.zone == Zone::NONE);
        let zone = zone.unwrap_or(&self.membership.zone).clone();
        // Another delegate's record is beaten by its delegation's time, since its own may be a thief's.
        let time_to_beat = |it: &Record| {
            if it.signatory().key() == by.key() { it.issued } else { it.authorized_at() }
        };
        let is_ahead =
            |it: &Record, own: &Record| (time_to_beat(it), it.bytes()) > (own.issued, own.bytes());
        // The record of a node that has since given way must not stay the newest.
        let is_current = |own: &Record| {
            (own.rank, own.contact.address, &own.contact.zone) == (rank, address, &zone)
                && own.signatory() == by
                && !(is_member && filed.as_ref().is_some_and(|it| is_ahead(it, own)))
        };
        let record = match own.clone().filter(is_current) {
            Some(own) => own,
            None => {
                let Membership { endpoint, upload, .. } = &self.membership;
                let contact = Contact::new(address, *upload, zone.clone(), &*endpoint.signer);
                let known = own.iter().chain(&filed).map(|it| time_to_beat(it).saturating_add(1));
                let issue = (known.fold(now, u64::max), rank);
                let (signer, chain) = (&*endpoint.signer, endpoint.chain_version);
                Record::sign_under(by.delegation, contact, issue, signer, chain).ok()?
            }
        };
        self.book.own = Some(record.clone());
        if is_member {
            let replaced =
                filed.filter(|it| it.rank.instance != rank.instance || it.contact.zone != zone);
            replaced.inspect(|it| self.book.replaced_contact = Some(it.contact.clone()));
            _ = self.file(record.clone());
        }
        Some(record)
    }

    /// A peer has seen a call come from `seen`, which this node made from `local`. If the two differ,
    /// there is a NAT between them, and the node can't tell where it is reached.
    pub fn note_source(&mut self, local: IpAddr, seen: IpAddr) {
        let takes_ipv6 = self.membership.listen.is_none_or(|at| at.is_ipv6());
        let is_heard = |ip: &IpAddr| takes_ipv6 || ip.to_canonical().is_ipv4();
        if self.book.own_ip.is_none() && local == seen && is_heard(&local) {
            // A machine with several addresses stays at the one where its peers look for it.
            let known = self.location(&self.identity()).map(|at| at.address.ip());
            let is_here = |ip: &IpAddr| !ip.is_unspecified() && UdpSocket::bind((*ip, 0)).is_ok();
            self.book.own_ip = known.filter(is_heard).filter(is_here).or(Some(local));
        }
    }
}

impl PeerList {
    /// Stands for the list of an open cluster until that has been made.
    pub fn of_one(key: PublicKey) -> Self {
        Self::new(vec![Peer::new(key, Peer::UNKNOWN, 0)]).expect("one line is a list")
    }
}
