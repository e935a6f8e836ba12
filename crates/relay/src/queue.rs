//! What waits to be passed on, and when the upload has room for it, without I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use keelway_fragment::Shape;
use keelway_intake::{RelaySource, Relayed};
use keelway_signature::PublicKey;
use keelway_types::{FairQueue, LeakyBucket};

use super::duty::{Duty, Reassigned};
use super::route::{Routes, fragment_id};
use keelway_peers::duty::WIRE_BYTES;
use keelway_peers::{Priority, Upload};

/// By then the members have asked for repair.
pub const MAX_WAIT: Duration = Duration::from_secs(2);
/// A round takes about this long at most, so that the fair queue decides what goes next. At
/// 10 Gbit/s, a run for 2,500 members still fits.
pub const LONGEST_ROUND: Duration = Duration::from_millis(15);
const FRAGMENTS_PER_ROUND: usize = 512;
/// 20 MB, or 80 ms of a full load's fragments.
const QUEUED_FRAGMENTS: usize = 16_384;
/// A member sends no faster than its listed upload, except for a burst of this long.
const BURST: Duration = Priority::Duty.ahead();

/// No round fills the upload further ahead, since nothing can pass what was sent. Beyond a burst, this
/// still holds a run for 2,500 members.
const LONGEST_AHEAD: Duration = Duration::from_millis(36);

/// A slot is expensive if the upload could not carry full load's packets at its cost for each. So the
/// others can't fill it.
const PAYING_PACKETS_PER_S: u64 = 300_000;
/// Expensive slots may fill the uplink only this far ahead, since others' fragments then wait behind them.
const SPARE_BURST: Duration = Duration::from_millis(10);

/// A relay is idle if it has sent nothing for this many times its [`batching_wait`].
const IDLE_WAITS: u32 = 2;

/// How long a fragment waits for the rest of its run. The more a round costs, the more that saves.
pub fn batching_wait(members: usize) -> Duration {
    Duration::from_nanos(members as u64 * 800).min(Duration::from_millis(2))
}

/// An account's two flows in the fair queue: for the fragments that arrived, and for those rebuilt.
///
/// The first is charged only for itself, which is one fragment for each packet at most. So what a
/// leader sent never waits because of what the node added, such as parity that was left out.
fn flows(account: u64) -> [u64; 2] {
    [account << 1, account << 1 | 1]
}

fn has_seats(routes: &Routes, slot: u64) -> bool {
    routes.timing.length_at(slot).seats() > 1
}

/// It is the turn of the tip's slot, and of the next in case the tip lags. Seats lag by a few rounds.
fn is_in_turn(routes: &Routes, slot: u64, tip: u64) -> bool {
    match has_seats(routes, tip) {
        true => slot.abs_diff(tip) <= routes.slots_around(tip),
        false => slot.wrapping_sub(tip) <= 1,
    }
}

type Leaders = Box<dyn Fn(u64) -> Option<PublicKey> + Send + Sync>;

/// The fragments that wait for a round.
///
/// With one seat, each slot has an account, and the one that has lately cost the least for each of its packets goes
/// first. With several, each leader has one. Its packets then buy it nothing, since it can send many times its
/// seat's share of them, so the leader that has lately cost the least goes first.
#[derive(Default)]
pub struct RelayQueue {
    /// Each with the time at which it came, at its cost in datagrams.
    fragments: FairQueue<(Duration, Duty, Relayed)>,
    leaders: Option<Leaders>,
    /// The accounts that hold fragments of the host.
    hosts_accounts: BTreeSet<u64>,
    /// When the next round starts, if anything waits.
    pub due_at: Option<Duration>,
    last_round_at: Option<Duration>,
    /// The sets that each begun run lacks, by slot, run and position, since the last round.
    lacking: BTreeMap<(u64, u32, u8), u32>,
    /// The time that the upload needs for the duty of all rounds so far.
    duty: LeakyBucket,
    /// The same for all that has come for spares and `forward-to`.
    forwarding: LeakyBucket,
    /// For a node whose peer list does not give one.
    pub(super) unlisted_upload: Upload,
    reassigned: Reassigned,
    /// When a fragment of a slot whose turn it is was last taken.
    turn_served_at: Option<Duration>,
}

