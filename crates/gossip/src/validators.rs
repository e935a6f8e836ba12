//! The few validators that the node talks to, and which of them gets a request.
//!
//! A validator ignores a stranger's first request and pings it instead. So the node keeps a few that
//! know it, and probes each with a request for a recent block. One that gives no shred signed by that
//! block's leader gets no other request, and is soon replaced.

use std::net::SocketAddrV4;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use keelway_fragment::Schedule;
use keelway_signature::PublicKey;
use keelway_types::LeakyBucket;
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::directory::Directory;

const MOST_VALIDATORS: usize = 16;
/// Leaders are drawn from so many slots on each side of the tip. That is a draw by the epoch's stakes.
const DRAWN_SLOTS: u64 = 4096;
const DRAWS: usize = 2 * MOST_VALIDATORS;
/// Even a good validator is replaced after such a time, so that the choice follows the stakes.
const LIFETIME: Range<Duration> = Duration::from_secs(120)..Duration::from_secs(600);
const MOST_SILENCE: Duration = Duration::from_secs(5);
/// The pause after a probe that was answered, and after one that was not.
const PROBE_PAUSE: Duration = Duration::from_secs(1);
const PROBE_RETRY: Duration = Duration::from_millis(250);
/// 2,000 requests a second. Their answers take a fifth of the 12 MB/s that Agave serves to all nodes together.
const REQUEST_COST: Duration = Duration::from_micros(500);
/// 800 a second while a validator leads. Agave then serves only a tenth as much.
const LEADERS_REQUEST_COST: Duration = Duration::from_micros(1250);
/// The tip lags the chain, so the leaders of so many slots after it count as leading.
const LEADING_SLOTS: u64 = 4;
/// 16,000 a second to all validators, which takes about a third of a core to sign.
const SHARED_REQUEST_COST: Duration = Duration::from_nanos(62_500);
/// How far requests may run ahead of those rates. A live slot's may go further, so they never wait for a fill's.
pub const BURST: Duration = Duration::from_millis(20);
pub const LIVE_BURST: Duration = Duration::from_millis(100);
/// A validator counts as so much farther for each set that it did not give.
const PENALTY: Duration = Duration::from_millis(20);
const MOST_PENALTY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub struct Validator {
    pub key: PublicKey,
    pub gossip: SocketAddrV4,
    pub repair: SocketAddrV4,
    /// `None` until it has answered a probe.
    pub round_trip: Option<Duration>,
    pub push_at: Duration,
    probe_at: Duration,
    pong_at: Duration,
    /// When it was drawn, or last answered a probe.
    heard_at: Duration,
    leaves_at: Duration,
    penalty: Duration,
    requests: LeakyBucket,
    request_cost: Duration,
}

impl Validator {
    /// Whether to probe it now.
    pub fn take_probe(&mut self, now: Duration) -> bool {
        let is_due = self.probe_at <= now;
        self.probe_at = if is_due { now + PROBE_RETRY } else { self.probe_at };
        is_due
    }

    /// Whether to answer its ping now.
    pub fn take_pong(&mut self, now: Duration) -> bool {
        let is_due = self.pong_at <= now;
        self.pong_at = if is_due { now + PROBE_RETRY } else { self.pong_at };
        is_due
    }

    pub fn note_probe_answered(&mut self, round_trip: Duration, now: Duration) {
        self.round_trip = Some(self.round_trip.map_or(round_trip, |it| (3 * it + round_trip) / 4));
        (self.heard_at, self.probe_at) = (now, now + PROBE_PAUSE);
        self.penalty /= 2;
    }

    pub fn note_miss(&mut self) {
        self.penalty = (self.penalty + PENALTY).min(MOST_PENALTY);
    }

    fn may_be_asked(&self, burst: Duration, now: Duration) -> bool {
        self.round_trip.is_some() && self.requests.due(burst) <= now
    }
}

/// The slots from whose leaders the validators are drawn.
pub fn drawn_slots(schedule: &Schedule, tip: u64) -> Option<RangeInclusive<u64>> {
    let (first, last) = schedule.first_slot().zip(schedule.last_slot())?;
    let tip = tip.clamp(first, last);
    Some(first.max(tip.saturating_sub(DRAWN_SLOTS))..=last.min(tip.saturating_add(DRAWN_SLOTS)))
}

