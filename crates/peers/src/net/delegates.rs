//! Which delegations hold now.
//!
//! A member has one delegate at a time: the key in its newest delegation that has been used. A record that the
//! member's own key signed later leaves it none. So the owner outranks a thief whatever rank or time that one
//! signs, since the thief is no longer heard at all. The member's own key is always heard.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use keelway_signature::{PublicKey, Signature};
use tokio::sync::watch;

use super::record::Presence;
use super::state::State;
use super::tls::Tie;
use super::{Directory, Endpoint, Record, RecordError, UncheckedRecord};
use crate::delegation::{Delegation, Lapse, Signatory};

/// A member's newest statement of who signs for it.
struct Newest {
    issued: u64,
    key: PublicKey,
    delegation: Option<Box<Delegation>>,
    /// Proves that statement to a delegate that it has replaced.
    record: Option<Record>,
    /// What an observer may have in place of the record.
    presence: Option<Box<Presence>>,
}

/// A member's signed statement of who signs for it, as an observer gets it. Observers have no records.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Appointment {
    /// That delegate does.
    Delegate(Box<Delegation>),
    /// Its own key does. Holds a record under that key.
    Itself(Vec<u8>),
    /// Likewise, for those who may not learn the record's address.
    Present(Box<Presence>),
}

impl Appointment {
    /// The same appointment as anyone may hear it. `None` for an older release's record.
    pub fn without_address(self) -> Option<Self> {
        let Self::Itself(record) = &self else { return Some(self) };
        Some(Self::Present(UncheckedRecord::parse(record).ok()?.presence()?.into()))
    }
}

/// All of a node's [`Endpoint`]s share one.
#[derive(Default)]
pub(super) struct Delegates {
    /// Until a node has a tip it takes any slots, since a delegate may be its only way in.
    tip: Option<u64>,
    newest: BTreeMap<PublicKey, Newest>,
    /// Those among them that this observer has as upstreams, whether it knows them as members or not.
    upstreams: BTreeSet<PublicKey>,
    /// A note and the record in it have one delegation, which is among the newest only after both have held.
    last_checked: Option<Delegation>,
    /// The open connections with delegates. Dropping a sender cuts one.
    links: Vec<(Delegation, watch::Sender<()>)>,
}

impl Delegates {
    pub fn check(&self, delegation: &Delegation) -> Result<(), Lapse> {
        match self.replacement(delegation) {
            Some(newest) => Err(Lapse::Replaced(newest.issued)),
            None => self.tip.map_or(Ok(()), |tip| delegation.covers(tip)),
        }
    }

    fn replacement(&self, of: &Delegation) -> Option<&Newest> {
        let is_later = |it: &&Newest| (it.issued, it.key) > (of.issued_unix_ms, of.delegate);
        self.newest.get(&of.identity).filter(is_later).filter(|it| it.key != of.delegate)
    }

    pub fn is_replaced(&self, record: &UncheckedRecord) -> bool {
        record.delegation().is_some_and(|it| self.replacement(it).is_some())
    }

    pub fn proof_of_replacement(&self, of: &Delegation) -> Option<Record> {
        self.replacement(of)?.record.clone()
    }

    /// The member's newest delegation, if it holds.
    fn in_force(&self, member: &PublicKey) -> Option<Delegation> {
        self.newest.get(member)?.delegation.as_deref().copied().filter(|it| self.check(it).is_ok())
    }

    /// Whether it holds, or a renewal of it does.
    fn lasts(&self, it: &Delegation) -> bool {
        self.check(it).is_ok()
            || self.in_force(&it.identity).is_some_and(|new| new.delegate == it.delegate)
    }

    /// Holds a connection for as long as the delegation [lasts](Self::lasts).
    pub fn tie(&mut self, delegation: Delegation) -> Tie {
        let (end, tie) = watch::channel(());
        self.links.retain(|link| !link.1.is_closed());
        self.links.push((delegation, end));
        Tie(tie, "its delegation has ended, or was replaced")
    }

    fn cut_lapsed_links(&mut self) {
        let mut links = std::mem::take(&mut self.links);
        links.retain(|(it, _)| self.lasts(it) || matches!(self.check(it), Err(Lapse::Early(_))));
        self.links = links;
    }