impl RelayQueue {
    /// A queue that knows the schedule, as it must on a chain with several seats.
    pub fn shared_by(leader: impl Fn(u64) -> Option<PublicKey> + Send + Sync + 'static) -> Self {
        Self { leaders: Some(Box::new(leader)), ..Self::default() }
    }

    /// The slot's number, or the start of its leader's key with a bit that no slot has.
    fn account_of(&self, routes: &Routes, slot: u64) -> u64 {
        let leader =
            self.leaders.as_ref().filter(|_| has_seats(routes, slot)).and_then(|it| it(slot));
        let start = leader.and_then(|it| it.0.first_chunk().copied());
        start.map_or(slot, |it| u64::from_le_bytes(it) >> 2 | 1 << 62)
    }

    /// Takes all of `fragments`, and returns how many were dropped to make room. `is_own` says
    /// whether the host submitted a slot.
    pub fn push(
        &mut self,
        fragments: Vec<(Duty, Relayed)>,
        routes: &Routes,
        is_own: impl Fn(u64) -> bool,
        now: Duration,
    ) -> usize {
        let Some(slot) = fragments.first().map(|first| first.1.key.slot) else { return 0 };
        let wait = batching_wait(if is_own(slot) { 0 } else { routes.members(slot) });
        let due_at = if self.completes_runs(&fragments, wait, now) { now } else { now + wait };
        self.due_at = Some(self.due_at.map_or(due_at, |known| known.min(due_at)));
        self.forwarding.charge(self.times(routes).1 * fragments.len() as u32, now);
        self.forwarding.cap(MAX_WAIT, now);
        self.fragments.advance(now);
        let (mut known, mut dropped) = (None, 0);
        for (duty, fragment) in fragments {
            let slot = fragment.key.slot;
            let duty = self.reassigned.judge(routes, slot, duty);
            let copies = routes.forward_to.len() + routes.audience(duty, slot);
            let copies = if is_own(slot) { 1 } else { copies };
            known.take_if(|&mut (of, _)| of != slot);
            let (_, account) = *known.get_or_insert_with(|| {
                let account = self.account_of(routes, slot);
                self.hosts_accounts.extend(is_own(slot).then_some(account));
                (slot, account)
            });
            let (waiting, [arrived, rebuilt]) = (&mut self.fragments, flows(account));
            if !has_seats(routes, slot) {
                waiting.credit(arrived, fragment.packets);
                waiting.credit(rebuilt, fragment.packets);
            }
            if copies == 0 {
                continue;
            } else if matches!(fragment.source, RelaySource::Arrived(_)) && duty != Duty::LeftOut {
                waiting.charge(rebuilt, copies);
                waiting.push(arrived, copies, (now, duty, fragment));
            } else {
                waiting.push(rebuilt, copies, (now, duty, fragment));
            }
            if waiting.items() > QUEUED_FRAGMENTS {
                waiting.last().map(|costliest| waiting.pop_of(costliest));
                dropped += 1;
            }
        }
        dropped
    }

    /// Whether waiting would gather no more: with these, the relay has its position of every set of
    /// each run that it has begun. One whose runs follow each other closely waits all the same, to
    /// send several in one batch.
    fn completes_runs(
        &mut self,
        fragments: &[(Duty, Relayed)],
        wait: Duration,
        now: Duration,
    ) -> bool {
        if wait.is_zero() || self.last_round_at.is_some_and(|at| now < at + IDLE_WAITS * wait) {
            return false;
        }
        let duties = fragments.iter().filter(|it| it.0 != Duty::None);
        for id in duties.map(|(_, it)| fragment_id(it.key, it.position)) {
            let sets = id.run_indices() / u32::from(Shape::STANDARD.k);
            let lacking = self.lacking.entry((id.slot, id.run(), id.position)).or_insert(sets);
            *lacking = lacking.saturating_sub(1);
        }
        !self.lacking.is_empty() && self.lacking.values().all(|&sets| sets == 0)
    }

