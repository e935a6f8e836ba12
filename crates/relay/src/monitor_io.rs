//! Carries requests and reports between the sockets and [`crate::monitor`] or [`crate::delivery_check`].

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelway_fragment::Fragment;
use keelway_intake::Packet;
use subtle::ConstantTimeEq;

use crate::monitor::{MonitorMessage, REPORT_GAP};
use crate::round::Round;
use crate::{Routes, Shared};

impl Shared {
    /// Returns whether the datagram looks like a request or a report. Only a genuine one counts.
    pub(super) fn take_monitor_message(&self, datagram: &[u8]) -> bool {
        let Some(message) = MonitorMessage::parse(datagram) else { return false };
        let Some(keys) = self.routes.load().permit_keys.clone() else { return true };
        let is_sealed = |key| message.seal(&key).ct_eq(datagram).into();
        if message.is_request() {
            let key = (self.leader)(message.slot).and_then(|it| keys.incoming(&it));
            if key.is_some_and(is_sealed) && self.is_near_tip(message.slot) {
                let mut monitor = self.monitor.lock();
                monitor.on_request(&message, self.now());
                self.is_monitoring.store(true, Relaxed);
            }
        } else {
            let monitor = self.leading.lock().monitor(&message);
            if monitor.and_then(|it| keys.outgoing(&it)).is_some_and(is_sealed) {
                self.leading.lock().on_report(&message, self.now());
            }
        }
        true
    }

    pub(super) fn is_monitor_of(&self, slot: u64) -> bool {
        self.is_monitoring.load(Relaxed) && self.monitor.lock().monitors(slot)
    }

    /// The fragments are not checked yet, so only those count whose sender has a ticket to lose.
    pub(super) fn note_as_monitor(&self, packets: &[Packet], chain_version: u16) {
        if !self.is_monitoring.load(Relaxed) {
            return;
        }
        let (mut monitor, mut begins_report) = (self.monitor.lock(), false);
        for packet in packets.iter().filter(|it| it.origin.holder().is_some()) {
            if let Ok(fragment) = Fragment::parse(packet.bytes, chain_version) {
                begins_report |= monitor.on_fragment(fragment.key(), fragment.position());
            }
        }
        drop(monitor);
        if begins_report {
            self.queue.lock().report_at.get_or_insert(self.now() + REPORT_GAP);
            self.changed.notify_one();
        }
    }

    /// Adds the reports, if they are due.
    pub(super) fn add_reports(&self, round: &mut Round, routes: &Routes, now: Duration) {
        let is_due = || self.queue.lock().report_at.take_if(|at| *at <= now).is_some();
        let reports = match is_due() {
            true => self.monitor.lock().take_reports(),
            false => Vec::new(),
        };
        if self.is_monitoring.load(Relaxed) {
            let mut monitor = self.monitor.lock();
            self.is_monitoring.store(monitor.is_still_monitoring(now), Relaxed);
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
