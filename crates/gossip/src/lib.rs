//! Makes a node an unstaked member of Solana's gossip, so that it gets shreds with no feed.
//!
//! The node pushes its signed contact to a few validators and answers pings. Validators then put it in
//! Turbine's tree, whose shreds come to the node's usual port. It takes no other part in gossip: the
//! validators' addresses come from an RPC.
//!
//! Validators are also a source for repair. They offer nothing, unlike Keelway's peers, so the node asks
//! them for whatever repair's [`View`](keelway_repair::View) lacks. Their answers are checked like any packet.
//! A slot that takes no more packets gets a whole block instead, as a [`Download`].
//!
//! [`Gossip`] does no I/O, and [`net`] runs it on sockets. See journal/solana-gossip.md.
//!
//! The driver gives it the RPC's [list of nodes](Gossip::take_nodes) and each packet that comes. It calls
//! [`Gossip::tend`] several times a second and [`Gossip::repair`] more often, and sends what is in the
//! [outbox](Gossip::outbox). The node's key must be no validator's, or that validator would stop.

mod directory;
mod download;
pub mod net;
mod slot_plan;
mod sought;
mod validators;
mod whole_blocks;
pub mod wire;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use keelway_fragment::Fragment;
use keelway_proto::GossipStatus;
use keelway_repair::local::Chain;
use keelway_repair::{Leaders, SlotView};
use keelway_rpc::replies::NodeAddresses;
use keelway_signature::{PublicKey, Signer};
use keelway_types::Now;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::directory::Directory;
pub use self::directory::{is_node_address, is_same_kind};
pub use self::download::Download;
use self::slot_plan::{Sender, SlotPlan, Standing};
use self::sought::Sought;
pub use self::sought::{Holds, Lacks};
use self::validators::{BURST, LIVE_BURST, Validator, Validators, drawn_slots};
use self::whole_blocks::WholeBlocks;
use self::wire::{Contact, Ping, Protocol, Want};

/// Validators forget an unstaked contact after 15 s. Each new one goes round the whole cluster.
const CONTACT_RENEWAL: Duration = Duration::from_secs(5);
/// A validator drops pushes until its ping is answered, and so does one that has restarted.
const PUSH_PAUSE: Duration = Duration::from_secs(1);
/// A later answer is ignored.
const ANSWER_LIFE: Duration = Duration::from_secs(2);
/// Probes ask for one of so many of the newest blocks, since a validator may lack some of them.
const PROBED_SLOTS: usize = 8;
/// A validator may have to read an old block from its disk.
const DOWNLOAD_SLACK: Duration = Duration::from_millis(100);
/// A fill uses every request that the limits allow. So of every four turns, one begins with the owed slot that
/// has waited longest, and one with the whole blocks.
const TURNS: u64 = 4;
const OWED_TURN: u64 = 0;
const WHOLE_TURN: u64 = 2;

/// A packet to send.
#[derive(Clone, Debug)]
pub struct Datagram {
    /// Whose socket sends it.
    pub protocol: Protocol,
    /// Where it goes.
    pub to: SocketAddrV4,
    /// Its payload.
    pub bytes: Vec<u8>,
}

/// One node's state. The driver calls [`Self::tend`] several times a second, and [`Self::repair`] every few
/// milliseconds. After each call it sends what is in [`Self::outbox`].
pub struct Gossip {
    contact: Contact,
    /// The contact as a push message, and when to sign it anew.
    push: (Vec<u8>, Duration),
    directory: Directory,
    validators: Validators,
    requests: Requests,
    sought: Sought,
    plans: BTreeMap<u64, SlotPlan>,
    whole_blocks: WholeBlocks,
    /// How many steps have found room for a past slot's requests.
    turns: u64,
    /// As of the last view: the tip, and the slots that probes ask for.
    present: Option<(u64, Vec<u64>)>,
    contact_at: Option<Duration>,
    status: GossipStatus,
}

/// Signs repair requests, and remembers them until their answers come.
struct Requests {
    key: Arc<dyn Signer>,
    rng: ChaCha8Rng,
    /// By nonce. The limits on requests bound it to about 40,000.
    open: HashMap<u32, OpenRequest>,
    sent: u64,
    outbox: Vec<Datagram>,
}

struct OpenRequest {
    slot: u64,
    sent_at: Duration,
    purpose: Purpose,
}

/// With the validator that was asked, where that matters.
enum Purpose {
    Repair,
    Probe(Box<PublicKey>),
    Download(Box<PublicKey>),
}

