//! Whom an observer follows, and for which stripes, without I/O.
//!
//! It takes each stripe from one upstream, and spreads them over up to eight. With an entrypoint it keeps
//! trying the nodes that others name, and keeps those that would deliver soonest. A node passes a stripe on
//! before it has the set, so each stripe spreads down a tree of its own.
//!
//! Observers that take their stripes from each other could all wait for each other. But each tells its
//! delay, which is that of its fifth stripe, and in such a loop the delays keep rising. An observer whose
//! delay would be far above its best upstream's takes stripes only from the quick ones, which ends the loop.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use keelway_relay::Stripes;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::address::may_refer;
use crate::audit::{Audit, Tally};

/// Four stripes recover a set only if nothing is lost.
const STRIPES_NEEDED: usize = 5;
/// About what a node takes to check, recover and send on.
const HOP: Duration = Duration::from_millis(1);
/// How much later than from its best upstream alone an observer accepts to be, for having several.
const SLACK: Duration = Duration::from_millis(100);
/// A node is cut off if no news of a member has reached it for this long, through any number of observers.
const CUT_OFF_AFTER: Duration = Duration::from_secs(4);
/// Observers that lose a member together have had their last news of it within this time.
const SAME_REPORT: Duration = Duration::from_secs(1);
const LEAD_UNIT: Duration = Duration::from_micros(100);
const NAMED_PAUSE: Duration = Duration::from_millis(200);
/// The wait before another node is called again, and the shorter one of an observer that gets nothing and
/// has no new node to try.
const PAUSE: Duration = Duration::from_secs(30);
const LONELY_PAUSE: Duration = Duration::from_secs(1);
const CALLS_AT_ONCE: usize = 12;
/// An observer tries this many nodes at its start, so many more for each upstream that it loses, and at least
/// one in each period.
const FIRST_TRIES: usize = 128;
const TRIES_PER_LOSS: usize = 16;
const TRY_PERIOD: Duration = Duration::from_secs(2);
/// It tries one in each period for so much that it is later than its best upstream alone would make it.
const LAG_PER_TRY: Duration = Duration::from_millis(4);
const MOST_CANDIDATES: usize = 256;
/// So many lost upstreams are called again, which is two full sets of them.
const MOST_LOST: usize = 2 * Chooser::MOST_LINKS;
/// A newcomer replaces an upstream only if it would be this much sooner.
const LEAST_GAIN: Duration = Duration::from_millis(2);
/// Anyone can claim to be near. So only this many newcomers at a time replace upstreams that are seen to
/// deliver, and one fewer after a false claim.
const MOST_TRIALS: u32 = 2;
/// A new upstream has this long to be seen delivering. After that its claims count for nothing.
const TRIAL: Duration = Duration::from_secs(2);
/// An audit counts for an upstream if it has this many samples, and so many bad ones in a row put it in doubt.
const LEAST_SAMPLES: u32 = 4;
const STRIKES: u8 = 2;
const DOUBT_LASTS: Duration = Duration::from_secs(30);
/// If no upstream has delivered for this long, either the chain is idle or all are withholding.
const STARVED_AFTER: Duration = Duration::from_secs(2);
/// Once others say that sets come, a starved observer gives up one more of its upstreams after each such
/// time. Giving up all at once would undo its choices after every pause of the chain.
const DOUBT_STEP: Duration = Duration::from_millis(500);

/// What a node says of itself as an upstream. Nothing proves it. The skipped fields travel as a
/// [`Flow`](crate::message::Flow).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Quality {
    /// About how long after a member it has a set.
    pub delay_us: u32,
    /// How much sooner than that it passes on each stripe, in tenths of a millisecond.
    #[borsh(skip)]
    pub leads: [u16; Stripes::COUNT],
    /// The age of its newest news from a ready node that is no observer. In a loop, that only grows.
    pub source_age_ms: u32,
    /// Whether fragments have come to it lately. It tells an idle chain from upstreams that withhold.
    #[borsh(skip)]
    pub is_receiving: bool,
}

impl Quality {
    /// How long [`Self::is_receiving`] holds after the last fragment.
    pub const RECENT: Duration = Duration::from_secs(1);

    /// Of a node that is no observer.
    pub fn of_source(is_ready: bool, is_receiving: bool) -> Self {
        Self { source_age_ms: if is_ready { 0 } else { u32::MAX }, is_receiving, ..Self::default() }
    }