#[derive(Debug, Default)]
pub struct Validators {
    pub all: Vec<Validator>,
    requests: LeakyBucket,
}

impl Validators {
    /// Lets go of those that are silent, have moved or have had their time, and draws others. Notes who leads.
    pub fn renew(
        &mut self,
        directory: &Directory,
        (schedule, tip): (&Schedule, u64),
        rng: &mut impl Rng,
        now: Duration,
    ) {
        let addresses =
            |key| directory.get(&key).and_then(|it| Some((it.gossip, it.serve_repair?)));
        self.all.retain(|it| {
            now < it.leaves_at.min(it.heard_at + MOST_SILENCE)
                && addresses(it.key) == Some((it.gossip, it.repair))
        });
        let Some(slots) = drawn_slots(schedule, tip) else { return };
        for _ in 0..DRAWS {
            if self.all.len() < MOST_VALIDATORS
                && let Some(&key) = schedule.leader(rng.random_range(slots.clone()))
                && let Some((gossip, repair)) = addresses(key)
                && self.find(&key).is_none()
            {
                self.all.push(Validator {
                    key,
                    gossip,
                    repair,
                    round_trip: None,
                    push_at: now,
                    probe_at: now,
                    pong_at: now,
                    heard_at: now,
                    leaves_at: now + rng.random_range(LIFETIME),
                    penalty: Duration::ZERO,
                    requests: LeakyBucket::default(),
                    request_cost: REQUEST_COST,
                });
            }
        }
        for validator in &mut self.all {
            let mut present = tip..=tip.saturating_add(LEADING_SLOTS);
            let leads = present.any(|slot| schedule.leader(slot) == Some(&validator.key));
            validator.request_cost = if leads { LEADERS_REQUEST_COST } else { REQUEST_COST };
        }
    }

    pub fn find(&mut self, key: &PublicKey) -> Option<&mut Validator> {
        self.all.iter_mut().find(|it| it.key == *key)
    }

    /// Whether the limits allow any request now.
    pub fn have_room(&self, burst: Duration, now: Duration) -> bool {
        self.requests.due(burst) <= now && self.all.iter().any(|it| it.may_be_asked(burst, now))
    }

    /// Chooses who gets so many requests, and counts them. That is the nearest validator, or after one
    /// has `failed`, any other.
    pub fn choose(
        &mut self,
        (requests, burst): (usize, Duration),
        failed: Option<PublicKey>,
        rng: &mut impl Rng,
        now: Duration,
    ) -> Option<&Validator> {
        self.have_room(burst, now).then_some(())?;
        let free = || self.all.iter().enumerate().filter(|(_, it)| it.may_be_asked(burst, now));
        let other = failed.and_then(|failed| free().filter(|(_, it)| it.key != failed).choose(rng));
        let nearest =
            || free().min_by_key(|(_, it)| it.round_trip.unwrap_or_default() + it.penalty);
        let (place, _) = other.or_else(nearest)?;
        Some(self.charge(place, requests, now))
    }

    /// The same for the validator with this key, or else for any.
    pub fn choose_by_key(
        &mut self,
        requests: usize,
        key: Option<PublicKey>,
        rng: &mut impl Rng,
        now: Duration,
    ) -> Option<&Validator> {
        self.have_room(BURST, now).then_some(())?;
        let fits =
            |it: &Validator| it.may_be_asked(BURST, now) && key.is_none_or(|key| key == it.key);
        let place = (0..self.all.len()).filter(|&place| fits(&self.all[place])).choose(rng)?;
        Some(self.charge(place, requests, now))
    }

    fn charge(&mut self, place: usize, requests: usize, now: Duration) -> &Validator {
        self.requests.charge(SHARED_REQUEST_COST * requests as u32, now);
        let chosen = &mut self.all[place];
        chosen.requests.charge(chosen.request_cost * requests as u32, now);
        chosen
    }
}