/// What the driver must do after [`Gossip::repair`].
#[derive(Debug)]
pub struct Step {
    /// To put in force before the requests are sent.
    pub holds: Holds,
    /// The monotonic time at which a request is due, if the view stays as it is.
    pub due: Duration,
}

impl Gossip {
    /// The `key` must be no validator's: a validator stops when it sees a newer contact under its own.
    /// The `seed` must be secret, since nonces come from it.
    pub fn new(key: Arc<dyn Signer>, contact: Contact, seed: [u8; 32]) -> Self {
        let status = GossipStatus {
            key: key.public().to_string(),
            address: contact.gossip.to_string(),
            turbine_address: contact.tvu.to_string(),
            ..GossipStatus::default()
        };
        let rng = ChaCha8Rng::from_seed(seed);
        Self {
            contact,
            push: Default::default(),
            directory: Directory::new(contact.gossip),
            validators: Validators::default(),
            requests: Requests { key, rng, open: HashMap::new(), sent: 0, outbox: Vec::new() },
            sought: Sought::default(),
            plans: BTreeMap::new(),
            whole_blocks: WholeBlocks::default(),
            turns: 0,
            present: None,
            contact_at: None,
            status,
        }
    }

    /// The packets that wait to be sent.
    pub fn outbox(&mut self) -> &mut Vec<Datagram> {
        &mut self.requests.outbox
    }

    /// When a validator last proved that it serves this node.
    pub fn contact_at(&self) -> Option<Duration> {
        self.contact_at
    }

    /// For `keelway status`.
    pub fn status(&self) -> GossipStatus {
        let round_trips = || self.validators.all.iter().filter_map(|it| it.round_trip);
        GossipStatus {
            nodes: self.directory.len() as u32,
            validators_asked: self.validators.all.len() as u32,
            validators_answering: round_trips().count() as u32,
            round_trip_us: round_trips().min().unwrap_or_default().as_micros() as u64,
            repair_requests: self.requests.sent,
            ..self.status.clone()
        }
    }

    /// Takes an RPC's list of the cluster's nodes.
    pub fn take_nodes(&mut self, mut nodes: Vec<NodeAddresses>, now: Now) {
        nodes.retain(|node| node.shred_version == self.contact.shred_version);
        let me = self.requests.key.public();
        let own = nodes.iter().find(|node| node.key == me);
        self.status.is_listed = own.is_some_and(|node| node.gossip == self.contact.gossip);
        self.directory.add(nodes.into_iter().filter(|node| node.key != me), now.monotonic);
    }

    /// The addresses that the node would draw from now, which are enough to join again. `None` without a tip.
    pub fn leaders_addresses(&self, chain: &Chain) -> Option<Vec<NodeAddresses>> {
        let slots = drawn_slots(&chain.schedule, self.present.as_ref()?.0)?;
        let leaders = BTreeSet::from_iter(slots.filter_map(|slot| chain.schedule.leader(slot)));
        Some(leaders.into_iter().filter_map(|key| self.directory.get(key)).copied().collect())
    }

    /// Asks for a slot's whole block, which then has an [outcome](Self::take_outcome). Returns false, and does
    /// not, while its shreds are being asked for.
    pub fn call_for(&mut self, slot: u64) -> bool {
        let is_asked = self.plans.get(&slot).is_none_or(SlotPlan::is_stuck);
        if is_asked {
            self.whole_blocks.call_for(slot);
        }
        is_asked
    }

    /// The log has no room for this slot's block, and so for no older one.
    pub fn leave_up_to(&mut self, slot: u64) {
        self.sought.leave_below(slot.saturating_add(1));
    }

    /// The next whole block that has come, or the next slot that was called for in vain.
    pub fn take_outcome(&mut self) -> Option<(u64, Option<Download>)> {
        self.whole_blocks.outcomes.pop_front()
    }