    /// With the time that fragments wait for the node's upload.
    pub fn after(self, wait: Duration) -> Self {
        Self { delay_us: self.delay_us.saturating_add(wait.as_micros() as u32), ..self }
    }

    /// Whether it has lost touch with all members.
    pub fn is_cut_off(self) -> bool {
        Duration::from_millis(self.source_age_ms.into()) > CUT_OFF_AFTER
    }
}

/// An upstream that has given this observer a place.
#[derive(Clone, Debug)]
pub struct Link {
    /// Where it is.
    pub address: SocketAddr,
    /// What to ask of it.
    pub stripes: Stripes,
    /// The shortest that an answer has taken.
    pub round_trip: Duration,
    quality: Quality,
    heard_at: Duration,
    /// When it last got a further stripe.
    dealt_at: Duration,
    is_proven: bool,
    strikes: u8,
    doubted_until: Option<Duration>,
}

impl Link {
    /// Why it would get no stripes from an observer that has a choice.
    pub fn trouble(&self) -> Option<&'static str> {
        let doubt = self.doubted_until.map(|_| "its fragments did not come");
        doubt.or(self.quality.is_cut_off().then_some("it is not ready, or is cut off"))
    }

    /// When it would bring a whole set.
    fn set_delay(&self) -> Duration {
        Duration::from_micros(self.quality.delay_us.into()) + self.round_trip / 2 + HOP
    }

    /// When it would bring the last of these.
    fn delay_of(&self, stripes: Stripes) -> Duration {
        let leads = (0..Stripes::COUNT).filter(|&it| stripes.has(it));
        let lead = LEAD_UNIT * leads.map(|it| self.quality.leads[it].into()).min().unwrap_or(0);
        self.set_delay() - lead.min(Duration::from_micros(self.quality.delay_us.into()))
    }

    fn delay(&self) -> Duration {
        self.delay_of(self.stripes)
    }
}

/// One observer's upstreams. Time is monotonic, from any origin.
pub struct Chooser {
    /// About how long after a member it has a set. It never depends on who has which stripe.
    delay: Duration,
    named: Vec<SocketAddr>,
    entrypoints: Vec<SocketAddr>,
    /// Oldest first.
    links: Vec<Link>,
    calling: BTreeSet<SocketAddr>,
    /// When each node last failed or was dropped.
    resting: HashMap<SocketAddr, Duration>,
    /// Nodes that others have named, each with the round trip to the one that did. A near node's
    /// neighbours are likely to be near too, so the last is tried first.
    candidates: Vec<(Duration, SocketAddr)>,
    /// Upstreams whose connections have ended, the latest last. The entrypoints may be gone for good.
    lost: Vec<SocketAddr>,
    tries: usize,
    next_try: Duration,
    delivered_at: Duration,
    /// Since when others have been receiving while this observer was starved.
    missing_since: Option<Duration>,
    /// Until then, no claim displaces an upstream that is on trial, since one has lately been false.
    wary_until: Duration,
    /// The nearest upstream, as it was when it last heard from the members.
    last_nearest: Option<Link>,
    rng: ChaCha8Rng,
}

impl Chooser {
    /// The most upstreams.
    pub const MOST_LINKS: usize = Stripes::COUNT;

    /// The round trip to give [`Self::on_referrals`] for a node that feeds nobody. That names members at
    /// random, however near it is, and most of them feed nobody either.
    pub const FAR: Duration = Duration::from_millis(300);

