//! Where one node sends each fragment, without I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::SetKey;
use keelway_intake::{Origin, RelaySource, Relayed};
use keelway_signature::PublicKey;
use keelway_types::SlotTiming;

use keelway_peers::FragmentId;
use keelway_peers::Upload;
use keelway_peers::duty::{FULL_LOAD_BITS_PER_S, WIRE_BYTES};
use keelway_peers::{Peer, PeerIndex, PeerList, Zone};

use crate::duty::Duty;
use crate::permit::{PermitKeys, keyed};
use crate::zones::Zones;

/// Repaired fragments go down the tree only this far behind the tip. Later, whoever lacks
/// them has asked for them, and a node that is catching up would flood the rest.
const FRESH_TIME: Duration = Duration::from_millis(3200);
/// Above this many members, sending to all of them takes long enough to hold up other sends.
pub(super) const FEW_MEMBERS: usize = 64;
/// The leader's node is a substitute itself only as one of the first so many candidates, which spares its upload.
const OWN_RANKS: usize = 4;
/// Members of 0.7.0 send their positions of the tree whatever the leader does. If they have more of the duty
/// than this, near relays would only add copies.
const MOST_OLD_DUTY: f64 = 0.1;

/// Where a fragment goes in the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hop {
    /// From the leader to the fragment's relay.
    Relay(PeerIndex),
    /// From the leader to a substitute, with a permit.
    Substitute(PeerIndex),
    /// To every other member.
    Members,
    /// From the leader to a relay of a lane, with a permit.
    Lane(PeerIndex),
    /// From such a relay to the other members of its zone.
    Zone,
}

impl Hop {
    /// The one member that the fragment goes to, unless it goes to many.
    pub fn peer(self) -> Option<PeerIndex> {
        match self {
            Self::Relay(peer) | Self::Substitute(peer) | Self::Lane(peer) => Some(peer),
            Self::Members | Self::Zone => None,
        }
    }
}

/// How well a member would carry the leader's fragment, from the best on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fitness {
    Good,
    /// It keeps up with its own duty, but has no room for another's.
    Busy,
    /// It gets sets directly, and would have recovered one before its permit came.
    LeadsNext,
    /// It has been given all that its upload carries.
    Full,
    Silent,
    Dead,
}

/// One node's place in the tree, and its extra addresses. It is cheap to make.
#[derive(Clone, Default)]
pub struct Routes {
    pub(super) list: Option<Arc<PeerList>>,
    pub(super) me: Option<PeerIndex>,
    pub(super) sends_probes: bool,
    pub(super) forward_to: Vec<SocketAddr>,
    pub(super) timing: SlotTiming,
    pub(super) permit_keys: Option<Arc<dyn PermitKeys>>,
    pub(super) zones: Arc<Zones>,
    /// The members of 0.7.0, if they are few enough for the others to [steer](Self::steers).
    pub(super) few_old_members: Option<Arc<BTreeSet<PublicKey>>>,
    /// Is told the zone that the node finds, if it should look for one.
    pub(super) on_zone: Option<Arc<dyn Fn(Zone) + Send + Sync>>,
}

/// Further from the tip, whoever lacks a fragment has asked for it.
const ROUNDS_AROUND_TIP: u64 = 8;

pub(super) fn fragment_id(key: SetKey, position: u8) -> FragmentId {
    FragmentId { slot: key.slot, set_index: key.index, position }
}

impl Routes {
    /// `member` is the list and the node's identity. A node that is not listed has no duty, but
    /// still sends its host's fragments to their relays. `forward_to` gets every fragment.
    pub fn new(member: Option<(Arc<PeerList>, PublicKey)>, forward_to: Vec<SocketAddr>) -> Self {
        let me = member.as_ref().and_then(|(list, me)| list.index_of(me));
        Self { list: member.map(|(list, _)| list), me, forward_to, ..Self::default() }
    }

    /// The slots that are close enough to the tip for late permits and monitors. A seat may lag by a few rounds.
    pub(super) fn slots_around(&self, tip: u64) -> u64 {
        ROUNDS_AROUND_TIP * self.timing.length_at(tip).seats()
    }

    /// Has the node look for dead relays before the slots that it leads.
    pub fn probing(self) -> Self {
        Self { sends_probes: true, ..self }
    }