    /// Returns whether a delegate has lost its place.
    fn note(&mut self, by: Signatory, signed_at: u64, record: Option<&Record>) -> bool {
        // A delegation for later slots must not end the present one.
        self.has_begun(by) && self.note_begun(by, signed_at, record)
    }

    fn has_begun(&self, by: Signatory) -> bool {
        by.delegation.is_none_or(|it| self.tip.unwrap_or(0) >= it.first_slot)
    }

    fn note_begun(&mut self, by: Signatory, signed_at: u64, record: Option<&Record>) -> bool {
        let (issued, key) = (by.delegation.map_or(signed_at, |it| it.issued_unix_ms), by.key());
        let order = |it: &Newest| (it.issued, it.key, it.record.is_some());
        if self.newest.get(&by.identity).map(order) >= Some((issued, key, record.is_some())) {
            return false;
        }
        let (delegation, record) = (by.delegation.map(Box::new), record.cloned());
        let newest = Newest { issued, key, delegation, record, presence: None };
        let before = self.newest.insert(by.identity, newest);
        before.is_some_and(|it| it.delegation.is_some() && it.key != key)
    }
}

impl Endpoint {
    /// Whether a delegation holds now, by this node's tip and all that it has seen.
    pub fn check_delegation(&self, delegation: &Delegation) -> Result<(), Lapse> {
        self.delegates.lock().check(delegation)
    }

    /// The appointment that has replaced this delegation, if this node knows of one.
    pub fn replacement_of(&self, delegation: &Delegation) -> Option<Appointment> {
        let delegates = self.delegates.lock();
        let Newest { delegation, record, presence, .. } = delegates.replacement(delegation)?;
        let itself = || Some(Appointment::Itself(record.as_ref()?.bytes().to_vec()));
        let present = || presence.clone().map(Appointment::Present);
        delegation.clone().map(Appointment::Delegate).or_else(itself).or_else(present)
    }

    /// Takes an appointment by an observer's `upstream`, and cuts off a delegate that it replaces. `None` if it is
    /// forged or no news, and else whether it replaced one. Unless it `was_in_force`, its slots must have begun.
    pub fn note_appointment(
        &self,
        upstream: PublicKey,
        appointment: &Appointment,
        was_in_force: bool,
    ) -> Option<bool> {
        let (by, signed_at, record) = match appointment {
            Appointment::Delegate(it) => {
                let by = Signatory { identity: it.identity, delegation: Some(**it) };
                self.is_sound(it).then_some((by, 0, None))?
            }
            Appointment::Itself(bytes) => {
                let record =
                    UncheckedRecord::parse(bytes).and_then(|it| self.check_record(it)).ok()?;
                (record.signatory(), record.issued, Some(record))
            }
            Appointment::Present(it) => {
                let by = Signatory { identity: upstream, delegation: None };
                it.is_of(upstream, self.chain_version).then_some((by, it.issued, None))?
            }
        };
        let mut delegates = self.delegates.lock();
        (by.identity == upstream && (was_in_force || delegates.has_begun(by))).then_some(())?;
        delegates.upstreams.insert(upstream);
        let newest = |of: &Delegates| of.newest.get(&upstream).map(|it| (it.issued, it.key));
        let before = newest(&delegates);
        let has_replaced = delegates.note_begun(by, signed_at, record.as_ref());
        delegates.cut_lapsed_links();
        (newest(&delegates) != before).then_some(())?;
        if let Appointment::Present(it) = appointment {
            delegates.newest.get_mut(&upstream)?.presence = Some(it.clone());
        }
        Some(has_replaced)
    }

    /// Why the node's own delegation does not hold, if it has one.
    pub fn lapse(&self) -> Option<Lapse> {
        self.check_delegation(&self.delegation?).err()
    }

    /// [`Delegation::check`], but a member's present delegation costs no second check of its signature.
    fn is_sound(&self, it: &Delegation) -> bool {
        let is_known = {
            let Delegates { newest, last_checked, .. } = &*self.delegates.lock();
            let newest = newest.get(&it.identity).and_then(|it| it.delegation.as_deref());
            [newest, last_checked.as_ref()].contains(&Some(it))
        };
        let remember = |_: &()| self.delegates.lock().last_checked = Some(*it);
        is_known && it.chain_version == self.chain_version
            || it.check(self.chain_version).inspect(remember).is_ok()
    }

