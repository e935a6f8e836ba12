//! Sorting a batch into *bundles*: packets with one set key and one signature, which share a look-up.

use foldhash::{HashMap, HashMapExt};
use keelway_fragment::{Fragment, Malformed, PublicKey, Root, offset};

use super::unverified::{Id, Shown};
use super::{Packet, Receipt, Worker};
use crate::Outcome;

/// A well-formed fragment in the window.
#[derive(Clone, Copy)]
pub(super) struct Arrival<'a> {
    pub fragment: Fragment<'a>,
    pub packet: &'a Packet<'a>,
    pub bundle: usize,
}

impl Arrival<'_> {
    pub fn receipt(&self) -> Receipt {
        let &Packet { bytes, origin, received_unix } = self.packet;
        let permit = bytes[self.fragment.bytes().len()..].try_into().ok();
        Receipt { origin, permit, received_unix }
    }
}

#[derive(Default)]
pub(super) struct Bundle {
    /// `None` if the schedule does not cover its slot.
    pub leader: Option<PublicKey>,
    pub shown: Shown,
    /// Set once the bundle is found to be unverified.
    pub id: Id,
    /// A root that has failed its check with this signature.
    pub refused: Option<Root>,
}

impl Bundle {
    /// For a bundle that has been found to be unverified.
    pub fn leader(&self) -> PublicKey {
        self.leader.expect("packets of an unscheduled slot are only counted")
    }
}

pub(super) struct Batch<'a> {
    /// The packets that are neither settled nor queued yet, in order of arrival.
    pub arrivals: Vec<Arrival<'a>>,
    pub bundles: Vec<Bundle>,
}

impl<'a> Batch<'a> {
    /// `leader_of` is asked once for each bundle, with the number of its first packet and its slot.
    pub fn new(
        admitted: impl Iterator<Item = (Fragment<'a>, &'a Packet<'a>)>,
        leader_of: impl Fn(usize, u64) -> Option<PublicKey>,
    ) -> Self {
        let most = admitted.size_hint().1.unwrap_or_default();
        let (mut arrivals, mut bundles) = (Vec::with_capacity(most), Vec::new());
        let (mut numbers, mut last) = (HashMap::with_capacity(most), None);
        for (fragment, packet) in admitted {
            let name = (fragment.key(), packet.origin.is_network(), fragment.signature());
            let bundle = match last {
                Some((last_name, bundle)) if last_name == name => bundle,
                _ => *numbers.entry(name).or_insert_with(|| {
                    let leader = leader_of(arrivals.len(), fragment.slot());
                    bundles.push(Bundle { leader, ..Bundle::default() });
                    bundles.len() - 1
                }),
            };
            last = Some((name, bundle));
            bundles[bundle].shown.add(fragment);
            arrivals.push(Arrival { fragment, packet, bundle });
        }
        Self { arrivals, bundles }
    }
}

impl Worker {
    /// The examples that it notes let the status tell a wrong setting or clock from an idle chain.
    pub(super) fn admit<'a>(&mut self, bytes: &'a [u8]) -> Result<Fragment<'a>, Outcome> {
        let fragment = match Fragment::parse(bytes, self.chain_version) {
            Ok(fragment) => fragment,
            Err(Malformed::WrongChainVersion) => {
                let field = bytes[offset::CHAIN_VERSION..].first_chunk();
                self.counters.other_chain_version = field.copied().map(u16::from_le_bytes);
                return Err(Outcome::WrongChainVersion);
            }
            Err(_) => return Err(Outcome::Malformed),
        };
        let slot = fragment.slot();
        if (self.window.first..=self.window.last).contains(&slot) {
            return Ok(fragment);
        }
        self.counters.outside_window_slot = Some(slot);
        Err(if slot < self.window.first { Outcome::TooOld } else { Outcome::TooNew })
    }
}