    /// Replaces validators, pushes the contact to them and probes them, as far as each is due.
    pub fn tend(&mut self, chain: &Chain, now: Now) {
        let (requests, time) = (&mut self.requests, now.monotonic);
        requests.open.retain(|_, open| time < open.sent_at + ANSWER_LIFE);
        if self.validators.all.iter().all(|it| it.round_trip.is_none()) {
            self.whole_blocks.give_up_calls();
        }
        let Some((tip, probed)) = &self.present else { return };
        self.validators.renew(&self.directory, (&chain.schedule, *tip), &mut requests.rng, time);
        if self.push.1 <= time {
            self.push = (self.contact.push(&*requests.key, now.unix), time + CONTACT_RENEWAL);
        }
        for validator in &mut self.validators.all {
            if validator.push_at <= time {
                validator.push_at = time + PUSH_PAUSE;
                let (to, bytes) = (validator.gossip, self.push.0.clone());
                requests.outbox.push(Datagram { protocol: Protocol::Gossip, to, bytes });
            }
            if validator.take_probe(time)
                && let Some(&slot) = probed.choose(&mut requests.rng)
            {
                let purpose = Purpose::Probe(validator.key.into());
                requests.send(validator, (slot, Want::Highest(0)), purpose, now);
            }
        }
    }

    /// Takes a packet from the gossip socket. Only pings are answered.
    pub fn on_gossip(&mut self, packet: &[u8], from: SocketAddrV4, now: Now) {
        if let Some(ping) = Ping::parse(packet, Protocol::Gossip)
            && self.directory.allow_pong(from, now.monotonic)
        {
            self.status.pings += 1;
            let bytes = ping.pong(&*self.requests.key);
            self.outbox().push(Datagram { protocol: Protocol::Gossip, to: from, bytes });
        }
    }

    /// Takes a packet from the repair socket. Returns a shred that was asked for, which is not yet checked.
    pub fn on_repair<'a>(
        &mut self,
        packet: &'a [u8],
        from: SocketAddrV4,
        chain: &Chain,
        now: Now,
    ) -> Option<&'a [u8]> {
        let time = now.monotonic;
        if let Some(ping) = Ping::parse(packet, Protocol::Repair) {
            let validator = self.validators.find(&ping.from)?;
            if validator.repair.ip() == from.ip() && validator.take_pong(time) {
                let (to, bytes) = (validator.repair, ping.pong(&*self.requests.key));
                self.outbox().push(Datagram { protocol: Protocol::Repair, to, bytes });
            }
            return None;
        }
        let (shred, nonce) = wire::answer(packet)?;
        let open = self.requests.open.remove(&nonce)?;
        (keelway_fragment::peek_key(shred)?.slot == open.slot).then_some(())?;
        match open.purpose {
            Purpose::Repair => {
                self.status.repair_shreds += 1;
                return Some(shred);
            }
            Purpose::Probe(probed) if chain.is_authentic(open.slot, shred) => {
                self.validators.find(&probed)?.note_probe_answered(time - open.sent_at, time);
                self.contact_at = Some(time);
            }
            Purpose::Probe(_) => {}
            Purpose::Download(giver) => {
                self.status.repair_shreds += 1;
                let shred = Fragment::parse(shred, chain.version).ok()?;
                self.whole_blocks.take(shred, *giver, *chain.schedule.leader(open.slot)?, time);
            }
        }
        None
    }

    /// Asks for what the node lacks, newest slot first, as far as that is due and the limits allow.
    pub fn repair(&mut self, lacks: &Lacks, chain: &Chain, now: Now) -> Step {
        let (view, time) = (&lacks.view, now.monotonic);
        let blocks = view.slots.range(..=view.tip).rev().filter(|(_, it)| it.holding.id.is_some());
        let mut probed = Vec::from_iter(blocks.map(|(&slot, _)| slot).take(PROBED_SLOTS));
        // The node's own blocks may all be too old for a validator, or it may have none.
        probed.extend((0..=view.tip).rev().take(PROBED_SLOTS - probed.len().min(PROBED_SLOTS - 1)));
        self.present = Some((view.tip, probed));

        let (slots, holds) = self.sought.step(lacks, time);
        self.status.slots_to_fill = holds.coming.runs().map(|it| it.end() - it.start() + 1).sum();
        self.plans.retain(|slot, _| slots.contains(slot));
        // Each validator makes the genesis block by itself, and no leader signs it.
        let slots = slots.range(1..).rev().copied().filter(|&slot| chain.leader(slot).is_some());
        let (past, live): (Vec<_>, Vec<_>) = slots.partition(|&slot| slot < view.tip);
        let is_owed = |slot: &u64| lacks.owed.binary_search(slot).is_ok();

        let mut due = self.ask_in_order(&live, lacks, now);
        let has_room = self.validators.have_room(BURST, time);
        self.turns += u64::from(has_room);
        match self.turns % TURNS {
            OWED_TURN => {
                let turn_at = |slot: &u64| self.plans.get(slot).map(|plan| plan.turn_at);
                let longest = past.iter().copied().filter(is_owed).min_by_key(turn_at);
                due = due.min(self.ask_in_order(longest.as_slice(), lacks, now));
            }
            WHOLE_TURN => self.ask_for_whole_blocks(lacks, now),
            _ => {}
        }
        due = due.min(self.ask_in_order(&past, lacks, now));
        self.ask_for_whole_blocks(lacks, now);
        let has_had_turn = |slot| self.plans.get(&slot).is_some_and(|plan| plan.turn_at == time);
        self.sought.run_timers(|slot| past.contains(&slot) && !has_had_turn(slot), time);
        Step { holds, due }
    }

    /// Goes through these slots until the limits allow no more. Returns when one of them is next due.
    fn ask_in_order(&mut self, slots: &[u64], lacks: &Lacks, now: Now) -> Duration {
        let (view, time) = (&lacks.view, now.monotonic);
        let (unseen, mut due) = (SlotView::default(), Duration::MAX);
        for &slot in slots {
            let burst = if slot < view.tip { BURST } else { LIVE_BURST };
            if !self.validators.have_room(burst, time) {
                break;
            }
            let is_owed = lacks.owed.binary_search(&slot).is_ok();
            let standing = Standing { is_past: slot < view.tip, is_owed };
            let (validators, requests) = (&mut self.validators, &mut self.requests);
            let sender = &mut SlotSender { slot, burst, validators, requests, now };
            let plan = self.plans.entry(slot).or_insert_with(|| SlotPlan::new(time));
            let mine = view.slots.get(&slot).unwrap_or(&unseen);
            due = due.min(plan.step(mine, standing, sender, time));
        }
        due
    }

    fn ask_for_whole_blocks(&mut self, lacks: &Lacks, now: Now) {
        if self.validators.have_room(BURST, now.monotonic) {
            let (validators, requests) = (&mut self.validators, &mut self.requests);
            let sender = &mut BlockSender { validators, requests, now };
            self.whole_blocks.step(&self.sought.whole(lacks), sender, now.monotonic);
        }
    }
}

