//! Carries summonses and reports between the sockets and [`crate::witness`] or [`crate::hearing`].

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelway_fragment::Fragment;
use keelway_intake::Packet;
use subtle::ConstantTimeEq;

use crate::round::Round;
use crate::witness::{REPORT_GAP, Testimony};
use crate::{Routes, Shared};

impl Shared {
    /// Returns whether the datagram looks like a summons or a report. Only a genuine one counts.
    pub(super) fn take_testimony(&self, datagram: &[u8]) -> bool {
        let Some(testimony) = Testimony::parse(datagram) else { return false };
        let Some(keys) = self.routes.load().permit_keys.clone() else { return true };
        let is_sealed = |key| testimony.seal(&key).ct_eq(datagram).into();
        if testimony.is_summons() {
            let key = (self.leader)(testimony.slot).and_then(|it| keys.incoming(&it));
            if key.is_some_and(is_sealed) && self.is_near_tip(testimony.slot) {
                let mut witness = self.witness.lock();
                witness.on_summons(&testimony, self.now());
                self.is_summoned.store(true, Relaxed);
            }
        } else {
            let witness = self.leading.lock().witness(&testimony);
            if witness.and_then(|it| keys.outgoing(&it)).is_some_and(is_sealed) {
                self.leading.lock().on_report(&testimony, self.now());
            }
        }
        true
    }

    pub(super) fn is_witness_of(&self, slot: u64) -> bool {
        self.is_summoned.load(Relaxed) && self.witness.lock().is_summoned_for(slot)
    }

    /// The fragments are not checked yet, so only those count whose sender has a ticket to lose.
    pub(super) fn note_as_witness(&self, packets: &[Packet], chain_version: u16) {
        if !self.is_summoned.load(Relaxed) {
            return;
        }
        let (mut witness, mut begins_report) = (self.witness.lock(), false);
        for packet in packets.iter().filter(|it| it.origin.holder().is_some()) {
            if let Ok(fragment) = Fragment::parse(packet.bytes, chain_version) {
                begins_report |= witness.on_fragment(fragment.key(), fragment.position());
            }
        }
        drop(witness);
        if begins_report {
            self.queue.lock().report_at.get_or_insert(self.now() + REPORT_GAP);
            self.changed.notify_one();
        }
    }

    /// Adds the reports, if they are due.
    pub(super) fn add_reports(&self, round: &mut Round, routes: &Routes, now: Duration) {
        let is_due = || self.queue.lock().report_at.take_if(|at| *at <= now).is_some();
        let reports = match is_due() {
            true => self.witness.lock().take_reports(),
            false => Vec::new(),
        };
        if self.is_summoned.load(Relaxed) {
            let mut witness = self.witness.lock();
            self.is_summoned.store(witness.is_still_summoned(now), Relaxed);
        }
        for report in reports {
            if let Some(leader) = (self.leader)(report.slot)
                && let Some(key) = routes.permit_keys.as_ref().and_then(|it| it.incoming(&leader))
                && let Some(to) = routes.list.as_ref().and_then(|list| list.index_of(&leader))
            {
                let to = routes.addresses_of(crate::Hop::Relay(to), report.slot, 0);
                round.add(vec![&report.seal(&key)], &to, false);
            }
        }
    }
}
