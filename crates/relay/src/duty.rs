//! Why a node passes another leader's fragment on, and how much a leader can ask of it, without I/O.

use std::collections::BTreeMap;
use std::time::Duration;

use keelway_intake::{Permit, Relayed};
use keelway_peers::{FragmentId, PeerIndex, Zone};
use keelway_signature::PublicKey;

use crate::permit::keyed;
use crate::route::{Routes, fragment_id};

/// The fragments of a full block: 40 MB in 32:32 sets.
pub const FULL_BLOCK_FRAGMENTS: u32 = 83_200;
/// What permits can add to one slot, in full blocks and for all relays together. They are shared by
/// duty, as substitutes are drawn, equally, and as a lane is. With the 196,608 fragments that the
/// tree itself can carry, that is under six full blocks.
const BLOCKS_BY_DUTY: f64 = 1.0;
const BLOCKS_AS_SUBSTITUTE: f64 = 1.3;
const BLOCKS_EQUALLY: f64 = 0.2;
const BLOCKS_IN_LANE: f64 = 1.1;
/// Spent quotas are remembered for a window of the shortest slots. Older slots get nothing.
const REMEMBERED_ROUNDS: u64 = 1024;

/// Why a node passes a fragment on to members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    /// It does not, unless the fragment is its host's.
    None,
    /// It is the fragment's relay in its own tree.
    Tree,
    /// The same, and the leader has named it too.
    Named,
    /// The leader has named it in place of another member.
    Substitute,
    /// The leader has named it, but it had the fragment before. So only members still need that.
    Late,
    /// The leader has named it for its own zone.
    Lane,
    /// It is the relay in its own tree, but the leader has probably named another.
    LeftOut,
}

impl Duty {
    /// The fragment is dropped if the upload is further behind than this when its turn comes.
    pub fn patience(self) -> Duration {
        match self {
            Self::Lane => Duration::from_millis(10),
            Self::LeftOut => Duration::from_millis(1),
            _ => Duration::MAX,
        }
    }

    /// Whether a permit has added it to what the tree asks of the node.
    pub fn is_added(self) -> bool {
        matches!(self, Self::Substitute | Self::Late | Self::Lane)
    }
}

impl Routes {
    /// Checks the fragment's permit. `leader` is the schedule.
    pub fn duty(&self, fragment: &Relayed, leader: impl Fn(u64) -> Option<PublicKey>) -> Duty {
        self.duty_by(fragment_id(fragment.key, fragment.position), fragment.permit, leader)
    }

    pub(crate) fn duty_by(
        &self,
        id: FragmentId,
        permit: Option<Permit>,
        leader: impl Fn(u64) -> Option<PublicKey>,
    ) -> Duty {
        let permitted = permit.and_then(|Permit(permit)| {
            let (me, key) = (self.me?, self.permit_keys.as_ref()?.incoming(&leader(id.slot)?)?);
            let is_for = |zone| keyed(&key, id, zone) == permit;
            match is_for(&Zone::NONE) {
                true => Some(Duty::Substitute),
                false => is_for(self.zones.name_of(me)?).then_some(Duty::Lane),
            }
        });
        match permitted {
            _ if !self.relays(id) => permitted.unwrap_or(Duty::None),
            Some(Duty::Substitute) => Duty::Named,
            _ => Duty::Tree,
        }
    }

    /// How many fragments of `slot` permits can make this node send: to all members, and to its zone.
    pub fn quotas(&self, slot: u64) -> [u32; 2] {
        let Some((list, me)) = self.member() else { return [0; 2] };
        let tree = list.tree(slot);
        [self.quota_of(me, slot), lane_quota(self.zones.share_of_lane(me, tree))]
    }

    /// The first of the [quotas](Self::quotas) of `peer`.
    pub(crate) fn quota_of(&self, peer: PeerIndex, slot: u64) -> u32 {
        let Some(list) = &self.list else { return 0 };
        let tree = list.tree(slot);
        let to_all = BLOCKS_BY_DUTY * tree.duty(peer)
            + BLOCKS_AS_SUBSTITUTE * tree.share_as_substitute(peer)
            + BLOCKS_EQUALLY / list.peers().len() as f64;
        (to_all * f64::from(FULL_BLOCK_FRAGMENTS)) as u32
    }
}

/// How many fragments of a slot a relay with this share of its zone's lane sends there.
pub(crate) fn lane_quota(share: f64) -> u32 {
    (BLOCKS_IN_LANE * share * f64::from(FULL_BLOCK_FRAGMENTS)) as u32
}

/// The recent slots whose leader gives this node other duty than its own tree does, as when their
/// lists differ. Doing both could take more than its upload.
#[derive(Clone, Default)]
pub struct Reassigned(Vec<Option<u64>>);

impl Reassigned {
    /// Notes a fragment's duty, and makes it [`Duty::LeftOut`] if it has no permit in such a slot.
    pub fn judge(&mut self, routes: &Routes, slot: u64, duty: Duty) -> Duty {
        let slots = routes.slots_around(slot) as usize;
        self.0.resize(slots.max(self.0.len()), None);
        let known = &mut self.0[slot as usize % slots];
        let is_overcommitted = || routes.me.is_some_and(|me| routes.is_overcommitted(me, slot));
        match duty {
            Duty::Substitute => *known = Some(slot),
            Duty::Named if is_overcommitted() => *known = Some(slot),
            Duty::Tree if *known == Some(slot) => return Duty::LeftOut,
            _ => {}
        }
        duty
    }
}

/// What is left of each slot's [quotas](Routes::quotas).
#[derive(Clone, Default)]
pub struct Quotas(BTreeMap<u64, [u32; 2]>);

impl Quotas {
    /// Whether the node may still do this duty. Call it only once the permit is checked.
    pub fn spend(&mut self, routes: &Routes, slot: u64, duty: Duty) -> bool {
        if !duty.is_added() {
            return true;
        }
        self.0.entry(slot).or_insert_with(|| routes.quotas(slot));
        if self.0.len() as u64 > REMEMBERED_ROUNDS * routes.timing.length_at(slot).seats() {
            self.0.pop_first();
        }
        let left = self.0.get_mut(&slot).map(|left| &mut left[usize::from(duty == Duty::Lane)]);
        left.filter(|left| **left > 0).map(|left| *left -= 1).is_some()
    }
}