    pub(super) fn check_record(&self, record: UncheckedRecord) -> Result<Record, RecordError> {
        record.check_under(self.chain_version, |it| self.is_sound(it))
    }

    /// Whether `by` signed the message, and may do so now. A message that brings no delegation may also be
    /// from the delegate that this node knows.
    pub(super) fn hears(&self, by: Signatory, message: &[u8], signature: &Signature) -> bool {
        let has_signed =
            |by: Signatory| by.has_signed_under(message, signature, |it| self.is_sound(it));
        if let Some(delegation) = &by.delegation {
            return self.check_delegation(delegation).is_ok() && has_signed(by);
        }
        let delegation = self.delegates.lock().in_force(&by.identity);
        delegation.is_some() && has_signed(Signatory { delegation, ..by }) || has_signed(by)
    }
}

impl State {
    /// Call it once a signature of `by` has held. `signed_at` counts only for a member's own key.
    pub(super) fn note_signatory(
        &mut self,
        by: Signatory,
        signed_at: u64,
        record: Option<&Record>,
    ) {
        let delegates = &self.membership.endpoint.delegates;
        if self.may_be_member(&by.identity) && delegates.lock().note(by, signed_at, record) {
            delegates.lock().cut_lapsed_links();
            self.forget_takeover(&by.identity);
        }
    }

    /// Call it once the delegate has shown that it has its key.
    pub(super) fn note_delegate(&mut self, delegation: Option<Delegation>) {
        if let Some(identity) = delegation.map(|it| it.identity) {
            self.note_signatory(Signatory { identity, delegation }, 0, None);
        }
    }

    /// Whether a delegate is the last that is known to have signed for this node's member.
    pub(super) fn is_member_delegated(&self) -> bool {
        let delegates = self.membership.endpoint.delegates.lock();
        delegates.newest.get(&self.member).is_some_and(|it| it.delegation.is_some())
    }

    pub(super) fn note_own_signatory(&mut self, now: u64) {
        self.note_signatory(self.membership.endpoint.signatory(), now, None);
    }

    pub(super) fn forget_strangers_delegates(&self) {
        let Delegates { newest, upstreams, .. } = &mut *self.membership.endpoint.delegates.lock();
        newest.retain(|key, _| self.may_be_member(key) || upstreams.contains(key));
    }

    /// Brings connections, tickets and the node's role in line with the delegations that hold.
    fn review_delegates(&mut self) {
        self.note_delegate(self.membership.endpoint.delegation);
        let records = self.book.records.values().filter(|it| it.delegation().is_some());
        let records = Vec::from_iter(records.cloned());
        records.iter().for_each(|it| self.note_signatory(it.signatory(), it.issued, Some(it)));
        let lapsed = {
            let mut delegates = self.membership.endpoint.delegates.lock();
            delegates.cut_lapsed_links();
            let delegations = records.iter().filter_map(|it| it.delegation());
            delegations.filter(|it| !delegates.lasts(it)).map(|it| it.identity).collect()
        };
        self.is_changed |= self.book.lapsed != lapsed;
        self.book.lapsed = lapsed;
        // Peers may follow another node meanwhile, so a renewal takes a new vote.
        self.tenure.is_followed &= self.membership.endpoint.lapse().is_none();
    }
}

impl Directory {
    /// Takes the tip by which delegations are judged. Call it every slot or two.
    pub fn set_tip(&self, tip: Option<u64>) {
        self.update(|state| {
            state.membership.endpoint.delegates.lock().tip = tip;
            state.review_delegates();
        });
    }

    /// Takes a new delegation, if it is for the identity and the key that the node acts with.
    pub fn renew(&self, delegation: Delegation) {
        self.update(|state| {
            let endpoint = &mut state.membership.endpoint;
            let own = endpoint.signatory();
            if (own.identity, own.key()) == (delegation.identity, delegation.delegate) {
                *endpoint = endpoint.clone().with_delegation(delegation);
                state.review_delegates();
            }
        });
        self.book_changed.notify_one();
    }
}