    /// Takes a round's worth, once that has had time to fill. Also returns how many were too old.
    pub fn take(
        &mut self,
        routes: &Routes,
        tip: u64,
        now: Duration,
    ) -> (Vec<(Duty, Relayed)>, usize) {
        let datagrams_per_s = routes.upload().bits_per_s() / (WIRE_BYTES * 8);
        let packets_per_s = routes.timing.length_at(tip).scale(PAYING_PACKETS_PER_S);
        let price = datagrams_per_s as f32 / packets_per_s as f32;
        let copy_time = routes.copy_time(routes.upload(), tip);
        let (mut fragments, mut dropped) = (Vec::new(), 0);
        self.fragments.advance(now);
        if self.due_at.is_none_or(|due_at| now < due_at) {
            return (fragments, dropped);
        }
        self.duty.cap(BURST, now);
        let round_ends = (self.duty.debt(now) + LONGEST_ROUND).min(LONGEST_AHEAD);
        while fragments.len() < FRAGMENTS_PER_ROUND
            && let Some(flow) = self.fragments.next(|_| true)
        {
            // With seats, another leader's turn can come at any moment, so none may fill the upload far ahead.
            let is_expensive = || {
                has_seats(routes, tip)
                    || self.fragments.cost_per_packet(flow) > price
                        && !self.fragments.is_shared_turn()
            };
            if self.duty.debt(now) >= SPARE_BURST && is_expensive() {
                self.due_at = Some(self.duty.due(SPARE_BURST / 2));
                break;
            } else if !fragments.is_empty() && self.duty.debt(now) + copy_time > round_ends {
                break;
            }
            let Some((copies, (queued_at, mut duty, mut fragment))) = self.fragments.pop_of(flow)
            else {
                break;
            };
            if now > queued_at + MAX_WAIT {
                if routes.forward_to.is_empty() || duty == Duty::Late {
                    dropped += 1;
                    continue;
                }
                // `forward-to` has no repair. So it still goes there, and like evidence to no member.
                dropped += usize::from(duty != Duty::None && routes.is_fresh(&fragment, tip));
                fragment.source = RelaySource::Evidence;
            }
            self.fragments.note_turn(flow, copies);
            let slot = fragment.key.slot;
            if self.duty.debt(now) > self.patience(duty, is_in_turn(routes, slot, tip), now)
                || !routes.is_fresh(&fragment, tip)
            {
                if duty == Duty::Late {
                    continue;
                }
                duty = Duty::None;
            }
            let bytes = routes.audience(duty, slot) as u64 * WIRE_BYTES;
            self.duty.charge(routes.upload().time_for(bytes), now);
            fragments.push((duty, fragment));
        }
        self.lacking.clear();
        let accounts = std::mem::take(&mut self.hosts_accounts).into_iter();
        self.hosts_accounts = accounts.filter(|&it| self.held_for(it) > 0).collect();
        if !fragments.is_empty() {
            self.last_round_at = Some(now);
        }
        if self.fragments.items() == 0 {
            self.due_at = None;
        }
        (fragments, dropped)
    }

    /// What permits add to a slot gets only the upload that is left by the slots whose turn it is.
    fn patience(&mut self, duty: Duty, is_in_turn: bool, now: Duration) -> Duration {
        if is_in_turn {
            self.turn_served_at = Some(now);
        } else if duty.is_added() && self.turn_served_at.is_some_and(|at| now < at + MAX_WAIT) {
            return duty.patience().min(SPARE_BURST);
        }
        duty.patience()
    }

    /// How long the upload takes for a datagram, and for a fragment to all spares and `forward-to`.
    pub(super) fn times(&self, routes: &Routes) -> (Duration, Duration) {
        let upload = routes.own_entry().map_or(self.unlisted_upload, |me| me.upload);
        // What stays on this machine takes no upload.
        let copies = routes.forward_to.iter().filter(|to| !to.ip().is_loopback()).count();
        let datagram = upload.time_for(WIRE_BYTES);
        (datagram, datagram * copies as u32)
    }

    pub(super) fn is_filling(&self, routes: &Routes, is_catching_up: bool, now: Duration) -> bool {
        // A catch-up would keep the link a whole burst ahead, beside the backlog. No member gets its fragments.
        (is_catching_up && !self.times(routes).1.is_zero())
            || self.fragments.items() >= QUEUED_FRAGMENTS / 4
            || self.forwarding.debt(now) > BURST
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.fragments.items() >= QUEUED_FRAGMENTS / 16
    }

    /// Whether so many of the host's fragments wait that the host should too.
    pub(super) fn is_backed_up(&self) -> bool {
        self.hosts_accounts.iter().any(|&it| self.held_for(it) >= QUEUED_FRAGMENTS / 16)
    }

