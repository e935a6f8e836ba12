//! Signature checks on behalf of another owner.
//!
//! Set keys are the sender's choice, so a flood can aim at one owner. A thread with time to spare
//! then reads that owner's socket too. It keeps nothing: it discards what is surely forged, and the
//! owner judges the rest as if it had read them itself.

use keelway_fragment::{Fragment, Verifier, authenticate, climb, hash_leaves};
use keelway_reassembly::Packet;

use crate::core::Core;

/// Removes the packets whose signature fails, and returns how many they were.
pub fn remove_forgeries(packets: &mut Vec<Packet>, core: &Core, verifier: &mut Verifier) -> usize {
    let (window, schedule) = (core.window(), core.schedule());
    let (mut places, mut fragments, mut leaders) = (Vec::new(), Vec::new(), Vec::new());
    for (place, packet) in packets.iter().enumerate() {
        if let Ok(fragment) = Fragment::parse(packet.bytes, core.settings.chain_version)
            && (window.first..=window.last).contains(&fragment.slot())
            && let Some(&leader) = schedule.leader(fragment.slot())
        {
            places.push(place);
            fragments.push(fragment);
            leaders.push(leader);
        }
    }
    let (mut hashed, mut rooted, mut verdicts) = (Vec::new(), Vec::new(), Vec::new());
    hash_leaves(&fragments, &mut hashed);
    climb(&hashed, &mut rooted);
    authenticate(&rooted.into_iter().zip(leaders).collect::<Vec<_>>(), verifier, &mut verdicts);

    let mut is_forged = vec![false; packets.len()];
    for (place, verdict) in places.into_iter().zip(verdicts) {
        is_forged[place] = verdict.is_none();
    }
    let mut is_forged = is_forged.into_iter();
    packets.extract_if(.., |_| is_forged.next() == Some(true)).count()
}