    /// With these, the node names every relay of its own slots, and can be named for any fragment.
    pub fn with_permit_keys(self, keys: Arc<dyn PermitKeys>) -> Self {
        Self { permit_keys: Some(keys), ..self }
    }

    /// With the members' zones, the node opens lanes in its own slots, and serves its own zone's.
    pub fn with_zones(self, zones: &BTreeMap<PublicKey, Zone>) -> Self {
        let zones = self.list.as_ref().map(|list| Zones::new(list, zones));
        Self { zones: Arc::new(zones.unwrap_or_default()), ..self }
    }

    /// Lets the node [steer](Self::steers), and heed leaders that do, unless too many members are of 0.7.0.
    pub fn with_old_members(self, old: BTreeSet<PublicKey>) -> Self {
        let duty = |it| {
            self.list.as_ref().and_then(|list| Some(list.tree(u64::MAX).duty(list.index_of(it)?)))
        };
        let are_few = old.iter().filter_map(duty).sum::<f64>() <= MOST_OLD_DUTY;
        Self { few_old_members: are_few.then(|| Arc::new(old)), ..self }
    }

    /// Whether `leader` sends `slot` through relays near itself. It then makes up for lost fragments itself.
    /// In a small cluster, too few members are near.
    pub fn steers(&self, leader: &PublicKey, slot: u64) -> bool {
        self.members(slot) > FEW_MEMBERS
            && self.few_old_members.as_ref().is_some_and(|old| !old.contains(leader))
    }

    /// Whether the node keeps a fragment of its own place in the tree, since its leader [steers](Self::steers) and
    /// has not sent it here. From a member, a first hop comes with a permit, if only one that fails its check.
    /// A set that needed repair is not left to its leader.
    pub(super) fn is_left_to_leader(
        &self,
        fragment: &Relayed,
        leader: impl Fn(u64) -> Option<PublicKey>,
    ) -> bool {
        let is_second_hand = matches!(
            fragment.source,
            RelaySource::Arrived(Origin::Ticketed(..)) | RelaySource::Recovered { repaired: false }
        );
        let can_name =
            |it: &_| self.permit_keys.as_ref().is_some_and(|keys| keys.incoming(it).is_some());
        let slot = fragment.key.slot;
        is_second_hand
            && fragment.permit.is_none()
            && leader(slot).is_some_and(|it| self.steers(&it, slot) && can_name(&it))
    }

    /// The routes of another member that knows the same of the cluster.
    pub fn of_member(&self, me: PeerIndex) -> Self {
        Self { me: Some(me), ..self.clone() }
    }

    /// Has the node look for its zone, and call `on_zone` with each new one.
    pub fn finding_zone(self, on_zone: impl Fn(Zone) + Send + Sync + 'static) -> Self {
        Self { on_zone: Some(Arc::new(on_zone)), ..self }
    }

    /// For a chain whose slots do not all have the default length. The tree is the same at any length.
    pub fn with_timing(self, timing: SlotTiming) -> Self {
        Self { timing, ..self }
    }

    /// For a spare, which may hold a member's key while the duty is still its primary's.
    pub fn without_duty(self) -> Self {
        Self { me: None, ..self }
    }

    /// Whether the node has nobody to pass fragments to.
    pub fn is_empty(&self) -> bool {
        self.list.is_none() && self.forward_to.is_empty()
    }

    /// Whether a fragment of another leader has anywhere to go.
    pub fn wants(&self, key: SetKey, position: u8) -> bool {
        !self.forward_to.is_empty() || self.relays(fragment_id(key, position))
    }

    /// The key for the permits that this node gives `peer`.
    pub(super) fn permit_key(&self, peer: PeerIndex) -> Option<[u8; 16]> {
        self.permit_keys.as_ref()?.outgoing(&self.member()?.0.peer(peer).identity)
    }

    /// The permit with which the leader's node sends a fragment by `hop`, if that peer takes one.
    pub fn permit(&self, hop: Hop, id: FragmentId) -> Option<[u8; 8]> {
        let key = self.permit_key(hop.peer()?)?;
        Some(match hop {
            Hop::Lane(peer) => keyed(&key, id, self.zones.name_of(peer)?),
            _ => keyed(&key, id, &Zone::NONE),
        })
    }