impl Requests {
    fn send(&mut self, to: &Validator, (slot, want): (u64, Want), purpose: Purpose, now: Now) {
        let nonce = self.rng.random();
        self.sent += u64::from(!matches!(purpose, Purpose::Probe(_)));
        self.open.insert(nonce, OpenRequest { slot, sent_at: now.monotonic, purpose });
        let bytes = wire::request(&*self.key, &to.key, (slot, want), nonce, now.unix);
        self.outbox.push(Datagram { protocol: Protocol::Repair, to: to.repair, bytes });
    }
}

struct SlotSender<'a> {
    slot: u64,
    burst: Duration,
    validators: &'a mut Validators,
    requests: &'a mut Requests,
    now: Now,
}

impl Sender for SlotSender<'_> {
    fn send(&mut self, wants: &[Want], failed: Option<PublicKey>) -> Option<(PublicKey, Duration)> {
        let (rng, time) = (&mut self.requests.rng, self.now.monotonic);
        let validator = self.validators.choose((wants.len(), self.burst), failed, rng, time)?;
        for &want in wants {
            self.requests.send(validator, (self.slot, want), Purpose::Repair, self.now);
        }
        let asked = (validator.key, validator.round_trip?);
        // A tail need not exist, so only a set's shreds count against a validator.
        if let (Some(failed), [Want::Shred(_), ..]) = (failed, wants) {
            self.validators.find(&failed).into_iter().for_each(Validator::note_miss);
        }
        Some(asked)
    }
}

struct BlockSender<'a> {
    validators: &'a mut Validators,
    requests: &'a mut Requests,
    now: Now,
}

impl whole_blocks::Sender for BlockSender<'_> {
    fn send(&mut self, to: Option<PublicKey>, slot: u64, wants: &[Want]) -> Option<Duration> {
        let (rng, time) = (&mut self.requests.rng, self.now.monotonic);
        let validator = self.validators.choose_by_key(wants.len(), to, rng, time)?;
        for &want in wants {
            let purpose = Purpose::Download(validator.key.into());
            self.requests.send(validator, (slot, want), purpose, self.now);
        }
        Some(validator.round_trip? * 3 / 2 + DOWNLOAD_SLACK)
    }

    fn knows(&mut self, validator: &PublicKey) -> bool {
        self.validators.find(validator).is_some()
    }
}
