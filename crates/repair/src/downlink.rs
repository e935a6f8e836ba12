//! Paces the fetching of a backlog, so that no queue builds up on the node's link ahead of live packets.
//!
//! The node is not told the rate of its link. So it sends *probes*, which are empty polls, to the partners that
//! it fetches from. While those come back on time, the pace grows. When most are late, it drops until they are
//! not, and goes on from just under the rate that was arriving. The answers themselves can't show a queue, since
//! they also wait for TCP to mend losses. journal/catching-up-by-probes.md has the figures.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use keelway_signature::PublicKey;
use keelway_types::LeakyBucket;

use super::allowance::LEAST;

const PROBE_PERIOD: Duration = Duration::from_millis(20);
/// The middle one of three can't be one liar's choice.
const PROBED_PARTNERS: usize = 3;
/// A probe is late once it takes this much longer than the quickest.
const LEAST_TOLERANCE: Duration = Duration::from_millis(10);
/// A busy machine delays probes too, but unevenly, where a queue changes smoothly. So the tolerance
/// rises with the probes' jitter, as so many show it.
const JITTER_PROBES: usize = 25;
const JITTERS_TOLERATED: u32 = 5;
const MOST_TOLERANCE: Duration = Duration::from_millis(80);
const MOST_OPEN_PROBES: usize = 16;
/// In data indices a second: 32 and 2 Mbit/s. On a slower link, the partners' allowances bound the queue.
const FIRST_PACE: f64 = 4000.0;
const LEAST_PACE: f64 = 250.0;
/// The pace doubles in two round trips at the fastest, within these bounds.
const DOUBLING: [Duration; 2] = [Duration::from_millis(60), Duration::from_millis(160)];
/// The pace stops growing at so many times the arriving rate. A far partner's answers lag more, so it gets more.
const MOST_LEAD: f64 = 1.6;
const ROUND_TRIP_PER_LEAD: Duration = Duration::from_millis(100);
/// After a queue, the pace goes on at this part of the rate, and takes this long to grow at its fastest again.
const CRUISE: f64 = 0.94;
const CAUTION: Duration = Duration::from_secs(3);
/// A rate that is not this many times the last counts as the same.
const GROWTH: f64 = 1.25;
/// The rate is measured over so many tolerances, and over so many answers at least.
const RATE_TOLERANCES: u32 = 4;
const RATE_ANSWERS: usize = 8;
/// A step that comes up to this late makes up for it.
const BURST: Duration = Duration::from_millis(10);
/// An answer comes all at once, so it may take only this much of the pace.
const REQUEST_TIME: Duration = Duration::from_millis(3);

#[derive(Debug)]
pub(super) struct Downlink {
    paths: BTreeMap<PublicKey, Path>,
    /// In indices a second.
    pace: f64,
    asked: LeakyBucket,
    /// The latest answers' times and indices, and all of a drain's.
    arrivals: VecDeque<(Duration, u32)>,
    /// The rate that was arriving during the last queue.
    full_rate: f64,
    calm_for: Duration,
    drain: Option<Drain>,
    tolerance: Duration,
    stepped_at: Duration,
    asked_at: Duration,
}

/// The probes to one partner.
#[derive(Debug, Default)]
struct Path {
    /// When the latest was sent, and each open one. They are answered in order.
    sent_at: Option<Duration>,
    open: VecDeque<Duration>,
    /// How long the latest ones took, oldest first.
    times: Vec<Duration>,
    quickest: Duration,
    delay: Duration,
}

impl Path {
    /// A lost packet or a pause of either node holds probes up too. But their times then jump, and they come in a
    /// bunch. A queue grows by little from one probe to the next, so only such a probe can raise the delay.
    fn note_answer(&mut self, now: Duration) {
        let Some(took) = self.open.pop_front().map(|sent_at| now - sent_at) else { return };
        let before = self.times.last().copied();
        self.quickest = before.map_or(took, |_| self.quickest.min(took));
        let most_rise = PROBE_PERIOD + self.quickest / 4;
        let is_smooth =
            before.is_some_and(|it| took <= it + most_rise && it < took + PROBE_PERIOD / 2);
        if is_smooth || took - self.quickest < self.delay {
            self.delay = took - self.quickest;
        }
        self.times.push(took);
        self.times.drain(..self.times.len().saturating_sub(JITTER_PROBES));
    }

    /// How far a probe's time usually is from the trend of the two before it.
    fn jitter(&self) -> Option<Duration> {
        (self.times.len() > JITTER_PROBES / 4).then_some(())?;
        median(self.times.windows(3).map(|it| (it[0] + it[2]).abs_diff(2 * it[1])))
    }

    /// Takes the present delay for part of the distance.
    fn start_afresh(&mut self) {
        self.quickest += std::mem::take(&mut self.delay);
    }
}

/// A time at a quarter of the rate that was arriving when it began.
#[derive(Debug)]
struct Drain {
    began: Duration,
    rate: f64,
    longest_delay: Duration,
}

impl Downlink {
    pub fn new(now: Duration) -> Self {
        let (paths, asked, arrivals, full_rate, drain) = Default::default();
        let (pace, tolerance) = (FIRST_PACE, LEAST_TOLERANCE);
        Self {
            paths,
            pace,
            asked,
            arrivals,
            full_rate,
            calm_for: CAUTION,
            drain,
            tolerance,
            stepped_at: now,
            asked_at: now,
        }
    }

    /// When the next request may go out.
    pub fn opens_at(&self) -> Duration {
        self.asked.due(BURST)
    }