    /// The `named` upstreams are always kept.
    pub fn new(
        named: Vec<SocketAddr>,
        entrypoints: Vec<SocketAddr>,
        seed: u64,
        now: Duration,
    ) -> Self {
        Self {
            delay: Duration::MAX,
            named,
            entrypoints,
            links: Vec::new(),
            calling: BTreeSet::new(),
            resting: HashMap::default(),
            candidates: Vec::new(),
            lost: Vec::new(),
            tries: FIRST_TRIES,
            next_try: now,
            delivered_at: now,
            missing_since: None,
            wary_until: now,
            last_nearest: None,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// The driver must hang up on a node that has answered and is not among these.
    pub fn links(&self) -> &[Link] {
        &self.links
    }

    /// The link to the node at `address`.
    pub fn link(&self, address: SocketAddr) -> Option<&Link> {
        self.links.iter().find(|it| it.address == address)
    }

    /// The upstreams that are ready members, or else the one that has the newest news from those.
    pub fn nearest(&self) -> Vec<SocketAddr> {
        let age = |it: &&Link| it.quality.source_age_ms;
        let members = self.links.iter().filter(|it| age(it) == 0);
        let observer = self.links.iter().min_by_key(age).filter(|it| age(it) > 0);
        members.chain(observer.filter(|it| !self.may_echo(it))).map(|it| it.address).collect()
    }

    /// Whether the nearest upstream is lost, and this one's news may be that one's last, back from a loop.
    fn may_echo(&self, link: &Link) -> bool {
        let age = |it: &Link| Duration::from_millis(it.quality.source_age_ms.into());
        self.last_nearest.as_ref().is_some_and(|last| {
            self.link(last.address).is_none_or(|it| it.quality.is_cut_off())
                && link.heard_at + age(last) < last.heard_at + age(link) + SAME_REPORT
        })
    }

    /// What to tell this node's own observers.
    pub fn quality(&self, now: Duration) -> Quality {
        let age = |it: &Link| {
            let since = now.saturating_sub(it.heard_at) + it.round_trip + HOP;
            u128::from(it.quality.source_age_ms) + since.as_millis()
        };
        let age = self.links.iter().map(age).min().unwrap_or(u128::MAX);
        let [delay_us, source_age_ms] =
            [self.delay.as_micros(), age].map(|it| it.try_into().unwrap_or(u32::MAX));
        let lead = |stripe| {
            let link = self.links.iter().find(|it| it.stripes.has(stripe) && it.is_proven)?;
            let lead = self.delay.saturating_sub(link.delay_of(Stripes(1 << stripe)));
            Some(lead.div_duration_f32(LEAD_UNIT) as u16)
        };
        let leads = std::array::from_fn(|it| lead(it).unwrap_or(0));
        let is_receiving =
            self.links.iter().any(|it| it.is_proven) && now < self.delivered_at + Quality::RECENT;
        Quality { delay_us, leads, source_age_ms, is_receiving }
    }

    /// The nodes to call now. Each call must end in [`Self::on_answer`] or [`Self::on_failure`].
    pub fn calls(&mut self, now: Duration) -> Vec<SocketAddr> {
        let is_lonely = self.links.iter().all(|it| it.trouble().is_some());
        let is_stuck = (is_lonely || self.is_starved(now)) && self.candidates.is_empty();
        let pause = if is_stuck { LONELY_PAUSE } else { PAUSE };
        if now >= self.next_try {
            self.resting.retain(|_, since| now < *since + pause);
        }
        for address in &self.named {
            if self.resting.get(address).is_some_and(|since| now >= *since + NAMED_PAUSE) {
                self.resting.remove(address);
            }
        }
        let mut calls = Vec::from_iter(self.named.iter().copied().filter(|it| self.is_free(it)));
        self.calling.extend(&calls);
        let Some(&entrypoint) = self.entrypoints.choose(&mut self.rng) else { return calls };
        if now >= self.next_try {
            self.next_try = now + TRY_PERIOD;
            self.tries = self.tries.max(self.tries_needed(is_lonely, now));
            // Only an entrypoint leads out of a group that names nobody else.
            if self.candidates.is_empty() || is_lonely || self.is_starved(now) {
                self.candidates.push((Duration::ZERO, entrypoint));
            }
            if is_lonely || self.links.len() < Self::MOST_LINKS {
                let is_new = |at: &&SocketAddr| self.candidates.iter().all(|it| it.1 != **at);
                let lost = self.lost.iter().filter(|it| self.is_free(it)).filter(is_new);
                let lost = Vec::from_iter(lost.map(|&it| (Duration::MAX, it)));
                self.candidates.splice(..0, lost);
            }
        }
        while self.tries > 0
            && self.calling.len() < CALLS_AT_ONCE
            && let Some((_, address)) = self.candidates.pop()
        {
            if self.is_free(&address) {
                self.tries -= 1;
                self.calling.insert(address);
                calls.push(address);
            }
        }
        calls
    }

    /// Takes the nodes that the one at `from` has named, in an answer that took `round_trip`.
    pub fn on_referrals(&mut self, from: SocketAddr, round_trip: Duration, others: &[SocketAddr]) {
        for &other in others.iter().filter(|it| may_refer(from.ip(), **it)) {
            if self.is_free(&other) && self.candidates.iter().all(|it| it.1 != other) {
                // The jitter keeps one near liar from filling the whole list.
                let distance = (round_trip + HOP).mul_f32(self.rng.random_range(0.5..2.0));
                let place = self.candidates.partition_point(|it| it.0 > distance);
                self.candidates.insert(place, (distance, other));
            }
        }
        self.candidates.drain(..self.candidates.len().saturating_sub(MOST_CANDIDATES));
    }

    /// The node at `address` has given this observer a place, or has renewed it.
    pub fn on_answer(
        &mut self,
        address: SocketAddr,
        quality: Quality,
        round_trip: Duration,
        now: Duration,
    ) {
        if let Some(link) = self.links.iter_mut().find(|it| it.address == address) {
            (link.quality, link.heard_at) = (quality, now);
            link.round_trip = link.round_trip.min(round_trip);
        } else if self.calling.remove(&address) {
            self.links.push(Link {
                address,
                stripes: Stripes::default(),
                round_trip,
                quality,
                heard_at: now,
                dealt_at: now,
                is_proven: false,
                strikes: 0,
                doubted_until: None,
            });
            if self.links.len() > Self::MOST_LINKS {
                let dropped = self.least_useful(now);
                self.resting.insert(self.links.remove(dropped).address, now);
            }
        }
        self.deal(now);
        let nearest = self.nearest().first().and_then(|it| self.link(*it));
        if let Some(link) = nearest.filter(|it| !it.quality.is_cut_off()) {
            self.last_nearest = Some(link.clone());
        }
    }

    /// A call has failed or was refused, or an upstream's connection has ended.
    pub fn on_failure(&mut self, address: SocketAddr, now: Duration) {
        self.calling.remove(&address);
        self.resting.insert(address, now);
        if self.links.extract_if(.., |it| it.address == address).count() > 0 {
            self.lost.retain(|it| *it != address);
            self.lost.push(address);
            self.lost.drain(..self.lost.len().saturating_sub(MOST_LOST));
            self.tries = self.tries.max(TRIES_PER_LOSS);
            self.deal(now);
        }
    }

    /// Takes [`Audit::end_period`].
    pub fn on_audit(&mut self, tallies: &[Tally; Stripes::COUNT], now: Duration) {
        let passes = |link: &Link| {
            let own = (0..Stripes::COUNT).filter(|&it| link.stripes.has(it)).map(|it| tallies[it]);
            let (authentic, arrived) =
                own.fold((0, 0), |sum, it| (sum.0 + it.authentic, sum.1 + it.arrived));
            // The samples are up to two periods old, and a new upstream first has the port proved.
            let has_had_time = now >= link.dealt_at + 2 * Audit::PERIOD + 2 * link.round_trip;
            (has_had_time && authentic >= LEAST_SAMPLES).then_some(2 * arrived >= authentic)
        };
        let verdicts = Vec::from_iter(self.links.iter().map(passes));
        // If nothing comes at all, the fault may be the leader's or this node's own.
        let any_passes = verdicts.contains(&Some(true));
        let is_telling = any_passes || self.is_starved(now);
        if any_passes {
            (self.delivered_at, self.missing_since) = (now, None);
        }
        for (link, verdict) in self.links.iter_mut().zip(verdicts) {
            link.doubted_until.take_if(|until| *until <= now);
            let Some(passes) = verdict.filter(|_| is_telling) else { continue };
            (link.is_proven, link.strikes) = (passes, if passes { 0 } else { link.strikes + 1 });
            if link.strikes >= STRIKES {
                (link.strikes, link.doubted_until) = (0, Some(now + DOUBT_LASTS));
                self.tries = self.tries.max(usize::from(any_passes) * TRIES_PER_LOSS);
            }
        }
        self.deal(now);
    }

    fn is_free(&self, address: &SocketAddr) -> bool {
        !self.calling.contains(address)
            && !self.resting.contains_key(address)
            && self.link(*address).is_none()
    }

    fn is_starved(&self, now: Duration) -> bool {
        now > self.delivered_at + STARVED_AFTER
    }

    /// Whether sets come to others and not to this observer.
    fn is_missing_out(&self, now: Duration) -> bool {
        self.is_starved(now) && self.links.iter().any(|it| it.quality.is_receiving)
    }

    /// How many nodes to try in the next period.
    fn tries_needed(&self, is_lonely: bool, now: Duration) -> usize {
        if is_lonely || self.missing_since.is_some() && self.is_missing_out(now) {
            return FIRST_TRIES;
        } else if self.is_starved(now) || self.links.len() < Self::MOST_LINKS {
            return TRIES_PER_LOSS;
        }
        let best = self.links.iter().map(Link::set_delay).min().unwrap_or_default();
        let tries = self.delay.saturating_sub(best).div_duration_f32(LAG_PER_TRY);
        (tries as usize).clamp(1, TRIES_PER_LOSS)
    }

    /// The place of the link to drop. The last is the newcomer, which would take that link's stripes.
    fn least_useful(&mut self, now: Duration) -> usize {
        let newcomer = self.links.len() - 1;
        let on_trial = self.links[..newcomer].iter().filter(|it| !it.is_proven).count() as u32;
        let is_chain_live = !self.is_starved(now) || self.is_missing_out(now);
        let doubts_proven = self.is_missing_out(now)
            && now >= *self.missing_since.get_or_insert(now) + DOUBT_STEP * on_trial;
        let has_failed = |link: &Link| {
            let is_overdue = (!link.is_proven || doubts_proven) && now > link.dealt_at + TRIAL;
            let has_nothing = !link.is_proven && !link.quality.is_receiving;
            link.trouble().is_some() || is_chain_live && (is_overdue || has_nothing)
        };
        if self.links.iter().any(has_failed) {
            self.wary_until = now + DOUBT_LASTS;
        }
        let is_wary = now < self.wary_until;
        let uselessness = |&(at, link): &(usize, &Link)| {
            let may_go = match link.is_proven {
                true => on_trial < MOST_TRIALS - u32::from(is_wary),
                false => at == newcomer || !is_wary,
            };
            let instead = self.links[newcomer].delay_of(link.stripes) + LEAST_GAIN;
            let gain = link.delay().as_micros() as i128 - instead.as_micros() as i128;
            (has_failed(link), may_go, if at == newcomer { 0 } else { gain })
        };
        let found = self.links.iter().enumerate().filter(|it| !self.named.contains(&it.1.address));
        found.max_by_key(uselessness).map_or(newcomer, |it| it.0)
    }

    /// The places of the links that should have stripes, and the delay to tell with them.
    fn takers(&self) -> (Vec<usize>, Duration) {
        let (all, delay) = (0..self.links.len(), |at: &usize| self.links[*at].delay());
        let mut takers =
            Vec::from_iter(all.clone().filter(|&at| self.links[at].trouble().is_none()));
        if takers.is_empty() {
            takers.extend(all);
        }
        takers.sort_by_key(delay);
        let mut stripes = 0;
        let has_enough = |(turn, _): &(usize, _)| {
            stripes += share(*turn, takers.len());
            stripes >= STRIPES_NEEDED
        };
        let Some((_, last_needed)) = takers.iter().enumerate().find(has_enough) else {
            return (takers, Duration::MAX);
        };
        // Anyone can claim to be quick, and would then get all the stripes.
        let best = takers.iter().find(|&&at| self.links[at].is_proven).unwrap_or(&takers[0]);
        let (with_all, limit) = (delay(last_needed), self.links[*best].set_delay() + SLACK);
        takers.retain(|at| with_all < limit || delay(at) < limit);
        (takers, with_all.min(limit))
    }

    /// Spreads the stripes evenly over the takers, and moves as few as it can.
    fn deal(&mut self, now: Duration) {
        let takers;
        (takers, self.delay) = self.takers();
        let share =
            |at| takers.iter().position(|&it| it == at).map_or(0, |turn| share(turn, takers.len()));
        let mut taken = Stripes::default();
        for (at, link) in self.links.iter_mut().enumerate() {
            while link.stripes.count() > share(at) {
                link.stripes.0 &= link.stripes.0 - 1;
            }
            link.is_proven &= link.stripes.count() > 0;
            taken.0 |= link.stripes.0;
        }
        let mut free = Vec::from_iter((0..Stripes::COUNT).filter(|&it| !taken.has(it)));
        free.shuffle(&mut self.rng);
        for (at, link) in self.links.iter_mut().enumerate() {
            for stripe in free.drain(..share(at) - link.stripes.count()) {
                (link.stripes.0, link.dealt_at) = (link.stripes.0 | 1 << stripe, now);
            }
        }
    }
}

/// The stripes of the taker that has this turn among so many. The first get what is left over.
fn share(turn: usize, takers: usize) -> usize {
    (Stripes::COUNT - turn).div_ceil(takers)
}