    /// The members that can be named in place of the fragment's relay, in order of preference.
    /// A peer that takes no permit from this node can't be.
    fn nameable(&self, id: FragmentId) -> impl Iterator<Item = PeerIndex> {
        let candidates = self.list.iter().flat_map(move |list| list.tree(id.slot).candidates(id));
        let can_name = move |&(rank, peer): &(usize, PeerIndex)| match Some(peer) == self.me {
            true => rank < OWN_RANKS,
            false => self.permit_key(peer).is_some(),
        };
        candidates.enumerate().filter(can_name).map(|it| it.1)
    }

    /// Where a host's fragment goes if its node can name no substitute.
    pub(super) fn first_hop(&self, id: FragmentId) -> Option<Hop> {
        let relay = self.list.as_ref()?.tree(id.slot).first_hop(id)?;
        Some(if Some(relay) == self.me { Hop::Members } else { Hop::Relay(relay) })
    }

    /// Where the leader's node sends a fragment: to its relay, or else to the first of its fittest
    /// substitutes.
    pub(super) fn fittest_hop(
        &self,
        id: FragmentId,
        fitness: &dyn Fn(PeerIndex) -> Fitness,
    ) -> Option<Hop> {
        let (list, me) = self.member()?;
        let tree = list.tree(id.slot);
        let fitness = |peer| match peer == me {
            // The rest of the block would wait behind the leader's own duty.
            true if tree.members().len() > FEW_MEMBERS => Fitness::Silent,
            true => Fitness::Good,
            false => fitness(peer),
        };
        let relay = tree.first_hop(id)?;
        let chosen = match fitness(relay) {
            Fitness::Good | Fitness::LeadsNext | Fitness::Busy => relay,
            unfit => {
                let ranked = || self.nameable(id).map(|peer| (fitness(peer), peer));
                let best = ranked().find(|it| it.0 == Fitness::Good);
                let best = best.or_else(|| ranked().min_by_key(|it| it.0));
                // Where all uploads are slow, moving duty would only add copies.
                let bar = if unfit == Fitness::Full { Fitness::Busy } else { unfit };
                best.filter(|it| it.0 < bar).map_or(relay, |it| it.1)
            }
        };
        Some(match chosen {
            peer if peer == me => Hop::Members,
            peer if peer == relay => Hop::Relay(peer),
            peer => Hop::Substitute(peer),
        })
    }

    /// The substitute that gets a fragment as well as its `carrier`, which may hide it. So may all others.
    pub(super) fn understudy(
        &self,
        id: FragmentId,
        carrier: PeerIndex,
        fitness: &dyn Fn(PeerIndex) -> Fitness,
        hides: &dyn Fn(PeerIndex) -> bool,
    ) -> Option<Hop> {
        let others = || self.nameable(id).filter(|&it| it != carrier && Some(it) != self.me);
        let ranked = || {
            others().map(|it| ((hides(it), fitness(it)), it)).filter(|it| it.0.1 < Fitness::Full)
        };
        let best = ranked().find(|it| it.0 == (false, Fitness::Good));
        best.or_else(|| ranked().min_by_key(|it| it.0)).map(|it| Hop::Substitute(it.1))
    }

    /// Where the leader's node sends a fragment that did not come back by its `first` hop. It takes two
    /// substitutes, as they may withhold it too. In a small cluster all can repair from the leader instead.
    pub(super) fn second_hops(
        &self,
        id: FragmentId,
        first: Hop,
        fitness: &dyn Fn(PeerIndex) -> Fitness,
    ) -> Vec<Hop> {
        let Some(me) = self.me.filter(|_| self.members(id.slot) > FEW_MEMBERS) else {
            return Vec::new();
        };
        let is_new = |&peer: &_| peer != me && Some(peer) != first.peer();
        let substitutes = self.nameable(id).filter(is_new);
        let mut ranked = Vec::from_iter(substitutes.map(|peer| (fitness(peer), peer)));
        ranked.sort_by_key(|it| it.0);
        let alive = ranked.into_iter().filter(|it| it.0 != Fitness::Dead);
        alive.take(2).map(|it| Hop::Substitute(it.1)).collect()
    }

