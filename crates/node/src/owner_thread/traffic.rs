//! What one owner thread has seen, for the status.

use std::time::Duration;

use keelway_fragment::{Fragment, Malformed, offset};
use keelway_reassembly::{Counters, Packet};

use crate::core::Core;

#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub counters: Counters,
    pub last_datagram_unix: Option<Duration>,
    /// When a packet last had another chain version, and which.
    pub other_chain_version: Option<(Duration, u16)>,
    /// When a packet was last outside the window, and its slot.
    pub outside_window_slot: Option<(Duration, u64)>,
}

impl Traffic {
    /// Lets the status tell a wrong chain version or a wrong clock from an idle chain.
    pub(super) fn note_examples(&mut self, packets: &[Packet], core: &Core) {
        let (window, now) = (core.window(), core.now().monotonic);
        for Packet { bytes, .. } in packets {
            match Fragment::parse(bytes, core.settings.chain_version) {
                Err(Malformed::WrongChainVersion) => {
                    let field = bytes.get(offset::CHAIN_VERSION..).and_then(<[u8]>::first_chunk);
                    self.other_chain_version = field.map(|&field| (now, u16::from_le_bytes(field)));
                }
                Ok(fragment) if !(window.first..=window.last).contains(&fragment.slot()) => {
                    self.outside_window_slot = Some((now, fragment.slot()));
                }
                _ => {}
            }
        }
    }
}
