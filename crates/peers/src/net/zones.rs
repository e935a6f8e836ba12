//! The zones and versions that members' records name.

use std::collections::{BTreeMap, BTreeSet};

use keelway_signature::PublicKey;

use super::Directory;
use crate::Zone;

/// The version of the peer protocol that records of 0.7.0 name.
const OLD_VERSION: u16 = 3;

impl Directory {
    /// The zone of each member that has a record.
    pub fn zones(&self) -> BTreeMap<PublicKey, Zone> {
        let records = &self.state().book.records;
        records.iter().map(|(&member, record)| (member, record.contact.zone.clone())).collect()
    }

    /// The members whose records are of release 0.7.0.
    pub fn old_members(&self) -> BTreeSet<PublicKey> {
        let records = &self.state().book.records;
        let old = records.iter().filter(|it| it.1.contact.version <= OLD_VERSION);
        old.map(|it| *it.0).collect()
    }

    /// Puts the zone that this node has found into its record. If that is news, all members are told.
    pub fn set_zone(&self, zone: Zone) {
        self.state().membership.zone = zone;
        self.book_changed.notify_one();
    }
}