    pub fn most_request_indices(&self) -> u32 {
        ((self.present_pace() * REQUEST_TIME.as_secs_f64()) as u32 / LEAST).max(1) * LEAST
    }

    pub fn note_request(&mut self, indices: u32, now: Duration) {
        self.asked_at = now;
        self.asked.charge(Duration::from_secs_f64(f64::from(indices) / self.present_pace()), now);
    }

    pub fn note_answer(&mut self, indices: u32, now: Duration) {
        self.arrivals.push_back((now, indices));
        while self.drain.is_none()
            && self.arrivals.len() > RATE_ANSWERS
            && self.arrivals[1].0 + RATE_TOLERANCES * self.tolerance <= now
        {
            self.arrivals.pop_front();
        }
    }

    /// Whom to probe now, of the partners that images are being fetched from. With none, it forgets its pace.
    pub fn probes(&mut self, givers: &[PublicKey], now: Duration) -> Vec<PublicKey> {
        if givers.is_empty() {
            *self = Self::new(now);
        }
        self.paths.retain(|peer, _| givers.contains(peer));
        for &peer in givers {
            if self.paths.len() < PROBED_PARTNERS {
                self.paths.entry(peer).or_default();
            }
        }
        let has_news = |since| self.asked_at > since || self.drain.is_some();
        let is_due = |path: &Path| {
            path.open.len() < MOST_OPEN_PROBES
                && path.sent_at.is_none_or(|at| now >= at + PROBE_PERIOD && has_news(at))
        };
        let due = self.paths.iter_mut().filter(|(_, path)| is_due(path));
        let send = |(&peer, path): (&PublicKey, &mut Path)| {
            path.sent_at = Some(now);
            path.open.push_back(now);
            peer
        };
        due.map(send).collect()
    }

    pub fn note_probe_answer(&mut self, peer: &PublicKey, now: Duration) {
        if let Some(path) = self.paths.get_mut(peer) {
            path.note_answer(now);
        }
    }

    /// Sets the pace. Call it at each step, before anything is asked for.
    pub fn step(&mut self, now: Duration) {
        let time = now - std::mem::replace(&mut self.stepped_at, now);
        let paths = self.paths.values().filter(|it| !it.times.is_empty());
        let Some(delay) = median(paths.clone().map(|it| it.delay)) else { return };
        let jitter = median(paths.clone().filter_map(Path::jitter)).unwrap_or_default();
        self.tolerance = (JITTERS_TOLERATED * jitter).clamp(LEAST_TOLERANCE, MOST_TOLERANCE);
        let round_trip = median(paths.map(|it| it.quickest)).unwrap_or_default();
        let rate = self.arriving_rate();
        let Some(drain) = &mut self.drain else {
            match delay > self.tolerance {
                true => self.drain = Some(Drain { began: now, rate, longest_delay: delay }),
                false => self.speed_up(time, rate, round_trip, now),
            }
            return;
        };
        drain.longest_delay = drain.longest_delay.max(delay);
        if delay + LEAST_TOLERANCE / 3 <= self.tolerance {
            self.go_on_at(rate);
        } else if now > drain.began + 3 * (drain.longest_delay + round_trip + PROBE_PERIOD) {
            // A queue of the node's own making would be gone by now.
            (self.pace, self.drain) = (drain.rate, None);
            self.paths.values_mut().for_each(Path::start_afresh);
        }
    }

    fn speed_up(&mut self, time: Duration, rate: f64, round_trip: Duration, now: Duration) {
        self.calm_for = CAUTION.min(self.calm_for + time);
        // A pace that held nothing back at the last step says nothing about a faster one.
        let is_binding = self.opens_at() + time > now;
        let lead = MOST_LEAD + round_trip.div_duration_f64(ROUND_TRIP_PER_LEAD);
        if is_binding && self.pace < lead * rate {
            let time = time.min(DOUBLING[0]);
            let cautious = self.calm_for.div_duration_f64(CAUTION).powi(3)
                * time.div_duration_f64(DOUBLING[0]);
            let fastest = time.div_duration_f64((2 * round_trip).clamp(DOUBLING[0], DOUBLING[1]));
            self.pace *= cautious.min(fastest).exp2();
        }
    }

    /// Ends a drain, during which this `rate` has arrived.
    fn go_on_at(&mut self, rate: f64) {
        self.drain = None;
        // If the link has carried more than this pace before, something else made the probes late.
        if self.pace < self.full_rate && rate > CRUISE * self.pace {
            return;
        }
        // One late spell may be a hiccup. Two at about the same rate are the link.
        self.calm_for = if rate < GROWTH * self.full_rate { Duration::ZERO } else { CAUTION / 2 };
        (self.pace, self.full_rate) = (CRUISE * rate, rate);
    }

    fn present_pace(&self) -> f64 {
        self.drain.as_ref().map_or(self.pace, |drain| drain.rate / 4.0)
    }

    fn arriving_rate(&self) -> f64 {
        let ends = self.arrivals.front().zip(self.arrivals.back());
        let time = ends.map_or(0.0, |(first, last)| (last.0 - first.0).as_secs_f64());
        let indices: u32 = self.arrivals.iter().skip(1).map(|(_, indices)| indices).sum();
        let rate = if time > 0.0 { f64::from(indices) / time } else { self.pace };
        rate.min(self.pace).max(LEAST_PACE)
    }
}

/// Of an even number, the lower one.
fn median(times: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times.get(times.len().checked_sub(1)? / 2).copied()
}