    fn held_for(&self, account: u64) -> usize {
        flows(account).map(|flow| self.fragments.cost_of(flow)).iter().sum()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use keelway_fragment::SetKey;
    use keelway_peers::{Peer, PeerList};
    use keelway_types::SlotLength;

    use super::*;

    fn fragment(set: &u32) -> Relayed {
        Relayed {
            key: SetKey { slot: 1, index: 32 * set },
            position: 0,
            bytes: Default::default(),
            signer: PublicKey([0; 32]),
            source: RelaySource::Recovered { repaired: false },
            permit: None,
            packets: 64,
        }
    }

    #[test]
    fn an_idle_relay_sends_a_run_once_it_is_whole_and_a_busy_one_gathers_more() {
        let peer = |n: u8| Peer::new(PublicKey([n; 32]), ([127, 0, 0, n], 1).into(), 1);
        let list = Arc::new(PeerList::new((1..=100).map(peer).collect()).unwrap());
        let (routes, wait) =
            (Routes::new(Some((list, PublicKey([1; 32]))), vec![]), batching_wait(100));
        let mut queue = RelayQueue::default();
        let mut sent_after = |sets: &[u32], now| {
            queue.push(
                sets.iter().map(|it| (Duty::Tree, fragment(it))).collect(),
                &routes,
                |_| false,
                now,
            );
            queue.take(&routes, 1, now).0.len()
        };
        assert_eq!(sent_after(&[0], wait), 1, "a block's first runs have one set");
        assert_eq!(sent_after(&[32, 33, 35], 10 * wait), 0);
        assert_eq!(sent_after(&[34], 10 * wait), 4);
        assert_eq!(sent_after(&[36, 37, 38, 39], 11 * wait), 0);
        assert_eq!(sent_after(&[40], 12 * wait), 5);
    }

    #[test]
    fn a_leader_gains_no_share_of_the_upload_by_filling_many_slots_at_once() {
        let peer = |n: u8| Peer::new(PublicKey([n; 32]), ([127, 0, 0, n], 1).into(), 1);
        let list = Arc::new(PeerList::new((1..=100).map(peer).collect()).unwrap());
        let routes = Routes::new(Some((list, PublicKey([1; 32]))), vec![])
            .with_timing(SlotLength::SHORTEST.with_seats(2).unwrap().into());
        let mut queue = RelayQueue::shared_by(|slot| Some(PublicKey([slot as u8 % 2; 32])));
        for slot in [0, 2, 4, 6, 8, 10, 1] {
            let of_slot = |it: Relayed| Relayed { key: SetKey { slot, ..it.key }, ..it };
            let fragments = (0..200).map(|set| (Duty::Tree, of_slot(fragment(&set))));
            queue.push(fragments.collect(), &routes, |_| false, Duration::ZERO);
        }
        let (round, _) = queue.take(&routes, 1, batching_wait(100));
        let of_odd_seat = round.iter().filter(|it| it.1.key.slot == 1).count();
        assert!(3 * of_odd_seat > round.len(), "{of_odd_seat} of {}", round.len());
    }

    #[test]
    fn repaired_fragments_wait_while_forward_to_fills_the_upload() {
        for (host, waits) in [([192, 0, 2, 1], true), ([127, 0, 0, 1], false)] {
            let routes = Routes::new(None, vec![(host, 1).into()]);
            let mut queue =
                RelayQueue { unlisted_upload: Upload::from_mbit(20), ..Default::default() };
            queue.push(vec![(Duty::None, fragment(&0)); 64], &routes, |_| false, Duration::ZERO);
            assert_eq!(
                [Duration::ZERO, BURST].map(|now| queue.is_filling(&routes, false, now)),
                [waits, false]
            );
            assert_eq!(queue.is_filling(&routes, true, BURST), waits, "in a catch-up");
        }
    }

    #[test]
    fn what_a_pause_has_aged_still_goes_to_forward_to_and_to_no_member() {
        let forward_to = vec![([127, 0, 0, 1], 1).into()];
        let (mut queue, routes) = (RelayQueue::default(), Routes::new(None, forward_to));
        queue.push(vec![(Duty::Tree, fragment(&0))], &routes, |_| false, Duration::ZERO);
        let (taken, dropped) = queue.take(&routes, 1, 2 * MAX_WAIT);
        assert_eq!((taken.len(), dropped), (1, 1));
        assert!(taken.iter().all(|it| it.0 == Duty::None && !routes.is_fresh(&it.1, 1)));
    }
}
