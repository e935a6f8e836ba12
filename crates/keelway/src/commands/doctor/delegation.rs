//! Whether the `delegation` file suits the node, and how long it lasts.

use std::time::SystemTime;

use keelway_node::{Settings, delegation_status, paced_timing, settings::TipSource};
use keelway_signature::PublicKey;

use super::setup::status_of_running;
use crate::commands::findings::{self, DELEGATION_FIX, Finding};

/// The identity that a node with `key` starts with.
pub fn identity_of(key: PublicKey, settings: &Settings) -> PublicKey {
    let delegation = settings.read_delegation(key).ok().flatten();
    delegation.filter(|it| it.delegate == key).map_or(key, |it| it.identity)
}

pub fn check(key: PublicKey, settings: &Settings) -> Option<Finding> {
    let filed = match settings.read_delegation(key) {
        Ok(filed) => filed?,
        Err(error) => return Some(Finding::fail("delegation", error, DELEGATION_FIX)),
    };
    let running = status_of_running(settings);
    let held = running.as_ref().and_then(|it| it.member.as_ref()?.delegation.as_ref());
    if held.is_some_and(|it| it.issued_unix_ms == filed.issued_unix_ms) {
        // Only the node knows whether it was replaced.
        return findings::delegation_of(&running?);
    }
    let has_clock =
        settings.tip != TipSource::Host && settings.has_clock() && settings.genesis_unix_ms > 0;
    let now = SystemTime::UNIX_EPOCH.elapsed().ok().filter(|_| has_clock);
    let tip = running.as_ref().and_then(|it| Some(it.window?.tip)).filter(|tip| *tip > 0);
    let tip = tip.or(now.map(|now| settings.slot_at(now)));
    let status = delegation_status(&filed, key, tip.and_then(|tip| filed.covers(tip).err()));
    let timing = running.as_ref().map_or_else(|| settings.slot_timing(), paced_timing);
    Some(findings::delegation(&status, tip, &timing))
}