    /// Appends the addresses that `fragment` goes to when no substitute is named. `is_own` says
    /// that the host submitted its slot, so that this node must start it on its way.
    pub fn addresses(&self, fragment: &Relayed, is_own: bool, tip: u64, out: &mut Vec<SocketAddr>) {
        let id = fragment_id(fragment.key, fragment.position);
        let hop = match is_own {
            true => self.first_hop(id),
            false => self.relays(id).then_some(Hop::Members),
        };
        if let Some(hop) = hop.filter(|_| self.is_fresh(fragment, tip)) {
            out.extend(self.addresses_of(hop, id.slot, 0));
        }
        out.extend(&self.forward_to);
    }

    /// What the node's duty in `slot` takes at full load.
    pub fn duty_bits_per_s(&self, slot: u64) -> u64 {
        self.me.map_or(0, |me| self.bits_per_s_of(me, slot))
    }

    /// Whether full load in `slot` takes over five sixths of the member's upload. The tree is made for
    /// slots of 400 ms, so in shorter ones that is true of the largest stakes.
    pub(super) fn is_overcommitted(&self, peer: PeerIndex, slot: u64) -> bool {
        let upload = self.list.as_ref().map(|list| list.peer(peer).upload.bits_per_s());
        upload.is_some_and(|upload| self.bits_per_s_of(peer, slot) > upload / 6 * 5)
    }

    fn bits_per_s_of(&self, peer: PeerIndex, slot: u64) -> u64 {
        let share = self.list.as_ref().map_or(0.0, |list| list.tree(slot).duty(peer));
        let one_copy = self.timing.length_at(slot).scale(FULL_LOAD_BITS_PER_S);
        (share * self.members(slot).saturating_sub(1) as f64 * one_copy as f64) as u64
    }

    /// The node's upload, as the list gives it.
    pub fn upload(&self) -> Upload {
        self.own_entry().map(|me| me.upload).unwrap_or_default()
    }

    /// How long `upload` takes to carry one fragment of `slot` to all members.
    pub(super) fn copy_time(&self, upload: Upload, slot: u64) -> Duration {
        upload.time_for(self.members(slot) as u64 * WIRE_BYTES)
    }

    /// In the order of sending, for which `random` is drawn anew for each round.
    pub fn addresses_of(&self, hop: Hop, slot: u64, random: u32) -> Vec<SocketAddr> {
        let Some(list) = &self.list else { return Vec::new() };
        let peers = match hop.peer() {
            Some(peer) => vec![peer],
            None => list.tree(slot).sending_order(random).collect(),
        };
        let own_zone = self.me.and_then(|me| self.zones.of(me));
        let is_served =
            |peer| hop != Hop::Zone || own_zone.is_some() && self.zones.of(peer) == own_zone;
        let others = peers.iter().filter(|&&peer| Some(peer) != self.me && is_served(peer));
        others.map(|&peer| list.peer(peer).address).filter(|&to| to != Peer::UNKNOWN).collect()
    }

    pub(super) fn relays(&self, id: FragmentId) -> bool {
        self.member().is_some_and(|(list, me)| list.tree(id.slot).is_relay(me, id))
    }

    /// About how many members this duty has the node send a fragment of `slot` to.
    pub(super) fn audience(&self, duty: Duty, slot: u64) -> usize {
        match duty {
            Duty::None => 0,
            Duty::Lane => self.me.map_or(0, |me| self.zones.size_around(me)),
            _ => self.members(slot),
        }
    }

    pub(super) fn members(&self, slot: u64) -> usize {
        self.list.as_ref().map_or(0, |list| list.tree(slot).members().len())
    }

    /// How many members wait for this node's duty.
    pub(super) fn other_members(&self) -> usize {
        self.member().map_or(0, |(list, _)| list.peers().len() - 1)
    }

    pub(super) fn own_entry(&self) -> Option<&Peer> {
        self.member().map(|(list, me)| list.peer(me))
    }

    /// Whether other members can still use the fragment.
    pub(super) fn is_fresh(&self, fragment: &Relayed, tip: u64) -> bool {
        let is_recent = || fragment.key.slot >= self.timing.slot_before(tip, FRESH_TIME);
        fragment.source != RelaySource::Evidence && (!is_repaired(fragment) || is_recent())
    }

    pub(super) fn member(&self) -> Option<(&PeerList, PeerIndex)> {
        self.list.as_deref().zip(self.me)
    }
}

pub(crate) fn is_repaired(fragment: &Relayed) -> bool {
    matches!(
        fragment.source,
        RelaySource::Arrived(Origin::Repair) | RelaySource::Recovered { repaired: true }
    )
}
